"""Merges all hosts' results of one run."""

import json
import statistics
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from .checks import count_statuses, find_problems
from .commands import run_command
from .generator import SLOWEST_COUNT
from .histogram import Histogram, compute_quantile_ms
from .plan import Run
from .results import Result
from .schedule import Roles

QUANTILES = {"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1.0}


@dataclass(frozen=True)
class Figure:
    """One figure over the steady validators."""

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
    # At honest banks, after the warm-up. None means that no transfer was acknowledged.
    latency_ms: dict[str, int | None]
    worst_bank: int | None
    worst_bank_p99_ms: int | None
    p99_ms_by_second: list[int | None]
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
    return Summary(
        number=first["number"],
        load_start_time=first["load_start_time"],
        run=run,
        roles=roles,
        problems=find_problems(results),
        status_counts=dict(count_statuses(results)),
        latency_ms={
            name: compute_quantile_ms(latencies, value) for name, value in QUANTILES.items()
        },
        worst_bank=worst_bank,
        worst_bank_p99_ms=None if worst_bank is None else banks[worst_bank],
        p99_ms_by_second=[seconds.get(second) for second in range(run.load_seconds)],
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


def merge_figures(results: list[Result]) -> dict[str, Figure]:
    tables = {result["index"]: result["figures"] for result in results if "figures" in result}
    figures = {}
    for name in sorted({name for table in tables.values() for name in table}):
        values = [(table.get(name, 0.0), index) for index, table in tables.items()]
        figures[name] = Figure(statistics.median(value for value, _ in values), *max(values))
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
