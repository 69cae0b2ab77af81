"""`morrow observe` with forged, stalled and pruned sources, and the example ledger behind it."""

import json
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import islice
from pathlib import Path

import grpc
import pytest

from devnet import (
    BINARY,
    TIMEOUT_S,
    VALIDATOR_COUNT,
    Devnet,
    find_base_port,
    run_morrow,
    start_devnet,
    wait_until,
)
from mock_network import MockNetwork, Streamer, create_streamer
from morrow_client import (
    Acknowledged,
    Client,
    Network,
    Receipt,
)
from morrow_client._proto import morrow_pb2 as proto
from test_ledger import compute_balances, generate_transfers, read_balances, run_ledger

# With a transfer lifetime of 5 s, retention keeps the latest 35 s.
PRUNING_AGE_S = 37
Forgery = Callable[[proto.BlockChunk], None]


@pytest.fixture
def mock(mock: MockNetwork, devnet: Devnet) -> MockNetwork:
    """The sources relay the blocks of `devnet`, so they report its network."""
    for source in mock.validators:
        source.status.network_id = Network.load(devnet.directory / "genesis.json").id
    return mock


def get_status(address: str) -> proto.GetStatusResponse:
    """Returns an empty status if the call fails."""
    with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
        call: grpc.UnaryUnaryMultiCallable[bytes, bytes]
        call = channel.unary_unary("/morrow.v1.Validator/GetStatus")
        try:
            response = call(b"", timeout=5)
        except grpc.RpcError:
            response = b""
    return proto.GetStatusResponse.FromString(response)


def get_address(devnet: Devnet, index: int) -> str:
    return f"127.0.0.1:{devnet.base_port + 3 * index + 1}"


@contextmanager
def start_observer(devnet: Devnet, directory: Path, *flags: str) -> Iterator[str]:
    """Yields its address, and then kills it. `directory` becomes a network directory for it."""
    address = f"127.0.0.1:{find_base_port()}"
    directory.mkdir(exist_ok=True)
    nodes = {"format_version": 1, "nodes": [{"index": 0, "url": f"http://{address}"}]}
    (directory / "nodes.json").write_text(json.dumps(nodes))
    (directory / "genesis.json").write_text((devnet.directory / "genesis.json").read_text())
    command = [BINARY, "observe", f"--directory={devnet.directory}", "--stop-on-closed-input"]
    command += [f"--data-directory={directory / 'data'}", f"--listen={address}", *flags]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        try:
            yield address
            assert process.poll() is None
        finally:
            process.kill()


def submit_transfers(devnet: Devnet) -> list[Receipt]:
    with Client.from_directory(devnet.directory) as client:
        transfers = islice(generate_transfers(client, threading.Event()), 300)
        outcomes = client.submit_all(transfers, timeout_s=TIMEOUT_S)
    receipts = [outcome.receipt for outcome in outcomes if isinstance(outcome, Acknowledged)]
    assert receipts
    return sorted(receipts, key=lambda receipt: receipt.sequence)


def check_new_ledger(directory: Path, receipts: list[Receipt]) -> None:
    database = directory / "ledger.db"
    assert run_ledger(database, directory, 0, receipts[-1].height) == ""
    assert read_balances(database) == compute_balances(receipt.transfer for receipt in receipts)


def prune_validators(devnet: Devnet, height: int) -> None:
    def has_pruned(index: int) -> bool:
        status = get_status(get_address(devnet, index))
        return status.is_ready and status.first_height > height

    for index in range(VALIDATOR_COUNT):
        config = devnet.directory / f"validator-{index}/config.toml"
        config.write_text("retention_hours = 0.001\n" + config.read_text())
        devnet.kill_validator(index)
        devnet.start_validator(index)
    wait_until("all have pruned", lambda: all(map(has_pruned, range(VALIDATOR_COUNT))))


