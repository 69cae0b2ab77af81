"""Addresses, amounts and key files."""

import json
import time
from contextlib import nullcontext
from pathlib import Path

import pytest

from morrow_client import (
    FormatError,
    MorrowError,
    Network,
    Receipt,
    SigningKey,
    format_address,
    generate_transfer_id,
    parse_address,
)

ADDRESS = "morrow1qqqsyqcyq5rqwzqfpg9scrgwpugpzysnzs23v9ccrydpk8qarc0syd7083"
FIXTURES = Path(__file__).parents[2] / "crates/morrow-payments/tests/fixtures/version-5"


def test_address_exposes_each_wrong_or_missing_character() -> None:
    assert format_address(bytes(range(32))) == ADDRESS
    assert parse_address(ADDRESS) == parse_address(ADDRESS.upper()) == bytes(range(32))
    for index, character in enumerate(ADDRESS):
        for other in {"", "q", "2", "b", "é", character.upper()} - {character}:
            with pytest.raises(FormatError, match="checksum"):
                parse_address(ADDRESS[:index] + other + ADDRESS[index + 1 :])


def test_large_amount_is_read_as_a_number_and_survives_a_parser_with_doubles() -> None:
    network = Network.load(FIXTURES / "genesis.json")
    receipt = Receipt.load(network, FIXTURES / "large-amount.json")
    copy = json.loads(receipt.to_json(network), parse_int=lambda text: int(float(text)))
    assert copy["transfer"]["amount"] == str(2**53 + 1)
    assert Receipt.parse(network, json.dumps(copy)) == receipt
    for text in ("09007199254740993", "+9007199254740993", "9_007_199_254_740_993", str(2**64)):
        copy["transfer"]["amount"] = text
        with pytest.raises(FormatError, match="amount"):
            Receipt.parse(network, json.dumps(copy))


@pytest.mark.parametrize("is_old", [True, False])
def test_cutover_gives_each_id_to_one_key(tmp_path: Path, is_old: bool) -> None:
    network, path = Network.load(FIXTURES / "genesis.json"), tmp_path / "bank.key"
    link = {"public_key": "ab" * 32, "cutover_ms": 1000}
    rotation = {
        "predecessors": [] if is_old else [{**link, "key_file": "a", "state_file": "b"}],
        "successor": link if is_old else None,
    }
    fields = {"format_version": 2, "rotation": rotation}
    path.touch(0o600)
    path.write_text(json.dumps(json.loads((FIXTURES / "bank.key").read_text()) | fields))

    def sign_at(created_ms: int) -> None:
        transfer_id = generate_transfer_id(created_ms)
        SigningKey.load(path).sign_transfer(
            network, receiver=bytes(32), amount=1, currency="EUR", transfer_id=transfer_id
        )

    sign_at(30_999 if is_old else 31_000)
    with pytest.raises(MorrowError, match="cutover"):
        sign_at(31_000 if is_old else 30_999)


@pytest.mark.parametrize("version", [2, 3, 4])
def test_successor_of_a_key_in_a_token_has_format_3(tmp_path: Path, version: int) -> None:
    path = tmp_path / "bank.key"
    link = {"public_key": "ab" * 32, "cutover_ms": 1000, "key_file": "a", "state_file": "b"}
    signature = {"public_key": "ab" * 32, "signature": "cd" * 64}
    rotation = {"predecessors": [link], "successor": None, "tag_signatures": [signature]}
    fields = {"format_version": version, "rotation": rotation}
    path.touch(0o600)
    path.write_text(json.dumps(json.loads((FIXTURES / "bank.key").read_text()) | fields))
    with nullcontext() if version == 3 else pytest.raises(MorrowError, match="expected 3"):
        SigningKey.load(path)


@pytest.mark.parametrize("offset_ms", [-1000, 60_000])
def test_successor_signs_its_own_ids_from_the_cutover_on(tmp_path: Path, offset_ms: int) -> None:
    network, path = Network.load(FIXTURES / "genesis.json"), tmp_path / "bank.key"
    cutover_ms = time.time_ns() // 1_000_000 + offset_ms
    link = {"public_key": "ab" * 32, "cutover_ms": cutover_ms, "key_file": "a", "state_file": "b"}
    fields = {"format_version": 2, "rotation": {"predecessors": [link]}}
    path.touch(0o600)
    path.write_text(json.dumps(json.loads((FIXTURES / "bank.key").read_text()) | fields))
    key = SigningKey.load(path)
    with pytest.raises(MorrowError, match="cutover") if offset_ms > 0 else nullcontext():
        transfer = key.sign_transfer(network, receiver=bytes(32), amount=1, currency="EUR")
        assert transfer.fields.created_ms == cutover_ms + 30_000
