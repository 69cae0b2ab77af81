"""The example ledger, as a process."""

import json
import random
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from pathlib import Path

from devnet import TIMEOUT_S, Devnet, wait_until
from fake_log import FakeLog
from mock_network import MockNetwork, create_streamer
from morrow_client import Acknowledged, Client, SigningKey, Transfer

LEDGER = [sys.executable, str(Path(__file__).parents[2] / "examples/ledger/ledger.py")]
DEBIT_LIMIT = 100_000_000_000
KILL_COUNT = 12

Balances = dict[tuple[str, str], int]


def create_command(database: Path, directory: Path, validator: int) -> list[str]:
    flags = [f"--database={database}", f"--directory={directory}", f"--validator={validator}"]
    return [*LEDGER, "follow", *flags]


def run_ledger(database: Path, directory: Path, validator: int, to_height: int) -> str:
    """Returns the standard error of a failed run, or the empty string."""
    command = [*create_command(database, directory, validator), f"--to-height={to_height}"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    return result.stderr if result.returncode else ""


def read_balances(database: Path) -> Balances:
    output = subprocess.check_output([*LEDGER, "balances", f"--database={database}"], text=True)
    rows = map(json.loads, output.splitlines()[1:])
    return {(row["account"], row["currency"]): row["balance"] for row in rows}


def query_number(database: Path, query: str) -> int:
    with closing(sqlite3.connect(database, timeout=TIMEOUT_S)) as connection:
        return int(connection.execute(query).fetchone()[0])


def compute_balances(log: Iterable[Transfer]) -> Balances:
    balances = Counter[tuple[str, str]]()
    for fields in (transfer.fields for transfer in log):
        sender = (fields.sender.hex(), fields.currency)
        if balances[sender] + DEBIT_LIMIT >= fields.amount:
            balances[sender] -= fields.amount
            balances[fields.receiver.hex(), fields.currency] += fields.amount
    return dict(balances)


def wait_for_height(database: Path, height: int) -> None:
    query = "SELECT height FROM checkpoint"
    wait_until(f"height {height} is applied", lambda: query_number(database, query) >= height)


def kill_repeatedly(database: Path, directory: Path, validator: int) -> None:
    """Kills the ledger at a random moment after it has committed at least one more block."""
    assert run_ledger(database, directory, validator, 1) == ""
    assert database.stat().st_mode & 0o077 == 0
    for _ in range(KILL_COUNT):
        height = query_number(database, "SELECT height FROM checkpoint")
        command = create_command(database, directory, validator)
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                wait_for_height(database, height + 1)
                time.sleep(random.uniform(0, 0.1))
                assert process.poll() is None
            finally:
                process.kill()


def generate_transfers(client: Client, is_done: threading.Event) -> Iterator[Transfer]:
    """Amounts near the debit limit make the balances depend on the order."""
    keys = [SigningKey.generate() for _ in range(8)]
    while not is_done.wait(0.001):
        sender, receiver = random.choices(keys, k=2)
        yield sender.sign_transfer(
            client.network,
            receiver=receiver.public_key,
            amount=random.choice([2**64 - 1, *random.choices(range(DEBIT_LIMIT), k=9)]),
            currency=random.choice(["EUR", "USD"]),
        )


def test_two_ledgers_killed_at_random_end_with_identical_balances(
    devnet: Devnet, tmp_path: Path
) -> None:
    databases, is_done = {0: tmp_path / "a.db", 1: tmp_path / "b.db"}, threading.Event()
    with Client.from_directory(devnet.directory) as client, ThreadPoolExecutor(3) as pool:
        load = pool.submit(
            client.submit_all, generate_transfers(client, is_done), timeout_s=TIMEOUT_S
        )
        try:
            runs = [
                pool.submit(kill_repeatedly, database, devnet.directory, validator)
                for validator, database in databases.items()
            ]
            time.sleep(2)
            devnet.kill_validator(0)
            time.sleep(1)
            devnet.start_validator(0)
            for run in runs:
                run.result()
        finally:
            is_done.set()
        outcomes = load.result()
    receipts = [outcome.receipt for outcome in outcomes if isinstance(outcome, Acknowledged)]
    assert len(receipts) == len(outcomes)
    receipts.sort(key=lambda receipt: receipt.sequence)
    expected = compute_balances(receipt.transfer for receipt in receipts)
    for validator, database in databases.items():
        assert run_ledger(database, devnet.directory, validator, receipts[-1].height) == ""
        assert read_balances(database) == expected
        assert query_number(database, "SELECT count(*) FROM entries") == len(receipts)
        assert 0 < query_number(database, "SELECT sum(is_applied) FROM entries") < len(receipts)


def prepare_log(mock: MockNetwork, directory: Path) -> Balances:
    for height in range(4):
        mock.log.append_block([mock.log.create_transfer(10 * height + i) for i in range(3)])
    mock.write_directory(directory)
    mock.set_streamers(create_streamer(mock.log.blocks))
    return compute_balances(transfer for block in mock.log.blocks for transfer in block.transfers)


def test_ledger_leaves_a_validator_that_lies_or_stalls(mock: MockNetwork, tmp_path: Path) -> None:
    expected, blocks = prepare_log(mock, tmp_path), mock.log.blocks
    forged = replace(
        blocks[2], transfers=(*blocks[2].transfers[:2], mock.log.create_transfer(9, 1))
    )
    streamers = [create_streamer(served) for served in ([*blocks[:2], forged], blocks[:1], blocks)]
    mock.set_streamers(*streamers)
    for validator in 0, 1:
        assert run_ledger(tmp_path / f"{validator}.db", tmp_path, validator, 4) == ""
        assert read_balances(tmp_path / f"{validator}.db") == expected
        assert mock.validators[validator].call_count >= 1


def test_failure_inside_a_block_applies_none_of_it(mock: MockNetwork, tmp_path: Path) -> None:
    expected, database = prepare_log(mock, tmp_path), tmp_path / "ledger.db"
    assert run_ledger(database, tmp_path, 0, 1) == ""
    balances = read_balances(database)
    with closing(sqlite3.connect(database, isolation_level=None)) as connection:
        connection.execute(
            "CREATE TRIGGER fail BEFORE UPDATE ON checkpoint BEGIN SELECT RAISE(FAIL, 'full'); END"
        )
        assert "error: full" in run_ledger(database, tmp_path, 0, 4)
        assert read_balances(database) == balances
        connection.execute("DROP TRIGGER fail")
    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(lambda v: run_ledger(database, tmp_path, v, 4), [0, 1])) == ["", ""]
    assert read_balances(database) == expected


