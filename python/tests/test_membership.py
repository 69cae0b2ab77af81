"""An expiry needs the claims of the latest epoch's members."""

import struct
from contextlib import closing
from dataclasses import astuple, replace
from pathlib import Path

import pytest

from fake_documents import start_generation
from fake_log import derive_bytes
from mock_network import MockNetwork, create_responder, wait_for_cancellation
from morrow_client import Client, Expired, SigningKey, Unknown
from morrow_client._documents import decode_configuration
from morrow_client._encoding import encode_list, hash_value
from morrow_client._proto import morrow_pb2 as proto
from proxy import Proxy

EXPIRED = create_responder(proto.TransferResult(expired=proto.Expired()))
PRUNED = create_responder(proto.TransferResult(pruned=proto.Pruned()))
# Epoch 1, in which member 4 has replaced member 0.
CONFIGURATION_PATH = Path(__file__).parents[2] / "crates/morrow-types/tests/configuration-v1.bin"


def enter_epoch(mock: MockNetwork, suffix: bytes = b"", delay_bound_ms: int = 20) -> None:
    """Makes the last mock validator member 4. All serve the handover, followed by `suffix`."""
    configuration = CONFIGURATION_PATH.read_bytes()
    decoded = decode_configuration(configuration)
    assert (decoded.next_member_id, list(decoded.identities)) == (5, [1, 2, 3, 4])
    for member_id, identity in decoded.identities.items():
        key = SigningKey(derive_bytes(f"bank-{member_id}"))
        configuration = configuration.replace(identity, key.public_key, 1)
    parameters = replace(mock.log.network.parameters, delay_bound_ms=delay_bound_ms)
    old, new = (struct.pack("<5Q", *astuple(it)) for it in (decoded.parameters, parameters))
    configuration = configuration.replace(old, new).replace(
        decoded.group_key, mock.log.network.group_key
    )
    digest = hash_value("morrow/v1/configuration", configuration)
    header = replace(mock.log.append_block([]).header, proposal=digest, view=1 << 36)
    certified = header.encode() + mock.log.certify_header(header).certificate
    handover = certified + encode_list([bytes(8)] * 4) + configuration + suffix
    for validator in mock.validators:
        validator.status.epoch, validator.handover = 1, handover
    joiner = mock.validators[3]
    joiner.node, joiner.status.validator_index = replace(joiner.node, index=4), 4
    joiner.identity_seed = derive_bytes("bank-4")


def assert_no_expiry(mock: MockNetwork, node_count: int = 4) -> None:
    transfer = mock.log.create_transfer(0)
    sender, transfer_id = transfer.fields.sender, transfer.fields.id
    assert isinstance(mock.create_client(node_count).submit(transfer, timeout_s=2), Unknown)
    assert isinstance(
        mock.create_client(node_count).get_receipt(sender, transfer_id, timeout_s=2), Unknown
    )


def test_abandoned_handover_confirms_no_expiry(mock: MockNetwork) -> None:
    """One claimant is a member, and the other has joined only in the withdrawn epoch."""
    mock.log.append_block([])
    enter_epoch(mock)
    mock.set_responders(PRUNED, PRUNED, EXPIRED)
    assert mock.create_client().submit(mock.log.create_transfer(0)) == Expired()
    start_generation(mock.log, 1)
    for validator in mock.validators:
        validator.network = mock.log.network
    assert_no_expiry(mock)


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


@pytest.mark.parametrize("node_count", [2, 4])
def test_claimants_cannot_hide_the_current_epoch(mock: MockNetwork, node_count: int) -> None:
    """Every validator serves a block of epoch 0 that is recent by the client's clock."""
    enter_epoch(mock)
    mock.set_responders(EXPIRED, EXPIRED, PRUNED)
    mock.validators[0].status.epoch = mock.validators[1].status.epoch = 0
    assert_no_expiry(mock, node_count)


def test_node_without_a_member_key_does_not_confirm_an_expiry(mock: MockNetwork) -> None:
    mock.set_responders(EXPIRED, EXPIRED, PRUNED)
    mock.validators[1].identity_seed = derive_bytes("observer")
    assert_no_expiry(mock)


def test_members_that_are_not_ready_do_not_confirm_their_epoch(mock: MockNetwork) -> None:
    mock.set_responders(EXPIRED, EXPIRED, PRUNED)
    mock.validators[2].status.is_ready = mock.validators[3].status.is_ready = False
    assert_no_expiry(mock)


def test_timeouts_follow_the_latest_epoch(mock: MockNetwork) -> None:
    """With the timing of genesis, a receipt would be overdue after 260 ms."""
    enter_epoch(mock, delay_bound_ms=10_000)
    mock.set_responders(wait_for_cancellation)
    client = mock.create_client()

    def count_calls() -> int:
        previous_count = sum(it.call_count for it in mock.validators)
        client.submit(mock.log.create_transfer(0), timeout_s=1)
        return sum(it.call_count for it in mock.validators) - previous_count

    assert any(count_calls() == 1 for _ in range(10))


def test_slower_member_reveals_the_handover_that_a_quorum_hides(mock: MockNetwork) -> None:
    parameters = replace(mock.log.network.parameters, delay_bound_ms=1000)
    mock.log.network = replace(mock.log.network, parameters=parameters)
    enter_epoch(mock)
    mock.set_responders(EXPIRED, EXPIRED, PRUNED)
    for validator in mock.validators[:3]:
        validator.status.epoch = 0
    mock.validators[3].status_delay_s = 0.1
    assert_no_expiry(mock)


def test_late_nodes_delay_only_the_first_proof(mock: MockNetwork) -> None:
    """The late validator has a second address, so that over a third of the list is late."""
    mock.set_responders(EXPIRED)
    mock.validators[3].status_delay_s = 4.5
    proxy = Proxy(mock.validators[3].node)
    nodes = [*(it.node for it in mock.validators), replace(proxy.node, index=4)]
    with closing(proxy), Client(mock.log.network, nodes) as client:
        for timeout_s in 60, 4:
            assert client.submit(mock.log.create_transfer(0), timeout_s=timeout_s) == Expired()
