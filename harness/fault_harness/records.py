"""The files of a record directory. Each has one writer, so directories merge by copying."""

import json
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, NotRequired, TextIO, TypedDict

MAX_EXAMPLES_PER_RULE = 5
WIPE_QUORUM = "wipe-quorum"
RESTORE_ALL = "restore-all"
# In the error with which every command stops at a new generation.
GENERATION_ENDED = "the generation ended"
# How far an id's creation time may be ahead of both block time and the network clock.
MAX_ID_LEAD_MS = 30_000
MIN_STEP_BUDGET_MS = 30_000
RESUMPTION_LIMIT_SECONDS = 60
# A probe uses these amounts only with ids of the true time, and this one with a stepped clock's.
FRESH_AMOUNTS = (1, 2)
STEPPED_AMOUNT = 6
# The hub pays reference R with an amount from this many times R, so that the log shows R.
AMOUNTS_PER_REFERENCE = 2
PYTHON_HISTORY = "history-python.jsonl"

# Whether payments are also promised during a fault, or only after it.
PaymentPromise = Literal["continue", "resume"]


class HarnessError(Exception):
    """A step could not run, so the record proves nothing."""


class Result(TypedDict):
    """What a client sent and got back: one line of `history-NAME.jsonl`."""

    sender: str
    id: str
    amount: int
    status: str
    height: NotRequired[int]
    sequence: NotRequired[int]
    # When a probe got the answer, in Unix seconds.
    time: NotRequired[float]
    # When the hub or the file payer sent the request.
    request_time: NotRequired[float]
    # When a probe created a fresh id, whose own time is later while block time is ahead.
    created: NotRequired[float]


class Exchange(TypedDict):
    """A request to a gateway and its answer: one line of `exchanges.jsonl`."""

    gateway: str
    reference: int
    # None for a lookup.
    amount: int | None
    request_time: float
    time: float
    # The HTTP status, or None if the connection failed.
    status: int | None
    receipt: NotRequired[Result]
    error: NotRequired[str]


class Header(TypedDict):
    """One block of the reference log, without its transfers: one line of `headers.jsonl`."""

    height: int
    view: int
    timestamp_ms: int
    transfer_count: int
    # The digest of the block's line in `follow --json`.
    sha256: str


class Block(TypedDict):
    """One line of `blocks.jsonl`. A transfer is (sequence, sender, id, amount)."""

    height: int
    view: int
    timestamp_ms: int
    transfers: list[tuple[int, str, str, int]]


class Sample(TypedDict):
    """One line of `samples-I.jsonl`. It was taken from `request_time` to `time`.

    Both are in Unix seconds on the monitor's clock.
    """

    request_time: float
    time: float
    view: int
    leader: int | None
    finalized_height: int
    durable_height: int
    missing_block_count: int
    window_key_count: int
    is_voting: bool
    is_ready: bool
    is_healthy: bool
    is_whole: bool
    is_safe_to_stop: bool
    first_height: int
    offenders: list[int]
    resident_bytes: int
    descriptor_count: int


class Fault(TypedDict):
    """One line of `faults.jsonl`: `validators` were unavailable from `start` to `end`.

    For a partition, `validators` are those outside the largest fully connected group.
    """

    name: str
    validators: list[int]
    start: float
    end: float
    payments: NotRequired[PaymentPromise]
    # The error of a quorum's wall clocks.
    clock_offset_seconds: NotRequired[int]
    # The other validators whose disks held the old blocks just after `end`.
    log_holders: NotRequired[list[int]]
    # A generation that began after `end` has withdrawn the blocks above this height.
    kept_height: NotRequired[int]


class LedgerSample(TypedDict):
    """The sinks' cursor and table in one snapshot: one line of `ledger-samples.jsonl`."""

    height: int
    # The timestamp of that block, in Unix seconds.
    block_time: float
    row_count: int


@dataclass(frozen=True)
class Withdrawals:
    """The blocks that the generations of `faults` were allowed to withdraw."""

    faults: list[Fault]

    def is_withdrawn(self, height: int, seen_at: float) -> bool:
        """Returns whether the block that had `height` at the Unix time `seen_at` is withdrawn."""
        return any(
            seen_at < f["end"] and height > f.get("kept_height", height) for f in self.faults
        )

    def is_result_withdrawn(self, result: Result) -> bool:
        """`bench load` records no time, but never sends an id in two generations."""
        if result.get("height") is None:
            return False
        seen_at = result.get("request_time", result.get("time", get_creation_seconds(result["id"])))
        return self.is_withdrawn(result["height"], seen_at)


@dataclass(frozen=True)
class Genesis:
    """The network parameters that the checks depend on."""

    validator_count: int
    quorum: int
    transfer_lifetime_ms: int

    @classmethod
    def load(cls, directory: Path) -> "Genesis":
        content = json.loads((directory / "genesis.json").read_text())
        return cls(
            validator_count=len(content["validators"]),
            quorum=len(content["threshold"]["polynomial"]),
            transfer_lifetime_ms=content["parameters"]["transfer_lifetime_ms"],
        )

    @property
    def max_absent(self) -> int:
        return self.validator_count - self.quorum

    @property
    def step_budget_ms(self) -> int:
        return max(self.transfer_lifetime_ms // 2, MIN_STEP_BUDGET_MS)


@dataclass
class Report:
    """The violations by rule, a few examples of each, and the measured figures."""

    violations: dict[str, int] = field(default_factory=dict)
    examples: list[str] = field(default_factory=list)
    figures: dict[str, object] = field(default_factory=dict)

    def add_violation(self, rule: str, detail: str) -> None:
        self.violations[rule] = self.violations.get(rule, 0) + 1
        if self.violations[rule] <= MAX_EXAMPLES_PER_RULE:
            self.examples.append(f"{rule}: {detail}")

    def merge_violations(self, other: "Report") -> None:
        for rule, count in other.violations.items():
            free_count = max(0, MAX_EXAMPLES_PER_RULE - self.violations.get(rule, 0))
            examples = [text for text in other.examples if text.startswith(f"{rule}: ")]
            self.examples += examples[:free_count]
            self.violations[rule] = self.violations.get(rule, 0) + count


def get_creation_seconds(transfer_id: str) -> float:
    return (uuid.UUID(transfer_id).int >> 80) / 1000


def read_json_lines(path: Path) -> Iterator[Any]:
    with path.open() as file:
        for line in file:
            yield json.loads(line)


def format_json_line(value: object) -> str:
    return json.dumps(value, separators=(",", ":")) + "\n"


def write_json_line(file: TextIO, value: object) -> None:
    file.write(format_json_line(value))
    file.flush()