def test_database_of_another_network_is_refused(mock: MockNetwork, tmp_path: Path) -> None:
    prepare_log(mock, tmp_path)
    assert run_ledger(tmp_path / "ledger.db", tmp_path, 0, 1) == ""
    (tmp_path / "genesis.json").write_text(json.dumps(FakeLog(label="other").genesis))
    assert "the database is for network" in run_ledger(tmp_path / "ledger.db", tmp_path, 0, 2)


def test_backup_beside_a_later_write_ahead_log_is_refused(
    mock: MockNetwork, tmp_path: Path
) -> None:
    for numbers in [0], [1], [], []:
        mock.log.append_block([mock.log.create_transfer(number) for number in numbers])
    mock.set_streamers(create_streamer(mock.log.blocks))
    mock.write_directory(tmp_path)
    database, log_path = tmp_path / "a.db", tmp_path / "a.db-wal"
    assert run_ledger(database, tmp_path, 0, 1) == ""
    shutil.copy(database, tmp_path / "backup.db")
    assert run_ledger(database, tmp_path, 0, 2) == ""
    # An open connection keeps the log, which gets only the checkpoint of the empty block.
    with closing(sqlite3.connect(database)) as reader:
        reader.execute("SELECT height FROM checkpoint").fetchall()
        assert run_ledger(database, tmp_path, 0, 3) == ""
        log_bytes = log_path.read_bytes()
    shutil.copy(tmp_path / "backup.db", database)
    log_path.write_bytes(log_bytes)
    assert "do not match the stored height" in run_ledger(database, tmp_path, 0, 4)


def test_database_without_summaries_is_upgraded(mock: MockNetwork, tmp_path: Path) -> None:
    transfers = [mock.log.create_transfer(number) for number in range(3)]
    mock.set_streamers(create_streamer([mock.log.append_block([it]) for it in transfers]))
    mock.write_directory(tmp_path)
    database = tmp_path / "a.db"
    assert run_ledger(database, tmp_path, 0, 2) == ""
    with closing(sqlite3.connect(database)) as connection:
        for column in "entry_count", "checksum":
            connection.execute(f"ALTER TABLE checkpoint DROP {column}")
    assert run_ledger(database, tmp_path, 0, 3) == ""
    assert read_balances(database) == compute_balances(transfers)
