"""The dispatcher of a client that sheds, in virtual time, with Δ = 100 ms and one-second blocks."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import grpc
import pytest

from morrow_client import Acknowledged, Node, Unknown, UnknownCause
from morrow_client._connection import Connection
from morrow_client._delay_estimate import DelayEstimates
from morrow_client._dispatcher import Pending
from morrow_client._proto import morrow_pb2 as proto
from morrow_client._requests import RetryAction
from morrow_client._router import Router
from morrow_client._submit_dispatcher import SubmitDispatcher

VALIDATOR_COUNT = 4
LANE_RATE = 50
STEPS_PER_S = 20
MAX_QUEUE_S = 0.3
OVERLOADED = Unknown(UnknownCause.BUSY, "BUSY_REASON_OVERLOADED")


class DeadlineError(grpc.RpcError):
    def code(self) -> grpc.StatusCode:
        return grpc.StatusCode.DEADLINE_EXCEEDED

    def details(self) -> str:
        return ""


class VirtualCall:
    """Has the methods of a gRPC future. Without `answer`, it times out."""

    def __init__(self, answer: proto.TransferResult | None) -> None:
        self.answer = answer
        self.callbacks: list[Callable[[object], None]] = []

    def add_done_callback(self, callback: Callable[[object], None]) -> None:
        self.callbacks.append(callback)

    def cancel(self) -> bool:
        return True

    def result(self) -> bytes:
        if self.answer is None:
            raise DeadlineError
        return self.answer.SerializeToString()


class UnverifiedSubmission:
    message = bytes(170)
    result: Any = None
    last_failure = Unknown(UnknownCause.NO_ANSWER)

    def get_concurrency(self) -> int:
        return 1

    def handle_answer(self, _: int, answer: proto.TransferResult) -> RetryAction:
        if answer.HasField("busy"):
            self.last_failure = OVERLOADED
            return RetryAction.RETRY_LATER
        height, certified = answer.receipt.certified.height, SimpleNamespace(header=None)
        receipt: Any = SimpleNamespace(height=height, certified=certified)
        self.result = Acknowledged(receipt)
        return RetryAction.EXCLUDE


class VirtualNetwork:
    def __init__(self, validator_count: int) -> None:
        self.step = self.submitted_count = 0
        # From a block's cut to its receipts.
        self.commit_delay_s = 0.25
        self.is_stalled = False
        self.censors: set[int] = set()
        self.free_at = [0.0] * validator_count
        self.calls_by_step = defaultdict[int, list[VirtualCall]](list)
        # The channels carry no call, so they never connect.
        self.connections = [
            Connection(Node(index, f"http://127.0.0.1:{index + 1}"), bytes(32))
            for index in range(validator_count)
        ]
        parameters = SimpleNamespace(block_interval_ms=1000, delay_bound_ms=100)
        membership = SimpleNamespace(
            latest=SimpleNamespace(parameters=parameters, identities=range(validator_count)),
            network=SimpleNamespace(is_development=True, trust=SimpleNamespace(epoch=0)),
            stop_error=None,
            is_outdated_by=lambda _: False,
        )
        epochs: Any = SimpleNamespace(membership=membership, refresh_parameters=lambda: None)
        epochs.generation_check = SimpleNamespace(needs_receipt_check=lambda *_: False)
        router = Router(validator_count, 0.1, 1.8)
        self.dispatcher = SubmitDispatcher(
            self.connections, epochs, router, None, sheds_overload=True
        )

    def get_time(self) -> float:
        return self.step / STEPS_PER_S

    def start_call(self, index: int, timeout_s: float) -> VirtualCall:
        now = self.get_time()
        if index in self.censors:
            due_at, answer = now + timeout_s, None
        elif self.is_stalled or self.free_at[index] > now + MAX_QUEUE_S:
            due_at, answer = now, proto.TransferResult(busy=proto.Busy())
        else:
            self.free_at[index] = max(self.free_at[index], now) + 1 / LANE_RATE
            height = math.ceil(self.free_at[index])
            due_at = height + self.commit_delay_s
            receipt = proto.Receipt(certified=proto.CertifiedHeader(height=height))
            answer = proto.TransferResult(receipt=receipt)
        call = VirtualCall(answer)
        self.calls_by_step[round(due_at * STEPS_PER_S) + 1].append(call)
        return call

    def run_load(self, duration_s: float, rate: int) -> None:
        dispatcher = self.dispatcher
        for _ in range(round(duration_s * STEPS_PER_S)):
            self.step += 1
            for call in self.calls_by_step.pop(self.step, []):
                call.callbacks[0](call)
            dispatcher._handle_completed_calls(0)
            dispatcher._update_timing()
            for pending in list(dispatcher._pending.values()):
                dispatcher._advance_request(pending)
            for _ in range(rate // STEPS_PER_S):
                request: Any = UnverifiedSubmission()
                dispatcher._start_request(Pending(self.submitted_count, request, self.get_time()))
                self.submitted_count += 1

    def count_shed_transfers(self) -> int:
        return list(self.dispatcher._results.values()).count(OVERLOADED)

    def get_longest_wait_s(self) -> float:
        waits_s = (self.get_time() - it.started_at for it in self.dispatcher._pending.values())
        return max(waits_s, default=0)


@pytest.fixture
def network(request: pytest.FixtureRequest) -> Iterator[VirtualNetwork]:
    network = VirtualNetwork(getattr(request, "param", VALIDATOR_COUNT))
    clock = SimpleNamespace(monotonic=network.get_time)

    def start_call(connection: Connection, _: str, __: bytes, timeout_s: float) -> VirtualCall:
        return network.start_call(connection.index, timeout_s)

    with (
        patch("morrow_client._dispatcher.time", clock),
        patch("morrow_client._submit_dispatcher.time", clock),
        patch.object(Connection, "start_call", start_call),
    ):
        yield network
    for connection in network.connections:
        connection.close()


@pytest.mark.parametrize(("burst_s", "pause_s", "rate"), [(0.2, 0.9, 820), (3, 3.2, 300)])
def test_recurring_bursts_that_drain_are_not_shed(
    network: VirtualNetwork, burst_s: float, pause_s: float, rate: int
) -> None:
    while network.get_time() < 40:
        network.run_load(burst_s, rate)
        network.run_load(pause_s, 0)
    assert network.count_shed_transfers() == 0
    assert network.get_longest_wait_s() < 3


def test_overload_in_bursts_is_shed(network: VirtualNetwork) -> None:
    for _ in range(8):
        network.run_load(1, 1500)
        network.run_load(4, 0)
    assert network.get_longest_wait_s() < 12


@pytest.mark.parametrize("commit_delay_s", [0.25, 2])
def test_raised_delay_estimate_does_not_delay_the_shedding(
    network: VirtualNetwork, commit_delay_s: float
) -> None:
    network.commit_delay_s = commit_delay_s
    with patch.object(DelayEstimates, "select_estimate_s", return_value=0.5):
        network.run_load(12, 2 * VALIDATOR_COUNT * LANE_RATE)
    assert network.count_shed_transfers() > 0
    assert network.get_longest_wait_s() < 5


def test_overload_that_ends_in_a_short_stall_leaves_no_backlog(network: VirtualNetwork) -> None:
    network.run_load(8, 800)
    network.is_stalled = True
    network.run_load(5, 800)
    network.is_stalled = False
    network.run_load(4, 800)
    assert network.get_longest_wait_s() < 3


def test_censor_does_not_hide_an_overload_in_which_every_receipt_is_late(
    network: VirtualNetwork,
) -> None:
    network.commit_delay_s, network.censors = 2, {3}
    # The others first order what the censor took before it was noticed.
    network.run_load(25, VALIDATOR_COUNT * LANE_RATE)
    for _ in range(25):
        network.run_load(1, VALIDATOR_COUNT * LANE_RATE)
        assert network.get_longest_wait_s() < 8


def test_overload_is_shed_although_late_receipts_suspend_every_validator(
    network: VirtualNetwork,
) -> None:
    network.commit_delay_s = 2
    network.run_load(15, VALIDATOR_COUNT * LANE_RATE * 3 // 2)
    assert network.get_longest_wait_s() < 5


@pytest.mark.parametrize("network", [31], indirect=True)
def test_backlog_of_a_stall_does_not_collect_at_censors(network: VirtualNetwork) -> None:
    network.censors = set(range(1, 30, 3))
    network.run_load(6, 200)
    network.is_stalled = True
    network.run_load(12, 200)
    network.is_stalled = False
    # Without censors, the backlog drains within 4.5 s.
    network.run_load(7, 200)
    assert network.get_longest_wait_s() < 7


@pytest.mark.parametrize("network", [31], indirect=True)
def test_one_refusal_in_a_stall_does_not_send_the_backlog_to_censors(
    network: VirtualNetwork,
) -> None:
    network.censors = set(range(1, 30, 3))
    network.run_load(6, 100)
    network.is_stalled = True
    network.run_load(5, 100)
    network.is_stalled = False
    network.run_load(3, 100)
    assert network.get_longest_wait_s() <= 3
