"""Four validators that archive to a SeaweedFS server. Everything listens on loopback."""

import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

MORROW_BINARY = Path(os.environ.get("MORROW_BINARY", "target/release/morrow")).resolve()
VALIDATOR_INDEXES = range(4)
BASE_PORT = int(os.environ.get("BASE_PORT", "7600"))
# SeaweedFS also listens 10,000 above each of these.
MASTER_PORT, VOLUME_PORT, FILER_PORT, S3_PORT = range(BASE_PORT + 20, BASE_PORT + 24)
# Static credentials, so that the S3 client asks no metadata service.
ENVIRONMENT = {
    "PATH": os.environ["PATH"],
    "AWS_ACCESS_KEY_ID": "test",
    "AWS_SECRET_ACCESS_KEY": "test-secret",
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{S3_PORT}",
}


def send_request(port: int, path: str, method: str = "GET", body: bytes | None = None) -> bytes:
    headers = {"Accept": "application/json", "Content-Type": "application/octet-stream"}
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", body, headers, method=method)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(request, timeout=30) as response:
        return bytes(response.read())


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = 180) -> float:
    """Returns the elapsed seconds. A failed request counts as false."""
    started_at = time.monotonic()
    while time.monotonic() - started_at < timeout_s:
        try:
            if condition():
                return time.monotonic() - started_at
        except OSError:
            pass
        time.sleep(0.05)
    raise TimeoutError(f"expected within {timeout_s} s: {description}")


def get_metric(index: int, name: str) -> float:
    lines = send_request(BASE_PORT + 3 * index + 2, "/metrics").decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"morrow_{name} "))


def list_objects(index: int) -> dict[str, int]:
    """Returns the sizes of a validator's objects, by their paths on the filer."""
    sizes, directories = {}, [f"/buckets/morrow/validator-{index}"]
    for directory in directories:
        listing = json.loads(send_request(FILER_PORT, f"{directory}/?limit=10000"))
        for entry in listing["Entries"] or []:
            if entry["Mode"] >> 31:
                directories.append(entry["FullPath"])
            else:
                sizes[entry["FullPath"]] = entry["FileSize"]
    return dict(sorted(sizes.items()))


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_process(self, name: str, arguments: list[str]) -> None:
        with (
            (self.directory / f"{name}.log").open("ab") as log,
            (self.directory / f"{name}.out").open("wb") as output,
        ):
            self.processes[name] = subprocess.Popen(
                arguments, cwd=self.directory, env=ENVIRONMENT, stdout=output, stderr=log
            )

    def kill_process(self, name: str) -> None:
        self.processes[name].kill()
        self.processes.pop(name).wait()

    def start_command(self, name: str, line: str) -> None:
        self.start_process(name, [str(MORROW_BINARY), *line.split()])

    def read_output(self, name: str) -> str:
        exit_code = self.processes[name].wait(timeout=600)
        output = (self.directory / f"{name}.out").read_text()
        assert exit_code == 0, f"{name} has exit code {exit_code}: {output}"
        return output

    def run_json(self, line: str) -> Any:
        self.start_command("command", f"{line} --json")
        return json.loads(self.read_output("command"))

    def start_store(self) -> None:
        (self.directory / "store").mkdir(exist_ok=True)
        line = (
            "weed server -s3 -dir=store -ip=127.0.0.1 -master.telemetry=false -volume.max=64 "
            f"-master.volumeSizeLimitMB=1024 -master.port={MASTER_PORT} -volume.port={VOLUME_PORT} "
            f"-filer.port={FILER_PORT} -s3.port={S3_PORT} -s3.port.iceberg=0"
        )
        self.start_process("store", line.split())
        create_bucket = (FILER_PORT, "/buckets/morrow/probe", "PUT", b"probe")
        wait_until("the store accepts objects", lambda: send_request(*create_bucket))

    def start_validator(self, index: int) -> None:
        self.start_command(
            f"validator-{index}", f"validator --config validator-{index}/config.toml"
        )


def get_node_flags(index: int) -> str:
    return f"--genesis genesis.json --node http://127.0.0.1:{BASE_PORT + 3 * index + 1}"


@contextmanager
def start_cluster(init_flags: str, retention_hours: float) -> Iterator[Cluster]:
    with TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.start_store()
            line = f"init --directory . --base-port {BASE_PORT} --archive-url s3://morrow"
            cluster.start_command("init", f"{line} {init_flags}")
            cluster.read_output("init")
            for index in VALIDATOR_INDEXES:
                path = cluster.directory / f"validator-{index}/config.toml"
                path.write_text(f"retention_hours = {retention_hours}\n{path.read_text()}")
                cluster.start_validator(index)
            yield cluster
        except BaseException:
            for path in sorted(cluster.directory.glob("*.log")):
                print(path.name, *path.read_text().splitlines()[-15:], sep="\n")
            raise
        finally:
            for name in list(cluster.processes):
                cluster.kill_process(name)
