"""The plan: a TOML file whose `[[runs]]` tables expand to a numbered list of runs."""

import itertools
import json
import tomllib
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any

from .errors import BenchmarkError

# The binary of the generators, and of the validators unless a run names another.
CURRENT_BINARY = "current"
CRASHED = "crashed"


@dataclass(frozen=True)
class Run:
    """The settings of one run. docs/reference/benchmarking.md describes each."""

    name: str
    rate: int
    duration_seconds: int
    warmup_seconds: int = 5
    startup_seconds: int = 4
    drain_seconds: int = 3
    extra_check_seconds: int = 0
    binary: str = CURRENT_BINARY
    memo_bytes: int = 13
    block_interval_ms: int = 1000
    delay_bound_ms: int = 100
    init_flags: str = ""
    faults: str = ""
    faulty_count: int = 0
    attack_after_warmup: bool = True
    faulty_banks_send: bool = False
    failover: bool = True
    allows_refusals: bool = False
    kill_busiest_at_seconds: int = 0
    restart_count: int = 0
    stop_at_seconds: int = 0
    restart_at_seconds: int = 0
    partition_at_seconds: int = 0
    partition_seconds: int = 0

    @property
    def load_seconds(self) -> int:
        return self.warmup_seconds + self.duration_seconds


@dataclass(frozen=True)
class Plan:
    path: Path
    runs: list[Run]
    binaries_without_timeline: list[str]

    def prepare_attack(self, run: Run, directory: Path) -> list[str]:
        """Returns the flags of `morrow attack`, or none if the run has no hostile process.

        A combination of behaviors gets a strategy file in `directory`.
        """
        if run.faults in ("", CRASHED):
            return []
        if run.faults.endswith(".toml"):
            return ["--strategy", str((self.path.parent / run.faults).resolve(strict=True))]
        leader, *others = run.faults.split("+")
        if not others:
            return ["--behavior", leader]
        path = directory / "strategy.toml"
        path.write_text(
            "[strategy]\nformat_version = 1\n[[strategy.phases]]\nview_count = 32\n"
            f"leaders = {json.dumps([leader])}\nlanes = {json.dumps(others)}\n"
        )
        return ["--strategy", str(path)]


def read_plan(path: Path) -> Plan:
    try:
        content = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        if unknown := content.keys() - {"defaults", "runs", "binaries_without_timeline"}:
            raise BenchmarkError(f"unknown keys: {sorted(unknown)}")
        tables = [content.get("defaults", {}) | table for table in content.get("runs", [])]
        runs = [run for table in tables for run in expand_table(table)]
        if not runs:
            raise BenchmarkError("expected at least one [[runs]] table")
    except (tomllib.TOMLDecodeError, BenchmarkError, TypeError) as error:
        raise BenchmarkError(f"{path}: {error}") from error
    return Plan(path, runs, content.get("binaries_without_timeline", []))


def expand_table(table: dict[str, Any]) -> list[Run]:
    """Returns every combination of the list values, `repeats` times, so that they alternate."""
    repeat_count = table.pop("repeats", 1)
    if type(repeat_count) is not int or repeat_count < 0:
        raise BenchmarkError(f"repeats is {repeat_count!r}, expected a non-negative integer")
    # Binaries before 0.3.0 cannot delay an attack, and a comparison needs equal conditions.
    table.setdefault("attack_after_warmup", "binary" not in table)
    lists = {key: value for key, value in table.items() if isinstance(value, list)}
    runs = []
    for values in itertools.product(*lists.values()):
        variant = dict(zip(lists, values, strict=True))
        labels = [
            value if isinstance(value, str) else f"{key}={value}".lower()
            for key, value in variant.items()
        ]
        name = ", ".join(filter(None, [table.get("name"), *labels]))
        runs.append(create_run(table | variant | {"name": name}))
    return runs * repeat_count


def create_run(settings: dict[str, Any]) -> Run:
    types = {field.name: field.type for field in fields(Run)}
    prefix = f"run {settings['name']!r}"
    for key, value in settings.items():
        if key not in types:
            raise BenchmarkError(f"{prefix}: unknown key {key}")
        if type(value) is not types[key] or (isinstance(value, int) and value < 0):
            raise BenchmarkError(
                f"{prefix}: {key} is {value!r}, which is negative or not of {types[key]}"
            )
    for key in ("name", "rate", "duration_seconds"):
        if not settings.get(key):
            raise BenchmarkError(f"{prefix}: {key} is required, and cannot be empty or 0")
    run = Run(**settings)
    if run.kill_busiest_at_seconds >= run.load_seconds:
        raise BenchmarkError(f"{prefix}: expected kill_busiest_at_seconds < {run.load_seconds}")
    if run.restart_count and not run.stop_at_seconds < run.restart_at_seconds < run.load_seconds:
        raise BenchmarkError(
            f"{prefix}: expected stop_at_seconds < restart_at_seconds < {run.load_seconds}"
        )
    if run.partition_at_seconds + run.partition_seconds >= run.load_seconds:
        raise BenchmarkError(
            f"{prefix}: expected partition_at_seconds + partition_seconds < {run.load_seconds}"
        )
    if run.faulty_count and not run.faults:
        raise BenchmarkError(f"{prefix}: faulty_count requires faults")
    return run


def select_runs(plan: Plan, selection: str | None) -> list[int]:
    """Parses run numbers from 1, such as `1-5,9`. None selects every run."""
    run_count = len(plan.runs)
    numbers: list[int] = []
    for part in (selection or f"1-{run_count}").split(","):
        first, _, last = part.strip().partition("-")
        last = last or first
        if not (
            first.isdecimal() and last.isdecimal() and 1 <= int(first) <= int(last) <= run_count
        ):
            raise BenchmarkError(f"--runs has {part!r}, expected N or N-M from 1 to {run_count}")
        numbers += range(int(first), int(last) + 1)
    return numbers
