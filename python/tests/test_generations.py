"""Clients and ledgers of a log whose generation or group key changes."""

import json
import pickle
import sqlite3
import subprocess
import time
from collections.abc import Sequence
from contextlib import closing, nullcontext
from dataclasses import replace
from pathlib import Path

import pytest

from fake_documents import replace_key, start_generation
from fake_log import FakeLog, create_receipt
from mock_network import (
    MockNetwork,
    MockValidator,
    Responder,
    create_responder,
    create_streamer,
    encode_receipt,
)
from morrow_client import (
    Acknowledged,
    Block,
    Found,
    GenerationEndedError,
    NotYetKnown,
    ProofError,
    StoppedError,
    UnavailableError,
    Unknown,
    UnknownCause,
)
from morrow_client._proto import morrow_pb2 as proto
from test_ledger import LEDGER, compute_balances, query_number, read_balances, run_ledger
from test_membership import EXPIRED, assert_no_expiry

DENY = create_responder(proto.TransferResult(not_yet_known=proto.NotYetKnown()))


def serve_log(
    mock: MockNetwork, validators: Sequence[MockValidator], generation: bytes = b""
) -> None:
    for validator in validators:
        validator.streamer, validator.network = (
            create_streamer(mock.log.blocks[:]),
            mock.log.network,
        )
        validator.status.durable_height, validator.generation = len(mock.log.blocks), generation
        validator.status.generation = mock.log.network.trust.generation


def append_old_blocks(mock: MockNetwork) -> list[Block]:
    mock.log.start_ms -= 3_600_000
    blocks = [mock.log.append_block([mock.log.create_transfer(it)]) for it in range(3)]
    serve_log(mock, mock.validators)
    return blocks


def withdraw_blocks(mock: MockNetwork, first_index: int = 1) -> Block:
    """Keeps block 1, and orders the next transfer again. Earlier validators keep the old log."""
    transfers, document = (
        mock.log.blocks[1].transfers,
        start_generation(mock.log, 1, range(len(mock.validators))),
    )
    block = mock.log.append_block(transfers)
    serve_log(mock, mock.validators[first_index:], document)
    return block


def create_receipt_responder(block: Block) -> Responder:
    return create_responder(proto.TransferResult(receipt=encode_receipt(create_receipt(block, 0))))


