"""Times TCP options between two hosts, with the traffic patterns of validators.

Run `tcp_probe.py MODE PORT` on one host, and `tcp_probe.py MODE PORT HOST` on the other. MODE
`bursts` sends one burst a second. MODE `votes` sends four small messages a second each way.
"""

import selectors
import socket
import struct
import sys
import threading
import time

TCP_THIN_LINEAR_TIMEOUTS, TCP_RTO_MIN_US = 16, 45
Options = dict[int, int | bytes]
CUBIC: Options = {socket.TCP_CONGESTION: b"cubic"}
BBR: Options = {socket.TCP_CONGESTION: b"bbr"}
BURST_VARIANTS = {"cubic": CUBIC, "cubic, keep-alive": CUBIC, "bbr": BBR}
BURST_KIB = [8, 24, 64, 256, 1024]
VOTE_VARIANTS = {
    "cubic": CUBIC,
    "bbr": BBR,
    "linear timeouts": BBR | {TCP_THIN_LINEAR_TIMEOUTS: 1},
    "rto 50": BBR | {TCP_RTO_MIN_US: 50_000},
    "rto 20": BBR | {TCP_RTO_MIN_US: 20_000},
    "rto 20, cubic": CUBIC | {TCP_RTO_MIN_US: 20_000},
    "trailer": BBR,
    "trailer, rto 20": BBR | {TCP_RTO_MIN_US: 20_000},
    "two connections": BBR,
}
VOTE_PHASES = [0, 0.07, 0.15, 0.23]
LINK_COUNT, DURATION_SECONDS, WARMUP_SECONDS = 30, 35, 5
VOTE = struct.Struct("<Id188x")
mode, port, host = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
listener = None if host else socket.create_server(("", port), backlog=1024)


def open_connections(options: list[Options]) -> list[socket.socket]:
    connections: dict[int, socket.socket] = {}

    def dial_connection(index: int) -> None:
        connections[index] = socket.socket()
        # A socket that starts with BBR keeps pacing under any later algorithm.
        algorithm = options[index][socket.TCP_CONGESTION]
        connections[index].setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm)
        connections[index].connect((host[0], port))
        connections[index].sendall(index.to_bytes(2))

    if listener:
        for _ in options:
            connection = listener.accept()[0]
            connections[int.from_bytes(connection.recv(2, socket.MSG_WAITALL))] = connection
    else:
        run_threads(
            [threading.Thread(target=dial_connection, args=[i]) for i in range(len(options))]
        )
    for index, connection in connections.items():
        for name, value in (options[index] | {socket.TCP_NODELAY: 1}).items():
            connection.setsockopt(socket.IPPROTO_TCP, name, value)
    return [connections[index] for index in range(len(options))]


def run_threads(threads: list[threading.Thread]) -> None:
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def format_quantiles(seconds: list[float], quantiles: list[float]) -> str:
    ordered = sorted(seconds)
    return " ".join(
        f"p{100 * q:g}={1000 * ordered[int(q * (len(ordered) - 1))]:.0f}" for q in quantiles
    )


def measure_bursts() -> None:
    cases = [(name, kib) for name in BURST_VARIANTS for kib in BURST_KIB]
    connections = open_connections([BURST_VARIANTS[name] for name, _ in cases])
    start, lines = time.time() + 1, {}

    def send_bursts(index: int) -> None:
        (name, kib), connection, durations = cases[index], connections[index], []
        for second in range(DURATION_SECONDS):
            while (remaining := start + second + index / len(cases) - time.time()) > 0:
                if "keep-alive" in name:
                    connection.sendall(b"\0")
                time.sleep(min(remaining, 0.1))
            sent_at = time.time()
            connection.sendall(bytes(1024 * kib) + b"\1")
            connection.recv(1)
            durations.append(time.time() - sent_at)
        quantiles = format_quantiles(durations[WARMUP_SECONDS:], [0.5, 0.9, 1])
        lines[index] = f"{name}, {kib} KiB: first={1000 * durations[0]:.0f} {quantiles}"
        connection.close()

    def answer_bursts(index: int) -> None:
        while data := connections[index].recv(1 << 20):
            connections[index].sendall(b"\1" * data.count(1))

    target = answer_bursts if listener else send_bursts
    run_threads([threading.Thread(target=target, args=[index]) for index in range(len(cases))])
    print(*(lines[index] for index in sorted(lines)), sep="\n")


def measure_votes() -> None:
    links = [(name, link) for name in VOTE_VARIANTS for link in range(LINK_COUNT)]
    links += [link for link in links if link[0] == "two connections"]
    connections = open_connections([VOTE_VARIANTS[name] for name, _ in links])
    selector, start = selectors.DefaultSelector(), (time.time() + 5) // 4 * 4
    by_variant: dict[str, list[socket.socket]] = {name: [] for name in VOTE_VARIANTS}
    for link, connection in zip(links, connections, strict=True):
        selector.register(connection, selectors.EVENT_READ, (link, connection))
        by_variant[link[0]].append(connection)
    sends = sorted(
        (start + second + phase + index / len(VOTE_VARIANTS), name)
        for second in range(DURATION_SECONDS)
        for phase in VOTE_PHASES
        for index, name in enumerate(VOTE_VARIANTS)
    )
    delays: dict[str, dict[tuple[int, int], float]] = {name: {} for name in VOTE_VARIANTS}
    for number, (due_at, name) in enumerate([*sends, (sends[-1][0] + 2, "")], 1):
        while (remaining := due_at - time.time()) > 0:
            for key, _ in selector.select(remaining):
                (variant, link_index), connection = key.data
                if not (data := connection.recv(VOTE.size, socket.MSG_WAITALL)):
                    selector.unregister(connection)
                    continue
                vote_number, sent_at = VOTE.unpack(data)
                if sent_at > start + WARMUP_SECONDS:
                    delays[variant].setdefault((link_index, vote_number), time.time() - sent_at)
        for connection in by_variant.get(name, []):
            connection.send(VOTE.pack(number, time.time()), socket.MSG_EOR)
            if "trailer" in name:
                connection.send(VOTE.pack(0, 0))
    for name, samples in delays.items():
        # The shortest delay stands for the path and for the offset of the clocks.
        shortest = min(samples.values())
        excess = [delay - shortest for delay in samples.values()]
        infos = [it.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 144) for it in by_variant[name]]
        retransmissions, segments = (
            sum(struct.unpack_from("I", info, offset)[0] for info in infos) for offset in (100, 136)
        )
        vote_count = LINK_COUNT * DURATION_SECONDS * len(VOTE_PHASES)
        print(
            f"{name}: {format_quantiles(excess, [0.5, 0.98, 0.995, 0.999, 1])}"
            f" segments/vote={segments / vote_count:.2f} retransmissions={retransmissions}"
        )


{"bursts": measure_bursts, "votes": measure_votes}[mode]()
