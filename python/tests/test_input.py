"""Files and arguments as people really write them."""

import json
from dataclasses import replace
from pathlib import Path
from typing import Any
from uuid import uuid4

import pytest

from fake_log import FakeLog, create_receipt
from morrow_client import (
    Client,
    FormatError,
    MorrowError,
    Network,
    Node,
    Receipt,
    SigningKey,
    generate_transfer_id,
)

LOG = FakeLog()


def test_byte_order_mark_crlf_and_upper_case_change_nothing(tmp_path: Path) -> None:
    genesis = {**LOG.genesis, "transcript": LOG.genesis["transcript"].upper()}
    path = tmp_path / "genesis.json"
    path.write_text(json.dumps(genesis, indent=2), encoding="utf-8-sig", newline="\r\n")
    assert Network.load(path) == LOG.network
    path.write_text(json.dumps(genesis), encoding="utf-16")
    with pytest.raises(FormatError, match="not UTF-8"):
        Network.load(path)


@pytest.mark.parametrize("text", ["", "[]", "{}", "[" * 100_000, "1" * 10_000], ids=len)
def test_text_that_is_no_receipt_is_a_format_error(text: str) -> None:
    with pytest.raises(FormatError):
        Receipt.parse(LOG.network, text)


def test_receipt_with_a_repeated_field_is_refused() -> None:
    text = create_receipt(LOG.append_block([LOG.create_transfer(1)]), 0).to_json(LOG.network)
    Receipt.parse(LOG.network, text)
    with pytest.raises(FormatError, match="repeats a field"):
        Receipt.parse(LOG.network, text.replace('"amount"', '"amount": 1, "amount"'))


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("amount", -1),
        ("amount", 2**64),
        ("amount", 12.5),
        ("amount", True),
        ("currency", "EURO"),
        ("receiver", "00" * 32),
        ("receiver", bytes(31)),
        ("memo", bytes(4097)),
        ("memo", "text"),
        ("id", uuid4()),
    ],
    ids=lambda value: value if isinstance(value, str) else type(value).__name__,
)
def test_invalid_field_is_named(name: str, value: Any) -> None:
    with pytest.raises(FormatError, match=f"^{name} "):
        replace(LOG.create_transfer(1).fields, **{name: value})


def test_generated_id_carries_its_time() -> None:
    fields = replace(LOG.create_transfer(1).fields, id=generate_transfer_id(1234))
    assert fields.created_ms == 1234


@pytest.mark.parametrize(
    ("nodes", "message"),
    [
        ([], "empty"),
        ([Node(0, "http://localhost:1"), Node(0, "http://localhost:2")], "more than once"),
        ([Node(0, "http://localhost:1"), Node(1, "HTTP://LOCALHOST:1/")], "more than once"),
        ([Node(1280, "http://localhost:1")], r"\[1280\] are not from 0 to 1279"),
        ([Node(0, "localhost:1")], "HOST:PORT"),
        ([Node(0, "http://localhost:port")], "invalid URL"),
        ([Node(0, "https://localhost:1")], "TLS credentials"),
        ([Node(0, "http://validator.example:1")], "needs https"),
        ([Node(1, "http://localhost:1")], "trusted is 0"),
    ],
)
def test_invalid_node_list_is_refused(nodes: list[Node], message: str) -> None:
    with pytest.raises(FormatError, match=message):
        Client(LOG.network, nodes, trusted=0)


def test_key_file_must_be_private_and_is_never_quoted(tmp_path: Path) -> None:
    path = tmp_path / "account.key"
    path.write_text(json.dumps({"format_version": 1, "public_key": "", "secret_key": "c0ffee!"}))
    path.chmod(0o644)
    with pytest.raises(MorrowError, match="chmod 600"):
        SigningKey.load(path)
    path.chmod(0o600)
    with pytest.raises(FormatError, match="secret_key") as error:
        SigningKey.load(path)
    assert "c0ffee" not in str(error.value)


@pytest.mark.parametrize(
    ("field", "old", "new"), [("id", "0", "+"), ("id", "0", "\uff10"), ("currency", "E", "e")]
)
def test_receipt_with_a_forbidden_spelling_is_refused(field: str, old: str, new: str) -> None:
    log = FakeLog()
    receipt = create_receipt(log.append_block([log.create_transfer(0)]), 0)
    document = json.loads(receipt.to_json(log.network))
    document["transfer"][field] = document["transfer"][field].replace(old, new, 1)
    with pytest.raises(FormatError, match=field):
        Receipt.parse(log.network, json.dumps(document))
