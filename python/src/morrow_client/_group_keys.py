"""Fetches the handovers that introduce later group keys."""

from ._connection import Connection
from ._documents import decode_handover
from ._hedging import FETCH_ERRORS
from ._membership import Membership
from .errors import ProofError, UnknownKeyError
from .header import CertifiedHeader
from .network import Network

_CALL_TIMEOUT_S = 5.0


def fetch_latest_handover(membership: Membership, connection: Connection) -> bytes:
    """Applies the node's latest handover and returns its digest, or raises a `FETCH_ERRORS`."""
    trust = membership.network.trust
    latest = decode_handover(connection.fetch_handover(_CALL_TIMEOUT_S))
    while True:
        try:
            membership.apply_handover(latest)
            return latest.links[-1].certified.header.compute_digest()
        except UnknownKeyError:
            # A handover lists only its latest key links, so a long absence needs earlier ones.
            next_epoch = trust.epoch + 1
            data = connection.fetch_handover(_CALL_TIMEOUT_S, next_epoch)
            membership.apply_handover(decode_handover(data))
            if trust.epoch < next_epoch:
                raise


def fetch_missing_keys(
    membership: Membership, connection: Connection, certified: CertifiedHeader
) -> bool:
    """Returns whether the key of `certified` is known afterwards.

    A failure proves nothing against the node, which may have the block before the handover.
    """
    if not _may_lack_key(membership.network, certified):
        return True
    try:
        fetch_latest_handover(membership, connection)
    except FETCH_ERRORS:
        return False
    return not _may_lack_key(membership.network, certified)


def _may_lack_key(network: Network, certified: CertifiedHeader) -> bool:
    try:
        if certified.header.epoch > network.trust.epoch:
            certified.verify(network)
    except ProofError as error:
        return isinstance(error, UnknownKeyError)
    return False
