"""Statements that have no proof, and the signatures that attribute them to an identity key."""

from ._ed25519 import verify_signature
from ._encoding import encode_integer
from ._proto import morrow_pb2 as proto
from .network import Network


def encode_expiry_claim(sender: bytes, transfer_id: bytes) -> bytes:
    return b"\x00" + sender + transfer_id


def encode_status_claim(nonce: bytes, status: proto.GetStatusResponse) -> bytes:
    return b"\x02" + nonce + bytes([status.is_ready]) + encode_integer(status.finalized_height, 8)


def get_signed_bytes(network: Network, epoch: int, claim: bytes) -> bytes:
    domain = network.get_domain("morrow/v1/claim", network.trust.generation)
    return domain + encode_integer(epoch, 8) + claim


def is_validly_signed(network: Network, claim: bytes, signed: proto.ClaimSignature) -> bool:
    """Returns whether `signed.identity`, which need not be a member's, has signed `claim`."""
    if (len(signed.identity), len(signed.signature)) != (32, 64):
        return False
    message = get_signed_bytes(network, signed.epoch, claim)
    return verify_signature(signed.identity, message, signed.signature)
