"""Charts the p99 latency against the sync time of one validator that every quorum needs.

f validators withhold their votes. One series runs as processes on this machine, and one in the
simulator. Prints a table, and draws it if `--chart` is given, which needs matplotlib.
"""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from .processes import Processes, create_network
from .shims import get_sync_delay_link, install_disk_shim

WARMUP_SECONDS = 5
PROCESS_RATE = 1000
SIMULATED_RATE = 100


def list_hostile(validator_count: int) -> range:
    """Returns the last f validators. The slow one precedes them."""
    return range(validator_count - (validator_count - 1) // 3, validator_count)


def measure_processes(options: argparse.Namespace, sync_ms: int) -> float:
    hostile = list_hostile(options.processes)
    with (
        tempfile.TemporaryDirectory() as records,
        create_network(options.binary, Path(records), options.processes) as network,
        Processes(network, Path(records), (), frozenset(hostile), options.behavior) as processes,
        install_disk_shim(processes),
    ):
        processes.start_validators(network.list_validators())
        command = [options.binary, "bench", "load", "--directory", network.directory, "--json"]
        command += ["--rate", str(PROCESS_RATE), "--log-level", "error", "--duration"]
        subprocess.check_output([*command, str(WARMUP_SECONDS)])
        get_sync_delay_link(processes, hostile.start - 1).symlink_to(str(sync_ms))
        report = json.loads(subprocess.check_output([*command, str(options.duration)]))
    return float(report["latency_ms"]["p99"])


def measure_simulation(options: argparse.Namespace, sync_ms: int) -> float:
    hostile = list_hostile(options.simulated)
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as scenario:
        scenario.write(f"""
            validators = {options.simulated}
            views = 1
            duration_seconds = {WARMUP_SECONDS + options.duration}
            byzantine = {list(hostile)}
            behavior = "{options.behavior}"
            load.rate = {SIMULATED_RATE}
            load.warmup_ms = {WARMUP_SECONDS * 1000}
            [[faults]]
            kind = "slow-disk"
            sync_ms = {max(sync_ms, 1)}
            validators = [{hostile.start - 1}]
            at_ms = {WARMUP_SECONDS * 1000}
            duration_ms = {options.duration * 1000}
        """)
        scenario.flush()
        command = [options.binary, "sim", "run", "--scenario", scenario.name, "--json"]
        report = json.loads(subprocess.check_output([*command, "--seed", str(options.seed)]))
    return float(report["latency_ms"]["p99"])


def draw_chart(path: Path, sync_times_ms: list[int], series: dict[str, list[float]]) -> None:
    from matplotlib.figure import Figure  # type: ignore[import-not-found, unused-ignore]

    figure = Figure(figsize=(6, 3.5), layout="constrained")
    axes = figure.subplots()
    for label, latencies_ms in series.items():
        axes.plot(sync_times_ms, latencies_ms, marker="o", label=label)
    axes.set(xlabel="Sync time of one needed validator (ms)", ylabel="p99 latency (ms)", ylim=0)
    axes.grid(alpha=0.3)
    axes.legend()
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--processes", type=int, default=7, help="validators, or 0 for no series")
    parser.add_argument("--simulated", type=int, default=150, help="validators, or 0 for no series")
    parser.add_argument("--behavior", default="withhold-votes")
    parser.add_argument("--duration", type=int, default=40, help="seconds for each point")
    parser.add_argument(
        "--sync-ms", type=int, nargs="+", default=[0, 50, 100, 200, 300, 500, 700, 1000]
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4, help="concurrent simulations")
    parser.add_argument("--chart", type=Path, help="the image to write")
    options = parser.parse_args()

    def measure_series(
        measure: Callable[[argparse.Namespace, int], float], job_count: int
    ) -> list[float]:
        with ThreadPoolExecutor(job_count) as executor:
            return list(executor.map(partial(measure, options), options.sync_ms))

    series = {}
    if options.processes:
        series[f"{options.processes} processes"] = measure_series(measure_processes, 1)
    if options.simulated:
        series[f"{options.simulated} simulated"] = measure_series(measure_simulation, options.jobs)
    print("| Sync time", *options.sync_ms, sep=" | ", end=" |\n")
    print("|---" * (len(options.sync_ms) + 1) + "|")
    for label, latencies_ms in series.items():
        print(f"| {label}", *(f"{value:,.0f}" for value in latencies_ms), sep=" | ", end=" |\n")
    if options.chart:
        draw_chart(options.chart, options.sync_ms, series)


if __name__ == "__main__":
    main()
