"""One complete run on this machine: start, load, inject faults, collect."""

import logging
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path
from threading import Event
from typing import Any

from .collect import collect_reference, collect_validator
from .epoch_change import EPOCH_CHANGES, change_epoch
from .faults import FAULT_KINDS, STORE_FAULTS, inject_fault
from .file_payer import run_file_payer
from .hub import run_hub
from .ledger import start_ledger
from .monitor import monitor_network
from .network import POLL_INTERVAL_SECONDS, Network
from .probe import open_probe, probe_network
from .processes import Processes, create_network
from .records import WIPE_QUORUM, Fault, HarnessError, Report, write_json_line
from .rolling_wipe import ROLLING_WIPE, SLOW_CATCH_UP_SETTING, wipe_in_turn
from .services import Services
from .store import ARCHIVE_URL, RETENTION_HOURS, ObjectStore

logger = logging.getLogger(__name__)

MAX_CONCURRENT_READERS = 8


@dataclass(frozen=True)
class RunOptions:
    binary: Path
    validator_count: int
    quorum: int | None
    byzantine: frozenset[int]
    behavior: str
    transfer_lifetime_ms: int
    block_interval_ms: int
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
    has_audit: bool
    has_services: bool
    has_bank: bool
    has_archive: bool


def run_network(records: Path, options: RunOptions) -> Report:
    """Fills `records`, and returns the report of the audit, which needs the running network."""
    if not options.has_archive and not STORE_FAULTS.keys().isdisjoint(options.fault_names):
        raise HarnessError("a fault of the object store needs --archive")
    init_flags = (
        *(("--archive-url", ARCHIVE_URL) if options.has_archive else ()),
        *("--transfer-lifetime-ms", str(options.transfer_lifetime_ms)),
        *("--block-interval-ms", str(options.block_interval_ms)),
        *(() if options.quorum is None else ("--quorum", str(options.quorum))),
    )
    cores = options.validator_cores
    prefix = ["taskset", "--cpu-list", cores] if cores else []
    report = Report()
    with (
        create_network(options.binary, records, options.validator_count, *init_flags) as network,
        Processes(network, records, prefix, options.byzantine, options.behavior) as processes,
        ExitStack() as stack,
    ):
        if options.has_archive:
            processes.store = stack.enter_context(ObjectStore(network))
            for environment in processes.environments.values():
                environment.update(processes.store.environment)
            network.add_setting(f"retention_hours = {RETENTION_HOURS}")
        kinds = [kind for name, kind in FAULT_KINDS.items() if name in options.fault_names]
        for setup in {kind.setup for kind in kinds if kind.setup}:
            stack.enter_context(setup(processes))
        if ROLLING_WIPE in options.fault_names:
            network.add_setting(SLOW_CATCH_UP_SETTING)
        processes.start_validators(network.list_validators())
        network.wait_until_recovered(network.list_validators(options.byzantine))
        ledger = stack.enter_context(start_ledger(network, records)) if options.has_bank else None
        services = None
        if options.has_services:
            services = stack.enter_context(Services(network, records, ledger, options.has_archive))
        run_workload(processes, services, records, options)
        honest = network.list_validators(options.byzantine)
        logger.info("collecting %d logs", len(honest))
        last_height = collect_logs(network, records, options.byzantine)
        if ledger:
            ledger.collect_rows(last_height)
        if services:
            services.collect_observer(last_height)
            services.check_running()
        if options.has_audit:
            # Only the audit needs the Python client and its dependencies.
            from .audit import audit_network

            audit_network(network.directory, records, honest, report)
        processes.check_running()
    return report


def collect_logs(network: Network, records: Path, byzantine: frozenset[int]) -> int:
    """Returns the last height of the reference log."""
    last_height = collect_reference(network, records, byzantine)
    collect = partial(collect_validator, network, records, min_height=last_height)
    with ThreadPoolExecutor(MAX_CONCURRENT_READERS) as pool:
        list(pool.map(collect, network.list_validators(byzantine)))
    return last_height


def run_workload(
    processes: Processes, services: Services | None, records: Path, options: RunOptions
) -> None:
    network = processes.network
    faults_finished, load_finished = Event(), Event()
    with ThreadPoolExecutor(9) as pool:
        byzantine, interval = options.byzantine, options.sample_interval_seconds
        monitor = pool.submit(monitor_network, network, records, byzantine, interval, load_finished)
        probe = pool.submit(probe_network, network, records, byzantine, load_finished)
        tasks = [pool.submit(run_load, network, records, options, faults_finished, load_finished)]
        if services:
            rng = random.Random(options.seed)
            tasks += start_service_tasks(
                pool, services, options.has_audit, rng, faults_finished, load_finished
            )
        try:
            inject_faults(processes, services, records, options)
            faults_finished.set()
            for task in tasks:
                task.result()
        finally:
            faults_finished.set()
            load_finished.set()
        monitor.result()
        probe.result()


