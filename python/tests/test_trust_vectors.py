"""The committed vectors of group keys and generations, which the Rust client's tests also check."""

import json
from pathlib import Path
from typing import Any

import pytest

from generate_trust_vectors import generate_trust_vectors
from morrow_client import Network, ProofError, Receipt, UnknownKeyError
from morrow_client._documents import decode_generation, decode_handover
from morrow_client._membership import Membership

Case = dict[str, Any]

TEXT = (Path(__file__).parents[2] / "test-vectors/trust.json").read_text()
VECTORS = json.loads(TEXT)


def parametrize_cases(group: str) -> pytest.MarkDecorator:
    return pytest.mark.parametrize("case", VECTORS[group], ids=lambda case: case["name"])


def create_network(case: Case) -> Network:
    return Network.parse(json.dumps({**VECTORS["genesis"], "trust": case["trust"]}))


def test_committed_vectors_match_their_generator() -> None:
    assert generate_trust_vectors() + "\n" == TEXT


@parametrize_cases("receipt_cases")
def test_receipt(case: Case) -> None:
    try:
        Receipt.parse(create_network(case), json.dumps(case["receipt"]))
        verdict = "valid"
    except ProofError as error:
        verdict = "unknown-key" if isinstance(error, UnknownKeyError) else "invalid"
    assert verdict == case["verdict"]


@parametrize_cases("handover_cases")
def test_handover(case: Case) -> None:
    network = create_network(case)
    try:
        Membership(network).apply_handover(decode_handover(bytes.fromhex(case["bytes"])))
        rows = network.trust.rows[1:]
    except ProofError:
        rows = None
    assert rows == (case["next_trust"] and create_network({"trust": case["next_trust"]}).later_rows)


@parametrize_cases("generation_cases")
def test_generation(case: Case) -> None:
    generation = decode_generation(bytes.fromhex(case["bytes"]))
    has_ended = Membership(create_network(case)).is_ended_by(generation)
    assert (generation.id.hex() if has_ended else None) == case["next_generation"]
