"""`nodes.json`: the address of each validator's API, and the credentials to reach it."""

from dataclasses import dataclass
from pathlib import Path

from ._encoding import Record, StrPath, read_text_file


@dataclass(frozen=True)
class TlsCredentials:
    """PEM files for mutual TLS. `server_name` replaces the URL's host in the certificate check."""

    ca_certificate: Path
    certificate: Path
    private_key: Path
    server_name: str | None = None


@dataclass(frozen=True)
class Node:
    """One validator's API: `http://HOST:PORT` on loopback, or `https://HOST:PORT` with `tls`."""

    index: int
    url: str
    tls: TlsCredentials | None = None


def load_nodes(path: StrPath) -> list[Node]:
    """Reads a node list. A relative credential path starts at the file's directory."""
    document = Record.parse("node list", read_text_file(path), "nodes")
    return [
        Node(
            record.get_integer("index", 16),
            record.get_text("url"),
            _read_credentials(record, Path(path).parent) if record.has_field("tls") else None,
        )
        for record in document.get_records("nodes", "index url", "tls")
    ]


def _read_credentials(node: Record, directory: Path) -> TlsCredentials:
    record = node.get_record("tls", "ca_certificate certificate private_key", "server_name")
    return TlsCredentials(
        directory / record.get_text("ca_certificate"),
        directory / record.get_text("certificate"),
        directory / record.get_text("private_key"),
        record.get_text("server_name") if record.has_field("server_name") else None,
    )
