"""The PostgreSQL database of the sinks. It is crashed and restored, and its rows are recorded."""

import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event

from .network import Network
from .records import LedgerSample, write_json_line

# Debian keeps the server's programs off the PATH.
SEARCH_PATH = ":".join([os.environ["PATH"], *map(str, Path("/usr/lib/postgresql").glob("*/bin"))])
# The server refuses to run as root.
USER = "nobody" if os.geteuid() == 0 else None
SAMPLE_INTERVAL_SECONDS = 1
FAULT_PROBABILITY = 0.05
SAMPLE_QUERY = "SELECT height, (SELECT count(*) FROM transfers) FROM sink_cursor"
ROW_QUERY = """SELECT json_build_array(height, sequence, encode(sender, 'hex'), id, amount)
    FROM {} WHERE height <= {} ORDER BY sequence"""


class Ledger:
    def __init__(self, network: Network, records: Path, directory: Path) -> None:
        self._network, self._records, self._directory = network, records, directory
        self._port = network.get_service_port("database")
        url = self._url = f"postgresql://bank@127.0.0.1:{self._port}/postgres"
        self.sink_arguments = ["sink", "postgres", f"--database-url={url}"]

    def run_program(self, *command: str) -> str:
        environment = {"PATH": SEARCH_PATH, "PGDATA": "data"}
        return subprocess.check_output(
            command,
            cwd=self._directory,
            env=environment,
            user=USER,
            text=True,
            stderr=subprocess.PIPE,
        )

    def start_server(self) -> None:
        # A crash then loses the latest commits, as a failover to a replica does.
        options = f"-c synchronous_commit=off -h 127.0.0.1 -p {self._port} -k {self._directory}"
        self.run_program("pg_ctl", "start", "--log=server.log", f"--options={options}")

    def crash_server(self) -> None:
        self.run_program("pg_ctl", "stop", "--mode=immediate")

    def _run_query(self, query: str) -> str:
        return self.run_program("psql", "-XAt", f"--command={query}", self._url)

    def sample_repeatedly(self, rng: random.Random, stop: Event) -> None:
        """Until `stop` is set. Every crash alternately takes a backup or restores the last one."""
        data, backup = self._directory / "data", self._directory / "backup"
        with (self._records / "ledger-samples.jsonl").open("w") as file:
            while not stop.wait(SAMPLE_INTERVAL_SECONDS):
                # The tables exist only once a sink has started.
                with suppress(subprocess.CalledProcessError):
                    height, row_count = map(int, self._run_query(SAMPLE_QUERY).split("|"))
                    sample = LedgerSample(time=time.time(), height=height, row_count=row_count)
                    write_json_line(file, sample)
                if rng.random() < FAULT_PROBABILITY:
                    self.crash_server()
                    if backup.exists():
                        shutil.rmtree(data)
                        backup.rename(data)
                    else:
                        self.run_program("cp", "-a", data.name, backup.name)
                    self.start_server()

    def collect_rows(self, last_height: int) -> None:
        command = [
            *(str(self._network.binary), *self.sink_arguments, "--log-level=error"),
            *(f"--directory={self._network.directory}", f"--to-height={last_height}"),
        ]
        subprocess.run(command, check=True)
        rows = self._run_query(ROW_QUERY.format("transfers", last_height))
        (self._records / "ledger-rows.jsonl").write_text(rows)


@contextmanager
def start_ledger(network: Network, records: Path) -> Iterator[Ledger]:
    with tempfile.TemporaryDirectory() as directory:
        if USER:
            shutil.chown(directory, USER)
        ledger = Ledger(network, records, Path(directory))
        ledger.run_program("initdb", "--username=bank", "--auth=trust", "-EUTF8", "--no-sync")
        ledger.start_server()
        try:
            yield ledger
        finally:
            ledger.crash_server()
