"""Shows by fresh, signed statuses that the latest verified epoch is the current one.

After the network has grown, its f hostile members outnumber the f of an earlier epoch, so the
claimants of an expiry cannot decide that. `docs/internals/epochs.md` gives the rule.
"""

import math
import secrets
import threading
import time
from collections.abc import Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial

from ._claims import encode_status_claim, is_validly_signed
from ._connection import Connection, get_response
from ._generation_check import GenerationCheck
from ._group_keys import fetch_latest_handover
from ._hedging import FETCH_ERRORS, start_thread
from ._membership import Membership
from ._proto import morrow_pb2 as proto
from .errors import ProofError
from .network import get_fault_count, get_min_quorum

_OBSERVER_INDEX = 2**32 - 1
_CALL_TIMEOUT_S = 5.0
# A node whose latest status took this long is not awaited, or it could delay every proof.
_MAX_STATUS_LATENCY_S = 1.0
_LATENCY_MEMORY_S = 10.0
# A proof calls every node, which limits how often one starts for an expiry and for the timing.
_MIN_PROOF_INTERVAL_S = 0.1
_MIN_REFRESH_INTERVAL_S = 10.0
# How long one node is asked alone for a handover.
_FETCH_HEDGE_DELAY_S = 0.5


class EpochProver:
    """Shared by all of a client's requests."""

    def __init__(self, membership: Membership, connections: Sequence[Connection]) -> None:
        self.membership = membership
        self.generation_check = GenerationCheck(membership, connections)
        self._connections = connections
        self._lock = threading.Lock()
        self._proof_lock = threading.Lock()
        self._fetch_lock = threading.Lock()
        # The proof that has not sent its requests yet.
        self._next_proof: Future[bool] | None = None
        self._started_at = -math.inf
        # When each node's latest status call ended, and how long it took.
        self._latencies = dict.fromkeys(connections, (-math.inf, 0.0))

    def start_proof(self) -> "Future[bool]":
        """The result is whether the latest verified epoch was current at a time after this call."""
        with self._lock:
            self._next_proof = self._next_proof or start_thread(self._run_proof)
            return self._next_proof

    def refresh_parameters(self) -> None:
        """Looks for a later epoch in the background, unless that was done recently."""
        if time.monotonic() >= self._started_at + _MIN_REFRESH_INTERVAL_S:
            self.start_proof()

    def has_enough_nodes(self) -> bool:
        return len(self._connections) >= self.membership.latest.quorum

    def _run_proof(self) -> bool:
        with self._proof_lock:
            time.sleep(max(0, self._started_at + _MIN_PROOF_INTERVAL_S - time.monotonic()))
            with self._lock:
                self._next_proof, self._started_at = None, time.monotonic()
            return self._wait_for_quorum()

    def _wait_for_quorum(self) -> bool:
        # Just after a handover, the first quorum to answer may consist of members that hide it or
        # have missed it. So every node that is usually prompt gets a grace period.
        delay_bound_s = self.membership.latest.parameters.delay_bound_ms / 1000
        grace_period_s = min(3 * delay_bound_s, _MAX_STATUS_LATENCY_S)
        latencies_s = {
            connection: latency_s * (self._started_at < ended_at + _LATENCY_MEMORY_S)
            for connection, (ended_at, latency_s) in self._latencies.items()
        }
        calls = {start_thread(partial(self._fetch_status, it)): it for it in self._connections}
        wait([it for it in calls if latencies_s[calls[it]] < grace_period_s], grace_period_s)
        statuses: dict[Connection, proto.GetStatusResponse] = {}
        while calls:
            for call in wait(calls, return_when=FIRST_COMPLETED).done:
                connection = calls.pop(call)
                if not isinstance(call.exception(), FETCH_ERRORS):
                    statuses[connection] = call.result()
            awaited = {it for it in calls.values() if latencies_s[it] < _MAX_STATUS_LATENCY_S}
            if self._has_quorum(statuses, awaited):
                return True
        return False

    def _has_quorum(
        self, statuses: dict[Connection, proto.GetStatusResponse], awaited: set[Connection]
    ) -> bool:
        latest, ready, others = self.membership.latest, set[bytes](), set[Connection]()
        identities = set(latest.identities.values())
        for connection in self._connections:
            status = statuses.get(connection, proto.GetStatusResponse())
            is_observer = status.validator_index == _OBSERVER_INDEX
            if status.is_ready and status.signature.identity in identities:
                ready.add(status.signature.identity)
            elif not is_observer and not latest.has_departed(connection.index):
                others.add(connection)
        return self.membership.knows_current_members() and len(ready) >= max(
            latest.quorum,
            get_min_quorum(len(ready) + len(others & awaited)),
            get_fault_count(len(ready) + len(others)) + 1,
        )

    def _fetch_status(self, connection: Connection) -> proto.GetStatusResponse:
        """Verifies the epoch that the status reports, and removes an invalid signature."""
        nonce = secrets.token_bytes(32)
        request = proto.GetStatusRequest(nonce=nonce).SerializeToString()
        sent_at = time.monotonic()
        try:
            response = get_response(connection.start_call("GetStatus", request, _CALL_TIMEOUT_S))
        except FETCH_ERRORS:
            # A replaced channel cancels its newer calls, which must not count as prompt answers.
            if time.monotonic() >= sent_at + _MAX_STATUS_LATENCY_S:
                self._latencies[connection] = time.monotonic(), _CALL_TIMEOUT_S
            raise
        self._latencies[connection] = time.monotonic(), time.monotonic() - sent_at
        status = proto.GetStatusResponse.FromString(response)
        claim = encode_status_claim(nonce, status)
        if not is_validly_signed(self.membership.network, claim, status.signature):
            status.ClearField("signature")
        if (epoch := max(status.epoch, status.signature.epoch)) > self.membership.latest.epoch:
            self._fetch_handover(connection, epoch)
        return status

    def _fetch_handover(self, connection: Connection, min_epoch: int) -> None:
        has_lock = self._fetch_lock.acquire(timeout=_FETCH_HEDGE_DELAY_S)
        try:
            if min_epoch > self.membership.latest.epoch:
                fetch_latest_handover(self.membership, connection)
            if min_epoch > self.membership.latest.epoch:
                raise ProofError(f"the validator does not prove its epoch {min_epoch}")
        finally:
            if has_lock:
                self._fetch_lock.release()
