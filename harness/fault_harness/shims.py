"""Steps a validator's wall clock and blocks or delays its syncs, through preloaded libraries."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from .processes import Processes

SOURCE_DIRECTORY = Path(__file__).parents[2] / "crates/morrow/tests/node"
# Longer than a run and shorter than the large clock steps, so that no block may be pruned.
RETENTION_HOURS = 2


def preload_shim(processes: Processes, name: str) -> None:
    library = processes.network.directory.resolve() / f"{name}.so"
    source = SOURCE_DIRECTORY / f"{name}.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    for environment in processes.environments.values():
        environment["LD_PRELOAD"] = f"{library} {environment.get('LD_PRELOAD', '')}"


@contextmanager
def install_clock_shim(processes: Processes) -> Iterator[None]:
    preload_shim(processes, "clock_shim")
    for index, environment in processes.environments.items():
        environment["CLOCK_LINK"] = str(processes.network.get_validator_directory(index) / "clock")
    processes.network.add_setting(f"retention_hours = {RETENTION_HOURS}")
    yield


def set_clock_offset(processes: Processes, validators: list[int], offset_seconds: int) -> None:
    for index in validators:
        link = Path(processes.environments[index]["CLOCK_LINK"])
        link.with_suffix(".new").symlink_to(str(offset_seconds))
        link.with_suffix(".new").rename(link)


def confirm_time(processes: Processes, validators: list[int], offset_seconds: int) -> None:
    """Acts as operators who believe clocks that are wrong by `offset_seconds`."""
    for index in validators:
        text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + offset_seconds))
        config = processes.network.get_validator_directory(index) / "config.toml"
        command = [str(processes.network.binary), "confirm-time", "--config", str(config), text]
        subprocess.run(command, env=processes.environments[index], check=True, capture_output=True)


@contextmanager
def install_disk_shim(processes: Processes) -> Iterator[None]:
    preload_shim(processes, "disk_shim")
    for index, environment in processes.environments.items():
        directory = processes.network.get_validator_directory(index)
        environment.update(
            BLOCKED_CALL="sync",
            BLOCKED_PATH=str(directory / "blocked"),
            TRIGGER_PATH=str(directory / "trigger"),
            SYNC_DELAY_LINK=str(directory / "sync-delay"),
            READ_ERROR_PATH=str(directory / "read-error"),
            FILE_PATTERN=str(processes.get_data_directory(index).resolve()),
        )
    yield


def get_sync_trigger(processes: Processes, index: int) -> Path:
    """Returns the file whose existence blocks every sync of validator `index`."""
    return Path(processes.environments[index]["TRIGGER_PATH"])


def get_read_error_trigger(processes: Processes, index: int) -> Path:
    """Returns the file whose existence fails half of the reads of validator `index`."""
    return Path(processes.environments[index]["READ_ERROR_PATH"])


def get_sync_delay_link(processes: Processes, index: int) -> Path:
    """Returns the symbolic link whose target is the sync delay of validator `index`, in ms."""
    return Path(processes.environments[index]["SYNC_DELAY_LINK"])
