"""A downstream ledger that applies Morrow's log to SQLite exactly once.

Each block's entries, balances and log position commit in one transaction, so a crash at any
moment leaves the state after some whole block. docs/integrate/ledger-guide.md explains the design.
"""

import argparse
import gc
import json
import logging
import signal
import sqlite3
import sys
import time
import zlib
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

from morrow_client import Block, Client, MorrowError, Network

# In minor units. It decides which transfers apply, so every ledger of a network needs the same.
DEBIT_LIMIT = 100_000_000_000
LOCK_TIMEOUT_S = 60
RETRY_DELAY_S = 1
# After a withdrawal. The genesis file then lets only one block of the next height verify.
UNKNOWN_DIGEST = b""
RESTORE_HINT = (
    "delete the database with its -wal and -shm files, and then restore a backup or replay the log"
)
ABANDONED_HINT = (
    f"; a recovery before release 0.5.0 may have abandoned applied blocks; {RESTORE_HINT}"
)

# Amounts are decimal text, because they have 64 unsigned bits and SQLite integers are signed.
SCHEMA = """
CREATE TABLE IF NOT EXISTS checkpoint (
    id INTEGER PRIMARY KEY CHECK (id = 0),
    network_id BLOB NOT NULL,
    height INTEGER NOT NULL,
    digest BLOB NOT NULL
) STRICT;
CREATE TABLE IF NOT EXISTS balances (
    account BLOB NOT NULL,
    currency TEXT NOT NULL,
    balance TEXT NOT NULL,
    PRIMARY KEY (account, currency)
) STRICT, WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS entries (
    sequence INTEGER PRIMARY KEY,
    height INTEGER NOT NULL,
    transfer_id TEXT NOT NULL,
    sender BLOB NOT NULL,
    receiver BLOB NOT NULL,
    amount TEXT NOT NULL,
    currency TEXT NOT NULL,
    is_applied INTEGER NOT NULL
) STRICT;
CREATE TABLE IF NOT EXISTS withdrawn_entries AS SELECT x'' AS withdrawn_by, * FROM entries LIMIT 0;
CREATE INDEX IF NOT EXISTS withdrawn_ids ON withdrawn_entries (transfer_id, sender);
CREATE TABLE IF NOT EXISTS blocks (
    height INTEGER PRIMARY KEY,
    timestamp_ms INTEGER NOT NULL
) STRICT;
CREATE TABLE IF NOT EXISTS trust (
    id INTEGER PRIMARY KEY CHECK (id = 0),
    state TEXT NOT NULL
) STRICT;
"""


class LedgerError(Exception):
    """The database is inconsistent, or does not belong to the log that is being applied."""


