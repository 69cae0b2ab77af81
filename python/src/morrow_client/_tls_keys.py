"""Names the types of TLS keys that validators accept and grpcio cannot use."""

import base64
import re
from collections.abc import Sequence
from pathlib import Path

from ._encoding import read_text_file
from .errors import FormatError, MorrowError
from .nodes import Node

_KEY_TYPE_ADVICE = "grpcio needs the server's and the client's TLS key to be P-256, P-384 or RSA"
# By key type, the DER bytes that identify it in a SubjectPublicKeyInfo.
_UNSUPPORTED_KEYS = {
    "Ed25519": bytes.fromhex("302a 3005 06032b6570 032100"),
    "P-521": bytes.fromhex("06072a8648ce3d0201 06052b81040023"),
}
# The DER bytes of a basicConstraints extension with CA:TRUE, critical or not.
_CA_EXTENSION = re.compile(rb"\x06\x03\x55\x1d\x13(\x01\x01.)?\x04.\x30.\x01\x01\xff", re.DOTALL)
# The DER bytes of the object identifier of a subjectAltName extension.
_ALT_NAME_OID = bytes.fromhex("0603551d11")
_PEM_CERTIFICATE = re.compile(r"-----BEGIN CERTIFICATE-----([^-]*)-----END")
_HANDSHAKE_ERRORS = ("NO_COMMON_SIGNATURE_ALGORITHMS", "ALERT_HANDSHAKE_FAILURE")


def check_key_types(nodes: Sequence[Node]) -> None:
    """Raises `MorrowError` if the certificates show that none of `nodes` can be reached."""
    if nodes and all(map(_find_unsupported_key, nodes)):
        raise MorrowError(f"{_find_unsupported_key(nodes[0])}; {_KEY_TYPE_ADVICE}")


def explain_handshake_failure(details: str) -> str:
    """Returns a suffix for the `details` of a gRPC error that a key's type may have caused."""
    return f"; {_KEY_TYPE_ADVICE}" if any(name in details for name in _HANDSHAKE_ERRORS) else ""


def _find_unsupported_key(node: Node) -> str | None:
    if node.tls is None:
        return None
    roots = _read_certificates(node.tls.ca_certificate)
    # Only a pinned certificate shows the server's own key.
    pinned = roots if all(map(_is_server_certificate, roots)) else []
    own = _read_certificates(node.tls.certificate)[:1]
    for path, certificates in (node.tls.certificate, own), (node.tls.ca_certificate, pinned):
        key_types = [_find_unsupported_type(certificate) for certificate in certificates]
        if key_types and all(key_types):
            return f"{path} has a key of type {key_types[0]}"
    return None


def _is_server_certificate(certificate: bytes) -> bool:
    # An authority of X.509 version 1 has no extensions, so it also lacks CA:TRUE.
    return _ALT_NAME_OID in certificate and not _CA_EXTENSION.search(certificate)


def _find_unsupported_type(certificate: bytes) -> str | None:
    return next((name for name, der in _UNSUPPORTED_KEYS.items() if der in certificate), None)


def _read_certificates(path: Path) -> list[bytes]:
    bodies = _PEM_CERTIFICATE.findall(read_text_file(path))
    try:
        return [base64.b64decode(body) for body in bodies]
    except ValueError as error:
        raise FormatError(f"{path} has an invalid PEM certificate: {error}") from None
