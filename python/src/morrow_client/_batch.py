"""Many transfers that are routed as one request, through `SubmitBatch`. It does no IO."""

from collections.abc import Callable

from ._connection import decode_certified, decode_path
from ._membership import Membership
from ._merkle import PathVerifier, hash_leaf
from ._proto import morrow_pb2 as proto
from ._requests import RetryAction, Submission
from .errors import FormatError, ProofError
from .outcome import Acknowledged, Outcome
from .receipt import Receipt
from .transfer import Transfer

# Whether a receipt with that header and an id of that time needs a request before it is believed.
NeedsCheck = Callable[[proto.CertifiedHeader, int], bool]
_VALIDATOR_REFUSALS = (proto.BUSY_REASON_OVERLOADED, proto.BUSY_REASON_BEHIND)


class Batch(Submission):
    """Handles only new receipts and refusals.

    After any other answer it `needs_split`, and its `remaining` transfers continue one by one.
    """

    def __init__(self, membership: Membership, transfers: list[tuple[int, Transfer]]) -> None:
        """`transfers` has the index of each outcome."""
        super().__init__(membership, None, transfers[0][1])
        self.outcomes: dict[int, Outcome] = {}
        self.remaining = {index: (transfer, transfer.encode()) for index, transfer in transfers}
        self.needs_split = False
        self.message = self.encode_request()

    def encode_request(self) -> bytes:
        """The tags of its response are positions in the present `remaining`."""
        transfers = [data for _, data in self.remaining.values()]
        return proto.SubmitBatchRequest(transfers=transfers).SerializeToString()

    def handle_response(
        self, indexes: list[int], response: proto.SubmitBatchResponse, needs_check: NeedsCheck
    ) -> RetryAction:
        """`indexes` has the keys of `remaining` at the time of the request."""
        sizes = [len(it.entries) for it in response.blocks]
        sizes += [len(it.results) for it in response.results]
        if sum(sizes) != len(indexes) or 0 in sizes:
            raise FormatError(f"the response has {sum(sizes)} results, expected {len(indexes)}")
        index_by_tag, refused = dict(enumerate(indexes)), set[int | None]()
        for block in response.blocks:
            self._handle_block(index_by_tag, block, needs_check)
        for entry in (it for group in response.results for it in group.results):
            if entry.result.busy.reason in _VALIDATOR_REFUSALS:
                if not refused:
                    self._handle_refusal(entry.result)
                refused.add(index_by_tag.get(entry.tag))
        self.needs_split = not refused.issuperset(self.remaining)
        return RetryAction.RETRY_LATER

    def _handle_block(
        self, index_by_tag: dict[int, int], block: proto.BlockReceipts, needs_check: NeedsCheck
    ) -> None:
        # An id starts with its creation time.
        newest = max((data for _, data in self.remaining.values()), default=b"")
        if needs_check(block.certified, int.from_bytes(newest[:6])):
            return
        certified = decode_certified(block.certified)
        certified.verify(self._network)
        verifier = PathVerifier(certified.header.transfers_root, certified.header.transfer_count)
        for entry in block.entries:
            index = index_by_tag.get(entry.tag, -1)
            path = verifier.extend_path(decode_path(entry.path_prefix), entry.shared_sibling_count)
            if entry.transfer or index not in self.remaining:
                continue
            transfer, data = self.remaining[index]
            if not verifier.verify_leaf(hash_leaf(data), position := entry.position):
                raise ProofError(f"the path of position {position} does not lead to transfers_root")
            del self.remaining[index]
            self.outcomes[index] = Acknowledged(Receipt(certified, position, path, transfer))
            if not self.remaining:
                self.result = self.outcomes[index]
