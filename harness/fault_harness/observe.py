"""The clients and the monitor of a network whose validators run on other machines."""

import random
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from threading import Event

from .monitor import monitor_network
from .network import Network
from .probe import probe_network
from .run import start_service_tasks
from .services import Services


def observe_network(
    network: Network,
    records: Path,
    byzantine: frozenset[int],
    interval_seconds: float,
    has_services: bool,
    has_audit: bool,
) -> None:
    """Runs until SIGTERM or SIGINT. SIGHUP reads the node list again."""
    network.wait_until_recovered(network.list_validators(byzantine))
    stop = Event()
    with ExitStack() as stack, ThreadPoolExecutor(5) as pool:
        services = stack.enter_context(Services(network, records)) if has_services else None

        def reload_node_list(*_: object) -> None:
            network.add_joiners()
            if services:
                services.reload_node_lists()

        signal.signal(signal.SIGHUP, reload_node_list)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signal_number, lambda *_: stop.set())
        tasks = [
            pool.submit(monitor_network, network, records, byzantine, interval_seconds, stop),
            pool.submit(probe_network, network, records, byzantine, stop),
        ]
        if services:
            tasks += start_service_tasks(pool, services, has_audit, random.Random(), stop, Event())
        for task in tasks:
            task.add_done_callback(lambda _: stop.set())
        for task in tasks:
            task.result()