def test_ledger_rebuilds_after_every_validator_has_pruned(tmp_path: Path) -> None:
    early, late, archive = tmp_path / "early", tmp_path / "late", tmp_path / "start.archive"
    with (
        start_devnet(tmp_path / "network", "init", "--transfer-lifetime-ms=5000") as devnet,
        start_observer(devnet, early),
    ):
        receipts = submit_transfers(devnet)
        height = receipts[-1].height
        time.sleep(PRUNING_AGE_S)
        prune_validators(devnet, height)
        assert "pruned" in run_ledger(tmp_path / "a.db", devnet.directory, 0, height)
        check_new_ledger(early, receipts)

        with start_observer(devnet, late) as address:
            wait_until("the late observer is ready", lambda: get_status(address).is_ready)
            status = get_status(address)
            assert status.missing_block_count == status.first_height - 1 >= height
            assert not status.is_whole
        genesis = f"--genesis={early / 'genesis.json'}"
        run_morrow(
            "archive", "export", genesis, "--data-directory", early / "data", "--output", archive
        )
        with start_observer(devnet, late, f"--import={archive}") as address:
            wait_until("the late observer is whole", lambda: get_status(address).is_whole)
            check_new_ledger(late, receipts)


def flip_last_bit(data: bytes) -> bytes:
    return data and data[:-1] + bytes([data[-1] ^ 1])


def forge_transfers(chunk: proto.BlockChunk) -> None:
    chunk.transfers = flip_last_bit(chunk.transfers)


def forge_header(chunk: proto.BlockChunk) -> None:
    chunk.certified.timestamp_ms += 1


def forge_lane_indexes(chunk: proto.BlockChunk) -> None:
    chunk.lane_indexes[0] += 1


