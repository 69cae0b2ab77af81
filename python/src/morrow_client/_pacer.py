"""Keeps the rate of transfers to one validator below the rate at which it said `busy`.

A validator refuses only once its queue is full. A client that sent until each refusal would keep
that queue full, and every transfer would wait in it.
"""

import math
from enum import Enum, auto

# In units of Δ: the time over which the load decays, and for which a refusal is remembered.
_LOAD_PERIOD = 5
_REFUSAL_MEMORY = 100
# Below this fraction of the refused load, the validator's queue drains and stays empty.
_TARGET_UTILIZATION = 0.5
# If a validator refuses nothing for this many round trips, the limit doubles with each further one.
_PROBING_ROUND_TRIPS = 5
# After a validator's first refusal, a ceiling of at least this lets its load at most double in each
# round trip. Otherwise the first one to recover from a stall would be sent the whole backlog.
_MIN_CEILING = 512
# The load that a validator gets after a pause, even if it had accepted nothing.
_MIN_LOAD = 2.0
_MAX_PAUSE_EXPONENT = 5


class QueueState(Enum):
    """What one more transfer would meet at a validator."""

    EMPTY = auto()
    FILLING = auto()
    FULL = auto()


class Pacer:
    def __init__(self, delay_bound_s: float) -> None:
        self._delay_bound_s = delay_bound_s
        # The number of accepted transfers at `_load_at`, each with a weight that decays from 1.
        self._load = 0.0
        self._load_at = -math.inf
        self._refused_load = 0.0
        self._refused_at = self._paused_until = -math.inf
        # The time that the quickest of the latest refusals took, and at least Δ.
        self._round_trip_s = delay_bound_s
        self._ceiling, self._ceiling_expires_at = math.inf, math.inf
        # The number of consecutive pauses without a recent receipt.
        self.pause_count = 0

    def get_queue_state(self, now: float) -> QueueState:
        elapsed_s = now - self._paused_until
        load = self._load * self._get_weight(now, self._load_at)
        if elapsed_s < 0 or (now < self._ceiling_expires_at and load >= self._ceiling):
            return QueueState.FULL
        if elapsed_s >= _REFUSAL_MEMORY * self._delay_bound_s:
            return QueueState.EMPTY
        if load < _TARGET_UTILIZATION * self._refused_load:
            return QueueState.EMPTY
        # As in CUBIC, the limit first stays near the refused load. It grows by round trips, or late
        # refusals would let it overshoot many times.
        round_trip_count = elapsed_s / self._round_trip_s
        growth = 1 + (round_trip_count / _PROBING_ROUND_TRIPS) ** 3
        growth *= 2 ** max(0, int(round_trip_count) - _PROBING_ROUND_TRIPS)
        is_full = load + 1 > max(self._refused_load, _MIN_LOAD) * growth
        return QueueState.FULL if is_full else QueueState.FILLING

    def record_send(self, now: float) -> None:
        self._add_load(now, 1)
        if now >= self._ceiling_expires_at:
            self._ceiling = max(_MIN_CEILING, 2 * self._load)
            self._ceiling_expires_at = now + self._round_trip_s

    def record_refusal(self, now: float, sent_at: float, *, is_delivering: bool) -> None:
        """All transfers that were sent before a pause share that pause."""
        self._add_load(now, -self._get_weight(now, sent_at))
        if self._ceiling == math.inf:
            self._ceiling_expires_at = now
        round_trip_s = max(now - sent_at, self._delay_bound_s)
        if sent_at < self._paused_until:
            self._round_trip_s = min(self._round_trip_s, round_trip_s)
            # A late answer can only lower the estimate. The load now has unanswered transfers.
            weight = self._get_weight(self._refused_at, sent_at)
            self._refused_load = max(0, self._refused_load - weight)
        else:
            self._refused_load, self._refused_at = self._load, now
            self._round_trip_s = round_trip_s
            exponent = min(self.pause_count, _MAX_PAUSE_EXPONENT)
            self._paused_until = now + self._delay_bound_s * 2**exponent
            self.pause_count += not is_delivering

    def forget_outage(self) -> None:
        """Forgets a refusal that showed an outage and no rate."""
        if self.pause_count > 1:
            self.forget_refusal_without_rate()
        self.pause_count = 0

    def forget_refusal_without_rate(self) -> None:
        """Forgets the latest refusal if the validator had accepted almost nothing before it."""
        if self._refused_load < _MIN_LOAD:
            self._paused_until = -math.inf

    def _add_load(self, now: float, amount: float) -> None:
        self._load = max(0, self._load * self._get_weight(now, self._load_at) + amount)
        self._load_at = max(now, self._load_at)

    def _get_weight(self, now: float, time: float) -> float:
        return math.exp(min(0, time - now) / (_LOAD_PERIOD * self._delay_bound_s))
