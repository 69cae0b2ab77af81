"""A client for Morrow that verifies every receipt and block."""

from .address import format_address, parse_address
from .chain import Block, ChainVerifier
from .client import Client
from .errors import (
    FormatError,
    GenerationEndedError,
    MorrowError,
    ProofError,
    StoppedError,
    UnavailableError,
    UnknownKeyError,
)
from .header import CertifiedHeader, Header
from .keys import SigningKey
from .memo import Memo
from .network import Network, Parameters
from .nodes import Node, TlsCredentials, load_nodes
from .outcome import (
    Acknowledged,
    Conflict,
    Expired,
    Found,
    Invalid,
    Lookup,
    NotYetKnown,
    Outcome,
    Unknown,
    UnknownCause,
)
from .receipt import Receipt
from .transfer import Transfer, TransferFields, generate_transfer_id
from .trust import TrustRow, TrustTable

__all__ = [
    "Acknowledged",
    "Block",
    "CertifiedHeader",
    "ChainVerifier",
    "Client",
    "Conflict",
    "Expired",
    "FormatError",
    "Found",
    "GenerationEndedError",
    "Header",
    "Invalid",
    "Lookup",
    "Memo",
    "MorrowError",
    "Network",
    "Node",
    "NotYetKnown",
    "Outcome",
    "Parameters",
    "ProofError",
    "Receipt",
    "SigningKey",
    "StoppedError",
    "TlsCredentials",
    "Transfer",
    "TransferFields",
    "TrustRow",
    "TrustTable",
    "UnavailableError",
    "Unknown",
    "UnknownCause",
    "UnknownKeyError",
    "format_address",
    "generate_transfer_id",
    "load_nodes",
    "parse_address",
]
