"""The faults that can be injected into processes on one machine."""

import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path
from typing import Literal, NamedTuple

from .environment_faults import (
    blackhole_connections,
    block_syncs,
    delay_links,
    delay_syncs,
    fail_reads,
    forget_clients,
    forget_peers,
    install_proxy,
    partition_partially,
    step_clocks,
)
from .probe import Probe
from .processes import Processes
from .records import RESTORE_ALL, WIPE_QUORUM, Fault, HarnessError, PaymentPromise
from .shims import install_clock_shim, install_disk_shim

BACKUP_AGE_SECONDS = 4
FLIPPED_BITS_PER_FILE = 3
INTERRUPTED_START_COUNT = 4
MAX_INTERRUPTED_RUN_SECONDS = 1.0
HOUR_SECONDS = 3600
YEAR_SECONDS = 365 * 24 * HOUR_SECONDS
# Within the default step budget, so block time follows it.
SMALL_STEP_SECONDS = 100
# Within the default delay bound, and three times it.
SHORT_DELAY_MS = 80
LONG_DELAY_MS = 300

# Entering the context applies the fault to the given validators, and leaving it undoes the fault.
Injector = Callable[[Processes, list[int], random.Random], AbstractContextManager[None]]


@contextmanager
def kill_processes(processes: Processes, victims: list[int], _: random.Random) -> Iterator[None]:
    processes.kill_validators(victims)
    yield
    processes.start_validators(victims)


@contextmanager
def stop_processes(processes: Processes, victims: list[int], _: random.Random) -> Iterator[None]:
    processes.terminate_validators(victims)
    yield
    processes.start_validators(victims)


@contextmanager
def pause_processes(processes: Processes, victims: list[int], _: random.Random) -> Iterator[None]:
    processes.signal_validators(victims, signal.SIGSTOP)
    yield
    processes.signal_validators(victims, signal.SIGCONT)


@contextmanager
def wipe_disks(processes: Processes, victims: list[int], rng: random.Random) -> Iterator[None]:
    with kill_processes(processes, victims, rng):
        for index in victims:
            shutil.rmtree(processes.get_data_directory(index))
        yield


@contextmanager
def wipe_too_many_disks(
    processes: Processes, victims: list[int], rng: random.Random
) -> Iterator[None]:
    """Expects the victims to abstain, then starts a generation that must keep every receipt."""
    network = processes.network
    with wipe_disks(processes, victims, rng):
        pass
    survivors = network.fetch_samples(network.list_validators(frozenset(victims)))
    height = max(sample["durable_height"] for sample in survivors.values())
    network.wait_until(victims, lambda s: s["durable_height"] >= height, f"at height {height}")
    yield
    for index, sample in network.fetch_samples(victims).items():
        if sample["is_voting"]:
            raise HarnessError(f"validator {index} votes although {len(victims)} lost their state")
    processes.terminate_validators(network.list_members())
    network.install_generation()
    processes.start_validators(network.list_members())


@contextmanager
def restore_all_disks(processes: Processes, _: list[int], rng: random.Random) -> Iterator[None]:
    """Returns every member to a backup, and starts a generation that withdraws later blocks."""
    network = processes.network
    members = network.list_members()
    height = max(sample["durable_height"] for sample in network.wait_until_recovered(members))
    restore_disks(processes, members, rng)
    yield
    network.install_generation()
    if (kept_height := network.read_kept_height()) < height:
        raise HarnessError(
            f"the generation keeps height {kept_height}, but the backups have {height}"
        )
    processes.start_validators(members)


@contextmanager
def corrupt_disks(processes: Processes, victims: list[int], rng: random.Random) -> Iterator[None]:
    with kill_processes(processes, victims, rng):
        for index in victims:
            for path in sorted(processes.get_data_directory(index).iterdir()):
                flip_bits(path, rng)
        yield


def flip_bits(path: Path, rng: random.Random) -> None:
    size = path.stat().st_size
    with path.open("r+b") as file:
        for offset in rng.sample(range(size), min(size, FLIPPED_BITS_PER_FILE)):
            file.seek(offset)
            value = file.read(1)[0] ^ (1 << rng.randrange(8))
            file.seek(offset)
            file.write(bytes([value]))


