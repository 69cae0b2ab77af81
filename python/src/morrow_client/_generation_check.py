"""Asks the listed nodes whether the client's generation has ended.

Withdrawn blocks still verify under the previous genesis file, so an old block waits for a check.
One looks new while the local clock passes its time, so a new block needs a node that is ready.
The rules are those of the Rust client, which `journal/client-rules.md` describes.
"""

import math
import random
import threading
import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future, wait
from contextlib import suppress
from functools import partial

from ._block_time import fetch_first_chunk
from ._connection import Connection, decode_certified
from ._documents import Generation, decode_generation, get_last_early_ms
from ._group_keys import fetch_latest_handover, fetch_missing_keys
from ._hedging import FETCH_ERRORS, ask_validators, start_thread
from ._history_check import HistoryCheck
from ._key_check import KeyCheck
from ._membership import Membership
from ._proto import morrow_pb2 as proto
from .errors import GenerationEndedError
from .header import CertifiedHeader
from .network import get_fault_count
from .trust import VIEW_BITS

# In units of Δ, how long a block or a check shows that the generation continues.
_CHECK_LIFETIME = 30
_MIN_CHECK_LIFETIME_S = 1.0
_MAX_CHECK_LIFETIME_S = 30.0
# How long a check with too few answers serves other callers.
_FAILED_CHECK_LIFETIME_S = 0.25
_CALL_TIMEOUT_S = 5.0
# How long the others are awaited once a ready node has a block that a clock error could explain.
_SKEWED_TIP_TIMEOUT_S = 1.0
# How long a later handover is awaited before the client stops.
_HANDOVER_TIMEOUT_S = 2.0
# How long a new block waits for a ready node before a whole check starts.
_READY_NODE_TIMEOUT_S = 0.3
# How long a receipt of a retired key waits for its hash chain.
_HISTORY_TIMEOUT_S = 15.0
# While no block arrives, this many random nodes are asked at this interval.
_POLL_NODE_COUNT = 3
_POLL_INTERVAL_S = 1.0


