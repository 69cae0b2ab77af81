"""Faults of a validator's clock, disk and connections, which close no socket by themselves."""

import random
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import product

from .processes import Processes
from .proxy import Direction, Proxy, Route
from .records import HarnessError
from .shims import (
    confirm_time,
    get_read_error_trigger,
    get_sync_delay_link,
    get_sync_trigger,
    set_clock_offset,
)

MAX_UNCONFIRMED_JUMP_SECONDS = 86_400


@contextmanager
def step_clocks(
    offset_seconds: int,
    has_restart: bool,
    processes: Processes,
    victims: list[int],
    _: random.Random,
) -> Iterator[None]:
    def apply_offset(seconds: int) -> None:
        restarted = victims if has_restart else []
        processes.kill_validators(restarted)
        set_clock_offset(processes, victims, seconds)
        if seconds > MAX_UNCONFIRMED_JUMP_SECONDS:
            confirm_time(processes, restarted, seconds)
        processes.start_validators(restarted)

    apply_offset(offset_seconds)
    yield
    apply_offset(0)


@contextmanager
def block_syncs(processes: Processes, victims: list[int], _: random.Random) -> Iterator[None]:
    for index in victims:
        get_sync_trigger(processes, index).touch()
    yield
    for index in victims:
        get_sync_trigger(processes, index).unlink()


@contextmanager
def delay_syncs(
    delay_ms: int, processes: Processes, victims: list[int], _: random.Random
) -> Iterator[None]:
    for index in victims:
        get_sync_delay_link(processes, index).symlink_to(str(delay_ms))
    yield
    for index in victims:
        get_sync_delay_link(processes, index).unlink()


@contextmanager
def fail_reads(processes: Processes, victims: list[int], _: random.Random) -> Iterator[None]:
    for index in victims:
        get_read_error_trigger(processes, index).touch()
    yield
    for index in victims:
        get_read_error_trigger(processes, index).unlink()


@contextmanager
def install_proxy(processes: Processes) -> Iterator[None]:
    with Proxy(processes.network) as processes.proxy:
        yield


def forget_routes(processes: Processes, is_selected: Callable[[Route], bool]) -> None:
    if not processes.proxy.forget_connections(is_selected):
        raise HarnessError("no selected connection passes through the proxy")


@contextmanager
def forget_peers(processes: Processes, victims: list[int], _: random.Random) -> Iterator[None]:
    forget_routes(processes, lambda route: route.dialer in victims)
    yield


@contextmanager
def forget_clients(processes: Processes, victims: list[int], _: random.Random) -> Iterator[None]:
    forget_routes(processes, lambda route: route.dialer is None and route.target in victims)
    yield


@contextmanager
def blackhole_connections(
    processes: Processes, victims: list[int], _: random.Random
) -> Iterator[None]:
    def is_selected(route: Route) -> bool:
        return route.dialer in victims or route.target in victims

    processes.proxy.set_blackhole(is_selected)
    forget_routes(processes, is_selected)
    yield
    processes.proxy.set_blackhole(lambda _: False)


@contextmanager
def delay_links(
    delay_ms: int, processes: Processes, victims: list[int], _: random.Random
) -> Iterator[None]:
    def get_delay_seconds(route: Route) -> float:
        is_selected = route.dialer is not None and not set(victims).isdisjoint(route)
        return delay_ms / 1000 if is_selected else 0

    processes.proxy.set_delays(get_delay_seconds)
    yield
    processes.proxy.set_delays(lambda _: 0)


@contextmanager
def partition_partially(
    is_one_way: bool, processes: Processes, victims: list[int], rng: random.Random
) -> Iterator[None]:
    """Splits the validators into two halves, except one victim that still reaches all."""
    others = processes.network.list_validators(frozenset([rng.choice(victims)]))
    rng.shuffle(others)
    pairs = list(product(others[::2], others[1::2]))
    directions = {Direction(sender, receiver) for sender, receiver in pairs}
    if not is_one_way:
        directions |= {Direction(receiver, sender) for sender, receiver in pairs}
    processes.proxy.silence_directions(directions)
    yield
    processes.proxy.set_blackhole(lambda _: False)
