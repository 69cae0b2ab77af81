"""Clients of a log from which a recovery has removed blocks."""

import time
from collections.abc import Sequence
from contextlib import closing

import pytest

from fake_log import create_receipt
from mock_network import (
    MockNetwork,
    MockValidator,
    Responder,
    create_responder,
    create_streamer,
    encode_chunks,
    encode_receipt,
)
from morrow_client import (
    Acknowledged,
    Block,
    Found,
    NotYetKnown,
    Receipt,
    UnavailableError,
    Unknown,
)
from morrow_client._proto import morrow_pb2 as proto

HOUR_MS = 3_600_000
MAX_RECOVERY_COUNT = 16


def serve_blocks(validators: Sequence[MockValidator], blocks: list[Block], is_ready: bool) -> None:
    for validator in validators:
        validator.streamer = create_streamer(list(blocks))
        validator.status.durable_height, validator.status.is_ready = len(blocks), is_ready


def append_old_blocks(mock: MockNetwork, count: int) -> None:
    mock.log.start_ms -= HOUR_MS
    serve_blocks(mock.validators, [mock.log.append_block([]) for _ in range(count)], True)


def recover_from(mock: MockNetwork, heights: Sequence[int], epoch: int = 0) -> None:
    """Replaces the blocks above the last of `heights` with two that list all these recoveries."""
    triples = [[0, height, 1000 + height] for height in heights]
    if len(triples) > MAX_RECOVERY_COUNT:
        triples[: 1 - MAX_RECOVERY_COUNT] = [[0, heights[0], 2**64 - 1]]
    lanes = [epoch << 52] * (len(mock.validators) + epoch)
    clock = [0] * 8 + [word for triple in triples for word in triple]
    mock.log.lane_indexes = lanes + clock + ([len(lanes)] if epoch else [])
    del mock.log.blocks[heights[-1] :]
    for _ in range(2):
        mock.log.append_block([])


@pytest.mark.parametrize(("epoch", "is_ready"), [(0, True), (1, True), (0, False)])
def test_follower_takes_no_abandoned_block(mock: MockNetwork, epoch: int, is_ready: bool) -> None:
    """Validator 0 serves an abandoned branch, and the others answer later than it does."""
    append_old_blocks(mock, 5)
    recover_from(mock, [1], epoch)
    serve_blocks(mock.validators[1:], mock.log.blocks, is_ready)
    for validator in mock.validators[1:]:
        validator.status_delay_s = 2.5
    assert list(mock.create_client().follow(1, 3)) == mock.log.blocks


def test_only_receipts_of_the_current_branch_are_accepted(mock: MockNetwork) -> None:
    mock.log.start_ms -= HOUR_MS
    kept, lost = (mock.log.append_block([mock.log.create_transfer(it)]) for it in range(2))
    recover_from(mock, [1])
    current = mock.log.append_block([mock.log.create_transfer(2)])
    serve_blocks(mock.validators, mock.log.blocks, True)
    serve_blocks(mock.validators[:1], [kept, lost], True)
    client = mock.create_client()
    for block in kept, current, lost:
        answer = proto.TransferResult(receipt=encode_receipt(create_receipt(block, 0)))
        mock.set_responders(create_responder(answer))
        transfer = block.transfers[0]
        lookup = client.get_receipt(transfer.fields.sender, transfer.fields.id)
        expected = (Unknown, Unknown) if block is lost else (Found, Acknowledged)
        assert (type(lookup), type(client.submit(transfer))) == expected


def test_hostile_and_isolated_nodes_do_not_outvote_the_ready_ones() -> None:
    with closing(MockNetwork(7)) as mock:
        append_old_blocks(mock, 5)
        serve_blocks(mock.validators[2:4], mock.log.blocks, False)
        recover_from(mock, [1])
        serve_blocks(mock.validators[4:], mock.log.blocks, True)
        assert list(mock.create_ordered_client().follow(1, 3)) == mock.log.blocks


def test_follower_that_was_paused_discards_its_buffered_blocks(mock: MockNetwork) -> None:
    append_old_blocks(mock, 5)
    blocks = mock.create_client().follow(1, 3)
    assert next(blocks) == mock.log.blocks[0]
    time.sleep(31 * mock.log.network.parameters.delay_bound_ms / 1000)
    recover_from(mock, [1])
    serve_blocks(mock.validators, mock.log.blocks, True)
    assert list(blocks) == mock.log.blocks[1:]


