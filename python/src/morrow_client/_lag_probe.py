"""Tells a live block stream from one that replays old blocks at the live rate.

Block timestamps cannot: the local clock may be wrong, and block time may trail real time. Only a
certified header from another validator proves that the log is far ahead.
"""

import math
import threading
from collections.abc import Sequence
from contextlib import suppress

from ._block_time import fetch_header
from ._connection import Connection
from ._hedging import FETCH_ERRORS
from ._membership import Membership


class LagProbe:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        # The number of blocks in one stall timeout, at the latest probe.
        self._max_lag_blocks = 0
        self._probe_count = 0
        self._proven_height = 0

    def start_probe(
        self,
        others: Sequence[Connection],
        height: int,
        stall_timeout_s: float,
        block_interval_ms: int,
    ) -> None:
        """Asks the next of `others`, in the background, for a block well above `height`."""
        if others:
            self._max_lag_blocks = math.ceil(1000 * stall_timeout_s / block_interval_ms)
            connection = others[self._probe_count % len(others)]
            arguments = connection, height + 2 * self._max_lag_blocks, stall_timeout_s
            self._probe_count += 1
            threading.Thread(target=self._request_header, args=arguments, daemon=True).start()

    def poll_is_behind(self, height: int) -> bool:
        """Returns, once per proof, whether the log is over a stall timeout ahead of `height`."""
        proven_height, self._proven_height = self._proven_height, 0
        return proven_height >= height + self._max_lag_blocks

    def _request_header(self, connection: Connection, height: int, timeout_s: float) -> None:
        with suppress(*FETCH_ERRORS):
            header = fetch_header(self._membership, connection, height, timeout_s)
            self._proven_height = header.height
