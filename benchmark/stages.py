"""Splits the time that each of a validator's own batches took into consecutive stages."""

import bisect
from collections import Counter, defaultdict

from .timeline import Record

QUEUE, TOTAL = "Queue", "Batch to durable"
# Each ends with the timeline step that is its key.
STAGES = {
    "available": "Dispersal",
    "proposed": "Until proposed",
    "notarized": "Notarize",
    "finalized": "Finalize",
    "sequenced": "Sequencing",
    "durable": "Stored votes",
}
STAGE_NAMES = [QUEUE, *STAGES.values(), TOTAL]


def measure_stages(records: list[Record], start_ms: int) -> dict[str, list[tuple[int, int]]]:
    """Returns (microseconds, transfer count) pairs by stage, for batches from `start_ms` on.

    The queue time is that of a batch's oldest transfer.
    """
    times: defaultdict[tuple[str, int], list[int]] = defaultdict(list)
    for record in records:
        key = record["batch"] if "batch" in record else record["view"]
        times[record["step"], key].append(record["unix_ms"])
    creations = {record["batch"]: record for record in records if record["step"] == "created"}
    views = {record["height"]: record["view"] for record in records if record["step"] == "durable"}
    counts: dict[str, Counter[int]] = {name: Counter() for name in STAGE_NAMES}
    for record in records:
        creation = creations.get(record["batch"]) if record["step"] == "ordered" else None
        if not creation or creation["unix_ms"] < start_ms or record["height"] not in views:
            continue
        # Working backward, a step that is missing or late ends together with the next one.
        end_times = [record["unix_ms"]]
        for step in reversed(STAGES):
            key = record["batch"] if step == "available" else views[record["height"]]
            position = bisect.bisect(times[step, key], end_times[0])
            end_time = times[step, key][position - 1] if position else end_times[0]
            end_times.insert(0, max(end_time, creation["unix_ms"]))
        start_times = [creation["unix_ms"], *end_times]
        durations = [end_times[index] - start_times[index] for index in range(len(STAGES))]
        for name, milliseconds in zip(
            STAGE_NAMES, [creation["queue_ms"], *durations, sum(durations)], strict=True
        ):
            # Two significant digits keep the result small.
            counts[name][1000 * int(float(f"{milliseconds:.2g}"))] += record["count"]
    return {name: sorted(pairs.items()) for name, pairs in counts.items()}
