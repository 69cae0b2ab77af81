"""Follows the log, switching validator when one fails, stalls or lies."""

import copy
import logging
import time
from collections.abc import Generator, Sequence
from contextlib import closing
from dataclasses import dataclass, field

from ._block_stream import BlockStream, RefusedError, StreamError, iter_open_streams
from ._connection import Connection
from ._epoch_proof import EpochProver
from ._lag_probe import LagProbe
from ._proto import morrow_pb2 as proto
from ._stream_race import BlockReader, StreamRace, keep_readers
from .chain import Block, ChainVerifier
from .errors import ProofError, UnavailableError
from .header import Header

_LOGGER = logging.getLogger("morrow_client")
_RETRY_DELAY_S = 0.25
_UNCONFIRMED_REASON = (
    "too few nodes confirm its group key and its generation, or its header if that key is retired; "
    "to trust one node, list it alone"
)


@dataclass
class _Failures:
    """What has happened since the last block."""

    logged: set[Connection] = field(default_factory=set)
    refused_by: set[Connection] = field(default_factory=set)
    # Since the latest stall or pause.
    failed_in_round: set[Connection] = field(default_factory=set)
    unavailable_since: float | None = None
    description: str = ""


class Follower:
    def __init__(
        self,
        epochs: EpochProver,
        connections: Sequence[Connection],
        from_height: int,
        to_height: int | None,
        unavailable_timeout_s: float,
    ) -> None:
        self._epochs = epochs
        self._generation_check = epochs.generation_check
        # In the order of their next turns, so the validator in use is last.
        self._connections = list(connections)
        self._chain = ChainVerifier(epochs.membership.network, from_height)
        self._from_height, self._to_height = from_height, to_height
        self._unavailable_timeout_s = unavailable_timeout_s
        self._readers: list[BlockReader] = []
        # The time spent on the stream that the blocks' timestamps do not account for. A timeout
        # per block would let a validator fall behind without limit, a little at a time.
        self._lag_s = 0.0
        # The same with half of each timestamp advance. Old blocks must arrive at twice the live
        # rate, or the follower would never catch up.
        self._catch_up_lag_s = 0.0
        self._previous_timestamp_ms = 0
        self._lag_probe = LagProbe(epochs.membership)
        self._failures = _Failures()
        # When the next block was first found to be forged.
        self._forged_at: float | None = None

    def iter_blocks(self) -> Generator[Block, None, None]:
        try:
            while self._to_height is None or self._chain.next_height <= self._to_height:
                if (block := self._read_block()) is not None:
                    yield block
        finally:
            keep_readers(self._readers, [])

    def _get_stall_timeout_s(self) -> float:
        parameters = self._epochs.membership.latest.parameters
        return (2 * parameters.block_interval_ms + 20 * parameters.delay_bound_ms) / 1000

    def _read_block(self) -> Block | None:
        """Returns `None` if the block is forged, or a newly learned key excludes it."""
        self._failures = _Failures()
        self._generation_check.key_check.start_check()
        network = self._epochs.membership.network
        started_at, rows = time.monotonic(), network.trust.rows
        try:
            block, received_at = self._receive_block(started_at), time.monotonic()
        except UnavailableError:
            self._generation_check.check_generation()
            raise
        try:
            while not self._confirm_header(block.header):
                if time.monotonic() - received_at >= self._unavailable_timeout_s:
                    raise UnavailableError(f"block {block.header.height}: {_UNCONFIRMED_REASON}")
                time.sleep(_RETRY_DELAY_S)
        except ProofError as error:
            self._discard_forged_block(error)
            return None
        try:
            if network.trust.rows is not rows:
                block.certified.verify(network)
        except ProofError:
            keep_readers(self._readers, [])
            return None
        self._record_block(block, started_at, received_at)
        return block

    def _confirm_header(self, header: Header) -> bool:
        """Raises `ProofError` if retired shares have forged it."""
        check = self._generation_check
        if not check.confirm_block(header.timestamp_ms):
            return False
        if check.history_check.is_confirmed(header):
            return True
        # It doubles with each confirmation, so a short read confirms few headers in vain.
        read_ahead = header.height - self._from_height
        if self._to_height is not None:
            read_ahead = min(read_ahead, self._to_height - header.height)
        # A long hash chain outlasts the check of the generation.
        is_in_log = check.history_check.confirm_header(header, read_ahead)
        return is_in_log and check.confirm_block(header.timestamp_ms)

    def _discard_forged_block(self, error: ProofError) -> None:
        source = self._readers[0].stream.connection
        keep_readers(self._readers, [])
        self._move_to_end(source)
        self._forged_at = self._forged_at or time.monotonic()
        if time.monotonic() - self._forged_at >= self._unavailable_timeout_s:
            raise UnavailableError(f"{source.url}: {error}") from None
        _LOGGER.warning("%s: %s", source.url, error)
        time.sleep(_RETRY_DELAY_S)

    def _receive_block(self, started_at: float) -> Block:
        height, membership = self._chain.next_height, self._epochs.membership
        if self._lag_s >= self._get_stall_timeout_s() or self._lag_probe.poll_is_behind(height):
            _LOGGER.info("%s is too slow at height %d", self._connections[-1].url, height)
            keep_readers(self._readers, [])
        request = proto.StreamBlocksRequest(from_height=height, to_height=self._to_height)
        race = StreamRace(
            self._readers,
            lambda connection: BlockReader(
                BlockStream(connection, request), self._chain, membership
            ),
            self._handle_failure,
        )
        overdue_at = started_at + self._get_stall_timeout_s()
        block = self._use_streams(race, overdue_at - self._lag_s)
        while block is None:
            streams = iter_open_streams(list(self._connections), request, self._handle_failure)
            with closing(streams):
                while block is None and (stream := next(streams, None)):
                    # Those that it overtook keep their turns, so that answering first starves none.
                    self._move_to_end(stream.connection)
                    self._readers.append(BlockReader(stream, self._chain, membership))
                    block = self._use_streams(race, overdue_at)
        return block

    def _use_streams(self, race: StreamRace, overdue_at: float) -> Block | None:
        """Returns `None` once no stream is left."""
        block, failures = race.read_streams(overdue_at), self._failures
        while block is None and self._readers:
            self._generation_check.poll_nodes()
            sources = [it for it in self._connections if it not in failures.refused_by]
            if (block := race.run_round(sources, self._get_stall_timeout_s())) or not self._readers:
                break
            url = self._readers[0].stream.connection.url
            _LOGGER.info("%s stalled at height %d", url, self._chain.next_height)
            failures.failed_in_round, failures.unavailable_since = set(), None
            # An honest validator has pruned the block, so silence cannot mean that it is to come.
            if (
                len(failures.refused_by) >= self._epochs.membership.latest.honest_threshold
                and race.pass_count > 1
                and time.monotonic() - race.last_chunk_at >= self._unavailable_timeout_s
            ):
                raise UnavailableError(f"no validator serves {failures.description}")
        return block

    def _move_to_end(self, connection: Connection) -> None:
        self._connections.remove(connection)
        self._connections.append(connection)

    def _handle_failure(self, connection: Connection, error: StreamError) -> None:
        self._generation_check.poll_nodes()
        failures, validator_count, now = self._failures, len(self._connections), time.monotonic()
        failures.description = f"height {self._chain.next_height} from {connection.url}: {error}"
        failures.failed_in_round.add(connection)
        if isinstance(error, RefusedError):
            failures.refused_by.add(connection)
        failures.unavailable_since = failures.unavailable_since or now
        has_tried_all = len(failures.failed_in_round) == validator_count
        if len(failures.refused_by) == validator_count or (
            has_tried_all and now - failures.unavailable_since >= self._unavailable_timeout_s
        ):
            raise UnavailableError(f"no validator serves {failures.description}") from None
        if connection not in failures.logged:
            failures.logged.add(connection)
            _LOGGER.warning("cannot read %s", failures.description)
        if has_tried_all:
            failures.failed_in_round.clear()
            time.sleep(_RETRY_DELAY_S)

    def _record_block(self, block: Block, started_at: float, received_at: float) -> None:
        (reader,), header = self._readers, block.header
        self._chain, self._forged_at = copy.copy(reader.chain), None
        if reader.stream.started_at >= started_at:
            self._move_to_end(reader.stream.connection)
            self._lag_s, self._catch_up_lag_s, started_at = 0.0, 0.0, reader.stream.started_at
        if self._epochs.membership.is_outdated_by(header):
            self._epochs.refresh_parameters()
        # It includes the verification, which a validator can make slow by padding its chunks.
        elapsed_s = received_at - started_at
        advance_s = max(0, header.timestamp_ms - self._previous_timestamp_ms) / 1000
        self._previous_timestamp_ms = header.timestamp_ms
        self._lag_s = max(0.0, self._lag_s + elapsed_s - advance_s)
        self._catch_up_lag_s = max(0.0, self._catch_up_lag_s + elapsed_s - advance_s / 2)
        if self._catch_up_lag_s > (stall_timeout_s := self._get_stall_timeout_s()):
            self._catch_up_lag_s = 0.0
            interval_ms = self._epochs.membership.latest.parameters.block_interval_ms
            self._lag_probe.start_probe(
                self._connections[:-1], header.height, stall_timeout_s, interval_ms
            )
