"""Gives the audit the transfer of the public test vectors, intact and with one defect."""

import json
import unittest
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

from morrow_client import (
    Acknowledged,
    Block,
    Expired,
    Network,
    Outcome,
    Receipt,
    Transfer,
    Unknown,
    UnknownCause,
)

from fault_harness.audit import audit_block, audit_retries
from fault_harness.check_payments import check_outcomes
from fault_harness.check_validators import check_audits
from fault_harness.python_probe import convert_outcome
from fault_harness.records import Block as RecordedBlock
from fault_harness.records import Report

VECTORS = json.loads((Path(__file__).parents[2] / "test-vectors/v1.json").read_text())
NETWORK = Network.parse(json.dumps(VECTORS["genesis"]))
RECEIPT = Receipt.parse(NETWORK, json.dumps(VECTORS["example"]["receipt"]))


def list_block_violations(transfer: Transfer, recorded_amount: int) -> list[str]:
    header, fields = RECEIPT.certified.header, transfer.fields
    recorded = RecordedBlock(
        height=header.height,
        view=header.view,
        timestamp_ms=header.timestamp_ms,
        transfers=[(header.first_sequence, fields.sender.hex(), str(fields.id), recorded_amount)],
    )
    report = Report()
    audit_block(NETWORK, Block(RECEIPT.certified, (transfer,)), recorded, report)
    return list(report.violations)


def list_retry_violations(outcome: Outcome, sequence: int) -> list[str]:
    client, report = Mock(**{"submit_all.return_value": [outcome]}), Report()
    audit_retries(client, 0, [(RECEIPT.transfer, RECEIPT.height, sequence)], report)
    return list(report.violations)


class AuditTest(unittest.TestCase):
    def test_detects_contents_that_the_sender_did_not_sign(self) -> None:
        transfer = RECEIPT.transfer
        self.assertEqual(list_block_violations(transfer, transfer.fields.amount), [])
        altered = replace(transfer, fields=replace(transfer.fields, amount=1))
        self.assertEqual(list_block_violations(altered, 1), ["invalid-signature"])

    def test_detects_block_that_differs_from_reference(self) -> None:
        self.assertEqual(list_block_violations(RECEIPT.transfer, 1), ["divergence"])

    def test_accepts_only_original_receipt_for_retry(self) -> None:
        sequence = RECEIPT.sequence
        self.assertEqual(list_retry_violations(Acknowledged(RECEIPT), sequence), [])
        self.assertEqual(list_retry_violations(Acknowledged(RECEIPT), sequence + 1), ["moved"])
        self.assertEqual(list_retry_violations(Expired(), sequence), ["retry-failed"])

    def test_merged_audits_keep_violations_and_cover_every_height(self) -> None:
        counts = {"signature_count": 1, "receipt_count": 1}
        audits = [Report(figures={**counts, "heights": heights}) for heights in ([1, 3], [2])]
        audits[1].add_violation("moved", "planted")
        for last_height, expected in ((3, ["moved"]), (4, ["moved", "incomplete-record"])):
            report = Report()
            check_audits(audits, last_height, report)
            self.assertEqual(list(report.violations), expected)

    def test_detects_transfer_whose_every_outcome_is_unknown(self) -> None:
        unknown = convert_outcome(RECEIPT.transfer, Unknown(UnknownCause.BUSY, ""))
        acknowledged = convert_outcome(RECEIPT.transfer, Acknowledged(RECEIPT))
        for results, expected in (([unknown, acknowledged], []), ([unknown], ["unacknowledged"])):
            report = Report()
            check_outcomes(results, report)
            self.assertEqual(list(report.violations), expected)
