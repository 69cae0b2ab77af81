"""The genesis file, from which a client takes everything that it trusts."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Self

from . import _bls
from ._encoding import (
    ANY_FIELDS,
    Record,
    StrPath,
    encode_integer,
    encode_list,
    encode_text,
    hash_value,
    read_text_file,
)
from .errors import FormatError
from .trust import TrustRow, TrustTable, read_rows

_EPOCH = 0
_VALIDATOR_COUNT_RANGE = (4, 640)
_DATA_BUDGET_RANGE = (1_000_000, 10_000_000_000)
_LANE_WEIGHT_RANGE = (1, 100)
# In encoding order.
_KEY_ORIGINS = ("dealer", "ceremony")
_PARAMETER_RANGES = {
    "block_interval_ms": (10, 60_000),
    "delay_bound_ms": (5, 10_000),
    "clock_skew_ms": (100, 30_000),
    "transfer_lifetime_ms": (1_000, 3_600_000),
    "guard_committee_size": (1, 100),
}


@dataclass(frozen=True)
class Parameters:
    """The protocol settings of a network."""

    block_interval_ms: int
    delay_bound_ms: int
    clock_skew_ms: int
    transfer_lifetime_ms: int
    guard_committee_size: int


@dataclass
class VerifiedTime:
    """The timestamp of a verified block, or 0. Block time is never below it."""

    timestamp_ms: int = 0

    def record_timestamp(self, timestamp_ms: int) -> None:
        # If threads race, an earlier block's time can remain, which is still a lower bound.
        self.timestamp_ms = max(self.timestamp_ms, timestamp_ms)


@dataclass(frozen=True)
class Network:
    """The public constants of one network. `id` is the digest of its genesis."""

    id: bytes
    group_key: bytes
    validator_count: int
    parameters: Parameters
    identities: tuple[bytes, ...] = field(default=(), repr=False)
    is_development: bool = field(default=False, repr=False, compare=False)
    verified_time: VerifiedTime = field(
        default_factory=VerifiedTime, init=False, repr=False, compare=False
    )
    # The rows in the genesis file. `trust` also has the first row, and the keys learned since.
    later_rows: tuple[TrustRow, ...] = field(default=(), repr=False)
    # By member id, the admin keys of the file's latest generation, and the epoch that it starts.
    generation_admins: Mapping[int, bytes] = field(default_factory=dict, repr=False, compare=False)
    generation_epoch: int = field(default=0, repr=False)
    generation_quorum: int = field(default=0, repr=False)
    # The shares in a certificate of epoch 0. A value of 0 selects n - f.
    quorum: int = field(default=0, repr=False)
    trust: TrustTable = field(init=False, repr=False, compare=False)

    def __post_init__(self) -> None:
        rows = (TrustRow(1, self.id, self.group_key), *self.later_rows)
        object.__setattr__(self, "trust", TrustTable(rows))
        default_quorum = self.validator_count - get_fault_count(self.validator_count)
        object.__setattr__(self, "quorum", self.quorum or default_quorum)

    @classmethod
    def load(cls, path: StrPath) -> Self:
        """Reads and validates a genesis file."""
        return cls.parse(read_text_file(path))

    @classmethod
    def parse(cls, text: str) -> Self:
        """Validates the text of a genesis file, or raises `FormatError`."""
        fields = "key_origin transcript parameters validators threshold initial_seed"
        genesis = Record.parse("genesis", text, fields, "lanes", "trust generations")
        if (origin := genesis.get_text("key_origin")) not in _KEY_ORIGINS:
            raise FormatError(f"genesis.key_origin is {origin!r}, expected one of {_KEY_ORIGINS}")
        parameters = _read_parameters(genesis)
        members = _encode_members(genesis)
        polynomial, public_shares = _read_threshold(genesis, len(members))
        transcript = genesis.get_bytes("transcript", 32)
        seed = genesis.get_bytes("initial_seed", 48)
        seed_message = encode_text("morrow/v1/initial-seed") + transcript
        if not _bls.verify_signature(polynomial[0], seed_message, seed):
            raise FormatError("genesis.initial_seed is not a signature of the group key")
        parts = [
            encode_integer(genesis.get_integer("format_version", 32), 4),
            encode_integer(_KEY_ORIGINS.index(origin), 1),
            transcript,
            *(encode_integer(value, 8) for value in parameters.values()),
            *map(encode_list, (members, polynomial, public_shares)),
            seed,
            _encode_lanes(genesis, len(members)),
        ]
        network_id = hash_value("morrow/v1/genesis", b"".join(parts))
        identities = tuple(member[-32:] for member in members)
        generation_epoch, generation_admins, generation_quorum = _read_generation_admins(genesis)
        return cls(
            network_id,
            polynomial[0],
            len(members),
            Parameters(**parameters),
            identities,
            is_development=origin == "dealer",
            later_rows=read_rows(genesis),
            generation_admins=generation_admins,
            generation_epoch=generation_epoch,
            generation_quorum=generation_quorum,
            quorum=len(polynomial),
        )

    @property
    def honest_threshold(self) -> int:
        """f + 1: the size of the smallest set that must contain an honest validator."""
        return get_fault_count(self.validator_count) + 1

    def get_domain(self, kind: str, generation: bytes | None = None) -> bytes:
        """Returns the prefix of every signed message of `kind`. A transfer has no `generation`."""
        return encode_text(kind) + (generation or self.id) + encode_integer(_EPOCH, 8)


def get_fault_count(validator_count: int) -> int:
    return (validator_count - 1) // 3


def get_min_quorum(validator_count: int) -> int:
    """Returns the smallest size at which two sets of validators share an honest one."""
    return (validator_count + get_fault_count(validator_count)) // 2 + 1


def _check_range(name: str, value: int, limits: tuple[int, int]) -> int:
    if not limits[0] <= value <= limits[1]:
        raise FormatError(f"genesis {name} is {value}, expected {limits[0]} to {limits[1]}")
    return value


def _read_parameters(genesis: Record) -> dict[str, int]:
    record = genesis.get_record("parameters", " ".join(_PARAMETER_RANGES))
    return {
        name: _check_range(name, record.get_integer(name, 64), limits)
        for name, limits in _PARAMETER_RANGES.items()
    }


def _encode_members(genesis: Record) -> list[bytes]:
    members = genesis.get_records("validators", "name identity")
    _check_range("validator count", len(members), _VALIDATOR_COUNT_RANGE)
    if len({member.get_bytes("identity", 32) for member in members}) != len(members):
        raise FormatError("genesis lists an identity more than once")
    return [encode_text(m.get_text("name")) + m.get_bytes("identity", 32) for m in members]


def _encode_lanes(genesis: Record, validator_count: int) -> bytes:
    if not genesis.has_field("lanes"):
        return b""
    budget_field = "data_budget_bytes_per_second"
    record = genesis.get_record("lanes", f"{budget_field} weights")
    budget = _check_range(budget_field, record.get_integer(budget_field, 64), _DATA_BUDGET_RANGE)
    weights = [
        encode_integer(_check_range("lane weight", weight, _LANE_WEIGHT_RANGE), 2)
        for weight in record.get_integer_list("weights", 16)
    ]
    if len(weights) != validator_count:
        raise FormatError(f"genesis has {len(weights)} lane weights, expected {validator_count}")
    return encode_integer(budget, 8) + encode_list(weights)


def _read_threshold(genesis: Record, validator_count: int) -> tuple[list[bytes], list[bytes]]:
    record = genesis.get_record("threshold", "polynomial public_shares")
    polynomial = record.get_bytes_list("polynomial", 96)
    public_shares = record.get_bytes_list("public_shares", 48)
    min_quorum = get_min_quorum(validator_count)
    max_quorum = validator_count - get_fault_count(validator_count)
    if not min_quorum <= len(polynomial) <= max_quorum or len(public_shares) != validator_count:
        raise FormatError(
            f"genesis has {len(polynomial)} coefficients and {len(public_shares)} public shares, "
            f"expected {min_quorum} to {max_quorum} and {validator_count}"
        )
    return polynomial, public_shares


def _read_generation_admins(genesis: Record) -> tuple[int, dict[int, bytes], int]:
    has_documents = genesis.has_field("generations")
    documents = genesis.get_records("generations", "generation approvals") if has_documents else []
    if not documents:
        return 0, {}, 0
    generation = documents[-1].get_record("generation", "configuration", ANY_FIELDS)
    configuration = generation.get_record("configuration", "change threshold")
    change = configuration.get_record("change", "epoch members", ANY_FIELDS)
    members = change.get_records("members", "id admin_key", ANY_FIELDS)
    keys = {it.get_integer("id", 16): it.get_bytes("admin_key", 32) for it in members}
    polynomial, _public_shares = _read_threshold(configuration, len(members))
    return change.get_integer("epoch", 64), keys, len(polynomial)
