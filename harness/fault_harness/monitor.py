"""Samples every validator from one machine, so that all samples share one clock."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from .network import Network
from .records import write_json_line


def monitor_network(
    network: Network, records: Path, byzantine: frozenset[int], interval_seconds: float, stop: Event
) -> None:
    """Appends to each honest validator's `samples-I.jsonl` until `stop` is set."""

    def monitor_validator(index: int) -> None:
        with (records / f"samples-{index}.jsonl").open("a") as file:
            while not stop.wait(interval_seconds):
                if sample := network.fetch_sample(index):
                    write_json_line(file, sample)

    validators = network.list_validators(byzantine)
    with ThreadPoolExecutor(len(validators)) as pool:
        list(pool.map(monitor_validator, validators))
