"""Follows the schedule on one host, by the wall clock. It asks other hosts only for the time."""

import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.fault_harness.network import Network

from . import clock, generator
from .bundle import Bundle
from .errors import BenchmarkError
from .histogram import compute_quantile_ms
from .hosts import Host
from .results import FORMAT_VERSION, Result, write_result
from .schedule import ScheduledRun, sleep_until
from .validator import Validator

# At the start, the reference host's runner may not be listening yet.
FIRST_OFFSET_ATTEMPT_COUNT = 10


@dataclass(frozen=True)
class Runner:
    bundle: Bundle
    host: Host
    data_directory: Path
    output_directory: Path
    max_result_bytes: int
    clock_port: int
    sets_clock: bool

    def execute_schedule(self, schedule: list[ScheduledRun]) -> bool:
        """Returns whether every step on this host succeeded. Only `report` can judge the runs."""
        for directory in (self.data_directory, self.output_directory):
            directory.mkdir(parents=True, exist_ok=True)
        clock.start_time_server(self._get_clock_address(self.host))
        if self.sets_clock:
            if (offset := self._measure_offset(FIRST_OFFSET_ATTEMPT_COUNT)) is None:
                raise BenchmarkError("the first generator gave no time; open --clock-port for UDP")
            clock.correct_clock(offset)
        error_count = 0
        for scheduled in schedule:
            result = self._create_result(scheduled)
            with record_error(result), self._monitor_partition(scheduled, result):
                self._execute_run(scheduled, result)
            # Under load, queues in one direction would pass for an offset.
            sleep_until(scheduled.check_start_time)
            if (offset := self._measure_offset(attempt_count=2)) is not None:
                result["clock_offset_ms"] = round(1000 * offset, 1)
                if self.sets_clock:
                    clock.correct_clock(offset)
            write_result(result, self.output_directory)
            error_count += "error" in result
            spare_time = f"{scheduled.end_time - time.time():.1f} s before the next run"
            print(f"run {scheduled.number}, {spare_time}: {describe_result(result)}", flush=True)
        if schedule and self.host == self.bundle.hosts.generators[0]:
            # Other hosts ask for its time until then.
            sleep_until(schedule[-1].end_time)
        return error_count == 0

    def _execute_run(self, scheduled: ScheduledRun, result: Result) -> None:
        bundle, host = self.bundle, self.host
        if (delay := time.time() - scheduled.load_start_time) > 0:
            # A late validator still starts, because a quorum may need it.
            result["error"] = f"the host reached this run {delay:.1f} s after its load had started"
        with tempfile.TemporaryDirectory(prefix="run-", dir=self.data_directory) as name:
            bundle.extract_network(scheduled.number, host, Path(name))
            network = Network(bundle.get_binary_path(), Path(name))
            sleep_until(scheduled.start_time)
            if host.role == "validator":
                Validator(bundle, scheduled, network, result).execute_run(self.max_result_bytes)
            else:
                result["load"] = generator.send_load(bundle.hosts, host, scheduled, network)

    @contextmanager
    def _monitor_partition(self, scheduled: ScheduledRun, result: Result) -> Iterator[None]:
        validators = self.bundle.hosts.validators
        half_count = len(validators) // 2
        if not scheduled.run.partition_seconds or self.host not in validators[:half_count]:
            yield
            return
        address = self._get_clock_address(validators[self.host.index + half_count])
        with ThreadPoolExecutor() as pool:
            outage = pool.submit(
                clock.find_longest_outage,
                address,
                scheduled.load_start_time,
                scheduled.load_end_time,
            )
            yield
        result["outage_times"] = outage.result()

    def _measure_offset(self, attempt_count: int) -> float | None:
        reference = self.bundle.hosts.generators[0]
        if self.host == reference:
            return 0
        address = self._get_clock_address(reference)
        for _ in range(attempt_count):
            if (offset := clock.measure_offset(address)) is not None:
                return offset
        return None

    def _get_clock_address(self, host: Host) -> clock.Address:
        return host.name, self.clock_port + self.bundle.hosts.hosts.index(host)

    def _create_result(self, scheduled: ScheduledRun) -> Result:
        hosts = self.bundle.hosts
        return Result(
            format_version=FORMAT_VERSION,
            number=scheduled.number,
            load_start_time=scheduled.load_start_time,
            run=asdict(scheduled.run),
            roles=asdict(scheduled.roles),
            host_counts={"validator": len(hosts.validators), "generator": len(hosts.generators)},
            role=self.host.role,
            index=self.host.index,
        )


@contextmanager
def record_error(result: Result) -> Iterator[None]:
    try:
        yield
    # Whatever fails, the other hosts need this one in the next run.
    except Exception as error:
        result["error"] = str(error) if isinstance(error, BenchmarkError) else repr(error)


def describe_result(result: Result) -> str:
    text = result.get("error", "done")
    if load := result.get("load"):
        p99_ms = compute_quantile_ms([load["honest_latency"]], 0.99)
        text += f"; {result['run']['name']}: p99 {p99_ms} ms here, {load['status_counts']}"
    return text
