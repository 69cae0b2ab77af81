"""Decides from all hosts' results whether a run is valid."""

from collections import Counter

from .results import Result

FINGERPRINT_MODULUS = 1 << 64


def find_problems(results: list[Result]) -> list[str]:
    return [*check_hosts(results), *check_transfers(results), *check_digests(results)]


def check_hosts(results: list[Result]) -> list[str]:
    problems = []
    for role, count in results[0]["host_counts"].items():
        indexes = {result["index"] for result in results if result["role"] == role}
        if missing := sorted(set(range(count)) - indexes):
            problems.append(f"no result from {role}s {missing}")
    for result in results:
        host = f"{result['role']} {result['index']}"
        if (result["run"], result["roles"]) != (results[0]["run"], results[0]["roles"]):
            problems.append(f"{host} had another plan or host list")
        if "error" in result:
            problems.append(f"{host}: {result['error']}")
    return problems


def count_statuses(results: list[Result]) -> Counter[str]:
    counts = (Counter(result["load"]["status_counts"]) for result in results if "load" in result)
    return sum(counts, Counter())


def check_transfers(results: list[Result]) -> list[str]:
    run, statuses = results[0]["run"], count_statuses(results)
    expected_count = run["rate"] * (run["warmup_seconds"] + run["duration_seconds"])
    if statuses != Counter(acknowledged=expected_count):
        # A transfer without a receipt may be in the log, so the fingerprints can differ.
        return [f"expected {expected_count} acknowledged transfers, got {dict(statuses)}"]
    checks = [result["check"] for result in results if "check" in result]
    if len(checks) != results[0]["host_counts"]["generator"]:
        return ["not every history was checked"]
    history, log = (
        [
            sum(check[side][key] for check in checks) % FINGERPRINT_MODULUS
            for key in ("transfer_count", "sum")
        ]
        for side in ("history", "log")
    )
    if history != log or history[0] != expected_count:
        return [f"the count and fingerprint of the histories are {history}, of the log {log}"]
    return []


def check_digests(results: list[Result]) -> list[str]:
    """Every honest validator that still runs must have the same chain, up to the last receipt."""
    roles = results[0]["roles"]
    digests = {result["index"]: result["digests"] for result in results if result.get("digests")}
    heights = Counter(int(height) for chain in digests.values() for height in chain)
    problems = [
        f"honest validators have different digests at height {height}"
        for height in map(str, sorted(heights))
        if len({chain[height] for chain in digests.values() if height in chain}) > 1
    ]
    receipt_heights = [
        result["check"]["last_receipt_height"] for result in results if "check" in result
    ]
    last_height = max(receipt_heights, default=0)
    candidates = [height for height in heights if height >= last_height]
    common_height = max(candidates, key=heights.__getitem__, default=last_height)
    honest = sorted(roles["steady"] + roles["restarted"])
    if missing := [index for index in honest if str(common_height) not in digests.get(index, {})]:
        problems.append(f"no digest at height {common_height} from validators {missing}")
    return problems
