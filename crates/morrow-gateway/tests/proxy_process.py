"""nginx or HAProxy with its configuration from deploy/, moved to loopback."""

import getpass
import json
import shutil
import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from gateway_pair import GatewayPair

from devnet import TIMEOUT_S, find_base_port, wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[3] / "deploy"
NGINX_MAIN_CONFIG = """
user {user}; daemon off; pid nginx.pid; error_log stderr warn;
events {{ worker_connections 4096; }}
http {{
    access_log off;
    client_body_temp_path temporary; proxy_temp_path temporary; fastcgi_temp_path temporary;
    uwsgi_temp_path temporary; scgi_temp_path temporary;
    include nginx.conf;
}}
"""


class Proxy:
    def __init__(self, gateways: GatewayPair) -> None:
        self.gateways = gateways
        self.directory = gateways.directory
        self.base_port = find_base_port()
        self.process_id = 0
        self.gateway_url, self.validator_url, self.monitoring_url = (
            f"https://127.0.0.1:{self.base_port + offset}" for offset in range(3)
        )

    def get_credential_paths(self, name: str) -> tuple[str, str]:
        """Returns the paths of the certificate and the private key."""
        return f"{self.directory}/{name}.pem", f"{self.directory}/{name}.pem.key"

    def create_certificate(self, name: str, alternative_name: str) -> None:
        command = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -days 365 "
            f"-keyout {name}.pem.key -out {name}.pem -subj /CN={name} "
            f"-addext subjectAltName={alternative_name} -addext basicConstraints=critical,CA:FALSE"
        )
        subprocess.run(command.split(), cwd=self.directory, check=True, capture_output=True)

    def write_config(self, name: str) -> None:
        """Copies `name` from deploy/, and replaces only its addresses, paths and user."""
        text = (DEPLOY_DIRECTORY / name).read_text()
        for old, new in {
            "127.0.0.1:7001": f"127.0.0.1:{self.gateways.devnet.base_port + 1}",
            "127.0.0.1:7002": f"127.0.0.1:{self.gateways.devnet.base_port + 2}",
            "192.0.2.10:8443": self.gateway_url.removeprefix("https://"),
            "192.0.2.10:7443": self.validator_url.removeprefix("https://"),
            "192.0.2.10:9443": self.monitoring_url.removeprefix("https://"),
            "192.0.2.11:8400": self.gateways.addresses[0],
            "192.0.2.12:8400": self.gateways.addresses[1],
            "/etc/morrow-proxy": str(self.directory),
            "unix@/run/": "unix@",
            "user haproxy": "",
        }.items():
            text = text.replace(old, new)
        assert "192.0.2." not in text, f"{name} has an address that is not moved to loopback"
        (self.directory / name).write_text(text)

    def restart_validator_with_tls(self) -> None:
        """Follows steps 2 and 3 of the configuration files for validator 0."""
        devnet = self.gateways.devnet
        certificate, private_key = self.get_credential_paths("validator")
        client_certificate, client_key = self.get_credential_paths("proxy")
        with (self.directory / "gateway.pem").open("a") as trusted:
            trusted.write(Path(certificate).read_text())
        config_path = devnet.directory / "validator-0/config.toml"
        config_path.write_text(
            f"{config_path.read_text().split('[api.tls]')[0]}[api.tls]\n"
            f'certificate = "{certificate}"\nprivate_key = "{private_key}"\n'
            f'clients = ["{client_certificate}"]\n'
            f'client_members = {{ "{client_certificate}" = 0 }}\n'
        )
        nodes = json.loads((devnet.directory / "nodes.json").read_text())
        nodes["nodes"][0]["url"] = f"https://127.0.0.1:{devnet.base_port + 1}"
        nodes["nodes"][0]["tls"] = {
            "ca_certificate": certificate,
            "certificate": client_certificate,
            "private_key": client_key,
        }
        (devnet.directory / "nodes.json").write_text(json.dumps(nodes))
        devnet.kill_validator(0)
        devnet.start_validator(0)
        wait_until("validator 0 is ready", lambda: devnet.is_ready(0))

    def start_gateway(self, index: int, *flags: str) -> None:
        tls_flags = ["--server-certificate=server.pem", "--server-private-key=server.pem.key"]
        self.gateways.start_gateway(index, *tls_flags, *flags)

    def is_listening(self) -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.base_port + 2)) == 0


@contextmanager
def start_proxy(program: str, gateways: GatewayPair) -> Iterator[Proxy]:
    proxy = Proxy(gateways)
    proxy.create_certificate("proxy", "IP:127.0.0.1")
    proxy.create_certificate("validator", "DNS:validator.example.com,IP:127.0.0.1")
    proxy.create_certificate("server", "DNS:gateway.example.com")
    for name in ("client", "monitor"):
        proxy.create_certificate(name, f"DNS:{name}.example.com")
    shutil.copy(proxy.directory / "server.pem", proxy.directory / "gateway.pem")
    proxy.restart_validator_with_tls()
    for index in range(2):
        proxy.start_gateway(index)
    if program == "nginx":
        proxy.write_config("nginx.conf")
        (proxy.directory / "main.conf").write_text(NGINX_MAIN_CONFIG.format(user=getpass.getuser()))
        command = ["nginx", "-p", str(proxy.directory), "-c", "main.conf", "-e", "stderr"]
    else:
        proxy.write_config("haproxy.cfg")
        command = ["haproxy", "-db", "-f", "haproxy.cfg"]
    with subprocess.Popen(command, cwd=proxy.directory) as process:
        proxy.process_id = process.pid
        try:
            wait_until("it listens", lambda: proxy.is_listening() or process.poll() is not None)
            assert process.poll() is None, f"{program} has refused its configuration"
            yield proxy
        finally:
            process.terminate()


@contextmanager
def replace_first_gateway(
    proxy: Proxy, ready_status: int, drop_event: threading.Event | None = None
) -> Iterator[list[str]]:
    """Answers each GET but `/readyz` with 503. Drops each POST, once any `drop_event` is set, and
    yields the paths of those."""
    request_paths: list[str] = []

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(ready_status if self.path == "/readyz" else 503)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def do_HEAD(self) -> None:
            self.do_GET()

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            request_paths.append(self.path)
            if drop_event:
                drop_event.wait(TIMEOUT_S)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(*proxy.get_credential_paths("server"))
    proxy.gateways.kill_gateway(0)
    port = int(proxy.gateways.addresses[0].rpartition(":")[2])
    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            yield request_paths
        finally:
            server.shutdown()
