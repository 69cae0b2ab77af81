"""Prints `test-vectors/v1.json`. Each expected verdict is stated here, never computed."""

import copy
import hashlib
import json
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import Any

from py_arkworks_bls12381 import G1Point

from fake_log import FakeLog, create_receipt, derive_bytes
from morrow_client import Block, CertifiedHeader, Network, Transfer
from morrow_client._merkle import hash_leaf

Json = dict[str, Any]

START_MS = 1_800_000_000_000
ED25519_ORDER = 2**252 + 27742317777372353535851937790883648493
ED25519_IDENTITY = (1).to_bytes(32, "little")
ED25519_ORDER_8 = bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
G1_IDENTITY = b"\xc0" + bytes(47)
G1_ORDER_3 = G1Point.from_xy_bytes_unchecked_be(bytes(95) + b"\x02")


def change_field(document: Json, path: str, change: Callable[[Any], Any]) -> Json:
    changed = parent = copy.deepcopy(document)
    *parents, name = path.split(".")
    for key in parents:
        parent = parent[key]
    parent[name] = change(parent.get(name))
    return changed


def change_value(value: int | str) -> int | str:
    """Returns another value of the same form."""
    if isinstance(value, int):
        return value + 1
    return "USD" if value == "EUR" else value[:-1] + ("1" if value[-1] == "0" else "0")


def create_genesis_cases(log: FakeLog) -> list[Json]:
    valid = {
        "dealer-made keys": log.genesis,
        "ceremony": change_field(log.genesis, "key_origin", lambda _: "ceremony"),
        "six validators, quorum five": FakeLog(6).genesis,
        "name outside ASCII": change_field(
            log.genesis, "validators", lambda v: [{**v[0], "name": "Zürich"}, *v[1:]]
        ),
    }
    changes: list[tuple[str, str, Callable[[Any], Any]]] = [
        ("unknown version", "format_version", change_value),
        ("unknown field", "comment", lambda _: ""),
        ("unknown key origin", "key_origin", lambda _: "other"),
        ("seed of another transcript", "transcript", change_value),
        ("identity as seed", "initial_seed", lambda _: G1_IDENTITY.hex()),
        ("parameter out of range", "parameters.delay_bound_ms", lambda _: 0),
        ("repeated validator", "validators", lambda v: [*v[:3], v[0]]),
        ("too few coefficients", "threshold.polynomial", lambda p: p[:-1]),
        ("too few public shares", "threshold.public_shares", lambda p: p[:-1]),
        ("identity as group key", "threshold.polynomial", lambda p: ["c0" + "00" * 95, *p[1:]]),
    ]
    return [
        {"name": name, "genesis": g, "network_id": Network.parse(json.dumps(g)).id.hex()}
        for name, g in valid.items()
    ] + [
        {"name": name, "genesis": change_field(log.genesis, path, change), "network_id": None}
        for name, path, change in changes
    ]


def sign_with_small_order_nonce(log: FakeLog, transfer: Transfer, nonce: bytes) -> bytes:
    """Returns the transfer with `R = nonce` and `S = k a`, which only ZIP-215 accepts."""
    digest = hashlib.sha512(derive_bytes("account")).digest()
    secret = int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254
    message = nonce + log.key.public_key + transfer.fields.get_signed_bytes(log.network)
    challenge = int.from_bytes(hashlib.sha512(message).digest(), "little")
    response = challenge * secret % ED25519_ORDER
    return transfer.fields.encode() + nonce + response.to_bytes(32, "little")


