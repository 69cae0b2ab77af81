"""Real validator processes on loopback."""

import os
import random
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

BINARY = os.environ.get("MORROW_BINARY", str(Path(__file__).parents[2] / "target/debug/morrow"))
TIMEOUT_S = 120
VALIDATOR_COUNT = 4
PORT_COUNT = 3 * VALIDATOR_COUNT


def run_morrow(*arguments: str | Path) -> str:
    command = [BINARY, *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"timed out until {description}"
        time.sleep(0.02)


def find_base_port() -> int:
    """Stays below the ports of the Rust tests and those that outgoing connections could take."""
    while True:
        base_port = random.randrange(10_000, 20_000)
        try:
            with ExitStack() as stack:
                for port in range(base_port, base_port + PORT_COUNT):
                    stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return base_port
        except OSError:
            continue


class Devnet:
    def __init__(self, directory: Path, base_port: int) -> None:
        self.directory = directory
        self.base_port = base_port
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def start_validator(self, index: int) -> None:
        directory = self.directory / f"validator-{index}"
        command = [BINARY, "validator", "--stop-on-closed-input", "--config", "config.toml"]
        with (directory / "validator.log").open("a") as log:
            process = subprocess.Popen(command, cwd=directory, stdin=subprocess.PIPE, stderr=log)
        self.processes[index] = process

    def kill_validator(self, index: int) -> None:
        with self.processes.pop(index) as process:
            process.kill()

    def is_ready(self, index: int) -> bool:
        url = f"http://127.0.0.1:{self.base_port + 3 * index + 2}/readyz"
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5):
                return True
        except OSError:
            return False


@contextmanager
def start_devnet(directory: Path, *command: str | Path) -> Iterator[Devnet]:
    """`command` writes the network: `init` or `dkg rehearse`, with further flags."""
    devnet = Devnet(directory, find_base_port())
    flags = [f"--base-port={devnet.base_port}", "--block-interval-ms=100"]
    run_morrow(*command, "--directory", directory, *flags)
    try:
        for index in range(VALIDATOR_COUNT):
            devnet.start_validator(index)
        wait_until("all are ready", lambda: all(map(devnet.is_ready, range(VALIDATOR_COUNT))))
        yield devnet
    finally:
        for index in list(devnet.processes):
            devnet.kill_validator(index)
