"""Recovery times and resource use, computed from the samples."""

from collections.abc import Callable
from statistics import median

from .records import Fault, Header, Report, Sample

MIB = 1 << 20
LIVE_RATE_BLOCK_COUNT = 20
# The allowed growth from the first third of the steady state to its last third.
MAX_MEMORY_GROWTH = 1.10
MAX_DESCRIPTOR_GROWTH = 4


def measure_rejoin(
    fault: Fault, index: int, samples: dict[int, list[Sample]], headers: list[Header]
) -> dict[str, object]:
    """Returns the seconds from the end of `fault` to each recovery stage of validator `index`."""
    target_height = max(
        sample["durable_height"]
        for series in samples.values()
        for sample in series
        if sample["time"] <= fault["end"]
    )

    def is_caught_up(sample: Sample) -> bool:
        return sample["is_ready"] and sample["durable_height"] >= target_height

    def find_first(condition: Callable[[Sample], bool]) -> Sample | None:
        return next((s for s in samples[index] if s["time"] > fault["end"] and condition(s)), None)

    stages = {
        "voting": find_first(lambda sample: sample["is_voting"]),
        "caught_up": find_first(is_caught_up),
        "whole": find_first(lambda s: is_caught_up(s) and s["missing_block_count"] == 0),
    }
    figures: dict[str, object] = {"fault": fault["name"], "validator": index}
    for name, sample in stages.items():
        figures[f"{name}_seconds"] = round(sample["time"] - fault["end"], 2) if sample else None
    if (whole := stages["whole"]) and fault["name"] == "wipe":
        fetched = headers[: whole["durable_height"]]
        transfer_count = sum(header["transfer_count"] for header in fetched)
        figures["fetched_transfer_count"] = transfer_count
        figures["window_key_count"] = whole["window_key_count"]
        figures["catch_up_rate"] = round(transfer_count / (whole["time"] - fault["end"]))
        figures["live_rate"] = round(compute_rate(fetched[-LIVE_RATE_BLOCK_COUNT:]))
    return figures


def compute_rate(headers: list[Header]) -> float:
    """Returns the transfers per second of block time."""
    span_ms = headers[-1]["timestamp_ms"] - headers[0]["timestamp_ms"]
    return 1000 * sum(header["transfer_count"] for header in headers[1:]) / max(span_ms, 1)


def check_growth(samples: dict[int, list[Sample]], steady_after: float, report: Report) -> None:
    """Compares median memory and descriptors, ignoring the first `steady_after` seconds."""
    growth = {}
    for index, series in samples.items():
        steady = [s for s in series if s["time"] >= series[0]["time"] + steady_after]
        third = len(steady) // 3
        if third == 0:
            report.add_violation("incomplete-record", f"validator {index} has no steady state")
            continue
        parts = (steady[:third], steady[-third:])
        memory = [round(median(s["resident_bytes"] for s in part) / MIB, 1) for part in parts]
        descriptors = [median(s["descriptor_count"] for s in part) for part in parts]
        growth[index] = {"resident_mib": memory, "descriptors": descriptors}
        if memory[1] > memory[0] * MAX_MEMORY_GROWTH:
            report.add_violation("memory-growth", f"validator {index}: {memory} MiB")
        if descriptors[1] > descriptors[0] + MAX_DESCRIPTOR_GROWTH:
            report.add_violation("descriptor-growth", f"validator {index}: {descriptors}")
    report.figures["growth"] = growth


def format_timeline(samples: dict[int, list[Sample]], window_seconds: float) -> str:
    """Returns one row per window: the network's pace and the largest validator's resources."""
    start = min(series[0]["time"] for series in samples.values())
    windows: dict[int, list[Sample]] = {}
    for series in samples.values():
        for sample in series:
            windows.setdefault(int((sample["time"] - start) // window_seconds), []).append(sample)
    rows = [f"start: Unix time {start:.1f}", "second  views  blocks  resident_mib  descriptors"]
    last_view, last_height = windows[0][0]["view"], windows[0][0]["durable_height"]
    for number, window in sorted(windows.items()):
        view = max(last_view, *(sample["view"] for sample in window))
        height = max(last_height, *(sample["durable_height"] for sample in window))
        resident_mib = max(sample["resident_bytes"] for sample in window) // MIB
        descriptor_count = max(sample["descriptor_count"] for sample in window)
        rows.append(
            f"{number * window_seconds:6.0f}  {view - last_view:5}  {height - last_height:6}"
            f"  {resident_mib:12}  {descriptor_count:11}"
        )
        last_view, last_height = view, height
    return "\n".join(rows)
