"""Plants one defect at a time in a correct record, and expects exactly the rules it breaks."""

import json
import tempfile
import unittest
from dataclasses import dataclass, field
from pathlib import Path

from fault_harness.check import CheckOptions, check_records
from fault_harness.check_liveness import VIEWS_PER_EPOCH
from fault_harness.probe import create_id
from fault_harness.records import Block, Fault, Header, Report, Result, Sample

START_MS = 1_800_000_000_000
LIFETIME_MS = 300_000
SENDER = "ab" * 32
VALIDATOR_COUNT = 4


@dataclass
class Record:
    blocks: list[Block] = field(default_factory=list)
    results: list[Result] = field(default_factory=list)
    digests: list[list[str]] = field(default_factory=list)
    samples: list[list[Sample]] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    evidence: list[dict[str, int]] = field(default_factory=list)
    output: str = ""
    quorum: int = 3
    submitted_count: int = 6
    acknowledged_count: int = 6


def create_samples(heights: list[int]) -> list[Sample]:
    """Returns one sample per second."""
    return [
        Sample(
            request_time=second,
            time=second,
            view=height,
            leader=height % VALIDATOR_COUNT,
            finalized_height=height,
            durable_height=height,
            missing_block_count=0,
            window_key_count=6,
            is_voting=True,
            is_ready=True,
            is_healthy=True,
            is_whole=True,
            is_safe_to_stop=True,
            first_height=1,
            offenders=[],
            resident_bytes=100 << 20,
            descriptor_count=30,
        )
        for second, height in enumerate(heights)
    ]


def create_record() -> Record:
    """Returns a correct record of three blocks with two transfers each."""
    record = Record()
    for height in (1, 2, 3):
        timestamp_ms = START_MS + 1_000 * height
        block = Block(height=height, view=height, timestamp_ms=timestamp_ms, transfers=[])
        for sequence in (2 * height - 1, 2 * height):
            transfer_id = create_id(START_MS)
            block["transfers"].append((sequence, SENDER, transfer_id, 10))
            record.results.append(
                Result(
                    sender=SENDER,
                    id=transfer_id,
                    amount=10,
                    status="acknowledged",
                    height=height,
                    sequence=sequence,
                )
            )
        record.blocks.append(block)
    record.digests = [["digest1", "digest2", "digest3"] for _ in range(VALIDATOR_COUNT)]
    record.samples = [create_samples(list(range(30))) for _ in range(VALIDATOR_COUNT)]
    return record


def write_record(record: Record, directory: Path) -> None:
    def write_lines(name: str, values: list[object]) -> None:
        (directory / name).write_text("".join(json.dumps(value) + "\n" for value in values))

    parameters = {"transfer_lifetime_ms": LIFETIME_MS}
    genesis = {"validators": [{}] * VALIDATOR_COUNT, "parameters": parameters}
    write_lines("genesis.json", [{**genesis, "threshold": {"polynomial": [""] * record.quorum}}])
    write_lines("blocks.jsonl", [*record.blocks])
    headers = [
        Header(
            height=block["height"],
            view=block["view"],
            timestamp_ms=block["timestamp_ms"],
            transfer_count=len(block["transfers"]),
            sha256=f"digest{block['height']}",
        )
        for block in record.blocks
    ]
    write_lines("headers.jsonl", [*headers])
    write_lines("history-0.jsonl", [*record.results[:6]])
    write_lines("history-probe.jsonl", [*record.results[6:]])
    load = {"submitted": record.submitted_count, "acknowledged": record.acknowledged_count}
    write_lines("load-0.json", [{**load, "scheduled_retries": 0, "latency_ms": {}, "statuses": {}}])
    write_lines("faults.jsonl", [*record.faults])
    for index in range(VALIDATOR_COUNT):
        (directory / f"log-{index}.sha256").write_text("\n".join(record.digests[index]))
        (directory / f"validator-{index}.log").write_text(record.output)
        write_lines(f"samples-{index}.jsonl", [*record.samples[index]])
        write_lines(f"evidence-{index}.jsonl", [*record.evidence])


class CheckTest(unittest.TestCase):
    def setUp(self) -> None:
        self.record = create_record()
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.options = CheckOptions()

    def assert_violations(self, *expected: str) -> Report:
        write_record(self.record, self.directory)
        report = Report()
        check_records(self.directory, self.options, report)
        self.assertEqual(set(report.violations), set(expected), report.examples)
        return report

    def append_transfer(self, sender: str, transfer_id: str) -> None:
        self.record.blocks[-1]["transfers"].append((7, sender, transfer_id, 10))

    def append_result(self, transfer_id: str, status: str) -> None:
        time = (START_MS + LIFETIME_MS) / 1000
        self.record.results.append(
            Result(sender=SENDER, id=transfer_id, amount=10, status=status, time=time)
        )


