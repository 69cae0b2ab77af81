"""The validator processes of a network on this machine."""

import os
import random
import signal
import socket
import subprocess
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Self

from .network import Network
from .proxy import Proxy
from .records import HarnessError
from .store import ObjectStore

TERMINATION_TIMEOUT_SECONDS = 60
PORTS_PER_VALIDATOR = 3
# Below the ephemeral range, so that no outgoing connection takes a stopped validator's port,
# and below the ports of the Rust tests, which may run at the same time.
PORT_RANGE = (10_000, 20_000)


def find_base_port(validator_count: int) -> int:
    # Concurrent runs need disjoint ranges, because a stopped validator's ports look free.
    if "MORROW_BASE_PORT" in os.environ:
        return int(os.environ["MORROW_BASE_PORT"])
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


@contextmanager
def create_network(
    binary: Path, records: Path, validator_count: int, *init_flags: str
) -> Iterator[Network]:
    """Runs `morrow init` in a subdirectory of `records`, which is deleted on exit."""
    with tempfile.TemporaryDirectory(prefix="network-", dir=records) as directory:
        command = [
            *(str(binary), "init", "--directory", directory, *init_flags),
            *("--validators", str(validator_count)),
            *("--base-port", str(find_base_port(validator_count))),
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        network = Network(binary, Path(directory))
        network.prepare_records(records)
        yield network


class Processes:
    """Starts and signals validators. The `byzantine` ones run `morrow attack` with `behavior`.

    `prefix` is a command that executes the validator in its own process, such as `taskset`.
    """

    # Set only in runs with a connection fault.
    proxy: Proxy
    # Set only in runs with an archive.
    store: ObjectStore

    def __init__(
        self,
        network: Network,
        records: Path,
        prefix: Sequence[str] = (),
        byzantine: frozenset[int] = frozenset(),
        behavior: str = "",
    ) -> None:
        self.network = network
        self.environments = {index: dict(os.environ) for index in network.list_validators()}
        self._records = records
        self.byzantine = byzantine
        self._behavior = behavior
        self._prefix = prefix
        self._running: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._kill_processes(list(self._running))

    def get_data_directory(self, index: int) -> Path:
        return self.network.get_validator_directory(index) / "data"

    def start_validators(self, validators: Iterable[int], *flags: str) -> None:
        colluders = ",".join(map(str, sorted(self.byzantine)))
        for index in validators:
            config = self.network.get_validator_directory(index) / "config.toml"
            role = ["validator", *flags]
            if index in self.byzantine:
                role = ["attack", "--behavior", self._behavior, "--colluders", colluders]
            command = [*self._prefix, str(self.network.binary), *role, "--config", str(config)]
            with (self._records / f"validator-{index}.log").open("ab") as log:
                self._running[index] = subprocess.Popen(
                    command, stdout=log, stderr=log, env=self.environments.get(index)
                )

    def signal_validators(self, validators: Iterable[int], signal_number: int) -> None:
        for index in validators:
            self._running[index].send_signal(signal_number)

    def kill_validators(self, validators: Iterable[int]) -> None:
        self.check_running()
        self._kill_processes(list(validators))

    def terminate_validators(self, validators: list[int]) -> None:
        """Sends SIGTERM, and expects the exit code 0."""
        self.signal_validators(validators, signal.SIGTERM)
        for index in validators:
            code = self._running[index].wait(TERMINATION_TIMEOUT_SECONDS)
            del self._running[index]
            if code != 0:
                raise HarnessError(f"validator {index} exited with code {code} on SIGTERM")

    def check_running(self) -> None:
        for index, process in self._running.items():
            if process.poll() is not None:
                raise HarnessError(f"validator {index} exited with code {process.returncode}")

    def _kill_processes(self, validators: list[int]) -> None:
        for index in validators:
            self._running[index].kill()
        for index in validators:
            self._running.pop(index).wait()
