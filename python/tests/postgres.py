"""A real PostgreSQL server on loopback."""

import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from devnet import find_base_port

# Debian keeps the server's programs off the PATH.
SEARCH_PATH = ":".join([os.environ["PATH"], *map(str, Path("/usr/lib/postgresql").glob("*/bin"))])
# The server refuses to run as root.
USER = "nobody" if os.geteuid() == 0 else None


class Postgres:
    def __init__(self, directory: Path) -> None:
        self.directory, self.port = directory, find_base_port()
        self.url = f"postgresql://bank@127.0.0.1:{self.port}/postgres"

    def run_program(self, *command: str) -> str:
        environment = {"PATH": SEARCH_PATH, "PGDATA": "data", "PGCLIENTENCODING": "UTF8"}
        return subprocess.check_output(
            command, cwd=self.directory, env=environment, user=USER, text=True
        )

    def start_server(self, options: str = "") -> None:
        options += f" -h 127.0.0.1 -p {self.port} -k {self.directory}"
        self.run_program("pg_ctl", "start", "--log=server.log", f"--options={options}")

    def crash_server(self) -> None:
        self.run_program("pg_ctl", "stop", "--mode=immediate")

    def run_query(self, query: str) -> list[list[str]]:
        output = self.run_program("psql", "-XAt", f"--command={query}", self.url)
        return [line.split("|") for line in output.splitlines()]

    def get_height(self) -> int:
        return int(self.run_query("SELECT height FROM sink_cursor")[0][0])


@contextmanager
def start_postgres() -> Iterator[Postgres]:
    with tempfile.TemporaryDirectory() as directory:
        if USER:
            shutil.chown(directory, USER)
        postgres = Postgres(Path(directory))
        postgres.run_program(
            "initdb", "--username=bank", "--auth=trust", "--encoding=UTF8", "--no-sync"
        )
        postgres.start_server()
        try:
            yield postgres
        finally:
            postgres.crash_server()
