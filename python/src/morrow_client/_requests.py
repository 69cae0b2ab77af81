"""Decides what to believe of a validator's answer. It does no IO."""

import time
from abc import ABC, abstractmethod
from enum import Enum, auto
from typing import Generic, TypeVar
from uuid import UUID

from ._claims import encode_expiry_claim, is_validly_signed
from ._connection import decode_receipt
from ._membership import Membership
from ._proto import morrow_pb2 as proto
from .errors import ProofError, StoppedError
from .memo import Memo
from .outcome import (
    Acknowledged,
    Conflict,
    Expired,
    Found,
    Invalid,
    Lookup,
    NotYetKnown,
    Outcome,
    Unknown,
    UnknownCause,
)
from .receipt import Receipt
from .transfer import Transfer

Result = TypeVar("Result")


class RetryAction(Enum):
    """What to do with a validator whose answer did not end the request."""

    RETRY_LATER = auto()
    EXCLUDE = auto()
    EXCLUDE_AND_SUSPEND = auto()


class Request(ABC, Generic[Result]):
    """One submission or lookup. It has ended once `result` is set."""

    def __init__(
        self,
        membership: Membership,
        trusted: int | None,
        message: bytes,
        sender: bytes,
        transfer_id: UUID,
    ) -> None:
        self.message = message
        self.result: Result | None = None
        self.last_failure = Unknown(UnknownCause.NO_ANSWER)
        self.membership = membership
        self._network = membership.network
        self.trusted = trusted
        self._sender = sender
        self._transfer_id = transfer_id
        # The validators that have answered `expired`, and the identity keys that have signed it.
        self._expired_by: set[int] = set()
        self.claimants = frozenset[bytes]()

    @abstractmethod
    def get_concurrency(self) -> int:
        """Returns how many validators to ask at once."""

    @abstractmethod
    def handle_answer(self, validator: int, answer: proto.TransferResult) -> RetryAction:
        """Raises `FormatError` or `ProofError` for an answer that no honest validator gives."""

    @abstractmethod
    def get_fallback_result(self) -> Result:
        """Returns the result after the timeout, or once no validator is left to ask."""

    @abstractmethod
    def get_stopped_result(self, error: StoppedError) -> Result:
        """Returns the result once the client has stopped."""

    @abstractmethod
    def confirm_expiry(self) -> None:
        """Ends the request as expired."""

    def record_claimant(self, signature: proto.ClaimSignature) -> bool:
        """Returns whether `signature` is a valid one of this transfer's expiry."""
        claim = encode_expiry_claim(self._sender, self._transfer_id.bytes)
        if is_valid := is_validly_signed(self._network, claim, signature):
            self.claimants |= {signature.identity}
        return is_valid

    def verify_inclusion(self, message: proto.Receipt) -> Receipt:
        """Raises `FormatError` or `ProofError` unless it proves a transfer with this id."""
        receipt = decode_receipt(message)
        if (receipt.transfer.fields.sender, receipt.transfer.fields.id) != (
            self._sender,
            self._transfer_id,
        ):
            raise ProofError("the receipt is for another sender or id")
        receipt.verify(self._network)
        return receipt

    def _verify_receipt(self, message: proto.Receipt) -> Receipt:
        receipt = self.verify_inclusion(message)
        # Retired shares can backdate a new transfer into one of their own heights.
        if self._network.trust.postdates_key(receipt.height, receipt.transfer.fields.created_ms):
            raise ProofError("the receipt's group key was retired before the id's creation time")
        return receipt

    def _record_expiry(self, validator: int) -> None:
        self._expired_by.add(validator)
        self.last_failure = Unknown(UnknownCause.UNCONFIRMED_EXPIRY)

    def _count_missing_claims(self) -> int:
        return self.membership.latest.count_missing_claims(self.claimants)

    def _handle_refusal(self, answer: proto.TransferResult) -> RetryAction:
        match kind := answer.WhichOneof("result"):
            case "busy":
                names = {number: name for name, number in proto.BusyReason.items()}
                self.last_failure = Unknown(UnknownCause.BUSY, names.get(answer.busy.reason, ""))
                return RetryAction.RETRY_LATER
            case "pruned":
                self.last_failure = Unknown(UnknownCause.PRUNED)
                return RetryAction.EXCLUDE
        raise ProofError(f"the result {kind} is false for this request")


