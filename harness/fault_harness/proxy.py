"""A loopback TCP proxy that makes peer and client connections silent without closing them."""

import asyncio
import json
import re
import tomllib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from threading import Thread
from typing import NamedTuple, Self

from .network import Network

READ_BYTES = 1 << 16
# Each dialer has its own loopback address with the target's port, so the proxy needs no ports.
CLIENT_HOST = "127.0.2.1"
PEER_HOST_PREFIX = "127.0.3."


class Route(NamedTuple):
    # None is a client.
    dialer: int | None
    target: int


@dataclass(eq=False)
class Connection:
    route: Route
    # The event loop holds only a weak reference to a task.
    task: asyncio.Task[None] | None
    is_silent: bool = False


class Proxy:
    """Entering the context points the validators' configurations and `nodes.json` at the proxy.

    `network` keeps the direct addresses, so the monitor and the collector bypass it.
    """

    def __init__(self, network: Network) -> None:
        self._network = network
        self._connections: set[Connection] = set()
        self._is_blackholed: Callable[[Route], bool] = lambda _: False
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
            connection.is_silent = True
        return len(selected)

    def set_blackhole(self, is_selected: Callable[[Route], bool]) -> None:
        """Makes each new selected connection silent from its start."""
        self._is_blackholed = is_selected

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
            connection.is_silent = True
        with suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(
                copy_stream(connection, reader, target_writer),
                copy_stream(connection, target_reader, writer),
            )
            target_writer.close()
        writer.close()
        self._connections.remove(connection)


async def copy_stream(
    connection: Connection, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    """A silent connection is still read, so TCP reports no error, and its end is not passed on."""
    with suppress(OSError):
        while data := await reader.read(READ_BYTES):
            if not connection.is_silent:
                writer.write(data)
                await writer.drain()
    if not connection.is_silent:
        writer.close()
