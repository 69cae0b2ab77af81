"""The Merkle tree of RFC 6962, over SHA-256."""

from collections.abc import Sequence
from hashlib import sha256


def hash_leaf(data: bytes) -> bytes:
    return sha256(b"\x00" + data).digest()


def hash_node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\x01" + left + right).digest()


def compute_root(leaves: Sequence[bytes]) -> bytes:
    level = list(leaves)
    while len(level) > 1:
        unpaired = level[-1:] if len(level) % 2 else []
        level = list(map(hash_node, level[::2], level[1::2])) + unpaired
    return level[0] if level else sha256().digest()


def compute_path_root(leaf: bytes, index: int, count: int, path: Sequence[bytes]) -> bytes | None:
    """Returns `None` if the length of `path` does not fit leaf `index` of `count`."""
    if not 0 <= index < count:
        return None
    node, siblings = leaf, iter(path)
    while count > 1:
        if index ^ 1 < count:
            if (sibling := next(siblings, None)) is None:
                return None
            node = hash_node(sibling, node) if index % 2 else hash_node(node, sibling)
        index, count = index // 2, (count + 1) // 2
    return node if next(siblings, None) is None else None
