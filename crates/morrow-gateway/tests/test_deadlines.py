"""Payments whose deadlines pass during a stall."""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import requests
from gateway_pair import GatewayPair

from devnet import TIMEOUT_S, VALIDATOR_COUNT, Devnet

PAYMENT_COUNT = 200


def pay_batch(gateways: GatewayPair, amounts: range, lifetime_ms: int) -> Any:
    deadline_ms = int(time.time() * 1000) + lifetime_ms
    fields: dict[str, Any] = {
        "receiver": "ab" * 32,
        "currency": "EUR",
        "expires_at_ms": deadline_ms,
    }
    return requests.post(
        f"http://{gateways.addresses[0]}/v1/batches",
        json={"payments": [{"reference": f"r{it}", "amount": it, **fields} for it in amounts]},
        headers={"Authorization": f"Bearer {gateways.token}"},
        timeout=TIMEOUT_S,
    ).json()["results"]


def count_busy_answers(devnet: Devnet) -> int:
    ports = (devnet.base_port + 3 * index + 2 for index in range(VALIDATOR_COUNT))
    pages = (requests.get(f"http://127.0.0.1:{it}/metrics", timeout=TIMEOUT_S).text for it in ports)
    return sum(map(int, re.findall(r'morrow_results_total{result="busy"} (\d+)', "".join(pages))))


def test_rejected_payments_are_not_sent_again(gateways: GatewayPair) -> None:
    devnet = gateways.devnet
    gateways.start_gateway(0)
    assert "receipt" in pay_batch(gateways, range(1, 2), 60_000)[0]
    with ThreadPoolExecutor() as executor:
        for index in (2, 3):
            devnet.processes[index].send_signal(signal.SIGSTOP)
        results = executor.submit(pay_batch, gateways, range(2, 2 + PAYMENT_COUNT), 1000)
        time.sleep(3)
        for index in (2, 3):
            devnet.processes[index].send_signal(signal.SIGCONT)
    assert {it.get("error") for it in results.result()} == {"deadline_passed"}
    time.sleep(5)
    earlier_count = count_busy_answers(devnet)
    time.sleep(10)
    assert count_busy_answers(devnet) - earlier_count <= PAYMENT_COUNT
