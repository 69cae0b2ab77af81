"""Verifies the log and receipts again with the Python client, which shares no validator code."""

import random
from dataclasses import asdict
from pathlib import Path

from morrow_client import (
    Acknowledged,
    Block,
    Client,
    MorrowError,
    Network,
    Transfer,
    load_nodes,
)

from .records import Block as RecordedBlock
from .records import Report, format_json_line, read_json_lines

RETRIED_TRANSFER_COUNT = 100

# A transfer of the log, with its height and sequence number.
Ordered = tuple[Transfer, int, int]


def audit_network(directory: Path, records: Path, honest: list[int], report: Report) -> None:
    """Compares the running network in `directory` with the reference log in `records`."""
    network = Network.load(directory / "genesis.json")
    nodes = [node for node in load_nodes(directory / "nodes.json") if node.index in honest]
    retried: list[Ordered] = []
    signature_count = 0
    with Client(network, nodes) as client:
        try:
            reference = read_json_lines(records / "blocks.jsonl")
            for expected, block in zip(reference, client.follow(), strict=False):
                audit_block(network, block, expected, report)
                signature_count += len(block.transfers)
                if block.transfers:
                    sequence, transfer = random.choice(list(block.iter_transfers()))
                    retried.append((transfer, block.header.height, sequence))
        except MorrowError as error:
            report.add_violation("invalid-proof", f"the Python client refuses the log: {error}")
    retried = random.sample(retried, min(len(retried), RETRIED_TRANSFER_COUNT))
    for node in nodes:
        with Client(network, [node], trusted=node.index) as client:
            audit_retries(client, node.index, retried, report)
    report.figures["audit"] = {
        "signature_count": signature_count,
        "receipt_count": len(retried) * len(nodes),
    }


def audit_validator(directory: Path, records: Path, index: int, honest: list[int]) -> None:
    """Writes `audit-I.json` for validator `index`. The `honest` ones take the heights in turn."""
    network, report = Network.load(directory / "genesis.json"), Report()
    nodes = [node for node in load_nodes(directory / "nodes.json") if node.index == index]
    last_height = len((records / f"log-{index}.sha256").read_text().split())
    heights = range(honest.index(index) + 1, last_height + 1, len(honest))
    ordered: list[Ordered] = []
    with Client(network, nodes, trusted=index) as client:
        try:
            for height in heights:
                [block] = client.follow(height, height)
                audit_signatures(network, block, report)
                ordered += [
                    (transfer, height, number) for number, transfer in block.iter_transfers()
                ]
        except MorrowError as error:
            report.add_violation("invalid-proof", f"the Python client refuses the log: {error}")
        retried = random.sample(ordered, min(len(ordered), RETRIED_TRANSFER_COUNT))
        audit_retries(client, index, retried, report)
    report.figures.update(
        heights=list(heights), signature_count=len(ordered), receipt_count=len(retried)
    )
    (records / f"audit-{index}.json").write_text(format_json_line(asdict(report)))


def audit_signatures(network: Network, block: Block, report: Report) -> None:
    """The client has verified the certificate, root and link, but no transfer's signature."""
    for sequence, transfer in block.iter_transfers():
        if not transfer.has_valid_signature(network):
            report.add_violation("invalid-signature", f"sequence {sequence} has {transfer.fields}")


def audit_block(network: Network, block: Block, expected: RecordedBlock, report: Report) -> None:
    audit_signatures(network, block, report)
    header = block.header
    transfers = []
    for sequence, transfer in block.iter_transfers():
        fields = transfer.fields
        transfers.append((sequence, fields.sender.hex(), str(fields.id), fields.amount))
    if (header.view, header.timestamp_ms) != (expected["view"], expected["timestamp_ms"]) or (
        transfers != [tuple(transfer) for transfer in expected["transfers"]]
    ):
        report.add_violation("divergence", f"the two clients differ at height {header.height}")


def audit_retries(client: Client, index: int, retried: list[Ordered], report: Report) -> None:
    """Expects validator `index` alone to answer each retry with the original position."""
    outcomes = client.submit_all(transfer for transfer, _, _ in retried)
    for (_, height, sequence), outcome in zip(retried, outcomes, strict=True):
        if not isinstance(outcome, Acknowledged):
            detail = f"validator {index} answers a retry of sequence {sequence} with {outcome}"
            report.add_violation("retry-failed", detail)
        elif (outcome.receipt.height, outcome.receipt.sequence) != (height, sequence):
            detail = f"validator {index} has sequence {sequence} at {outcome.receipt.sequence}"
            report.add_violation("moved", detail)
