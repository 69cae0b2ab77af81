"""Bounds each block's network clock by the recorded faults, without trusting a validator for it."""

from bisect import bisect_right

from .records import RESUMPTION_LIMIT_SECONDS, Fault, Sample

# The network clock is set back after 32 proposals that are this far behind it.
CONTRADICTION_SECONDS = 30
# Those 32 proposals, and up to 4 that were in flight at the correction.
CORRECTION_BLOCK_COUNT = 36


def list_block_times(timeline: list[Sample], block_count: int) -> list[float]:
    """Returns for each block, from height 1, a true time at which it was already finalized."""
    times: list[float] = []
    for sample in timeline:
        times += [sample["time"]] * (sample["finalized_height"] - len(times))
    return times + [timeline[-1]["time"] + RESUMPTION_LIMIT_SECONDS] * (block_count - len(times))


def bound_network_clocks(block_times: list[float], faults: list[Fault]) -> dict[int, int]:
    """Returns the highest possible network clock, in ms, for each height at which there can be lag.

    At every other height, the network clock is at most the block's timestamp.
    """
    bounds: dict[int, int] = {}
    for fault in faults:
        start, end = fault["start"], fault["end"]
        offset = fault.get("clock_offset_seconds", 0)
        if not offset:
            continue
        correction_index = bisect_right(block_times, end) + CORRECTION_BLOCK_COUNT
        for index in range(bisect_right(block_times, start), len(block_times)):
            clock = block_times[index]
            is_corrected = (
                index >= correction_index
                and block_times[correction_index] + CONTRADICTION_SECONDS < start + offset
            )
            if not is_corrected:
                clock = max(clock, min(clock, end) + offset)
            bounds[index + 1] = max(bounds.get(index + 1, 0), round(clock * 1000))
    return bounds
