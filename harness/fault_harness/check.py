"""Runs the checks on a record directory. It needs no validator and no `morrow` binary."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from .check_gateway import check_gateway, drop_withdrawn_exchanges
from .check_history import check_history, check_loads
from .check_ledger import check_ledger
from .check_liveness import check_liveness, check_readiness, merge_samples
from .check_payments import check_expiry, check_outcomes, check_payments, list_jump_ranges
from .check_signals import check_retained_blocks, check_signals
from .check_validators import (
    check_agreement,
    check_audits,
    check_blame,
    check_leaders,
    check_output,
)
from .measure import check_growth, measure_rejoin
from .network_clock import bound_network_clocks, list_block_times
from .records import (
    PYTHON_HISTORY,
    Fault,
    Genesis,
    HarnessError,
    Header,
    Report,
    Sample,
    Withdrawals,
    read_json_lines,
)
from .services import OBSERVER

GROUPS = ("history", "validators")
STATE_LOSS_FAULTS = ("wipe", "restore", "rollback", "corrupt", "rolling-wipe")


@dataclass(frozen=True)
class CheckOptions:
    groups: tuple[str, ...] = GROUPS
    byzantine: frozenset[int] = frozenset()
    stall_limit_seconds: float = 5.0
    allows_unacknowledged: bool = False
    steady_after_seconds: float | None = None
    has_services: bool = False
    has_bank: bool = False
    has_archive: bool = False


class Observations(NamedTuple):
    genesis: Genesis
    samples: dict[int, list[Sample]]
    faults: list[Fault]
    headers: list[Header]
    withdrawals: Withdrawals


def read_samples(records: Path, byzantine: frozenset[int]) -> dict[int, list[Sample]]:
    samples: dict[int, list[Sample]] = {}
    # Joiners have ids above the founders'.
    sampled = (int(path.stem.removeprefix("samples-")) for path in records.glob("samples-*.jsonl"))
    for index in range(max([Genesis.load(records).validator_count - 1, *sampled]) + 1):
        if index not in byzantine:
            samples[index] = list(read_json_lines(records / f"samples-{index}.jsonl"))
            if not samples[index]:
                raise HarnessError(f"validator {index} has no samples")
    return samples


def check_records(records: Path, options: CheckOptions, report: Report) -> None:
    """Adds to `report`. A missing file raises OSError, so that it cannot pass unnoticed."""
    faults: list[Fault] = list(read_json_lines(records / "faults.jsonl"))
    withdrawals = Withdrawals([fault for fault in faults if "kept_height" in fault])
    samples = {
        index: [s for s in series if not withdrawals.is_withdrawn(s["finalized_height"], s["time"])]
        for index, series in read_samples(records, options.byzantine).items()
    }
    headers = list(read_json_lines(records / "headers.jsonl"))
    observations = Observations(Genesis.load(records), samples, faults, headers, withdrawals)
    if "history" in options.groups:
        check_clients(records, observations, options, report)
    if "validators" in options.groups:
        check_validators(records, observations, options, report)


def check_clients(
    records: Path, observations: Observations, options: CheckOptions, report: Report
) -> None:
    genesis, samples, faults, headers, withdrawals = observations
    block_times = list_block_times(merge_samples(samples), len(headers))
    clock_bounds = bound_network_clocks(block_times, faults)
    check_history(records, clock_bounds, bool(options.byzantine), withdrawals, report)
    check_loads(records, options.allows_unacknowledged, list_jump_ranges(faults, genesis), report)
    paths = records.glob("history-probe*.jsonl")
    probe_results = [result for path in paths for result in read_json_lines(path)]
    check_payments(probe_results, faults, report)
    check_expiry(probe_results, faults, genesis, report)
    if (records / PYTHON_HISTORY).exists():
        check_outcomes(list(read_json_lines(records / PYTHON_HISTORY)), report)
    if options.has_services:
        exchanges = list(read_json_lines(records / "exchanges.jsonl"))
        if options.has_bank:
            exchanges += read_json_lines(records / "exchanges-payer.jsonl")
        exchanges = drop_withdrawn_exchanges(exchanges, withdrawals)
        check_gateway(exchanges, read_json_lines(records / "blocks.jsonl"), report)
    if options.has_bank:
        rows = read_json_lines(records / "ledger-rows.jsonl")
        ledger_samples = read_json_lines(records / "ledger-samples.jsonl")
        blocks = read_json_lines(records / "blocks.jsonl")
        check_ledger(rows, ledger_samples, blocks, withdrawals, report)


def check_validators(
    records: Path, observations: Observations, options: CheckOptions, report: Report
) -> None:
    genesis, samples, faults, headers, _ = observations
    tolerated_count = genesis.max_absent - len(options.byzantine)
    observers = [OBSERVER] if options.has_services else []
    check_agreement(records, headers, [*samples, *observers], report)
    if any(records.glob("audit-*.json")):
        audits = [Report(**json.loads((records / f"audit-{i}.json").read_text())) for i in samples]
        check_audits(audits, len(headers), report)
    check_leaders(samples, report)
    check_blame(records, samples, set(samples), report)
    check_output(records, list(samples), report)
    timeline = merge_samples(samples)
    check_liveness(timeline, headers, faults, tolerated_count, options.stall_limit_seconds, report)
    check_readiness(samples, timeline, report)
    check_signals(samples, faults, genesis, report)
    if not options.has_archive:
        check_retained_blocks(samples, report)
    elif all(series[-1]["first_height"] <= 1 for series in samples.values()):
        report.add_violation("incomplete-record", "no validator has pruned an archived block")
    if options.steady_after_seconds is not None:
        check_growth(samples, options.steady_after_seconds, report)
    report.figures["rejoins"] = [
        measure_rejoin(fault, index, samples, headers)
        for fault in faults
        if fault["name"] in STATE_LOSS_FAULTS
        for index in fault["validators"]
    ]