class BalanceChanges(dict[tuple[bytes, str], int]):
    """The balances that one transaction changes, by account and currency."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self._cursor = database.cursor()

    def __missing__(self, key: tuple[bytes, str]) -> int:
        query = "SELECT balance FROM balances WHERE account = ? AND currency = ?"
        row = self._cursor.execute(query, key).fetchone()
        return int(row[0]) if row else 0

    def write_rows(self) -> None:
        rows = sorted((*key, str(balance)) for key, balance in self.items())
        self._cursor.executemany("REPLACE INTO balances VALUES (?, ?, ?)", rows)


class Ledger:
    """Net positions per account and currency."""

    def __init__(self, database: sqlite3.Connection, network: Network) -> None:
        self._database, self._trust, network_id = database, network.trust, network.id
        database.execute("PRAGMA journal_mode = WAL")
        database.execute("PRAGMA synchronous = FULL")
        # A block changes thousands of scattered pages. Both sizes are about 256 MiB.
        database.execute("PRAGMA cache_size = 65536")
        database.execute("PRAGMA wal_autocheckpoint = 65536")
        database.executescript(SCHEMA)
        # The first header names the network id as its predecessor.
        database.execute(
            "INSERT OR IGNORE INTO checkpoint (id, network_id, height, digest) VALUES (0, ?, 0, ?)",
            [network_id] * 2,
        )
        (stored_id,) = database.execute("SELECT network_id FROM checkpoint").fetchone()
        if stored_id != network_id:
            raise LedgerError(
                f"the database is for network {stored_id.hex()}, not for {network_id.hex()}"
            )
        add_table_summaries(database)
        with open_transaction(database, "DEFERRED"):
            check_tables(database)
            first_withdrawn_height = self._find_withdrawn_height()
        if first_withdrawn_height is not None:
            self._enter_generation()

    def get_height(self) -> int:
        return int(self._database.execute("SELECT height FROM checkpoint").fetchone()[0])

    def apply_block(self, block: Block) -> None:
        header, database = block.header, self._database
        with open_transaction(database, "IMMEDIATE"):
            query = "SELECT height, digest, entry_count, checksum FROM checkpoint"
            height, digest, entry_count, checksum = database.execute(query).fetchone()
            # This fails if another process has entered a later generation.
            if self._restore_trust() is not None:
                raise LedgerError("the database has returned to an earlier generation; start again")
            if header.height <= height:
                # Another process on this database has applied it.
                return
            self._store_trust()
            if digest not in (header.previous, UNKNOWN_DIGEST):
                message = f"block {header.height} does not follow stored block {height}"
                is_doubtful = self.may_be_abandoned(height)
                raise LedgerError(f"{message}{ABANDONED_HINT if is_doubtful else ''}")
            if header.first_sequence != entry_count + 1:
                raise LedgerError(
                    f"entries are missing before block {header.height}; {RESTORE_HINT}"
                )
            checksum = int(checksum) + self._record_transfers(block)
            entry_count += header.transfer_count
            database.execute(
                "UPDATE checkpoint SET height = ?, digest = ?, entry_count = ?, checksum = ?",
                (header.height, header.compute_digest(), entry_count, str(checksum)),
            )
            query = "REPLACE INTO blocks VALUES (?, ?)"
            database.execute(query, [header.height, header.timestamp_ms])

    def may_be_abandoned(self, height: int) -> bool:
        """Returns whether `kept_segments` apply to the block at `height`, and cannot decide it."""
        rows = [it for it in self._trust.rows if it.kept_segments and 0 < height < it.first_height]
        return any(
            self._get_time_ms(height) is None
            or any(it.first.timestamp_ms == 0 for it in row.kept_segments[1:])
            for row in rows
        )

    def _get_time_ms(self, height: int) -> int | None:
        """Returns `None` for a block that version 0.5.0 or earlier has applied."""
        query = "SELECT timestamp_ms FROM blocks WHERE height = ?"
        row = self._database.execute(query, [height]).fetchone()
        return row and int(row[0])

    def _restore_trust(self) -> int | None:
        """Returns the first height of the genesis file's generation, unless the database has it."""
        row = self._database.execute("SELECT state FROM trust").fetchone()
        return self._trust.restore_state(row and row[0])

    def _find_withdrawn_height(self) -> int | None:
        """Returns the first height that the genesis file withdraws. It may not be applied yet."""
        first_height, last_height = self._restore_trust(), self.get_height()
        height = last_height if first_height is None else min(last_height, first_height - 1)
        # A recovery before release 0.5.0 can have abandoned blocks below the generation.
        while (time_ms := self._get_time_ms(height)) and self._trust.is_block_abandoned(
            height, time_ms
        ):
            first_height, height = height, height - 1
        # No digest would remain to show whether the next block follows this one.
        if height < last_height and self.may_be_abandoned(height):
            raise LedgerError(f"block {height + 1} is withdrawn{ABANDONED_HINT}")
        return first_height

    def _store_trust(self) -> None:
        self._database.execute("REPLACE INTO trust VALUES (0, ?)", [self._trust.export_state()])

    def _enter_generation(self) -> None:
        """Reverses the entries of the withdrawn blocks, and moves them to `withdrawn_entries`."""
        database = self._database
        with open_transaction(database, "IMMEDIATE"):
            height = self._find_withdrawn_height()
            # From here on, a process with an earlier genesis file fails.
            self._store_trust()
            if height is None or height > self.get_height():
                return
            query = "SELECT entry_count, checksum FROM checkpoint"
            entry_count, checksum = map(int, database.execute(query).fetchone())
            query = "SELECT sender, receiver, currency, amount FROM entries WHERE height >= ?"
            balances = BalanceChanges(database)
            for entry in database.execute(f"{query} AND is_applied", [height]):
                sender, receiver, currency, amount = entry
                balances[sender, currency] += int(amount)
                balances[receiver, currency] -= int(amount)
                checksum -= weigh_transfer(*entry)
            balances.write_rows()
            database.execute(
                "INSERT INTO withdrawn_entries SELECT ?, * FROM entries WHERE height >= ?",
                [self._trust.generation, height],
            )
            count = database.execute("DELETE FROM entries WHERE height >= ?", [height]).rowcount
            # A ledger that never saw the withdrawn blocks has no such balance either.
            database.execute(
                "DELETE FROM balances WHERE balance = '0' AND (account, currency) NOT IN ("
                "SELECT sender, currency FROM entries WHERE is_applied "
                "UNION SELECT receiver, currency FROM entries WHERE is_applied)"
            )
            database.execute(
                "UPDATE checkpoint SET height = ?, digest = ?, entry_count = ?, checksum = ?",
                (height - 1, UNKNOWN_DIGEST, entry_count - count, str(checksum)),
            )
            database.execute("DELETE FROM blocks WHERE height >= ?", [height])
        message = "reversed %d withdrawn entries above height %d; `ledger.py withdrawn` lists them"
        logging.warning(message, count, height - 1)

    def _record_transfers(self, block: Block) -> int:
        """Returns the change of the balances' checksum."""
        balances, rows, checksum = BalanceChanges(self._database), [], 0
        for sequence, transfer in block.iter_transfers():
            fields = transfer.fields
            sender, receiver, currency = fields.sender, fields.receiver, fields.currency
            is_applied = balances[sender, currency] - fields.amount >= -DEBIT_LIMIT
            if is_applied:
                balances[sender, currency] -= fields.amount
                balances[receiver, currency] += fields.amount
                checksum += weigh_transfer(sender, receiver, currency, fields.amount)
            values = (str(fields.id), sender, receiver, str(fields.amount), currency, is_applied)
            rows.append((sequence, block.header.height, *values))
        self._database.executemany("INSERT INTO entries VALUES (?, ?, ?, ?, ?, ?, ?, ?)", rows)
        if self._database.execute("SELECT 1 FROM withdrawn_entries LIMIT 1").fetchall():
            # A transfer that is in the log again must not be paid again. Another can take its id.
            query = (
                "DELETE FROM withdrawn_entries "
                "WHERE (transfer_id, sender, receiver, amount, currency) = (?, ?, ?, ?, ?)"
            )
            self._database.executemany(query, (row[2:7] for row in rows))
        balances.write_rows()
        return checksum


