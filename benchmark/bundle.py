"""The bundle: a directory with the binaries and one network per run, which every host gets.

Each run has its own keys. They give it its own sequence of leaders, and keep out a validator
that a failed host left running.
"""

import hashlib
import shlex
import shutil
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .commands import run_command
from .errors import BenchmarkError
from .hosts import Host, HostList
from .plan import CURRENT_BINARY, Plan

INIT_THREAD_COUNT = 4


@dataclass(frozen=True)
class Bundle:
    directory: Path
    hosts: HostList
    plan: Plan

    def get_binary_path(self, name: str = CURRENT_BINARY) -> Path:
        return self.directory.resolve() / f"morrow-{name}"

    def get_archive_path(self, number: int) -> Path:
        """The name covers the input of `morrow init`, so an outdated archive is never used."""
        run = self.plan.runs[number - 1]
        names = [host.name for host in self.hosts.validators]
        key = repr((names, run.binary, run.block_interval_ms, run.delay_bound_ms, run.init_flags))
        digest = hashlib.sha256(key.encode()).hexdigest()[:8]
        return self.directory / f"{self.plan.path.stem}-{number}-{digest}.tar.gz"

    def write_files(self, binaries: dict[str, Path], base_port: int) -> None:
        names = {CURRENT_BINARY, *(run.binary for run in self.plan.runs)}
        if missing := names - binaries.keys():
            raise BenchmarkError(f"--binary NAME=FILE is required for {sorted(missing)}")
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for name in names:
            shutil.copy(binaries[name], self.get_binary_path(name))
        numbers = range(1, len(self.plan.runs) + 1)
        with ThreadPoolExecutor(INIT_THREAD_COUNT) as pool:
            list(pool.map(lambda number: self._write_network(number, base_port), numbers))

    def check_files(self, numbers: list[int]) -> None:
        for number in numbers:
            binary = self.get_binary_path(self.plan.runs[number - 1].binary)
            for path in (self.get_binary_path(), binary, self.get_archive_path(number)):
                if not path.is_file():
                    raise BenchmarkError(
                        f"{path} is missing; run `prepare` with these hosts and this plan"
                    )

    def extract_network(self, number: int, host: Host, directory: Path) -> None:
        """Extracts the shared files, and the directory of `host` if it is a validator."""
        names = {"genesis.json", "nodes.json", "client", f"{host.role}-{host.index}"}
        with tarfile.open(self.get_archive_path(number)) as archive:
            members = [member for member in archive if member.name.partition("/")[0] in names]
            archive.extractall(directory, members, filter="data")

    def _write_network(self, number: int, base_port: int) -> None:
        run = self.plan.runs[number - 1]
        binary = self.get_binary_path(run.binary)
        with tempfile.TemporaryDirectory() as directory:
            hosts_file, network = Path(directory, "hosts.txt"), Path(directory, "network")
            if flags := self.plan.prepare_attack(run, Path(directory)):
                # A bad behavior or strategy gives exit code 2, before the absent config gives 1.
                try:
                    run_command(
                        [binary, "attack", *flags, "--colluders", 0, "--config", network],
                        expected_codes=[1],
                    )
                except BenchmarkError as error:
                    raise BenchmarkError(f"faults is {run.faults!r}: {error}") from error
            hosts_file.write_text("\n".join(host.name for host in self.hosts.validators))
            run_command(
                [
                    *(binary, "init", "--directory", network, "--hosts", hosts_file),
                    *("--validators", len(self.hosts.validators), "--base-port", base_port),
                    *("--block-interval-ms", run.block_interval_ms),
                    *("--delay-bound-ms", run.delay_bound_ms),
                    *shlex.split(run.init_flags),
                ]
            )
            with tarfile.open(self.get_archive_path(number), "w:gz") as archive:
                for path in network.iterdir():
                    archive.add(path, path.name)