def start_service_tasks(
    pool: ThreadPoolExecutor,
    services: Services,
    has_python_client: bool,
    rng: random.Random,
    stop: Event,
    abort: Event,
) -> list[Future[None]]:
    """The tasks start no payment after `stop`. The hub waits for its answers until `abort`."""
    tasks = [
        pool.submit(services.kill_repeatedly, rng, stop),
        pool.submit(run_hub, services, services.records, stop, abort),
    ]
    if services.ledger:
        tasks += [
            pool.submit(services.ledger.sample_repeatedly, rng, stop),
            *(
                pool.submit(
                    run_file_payer, services.network, services.records, is_master, rng, stop
                )
                for is_master in (False, True)
            ),
        ]
    if has_python_client:
        from .python_probe import run_python_probe

        tasks.append(pool.submit(run_python_probe, services.network, services.records, stop))
    return tasks


def run_load(
    network: Network, records: Path, options: RunOptions, stop: Event, abort: Event
) -> None:
    """Runs `bench load`, and repeats it until `stop` is set, so that every fault meets load.

    `abort` kills the current run. One that a new generation stops is repeated with the same ids.
    """
    flags = [f"--directory={network.directory}"]
    is_repeat = False
    for number in count():
        if WIPE_QUORUM in options.fault_names and not is_repeat:
            # The traffic of a seed depends on the node list, which a change of members replaces.
            directory = Path(tempfile.mkdtemp(dir=network.directory))
            shutil.copy(network.directory / "nodes.json", directory)
            (directory / "genesis.json").symlink_to("../genesis.json")
            flags = [
                f"--directory={directory}",
                f"--seed={random.getrandbits(63)}",
                f"--id-time-ms={time.time_ns() // 10**6}",
            ]
        command = [
            *(str(network.binary), "bench", "load", *flags),
            *("--rate", str(options.rate), "--duration", str(options.duration_seconds)),
            *("--retry-fraction", str(options.retry_fraction), "--json"),
            *("--memo-bytes", str(options.memo_bytes)),
            *("--timeout", str(options.load_timeout_seconds)),
            *("--history", str(records / f"history-{number}.jsonl")),
        ]
        report, generation_count = records / f"load-{number}.json", network.count_generations()
        with (
            report.open("wb") as output,
            (records / "load.log").open("ab") as log,
            subprocess.Popen(command, stdout=output, stderr=log) as process,
        ):
            while process.poll() is None:
                if abort.wait(POLL_INTERVAL_SECONDS):
                    process.kill()
                    return
        is_repeat = generation_count < network.count_generations()
        if report.stat().st_size == 0:
            if not is_repeat:
                raise HarnessError("bench load printed no report; see load.log")
            # The generation ended while the run waited for a ready network.
            report.unlink()
        if stop.is_set() and not is_repeat:
            return


def inject_faults(
    processes: Processes, services: Services | None, records: Path, options: RunOptions
) -> None:
    rng = random.Random(options.seed)
    honest = processes.network.list_validators(options.byzantine)
    with (
        (records / "faults.jsonl").open("w") as file,
        open_probe(processes.network, records / "history-probe-faults.jsonl", honest) as probe,
        ThreadPoolExecutor() as pool,
    ):
        submissions: list[Future[Any]] = []
        for name in options.fault_names:
            time.sleep(options.gap_seconds)
            faults: Iterable[Fault]
            if name == ROLLING_WIPE:
                faults = wipe_in_turn(processes, honest)
            elif name in EPOCH_CHANGES:
                faults = [change_epoch(name, processes, rng)]
                honest = processes.network.list_validators(options.byzantine)
                if services:
                    services.reload_node_lists()
            else:
                faults = [inject_fault(name, processes, probe, honest, options.fault_seconds, rng)]
            for fault in faults:
                write_json_line(file, fault)
                logger.info("ended %s at a load average of %.0f", fault, os.getloadavg()[0])
                submissions.append(pool.submit(probe.make_payment, honest))
                # An early id has to stay in the duplicate window through every later fault.
                for submission in probe.list_stepped_submissions():
                    submissions.append(pool.submit(probe.submit_transfer, submission))
            processes.check_running()
            # A recovering validator counts toward f, so the next fault has to wait for it.
            processes.network.wait_until_recovered(honest)
            if services:
                services.restart_outdated()
        for future in submissions:
            future.result()
