"""Combines the validators' estimates of the network's message delay."""

# An estimate arrives only with an answer, so that of an unused validator becomes outdated.
_MAX_AGE_S = 30.0


class DelayEstimates:
    def __init__(self, validator_count: int) -> None:
        self._validator_count = validator_count
        # By position, the latest estimate and its time of arrival.
        self._estimates: dict[int, tuple[float, float]] = {}

    def record_estimate(self, now: float, position: int, estimate_s: float) -> None:
        self._estimates[position] = estimate_s, now

    def select_estimate_s(self, now: float, fault_count: int) -> float:
        """Returns the highest estimate that `fault_count` liars cannot cause, or 0 without one."""
        recent = [value for value, time in self._estimates.values() if now < time + _MAX_AGE_S]
        index = min(fault_count, self._validator_count - 1)
        return sorted(recent, reverse=True)[index] if index < len(recent) else 0.0
