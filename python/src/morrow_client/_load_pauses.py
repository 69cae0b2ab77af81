"""Measures the pauses of the submissions, which explain the waits of recurring bursts."""

import math

# In attempt timeouts, the period of the mean submission rate.
_RATE_PERIOD = 4
# The load pauses while it is below this fraction of its mean rate.
_PAUSE_RATE_FRACTION = 0.75
# In attempt timeouts, the longest pause that counts.
_MAX_PAUSE = 2
# A pause adds this multiple of its length to the allowed wait.
_PAUSE_WAIT_FACTOR = 2
# That addition fades over this multiple of the pause's length.
_PAUSE_MEMORY_FACTOR = 8


class LoadPauses:
    def __init__(self) -> None:
        # The submissions that `_mean_rate` does not count yet.
        self.submission_count = 0
        self._mean_rate = 0.0
        # The time by which the submissions trail `_PAUSE_RATE_FRACTION` of that rate.
        self._current_pause_s = 0.0
        self._measured_at = math.inf
        self._forgotten_at = -math.inf

    def measure_pause(self, now: float, attempt_timeout_s: float) -> None:
        count, elapsed_s = self.submission_count, max(0, now - self._measured_at)
        self.submission_count, self._measured_at = 0, now
        if (min_rate := _PAUSE_RATE_FRACTION * self._mean_rate) > 0:
            pause_s = max(0, self._current_pause_s + elapsed_s - count / min_rate)
            self._current_pause_s = pause_s = min(pause_s, _MAX_PAUSE * attempt_timeout_s)
            self._forgotten_at = max(self._forgotten_at, now + _PAUSE_MEMORY_FACTOR * pause_s)
        period_s = _RATE_PERIOD * attempt_timeout_s
        self._mean_rate = (self._mean_rate * period_s + count) / (period_s + elapsed_s)

    def get_burst_wait_s(self, now: float) -> float:
        return max(0, self._forgotten_at - now) * _PAUSE_WAIT_FACTOR / _PAUSE_MEMORY_FACTOR
