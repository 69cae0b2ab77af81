"""Runs gateways, both clients and monitoring behind each proxy configuration in deploy/."""

import json
import re
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

import pytest
import requests
from gateway_pair import GatewayPair
from proxy_process import Proxy, replace_first_gateway, start_proxy

from devnet import BINARY, TIMEOUT_S, run_morrow, wait_until
from morrow_client import Acknowledged, Client, SigningKey

RECEIVER = "ab" * 32


@pytest.fixture(params=["nginx", "haproxy"])
def proxy(request: pytest.FixtureRequest, gateways: GatewayPair) -> Iterator[Proxy]:
    with start_proxy(request.param, gateways) as started:
        wait_until("a gateway is ready", lambda: send_request(started, "/readyz").ok)
        yield started


def send_request(proxy: Proxy, path: str, body: Any = None) -> requests.Response:
    return requests.request(
        "GET" if body is None else "POST",
        proxy.gateway_url + path,
        json=body,
        headers={"Authorization": f"Bearer {proxy.gateways.token}"},
        verify=proxy.get_credential_paths("proxy")[0],
        stream=path.startswith("/v1/blocks"),
        timeout=TIMEOUT_S,
    )


def create_payment(amount: int) -> dict[str, Any]:
    """A proxy would rewrite this reference in a URL."""
    fields = {"receiver": RECEIVER, "amount": amount, "currency": "EUR"}
    return {"reference": f"/INV//%2F../{amount}#1", **fields}


def assert_paid_once(proxy: Proxy, receipts: Iterable[Any], count: int) -> None:
    logged = sorted((it["amount"], it["sequence"]) for it in proxy.gateways.read_transfers())
    assert [amount for amount, _ in logged] == list(range(1, count + 1))
    assert sorted((it["transfer"]["amount"], it["sequence"]) for it in receipts) == logged


def write_client_directory(proxy: Proxy, credential_name: str = "client") -> str:
    """Returns a directory whose node list has only the proxy, so no client can bypass it."""
    tls = {
        "ca_certificate": "proxy.pem",
        "certificate": f"{credential_name}.pem",
        "private_key": f"{credential_name}.pem.key",
    }
    nodes = {"format_version": 1, "nodes": [{"index": 0, "url": proxy.validator_url, "tls": tls}]}
    (proxy.directory / "nodes.json").write_text(json.dumps(nodes))
    genesis = (proxy.gateways.devnet.directory / "genesis.json").read_text()
    (proxy.directory / "genesis.json").write_text(genesis)
    return str(proxy.directory)


def test_largest_batch_is_paid_and_its_references_are_unchanged(proxy: Proxy) -> None:
    payments = [create_payment(amount) for amount in range(1, 10_001)]
    results = send_request(proxy, "/v1/batches", {"payments": payments}).json()["results"]
    expected = results[0]["receipt"]
    assert send_request(proxy, "/v1/payments", payments[0]).json() == expected
    lookup = {"reference": payments[0]["reference"]}
    assert send_request(proxy, "/v1/lookups", lookup).json() == expected
    assert_paid_once(proxy, (result["receipt"] for result in results), 10_000)


def test_killed_gateway_fails_no_single_payment(proxy: Proxy) -> None:
    def pay_amount(amount: int) -> Any:
        if amount == 150:
            proxy.gateways.kill_gateway(0)
        response = send_request(proxy, "/v1/payments", create_payment(amount))
        assert response.status_code == 200, response.text
        return response.json()

    with ThreadPoolExecutor(32) as executor:
        receipts = list(executor.map(pay_amount, range(1, 301)))
    assert_paid_once(proxy, receipts, 300)


@pytest.mark.parametrize("path", ["/v1/payments", "/v1/batches"])
def test_only_the_answer_to_a_repeated_request_is_no_refusal(proxy: Proxy, path: str) -> None:
    assert send_request(proxy, path, {}).status_code == 400
    with replace_first_gateway(proxy, ready_status=200) as request_paths:
        # HAProxy alternates between the gateways, once it has found the first one ready.
        while not request_paths:
            status = send_request(proxy, path, {}).status_code
        assert status in (502, 503)


def test_failure_of_a_gateway_is_answered_on_a_reused_connection(proxy: Proxy) -> None:
    """A library may silently repeat a request whose connection closes without an answer."""
    with (
        replace_first_gateway(proxy, ready_status=200) as request_paths,
        requests.Session() as session,
    ):
        certificate = proxy.get_credential_paths("proxy")[0]
        while not request_paths:
            session.get(proxy.gateway_url + "/readyz", verify=certificate)
            for _ in range(2):
                response = session.post(proxy.gateway_url + "/v1/batches", verify=certificate)
                assert response.status_code in (401, 502, 503)


