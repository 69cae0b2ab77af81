"""The table from which a height selects the only generation and group key that can certify it."""

import json
import threading
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace

from ._encoding import FORMAT_VERSION, Record
from .errors import FormatError, ProofError

MAX_ROW_COUNT = 8192
_ROW_FIELDS = (
    "first_height previous generation group_key epoch configuration handover_ms min_timestamp_ms"
)
_BOUND_FIELDS = "height view timestamp_ms"
_MAX_ID_LEAD_MS = 30_000
# A view holds its epoch above this many bits.
VIEW_BITS = 36


@dataclass(frozen=True)
class SegmentBound:
    """The header fields that rise along a log."""

    height: int
    view: int
    timestamp_ms: int


@dataclass(frozen=True)
class KeptSegment:
    """The blocks between two recoveries of a release before 0.5.0."""

    first: SegmentBound
    last: SegmentBound

    def contains_block(self, block: SegmentBound) -> bool:
        return (
            self.first.height <= block.height <= self.last.height
            and self.first.view <= block.view <= self.last.view
            and self.first.timestamp_ms <= block.timestamp_ms <= self.last.timestamp_ms
        )


@dataclass(frozen=True)
class TrustRow:
    """The signing domain and the group key from `first_height` up to the next row."""

    first_height: int
    generation: bytes
    group_key: bytes
    epoch: int = 0
    configuration: bytes = b""
    handover_ms: int = 0
    min_timestamp_ms: int = 0
    kept_segments: tuple[KeptSegment, ...] = ()
    # The digest of the header before `first_height`.
    previous: bytes = b""


class TrustTable:
    """The rows of a genesis file, and the keys that a client has learned since."""

    # Held from the verification of a handover until its key is added. A lock in each instance would
    # keep a `Network` from being pickled.
    lock = threading.RLock()

    def __init__(self, rows: Sequence[TrustRow]) -> None:
        if len(rows) > MAX_ROW_COUNT:
            raise FormatError(f"the trust table has more than {MAX_ROW_COUNT} rows")
        for index in range(1, len(rows)):
            _check_successor(rows[:index], rows[index])
        self.rows = tuple(rows)
        # The latest epoch that is known to have started. The last row has its key.
        self.epoch = rows[-1].epoch
        # The rows of a file or a store, and those that the nodes have confirmed.
        self.trusted_rows = self.rows
        # By the digest of a row's last header, the latest creation time of an early id up to it.
        self.early_ids: dict[bytes, int] = {}

    @property
    def generation(self) -> bytes:
        """The id of the latest generation. That of generation 0 is the network id."""
        return self.rows[-1].generation

    def get_row(self, height: int) -> TrustRow:
        """Returns the row that certifies `height`."""
        return self.rows[self._find_index(height)]

    def excludes_block(self, block: SegmentBound, proposal: bytes) -> bool:
        """Returns whether a later row shows that the log lacks this certified block."""
        signer, *later_rows = self.rows[self._find_index(block.height) :]
        for row in later_rows:
            segments, first_view = row.kept_segments, row.epoch << VIEW_BITS
            # A generation certifies its own first handover.
            handover = (row.generation, first_view, row.configuration)
            is_handover = (signer.generation, block.view, proposal) == handover
            if (
                block.timestamp_ms > row.handover_ms
                or (block.view >= first_view and not is_handover)
                or (segments and not any(it.contains_block(block) for it in segments))
            ):
                return True
        return False

    def needs_confirmation(self, height: int) -> bool:
        """Returns whether a header at `height` can verify although the log lacks it.

        Retired shares can certify one, and `kept_segments` can miss a recovery before 0.4.0.
        """
        rows = self.rows[self._find_index(height) :]
        return rows[0].group_key != rows[-1].group_key or any(it.kept_segments for it in rows[1:])

    def get_next_row(self, height: int) -> TrustRow | None:
        """Returns the row that directly follows the heights of the row of `height`, if any."""
        later_rows = reversed(self.rows[self._find_index(height) + 1 :])
        return min(later_rows, key=lambda row: row.first_height, default=None)

    def postdates_key(self, height: int, created_ms: int) -> bool:
        """Returns whether an id is newer than any that the key of `height` is known to order."""
        if (next_row := self.get_next_row(height)) is None:
            return False
        max_created_ms = self.rows[self._find_index(height) + 1].handover_ms + _MAX_ID_LEAD_MS
        return created_ms > max(max_created_ms, self.early_ids.get(next_row.previous, 0))

    def record_epoch(self, row: TrustRow, epoch: int) -> None:
        """Records that the key of `row` has certified a header of `epoch`."""
        if epoch > self.epoch:
            with self.lock:
                if row == self.rows[-1]:
                    self.epoch = max(self.epoch, epoch)

    def add_key(
        self, handover: SegmentBound, digest: bytes, configuration: bytes, group_key: bytes
    ) -> None:
        """Adopts the key of the verified `handover` with `digest`, or raises `ProofError`."""
        height, epoch = handover.height, handover.view >> VIEW_BITS
        signer = self.get_row(height)
        conflict = ProofError(f"the handover at height {height} conflicts with a trusted key")
        for row in self.rows:
            if (row.generation, row.epoch) == (signer.generation, epoch):
                # A generation certifies its own first handover.
                is_moved = row != signer and row.previous != digest
                if is_moved or (row.group_key, row.configuration) != (group_key, configuration):
                    raise conflict
                return
        if (
            group_key == signer.group_key
            or self.get_row(height + 1).generation != signer.generation
        ):
            return
        if signer != self.rows[-1]:
            raise conflict
        row = replace(signer, first_height=height + 1, group_key=group_key, kept_segments=())
        row = replace(
            row,
            previous=digest,
            epoch=epoch,
            configuration=configuration,
            handover_ms=handover.timestamp_ms,
        )
        _check_successor(self.rows, row)
        self.rows, self.epoch = (*self.rows, row), epoch

    def export_state(self) -> str:
        """Returns the text to store in the same transaction as the blocks that it has verified."""
        with self.lock:
            epoch, rows = self.epoch, list(map(asdict, self.rows[1:]))
        state = {"format_version": FORMAT_VERSION, "epoch": epoch, "trust": rows}
        return json.dumps(state, default=bytes.hex)

    def restore_state(self, text: str | None) -> int | None:
        """Adopts the keys in `text`, which is `None` for data that predates `export_state`.

        Returns the first height at which the genesis file withdraws blocks that were verified under
        `text`, if it has a later generation. That height can exceed the caller's last block.
        Raises `ProofError` if that file is of an earlier generation or conflicts.
        """
        stored = TrustTable(self.rows[:1])
        if text is not None:
            record = Record.parse("trust state", text, "epoch trust")
            stored = TrustTable((self.rows[0], *read_rows(record)))
            stored.epoch = record.get_integer("epoch", 64)
        with self.lock:
            if stored.generation == self.generation:
                if any(a != b for a, b in zip(stored.rows, self.rows, strict=False)):
                    raise ProofError("the stored group keys conflict with the genesis file")
                if len(stored.rows) >= len(self.rows):
                    self.rows, self.epoch = stored.rows, max(self.epoch, stored.epoch)
                    self.trusted_rows = stored.rows
            elif stored.rows[-1].min_timestamp_ms >= self.rows[-1].min_timestamp_ms:
                raise ProofError(
                    f"the genesis file is outdated: it lacks generation {stored.generation.hex()}"
                )
            changed_heights = (
                height
                for height in (row.first_height for row in self.rows + stored.rows)
                if self.get_row(height).generation != stored.get_row(height).generation
            )
            return min(changed_heights, default=None)

    def is_block_abandoned(self, height: int, timestamp_ms: int) -> bool:
        """Returns whether `kept_segments` exclude a block that the caller has verified earlier."""
        return any(
            not any(
                it.first.height <= height <= it.last.height
                and it.first.timestamp_ms <= timestamp_ms <= it.last.timestamp_ms
                for it in row.kept_segments
            )
            for row in self.rows
            if row.kept_segments and timestamp_ms < row.min_timestamp_ms
        )

    def _find_index(self, height: int) -> int:
        indexes = reversed(range(len(self.rows)))
        return next((it for it in indexes if self.rows[it].first_height <= height), 0)


