"""The offline proof that a transfer is final and durable."""

import json
import re
from dataclasses import dataclass
from typing import Self
from uuid import UUID

from ._encoding import FORMAT_VERSION, Record, StrPath, encode_amount, read_text_file
from ._merkle import compute_path_root, hash_leaf
from .errors import FormatError, ProofError
from .header import CertifiedHeader
from .network import Network
from .transfer import Transfer, TransferFields

# The forms that the Rust verifier accepts. `UUID` alone would accept signs and non-ASCII digits.
_HYPHENATED_UUID = "[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}"
_UUID_PATTERN = rf"[0-9a-fA-F]{{32}}|(urn:uuid:)?{_HYPHENATED_UUID}|\{{{_HYPHENATED_UUID}\}}"


@dataclass(frozen=True, slots=True)
class Receipt:
    """A transfer, its Merkle path and its block's certified header."""

    certified: CertifiedHeader
    position: int
    path: tuple[bytes, ...]
    transfer: Transfer

    @classmethod
    def load(cls, network: Network, path: StrPath) -> Self:
        """Reads and verifies a receipt file."""
        return cls.parse(network, read_text_file(path))

    @classmethod
    def parse(cls, network: Network, text: str) -> Self:
        """Verifies the text of a receipt file, or raises `FormatError` or `ProofError`."""
        fields = "network_id sequence transfer header certificate position path"
        record = Record.parse("receipt", text, fields)
        receipt = cls(
            CertifiedHeader.from_record(record),
            record.get_integer("position", 32),
            tuple(record.get_bytes_list("path", 32)),
            _read_transfer(record),
        )
        if (network_id := record.get_bytes("network_id", 32)) != network.id:
            raise ProofError(
                f"the receipt is for network {network_id.hex()}, expected {network.id.hex()}"
            )
        receipt.verify(network)
        if (sequence := record.get_integer("sequence", 64)) != receipt.sequence:
            raise ProofError(f"receipt.sequence is {sequence}, expected {receipt.sequence}")
        return receipt

    @property
    def height(self) -> int:
        """The height of the transfer's block."""
        return self.certified.header.height

    @property
    def sequence(self) -> int:
        """The transfer's sequence number in the log."""
        return self.certified.header.first_sequence + self.position

    def verify(self, network: Network) -> None:
        """Raises `ProofError` unless the Merkle path and the certificate are valid."""
        header, leaf = self.certified.header, hash_leaf(self.transfer.encode())
        root = compute_path_root(leaf, self.position, header.transfer_count, self.path)
        if root != header.transfers_root:
            raise ProofError(
                f"the Merkle path does not prove position {self.position} of height {self.height}"
            )
        self.certified.verify(network)

    def to_json(self, network: Network) -> str:
        """Returns the text of a receipt file, which `morrow verify` also reads."""
        fields = self.transfer.fields
        document = {
            "format_version": FORMAT_VERSION,
            "network_id": network.id.hex(),
            "sequence": self.sequence,
            "transfer": {
                "id": str(fields.id),
                "sender": fields.sender.hex(),
                "receiver": fields.receiver.hex(),
                "amount": encode_amount(fields.amount),
                "currency": fields.currency,
                "memo": fields.memo.hex(),
                "signature": self.transfer.signature.hex(),
            },
            "header": self.certified.header.to_dict(),
            "certificate": self.certified.certificate.hex(),
            "position": self.position,
            "path": [sibling.hex() for sibling in self.path],
        }
        return json.dumps(document, indent=2) + "\n"


def _read_transfer(receipt: Record) -> Transfer:
    record = receipt.get_record("transfer", "id sender receiver amount currency memo signature")
    id_text, currency = record.get_text("id"), record.get_text("currency")
    if not re.fullmatch(_UUID_PATTERN, id_text):
        raise FormatError(f"id {id_text!r} is not a UUID")
    fields = TransferFields(
        UUID(id_text),
        record.get_bytes("sender", 32),
        record.get_bytes("receiver", 32),
        record.get_amount("amount"),
        currency,
        record.get_bytes("memo"),
    )
    return Transfer(fields, record.get_bytes("signature", 64))
