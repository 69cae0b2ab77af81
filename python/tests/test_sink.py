"""`morrow sink postgres`, with a real server."""

import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TextIO

import pytest

from devnet import BINARY, TIMEOUT_S, VALIDATOR_COUNT, Devnet, run_morrow, wait_until
from morrow_client import Acknowledged, Client, Memo, SigningKey
from postgres import Postgres, start_postgres

COLUMNS = "sequence, id, encode(sender, 'hex'), encode(receiver, 'hex'), amount, currency"


@pytest.fixture
def postgres() -> Iterator[Postgres]:
    with start_postgres() as server:
        yield server


def create_command(directory: Path, url: str) -> list[str]:
    return [BINARY, "sink", "postgres", f"--directory={directory}", f"--database-url={url}"]


def run_sink(directory: Path, url: str, to_height: int, *flags: str) -> str:
    """Returns the standard error of a failed run, or the empty string."""
    command = [*create_command(directory, url), f"--to-height={to_height}", *flags]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    return result.stderr if result.returncode else ""


@contextmanager
def start_process(
    command: list[str], log: TextIO | None = None
) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


def submit_transfers(devnet: Devnet, amounts: list[int], memo: bytes = b"") -> int:
    """Returns the last height."""
    key, height = SigningKey.generate(), 0
    with Client.from_directory(devnet.directory) as client:
        for amount in amounts:
            outcome = client.submit(
                key.sign_transfer(
                    client.network, receiver=bytes(32), amount=amount, currency="EUR", memo=memo
                )
            )
            assert isinstance(outcome, Acknowledged)
            height = outcome.receipt.certified.header.height
    return height


def wait_for_progress(postgres: Postgres) -> None:
    height = postgres.get_height()
    wait_until("the sink commits blocks", lambda: postgres.get_height() > height + 3)


def check_rows(devnet: Devnet, postgres: Postgres) -> int:
    """Compares the table with the log up to the cursor, and returns the row count."""
    output = run_morrow(
        "follow",
        f"--directory={devnet.directory}",
        f"--to-height={postgres.get_height()}",
        "--json",
    )
    expected = [
        [
            str(transfer[name])
            for name in ("sequence", "id", "sender", "receiver", "amount", "currency")
        ]
        for line in output.splitlines()
        for transfer in json.loads(line)["transfers"]
    ]
    assert postgres.run_query(f"SELECT {COLUMNS} FROM transfers ORDER BY 1") == expected
    return len(expected)


def test_columns_and_totals_hold_every_value(devnet: Devnet, postgres: Postgres) -> None:
    memo = Memo(expires_at_ms=2**48 - 1, end_to_end_id="\\é'\"", receiver_token=b"\0", body=b"\1")
    amounts = [0, 1, 10_000, 2**64 - 1, 2**64 - 1]
    height = submit_transfers(devnet, amounts, memo.encode())
    assert run_sink(devnet.directory, postgres.url, height) == ""
    assert check_rows(devnet, postgres) == len(amounts)
    query = "SELECT DISTINCT extract(epoch FROM expires_at), end_to_end_id, sender_token IS NULL, "
    assert postgres.run_query(query + "receiver_token, memo FROM transfers") == [
        ["281474976710.655000", memo.end_to_end_id, "t", "\\x00", "\\x01"]
    ]
    totals = postgres.run_query("SELECT sum(transfer_count), sum(amount) FROM daily_totals")
    assert totals == [[str(len(amounts)), str(sum(amounts))]]
    heights = (f"--from-height={height}", f"--to-height={height}")
    [transfer] = json.loads(
        run_morrow("follow", "--directory", devnet.directory, *heights, "--json")
    )["transfers"]
    fields = [
        transfer.get(name)
        for name in ("expires_at_ms", "end_to_end_id", "sender_token", "receiver_token")
    ]
    assert fields == [memo.expires_at_ms, memo.end_to_end_id, None, "00"]


