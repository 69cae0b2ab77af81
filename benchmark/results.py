"""The result file: what one host keeps of one run, as compressed JSON."""

import json
import lzma
from pathlib import Path
from typing import Any, NotRequired, TypedDict, cast

from .errors import BenchmarkError
from .histogram import Histogram, create_histogram

FORMAT_VERSION = 2
SUFFIX = ".json.xz"


class Fingerprint(TypedDict):
    """A hash of a set of ordered transfers, which adds up over disjoint sets."""

    transfer_count: int
    sum: int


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
    refusal_latency: Histogram
    # By the second of the receipt, and by the second of the scheduled send.
    receipt_counts: dict[str, int]
    last_receipts_ms: dict[str, int]
    # Of the acknowledged transfers, by height.
    blocks: dict[str, Fingerprint]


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
    # How far this host's clock was ahead of the first generator's at the end of the run.
    clock_offset_ms: NotRequired[float]
    # Of a generator.
    load: NotRequired[LoadSummary]
    # Of a validator. By height, `blocks` holds its shard of the log, and `digests` its last blocks.
    blocks: NotRequired[dict[str, Fingerprint]]
    stages: NotRequired[dict[str, list[tuple[int, int]]]]
    # The Unix times between which it could not reach the other half of the validators.
    outage_times: NotRequired[list[float]]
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


def upgrade_result(result: dict[str, Any]) -> None:
    """Version 1 has no fingerprints by height, so its figures are reported as unchecked."""
    result["run"]["attack_after_warmup"] = False
    if "load" in result:
        result["load"] |= {"refusal_latency": create_histogram([])}
        result["load"] |= {key: {} for key in ("receipt_counts", "last_receipts_ms", "blocks")}


def read_results(directories: list[Path]) -> list[list[Result]]:
    """Returns the results of each run, in order of time. A file may occur in several copies."""
    runs: dict[int, dict[tuple[str, int], Result]] = {}
    for directory in directories:
        for path in directory.resolve(strict=True).rglob(f"*{SUFFIX}"):
            try:
                result: Result = json.loads(lzma.decompress(path.read_bytes()))
            except (lzma.LZMAError, ValueError) as error:
                raise BenchmarkError(f"{path} is not a result file: {error}") from error
            if (version := result.get("format_version")) == 1:
                upgrade_result(cast(dict[str, Any], result))
            elif version != FORMAT_VERSION:
                raise BenchmarkError(
                    f"{path}: format_version is {version}, expected 1 to {FORMAT_VERSION}"
                )
            runs.setdefault(result["load_start_time"], {})[result["role"], result["index"]] = result
    if not runs:
        raise BenchmarkError(f"no {SUFFIX} file is in {', '.join(map(str, directories))}")
    return [[results[key] for key in sorted(results)] for _, results in sorted(runs.items())]
