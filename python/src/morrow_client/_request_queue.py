"""Passes requests from the application's iterable to a dispatcher on another thread.

The iterable may block, which must not stop the timers. It stays on the calling thread, because it
may use objects that are bound to that thread, such as a database connection.
"""

import threading
from collections import deque
from collections.abc import Callable, Iterable
from typing import Generic, TypeVar

from ._hedging import start_thread

MAX_PENDING_REQUESTS = 4096

_Item = TypeVar("_Item")


class RequestQueue(Generic[_Item]):
    def __init__(self) -> None:
        self.items = deque[tuple[int, _Item]]()
        self.is_complete = False
        self.is_cancelled = False
        self._capacity = threading.Semaphore(MAX_PENDING_REQUESTS - 1)

    def release_capacity(self, item_count: int = 1) -> None:
        self._capacity.release(item_count)

    def feed_consumer(
        self, items: Iterable[_Item], consume: Callable[[], None], wake_consumer: Callable[[], None]
    ) -> None:
        """Returns once `consume` has, and raises the exception of either side."""
        if isinstance(items, list):
            self.items.extend(enumerate(items))
            self.is_complete = True
            return consume()
        consumer = start_thread(consume)
        consumer.add_done_callback(lambda _: self._capacity.release())
        try:
            for item in enumerate(items):
                self.items.append(item)
                if len(self.items) == 1:
                    wake_consumer()
                self._capacity.acquire()
                if consumer.done():
                    break
            self.is_complete = True
            wake_consumer()
            return consumer.result()
        finally:
            self.is_cancelled = True
            consumer.exception()