def test_kills_a_second_sink_and_a_restored_database_write_each_transfer_once(
    devnet: Devnet, postgres: Postgres
) -> None:
    command = create_command(devnet.directory, postgres.url)
    load = [
        BINARY,
        "bench",
        "load",
        f"--directory={devnet.directory}",
        "--rate=1000",
        "--duration=600",
    ]
    assert run_sink(devnet.directory, postgres.url, 1) == ""
    with start_process(load), start_process(command) as sink:
        for _ in range(6):
            with start_process(command):
                wait_for_progress(postgres)
                time.sleep(random.uniform(0, 0.1))
        for script in "cp -a data backup", "rm -r data && mv backup data":
            postgres.crash_server()
            postgres.run_program("sh", "-c", script)
            postgres.start_server()
            wait_for_progress(postgres)
        height = submit_transfers(devnet, [1])
        wait_until("the sink has caught up", lambda: postgres.get_height() >= height)
        sink.terminate()
        assert sink.wait(TIMEOUT_S) == 0
    # This waits for a commit that the server is still processing.
    assert run_sink(devnet.directory, postgres.url, 1) == ""
    assert check_rows(devnet, postgres) > 1000


def restart_validators(devnet: Devnet, script: str) -> None:
    for index in range(VALIDATOR_COUNT):
        devnet.kill_validator(index)
    subprocess.run(["sh", "-ec", script], cwd=devnet.directory, check=True)
    for index in range(VALIDATOR_COUNT):
        devnet.start_validator(index)
    wait_until("all are ready", lambda: all(map(devnet.is_ready, range(VALIDATOR_COUNT))))


def test_generation_stops_the_sink_and_withdraws_rows_once_it_is_accepted(
    devnet: Devnet, postgres: Postgres, tmp_path: Path
) -> None:
    submit_transfers(devnet, [1])
    restart_validators(
        devnet, "cp genesis.json ..; for it in validator-?; do cp -a $it/data $it/backup; done"
    )
    old_genesis, height = f"--genesis={tmp_path}/genesis.json", submit_transfers(devnet, [2])
    assert run_sink(devnet.directory, postgres.url, height) == ""
    restart_validators(
        devnet,
        "for it in validator-?; do rm -r $it/data; mv $it/backup $it/data; done;"
        f"'{BINARY}' recover rehearse --directory .",
    )
    assert "--accept-generation" in run_sink(devnet.directory, postgres.url, height, old_genesis)
    height = max(height + 1, submit_transfers(devnet, [3]))
    assert "--accept-generation" in run_sink(devnet.directory, postgres.url, height, old_genesis)
    query = "SELECT sequence, amount FROM {} ORDER BY 1"
    assert postgres.run_query(query.format("transfers")) == [["1", "1"], ["2", "2"]]
    assert run_sink(devnet.directory, postgres.url, height) == ""
    assert postgres.run_query(query.format("transfers")) == [["1", "1"], ["2", "3"]]
    assert postgres.run_query(query.format("withdrawn_transfers")) == [["2", "2"]]
    assert "the genesis file lacks" in run_sink(devnet.directory, postgres.url, 1, old_genesis)


def test_row_that_is_in_the_log_again_is_not_listed_as_withdrawn(
    devnet: Devnet, postgres: Postgres
) -> None:
    def start_generation(backup: str) -> str:
        return f"rm -r validator-?; cp -a {backup}/* .; '{BINARY}' recover rehearse --directory ."

    backup_script = "mkdir {0}; cp -a genesis.json validator-? {0}"
    restart_validators(devnet, backup_script.format("older"))
    height = submit_transfers(devnet, [2])
    assert run_sink(devnet.directory, postgres.url, height) == ""
    restart_validators(devnet, f"{backup_script.format('newer')}; {start_generation('older')}")
    assert run_sink(devnet.directory, postgres.url, 1) == ""
    assert postgres.run_query("SELECT amount FROM withdrawn_transfers") == [["2"]]
    # Other transfers with the same sender and id must stay listed.
    edits = ["amount = 9", "currency = 'USD'", "expires_at = now()", "memo = 'x'", "receiver = ''"]
    edits += [f"{name} = 'x'" for name in ("end_to_end_id", "receiver_token", "sender_token")]
    postgres.run_query("CREATE TABLE original AS SELECT * FROM withdrawn_transfers")
    for edit in edits:
        name = edit.split()[0]
        postgres.run_query(
            f"CREATE TABLE edited AS TABLE original; UPDATE edited SET withdrawn_by = '{name}', "
            f"{edit}; INSERT INTO withdrawn_transfers TABLE edited; DROP TABLE edited"
        )
    restart_validators(devnet, start_generation("newer"))
    assert run_sink(devnet.directory, postgres.url, height) == ""
    assert postgres.run_query("SELECT amount FROM transfers") == [["2"]]
    query = "SELECT encode(withdrawn_by, 'escape') FROM withdrawn_transfers"
    assert sorted(postgres.run_query(query)) == sorted(edit.split()[:1] for edit in edits)


