"""Sends each submission where the router chooses, and tells the router what becomes of it."""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future

import grpc

from ._batch import Batch
from ._connection import Connection, get_response
from ._dispatcher import Call, Dispatcher, Pending
from ._epoch_proof import EpochProver
from ._proto import morrow_pb2 as proto
from ._request_queue import MAX_PENDING_REQUESTS
from ._requests import RetryAction, Submission
from ._router import PREFERRED, Router
from .network import Parameters
from .outcome import Acknowledged, Conflict, Expired, Outcome, Unknown, UnknownCause
from .transfer import Transfer

_MIN_SUBMIT_TIMEOUT_S = 60.0
_BATCH_PROBE_INTERVAL_S = 60.0
_MIN_BATCH_COUNT = 4
_MAX_BATCH_COUNT = 256
# A batch ends once its memos have this size.
_FULL_BATCH_MEMO_BYTES = 32 * 1024
# The next receipt may take this many times as long as the latest.
_LATENCY_MARGIN = 1.5
_MIN_REMAINING_S = 1.0
# Each attempt of a transfer past its deadline costs the capacity of a lane.
_PAST_DEADLINE_RETRY_DELAY_S = 30.0
_OVERLOADED = Unknown(UnknownCause.BUSY, "BUSY_REASON_OVERLOADED")


def get_attempt_timeout_s(parameters: Parameters, delay_estimate_s: float = 0.0) -> float:
    """The wait for a proposal, six message delays between validators and two to the client."""
    delay_ms = max(parameters.delay_bound_ms, 1000 * delay_estimate_s)
    return (parameters.block_interval_ms + 8 * delay_ms) / 1000


