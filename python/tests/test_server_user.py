"""Without TLS, transfers go only to a server of a trusted local user."""

import os
import socket
from contextlib import closing
from dataclasses import replace

import pytest

from mock_network import MockNetwork
from morrow_client import Client, Node, Unknown, _server_user
from proxy import Proxy

OTHER_USER_ID = 65_534


@pytest.mark.skipif(os.geteuid() != 0, reason="a socket of another user needs root")
@pytest.mark.parametrize(
    ("is_development", "user_ids", "is_refused"),
    [(False, "", True), (False, f"1, {OTHER_USER_ID}", False), (True, "", False)],
)
def test_listener_of_another_user_gets_no_transfer(
    mock: MockNetwork,
    monkeypatch: pytest.MonkeyPatch,
    user_ids: str,
    *,
    is_development: bool,
    is_refused: bool,
) -> None:
    monkeypatch.setenv("MORROW_SERVER_USER_IDS", user_ids)
    proxy = Proxy(mock.validators[0].node)
    proxy.set_owner(OTHER_USER_ID)
    network = replace(mock.log.network, is_development=is_development)
    with closing(proxy), Client(network, [proxy.node]) as client:
        outcome = client.submit(mock.log.create_transfer(0), timeout_s=2)
    assert isinstance(outcome, Unknown)
    assert (mock.validators[0].call_count == 0) == is_refused
    assert (f"local user {OTHER_USER_ID}" in str(outcome)) == is_refused


@pytest.mark.skipif(os.geteuid() != 0, reason="a socket of another user needs root")
def test_connection_that_another_user_has_accepted_blocks_the_port(mock: MockNetwork) -> None:
    network = replace(mock.log.network, is_development=False)
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()),
        listener.accept()[0] as accepted,
        Client(network, [Node(0, f"http://127.0.0.1:{listener.getsockname()[1]}")]) as client,
    ):
        os.fchown(accepted.fileno(), OTHER_USER_ID, -1)
        outcome = client.submit(mock.log.create_transfer(0), timeout_s=1)
    assert f"local user {OTHER_USER_ID}" in str(outcome)


def test_port_that_connects_without_a_listed_socket_gets_transfers(
    mock: MockNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The kernel lists no socket for a port that a NAT rule redirects.
    node, iter_sockets = mock.validators[0].node, _server_user._iter_sockets
    monkeypatch.setattr(
        _server_user,
        "_iter_sockets",
        lambda host, port: () if node.url.endswith(f":{port}") else iter_sockets(host, port),
    )
    with Client(replace(mock.log.network, is_development=False), [node]) as client:
        client.submit(mock.log.create_transfer(0), timeout_s=2)
    assert mock.validators[0].call_count > 0


@pytest.mark.skipif(os.geteuid() != 0, reason="a socket of another user needs root")
def test_listener_of_another_user_gets_no_lookup(mock: MockNetwork) -> None:
    proxy, transfer = Proxy(mock.validators[0].node), mock.log.create_transfer(0)
    proxy.set_owner(OTHER_USER_ID)
    network = replace(mock.log.network, is_development=False)
    with closing(proxy), Client(network, [proxy.node]) as client:
        client.get_receipt(transfer.fields.sender, transfer.fields.id, timeout_s=5)
    assert mock.validators[0].call_count == 0
