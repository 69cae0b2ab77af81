"""The result file: what one host keeps of one run, as compressed JSON."""

import json
import lzma
from pathlib import Path
from typing import Any, NotRequired, TypedDict

from .errors import BenchmarkError
from .histogram import Histogram

FORMAT_VERSION = 1
SUFFIX = ".json.xz"


class LoadSummary(TypedDict):
    status_counts: dict[str, int]
    client: dict[str, int]
    cpu_fraction: float
    honest_latency: Histogram
    send_lag_p99_ms: int | None
    client_lag_p99_ms: int | None
    bank_latencies: dict[str, Histogram]
    second_latencies: dict[str, Histogram]
    slowest: list[dict[str, Any]]


class Result(TypedDict):
    format_version: int
    number: int
    load_start_time: int
    # The fields of `Run` and `Roles`.
    run: dict[str, Any]
    roles: dict[str, Any]
    host_counts: dict[str, int]
    role: str
    index: int
    error: NotRequired[str]
    # Of a generator. `check` is the output of `morrow bench check`.
    load: NotRequired[LoadSummary]
    check: NotRequired[dict[str, Any]]
    # Of a validator. `digests` holds its last blocks, by height.
    figures: NotRequired[dict[str, float]]
    digests: NotRequired[dict[str, str]]
    catch_up_seconds: NotRequired[float]
    warning_counts: NotRequired[dict[str, int]]
    timeline: NotRequired[list[dict[str, Any]]]


def encode_result(result: Result) -> bytes:
    text = json.dumps(result, separators=(",", ":"))
    # The default dictionary of 8 MiB takes longer to allocate than a result takes to compress.
    filters = [{"id": lzma.FILTER_LZMA2, "dict_size": 1 << 20, "pb": 0}]
    return lzma.compress(text.encode(), filters=filters)


def write_result(result: Result, output_directory: Path) -> None:
    name = f"{result['load_start_time']}-{result['role']}-{result['index']}"
    # The directory may be copied at any time, and must then hold no partial result.
    temporary_path = output_directory / f"{name}.tmp"
    temporary_path.write_bytes(encode_result(result))
    temporary_path.rename(output_directory / f"{name}{SUFFIX}")


def read_results(directories: list[Path]) -> list[list[Result]]:
    """Returns the results of each run, in order of time. A file may occur in several copies."""
    runs: dict[int, dict[tuple[str, int], Result]] = {}
    for directory in directories:
        for path in directory.resolve(strict=True).rglob(f"*{SUFFIX}"):
            try:
                result: Result = json.loads(lzma.decompress(path.read_bytes()))
            except (lzma.LZMAError, ValueError) as error:
                raise BenchmarkError(f"{path} is not a result file: {error}") from error
            if (version := result.get("format_version")) != FORMAT_VERSION:
                raise BenchmarkError(
                    f"{path}: format_version is {version}, expected {FORMAT_VERSION}"
                )
            runs.setdefault(result["load_start_time"], {})[result["role"], result["index"]] = result
    if not runs:
        raise BenchmarkError(f"no {SUFFIX} file is in {', '.join(map(str, directories))}")
    return [[results[key] for key in sorted(results)] for _, results in sorted(runs.items())]
