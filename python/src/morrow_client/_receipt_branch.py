"""Decides whether the block of a verified receipt is still in the log.

A recovery may have abandoned it. The rules are those of the Rust client, which
`docs/client-guide.md` describes.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future
from functools import partial

from ._branch_survey import BranchSurvey, get_block_age_s
from ._branches import Recoveries, excludes_block, get_branch_id, is_branch_evicted
from ._connection import Connection
from ._hedging import FETCH_ERRORS, ask_validators, start_thread
from ._membership import Membership, get_epoch
from .errors import ProofError
from .header import Header
from .network import get_fault_count

# After a survey that has not confirmed a receipt, none starts for this long.
_SURVEY_RETRY_DELAY_S = 0.2
# How long, besides 6Δ, the other nodes are awaited once a quorum lacks a block.
_PRUNED_BLOCK_TIMEOUT_S = 1.0
# A recovery skips at least this many views.
_RECOVERY_VIEW_GAP = 2**30


class ReceiptBranchChecker:
    """Shared by all of a client's requests."""

    def __init__(
        self, membership: Membership, survey: BranchSurvey, connections: Sequence[Connection]
    ) -> None:
        self._membership = membership
        self._survey = survey
        self._connections = connections
        self._survey_lock = threading.Lock()
        self._next_survey_at = -math.inf
        # By branch id and epoch, the lowest block whose lane indexes have shown that branch.
        self._anchors: dict[tuple[int, int], Header] = {}
        self._queue_lock = threading.Lock()
        # Each queue has one thread, so a hostile source delays only its own receipts.
        self._queues: dict[Connection, deque[tuple[Header, Future[bool]]]] = {}

    def is_known_current(self, header: Header) -> bool:
        """Returns whether the block of `header` counts as current without any request."""
        # No recovery can have completed since a block that is younger than a survey's lifetime.
        if len(self._connections) == 1 or get_block_age_s(header) <= self._survey.get_lifetime_s():
            return True
        recoveries = self._survey.get_confirmed_recoveries(header.height)
        return recoveries is not None and self._can_infer_branch(recoveries, header)

    def start_check(self, source: Connection, header: Header) -> "Future[bool]":
        """The result is whether the block is confirmed, or a `ProofError` if it is abandoned."""
        future = Future[bool]()
        with self._queue_lock:
            if source not in self._queues:
                start_thread(partial(self._run_checks, source))
            self._queues.setdefault(source, deque()).append((header, future))
        return future

    def _run_checks(self, source: Connection) -> None:
        while True:
            with self._queue_lock:
                if not self._queues[source]:
                    del self._queues[source]
                    return
                header, future = self._queues[source].popleft()
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(self._check_header(header))
                except Exception as error:
                    future.set_exception(error)

    def _check_header(self, header: Header) -> bool:
        with self._survey_lock:
            if time.monotonic() < self._next_survey_at:
                recoveries = self._survey.get_confirmed_recoveries(header.height)
            elif (recoveries := self._survey.confirm_height(header.height)) is None:
                self._next_survey_at = time.monotonic() + _SURVEY_RETRY_DELAY_S
        return recoveries is not None and (
            self._can_infer_branch(recoveries, header) or self._check_block(recoveries, header)
        )

    def _can_infer_branch(self, recoveries: Recoveries, header: Header) -> bool:
        """Returns whether the log has no recovery, or none lies between an anchor and `header`.

        Another branch has distant views, or, after a second restore, earlier timestamps.
        """
        anchor = self._anchors.get(_get_anchor_key(recoveries, header))
        if not recoveries or anchor == header:
            return True
        return (
            anchor is not None
            and anchor.height < header.height
            and anchor.timestamp_ms < header.timestamp_ms
            and 0 <= header.view - anchor.view < _RECOVERY_VIEW_GAP
        )

    def _check_block(self, recoveries: Recoveries, header: Header) -> bool:
        """Reads the block at that height. Its lane indexes are certified, so one answer decides."""
        height, node_count = header.height, len(self._connections)
        deadline, failure_count = math.inf, 0

        def has_timed_out() -> bool:
            return time.monotonic() >= deadline

        fetch = partial(self._try_fetch_block, height)
        for block in ask_validators(self._connections, fetch, has_timed_out):
            if block is None:
                failure_count += 1
                if failure_count == node_count - get_fault_count(node_count):
                    delay_bound_s = self._membership.latest.parameters.delay_bound_ms / 1000
                    deadline = time.monotonic() + _PRUNED_BLOCK_TIMEOUT_S + 6 * delay_bound_s
                continue
            stored, block_recoveries = block
            if stored == header and not excludes_block(recoveries, height, block_recoveries):
                key = _get_anchor_key(block_recoveries, header)
                if height <= self._anchors.get(key, header).height:
                    self._anchors[key] = header
                return True
            is_in_log = get_branch_id(recoveries, height) == get_branch_id(block_recoveries, height)
            if (stored == header or is_in_log) and not is_branch_evicted(recoveries, height):
                raise ProofError(f"a recovery has abandoned its block {height}")
        # The block is pruned. No recovery of this log has abandoned a height below all of them.
        return height <= recoveries[0].height

    def _try_fetch_block(
        self, height: int, connection: Connection
    ) -> tuple[Header, Recoveries] | None:
        try:
            header, recoveries = self._survey.fetch_block(height, connection)
        except FETCH_ERRORS:
            return None
        return (header, recoveries) if header.height == height else None


def _get_anchor_key(recoveries: Recoveries, header: Header) -> tuple[int, int]:
    return get_branch_id(recoveries, header.height), get_epoch(header)
