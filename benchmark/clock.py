"""A time service over UDP, which shows the offset between two clocks and the outages of a path.

A request holds the sender's time, and the reply adds the receiver's. Both have the same size.
"""

import itertools
import random
import select
import socket
import struct
import threading
import time
from contextlib import suppress

Address = tuple[str, int]
PACKET = struct.Struct("!dd")
# Above the round trip between two continents.
REPLY_TIMEOUT_SECONDS = 0.4
OFFSET_REQUEST_COUNT = 6
# All hosts ask the same one, so each sends at random times within this window.
OFFSET_WINDOW_SECONDS = 0.5
OUTAGE_REQUEST_INTERVAL_SECONDS = 0.05


def start_time_server(address: Address) -> None:
    """Answers on the port of `address` until the process exits."""
    name, port = address
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((name if name == "localhost" or name.startswith("127.") else "", port))

    def answer_requests() -> None:
        while True:
            with suppress(struct.error, OSError):
                request, sender = server.recvfrom(PACKET.size)
                server.sendto(PACKET.pack(PACKET.unpack(request)[0], time.time()), sender)

    threading.Thread(target=answer_requests, daemon=True).start()


def exchange_times(address: Address, send_times: list[float]) -> list[tuple[float, float, float]]:
    """Returns the send time, the remote time and the receive time of each answered request."""
    samples: list[tuple[float, float, float]] = []
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect(address)

        def receive_replies(deadline: float) -> None:
            while len(samples) < len(send_times) and (timeout := deadline - time.time()) > 0:
                with suppress(struct.error, OSError):
                    if select.select([client], [], [], timeout)[0]:
                        send_time, remote_time = PACKET.unpack(client.recv(PACKET.size))
                        samples.append((send_time, remote_time, time.time()))

        for due_time in send_times:
            receive_replies(due_time)
            with suppress(OSError):
                client.send(PACKET.pack(time.time(), 0))
        receive_replies(time.time() + REPLY_TIMEOUT_SECONDS)
    return samples


def measure_offset(address: Address) -> float | None:
    """Returns the seconds by which the local clock is ahead, or None without any reply.

    It assumes equal delays in both directions, and uses the exchange that waited least.
    """
    delays = sorted(random.uniform(0, OFFSET_WINDOW_SECONDS) for _ in range(OFFSET_REQUEST_COUNT))
    if not (samples := exchange_times(address, [time.time() + delay for delay in delays])):
        return None
    send_time, remote_time, receive_time = min(samples, key=lambda sample: sample[2] - sample[0])
    return (send_time + receive_time) / 2 - remote_time


def correct_clock(offset: float) -> None:
    time.clock_settime(time.CLOCK_REALTIME, time.time() - offset)


def find_longest_outage(address: Address, start_time: float, end_time: float) -> list[float]:
    """Returns the send times of the answered requests before and after the longest gap."""
    count = int((end_time - start_time) / OUTAGE_REQUEST_INTERVAL_SECONDS)
    due_times = [start_time + index * OUTAGE_REQUEST_INTERVAL_SECONDS for index in range(count)]
    times = [start_time, *sorted(sample[0] for sample in exchange_times(address, due_times))]
    return list(max(itertools.pairwise([*times, end_time]), key=lambda gap: gap[1] - gap[0]))
