"""A payment hub that follows the gateway's rules, and records every request and its answer."""

import http.client
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import count
from pathlib import Path
from threading import Event, Lock
from typing import TextIO

from .network import POLL_INTERVAL_SECONDS, WAIT_TIMEOUT_SECONDS
from .records import AMOUNTS_PER_REFERENCE, Exchange, Result, write_json_line
from .services import GATEWAYS, Services

PAYMENT_INTERVAL_SECONDS = 0.2
# Longer than the gateway's own timeout, so that its 504 arrives first.
REQUEST_TIMEOUT_SECONDS = 70
MAX_CONCURRENT_PAYMENTS = 200
# One reference in this many goes to both gateways at once, with two amounts.
CONTESTED_PERIOD = 5


def convert_receipt(text: str) -> Result:
    receipt = json.loads(text)
    transfer = receipt["transfer"]
    return Result(
        sender=transfer["sender"],
        id=transfer["id"],
        amount=transfer["amount"],
        status="acknowledged",
        height=receipt["header"]["height"],
        sequence=receipt["sequence"],
    )


class Hub:
    def __init__(self, services: Services, exchanges: TextIO, history: TextIO) -> None:
        self._services = services
        self._exchanges = exchanges
        self._history = history
        self._lock = Lock()

    def send_request(self, gateway: str, reference: int, amount: int | None) -> int | None:
        """Pays `amount`, or looks `reference` up if it is None. Returns the HTTP status, if any."""
        services, status = self._services, None
        path, body = "/v1/lookups", dict[str, object](reference=f"invoice-{reference}")
        if amount is not None:
            path = "/v1/payments"
            body.update(receiver=services.account, amount=amount, currency="EUR")
        headers = {"Authorization": f"Bearer {services.token}"}
        request_time, port = time.time(), services.ports[gateway]
        try:
            with closing(
                http.client.HTTPConnection("127.0.0.1", port, REQUEST_TIMEOUT_SECONDS)
            ) as connection:
                connection.request("POST", path, json.dumps(body), headers)
                response = connection.getresponse()
                text, status = response.read().decode(), response.status
        except (OSError, http.client.HTTPException) as error:
            text = repr(error)
        exchange = Exchange(
            gateway=gateway,
            reference=reference,
            amount=amount,
            request_time=request_time,
            time=time.time(),
            status=status,
        )
        with self._lock:
            if status == http.client.OK:
                exchange["receipt"] = convert_receipt(text)
                write_json_line(
                    self._history, {**exchange["receipt"], "request_time": request_time}
                )
            else:
                exchange["error"] = text
            write_json_line(self._exchanges, exchange)
        return status

    def pay_reference(
        self, reference: int, amount: int, gateways: tuple[str, ...], abort: Event
    ) -> None:
        """Repeats the payment until its answer is final, and then looks it up at each gateway."""
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while time.monotonic() < deadline and not abort.is_set():
            status = self.send_request(random.choice(gateways), reference, amount)
            if status is not None and status < http.client.TOO_MANY_REQUESTS:
                for gateway in GATEWAYS:
                    self.send_request(gateway, reference, None)
                return
            time.sleep(POLL_INTERVAL_SECONDS)


def run_hub(services: Services, records: Path, stop: Event, abort: Event) -> None:
    """Starts payments until `stop` is set, and waits for their answers until `abort` is set."""
    with (
        (records / "exchanges.jsonl").open("w") as exchanges,
        (records / "history-gateway.jsonl").open("w") as history,
        ThreadPoolExecutor(MAX_CONCURRENT_PAYMENTS) as pool,
    ):
        hub, payments = Hub(services, exchanges, history), []

        def start_payment(reference: int, variant: int, gateways: tuple[str, ...]) -> None:
            amount = reference * AMOUNTS_PER_REFERENCE + variant
            payments.append(pool.submit(hub.pay_reference, reference, amount, gateways, abort))

        for reference in count(1):
            if stop.wait(PAYMENT_INTERVAL_SECONDS):
                break
            for variant, gateway in enumerate(GATEWAYS):
                if reference % CONTESTED_PERIOD == 0:
                    start_payment(reference, variant, (gateway,))
                else:
                    start_payment(reference, 0, GATEWAYS)
            if (repeated := random.randint(1, reference)) % CONTESTED_PERIOD:
                start_payment(repeated, 0, GATEWAYS)
        for payment in payments:
            payment.result()
        # A restored state file, or a generation that has lost blocks, shows only in a repeat.
        for repeated in range(1, reference if services.ledger else 0):
            start_payment(repeated, 0, GATEWAYS)
        for payment in payments:
            payment.result()
