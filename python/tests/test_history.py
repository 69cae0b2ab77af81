"""Clients with a current genesis file, and nodes that forge blocks of a retired key."""

import json
from collections.abc import Iterator
from contextlib import closing
from dataclasses import asdict, replace
from unittest.mock import patch

import grpc
import pytest

from fake_documents import replace_key, start_generation
from fake_log import FakeLog, create_receipt
from mock_network import MockNetwork, create_streamer
from morrow_client import Block, Client, Found, Lookup, Network, UnavailableError, Unknown
from morrow_client._history_check import HistoryCheck
from morrow_client._proto import morrow_pb2 as proto
from test_generations import DENY, create_receipt_responder, serve_log


def refuse_pruned_block(
    _: proto.StreamBlocksRequest, context: grpc.ServicerContext
) -> Iterator[proto.BlockChunk]:
    context.abort(grpc.StatusCode.OUT_OF_RANGE, "the block was pruned")


def forge_history(mock: MockNetwork, block_count: int, forger_count: int = 1) -> Block:
    """The first key certifies `block_count` blocks. Returns block 2 of the first validators."""
    forged = FakeLog(len(mock.validators), start_ms=mock.log.start_ms)
    for number, log in enumerate((mock.log, forged)):
        for index in range(block_count):
            log.append_block([log.create_transfer(number)] * (index == 1))
    handover = replace_key(mock.log)
    serve_log(mock, mock.validators)
    mock.set_responders(DENY)
    for validator in mock.validators:
        validator.handover, validator.status.epoch = handover, 1
    for validator in mock.validators[:forger_count]:
        validator.streamer = create_streamer([*forged.blocks, mock.log.blocks[-1]])
        validator.responder = create_receipt_responder(forged.blocks[1])
    return forged.blocks[1]


def look_up_transfer(client: Client, block: Block) -> Lookup:
    fields = block.transfers[0].fields
    return client.get_receipt(fields.sender, fields.id, timeout_s=3)


@pytest.mark.parametrize(("block_count", "pruned_count"), [(2, 0), (40, 0), (100, 2)])
def test_retired_key_forges_no_receipt_at_one_of_its_own_heights(
    mock: MockNetwork, block_count: int, pruned_count: int
) -> None:
    """The members decide the log of 40 blocks, and the hash chain decides the others."""
    forged = forge_history(mock, block_count)
    for validator in mock.validators[1 : 1 + pruned_count]:
        validator.streamer = refuse_pruned_block
    assert not isinstance(look_up_transfer(mock.create_client(), forged), Found)
    assert isinstance(mock.create_client().submit(forged.transfers[0], timeout_s=1), Unknown)
    assert list(mock.create_client().follow(1, block_count + 1)) == mock.log.blocks
    mock.set_responders(create_receipt_responder(ordered := mock.log.blocks[1]))
    assert look_up_transfer(mock.create_client(), ordered) == Found(create_receipt(ordered, 0))


def test_header_that_the_honest_nodes_have_pruned_is_unconfirmed(mock: MockNetwork) -> None:
    forged = forge_history(mock, 40)
    for validator in mock.validators[1:]:
        validator.streamer = refuse_pruned_block
    assert not isinstance(look_up_transfer(mock.create_client(), forged), Found)
    with pytest.raises(UnavailableError, match="list it alone"):
        next(mock.create_client().follow(2, unavailable_timeout_s=1))
    assert isinstance(look_up_transfer(mock.create_client(1), forged), Found)


def test_departed_members_confirm_no_header() -> None:
    with closing(MockNetwork(7)) as mock:
        forged, client = forge_history(mock, 40, forger_count=3), mock.create_ordered_client()
        latest = client._membership.latest
        identities = {index: key for index, key in latest.identities.items() if index >= 3}
        group_key = mock.log.network.trust.rows[-1].group_key
        client._membership.latest = replace(
            latest, epoch=1, identities=identities, group_key=group_key
        )
        for validator in mock.validators[4:]:
            validator.streamer = refuse_pruned_block
        assert not isinstance(look_up_transfer(client, forged), Found)
        assert next(client.follow(2)) == mock.log.blocks[1]


def test_block_of_a_recovery_that_the_segments_miss_is_refused(mock: MockNetwork) -> None:
    log = mock.log
    kept, abandoned = log.append_block([]), log.append_block([log.create_transfer(0)])
    del log.blocks[1:]
    last = [log.append_block([]) for _ in range(3)][-1]
    document = start_generation(log, 4)
    bounds = (asdict(it.header.to_bound()) for it in (kept, last))
    log.genesis["trust"][-1]["kept_segments"] = [dict(zip(("first", "last"), bounds, strict=True))]
    log.network = Network.parse(json.dumps(log.genesis))
    serve_log(mock, mock.validators, document)
    mock.set_responders(create_receipt_responder(abandoned), DENY)
    assert isinstance(look_up_transfer(mock.create_client(1), abandoned), Found)
    assert not isinstance(look_up_transfer(mock.create_client(), abandoned), Found)


def test_receipt_of_another_transfer_causes_no_request_to_the_members(mock: MockNetwork) -> None:
    forge_history(mock, 40, forger_count=0)
    mock.set_responders(create_receipt_responder(mock.log.blocks[1]), DENY)
    with patch.object(HistoryCheck, "confirm_header") as confirm_header:
        mock.create_client().submit(mock.log.create_transfer(7), timeout_s=1)
    assert mock.validators[0].call_count > 0
    confirm_header.assert_not_called()


def test_follower_confirms_many_blocks_at_once(mock: MockNetwork) -> None:
    forge_history(mock, 300, forger_count=0)
    assert list(mock.create_client().follow(1, 301)) == mock.log.blocks
    assert sum(validator.range_count for validator in mock.validators) < 30
