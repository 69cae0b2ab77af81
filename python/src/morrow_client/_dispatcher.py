"""Sends requests, and resends them elsewhere when a validator fails, stalls or lies."""

import queue
import time
from collections.abc import Iterable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from itertools import islice
from typing import Generic

import grpc
from google.protobuf.message import DecodeError

from ._connection import SILENCE_CODES, Connection, describe_error
from ._epoch_proof import EpochProver
from ._proto import morrow_pb2 as proto
from ._requests import Request, Result, RetryAction
from .errors import FormatError, ProofError, UnavailableError
from .outcome import Unknown, UnknownCause

MAX_PENDING_REQUESTS = 4096

# Bounds the time for which starting requests delays the handling of answers.
_MAX_START_COUNT = 256
_TICK_S = 0.05
_MIN_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 2.0
# In attempt timeouts. An overdue call stays open, because the network itself may be slow.
_CALL_TIMEOUT_FACTOR = 4
_SUSPENSION_FACTOR = 8
_MIN_CALL_TIMEOUT_S = 5.0
_FALSE_ANSWER_SUSPENSION_S = 300.0
# Each failed validator other than the preferred one adds this many recipients: 1, 4, 16, f + 1.
_FAN_OUT_PER_FAILURE = 3
# In attempt timeouts. Failures that together took less, such as one prompt `busy`, add none.
_FAN_OUT_DELAY_FACTOR = 1 / 6


@dataclass(frozen=True)
class _Call:
    # A plain `Future` is the proof of the current epoch, which is the last step of an expiry.
    future: "grpc.Future[bytes] | Future[bytes]"
    overdue_at: float
    # If set, the call asks for the validator's identity, on which this answer depends.
    expiry: proto.TransferResult | None
    # If above 0, the identity is checked, and the call asks for the proof of this claimed epoch.
    epoch: int


@dataclass(eq=False)
class Pending(Generic[Result]):
    index: int
    request: Request[Result]
    deadline: float
    calls: dict[Connection, _Call] = field(default_factory=dict)
    excluded: set[Connection] = field(default_factory=set)
    retry_at: dict[Connection, float] = field(default_factory=dict)
    retry_count: int = 0
    paused_until: float = 0.0
    # The start times of the calls to other validators than the preferred one.
    failover_times: list[float] = field(default_factory=list)
    # The time of the latest send, while a validator may hold the transfer.
    held_since: float | None = None

    def can_call(self, connection: Connection, now: float) -> bool:
        return (
            connection not in self.calls
            and connection not in self.excluded
            and self.retry_at.get(connection, 0) <= now
        )


