"""Plants one defect at a time in a hub's record, and expects exactly the rules it breaks."""

import unittest

from fault_harness.check_gateway import check_gateway
from fault_harness.records import AMOUNTS_PER_REFERENCE, Block, Exchange, Report, Result

SENDER = "ab" * 32
REFERENCE = 7
AMOUNT = REFERENCE * AMOUNTS_PER_REFERENCE


def create_exchange(amount: int | None, status: int | None, request_time: float = 20) -> Exchange:
    exchange = Exchange(
        gateway="gateway-0",
        reference=REFERENCE,
        amount=amount,
        request_time=request_time,
        time=request_time + 1,
        status=status,
    )
    if status == 200:
        exchange["receipt"] = Result(sender=SENDER, id="", amount=AMOUNT, status="acknowledged")
    return exchange


def list_violations(*exchanges: Exchange, amounts: tuple[int, ...] = (AMOUNT,)) -> list[str]:
    """Checks `exchanges` and a payment of `AMOUNT` at second 10 against a log of `amounts`."""
    transfers = [(sequence, SENDER, "", amount) for sequence, amount in enumerate(amounts, 1)]
    block, report = Block(height=1, view=1, timestamp_ms=1, transfers=transfers), Report()
    check_gateway([create_exchange(AMOUNT, 200, 10), *exchanges], [block], report)
    return list(report.violations)


class GatewayTest(unittest.TestCase):
    def test_correct_answers_pass(self) -> None:
        exchanges = [
            *(create_exchange(AMOUNT, status) for status in (None, 200, 429, 503, 504)),
            *(create_exchange(None, status, 10.5) for status in (200, 202, 404)),
            create_exchange(AMOUNT + 1, 409),
        ]
        self.assertEqual(list_violations(*exchanges), [])

    def test_second_transfer_of_a_reference_is_reported(self) -> None:
        for amount in (AMOUNT, AMOUNT + 1):
            self.assertEqual(list_violations(amounts=(AMOUNT, amount)), ["double-payment"])

    def test_each_wrong_answer_is_reported(self) -> None:
        for amount, status, rule in [
            (AMOUNT + 1, 200, "wrong-receipt"),
            (AMOUNT, 409, "false-conflict"),
            (None, 202, "false-unpaid"),
            (None, 404, "false-unpaid"),
            (AMOUNT, 500, "unexpected-status"),
        ]:
            self.assertEqual(list_violations(create_exchange(amount, status)), [rule])

    def test_reference_without_a_receipt_is_reported(self) -> None:
        exchange = create_exchange(0, 504)
        exchange["reference"] = 0
        self.assertEqual(list_violations(exchange), ["unacknowledged"])
