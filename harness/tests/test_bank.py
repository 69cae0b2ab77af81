"""Plants one defect at a time in a ledger's record, or in one that spans a generation."""

import unittest

from fault_harness.check_gateway import drop_withdrawn_exchanges
from fault_harness.check_history import mark_withdrawn
from fault_harness.check_ledger import check_ledger
from fault_harness.records import Fault, LedgerSample, Report, Result, Withdrawals

from .test_check import START_MS, create_record
from .test_gateway import AMOUNT, create_exchange

NO_WITHDRAWALS = Withdrawals([])
GENERATION_SECONDS = START_MS / 1000 + 100
WITHDRAWALS = Withdrawals(
    [Fault(name="restore-all", validators=[], start=0, end=GENERATION_SECONDS, kept_height=2)]
)


class LedgerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.blocks = create_record().blocks
        self.rows: list[list[object]] = [
            [block["height"], *transfer] for block in self.blocks for transfer in block["transfers"]
        ]
        self.samples = [LedgerSample(block_time=0, height=2, row_count=4)]

    def list_violations(self, withdrawals: Withdrawals = NO_WITHDRAWALS) -> list[str]:
        report = Report()
        check_ledger(self.rows, self.samples, self.blocks, withdrawals, report)
        return list(report.violations)

    def test_correct_ledger_passes(self) -> None:
        self.assertEqual(self.list_violations(), [])

    def test_missing_repeated_or_altered_row_is_reported(self) -> None:
        rows = self.rows
        for self.rows in (
            rows[1:],
            rows[:-1],
            [*rows, rows[-1]],
            [*rows[:-1], [*rows[-1][:-1], 9]],
        ):
            self.assertEqual(self.list_violations(), ["ledger-row"])

    def test_cursor_that_differs_from_the_rows_is_reported(self) -> None:
        self.samples.append(LedgerSample(block_time=0, height=3, row_count=5))
        self.assertEqual(self.list_violations(), ["ledger-cursor"])
        self.assertEqual(self.list_violations(WITHDRAWALS), [])
        self.samples[-1]["block_time"] = GENERATION_SECONDS + 1
        self.assertEqual(self.list_violations(WITHDRAWALS), ["ledger-cursor"])

    def test_ledger_without_samples_is_reported(self) -> None:
        self.samples.clear()
        self.assertEqual(self.list_violations(), ["incomplete-record"])


class WithdrawalTest(unittest.TestCase):
    def test_only_an_earlier_receipt_above_the_kept_height_is_withdrawn(self) -> None:
        results = create_record().results
        late_result: Result = {**results[-1], "time": GENERATION_SECONDS + 1}
        statuses = [mark_withdrawn(it, WITHDRAWALS)["status"] for it in [*results, late_result]]
        self.assertEqual(statuses, ["acknowledged"] * 4 + ["withdrawn"] * 2 + ["acknowledged"])

    def test_only_the_exchanges_of_a_withdrawn_payment_are_dropped(self) -> None:
        for height, seconds, kept_count in [(2, 0, 2), (3, 0, 0), (3, GENERATION_SECONDS, 2)]:
            paid = create_exchange(AMOUNT, 200, seconds)
            paid["receipt"]["height"] = height
            exchanges = [paid, create_exchange(AMOUNT + 1, 409, seconds)]
            self.assertEqual(len(drop_withdrawn_exchanges(exchanges, WITHDRAWALS)), kept_count)
