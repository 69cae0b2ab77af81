"""Gives the retention check each answer that a validator could give to a retry."""

import json
import unittest
from subprocess import CompletedProcess
from unittest.mock import Mock

from fault_harness.records import Report
from fault_harness.retention import is_pruned

PAYMENT = {"id": "01", "receiver": "ab", "amount": 1, "height": 3, "sequence": 7}


def check_answer(answer: dict[str, object], error: str = "") -> tuple[bool, list[str]]:
    """Returns whether `answer` counts as pruned, and the rules that it breaks."""
    commands, report = Mock(), Report()
    commands.network.get_connection_flags.return_value = []
    commands.run_command.return_value = CompletedProcess([], 1, json.dumps(answer), error)
    return is_pruned(commands, 0, PAYMENT, report), list(report.violations)


class RetentionTest(unittest.TestCase):
    def test_counts_unknown_as_pruned_only_if_validator_says_so(self) -> None:
        self.assertEqual(check_answer({"status": "unknown"}, "has pruned the blocks"), (True, []))
        self.assertEqual(check_answer({"status": "unknown"}, "is catching up"), (False, []))

    def test_detects_expired_answer(self) -> None:
        self.assertEqual(check_answer({"status": "expired"}), (False, ["false-expired"]))

    def test_detects_second_payment(self) -> None:
        original = {**PAYMENT, "status": "acknowledged"}
        self.assertEqual(check_answer(original), (False, []))
        self.assertEqual(check_answer({**original, "height": 900}), (False, ["moved"]))
