"""Limits the transfers in flight, so that none queues for a full link until it has timed out.

gRPC does not show what a socket has taken, so the limit follows the receipts.
"""

from collections import deque

# About 1,000 transfers without a memo, or 2 s of a link of 1 Mbit/s.
_MIN_WINDOW_BYTES = 256 * 1024
# The headers and frames of one call.
_CALL_OVERHEAD_BYTES = 100
# The window is this multiple of what was acknowledged within the last attempt timeout, while
# receipts are on time and while they are late.
_GROWTH_FACTOR = 2
_LATE_GROWTH_FACTOR = 1.25


class SendWindow:
    def __init__(self) -> None:
        self._in_flight_bytes = self._acknowledged_bytes = 0
        # The time until which each acknowledged transfer counts, and its size.
        self._acknowledged = deque[tuple[float, int]]()
        # That of the latest receipt, up to what a full window explains.
        self.latency_s = 0.0
        self.is_late = False

    def has_capacity(self, now: float) -> bool:
        self._remove_old_receipts(now)
        factor = _LATE_GROWTH_FACTOR if self.is_late else _GROWTH_FACTOR
        window_bytes = max(_MIN_WINDOW_BYTES, factor * self._acknowledged_bytes)
        return self._in_flight_bytes < window_bytes

    def add_message(self, message: bytes) -> None:
        self._in_flight_bytes += _get_size(message)

    def remove_message(self, message: bytes) -> None:
        self._in_flight_bytes -= _get_size(message)

    def record_receipt(self, now: float, message: bytes, sent_at: float, period_s: float) -> None:
        self._remove_old_receipts(now)
        self._acknowledged.append((now + period_s, _get_size(message)))
        self._acknowledged_bytes += _get_size(message)
        self.is_late = now > sent_at + period_s
        self.latency_s = min(now - sent_at, (_GROWTH_FACTOR + 1) * period_s)

    def _remove_old_receipts(self, now: float) -> None:
        while self._acknowledged and self._acknowledged[0][0] < now:
            self._acknowledged_bytes -= self._acknowledged.popleft()[1]


def _get_size(message: bytes) -> int:
    return len(message) + _CALL_OVERHEAD_BYTES