def read_rows(parent: Record) -> tuple[TrustRow, ...]:
    """Reads the optional field `trust`."""
    if not parent.has_field("trust"):
        return ()
    return tuple(map(_read_row, parent.get_records("trust", _ROW_FIELDS, "kept_segments")))


def _read_row(row: Record) -> TrustRow:
    def read_bound(segment: Record, name: str) -> SegmentBound:
        bound = segment.get_record(name, _BOUND_FIELDS)
        return SegmentBound(*(bound.get_integer(it, 64) for it in _BOUND_FIELDS.split()))

    has_segments = row.has_field("kept_segments")
    segments = row.get_records("kept_segments", "first last") if has_segments else []
    return TrustRow(
        row.get_integer("first_height", 64),
        row.get_bytes("generation", 32),
        row.get_bytes("group_key", 96),
        row.get_integer("epoch", 64),
        row.get_bytes("configuration", 32),
        row.get_integer("handover_ms", 64),
        row.get_integer("min_timestamp_ms", 64),
        tuple(KeptSegment(read_bound(it, "first"), read_bound(it, "last")) for it in segments),
        row.get_bytes("previous", 32),
    )


def _check_successor(rows: Sequence[TrustRow], row: TrustRow) -> None:
    last = rows[-1]
    if row.generation == last.generation:
        is_later = row.first_height > last.first_height and row.epoch > last.epoch
        is_valid = (
            is_later and row.min_timestamp_ms == last.min_timestamp_ms and not row.kept_segments
        )
    else:
        is_new = all(it.generation != row.generation for it in rows)
        is_valid = is_new and row.first_height > 0 and row.min_timestamp_ms > last.min_timestamp_ms
    if not is_valid:
        raise FormatError(
            f"the trust row of height {row.first_height} cannot follow the previous row"
        )
