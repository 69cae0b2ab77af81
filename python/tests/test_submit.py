"""Submissions and lookups against validators that fail, stall or lie."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import grpc
import pytest

from fake_log import create_receipt
from mock_network import (
    MockNetwork,
    Responder,
    create_responder,
    encode_receipt,
    fail_call,
    wait_for_cancellation,
)
from morrow_client import (
    Acknowledged,
    Client,
    Conflict,
    Expired,
    Found,
    Invalid,
    Memo,
    Node,
    NotYetKnown,
    Receipt,
    Transfer,
    Unknown,
    UnknownCause,
)
from morrow_client._proto import morrow_pb2 as proto

EXPIRED = create_responder(proto.TransferResult(expired=proto.Expired()))
INVALID = create_responder(proto.TransferResult(invalid=proto.Invalid()))
BUSY = create_responder(proto.TransferResult(busy=proto.Busy()))
PAST_DEADLINE = create_responder(
    proto.TransferResult(busy=proto.Busy(reason=proto.BUSY_REASON_PAST_DEADLINE))
)
PRUNED = create_responder(proto.TransferResult(pruned=proto.Pruned()))
NOT_YET_KNOWN = create_responder(proto.TransferResult(not_yet_known=proto.NotYetKnown()))
UNHELPFUL_RESPONDERS = {
    "failure": fail_call,
    "silence": wait_for_cancellation,
    "expired": EXPIRED,
    "invalid": INVALID,
    "busy": BUSY,
    "pruned": PRUNED,
    "not yet known": NOT_YET_KNOWN,
    "no result": create_responder(b""),
    "malformed message": create_responder(b"\xff"),
    "empty receipt": create_responder(proto.TransferResult(receipt=proto.Receipt())),
}


def order_transfers(mock: MockNetwork) -> tuple[Receipt, Receipt]:
    block = mock.log.append_block([mock.log.create_transfer(number) for number in range(2)])
    return create_receipt(block, 0), create_receipt(block, 1)


def respond_with(receipt: Receipt) -> Responder:
    return create_responder(proto.TransferResult(receipt=encode_receipt(receipt)))


@pytest.mark.parametrize("name", UNHELPFUL_RESPONDERS)
def test_one_validator_cannot_withhold_a_receipt(mock: MockNetwork, name: str) -> None:
    receipt, _ = order_transfers(mock)
    fields = receipt.transfer.fields
    mock.set_responders(UNHELPFUL_RESPONDERS[name], respond_with(receipt))
    assert mock.create_client().submit(receipt.transfer) == Acknowledged(receipt)
    assert mock.create_client().get_receipt(fields.sender, fields.id) == Found(receipt)


def test_transfer_past_its_deadline_pauses_after_two_refusals(mock: MockNetwork) -> None:
    transfer = mock.log.create_transfer(0, memo=Memo(expires_at_ms=1).encode())
    mock.set_responders(PAST_DEADLINE)
    outcome = mock.create_client().submit(transfer, timeout_s=4)
    assert outcome == Unknown(UnknownCause.BUSY, "BUSY_REASON_PAST_DEADLINE")
    # A late refusal can add copies, one for each other validator.
    assert 2 <= sum(it.call_count for it in mock.validators) <= 5


def test_false_claims_of_a_past_deadline_delay_no_receipt(mock: MockNetwork) -> None:
    transfer = mock.log.create_transfer(0, memo=Memo(expires_at_ms=2**47).encode())
    receipt = create_receipt(mock.log.append_block([transfer]), 0)
    mock.set_responders(*[PAST_DEADLINE] * 3, respond_with(receipt))
    assert mock.create_ordered_client().submit(transfer, timeout_s=20) == Acknowledged(receipt)


def test_false_receipts_are_refused(mock: MockNetwork) -> None:
    receipt, other = order_transfers(mock)
    fields = receipt.transfer.fields
    forged = replace(receipt.certified, certificate=mock.log.sign_message(b"other"))
    false_receipts = [other, replace(receipt, certified=forged), replace(receipt, position=1)]
    for false_receipt in false_receipts:
        mock.set_responders(respond_with(false_receipt))
        client = mock.create_client()
        for result in client.submit(receipt.transfer), client.get_receipt(fields.sender, fields.id):
            assert isinstance(result, Unknown)
            assert result.cause == UnknownCause.FALSE_ANSWER


def test_source_of_a_false_receipt_is_not_asked_first_again(mock: MockNetwork) -> None:
    receipt, other = order_transfers(mock)
    mock.set_responders(respond_with(other))
    client = mock.create_client(node_count=2)
    mock.validators[1].responder = PRUNED
    assert isinstance(client.submit(receipt.transfer), Unknown)
    mock.validators[1].responder = respond_with(receipt)
    for _ in range(20):
        assert client.submit(receipt.transfer) == Acknowledged(receipt)
    # It is still asked whenever validator 1 is overdue, as on a loaded machine.
    assert mock.validators[0].call_count < 20


def test_contents_decide_between_receipt_and_conflict(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)
    mock.set_responders(create_responder(proto.TransferResult(conflict=encode_receipt(receipt))))
    resigned = replace(receipt.transfer, signature=bytes(64))
    assert mock.create_client().submit(resigned) == Acknowledged(receipt)
    mock.set_responders(respond_with(receipt))
    assert mock.create_client().submit(mock.log.create_transfer(0, amount=7)) == Conflict(receipt)


def test_expiry_needs_f_plus_one_validators_or_the_trusted_one(mock: MockNetwork) -> None:
    transfer = mock.log.create_transfer(0)
    sender, transfer_id = transfer.fields.sender, transfer.fields.id
    mock.set_responders(EXPIRED, PRUNED)
    for client in mock.create_client(), mock.create_client(trusted=1):
        assert isinstance(client.submit(transfer), Unknown)
        assert isinstance(client.get_receipt(sender, transfer_id), Unknown)
    unconfirmed = Unknown(UnknownCause.UNCONFIRMED_EXPIRY)
    assert mock.create_client(node_count=1).submit(transfer) == unconfirmed
    assert mock.create_client(trusted=0).submit(transfer) == Expired()
    mock.set_responders(EXPIRED, PRUNED, fail_call, EXPIRED)
    assert mock.create_client().submit(transfer) == Expired()
    assert mock.create_client().get_receipt(sender, transfer_id) == Expired()


@pytest.mark.parametrize(
    "status",
    [proto.GetStatusResponse(network_id=bytes(32)), proto.GetStatusResponse(validator_index=2)],
)
def test_second_address_or_another_network_does_not_confirm_an_expiry(
    mock: MockNetwork, status: proto.GetStatusResponse
) -> None:
    transfer = mock.log.create_transfer(0)
    mock.set_responders(EXPIRED, PRUNED, EXPIRED, PRUNED)
    mock.validators[0].status.MergeFrom(status)
    client = mock.create_client(trusted=0)
    assert isinstance(client.submit(transfer), Unknown)
    assert isinstance(client.get_receipt(transfer.fields.sender, transfer.fields.id), Unknown)


def test_oversized_response_is_refused(mock: MockNetwork) -> None:
    answer = proto.TransferResult(invalid=proto.Invalid(reason="x" * 16 * 1024))
    mock.set_responders(create_responder(answer))
    outcome = mock.create_client().submit(mock.log.create_transfer(0), timeout_s=3)
    assert isinstance(outcome, Unknown)
    assert "RESOURCE_EXHAUSTED" in outcome.detail


def test_invalid_is_checked_locally(mock: MockNetwork) -> None:
    transfer = mock.log.create_transfer(0)
    mock.set_responders(INVALID)
    assert mock.create_client().submit(replace(transfer, signature=bytes(64))) == Invalid()
    outcome = mock.create_client().submit(transfer)
    assert isinstance(outcome, Unknown)
    assert "another genesis" in outcome.detail


def test_busy_validator_is_retried(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)

    def refuse_three_times(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        return (BUSY if mock.validators[0].call_count <= 3 else respond_with(receipt))(context)

    mock.set_responders(refuse_three_times)
    assert mock.create_client(node_count=1).submit(receipt.transfer) == Acknowledged(receipt)


def test_timeout_is_unknown_and_retries_back_off(mock: MockNetwork) -> None:
    for responder in BUSY, fail_call, wait_for_cancellation:
        mock.set_responders(responder)
        outcome = mock.create_client().submit(mock.log.create_transfer(0), timeout_s=1)
        assert isinstance(outcome, Unknown)
    assert sum(validator.call_count for validator in mock.validators) <= 30


def test_lookup_of_an_unordered_transfer_is_not_yet_known(mock: MockNetwork) -> None:
    fields = mock.log.create_transfer(0).fields
    mock.set_responders(EXPIRED, NOT_YET_KNOWN)
    assert mock.create_client().get_receipt(fields.sender, fields.id) == NotYetKnown()


def test_empty_batch_has_no_outcomes(mock: MockNetwork) -> None:
    assert mock.create_client().submit_all([]) == []


def test_response_without_a_message_is_a_false_answer(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)
    mock.set_responders(respond_with(receipt))
    handler: grpc.RpcMethodHandler[bytes, bytes] = grpc.unary_stream_rpc_method_handler(
        lambda *_: iter(())
    )
    handlers = dict.fromkeys(["Submit", "GetReceipt", "GetStatus"], handler)
    server = grpc.server(
        ThreadPoolExecutor(4),
        [grpc.method_handlers_generic_handler("morrow.v1.Validator", handlers)],
    )
    nodes = [Node(0, f"http://127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}")]
    server.start()
    try:
        with Client(mock.log.network, nodes) as client:
            client.generate_id()
            outcome = client.submit(receipt.transfer)
            assert isinstance(outcome, Unknown)
            assert outcome.cause == UnknownCause.FALSE_ANSWER
        with Client(mock.log.network, [*nodes, mock.validators[1].node], preferred=0) as client:
            assert client.submit(receipt.transfer) == Acknowledged(receipt)
    finally:
        server.stop(None).wait()


def test_slow_refusals_of_the_preferred_validator_do_not_hold_a_lookup(mock: MockNetwork) -> None:
    """Each refusal lasts longer than a tick of the dispatcher, and is not late."""

    def refuse_slowly(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        time.sleep(0.1)
        return BUSY(context)

    def deny_slowly(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        time.sleep(1)
        return EXPIRED(context)

    mock.set_responders(refuse_slowly, deny_slowly)
    network, fields = mock.log.network, mock.log.create_transfer(0).fields
    network = replace(network, parameters=replace(network.parameters, delay_bound_ms=10_000))
    with Client(network, [it.node for it in mock.validators], preferred=0) as client:
        assert client.get_receipt(fields.sender, fields.id, timeout_s=30) == Expired()


def test_retries_leave_a_preferred_validator_that_refuses_everything(
    mock: MockNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    # A large batch exhausts the budget for copies.
    monkeypatch.setattr("morrow_client._router.Router.take_token", lambda *_: False)
    receipt, _ = order_transfers(mock)
    too_early = create_responder(
        proto.TransferResult(busy=proto.Busy(reason=proto.BUSY_REASON_TOO_EARLY))
    )

    def recover_later(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        return (too_early if mock.validators[0].call_count <= 3 else respond_with(receipt))(context)

    mock.set_responders(too_early, recover_later)
    assert mock.create_client().submit(receipt.transfer) == Acknowledged(receipt)


def test_blocked_iterable_does_not_stop_failover(mock: MockNetwork) -> None:
    receipt, _ = order_transfers(mock)
    has_failed_over, calling_thread = threading.Event(), threading.current_thread()

    def record_failover(context: grpc.ServicerContext) -> proto.TransferResult | bytes:
        has_failed_over.set()
        return respond_with(receipt)(context)

    def generate_transfers() -> Iterator[Transfer]:
        assert threading.current_thread() is calling_thread
        yield receipt.transfer
        assert has_failed_over.wait(30)

    mock.set_responders(wait_for_cancellation, record_failover)
    assert mock.create_client().submit_all(generate_transfers()) == [Acknowledged(receipt)]


def test_exception_of_the_iterable_reaches_the_caller(mock: MockNetwork) -> None:
    mock.set_responders(wait_for_cancellation)
    with pytest.raises(ZeroDivisionError):
        mock.create_client().submit_all(mock.log.create_transfer(1 // it) for it in (1, 0))
