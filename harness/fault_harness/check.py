"""Runs the checks on a record directory. It needs no validator and no `morrow` binary."""

from dataclasses import dataclass
from pathlib import Path

from .check_history import check_history, check_loads
from .check_validators import check_agreement, check_blame, check_liveness, check_output
from .measure import check_growth, measure_rejoin
from .records import Fault, Genesis, HarnessError, Report, Sample, read_json_lines

GROUPS = ("history", "validators")
STATE_LOSS_FAULTS = ("wipe", "restore", "rollback", "corrupt")


@dataclass(frozen=True)
class CheckOptions:
    groups: tuple[str, ...] = GROUPS
    byzantine: frozenset[int] = frozenset()
    stall_limit_seconds: float = 5.0
    allows_unacknowledged: bool = False
    steady_after_seconds: float | None = None


def read_samples(records: Path, byzantine: frozenset[int]) -> dict[int, list[Sample]]:
    samples: dict[int, list[Sample]] = {}
    for index in range(Genesis.load(records).validator_count):
        if index not in byzantine:
            samples[index] = list(read_json_lines(records / f"samples-{index}.jsonl"))
            if not samples[index]:
                raise HarnessError(f"validator {index} has no samples")
    return samples


def check_records(records: Path, options: CheckOptions) -> Report:
    """Returns the report. A missing file raises OSError, so that it cannot pass unnoticed."""
    report = Report()
    if "history" in options.groups:
        check_history(records, bool(options.byzantine), report)
        check_loads(records, options.allows_unacknowledged, report)
    if "validators" in options.groups:
        check_validators(records, options, report)
    return report


def check_validators(records: Path, options: CheckOptions, report: Report) -> None:
    samples = read_samples(records, options.byzantine)
    faults: list[Fault] = list(read_json_lines(records / "faults.jsonl"))
    tolerated_count = Genesis.load(records).max_faulty - len(options.byzantine)
    check_agreement(records, list(samples), report)
    check_blame(records, samples, report)
    check_output(records, list(samples), report)
    check_liveness(samples, faults, tolerated_count, options.stall_limit_seconds, report)
    if options.steady_after_seconds is not None:
        check_growth(samples, options.steady_after_seconds, report)
    headers = list(read_json_lines(records / "headers.jsonl"))
    report.figures["rejoins"] = [
        measure_rejoin(fault, index, samples, headers)
        for fault in faults
        if fault["name"] in STATE_LOSS_FAULTS
        for index in fault["validators"]
    ]