class HistoryTest(CheckTest):
    def test_accepts_correct_record(self) -> None:
        self.assertEqual(self.assert_violations().figures["transfer_count"], 6)

    def test_detects_loss(self) -> None:
        self.record.blocks[-1]["transfers"].pop()
        self.assert_violations("lost")

    def test_checks_senders_of_every_shard(self) -> None:
        for digit in "0123456789abcdef":
            result = self.record.results[0]
            self.record.results.append({**result, "sender": "0" * 63 + digit})
        report = self.assert_violations("lost")
        self.assertEqual((report.violations["lost"], len(report.examples)), (16, 5))

    def test_detects_duplicate(self) -> None:
        self.append_transfer(SENDER, self.record.results[0]["id"])
        self.assert_violations("duplicate")

    def test_detects_move_within_block(self) -> None:
        first, second = self.record.blocks[0]["transfers"]
        self.record.blocks[0]["transfers"] = [(1, *second[1:]), (2, *first[1:])]
        self.assert_violations("moved")

    def test_detects_move_to_next_block(self) -> None:
        self.record.blocks[1]["transfers"].insert(0, self.record.blocks[0]["transfers"].pop())
        self.assert_violations("moved")

    def test_detects_retry_with_another_receipt(self) -> None:
        self.record.results.append({**self.record.results[0], "sequence": 2})
        self.assert_violations("moved")

    def test_detects_two_acknowledged_contents(self) -> None:
        self.record.results.append({**self.record.results[0], "amount": 11})
        self.assert_violations("altered")

    def test_accepts_conflict_only_for_other_contents(self) -> None:
        self.record.results.append({**self.record.results[0], "status": "conflict", "amount": 11})
        self.assert_violations()
        self.record.results[-1]["amount"] = 10
        self.assert_violations("false-conflict")

    def test_accepts_expired_only_if_absent(self) -> None:
        self.append_result(create_id(0), "expired")
        self.assert_violations()
        self.append_result(self.record.results[0]["id"], "expired")
        self.assert_violations("false-expired")

    def test_detects_invalid_answer_to_valid_transfer(self) -> None:
        self.append_result(create_id(START_MS), "invalid")
        self.assert_violations("false-invalid")

    def test_checks_both_ends_of_id_range(self) -> None:
        cases = {LIFETIME_MS: True, LIFETIME_MS + 1: False, -30_000: True, -30_001: False}
        for age_ms, is_in_range in cases.items():
            with self.subTest(age_ms=age_ms):
                self.record = create_record()
                transfer_id = create_id(self.record.blocks[-1]["timestamp_ms"] - age_ms)
                self.append_transfer(SENDER, transfer_id)
                self.append_result(transfer_id, "unknown")
                self.assert_violations(*([] if is_in_range else ["out-of-range"]))

    def test_detects_transfer_that_no_client_sent(self) -> None:
        self.append_transfer("cd" * 32, create_id(START_MS))
        self.assert_violations("forged")

    def test_accepts_only_own_accounts_from_byzantine_validator(self) -> None:
        self.options = CheckOptions(byzantine=frozenset({3}))
        self.append_transfer("cd" * 32, create_id(START_MS))
        self.assert_violations()
        self.record = create_record()
        self.append_transfer(SENDER, create_id(START_MS))
        self.assert_violations("forged")

    def test_detects_missing_block(self) -> None:
        del self.record.blocks[1]
        for digests in self.record.digests:
            del digests[1]
        self.assertEqual(self.assert_violations("gap", "lost").violations["gap"], 2)

    def test_detects_timestamp_regression(self) -> None:
        self.record.blocks[2]["timestamp_ms"] = self.record.blocks[1]["timestamp_ms"]
        self.assert_violations("block-order")

    def test_detects_unacknowledged_transfer_unless_allowed(self) -> None:
        self.record.acknowledged_count = 5
        self.assert_violations("unacknowledged")
        self.options = CheckOptions(allows_unacknowledged=True)
        self.assert_violations()

    def test_detects_truncated_history(self) -> None:
        self.record.submitted_count = self.record.acknowledged_count = 7
        self.assert_violations("incomplete-record")


