"""Merges all hosts' results of one run."""

import json
import statistics
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from .checks import count_statuses, count_surplus_transfers, find_problems
from .commands import run_command
from .generator import SLOWEST_COUNT
from .histogram import Histogram, compute_quantile_ms, create_histogram
from .plan import Run
from .results import Result
from .schedule import Roles
from .stages import STAGE_NAMES

QUANTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1.0}


@dataclass(frozen=True)
class Figure:
    """One figure over the steady validators."""

    lowest: float
    median: float
    highest: float
    highest_validator: int


@dataclass(frozen=True)
class Summary:
    number: int
    load_start_time: int
    run: Run
    roles: Roles
    problems: list[str]
    status_counts: dict[str, int]
    # Transfers in the log without a receipt. Their blocks were compared only by count.
    surplus_count: int
    # At honest banks, after the warm-up. None means that no transfer was acknowledged.
    latency_ms: dict[str, int | None]
    worst_bank: int | None
    worst_bank_p99_ms: int | None
    p99_ms_by_second: list[int | None]
    receipts_by_second: list[int]
    refusal_p99_ms: int | None
    # The p50 and p99 of each stage, over the transfers of the steady validators' lanes.
    stages_ms: dict[str, list[int | None]]
    # Between the two hosts whose clocks were furthest apart.
    clock_spread_ms: float | None
    measured_clock_count: int
    # As the validators observed it, in seconds. It is empty for a run without a partition.
    partition: dict[str, float]
    client: dict[str, int]
    # The highest value of any generator.
    generator: dict[str, float]
    figures: dict[str, Figure]
    catch_up_seconds: dict[int, float]
    warning_counts: dict[str, int]
    slowest: str


def summarize_run(results: list[Result], binary: Path) -> Summary:
    first = results[0]
    run, roles = Run(**first["run"]), Roles(**first["roles"])
    loads = [result["load"] for result in results if "load" in result]
    steady = [
        result
        for result in results
        if result["role"] == "validator" and result["index"] in roles.steady
    ]
    latencies = [load["honest_latency"] for load in loads]
    banks = merge_p99s(load["bank_latencies"] for load in loads)
    worst_bank = max(banks.keys() - set(roles.faulty), key=banks.__getitem__, default=None)
    seconds = merge_p99s(load["second_latencies"] for load in loads)
    receipt_counts = add_counts(load["receipt_counts"] for load in loads)
    offsets = [result["clock_offset_ms"] for result in results if "clock_offset_ms" in result]
    return Summary(
        number=first["number"],
        load_start_time=first["load_start_time"],
        run=run,
        roles=roles,
        problems=find_problems(results),
        status_counts=dict(count_statuses(results)),
        surplus_count=sum(count_surplus_transfers(results).values()),
        latency_ms={
            name: compute_quantile_ms(latencies, value) for name, value in QUANTILES.items()
        },
        worst_bank=worst_bank,
        worst_bank_p99_ms=None if worst_bank is None else banks[worst_bank],
        p99_ms_by_second=[seconds.get(second) for second in range(run.load_seconds)],
        receipts_by_second=[
            receipt_counts.get(str(second), 0)
            for second in range(run.load_seconds + run.drain_seconds)
        ],
        refusal_p99_ms=compute_quantile_ms([load["refusal_latency"] for load in loads], 0.99),
        stages_ms={name: merge_stage(steady, name) for name in STAGE_NAMES},
        clock_spread_ms=max(offsets) - min(offsets) if offsets else None,
        measured_clock_count=len(offsets),
        partition=measure_partition(results),
        client=add_counts(load["client"] for load in loads),
        generator={
            "cpu_fraction": max((load["cpu_fraction"] for load in loads), default=0),
            "send_lag_p99_ms": max((load["send_lag_p99_ms"] or 0 for load in loads), default=0),
            "client_lag_p99_ms": max((load["client_lag_p99_ms"] or 0 for load in loads), default=0),
        },
        figures=merge_figures(steady),
        catch_up_seconds={
            result["index"]: result["catch_up_seconds"]
            for result in results
            if "catch_up_seconds" in result
        },
        warning_counts=add_counts(result.get("warning_counts", {}) for result in steady),
        slowest=explain_slowest(results, binary),
    )


def add_counts(tables: Iterable[dict[str, int]]) -> dict[str, int]:
    total: Counter[str] = Counter()
    for table in tables:
        total.update(table)
    return dict(total)


def merge_p99s(tables: Iterable[dict[str, Histogram]]) -> dict[int, int]:
    histograms = defaultdict(list)
    for table in tables:
        for key, histogram in table.items():
            histograms[int(key)].append(histogram)
    return {
        key: p99 for key, parts in histograms.items() if (p99 := compute_quantile_ms(parts, 0.99))
    }


def merge_stage(results: list[Result], name: str) -> list[int | None]:
    pairs = (pair for result in results for pair in result.get("stages", {}).get(name, []))
    histogram = create_histogram(pairs)
    # Stage times are whole milliseconds, which the histogram rounds up to the next one.
    times = (compute_quantile_ms([histogram], quantile) for quantile in (0.5, 0.99))
    return [None if time_ms is None else time_ms - 1 for time_ms in times]


def measure_partition(results: list[Result]) -> dict[str, float]:
    """The recovery also waits for the transfers of the second in which the partition healed."""
    if not (outages := [result["outage_times"] for result in results if "outage_times" in result]):
        return {}
    origin = results[0]["load_start_time"]
    starts, ends = ([outage[side] - origin for outage in outages] for side in (0, 1))
    start, end = statistics.median(starts), statistics.median(ends)
    receipt_times = [
        time_ms / 1000
        for result in results
        if "load" in result
        for second, time_ms in result["load"]["last_receipts_ms"].items()
        if int(second) < end
    ]
    return {
        "start": start,
        "duration": end - start,
        "healing_spread": max(ends) - min(ends),
        "recovery": max(receipt_times, default=end) - end,
    }


def merge_figures(results: list[Result]) -> dict[str, Figure]:
    tables = {result["index"]: result["figures"] for result in results if "figures" in result}
    figures = {}
    for name in sorted({name for table in tables.values() for name in table}):
        values = [(table.get(name, 0.0), index) for index, table in tables.items()]
        figures[name] = Figure(
            min(values)[0], statistics.median(value for value, _ in values), *max(values)
        )
    return figures


def explain_slowest(results: list[Result], binary: Path) -> str:
    """Returns the output of `morrow bench explain` for the run's slowest transfers."""
    transfers = [
        transfer for result in results if "load" in result for transfer in result["load"]["slowest"]
    ]
    transfers.sort(key=lambda transfer: -transfer["latency_ms"])
    with tempfile.TemporaryDirectory() as directory:
        report = Path(directory, "report.json")
        report.write_text(json.dumps({"slowest": transfers[:SLOWEST_COUNT]}))
        paths = []
        for result in results:
            if "timeline" in result:
                paths.append(Path(directory, f"{result['index']}.jsonl"))
                paths[-1].write_text(
                    "".join(json.dumps(record) + "\n" for record in result["timeline"])
                )
        return run_command([binary, "bench", "explain", "--report", report, *paths]).stdout.strip()