def weigh_account(account: bytes, currency: str) -> int:
    """The checksum is the sum of all balances, each multiplied by this weight."""
    return zlib.crc32(account + currency.encode())


def weigh_transfer(sender: bytes, receiver: bytes, currency: str, amount: int | str) -> int:
    return int(amount) * (weigh_account(receiver, currency) - weigh_account(sender, currency))


def add_table_summaries(database: sqlite3.Connection) -> None:
    """Adds the columns that `check_tables` needs to a new database, or to one of version 0.3.0."""
    query = "SELECT 1 FROM pragma_table_info('checkpoint') WHERE name = 'checksum'"
    # A reader must not need the write lock, which a ledger that catches up rarely releases.
    if database.execute(query).fetchall():
        return
    with open_transaction(database, "IMMEDIATE"):
        if database.execute(query).fetchall():
            return
        database.execute("ALTER TABLE checkpoint ADD entry_count INTEGER")
        database.execute("ALTER TABLE checkpoint ADD checksum TEXT")
        applied = "SELECT sender, receiver, currency, amount FROM entries WHERE is_applied"
        database.execute(
            "UPDATE checkpoint SET entry_count = (SELECT count(*) FROM entries), checksum = ?",
            [str(sum(weigh_transfer(*row) for row in database.execute(applied)))],
        )


