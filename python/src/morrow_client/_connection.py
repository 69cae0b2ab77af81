"""The gRPC channel to one validator, and the decoding of what it sends."""

import math
import os
import re
import stat
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from ipaddress import ip_address
from pathlib import Path
from urllib.parse import urlsplit

import grpc

from ._encoding import check_bytes, read_text_file
from ._proto import morrow_pb2 as proto
from ._server_user import ServerUserCheck
from ._tls_keys import explain_handshake_failure
from .errors import FormatError, MorrowError, ProofError
from .header import HEADER_FIELD_NAMES, CertifiedHeader, Header
from .nodes import Node
from .receipt import Receipt
from .transfer import Transfer

SERVICE_PATH = "/morrow.v1.Validator/"
_MEMBERSHIP_PATH = "/morrow.v1.Membership/"
_MAX_RESPONSE_BYTES = 2 * 1024 * 1024
# For a result or a status, of which thousands can await the caller. A receipt has under 6 KiB.
_MAX_SHORT_RESPONSE_BYTES = 16 * 1024
_MAX_PATH_BYTES = 32 * 32
_MAX_DETAIL_CHARACTERS = 300
# Any access by other users, and more than reading by the group. Kubernetes mounts keys as 0440.
_FORBIDDEN_KEY_MODE = 0o037
SILENCE_CODES = (grpc.StatusCode.DEADLINE_EXCEEDED, grpc.StatusCode.CANCELLED)
_Options = list[tuple[str, int | str]]
_CHANNEL_OPTIONS: _Options = [
    # The default backoff grows to two minutes, during which a restarted validator stays unused.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # Without pings, a connection to a machine that lost power lasts for TCP's 15 minutes.
    ("grpc.keepalive_time_ms", 15_000),
    ("grpc.keepalive_permit_without_calls", 1),
    ("grpc.http2.max_pings_without_data", 0),
    # The client retries by itself, and gRPC's own retries can hang after a GOAWAY.
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),
]


