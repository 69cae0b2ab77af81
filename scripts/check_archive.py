"""Slows, kills and damages an S3 server under load, and then checks each validator's whole log."""

import json
import signal
import time

from scripts.archive_cluster import (
    FILER_PORT,
    VALIDATOR_INDEXES,
    Cluster,
    get_metric,
    get_node_flags,
    list_objects,
    send_request,
    start_cluster,
    wait_until,
)

LOAD_SECONDS = 100
# The store is paused for longer than this, so a receipt that waited for it would fail the check.
MAX_LATENCY_MS = 8_000


def pause_store(cluster: Cluster, seconds: float) -> None:
    cluster.processes["store"].send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    cluster.processes["store"].send_signal(signal.SIGCONT)


def find_object(index: int, suffix: str, position: int) -> str:
    return [path for path in list_objects(index) if path.endswith(suffix)][position]


def flip_bit(path: str) -> None:
    body = bytearray(send_request(FILER_PORT, path))
    body[len(body) // 2] ^= 1
    send_request(FILER_PORT, path, "PUT", bytes(body))


def damage_objects() -> None:
    send_request(FILER_PORT, find_object(0, ".archive", 0), "DELETE")
    flip_bit(find_object(1, ".archive", 1))
    send_request(FILER_PORT, find_object(2, "catalog", 0), "DELETE")
    send_request(FILER_PORT, find_object(3, ".index", 1), "PUT", b"truncated")


def check_faults(cluster: Cluster) -> None:
    cluster.start_command("keygen", "keygen --output bank.key --genesis genesis.json")
    receiver = cluster.read_output("keygen").strip()
    payment = f"--reference r --receiver {receiver} --amount 1 --currency EUR"
    receipt = cluster.run_json(f"submit --directory . --key bank.key {payment}")
    load = f"--rate 2000 --duration {LOAD_SECONDS} --history history.jsonl"
    cluster.start_command("load", f"bench load --directory . {load} --json")
    for _ in range(10):
        time.sleep(0.1)
        pause_store(cluster, 0.9)
    pause_store(cluster, 12)
    cluster.kill_process("store")
    time.sleep(5)
    cluster.start_store()
    wait_until(
        "the first objects' blocks are pruned",
        lambda: all(get_metric(it, "first_height") > 200 for it in VALIDATOR_INDEXES),
    )
    damage_objects()
    cluster.kill_process("validator-3")
    (cluster.directory / "validator-3/data").rename(cluster.directory / "lost-data")
    cluster.start_validator(3)
    report = json.loads(cluster.read_output("load"))
    print("load:", report["acknowledged"], report["latency_ms"])
    assert report["latency_ms"]["max"] < MAX_LATENCY_MS

    for index in VALIDATOR_INDEXES:
        cluster.run_json(f"bench check {get_node_flags(index)} --history history.jsonl")
        assert "filled all or part" in (cluster.directory / f"validator-{index}.log").read_text()
    network_id = cluster.run_json(f"status {get_node_flags(0).split(maxsplit=2)[2]}")["network_id"]
    for path in cluster.directory.glob("bank.key.state*"):
        path.unlink()
    line = f"reconcile --directory . --key bank.key --adopt-state {network_id}"
    cluster.start_command("reconcile", line)
    cluster.read_output("reconcile")
    repeated = cluster.run_json(f"submit --directory . --key bank.key {payment}")
    assert repeated["sequence"] == receipt["sequence"], "the payment is not in the listing"


if __name__ == "__main__":
    with start_cluster("--block-interval-ms 100 --transfer-lifetime-ms 10000", 0.001) as started:
        check_faults(started)
    print("Every validator serves the whole log.")
