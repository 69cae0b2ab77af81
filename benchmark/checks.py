"""Decides from all hosts' results whether a run is valid."""

from collections import Counter, defaultdict

from .results import Fingerprint, Result, add_fingerprints

# The share of `partition_seconds` that each validator must have been cut off for.
MIN_OUTAGE_FRACTION = 0.9


def find_problems(results: list[Result]) -> list[str]:
    checks = (check_hosts, check_statuses, check_histories, check_digests, check_partition)
    return [problem for check in checks for problem in check(results)]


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


def count_refusals(results: list[Result]) -> int:
    """Counts the `unknown` transfers whose cause is `busy`. Any other one got no answer."""
    loads = (result["load"] for result in results if "load" in result)
    return sum(load["refusal_latency"]["sample_count"] for load in loads)


def check_statuses(results: list[Result]) -> list[str]:
    run, statuses = results[0]["run"], count_statuses(results)
    expected_count = run["rate"] * (run["warmup_seconds"] + run["duration_seconds"])
    refused_count = count_refusals(results) if run.get("allows_refusals") else 0
    if statuses != Counter(acknowledged=expected_count - refused_count, unknown=refused_count):
        return [f"expected {expected_count} acknowledged transfers, got {dict(statuses)}"]
    return []


def merge_histories(results: list[Result]) -> dict[int, Fingerprint]:
    parts = defaultdict(list)
    for load in (result["load"] for result in results if "load" in result):
        for height, part in load["blocks"].items():
            parts[int(height)].append(part)
    return {height: add_fingerprints(parts[height]) for height in parts}


def count_surplus_transfers(results: list[Result]) -> dict[int, int]:
    """Returns, for each block that was read, the number of its transfers without a receipt."""
    receipt_counts = {
        height: block["transfer_count"] for height, block in merge_histories(results).items()
    }
    return {
        int(height): max(0, block["transfer_count"] - receipt_counts.get(int(height), 0))
        for result in results
        for height, block in result.get("blocks", {}).items()
    }


def check_histories(results: list[Result]) -> list[str]:
    """Each block must hold exactly the transfers whose receipts name it.

    A transfer without an outcome may be in the log too. Its block can be compared only by count.
    """
    history, statuses = merge_histories(results), count_statuses(results)
    problems, surplus_counts = [], count_surplus_transfers(results)
    for result in results:
        for height, block in result.get("blocks", {}).items():
            expected = history.get(int(height), Fingerprint(transfer_count=0, sum=0))
            surplus_count = block["transfer_count"] - expected["transfer_count"]
            if block != expected and not 0 < surplus_count <= count_unresolved(statuses):
                problems.append(
                    f"the fingerprint of block {height} at validator {result['index']} is {block}, "
                    f"and that of its receipts {expected}"
                )
    if (total := sum(surplus_counts.values())) > count_unresolved(statuses):
        problems.append(f"the log has {total} transfers without a receipt")
    unread = sorted(set(range(1, max(history, default=0) + 1)) - surplus_counts.keys())
    if unread:
        problems.append(f"{len(unread)} blocks were not read, from height {unread[0]}")
    if sum(block["transfer_count"] for block in history.values()) != statuses["acknowledged"]:
        problems.append("not every history was checked")
    return problems


def count_unresolved(statuses: Counter[str]) -> int:
    return statuses["unknown"] + statuses["unfinished"]


def check_partition(results: list[Result]) -> list[str]:
    expected = results[0]["run"].get("partition_seconds", 0)
    return [
        f"validator {result['index']} was cut off for {times[1] - times[0]:.1f} s, "
        f"expected {expected}"
        for result in results
        if (times := result.get("outage_times"))
        and times[1] - times[0] < MIN_OUTAGE_FRACTION * expected
    ]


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
    last_height = max(merge_histories(results), default=0)
    candidates = [height for height in heights if height >= last_height]
    common_height = max(candidates, key=heights.__getitem__, default=last_height)
    honest = sorted(roles["steady"] + roles["restarted"])
    if missing := [index for index in honest if str(common_height) not in digests.get(index, {})]:
        problems.append(f"no digest at height {common_height} from validators {missing}")
    return problems
