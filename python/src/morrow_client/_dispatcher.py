"""Sends requests, and resends them elsewhere when a validator fails, stalls or lies."""

import queue
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import Generic

import grpc
from google.protobuf.message import DecodeError

from ._connection import Connection, describe_error
from ._proto import morrow_pb2 as proto
from ._requests import Request, Result, RetryAction
from .errors import FormatError, ProofError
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


@dataclass(frozen=True)
class _Call:
    future: "grpc.Future[bytes]"
    overdue_at: float
    # If set, the call asks for the validator's identity, on which this answer depends.
    expiry: proto.TransferResult | None


@dataclass(eq=False)
class _Pending(Generic[Result]):
    index: int
    request: Request[Result]
    deadline: float
    calls: dict[Connection, _Call] = field(default_factory=dict)
    excluded: set[Connection] = field(default_factory=set)
    retry_at: dict[Connection, float] = field(default_factory=dict)
    retry_count: int = 0
    paused_until: float = 0.0


class Dispatcher(Generic[Result]):
    """Runs on the calling thread. gRPC threads only put completed calls into a queue."""

    def __init__(
        self,
        connections: Sequence[Connection],
        get_method: Callable[[Connection], "grpc.UnaryUnaryMultiCallable[bytes, bytes]"],
        attempt_timeout_s: float,
        timeout_s: float,
    ) -> None:
        self._connections = connections
        self._get_method = get_method
        self._attempt_timeout_s = attempt_timeout_s
        self._timeout_s = timeout_s
        # More than a third of the validators, so that f failures in a row cost no delay.
        self._max_immediate_retries = len(connections) // 3 + 1
        self._completed = queue.SimpleQueue[tuple[_Pending[Result], Connection]]()
        self._pending: dict[int, _Pending[Result]] = {}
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
                    pending = _Pending(index, request, time.monotonic() + self._timeout_s)
                    self._pending[index] = pending
                    self._advance_request(pending)
                self._handle_completed_calls(0 if started else _TICK_S)
                if time.monotonic() >= next_tick:
                    for pending in list(self._pending.values()):
                        self._advance_request(pending)
                    next_tick = time.monotonic() + _TICK_S
        finally:
            for pending in self._pending.values():
                for call in pending.calls.values():
                    call.future.cancel()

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

    def _handle_call(self, pending: _Pending[Result], connection: Connection) -> None:
        request, call, now = pending.request, pending.calls.pop(connection), time.monotonic()
        try:
            if (answer := call.expiry) is not None:
                connection.check_identity(proto.GetStatusResponse.FromString(call.future.result()))
            elif (answer := proto.TransferResult.FromString(call.future.result())).HasField(
                "expired"
            ):
                self._start_call(pending, connection, now, expiry=answer)
                return
            action = request.handle_answer(connection.index, answer)
        except grpc.RpcError as error:
            is_silent = error.code() == grpc.StatusCode.DEADLINE_EXCEEDED
            cause = UnknownCause.NO_ANSWER if is_silent else UnknownCause.UNREACHABLE
            request.last_failure = Unknown(cause, f"{connection.url}: {describe_error(error)}")
            self._suspend_connection(connection, now)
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

    def _advance_request(self, pending: _Pending[Result]) -> None:
        request, now = pending.request, time.monotonic()
        if request.result is not None:
            return self._finish_request(pending, request.result, now)
        if now >= pending.deadline or len(pending.excluded) == len(self._connections):
            return self._finish_request(pending, request.get_fallback_result(), now)
        timely_count = sum(now < call.overdue_at for call in pending.calls.values())
        missing_count = request.get_concurrency() - timely_count
        if missing_count <= 0 or now < pending.paused_until:
            return None
        candidates = [
            connection
            for connection in self._connections
            if connection not in pending.calls
            and connection not in pending.excluded
            and pending.retry_at.get(connection, 0) <= now
        ]
        # The sort is stable: within each class, the order of preference remains.
        candidates.sort(key=lambda c: (pending.retry_at.get(c, 0), max(c.suspended_until, now)))
        for connection in candidates[:missing_count]:
            self._start_call(pending, connection, now)
        return None

    def _start_call(
        self,
        pending: _Pending[Result],
        connection: Connection,
        now: float,
        expiry: proto.TransferResult | None = None,
    ) -> None:
        timeout_s = max(_CALL_TIMEOUT_FACTOR * self._attempt_timeout_s, _MIN_CALL_TIMEOUT_S)
        if expiry is None:
            future = self._get_method(connection).future(pending.request.message, timeout=timeout_s)
        else:
            future = connection.get_status.future(b"", timeout=timeout_s)
        pending.calls[connection] = _Call(future, now + self._attempt_timeout_s, expiry)
        future.add_done_callback(lambda _: self._completed.put((pending, connection)))

    def _finish_request(self, pending: _Pending[Result], result: Result, now: float) -> None:
        self._results[pending.index] = result
        del self._pending[pending.index]
        for connection, call in pending.calls.items():
            if call.future.cancel() and now >= call.overdue_at:
                self._suspend_connection(connection, now)

    def _suspend_connection(self, connection: Connection, now: float) -> None:
        connection.suspend_until(now + _SUSPENSION_FACTOR * self._attempt_timeout_s)
