"""Finds the branch that the listed nodes are on.

The certificates of blocks that a recovery has abandoned stay valid. The rules are those of the Rust
client, which `docs/client-guide.md` describes.
"""

import math
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

from ._block_time import fetch_first_chunk, fetch_status
from ._branches import (
    Recoveries,
    decode_recoveries,
    excludes_block,
    find_first_listed_height,
    get_branch_id,
)
from ._connection import Connection
from ._hedging import ask_validators
from ._membership import Membership
from .header import Header
from .network import get_fault_count

_CALL_TIMEOUT_S = 5.0
# How long all nodes are awaited unless most of them are ready and agree.
_MAJORITY_TIMEOUT_S = 2.0
# By how much the local clock may differ from block time.
_CLOCK_TOLERANCE_S = 30.0


@dataclass(frozen=True)
class _TipReport:
    """One node's latest block."""

    header: Header
    recoveries: Recoveries
    is_ready: bool
    # Whether the node is ready, and the local clock agrees that the block is new.
    is_recent: bool


@dataclass(frozen=True)
class _SurveyResult:
    recoveries: Recoveries
    # That of the newest block that a node has shown on the branch.
    timestamp_ms: int
    # Later blocks are unconfirmed. A halted network may be about to resume from this height.
    max_height: float = math.inf
    ended_at: float = -math.inf


class BranchSurvey:
    """Shared by all of a client's followers and requests."""

    def __init__(self, membership: Membership, connections: Sequence[Connection]) -> None:
        self._membership = membership
        self._connections = connections
        self._latest = _SurveyResult((), 0)

    def get_lifetime_s(self) -> float:
        """Returns the time in which a recovery can go unnoticed. Validators wait 30Δ before one."""
        parameters = self._membership.latest.parameters
        return max(30 * parameters.delay_bound_ms, 2 * parameters.block_interval_ms) / 1000

    def confirm_height(self, height: int) -> Recoveries | None:
        """Returns the log's recoveries, or `None` if too few nodes confirm them up to `height`."""
        if len(self._connections) == 1:
            return ()
        if (recoveries := self.get_confirmed_recoveries(height)) is not None:
            return recoveries
        if (result := self._survey_nodes(self._latest)) is None:
            return None
        self._latest = result
        return result.recoveries if height <= result.max_height else None

    def get_confirmed_recoveries(self, height: int) -> Recoveries | None:
        """Returns those of the latest survey, if it is recent and covers `height`."""
        latest = self._latest
        is_recent = time.monotonic() - latest.ended_at <= self.get_lifetime_s()
        return latest.recoveries if is_recent and height <= latest.max_height else None

    def _survey_nodes(self, previous: _SurveyResult) -> _SurveyResult | None:
        started_at = time.monotonic()
        result = self._collect_reports(previous)
        # The reports are outdated if the process was paused while it awaited others.
        if result is None or time.monotonic() > started_at + 3 * _CALL_TIMEOUT_S:
            return None
        recoveries = result.recoveries
        if get_branch_id(recoveries, math.inf) == get_branch_id(previous.recoveries, math.inf):
            recoveries = previous.recoveries
        recoveries = self._restore_evicted(recoveries)
        return replace(result, recoveries=recoveries, ended_at=time.monotonic())

    def _collect_reports(self, previous: _SurveyResult) -> _SurveyResult | None:
        node_count, reports = len(self._connections), list[_TipReport]()
        deadline = time.monotonic() + _MAJORITY_TIMEOUT_S
        # While a follower catches up, one new block of the known branch renews the result.
        is_renewable = time.monotonic() - previous.ended_at <= 2 * self.get_lifetime_s()

        def is_decided() -> bool:
            return time.monotonic() >= deadline and bool(_choose_branch(reports, node_count))

        for report in ask_validators(self._connections, self._fetch_report, is_decided):
            is_later = report.is_recent and report.header.timestamp_ms > previous.timestamp_ms
            if is_renewable and is_later and report.recoveries == previous.recoveries:
                return _create_result(report)
            reports.append(report)
            if tips := _find_majority([it for it in reports if it.is_ready], node_count // 2):
                return _create_result(tips[0])
        return _choose_branch(reports, node_count)

    def _restore_evicted(self, recoveries: Recoveries) -> Recoveries:
        """Adds the evicted recoveries, as far as a node has the blocks that list them."""
        while height := find_first_listed_height(recoveries):
            for _, earlier in ask_validators(self._connections, partial(self.fetch_block, height)):
                if len(earlier) > 2 and earlier[-1] == recoveries[1]:
                    recoveries = earlier + recoveries[2:]
                    break
            else:
                break
        return recoveries

    def _fetch_report(self, connection: Connection) -> _TipReport:
        status = fetch_status(connection, _CALL_TIMEOUT_S)
        header, recoveries = self.fetch_block(max(1, status.durable_height), connection)
        is_new = get_block_age_s(header) <= _CLOCK_TOLERANCE_S + self.get_lifetime_s()
        return _TipReport(header, recoveries, status.is_ready, status.is_ready and is_new)

    def fetch_block(self, height: int, connection: Connection) -> tuple[Header, Recoveries]:
        network = self._membership.network
        header, chunk = fetch_first_chunk(network, connection, height, _CALL_TIMEOUT_S)
        return header, decode_recoveries(network, header, chunk.lane_indexes)


def get_block_age_s(header: Header) -> float:
    """Returns the distance of the block's time from the local clock, in either direction."""
    return abs(time.time() - header.timestamp_ms / 1000)


def _create_result(tip: _TipReport, max_height: float = math.inf) -> _SurveyResult:
    return _SurveyResult(tip.recoveries, tip.header.timestamp_ms, max_height)


def _choose_branch(reports: Sequence[_TipReport], node_count: int) -> _SurveyResult | None:
    """Decides without the nodes that are still silent."""
    fault_count, halted = get_fault_count(node_count), None
    if tips := _find_majority([it for it in reports if it.is_ready], fault_count):
        return _create_result(tips[0])
    # One unready node may have missed a recovery, even if the list is too short for a fault.
    threshold = max(fault_count, int(node_count > 1))
    if tips := _find_majority(reports, threshold):
        halted = _create_result(tips[0], tips[threshold].header.height)
    recoveries = halted.recoveries if halted else ()
    for tip in sorted(reports, key=lambda it: -it.header.timestamp_ms):
        if tip.is_recent and not excludes_block(recoveries, tip.header.height, tip.recoveries):
            return _create_result(tip)
    return halted


def _find_majority(reports: Sequence[_TipReport], threshold: int) -> list[_TipReport]:
    """Returns those of one branch, highest first, if they exceed `threshold` and half of all."""
    counts = Counter(it.recoveries for it in reports)
    tips = (it for it in reports if counts[it.recoveries] > max(threshold, len(reports) // 2))
    return sorted(tips, key=lambda it: -it.header.height)
