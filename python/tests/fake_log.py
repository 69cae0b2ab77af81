"""A network whose group secret is known, so that tests can certify any block."""

import hashlib
import json
import time
from collections.abc import Sequence
from dataclasses import replace
from typing import Any
from uuid import UUID

from py_arkworks_bls12381 import G1Point, G2Point, Scalar

from morrow_client import Block, CertifiedHeader, Header, Network, Receipt, SigningKey, Transfer
from morrow_client._bls import CIPHERSUITE
from morrow_client._documents import hash_lane_indexes
from morrow_client._encoding import encode_text
from morrow_client._merkle import compute_root, hash_leaf

# The preimage of each `lanes_digest`, which a `Block` does not hold.
LANE_INDEXES: dict[bytes, list[int]] = {}


def derive_bytes(label: str) -> bytes:
    return hashlib.sha256(label.encode()).digest()


def derive_transfer_id(created_ms: int, number: int) -> UUID:
    return UUID(int=created_ms << 80 | 0x7 << 76 | 0b10 << 62 | number)


def compute_path(leaves: Sequence[bytes], index: int) -> tuple[bytes, ...]:
    """The recursive definition of RFC 6962, unlike the client's level-by-level check."""
    if len(leaves) == 1:
        return ()
    split = 1 << (len(leaves) - 1).bit_length() - 1
    if index < split:
        return (*compute_path(leaves[:split], index), compute_root(leaves[split:]))
    return (*compute_path(leaves[split:], index - split), compute_root(leaves[:split]))


def create_receipt(block: Block, position: int) -> Receipt:
    path = compute_path([hash_leaf(transfer.encode()) for transfer in block.transfers], position)
    return Receipt(block.certified, position, path, block.transfers[position])


class FakeLog:
    """Everything derives from `label` and `start_ms`. Equal counts give equal group keys."""

    def __init__(
        self,
        validator_count: int = 4,
        label: str = "log",
        start_ms: int | None = None,
        quorum: int | None = None,
    ) -> None:
        quorum = quorum or validator_count - (validator_count - 1) // 3
        self.coefficients = [
            int.from_bytes(derive_bytes(f"coefficient {k}")[1:]) for k in range(quorum)
        ]
        self.start_ms = int(time.time() * 1000) if start_ms is None else start_ms
        self.genesis = self._create_genesis(validator_count, derive_bytes(label))
        self.network = Network.parse(json.dumps(self.genesis))
        self.key = SigningKey(derive_bytes("account"))
        self.blocks: list[Block] = []
        self.key_links: list[bytes] = []
        # Those of each new block.
        self.epoch = 0
        self.lane_indexes = [0] * validator_count

    def sign_message(self, message: bytes) -> bytes:
        point = G1Point.hash_to_curve(message, CIPHERSUITE) * Scalar(self.coefficients[0])
        return point.to_compressed_bytes()

    def certify_header(self, header: Header) -> CertifiedHeader:
        return CertifiedHeader(header, self.sign_message(header.get_signed_bytes(self.network)))

    def create_transfer(self, number: int, amount: int = 100, memo: bytes = b"") -> Transfer:
        return self.key.sign_transfer(
            self.network,
            receiver=derive_bytes(f"receiver {number % 3}"),
            amount=amount,
            currency="EUR",
            memo=memo,
            transfer_id=derive_transfer_id(self.start_ms, number),
        )

    def append_block(
        self, transfers: Sequence[Transfer], lanes_digest: bytes | None = None
    ) -> Block:
        if lanes_digest is None:
            lanes_digest = hash_lane_indexes(self.lane_indexes)
            LANE_INDEXES[lanes_digest] = self.lane_indexes
        height, encoded = len(self.blocks) + 1, [transfer.encode() for transfer in transfers]
        header = Header(
            height=height,
            view=(self.epoch << 36) + 2 * height + 1,
            timestamp_ms=self.start_ms + 10 * height,
            proposal=derive_bytes(f"proposal {height}"),
            previous=self.network.id,
            first_sequence=1 + sum(len(block.transfers) for block in self.blocks),
            transfer_count=len(encoded),
            transfer_bytes=sum(map(len, encoded)),
            transfers_root=compute_root(list(map(hash_leaf, encoded))),
            lanes_digest=lanes_digest,
        )
        if self.blocks:
            header = replace(header, previous=self.blocks[-1].header.compute_digest())
        self.blocks.append(Block(self.certify_header(header), tuple(transfers)))
        return self.blocks[-1]

    def _create_genesis(self, validator_count: int, transcript: bytes) -> dict[str, Any]:
        def evaluate_polynomial(x: int) -> Scalar:
            terms = (Scalar(a) * Scalar(x).pow(Scalar(k)) for k, a in enumerate(self.coefficients))
            return sum(terms, Scalar(0))

        names = [f"bank-{index}" for index in range(validator_count)]
        polynomial = [G2Point() * Scalar(a) for a in self.coefficients]
        shares = [G1Point() * evaluate_polynomial(index + 1) for index in range(validator_count)]
        seed = self.sign_message(encode_text("morrow/v1/initial-seed") + transcript)
        return {
            "format_version": 1,
            "key_origin": "dealer",
            "transcript": transcript.hex(),
            "parameters": {
                "block_interval_ms": 100,
                "delay_bound_ms": 20,
                "clock_skew_ms": 2000,
                "transfer_lifetime_ms": 300_000,
                "guard_committee_size": 8,
            },
            "validators": [
                {"name": name, "identity": SigningKey(derive_bytes(name)).public_key.hex()}
                for name in names
            ],
            "threshold": {
                "polynomial": [point.to_compressed_bytes().hex() for point in polynomial],
                "public_shares": [point.to_compressed_bytes().hex() for point in shares],
            },
            "initial_seed": seed.hex(),
        }
