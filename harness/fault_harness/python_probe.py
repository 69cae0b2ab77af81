"""Submits new, conflicting, expired and repeated transfers through the Python client."""

import random
import time
from pathlib import Path
from threading import Event
from uuid import UUID

from morrow_client import (
    Acknowledged,
    Client,
    Conflict,
    Outcome,
    SigningKey,
    StoppedError,
    Transfer,
    Unknown,
    generate_transfer_id,
)

from .network import Network
from .probe import ROUND_INTERVAL_SECONDS, SUBMIT_TIMEOUT_SECONDS
from .records import PYTHON_HISTORY, Result, write_json_line

NEW_TRANSFER_COUNT = 10
RETRY_COUNT = 5


def convert_outcome(transfer: Transfer, outcome: Outcome) -> Result:
    fields, status = transfer.fields, type(outcome).__name__.lower()
    result = Result(
        sender=fields.sender.hex(), id=str(fields.id), amount=fields.amount, status=status
    )
    if isinstance(outcome, Acknowledged | Conflict):
        result["height"], result["sequence"] = outcome.receipt.height, outcome.receipt.sequence
    return result


def run_python_probe(network: Network, records: Path, stop: Event) -> None:
    """Submits until `stop` is set, then repeats each transfer whose outcome was unknown.

    The client trusts no validator, and keeps its first node list through every change of epoch.
    A new generation gets a new client, which first repeats the transfers that its end interrupted.
    """
    key, lifetime_ms = SigningKey.generate(), network.genesis.transfer_lifetime_ms
    sent: list[Transfer] = []
    unknown: list[Transfer] = []

    def run_client(client: Client) -> None:
        def sign_transfer(transfer_id: UUID, amount: int) -> Transfer:
            return key.sign_transfer(
                client.network,
                receiver=key.public_key,
                amount=amount,
                currency="EUR",
                transfer_id=transfer_id,
            )

        def submit_transfers(transfers: list[Transfer], timeout_seconds: float | None) -> None:
            outcomes = client.submit_all(transfers, timeout_s=timeout_seconds)
            for transfer, outcome in zip(transfers, outcomes, strict=True):
                write_json_line(file, {**convert_outcome(transfer, outcome), "time": time.time()})
                if isinstance(outcome, Unknown):
                    unknown.append(transfer)

        submit_transfers(unknown.copy(), SUBMIT_TIMEOUT_SECONDS)
        while not stop.wait(ROUND_INTERVAL_SECONDS):
            transfers = [sign_transfer(client.generate_id(), 1) for _ in range(NEW_TRANSFER_COUNT)]
            expired_id = generate_transfer_id(int(time.time() * 1000) - 2 * lifetime_ms)
            transfers += [sign_transfer(transfers[0].fields.id, 2), sign_transfer(expired_id, 3)]
            sent.extend(transfers)
            submit_transfers(transfers + random.sample(sent, RETRY_COUNT), SUBMIT_TIMEOUT_SECONDS)
        submit_transfers(unknown.copy(), None)

    with (records / PYTHON_HISTORY).open("w") as file:
        while True:
            generation_count = network.count_generations()
            try:
                with Client.from_directory(network.directory) as client:
                    return run_client(client)
            except StoppedError:
                if generation_count == network.count_generations():
                    raise
