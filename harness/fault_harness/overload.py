"""Measures a local network's sustainable rate, offers 20 times that, and checks how it copes."""

import json
import logging
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from threading import Event

from .check import read_samples
from .check_liveness import merge_samples
from .measure import MAX_MEMORY_GROWTH, MIB
from .monitor import monitor_network
from .network import Network
from .processes import Processes, create_network
from .records import HarnessError, Report, Sample
from .run import collect_logs

logger = logging.getLogger(__name__)

OVERLOAD_FACTOR = 20
# The generator is asked for more, because the measured rate must reach the factor.
RATE_MARGIN = 1.25
FIRST_RATE = 250
STEP_SECONDS = 9
# The rate doubles until a smaller fraction of it is acknowledged.
SATURATED_FRACTION = 0.7
# Of the views and blocks per second at the first rate.
MIN_PACE_FRACTION = 0.8
BLOCK_INTERVAL_MS = 1000
# Of the sustainable rate, which a flood must still get acknowledged.
MIN_GOODPUT_FRACTION = 0.7
# During the flood, for the transfers that a validator has accepted.
MAX_LATENCY_P99_MS = 8000
MAX_RECEIPT_GAP_MS = 5000
# After the flood, this fraction of the sustainable rate must be served normally. Its warm-up is
# the time that the recovery may take.
RECOVERY_RATE_FRACTION = 0.5
RECOVERY_SECONDS = 24
MIN_RECOVERED_FRACTION = 0.9
MAX_RECOVERED_P99_MS = 3000
# Of a validator's median memory in the first third of the steady state.
MAX_MEMORY_PEAK = 1.5
# The first third of a flood is its warm-up, which must fill the duplicate window.
MIN_LIFETIME_COUNT = 3
SAMPLE_INTERVAL_SECONDS = 0.5


@dataclass(frozen=True)
class OverloadOptions:
    binary: Path
    validator_count: int
    validator_cores: str
    memo_bytes: int
    transfer_lifetime_ms: int
    duration_seconds: int


@dataclass(frozen=True)
class Flood:
    """The report of `bench flood`, which covers the Unix times from `start` to `end`."""

    offered_rate: float
    acknowledged_rate: float
    busy_rate: float
    latency_p99_ms: int
    max_receipt_gap_ms: int
    start: float
    end: float


def run_overload(records: Path, options: OverloadOptions) -> Report:
    """Fills `records` for the other checks, and returns the violations of the overload rules."""
    if 1000 * options.duration_seconds < MIN_LIFETIME_COUNT * options.transfer_lifetime_ms:
        raise HarnessError(
            f"--duration {options.duration_seconds} is under {MIN_LIFETIME_COUNT} times "
            f"--transfer-lifetime-ms {options.transfer_lifetime_ms}"
        )
    (records / "faults.jsonl").touch()
    prefix, stop = ["taskset", "--cpu-list", options.validator_cores], Event()
    init_flags = (
        *("--transfer-lifetime-ms", str(options.transfer_lifetime_ms)),
        *("--block-interval-ms", str(BLOCK_INTERVAL_MS)),
    )
    with (
        create_network(options.binary, records, options.validator_count, *init_flags) as network,
        Processes(network, records, prefix) as processes,
        ThreadPoolExecutor(1) as pool,
    ):
        processes.start_validators(network.list_validators())
        network.wait_until_recovered(network.list_validators())
        monitor = pool.submit(
            monitor_network, network, records, frozenset(), SAMPLE_INTERVAL_SECONDS, stop
        )
        try:
            steps = measure_steps(network, records, options.memo_bytes)
            sustainable_rate = max(step.acknowledged_rate for step in steps)
            flood, recovery = (
                run_flood(network, records, factor * sustainable_rate, options.memo_bytes, seconds)
                for factor, seconds in (
                    (RATE_MARGIN * OVERLOAD_FACTOR, options.duration_seconds),
                    (RECOVERY_RATE_FRACTION, RECOVERY_SECONDS),
                )
            )
        finally:
            stop.set()
        monitor.result()
        collect_logs(network, records, frozenset())
        processes.check_running()
    report, samples = Report(), read_samples(records, frozenset())
    check_rates(samples, steps, flood, report)
    check_service(steps, flood, recovery, report)
    check_memory(samples, flood, report)
    return report


def measure_steps(network: Network, records: Path, memo_bytes: int) -> list[Flood]:
    steps: list[Flood] = []
    while True:
        rate = FIRST_RATE << len(steps)
        steps.append(run_flood(network, records, rate, memo_bytes, STEP_SECONDS))
        if steps[-1].acknowledged_rate < SATURATED_FRACTION * rate:
            return steps


def run_flood(network: Network, records: Path, rate: float, memo_bytes: int, seconds: int) -> Flood:
    """The first third is the warm-up."""
    rate, warmup_seconds, start = max(1, round(rate)), seconds // 3, time.time()
    command = [
        *(str(network.binary), "bench", "flood", "--directory", str(network.directory), "--json"),
        *("--rate", str(rate), "--memo-bytes", str(memo_bytes)),
        *("--duration", str(seconds), "--warmup", str(warmup_seconds)),
        *("--history", str(records / f"history-flood-{rate}-{seconds}.jsonl")),
    ]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    flood = Flood(**json.loads(output), start=start + warmup_seconds, end=start + seconds)
    logger.info("%d/s offered, %d/s acknowledged", flood.offered_rate, flood.acknowledged_rate)
    return flood


