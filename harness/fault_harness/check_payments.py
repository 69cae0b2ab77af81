"""Checks that payments continue or resume around each fault, and that no id expires early."""

from collections import Counter, defaultdict

from .records import (
    FRESH_AMOUNTS,
    RESUMPTION_LIMIT_SECONDS,
    STEPPED_AMOUNT,
    Fault,
    Genesis,
    Report,
    Result,
    get_creation_seconds,
)


def find_first_receipt(
    results: list[Result], amounts: tuple[int, ...], created_after: float
) -> float:
    """Returns the time of the first receipt for one of `amounts` with an id that recent."""
    times = (
        result["time"]
        for result in results
        if result["status"] == "acknowledged"
        and result["amount"] in amounts
        # An id's creation time is rounded down to a millisecond.
        and result.get("created", get_creation_seconds(result["id"])) > created_after - 0.001
    )
    return min(times, default=float("inf"))


def check_payments(results: list[Result], faults: list[Fault], report: Report) -> None:
    """`results` are the probes', which have a `time`."""
    resumptions = []
    for fault in faults:
        if "payments" not in fault:
            continue
        start, end = fault["start"], fault["end"]
        if fault["payments"] == "continue":
            if find_first_receipt(results, FRESH_AMOUNTS, start) > end:
                report.add_violation("payment-stall", f"no new payment during {fault}")
            if offset := fault.get("clock_offset_seconds"):
                stepped = [r for r in results if get_creation_seconds(r["id"]) <= end + offset]
                if find_first_receipt(stepped, (STEPPED_AMOUNT,), start + offset) > end:
                    report.add_violation("payment-stall", f"no id of the stepped time in {fault}")
        seconds = find_first_receipt(results, FRESH_AMOUNTS, end) - end
        if seconds > RESUMPTION_LIMIT_SECONDS:
            report.add_violation("payment-stall", f"no payment for {seconds:.1f} s after {fault}")
        else:
            resumptions.append({"fault": fault["name"], "seconds": round(seconds, 2)})
    report.figures["payment_resumptions"] = resumptions


def check_outcomes(results: list[Result], report: Report) -> None:
    """Reports each transfer of the Python client whose every outcome was unknown."""
    statuses = defaultdict(set)
    for result in results:
        statuses[result["id"], result["amount"]].add(result["status"])
    for transfer, transfer_statuses in statuses.items():
        if transfer_statuses == {"unknown"}:
            report.add_violation("unacknowledged", f"the Python client has no outcome: {transfer}")
    report.figures["python_results"] = dict(Counter(result["status"] for result in results))


def get_restart_offset(faults: list[Fault], time: float) -> int:
    """Returns the most seconds by which a restart before `time` looked like an outage."""
    restarts = (fault for fault in faults if fault["name"].startswith("restart-ahead"))
    return max((f["clock_offset_seconds"] for f in restarts if f["start"] < time), default=0)


def list_jump_ranges(faults: list[Fault], genesis: Genesis) -> list[tuple[float, float]]:
    """Returns the id times, in seconds, that each restart far ahead may expire.

    A client must date its ids by the new block time within the resumption limit.
    """
    return [
        (
            fault["start"] - genesis.transfer_lifetime_ms / 1000,
            fault["end"] + get_restart_offset(faults, fault["start"]) + RESUMPTION_LIMIT_SECONDS,
        )
        for fault in faults
        if get_restart_offset([fault], float("inf")) * 1000 > genesis.step_budget_ms
    ]


def check_expiry(
    results: list[Result], faults: list[Fault], genesis: Genesis, report: Report
) -> None:
    """Block time is at most one step budget ahead of the true time and a restart's offset."""
    min_age_seconds = (genesis.transfer_lifetime_ms - genesis.step_budget_ms) / 1000
    for result in results:
        if result["status"] != "expired":
            continue
        # A restart excuses nothing for a fresh id that was created long after it.
        min_end = result.get("created", 0) - RESUMPTION_LIMIT_SECONDS
        recent_faults = [fault for fault in faults if fault["end"] >= min_end]
        latest_time = result["time"] + get_restart_offset(recent_faults, result["time"])
        age_seconds = max(
            latest_time - get_creation_seconds(result["id"]),
            result["time"] - result.get("created", float("inf")),
        )
        if age_seconds < min_age_seconds:
            report.add_violation("early-expiry", f"{result} is {age_seconds:.1f} s old")
