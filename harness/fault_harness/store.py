"""The object store to which the validators and the observer upload their blocks."""

import os
import random
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Self

from .network import Network
from .store_server import apply_defect

BUCKET = "morrow"
ARCHIVE_URL = f"s3://{BUCKET}"
# Shorter than any transfer lifetime, so that a node keeps only the duplicate window.
RETENTION_HOURS = 0.001
DAMAGE_PROBABILITY = 0.3


class ObjectStore:
    """Entering the context starts the server, and points every later child process at it."""

    def __init__(self, network: Network) -> None:
        self._directory = network.directory / "store"
        self._port = network.get_service_port("store")
        # With static credentials, the S3 client asks no metadata service.
        self.environment = {
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test-secret",
            "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{self._port}",
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self._port}",
        }

    def __enter__(self) -> Self:
        self._directory.mkdir()
        os.environ.update(self.environment)
        self._start_server()
        return self

    def __exit__(self, *_: object) -> None:
        self._kill_server()

    def _start_server(self) -> None:
        program = Path(__file__).with_name("store_server.py")
        self._process = subprocess.Popen(
            [sys.executable, program, self._directory, str(self._port)]
        )

    def _kill_server(self) -> None:
        self._process.kill()
        self._process.wait()

    @contextmanager
    def kill_server(self) -> Iterator[None]:
        self._kill_server()
        yield
        self._start_server()

    @contextmanager
    def pause_server(self) -> Iterator[None]:
        self._process.send_signal(signal.SIGSTOP)
        yield
        self._process.send_signal(signal.SIGCONT)

    @contextmanager
    def set_mode(self, mode: str) -> Iterator[None]:
        (self._directory / "mode").write_text(mode)
        yield
        (self._directory / "mode").unlink()

    def delete_objects(self, validators: list[int]) -> None:
        with self.kill_server():
            for index in validators:
                shutil.rmtree(self._get_prefix(index))

    def damage_objects(self, validators: list[int], rng: random.Random) -> None:
        """Deletes, truncates or alters some of the objects of `validators`."""
        with self.kill_server():
            paths = sorted(p for i in validators for p in self._get_prefix(i).rglob("*"))
            for path in filter(Path.is_file, paths):
                if rng.random() < DAMAGE_PROBABILITY:
                    if defect := rng.choice([None, "truncated", "flipped"]):
                        path.write_bytes(apply_defect(path.read_bytes(), defect))
                    else:
                        path.unlink()

    def _get_prefix(self, index: int) -> Path:
        return self._directory / BUCKET / f"validator-{index}"
