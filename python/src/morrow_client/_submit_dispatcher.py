"""Sends each submission where the router chooses, and tells the router what becomes of it."""

import time
from collections.abc import Sequence

from ._connection import Connection
from ._dispatcher import Dispatcher, Pending
from ._epoch_proof import EpochProver
from ._router import PREFERRED, Router
from .outcome import Acknowledged, Conflict, Expired, Outcome, Unknown, UnknownCause


class SubmitDispatcher(Dispatcher[Outcome]):
    def __init__(
        self,
        connections: Sequence[Connection],
        epochs: EpochProver,
        router: Router,
        timeout_s: float,
        *,
        sheds_overload: bool,
    ) -> None:
        super().__init__(connections, epochs, "Submit", router.attempt_timeout_s, timeout_s)
        self._router = router
        self._sheds_overload = sheds_overload

    def _start_request(self, pending: Pending[Outcome]) -> None:
        with self._router.lock:
            self._router.record_submission()
        super()._start_request(pending)

    def _finish_request(self, pending: Pending[Outcome], result: Outcome, now: float) -> None:
        with self._router.lock:
            self._router.record_outcome()
        super()._finish_request(pending, result, now)

    def _handle_call(self, pending: Pending[Outcome], connection: Connection) -> None:
        sent_at = pending.calls[connection].overdue_at - self._attempt_timeout_s
        super()._handle_call(pending, connection)
        router, now, position = self._router, time.monotonic(), self._connections.index(connection)
        if connection in pending.calls:
            return
        with router.lock:
            match pending.request.result or pending.request.last_failure:
                case Acknowledged(receipt) | Conflict(receipt):
                    router.record_receipt(now, position, sent_at, receipt.height)
                    if not pending.calls:
                        router.record_delivery(now, position, sent_at, receipt.height)
                case Expired():
                    router.record_progress(now, position)
                # An id from the future is a property of that transfer, not of the validator.
                case Unknown(UnknownCause.BUSY, reason) if reason != "BUSY_REASON_TOO_EARLY":
                    router.record_refusal(now, position, sent_at)
                case Unknown(UnknownCause.NO_ANSWER):
                    # The call has timed out, and the validator may still order the transfer.
                    return
        if not pending.calls:
            pending.held_since = None

    def _start_missing_calls(self, pending: Pending[Outcome], now: float) -> None:
        if pending.request.get_concurrency() > 1:
            # The confirmations of an expiry take no capacity in a lane.
            return super()._start_missing_calls(pending, now)
        with self._router.lock:
            if all(now >= call.overdue_at for call in pending.calls.values()):
                self._start_attempt(pending, now)
            self._return_to_preferred(pending, now)
        return None

    def _start_attempt(self, pending: Pending[Outcome], now: float) -> None:
        router, held_since = self._router, pending.held_since
        if held_since is None:
            if self._sheds_overload and router.is_excess(now, pending.deadline - self._timeout_s):
                router.record_shedding()
                pending.request.result = Unknown(UnknownCause.BUSY, "BUSY_REASON_OVERLOADED")
                return
        elif router.is_overtaken(now, held_since):
            for connection in pending.calls:
                router.record_lag(now, self._connections.index(connection), now - held_since)
        elif not router.take_token(now):
            return
        copy_count = self._count_copies(pending, now)
        for number in range(1 + copy_count):
            position = self._choose_validator(pending, now)
            if position is None or (number > 0 and not router.take_token(now)):
                return
            self._send_transfer(pending, position, now)

    def _choose_validator(self, pending: Pending[Outcome], now: float) -> int | None:
        """Suspended validators serve only if they are the majority, or no other is left."""

        def is_healthy(position: int) -> bool:
            connection = self._connections[position]
            return now >= connection.suspended_until and pending.can_call(connection, now)

        if self._router.is_saturated(now):
            return None
        if (position := self._router.choose_validator(now, is_healthy)) is not None:
            return position
        count = len(self._connections)
        suspended_count = sum(now < it.suspended_until for it in self._connections)
        if 2 * suspended_count > count or not any(map(is_healthy, range(count))):
            return self._router.choose_validator(
                now, lambda position: pending.can_call(self._connections[position], now)
            )
        if not (pending.calls or pending.retry_at or pending.excluded):
            self._router.record_saturation(now)
        return None

    def _return_to_preferred(self, pending: Pending[Outcome], now: float) -> None:
        """Sends a preferred validator that was only busy or late a copy, if no holder is proven."""
        preferred, router = self._connections[PREFERRED], self._router
        if not pending.calls or not pending.can_call(preferred, now):
            return
        holders = map(self._connections.index, pending.calls)
        if not router.has_capacity(now, PREFERRED) or any(map(router.is_proven, holders)):
            return
        if now < preferred.suspended_until:
            needs_copy = preferred.is_merely_late and router.take_token(now)
        else:
            needs_copy = preferred in pending.retry_at
        if needs_copy:
            self._send_transfer(pending, PREFERRED, now)

    def _send_transfer(self, pending: Pending[Outcome], position: int, now: float) -> None:
        if position != PREFERRED:
            pending.failover_times.append(now)
        pending.held_since = now
        self._router.record_send(now, position)
        self._start_call(pending, self._connections[position], now)