def test_rows_that_an_earlier_recovery_has_abandoned_are_withdrawn(
    devnet: Devnet, postgres: Postgres
) -> None:
    """The last row gets a time within an outage, as the block of an abandoned branch has."""
    submit_transfers(devnet, [1])
    restart_validators(devnet, "sleep 1")
    height = submit_transfers(devnet, [2])
    assert run_sink(devnet.directory, postgres.url, height) == ""
    flags = "--directory . --exclude-unlisted-recoveries"
    restart_validators(devnet, f"'{BINARY}' recover rehearse {flags}")
    row = json.loads((devnet.directory / "genesis.json").read_text())["trust"][-1]
    start_ms = max(
        it["first"]["timestamp_ms"]
        for it in row["kept_segments"]
        if it["first"]["height"] <= height
    )
    assignment = f"ordered_at = to_timestamp({start_ms - 100} / 1000.0)"
    postgres.run_query(f"UPDATE sink_cursor SET {assignment}, digest = 'abandoned'")
    postgres.run_query(
        f"UPDATE transfers SET {assignment}, amount = 9, id = gen_random_uuid() WHERE amount = 2"
    )
    assert run_sink(devnet.directory, postgres.url, height) == ""
    assert check_rows(devnet, postgres) == 2
    assert postgres.run_query("SELECT amount FROM withdrawn_transfers") == [["9"]]


def test_foreign_table_and_other_network_are_refused(
    devnet: Devnet, postgres: Postgres, tmp_path: Path
) -> None:
    postgres.run_query("CREATE TABLE transfers (name text)")
    assert '"transfers" already exists' in run_sink(devnet.directory, postgres.url, 1)
    postgres.run_query("DROP TABLE transfers")
    assert run_sink(devnet.directory, postgres.url, 1) == ""
    run_morrow("init", "--directory", tmp_path / "other", f"--base-port={devnet.base_port}")
    assert "another network" in run_sink(tmp_path / "other", postgres.url, 2)


def test_database_that_lacks_its_last_rows_is_refused(devnet: Devnet, postgres: Postgres) -> None:
    height = submit_transfers(devnet, [1, 2])
    assert run_sink(devnet.directory, postgres.url, height) == ""
    postgres.run_query("DELETE FROM transfers WHERE sequence = 2")
    assert "ends at sequence 1" in run_sink(devnet.directory, postgres.url, height + 1)


def test_host_that_hangs_does_not_hide_the_next_one(devnet: Devnet, postgres: Postgres) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent:
        url = postgres.url.replace("@", f"@127.0.0.1:{silent.getsockname()[1]},")
        assert run_sink(devnet.directory, url, 1) == ""


def test_hung_session_is_replaced_long_before_the_timeout(
    devnet: Devnet, postgres: Postgres
) -> None:
    command = [*create_command(devnet.directory, postgres.url), "--timeout=3600"]
    query = "SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND query = 'COMMIT'"
    with start_process(command):
        wait_until("the sink has a session", lambda: postgres.run_query(query) != [])
        # Without blocks, the session holds no lock when it stops.
        for index in range(2):
            devnet.kill_validator(index)
        time.sleep(2)
        [[process_id]] = postgres.run_query(query)
        os.kill(int(process_id), signal.SIGSTOP)
        try:
            for index in range(2):
                devnet.start_validator(index)
            height = submit_transfers(devnet, [1])
            wait_until("the block is stored", lambda: postgres.get_height() >= height)
        finally:
            os.kill(int(process_id), signal.SIGCONT)


