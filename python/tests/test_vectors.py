"""The committed test vectors, which the Rust client's tests also check."""

import json
from pathlib import Path
from typing import Any

import pytest

from generate_vectors import generate_vectors
from morrow_client import (
    CertifiedHeader,
    ChainVerifier,
    FormatError,
    MorrowError,
    Network,
    Receipt,
    SigningKey,
    Transfer,
)
from morrow_client._encoding import Record

Case = dict[str, Any]

TEXT = (Path(__file__).parents[2] / "test-vectors/v1.json").read_text()
VECTORS = json.loads(TEXT)
NETWORK = Network.parse(json.dumps(VECTORS["genesis"]))


def parametrize_cases(group: str) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("case", VECTORS[group], ids=lambda case: case["name"])


def test_committed_vectors_match_their_generator() -> None:
    assert generate_vectors() + "\n" == TEXT


def test_example_has_the_documented_bytes() -> None:
    example = VECTORS["example"]
    receipt = Receipt.parse(NETWORK, json.dumps(example["receipt"]))
    fields, header = receipt.transfer.fields, receipt.certified.header
    transfer = SigningKey(bytes.fromhex(example["secret_key"])).sign_transfer(
        NETWORK,
        receiver=fields.receiver,
        amount=fields.amount,
        currency=fields.currency,
        memo=fields.memo,
        transfer_id=fields.id,
    )
    assert NETWORK.id.hex() == example["network_id"]
    assert fields.get_signed_bytes(NETWORK).hex() == example["transfer_signed_bytes"]
    assert transfer.encode().hex() == example["transfer_bytes"]
    assert header.encode().hex() == example["header_bytes"]
    assert header.compute_digest().hex() == example["header_digest"]
    assert header.get_signed_bytes(NETWORK).hex() == example["certificate_signed_bytes"]


@parametrize_cases("genesis_cases")
def test_genesis(case: Case) -> None:
    try:
        network_id = Network.parse(json.dumps(case["genesis"])).id.hex()
    except FormatError:
        network_id = None
    assert network_id == case["network_id"]


@parametrize_cases("transfer_cases")
def test_transfer(case: Case) -> None:
    try:
        transfer = Transfer.decode(bytes.fromhex(case["bytes"]))
        verdict = "valid" if transfer.has_valid_signature(NETWORK) else "invalid-signature"
    except FormatError:
        verdict = "malformed"
    assert verdict == case["verdict"]


@parametrize_cases("receipt_cases")
def test_receipt(case: Case) -> None:
    text = json.dumps(case["receipt"])
    if case["is_valid"]:
        assert json.loads(Receipt.parse(NETWORK, text).to_json(NETWORK)) == case["receipt"]
    else:
        with pytest.raises(MorrowError):
            Receipt.parse(NETWORK, text)


@parametrize_cases("stream_cases")
def test_stream(case: Case) -> None:
    verifier, block_count, is_refused = ChainVerifier(NETWORK, case["from_height"]), 0, False
    try:
        for chunk in case["chunks"]:
            certified = CertifiedHeader.from_record(Record("chunk", chunk, " ".join(chunk)))
            transfers = bytes.fromhex(chunk["transfers"])
            block = verifier.handle_chunk(certified, chunk["first_position"], transfers)
            block_count += block is not None
    except MorrowError:
        is_refused = True
    assert (block_count, is_refused) == (case["block_count"], case["is_refused"])