def restore_disks(processes: Processes, victims: list[int], rng: random.Random) -> None:
    """Leaves `victims` stopped, on copies of their data directories from some seconds earlier."""
    directories = [processes.get_data_directory(index) for index in victims]
    with pause_processes(processes, victims, rng):
        for directory in directories:
            shutil.copytree(directory, directory.with_name("backup"))
    time.sleep(BACKUP_AGE_SECONDS)
    processes.kill_validators(victims)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_name("backup").rename(directory)


def create_backup_fault(*restart_flags: str) -> Injector:
    @contextmanager
    def restore_backups(
        processes: Processes, victims: list[int], rng: random.Random
    ) -> Iterator[None]:
        restore_disks(processes, victims, rng)
        yield
        processes.start_validators(victims, *restart_flags)

    return restore_backups


def add_interrupted_starts(injector: Injector) -> Injector:
    """Returns `injector` followed by kills at random points of the victims' recovery."""

    @contextmanager
    def interrupt_starts(
        processes: Processes, victims: list[int], rng: random.Random
    ) -> Iterator[None]:
        with injector(processes, victims, rng):
            pass
        for _ in range(INTERRUPTED_START_COUNT):
            time.sleep(rng.uniform(0, MAX_INTERRUPTED_RUN_SECONDS))
            processes.kill_validators(victims)
            processes.start_validators(victims)
        with kill_processes(processes, victims, rng):
            yield

    return interrupt_starts


@contextmanager
def wipe_objects(processes: Processes, victims: list[int], _: random.Random) -> Iterator[None]:
    processes.store.delete_objects(victims)
    yield


@contextmanager
def corrupt_objects(processes: Processes, victims: list[int], rng: random.Random) -> Iterator[None]:
    processes.store.damage_objects(victims, rng)
    yield


# "tolerated" leaves exactly a quorum, "blocking" one fewer, and "supermajority" is a quorum.
Scope = Literal["tolerated", "blocking", "supermajority", "all"]
# Entered once, before the validators start.
Setup = Callable[[Processes], AbstractContextManager[None]]


class FaultKind(NamedTuple):
    injector: Injector
    scope: Scope
    setup: Setup | None = None
    payments: PaymentPromise = "resume"
    # Whether the victims keep working, so that only the other validators count as unavailable.
    are_victims_available: bool = False
    clock_offset_seconds: int = 0


def create_clock_fault(scope: Scope, offset_seconds: int, has_restart: bool) -> FaultKind:
    return FaultKind(
        partial(step_clocks, offset_seconds, has_restart),
        scope,
        install_clock_shim,
        payments="continue" if offset_seconds > 0 else "resume",
        are_victims_available=not has_restart,
        clock_offset_seconds=offset_seconds,
    )


def create_degradation(injector: Injector, scope: Scope, setup: Setup) -> FaultKind:
    """Payments continue. If `scope` is "all", so do blocks at the promised pace."""
    return FaultKind(injector, scope, setup, "continue", are_victims_available=scope == "all")


def create_store_fault(injector: Injector, scope: Scope = "all") -> FaultKind:
    """No vote and no new receipt waits for the object store."""
    return FaultKind(injector, scope, payments="continue", are_victims_available=scope == "all")


