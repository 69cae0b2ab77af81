"""Checks that the gateways pay each reference once, and that the log confirms their answers."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from http import HTTPStatus

from .records import AMOUNTS_PER_REFERENCE, Block, Exchange, Report, Withdrawals

UNPAID_STATUSES = (HTTPStatus.ACCEPTED, HTTPStatus.NOT_FOUND)
UNKNOWN_STATUSES = (
    None,
    HTTPStatus.TOO_MANY_REQUESTS,
    HTTPStatus.SERVICE_UNAVAILABLE,
    HTTPStatus.GATEWAY_TIMEOUT,
)


def drop_withdrawn_exchanges(exchanges: list[Exchange], withdrawals: Withdrawals) -> list[Exchange]:
    """Drops the withdrawn receipts, and the conflicts that a withdrawn payment may have caused."""
    kept_references = {
        exchange["reference"]
        for exchange in exchanges
        if "receipt" in exchange and not withdrawals.is_withdrawn(exchange["receipt"]["height"], 0)
    }
    last_end = max((fault["end"] for fault in withdrawals.faults), default=0)

    def is_withdrawn(exchange: Exchange) -> bool:
        if "receipt" in exchange:
            return withdrawals.is_withdrawn(exchange["receipt"]["height"], exchange["request_time"])
        is_old_conflict = (
            exchange["status"] == HTTPStatus.CONFLICT and exchange["request_time"] < last_end
        )
        return is_old_conflict and exchange["reference"] not in kept_references

    return [exchange for exchange in exchanges if not is_withdrawn(exchange)]


def check_gateway(exchanges: list[Exchange], blocks: Iterable[Block], report: Report) -> None:
    """The history check compares the position in each receipt with the log."""
    senders = {exchange["receipt"]["sender"] for exchange in exchanges if "receipt" in exchange}
    if not senders:
        report.add_violation("incomplete-record", "no gateway returned a receipt")
    paid_amounts, by_reference = defaultdict(list), defaultdict(list)
    for block in blocks:
        for _, sender, _, amount in block["transfers"]:
            if sender in senders:
                paid_amounts[amount // AMOUNTS_PER_REFERENCE].append(amount)
    for exchange in exchanges:
        by_reference[exchange["reference"]].append(exchange)
    for reference, group in by_reference.items():
        amounts = paid_amounts[reference]
        if len(amounts) > 1:
            report.add_violation("double-payment", f"reference {reference} has amounts {amounts}")
        receipt_times = [exchange["time"] for exchange in group if "receipt" in exchange]
        if not receipt_times:
            report.add_violation("unacknowledged", f"reference {reference} got no receipt")
        paid_time = min(receipt_times, default=float("inf"))
        for exchange in group:
            if rule := find_broken_rule(exchange, amounts, paid_time):
                report.add_violation(rule, f"the hub has {exchange} and the log has {amounts}")
    report.figures["gateway"] = {
        "reference_count": len(by_reference),
        "statuses": dict(Counter(str(exchange["status"]) for exchange in exchanges)),
    }


def find_broken_rule(exchange: Exchange, paid_amounts: list[int], paid_time: float) -> str | None:
    """`paid_time` is when the hub first had a receipt for the reference."""
    status, amount = exchange["status"], exchange["amount"]
    if status == HTTPStatus.OK:
        receipt_amount = exchange["receipt"]["amount"]
        is_expected = receipt_amount in paid_amounts and amount in (None, receipt_amount)
        return None if is_expected else "wrong-receipt"
    if status == HTTPStatus.CONFLICT and amount is not None:
        return "false-conflict" if amount in paid_amounts else None
    if status in UNPAID_STATUSES and amount is None:
        return "false-unpaid" if exchange["request_time"] > paid_time else None
    return None if status in UNKNOWN_STATUSES else "unexpected-status"
