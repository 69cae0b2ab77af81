"""A client for Morrow that verifies every receipt and block."""

from .address import format_address, parse_address
from .chain import Block, ChainVerifier
from .client import Client
from .errors import FormatError, MorrowError, ProofError, UnavailableError
from .header import CertifiedHeader, Header
from .keys import SigningKey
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
    "Header",
    "Invalid",
    "Lookup",
    "MorrowError",
    "Network",
    "Node",
    "NotYetKnown",
    "Outcome",
    "Parameters",
    "ProofError",
    "Receipt",
    "SigningKey",
    "TlsCredentials",
    "Transfer",
    "TransferFields",
    "UnavailableError",
    "Unknown",
    "UnknownCause",
    "format_address",
    "generate_transfer_id",
    "load_nodes",
    "parse_address",
]
