"""A plan with real validators, each "host" being one runner process on loopback."""

import copy
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from harness.fault_harness.processes import find_base_port

from benchmark.checks import check_histories, find_problems
from benchmark.commands import run_command
from benchmark.markdown import format_details, format_tables
from benchmark.metrics import CPU, TRAFFIC
from benchmark.results import Fingerprint, Result, read_results
from benchmark.stages import TOTAL
from benchmark.summary import summarize_run

BINARY = Path(os.environ.get("MORROW_BINARY", "target/debug/morrow"))
HOSTS = [
    f"127.0.0.1 {site} {role}"
    for role in ("validator", "validator", "generator")
    for site in ("east", "west")
]
PLAN = """
[defaults]
rate = 200
warmup_seconds = 1
drain_seconds = 6

[[runs]]
name = "Damaged archive"
duration_seconds = 1
startup_seconds = 2
drain_seconds = 0

[[runs]]
name = "Restart"
duration_seconds = 4
restart_count = 1
stop_at_seconds = 1
restart_at_seconds = 3
"""


@pytest.fixture(scope="module")
def runs(tmp_path_factory: pytest.TempPathFactory) -> list[list[Result]]:
    directory = tmp_path_factory.mktemp("benchmark")
    (directory / "hosts").write_text("\n".join(HOSTS))
    (directory / "plan").write_text(PLAN)
    runner = [sys.executable, "-m", "benchmark"]
    flags = [f"--{name}={directory / name}" for name in ("hosts", "plan", "bundle")]
    base_port = find_base_port(4)
    run_command(
        [*runner, "prepare", *flags, f"--binary=current={BINARY}", "--base-port", base_port]
    )
    next(directory.glob("bundle/plan-1-*")).write_text("damaged")
    flags += [f"--{name}-directory={directory / name}" for name in ("data", "output")]
    flags += [f"--start-at={int(time.time()) + 3}", f"--clock-port={base_port}"]
    processes = [
        subprocess.Popen([*runner, "run", *flags, f"--host-index={index}"])
        for index in range(len(HOSTS))
    ]
    assert [process.wait() for process in processes] == [1] * len(HOSTS)
    assert not list((directory / "data").iterdir())
    return read_results([directory / "output"])


def test_failed_run_does_not_affect_the_next(runs: list[list[Result]]) -> None:
    failed, passed = (summarize_run(results, BINARY) for results in runs)
    assert "ReadError" in failed.problems[0]
    assert passed.problems == []
    assert passed.status_counts == {"acknowledged": 1000}
    assert list(passed.catch_up_seconds) == passed.roles.restarted
    assert all(passed.p99_ms_by_second)
    assert all(passed.figures[name].median > 0 for name in (CPU, TRAFFIC["sent"]))
    assert sum(passed.receipts_by_second) == 1000
    assert all(passed.stages_ms[TOTAL])
    assert passed.clock_spread_ms is not None
    assert "    queue " in format_details(passed)
    assert "| **failed** |" in format_tables([failed])
    assert "| Restart | 200 | 4 |" in format_tables([passed])


def get_first_block(results: list[Result]) -> Fingerprint:
    return next(iter(results[0]["load"]["blocks"].values()))


def test_transfer_without_an_outcome_may_be_in_the_log(runs: list[list[Result]]) -> None:
    results = copy.deepcopy(runs[1])
    get_first_block(results)["transfer_count"] -= 1
    statuses = results[0]["load"]["status_counts"]
    statuses["acknowledged"] -= 1
    assert check_histories(results)
    statuses["unknown"] = 1
    assert check_histories(results) == []
    assert find_problems(results)
    for result in results:
        result["run"]["allows_refusals"] = True
    assert find_problems(results)
    results[0]["load"]["refusal_latency"]["sample_count"] = 1
    assert find_problems(results) == []


def test_partition_is_timed_from_the_observed_outage(runs: list[list[Result]]) -> None:
    results = copy.deepcopy(runs[1])
    results[2]["outage_times"] = [results[2]["load_start_time"] + offset for offset in (1, 2.5)]
    results[0]["load"]["last_receipts_ms"] |= {"2": 50_000, "3": 60_000}
    assert summarize_run(results, BINARY).partition["recovery"] == 47.5
    results[0]["run"]["partition_seconds"] = 2
    assert "cut off for 1.5 s, expected 2" in find_problems(results)[-1]


# The two generators come first in a run's results.
@pytest.mark.parametrize(
    ("alter", "expected"),
    [
        (lambda results: results.pop(), "no result from validators [3]"),
        (lambda results: results[0]["load"]["blocks"].clear(), "not every history was checked"),
        (lambda results: get_first_block(results).update({"sum": 1}), "fingerprint"),
        (
            lambda results: get_first_block(results).update({"transfer_count": 0}),
            "without a receipt",
        ),
        (lambda results: [result.pop("blocks", None) for result in results], "were not read"),
        (
            lambda results: results[0]["load"]["blocks"].update({"9999": get_first_block(results)}),
            "height 9999",
        ),
        (lambda results: results[0]["load"]["status_counts"].update(expired=1), "'expired': 1"),
        (lambda results: results[2].pop("digests"), "from validators [0]"),
        (
            lambda results: results[2].update(digests=dict.fromkeys(results[3]["digests"], "0")),
            "different digests",
        ),
        (lambda results: results[2]["run"].update(rate=1), "another plan"),
    ],
)
def test_altered_result_fails_the_run(
    runs: list[list[Result]], alter: Callable[[list[Result]], object], expected: str
) -> None:
    results = copy.deepcopy(runs[1])
    alter(results)
    assert expected in "\n".join(find_problems(results))
