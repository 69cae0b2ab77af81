"""A loopback TCP proxy that delays or silences peer and client connections, and closes none."""

import asyncio
import json
import logging
import re
import time
import tomllib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from threading import Thread
from typing import NamedTuple, Self

from .network import Network

logger = logging.getLogger(__name__)

# A longer delay of the proxy's own thread exceeds the default delay bound many times.
MAX_LAG_SECONDS = 0.5
READ_BYTES = 1 << 16
MAX_DELAYED_READS = 256
# Each dialer has its own loopback address with the target's port, so the proxy needs no ports.
CLIENT_HOST = "127.0.2.1"
PEER_HOST_PREFIX = "127.0.3."


class Direction(NamedTuple):
    # None is a client.
    sender: int | None
    receiver: int | None


class Route(NamedTuple):
    # None is a client.
    dialer: int | None
    target: int

    def list_directions(self) -> list[Direction]:
        return [Direction(self.dialer, self.target), Direction(self.target, self.dialer)]


@dataclass(eq=False)
class Connection:
    route: Route
    # The event loop holds only a weak reference to a task.
    task: asyncio.Task[None] | None
    silent_directions: set[Direction] = field(default_factory=set)


class Proxy:
    """Entering the context points the validators' configurations and `nodes.json` at the proxy.

    `network` keeps the direct addresses, so the monitor and the collector bypass it.
    """

    def __init__(self, network: Network) -> None:
        self._network = network
        self._connections: set[Connection] = set()
        self._is_blackholed: Callable[[Route], bool] = lambda _: False
        self._get_delay_seconds: Callable[[Route], float] = lambda _: 0
        self._servers: list[asyncio.Server] = []
        self._runner = asyncio.Runner()
        self._thread = Thread(target=self._runner.get_loop().run_forever)

    def __enter__(self) -> Self:
        nodes_path = self._network.directory / "nodes.json"
        nodes = nodes_path.read_text()
        for index in self._network.list_validators():
            path = self._network.get_validator_directory(index) / "config.toml"
            text = path.read_text()
            config = tomllib.loads(text)
            addresses = [
                self._add_route(Route(index, target), f"{PEER_HOST_PREFIX}{index + 1}", address)
                for target, address in enumerate(config["peer"]["addresses"])
            ]
            path.write_text(re.sub(r"(?<=addresses = )\[[^]]*]", json.dumps(addresses), text))
            api = config["api"]["listen"]
            nodes = nodes.replace(api, self._add_route(Route(None, index), CLIENT_HOST, api))
        nodes_path.write_text(nodes)
        self._lag_task = self._runner.get_loop().create_task(self._report_lag())
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        loop = self._runner.get_loop()
        loop.call_soon_threadsafe(loop.stop)
        self._thread.join()
        for server in self._servers:
            server.close()
        self._runner.close()

    def forget_connections(self, is_selected: Callable[[Route], bool]) -> int:
        """Discards all further data of the selected open connections. Returns their number."""
        selected = [item for item in self._connections.copy() if is_selected(item.route)]
        for connection in selected:
            connection.silent_directions.update(connection.route.list_directions())
        return len(selected)

    def silence_directions(self, directions: set[Direction]) -> None:
        """Discards the data of `directions`. A new connection fails in both, like its handshake."""
        self.set_blackhole(lambda route: not directions.isdisjoint(route.list_directions()))
        for connection in self._connections.copy():
            connection.silent_directions.update(directions)

    def set_delays(self, get_delay_seconds: Callable[[Route], float]) -> None:
        """Delays the data of open and new connections, in each direction."""
        self._get_delay_seconds = get_delay_seconds

    def set_blackhole(self, is_selected: Callable[[Route], bool]) -> None:
        """Makes each new selected connection silent from its start."""
        self._is_blackholed = is_selected

    async def _report_lag(self) -> None:
        while True:
            due_time = time.monotonic() + MAX_LAG_SECONDS
            await asyncio.sleep(MAX_LAG_SECONDS)
            if (lag := time.monotonic() - due_time) > MAX_LAG_SECONDS:
                logger.warning(
                    "the proxy is %.1f s late, with %d connections", lag, len(self._connections)
                )

    def _add_route(self, route: Route, listen_host: str, target_address: str) -> str:
        host, port = target_address.split(":")
        handler = partial(self._serve_connection, route, host, int(port))
        self._servers.append(self._runner.run(asyncio.start_server(handler, listen_host, port)))
        return f"{listen_host}:{port}"

    async def _serve_connection(
        self,
        route: Route,
        host: str,
        port: int,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        connection = Connection(route, asyncio.current_task())
        # A concurrent fault either finds the connection in the set, or has set the blackhole.
        self._connections.add(connection)
        if self._is_blackholed(route):
            connection.silent_directions.update(route.list_directions())
        outbound, inbound = route.list_directions()
        with suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(
                self._copy_stream(connection, outbound, reader, target_writer),
                self._copy_stream(connection, inbound, target_reader, writer),
            )
            target_writer.close()
        writer.close()
        self._connections.remove(connection)

    async def _copy_stream(
        self,
        connection: Connection,
        direction: Direction,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        """A silent direction is still read, so TCP reports no error. Its end is not passed on."""
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(MAX_DELAYED_READS)

        async def read_data() -> None:
            with suppress(OSError):
                while data := await reader.read(READ_BYTES):
                    due_time = time.monotonic() + self._get_delay_seconds(connection.route)
                    await queue.put((due_time, data))
            await queue.put((0, b""))

        read_task = asyncio.create_task(read_data())
        with suppress(OSError):
            while (item := await queue.get())[1]:
                due_time, data = item
                await asyncio.sleep(due_time - time.monotonic())
                if direction not in connection.silent_directions:
                    writer.write(data)
                    await writer.drain()
        read_task.cancel()
        if direction not in connection.silent_directions:
            writer.close()