def create_transfer_cases(log: FakeLog, other_log: FakeLog) -> list[Json]:
    transfer = log.create_transfer(1, memo=b"invoice 17")
    data, longest = transfer.encode(), log.create_transfer(2, memo=bytes(4096)).encode()
    large_s = (int.from_bytes(data[-32:], "little") + ED25519_ORDER).to_bytes(32, "little")
    non_canonical_identity = (2**255 - 18).to_bytes(32, "little")

    def overwrite(offset: int, value: bytes) -> bytes:
        return data[:offset] + value + data[offset + len(value) :]

    def forge_for_key(key: bytes) -> bytes:
        return overwrite(16, key)[:-64] + ED25519_IDENTITY + bytes(32)

    cases = {
        "valid": {
            "ordinary": data,
            "zero amount, no memo": log.create_transfer(3, amount=0).encode(),
            "largest amount": log.create_transfer(4, amount=2**64 - 1).encode(),
            "longest memo": longest,
            "R of order 8": sign_with_small_order_nonce(log, transfer, ED25519_ORDER_8),
            "non-canonical R": sign_with_small_order_nonce(log, transfer, non_canonical_identity),
        },
        "invalid-signature": {
            "changed amount": overwrite(80, b"\xff"),
            "another network": other_log.create_transfer(1).encode(),
            "S above the group order": data[:-32] + large_s,
            "sender off the curve": overwrite(16, (2).to_bytes(32, "little")),
            "identity as sender": forge_for_key(ED25519_IDENTITY),
            "non-canonical identity as sender": forge_for_key(non_canonical_identity),
            "zero bytes as sender": forge_for_key(bytes(32)),
            "sender of order 8": forge_for_key(ED25519_ORDER_8),
        },
        "malformed": {
            "empty": b"",
            "truncated": data[:-1],
            "trailing byte": data + b"\0",
            "version 4 id": overwrite(6, b"\x40"),
            "id of another variant": overwrite(8, b"\xc0"),
            "lower-case currency": overwrite(88, b"eur"),
            "memo of 4097 bytes": longest[:91] + b"\x01\x10\x00" + longest[93:],
        },
    }
    return [
        {"name": name, "bytes": value.hex(), "verdict": verdict}
        for verdict, group in cases.items()
        for name, value in group.items()
    ]


def create_receipt_cases(log: FakeLog, other_log: FakeLog) -> list[Json]:
    def to_document(block: Block, position: int) -> Json:
        document: Json = json.loads(create_receipt(block, position).to_json(log.network))
        return document

    block = log.blocks[2]
    valid = {f"position {i} of 5": to_document(block, i) for i in range(5)}
    valid["only transfer of its block"] = to_document(log.blocks[0], 0)
    base, point = to_document(block, 2), G1Point.from_compressed_bytes(block.certified.certificate)
    paths = ["format_version", "network_id", "sequence", "position"]
    paths += [f"{part}.{name}" for part in ("transfer", "header") for name in base[part]]
    invalid = {f"changed {path}": change_field(base, path, change_value) for path in paths}

    message, certificate = block.header.get_signed_bytes(log.network), point.to_compressed_bytes()
    certificates = {
        "identity": G1_IDENTITY,
        "negated": (-point).to_compressed_bytes(),
        "with a component of order 3": (point + G1_ORDER_3).to_compressed_bytes(),
        "without the compression flag": bytes([certificate[0] & 0x7F]) + certificate[1:],
        "with the infinity flag": bytes([certificate[0] | 0x40]) + certificate[1:],
        "of another height": log.blocks[0].certified.certificate,
        "of another network": log.sign_message(block.header.get_signed_bytes(other_log.network)),
        "of a finalize vote": log.sign_message(message[:-41] + b"\x02" + message[-40:]),
    }
    for name, value in certificates.items():
        invalid[f"certificate: {name}"] = {**base, "certificate": value.hex()}
    siblings = base["path"]
    invalid |= {
        "short path": {**base, "path": siblings[:-1]},
        "long path": {**base, "path": [*siblings, siblings[0]]},
        "reversed path": {**base, "path": siblings[::-1]},
        "position beyond the block": {**to_document(block, 4), "position": 5, "sequence": 7},
        "unknown field": {**base, "comment": "paid"},
        "amount as a string": change_field(base, "transfer.amount", str),
        "amount as a float": change_field(base, "transfer.amount", float),
    }
    return [
        {"name": name, "receipt": receipt, "is_valid": group is valid}
        for group in (valid, invalid)
        for name, receipt in group.items()
    ]


