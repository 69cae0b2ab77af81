"""One complete run on this machine: start, load, inject faults, collect."""

import logging
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from threading import Event

from .collect import RECOVERY_TIMEOUT_SECONDS, collect_evidence, collect_logs
from .faults import inject_fault
from .monitor import monitor_network
from .network import POLL_INTERVAL_SECONDS, Network
from .probe import probe_network
from .processes import Processes, find_base_port
from .records import HarnessError, write_json_line

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RunOptions:
    binary: Path
    validator_count: int
    byzantine: frozenset[int]
    behavior: str
    transfer_lifetime_ms: int
    rate: int
    duration_seconds: int
    retry_fraction: float
    memo_bytes: int
    load_timeout_seconds: int
    validator_cores: str | None
    fault_names: list[str]
    fault_seconds: float
    gap_seconds: float
    sample_interval_seconds: float
    seed: int


def run_network(records: Path, options: RunOptions) -> None:
    """Fills `records`. The validators' data is in a subdirectory that is deleted afterwards."""
    with tempfile.TemporaryDirectory(prefix="network-", dir=records) as directory:
        command = [
            *(str(options.binary), "init", "--directory", directory),
            *("--validators", str(options.validator_count)),
            *("--base-port", str(find_base_port(options.validator_count))),
            *("--transfer-lifetime-ms", str(options.transfer_lifetime_ms)),
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        network = Network(options.binary, Path(directory))
        network.prepare_records(records)
        processes = Processes(
            network, records, options.byzantine, options.behavior, options.validator_cores
        )
        honest = network.list_validators(options.byzantine)
        try:
            processes.start_validators(network.list_validators())
            network.wait_until_recovered(honest, RECOVERY_TIMEOUT_SECONDS)
            run_workload(processes, records, options)
            logger.info("collecting %d logs", len(honest))
            collect_logs(network, records, options.byzantine)
            for index in honest:
                collect_evidence(network, records, index)
            processes.check_running()
        finally:
            processes.kill_remaining()


def run_workload(processes: Processes, records: Path, options: RunOptions) -> None:
    network = processes.network
    faults_finished, load_finished = Event(), Event()
    with ThreadPoolExecutor(3) as pool:
        interval = options.sample_interval_seconds
        monitor = pool.submit(monitor_network, network, records, interval, load_finished)
        probe = pool.submit(probe_network, network, records, options.byzantine, load_finished)
        load = pool.submit(run_load, network, records, options, faults_finished, load_finished)
        try:
            inject_faults(processes, records, options)
            faults_finished.set()
            load.result()
        finally:
            faults_finished.set()
            load_finished.set()
        monitor.result()
        probe.result()


def run_load(
    network: Network, records: Path, options: RunOptions, stop: Event, abort: Event
) -> None:
    """Runs `bench load`, and repeats it until `stop` is set, so that every fault meets load.

    `abort` kills the current run.
    """
    for number in count():
        command = [
            *(str(network.binary), "bench", "load", "--directory", str(network.directory)),
            *("--rate", str(options.rate), "--duration", str(options.duration_seconds)),
            *("--retry-fraction", str(options.retry_fraction), "--json"),
            *("--memo-bytes", str(options.memo_bytes)),
            *("--timeout", str(options.load_timeout_seconds)),
            *("--history", str(records / f"history-{number}.jsonl")),
        ]
        report = records / f"load-{number}.json"
        with (
            report.open("wb") as output,
            (records / "load.log").open("ab") as log,
            subprocess.Popen(command, stdout=output, stderr=log) as process,
        ):
            while process.poll() is None:
                if abort.wait(POLL_INTERVAL_SECONDS):
                    process.kill()
                    return
        if report.stat().st_size == 0:
            raise HarnessError("bench load printed no report; see load.log")
        if stop.is_set():
            return


def inject_faults(processes: Processes, records: Path, options: RunOptions) -> None:
    rng = random.Random(options.seed)
    honest = processes.network.list_validators(options.byzantine)
    with (records / "faults.jsonl").open("w") as file:
        for name in options.fault_names:
            time.sleep(options.gap_seconds)
            fault = inject_fault(name, processes, honest, options.fault_seconds, rng)
            write_json_line(file, fault)
            logger.info("ended the fault %s on validators %s", name, fault["validators"])
            processes.check_running()
            # A recovering validator counts toward f, so the next fault has to wait for it.
            processes.network.wait_until_recovered(honest, RECOVERY_TIMEOUT_SECONDS)
