"""An expiry needs the claims of the latest epoch's members."""

from dataclasses import replace
from pathlib import Path

import grpc
import pytest

from mock_network import MockNetwork, create_responder, create_streamer
from morrow_client import Block, Expired, Unknown
from morrow_client._encoding import encode_list, hash_value
from morrow_client._proto import morrow_pb2 as proto

EXPIRED = create_responder(proto.TransferResult(expired=proto.Expired()))
PRUNED = create_responder(proto.TransferResult(pruned=proto.Pruned()))
# Epoch 1, in which member 4 has replaced member 0.
CONFIGURATION_PATH = Path(__file__).parents[2] / "crates/morrow-types/tests/configuration-v1.bin"


def enter_epoch(mock: MockNetwork, suffix: bytes = b"") -> None:
    """Makes the last mock validator member 4. All serve the handover, followed by `suffix`."""
    configuration = CONFIGURATION_PATH.read_bytes()
    digest = hash_value("morrow/v1/configuration", configuration)
    header = replace(mock.log.append_block([]).header, proposal=digest)
    certified = header.encode() + mock.log.certify_header(header).certificate
    handover = certified + encode_list([bytes(8)] * 4) + configuration + suffix
    response = proto.GetHandoverResponse(handover=handover).SerializeToString()
    handlers: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        "GetHandover": grpc.unary_unary_rpc_method_handler(lambda *_: response)
    }
    for validator in mock.validators:
        validator.status.epoch = 1
        validator.server.add_generic_rpc_handlers(
            [grpc.method_handlers_generic_handler("morrow.v1.Membership", handlers)]
        )
    joiner = mock.validators[3]
    joiner.node, joiner.status.validator_index = replace(joiner.node, index=4), 4


def test_departed_member_does_not_confirm_an_expiry(mock: MockNetwork) -> None:
    transfer = mock.log.create_transfer(0)
    mock.set_responders(EXPIRED, EXPIRED, PRUNED)
    assert mock.create_client().submit(transfer) == Expired()
    enter_epoch(mock)
    assert isinstance(mock.create_client().submit(transfer), Unknown)


@pytest.mark.parametrize(("suffix", "expected"), [(b"", Expired), (b"\0", Unknown)])
def test_joiner_confirms_an_expiry_only_with_a_valid_handover(
    mock: MockNetwork, suffix: bytes, expected: type
) -> None:
    enter_epoch(mock, suffix)
    mock.set_responders(PRUNED, EXPIRED, PRUNED, EXPIRED)
    assert isinstance(mock.create_client().submit(mock.log.create_transfer(0)), expected)


@pytest.mark.parametrize("honest_age_ms", [0, 60_000])
def test_claimants_cannot_hide_the_current_epoch(mock: MockNetwork, honest_age_ms: int) -> None:
    enter_epoch(mock)
    mock.set_responders(EXPIRED, EXPIRED, PRUNED)
    for validator, epoch in zip(mock.validators, [0, 0, 1, 1], strict=True):
        timestamp_ms = mock.log.start_ms - (honest_age_ms if epoch else 3_600_000)
        header = replace(mock.log.blocks[0].header, view=epoch << 36 | 1, timestamp_ms=timestamp_ms)
        validator.streamer = create_streamer([Block(mock.log.certify_header(header), ())])
        validator.status.epoch = epoch
    transfer = mock.log.create_transfer(0)
    assert isinstance(mock.create_ordered_client().submit(transfer), Unknown)
    lookup = mock.create_ordered_client().get_receipt(transfer.fields.sender, transfer.fields.id)
    assert isinstance(lookup, Unknown)