def create_forger(address: str, forge: Forgery) -> Streamer:
    def stream_blocks(
        request: proto.StreamBlocksRequest, _: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        with grpc.insecure_channel(address, [("grpc.enable_http_proxy", 0)]) as channel:
            call: grpc.UnaryStreamMultiCallable[bytes, bytes]
            call = channel.unary_stream("/morrow.v1.Validator/StreamBlocks")
            for chunk in map(proto.BlockChunk.FromString, call(request.SerializeToString())):
                forge(chunk)
                yield chunk

    return stream_blocks


@pytest.mark.parametrize("forge", [forge_transfers, forge_header, forge_lane_indexes])
def test_forged_and_stalled_sources_only_delay_it(
    devnet: Devnet, mock: MockNetwork, tmp_path: Path, forge: Forgery
) -> None:
    receipts, honest_address = submit_transfers(devnet), get_address(devnet, 0)
    forger, staller = mock.validators[:2]
    forger.streamer = create_forger(honest_address, forge)
    relay = mock.validators[2]
    flags = [f"--node={source.node.url}" for source in (forger, staller, relay)]
    with start_observer(devnet, tmp_path / "observer", *flags):
        wait_until("every source was tried", lambda: relay.call_count > 0 < staller.call_count)
        assert forger.chunk_count > 0
        relay.streamer = create_forger(honest_address, lambda _: None)
        check_new_ledger(tmp_path / "observer", receipts)
    data_flag, genesis = (
        f"--data-directory={tmp_path}/observer/data",
        devnet.directory / "genesis.json",
    )
    run_morrow("archive", "export", data_flag, "--genesis", genesis, "--output", tmp_path / "a")


def test_false_claim_of_pruning_skips_no_block(
    devnet: Devnet, mock: MockNetwork, tmp_path: Path
) -> None:
    receipts, requested_heights = submit_transfers(devnet), set[int]()

    def refuse_blocks(
        request: proto.StreamBlocksRequest, context: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        requested_heights.add(request.from_height)
        context.abort(grpc.StatusCode.OUT_OF_RANGE, "pruned")

    source = mock.validators[0]
    source.streamer, source.status.first_height = refuse_blocks, 2**64 - 1
    with start_observer(devnet, tmp_path / "observer", f"--node={source.node.url}"):
        wait_until("the claim was probed", lambda: 2**64 - 1 in requested_heights)
        source.streamer = create_forger(get_address(devnet, 0), lambda _: None)
        check_new_ledger(tmp_path / "observer", receipts)


def test_gap_inside_the_history_is_reported_and_skipped(
    devnet: Devnet, mock: MockNetwork, tmp_path: Path
) -> None:
    first = tmp_path / "first"
    first.mkdir()
    command = ["observe", f"--directory={devnet.directory}", f"--data-directory={first / 'data'}"]
    run_morrow(*command, "--to-height=2")
    run_morrow(*command, "--from-height=6", "--to-height=8")
    source = mock.validators[0]
    source.streamer = lambda _, context: context.abort(grpc.StatusCode.OUT_OF_RANGE, "pruned")
    with (
        start_observer(devnet, first, f"--node={source.node.url}") as first_address,
        start_observer(devnet, tmp_path / "second", f"--node=http://{first_address}") as address,
    ):
        wait_until(
            "the second observer has passed the gap",
            lambda: get_status(address).durable_height == 8,
        )
        assert "the next height is 6" in run_ledger(first / "ledger.db", first, 0, 8)


def test_one_claim_of_pruning_does_not_end_the_wait_for_other_sources(
    devnet: Devnet, mock: MockNetwork, tmp_path: Path
) -> None:
    relay = create_forger(get_address(devnet, 0), lambda _: None)
    liar, stall = mock.validators[0], create_streamer([])
    mock.set_streamers(
        lambda request, context: (relay if request.from_height > 1 else stall)(request, context),
        stall,
    )
    liar.status.first_height = 3
    flags = [f"--node={source.node.url}" for source in mock.validators]
    with start_observer(devnet, tmp_path / "observer", *flags) as address:
        # One status is for the survey of the sources.
        wait_until("the claim was read twice", lambda: liar.status_count >= 3)
        time.sleep(1)
        assert get_status(address).durable_height == 0


def test_recent_block_below_the_sources_height_is_not_ready(
    devnet: Devnet, mock: MockNetwork, tmp_path: Path
) -> None:
    source = mock.validators[0]
    source.streamer = create_forger(get_address(devnet, 0), lambda _: None)
    source.status.durable_height = 1_000_000
    with start_observer(devnet, tmp_path / "observer", f"--node={source.node.url}") as address:
        height = get_status(get_address(devnet, 0)).durable_height + 5
        wait_until("live blocks arrive", lambda: get_status(address).durable_height > height)
        assert not get_status(address).is_ready
        source.status.durable_height = height
        wait_until("the observer is ready", lambda: get_status(address).is_ready)


def test_recent_block_without_a_ready_source_is_not_ready(
    devnet: Devnet, mock: MockNetwork, tmp_path: Path
) -> None:
    source, archive = mock.validators[0], tmp_path / "archive"
    source.streamer, source.status.is_ready = create_streamer([]), False
    flags = [f"--data-directory={devnet.directory}/validator-0/data", f"--output={archive}"]
    run_morrow("archive", "export", f"--genesis={devnet.directory}/genesis.json", *flags)
    flags = [f"--node={source.node.url}", f"--import={archive}"]
    with start_observer(devnet, tmp_path / "observer", *flags) as address:
        wait_until("the archive is stored", lambda: get_status(address).durable_height > 0)
        assert not get_status(address).is_ready
        source.streamer = create_forger(get_address(devnet, 0), lambda _: None)
        # The first round catches up, and the second follows live blocks.
        for _ in range(2):
            height = get_status(get_address(devnet, 0)).durable_height
            wait_until("blocks arrive", partial(has_passed, address, height + 10))
        assert not get_status(address).is_ready
        source.status.is_ready = True
        wait_until("the observer is ready", lambda: get_status(address).is_ready)


def test_whole_source_that_takes_no_transfers_confirms_readiness(
    devnet: Devnet, mock: MockNetwork, tmp_path: Path
) -> None:
    source = mock.validators[0]
    source.streamer = create_forger(get_address(devnet, 0), lambda _: None)
    # This is the status of a validator whose peers have full disks.
    source.status.is_ready, source.status.is_whole = False, True
    with start_observer(devnet, tmp_path / "observer", f"--node={source.node.url}") as address:
        wait_until("the observer is ready", lambda: get_status(address).is_ready)


def has_passed(address: str, height: int) -> bool:
    return get_status(address).durable_height > height
