"""The verified results of submissions and lookups."""

from dataclasses import dataclass
from enum import StrEnum

from .receipt import Receipt


class UnknownCause(StrEnum):
    """The latest obstacle to a request whose result is unknown."""

    UNREACHABLE = "unreachable"
    NO_ANSWER = "no-answer"
    FALSE_ANSWER = "false-answer"
    BUSY = "busy"
    PRUNED = "pruned"
    UNCONFIRMED_EXPIRY = "unconfirmed-expiry"
    STOPPED = "stopped"


@dataclass(frozen=True)
class Acknowledged:
    """The transfer is final and durable. The receipt has the submitted contents."""

    receipt: Receipt


@dataclass(frozen=True)
class Conflict:
    """Another transfer has this sender and id. The submitted contents will never be ordered."""

    receipt: Receipt


@dataclass(frozen=True)
class Expired:
    """The transfer is not in the log and never will be, so it is safe to pay under a new id.

    f + 1 validators, or the trusted one, have said so.
    """


@dataclass(frozen=True)
class Invalid:
    """The signature is invalid, as checked locally."""


@dataclass(frozen=True)
class Unknown:
    """The transfer may or may not be ordered. Submit the same bytes again; a new id can pay twice.

    `detail` is for people, and can quote a validator.
    """

    cause: UnknownCause
    detail: str = ""


@dataclass(frozen=True)
class Found:
    """The verified receipt of the transfer with the requested sender and id."""

    receipt: Receipt


@dataclass(frozen=True)
class NotYetKnown:
    """No validator that was asked has a receipt. The transfer may still be, or become, final."""


Outcome = Acknowledged | Conflict | Expired | Invalid | Unknown
Lookup = Found | Expired | NotYetKnown | Unknown
