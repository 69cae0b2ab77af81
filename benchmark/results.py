"""The result file: what one host keeps of one run, as compressed JSON."""

import json
import lzma
from pathlib import Path
from typing import Any, NotRequired, TypedDict, cast

from .errors import BenchmarkError
from .histogram import Histogram, create_histogram

FORMAT_VERSION = 2
SUFFIX = ".json.xz"
FINGERPRINT_MODULUS = 1 << 64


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


def add_fingerprints(parts: list[Fingerprint]) -> Fingerprint:
    return Fingerprint(
        transfer_count=sum(part["transfer_count"] for part in parts),
        sum=sum(part["sum"] for part in parts) % FINGERPRINT_MODULUS,
    )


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


def upgrade_results(results: list[dict[str, Any]]) -> None:
    """Converts one run from version 1, whose fingerprints of the whole log go to the last block."""
    checks = [result["check"] for result in results if "check" in result]
    last_height = max((check["last_receipt_height"] for check in checks), default=0)
    for result in results:
        result["run"]["attack_after_warmup"] = False
        if "load" in result:
            result["load"] |= {"refusal_latency": create_histogram([])}
            result["load"] |= {key: {} for key in ("receipt_counts", "last_receipts_ms", "blocks")}
        if "check" in result:
            result["load"]["blocks"][str(last_height)] = result["check"]["history"]
    results[0]["blocks"] = {
        str(height): add_fingerprints([check["log"] for check in checks if height == last_height])
        for height in range(1, last_height + 1)
    }


def read_results(directories: list[Path]) -> list[list[Result]]:
    """Returns the results of each run, in order of time. A file may occur in several copies."""
    runs: dict[int, dict[tuple[str, int], Result]] = {}
    for directory in directories:
        for path in directory.resolve(strict=True).rglob(f"*{SUFFIX}"):
            try:
                result: Result = json.loads(lzma.decompress(path.read_bytes()))
            except (lzma.LZMAError, ValueError) as error:
                raise BenchmarkError(f"{path} is not a result file: {error}") from error
            if (version := result.get("format_version")) not in (1, FORMAT_VERSION):
                raise BenchmarkError(
                    f"{path}: format_version is {version}, expected 1 to {FORMAT_VERSION}"
                )
            runs.setdefault(result["load_start_time"], {})[result["role"], result["index"]] = result
    if not runs:
        raise BenchmarkError(f"no {SUFFIX} file is in {', '.join(map(str, directories))}")
    for results in runs.values():
        if old_results := [result for result in results.values() if result["format_version"] == 1]:
            upgrade_results(cast(list[dict[str, Any]], old_results))
    return [[results[key] for key in sorted(results)] for _, results in sorted(runs.items())]
