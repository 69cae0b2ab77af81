"""Obtains an overdue block from whichever source completes it first.

A slow source and a slow link look the same until other sources are tried. The rules are those of
the Rust client, which `journal/client-rules.md` describes.
"""

import copy
import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait

import grpc
from google.protobuf.message import DecodeError

from ._block_stream import BlockStream, RefusedError, StreamError, convert_error
from ._connection import Connection, decode_certified
from ._group_keys import fetch_missing_keys
from ._hedging import start_thread
from ._membership import Membership
from ._proto import morrow_pb2 as proto
from .chain import Block, ChainVerifier
from .errors import FormatError, ProofError

# The challengers in one round while some source is untried, and afterwards, as in an outage.
_MAX_FIRST_PASS_CHALLENGERS = 8
_MAX_LATER_CHALLENGERS = 3
# In the first pass, silent challengers get this fraction of the stall timeout, or the minimum.
_FIRST_PASS_DIVISOR = 8
_MIN_ROUND_DURATION_S = 0.25
# A round ends once one stream has delivered this much, which bounds the challengers' memory.
_MAX_ROUND_BYTES = 8 * 1024 * 1024
# In stall timeouts, the longest pause between rounds and the longest silence of the kept stream.
_MAX_BACKOFF_FACTOR = 16


class BlockReader:
    """One source's stream, with its part of the next block."""

    def __init__(self, stream: BlockStream, chain: ChainVerifier, membership: Membership) -> None:
        self._membership = membership
        self.stream = stream
        self.chain = copy.copy(chain)
        self.chain.discard_partial_block()
        # The bytes of transfers in the current round.
        self.byte_count = 0
        # The time of the latest chunk, or else of the request.
        self.active_at = time.monotonic()
        # Whether the source may not even have accepted the request.
        self.is_opening = False
        self._message: Future[proto.BlockChunk] | None = None

    def start_read(self) -> "Future[proto.BlockChunk]":
        """gRPC has a deadline for a whole stream only, so another thread waits for the message."""
        self._message = self._message or start_thread(self._receive_chunk)
        return self._message

    def finish_read(self) -> Block | None:
        """Returns the block that the chunk completes, if any, or raises `StreamError`."""
        message, self._message = self.start_read(), None
        try:
            chunk = message.result()
            self.byte_count += len(transfers := chunk.transfers)
            self.active_at, self.is_opening = time.monotonic(), False
            certified = decode_certified(chunk.certified)
            block = self.chain.handle_chunk(certified, chunk.first_position, transfers)
            if chunk.first_position == 0:
                self._membership.check_recoveries(certified.header, chunk.lane_indexes)
            return block
        except grpc.RpcError as error:
            raise convert_error(error) from None
        except (DecodeError, FormatError, ProofError) as error:
            raise RefusedError(str(error)) from None

    def _receive_chunk(self) -> proto.BlockChunk:
        if (data := next(self.stream.call, None)) is None:
            raise StreamError("the validator ended the stream")
        chunk = proto.BlockChunk.FromString(data)
        certified = decode_certified(chunk.certified)
        if not fetch_missing_keys(self._membership, self.stream.connection, certified):
            raise StreamError(f"it does not prove the group key of epoch {certified.header.epoch}")
        return chunk


class StreamRace:
    """The search for one block. Once it has the block, `readers` holds only its sender."""

    def __init__(
        self,
        readers: list[BlockReader],
        open_reader: Callable[[Connection], BlockReader],
        record_failure: Callable[[Connection, StreamError], None],
    ) -> None:
        # The oldest is first.
        self._readers = readers
        self._open_reader = open_reader
        self._record_failure = record_failure
        self._untried: list[Connection] = []
        self._challenger_count = self._pause_factor = 1
        self._silence_factor = 2
        # The number of times that every source has been tried.
        self.pass_count = 0
        self.last_chunk_at = time.monotonic()

    def run_round(self, sources: Sequence[Connection], stall_timeout_s: float) -> Block | None:
        """Adds challengers, and keeps the oldest stream that is at least half as fast as any."""
        readers, started_at = self._readers, time.monotonic()
        max_count, min_duration_s = _MAX_LATER_CHALLENGERS, stall_timeout_s
        if self.pass_count == 0:
            max_count = _MAX_FIRST_PASS_CHALLENGERS
            min_duration_s = max(_MIN_ROUND_DURATION_S, stall_timeout_s / _FIRST_PASS_DIVISOR)
        self._untried = self._untried or random.SystemRandom().sample(sources, len(sources))
        for reader in readers:
            reader.byte_count = 0
        challenger_count = min(self._challenger_count, max_count)
        self._challenger_count = 2 * challenger_count
        if block := self.read_streams(started_at + min_duration_s, 1 + challenger_count):
            return block
        is_contested = any(reader.byte_count for reader in readers[1:])
        if is_contested and (block := self.read_streams(started_at + stall_timeout_s)):
            return block
        self.pass_count += not self._untried
        max_byte_count = max((reader.byte_count for reader in readers), default=0)
        fast = [it for it in readers if not it.is_opening and 2 * it.byte_count >= max_byte_count]
        if fast and time.monotonic() > fast[0].active_at + self._silence_factor * stall_timeout_s:
            self._silence_factor = min(2 * self._silence_factor, _MAX_BACKOFF_FACTOR)
            del fast[0]
        keep_readers(readers, fast[:1])
        return self._read_alone(stall_timeout_s) if is_contested else None

    def read_streams(self, deadline: float, stream_count: int = 0) -> Block | None:
        """Reads until `deadline`, and adds untried sources up to `stream_count` streams."""
        readers = self._readers
        while (remaining_s := deadline - time.monotonic()) > 0:
            while len(readers) < stream_count and self._untried:
                source = self._untried.pop()
                if all(reader.stream.connection is not source for reader in readers):
                    readers.append(self._open_reader(source))
                    readers[-1].is_opening = True
            is_full = any(reader.byte_count >= _MAX_ROUND_BYTES for reader in readers)
            if not readers or (is_full and len(readers) > 1):
                break
            wait([reader.start_read() for reader in readers], remaining_s, FIRST_COMPLETED)
            for reader in [reader for reader in readers if reader.start_read().done()]:
                try:
                    if block := reader.finish_read():
                        keep_readers(readers, [reader])
                        return block
                    self.last_chunk_at = time.monotonic()
                except StreamError as error:
                    keep_readers(readers, [it for it in readers if it is not reader])
                    self._record_failure(reader.stream.connection, error)
        return None

    def _read_alone(self, stall_timeout_s: float) -> Block | None:
        """No challenger was much faster, so they probably only took a share of the link."""
        pause_end = time.monotonic() + self._pause_factor * stall_timeout_s
        self._pause_factor = min(2 * self._pause_factor, _MAX_BACKOFF_FACTOR)
        while self._readers:
            deadline = min(pause_end, self._readers[0].active_at + stall_timeout_s)
            if time.monotonic() >= deadline:
                break
            if block := self.read_streams(deadline):
                return block
        return None


def keep_readers(readers: list[BlockReader], kept: Sequence[BlockReader]) -> None:
    """Closes and removes the others."""
    for reader in readers:
        if reader not in kept:
            reader.stream.close()
    readers[:] = kept
