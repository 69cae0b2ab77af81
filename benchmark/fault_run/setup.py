"""What all hosts agree on: the roles, the times and the joiner's files."""

import re
import shutil
import subprocess
import tarfile
import tempfile
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.fault_harness.network import Network
from harness.fault_harness.processes import find_base_port

from ..bundle import Bundle
from ..commands import run_command
from ..results import FORMAT_VERSION, Result
from ..schedule import Roles, ScheduledRun, assign_roles
from .events import EventLog

# Of the roles and the traffic.
SEED = 1
JOINER_ARCHIVE = "joiner.tar"
CARD_TIMEOUT_SECONDS = 60


def choose_roles(bundle: Bundle) -> Roles:
    return assign_roles(bundle.hosts, bundle.plan.runs[0], SEED)


def get_removed_member(roles: Roles) -> int:
    """A hostile member leaves, so that the wiped validator is within f afterwards."""
    return roles.faulty[-1]


@dataclass(frozen=True)
class Context:
    bundle: Bundle
    scheduled: ScheduledRun
    network: Network
    output_directory: Path

    @property
    def joiner(self) -> int:
        return len(self.bundle.hosts.validators)

    def run_morrow(self, *arguments: object, timeout_seconds: float = 3600) -> str:
        deadline = min(self.scheduled.end_time, time.time() + timeout_seconds)
        return run_command([self.network.binary, *arguments], deadline).stdout

    def create_result(self, role: str, index: int) -> Result:
        return Result(
            format_version=FORMAT_VERSION,
            number=1,
            # Each host has its own start, which its events give.
            load_start_time=0,
            run=asdict(self.scheduled.run),
            roles=asdict(self.scheduled.roles),
            host_counts={
                "validator": self.joiner + 1,
                "generator": len(self.bundle.hosts.generators),
            },
            role=role,
            index=index,
        )


def write_joiner(bundle: Bundle, base_port: int) -> None:
    """Adds the joiner's keys, card and confirmation code to `bundle`.

    A joiner's card needs a running validator, so a copy of one runs on loopback, without peers.
    """
    binary, validators = bundle.get_binary_path(), bundle.hosts.validators
    host = validators[get_removed_member(choose_roles(bundle))]
    address, port = f"{host.name}:{base_port + 3 * len(validators)}", find_base_port(1)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        bundle.extract_network(1, validators[0], directory)
        genesis, joiner = directory / "genesis.json", directory / f"validator-{len(validators)}"
        config = directory / "validator-0/config.toml"
        addresses = [f"127.0.0.1:{port}"] * len(validators)
        config.write_text(
            'genesis = "../genesis.json"\nkey_file = "validator.key"\ndata_directory = "data"\n'
            f'peer = {{ listen = "127.0.0.1:{port}", addresses = {addresses} }}\n'
            f'api.listen = "127.0.0.1:{port + 1}"\nhttp.listen = "127.0.0.1:{port + 2}"\n'
        )
        flags = ["--genesis", genesis, "--address", address]
        run_command([binary, "reconfigure", "join", *flags, "--output", joiner])
        command = [
            *(binary, "reconfigure", "card", *flags, "--node", f"http://127.0.0.1:{port + 1}"),
            *("--config", joiner / "config.toml", "--name", "joiner"),
            *("--output", joiner / "card.json"),
        ]
        log = EventLog(directory / "events")
        with subprocess.Popen(
            [binary, "validator", "--config", config, "--log-level=error"]
        ) as node:
            deadline = time.time() + CARD_TIMEOUT_SECONDS
            log.run_step("card", deadline, lambda: {"text": run_command(command).stdout})
            node.kill()
        code = re.findall(r"confirmation code: (\w+)", str(log.list_events("card")))
        assert code, log.events
        (joiner / "code.txt").write_text(code[0])
        with tarfile.open(bundle.directory / JOINER_ARCHIVE, "w") as archive:
            archive.add(joiner, joiner.name)


def extract_files(bundle: Bundle, host_index: int, directory: Path) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    bundle.extract_network(1, bundle.hosts.hosts[host_index], directory)
    with tarfile.open(bundle.directory / JOINER_ARCHIVE) as archive:
        archive.extractall(directory, filter="data")
    # `card` saved the loopback validator as the joiner's node list.
    nodes = (directory / "nodes.json").read_text().replace('"client/', f'"{directory}/client/')
    (directory / f"validator-{len(bundle.hosts.validators)}/joiner-nodes.json").write_text(nodes)
