"""Keeps requests from another local user who listens on the port of a stopped validator."""

import math
import os
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from ipaddress import ip_address
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from .errors import MorrowError

_USER_IDS_VARIABLE = "MORROW_SERVER_USER_IDS"
# The user of the documented installation.
_SERVICE_USER_NAME = "morrow"
_LISTEN_STATE = "0A"
# gRPC reconnects without notice, so the check is repeated. A refusal can read every socket's row.
_APPROVAL_LIFETIME_S = 0.02
_REFUSAL_LIFETIME_S = 0.2


class ServerUserError(MorrowError):
    """No trusted user listens on a validator's port."""


class _Socket(NamedTuple):
    is_listener: bool
    user_id: int
    inode: str


class ServerUserCheck:
    """Checks the listener of one loopback URL."""

    def __init__(self, url: str) -> None:
        parts = urlsplit(url.strip())
        self._port, host = parts.port or 80, parts.hostname or ""
        self._hosts = ["127.0.0.1", "::1"] if host == "localhost" else [host]
        self._result: tuple[float, str | None] = -math.inf, None
        self._approved_listeners: list[_Socket] = []

    def find_problem(self) -> str | None:
        """Returns why no request may be sent at present."""
        if (now := time.monotonic()) >= self._result[0] and _has_socket_tables():
            problem = self._inspect_listeners()
            self._result = now + (_REFUSAL_LIFETIME_S if problem else _APPROVAL_LIFETIME_S), problem
        return self._result[1]

    def _inspect_listeners(self) -> str | None:
        listeners = [it for host in self._hosts if (it := _find_listener(host, self._port))]
        if listeners and listeners == self._approved_listeners:
            return None
        # A NAT rule can serve a port that has no listener.
        if not listeners and not any(_can_connect(it, self._port) for it in self._hosts):
            return "no process listens there"
        # An earlier listener may have left connections, so accepted sockets count too.
        for user_id in {
            it.user_id for host in self._hosts for it in _iter_sockets(host, self._port)
        }:
            if not _is_trusted(user_id):
                return (
                    f"local user {user_id} serves that port, so no request is sent without TLS; "
                    f"if that user runs the validator, set {_USER_IDS_VARIABLE}={user_id}"
                )
        self._approved_listeners = listeners
        return None


def _can_connect(host: str, port: int) -> bool:
    with suppress(OSError), socket.create_connection((host, port), _REFUSAL_LIFETIME_S / 4):
        return True
    return False


@cache
def _has_socket_tables() -> bool:
    """Only Linux lists its sockets, and a sandbox may hide them."""
    with suppress(OSError), socket.create_server(("127.0.0.1", 0)) as listener:
        return _find_listener(*listener.getsockname()) is not None
    return False


def _find_listener(host: str, port: int) -> _Socket | None:
    return next((it for it in _iter_sockets(host, port) if it.is_listener), None)


def _iter_sockets(host: str, port: int) -> Iterator[_Socket]:
    """Yields the open sockets that serve `host` and `port`."""
    hosts, table_names = [host, "::"], ["tcp6"]
    if ":" not in host:
        hosts, table_names = [*hosts, str(ip_address(0)), f"::ffff:{host}"], ["tcp", "tcp6"]
    addresses = {_format_address(it, port) for it in hosts}
    for name in table_names:
        with suppress(FileNotFoundError), Path("/proc/net", name).open("rb", 1024) as table:
            for row in table:
                fields = row.decode().split()
                if fields[1] in addresses and fields[9] != "0":
                    yield _Socket(fields[3] == _LISTEN_STATE, int(fields[7]), fields[9])


def _format_address(host: str, port: int) -> str:
    words = struct.iter_unpack("=I", ip_address(host).packed)
    return "".join(f"{word:08X}" for (word,) in words) + f":{port:04X}"


def _is_trusted(user_id: int) -> bool:
    listed_ids = map(str.strip, os.environ.get(_USER_IDS_VARIABLE, "").split(","))
    if user_id in (0, os.geteuid()) or str(user_id) in listed_ids:
        return True
    import pwd  # Windows lacks this module.

    with suppress(KeyError):
        return pwd.getpwnam(_SERVICE_USER_NAME).pw_uid == user_id
    return False
