"""The overload checks catch growth, peaks, slow views, poor service and a weak generator."""

import unittest
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from fault_harness.measure import MIB
from fault_harness.overload import Flood, check_memory, check_rates, check_service
from fault_harness.records import Report

STEP = Flood(
    offered_rate=100,
    acknowledged_rate=100,
    busy_rate=0,
    latency_p99_ms=1200,
    max_receipt_gap_ms=1000,
    start=3,
    end=9,
)
FLOOD = replace(STEP, offered_rate=2000, acknowledged_rate=80, busy_rate=1920, start=30, end=90)
RECOVERY = replace(STEP, offered_rate=50, acknowledged_rate=50, start=93, end=99)


def list_violations(
    flood: Flood = FLOOD,
    recovery: Flood = RECOVERY,
    get_mib: Callable[[int], int] = lambda _: 100,
    get_view: Callable[[int], int] = lambda second: second,
) -> list[str]:
    series: list[Any] = [
        {"time": t, "view": get_view(t), "durable_height": t, "resident_bytes": get_mib(t) * MIB}
        for t in range(100)
    ]
    report = Report()
    check_rates({0: series}, [STEP], flood, report)
    check_service([STEP], flood, recovery, report)
    check_memory({0: series}, flood, report)
    return list(report.violations)


class OverloadTest(unittest.TestCase):
    def test_steady_run_passes(self) -> None:
        self.assertEqual(list_violations(), [])

    def test_short_interval_in_the_first_step_requires_the_configured_pace(self) -> None:
        self.assertEqual(list_violations(get_view=lambda t: min(2 * t, 10 + t)), [])
        violations = list_violations(get_view=lambda t: min(2 * t, 12 + 3 * t // 4))
        self.assertEqual(violations, ["overload-pace"])

    def test_each_planted_fault_is_reported(self) -> None:
        cases = {
            "underload": list_violations(replace(FLOOD, offered_rate=1999)),
            "overload-answers": list_violations(replace(FLOOD, busy_rate=0)),
            "overload-goodput": list_violations(replace(FLOOD, acknowledged_rate=69)),
            "overload-latency": list_violations(replace(FLOOD, latency_p99_ms=8001)),
            "overload-stall": list_violations(replace(FLOOD, max_receipt_gap_ms=5001)),
            "overload-pace": list_violations(get_view=lambda t: min(t, 15 + t // 2)),
            "memory-growth": list_violations(get_mib=lambda t: 100 + t // 2),
            "memory-peak": list_violations(get_mib=lambda t: 160 if t == 60 else 100),
        }
        self.assertEqual(cases, {rule: [rule] for rule in cases})

    def test_flood_without_a_receipt_is_reported(self) -> None:
        violations = list_violations(replace(FLOOD, acknowledged_rate=0))
        self.assertEqual(violations, ["overload-answers", "overload-goodput"])

    def test_refusals_or_slow_receipts_after_the_flood_are_reported(self) -> None:
        for recovery in (
            replace(RECOVERY, acknowledged_rate=44),
            replace(RECOVERY, latency_p99_ms=3001),
        ):
            self.assertEqual(list_violations(recovery=recovery), ["overload-recovery"])
