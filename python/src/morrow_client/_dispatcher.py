"""Sends requests, and resends them elsewhere when a validator fails, stalls or lies."""

import queue
import time
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Generic, TypeVar

import grpc
from google.protobuf.message import DecodeError

from ._connection import SILENCE_CODES, Connection, decode_certified, describe_error, get_response
from ._epoch_proof import EpochProver
from ._proto import morrow_pb2 as proto
from ._request_queue import MAX_PENDING_REQUESTS, RequestQueue
from ._requests import Request, Result, RetryAction
from ._server_user import ServerUserError
from .errors import FormatError, ProofError
from .outcome import Lookup, NotYetKnown, Unknown, UnknownCause

Item = TypeVar("Item")

_MIN_LOOKUP_TIMEOUT_S = 10.0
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
class Call:
    # A plain `Future` is the proof of the current epoch, which is the last step of an expiry,
    # or the check of a receipt's key and generation, or holds the reason why no call was made.
    future: "grpc.Future[bytes] | Future[bool]"
    started_at: float
    # If set, this answer depends on the call: the proof, or the trusted validator's identity.
    expiry: proto.TransferResult | None = None
    # The signers of the expiry before the proof was requested.
    claimants: frozenset[bytes] = frozenset()
    # For a batch, the index of each transfer that the call carries.
    indexes: list[int] = field(default_factory=list)


@dataclass(eq=False)
class Pending(Generic[Result]):
    index: int
    request: Request[Result]
    started_at: float
    calls: dict[Connection, Call] = field(default_factory=dict)
    # The answers whose receipts await a group key or a generation check, by source.
    unchecked: dict[Connection, proto.TransferResult] = field(default_factory=dict)
    excluded: set[Connection] = field(default_factory=set)
    retry_at: dict[Connection, float] = field(default_factory=dict)
    retry_count: int = 0
    # The validators that have refused or failed in the current round of retries.
    failed_in_round: set[Connection] = field(default_factory=set)
    paused_until: float = 0.0
    # The start times of the calls to other validators than the preferred one.
    failover_times: list[float] = field(default_factory=list)
    # The time of the latest send, while a validator may hold the transfer.
    held_since: float | None = None
    is_in_window: bool = False
    has_awaited_window: bool = False
    # Whether it counts toward the limit on the items that are read ahead.
    holds_capacity: bool = True

    def can_call(self, connection: Connection, now: float) -> bool:
        return (
            connection not in self.calls
            and connection not in self.excluded
            and self.retry_at.get(connection, 0) <= now
        )


