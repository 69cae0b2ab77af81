"""Faults of a validator's clock, disk and connections, which close no socket by themselves."""

import random
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from .processes import Processes
from .proxy import Proxy, Route
from .records import HarnessError
from .shims import confirm_time, get_sync_trigger, set_clock_offset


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
