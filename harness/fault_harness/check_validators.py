"""Checks that the honest validators agree, blame no honest peer and keep producing blocks."""

import math
from collections.abc import Iterator
from itertools import pairwise, zip_longest
from pathlib import Path

from .records import Fault, Report, Sample, read_json_lines


def check_agreement(records: Path, honest: list[int], report: Report) -> None:
    expected = (records / f"log-{honest[0]}.sha256").read_text().split()
    for index in honest[1:]:
        actual = (records / f"log-{index}.sha256").read_text().split()
        for height, (left, right) in enumerate(zip_longest(expected, actual), start=1):
            if left != right:
                detail = f"validators {honest[0]} and {index} differ at height {height}"
                report.add_violation("divergence", detail)
                break
    report.figures["compared_logs"] = {"count": len(honest), "height": len(expected)}


def check_blame(records: Path, samples: dict[int, list[Sample]], report: Report) -> None:
    """Reports each honest validator that a status or a stored proof names as an offender.

    Conflicting votes show here too: a peer that receives both records an offense.
    """
    blamed: set[int] = set()
    for index, series in samples.items():
        offenders = {offender for sample in series for offender in sample["offenders"]}
        evidence = read_json_lines(records / f"evidence-{index}.jsonl")
        offenders.update(proof["validator"] for proof in evidence)
        for offender in sorted(offenders & samples.keys()):
            report.add_violation("honest-blamed", f"validator {index} blames {offender}")
        blamed |= offenders
    report.figures["offenders"] = sorted(blamed)


def check_output(records: Path, honest: list[int], report: Report) -> None:
    for index in honest:
        if "panicked at" in (records / f"validator-{index}.log").read_text(errors="replace"):
            report.add_violation("panic", f"see validator-{index}.log")


def list_quorum_periods(
    faults: list[Fault], tolerated_count: int, start: float, end: float
) -> Iterator[tuple[float, float]]:
    """Yields the maximal periods with at most `tolerated_count` unavailable validators."""
    edges = {time for fault in faults for time in (fault["start"], fault["end"])}
    period_start: float | None = None
    for time in sorted({start} | {edge for edge in edges if start < edge < end}):
        unavailable = {
            index
            for fault in faults
            if fault["start"] <= time < fault["end"]
            for index in fault["validators"]
        }
        if len(unavailable) <= tolerated_count:
            period_start = time if period_start is None else period_start
        elif period_start is not None:
            yield period_start, time
            period_start = None
    if period_start is not None:
        yield period_start, end


def list_progress_times(timeline: list[Sample], start: float, end: float) -> list[float]:
    """Returns when a block became durable that no validator had finalized by `start`."""
    earlier = (sample["finalized_height"] for sample in timeline if sample["time"] <= start)
    height = max(earlier, default=0)
    times = []
    for sample in timeline:
        if start < sample["time"] <= end and sample["durable_height"] > height:
            height = sample["durable_height"]
            times.append(sample["time"])
    return times


def check_liveness(
    samples: dict[int, list[Sample]],
    faults: list[Fault],
    tolerated_count: int,
    limit_seconds: float,
    report: Report,
) -> None:
    """Reports any `limit_seconds` with a quorum available and no new durable block."""
    timeline = sorted(
        (sample for series in samples.values() for sample in series), key=lambda s: s["time"]
    )
    first_time = next((s["time"] for s in timeline if s["is_ready"]), math.inf)
    if first_time == math.inf or any(
        not first_time <= fault["start"] <= fault["end"] <= timeline[-1]["time"] for fault in faults
    ):
        report.add_violation("incomplete-record", "the samples do not cover every fault")
        return
    names = {fault["end"]: fault["name"] for fault in faults}
    resumptions, longest_gap = [], 0.0
    for start, end in list_quorum_periods(
        faults, tolerated_count, first_time, timeline[-1]["time"]
    ):
        times = [start, *list_progress_times(timeline, start, end), end]
        if start in names:
            resumptions.append({"fault": names[start], "seconds": round(times[1] - start, 2)})
        for earlier, later in pairwise(times):
            longest_gap = max(longest_gap, later - earlier)
            if later - earlier > limit_seconds:
                detail = f"no block for {later - earlier:.1f} s from Unix time {earlier:.1f}"
                report.add_violation("stall", detail)
    report.figures.update(resumptions=resumptions, longest_gap_seconds=round(longest_gap, 2))
