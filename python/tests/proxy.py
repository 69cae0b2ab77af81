"""A TCP proxy on loopback that can forget its connections without closing them."""

import os
import socket
import threading
from contextlib import suppress
from urllib.parse import urlsplit

from morrow_client import Node


class Proxy:
    def __init__(self, target: Node) -> None:
        self._target_port = urlsplit(target.url).port or 0
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self._listener]
        self._forgotten_count = 0
        self.connection_count = 0
        self.node = Node(target.index, f"http://127.0.0.1:{self._listener.getsockname()[1]}")
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def forget_connections(self) -> None:
        """The present connections stay open and carry nothing more. New ones work."""
        self._forgotten_count = self.connection_count

    def set_owner(self, user_id: int) -> None:
        os.fchown(self._listener.fileno(), user_id, -1)

    def close(self) -> None:
        for connection in self._sockets:
            with connection, suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                server = socket.create_connection(("127.0.0.1", self._target_port))
                self._sockets += [client, server]
                self.connection_count += 1
                for pair in (client, server), (server, client):
                    arguments = (self.connection_count, *pair)
                    threading.Thread(target=self._relay_bytes, args=arguments, daemon=True).start()

    def _relay_bytes(self, number: int, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while (data := source.recv(65536)) and number > self._forgotten_count:
                sink.sendall(data)