def test_wait_for_a_block_is_no_outage_of_the_database(
    devnet: Devnet, postgres: Postgres, tmp_path: Path
) -> None:
    timeout_s, log_path = 20, tmp_path / "sink.log"
    # Removing this link causes the first outage. A restart of the server would count toward
    # `timeout_s`, and can exceed it on a busy disk.
    link = postgres.directory / "link"
    link.symlink_to(postgres.directory)
    url = f"host={link} port={postgres.port} user=bank dbname=postgres"
    command = [*create_command(devnet.directory, url), f"--timeout={timeout_s}"]
    for index in (2, 3):
        devnet.kill_validator(index)
    # This sink stores every block, so that the next one has nothing to write.
    query = "SELECT to_regclass('sink_cursor') IS NOT NULL"
    with start_process(command):
        wait_until("the sink has its tables", lambda: postgres.run_query(query) == [["t"]])
        time.sleep(3)
    link.unlink()
    with log_path.open("w") as log, start_process(command, log) as sink:
        wait_until("the first outage begins", lambda: "retrying" in log_path.read_text())
        link.symlink_to(postgres.directory)
        wait_until("the sink has connected", lambda: "following" in log_path.read_text())
        time.sleep(timeout_s)
        postgres.crash_server()
        postgres.start_server()
        for index in (2, 3):
            devnet.start_validator(index)
        height = submit_transfers(devnet, [1])
        wait_until("the sink goes on", lambda: sink.poll() == 1 or postgres.get_height() >= height)
        assert sink.poll() is None


def test_transient_errors_of_the_server_are_retried(devnet: Devnet, postgres: Postgres) -> None:
    """These are the timeouts of a paused sink's transaction, and errors of the server's storage."""
    states = ["25P03", "25P04", "58030", "58P01"]
    assert run_sink(devnet.directory, postgres.url, 1) == ""
    # A rollback does not reset a sequence, so each error occurs once.
    postgres.run_query(
        f"""CREATE SEQUENCE attempts;
        CREATE FUNCTION raise_next_error() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE state text := (ARRAY{states})[nextval('attempts')];
        BEGIN IF state IS NOT NULL THEN RAISE USING ERRCODE = state; END IF; RETURN NULL; END $$;
        CREATE TRIGGER failure BEFORE UPDATE ON sink_cursor EXECUTE FUNCTION raise_next_error()"""
    )
    assert run_sink(devnet.directory, postgres.url, submit_transfers(devnet, [1])) == ""
    assert int(postgres.run_query("SELECT last_value FROM attempts")[0][0]) > len(states)
    assert check_rows(devnet, postgres) == 1


def test_role_that_may_end_no_session_can_run_the_sink(devnet: Devnet, postgres: Postgres) -> None:
    postgres.run_query(
        "CREATE ROLE sink LOGIN; GRANT CREATE ON SCHEMA public TO sink;"
        "REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC"
    )
    assert run_sink(devnet.directory, postgres.url.replace("bank@", "sink@"), 1) == ""


def test_two_first_sinks_start_under_serializable_isolation(
    devnet: Devnet, postgres: Postgres
) -> None:
    postgres.crash_server()
    postgres.start_server(
        "-c max_prepared_transactions=1 -c default_transaction_isolation=serializable"
    )
    lock = int.from_bytes(b"morrow")
    postgres.run_query(f"BEGIN; SELECT pg_advisory_xact_lock({lock}); PREPARE TRANSACTION 'held'")
    command = [*create_command(devnet.directory, postgres.url), "--to-height=1"]
    query = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
    with start_process(command) as first, start_process(command) as second:
        wait_until("both wait for the schema's lock", lambda: postgres.run_query(query) == [["2"]])
        postgres.run_query("COMMIT PREPARED 'held'")
        assert (first.wait(TIMEOUT_S), second.wait(TIMEOUT_S)) == (0, 0)


