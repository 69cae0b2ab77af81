"""Finds the current epoch in a certified header, so that no claimant's own report decides it.

After the network has grown, its f hostile members outnumber the f of an earlier epoch.
"""

import math
import threading
import time
from collections.abc import Sequence
from concurrent.futures import Future
from functools import partial

from ._block_time import fetch_latest_header
from ._connection import Connection
from ._hedging import ask_validators, start_thread
from ._membership import Membership
from ._proto import morrow_pb2 as proto
from .errors import UnavailableError
from .network import get_fault_count

# A view holds its epoch above this many bits.
_VIEW_BITS = 36
_CALL_TIMEOUT_S = 5.0
# How long one proof serves further claims, if it succeeds and if it fails.
_PROOF_LIFETIME_S = 5.0
_FAILURE_LIFETIME_S = 0.5
_MIN_RECENT_AGE_MS = 2000


class EpochProver:
    """Shared by all of a client's requests."""

    def __init__(self, membership: Membership, connections: Sequence[Connection]) -> None:
        self._membership = membership
        self._connections = connections
        self._lock = threading.Lock()
        self._proof: Future[bytes] | None = None
        self._expires_at = -math.inf

    def start_proof(self) -> "Future[bytes]":
        """Returns a future that completes once the membership has reached the current epoch.

        It raises `UnavailableError` if the validators do not prove that epoch.
        """
        with self._lock:
            if self._proof is None or time.monotonic() >= self._expires_at:
                self._expires_at = math.inf
                self._proof = start_thread(self._prove_epoch)
            return self._proof

    def _prove_epoch(self) -> bytes:
        lifetime_s = _FAILURE_LIFETIME_S
        try:
            epoch = self._find_epoch()
            handovers = ask_validators(self._connections, partial(self._fetch_handover, epoch))
            if epoch > self._membership.epoch and not any(handovers):
                raise UnavailableError(f"no validator provides the handover into epoch {epoch}")
            lifetime_s = _PROOF_LIFETIME_S
            return b""
        finally:
            self._expires_at = time.monotonic() + lifetime_s

    def _find_epoch(self) -> int:
        """Reads headers until one is recent, or two thirds of the validators have answered."""
        network, node_count = self._membership.network, len(self._connections)
        parameters = network.parameters
        max_age_ms = 2 * parameters.block_interval_ms + 10 * parameters.delay_bound_ms
        epochs = []
        for header in ask_validators(self._connections, partial(fetch_latest_header, network)):
            epochs.append(header.view >> _VIEW_BITS)
            age_ms = abs(header.timestamp_ms - time.time() * 1000)
            has_quorum = len(epochs) >= node_count - get_fault_count(node_count)
            if has_quorum or age_ms <= max(max_age_ms, _MIN_RECENT_AGE_MS):
                return max(epochs)
        raise UnavailableError("no recent block proves the current members")

    def _fetch_handover(self, epoch: int, connection: Connection) -> bool:
        call = connection.start_call("GetHandover", b"", _CALL_TIMEOUT_S, "/morrow.v1.Membership/")
        response = proto.GetHandoverResponse.FromString(call.result())
        self._membership.apply_handover(response.handover, epoch)
        return True
