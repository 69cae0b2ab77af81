"""Reads the reference log, and each honest validator's log and evidence, into a record."""

import hashlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .network import Network
from .records import Block, HarnessError, Header, format_json_line
from .workers import create_worker_pool


def collect_reference(network: Network, records: Path, byzantine: frozenset[int]) -> int:
    """Writes `blocks.jsonl` and `headers.jsonl` from one honest log. Returns the last height.

    Call it after the clients have stopped, so that the log covers every result.
    """
    samples = network.fetch_samples(network.list_validators(byzantine))
    whole = [index for index, sample in samples.items() if sample["missing_block_count"] == 0]
    if not whole:
        raise HarnessError("no honest validator answers and holds its whole history")
    source = max(whole, key=lambda index: samples[index]["durable_height"])
    last_height = max(sample["finalized_height"] for sample in samples.values()) + 1
    with (
        create_worker_pool() as pool,
        (records / "blocks.jsonl").open("w") as blocks,
        (records / "headers.jsonl").open("w") as headers,
    ):
        lines = follow_log(network, network.get_connection_flags(source), last_height)
        for block, header in pool.imap(convert_block, lines):
            blocks.write(block)
            headers.write(header)
    return last_height


def convert_block(line: bytes) -> tuple[str, str]:
    """Returns the lines of `blocks.jsonl` and `headers.jsonl` for one line of `follow --json`."""
    content = json.loads(line)
    height, view, timestamp_ms = content["height"], content["view"], content["timestamp_ms"]
    transfers = [
        (transfer["sequence"], transfer["sender"], transfer["id"], transfer["amount"])
        for transfer in content["transfers"]
    ]
    block = Block(height=height, view=view, timestamp_ms=timestamp_ms, transfers=transfers)
    header = Header(
        height=height,
        view=view,
        timestamp_ms=timestamp_ms,
        transfer_count=len(transfers),
        sha256=hashlib.sha256(line).hexdigest(),
    )
    return format_json_line(block), format_json_line(header)


def collect_validator(network: Network, records: Path, index: int, min_height: int = 1) -> None:
    """Writes `log-I.sha256` and `evidence-I.jsonl`, on the machine of validator `index`."""
    [sample] = network.wait_until_recovered([index])
    last_height = max(min_height, sample["finalized_height"] + 1)
    flags = network.get_connection_flags(index)
    write_digests(network, flags, last_height, records / f"log-{index}.sha256")
    config = network.get_validator_directory(index) / "config.toml"
    command = [str(network.binary), "evidence", "export", "--config", str(config)]
    output = subprocess.check_output([*command, "--log-level", "error"])
    (records / f"evidence-{index}.jsonl").write_bytes(output)


def write_digests(network: Network, flags: list[str], last_height: int, path: Path) -> None:
    """Writes the digest of each block of the node that the connection `flags` name."""
    lines = follow_log(network, flags, last_height)
    path.write_text("".join(hashlib.sha256(line).hexdigest() + "\n" for line in lines))


def follow_log(network: Network, flags: list[str], last_height: int) -> Iterator[bytes]:
    command = [
        *(str(network.binary), "follow", "--json", "--timeout", "60", "--log-level", "error"),
        *("--from-height", "1", "--to-height", str(last_height)),
        *flags,
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=1 << 20) as process:
        assert process.stdout is not None
        yield from process.stdout
    if process.returncode != 0:
        raise HarnessError(f"follow with {flags} exited with code {process.returncode}")