def select_samples(series: list[Sample], flood: Flood) -> list[Sample]:
    return [sample for sample in series if flood.start <= sample["time"] <= flood.end]


def measure_pace(timeline: list[Sample], flood: Flood) -> dict[str, float]:
    """Returns the views and the durable blocks per second."""
    before = [sample for sample in timeline if sample["time"] <= flood.start]
    until_end = before + select_samples(timeline, flood)
    counts = {
        "views": max(s["view"] for s in until_end) - max(s["view"] for s in before),
        "blocks": max(s["durable_height"] for s in until_end)
        - max(s["durable_height"] for s in before),
    }
    return {name: round(count / (flood.end - flood.start), 2) for name, count in counts.items()}


def check_rates(
    samples: dict[int, list[Sample]], steps: list[Flood], flood: Flood, report: Report
) -> None:
    sustainable_rate = max(step.acknowledged_rate for step in steps)
    if not flood.offered_rate >= OVERLOAD_FACTOR * sustainable_rate > 0:
        detail = f"{flood.offered_rate:.0f}/s offered, {sustainable_rate:.0f}/s sustainable"
        report.add_violation("underload", detail)
    if flood.acknowledged_rate == 0 or flood.busy_rate == 0:
        report.add_violation("overload-answers", f"expected receipts and busy: {flood}")
    timeline = merge_samples(samples)
    light_pace, pace = measure_pace(timeline, steps[0]), measure_pace(timeline, flood)
    # One block more or less in the short first step must not decide.
    tolerance = 1 / (steps[0].end - steps[0].start)
    # A light load makes one block per interval. A faster first step was not light: on a slow
    # machine, its late blocks start the short interval, which an overloaded validator leaves.
    expected = {name: min(light_pace[name] - tolerance, 1000 / BLOCK_INTERVAL_MS) for name in pace}
    if any(pace[name] < MIN_PACE_FRACTION * expected[name] for name in pace):
        report.add_violation("overload-pace", f"{pace} per second, and {light_pace} at light load")
    report.figures["overload"] = {
        "sustainable_rate": round(sustainable_rate),
        "offered_rate": round(flood.offered_rate),
        "acknowledged_rate": round(flood.acknowledged_rate),
        "light_pace": light_pace,
        "pace": pace,
    }


def check_service(steps: list[Flood], flood: Flood, recovery: Flood, report: Report) -> None:
    """Checks what clients get during `flood`, and from the lighter load that follows it."""
    sustainable_rate = max(step.acknowledged_rate for step in steps)
    min_recovered_rate = MIN_RECOVERED_FRACTION * RECOVERY_RATE_FRACTION * sustainable_rate
    rules = (
        ("goodput", flood, flood.acknowledged_rate >= MIN_GOODPUT_FRACTION * sustainable_rate),
        ("latency", flood, flood.latency_p99_ms <= MAX_LATENCY_P99_MS),
        ("stall", flood, flood.max_receipt_gap_ms <= MAX_RECEIPT_GAP_MS),
        ("recovery", recovery, recovery.acknowledged_rate >= min_recovered_rate),
        ("recovery", recovery, recovery.latency_p99_ms <= MAX_RECOVERED_P99_MS),
    )
    for name, measured, is_met in rules:
        if not is_met:
            detail = f"{measured}, with {sustainable_rate:.0f}/s sustainable"
            report.add_violation(f"overload-{name}", detail)
    report.figures["overload_service"] = {
        "latency_p99_ms": flood.latency_p99_ms,
        "max_receipt_gap_ms": flood.max_receipt_gap_ms,
        "recovered_rate": round(recovery.acknowledged_rate),
        "recovered_p99_ms": recovery.latency_p99_ms,
    }


def check_memory(samples: dict[int, list[Sample]], flood: Flood, report: Report) -> None:
    """Checks the growth of the validators' mean memory, and the peak of each."""
    firsts, lasts, peaks = [], [], []
    for index, series in samples.items():
        values = [sample["resident_bytes"] / MIB for sample in select_samples(series, flood)]
        third = len(values) // 3
        if third == 0:
            report.add_violation("incomplete-record", f"validator {index} has no steady state")
            return
        firsts.append(median(values[:third]))
        lasts.append(median(values[-third:]))
        peaks.append(max(values))
        if peaks[-1] > MAX_MEMORY_PEAK * firsts[-1]:
            detail = f"validator {index}: from {firsts[-1]:.0f} to {peaks[-1]:.0f} MiB"
            report.add_violation("memory-peak", detail)
    figures = {"first": round(mean(firsts)), "last": round(mean(lasts)), "peak": round(max(peaks))}
    if mean(lasts) > MAX_MEMORY_GROWTH * mean(firsts):
        report.add_violation("memory-growth", f"{figures} MiB")
    report.figures["resident_mib"] = figures
