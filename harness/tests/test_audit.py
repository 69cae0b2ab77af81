"""Gives the audit the transfer of the public test vectors, intact and with one defect."""

import json
import unittest
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

from morrow_client import Acknowledged, Block, Expired, Network, Outcome, Receipt, Transfer

from fault_harness.audit import audit_block, audit_retries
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