def check_tables(database: sqlite3.Connection) -> None:
    """Detects pages of different heights, as after a restore beside an old write-ahead log."""
    expected = database.execute("SELECT entry_count, checksum FROM checkpoint").fetchone()
    (entry_count,) = database.execute("SELECT count(*) FROM entries").fetchone()
    balances = database.execute("SELECT balance, account, currency FROM balances")
    checksum = sum(int(balance) * weigh_account(*key) for balance, *key in balances)
    if (entry_count, str(checksum)) != expected:
        raise LedgerError(f"the entries or balances do not match the stored height; {RESTORE_HINT}")


@contextmanager
def open_transaction(database: sqlite3.Connection, mode: str) -> Iterator[None]:
    database.execute(f"BEGIN {mode}")
    with database:
        yield


def open_database(path: Path) -> closing[sqlite3.Connection]:
    # It holds payments. SQLite gives its journal files the mode of the database.
    with suppress(FileExistsError):
        path.touch(0o600, exist_ok=False)
    return closing(sqlite3.connect(path, timeout=LOCK_TIMEOUT_S, isolation_level=None))


def follow_log(path: Path, directory: Path, preferred: int | None, to_height: int | None) -> None:
    with (
        Client.from_directory(directory, preferred=preferred) as client,
        open_database(path) as database,
    ):
        ledger = Ledger(database, client.network)
        from_height = ledger.get_height() + 1
        if to_height is not None and to_height < from_height:
            if ledger.may_be_abandoned(from_height - 1):
                raise LedgerError(f"only --to-height {from_height} can confirm the last block")
            # No block is read, which would show that a generation has withdrawn the applied ones.
            while not client.check_generation():
                time.sleep(RETRY_DELAY_S)
            return
        logging.info("following from height %d", from_height)
        # An outage of every validator is waited out. Only a block that all of them refuse is fatal.
        for block in client.follow(from_height, to_height, unavailable_timeout_s=float("inf")):
            ledger.apply_block(block)
            if block.transfers:
                logging.info("height %d: %d transfers", block.header.height, len(block.transfers))


def print_balances(path: Path) -> None:
    if not path.is_file():
        raise LedgerError(f"{path} does not exist")
    with open_database(path) as database:
        add_table_summaries(database)
    with open_database(path) as database, open_transaction(database, "DEFERRED"):
        check_tables(database)
        height, digest = database.execute("SELECT height, digest FROM checkpoint").fetchone()
        print(json.dumps({"height": height, "digest": digest.hex()}))
        for account, currency, balance in database.execute("SELECT * FROM balances ORDER BY 1, 2"):
            row = {"account": account.hex(), "currency": currency, "balance": int(balance)}
            print(json.dumps(row))


def print_withdrawn_entries(path: Path) -> None:
    if not path.is_file():
        raise LedgerError(f"{path} does not exist")
    with open_database(path) as database:
        database.executescript(SCHEMA)
        database.row_factory = sqlite3.Row
        for row in database.execute("SELECT * FROM withdrawn_entries"):
            print(json.dumps({**row, "amount": int(row["amount"])}, default=bytes.hex))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Apply Morrow's log to SQLite exactly once.")
    commands = parser.add_subparsers(dest="command", required=True)
    follow = commands.add_parser("follow", help="apply blocks, resuming where the database ends")
    balances = commands.add_parser("balances", help="print the height and balances as JSON lines")
    withdrawn = commands.add_parser("withdrawn", help="print the entries that were reversed")
    for command in follow, balances, withdrawn:
        command.add_argument("--database", type=Path, required=True, help="the SQLite file")
    follow.add_argument(
        "--directory", type=Path, required=True, help="holds genesis.json and nodes.json"
    )
    follow.add_argument("--validator", type=int, help="the index of the validator to read first")
    follow.add_argument("--to-height", type=int, help="stop after this block")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    # A block has three objects for each transfer, and no cycle. By default they are scanned often.
    gc.set_threshold(1_000_000)
    # Unwinding closes the database, which removes its write-ahead log.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    try:
        if arguments.command == "follow":
            follow_log(
                arguments.database, arguments.directory, arguments.validator, arguments.to_height
            )
        elif arguments.command == "withdrawn":
            print_withdrawn_entries(arguments.database)
        else:
            print_balances(arguments.database)
    except (LedgerError, MorrowError, OSError, sqlite3.Error) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()
