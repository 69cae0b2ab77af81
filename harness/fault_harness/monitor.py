"""Samples every validator from one machine, so that all samples share one clock."""

from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from threading import Event

from .network import Network
from .records import write_json_line

MAX_MEMBER_COUNT = 512


def monitor_network(
    network: Network, records: Path, byzantine: frozenset[int], interval_seconds: float, stop: Event
) -> None:
    """Appends to each honest validator's `samples-I.jsonl` until `stop` is set."""

    def monitor_validator(index: int) -> None:
        with (records / f"samples-{index}.jsonl").open("a") as file:
            while not stop.wait(interval_seconds):
                if sample := network.fetch_sample(index):
                    write_json_line(file, sample)

    tasks: dict[int, Future[None]] = {}
    with ThreadPoolExecutor(MAX_MEMBER_COUNT) as pool:
        # A change of epoch may add a validator.
        while not stop.is_set():
            for index in network.list_validators(byzantine.union(tasks)):
                tasks[index] = pool.submit(monitor_validator, index)
            stop.wait(interval_seconds)
        for task in tasks.values():
            task.result()
