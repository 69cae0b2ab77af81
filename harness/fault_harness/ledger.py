"""The PostgreSQL database of the sinks. It is crashed and restored, and its rows are recorded."""

import os
import random
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event

from .network import Network

# Debian keeps the server's programs off the PATH.
SEARCH_PATH = ":".join([os.environ["PATH"], *map(str, Path("/usr/lib/postgresql").glob("*/bin"))])
# The server refuses to run as root.
USER_ID = os.geteuid() or 65534
# The `user` argument of `subprocess` would fork, which a process with gRPC threads must not.
USER_PREFIX = ["setpriv", f"--reuid={USER_ID}"]
SAMPLE_INTERVAL_SECONDS = 1
FAULT_PROBABILITY = 0.05
SAMPLE_QUERY = """SELECT json_build_object('height', height,
    'block_time', coalesce(extract(epoch FROM ordered_at), 0),
    'row_count', (SELECT count(*) FROM transfers)) FROM sink_cursor"""
ROW_QUERY = """SELECT json_build_array(height, sequence, encode(sender, 'hex'), id, amount)
    FROM transfers WHERE height <= {} ORDER BY sequence"""


class Ledger:
    def __init__(self, network: Network, records: Path, directory: Path) -> None:
        self._network, self._records, self._directory = network, records, directory
        self._port = network.get_service_port("database")
        url = self._url = f"postgresql://bank@127.0.0.1:{self._port}/postgres"
        self.sink_arguments = ["sink", "postgres", f"--database-url={url}"]

    def run_program(self, *command: str) -> str:
        environment = {"PATH": SEARCH_PATH, "PGDATA": "data"}
        with (self._records / "database.log").open("ab") as log:
            return subprocess.check_output(
                [*USER_PREFIX, *command],
                cwd=self._directory,
                env=environment,
                stderr=log,
                text=True,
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
                    file.write(self._run_query(SAMPLE_QUERY))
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
        rows = self._run_query(ROW_QUERY.format(last_height))
        (self._records / "ledger-rows.jsonl").write_text(rows)


@contextmanager
def start_ledger(network: Network, records: Path) -> Iterator[Ledger]:
    with tempfile.TemporaryDirectory() as directory:
        shutil.chown(directory, USER_ID)
        ledger = Ledger(network, records, Path(directory))
        ledger.run_program("initdb", "--username=bank", "--auth=trust", "-EUTF8", "--no-sync")
        ledger.start_server()
        try:
            yield ledger
        finally:
            ledger.crash_server()
