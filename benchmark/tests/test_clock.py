"""Offsets and outages, against a time server with a wrong clock."""

import socket
import threading
import time
from collections.abc import Iterator
from contextlib import suppress

import pytest

from benchmark.clock import PACKET, Address, find_longest_outage, measure_offset

CLOCK_ERROR_SECONDS = 100
DROPPED_REQUESTS = range(8, 32)


@pytest.fixture
def address() -> Iterator[Address]:
    def answer_requests() -> None:
        with suppress(OSError):
            for index in range(100):
                request, sender = server.recvfrom(PACKET.size)
                reply = PACKET.pack(PACKET.unpack(request)[0], time.time() + CLOCK_ERROR_SECONDS)
                if index not in DROPPED_REQUESTS:
                    server.sendto(reply, sender)

    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("127.0.0.1", 0))
        threading.Thread(target=answer_requests, daemon=True).start()
        yield server.getsockname()


def test_offset_is_negative_if_the_local_clock_is_behind(address: Address) -> None:
    assert measure_offset(address) == pytest.approx(-CLOCK_ERROR_SECONDS, abs=0.5)


def test_outage_covers_the_unanswered_requests(address: Address) -> None:
    start_time = time.time()
    outage = find_longest_outage(address, start_time, start_time + 2.5)
    assert outage == pytest.approx([start_time + 0.35, start_time + 1.6], abs=0.3)
