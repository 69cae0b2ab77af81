"""The client against real validators."""

import json
import signal
import time
from dataclasses import replace
from pathlib import Path

import pytest

from devnet import TIMEOUT_S, Devnet, run_morrow, start_devnet
from morrow_client import (
    Acknowledged,
    Client,
    Conflict,
    Expired,
    FormatError,
    Found,
    Invalid,
    MorrowError,
    NotYetKnown,
    Outcome,
    Receipt,
    SigningKey,
    Transfer,
    Unknown,
    format_address,
    generate_transfer_id,
    load_nodes,
)

KEY = SigningKey.generate()


def sign_transfer(client: Client, amount: int = 1, created_ms: int | None = None) -> Transfer:
    return KEY.sign_transfer(
        client.network,
        receiver=bytes(32),
        amount=amount,
        currency="chf",
        memo=bytes(amount % 4097),
        transfer_id=generate_transfer_id(created_ms),
    )


def get_receipt(outcome: Outcome) -> Receipt:
    assert isinstance(outcome, Acknowledged)
    return outcome.receipt


def test_every_outcome_of_a_real_network(devnet: Devnet) -> None:
    with Client.from_directory(devnet.directory) as client:
        transfer = sign_transfer(client)
        sender, transfer_id = transfer.fields.sender, transfer.fields.id
        assert client.get_receipt(sender, transfer_id, timeout_s=TIMEOUT_S) == NotYetKnown()
        assert client.submit(replace(transfer, signature=bytes(64))) == Invalid()
        receipt = get_receipt(client.submit(transfer))
        assert (receipt.transfer, receipt.sequence) == (transfer, 1)
        assert client.submit(transfer) == Acknowledged(receipt)
        other = KEY.sign_transfer(
            client.network, receiver=bytes(32), amount=2, currency="CHF", transfer_id=transfer_id
        )
        assert client.submit(other) == Conflict(receipt)
        assert client.submit(sign_transfer(client, created_ms=1_000_000)) == Expired()
        with Client.from_directory(devnet.directory, preferred=3) as other_client:
            assert other_client.submit(transfer) == Acknowledged(receipt)
        assert client.get_receipt(sender, transfer_id, timeout_s=TIMEOUT_S) == Found(receipt)


def test_files_are_interchangeable_with_the_command_line(devnet: Devnet, tmp_path: Path) -> None:
    key_path, receipt_path = tmp_path / "account.key", tmp_path / "receipt.json"
    address = run_morrow("keygen", "--output", key_path).strip()
    key = SigningKey.load(key_path)
    assert format_address(key.public_key) == address
    with Client.from_directory(devnet.directory) as client:
        transfer = key.sign_transfer(client.network, receiver=bytes(32), amount=5, currency="EUR")
        receipt = get_receipt(client.submit(transfer))
    receipt_path.write_text(receipt.to_json(client.network))
    run_morrow("verify", "--genesis", devnet.directory / "genesis.json", receipt_path)
    rust_path, flags = (
        tmp_path / "rust.json",
        [f"--sender={address}", f"--id={transfer.fields.id}"],
    )
    run_morrow("receipt", "--directory", devnet.directory, *flags, "--output", rust_path)
    assert json.loads(rust_path.read_text()) == json.loads(receipt_path.read_text())
    assert Receipt.load(client.network, rust_path) == receipt


def test_paused_and_killed_validators_cost_no_transfer(devnet: Devnet) -> None:
    with Client.from_directory(devnet.directory, preferred=0) as client:
        transfers = [sign_transfer(client, amount) for amount in range(6000)]
        receipts = list(map(get_receipt, client.submit_all(transfers[:5000], timeout_s=TIMEOUT_S)))
        devnet.processes[0].send_signal(signal.SIGSTOP)
        receipts += map(get_receipt, client.submit_all(transfers[5000:5500], timeout_s=TIMEOUT_S))
        devnet.kill_validator(0)
        receipts += map(get_receipt, client.submit_all(transfers[5500:], timeout_s=TIMEOUT_S))
        assert [receipt.transfer for receipt in receipts] == transfers
        blocks = client.follow(1, max(receipt.height for receipt in receipts))
        log = [entry for block in blocks for entry in block.iter_transfers()]
    assert len(log) == len(transfers)
    assert dict(log) == {receipt.sequence: receipt.transfer for receipt in receipts}


def test_ceremony_network_over_mutual_tls(tmp_path: Path) -> None:
    hosts = tmp_path / "hosts"
    hosts.write_text("127.0.0.1\n" * 4)
    with (
        start_devnet(tmp_path / "network", "dkg", "rehearse", "--hosts", hosts) as devnet,
        Client.from_directory(devnet.directory) as client,
    ):
        receipt = get_receipt(client.submit(sign_transfer(client)))
        assert receipt.transfer in next(client.follow(receipt.height)).transfers

        node = load_nodes(devnet.directory / "nodes.json")[0]
        assert node.tls is not None
        misnamed = replace(node, tls=replace(node.tls, server_name="other.example"))
        with Client(client.network, [misnamed]) as misnamed_client:
            assert isinstance(misnamed_client.submit(receipt.transfer, timeout_s=2), Unknown)
        node.tls.private_key.chmod(0o644)
        with pytest.raises(MorrowError, match="has mode 644"):
            Client(client.network, [node])
        node.tls.private_key.chmod(0o440)
        authority = node.tls.ca_certificate
        authority.write_text("\ufeff" + authority.read_text(), newline="\r\n")
        with Client(client.network, [node]) as resaved_client:
            assert get_receipt(resaved_client.submit(receipt.transfer)) == receipt
        certificate = authority.read_text().removeprefix("\ufeff")
        other = node.tls.certificate.read_text().strip()
        for separator in ["", "\n\ufeff", "\n "]:
            authority.write_text(other + separator + certificate)
            with Client(client.network, [node]) as appended_client:
                assert get_receipt(appended_client.submit(receipt.transfer)) == receipt
        authority.write_text("")
        with pytest.raises(FormatError, match="has no PEM certificate"):
            Client(client.network, [node])


def test_generated_id_is_ordered_while_block_time_is_ahead(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(time, "time_ns", lambda: int((time.time() - 8 * 3600) * 1e9))
    devnet.kill_validator(0)
    with Client.from_directory(devnet.directory, preferred=0) as client:
        assert client.submit(sign_transfer(client)) == Expired()
        transfer_id = client.generate_id()
        transfer = KEY.sign_transfer(
            client.network, receiver=bytes(32), amount=1, currency="CHF", transfer_id=transfer_id
        )
        assert get_receipt(client.submit(transfer)).transfer == transfer


def test_default_id_is_ordered_after_one_expiry_while_block_time_is_ahead(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(time, "time_ns", lambda: int((time.time() - 8 * 3600) * 1e9))
    with Client.from_directory(devnet.directory) as client:
        for expected in ["Expired", "Acknowledged"]:
            signed = KEY.sign_transfer(client.network, receiver=bytes(32), amount=1, currency="CHF")
            assert type(client.submit(signed)).__name__ == expected
