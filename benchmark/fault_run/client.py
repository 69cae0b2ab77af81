"""A generator host's part: the load, and single payments whose receipts it keeps."""

import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..commands import run_command
from ..generator import get_load_flags, summarize_load
from ..hosts import Host
from ..results import write_result
from ..schedule import sleep_until
from ..validator import ATTACK_CURRENCY
from .events import SUFFIX, Event, EventLog
from .setup import SEED, Context

# Longer than an outage, and shorter than a transfer's lifetime.
TRANSFER_TIMEOUT_SECONDS = 240
PAYMENT_INTERVAL_SECONDS = 5


def run_client(context: Context, host: Host) -> None:
    scheduled, network, roles = context.scheduled, context.network, context.scheduled.roles
    events = EventLog(context.output_directory / f"generator-{host.index}{SUFFIX}")
    events.record_event("boot", load_start_time=scheduled.load_start_time)
    histogram, history = network.directory / "histogram.json", network.directory / "history.jsonl"
    command = [
        *(network.binary, "bench", "load", "--directory", network.directory, "--seed", SEED),
        *("--histogram", histogram, "--history", history, "--timeout", TRANSFER_TIMEOUT_SECONDS),
        *get_load_flags(context.bundle.hosts, host, scheduled),
    ]
    with ThreadPoolExecutor() as pool:
        payments = pool.submit(collect_receipts, context, events, f"receipts-{host.index}")
        load = run_command(command, scheduled.end_time, expected_codes=[0, 1])
        events.record_event("load", output=load.stderr[-2000:])
        result = context.create_result("generator", host.index)
        result["load"] = summarize_load(histogram, scheduled.run.rate)
        write_result(result, context.output_directory)

        def check_history() -> None:
            site = context.bundle.hosts.list_indexes("validator", host.site)
            sources = [index for index in site if index in roles.steady and index != roles.busiest]
            flags = network.get_connection_flags(sources[host.index % len(sources)])
            context.run_morrow("bench", "check", *flags, "--history", history)

        events.run_step("history", scheduled.end_time, check_history)
        payments.result()


def collect_receipts(context: Context, events: EventLog, name: str) -> None:
    """Pays as a bank does. Afterwards, the wiped validator must return the same receipts."""
    scheduled, network, output = context.scheduled, context.network, context.output_directory / name
    key, genesis = network.directory / "bank.key", network.directory / "genesis.json"
    output.mkdir()
    shutil.copy(genesis, output / "first.genesis")
    sleep_until(scheduled.load_start_time)
    text = context.run_morrow("keygen", "--output", key, "--genesis", genesis, "--json")
    flags = [
        *("--directory", network.directory, "--validator", scheduled.roles.busiest, "--key", key),
        *("--receiver", json.loads(text)["public_key"], "--currency", ATTACK_CURRENCY, "--json"),
    ]
    receipts: dict[Path, Event] = {}

    def pay_reference() -> None:
        number = len(receipts) + 1
        path = output / f"{number}.json"
        payment = ["--reference", number, "--amount", number, "--receipt", path]
        payment += ["--max-amount", f"{ATTACK_CURRENCY}={number}"]
        receipts[path] = json.loads(context.run_morrow("submit", *flags, *payment))

    while events.run_step(f"payment-{len(receipts) + 1}", scheduled.load_end_time, pay_reference):
        time.sleep(PAYMENT_INTERVAL_SECONDS)

    def compare_receipts() -> Event:
        shutil.copy(genesis, output / "last.genesis")
        nodes = ["--directory", network.directory, "--genesis", output / "last.genesis"]
        context.run_morrow("genesis", "update", *nodes)
        wiped, changed = network.get_connection_flags(scheduled.roles.busiest), []
        for path, payment in receipts.items():
            copy = network.directory / "receipt.json"
            copy.unlink(missing_ok=True)
            lookup = ["--sender", payment["sender"], "--id", payment["id"], "--output", copy]
            context.run_morrow("receipt", *wiped, *lookup)
            if copy.read_bytes() != path.read_bytes():
                changed.append(path.name)
        return {"changed": changed}

    events.run_step("receipts", scheduled.end_time, compare_receipts)
