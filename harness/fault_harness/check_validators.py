"""Checks that the honest validators agree, blame no honest peer and do not panic."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import zip_longest
from pathlib import Path
from typing import Any

from .records import Header, Report, Sample, read_json_lines


def check_agreement(
    records: Path, headers: list[Header], honest: Sequence[int | str], report: Report
) -> None:
    """Reports each log that does not start with the whole reference log."""
    for index in honest:
        digests = (records / f"log-{index}.sha256").read_text().split()
        for header, digest in zip_longest(headers, digests[: len(headers)]):
            if header["sha256"] != digest:
                detail = f"validator {index} leaves the reference at height {header['height']}"
                report.add_violation("divergence", detail)
                break
    report.figures["compared_logs"] = {"count": len(honest), "height": len(headers)}


def check_audits(audits: list[Report], last_height: int, report: Report) -> None:
    """Merges the reports of `collect --audit`, which together must cover every height."""
    figures: list[dict[str, Any]] = [audit.figures for audit in audits]
    for audit in audits:
        report.merge_violations(audit)
    if missing := set(range(1, last_height + 1)).difference(*(f["heights"] for f in figures)):
        report.add_violation("incomplete-record", f"no audit has height {min(missing)}")
    report.figures["audit"] = {
        name: sum(f[name] for f in figures) for name in ("signature_count", "receipt_count")
    }


def check_leaders(samples: dict[int, list[Sample]], report: Report) -> None:
    """Reports each view for which two samples name different leaders."""
    views: dict[int, dict[int, set[int]]] = defaultdict(lambda: defaultdict(set))
    for index, series in samples.items():
        for sample in series:
            if sample["leader"] is not None:
                views[sample["view"]][sample["leader"]].add(index)
    for view, observers in views.items():
        if len(observers) > 1:
            detail = f"view {view} has these leaders and observers: {dict(observers)}"
            report.add_violation("leader-mismatch", detail)
    report.figures["compared_leader_count"] = sum(
        len(set().union(*observers.values())) > 1 for observers in views.values()
    )


def check_blame(
    records: Path, samples: dict[int, list[Sample]], blameless: set[int], report: Report
) -> None:
    """Reports each of `blameless` that a status or a stored proof names as an offender.

    Conflicting votes show here too: a peer that receives both records an offense.
    """
    blamed: set[int] = set()
    for index, series in samples.items():
        offenders = {offender for sample in series for offender in sample["offenders"]}
        evidence = read_json_lines(records / f"evidence-{index}.jsonl")
        offenders.update(proof["validator"] for proof in evidence)
        for offender in sorted(offenders & blameless):
            report.add_violation("honest-blamed", f"validator {index} blames {offender}")
        blamed |= offenders
    report.figures["offenders"] = sorted(blamed)


def check_output(records: Path, honest: list[int], report: Report) -> None:
    for index in honest:
        if "panicked at" in (records / f"validator-{index}.log").read_text(errors="replace"):
            report.add_violation("panic", f"see validator-{index}.log")
