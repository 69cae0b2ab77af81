"""Sends one request to more and more validators, so that a silent one costs little time."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from typing import TypeVar

import grpc
from google.protobuf.message import DecodeError

from ._connection import Connection
from .errors import MorrowError

_Value = TypeVar("_Value")

FETCH_ERRORS = (grpc.RpcError, grpc.FutureCancelledError, DecodeError, MorrowError, StopIteration)
# The number of validators that have been asked doubles after each such delay.
_HEDGE_DELAY_S = 0.1


def ask_validators(
    connections: Sequence[Connection],
    fetch: Callable[[Connection], _Value],
    is_done: Callable[[], bool] = lambda: False,
    hedge_delay_s: float = _HEDGE_DELAY_S,
) -> Iterator[_Value]:
    """Yields the successful results as they arrive, starting with the preferred validator."""
    running, asked_count = set[Future[_Value]](), 0
    while (running or asked_count < len(connections)) and not is_done():
        group = connections[asked_count : 2 * asked_count + 1]
        running |= {start_thread(partial(fetch, connection)) for connection in group}
        asked_count += len(group)
        completed, running = wait(running, hedge_delay_s, FIRST_COMPLETED)
        for future in completed:
            if not isinstance(future.exception(), FETCH_ERRORS):
                yield future.result()


def start_thread(function: Callable[[], _Value]) -> "Future[_Value]":
    """An executor's threads would delay the exit of the process until a silent call times out."""
    future = Future[_Value]()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future
