"""Checks the hosts' records against the promises, and prints the times."""

from collections import Counter
from pathlib import Path

from ..checks import check_digests, check_histories, check_hosts, check_statuses, count_statuses
from ..commands import run_command
from ..histogram import compute_quantile_ms
from ..results import Result, read_results
from ..schedule import Roles
from .events import SUFFIX, EventLog
from .setup import get_removed_member

USUAL_LATENCY_MS = 3000
MIN_GAP_SECONDS = 3


def write_report(directory: Path, binary: Path) -> bool:
    results = read_results([directory])[0]
    logs = {path.stem: EventLog(path) for path in directory.rglob(f"*{SUFFIX}")}
    roles, joiner = Roles(**results[0]["roles"]), results[0]["host_counts"]["validator"] - 1
    honest = {member: logs[f"validator-{member}"] for member in [*roles.steady, joiner]}
    origin = min(log.events[0]["time"] for log in logs.values())
    print(f"{len(roles.faulty)} of {joiner} validators run {results[0]['run']['faults']}.")
    print(f"Member {joiner} replaces {get_removed_member(roles)}, and {roles.busiest} is wiped.")
    print_steps(logs, honest, origin)
    print_load(results, logs, origin)
    # `check_digests` expects a digest from each of these.
    with_joiner = [results[0].copy(), *results[1:]]
    with_joiner[0]["roles"] = results[0]["roles"] | {"steady": list(honest)}
    problems = [
        *(check_hosts(results) + check_statuses(results) + check_histories(results)),
        *check_digests(with_joiner),
        *check_members(honest, roles, joiner),
        *check_clients(logs),
        *check_receipts(directory, binary),
    ]
    for problem in problems:
        print(f"FAILED: {problem}")
    print(f"{len(problems)} checks failed.")
    return not problems


def check_members(honest: dict[int, EventLog], roles: Roles, joiner: int) -> list[str]:
    members = [index for index in range(joiner + 1) if index != get_removed_member(roles)]
    failures: dict[str, list[int]] = {}
    for member, log in honest.items():
        summary = (log.list_events("summary") or [{}])[-1]
        conditions = {
            "had no power cut": len(log.list_events("boot")) < 2,
            "was not wiped": member == roles.busiest and not log.list_events("wipe"),
            "exited": log.list_events("exit"),
            "lost its approval": len(log.list_events("approval")) > 1,
            "did not read its log": not log.list_events("blocks"),
            "lacks the new members": summary.get("members") != members,
            "lacks a member record": summary.get("record_count") != len(members),
            "kept a retired share": summary.get("has_retired_keys"),
            "blames an honest member": honest.keys() & set(summary.get("offenders", [])),
            "does not vote at the end": summary.get("abstention"),
            "is not whole at the end": summary.get("incomplete_reason"),
        }
        for description in filter(conditions.get, conditions):
            failures.setdefault(description, []).append(member)
    return [f"each of validators {members} {text}" for text, members in failures.items()]


def check_clients(logs: dict[str, EventLog]) -> list[str]:
    problems = []
    for name, log in logs.items():
        if name.startswith("generator"):
            errors = {event["step"]: event["message"] for event in log.list_events("error")}
            for step in ("history", "receipts"):
                if not log.list_events(step):
                    problems.append(f"{name} did not confirm its {step}: {errors.get(step)}")
            if changed := [it for event in log.list_events("receipts") for it in event["changed"]]:
                problems.append(f"the wiped validator has other receipts for {name}: {changed}")
    return problems


def check_receipts(directory: Path, binary: Path) -> list[str]:
    """The last genesis file must accept every receipt, and the first one only the old key's."""
    counts = Counter(
        tuple(
            run_command(
                [binary, "verify", path, "--genesis", path.with_name(name)], expected_codes=range(9)
            ).returncode
            == 0
            for name in ("first.genesis", "last.genesis")
        )
        for path in directory.rglob("receipts-*/*.json")
    )
    print(f"{counts[True, True]} saved receipts have the old key, {counts[False, True]} the new.")
    if counts.keys() != {(True, True), (False, True)}:
        return [f"receipts by acceptance under the first and last genesis: {dict(counts)}"]
    return []


def print_steps(logs: dict[str, EventLog], honest: dict[int, EventLog], origin: float) -> None:
    """Prints when the first, the median and the last process took each step."""
    steps: dict[str, list[float]] = {}
    for name, log in logs.items():
        times: dict[str, float] = {}
        start_count, start = 0, ""
        for event in log.events:
            label = event["kind"]
            if label in ("boot", "wipe"):
                start_count += label == "boot"
                label = start = f"boot {start_count}" if label == "boot" else label
            elif label == "change":
                label = f"stage {event['stage']}"
            elif label == "state" and log in honest.values():
                is_voting = not (event["abstention"] or event["unready_reason"])
                label = f"{'voting' if is_voting else 'running'} after {start}"
                if is_voting and start == "wipe" and not event["incomplete_reason"]:
                    times.setdefault("whole after wipe", event["time"])
            elif label in ("state", "error") or name.startswith("generator"):
                continue
            times.setdefault(label, event["time"])
        for label, time in times.items():
            steps.setdefault(label, []).append(time - origin)
    print(f"{'step':24} count  first median   last")
    for label, values in sorted(steps.items(), key=lambda item: min(item[1])):
        first, median, last = min(values), sorted(values)[len(values) // 2], max(values)
        print(f"{label:24} {len(values):5} {first:6.1f} {median:6.1f} {last:6.1f}")


def print_load(results: list[Result], logs: dict[str, EventLog], origin: float) -> None:
    loads = {result["index"]: result["load"] for result in results if "load" in result}
    receipt_seconds: set[int] = set()
    slow_seconds: dict[int, int] = {}
    for index, load in loads.items():
        offset = round(logs[f"generator-{index}"].events[0]["load_start_time"] - origin)
        receipt_seconds |= {offset + int(second) for second in load["receipt_counts"]}
        for second, time_ms in load["last_receipts_ms"].items():
            if (latency_ms := time_ms - 1000 * (int(second) + 1)) > USUAL_LATENCY_MS:
                sent = offset + int(second)
                slow_seconds[sent] = max(latency_ms, slow_seconds.get(sent, 0))
    histograms = [load["honest_latency"] for load in loads.values()]
    quantiles = {it: compute_quantile_ms(histograms, it) for it in (0.5, 0.9, 0.99, 1)}
    print(f"Transfers: {dict(count_statuses(results))}. Latency quantiles in ms: {quantiles}")
    for first, last in list_ranges(set(range(max(receipt_seconds, default=0))) - receipt_seconds)[
        1:
    ]:
        if last - first + 1 >= MIN_GAP_SECONDS:
            print(f"No receipt came from {first} to {last + 1} s.")
    for first, last in list_ranges(set(slow_seconds)):
        worst_ms = max(slow_seconds[second] for second in range(first, last + 1))
        print(f"Transfers sent from {first} to {last + 1} s took up to about {worst_ms} ms.")


def list_ranges(numbers: set[int]) -> list[tuple[int, int]]:
    firsts, lasts = (sorted(it for it in numbers if it + step not in numbers) for step in (-1, 1))
    return list(zip(firsts, lasts, strict=True))
