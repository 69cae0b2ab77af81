"""Pays files with `morrow submit`, which is killed, and whose state file is restored or lost."""

import json
import random
import shutil
import subprocess
import time
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path
from threading import Event
from typing import Any

from .network import WAIT_TIMEOUT_SECONDS, Network
from .records import (
    AMOUNTS_PER_REFERENCE,
    Exchange,
    HarnessError,
    Result,
    write_json_line,
)

ROWS_PER_FILE = 20
# Above every reference of the hub, because the checker recognizes a reference by its amount.
FIRST_REFERENCE = 10**6
FIRST_MASTER_REFERENCE = 2 * FIRST_REFERENCE
MASTER_ACCOUNT_COUNT = 7
ROUND_INTERVAL_SECONDS = 1
# A run is killed after one of these times.
RUN_SECONDS = (0.05, 0.2, 0.5, 10, 10)
STATE_FAULT_PROBABILITY = 0.15


class FilePayer:
    """Records each row's result as an exchange, with the status that a gateway would give."""

    def __init__(self, network: Network, records: Path, is_master: bool) -> None:
        self._network, self._records = network, records
        self._is_master = is_master
        self._directory = network.directory / ("master-payer" if is_master else "payer")
        self._backup = self._directory.with_suffix(".backup")
        self._directory.mkdir()
        genesis = f"--genesis={network.directory / 'genesis.json'}"
        command = [
            str(network.binary),
            "keygen",
            "--json",
            genesis,
            *(["--accounts"] if is_master else []),
            f"--output={self._directory}/key",
        ]
        self._account = json.loads(subprocess.check_output(command))["public_key"]
        shutil.copytree(self._directory, self._backup)
        command = [str(network.binary), "status", "--json", f"--directory={network.directory}"]
        self._network_id = json.loads(subprocess.check_output(command))["network_id"]
        # The `--created` time of each file.
        self.creation_times: list[str] = []

    def _run_command(self, timeout_seconds: float, *arguments: str) -> list[dict[str, Any]]:
        """Returns the complete output lines, also of a command that is killed at the timeout."""
        command = [
            *(str(self._network.binary), *arguments, "--json", f"--key={self._directory / 'key'}"),
            f"--directory={self._network.directory}",
        ]
        with (
            (self._records / "payer.log").open("ab") as log,
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True) as process,
        ):
            with suppress(subprocess.TimeoutExpired):
                process.wait(timeout_seconds)
            process.kill()
            return [json.loads(line) for line in process.communicate()[0].split("\n")[:-1]]

    def _record_answer(self, reference: int, answer: dict[str, Any], request_time: float) -> bool:
        """Returns whether `answer` says that `reference` is paid."""
        amount = reference * AMOUNTS_PER_REFERENCE
        statuses = {"acknowledged": HTTPStatus.OK, "unknown": None}
        exchange = Exchange(
            gateway="submit",
            reference=reference,
            amount=amount,
            request_time=request_time,
            time=time.time(),
            # Every row is valid and unchanged, so any refusal is a wrong answer.
            status=statuses.get(answer["status"], HTTPStatus.BAD_REQUEST),
        )
        if exchange["status"] == HTTPStatus.OK:
            exchange["receipt"] = Result(
                sender=answer["sender"],
                id=answer["id"],
                amount=amount,
                status="acknowledged",
                height=answer["height"],
                sequence=answer["sequence"],
                request_time=request_time,
            )
            with (self._records / "history-payer.jsonl").open("a") as file:
                write_json_line(file, exchange["receipt"])
        else:
            exchange["error"] = json.dumps(answer)
        with (self._records / "exchanges-payer.jsonl").open("a") as file:
            write_json_line(file, exchange)
        return "receipt" in exchange

    def pay_file(self, index: int, timeout_seconds: float) -> bool:
        """Returns whether every row of the file with `index` is acknowledged."""
        first = FIRST_MASTER_REFERENCE if self._is_master else FIRST_REFERENCE
        first, path = first + index * ROWS_PER_FILE, self._directory / "file.csv"
        rows = (
            f"row-{reference},{self._account},{reference * AMOUNTS_PER_REFERENCE},EUR"
            + (f",account-{reference % MASTER_ACCOUNT_COUNT}\n" if self._is_master else "\n")
            for reference in range(first, first + ROWS_PER_FILE)
        )
        header = "reference,receiver,amount,currency" + (",account\n" if self._is_master else "\n")
        path.write_text(header + "".join(rows))
        request_time, created = time.time(), f"--created={self.creation_times[index]}"
        answers = self._run_command(timeout_seconds, "submit", f"--file={path}", created)
        paid_count = sum(
            self._record_answer(int(answer["reference"].removeprefix("row-")), answer, request_time)
            for answer in answers
        )
        return paid_count == ROWS_PER_FILE

    def add_file(self) -> int:
        """Returns its index."""
        self.creation_times.append(time.strftime("%FT%TZ", time.gmtime(time.time() - 5)))
        return len(self.creation_times) - 1

    def disturb_state_file(self, rng: random.Random) -> None:
        """Takes a backup, restores the last one, or rebuilds the state file from the log."""
        source, target = self._directory, self._backup
        if (action := rng.choice(["back-up", "restore", "rebuild"])) == "restore":
            source, target = target, source
        if action == "rebuild":
            for path in self._directory.glob("key.state*"):
                path.unlink()
        else:
            shutil.rmtree(target)
            shutil.copytree(source, target)
        self.reconcile_state_file()

    def reconcile_state_file(self) -> None:
        if not self._run_command(max(RUN_SECONDS), "reconcile"):
            self._run_command(max(RUN_SECONDS), "reconcile", f"--adopt-state={self._network_id}")


def run_file_payer(
    network: Network, records: Path, is_master: bool, rng: random.Random, stop: Event
) -> None:
    """Pays new and old files until `stop` is set, and then every file once more."""
    payer = FilePayer(network, records, is_master)
    while not stop.wait(ROUND_INTERVAL_SECONDS):
        if rng.random() < STATE_FAULT_PROBABILITY:
            payer.disturb_state_file(rng)
        is_new = not payer.creation_times or rng.random() < 0.3
        index = payer.add_file() if is_new else rng.randrange(len(payer.creation_times))
        payer.pay_file(index, rng.choice(RUN_SECONDS))
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    for index in range(len(payer.creation_times)):
        while not payer.pay_file(index, max(RUN_SECONDS)):
            if time.monotonic() > deadline:
                raise HarnessError(f"file {index} is not paid; see payer.log")
            payer.reconcile_state_file()
            time.sleep(ROUND_INTERVAL_SECONDS)
