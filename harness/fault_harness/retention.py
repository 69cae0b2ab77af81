"""Checks that pruning never turns a payment into `expired`, and that archives replace it."""

import json
import logging
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .check_history import Entry, find_broken_rule
from .network import Network
from .processes import Processes, create_network
from .records import HarnessError, Report

logger = logging.getLogger(__name__)

VALIDATOR_COUNT = 4
INIT_FLAGS = ("--block-interval-ms", "200", "--transfer-lifetime-ms", "20000")
# Each load fills more than one segment, which is the unit in which space returns.
LOAD_FLAGS = ("--rate", "4000", "--duration", "20", "--memo-bytes", "4096")
MAX_PRUNING_LOAD_COUNT = 4
LOOKUP_TIMEOUT_SECONDS = "5"


@dataclass(frozen=True)
class Commands:
    """Runs `morrow` commands for one network."""

    network: Network

    def run_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = [str(self.network.binary), *map(str, arguments), "--json"]
        return subprocess.run(
            command, cwd=self.network.directory, capture_output=True, text=True, check=False
        )

    def read_output(self, *arguments: object) -> Any:
        process = self.run_command(*arguments)
        if process.returncode != 0:
            raise HarnessError(f"morrow {arguments} failed: {process.stderr}")
        return json.loads(process.stdout)

    def run_load(self) -> None:
        self.read_output("bench", "load", "--directory", ".", *LOAD_FLAGS)


def list_payment_flags(account: str) -> list[str]:
    return ["--key", "account.key", "--receiver", account, "--amount", "1", "--currency", "EUR"]


def run_retention(binary: Path, records: Path) -> Report:
    report = Report()
    with create_network(
        binary.resolve(), records.resolve(), VALIDATOR_COUNT, *INIT_FLAGS
    ) as network:
        validators, commands = network.list_validators(), Commands(network)
        payment, last_height = create_old_blocks(network, records)
        check_archives(commands, payment, last_height, report)
        for index in validators:
            config = network.get_validator_directory(index) / "config.toml"
            config.write_text("retention_hours = 0.01\n" + config.read_text())
        with Processes(network, records) as processes:
            processes.start_validators(validators)
            load_until_pruned(commands, payment, report)
            logger.info("wiping a validator, whose peers no longer have the first blocks")
            processes.kill_validators([0])
            shutil.rmtree(processes.get_data_directory(0))
            processes.start_validators([0])
            network.wait_until_recovered(validators)
            if not is_pruned(commands, 0, payment, report):
                report.add_violation("not-pruned", "the wiped validator does not say pruned")
    return report


def create_old_blocks(network: Network, records: Path) -> tuple[dict[str, Any], int]:
    """Returns the result of a payment, and a height that validator 0 has stored."""
    commands = Commands(network)
    validators = network.list_validators()
    with Processes(network, records) as processes:
        processes.start_validators(validators)
        network.wait_until_recovered(validators)
        account = commands.read_output("keygen", "--output", "account.key")["public_key"]
        flags = [*list_payment_flags(account), "--reference", "first"]
        payment = commands.read_output("submit", "--directory", ".", *flags, "--receipt", "a.json")
        commands.run_load()
        [sample] = network.wait_until_recovered([0])
        processes.terminate_validators(validators)
    return payment, sample["durable_height"]


def check_archives(
    commands: Commands, payment: dict[str, Any], last_height: int, report: Report
) -> None:
    """Exports two adjacent archives, and checks their link, a receipt and a damaged copy."""
    directory, genesis = commands.network.directory, ("--genesis", "genesis.json")
    ranges = {
        "a.archive": (1, payment["height"]),
        "b.archive": (payment["height"] + 1, last_height),
    }
    for name, (first, last) in ranges.items():
        commands.read_output(
            *("archive", "export", "--data-directory", "validator-0/data", *genesis),
            *("--from-height", first, "--to-height", last, "--output", name),
        )
    earlier, later = (commands.read_output("archive", "verify", name, *genesis) for name in ranges)
    if earlier["last_digest"] != later["previous_digest"]:
        report.add_violation("archive", f"{later} does not continue {earlier}")
    commands.read_output(
        *("archive", "receipt", "a.archive", *genesis, "--output", "b.json"),
        *("--sender", payment["sender"], "--id", payment["id"]),
    )
    if (directory / "a.json").read_text() != (directory / "b.json").read_text():
        report.add_violation("archive", "its receipt differs from the original")
    content = bytearray((directory / "b.archive").read_bytes())
    content[len(content) // 2] ^= 1
    (directory / "b.archive").write_bytes(content)
    if commands.run_command("archive", "verify", "b.archive", *genesis).returncode != 1:
        report.add_violation("archive", "verify does not exit 1 after a bit flip")
    report.figures["archived_transfer_count"] = earlier["transfer_count"] + later["transfer_count"]


def load_until_pruned(commands: Commands, payment: dict[str, Any], report: Report) -> None:
    remaining = commands.network.list_validators()
    for _ in range(MAX_PRUNING_LOAD_COUNT):
        commands.run_load()
        remaining = [
            index for index in remaining if not is_pruned(commands, index, payment, report)
        ]
        if not remaining:
            return
    report.add_violation("not-pruned", f"validators {remaining} never say pruned")


def is_pruned(commands: Commands, index: int, payment: dict[str, Any], report: Report) -> bool:
    """Retries `payment` at validator `index` alone, and reports a wrong answer."""
    process = commands.run_command(
        *("submit", *commands.network.get_connection_flags(index), "--trust-validator"),
        *("--id", payment["id"], *list_payment_flags(payment["receiver"])),
        *("--timeout", LOOKUP_TIMEOUT_SECONDS),
    )
    answer = json.loads(process.stdout)
    logger.info("validator %d answers %s", index, answer)
    entry = Entry(payment["height"], payment["sequence"], payment["amount"])
    if rule := find_broken_rule(answer, entry):
        report.add_violation(rule, f"validator {index} answers {answer} to {payment}")
    return "pruned" in process.stdout + process.stderr
