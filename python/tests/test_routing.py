"""One bank, whose own validator has index 0. Validators 1 to 10 of 31 are hostile."""

import statistics
import threading
import time
from collections.abc import Iterator
from contextlib import closing
from itertools import pairwise

import grpc
import pytest

from mock_network import MockNetwork, fail_call, wait_for_cancellation
from morrow_client import Acknowledged
from morrow_client._proto import morrow_pb2 as proto
from test_submit import BUSY, order_transfers, respond_with

HOSTILE_COUNT = 10


@pytest.fixture
def mock() -> Iterator[MockNetwork]:
    with closing(MockNetwork(3 * HOSTILE_COUNT + 1)) as network:
        yield network


def test_refused_transfer_returns_to_the_preferred_validator(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)

    def refuse_once(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        return (BUSY if mock.validators[0].call_count == 1 else respond_with(receipt))(context)

    hostile = [wait_for_cancellation] * HOSTILE_COUNT
    mock.set_responders(refuse_once, *hostile, respond_with(receipt))
    assert mock.create_ordered_client().submit(receipt.transfer) == Acknowledged(receipt)
    assert mock.validators[0].call_count == 2


def test_repeated_silence_widens_the_next_attempt(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)
    call_times: list[float] = []
    has_all_calls = threading.Event()

    def record_deadline(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        # The deadline gives the time of the send, however late this thread runs.
        call_times.append(time.time() + context.time_remaining())
        if len(call_times) > HOSTILE_COUNT:
            has_all_calls.set()
        has_all_calls.wait(30)
        return respond_with(receipt)(context)

    mock.set_responders(fail_call, record_deadline)
    assert mock.create_ordered_client().submit(receipt.transfer) == Acknowledged(receipt)
    parameters = mock.log.network.parameters
    attempt_timeout_s = (parameters.block_interval_ms + 8 * parameters.delay_bound_ms) / 1000
    gaps_s = [later - earlier for earlier, later in pairwise(sorted(call_times))]
    assert statistics.median(gaps_s) < attempt_timeout_s / 2


def test_validator_that_answers_first_does_not_take_over(mock: MockNetwork) -> None:
    receipt, other = order_transfers(mock)
    client = mock.create_ordered_client()
    mock.set_responders(wait_for_cancellation, respond_with(receipt))
    assert client.submit(receipt.transfer) == Acknowledged(receipt)
    hostile = [wait_for_cancellation] * HOSTILE_COUNT
    mock.set_responders(respond_with(other), *hostile, respond_with(other))
    mock.validators[0].call_count = 0
    assert client.submit(other.transfer) == Acknowledged(other)
    assert mock.validators[0].call_count >= 1