class Dispatcher(ABC, Generic[Item, Result]):
    """Runs on one thread. gRPC threads only put completed calls into a queue."""

    def __init__(
        self,
        connections: Sequence[Connection],
        epochs: EpochProver,
        method_name: str,
        timeout_s: float | None,
    ) -> None:
        self._connections = connections
        self._epochs = epochs
        self._method_name = method_name
        self._requested_timeout_s = timeout_s
        self._update_timing()
        # More than a third of the validators, so that f failures in a row cost no delay.
        self._max_immediate_retries = len(connections) // 3 + 1
        self._completed = queue.SimpleQueue[tuple[Pending[Result], Connection] | None]()
        self._unstarted = RequestQueue[Item]()
        self._pending: dict[int, Pending[Result]] = {}
        self._results: dict[int, Result] = {}

    def run_requests(self, requests: Iterable[Item]) -> list[Result]:
        """Returns the results in the order of `requests`, which is consumed as calls complete."""
        self._unstarted.feed_consumer(requests, self._run_loop, lambda: self._completed.put(None))
        return [self._results[index] for index in range(len(self._results))]

    def _update_timing(self) -> None:
        """Derives the timeouts of a lookup from the latest verified epoch."""
        latest = self._epochs.membership.latest
        self._attempt_timeout_s = 3 * latest.parameters.delay_bound_ms / 1000
        default_s = max(_MIN_LOOKUP_TIMEOUT_S, len(latest.identities) * self._attempt_timeout_s)
        self._timeout_s = self._requested_timeout_s or default_s

    def _run_loop(self) -> None:
        unstarted, next_tick = self._unstarted, 0.0
        try:
            while not unstarted.is_cancelled:
                if unstarted.is_complete and not unstarted.items and not self._pending:
                    return
                capacity = min(MAX_PENDING_REQUESTS - len(self._pending), _MAX_START_COUNT)
                start_count = 0
                while start_count < capacity and unstarted.items and (new := self._take_request()):
                    self._start_request(new)
                    start_count += 1
                self._handle_completed_calls(0 if start_count else _TICK_S)
                if time.monotonic() >= next_tick:
                    self._update_timing()
                    self._epochs.generation_check.start_due_checks()
                    for pending in list(self._pending.values()):
                        self._advance_request(pending)
                    next_tick = time.monotonic() + _TICK_S
        finally:
            for pending in self._pending.values():
                self._abandon_request(pending)

    @abstractmethod
    def _take_request(self) -> Pending[Result] | None:
        """Removes the first unstarted items, of which there is one, unless they must wait."""

    def _abandon_request(self, pending: Pending[Result]) -> None:
        for call in pending.calls.values():
            call.future.cancel()

    def _start_request(self, pending: Pending[Result]) -> None:
        self._pending[pending.index] = pending
        self._advance_request(pending)

    def _handle_completed_calls(self, wait_s: float) -> None:
        """Handles only what is queued now, so that fast refusals cannot starve the timers."""
        for _ in range(max(1, self._completed.qsize())):
            try:
                completed = self._completed.get(timeout=wait_s)
            except queue.Empty:
                return
            if completed and completed[0].index in self._pending:
                self._handle_call(*completed)
                self._advance_request(completed[0])

    def _is_overdue(self, call: Call, now: float) -> bool:
        # A change of the timing makes honest validators look late.
        if is_overdue := now >= call.started_at + self._attempt_timeout_s:
            self._epochs.refresh_parameters()
        return is_overdue

    def _handle_call(self, pending: Pending[Result], connection: Connection) -> None:
        request, call, now = pending.request, pending.calls.pop(connection), time.monotonic()
        try:
            if (action := self._handle_response(pending, connection, call, now)) is None:
                return
            if self._needs_another_proof(call):
                action = RetryAction.RETRY_LATER
            # A refusal takes one round trip. A late one holds a transfer as silence does.
            is_late = call.expiry is None and now >= call.started_at + self._attempt_timeout_s / 2
            if request.result is None and is_late:
                self._suspend_connection(connection, now)
        except grpc.RpcError as error:
            is_silent = error.code() in SILENCE_CODES
            cause = UnknownCause.NO_ANSWER if is_silent else UnknownCause.UNREACHABLE
            request.last_failure = Unknown(cause, f"{connection.url}: {describe_error(error)}")
            self._suspend_connection(connection, now, is_merely_late=is_silent)
            action = RetryAction.RETRY_LATER
        except ServerUserError as error:
            request.last_failure = Unknown(UnknownCause.UNREACHABLE, f"{connection.url}: {error}")
            self._suspend_connection(connection, now, is_merely_late=False)
            action = RetryAction.RETRY_LATER
        except (DecodeError, FormatError, ProofError) as error:
            request.last_failure = Unknown(UnknownCause.FALSE_ANSWER, f"{connection.url}: {error}")
            connection.suspend_until(now + _FALSE_ANSWER_SUSPENSION_S)
            action = RetryAction.EXCLUDE
        if action is RetryAction.RETRY_LATER:
            # The delay grows with every refusal, so that an overloaded network gets fewer calls.
            delay_s = _MIN_RETRY_DELAY_S * 2 ** min(pending.retry_count, 16)
            # The preferred validator is always asked again, which must not delay untried ones.
            has_tried_all = len(pending.retry_at.keys() | pending.excluded) == len(
                self._connections
            )
            may_pause = connection is not self._connections[0] or has_tried_all
            pending.retry_at[connection] = now + min(delay_s, _MAX_RETRY_DELAY_S)
            pending.retry_count += 1
            pending.failed_in_round.add(connection)
            if may_pause and pending.retry_count > self._max_immediate_retries:
                pending.paused_until = pending.retry_at[connection]
        else:
            pending.excluded.add(connection)
        if action is RetryAction.EXCLUDE_AND_SUSPEND:
            self._suspend_connection(connection, now)

    def _handle_response(
        self, pending: Pending[Result], connection: Connection, call: Call, now: float
    ) -> RetryAction | None:
        """Returns `None` if the request has expired, or a further call must confirm the answer."""
        if connection in pending.unchecked:
            return self._finish_receipt_check(pending, connection, call)
        answer = self._read_answer(pending, connection, call, now)
        if answer is None or self._start_receipt_check(pending, connection, call, answer):
            return None
        return pending.request.handle_answer(connection.index, answer)

    def _start_receipt_check(
        self,
        pending: Pending[Result],
        connection: Connection,
        call: Call,
        answer: proto.TransferResult,
    ) -> bool:
        """Withholds a receipt that is old or of an unknown epoch. Returns whether it did."""
        if (kind := answer.WhichOneof("result")) not in ("receipt", "conflict"):
            return False
        receipt = answer.receipt if kind == "receipt" else answer.conflict
        header, created_ms = receipt.certified, int.from_bytes(receipt.transfer[:6])
        checker = self._epochs.generation_check
        if not checker.needs_receipt_check(header, created_ms):
            return False
        if not checker.history_check.is_confirmed((certified := decode_certified(header)).header):
            # Otherwise a validator could make the client ask f + 1 members about any old block.
            pending.request.verify_inclusion(receipt)
        future = checker.start_receipt_check(connection, certified, created_ms)
        pending.unchecked[connection] = answer
        self._add_call(pending, connection, Call(future, call.started_at))
        return True

    def _finish_receipt_check(
        self, pending: Pending[Result], connection: Connection, call: Call
    ) -> RetryAction:
        answer = pending.unchecked.pop(connection)
        if call.future.result():
            return pending.request.handle_answer(connection.index, answer)
        detail = f"{connection.url}: its receipt's header, group key or generation is unconfirmed"
        pending.request.last_failure = Unknown(UnknownCause.NO_ANSWER, detail)
        return RetryAction.RETRY_LATER

    def _observe_answer(self, connection: Connection, answer: proto.TransferResult) -> None:
        """Is called with each `answer` before it is verified."""

    def _read_answer(
        self, pending: Pending[Result], connection: Connection, call: Call, now: float
    ) -> proto.TransferResult | None:
        """Returns `None` if it confirms an expiry, or starts a further call that one needs."""
        request, latest = pending.request, self._epochs.membership.latest
        if isinstance(call.future, Future):
            if not call.future.result() or latest.count_missing_claims(call.claimants):
                return call.expiry
        elif call.expiry is not None:
            connection.check_identity(proto.GetStatusResponse.FromString(get_response(call.future)))
        else:
            answer = proto.TransferResult.FromString(get_response(call.future))
            self._observe_answer(connection, answer)
            if answer.HasField("expired"):
                self._start_expiry_check(pending, connection, answer, now)
            return None if connection in pending.calls else answer
        request.confirm_expiry()
        return None

    def _start_expiry_check(
        self,
        pending: Pending[Result],
        connection: Connection,
        answer: proto.TransferResult,
        now: float,
    ) -> None:
        request, latest = pending.request, self._epochs.membership.latest
        signature = answer.expiries.signature
        if connection.index == request.trusted:
            self._start_call(pending, connection, now, expiry=answer)
        elif request.record_claimant(signature) and (
            signature.epoch > latest.epoch or not latest.count_missing_claims(request.claimants)
        ):
            proof = Call(self._epochs.start_proof(), now, answer, request.claimants)
            self._add_call(pending, connection, proof)

    def _needs_another_proof(self, call: Call) -> bool:
        """Returns whether `call` left an expiry unconfirmed only because too few were ready."""
        return (
            bool(call.claimants)
            and not self._epochs.membership.latest.count_missing_claims(call.claimants)
            and self._epochs.has_enough_nodes()
        )

    def _advance_request(self, pending: Pending[Result]) -> None:
        request, now = pending.request, time.monotonic()
        if (error := self._epochs.membership.stop_error) is not None:
            return self._finish_request(pending, request.get_stopped_result(error), now)
        # The denials of lagging validators must not overtake a receipt that is being checked.
        awaits_check = pending.unchecked and isinstance(request.result, NotYetKnown)
        if request.result is not None and not awaits_check:
            return self._finish_request(pending, request.result, now)
        if now >= pending.started_at + self._timeout_s or len(pending.excluded) == len(
            self._connections
        ):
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
        # hostile ones cannot hold it. If it is suspended or has refused, another is asked too.
        is_suspended = now < preferred.suspended_until
        if pending.can_call(preferred, now) and (not is_suspended or preferred.is_merely_late):
            self._start_call(pending, preferred, now)
        timely = {
            connection
            for connection, call in pending.calls.items()
            if not self._is_overdue(call, now)
        }
        other_count = len(timely - {preferred})
        timely_count = other_count if is_suspended or preferred in pending.retry_at else len(timely)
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

    def _get_call_timeout_s(self) -> float:
        return max(_CALL_TIMEOUT_FACTOR * self._attempt_timeout_s, _MIN_CALL_TIMEOUT_S)

    def _start_call(
        self,
        pending: Pending[Result],
        connection: Connection,
        now: float,
        expiry: proto.TransferResult | None = None,
    ) -> None:
        if expiry is None:
            future = self._send_message(connection, self._method_name, pending.request.message)
        else:
            future = connection.start_call("GetStatus", b"", self._get_call_timeout_s())
        self._add_call(pending, connection, Call(future, now, expiry))

    def _send_message(
        self, connection: Connection, method_name: str, message: bytes
    ) -> "grpc.Future[bytes] | Future[bool]":
        """The call fails without a request if an untrusted local user would get `message`."""
        network = self._epochs.membership.network
        check = None if network.is_development else connection.server_user_check
        connection.check_open()
        if check is None or not (problem := check.find_problem()):
            return connection.start_call(method_name, message, self._get_call_timeout_s())
        future = Future[bool]()
        future.set_exception(ServerUserError(problem))
        return future

    def _add_call(self, pending: Pending[Result], connection: Connection, call: Call) -> None:
        pending.calls[connection] = call
        call.future.add_done_callback(lambda _: self._completed.put((pending, connection)))

    def _finish_request(self, pending: Pending[Result], result: Result, now: float) -> None:
        self._results[pending.index] = result
        del self._pending[pending.index]
        if pending.holds_capacity:
            self._unstarted.release_capacity()
        for connection, call in pending.calls.items():
            has_answered = connection in pending.unchecked
            if call.future.cancel() and not has_answered and self._is_overdue(call, now):
                self._suspend_connection(connection, now)

    def _suspend_connection(
        self, connection: Connection, now: float, *, is_merely_late: bool = True
    ) -> None:
        end = now + _SUSPENSION_FACTOR * self._attempt_timeout_s
        connection.suspend_until(end, is_merely_late=is_merely_late)


class LookupDispatcher(Dispatcher[Request[Lookup], Lookup]):
    def _take_request(self) -> Pending[Lookup]:
        return Pending(*self._unstarted.items.popleft(), time.monotonic())