def test_request_that_the_hub_has_abandoned_is_not_repeated(proxy: Proxy) -> None:
    context = ssl.create_default_context(cafile=proxy.get_credential_paths("proxy")[0])
    headers = {"Authorization": f"Bearer {proxy.gateways.token}"}
    drop_event, amount = threading.Event(), 0

    def is_held_or_paid() -> bool:
        return bool(request_paths) or len(proxy.gateways.read_transfers()) == amount

    with replace_first_gateway(proxy, 200, drop_event) as request_paths:
        # HAProxy alternates between the gateways, once it has found the first one ready.
        while not request_paths:
            amount += 1
            with closing(HTTPSConnection("127.0.0.1", proxy.base_port, context=context)) as hub:
                hub.request("POST", "/v1/payments", json.dumps(create_payment(amount)), headers)
                wait_until("the request is held or paid", is_held_or_paid)
        time.sleep(1)
        drop_event.set()
        time.sleep(3)
    assert amount not in [it["amount"] for it in proxy.gateways.read_transfers()]


def test_half_closed_request_gets_no_refusal(proxy: Proxy) -> None:
    context = ssl.create_default_context(cafile=proxy.get_credential_paths("proxy")[0])
    headers = {"Authorization": f"Bearer {proxy.gateways.token}"}
    with closing(HTTPSConnection("127.0.0.1", proxy.base_port, context=context)) as hub:
        hub.request("POST", "/v1/payments", json.dumps(create_payment(1)), headers)
        # The method of the subclass would also end the decryption of the response.
        socket.socket.shutdown(hub.sock, socket.SHUT_WR)
        with suppress(OSError):
            assert hub.getresponse().status in (200, 502, 503)


def test_no_other_local_user_can_bind_an_inner_socket(proxy: Proxy) -> None:
    """Anybody can bind an abstract socket once a stopping proxy has released it."""
    links = set()
    for descriptor in Path(f"/proc/{proxy.process_id}/fd").iterdir():
        with suppress(FileNotFoundError):
            links.add(str(descriptor.readlink()))
    for _, _, _, _, _, _, inode, *name in map(
        str.split, Path("/proc/net/unix").read_text(errors="replace").splitlines()
    ):
        assert f"socket:[{inode}]" not in links or not "".join(name).startswith("@")
    for path in proxy.directory.glob("*.sock"):
        assert path.stat().st_mode & 0o077 == 0


