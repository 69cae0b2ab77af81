"""Follows the schedule on one host, by the wall clock. It never contacts another host's runner."""

import tempfile
import time
from dataclasses import asdict
from pathlib import Path

from harness.fault_harness.network import Network

from . import generator
from .bundle import Bundle
from .errors import BenchmarkError
from .histogram import compute_quantile_ms
from .hosts import Host
from .results import FORMAT_VERSION, Result, write_result
from .schedule import ScheduledRun, sleep_until
from .validator import Validator


def execute_schedule(
    bundle: Bundle,
    host: Host,
    schedule: list[ScheduledRun],
    data_directory: Path,
    output_directory: Path,
    max_result_bytes: int,
) -> bool:
    """Returns whether every step on this host succeeded. Only `report` can judge the runs."""
    for directory in (data_directory, output_directory):
        directory.mkdir(parents=True, exist_ok=True)
    error_count = 0
    for scheduled in schedule:
        result = create_result(bundle, host, scheduled)
        try:
            if time.time() > scheduled.load_start_time:
                raise BenchmarkError("the host reached this run after its load had started")
            with tempfile.TemporaryDirectory(prefix="run-", dir=data_directory) as name:
                bundle.extract_network(scheduled.number, host, Path(name))
                network = Network(bundle.get_binary_path(), Path(name))
                sleep_until(scheduled.start_time)
                if host.role == "validator":
                    Validator(bundle, scheduled, network, result).execute_run(max_result_bytes)
                else:
                    generator.execute_run(bundle.hosts, host, scheduled, network, result)
        # Whatever fails, the other hosts need this one in the next run.
        except Exception as error:
            result["error"] = str(error) if isinstance(error, BenchmarkError) else repr(error)
        write_result(result, output_directory)
        error_count += "error" in result
        print(f"run {scheduled.number}: {describe_result(result)}", flush=True)
    return error_count == 0


def create_result(bundle: Bundle, host: Host, scheduled: ScheduledRun) -> Result:
    hosts = bundle.hosts
    return Result(
        format_version=FORMAT_VERSION,
        number=scheduled.number,
        load_start_time=scheduled.load_start_time,
        run=asdict(scheduled.run),
        roles=asdict(scheduled.roles),
        host_counts={"validator": len(hosts.validators), "generator": len(hosts.generators)},
        role=host.role,
        index=host.index,
    )


def describe_result(result: Result) -> str:
    text = result.get("error", "done")
    if load := result.get("load"):
        p99_ms = compute_quantile_ms([load["honest_latency"]], 0.99)
        text += f"; {result['run']['name']}: p99 {p99_ms} ms here, {load['status_counts']}"
    return text
