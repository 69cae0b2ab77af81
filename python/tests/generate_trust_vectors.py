"""Prints `test-vectors/trust.json`. Each expected verdict is stated here, never computed."""

import json
from typing import Any

from fake_documents import replace_key, start_generation
from fake_log import FakeLog, create_receipt
from generate_vectors import START_MS, Json
from morrow_client._encoding import encode_list


def append_receipt(log: FakeLog) -> Any:
    block = log.append_block([log.create_transfer(len(log.blocks))])
    return json.loads(create_receipt(block, 0).to_json(log.network))


def add_invalid_links(handover: str, links: list[bytes]) -> str:
    """Appends altered copies of the only earlier link and of the handover's own."""
    altered = [link[:-4] + bytes(4) for link in links]
    prefix = bytes.fromhex(handover).removesuffix(encode_list(links[:1]))
    return (prefix + encode_list([links[0], *altered])).hex()


def name_fields(names: str, cases: list[tuple[Any, ...]]) -> list[Json]:
    return [dict(zip(names.split(), case, strict=True)) for case in cases]


def generate_trust_vectors() -> str:
    original, rekeyed, forged, restored, unapproved = (FakeLog(start_ms=START_MS) for _ in range(5))
    first, second, third = (append_receipt(original) for _ in range(3))
    for log in rekeyed, restored, unapproved:
        append_receipt(log)
    handovers = [replace_key(rekeyed).hex() for _ in range(2)]
    latest, key_rows = append_receipt(rekeyed), rekeyed.genesis["trust"]
    document = start_generation(restored, 1).hex()
    replacement, generation_rows = append_receipt(restored), restored.genesis["trust"]
    bound = {"height": 1, "view": 3, "timestamp_ms": START_MS + 11}
    segment_rows = [{**generation_rows[0], "kept_segments": [{"first": bound, "last": bound}]}]
    earlier_rows = [{**key_rows[0], "handover_ms": START_MS}]
    vectors = {
        "genesis": original.genesis,
        "receipt_cases": name_fields(
            "name trust receipt verdict",
            [
                ("first key below its handover", key_rows, first, "valid"),
                ("first key above its handover", key_rows, third, "invalid"),
                ("first key after its handover's time", earlier_rows, first, "invalid"),
                ("known later key", key_rows, latest, "valid"),
                ("unknown later key", key_rows[:1], latest, "unknown-key"),
                ("kept block", generation_rows, first, "valid"),
                ("withdrawn block", generation_rows, second, "invalid"),
                ("block of the new generation", generation_rows, replacement, "valid"),
                ("block of an unknown generation", [], replacement, "unknown-key"),
                ("block outside the kept segments", segment_rows, first, "invalid"),
            ],
        ),
        "handover_cases": name_fields(
            "name trust bytes next_trust",
            [
                ("next key", [], handovers[0], key_rows[:1]),
                ("two keys at once", [], handovers[1], key_rows),
                ("known key", key_rows, handovers[0], key_rows),
                ("added links", [], add_invalid_links(handovers[1], rekeyed.key_links), key_rows),
                ("altered link", [], handovers[1][:-8] + "00000000", None),
                ("second successor of a retired key", key_rows, replace_key(forged).hex(), None),
            ],
        ),
        "generation_cases": name_fields(
            "name trust bytes next_generation",
            [
                ("quorum of admins", [], document, generation_rows[0]["generation"]),
                ("repeated admin", [], start_generation(unapproved, 1, (0, 1, 1)).hex(), None),
                ("own generation", generation_rows, document, None),
                ("admins of an earlier epoch", key_rows, document, None),
            ],
        ),
    }
    return json.dumps(vectors, indent=1)


if __name__ == "__main__":
    print(generate_trust_vectors())