class Connection:
    """Connects at its first call. Responses stay bytes, so that the caller sees parse errors."""

    def __init__(self, node: Node, network_id: bytes) -> None:
        self._network_id = network_id
        self.index = node.index
        self.url = node.url
        # Monotonic time until which other validators are preferred.
        self.suspended_until = 0.0
        # Whether the suspension is only for lateness, which an honest validator can have too.
        self.is_merely_late = False
        self._create_channel, self._options = _build_channel_factory(node)
        self.server_user_check = None if node.tls else ServerUserCheck(node.url)
        self._lock = threading.RLock()
        self._open_channels: set[grpc.Channel] = set()
        self._is_closed = False
        # The channels that unary calls share, by their limit on a response.
        self._channels: dict[int, grpc.Channel] = {}
        # Until when the validator is taken to be of a release without `SubmitBatch`.
        self.lacks_batches_until = 0.0
        # The deadline of the first call since the latest response.
        self._dead_at = math.inf

    def check_open(self) -> None:
        if self._is_closed:
            raise MorrowError("the client is closed")

    def open_channel(self, max_response_bytes: int = _MAX_RESPONSE_BYTES) -> grpc.Channel:
        """Returns a channel with a new connection. Pass it to `close_channel` afterwards."""
        with self._lock:
            self.check_open()
            options = [*self._options, ("grpc.max_receive_message_length", max_response_bytes)]
            self._open_channels.add(channel := self._create_channel(options))
            return channel

    def close_channel(self, channel: grpc.Channel) -> threading.Thread:
        """Returns the thread that closes it. After a proxy's GOAWAY, gRPC can take minutes."""
        with self._lock:
            self._open_channels.discard(channel)
        thread = threading.Thread(target=channel.close, daemon=True)
        # No thread starts while the interpreter exits, which closes the socket too.
        if not sys.is_finalizing():
            with suppress(RuntimeError):
                thread.start()
        return thread

    def close(self) -> list[threading.Thread]:
        with self._lock:
            self._is_closed = True
            return list(map(self.close_channel, list(self._open_channels)))

    def start_call(
        self, method_name: str, message: bytes, timeout_s: float, service_path: str = SERVICE_PATH
    ) -> "grpc.Future[bytes]":
        """Starts a unary call, on a new connection if the shared one has stopped responding.

        Pings do not show that, because a proxy or a stuck server still answers them.
        """
        with self._lock:
            self.check_open()
            if time.monotonic() >= self._dead_at:
                while self._channels:
                    self.close_channel(self._channels.popitem()[1])
                self._dead_at = math.inf
            is_batch = method_name == "SubmitBatch"
            limit = _MAX_RESPONSE_BYTES if is_batch else _MAX_SHORT_RESPONSE_BYTES
            if limit not in self._channels:
                self._channels[limit] = self.open_channel(limit)
            self._dead_at = min(self._dead_at, time.monotonic() + timeout_s)
            method: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self._channels[limit].unary_unary(
                service_path + method_name
            )
            future = method.future(message, timeout=timeout_s)
        future.add_done_callback(lambda _: self._record_completion(future.code()))
        return future

    def fetch_handover(self, timeout_s: float, epoch: int | None = None) -> bytes:
        """Returns the validator's handover into `epoch`, or else its latest, unverified."""
        request = proto.GetHandoverRequest(epoch=epoch).SerializeToString()
        response = self._call_separately(_MEMBERSHIP_PATH + "GetHandover", request, timeout_s)
        return proto.GetHandoverResponse.FromString(response).handover

    def fetch_handover_digest(self, timeout_s: float) -> bytes:
        """Returns the digest that the validator claims for the header of its latest handover."""
        request = proto.GetHandoverRequest(is_digest_only=True).SerializeToString()
        response = self._call_separately(_MEMBERSHIP_PATH + "GetHandover", request, timeout_s)
        return proto.GetHandoverResponse.FromString(response).digest

    def fetch_generation(self, timeout_s: float, after_ms: int) -> bytes:
        """Returns the validator's first generation that is later than `after_ms`, unverified."""
        request = proto.GetGenerationRequest(after_ms=after_ms).SerializeToString()
        response = self._call_separately(_MEMBERSHIP_PATH + "GetGeneration", request, timeout_s)
        return proto.GetGenerationResponse.FromString(response).generation

    def fetch_status(self, timeout_s: float) -> proto.GetStatusResponse:
        """Reaches a restarted validator even while the shared channel waits to reconnect."""
        try:
            response = get_response(self.start_call("GetStatus", b"", timeout_s))
        except grpc.RpcError as error:
            if error.code() in SILENCE_CODES:
                raise
            response = self._call_separately(SERVICE_PATH + "GetStatus", b"", timeout_s)
        return proto.GetStatusResponse.FromString(response)

    def _call_separately(self, path: str, request: bytes, timeout_s: float) -> bytes:
        channel = self.open_channel()
        try:
            with self._lock:
                self.check_open()
                method: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(path)
                call = method.future(request, timeout=timeout_s)
            return get_response(call)
        finally:
            self.close_channel(channel)

    def _record_completion(self, code: grpc.StatusCode) -> None:
        # It takes no lock, because closing a channel waits for the thread that calls it.
        if code not in SILENCE_CODES:
            self._dead_at = math.inf

    def check_identity(self, status: proto.GetStatusResponse) -> None:
        """Raises `ProofError` unless `status` has the expected network id and validator index.

        Another network truthfully denies every transfer.
        """
        if status.network_id != self._network_id:
            raise ProofError(f"the validator is not in network {self._network_id.hex()}")
        if status.validator_index != self.index:
            raise ProofError(
                f"the validator has index {status.validator_index}, expected {self.index}"
            )

    def suspend_until(self, end: float, *, is_merely_late: bool = False) -> None:
        if end >= self.suspended_until:
            self.suspended_until, self.is_merely_late = end, is_merely_late


