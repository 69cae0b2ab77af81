"""Encodes handovers and generations of a `FakeLog`, independently of the client's decoder."""

import json
import struct
from collections.abc import Sequence
from dataclasses import astuple, replace

from py_arkworks_bls12381 import G2Point, Scalar

from fake_log import FakeLog, derive_bytes
from morrow_client import Block, Network
from morrow_client._ed25519 import sign_message
from morrow_client._encoding import encode_list, encode_text, hash_value


def get_group_key(log: FakeLog) -> bytes:
    return (G2Point() * Scalar(log.coefficients[0])).to_compressed_bytes()


def encode_configuration(log: FakeLog, group_key: bytes) -> bytes:
    """Returns the founders' configuration for `log.epoch`, in which `group_key` is fresh."""
    network = log.network
    members = [
        struct.pack("<H", index) + encode_text(f"bank-{index}") + 2 * key + b"\x01\0\0"
        for index, key in enumerate(network.identities)
    ]
    parts = [
        struct.pack("<I32sQ40xI", 3, network.id, log.epoch, 6),
        struct.pack("<5Q?H", *astuple(network.parameters), True, len(members)),
        encode_list(members),
        struct.pack("<QQH", 64_000_000, log.epoch, len(log.coefficients)),
        encode_list([bytes(96)] * len(members)),
        encode_list([group_key] * len(log.coefficients)),
        encode_list([bytes(48)] * len(members)),
    ]
    return b"".join(parts)


def encode_last_block(log: FakeLog) -> tuple[bytes, bytes]:
    """Returns its certified header and its lane indexes."""
    certified, indexes = (
        log.blocks[-1].certified,
        [it.to_bytes(8, "little") for it in log.lane_indexes],
    )
    return certified.header.encode() + certified.certificate, encode_list(indexes)


def replace_key(log: FakeLog) -> bytes:
    """Appends a handover to a fresh group key, and returns its encoding."""
    log.epoch += 1
    secret = int.from_bytes(derive_bytes(f"key after {len(log.blocks)}")[1:])
    group_key = (G2Point() * Scalar(secret)).to_compressed_bytes()
    configuration = encode_configuration(log, group_key)
    preimage = hash_value("morrow/v1/configuration", configuration) + group_key
    digest = hash_value("morrow/v1/key-link", preimage)
    header = replace(log.append_block([]).header, proposal=digest, view=log.epoch << 36)
    log.blocks[-1] = Block(log.certify_header(header), ())
    log.coefficients[0] = secret
    row = log.network.trust.rows[-1]
    append_row(log, row.generation, digest, row.min_timestamp_ms)
    certified, lane_indexes = encode_last_block(log)
    log.key_links.append(certified + preimage)
    return certified + lane_indexes + configuration + encode_list(log.key_links[:-1])


def start_generation(log: FakeLog, kept_height: int, signers: Sequence[int] = (0, 1, 2)) -> bytes:
    """Withdraws the blocks above `kept_height`, and returns the signed document."""
    del log.blocks[kept_height:]
    log.epoch += 1
    configuration = encode_configuration(log, get_group_key(log))
    parts = [
        struct.pack("<I32s32s?", 1, log.network.id, log.network.trust.generation, True),
        *encode_last_block(log),
        # No segments, sender indexes, reports or handover.
        struct.pack("<Q13x", log.start_ms),
        configuration,
    ]
    generation_id = hash_value("morrow/v1/generation", document := b"".join(parts))
    append_row(log, generation_id, bytes(32), log.start_ms)
    message = encode_text("morrow/v1/generation-approval") + generation_id
    return document + encode_list(
        [
            struct.pack("<H", it) + sign_message(derive_bytes(f"bank-{it}"), message)
            for it in signers
        ]
    )


def append_row(
    log: FakeLog, generation: bytes, configuration: bytes, min_timestamp_ms: int
) -> None:
    """Replaces the log's genesis. A client that was created earlier keeps the previous one."""
    row = {
        "first_height": len(log.blocks) + 1,
        "previous": log.blocks[-1].header.compute_digest().hex(),
        "generation": generation.hex(),
        "group_key": get_group_key(log).hex(),
        "epoch": log.epoch,
        "configuration": configuration.hex(),
        "handover_ms": log.blocks[-1].header.timestamp_ms,
        "min_timestamp_ms": min_timestamp_ms,
    }
    log.genesis = {**log.genesis, "trust": [*log.genesis.get("trust", []), row]}
    log.network = Network.parse(json.dumps(log.genesis))
