"""Opens block streams, each on a connection of its own, so that none inherits a dead one."""

import queue
import threading
import time
from collections.abc import Callable, Generator, Sequence
from itertools import islice

import grpc

from ._connection import SERVICE_PATH, Connection, describe_error
from ._proto import morrow_pb2 as proto

_OPEN_TIMEOUT_S = 5.0
# The first validator is asked alone for the delay. Then the open calls double at the interval.
_HEDGE_DELAY_S = 2.0
_HEDGE_INTERVAL_S = 0.25
_REFUSAL_CODES = (grpc.StatusCode.OUT_OF_RANGE, grpc.StatusCode.INVALID_ARGUMENT)


class StreamError(Exception):
    """The stream could not be opened, or it broke."""


class RefusedError(StreamError):
    """The validator has pruned the block or sent a false one. Asking it again would not help."""


def convert_error(error: grpc.RpcError) -> StreamError:
    error_type = RefusedError if error.code() in _REFUSAL_CODES else StreamError
    return error_type(describe_error(error))


class BlockStream:
    def __init__(
        self,
        connection: Connection,
        request: proto.StreamBlocksRequest,
        timeout_s: float | None = None,
    ) -> None:
        self.connection = connection
        self.started_at = time.monotonic()
        self._channel = connection.open_channel()
        method: grpc.UnaryStreamMultiCallable[bytes, bytes] = self._channel.unary_stream(
            SERVICE_PATH + "StreamBlocks"
        )
        self.call = method(request.SerializeToString(), timeout=timeout_s)

    def close(self) -> None:
        self.call.cancel()
        self.connection.close_channel(self._channel)


def iter_open_streams(
    connections: Sequence[Connection],
    request: proto.StreamBlocksRequest,
    handle_failure: Callable[[Connection, StreamError], None],
) -> Generator[BlockStream, None, None]:
    """Yields the stream of each validator that responds, without waiting out the earlier ones.

    The response may be an error, which the first read raises. The caller closes what it gets.
    """
    unstarted, opening = iter(connections), list[BlockStream]()
    responses = queue.SimpleQueue[BlockStream]()

    def wait_for_response(stream: BlockStream) -> None:
        stream.call.initial_metadata()
        responses.put(stream)

    concurrency, hedge_at = 1, time.monotonic() + _HEDGE_DELAY_S
    try:
        while True:
            for connection in islice(unstarted, concurrency - len(opening)):
                opening.append(stream := BlockStream(connection, request))
                threading.Thread(target=wait_for_response, args=[stream], daemon=True).start()
            if not opening:
                return None
            try:
                stream = responses.get(timeout=max(0.0, hedge_at - time.monotonic()))
            except queue.Empty:
                concurrency = min(2 * concurrency, len(connections))
                hedge_at = time.monotonic() + _HEDGE_INTERVAL_S
                while opening and time.monotonic() >= opening[0].started_at + _OPEN_TIMEOUT_S:
                    (stream := opening.pop(0)).close()
                    error = StreamError(f"no response within {_OPEN_TIMEOUT_S} s")
                    handle_failure(stream.connection, error)
                continue
            if stream in opening:
                opening.remove(stream)
                yield stream
    finally:
        for stream in opening:
            stream.close()
