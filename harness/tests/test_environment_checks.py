"""Plants defects in the record of a run with a clock, disk or connection fault."""

import json
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import Mock

from fault_harness.check_history import check_loads
from fault_harness.check_payments import check_expiry, list_jump_ranges
from fault_harness.probe import create_id
from fault_harness.records import FRESH_AMOUNTS, STEPPED_AMOUNT, Block, Fault, Report, Result

from .test_check import SENDER, START_MS, CheckTest, create_samples

START = START_MS // 1000
LAST_HEIGHT = 100
OFFSET_SECONDS = 3600


class FaultTest(CheckTest):
    """The block at height H is finalized and sampled H seconds after `START`."""

    def setUp(self) -> None:
        super().setUp()
        for height in range(4, LAST_HEIGHT + 1):
            timestamp_ms = START_MS + 1000 * height
            block = Block(height=height, view=height, timestamp_ms=timestamp_ms, transfers=[])
            self.record.blocks.append(block)
            for digests in self.record.digests:
                digests.append(f"digest{height}")
        for series in self.record.samples:
            series[:] = create_samples(list(range(LAST_HEIGHT + 1)))
            for sample in series:
                sample["request_time"] = sample["time"] = START + sample["time"]

    def add_fault(self, name: str, validators: list[int]) -> Fault:
        fault = Fault(name=name, validators=validators, start=START + 10, end=START + 30)
        self.record.faults.append(fault)
        return fault

    def add_payment(
        self, height: int, created_seconds: float, amount: int = FRESH_AMOUNTS[0]
    ) -> None:
        transfer_id = create_id(START_MS + round(created_seconds * 1000))
        sequence = len(self.record.results) + 1
        self.record.blocks[height - 1]["transfers"].append((sequence, SENDER, transfer_id, amount))
        result = Result(sender=SENDER, id=transfer_id, amount=amount, status="acknowledged")
        self.record.results.append(
            {**result, "height": height, "sequence": sequence, "time": START + height}
        )


class ClockTest(FaultTest):
    def test_bounds_early_ids_by_stepped_clock(self) -> None:
        cases = [
            (10, 40.001, False),
            (20, OFFSET_SECONDS + 50, True),
            (20, OFFSET_SECONDS + 50.001, False),
            (20, -280.001, False),
            (66, OFFSET_SECONDS + 60, True),
            (66, OFFSET_SECONDS + 60.001, False),
            (67, 97, True),
            (67, 97.001, False),
        ]
        for height, created_seconds, is_in_range in cases:
            with self.subTest(height=height, created_seconds=created_seconds):
                self.setUp()
                self.add_fault("clock-ahead-all", [])["clock_offset_seconds"] = OFFSET_SECONDS
                self.add_payment(height, created_seconds)
                self.assert_violations(*([] if is_in_range else ["out-of-range"]))

    def test_refuses_lag_even_after_outage(self) -> None:
        for block in self.record.blocks[3:]:
            block["timestamp_ms"] = START_MS + 3000 + block["height"]
        self.add_payment(50, 80)
        fault = self.add_fault("kill", [0])
        self.assert_violations("out-of-range")
        fault["validators"] = [0, 1]
        self.assert_violations("out-of-range")

    def test_detects_expiry_before_half_of_lifetime(self) -> None:
        self.append_result(create_id(START_MS), "expired")
        self.record.results[-1]["time"] = START + 150
        self.assert_violations()
        self.record.results[-1]["time"] = START + 149
        self.assert_violations("early-expiry")

    def test_restart_ahead_excuses_only_the_expiry_of_ids_from_its_time(self) -> None:
        self.add_fault("restart-ahead-all", [0])["clock_offset_seconds"] = OFFSET_SECONDS
        for created_seconds, expected in [(89, set()), (91, {"early-expiry", "unacknowledged"})]:
            transfer_id = create_id(START_MS + created_seconds * 1000)
            result = Result(sender=SENDER, id=transfer_id, amount=1, status="expired")
            result["time"] = result["created"] = START + created_seconds
            load = dict.fromkeys(("acknowledged", "scheduled_retries", "latency_ms", "statuses"), 0)
            faults, report = self.record.faults, Report()
            genesis = Mock(transfer_lifetime_ms=300_000, step_budget_ms=150_000)
            with TemporaryDirectory() as directory:
                Path(directory, "load-0.json").write_text(json.dumps({**load, "submitted": 1}))
                Path(directory, "history-0.jsonl").write_text(json.dumps(result) + "\n")
                check_loads(Path(directory), False, list_jump_ranges(faults, genesis), report)
            check_expiry([result], faults, genesis, report)
            self.assertEqual(set(report.violations), expected)

    def test_unknown_transfer_needs_a_receipt_in_another_run(self) -> None:
        load = dict.fromkeys(("acknowledged", "scheduled_retries", "latency_ms", "statuses"), 0)
        result = Result(sender=SENDER, id=create_id(START_MS), amount=1, status="unknown")
        for changes, expected in [
            ({"status": "acknowledged"}, []),
            ({"status": "acknowledged", "id": create_id(START_MS)}, ["unacknowledged"]),
            ({"status": "expired"}, ["unacknowledged"]),
        ]:
            report = Report()
            with TemporaryDirectory() as directory:
                Path(directory, "load-0.json").write_text(json.dumps({**load, "submitted": 1}))
                Path(directory, "history-0.jsonl").write_text(json.dumps(result) + "\n")
                Path(directory, "history-1.jsonl").write_text(json.dumps({**result, **changes}))
                check_loads(Path(directory), False, [], report)
            self.assertEqual(list(report.violations), expected)

    def test_detects_pruning_unless_validator_is_fetching(self) -> None:
        sample = self.record.samples[1][20]
        sample["first_height"] = 2
        self.assert_violations("early-pruning")
        sample["is_whole"] = False
        self.assert_violations()


