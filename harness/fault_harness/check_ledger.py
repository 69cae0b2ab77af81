"""Checks that the sinks' database always held a prefix of the log, and ends with all of it."""

from collections.abc import Iterable
from itertools import zip_longest

from .records import Block, LedgerSample, Report, Withdrawals


def check_ledger(
    rows: Iterable[list[object]],
    samples: Iterable[LedgerSample],
    blocks: Iterable[Block],
    withdrawals: Withdrawals,
    report: Report,
) -> None:
    """A row is [height, sequence, sender, id, amount]."""
    expected_rows: list[list[object]] = []
    row_counts = {0: 0}
    for block in blocks:
        expected_rows += ([block["height"], *transfer] for transfer in block["transfers"])
        row_counts[block["height"]] = len(expected_rows)
    for row, expected in zip_longest(rows, expected_rows):
        if row != expected:
            report.add_violation("ledger-row", f"the ledger has {row} and the log has {expected}")
            break
    sample_count = 0
    for sample in samples:
        height = sample["height"]
        if not withdrawals.is_withdrawn(height, sample["block_time"]):
            sample_count += 1
            if sample["row_count"] != (expected_count := row_counts.get(height)):
                report.add_violation("ledger-cursor", f"{sample}, expected {expected_count} rows")
    if not sample_count:
        report.add_violation("incomplete-record", "the ledger has no sample")
    report.figures["ledger"] = {"row_count": len(expected_rows), "sample_count": sample_count}
