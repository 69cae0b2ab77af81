"""Small latency histograms that can be merged. A quantile is rounded up by at most 0.25%."""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import TypedDict

BUCKET_RATIO = 1.0025


class Histogram(TypedDict):
    """Bucket I ends at BUCKET_RATIO ** I microseconds."""

    sample_count: int
    highest_bucket: int
    # From the highest bucket downward. The lowest buckets may be left out.
    counts: list[int]


def create_histogram(pairs: Iterable[Sequence[int]], tail_count: float = math.inf) -> Histogram:
    """Converts (microseconds, count) pairs, and keeps at least the `tail_count` highest samples."""
    buckets: Counter[int] = Counter()
    for microseconds, count in pairs:
        buckets[math.ceil(math.log(max(microseconds, 1), BUCKET_RATIO))] += count
    highest_bucket = max(buckets, default=0)
    counts: list[int] = []
    remaining_count = min(tail_count, buckets.total())
    while remaining_count > 0:
        counts.append(buckets[highest_bucket - len(counts)])
        remaining_count -= counts[-1]
    return Histogram(sample_count=buckets.total(), highest_bucket=highest_bucket, counts=counts)


def compute_quantile_ms(histograms: Iterable[Histogram], quantile: float) -> int | None:
    """Samples that were left out count at their upper bound, so the result is never too low."""
    buckets: Counter[int] = Counter()
    for histogram in histograms:
        omitted_count = histogram["sample_count"] - sum(histogram["counts"])
        for offset, count in enumerate([*histogram["counts"], omitted_count]):
            buckets[histogram["highest_bucket"] - offset] += count
    remaining_count = max(1, math.ceil(quantile * buckets.total()))
    for bucket in sorted(buckets):
        remaining_count -= buckets[bucket]
        if remaining_count <= 0:
            return math.ceil(BUCKET_RATIO**bucket / 1000)
    return None
