"""One bank, whose own validator has index 0. Validators 1 to 10 of 31 are hostile."""

import statistics
import threading
import time
from collections.abc import Iterator
from contextlib import closing
from itertools import pairwise
from unittest.mock import patch

import grpc
import pytest

from devnet import wait_until
from mock_network import MockNetwork, create_responder, fail_call, wait_for_cancellation
from morrow_client import Acknowledged, Transfer, Unknown, UnknownCause
from morrow_client._connection import Connection
from morrow_client._proto import morrow_pb2 as proto
from test_submit import BUSY, order_transfers, respond_with

HOSTILE_COUNT = 10
# The block interval of `FakeLog` plus 8 delay bounds.
ATTEMPT_TIMEOUT_S = 0.26


@pytest.fixture
def mock() -> Iterator[MockNetwork]:
    with closing(MockNetwork(3 * HOSTILE_COUNT + 1)) as network:
        yield network


def get_deadline(context: grpc.ServicerContext) -> float:
    """It is a fixed time after the send, however late the server's thread runs."""
    return time.time() + context.time_remaining()


def test_refused_transfer_returns_to_the_preferred_validator(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)

    def refuse_once(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        return (BUSY if mock.validators[0].call_count == 1 else respond_with(receipt))(context)

    hostile = [wait_for_cancellation] * HOSTILE_COUNT
    mock.set_responders(refuse_once, *hostile, respond_with(receipt))
    assert mock.create_ordered_client().submit(receipt.transfer) == Acknowledged(receipt)
    assert mock.validators[0].call_count == 2


@pytest.mark.parametrize("slow_count", [HOSTILE_COUNT, HOSTILE_COUNT + 1])
def test_attempt_timeout_follows_the_delay_estimate_of_f_plus_1_validators(
    mock: MockNetwork, slow_count: int
) -> None:
    receipt, _ = order_transfers(mock)
    refusal = proto.TransferResult(
        busy=proto.Busy(reason=proto.BUSY_REASON_BEHIND), delay_estimate_ms=1000
    )

    def respond_after_a_tick(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        # A copy can reach this validator before the client has read the last refusal.
        estimates = client._router.delay_estimates._estimates
        wait_until("all refusals", lambda: len(estimates) >= slow_count)
        tick_count = set_timing.call_count
        wait_until(
            "a tick", lambda: set_timing.call_count > tick_count + 1 or not context.is_active()
        )
        return respond_with(receipt)(context)

    mock.set_responders(*[create_responder(refusal)] * slow_count, respond_after_a_tick)
    client = mock.create_ordered_client()
    with patch.object(client._router, "set_timing", wraps=client._router.set_timing) as set_timing:
        assert client.submit(receipt.transfer) == Acknowledged(receipt)
    expected_s = 8.1 if slow_count > HOSTILE_COUNT else ATTEMPT_TIMEOUT_S
    assert client._router.attempt_timeout_s == pytest.approx(expected_s)


def test_repeated_silence_widens_the_next_attempt(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)
    call_times: list[float] = []
    has_all_calls = threading.Event()

    def record_deadline(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        call_times.append(get_deadline(context))
        if len(call_times) > HOSTILE_COUNT:
            has_all_calls.set()
        has_all_calls.wait(30)
        return respond_with(receipt)(context)

    mock.set_responders(fail_call, record_deadline)
    assert mock.create_ordered_client().submit(receipt.transfer) == Acknowledged(receipt)
    gaps_s = [later - earlier for earlier, later in pairwise(sorted(call_times))]
    assert statistics.median(gaps_s) < ATTEMPT_TIMEOUT_S / 2


def test_validator_that_answers_first_does_not_take_over(mock: MockNetwork) -> None:
    receipt, other = order_transfers(mock)
    client = mock.create_ordered_client()
    mock.set_responders(wait_for_cancellation, respond_with(receipt))
    assert client.submit(receipt.transfer) == Acknowledged(receipt)
    deadlines: list[float] = []
    both_calls = threading.Barrier(2, timeout=30)

    def record_deadline(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        deadlines.append(get_deadline(context))
        both_calls.wait()
        return respond_with(other)(context)

    mock.set_responders(record_deadline)
    assert client.submit(other.transfer) == Acknowledged(other)
    assert abs(deadlines[0] - deadlines[1]) < ATTEMPT_TIMEOUT_S


def test_stall_causes_few_resends(mock: MockNetwork) -> None:
    transfers = [mock.log.create_transfer(number) for number in range(500)]
    mock.set_responders(wait_for_cancellation)
    client = mock.create_ordered_client()
    with patch.object(
        Connection, "start_call", autospec=True, side_effect=Connection.start_call
    ) as start_call:
        outcomes = client.submit_all(transfers, timeout_s=2)
    assert all(isinstance(outcome, Unknown) for outcome in outcomes)
    assert start_call.call_count < 1.5 * len(transfers)


def test_transfers_beyond_the_window_are_not_queued_for_the_link(mock: MockNetwork) -> None:
    """No receipt arrives, as behind a full link, so the window keeps its size of 256 KiB."""
    mock.set_responders(wait_for_cancellation)
    transfers = create_large_transfers(mock)
    with patch.object(
        Connection, "start_call", autospec=True, side_effect=Connection.start_call
    ) as start_call:
        outcomes = mock.create_client(1).submit_all(transfers, timeout_s=3)
    messages = {call.args[2] for call in start_call.call_args_list if call.args[1] == "Submit"}
    assert len(messages) <= 64
    assert outcomes[-1] == Unknown(UnknownCause.BUSY, "BUSY_REASON_OVERLOADED")


def test_exception_of_the_iterable_frees_the_window(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)
    mock.set_responders(wait_for_cancellation)
    client = mock.create_client(1)

    def iter_transfers() -> Iterator[Transfer]:
        yield from create_large_transfers(mock)
        window = client._router.window
        wait_until("the window is full", lambda: not window.has_capacity(time.monotonic()))
        raise LookupError

    with pytest.raises(LookupError):
        client.submit_all(iter_transfers())
    mock.set_responders(respond_with(receipt))
    assert client.submit(receipt.transfer, timeout_s=20) == Acknowledged(receipt)


def create_large_transfers(mock: MockNetwork) -> list[Transfer]:
    key, network, memo = mock.log.key, mock.log.network, bytes(4096)
    return [
        key.sign_transfer(network, receiver=key.public_key, amount=1, currency="EUR", memo=memo)
        for _ in range(200)
    ]
