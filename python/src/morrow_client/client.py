"""The connection to a network."""

import random
import time
from collections.abc import Generator, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self
from uuid import UUID

from ._block_time import BlockTimeCache
from ._connection import Connection, parse_target
from ._dispatcher import LookupDispatcher
from ._encoding import StrPath, check_bytes, check_integer
from ._epoch_proof import EpochProver
from ._follower import Follower
from ._membership import MAX_MEMBER_IDS, Membership
from ._request_queue import MAX_PENDING_REQUESTS
from ._requests import ReceiptLookup
from ._router import Router
from ._submit_dispatcher import SubmitDispatcher, get_attempt_timeout_s
from ._tls_keys import check_key_types
from .chain import Block
from .errors import FormatError, StoppedError
from .keys import SigningKey
from .network import Network
from .nodes import Node, load_nodes
from .outcome import Expired, Lookup, Outcome, Unknown, UnknownCause
from .transfer import Transfer, check_transfer_id, generate_transfer_id

_CLOSE_TIMEOUT_S = 1.0


class Client:
    """Talks to several validators and believes none. Threads can share one client."""

    def __init__(
        self,
        network: Network,
        nodes: Sequence[Node],
        *,
        preferred: int | None = None,
        trusted: int | None = None,
        sheds_overload: bool = False,
    ) -> None:
        """Checks the arguments. Connections open at their first use.

        `preferred` is the index of the validator to ask first; the others follow in random order.
        `trusted` is the index of a validator whose `expired` is believed alone. If that validator
        lies, the bank may pay twice. With `sheds_overload`, a lasting overload ends the excess
        submissions at once as `Unknown`; otherwise they wait, which suits a large batch.
        """
        _check_nodes(nodes, {"preferred": preferred, "trusted": trusted})
        check_key_types(nodes)
        self.network = network
        self._membership = Membership(network)
        self._trusted = trusted
        shuffled = random.SystemRandom().sample(nodes, len(nodes))
        shuffled.sort(key=lambda node: (node.index != preferred, node.index != trusted))
        self._connections = [Connection(node, network.id) for node in shuffled]
        self._epochs = EpochProver(self._membership, self._connections)
        self._block_time = BlockTimeCache(self._membership, self._connections)
        self._sheds_overload = sheds_overload
        delay_bound_s = network.parameters.delay_bound_ms / 1000
        self._router = Router(len(nodes), delay_bound_s, get_attempt_timeout_s(network.parameters))

    @classmethod
    def from_directory(
        cls,
        directory: StrPath,
        *,
        preferred: int | None = None,
        trusted: int | None = None,
        sheds_overload: bool = False,
    ) -> Self:
        """Reads `genesis.json` and `nodes.json` from `directory`."""
        network = Network.load(Path(directory, "genesis.json"))
        nodes = load_nodes(Path(directory, "nodes.json"))
        return cls(
            network, nodes, preferred=preferred, trusted=trusted, sheds_overload=sheds_overload
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes every connection. What takes over a second continues in the background."""
        deadline = time.monotonic() + _CLOSE_TIMEOUT_S
        for thread in [it for connection in self._connections for it in connection.close()]:
            if thread.is_alive():
                thread.join(max(0, deadline - time.monotonic()))

    def generate_id(self, key: SigningKey | None = None) -> UUID:
        """Returns a random id, created at the later of the local clock and verified block time.

        Block time is cached for up to 10 s. If no validator provides it, the local clock is used.
        Pass a `key` that has a predecessor, which owns the ids of the 30 s after their cutover.
        """
        now_ms = max(self._block_time.get_timestamp_ms(), time.time_ns() // 1_000_000)
        return key.generate_id(now_ms) if key else generate_transfer_id(now_ms)

    def submit(self, transfer: Transfer, *, timeout_s: float | None = None) -> Outcome:
        """Submits `transfer`, with retries and failover, and waits for its verified outcome.

        After `timeout_s`, by default at least 60, the outcome is `Unknown`. Submitting the same
        transfer again is always safe.
        """
        return self.submit_all([transfer], timeout_s=timeout_s)[0]

    def submit_all(
        self, transfers: Iterable[Transfer], *, timeout_s: float | None = None
    ) -> list[Outcome]:
        """Submits many transfers at once, and returns one outcome each, in their order.

        The log may order them differently. `timeout_s` applies to each transfer. If the client
        stops, the pending transfers end as `Unknown`, and later calls raise `StoppedError`.
        """
        self._membership.require_running()
        dispatcher = SubmitDispatcher(
            self._connections,
            self._epochs,
            self._router,
            _check_timeout(timeout_s),
            sheds_overload=self._sheds_overload,
            trusted=self._trusted,
        )
        creation_times = []

        def record_transfer(transfer: Transfer) -> Transfer:
            creation_times.append(transfer.fields.created_ms)
            return transfer

        submissions = map(record_transfer, transfers)
        # A list cannot block, so a short one needs no second thread.
        is_short_list = isinstance(transfers, list) and len(transfers) <= MAX_PENDING_REQUESTS
        outcomes = dispatcher.run_requests(list(submissions) if is_short_list else submissions)
        pairs = zip(creation_times, outcomes, strict=True)
        if expired_times := [it for it, outcome in pairs if isinstance(outcome, Expired)]:
            self._block_time.record_expiry(max(expired_times))
        self._check_unconfirmed_expiries(outcomes)
        return outcomes

    def get_receipt(
        self, sender: bytes, transfer_id: UUID, *, timeout_s: float | None = None
    ) -> Lookup:
        """Looks up a transfer without submitting it. No single validator's denial is believed."""
        check_bytes("sender", sender, 32)
        dispatcher = LookupDispatcher(
            self._connections,
            self._epochs,
            "GetReceipt",
            _check_timeout(timeout_s),
        )
        lookup = ReceiptLookup(
            self._membership, self._trusted, sender, check_transfer_id(transfer_id)
        )
        results = dispatcher.run_requests([lookup])
        self._check_unconfirmed_expiries(results)
        self._membership.require_running()
        return results[0]

    def _check_unconfirmed_expiries(self, results: Sequence[Outcome | Lookup]) -> None:
        """No claim of a later generation verifies, so its expiries look unconfirmed."""
        if Unknown(UnknownCause.UNCONFIRMED_EXPIRY) in results:
            with suppress(StoppedError):
                self.check_generation()

    def check_generation(self) -> bool:
        """Returns whether the nodes confirm that no generation has withdrawn blocks.

        `follow` does that for each block. It raises `StoppedError` if the genesis file must be
        replaced.
        """
        return self._epochs.generation_check.check_generation()

    def follow(
        self,
        from_height: int = 1,
        to_height: int | None = None,
        *,
        unavailable_timeout_s: float = 30.0,
    ) -> Generator[Block, None, None]:
        """Yields each durable block once, in order and verified, running on into live ones.

        It raises `UnavailableError` if every validator refuses a block, or if for
        `unavailable_timeout_s` none has offered a stream, or f + 1 have pruned the block and no
        other sends it. Waiting for a block that does not exist yet is no error.
        It raises `StoppedError` if the genesis file must be replaced.
        """
        check_integer("from_height", from_height, 64)
        if to_height is not None:
            check_integer("to_height", to_height, 64)
        return Follower(
            self._epochs, self._connections, from_height, to_height, unavailable_timeout_s
        ).iter_blocks()


def _check_timeout(timeout_s: float | None) -> float | None:
    if timeout_s is not None and not timeout_s > 0:
        raise FormatError(f"timeout_s is {timeout_s}, expected a positive number")
    return timeout_s


def _check_nodes(nodes: Sequence[Node], roles: dict[str, int | None]) -> None:
    """No validator may count twice toward f + 1."""
    indexes = {node.index for node in nodes}
    if not nodes:
        raise FormatError("the node list is empty")
    if len(indexes) != len(nodes) or len(set(map(parse_target, nodes))) != len(nodes):
        raise FormatError("the node list has a validator index or an address more than once")
    if unknown := indexes - set(range(MAX_MEMBER_IDS)):
        raise FormatError(f"the indexes {sorted(unknown)} are not from 0 to {MAX_MEMBER_IDS - 1}")
    for role, index in roles.items():
        if index is not None and index not in indexes:
            raise FormatError(f"{role} is {index}, which is not in the node list")
