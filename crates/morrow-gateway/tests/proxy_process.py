"""nginx or HAProxy with its configuration from deploy/, moved to loopback."""

import getpass
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from gateway_pair import GatewayPair

from devnet import find_base_port, wait_until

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
            "user haproxy": "",
        }.items():
            text = text.replace(old, new)
        assert "192.0.2." not in text, f"{name} has an address that is not moved to loopback"
        (self.directory / name).write_text(text)

    def is_listening(self) -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.base_port + 2)) == 0


@contextmanager
def start_proxy(program: str, gateways: GatewayPair) -> Iterator[Proxy]:
    proxy = Proxy(gateways)
    proxy.create_certificate("proxy", "IP:127.0.0.1")
    for name in ("gateway", "client", "monitor"):
        proxy.create_certificate(name, f"DNS:{name}.example.com")
    for index in range(2):
        flags = ["--server-certificate=gateway.pem", "--server-private-key=gateway.pem.key"]
        gateways.start_gateway(index, *flags)
    if program == "nginx":
        proxy.write_config("nginx.conf")
        (proxy.directory / "main.conf").write_text(NGINX_MAIN_CONFIG.format(user=getpass.getuser()))
        command = ["nginx", "-p", str(proxy.directory), "-c", "main.conf", "-e", "stderr"]
    else:
        proxy.write_config("haproxy.cfg")
        command = ["haproxy", "-db", "-f", "haproxy.cfg"]
    with subprocess.Popen(command, cwd=proxy.directory) as process:
        try:
            wait_until("it listens", lambda: proxy.is_listening() or process.poll() is not None)
            assert process.poll() is None, f"{program} has refused its configuration"
            yield proxy
        finally:
            process.terminate()
