"""Host lists, plans and schedules."""

import tomllib
from collections import Counter
from pathlib import Path

import pytest

from benchmark.errors import BenchmarkError
from benchmark.hosts import HostList, read_hosts
from benchmark.plan import Run, read_plan, select_runs
from benchmark.schedule import assign_roles, build_schedule, estimate_log_bytes

PLAN_DIRECTORY = Path(__file__).parent.parent / "plans"


@pytest.fixture
def hosts(tmp_path: Path) -> HostList:
    lines = [f"v{index}.example site{index // 50} Validator" for index in range(150)]
    lines += [f"g{index}.example site{index % 3} generator # 8 cores" for index in range(6)]
    (tmp_path / "hosts").write_text("\ufeff" + "\r\n\r\n".join(lines))
    return read_hosts(tmp_path / "hosts")


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("a east validator\nb east", "line 2"),
        ("a east validator\nb west validator\nc east generator", "generator counts"),
    ],
)
def test_invalid_host_list_names_the_cause(tmp_path: Path, text: str, expected: str) -> None:
    (tmp_path / "hosts").write_text(text)
    with pytest.raises(BenchmarkError, match=expected):
        read_hosts(tmp_path / "hosts")


@pytest.mark.parametrize(
    "line",
    [
        "memo = 1",
        "memo_bytes = -1",
        "failover = 0",
        "repeats = 'x'",
        "faulty_count = 1",
        "kill_busiest_at_seconds = 15",
        "partition_seconds = 15",
    ],
)
def test_invalid_plan_names_the_key(tmp_path: Path, line: str) -> None:
    (tmp_path / "plan").write_text(f"[[runs]]\nname = 'a'\nrate = 1\nduration_seconds = 10\n{line}")
    with pytest.raises(BenchmarkError, match=f" {line.split()[0]}"):
        read_plan(tmp_path / "plan")


def test_binaries_alternate_and_runs_can_be_selected() -> None:
    plan = read_plan(PLAN_DIRECTORY / "comparison.toml")
    assert [run.binary for run in plan.runs[:9]] == ["0.1.0", "0.2.0", "current"] * 3
    assert select_runs(plan, "2-4,1") == [2, 3, 4, 1]
    with pytest.raises(BenchmarkError, match="--runs"):
        select_runs(plan, "0-2")


def test_combined_behaviors_get_a_strategy_file(tmp_path: Path) -> None:
    plan = read_plan(PLAN_DIRECTORY / "attacks.toml")
    run = Run("a", rate=1, duration_seconds=1, faults="censor+flood-votes")
    flag, path = plan.prepare_attack(run, tmp_path)
    [phase] = tomllib.loads(Path(path).read_text())["strategy"]["phases"]
    assert (flag, phase["leaders"], phase["lanes"]) == ("--strategy", ["censor"], ["flood-votes"])


@pytest.mark.parametrize("path", sorted(PLAN_DIRECTORY.glob("*.toml")), ids=lambda path: path.stem)
def test_committed_plan_keeps_a_quorum_and_fits_the_disk(hosts: HostList, path: Path) -> None:
    plan = read_plan(path)
    for scheduled in build_schedule(hosts, plan, select_runs(plan, None), 0):
        assert len(scheduled.roles.steady) >= 101
        assert estimate_log_bytes(scheduled.run) < 5 << 30


def test_faulty_validators_are_spread_over_sites_and_depend_on_the_seed(hosts: HostList) -> None:
    run = Run("a", rate=1, duration_seconds=1, faults="crashed")
    roles = assign_roles(hosts, run, seed=1)
    assert sorted(Counter(index // 50 for index in roles.faulty).values()) == [16, 16, 17]
    assert roles.busiest in roles.steady
    assert roles == assign_roles(hosts, run, seed=1) != assign_roles(hosts, run, seed=2)