STORE_FAULTS = {
    "kill-store": create_store_fault(lambda processes, *_: processes.store.kill_server()),
    "pause-store": create_store_fault(lambda processes, *_: processes.store.pause_server()),
    "slow-store": create_store_fault(lambda processes, *_: processes.store.set_mode("slow")),
    "unreliable-store": create_store_fault(
        lambda processes, *_: processes.store.set_mode("unreliable")
    ),
    "wipe-store": create_store_fault(wipe_objects, "tolerated"),
    "corrupt-store": create_store_fault(corrupt_objects, "tolerated"),
}
CLOCK_STEPS: dict[str, tuple[Scope, int]] = {
    "ahead": ("supermajority", 8 * HOUR_SECONDS),
    "ahead-all": ("all", YEAR_SECONDS),
    "ahead-small": ("all", SMALL_STEP_SECONDS),
    "behind": ("supermajority", -8 * HOUR_SECONDS),
    "behind-all": ("all", -YEAR_SECONDS),
}
FAULT_KINDS = {
    "kill": FaultKind(kill_processes, "tolerated"),
    "kill-quorum": FaultKind(kill_processes, "blocking"),
    "kill-all": FaultKind(kill_processes, "all"),
    "stop-all": FaultKind(stop_processes, "all"),
    "pause": FaultKind(pause_processes, "tolerated"),
    "pause-quorum": FaultKind(pause_processes, "blocking"),
    "wipe": FaultKind(wipe_disks, "tolerated"),
    "restore": FaultKind(create_backup_fault("--recover"), "tolerated"),
    "rollback": FaultKind(create_backup_fault(), "tolerated"),
    "corrupt": FaultKind(corrupt_disks, "tolerated"),
    "crash-loop": FaultKind(add_interrupted_starts(kill_processes), "all"),
    "interrupted-wipe": FaultKind(add_interrupted_starts(wipe_disks), "tolerated"),
    WIPE_QUORUM: FaultKind(wipe_too_many_disks, "blocking"),
    RESTORE_ALL: FaultKind(restore_all_disks, "all"),
    **STORE_FAULTS,
    "read-errors": FaultKind(fail_reads, "tolerated", install_disk_shim, "continue"),
    "blocked-sync": FaultKind(block_syncs, "tolerated", install_disk_shim, "continue"),
    "blocked-sync-all": FaultKind(block_syncs, "all", install_disk_shim),
    "forget-peers": FaultKind(forget_peers, "all", install_proxy),
    "forget-clients": FaultKind(forget_clients, "all", install_proxy, are_victims_available=True),
    "blackhole": FaultKind(blackhole_connections, "tolerated", install_proxy, "continue"),
    "blackhole-quorum": FaultKind(blackhole_connections, "blocking", install_proxy),
    "slow-sync-all": create_degradation(
        partial(delay_syncs, SHORT_DELAY_MS), "all", install_disk_shim
    ),
    "slow-sync-quorum": create_degradation(
        partial(delay_syncs, LONG_DELAY_MS), "blocking", install_disk_shim
    ),
    "slow-links-quorum": create_degradation(
        partial(delay_links, LONG_DELAY_MS), "blocking", install_proxy
    ),
    "partial-partition": create_degradation(
        partial(partition_partially, False), "all", install_proxy
    ),
    "one-way-loss": create_degradation(partial(partition_partially, True), "all", install_proxy),
    **{f"clock-{name}": create_clock_fault(*step, False) for name, step in CLOCK_STEPS.items()},
    **{f"restart-{name}": create_clock_fault(*step, True) for name, step in CLOCK_STEPS.items()},
}
# A setup changes the whole run, and a new generation stops every client.
DEFAULT_FAULTS = [
    name
    for name, kind in FAULT_KINDS.items()
    if name not in (WIPE_QUORUM, RESTORE_ALL, *STORE_FAULTS) and not kind.setup
]


def inject_fault(
    name: str,
    processes: Processes,
    probe: Probe,
    honest: list[int],
    seconds: float,
    rng: random.Random,
) -> Fault:
    """Applies the fault `name` to random `honest` validators, and undoes it after `seconds`.

    A fault during which payments continue also lasts until `probe` has made one or timed out.
    """
    kind, genesis = FAULT_KINDS[name], processes.network.genesis
    attackers = processes.byzantine.intersection(processes.network.list_members())
    tolerated = genesis.max_absent - len(attackers)
    victim_count = {
        "tolerated": tolerated,
        "blocking": tolerated + 1,
        "supermajority": genesis.quorum,
        "all": len(honest),
    }
    if victim_count[kind.scope] < 1:
        raise HarnessError(f"the fault {name} needs fewer than {genesis.max_absent} byzantine")
    victims = sorted(rng.sample(honest, victim_count[kind.scope]))
    others = [index for index in honest if index not in victims]
    offset_seconds = kind.clock_offset_seconds
    start = time.time()
    with kind.injector(processes, victims, rng):
        deadline = time.monotonic() + seconds
        if kind.payments == "continue":
            probe.make_payment(victims if offset_seconds or not others else others)
            if offset_seconds:
                probe.make_payment(victims, offset_seconds)
        time.sleep(max(0, deadline - time.monotonic()))
        end = time.time()
    unavailable = others if kind.are_victims_available else victims
    fault = Fault(name=name, validators=unavailable, start=start, end=end, payments=kind.payments)
    if offset_seconds:
        fault["clock_offset_seconds"] = offset_seconds
    if name == RESTORE_ALL:
        fault["kept_height"] = processes.network.read_kept_height()
    return fault