class ValidatorsTest(CheckTest):
    def stall_network(self, first_second: int, resume_second: int) -> None:
        heights = [
            first_second - 1 if first_second <= second < resume_second else second
            for second in range(30)
        ]
        self.record.samples = [create_samples(heights) for _ in range(VALIDATOR_COUNT)]

    def test_detects_fork(self) -> None:
        self.record.digests[2][1] = "ff"
        self.assert_violations("divergence")

    def test_detects_short_log(self) -> None:
        self.record.digests[3].pop()
        self.assert_violations("divergence")

    def test_accepts_log_that_was_read_later(self) -> None:
        self.record.digests[3].append("digest4")
        self.assert_violations()

    def test_detects_two_leaders_of_one_view(self) -> None:
        self.record.samples[1][8]["leader"] = None
        self.assertEqual(self.assert_violations().figures["compared_leader_count"], 30)
        self.record.samples[1][8]["leader"] = 1
        self.assert_violations("leader-mismatch")

    def test_detects_sixth_view_only_with_quorum(self) -> None:
        self.record.blocks[2]["view"] = 7
        self.assertEqual(self.assert_violations().figures["largest_view_gap"], 5)
        self.record.blocks[2]["view"] = 8
        self.assert_violations("five-views")
        self.record.faults = [Fault(name="kill", validators=[0, 1], start=2, end=2.5)]
        self.assert_violations()

    def test_counts_views_from_a_handover(self) -> None:
        self.record.blocks[2]["view"] = VIEWS_PER_EPOCH
        self.assert_violations()
        self.record.blocks[1]["view"] = VIEWS_PER_EPOCH
        self.record.blocks[2]["view"] = VIEWS_PER_EPOCH + 6
        self.assert_violations("five-views")

    def test_detects_ready_or_whole_validator_that_is_behind(self) -> None:
        sample = self.record.samples[2][20]
        sample["durable_height"] = 10
        self.assert_violations()
        sample["durable_height"] = 9
        self.assert_violations("false-ready", "false-whole")
        sample["is_ready"] = False
        self.assert_violations("false-whole")
        sample["is_whole"] = False
        self.assert_violations()

    def test_detects_evidence_against_an_honest_validator(self) -> None:
        self.record.evidence = [{"validator": 2}]
        self.assert_violations("honest-blamed")

    def test_detects_blame_in_one_sample(self) -> None:
        self.record.samples[0][7]["offenders"] = [3]
        self.assert_violations("honest-blamed")
        self.options = CheckOptions(byzantine=frozenset({3}))
        self.assertEqual(self.assert_violations().figures["offenders"], [3])

    def test_detects_blame_in_evidence(self) -> None:
        self.record.evidence = [{"validator": 1}]
        self.assert_violations("honest-blamed")

    def test_detects_panic(self) -> None:
        self.record.output = "thread 'main' panicked at lib.rs:1:1"
        self.assert_violations("panic")

    def test_measures_resumption_from_return_of_quorum(self) -> None:
        self.record.faults = [Fault(name="kill", validators=[0, 1], start=10, end=20)]
        self.stall_network(10, 25)
        resumptions = self.assert_violations().figures["resumptions"]
        self.assertEqual(resumptions, [{"fault": "kill", "seconds": 5}])
        self.stall_network(10, 26)
        self.assert_violations("stall")

    def test_detects_stall_during_tolerated_fault(self) -> None:
        self.record.faults = [Fault(name="kill", validators=[0], start=10, end=20)]
        self.stall_network(10, 21)
        self.assert_violations("stall")
        self.record.faults.append(Fault(name="pause", validators=[1], start=11, end=19))
        self.assert_violations()

    def test_smaller_quorum_tolerates_one_more_absent_validator(self) -> None:
        self.record.faults = [Fault(name="kill", validators=[0, 1], start=10, end=20)]
        self.stall_network(10, 21)
        self.assert_violations()
        self.record.quorum = 2
        self.assert_violations("stall")

    def test_detects_stall_until_end_of_record(self) -> None:
        self.stall_network(20, 30)
        self.assert_violations("stall")

    def test_detects_fault_outside_samples(self) -> None:
        self.record.faults = [Fault(name="kill", validators=[0], start=10, end=40)]
        self.assert_violations("incomplete-record")

    def test_measures_rejoin_stages(self) -> None:
        self.record.faults = [Fault(name="wipe", validators=[1], start=8, end=10)]
        for sample in self.record.samples[1]:
            sample["is_voting"] = sample["time"] >= 12
            sample["is_ready"] = sample["time"] >= 13
            sample["missing_block_count"] = int(sample["time"] < 16)
        expected = {
            "fault": "wipe",
            "validator": 1,
            "voting_seconds": 2,
            "caught_up_seconds": 3,
            "whole_seconds": 6,
            "fetched_transfer_count": 6,
            "window_key_count": 6,
            "catch_up_rate": 1,
            "live_rate": 2,
        }
        self.assertEqual(self.assert_violations().figures["rejoins"], [expected])

    def test_detects_growth_only_in_steady_state(self) -> None:
        self.options = CheckOptions(steady_after_seconds=12)
        for sample in self.record.samples[0][:12]:
            sample["resident_bytes"], sample["descriptor_count"] = 1, 1
        self.assert_violations()
        for sample in self.record.samples[0][-6:]:
            sample["resident_bytes"], sample["descriptor_count"] = 111 << 20, 35
        self.assert_violations("memory-growth", "descriptor-growth")

    def test_fails_without_any_one_file(self) -> None:
        for name in ("log-2.sha256", "evidence-1.jsonl", "samples-3.jsonl", "faults.jsonl"):
            with self.subTest(name=name), self.assertRaises(OSError):
                write_record(self.record, self.directory)
                (self.directory / name).unlink()
                check_records(self.directory, self.options, Report())
