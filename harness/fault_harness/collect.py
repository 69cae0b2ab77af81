"""Reads every honest validator's log and evidence into a record directory."""

import hashlib
import json
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .network import Network
from .records import Block, HarnessError, Header, write_json_line

RECOVERY_TIMEOUT_SECONDS = 180
MAX_CONCURRENT_READERS = 8


def collect_logs(network: Network, records: Path, byzantine: frozenset[int]) -> None:
    """Writes `log-I.sha256` for each validator, and the first one's blocks as the reference.

    Call it after the clients have stopped, so that the logs cover every result.
    """
    validators = network.list_validators(byzantine)
    samples = network.wait_until_recovered(validators, RECOVERY_TIMEOUT_SECONDS)
    last_height = max(sample["finalized_height"] for sample in samples) + 1

    def collect_log(index: int) -> None:
        lines = follow_log(network, index, last_height)
        if index == validators[0]:
            lines = write_reference_log(lines, records)
        with (records / f"log-{index}.sha256").open("w") as file:
            file.writelines(hashlib.sha256(line).hexdigest() + "\n" for line in lines)

    with ThreadPoolExecutor(MAX_CONCURRENT_READERS) as pool:
        list(pool.map(collect_log, validators))


def follow_log(network: Network, index: int, last_height: int) -> Iterator[bytes]:
    command = [
        *(str(network.binary), "follow", "--json", "--timeout", "60", "--log-level", "error"),
        *("--from-height", "1", "--to-height", str(last_height)),
        *network.get_connection_flags(index),
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=1 << 20) as process:
        assert process.stdout is not None
        yield from process.stdout
    if process.returncode != 0:
        raise HarnessError(f"follow on validator {index} exited with code {process.returncode}")


def write_reference_log(lines: Iterator[bytes], records: Path) -> Iterator[bytes]:
    """Writes `blocks.jsonl` and `headers.jsonl` from `lines`, and yields each line unchanged."""
    with (
        (records / "blocks.jsonl").open("w") as blocks,
        (records / "headers.jsonl").open("w") as headers,
    ):
        for line in lines:
            block = json.loads(line)
            height, view, timestamp_ms = block["height"], block["view"], block["timestamp_ms"]
            transfers = [
                (transfer["sequence"], transfer["sender"], transfer["id"], transfer["amount"])
                for transfer in block["transfers"]
            ]
            write_json_line(
                blocks,
                Block(height=height, view=view, timestamp_ms=timestamp_ms, transfers=transfers),
            )
            write_json_line(
                headers,
                Header(
                    height=height,
                    view=view,
                    timestamp_ms=timestamp_ms,
                    transfer_count=len(transfers),
                ),
            )
            yield line


def collect_evidence(network: Network, records: Path, index: int) -> None:
    """Writes `evidence-I.jsonl`. It reads the data directory, so it runs on that machine."""
    config = network.get_validator_directory(index) / "config.toml"
    command = [str(network.binary), "evidence", "export", "--config", str(config)]
    output = subprocess.check_output([*command, "--log-level", "error"])
    (records / f"evidence-{index}.jsonl").write_bytes(output)
