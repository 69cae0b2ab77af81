"""Runs `morrow` commands."""

import subprocess
import time
from collections.abc import Iterable, Sequence

from .errors import BenchmarkError

MAX_ERROR_CHARACTERS = 600


def run_command(
    command: Sequence[object], deadline: float | None = None, expected_codes: Sequence[int] = (0,)
) -> subprocess.CompletedProcess[str]:
    """Kills the command at the Unix time `deadline`."""
    arguments = [str(argument) for argument in command]
    name = " ".join(arguments[1:3])
    timeout = None if deadline is None else deadline - time.time()
    try:
        process = subprocess.run(arguments, capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as error:
        raise BenchmarkError(f"`{name}` did not finish within {timeout:.1f} s") from error
    if process.returncode not in expected_codes:
        message = process.stderr[-MAX_ERROR_CHARACTERS:].strip()
        raise BenchmarkError(f"`{name}` exited with code {process.returncode}: {message}")
    return process


def join_indexes(indexes: Iterable[int]) -> str:
    return ",".join(map(str, indexes))