def get_response(call: "grpc.Future[bytes]") -> bytes:
    """gRPC lets a unary call succeed without a message, and its result is then `None`."""
    return check_bytes("the response", call.result())


def parse_target(node: Node) -> str:
    """Returns the node's `HOST:PORT`, in lower case."""
    try:
        url = urlsplit(node.url.strip())
        is_valid = url.hostname and url.port and url.path in ("", "/") and not url.query
    except ValueError as error:
        raise FormatError(f"invalid URL {node.url!r}: {error}") from None
    if not is_valid or url.scheme not in ("http", "https"):
        raise FormatError(f"invalid URL {node.url!r}: expected http[s]://HOST:PORT")
    if (url.scheme == "https") != (node.tls is not None):
        raise FormatError(f"invalid URL {node.url!r}: https and TLS credentials need each other")
    if url.scheme == "http" and not _is_loopback(url.hostname or ""):
        raise FormatError(f"invalid URL {node.url!r}: a host other than loopback needs https")
    return url.netloc.lower()


def _is_loopback(host: str) -> bool:
    try:
        return ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _build_channel_factory(node: Node) -> tuple[Callable[[_Options], grpc.Channel], _Options]:
    # The scheme keeps a host named `unix` from selecting another resolver.
    target, options = "dns:///" + parse_target(node), list(_CHANNEL_OPTIONS)
    if node.tls is None:
        return partial(grpc.insecure_channel, target), [*options, ("grpc.enable_http_proxy", 0)]
    if node.tls.server_name is not None:
        options.append(("grpc.ssl_target_name_override", node.tls.server_name))
    credentials = grpc.ssl_channel_credentials(
        root_certificates=_read_pem_file(node.tls.ca_certificate, "CERTIFICATE"),
        private_key=_read_pem_file(node.tls.private_key, "PRIVATE KEY"),
        certificate_chain=_read_pem_file(node.tls.certificate, "CERTIFICATE"),
    )
    mode = stat.S_IMODE(Path(node.tls.private_key).stat().st_mode)
    if os.name == "posix" and mode & _FORBIDDEN_KEY_MODE:
        raise MorrowError(
            f"{node.tls.private_key} holds a private key but has mode {mode:o}; "
            "run `chmod 600` on it"
        )
    return partial(grpc.secure_channel, target, credentials), options


def _read_pem_file(path: Path, label: str) -> bytes:
    """gRPC takes empty root certificates as a request to trust every public authority."""
    # OpenSSL skips an appended section whose boundary does not start a line.
    pattern = r"(?m)^\ufeff?(-----END [A-Z ]+-----|)[ \t\ufeff]*(?=-----BEGIN )"
    text = re.sub(pattern, "\\1\n", read_text_file(path))
    if f"{label}-----" not in text:
        raise FormatError(f"{path} has no PEM {label.lower()}")
    return text.encode()


def describe_error(error: grpc.RpcError) -> str:
    """The validator chooses the details, so they are shortened and quoted."""
    details = error.details() or ""
    advice = explain_handshake_failure(details)
    return f"{error.code().name} {details[:_MAX_DETAIL_CHARACTERS]!r}{advice}"


def decode_certified(message: proto.CertifiedHeader) -> CertifiedHeader:
    header = Header(*(getattr(message, name) for name in HEADER_FIELD_NAMES))
    return CertifiedHeader(header, message.certificate)


def decode_path(path: bytes) -> tuple[bytes, ...]:
    if len(path) % 32 or len(path) > _MAX_PATH_BYTES:
        raise FormatError(f"path has {len(path)} bytes, expected up to 32 digests")
    return tuple([path[offset : offset + 32] for offset in range(0, len(path), 32)])


def decode_receipt(message: proto.Receipt) -> Receipt:
    return Receipt(
        decode_certified(message.certified),
        message.position,
        decode_path(message.path),
        Transfer.decode(message.transfer),
    )
