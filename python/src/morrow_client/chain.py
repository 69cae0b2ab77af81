"""Assembles untrusted chunks into verified, consecutive blocks."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from ._merkle import compute_root, hash_leaf
from .errors import FormatError, ProofError
from .header import CertifiedHeader, Header
from .network import Network
from .transfer import Transfer


@dataclass(frozen=True, slots=True)
class Block:
    """A durable block whose certificate, transfers and link to the previous block are verified."""

    certified: CertifiedHeader
    transfers: tuple[Transfer, ...]

    @property
    def header(self) -> Header:
        """The block's header."""
        return self.certified.header

    def iter_transfers(self) -> Iterator[tuple[int, Transfer]]:
        """Yields the transfers in log order, each with its sequence number."""
        return enumerate(self.transfers, self.header.first_sequence)


@dataclass
class _PartialBlock:
    """Its header is verified, and bounds the memory that its chunks can take."""

    certified: CertifiedHeader
    transfers: list[Transfer] = field(default_factory=list)
    leaves: list[bytes] = field(default_factory=list)
    byte_count: int = 0

    def add_transfers(self, data: bytes) -> None:
        offset = 0
        while offset < len(data):
            transfer, end = Transfer.decode_at(data, offset)
            self.transfers.append(transfer)
            self.leaves.append(hash_leaf(data[offset:end]))
            offset = end
        self.byte_count += len(data)


class ChainVerifier:
    """Verifies the log from one height on, whatever the transport."""

    def __init__(self, network: Network, from_height: int = 1) -> None:
        if from_height < 1:
            raise FormatError(f"from_height is {from_height}, expected at least 1")
        self.next_height = from_height
        self._network = network
        # A first block above height 1 rests on its certificate alone.
        self._next_link = (network.id, 1) if from_height == 1 else None
        self._partial: _PartialBlock | None = None

    def discard_partial_block(self) -> None:
        """Forgets the chunks of an incomplete block, before a switch to another stream."""
        self._partial = None

    def handle_chunk(
        self, certified: CertifiedHeader, first_position: int, transfers: bytes
    ) -> Block | None:
        """Returns the block that the chunk completes, if any.

        `FormatError` or `ProofError` discards the incomplete block.
        """
        block, self._partial = self._partial or self._start_block(certified), None
        header = block.certified.header
        if (
            certified != block.certified
            or first_position != len(block.leaves)
            or bool(transfers) != bool(header.transfer_count)
            or block.byte_count + len(transfers) > header.transfer_bytes
        ):
            raise ProofError(f"a chunk of height {header.height} does not continue the block")
        block.add_transfers(transfers)
        count = len(block.leaves)
        if count < header.transfer_count:
            self._partial = block
            return None
        if count > header.transfer_count or compute_root(block.leaves) != header.transfers_root:
            raise ProofError(f"the transfers of height {header.height} do not match its header")
        self.next_height += 1
        self._next_link = (header.compute_digest(), header.first_sequence + count)
        return Block(certified, tuple(block.transfers))

    def _start_block(self, certified: CertifiedHeader) -> _PartialBlock:
        header = certified.header
        if header.height != self.next_height:
            raise ProofError(f"received height {header.height}, expected {self.next_height}")
        certified.verify(self._network)
        if self._next_link not in (None, (header.previous, header.first_sequence)):
            raise ProofError(f"the header of height {header.height} does not continue the log")
        return _PartialBlock(certified)
