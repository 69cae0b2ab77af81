"""Checks that each health signal is true only while the validator does that job."""

from .records import Fault, Genesis, Report, Sample

# The documented times after which a signal is false, at the default parameters.
RECENT_SECONDS = 5
UNHEALTHY_SYNC_SECONDS = 10
# Covers the block interval until the next write, and the messages that were in flight.
MARGIN_SECONDS = 2
# A victim that answers no probe for this long would pass the check without being tested.
MAX_SAMPLE_GAP_SECONDS = 5

SERVICE_DELAYS = dict.fromkeys(("ready", "voting", "safe_to_stop"), RECENT_SECONDS)
SYNC_DELAYS = {**SERVICE_DELAYS, "healthy": UNHEALTHY_SYNC_SECONDS}
# For each fault whose victims answer while they are out of service, the signals that become false.
SIGNAL_DELAYS = {
    "blackhole": SERVICE_DELAYS,
    "blackhole-quorum": SERVICE_DELAYS,
    "blocked-sync": SYNC_DELAYS,
    "blocked-sync-all": SYNC_DELAYS,
}


def check_signals(
    samples: dict[int, list[Sample]], faults: list[Fault], genesis: Genesis, report: Report
) -> None:
    checked_count = 0
    for fault in faults:
        if "log_holders" in fault and len(fault["log_holders"]) < genesis.quorum:
            report.add_violation("false-safe-to-stop", f"no quorum holds the log after {fault}")
        if fault["name"] not in SIGNAL_DELAYS:
            continue
        has_margin = len(fault["validators"]) < genesis.max_absent
        peer_delays = {} if has_margin else {"safe_to_stop": RECENT_SECONDS}
        for index, series in samples.items():
            delays = SIGNAL_DELAYS[fault["name"]] if index in fault["validators"] else peer_delays
            for signal, delay_seconds in delays.items():
                start = fault["start"] + delay_seconds + MARGIN_SECONDS
                late = [s for s in series if start < s["request_time"] and s["time"] < fault["end"]]
                checked_count += len(late)
                is_sample_due = fault["end"] - start > MAX_SAMPLE_GAP_SECONDS
                if is_sample_due and not late and index in fault["validators"]:
                    report.add_violation("unchecked-signal", f"{signal} of {index} in {fault}")
                if false := [sample for sample in late if sample.get(f"is_{signal}")]:
                    seconds = false[-1]["request_time"] - fault["start"]
                    detail = f"validator {index} reports it {seconds:.1f} s into {fault}"
                    report.add_violation(f"false-{signal.replace('_', '-')}", detail)
    report.figures["checked_signal_count"] = checked_count


def check_retained_blocks(samples: dict[int, list[Sample]], report: Report) -> None:
    """A run is shorter than its retention period, so a whole validator stores the first block."""
    for index, series in samples.items():
        for sample in series:
            if sample["is_whole"] and sample["first_height"] > 1:
                report.add_violation("early-pruning", f"validator {index} has {sample}")
                break
