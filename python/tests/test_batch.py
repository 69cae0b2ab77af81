"""`SubmitBatch`, against real validators."""

import random
import threading
import time
from collections.abc import Callable
from itertools import product
from unittest.mock import patch

import grpc
import pytest

from devnet import Devnet
from fake_log import compute_path
from mock_network import MockNetwork
from morrow_client import Acknowledged, Client, Conflict, Expired, Invalid, SigningKey, Transfer
from morrow_client._connection import Connection, get_response
from morrow_client._merkle import PathVerifier, compute_path_root, compute_root, hash_leaf
from morrow_client._proto import morrow_pb2 as proto
from morrow_client.transfer import generate_transfer_id


def sign_transfers(client: Client, count: int) -> list[Transfer]:
    key = SigningKey.generate()
    return [
        key.sign_transfer(client.network, receiver=bytes(32), amount=amount, currency="EUR")
        for amount in range(1, count + 1)
    ]


def test_shared_paths_have_the_verdicts_of_whole_paths() -> None:
    generator = random.Random(1)
    for count in range(1, 40):
        leaves = [hash_leaf(bytes([it])) for it in range(count)]
        verifier = PathVerifier(root := compute_root(leaves), count)
        for index, _ in product(range(count), range(8)):
            true_path = compute_path(leaves, index)
            shared_count = generator.randint(0, len(true_path))
            path = verifier.extend_path(true_path[: len(true_path) - shared_count], shared_count)
            position = generator.choice([index, index, index, generator.randint(0, count)])
            expected = compute_path_root(leaves[index], position, count, path) == root
            assert verifier.verify_leaf(leaves[index], position) == expected


def test_batch_gives_each_transfer_its_own_outcome(devnet: Devnet) -> None:
    with Client.from_directory(devnet.directory) as client:
        key, transfer_id = SigningKey.generate(), client.generate_id()
        first, conflicting, expired = (
            key.sign_transfer(
                client.network, receiver=bytes(32), amount=amount, currency="EUR", transfer_id=it
            )
            for amount, it in enumerate([transfer_id, transfer_id, generate_transfer_id(1)], 1)
        )
        outcome, transfers = client.submit(first), sign_transfers(client, 2001)
        invalid = Transfer(transfers.pop().fields, bytes(64))
        with patch.object(
            Connection, "start_call", autospec=True, side_effect=Connection.start_call
        ) as start_call:
            outcomes = client.submit_all([first, conflicting, expired, invalid, *transfers])
        assert outcomes[0] == outcome
        assert list(map(type, outcomes[1:4])) == [Conflict, Expired, Invalid]
        assert start_call.call_count < len(transfers) / 4
        for transfer, outcome in zip(transfers, outcomes[4:], strict=True):
            assert isinstance(outcome, Acknowledged)
            assert outcome.receipt.transfer == transfer
            outcome.receipt.verify(client.network)


@pytest.mark.parametrize(
    "forge",
    [
        lambda block: setattr(block.certified, "first_sequence", 10**9),
        lambda block: setattr(block.entries[-1], "position", 10**6),
        lambda block: setattr(block.entries[0], "tag", block.entries[0].tag ^ 1),
        lambda block: block.entries.pop(),
    ],
)
def test_forged_response_fails_over(
    devnet: Devnet, forge: Callable[[proto.BlockReceipts], object]
) -> None:
    forgeries = [forge]

    def forge_response(call: "grpc.Future[bytes]") -> bytes:
        response = proto.SubmitBatchResponse.FromString(get_response(call))
        if response.blocks and forgeries:
            forgeries.pop()(response.blocks[0])
        return response.SerializeToString()

    with (
        Client.from_directory(devnet.directory) as client,
        patch("morrow_client._submit_dispatcher.get_response", forge_response),
    ):
        assert client._epochs.generation_check.key_check.confirm_keys()
        for outcome in client.submit_all(sign_transfers(client, 100)):
            assert isinstance(outcome, Acknowledged)
            outcome.receipt.verify(client.network)
    assert not forgeries


def test_close_does_not_wait_for_a_stuck_channel(mock: MockNetwork) -> None:
    client, is_released = mock.create_client(), threading.Event()
    channel = client._connections[0].open_channel()
    with patch.object(channel, "close", lambda: is_released.wait(60)):
        started_at = time.monotonic()
        client.close()
        assert time.monotonic() < started_at + 30
    is_released.set()
    channel.close()