@pytest.mark.parametrize(
    ("count", "outdated_count", "is_ready"), [(4, 1, True), (4, 1, False), (7, 4, True)]
)
def test_follower_takes_no_withdrawn_block(count: int, outdated_count: int, is_ready: bool) -> None:
    """The outdated validators answer first. The hostile f of them claim to be ready."""
    with closing(MockNetwork(count)) as mock:
        append_old_blocks(mock)
        outdated_client = mock.create_ordered_client()
        withdraw_blocks(mock, outdated_count)
        for validator in mock.validators[count // 3 : outdated_count]:
            validator.status.is_ready = False
        for validator in mock.validators[outdated_count:]:
            validator.status_delay_s, validator.status.is_ready = 2.5, is_ready
        with pytest.raises(GenerationEndedError, match=mock.log.network.trust.generation.hex()):
            next(outdated_client.follow(2))
        assert list(mock.create_ordered_client().follow(1, 2)) == mock.log.blocks


@pytest.mark.parametrize("read_count", [1, 3])
def test_follower_stops_with_or_without_buffered_blocks(mock: MockNetwork, read_count: int) -> None:
    expected, blocks = append_old_blocks(mock), mock.create_client().follow()
    assert [next(blocks) for _ in range(read_count)] == expected[:read_count]
    time.sleep(1.1)
    withdraw_blocks(mock)
    with pytest.raises(GenerationEndedError, match="ended at height 1"):
        next(blocks)


def test_replayed_receipt_is_refused_before_the_acceptance(mock: MockNetwork) -> None:
    lost, client = append_old_blocks(mock)[1], mock.create_client()
    withdraw_blocks(mock)
    mock.set_responders(create_receipt_responder(lost))
    outcome, fields = client.submit(lost.transfers[0]), lost.transfers[0].fields
    assert isinstance(outcome, Unknown)
    assert outcome.cause is UnknownCause.STOPPED
    with pytest.raises(GenerationEndedError):
        client.get_receipt(fields.sender, fields.id)
    with pytest.raises(GenerationEndedError):
        client.submit(lost.transfers[0])


def test_replayed_receipt_is_refused_after_the_acceptance(mock: MockNetwork) -> None:
    kept, lost, _ = append_old_blocks(mock)
    replacement = withdraw_blocks(mock)
    for block, expected in (kept, Found(create_receipt(kept, 0))), (lost, NotYetKnown()):
        mock.set_responders(create_receipt_responder(block), DENY)
        fields = block.transfers[0].fields
        assert mock.create_client().get_receipt(fields.sender, fields.id) == expected
    mock.set_responders(*map(create_receipt_responder, (lost, replacement)))
    (transfer,) = lost.transfers
    assert mock.create_client().submit(transfer) == Acknowledged(create_receipt(replacement, 0))
    assert isinstance(mock.create_client(1).submit(transfer), Unknown)


def test_old_block_needs_a_check_unless_one_node_is_listed(mock: MockNetwork) -> None:
    expected = append_old_blocks(mock)
    for validator in mock.validators[1:]:
        validator.server.stop(None).wait()
    with pytest.raises(UnavailableError, match="too few"):
        next(mock.create_client().follow(1, 3, unavailable_timeout_s=1))
    mock.set_responders(create_receipt_responder(expected[0]))
    assert isinstance(mock.create_client().submit(expected[0].transfers[0], timeout_s=1), Unknown)
    assert list(mock.create_client(1).follow(1, 3)) == expected


def test_last_block_of_an_unready_node_confirms_nothing(mock: MockNetwork) -> None:
    append_old_blocks(mock)
    mock.log.start_ms += 3_600_000
    mock.log.append_block([])
    serve_log(mock, mock.validators)
    mock.validators[0].status.is_ready = False
    for validator in mock.validators[1:]:
        validator.server.stop(None).wait()
    with pytest.raises(UnavailableError, match="too few"):
        next(mock.create_client().follow(1, 1, unavailable_timeout_s=1))


def test_new_block_needs_a_recent_report_of_a_ready_node(mock: MockNetwork) -> None:
    def follow_new_block() -> None:
        mock.log.start_ms = int(time.time() * 1000)
        block = mock.log.append_block([])
        serve_log(mock, mock.validators)
        assert next(client.follow(block.header.height, unavailable_timeout_s=1)) == block

    client = mock.create_client()
    for validator in mock.validators[1:]:
        validator.server.stop(None).wait()
    follow_new_block()
    mock.validators[0].status.is_ready = False
    time.sleep(1.1)
    with pytest.raises(UnavailableError, match="too few"):
        follow_new_block()
    mock.validators[0].status.is_ready = True
    follow_new_block()


def test_wrong_local_clock_does_not_repeat_the_wait_for_a_silent_node(mock: MockNetwork) -> None:
    mock.log.start_ms = int(time.time() * 1000) - 5000
    mock.log.append_block([])
    serve_log(mock, mock.validators)
    mock.validators[1].status_delay_s, started_at = 6, time.monotonic()
    assert mock.create_client(2).check_generation()
    assert time.monotonic() - started_at < 4


def test_log_that_lists_a_recovery_is_refused_until_it_has_a_generation(mock: MockNetwork) -> None:
    append_old_blocks(mock)
    mock.log.lane_indexes = [0] * (4 + 8) + [0, 3, 1000]
    mock.log.append_block([])
    serve_log(mock, mock.validators)
    with pytest.raises(StoppedError, match="block 4 lists a recovery"):
        next(mock.create_client().follow())
    serve_log(mock, mock.validators, start_generation(mock.log, 4))
    assert list(mock.create_client().follow(1, 4)) == mock.log.blocks


def replace_key_twice(mock: MockNetwork) -> Block:
    """Returns a block under the last key."""
    replace_key(mock.log)
    handover, block = replace_key(mock.log), mock.log.append_block([mock.log.create_transfer(0)])
    serve_log(mock, mock.validators)
    for validator in mock.validators:
        validator.handover = handover
    return block


def test_every_call_learns_the_missing_keys(mock: MockNetwork) -> None:
    networks = [pickle.loads(pickle.dumps(mock.log.network)) for _ in range(3)]
    block = replace_key_twice(mock)
    mock.set_responders(create_receipt_responder(block))
    mock.validators[0].handover = b""
    receipt, fields = create_receipt(block, 0), block.transfers[0].fields
    mock.log.network = networks[0]
    assert list(mock.create_client().follow(1, 3)) == mock.log.blocks
    mock.log.network = networks[1]
    assert mock.create_client().get_receipt(fields.sender, fields.id) == Found(receipt)
    mock.log.network = networks[2]
    outcome = mock.create_client(1).submit(receipt.transfer, timeout_s=1)
    assert isinstance(outcome, Unknown)
    assert outcome.cause is UnknownCause.NO_ANSWER
    assert mock.create_client().submit(receipt.transfer) == Acknowledged(receipt)


def test_hostile_quorum_of_a_retired_key_confirms_no_expiry(mock: MockNetwork) -> None:
    replace_key(mock.log)
    mock.set_responders(EXPIRED)
    assert_no_expiry(mock)


def test_retired_key_acknowledges_no_later_transfer(mock: MockNetwork) -> None:
    transfer = mock.log.create_transfer(0)
    append_old_blocks(mock)
    forged = FakeLog(start_ms=mock.log.start_ms).append_block([transfer])
    replace_key(mock.log)
    mock.set_responders(create_receipt_responder(forged), DENY)
    client, fields = mock.create_client(), transfer.fields
    assert client.get_receipt(fields.sender, fields.id) == NotYetKnown()
    assert isinstance(mock.create_client(1).submit(transfer, timeout_s=1), Unknown)


def test_receipt_of_an_early_id_is_found_after_a_refresh(mock: MockNetwork) -> None:
    transfer = mock.log.create_transfer(0)
    mock.log.start_ms -= 3_600_000
    mock.log.lane_indexes = [0] * (4 + 8) + [1, 1, transfer.fields.created_ms]
    block = mock.log.append_block([transfer])
    replace_key(mock.log)
    serve_log(mock, mock.validators)
    mock.set_responders(create_receipt_responder(block))
    assert mock.create_client().submit(transfer) == Acknowledged(create_receipt(block, 0))


@pytest.mark.parametrize("has_rival", [False, True])
def test_outdated_genesis_file_admits_no_forgery(mock: MockNetwork, has_rival: bool) -> None:
    """Validator 0 has the retired key of genesis, and answers first."""
    clients, forged = [], FakeLog()
    for _ in range(2):
        mock.log.network = pickle.loads(pickle.dumps(mock.log.network))
        clients.append(mock.create_client())
    forged.append_block([])
    if has_rival:
        mock.validators[0].handover, mock.validators[0].status.epoch = replace_key(forged), 1
    block = forged.append_block([forged.create_transfer(0)])
    handover = replace_key(mock.log)
    expected = [mock.log.append_block([]) for _ in forged.blocks[1:]][-1]
    serve_log(mock, mock.validators[1:])
    for validator in mock.validators[1:]:
        validator.handover, validator.status.epoch, validator.status_delay_s = handover, 1, 0.5
    mock.validators[0].streamer = create_streamer(forged.blocks)
    mock.set_responders(create_receipt_responder(block), DENY)
    fields = block.transfers[0].fields
    with pytest.raises(StoppedError, match="misused") if has_rival else nullcontext():
        assert next(clients[0].follow(block.header.height)) == expected
    with pytest.raises(StoppedError, match="misused") if has_rival else nullcontext():
        assert clients[1].get_receipt(fields.sender, fields.id) == NotYetKnown()


def test_slow_nodes_are_awaited_while_half_of_the_list_shows_a_retired_key(
    mock: MockNetwork,
) -> None:
    mock.log.network = pickle.loads(pickle.dumps(mock.log.network))
    client, forged = mock.create_client(), FakeLog()
    mock.log.network = pickle.loads(pickle.dumps(mock.log.network))
    forged.append_block([])
    block = forged.append_block([forged.create_transfer(0)])
    handover = replace_key(mock.log)
    expected = mock.log.append_block([])
    serve_log(mock, mock.validators[2:])
    for validator in mock.validators[2:]:
        validator.handover, validator.status.epoch, validator.status_delay_s = handover, 1, 2.0
    for validator in mock.validators[:2]:
        validator.streamer = create_streamer(forged.blocks)
    assert next(client.follow(block.header.height)) == expected


def test_slow_node_reveals_the_rival_handover_of_a_quorum_of_the_list(mock: MockNetwork) -> None:
    mock.log.network = pickle.loads(pickle.dumps(mock.log.network))
    client, forged = mock.create_client(), FakeLog()
    mock.log.network = pickle.loads(pickle.dumps(mock.log.network))
    forged.append_block([])
    for validator, handover in zip(mock.validators, [replace_key(forged)] * 3, strict=False):
        validator.handover, validator.status.epoch = handover, 1
    slow = mock.validators[3]
    slow.handover, slow.status.epoch, slow.status_delay_s = replace_key(mock.log), 1, 1.5
    mock.set_streamers(create_streamer([*forged.blocks, forged.append_block([])]))
    blocks, deadline = client.follow(3), time.monotonic() + 20

    def read_until_stopped() -> None:
        next(blocks)
        while time.monotonic() < deadline:
            client.check_generation()
            time.sleep(0.05)

    with pytest.raises(StoppedError, match="misused"):
        read_until_stopped()


def test_client_of_an_abandoned_epoch_stops_at_the_new_generation(mock: MockNetwork) -> None:
    append_old_blocks(mock)
    abandoned = FakeLog()
    replace_key(abandoned)
    withdraw_blocks(mock, 0)
    mock.log.network = abandoned.network
    with pytest.raises(GenerationEndedError):
        next(mock.create_client().follow(2, unavailable_timeout_s=5))


def test_client_that_lacks_the_admins_of_its_epoch_stops_at_a_reported_generation(
    mock: MockNetwork,
) -> None:
    append_old_blocks(mock)
    abandoned = FakeLog()
    replace_key(abandoned)
    # No founder's admin key has signed it.
    serve_log(mock, mock.validators, start_generation(mock.log, 1, []))
    mock.log.network = abandoned.network
    with pytest.raises(GenerationEndedError):
        mock.create_client().check_generation()


@pytest.mark.parametrize("count", [4, 1])
def test_client_stops_at_a_generation_whose_admins_were_replaced_offline(
    mock: MockNetwork, count: int
) -> None:
    append_old_blocks(mock)
    client = mock.create_client(count)
    serve_log(mock, mock.validators, start_generation(mock.log, 1, []))
    with pytest.raises(GenerationEndedError, match="have not signed") as error:
        client.check_generation()
    assert error.value.kept_height is None


def test_half_of_the_list_cannot_stop_a_live_client_without_approvals(mock: MockNetwork) -> None:
    mock.log.start_ms = int(time.time() * 1000) - 1000
    mock.log.append_block([])
    serve_log(mock, mock.validators)
    client, other = mock.create_client(), FakeLog()
    other.append_block([])
    document = start_generation(other, 1, [])
    for validator in mock.validators[:2]:
        validator.generation = document
        validator.status.generation = other.network.trust.generation
    client.check_generation()


def test_change_of_the_group_key_withdraws_no_height() -> None:
    log = FakeLog()
    log.append_block([])
    state = log.network.trust.export_state()
    replace_key(log)
    assert log.network.trust.restore_state(state) is None
    log.append_block([])
    start_generation(log, 3)
    assert log.network.trust.restore_state(state) == 4


def test_earlier_key_certifies_no_later_time_and_no_later_epoch() -> None:
    log, thief = FakeLog(), FakeLog()
    header = log.append_block([]).header
    start_generation(log, 1)
    thief.certify_header(header).verify(log.network)
    for forged in (
        replace(header, view=1 << 36),
        replace(header, timestamp_ms=header.timestamp_ms + 1),
    ):
        with pytest.raises(ProofError, match="excludes block 1"):
            thief.certify_header(forged).verify(log.network)


def test_ledger_keeps_the_keys_that_it_has_learned(mock: MockNetwork, tmp_path: Path) -> None:
    mock.write_directory(tmp_path)
    replace_key_twice(mock)
    assert run_ledger(tmp_path / "ledger.db", tmp_path, 0, 3) == ""
    mock.log.append_block([])
    serve_log(mock, mock.validators)
    for validator in mock.validators:
        validator.handover = b""
    assert run_ledger(tmp_path / "ledger.db", tmp_path, 0, 4) == ""


def test_ledger_reverses_withdrawn_entries_only_after_the_acceptance(
    mock: MockNetwork, tmp_path: Path
) -> None:
    database, blocks, old_genesis = (
        tmp_path / "ledger.db",
        append_old_blocks(mock),
        mock.log.genesis,
    )
    transfers = [block.transfers[0] for block in blocks]
    mock.write_directory(tmp_path)
    assert run_ledger(database, tmp_path, 0, 3) == ""
    withdraw_blocks(mock)
    for to_height in 3, 4:
        assert "the generation ended at height 1" in run_ledger(database, tmp_path, 0, to_height)
    assert read_balances(database) == compute_balances(transfers)
    mock.write_directory(tmp_path)
    assert run_ledger(database, tmp_path, 0, 2) == ""
    assert read_balances(database) == compute_balances(transfers[:2])
    # The generation has ordered the second transfer again.
    output = subprocess.check_output([*LEDGER, "withdrawn", f"--database={database}"], text=True)
    withdrawn_ids = [json.loads(line)["transfer_id"] for line in output.splitlines()]
    assert withdrawn_ids == [str(it.fields.id) for it in transfers[2:]]
    (tmp_path / "genesis.json").write_text(json.dumps(old_genesis))
    assert "the genesis file is outdated" in run_ledger(database, tmp_path, 0, 3)


def test_ledger_lists_a_withdrawn_entry_whose_id_another_transfer_has_taken(
    mock: MockNetwork, tmp_path: Path
) -> None:
    database = tmp_path / "ledger.db"
    append_old_blocks(mock)
    mock.write_directory(tmp_path)
    assert run_ledger(database, tmp_path, 0, 3) == ""
    document = start_generation(mock.log, 2, range(len(mock.validators)))
    mock.log.append_block([mock.log.create_transfer(2, amount=1)])
    serve_log(mock, mock.validators, document)
    mock.write_directory(tmp_path)
    assert run_ledger(database, tmp_path, 0, 3) == ""
    output = subprocess.check_output([*LEDGER, "withdrawn", f"--database={database}"], text=True)
    assert [json.loads(line)["amount"] for line in output.splitlines()] == [100]


def test_ledger_enters_a_generation_that_withdraws_nothing_at_its_start(
    mock: MockNetwork, tmp_path: Path
) -> None:
    """A process with the old genesis file could otherwise go on applying withdrawn blocks."""
    database, old_directory = tmp_path / "ledger.db", tmp_path / "old"
    append_old_blocks(mock)
    old_directory.mkdir()
    mock.write_directory(old_directory)
    assert run_ledger(database, old_directory, 0, 1) == ""
    withdraw_blocks(mock)
    mock.write_directory(tmp_path)
    assert run_ledger(database, tmp_path, 0, 1) == ""
    assert "the genesis file is outdated" in run_ledger(database, old_directory, 0, 3)


@pytest.mark.parametrize("has_block_times", [True, False])
def test_ledger_keeps_no_block_that_an_earlier_recovery_has_abandoned(
    mock: MockNetwork, tmp_path: Path, has_block_times: bool
) -> None:
    database, log = tmp_path / "ledger.db", mock.log
    append_old_blocks(mock)
    mock.write_directory(tmp_path)
    assert run_ledger(database, tmp_path, 0, 3) == ""
    del log.blocks[1:]
    log.start_ms += 60_000
    kept = [log.blocks[0], *(log.append_block([log.create_transfer(it)]) for it in range(5, 8))]
    document = start_generation(log, len(kept))
    first, *later = (
        {name: getattr(it.header, name) for name in ("height", "view", "timestamp_ms")}
        for it in kept
    )
    row = log.genesis["trust"][-1]
    row["kept_segments"] = [{"first": first, "last": first}, {"first": later[0], "last": later[-1]}]
    serve_log(mock, mock.validators, document)
    mock.write_directory(tmp_path)
    if has_block_times:
        assert run_ledger(database, tmp_path, 0, 3) == ""
        assert read_balances(database) == compute_balances(it.transfers[0] for it in kept[:3])
        assert query_number(database, "SELECT count(*) FROM withdrawn_entries") == 2
    else:
        with closing(sqlite3.connect(database)) as connection:
            connection.execute("DROP TABLE blocks")
        assert "--to-height 4" in run_ledger(database, tmp_path, 0, 3)
        assert "a recovery before release 0.5.0" in run_ledger(database, tmp_path, 0, 4)
