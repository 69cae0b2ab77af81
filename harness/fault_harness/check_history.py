"""Checks the reference log by itself, and every client result against it."""

import json
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

from .records import (
    MAX_ID_LEAD_MS,
    Block,
    Genesis,
    HarnessError,
    Report,
    Result,
    Withdrawals,
    get_creation_seconds,
    read_json_lines,
)
from .workers import WORKER_COUNT, create_worker_pool

SENDER_BYTES = 32
HEX_DIGITS = "0123456789abcdef"
# Captures the last digit of a result's sender.
SENDER_FIELD = re.compile(r'"sender": ?".{63}([0-9a-f])"')


class Entry(NamedTuple):
    height: int
    sequence: int
    amount: int


def create_key(sender: str, transfer_id: str) -> bytes:
    return bytes.fromhex(sender + transfer_id.replace("-", ""))


def format_key(key: bytes) -> str:
    return f"sender {key[:SENDER_BYTES].hex()} id {key[SENDER_BYTES:].hex()}"


def check_order(blocks: Iterable[Block], report: Report) -> None:
    """Reports gaps in the heights and sequence numbers, and views or timestamps that regress."""
    last_height = last_view = last_timestamp_ms = last_sequence = 0
    for block in blocks:
        height, timestamp_ms = block["height"], block["timestamp_ms"]
        if height != last_height + 1:
            report.add_violation("gap", f"height {height} follows {last_height}")
        if block["view"] <= last_view or timestamp_ms <= last_timestamp_ms:
            report.add_violation("block-order", f"view or timestamp regresses at height {height}")
        last_height, last_view, last_timestamp_ms = height, block["view"], timestamp_ms
        for sequence, _, _, _ in block["transfers"]:
            if sequence != last_sequence + 1:
                report.add_violation("gap", f"sequence {sequence} follows {last_sequence}")
            last_sequence = sequence
    report.figures.update(block_count=last_height, transfer_count=last_sequence)


def index_log(
    records: Path, clock_bounds: dict[int, int], suffixes: str, report: Report
) -> dict[bytes, Entry]:
    """Returns each transfer's first entry, and reports duplicates and out-of-range ids."""
    lifetime_ms = Genesis.load(records).transfer_lifetime_ms
    entries: dict[bytes, Entry] = {}
    for block in read_json_lines(records / "blocks.jsonl"):
        lag_ms = max(0, clock_bounds.get(block["height"], 0) - block["timestamp_ms"])
        for sequence, sender, transfer_id, amount in block["transfers"]:
            if sender[-1] not in suffixes:
                continue
            key = create_key(sender, transfer_id)
            entry = Entry(block["height"], sequence, amount)
            if (first := entries.setdefault(key, entry)) is not entry:
                report.add_violation("duplicate", f"{format_key(key)} at {first} and {entry}")
            age_ms = block["timestamp_ms"] - int.from_bytes(key[SENDER_BYTES : SENDER_BYTES + 6])
            if not -MAX_ID_LEAD_MS - lag_ms <= age_ms <= lifetime_ms:
                report.add_violation("out-of-range", f"{format_key(key)} has age {age_ms} ms")
    return entries


def find_broken_rule(result: Result, entry: Entry | None) -> str | None:
    """Returns the rule that `result` breaks, given the log's `entry` for its sender and id."""
    status = result["status"]
    if status in ("acknowledged", "conflict"):
        if entry is None:
            return "lost"
        if (entry.height, entry.sequence) != (result["height"], result["sequence"]):
            return "moved"
        if status == "acknowledged":
            return "altered" if entry.amount != result["amount"] else None
        return "false-conflict" if entry.amount == result["amount"] else None
    if status == "expired":
        return "false-expired" if entry is not None else None
    # The harness submits only valid transfers, and any other status leaves the result open.
    return "false-invalid" if status == "invalid" else None


def check_results(
    results: Iterable[Result], entries: dict[bytes, Entry], has_byzantine: bool, report: Report
) -> Counter[str]:
    """Returns the number of results with each status."""
    unsubmitted = set(entries)
    senders: set[bytes] = set()
    statuses: Counter[str] = Counter()
    for result in results:
        key = create_key(result["sender"], result["id"])
        entry = entries.get(key)
        statuses[result["status"]] += 1
        if rule := find_broken_rule(result, entry):
            report.add_violation(rule, f"the client has {result} and the log has {entry}")
        if entry is not None and entry.amount == result["amount"]:
            unsubmitted.discard(key)
        if has_byzantine:
            senders.add(key[:SENDER_BYTES])
    for key in unsubmitted:
        # A hostile validator may order transfers from accounts of its own.
        if not has_byzantine or key[:SENDER_BYTES] in senders:
            report.add_violation("forged", f"no client sent {format_key(key)} at {entries[key]}")
    return statuses


