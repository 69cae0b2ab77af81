"""Checks that blocks keep coming while a quorum is available, and that readiness is truthful."""

import math
from bisect import bisect_right
from collections.abc import Iterator
from itertools import accumulate, pairwise, product

from .records import Fault, Header, Report, Sample

MAX_VIEWS_PER_BLOCK = 5
VIEWS_PER_EPOCH = 1 << 36
# A ready validator has seen a block within 5 s. The rest covers the two requests of a sample.
MAX_READY_LAG_SECONDS = 10


def merge_samples(samples: dict[int, list[Sample]]) -> list[Sample]:
    return sorted((s for series in samples.values() for s in series), key=lambda s: s["time"])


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


def list_progress(timeline: list[Sample], start: float, end: float) -> list[Sample]:
    """Returns the first sample of each durable height that nobody had finalized by `start`."""
    earlier = (sample["finalized_height"] for sample in timeline if sample["time"] <= start)
    height = max(earlier, default=0)
    progress = []
    for sample in timeline:
        if start < sample["time"] <= end and sample["durable_height"] > height:
            height = sample["durable_height"]
            progress.append(sample)
    return progress


def check_view_gaps(headers: list[Header], progress: list[Sample], report: Report) -> int:
    """Checks the blocks that follow the first one in `progress`. Returns the largest view gap."""
    if not progress:
        return 0
    largest_gap = 0
    first_height, last_height = progress[0]["finalized_height"], progress[-1]["durable_height"]
    for earlier, later in pairwise(headers[first_height - 1 : last_height]):
        # A handover's header has the next epoch's base view, and hides the view that finalized it.
        if later["view"] % VIEWS_PER_EPOCH == 0:
            continue
        gap = later["view"] - earlier["view"]
        largest_gap = max(largest_gap, gap)
        if gap > MAX_VIEWS_PER_BLOCK:
            report.add_violation("five-views", f"height {later['height']} took {gap} views")
    return largest_gap


def check_liveness(
    timeline: list[Sample],
    headers: list[Header],
    faults: list[Fault],
    tolerated_count: int,
    limit_seconds: float,
    report: Report,
) -> None:
    """Reports each block that takes over `limit_seconds` or five views with a quorum available."""
    first_time = next((s["time"] for s in timeline if s["is_ready"]), math.inf)
    if first_time == math.inf or any(
        not first_time <= fault["start"] <= fault["end"] <= timeline[-1]["time"] for fault in faults
    ):
        report.add_violation("incomplete-record", "the samples do not cover every fault")
        return
    names = {fault["end"]: fault["name"] for fault in faults}
    resumptions, longest_gap, largest_view_gap = [], 0.0, 0
    for start, end in list_quorum_periods(
        faults, tolerated_count, first_time, timeline[-1]["time"]
    ):
        progress = list_progress(timeline, start, end)
        largest_view_gap = max(largest_view_gap, check_view_gaps(headers, progress, report))
        times = [start, *(sample["time"] for sample in progress), end]
        if start in names:
            resumptions.append({"fault": names[start], "seconds": round(times[1] - start, 2)})
        for earlier, later in pairwise(times):
            longest_gap = max(longest_gap, later - earlier)
            if later - earlier > limit_seconds:
                detail = f"no block for {later - earlier:.1f} s from Unix time {earlier:.1f}"
                report.add_violation("stall", detail)
    report.figures.update(
        resumptions=resumptions,
        longest_gap_seconds=round(longest_gap, 2),
        largest_view_gap=largest_view_gap,
    )


def check_readiness(
    samples: dict[int, list[Sample]], timeline: list[Sample], report: Report
) -> None:
    """Reports each validator that says it is ready or whole while it is far behind."""
    times = [sample["time"] for sample in timeline]
    heights = list(accumulate((sample["durable_height"] for sample in timeline), max, initial=0))
    for (index, series), signal in product(samples.items(), ("ready", "whole")):
        for sample in series:
            expected = heights[bisect_right(times, sample["time"] - MAX_READY_LAG_SECONDS)]
            if sample.get(f"is_{signal}") and sample["durable_height"] < expected:
                detail = f"validator {index} is {signal} below height {expected}: {sample}"
                report.add_violation(f"false-{signal}", detail)
                break
