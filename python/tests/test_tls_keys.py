"""The types of TLS keys that grpcio can use, and the errors for the others."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from devnet import Devnet, run_morrow, start_devnet
from morrow_client import (
    Acknowledged,
    Client,
    MorrowError,
    Network,
    Node,
    SigningKey,
    TlsCredentials,
    Unknown,
)
from test_observer import get_address

KEY_OPTIONS = {
    "RSA": "rsa:2048",
    "Ed25519": "ed25519",
    **{curve: f"ec -pkeyopt ec_paramgen_curve:{curve}" for curve in ("P-256", "P-384", "P-521")},
}


@pytest.fixture
def devnet(tmp_path: Path) -> Iterator[Devnet]:
    with start_devnet(tmp_path / "network", "init") as network:
        yield network


def create_certificate(directory: Path, name: str, key_type: str, flags: str = "") -> None:
    command = f"openssl req -x509 -nodes -newkey {KEY_OPTIONS[key_type]} -subj /CN={name} "
    command += f"-out {name}.pem -keyout {name}.key -addext subjectAltName=IP:127.0.0.1 "
    command += f"-addext basicConstraints=CA:{str(name == 'authority').upper()} {flags}"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)


def enable_tls(devnet: Devnet, directory: Path, root_name: str) -> Node:
    """Restarts validator 0 with TLS, and checks that the Rust client can connect."""
    with (devnet.directory / "validator-0/config.toml").open("a") as config:
        config.write(f'[api.tls]\ncertificate = "{directory}/server.pem"\n')
        config.write(f'private_key = "{directory}/server.key"\n')
        config.write(f'clients = ["{directory}/client.pem"]\n')
    devnet.kill_validator(0)
    devnet.start_validator(0)
    tls = TlsCredentials(directory / root_name, directory / "client.pem", directory / "client.key")
    node = Node(0, f"https://{get_address(devnet, 0)}", tls)
    run_morrow(
        "follow",
        f"--node={node.url}",
        f"--genesis={devnet.directory}/genesis.json",
        "--to-height=1",
        f"--tls-ca-certificate={tls.ca_certificate}",
        f"--tls-certificate={tls.certificate}",
        f"--tls-private-key={tls.private_key}",
    )
    return node


@pytest.mark.parametrize("key_type", KEY_OPTIONS)
@pytest.mark.parametrize("side", ["server", "client"])
def test_key_works_or_is_refused_by_name(
    devnet: Devnet, tmp_path: Path, side: str, key_type: str
) -> None:
    for name in "server", "client":
        create_certificate(tmp_path, name, key_type if name == side else "P-256")
    node = enable_tls(devnet, tmp_path, "server.pem")
    network, nodes = Network.load(devnet.directory / "genesis.json"), [node]
    if key_type in ("Ed25519", "P-521"):
        with pytest.raises(MorrowError, match=f"{side}.pem has a key of type {key_type}"):
            Client(network, nodes)
        # One member's choice of a key must not disable the client.
        nodes.append(Node(1, f"http://{get_address(devnet, 1)}"))
    with Client(network, nodes, preferred=0) as client:
        key = SigningKey.generate()
        transfer = key.sign_transfer(network, receiver=bytes(32), amount=1, currency="EUR")
        assert isinstance(client.submit(transfer), Acknowledged)


def test_authority_without_extensions_is_not_taken_for_a_pinned_certificate(
    devnet: Devnet, tmp_path: Path
) -> None:
    (tmp_path / "extensions").write_text("subjectAltName=IP:127.0.0.1")
    for command in (
        f"req -nodes -newkey {KEY_OPTIONS['P-521']} -subj /CN=ca -out ca.csr -keyout ca.key",
        "x509 -req -in ca.csr -signkey ca.key -out ca.pem",
        f"req -nodes -newkey {KEY_OPTIONS['P-256']} -subj /CN=server -out csr -keyout server.key",
        "x509 -req -in csr -CA ca.pem -CAkey ca.key -extfile extensions -out server.pem",
    ):
        subprocess.run(["openssl", *command.split()], cwd=tmp_path, check=True, capture_output=True)
    create_certificate(tmp_path, "client", "P-256")
    node = enable_tls(devnet, tmp_path, "ca.pem")
    network = Network.load(devnet.directory / "genesis.json")
    with Client(network, [node]) as client:
        key = SigningKey.generate()
        transfer = key.sign_transfer(network, receiver=bytes(32), amount=1, currency="EUR")
        assert isinstance(client.submit(transfer), Acknowledged)


@pytest.mark.parametrize("key_type", ["Ed25519", "P-521"])
def test_failed_handshake_names_the_key_types(
    devnet: Devnet, tmp_path: Path, key_type: str
) -> None:
    create_certificate(tmp_path, "authority", "P-521")
    create_certificate(tmp_path, "server", key_type, "-CA authority.pem -CAkey authority.key")
    create_certificate(tmp_path, "client", "P-256")
    node = enable_tls(devnet, tmp_path, "authority.pem")
    with Client(Network.load(devnet.directory / "genesis.json"), [node]) as client:
        lookup = client.get_receipt(bytes(32), client.generate_id(), timeout_s=5)
    assert isinstance(lookup, Unknown)
    assert "P-256, P-384 or RSA" in lookup.detail