class Submission(Request[Outcome]):
    def __init__(self, membership: Membership, trusted: int | None, transfer: Transfer) -> None:
        message = proto.SubmitRequest(transfer=transfer.encode())
        super().__init__(
            membership,
            trusted,
            message.SerializeToString(),
            transfer.fields.sender,
            transfer.fields.id,
        )
        self._transfer = transfer

    def confirm_expiry(self) -> None:
        self.result = Expired()

    def get_concurrency(self) -> int:
        if self._expired_by and self._may_have_expired():
            return max(1, self._count_missing_claims())
        # The local clock may be wrong. Asking no more than have claimed it, one liar adds nothing.
        return max(1, len(self._expired_by))

    def handle_answer(self, validator: int, answer: proto.TransferResult) -> RetryAction:
        fields = self._transfer.fields
        match kind := answer.WhichOneof("result"):
            case "receipt" | "conflict":
                # The contents decide between the two, whatever the validator called it.
                receipt = self._verify_receipt(getattr(answer, kind))
                is_same = receipt.transfer.fields == fields
                self.result = Acknowledged(receipt) if is_same else Conflict(receipt)
            case "expired":
                self._record_expiry(validator)
                if not self._may_have_expired():
                    # The local clock may be wrong, so the claim still counts.
                    return RetryAction.EXCLUDE_AND_SUSPEND
            case "invalid" if not self._transfer.has_valid_signature(self._network):
                self.result = Invalid()
            case "invalid":
                raise ProofError("it calls a valid transfer invalid; it may run another genesis")
            case _:
                return self._handle_refusal(answer)
        return RetryAction.EXCLUDE

    def get_stopped_result(self, error: StoppedError) -> Outcome:
        return Unknown(UnknownCause.STOPPED, str(error))

    def get_fallback_result(self) -> Outcome:
        return self.last_failure

    def is_past_deadline(self) -> bool:
        """Returns whether the latest refusal and the local clock agree on that."""
        if self.last_failure != Unknown(UnknownCause.BUSY, "BUSY_REASON_PAST_DEADLINE"):
            return False
        deadline_ms = Memo.decode(self._transfer.fields.memo).expires_at_ms
        return deadline_ms is not None and time.time() * 1000 > deadline_ms

    def _may_have_expired(self) -> bool:
        parameters = self._network.parameters
        expires_ms = self._transfer.fields.created_ms + parameters.transfer_lifetime_ms
        return time.time() * 1000 + parameters.clock_skew_ms >= expires_ms


class ReceiptLookup(Request[Lookup]):
    def __init__(
        self, membership: Membership, trusted: int | None, sender: bytes, transfer_id: UUID
    ) -> None:
        message = proto.GetReceiptRequest(sender=sender, id=transfer_id.bytes)
        super().__init__(membership, trusted, message.SerializeToString(), sender, transfer_id)
        self._not_yet_known_count = 0

    def confirm_expiry(self) -> None:
        self.result = Expired()

    def get_concurrency(self) -> int:
        if not self._expired_by and not self._not_yet_known_count:
            return 1
        missing_count = self.membership.latest.honest_threshold - self._not_yet_known_count
        return max(1, min(missing_count, self._count_missing_claims()))

    def handle_answer(self, validator: int, answer: proto.TransferResult) -> RetryAction:
        match answer.WhichOneof("result"):
            case "receipt":
                receipt = self._verify_receipt(answer.receipt)
                self.result = Found(receipt)
            case "expired":
                self._record_expiry(validator)
            case "not_yet_known":
                self._not_yet_known_count += 1
                if self._not_yet_known_count >= self.membership.latest.honest_threshold:
                    self.result = NotYetKnown()
            case _:
                return self._handle_refusal(answer)
        return RetryAction.EXCLUDE

    def get_stopped_result(self, error: StoppedError) -> Lookup:
        return Unknown(UnknownCause.STOPPED, str(error))

    def get_fallback_result(self) -> Lookup:
        return NotYetKnown() if self._not_yet_known_count else self.last_failure