class GenerationCheck:
    """Shared by all of a client's followers and requests."""

    def __init__(self, membership: Membership, connections: Sequence[Connection]) -> None:
        self._membership = membership
        self._connections = connections
        self.key_check = KeyCheck(membership, connections, self._check_node)
        self.history_check = HistoryCheck(membership, connections)
        # When a node of the client's generation last reported that it is ready.
        self._ready_at = self._searched_at = -math.inf
        # The latest search for such a node.
        self._search: Future[None] | None = None
        self._search_lock = threading.Lock()
        # The later generation that each node has last reported and served, unverified.
        self._reported: dict[Connection, Generation] = {}
        self._check_lock = threading.Lock()
        self._checked_at = self._confirmed_at = self._polled_at = -math.inf
        self._queue_lock = threading.Lock()
        # Each queue has one thread, so a hostile source delays only its own receipts.
        self._queues: dict[Connection, deque[tuple[CertifiedHeader, int, Future[bool]]]] = {}

    def is_known_current(self, timestamp_ms: int) -> bool:
        """Returns whether a block of that time needs no check."""
        is_confirmed = time.monotonic() - self._confirmed_at <= self._get_lifetime_s()
        is_live = self._is_new(timestamp_ms) and self._has_ready_node()
        return (is_confirmed or is_live) and self.key_check.is_confirmed()

    def start_due_checks(self) -> None:
        """Renews the checks in the background, so that a new receipt need not wait for them."""
        self.key_check.start_check()
        due_at = max(self._ready_at, self._searched_at) + self._get_lifetime_s() / 2
        if time.monotonic() >= due_at and self.key_check.is_confirmed():
            self._start_search()

    def _is_new(self, timestamp_ms: int) -> bool:
        return abs(time.time() - timestamp_ms / 1000) <= self._get_lifetime_s()

    def _has_ready_node(self) -> bool:
        """An honest node whose generation has ended is not ready. A lone listed node is trusted."""
        age_s = time.monotonic() - self._ready_at
        return len(self._connections) == 1 or age_s <= self._get_lifetime_s()

    def _start_search(self) -> "Future[None]":
        with self._search_lock:
            if self._search is None or self._search.done():
                self._searched_at = time.monotonic()
                self._search = start_thread(self._find_ready_node)
            return self._search

    def _find_ready_node(self) -> None:
        if len(self._connections) > 1:
            any(it.is_ready for it in ask_validators(self._connections, self._check_node))

    def confirm_block(self, timestamp_ms: int) -> bool:
        """Returns whether a block of that time may be used, or raises `StoppedError`.

        Verify the block after this call, because it can retire the block's key.
        """
        has_keys = self.key_check.confirm_keys()
        if has_keys and self._is_new(timestamp_ms) and not self.is_known_current(timestamp_ms):
            wait([self._start_search()], _READY_NODE_TIMEOUT_S)
            self._membership.require_running()
        return (self.is_known_current(timestamp_ms) or self.check_generation()) and has_keys

    def check_generation(self) -> bool:
        """Returns whether recent answers confirm the generation, or raises `StoppedError`."""
        with self._check_lock:
            now = time.monotonic()
            is_confirmed = now - self._confirmed_at <= self._get_lifetime_s()
            if not is_confirmed and now - self._checked_at > _FAILED_CHECK_LIFETIME_S:
                is_confirmed, self._checked_at = self._query_nodes(), time.monotonic()
                if is_confirmed:
                    self._confirmed_at = self._checked_at
        self._membership.require_running()
        return is_confirmed

    def poll_nodes(self) -> None:
        """Asks a few nodes in the background. Raises the `StoppedError` of an earlier poll."""
        self._membership.require_running()
        if time.monotonic() >= self._polled_at + _POLL_INTERVAL_S:
            # The first block after a long halt would otherwise wait for silent nodes.
            self.key_check.start_check()
            self._polled_at, count = time.monotonic(), min(_POLL_NODE_COUNT, len(self._connections))
            for connection in random.sample(self._connections, count):
                start_thread(partial(self._check_node, connection))

    def needs_receipt_check(self, header: proto.CertifiedHeader, created_ms: int) -> bool:
        """Returns whether a receipt must wait for `start_receipt_check`."""
        trust = self._membership.network.trust
        return (
            header.view >> VIEW_BITS > trust.epoch
            or not self.is_known_current(header.timestamp_ms)
            or trust.postdates_key(header.height, created_ms)
            or not self.history_check.is_confirmed(decode_certified(header).header)
        )

    def start_receipt_check(
        self, source: Connection, certified: CertifiedHeader, created_ms: int
    ) -> "Future[bool]":
        """The result is whether the client can judge that block's ids up to `created_ms`."""
        future = Future[bool]()
        with self._queue_lock:
            if source not in self._queues:
                start_thread(partial(self._run_receipt_checks, source))
            self._queues.setdefault(source, deque()).append((certified, created_ms, future))
        return future

    def _run_receipt_checks(self, source: Connection) -> None:
        while True:
            with self._queue_lock:
                if not self._queues[source]:
                    del self._queues[source]
                    return
                certified, created_ms, future = self._queues[source].popleft()
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(self._check_receipt(source, certified, created_ms))
                except Exception as error:
                    future.set_exception(error)

    def _check_receipt(
        self, source: Connection, certified: CertifiedHeader, created_ms: int
    ) -> bool:
        """Raises `ProofError` if the header is forged."""
        header = certified.header
        try:
            if not fetch_missing_keys(self._membership, source, certified):
                self._check_node(source)
                return False
            if not self.confirm_block(header.timestamp_ms):
                return False
            self._fetch_early_ids(source, header.height, created_ms)
        except FETCH_ERRORS:
            return False
        if self.history_check.is_confirmed(header):
            return True
        certified.verify(self._membership.network)
        return self.history_check.confirm_header(header, timeout_s=_HISTORY_TIMEOUT_S)

    def _fetch_early_ids(self, source: Connection, height: int, created_ms: int) -> None:
        """Reads the last block of the key of `height`, if only an early id has `created_ms`."""
        network = self._membership.network
        row = network.trust.get_next_row(height)
        if row and network.trust.postdates_key(height, created_ms):
            last_height = row.first_height - 1
            header, chunk = fetch_first_chunk(
                self._membership, source, last_height, _CALL_TIMEOUT_S
            )
            if header.compute_digest() == row.previous:
                early_ms = get_last_early_ms(network, header, chunk.lane_indexes)
                network.trust.early_ids[row.previous] = early_ms

    def _get_lifetime_s(self) -> float:
        lifetime_s = _CHECK_LIFETIME * self._membership.latest.parameters.delay_bound_ms / 1000
        return min(max(lifetime_s, _MIN_CHECK_LIFETIME_S), _MAX_CHECK_LIFETIME_S)

    def _query_nodes(self) -> bool:
        """Returns whether a new block, or more nodes than can be hostile, are in the generation."""
        answer_count, ready_count, deadline = 0, 0, math.inf
        fault_count = max(1, get_fault_count(len(self._connections)))

        def is_done() -> bool:
            return self._membership.stop_error is not None or time.monotonic() >= deadline

        for status, tip_age_s in ask_validators(self._connections, self._query_node, is_done):
            answer_count += bool(status.network_id)
            ready_count += status.is_ready
            # It allows for an error of the local clock, once every node has had its chance.
            if status.is_ready and tip_age_s <= _MAX_CHECK_LIFETIME_S:
                deadline = min(deadline, time.monotonic() + _SKEWED_TIP_TIMEOUT_S)
            # The last block of a stopped node looks new whenever the local clock passes its time.
            is_live = status.is_ready and tip_age_s <= self._get_lifetime_s()
            if is_live or ready_count > fault_count:
                return True
        has_recent_tip = deadline < math.inf
        return has_recent_tip or answer_count > fault_count or len(self._connections) == 1

    def _query_node(self, connection: Connection) -> tuple[proto.GetStatusResponse, float]:
        """Also returns the age of the node's last block, in seconds."""
        status = self._check_node(connection)
        # A stopped log cannot gain a recovery, so its last block is downloaded only once.
        if status.durable_height and (status.is_ready or self._checked_at == -math.inf):
            with suppress(*FETCH_ERRORS):
                membership, height = self._membership, status.durable_height
                header, chunk = fetch_first_chunk(membership, connection, height, _CALL_TIMEOUT_S)
                membership.check_recoveries(header, chunk.lane_indexes)
                return status, abs(time.time() - header.timestamp_ms / 1000)
        return status, math.inf

    def _check_node(self, connection: Connection) -> proto.GetStatusResponse:
        """Returns the status of a node in the client's generation, or else an empty one."""
        membership, status = self._membership, connection.fetch_status(_CALL_TIMEOUT_S)
        row = membership.network.trust.rows[-1]
        if (status.generation or membership.network.id) == row.generation:
            self._reported.pop(connection, None)
            if status.is_ready:
                self._ready_at = time.monotonic()
            return status
        generation = decode_generation(
            connection.fetch_generation(_CALL_TIMEOUT_S, row.min_timestamp_ms)
        )
        self._reported[connection] = generation
        report_count = sum(it.id == generation.id for it in list(self._reported.values()))
        node_count = len(self._connections)
        is_reported = report_count == node_count or report_count > max(
            1, get_fault_count(node_count)
        )
        is_reported = is_reported and not self._has_live_node()
        if not membership.knows_current_members() or membership.is_ended_by(
            generation, is_reported=is_reported
        ):
            # The signers may have retired in a handover that this node hides.
            calls = [
                start_thread(partial(fetch_latest_handover, membership, it))
                for it in self._connections
            ]
            wait(calls, _HANDOVER_TIMEOUT_S)
            if membership.is_ended_by(generation, is_reported=is_reported):
                height = generation.kept_height if membership.is_ended_by(generation) else None
                membership.stop_client(GenerationEndedError(height, generation.id))
        return proto.GetStatusResponse()

    def _has_live_node(self) -> bool:
        """Returns whether a ready node has a new block of the client's generation.

        Over a third of a short list can be hostile, and must not stop a live client.
        """
        membership = self._membership

        def is_live(connection: Connection) -> bool:
            status = connection.fetch_status(_CALL_TIMEOUT_S)
            generation = status.generation or membership.network.id
            if generation != membership.network.trust.generation or not status.is_ready:
                return False
            height = status.durable_height
            header, _ = fetch_first_chunk(membership, connection, height, _CALL_TIMEOUT_S)
            return self._is_new(header.timestamp_ms)

        others = [it for it in self._connections if it not in self._reported]
        return any(ask_validators(others, is_live))
