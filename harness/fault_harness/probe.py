"""A client that sends what `bench load` does not: conflicts, old ids and late retries."""

import json
import random
import subprocess
import tempfile
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event, Lock
from typing import TextIO

from .network import Network
from .records import (
    FRESH_AMOUNTS,
    GENERATION_ENDED,
    MAX_ID_LEAD_MS,
    RESUMPTION_LIMIT_SECONDS,
    STEPPED_AMOUNT,
    HarnessError,
    Result,
    write_json_line,
)

SUBMIT_TIMEOUT_SECONDS = 8
ROUND_INTERVAL_SECONDS = 0.5


def create_id(created_ms: int) -> str:
    """Returns a version 7 UUID whose creation time is `created_ms`."""
    version, variant = 7 << 76, 2 << 62
    return str(uuid.UUID(int=created_ms << 80 | version | variant | random.getrandbits(62)))


class Probe:
    """Submits through `morrow submit` and records every answer."""

    def __init__(self, network: Network, trusted: list[int], key: Path, history: TextIO) -> None:
        self._network = network
        self._trusted = trusted
        self._key = key
        self._history = history
        self._lock = Lock()
        self._has_fresh_id_expired = False
        # The true time at which each fresh id was created.
        self._creation_times: dict[str, float] = {}
        self._sent: list[tuple[str, int]] = []
        command = [str(network.binary), "keygen", "--output", str(key), "--json"]
        self._account = json.loads(subprocess.check_output(command))["public_key"]

    def _get_id_time_ms(self) -> int:
        """Returns the later of the true time and block time, as the clients do for a new id."""
        block_times = (self._network.fetch_block_time_ms(index) for index in self._trusted)
        block_time_ms = next(filter(None, block_times), 0) if self._has_fresh_id_expired else 0
        return max(block_time_ms, int(time.time() * 1000))

    def _create_fresh_id(self) -> str:
        transfer_id = create_id(self._get_id_time_ms())
        self._creation_times[transfer_id] = time.time()
        return transfer_id

    def plan_round(self) -> list[tuple[str, int]]:
        """Returns the (id, amount) pairs to submit concurrently."""
        now_ms = self._get_id_time_ms()
        oldest_ms = now_ms - self._network.genesis.transfer_lifetime_ms
        contested_id = self._create_fresh_id()
        submissions = [
            *((contested_id, amount) for amount in FRESH_AMOUNTS),
            (create_id(oldest_ms - 60_000), 3),
            # These two race with the ends of the id's range.
            (create_id(oldest_ms + random.randrange(-1_000, 2_000)), 4),
            (create_id(now_ms + MAX_ID_LEAD_MS + random.randrange(-1_000, 2_000)), 5),
        ]
        retries = random.sample(self._sent, min(3, len(self._sent)))
        self._sent += submissions
        return submissions + retries

    def make_payment(self, validators: list[int], offset_seconds: int = 0) -> None:
        """Submits a new id of the time `offset_seconds` ahead, until a receipt or the timeout."""
        deadline = time.monotonic() + RESUMPTION_LIMIT_SECONDS
        status = "expired"
        while status != "acknowledged" and time.monotonic() < deadline:
            if status != "expired":
                time.sleep(ROUND_INTERVAL_SECONDS)
            elif offset_seconds:
                stepped_id = create_id(int((time.time() + offset_seconds) * 1000))
                self._sent.append((stepped_id, STEPPED_AMOUNT))
            else:
                self._sent.append((self._create_fresh_id(), FRESH_AMOUNTS[0]))
            status = self.submit_transfer(self._sent[-1], validators)

    def list_stepped_submissions(self) -> list[tuple[str, int]]:
        return [submission for submission in self._sent if submission[1] == STEPPED_AMOUNT]

    def submit_transfer(
        self, submission: tuple[str, int], validators: list[int] | None = None
    ) -> str:
        """Returns the status. It trusts one validator, so a single false `expired` is recorded."""
        transfer_id, amount = submission
        validator = random.choice(validators or self._trusted)
        command = [
            *(str(self._network.binary), "submit", "--json", "--trust-validator"),
            *("--directory", str(self._network.directory), "--validator", str(validator)),
            *("--key", str(self._key), "--receiver", self._account, "--currency", "EUR"),
            *("--id", transfer_id, "--amount", str(amount)),
            *("--timeout", str(SUBMIT_TIMEOUT_SECONDS)),
        ]
        generation_count = self._network.count_generations()
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if not process.stdout:
            if (
                GENERATION_ENDED in process.stderr
                and generation_count < self._network.count_generations()
            ):
                return self.submit_transfer(submission, validators)
            raise HarnessError(f"submit printed no result for {transfer_id}: {process.stderr}")
        answer = json.loads(process.stdout)
        # A conflict prints the other transfer's amount; the history holds the submitted one.
        result = Result(
            sender=self._account, id=transfer_id, amount=amount, status=answer["status"]
        )
        if "height" in answer:
            result["height"], result["sequence"] = answer["height"], answer["sequence"]
        if transfer_id in self._creation_times:
            result["created"] = self._creation_times[transfer_id]
            self._has_fresh_id_expired |= result["status"] == "expired"
        with self._lock:
            write_json_line(self._history, {**result, "validator": validator, "time": time.time()})
        return result["status"]


@contextmanager
def open_probe(network: Network, history_path: Path, trusted: list[int]) -> Iterator[Probe]:
    with tempfile.TemporaryDirectory() as key_directory, history_path.open("a") as history:
        yield Probe(network, trusted, Path(key_directory) / "account.key", history)


def probe_network(network: Network, records: Path, byzantine: frozenset[int], stop: Event) -> None:
    """Appends to `history-probe.jsonl` until `stop` is set."""
    honest = network.list_validators(byzantine)
    with (
        open_probe(network, records / "history-probe.jsonl", honest) as probe,
        ThreadPoolExecutor(8) as pool,
    ):
        while not stop.wait(ROUND_INTERVAL_SECONDS):
            list(pool.map(probe.submit_transfer, probe.plan_round()))
