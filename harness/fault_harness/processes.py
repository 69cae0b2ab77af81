"""The validator processes of a network on this machine."""

import random
import socket
import subprocess
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

from .network import Network
from .records import HarnessError

PORTS_PER_VALIDATOR = 3
# Below the ephemeral range, so that no outgoing connection takes a stopped validator's port.
PORT_RANGE = (10_000, 32_000)


def find_base_port(validator_count: int) -> int:
    port_count = validator_count * PORTS_PER_VALIDATOR
    for _ in range(100):
        base_port = random.randrange(PORT_RANGE[0], PORT_RANGE[1] - port_count)
        try:
            with ExitStack() as stack:
                for port in range(base_port, base_port + port_count):
                    stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
        except OSError:
            continue
        return base_port
    raise HarnessError(f"found no {port_count} consecutive free ports in {PORT_RANGE}")


class Processes:
    """Starts and signals validators. The `byzantine` ones run `morrow attack` with `behavior`."""

    def __init__(
        self,
        network: Network,
        records: Path,
        byzantine: frozenset[int],
        behavior: str,
        cores: str | None,
    ) -> None:
        self.network = network
        self._records = records
        self._byzantine = byzantine
        self._behavior = behavior
        self._prefix = ["taskset", "--cpu-list", cores] if cores else []
        self._running: dict[int, subprocess.Popen[bytes]] = {}

    def get_data_directory(self, index: int) -> Path:
        return self.network.get_validator_directory(index) / "data"

    def start_validators(self, validators: Iterable[int], *flags: str) -> None:
        colluders = ",".join(map(str, sorted(self._byzantine)))
        for index in validators:
            config = self.network.get_validator_directory(index) / "config.toml"
            role = ["validator", *flags]
            if index in self._byzantine:
                role = ["attack", "--behavior", self._behavior, "--colluders", colluders]
            command = [*self._prefix, str(self.network.binary), *role, "--config", str(config)]
            with (self._records / f"validator-{index}.log").open("ab") as log:
                self._running[index] = subprocess.Popen(command, stdout=log, stderr=log)

    def signal_validators(self, validators: Iterable[int], signal_number: int) -> None:
        for index in validators:
            self._running[index].send_signal(signal_number)

    def kill_validators(self, validators: Iterable[int]) -> None:
        self.check_running()
        self._kill_processes(list(validators))

    def kill_remaining(self) -> None:
        self._kill_processes(list(self._running))

    def check_running(self) -> None:
        for index, process in self._running.items():
            if process.poll() is not None:
                raise HarnessError(f"validator {index} exited with code {process.returncode}")

    def _kill_processes(self, validators: list[int]) -> None:
        for index in validators:
            self._running[index].kill()
        for index in validators:
            self._running.pop(index).wait()