def create_chunk(certified: CertifiedHeader, position: int, transfers: Sequence[Transfer]) -> Json:
    return {
        "header": certified.header.to_dict(),
        "certificate": certified.certificate.hex(),
        "first_position": position,
        "transfers": b"".join(transfer.encode() for transfer in transfers).hex(),
    }


def create_stream_cases(log: FakeLog) -> list[Json]:
    first, empty, last = (create_chunk(b.certified, 0, b.transfers) for b in log.blocks)
    certified, transfers = log.blocks[2].certified, log.blocks[2].transfers
    head, tail = (
        create_chunk(certified, 0, transfers[:2]),
        create_chunk(certified, 2, transfers[2:]),
    )
    header = log.blocks[1].header
    unlinked = create_chunk(log.certify_header(replace(header, previous=bytes(32))), 0, [])
    renumbered = create_chunk(log.certify_header(replace(header, first_sequence=3)), 0, [])
    cases: list[tuple[str, int, list[Json], int, bool]] = [
        ("three blocks, the last in two chunks", 1, [first, empty, head, tail], 3, False),
        ("start above height 1", 3, [last], 1, False),
        ("incomplete block", 3, [head], 0, False),
        ("skipped block", 1, [first, last], 1, True),
        ("repeated block", 1, [first, first], 1, True),
        ("wrong previous digest", 1, [first, unlinked], 1, True),
        ("wrong first sequence number", 1, [first, renumbered], 1, True),
        ("wrong certificate", 2, [{**empty, "certificate": first["certificate"]}], 0, True),
        ("skipped chunk", 3, [tail], 0, True),
        ("repeated chunk", 3, [head, head], 0, True),
        ("empty chunk", 3, [create_chunk(certified, 0, [])], 0, True),
        ("reordered transfers", 3, [create_chunk(certified, 0, transfers[::-1])], 0, True),
        ("extra transfer", 3, [create_chunk(certified, 0, [*transfers, transfers[4]])], 0, True),
        ("truncated transfer", 3, [{**last, "transfers": last["transfers"][:-2]}], 0, True),
    ]
    keys = ("name", "from_height", "chunks", "block_count", "is_refused")
    return [dict(zip(keys, case, strict=True)) for case in cases]


def generate_vectors() -> str:
    log, other_log = FakeLog(start_ms=START_MS), FakeLog(label="other", start_ms=START_MS)
    transfer = log.create_transfer(1, 1250, b"invoice 17")
    block = log.append_block([transfer], derive_bytes("lanes 1"))
    log.append_block([], derive_bytes("lanes 2"))
    log.append_block(
        [log.create_transfer(number, memo=b"x" * number) for number in range(2, 7)],
        derive_bytes("lanes 3"),
    )
    document = {
        "genesis": log.genesis,
        "example": {
            "network_id": log.network.id.hex(),
            "secret_key": derive_bytes("account").hex(),
            "receipt": json.loads(create_receipt(block, 0).to_json(log.network)),
            "transfer_signed_bytes": transfer.fields.get_signed_bytes(log.network).hex(),
            "transfer_bytes": transfer.encode().hex(),
            "leaf_hash": hash_leaf(transfer.encode()).hex(),
            "header_bytes": block.header.encode().hex(),
            "header_digest": block.header.compute_digest().hex(),
            "certificate_signed_bytes": block.header.get_signed_bytes(log.network).hex(),
        },
        "genesis_cases": create_genesis_cases(log),
        "transfer_cases": create_transfer_cases(log, other_log),
        "receipt_cases": create_receipt_cases(log, other_log),
        "stream_cases": create_stream_cases(log),
    }
    return json.dumps(document, indent=1)


if __name__ == "__main__":
    print(generate_vectors())
