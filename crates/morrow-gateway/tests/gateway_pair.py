"""Two real gateways that share one key, as a bank runs them for failover."""

import json
import secrets
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from devnet import BINARY, Devnet, find_base_port, run_morrow, wait_until


class GatewayPair:
    def __init__(self, devnet: Devnet, *keygen_flags: str) -> None:
        self.devnet = devnet
        self.directory = devnet.directory / f"bank-{secrets.token_hex(4)}"
        self.directory.mkdir()
        self.token = secrets.token_hex(32)
        self.token_path = self.directory / "token"
        self.token_path.touch(mode=0o600)
        self.token_path.write_text(self.token)
        self.key_path = self.directory / "0/bank.key"
        genesis_path = devnet.directory / "genesis.json"
        key = run_morrow(
            "keygen", "--output", self.key_path, "--genesis", genesis_path, "--json", *keygen_flags
        )
        self.sender: str = json.loads(key)["public_key"]
        shutil.copytree(self.directory / "0", self.directory / "1")
        base_port = find_base_port()
        self.addresses = [f"127.0.0.1:{base_port + index}" for index in range(2)]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def start_gateway(self, index: int, *flags: str) -> None:
        command = [BINARY, "gateway", f"--directory={self.devnet.directory}", "--token-file=token"]
        command += [f"--key={index}/bank.key", f"--listen={self.addresses[index]}", *flags]
        log_path = self.directory / f"gateway-{index}.log"
        with log_path.open("w") as log:
            process = subprocess.Popen(command, cwd=self.directory, stderr=log)
        self.processes[index] = process
        wait_until(
            f"gateway {index} listens",
            lambda: "is listening" in log_path.read_text() or process.poll() is not None,
        )
        assert process.poll() is None, log_path.read_text()

    def kill_gateway(self, index: int) -> None:
        with self.processes.pop(index) as process:
            process.kill()

    def read_transfers(self) -> list[dict[str, Any]]:
        return [transfer for transfer in self.read_log() if transfer["sender"] == self.sender]

    def read_log(self) -> list[dict[str, Any]]:
        """Returns every transfer. Another key's payment marks the end of the log."""
        key_path = self.directory / f"{secrets.token_hex(4)}.key"
        receiver = run_morrow("keygen", "--output", key_path).strip()
        flags = [f"--directory={self.devnet.directory}", "--json"]
        payment = ["--reference=marker", f"--receiver={receiver}", "--amount=1", "--currency=EUR"]
        height = json.loads(run_morrow("submit", "--key", key_path, *payment, *flags))["height"]
        lines = run_morrow("follow", f"--to-height={height}", *flags).splitlines()
        return [transfer for line in lines for transfer in json.loads(line)["transfers"]]


@contextmanager
def create_gateway_pair(devnet: Devnet, *keygen_flags: str) -> Iterator[GatewayPair]:
    pair = GatewayPair(devnet, *keygen_flags)
    try:
        yield pair
    finally:
        for index in list(pair.processes):
            pair.kill_gateway(index)