@pytest.mark.parametrize("are_others_down", [True, False])
def test_old_block_that_only_f_nodes_hold_is_withheld(
    mock: MockNetwork, are_others_down: bool
) -> None:
    append_old_blocks(mock, 5)
    serve_blocks(mock.validators[1:], mock.log.blocks[:1], False)
    for validator in mock.validators[1:] if are_others_down else []:
        validator.server.stop(None).wait()
    with pytest.raises(UnavailableError, match="too few listed nodes"):
        next(mock.create_client().follow(2, unavailable_timeout_s=1))


@pytest.mark.parametrize("node_count", [2, 3])
def test_one_unready_node_of_a_short_list_confirms_no_old_block(
    mock: MockNetwork, node_count: int
) -> None:
    append_old_blocks(mock, 5)
    serve_blocks(mock.validators, mock.log.blocks, False)
    for validator in mock.validators[1:]:
        validator.server.stop(None).wait()
    with pytest.raises(UnavailableError, match="too few listed nodes"):
        next(mock.create_client(node_count).follow(2, unavailable_timeout_s=1))


def test_one_reachable_node_of_a_running_network_suffices(mock: MockNetwork) -> None:
    append_old_blocks(mock, 5)
    mock.log.start_ms += HOUR_MS
    recover_from(mock, [1])
    serve_blocks(mock.validators, mock.log.blocks, True)
    for validator in mock.validators[1:]:
        validator.server.stop(None).wait()
    assert list(mock.create_client().follow(1, 3)) == mock.log.blocks


def test_follower_separates_branches_that_the_latest_block_has_evicted(mock: MockNetwork) -> None:
    append_old_blocks(mock, 2)
    recover_from(mock, [1])
    serve_blocks(mock.validators, mock.log.blocks, True)
    for height in range(2, 41):
        recover_from(mock, range(1, height + 1))
    serve_blocks(mock.validators[1:], mock.log.blocks, True)
    assert list(mock.create_client().follow(1, 42)) == mock.log.blocks


def abandon_receipt(mock: MockNetwork) -> tuple[Receipt, Receipt]:
    """Returns a kept and a lost receipt. Only validator 0 still has the block of the latter."""
    mock.log.start_ms -= HOUR_MS
    blocks = [mock.log.append_block([mock.log.create_transfer(number)]) for number in range(2)]
    serve_blocks(mock.validators, blocks, True)
    recover_from(mock, [1])
    serve_blocks(mock.validators[1:], mock.log.blocks, True)
    return create_receipt(blocks[0], 0), create_receipt(blocks[1], 0)


def create_receipt_responder(receipt: Receipt) -> Responder:
    return create_responder(proto.TransferResult(receipt=encode_receipt(receipt)))


def test_submission_leaves_a_source_of_an_abandoned_receipt(mock: MockNetwork) -> None:
    _, lost = abandon_receipt(mock)
    expected = create_receipt(mock.log.append_block([lost.transfer]), 0)
    serve_blocks(mock.validators[1:], mock.log.blocks, True)
    mock.set_responders(*map(create_receipt_responder, (lost, expected)))
    assert mock.create_client().submit(lost.transfer) == Acknowledged(expected)


@pytest.mark.parametrize("is_pruned", [False, True])
def test_lookup_finds_only_the_receipt_that_a_recovery_has_kept(
    mock: MockNetwork, is_pruned: bool
) -> None:
    kept, lost = abandon_receipt(mock)
    if is_pruned:
        latest_chunks = encode_chunks(mock.log.blocks[2])
        mock.set_streamers(
            create_streamer([]),
            lambda request, _: iter(latest_chunks if request.from_height == 3 else []),
        )
    client = mock.create_client()
    deny = create_responder(proto.TransferResult(not_yet_known=proto.NotYetKnown()))
    for receipt, expected in (kept, Found(kept)), (lost, NotYetKnown()):
        mock.set_responders(create_receipt_responder(receipt), deny)
        fields = receipt.transfer.fields
        assert client.get_receipt(fields.sender, fields.id) == expected


def test_old_receipt_needs_a_survey_unless_one_node_is_listed(mock: MockNetwork) -> None:
    _, lost = abandon_receipt(mock)
    mock.set_responders(create_receipt_responder(lost))
    for validator in mock.validators[1:]:
        validator.server.stop(None).wait()
    assert isinstance(mock.create_client().submit(lost.transfer, timeout_s=1), Unknown)
    assert mock.create_client(1).submit(lost.transfer) == Acknowledged(lost)
