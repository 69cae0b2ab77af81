"""Two gateways with one account key, an observer and two sinks, on the client's machine."""

import json
import random
import secrets
import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import closing
from pathlib import Path
from threading import Event, RLock
from typing import Self

from .collect import write_digests
from .ledger import Ledger
from .network import Network
from .records import GENERATION_ENDED, HarnessError
from .store import ARCHIVE_URL, RETENTION_HOURS

GATEWAYS = ("gateway-0", "gateway-1")
OBSERVER = "observer"
SERVERS = (*GATEWAYS, OBSERVER)
SINKS = ("sink-0", "sink-1")
MAX_PAUSE_SECONDS = 6
MAX_KILL_INTERVAL_SECONDS = 12
STOP_TIMEOUT_SECONDS = 20


class Services:
    """With a `ledger`, the sinks run too, and every service is also paused and restored."""

    def __init__(
        self,
        network: Network,
        records: Path,
        ledger: Ledger | None = None,
        has_archive: bool = False,
    ) -> None:
        self.ledger = ledger
        self._has_archive = has_archive
        self._names = (*SERVERS, *SINKS) if ledger else SERVERS
        self.network = network
        self.records = records
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self._generation_counts: dict[str, int] = {}
        self._lock = RLock()
        self.ports = {name: network.get_service_port(name) for name in SERVERS}
        self.token = secrets.token_hex()
        directory = network.directory
        (directory / "token").touch(mode=0o600)
        (directory / "token").write_text(self.token)
        key = directory / f"{GATEWAYS[0]}.key"
        # `collect` restarts the services that `observe` has created.
        if not key.exists():
            subprocess.check_output([str(network.binary), "keygen", "--output", str(key)])
            for path in list(directory.glob(f"{key.name}*")):
                shutil.copy(path, directory / path.name.replace(*GATEWAYS))
        self.account: str = json.loads(key.read_text())["public_key"]

    def __enter__(self) -> Self:
        for name in self._names:
            self._start_service(name)
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._running.values():
            process.kill()
            process.wait()

    def _start_service(self, name: str) -> None:
        directory = self.network.directory
        self._generation_counts[name] = self.network.count_generations()
        role = ["gateway", f"--key={directory / name}.key", f"--token-file={directory / 'token'}"]
        if name == OBSERVER:
            role = ["observe", f"--data-directory={directory / name}"]
            if self._has_archive:
                role += [
                    f"--archive-url={ARCHIVE_URL}/{name}",
                    f"--archive-key={directory / name}.key",
                    f"--retention-hours={RETENTION_HOURS}",
                ]
        if name in SERVERS:
            role.append(f"--listen=127.0.0.1:{self.ports[name]}")
        elif self.ledger:
            role = self.ledger.sink_arguments
        command = [str(self.network.binary), *role, "--directory", str(directory)]
        with (self.records / f"{name}.log").open("ab") as log:
            # `nohup` keeps a SIGHUP from ending a process that has yet to install its handler.
            self._running[name] = subprocess.Popen(["nohup", *command], stdout=log, stderr=log)

    def check_running(self) -> None:
        with self._lock:
            for name, process in self._running.items():
                if process.poll() is not None and not self._is_outdated(name):
                    raise HarnessError(
                        f"{name} exited with code {process.returncode}; see {name}.log"
                    )

    def _is_outdated(self, name: str) -> bool:
        return self._generation_counts[name] < self.network.count_generations()

    def restart_outdated(self) -> None:
        """Expects each service of an ended generation to stop by itself, and starts it again."""
        with self._lock:
            for name in filter(self._is_outdated, self._names):
                code = self._running[name].wait(STOP_TIMEOUT_SECONDS)
                last_line = (self.records / f"{name}.log").read_text().splitlines()[-1]
                if code != 1 or GENERATION_ENDED not in last_line:
                    raise HarnessError(f"{name} exited with code {code}: {last_line}")
                self._start_service(name)

    def reload_node_lists(self) -> None:
        with self._lock:
            for process in self._running.values():
                process.send_signal(signal.SIGHUP)

    def kill_repeatedly(self, rng: random.Random, stop: Event) -> None:
        """Kills and restarts a random service at random times, until `stop` is set."""
        while not stop.wait(rng.uniform(0, MAX_KILL_INTERVAL_SECONDS)):
            self.check_running()
            name = rng.choice(self._names)
            action = rng.choice(["kill", "pause", "restore"]) if self.ledger else "kill"
            with self._lock:
                process = self._running[name]
                if action == "pause":
                    process.send_signal(signal.SIGSTOP)
                    time.sleep(rng.uniform(0, MAX_PAUSE_SECONDS))
                    process.send_signal(signal.SIGCONT)
                    continue
                process.kill()
                process.wait()
                if action == "restore":
                    self._restore_files(name)
                self._start_service(name)

    def _restore_files(self, name: str) -> None:
        """Wipes the observer. A gateway gets the backup that the last call took of either one."""
        directory = self.network.directory
        if name == OBSERVER:
            shutil.rmtree(directory / name, ignore_errors=True)
        elif name in GATEWAYS:
            state, backup = directory / f"{name}.key.state", directory / "backup.state"
            next_backup = directory / "next-backup.state"
            next_backup.touch(mode=0o600)
            with closing(sqlite3.connect(state)) as connection:
                connection.execute("VACUUM INTO ?", [str(next_backup)])
            if backup.exists():
                shutil.copy(backup, state)
            next_backup.replace(backup)

    def collect_observer(self, last_height: int) -> None:
        flags = [
            *("--node", f"http://127.0.0.1:{self.ports[OBSERVER]}"),
            *("--genesis", str(self.network.directory / "genesis.json")),
        ]
        write_digests(self.network, flags, last_height, self.records / f"log-{OBSERVER}.sha256")
