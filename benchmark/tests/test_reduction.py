"""The histograms and timeline excerpts that hosts keep."""

import random
from pathlib import Path

from benchmark.checks import find_problems
from benchmark.histogram import compute_quantile_ms, create_histogram
from benchmark.results import read_results
from benchmark.stages import measure_stages
from benchmark.timeline import Record, select_records


def test_merged_tails_give_the_p99_and_never_a_lower_one() -> None:
    generator = random.Random(1)
    shards = [
        [(generator.randrange(300_000, limit), 1) for _ in range(5_000)]
        for limit in (1_300_000, 4_000_000)
    ]
    expected_ms = sorted(shards[0] + shards[1])[9_899][0] / 1000

    def compute_p99(tail_count: int) -> int:
        return compute_quantile_ms([create_histogram(it, tail_count) for it in shards], 0.99) or 0

    assert expected_ms <= compute_p99(150) == compute_p99(5_000) <= expected_ms * 1.003
    assert compute_p99(5) > compute_p99(150)
    assert compute_quantile_ms([create_histogram([])], 0.99) is None


def test_excerpt_keeps_the_slowest_blocks_after_the_warmup() -> None:
    timeline: list[Record] = [{"timeline_version": 1}]
    for view, latency_ms in enumerate([900, 100, 700, 200, 500], 1):
        start_ms, end_ms = 1000 * view, 1000 * view + latency_ms
        timeline += [
            {"unix_ms": start_ms, "step": "entered", "view": view},
            {"unix_ms": start_ms, "step": "created", "batch": view, "queue_ms": 0},
            {"unix_ms": end_ms, "step": "durable", "view": view, "height": view},
            {"unix_ms": end_ms, "step": "ordered", "batch": view, "height": view},
        ]
    excerpt = select_records(timeline, 2000, lambda records: len(records) <= 9)
    assert excerpt == [timeline[0], *timeline[9:13], *timeline[17:]]


def test_stages_add_up_despite_a_missing_step_and_a_late_proposal() -> None:
    steps = {100: "created", 150: "available", 300: "proposed", 340: "notarized", 350: "proposed"}
    steps |= {400: "sequenced", 429: "durable", 430: "ordered"}
    fields = {"view": 3, "height": 2}
    batch = {"batch": 7, "queue_ms": 20, "count": 5}
    records: list[Record] = [
        {"unix_ms": time_ms, "step": step} | fields | (batch if time_ms in (100, 150, 430) else {})
        for time_ms, step in steps.items()
    ]
    expected = [[(1000 * time_ms, 5)] for time_ms in (20, 50, 150, 40, 60, 0, 29, 330)]
    assert list(measure_stages(records, 100).values()) == expected
    assert not any(measure_stages(records, 101).values())


def test_results_of_format_version_1_keep_their_checks() -> None:
    [results] = read_results([Path(__file__).parent / "fixtures" / "results-v1"])
    assert find_problems(results) == []
    for block in results[0]["load"]["blocks"].values():
        block["sum"] += 1
    assert "fingerprint" in find_problems(results)[0]