class PaymentsTest(FaultTest):
    def test_requires_new_payment_within_minute_of_fault(self) -> None:
        self.add_fault("clock-behind", [0])["payments"] = "resume"
        self.add_payment(31, 29)
        self.assert_violations("payment-stall")
        self.add_payment(90, 30)
        self.assert_violations()
        self.record.results[-1]["time"] += 0.1
        self.assert_violations("payment-stall")

    def test_counts_id_of_block_time_from_its_true_creation(self) -> None:
        self.add_fault("clock-behind", [0])["payments"] = "resume"
        self.add_payment(32, 31)
        self.assert_violations()
        self.record.results[-1]["created"] = START + 29
        self.assert_violations("payment-stall")

    def test_requires_ids_of_both_times_during_step(self) -> None:
        fault = self.add_fault("clock-ahead", [0])
        fault["payments"], fault["clock_offset_seconds"] = "continue", OFFSET_SECONDS
        self.add_payment(12, 11)
        self.add_payment(13, OFFSET_SECONDS + 12, STEPPED_AMOUNT)
        self.add_payment(32, 31)
        self.assert_violations()
        for result in self.record.results[6:8]:
            result["time"] += 20
            self.assert_violations("payment-stall")
            result["time"] -= 20


class SignalsTest(FaultTest):
    def add_blocked_sync(self) -> None:
        """Each signal stays true for as long as it may."""
        self.add_fault("blocked-sync", [0])
        for series in self.record.samples:
            for sample in series[18:30]:
                sample["is_safe_to_stop"] = False
        for sample in self.record.samples[0][18:30]:
            sample["is_ready"] = sample["is_voting"] = False
            sample["is_healthy"] = sample["time"] < START + 23

    def test_detects_each_late_signal_of_victim(self) -> None:
        self.add_blocked_sync()
        self.assert_violations()
        series = self.record.samples[0]
        series[18]["is_ready"] = True
        self.assert_violations("false-ready")
        series[18]["is_ready"], series[18]["is_voting"] = False, True
        self.assert_violations("false-voting")
        series[18]["is_voting"], series[23]["is_healthy"] = False, True
        self.assert_violations("false-healthy")
        self.record.faults[0]["name"] = "blackhole"
        self.assert_violations()

    def test_detects_peer_that_is_safe_to_stop_without_margin(self) -> None:
        self.add_blocked_sync()
        self.record.samples[2][18]["is_safe_to_stop"] = True
        self.assert_violations("false-safe-to-stop")

    def test_detects_wipe_that_leaves_no_quorum_of_copies(self) -> None:
        fault = self.add_fault("rolling-wipe", [0])
        fault["log_holders"] = [1, 2, 3]
        self.assert_violations()
        fault["log_holders"] = [1, 3]
        self.assert_violations("false-safe-to-stop")