def read_results(records: Path, suffixes: str) -> Iterator[Result]:
    for path in sorted(records.glob("history-*.jsonl")):
        with path.open() as file:
            for line in file:
                # The search is several times as fast as parsing the lines of other shards.
                sender = SENDER_FIELD.search(line)
                if sender is None:
                    raise HarnessError(f"{path} has a line without a sender: {line!r}")
                if sender[1] in suffixes:
                    yield json.loads(line)


def check_shard(
    records: Path,
    clock_bounds: dict[int, int],
    has_byzantine: bool,
    withdrawals: Withdrawals,
    suffixes: str,
) -> tuple[Report, Counter[str]]:
    """Checks the transfers whose sender ends in one of the hexadecimal digits in `suffixes`."""
    report = Report()
    entries = index_log(records, clock_bounds, suffixes, report)
    results = read_results(records, suffixes)
    if withdrawals.faults:
        results = (mark_withdrawn(result, withdrawals) for result in results)
    return report, check_results(results, entries, has_byzantine, report)


def mark_withdrawn(result: Result, withdrawals: Withdrawals) -> Result:
    if withdrawals.is_result_withdrawn(result):
        result["status"] = "withdrawn"
    return result


def check_history(
    records: Path,
    clock_bounds: dict[int, int],
    has_byzantine: bool,
    withdrawals: Withdrawals,
    report: Report,
) -> None:
    """`clock_bounds` has the highest network clock at each height where block time can lag."""
    shards = [HEX_DIGITS[index::WORKER_COUNT] for index in range(WORKER_COUNT)]
    statuses: Counter[str] = Counter()
    with create_worker_pool() as pool:
        check = partial(check_shard, records, clock_bounds, has_byzantine, withdrawals)
        results = pool.imap(check, shards)
        check_order(read_json_lines(records / "blocks.jsonl"), report)
        for shard_report, shard_statuses in results:
            report.merge_violations(shard_report)
            statuses += shard_statuses
    if not statuses["acknowledged"]:
        report.add_violation("incomplete-record", "the history has no acknowledged transfer")
    report.figures["results"] = dict(statuses)


def count_resolved_results(history_path: Path) -> int:
    """Counts the unknown results in `history_path` that another history has acknowledged."""

    def iter_keys(results: Iterable[Result], status: str) -> Iterator[bytes]:
        return (create_key(r["sender"], r["id"]) for r in results if r["status"] == status)

    unknown = set(iter_keys(read_json_lines(history_path), "unknown"))
    all_results = read_results(history_path.parent, HEX_DIGITS)
    return len(unknown.intersection(iter_keys(all_results, "acknowledged")))


def check_loads(
    records: Path,
    allows_unacknowledged: bool,
    jump_ranges: list[tuple[float, float]],
    report: Report,
) -> None:
    """Checks each `load-NAME.json` from `bench load` against the length of its history.

    Only ids whose time is in one of `jump_ranges` may expire. An unknown result needs a receipt
    in another run.
    """
    for path in sorted(records.glob("load-*.json")):
        load = json.loads(path.read_text())
        names = ("submitted", "acknowledged", "scheduled_retries", "latency_ms")
        report.figures[path.stem] = {name: load[name] for name in names}
        history_path = records / f"history-{path.stem.removeprefix('load-')}.jsonl"
        with history_path.open() as history:
            line_count = sum(1 for _ in history)
        if line_count != load["submitted"]:
            detail = f"{path.name} has {load['submitted']} transfers, its history {line_count}"
            report.add_violation("incomplete-record", detail)
        answered_count = load["acknowledged"]
        for result in read_json_lines(history_path) if jump_ranges else ():
            if result["status"] == "expired":
                seconds = get_creation_seconds(result["id"])
                answered_count += any(first <= seconds <= last for first, last in jump_ranges)
        if answered_count == load["submitted"] or allows_unacknowledged:
            continue
        if answered_count + count_resolved_results(history_path) != load["submitted"]:
            report.add_violation("unacknowledged", f"{path.name} has {load['statuses']}")