def test_second_haproxy_gets_no_request_of_the_first(gateways: GatewayPair) -> None:
    """HAProxy replaces an existing socket file without an error."""
    with start_proxy("haproxy", gateways) as first:
        second = Proxy(gateways)
        second.write_config("haproxy.cfg")
        path = second.directory / "haproxy.cfg"
        # Without a gateway, it answers every request with 503.
        path.write_text(re.sub(r"server (first|second) .*", "", path.read_text()))
        with subprocess.Popen(["haproxy", "-db", "-f", path], cwd=second.directory) as process:
            try:
                wait_until("the second proxy listens", second.is_listening)
                assert send_request(second, "/healthz").status_code == 503
                wait_until("the first proxy works", lambda: send_request(first, "/healthz").ok)
            finally:
                process.terminate()


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True)
def test_known_issue_failed_reload_by_a_new_haproxy_keeps_the_inner_socket(
    gateways: GatewayPair,
) -> None:
    with start_proxy("haproxy", gateways) as proxy, socket.create_server(("127.0.0.1", 0)) as other:
        wait_until("a gateway is ready", lambda: send_request(proxy, "/readyz").ok)
        with (proxy.directory / "haproxy.cfg").open("a") as config:
            config.write(f"listen occupied\n    bind 127.0.0.1:{other.getsockname()[1]}\n")
        command = ["haproxy", "-db", "-f", "haproxy.cfg", "-sf", str(proxy.process_id)]
        result = subprocess.run(
            command, cwd=proxy.directory, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        assert "cannot bind socket" in result.stderr
        wait_until("the first process has resumed", proxy.is_listening)
        if send_request(proxy, "/healthz").status_code == 503:
            pytest.fail("known issue: the hub gets 503 after a failed reload")


def test_gateway_that_is_not_ready_gets_no_payment(proxy: Proxy) -> None:
    with replace_first_gateway(proxy, ready_status=503) as request_paths:

        def avoids_first_gateway() -> bool:
            request_paths.clear()
            statuses = [send_request(proxy, "/v1/batches", {}).status_code for _ in range(4)]
            return statuses == [400] * 4 and not request_paths

        wait_until("only the second gateway gets requests", avoids_first_gateway)


def test_failed_connection_disables_no_gateway_behind_nginx(gateways: GatewayPair) -> None:
    with start_proxy("nginx", gateways) as proxy:
        for index in range(2):
            gateways.kill_gateway(index)
        assert send_request(proxy, "/healthz").status_code == 502
        proxy.start_gateway(1)
        assert send_request(proxy, "/healthz").ok


def test_unavailable_answers_disable_no_gateway(proxy: Proxy) -> None:
    proxy.gateways.kill_gateway(1)
    with replace_first_gateway(proxy, ready_status=200):
        wait_until("the gateway is used", lambda: send_request(proxy, "/readyz").ok)
        for _ in range(3):
            assert send_request(proxy, "/v1/receipts?sequence=1").status_code == 503
            assert send_request(proxy, "/readyz").ok


def test_block_stream_is_not_buffered_and_a_cut_is_an_error(proxy: Proxy) -> None:
    devnet = proxy.gateways.devnet
    height = send_request(proxy, "/v1/payments", create_payment(1)).json()["header"]["height"]
    # Without a quorum, no later block can push this one out of a buffer.
    for index in (2, 3):
        devnet.kill_validator(index)
    try:
        with send_request(proxy, f"/v1/blocks?from_height={height}") as response:
            lines = response.iter_lines(chunk_size=1)
            assert json.loads(next(lines))["height"] == height
            for index in range(2):
                proxy.gateways.kill_gateway(index)
            with pytest.raises(requests.exceptions.ChunkedEncodingError):
                list(lines)
    finally:
        for index in (2, 3):
            devnet.start_validator(index)
        wait_until("all are ready", lambda: all(map(devnet.is_ready, range(4))))


def test_submit_stream_outlasts_the_default_body_limit(
    proxy: Proxy, capfd: pytest.CaptureFixture[str]
) -> None:
    rows = "".join(f"r{it},{RECEIVER},{it},EUR,{'m' * 1000}\n" for it in range(1, 20_001))
    (proxy.directory / "rows.csv").write_text("reference,receiver,amount,currency,memo\n" + rows)
    flags = [f"--directory={write_client_directory(proxy)}", f"--key={proxy.gateways.key_path}"]
    flags += [f"--file={proxy.directory}/rows.csv", "--created=2000-01-01T00:00:00Z", "--json"]
    results = map(json.loads, run_morrow("submit", *flags).splitlines())
    receipts = ({"transfer": {"amount": int(it["reference"][1:])}, **it} for it in results)
    # The client would recover from a cut stream, so only the proxy's log shows one.
    assert "too large" not in capfd.readouterr().err
    assert_paid_once(proxy, receipts, 20_000)


def test_python_client_submits_follows_and_closes(proxy: Proxy) -> None:
    key = SigningKey.load(proxy.gateways.key_path)
    with Client.from_directory(write_client_directory(proxy)) as client:
        transfers = [
            key.sign_transfer(client.network, receiver=bytes(32), amount=amount, currency="EUR")
            for amount in range(1, 4001)
        ]
        outcomes = client.submit_all(transfers)
        receipts = [it.receipt for it in outcomes if isinstance(it, Acknowledged)]
        block = next(iter(client.follow(receipts[-1].height)))
        assert block.header.height == receipts[-1].height
    assert_paid_once(proxy, (json.loads(it.to_json(client.network)) for it in receipts), 4000)


def test_monitoring_works_and_each_certificate_admits_only_to_its_own_port(proxy: Proxy) -> None:
    def fetch_page(path: str, credential_name: str | None) -> str | None:
        try:
            response = requests.get(
                proxy.monitoring_url + path,
                verify=proxy.get_credential_paths("proxy")[0],
                cert=proxy.get_credential_paths(credential_name) if credential_name else None,
                timeout=TIMEOUT_S,
            )
        except requests.ConnectionError:
            return None
        return response.text if response.ok else None

    assert re.search(r"\nmorrow_durable_height \d", fetch_page("/metrics", "monitor") or "")
    for path in ("/", "/status.json", "/readyz"):
        assert fetch_page(path, "monitor") is not None
        assert fetch_page(path, "client") is None
        assert fetch_page(path, None) is None
    assert "morrow_gateway_ready" in send_request(proxy, "/metrics").text
    for credential_name, expected in (("client", 0), ("monitor", 1)):
        command = [BINARY, "status", "--directory", write_client_directory(proxy, credential_name)]
        assert subprocess.run(command, capture_output=True).returncode == expected
