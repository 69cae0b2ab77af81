"""Connections that stay open and make no progress, and wrong clocks."""

import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from types import SimpleNamespace

import grpc
import pytest

from mock_network import MockNetwork, create_streamer, encode_chunks, wait_for_cancellation
from morrow_client import Acknowledged, Client, Expired, Found, Node
from morrow_client._proto import morrow_pb2 as proto
from proxy import Proxy
from test_submit import EXPIRED, order_transfers, respond_with

# gRPC's own pings would close a silent connection only after 35 s or more.
TIMEOUT_S = 30
HOUR_S = 3600


def test_calls_replace_a_forgotten_connection(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)
    fields = receipt.transfer.fields
    mock.set_responders(respond_with(receipt))
    with (
        closing(Proxy(mock.validators[0].node)) as proxy,
        Client(mock.log.network, [proxy.node]) as client,
    ):
        for connection_count in 1, 2:
            for _ in range(3):
                assert client.submit(receipt.transfer, timeout_s=TIMEOUT_S) == Acknowledged(receipt)
            assert proxy.connection_count == connection_count
            proxy.forget_connections()
        assert client.get_receipt(fields.sender, fields.id, timeout_s=TIMEOUT_S) == Found(receipt)


def test_connection_that_answers_only_pings_is_replaced(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)
    peers: list[str] = []

    def stall_first_connection(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        peers.append(context.peer())
        is_first = context.peer() == peers[0]
        return (wait_for_cancellation if is_first else respond_with(receipt))(context)

    mock.set_responders(stall_first_connection)
    outcome = mock.create_client(node_count=1).submit(receipt.transfer, timeout_s=TIMEOUT_S)
    assert outcome == Acknowledged(receipt)


def test_follower_replaces_a_forgotten_connection(mock: MockNetwork) -> None:
    mock.set_streamers(create_streamer(mock.log.blocks))
    with (
        closing(Proxy(mock.validators[0].node)) as proxy,
        Client(mock.log.network, [proxy.node]) as client,
        closing(client.follow(unavailable_timeout_s=10)) as blocks,
    ):
        for _ in range(2):
            assert mock.log.append_block([]) == next(blocks)
            proxy.forget_connections()


def test_unresponsive_addresses_do_not_delay_the_follower_in_series() -> None:
    """One timeout after another would take 5 s for each of 49 addresses."""
    with closing(MockNetwork(50)) as mock, ThreadPoolExecutor() as pool, ExitStack() as stack:
        mock.set_streamers(create_streamer([block := mock.log.append_block([])]))
        mock.validators[49].status.durable_height = 1
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(49)]
        for index, listener in enumerate(listeners):
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            mock.validators[index].node = Node(index, url)
        client = stack.enter_context(mock.create_ordered_client())
        assert pool.submit(list, client.follow(1, 1)).result(TIMEOUT_S) == [block]


def test_follower_with_a_slow_clock_leaves_a_replay_at_the_live_rate(mock: MockNetwork) -> None:
    mock.log.start_ms += 1000 * HOUR_S
    for _ in range(200):
        mock.log.start_ms += 110
        mock.log.append_block([])

    def replay_slowly(
        request: proto.StreamBlocksRequest, _: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        for block in mock.log.blocks[request.from_height - 1 :]:
            time.sleep(0.1)
            yield from encode_chunks(block)

    mock.set_streamers(replay_slowly, create_streamer(mock.log.blocks))
    assert list(mock.create_client().follow(1, 200)) == mock.log.blocks
    assert mock.validators[0].chunk_count < 200


@pytest.mark.parametrize("step_s", [-9 * HOUR_S, 9 * HOUR_S])
def test_clock_step_changes_no_outcome(
    mock: MockNetwork, monkeypatch: pytest.MonkeyPatch, step_s: int
) -> None:
    receipt, _ = order_transfers(mock)
    stepped_clock = SimpleNamespace(time=lambda: time.time() + step_s)
    monkeypatch.setattr("morrow_client._requests.time", stepped_clock)
    mock.set_responders(EXPIRED, respond_with(receipt))
    assert mock.create_client().submit(receipt.transfer) == Acknowledged(receipt)
    mock.set_responders(EXPIRED, wait_for_cancellation, EXPIRED)
    assert mock.create_client().submit(mock.log.create_transfer(9)) == Expired()
