"""Records a hub's answers while its two gateways fail, and compares them with the log."""

import itertools
import random
import shutil
import signal
import sqlite3
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
import requests
from gateway_pair import GatewayPair, create_gateway_pair

from devnet import run_morrow, start_devnet, wait_until

CLIENT_COUNT = 4
TRANSFER_LIFETIME_S = 10
SLOT_S = TRANSFER_LIFETIME_S + 31


class Hub:
    """Payment N has the amount 2N. If 10 divides N, some of its requests have 2N + 1 instead."""

    def __init__(self, gateways: GatewayPair, has_accounts: bool) -> None:
        self.gateways, self.has_accounts = gateways, has_accounts
        self.stop_event = threading.Event()
        self.numbers = itertools.count(1)
        # Each receipt's payment number, amount and sequence number.
        self.receipts: list[tuple[int, int, int]] = []
        self.paid_numbers: set[int] = set()
        # Each rejected request's amount and deadline.
        self.rejections: set[tuple[int, int]] = set()

    def format_identity(self, number: int) -> dict[str, Any]:
        """Three payments differ only in their account, or in their reference's letter case."""
        group, index = divmod(number, 3)
        if self.has_accounts:
            return {"reference": f"r{group}", "account": f"a{index}"}
        return {"reference": f"{('ab', 'aB', 'Ab')[index]}{group}"}

    def create_payment(self, number: int) -> dict[str, Any]:
        amount = 2 * number + (random.randrange(2) if number % 10 == 0 else 0)
        payment = {"receiver": "ab" * 32, "currency": "EUR", "amount": amount}
        if random.random() < 0.5:
            payment["expires_at_ms"] = int(time.time() * 1000) + random.randint(-200, 500)
        return self.format_identity(number) | payment

    def post_json(self, path: str, body: Any) -> Any:
        url = f"http://{random.choice(self.gateways.addresses)}{path}"
        headers = {"Authorization": f"Bearer {self.gateways.token}"}
        try:
            return requests.post(url, json=body, headers=headers, timeout=10).json()
        except requests.RequestException:
            time.sleep(0.05)
            return {}

    def record_receipt(self, number: int, receipt: Any) -> None:
        self.receipts.append((number, receipt["transfer"]["amount"], receipt["sequence"]))
        self.paid_numbers.add(number)

    def check_result(self, payment: dict[str, Any], result: Any) -> None:
        amount = payment["amount"]
        if receipt := result.get("receipt") or result.get("original", {}).get("receipt"):
            assert (receipt["transfer"]["amount"] == amount) == ("receipt" in result), result
            self.record_receipt(amount // 2, receipt)
        if result.get("error") == "deadline_passed":
            self.rejections.add((amount, payment["expires_at_ms"]))
        assert result.get("error") != "conflict" or amount // 2 % 10 == 0, result
        assert result.get("error") != "invalid_request", result

    def check_lookup(self, number: int) -> None:
        was_paid = number in self.paid_numbers
        answer = self.post_json("/v1/lookups", self.format_identity(number))
        assert not (was_paid and answer.get("error") in ("not_found", "pending")), answer
        if "sequence" in answer:
            self.record_receipt(number, answer)

    def run_client(self) -> None:
        while not self.stop_event.is_set():
            numbers = [next(self.numbers) for _ in range(30)]
            for oldest in (1, max(1, numbers[0] - 200)):
                numbers += random.choices(range(oldest, numbers[0] + 1), k=10)
            payments = list(map(self.create_payment, numbers))
            if results := self.post_json("/v1/batches", {"payments": payments}).get("results"):
                for payment, result in zip(payments, results, strict=True):
                    self.check_result(payment, result)
            self.check_lookup(random.choice(numbers))

    def wait_for_payments(self) -> None:
        count = len(self.paid_numbers)
        wait_until("further references are paid", lambda: len(self.paid_numbers) > count + 200)


def inject_faults(hub: Hub, index: int) -> None:
    gateways, devnet = hub.gateways, hub.gateways.devnet
    state_path = gateways.directory / f"{index}/bank.key.state"
    gateways.processes[index].send_signal(signal.SIGSTOP)
    time.sleep(4)
    gateways.processes[index].send_signal(signal.SIGCONT)
    hub.wait_for_payments()
    for is_restored in (False, True):
        gateways.kill_gateway(index)
        if is_restored:
            for suffix in ("-wal", "-shm", "-journal"):
                Path(f"{state_path}{suffix}").unlink(missing_ok=True)
            shutil.copyfile(gateways.directory / "backup", state_path)
        gateways.start_gateway(index)
        hub.wait_for_payments()
    devnet.kill_validator(index)
    hub.wait_for_payments()
    devnet.start_validator(index)
    wait_until("the validator is ready", lambda: devnet.is_ready(index))


@pytest.mark.parametrize("keygen_flags", [[], ["--accounts"]])
def test_each_reference_is_paid_once_and_every_answer_is_true(
    tmp_path: Path, keygen_flags: list[str]
) -> None:
    lifetime_flag = f"--transfer-lifetime-ms={TRANSFER_LIFETIME_S * 1000}"
    with (
        start_devnet(tmp_path, "init", lifetime_flag) as devnet,
        create_gateway_pair(devnet, *keygen_flags) as gateways,
        ThreadPoolExecutor(CLIENT_COUNT) as executor,
    ):
        for index in range(2):
            gateways.start_gateway(index)
        hub = Hub(gateways, has_accounts=bool(keygen_flags))
        clients = [executor.submit(hub.run_client) for _ in range(CLIENT_COUNT)]
        try:
            hub.wait_for_payments()
            with closing(sqlite3.connect(f"{gateways.key_path}.state")) as connection:
                connection.execute("VACUUM INTO ?", [str(gateways.directory / "backup")])
            run_morrow("reconfigure", "rehearse", "--directory", devnet.directory)
            # The network removes repeats within a slot, so only a later one tests the state files.
            deadline, indexes = time.monotonic() + SLOT_S, itertools.cycle(range(2))
            while time.monotonic() < deadline:
                inject_faults(hub, next(indexes))
            inject_faults(hub, next(indexes))
        finally:
            hub.stop_event.set()
            for client in clients:
                client.result()
        assert [process.poll() for process in gateways.processes.values()] == [None, None]
        transfers = gateways.read_log()
    assert set(Counter(it["amount"] // 2 for it in transfers).values()) == {1}
    logged = {(it["amount"] // 2, it["amount"], it["sequence"]) for it in transfers}
    assert set(hub.receipts) - logged == set()
    assert hub.rejections
    assert hub.rejections.isdisjoint((it["amount"], it.get("expires_at_ms")) for it in transfers)