class SubmitDispatcher(Dispatcher[Transfer, Outcome]):
    def __init__(
        self,
        connections: Sequence[Connection],
        epochs: EpochProver,
        router: Router,
        timeout_s: float | None,
        *,
        sheds_overload: bool,
        trusted: int | None = None,
    ) -> None:
        self._trusted = trusted
        self._batches: dict[Pending[Outcome], Batch] = {}
        self._router = router
        self._sheds_overload = sheds_overload
        super().__init__(connections, epochs, "Submit", timeout_s)

    def _update_timing(self) -> None:
        # Each tick serves the oldest transfers first. Between ticks, no new one may overtake them.
        self._is_window_full = False
        latest = self._epochs.membership.latest
        parameters, fault_count = latest.parameters, (len(latest.identities) - 1) // 3
        default_s = max(_MIN_SUBMIT_TIMEOUT_S, 10 * get_attempt_timeout_s(parameters))
        self._timeout_s = self._requested_timeout_s or default_s
        with self._router.lock:
            delay_s = self._router.delay_estimates.select_estimate_s(time.monotonic(), fault_count)
            self._attempt_timeout_s = get_attempt_timeout_s(parameters, delay_s)
            self._router.set_timing(
                parameters.delay_bound_ms / 1000,
                self._attempt_timeout_s,
                get_attempt_timeout_s(parameters),
            )

    def _take_request(self) -> Pending[Outcome] | None:
        items, membership, now = self._unstarted.items, self._epochs.membership, time.monotonic()
        # A transfer's timeout starts here, so few may wait for a validator.
        if self._count_unsent_transfers() >= MAX_PENDING_REQUESTS:
            return None
        if len(items) < _MIN_BATCH_COUNT or now < self._connections[PREFERRED].lacks_batches_until:
            index, transfer = items.popleft()
            return Pending(index, Submission(membership, self._trusted, transfer), now)
        transfers, memo_bytes = list[tuple[int, Transfer]](), 0
        while items and len(transfers) < _MAX_BATCH_COUNT and memo_bytes < _FULL_BATCH_MEMO_BYTES:
            transfers.append(item := items.popleft())
            memo_bytes += len(item[1].fields.memo)
        self._unstarted.release_capacity(len(transfers))
        # A negative index is that of no outcome.
        batch = Batch(membership, transfers)
        pending = Pending(~transfers[0][0], batch, now, holds_capacity=False)
        self._batches[pending] = batch
        return pending

    def _count_unsent_transfers(self) -> int:
        return sum(len(batch.remaining) for it, batch in self._batches.items() if not it.calls)

    def _start_call(
        self,
        pending: Pending[Outcome],
        connection: Connection,
        now: float,
        expiry: proto.TransferResult | None = None,
    ) -> None:
        if not isinstance(batch := pending.request, Batch):
            return super()._start_call(pending, connection, now, expiry)
        future = self._send_message(connection, "SubmitBatch", batch.encode_request())
        return self._add_call(pending, connection, Call(future, now, indexes=[*batch.remaining]))

    def _handle_response(
        self, pending: Pending[Outcome], connection: Connection, call: Call, now: float
    ) -> RetryAction | None:
        if not isinstance(batch := pending.request, Batch) or isinstance(call.future, Future):
            return super()._handle_response(pending, connection, call, now)
        try:
            response = proto.SubmitBatchResponse.FromString(get_response(call.future))
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.UNIMPLEMENTED:
                raise
            connection.lacks_batches_until = now + _BATCH_PROBE_INTERVAL_S
            batch.needs_split = True
            return None
        self._record_delay_estimate(connection, response.delay_estimate_ms)
        needs_check = self._epochs.generation_check.needs_receipt_check
        previous_count = len(batch.remaining)
        action = batch.handle_response(call.indexes, response, needs_check)
        # Refusals that have waited for the receipts beside them are not late.
        return action if len(batch.remaining) == previous_count and not batch.needs_split else None

    def _advance_request(self, pending: Pending[Outcome]) -> None:
        batch = pending.request
        if isinstance(batch, Batch) and batch.needs_split:
            remaining, batch.remaining = batch.remaining, {}
            self._finish_request(pending, batch.last_failure, time.monotonic())
            for index, (transfer, _) in remaining.items():
                request = Submission(self._epochs.membership, self._trusted, transfer)
                self._start_request(
                    Pending(index, request, pending.started_at, holds_capacity=False)
                )
        else:
            super()._advance_request(pending)

    def _start_request(self, pending: Pending[Outcome]) -> None:
        with self._router.lock:
            self._router.record_submission()
        super()._start_request(pending)

    def _finish_request(self, pending: Pending[Outcome], result: Outcome, now: float) -> None:
        self._release_request(pending)
        super()._finish_request(pending, result, now)
        if batch := self._batches.pop(pending, None):
            del self._results[pending.index]
            self._results |= batch.outcomes | dict.fromkeys(batch.remaining, result)

    def _abandon_request(self, pending: Pending[Outcome]) -> None:
        self._release_request(pending)
        super()._abandon_request(pending)

    def _release_request(self, pending: Pending[Outcome]) -> None:
        with self._router.lock:
            self._router.record_outcome()
            for connection in pending.calls:
                self._router.record_call_end(self._connections.index(connection), pending)
            self._leave_window(pending)

    def _observe_answer(self, connection: Connection, answer: proto.TransferResult) -> None:
        self._record_delay_estimate(connection, answer.delay_estimate_ms)

    def _record_delay_estimate(self, connection: Connection, estimate_ms: int) -> None:
        position, estimate_s = self._connections.index(connection), estimate_ms / 1000
        with self._router.lock:
            self._router.delay_estimates.record_estimate(time.monotonic(), position, estimate_s)

    def _handle_call(self, pending: Pending[Outcome], connection: Connection) -> None:
        request, sent_at = pending.request, pending.calls[connection].started_at
        router, position = self._router, self._connections.index(connection)
        with router.lock:
            router.record_call_end(position, pending)
        super()._handle_call(pending, connection)
        now = time.monotonic()
        if connection in pending.calls:
            return
        with router.lock:
            match request.result or request.last_failure:
                case Acknowledged(receipt) | Conflict(receipt):
                    router.record_receipt(now, position, sent_at, receipt.height)
                    router.window.record_receipt(
                        now, pending.request.message, sent_at, self._attempt_timeout_s
                    )
                    if self._epochs.membership.is_outdated_by(receipt.certified.header):
                        self._epochs.refresh_parameters()
                    if not pending.calls:
                        router.record_delivery(now, position, sent_at, receipt.height)
                case Expired():
                    router.record_progress(now, position)
                # An early id or a past deadline is a property of the transfer alone.
                case Unknown() if isinstance(request, Submission) and request.is_past_deadline():
                    # The first validator may hide the receipt of a copy from before the deadline.
                    if pending.retry_count > 1:
                        pending.paused_until = now + _PAST_DEADLINE_RETRY_DELAY_S
                case Unknown(UnknownCause.BUSY, reason) if reason != "BUSY_REASON_TOO_EARLY":
                    router.record_refusal(now, position, sent_at)
                case Unknown(UnknownCause.NO_ANSWER):
                    # The call has timed out, and the validator may still order the transfer.
                    return
            if not pending.calls:
                pending.held_since = None
                self._leave_window(pending)

    def _leave_window(self, pending: Pending[Outcome]) -> None:
        if pending.is_in_window:
            pending.is_in_window = False
            self._router.window.remove_message(pending.request.message)

    def _must_await_window(self, pending: Pending[Outcome], now: float) -> bool:
        """A transfer that has waited too long for its receipt to arrive in time stays unsent."""
        window = self._router.window
        if self._is_window_full or not window.has_capacity(now):
            self._is_window_full = pending.has_awaited_window = True
            self._router.record_full_window(now)
            pending.request.last_failure = _OVERLOADED
            return True
        remaining_s = pending.started_at + self._timeout_s - now
        min_remaining_s = max(_LATENCY_MARGIN * window.latency_s, _MIN_REMAINING_S)
        return pending.has_awaited_window and remaining_s < min_remaining_s

    def _start_missing_calls(self, pending: Pending[Outcome], now: float) -> None:
        if pending.request.get_concurrency() > 1:
            # The confirmations of an expiry take no capacity in a lane.
            return super()._start_missing_calls(pending, now)
        with self._router.lock:
            if all(self._is_overdue(call, now) for call in pending.calls.values()):
                self._start_attempt(pending, now)
            self._return_to_preferred(pending, now)
        return None

    def _start_attempt(self, pending: Pending[Outcome], now: float) -> None:
        router, held_since = self._router, pending.held_since
        if held_since is None:
            router.record_wait(now, pending.started_at)
            if self._sheds_overload and router.is_excess(now, pending.started_at):
                router.record_shedding()
                pending.request.result = _OVERLOADED
                return
            if self._must_await_window(pending, now):
                return
        elif router.is_overtaken(now, held_since):
            for connection in pending.calls:
                router.record_lag(now, self._connections.index(connection), now - held_since)
        elif router.is_withheld(now, held_since, map(self._connections.index, pending.calls)):
            for connection in pending.calls:
                router.record_withholding(self._connections.index(connection))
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

        def can_call(position: int) -> bool:
            return pending.can_call(self._connections[position], now)

        def is_healthy(position: int) -> bool:
            return now >= self._connections[position].suspended_until and can_call(position)

        def needs_suspended() -> bool:
            count = len(self._connections)
            suspended_count = sum(now < it.suspended_until for it in self._connections)
            return 2 * suspended_count > count or not any(map(is_healthy, range(count)))

        if self._router.is_saturated(now):
            return None
        if pending.failed_in_round:
            filters = [is_healthy, can_call] if needs_suspended() else [is_healthy]
            if (position := self._choose_untried(pending, now, filters)) is not None:
                return position
        if (position := self._router.choose_validator(now, is_healthy)) is not None:
            return position
        if needs_suspended():
            position = self._router.choose_validator(now, can_call)
        if position is None and not (pending.calls or pending.retry_at or pending.excluded):
            self._router.record_saturation(now)
        return position

    def _choose_untried(
        self, pending: Pending[Outcome], now: float, filters: Sequence[Callable[[int], bool]]
    ) -> int | None:
        """Gives each validator one turn in a round, so that the preferred one cannot take all."""
        connections = enumerate(self._connections)
        untried = [position for position, it in connections if it not in pending.failed_in_round]
        for is_allowed in filters:
            allowed = set(filter(is_allowed, untried))
            if (position := self._router.choose_validator(now, allowed.__contains__)) is not None:
                return position
        if not allowed:
            pending.failed_in_round.clear()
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
        if not pending.is_in_window:
            pending.is_in_window = True
            self._router.window.add_message(pending.request.message)
        self._router.record_send(now, position)
        self._router.record_call_start(now, position, pending)
        self._start_call(pending, self._connections[position], now)
