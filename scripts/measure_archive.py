"""Measures an archive in SeaweedFS. Usage: python3 -m scripts.measure_archive RATE SECONDS"""

import json
import os
import random
import shutil
import statistics
import sys
import time
from pathlib import Path

from scripts.archive_cluster import (
    BASE_PORT,
    Cluster,
    get_metric,
    get_node_flags,
    list_objects,
    start_cluster,
    wait_until,
)

RECEIPT_COUNT = 100


def read_archive_cpu_seconds(process_id: int) -> float:
    tick_count = 0
    for path in Path(f"/proc/{process_id}/task").glob("*/stat"):
        fields = path.read_text().split()
        if fields[1].startswith("(archive-"):
            tick_count += int(fields[13]) + int(fields[14])
    return tick_count / os.sysconf("SC_CLK_TCK")


def has_uploaded(index: int, height: float) -> bool:
    return (
        get_metric(index, "durable_height") - get_metric(index, "archive_pending_blocks") > height
    )


def measure_receipts(cluster: Cluster) -> None:
    """Each time includes the start of `morrow receipt`, and its verification."""
    with (cluster.directory / "history.jsonl").open() as lines:
        records = [json.loads(line) for line in lines if random.random() < 0.001]
    times_ms = []
    for record in random.sample(records, RECEIPT_COUNT):
        started_at = time.monotonic()
        flags = f"{get_node_flags(0)} --sender {record['sender']} --id {record['id']}"
        cluster.start_command("receipt", f"receipt {flags}")
        assert cluster.processes["receipt"].wait() == 0
        times_ms.append(1000 * (time.monotonic() - started_at))
    print(
        f"old receipt: median {statistics.median(times_ms):.0f} ms, at most {max(times_ms):.0f} ms"
    )


def measure_upload(cluster: Cluster, transfer_count: int, last_height: float) -> None:
    """Uploads a backlog from a data directory."""
    height = int(get_metric(0, "durable_height"))
    line = "observe --directory . --data-directory observer"
    cluster.start_command("fill", f"{line} --to-height {height}")
    cluster.read_output("fill")
    for index in range(4, 7):
        api_port = BASE_PORT + 13
        flags = f"--listen 127.0.0.1:{api_port} --http-listen 127.0.0.1:{api_port + 1}"
        archive = f"--archive-url s3://morrow/observer-{index} --archive-key observer.key"
        cluster.start_command("observer", f"{line} {flags} {archive}")
        seconds = wait_until("uploads start", lambda: get_metric(4, "archive_pending_blocks") > 10)
        seconds += wait_until("uploads end", lambda: has_uploaded(4, last_height))
        cluster.kill_process("observer")
        print(f"backlog: {transfer_count / seconds:.0f} transfers/s")


def measure_archive(cluster: Cluster, rate: int, seconds: int) -> None:
    load = f"--rate {rate} --duration {seconds} --history history.jsonl"
    count = cluster.run_json(f"bench load --directory . {load}")["acknowledged"]
    height = get_metric(0, "durable_height")
    wait_until("the load is uploaded", lambda: has_uploaded(0, height))
    cpu_seconds = read_archive_cpu_seconds(cluster.processes["validator-0"].pid)
    print(f"archive threads: {cpu_seconds / seconds:.3f} cores")
    print(f"store: {sum(list_objects(0).values()) / count:.1f} bytes a transfer")
    measure_upload(cluster, count, height)
    wait_until(
        "the load has left the window", lambda: get_metric(0, "durable_height") > height + 95
    )
    for is_wiped in (False, True):
        cluster.kill_process("validator-0")
        if is_wiped:
            shutil.rmtree(cluster.directory / "validator-0/data")
        cluster.start_validator(0)
        start_seconds = wait_until("it has started", lambda: get_metric(0, "whole") >= 0)
        whole_seconds = start_seconds + wait_until("it is whole", lambda: get_metric(0, "whole"))
        print(f"wiped={is_wiped}: started in {start_seconds:.2f} s, whole in {whole_seconds:.1f} s")
    assert get_metric(0, "first_height") > height, "the wiped validator has fetched archived blocks"
    measure_receipts(cluster)


if __name__ == "__main__":
    with start_cluster("--transfer-lifetime-ms 60000", 720) as started:
        measure_archive(started, *map(int, sys.argv[1:3]))
