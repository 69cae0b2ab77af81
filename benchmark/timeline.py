"""Reduces a validator's timeline to the records that explain its slowest batches."""

import bisect
import json
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

Record = dict[str, Any]
# `morrow bench explain` does not need these where the view has a `ready` or `proposed` record.
OMITTED_STEPS = {"voted", "timeout-started"}


def read_timeline(path: Path) -> list[Record]:
    """Returns the header and the records, without a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def select_records(
    timeline: list[Record], start_ms: int, is_small_enough: Callable[[list[Record]], bool]
) -> list[Record]:
    """Returns the header, and the records of as many of the slowest blocks as fit: at least one."""
    header, *records = timeline
    records = [record for record in records if record["step"] not in OMITTED_STEPS]
    groups = group_records(records, start_ms)

    def get_excerpt(group_count: int) -> list[Record]:
        indexes = {index for group in groups[:group_count] for index in group}
        return [header, *(records[index] for index in sorted(indexes))]

    # Growing geometrically keeps the work proportional to the excerpt, not to the timeline.
    group_count = 1
    while group_count < len(groups):
        next_count = group_count + 1 + group_count // 4
        if not is_small_enough(get_excerpt(next_count)):
            break
        group_count = next_count
    return get_excerpt(group_count)


def group_records(records: list[Record], start_ms: int) -> list[list[int]]:
    """Returns, for each block with own batches from `start_ms` on, the indexes of the records of
    those batches and of the views that they waited for. The slowest block comes first."""
    by_view: defaultdict[int, list[int]] = defaultdict(list)
    by_batch: defaultdict[int, list[int]] = defaultdict(list)
    by_step: defaultdict[str, list[Record]] = defaultdict(list)
    for index, record in enumerate(records):
        indexes = by_batch[record["batch"]] if "batch" in record else by_view[record["view"]]
        indexes.append(index)
        by_step[record["step"]].append(record)
    creations = {
        record["batch"]: record for record in by_step["created"] if record["unix_ms"] >= start_ms
    }
    creations_by_height: defaultdict[int, list[Record]] = defaultdict(list)
    for record in by_step["ordered"]:
        if creation := creations.get(record["batch"]):
            creations_by_height[record["height"]].append(creation)
    requeued_indexes = [
        index for index, record in enumerate(records) if record["step"] == "requeued"
    ]

    groups = []
    for block in by_step["durable"]:
        if not (batches := creations_by_height[block["height"]]):
            continue
        entries = by_step["entered"]
        position = bisect.bisect(entries, batches[0]["unix_ms"], key=lambda it: it["unix_ms"])
        # The view after the block's own may supply its finalization.
        views = range(entries[max(position - 1, 0)]["view"], block["view"] + 2)
        indexes = [index for view in views for index in by_view[view]]
        indexes += [index for batch in batches for index in by_batch[batch["batch"]]]
        indexes = [index for index in indexes if records[index]["unix_ms"] <= block["unix_ms"]]
        queued_ms = min(batch["unix_ms"] - batch["queue_ms"] for batch in batches)
        # Requeued transfers have waited since their first batch was created.
        requeued = [
            index
            for index in requeued_indexes
            if queued_ms <= records[index]["unix_ms"] <= batches[-1]["unix_ms"]
        ]
        if requeued:
            queued_ms = min(
                queued_ms, records[by_batch[records[requeued[0]]["batch"]][0]]["unix_ms"]
            )
        groups.append((block["unix_ms"] - queued_ms, indexes + requeued))
    return [indexes for _, indexes in sorted(groups, reverse=True)]