def test_tls_verifies_the_server(devnet: Devnet, postgres: Postgres) -> None:
    for name in "data/server", "other":
        postgres.run_program(
            *f"openssl req -x509 -newkey ed25519 -noenc -keyout {name}.key -out {name}.crt".split(),
            *("-subj", "/CN=database", "-addext", "subjectAltName=IP:127.0.0.1"),
            *("-addext", "basicConstraints=CA:FALSE"),
        )
    trusted, other = (
        f"--database-ca-certificate={postgres.directory}/{name}.crt"
        for name in ("data/server", "other")
    )
    assert "needs TLS" in run_sink(devnet.directory, f"{postgres.url}?sslmode=require", 1)
    assert "does not support TLS" in run_sink(devnet.directory, postgres.url, 1, trusted)
    postgres.crash_server()
    postgres.start_server("-c ssl=on")
    assert "certificate" in run_sink(devnet.directory, postgres.url, 1, other, "--timeout=0")
    assert run_sink(devnet.directory, postgres.url, 1, trusted) == ""


def test_database_that_cannot_store_every_character_is_refused(
    devnet: Devnet, postgres: Postgres
) -> None:
    postgres.run_query("CREATE DATABASE latin ENCODING LATIN1 LOCALE 'C' TEMPLATE template0")
    url = postgres.url.removesuffix("postgres") + "latin"
    assert "expected UTF8" in run_sink(devnet.directory, url, 1)


def test_sink_that_is_paused_in_a_transaction_does_not_block_another(
    devnet: Devnet, postgres: Postgres
) -> None:
    assert run_sink(devnet.directory, postgres.url, 1) == ""
    with start_process(create_command(devnet.directory, postgres.url)) as paused:

        def pause_with_lock() -> bool:
            paused.send_signal(signal.SIGCONT)
            time.sleep(random.uniform(0, 0.01))
            paused.send_signal(signal.SIGSTOP)
            query = "SELECT 1 FROM pg_stat_activity WHERE backend_xid IS NOT NULL"
            return bool(postgres.run_query(f"{query} AND wait_event = 'ClientRead'"))

        wait_until("the paused sink holds the cursor", pause_with_lock)
        assert run_sink(devnet.directory, postgres.url, submit_transfers(devnet, [1, 2])) == ""
        paused.send_signal(signal.SIGCONT)
        wait_for_progress(postgres)
    assert check_rows(devnet, postgres) == 2


def test_restart_does_not_wait_for_the_lock_of_the_schema(
    devnet: Devnet, postgres: Postgres
) -> None:
    assert run_sink(devnet.directory, postgres.url, 1) == ""
    postgres.crash_server()
    postgres.start_server("-c max_prepared_transactions=1")
    lock = int.from_bytes(b"morrow")
    postgres.run_query(f"BEGIN; SELECT pg_advisory_xact_lock({lock}); PREPARE TRANSACTION 'paused'")
    assert run_sink(devnet.directory, postgres.url, 2) == ""


def test_unresponsive_database_connection_ends_at_the_timeout(
    devnet: Devnet, postgres: Postgres
) -> None:
    assert run_sink(devnet.directory, postgres.url, 1) == ""
    with start_process([*create_command(devnet.directory, postgres.url), "--timeout=5"]) as sink:
        wait_for_progress(postgres)
        [[process_id]] = postgres.run_query(
            "SELECT pid FROM pg_stat_activity WHERE client_port > 0 AND pid != pg_backend_pid()"
        )
        os.kill(int(process_id), signal.SIGSTOP)
        try:
            height = submit_transfers(devnet, [1])
            # A stopped backend that holds the cursor cannot release it, so the sink must then fail.
            wait_until(
                "the sink reconnects or fails",
                lambda: sink.poll() == 1 or postgres.get_height() >= height,
            )
        finally:
            os.kill(int(process_id), signal.SIGCONT)