class Dispatcher(Generic[Result]):
    """Runs on the calling thread. gRPC threads only put completed calls into a queue."""

    def __init__(
        self,
        connections: Sequence[Connection],
        epochs: EpochProver,
        method_name: str,
        attempt_timeout_s: float,
        timeout_s: float,
    ) -> None:
        self._connections = connections
        self._epochs = epochs
        self._method_name = method_name
        self._attempt_timeout_s = attempt_timeout_s
        self._timeout_s = timeout_s
        # More than a third of the validators, so that f failures in a row cost no delay.
        self._max_immediate_retries = len(connections) // 3 + 1
        self._completed = queue.SimpleQueue[tuple[Pending[Result], Connection]]()
        self._pending: dict[int, Pending[Result]] = {}
        self._results: dict[int, Result] = {}

    def run_requests(self, requests: Iterable[Request[Result]]) -> list[Result]:
        """Returns the results in the order of `requests`, which is consumed as calls complete."""
        unstarted, next_tick = enumerate(requests), 0.0
        try:
            while True:
                capacity = min(MAX_PENDING_REQUESTS - len(self._pending), _MAX_START_COUNT)
                started = list(islice(unstarted, capacity))
                if not started and not self._pending:
                    return [self._results[index] for index in range(len(self._results))]
                for index, request in started:
                    self._start_request(Pending(index, request, time.monotonic() + self._timeout_s))
                self._handle_completed_calls(0 if started else _TICK_S)
                if time.monotonic() >= next_tick:
                    for pending in list(self._pending.values()):
                        self._advance_request(pending)
                    next_tick = time.monotonic() + _TICK_S
        finally:
            for pending in self._pending.values():
                for call in pending.calls.values():
                    call.future.cancel()

    def _start_request(self, pending: Pending[Result]) -> None:
        self._pending[pending.index] = pending
        self._advance_request(pending)

    def _handle_completed_calls(self, wait_s: float) -> None:
        """Handles only what is queued now, so that fast refusals cannot starve the timers."""
        for _ in range(max(1, self._completed.qsize())):
            try:
                pending, connection = self._completed.get(timeout=wait_s)
            except queue.Empty:
                return
            if pending.index in self._pending:
                self._handle_call(pending, connection)
                self._advance_request(pending)

    def _handle_call(self, pending: Pending[Result], connection: Connection) -> None:
        request, call, now = pending.request, pending.calls.pop(connection), time.monotonic()
        try:
            if (answer := self._read_answer(pending, connection, call, now)) is None:
                return
            action = request.handle_answer(connection.index, answer)
            # A refusal takes one round trip. A late one holds a transfer as silence does.
            if request.result is None and now >= call.overdue_at - self._attempt_timeout_s / 2:
                self._suspend_connection(connection, now)
        except grpc.RpcError as error:
            is_silent = error.code() in SILENCE_CODES
            cause = UnknownCause.NO_ANSWER if is_silent else UnknownCause.UNREACHABLE
            request.last_failure = Unknown(cause, f"{connection.url}: {describe_error(error)}")
            self._suspend_connection(connection, now, is_merely_late=is_silent)
            action = RetryAction.RETRY_LATER
        except UnavailableError as error:
            request.last_failure = Unknown(UnknownCause.UNCONFIRMED_EXPIRY, str(error))
            action = RetryAction.RETRY_LATER
        except (DecodeError, FormatError, ProofError) as error:
            request.last_failure = Unknown(UnknownCause.FALSE_ANSWER, f"{connection.url}: {error}")
            connection.suspend_until(now + _FALSE_ANSWER_SUSPENSION_S)
            action = RetryAction.EXCLUDE
        if action is RetryAction.RETRY_LATER:
            # The delay grows with every refusal, so that an overloaded network gets fewer calls.
            delay_s = _MIN_RETRY_DELAY_S * 2 ** min(pending.retry_count, 16)
            pending.retry_at[connection] = now + min(delay_s, _MAX_RETRY_DELAY_S)
            pending.retry_count += 1
            if pending.retry_count > self._max_immediate_retries:
                pending.paused_until = pending.retry_at[connection]
        else:
            pending.excluded.add(connection)
        if action is RetryAction.EXCLUDE_AND_SUSPEND:
            self._suspend_connection(connection, now)

    def _read_answer(
        self, pending: Pending[Result], connection: Connection, call: _Call, now: float
    ) -> proto.TransferResult | None:
        """Returns `None` after it starts a further call that an expiry needs before it counts."""
        request, response = pending.request, call.future.result()
        if call.expiry is None:
            answer = proto.TransferResult.FromString(response)
            if not answer.HasField("expired"):
                return answer
            self._start_call(pending, connection, now, expiry=answer)
            return None
        if isinstance(call.future, Future):
            return call.expiry
        if call.epoch:
            handover = proto.GetHandoverResponse.FromString(response).handover
            request.membership.apply_handover(handover, call.epoch)
        else:
            status = proto.GetStatusResponse.FromString(response)
            connection.check_identity(status)
            if connection.index == request.trusted:
                return call.expiry
            if status.epoch > request.membership.epoch:
                self._start_call(pending, connection, now, expiry=call.expiry, epoch=status.epoch)
                return None
        proof = _Call(self._epochs.start_proof(), now + self._attempt_timeout_s, call.expiry, 0)
        self._add_call(pending, connection, proof)
        return None

    def _advance_request(self, pending: Pending[Result]) -> None:
        request, now = pending.request, time.monotonic()
        if request.result is not None:
            return self._finish_request(pending, request.result, now)
        if now >= pending.deadline or len(pending.excluded) == len(self._connections):
            return self._finish_request(pending, request.get_fallback_result(), now)
        if now >= pending.paused_until:
            self._start_missing_calls(pending, now)
        return None

    def _start_missing_calls(self, pending: Pending[Result], now: float) -> None:
        preferred = self._connections[0]

        def get_rank(connection: Connection) -> tuple[float, float]:
            # Only the preferred validator regains its rank when a suspension ends.
            is_restored = connection is preferred and not is_suspended
            return pending.retry_at.get(
                connection, 0
            ), 0 if is_restored else connection.suspended_until

        # A preferred validator that is only busy or late always gets the request too, so that
        # hostile ones cannot hold it. While it is suspended, another is asked beside it.
        is_suspended = now < preferred.suspended_until
        if pending.can_call(preferred, now) and (not is_suspended or preferred.is_merely_late):
            self._start_call(pending, preferred, now)
        timely = {connection for connection, call in pending.calls.items() if now < call.overdue_at}
        other_count = len(timely - {preferred})
        timely_count = other_count if is_suspended else len(timely)
        missing_count = max(0, pending.request.get_concurrency() - timely_count)
        if missing_count == 0:
            return
        copy_count = self._count_copies(pending, now) if timely_count == 0 else 0
        candidates = (it for it in self._connections if pending.can_call(it, now))
        # The sort is stable: within each rank, the order of preference remains.
        for connection in sorted(candidates, key=get_rank)[: missing_count + copy_count]:
            if connection is not preferred:
                pending.failover_times.append(now)
            self._start_call(pending, connection, now)

    def _count_copies(self, pending: Pending[Result], now: float) -> int:
        """Returns the number of further recipients of an attempt that follows failed ones."""
        times = pending.failover_times
        if not times or now < times[0] + _FAN_OUT_DELAY_FACTOR * self._attempt_timeout_s:
            return 0
        return min(_FAN_OUT_PER_FAILURE * len(times), len(self._connections) // 3)

    def _start_call(
        self,
        pending: Pending[Result],
        connection: Connection,
        now: float,
        expiry: proto.TransferResult | None = None,
        epoch: int = 0,
    ) -> None:
        timeout_s = max(_CALL_TIMEOUT_FACTOR * self._attempt_timeout_s, _MIN_CALL_TIMEOUT_S)
        if expiry is None:
            future = connection.start_call(self._method_name, pending.request.message, timeout_s)
        elif epoch:
            future = connection.start_call("GetHandover", b"", timeout_s, "/morrow.v1.Membership/")
        else:
            future = connection.start_call("GetStatus", b"", timeout_s)
        call = _Call(future, now + self._attempt_timeout_s, expiry, epoch)
        self._add_call(pending, connection, call)

    def _add_call(self, pending: Pending[Result], connection: Connection, call: _Call) -> None:
        pending.calls[connection] = call
        call.future.add_done_callback(lambda _: self._completed.put((pending, connection)))

    def _finish_request(self, pending: Pending[Result], result: Result, now: float) -> None:
        self._results[pending.index] = result
        del self._pending[pending.index]
        for connection, call in pending.calls.items():
            if call.future.cancel() and now >= call.overdue_at:
                self._suspend_connection(connection, now)

    def _suspend_connection(
        self, connection: Connection, now: float, *, is_merely_late: bool = True
    ) -> None:
        end = now + _SUSPENSION_FACTOR * self._attempt_timeout_s
        connection.suspend_until(end, is_merely_late=is_merely_late)
