"""The router in virtual time, with Δ = 100 ms and one-second blocks."""

import math
from collections import Counter

from morrow_client._router import PREFERRED, Router

MAX_QUEUE_S = 0.3


class Lanes:
    """Each lane takes `rate` transfers a second, and refuses once its queue is full."""

    def __init__(self, count: int, rate: int) -> None:
        self.router = Router(count, 0.1, 1.8)
        self.free_at = [0.0] * count
        self.rate = rate
        self.queue_times_s: list[float] = []
        self.busy_count = 0

    def submit_transfer(self, now: float) -> int | None:
        self.router.record_submission()
        while (position := self.router.choose_validator(now, lambda _: True)) is not None:
            self.router.record_send(now, position)
            queue_time_s = max(0, self.free_at[position] - now)
            if queue_time_s < MAX_QUEUE_S:
                self.free_at[position] = now + queue_time_s + 1 / self.rate
                self.queue_times_s.append(queue_time_s)
                return position
            self.busy_count += 1
            self.router.record_refusal(now, position, now)
        self.router.record_saturation(now)
        return None

    def run_load(self, seconds: range, rate: int, lagging: range = range(0)) -> Counter[int]:
        """Returns the accepted transfers by validator. The `lagging` ones answer 250 ms late."""
        counts = Counter[int]()
        for second in seconds:
            times = [second + number / rate for number in range(rate)]
            sends = [(p, now) for now in times if (p := self.submit_transfer(now)) is not None]
            for position, sent_at in sorted(sends, key=lambda send: send[0] in lagging):
                now = second + 1 + 0.25 * (position in lagging)
                self.router.record_receipt(now, position, sent_at, second)
                self.router.record_outcome()
                self.router.record_delivery(now, position, sent_at, second)
                counts[position] += 1
        return counts


def test_excess_spreads_evenly_and_leaves_the_queues_empty() -> None:
    lanes = Lanes(150, 100)
    counts = lanes.run_load(range(12), 4000)
    assert counts.total() == 12 * 4000
    assert lanes.busy_count < 100
    assert sorted(lanes.queue_times_s)[counts.total() * 99 // 100] < 0.01
    del counts[PREFERRED]
    assert max(counts.values()) < 1.2 * 12 * 4000 / 149


def test_lagging_validators_lose_their_traffic() -> None:
    lanes, lagging = Lanes(31, 1000), range(1, 31, 3)
    lanes.run_load(range(3), 4000, lagging)
    counts = lanes.run_load(range(3, 13), 4000, lagging)
    assert sum(counts[position] for position in lagging) < counts.total() / 200


def test_lasting_overload_keeps_the_lanes_full_and_has_an_excess() -> None:
    lanes = Lanes(16, 250)
    lanes.run_load(range(2), 6000)
    assert not lanes.router.is_excess(2, 0)
    assert lanes.run_load(range(2, 8), 6000).total() > 0.95 * 6 * 4000
    assert lanes.busy_count < 8 * 6000 / 20
    assert lanes.router.is_excess(8, 7.7)


def test_uneven_blocks_do_not_hide_an_overload() -> None:
    router = Router(4, 0.1, 1.8)
    for second in range(1, 21):
        for _ in range(9):
            router.record_submission()
        router.record_saturation(second)
        for _ in range(10 if second % 3 else 0):
            router.record_receipt(second, PREFERRED, 0, height=second)
            router.record_outcome()
    assert router.is_excess(20, 0)


def test_shrinking_backlog_has_no_excess() -> None:
    router = Router(4, 0.1, 1.8)
    for _ in range(10):
        router.record_submission()
    for second in range(1, 10):
        router.record_saturation(second)
        router.record_receipt(second, PREFERRED, 0, height=second)
        router.record_outcome()
        assert not router.is_excess(second, 0)


def test_withheld_receipts_do_not_make_a_stall_an_overload() -> None:
    router = Router(4, 0.1, 1.8)
    for second in range(1, 10):
        router.record_submission()
        router.record_saturation(second)
        router.record_receipt(second, PREFERRED, 0, height=1)
        assert not router.is_excess(second, 0)


def test_stall_allows_few_resends() -> None:
    router = Router(150, 0.1, 1.8)
    assert sum(router.take_token(number / 1000) for number in range(12_000)) < 200
    assert not router.is_overtaken(12, -math.inf)


def test_recovered_validator_is_not_sent_the_whole_backlog() -> None:
    lanes = Lanes(1, 1_000_000)
    lanes.router.record_refusal(0, PREFERRED, 0)
    assert sum(lanes.submit_transfer(5) is not None for _ in range(4000)) == 512
