"""Asks the listed nodes whether the client's latest group key is still the current one.

Retired shares certify any block and any handover for a client that does not know of their
retirement. The rules are those of the Rust client; see `journal/client-rules.md`.
"""

import math
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import replace
from functools import partial

from ._connection import Connection
from ._group_keys import fetch_latest_handover
from ._hedging import FETCH_ERRORS, start_thread
from ._membership import Membership
from ._proto import morrow_pb2 as proto
from .errors import ProofError, StoppedError
from .network import get_fault_count
from .trust import TrustRow

# How long a check holds. A client in use repeats it after half of this time, in the background.
_CHECK_LIFETIME_S = 60.0
# The pause after a check with too few answers.
_RETRY_INTERVAL_S = 0.5
_CALL_TIMEOUT_S = 5.0
# The bounds of the 3Δ for which every node is awaited.
_MIN_GRACE_PERIOD_S = 0.3
_MAX_GRACE_PERIOD_S = 1.0


class KeyCheck:
    """Shared by all of a client's followers and requests."""

    def __init__(
        self,
        membership: Membership,
        connections: Sequence[Connection],
        fetch_status: Callable[[Connection], proto.GetStatusResponse],
    ) -> None:
        """`fetch_status` returns an empty status for a node in another generation."""
        self._membership = membership
        self._connections = connections
        self._fetch_status = fetch_status
        self._lock, self._fetch_lock = threading.Lock(), threading.Lock()
        self._check: Future[None] | None = None
        self._started_at = self._due_at = self._confirmed_at = -math.inf
        self._confirmed_epoch = 0
        # Those of the handovers that the running check has verified.
        self._handover_digests = set[bytes]()

    def is_confirmed(self) -> bool:
        return time.monotonic() < self._confirmed_at + _CHECK_LIFETIME_S

    def confirm_keys(self) -> bool:
        """Returns whether a recent check has confirmed the keys, or raises `StoppedError`.

        Verify a proof after this call, because the check can retire its key.
        """
        check = self.start_check()
        if not self.is_confirmed():
            check.result()
        self._membership.require_running()
        return self.is_confirmed()

    def start_check(self) -> "Future[None]":
        """Starts a check if one is due, and returns the latest."""
        with self._lock:
            now = time.monotonic()
            if self._check is None or (self._check.done() and now >= self._due_at):
                self._started_at, self._handover_digests = now, set()
                self._check = start_thread(self._run_check)
            return self._check

    def _run_check(self) -> None:
        # An outdated list can name more departed members than a third, so all get their chance.
        grace_period_s = 3 * self._membership.latest.parameters.delay_bound_ms / 1000
        grace_period_s = min(max(grace_period_s, _MIN_GRACE_PERIOD_S), _MAX_GRACE_PERIOD_S)
        calls = {start_thread(partial(self._query_keys, it)) for it in self._connections}
        wait(calls, grace_period_s)
        fault_count, answers = get_fault_count(len(calls)), list[bool | None]()
        # A node that is not ready may have missed the handover, and over a third of an outdated
        # list can be hostile.
        ready_threshold = math.ceil(2 * len(calls) / 3)
        while calls and answers.count(True) < ready_threshold and not self._membership.stop_error:
            completed, calls = wait(calls, return_when=FIRST_COMPLETED)
            answers += [
                it.result() for it in completed if not isinstance(it.exception(), FETCH_ERRORS)
            ]
        proof_count, trust = len(answers) - answers.count(None), self._membership.network.trust
        self._due_at = time.monotonic() + _RETRY_INTERVAL_S
        # A bank that reaches only its own validator must still pay, so it only keeps asking.
        if proof_count > get_fault_count(len(answers)):
            self._confirmed_at = self._started_at
        if proof_count > fault_count and not self._membership.stop_error:
            self._due_at = self._started_at + _CHECK_LIFETIME_S / 2
            start_thread(partial(self._trust_keys, calls, trust.rows, trust.epoch))

    def _trust_keys(
        self, calls: "set[Future[bool | None]]", rows: tuple[TrustRow, ...], epoch: int
    ) -> None:
        """First awaits `calls`, because a slow node can still reveal a conflict with `rows`."""
        wait(calls, _CALL_TIMEOUT_S)
        trust = self._membership.network.trust
        if not self._membership.stop_error:
            trust.trusted_rows, self._confirmed_epoch = (
                max(trust.trusted_rows, rows, key=len),
                epoch,
            )

    def _query_keys(self, connection: Connection) -> bool | None:
        """Adopts the node's keys, and returns whether it is ready, if it proves them."""
        if len(self._connections) == 1:
            return True
        status, network = self._fetch_status(connection), self._membership.network
        try:
            if status.epoch > max(self._confirmed_epoch, network.trust.trusted_rows[-1].epoch):
                self._adopt_handover(connection)
        except FETCH_ERRORS:
            return None
        return status.is_ready if status.network_id == network.id else None

    def _adopt_handover(self, connection: Connection) -> None:
        # A handover has up to 60 kB, and most nodes have the same one.
        digest = connection.fetch_handover_digest(_CALL_TIMEOUT_S)
        has_lock = self._fetch_lock.acquire(timeout=_MIN_GRACE_PERIOD_S / 2)
        try:
            if digest not in self._handover_digests:
                self._handover_digests.add(fetch_latest_handover(self._membership, connection))
        except ProofError:
            self._check_conflict(connection)
            raise
        finally:
            if has_lock:
                self._fetch_lock.release()

    def _check_conflict(self, connection: Connection) -> None:
        """Stops the client if the node's keys follow the trusted ones, but not the learned ones."""
        network = self._membership.network
        trusted = replace(network, later_rows=network.trust.trusted_rows[1:])
        fetch_latest_handover(Membership(trusted), connection)
        for row, other in zip(network.trust.rows, trusted.trust.rows, strict=False):
            if row != other:
                height = min(row.first_height, other.first_height)
                self._membership.stop_client(
                    StoppedError(
                        f"the nodes prove different group keys from height {height} on, so retired "
                        "shares have been misused. Get the current genesis file from the network's "
                        "admins, and start again"
                    )
                )
