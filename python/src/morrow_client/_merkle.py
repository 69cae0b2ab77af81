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


class PathVerifier:
    """Verifies paths of one tree that share their last siblings, and hashes those only once."""

    def __init__(self, root: bytes, leaf_count: int) -> None:
        self._root, self._leaf_count = root, leaf_count
        self._path: tuple[bytes, ...] = ()
        # Entry k is a node with its index and its level's size, from which the last k + 1 siblings
        # of `_path` are known to lead to the root.
        self._verified: list[tuple[bytes, int, int]] = []

    def extend_path(self, prefix: tuple[bytes, ...], shared_count: int) -> tuple[bytes, ...]:
        """Returns the next path: `prefix`, and up to `shared_count` last siblings of this one."""
        self._path = prefix + self._path[-shared_count:] if shared_count else prefix
        del self._verified[shared_count:]
        return self._path

    def verify_leaf(self, node: bytes, index: int) -> bool:
        """Returns whether the latest path leads from the leaf `node` at `index` to the root."""
        count, path, verified = self._leaf_count, self._path, self._verified
        remaining_count, states = len(path), []
        if not 0 <= index < count:
            return False
        while count > 1:
            if index ^ 1 < count:
                if remaining_count == 0:
                    return False
                state = node, index, count
                if remaining_count <= len(verified) and verified[remaining_count - 1] == state:
                    break
                states.append(state)
                sibling = path[-remaining_count]
                remaining_count -= 1
                node = hash_node(sibling, node) if index % 2 else hash_node(node, sibling)
            index, count = index // 2, (count + 1) // 2
        else:
            if remaining_count or node != self._root:
                return False
        verified[remaining_count:] = reversed(states)
        return True
