"""Decides what a client believes: which keys, whose claims, and when to stop. It does no IO."""

import copy
from collections.abc import Sequence
from contextlib import suppress
from typing import NoReturn

from ._documents import Configuration, Generation, Handover, lists_recovery
from ._ed25519 import verify_signature
from ._encoding import encode_text
from .errors import ProofError, StoppedError
from .header import Header
from .network import Network

MAX_MEMBER_IDS = 1280


class Membership:
    """Shared by all of a client's requests."""

    def __init__(self, network: Network) -> None:
        self.network = network
        founders = dict(enumerate(network.identities))
        self.latest = Configuration(
            0, network.parameters, len(founders), founders, founders, network.quorum
        )
        self.stop_error: StoppedError | None = None

    def is_outdated_by(self, header: Header) -> bool:
        return header.epoch > self.latest.epoch

    def knows_current_members(self) -> bool:
        """Returns false while a header or a stored key shows that an epoch follows `latest`."""
        return self.latest.epoch >= self.network.trust.epoch

    def apply_handover(self, handover: Handover) -> None:
        """Learns its keys and members, or raises `ProofError`. Keys before an invalid link stay."""
        trust = self.network.trust
        for link in handover.links:
            header = link.certified.header
            with trust.lock:
                link.certified.verify(self.network)
                trust.add_key(
                    header.to_bound(), header.compute_digest(), header.proposal, link.group_key
                )
                trust.record_epoch(trust.get_row(header.height), header.epoch)
        with trust.lock:
            latest, row = self.latest, trust.rows[-1]
            # A later key can show that retired shares have certified the latest epoch.
            is_forged = 0 < row.epoch <= latest.epoch and row.group_key != latest.group_key
            if is_forged or handover.configuration.epoch > latest.epoch:
                self.latest = handover.configuration

    def is_ended_by(self, generation: Generation, *, is_reported: bool = False) -> bool:
        """Returns whether `generation` is later than the client's, and the current admins' work.

        Any node can replay an earlier document, or one that retired admins have signed.
        If it `is_reported` by more nodes than can be hostile, that suffices, because it can have
        withdrawn the client's epoch, or replaced its admins offline.
        """
        if generation.kept_handover is not None:
            # It fails if the document descends from a sibling of the client's generation.
            with suppress(ProofError):
                self.apply_handover(generation.kept_handover)
        message = encode_text("morrow/v1/generation-approval") + generation.id
        epoch, admin_keys = self.latest.epoch, self.latest.admin_keys
        quorum = self.latest.quorum
        if epoch < self.network.generation_epoch:
            # No node of a sibling generation serves the handover into this one.
            epoch, admin_keys = self.network.generation_epoch, self.network.generation_admins
            quorum = self.network.generation_quorum
        approval_count = sum(
            verify_signature(key, message, generation.approvals[member_id])
            for member_id, key in admin_keys.items()
            if member_id in generation.approvals
        )
        return (
            generation.network_id == self.network.id
            and generation.min_timestamp_ms > self.network.trust.rows[-1].min_timestamp_ms
            and (is_reported or (approval_count >= quorum and epoch >= self.network.trust.epoch))
        )

    def check_recoveries(self, header: Header, lane_indexes: Sequence[int]) -> None:
        """Stops the client if a verified block lists a recovery and the log has no generation."""
        network = self.network
        if lists_recovery(network, header, lane_indexes) and network.trust.generation == network.id:
            self.stop_client(
                StoppedError(
                    f"block {header.height} lists a recovery by an earlier release, whose "
                    "abandoned blocks still verify. The network's admins must start a generation "
                    "with `morrow recover`; then start again with its genesis file"
                )
            )

    def stop_client(self, error: StoppedError) -> NoReturn:
        self.stop_error = self.stop_error or error
        raise error

    def require_running(self) -> None:
        if self.stop_error is not None:
            # Raising one object again would extend its traceback without limit.
            raise copy.copy(self.stop_error)
