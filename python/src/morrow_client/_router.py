"""Chooses the validator for each submission, and limits resends. It has no clock and does no IO.

The rules are those of the Rust client, which `journal/client-rules.md` lists. Validators
are named by their position in the client's order, in which the preferred one is first.
"""

import math
import threading
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import chain
from statistics import median_high

from ._delay_estimate import DelayEstimates
from ._load_pauses import LoadPauses
from ._pacer import Pacer, QueueState
from ._send_window import SendWindow

PREFERRED = 0

_MIN_PROVEN_COUNT = 4
# At most one of this many transfers probes an unproven validator that is not needed.
_PROBE_INTERVAL = 512
# In units of Δ, the delay that a transfer risks.
_PREFERRED_QUEUE_COST = 1
_UNPROVEN_COST = 2
_QUEUE_COST = 3
# It exceeds the sum of the costs above, so a validator with a stale call is a last choice.
_WITHHOLDING_COST = 6
# In a long stall, a validator other than the preferred one gets no more than this many open calls.
# Honest validators refuse once they are full, so those that never answer would get all the rest.
_MAX_STALL_CALLS = 8
# A lag is remembered for this many times its length.
_LAG_MEMORY_FACTOR = 200
_BLOCK_HISTORY_LENGTH = 32
# Honest validators deliver the receipts of one block within this many Δ of each other.
_RECEIPT_SPREAD = 3
# A late receipt overtakes a transfer only if its own was sent this many Δ later.
_LATE_RECEIPT_MARGIN = 6
# In attempt timeouts, how long the holders of such a transfer must have delivered nothing.
_STALE_FACTOR = 2
# A token pays for a resend without evidence that another validator would be faster.
_MAX_TOKENS = 128.0
_TOKENS_PER_S = 5
_SUBMISSIONS_PER_TOKEN = 200
# An overload lasts once the backlog has reached a new peak in this many periods, each of at least
# half an attempt timeout without the delay estimate.
_MIN_GROWTH_PERIODS = 4
# Large blocks can keep the backlog of an overload below its peak for this many periods in a row.
# Pauses of the load can do so for longer, so a period with a standing queue does not count.
_MAX_DIP_PERIODS = 2
# In units of Δ, how long a transfer may wait for capacity in a lasting overload.
_MAX_OVERLOAD_WAIT = 2


@dataclass
class _Link:
    pacer: Pacer
    is_proven: bool = False
    delivered_at: float = -math.inf
    sent_at: float = -math.inf
    # It left transfers unanswered while others delivered later ones, and has delivered none since.
    has_withheld: bool = False
    lag_forgotten_at: float = -math.inf
    # The send time of each request that it holds, oldest first.
    open_calls: dict[Hashable, float] = field(default_factory=dict)

    def get_lag(self, now: float) -> float:
        return max(0, self.lag_forgotten_at - now) / _LAG_MEMORY_FACTOR


@dataclass
class _BlockTimes:
    first_received_at: float
    latest_sent_at: float


class Router:
    """All threads of a client share one router, and hold `lock` while they use it."""

    def __init__(
        self, validator_count: int, delay_bound_s: float, attempt_timeout_s: float
    ) -> None:
        self.lock = threading.Lock()
        self.window = SendWindow()
        self.delay_estimates = DelayEstimates(validator_count)
        self.attempt_timeout_s = attempt_timeout_s
        # The same without the validators' delay estimate. An overload of slow processors raises
        # that estimate, which must not delay its detection.
        self._base_timeout_s = attempt_timeout_s
        self._delay_bound_s = delay_bound_s
        self._links = [_Link(Pacer(delay_bound_s)) for _ in range(validator_count)]
        self._cursor = 1
        self._proven_count = 0
        self._lag_tolerance_s = 0.0
        self._blocks: dict[int, _BlockTimes] = {}
        # The arrival and send times of the receipts that `_on_time_sent_at` does not count yet.
        self._recent_receipts = deque[tuple[float, float]]()
        # The same for all deliveries, also late ones, and `_delivered_sent_at`.
        self._recent_deliveries = deque[tuple[float, float]]()
        self._delivered_sent_at = -math.inf
        self._load_pauses = LoadPauses()
        self._tokens = _MAX_TOKENS
        self._submissions_since_probe = 0
        self._updated_at = self._progress_at = self._on_time_sent_at = -math.inf
        self._saturated_at = self._blocked_at = self._period_started_at = -math.inf
        self._known_height = -1
        # The start of the first call since the latest progress, so that an idle time is no stall.
        self._waiting_since: float | None = None
        # Submissions less outcomes in the current period. A shed transfer does not count as an
        # outcome, or shedding would end the overload.
        self._backlog_growth = 0
        self._growth_period_count = 0
        # How far the backlog was below its peak at the period's start, and for how many periods.
        self._dip_size = self._dip_period_count = 0
        # Whether a transfer of the current period had already waited for a whole period.
        self._has_standing_queue = False
        # Whether one was already overdue at the latest block, so that no stall explains its wait.
        self._has_overdue_queue = False
        # Whether one was shed. Such a load will not drain the backlog of a stall either.
        self._has_shed = False
        # For this many more periods, a late block shows a slow network instead of a new stall.
        self._slow_period_count = 0

    def set_timing(
        self, delay_bound_s: float, attempt_timeout_s: float, base_timeout_s: float
    ) -> None:
        self.attempt_timeout_s, self._base_timeout_s = attempt_timeout_s, base_timeout_s
        if delay_bound_s != self._delay_bound_s:
            self._delay_bound_s = delay_bound_s
            for link in self._links:
                link.pacer = Pacer(delay_bound_s)

    def record_outcome(self) -> None:
        self._backlog_growth -= 1

    def record_shedding(self) -> None:
        """Call before the transfer's `record_outcome`."""
        self._has_shed = True
        self._backlog_growth += 1

    def record_submission(self) -> None:
        self._backlog_growth += 1
        self._load_pauses.submission_count += 1
        self._submissions_since_probe += 1
        self._tokens += 1 / _SUBMISSIONS_PER_TOKEN

    def choose_validator(self, now: float, is_allowed: Callable[[int], bool]) -> int | None:
        """Returns the allowed validator with the lowest cost, or `None` if all are full."""
        self._update_estimates(now)
        best, best_cost = None, math.inf
        if is_allowed(PREFERRED):
            state = self._get_queue_state(now, PREFERRED)
            if state is QueueState.EMPTY:
                return PREFERRED
            if state is QueueState.FILLING:
                best, best_cost = PREFERRED, _PREFERRED_QUEUE_COST
        is_probe_due = self._submissions_since_probe >= _PROBE_INTERVAL
        self._submissions_since_probe *= not is_probe_due
        for position in filter(is_allowed, self._iter_open(now)):
            link = self._links[position]
            excess_lag_s = max(0, link.get_lag(now) - self._lag_tolerance_s)
            if is_probe_due and not link.is_proven and excess_lag_s == 0:
                return position
            cost = (
                excess_lag_s / self._delay_bound_s
                + _UNPROVEN_COST * (not link.is_proven or self._proven_count < _MIN_PROVEN_COUNT)
                + _QUEUE_COST * (link.pacer.get_queue_state(now) is QueueState.FILLING)
                + _WITHHOLDING_COST * self._has_stale_call(now, link)
            )
            if cost < best_cost:
                best, best_cost = position, cost
            if cost == 0 and not is_probe_due:
                break
        return best

    def has_capacity(self, now: float, position: int) -> bool:
        return self._get_queue_state(now, position) is not QueueState.FULL

    def is_proven(self, position: int) -> bool:
        return self._links[position].is_proven

    def is_overtaken(self, now: float, sent_at: float) -> bool:
        """Returns whether a transfer that was sent after `sent_at` had its receipt on time."""
        self._update_estimates(now)
        return self._on_time_sent_at > sent_at + self._delay_bound_s

    def is_withheld(self, now: float, sent_at: float, holders: Iterable[int]) -> bool:
        """Returns whether `holders` deliver nothing, while others deliver later transfers.

        In an overload no receipt may be on time, so that no transfer is overtaken.
        """
        self._update_estimates(now)
        stale_at = now - _STALE_FACTOR * self.attempt_timeout_s
        return (
            sent_at <= stale_at
            and self._delivered_sent_at > sent_at + _LATE_RECEIPT_MARGIN * self._delay_bound_s
            and not self._is_stalled(now)
            and all(self._links[position].delivered_at < stale_at for position in holders)
        )

    def take_token(self, now: float) -> bool:
        self._update_estimates(now)
        has_token = self._tokens >= 1
        self._tokens -= has_token
        return has_token

    def record_send(self, now: float, position: int) -> None:
        if position != PREFERRED:
            self._cursor = position + 1
            if self._is_stall_probe(now, position):
                self.take_token(now)
        self._links[position].sent_at = now
        self._links[position].pacer.record_send(now)

    def record_call_start(self, now: float, position: int, request: Hashable) -> None:
        self._links[position].open_calls[request] = now
        if self._waiting_since is None:
            self._waiting_since = now

    def record_call_end(self, position: int, request: Hashable) -> None:
        self._links[position].open_calls.pop(request, None)

    def record_withholding(self, position: int) -> None:
        self._links[position].has_withheld = True

    def record_refusal(self, now: float, position: int, sent_at: float) -> None:
        link = self._links[position]
        is_delivering = now <= link.delivered_at + self.attempt_timeout_s
        link.pacer.record_refusal(now, sent_at, is_delivering=is_delivering)

    def record_progress(self, now: float, position: int) -> None:
        """A new block or a confirmed expiry ends a stall."""
        for link in self._links if self._is_stalled(now) else [self._links[position]]:
            link.pacer.forget_outage()
        if self._is_long_stall(now):
            # One refusal in the stall would rank an honest validator behind a silent one.
            for link in self._links:
                link.pacer.forget_refusal_without_rate()
        self._progress_at, self._waiting_since = now, None

    def record_receipt(self, now: float, position: int, sent_at: float, height: int) -> None:
        """Records any receipt, even one that the validator may have relayed or withheld."""
        self._links[position].pacer.forget_outage()
        if height > self._known_height:
            self._known_height = height
            self._update_backlog(now)
            self.record_progress(now, position)
        if now <= sent_at + self.attempt_timeout_s:
            self._recent_receipts.append((now, sent_at))

    def record_delivery(self, now: float, position: int, sent_at: float, height: int) -> None:
        """Records the receipt of a transfer that no other validator held."""
        earlier = (times.latest_sent_at for key, times in self._blocks.items() if key < height)
        previous_sent_at = max(earlier, default=-math.inf)
        times = self._blocks.setdefault(height, _BlockTimes(now, sent_at))
        # A block that was known before the send proves nothing about the present service.
        if sent_at > times.first_received_at:
            return
        times.latest_sent_at = max(times.latest_sent_at, sent_at)
        if len(self._blocks) > _BLOCK_HISTORY_LENGTH:
            del self._blocks[min(self._blocks)]
        self.record_lag(now, position, previous_sent_at - sent_at + now - times.first_received_at)
        link = self._links[position]
        link.delivered_at, link.has_withheld = now, False
        self._recent_deliveries.append((now, sent_at))
        link.is_proven |= now <= sent_at + self.attempt_timeout_s

    def record_lag(self, now: float, position: int, lag_s: float) -> None:
        link = self._links[position]
        forgotten_at = now + _LAG_MEMORY_FACTOR * min(lag_s, self.attempt_timeout_s)
        link.lag_forgotten_at = max(link.lag_forgotten_at, forgotten_at)

    def record_saturation(self, now: float) -> None:
        """Records that no validator can take a new transfer."""
        self._saturated_at = self._blocked_at = now

    def record_full_window(self, now: float) -> None:
        """While receipts are on time, the window is only growing."""
        if self.window.is_late:
            self._blocked_at = now

    def is_saturated(self, now: float) -> bool:
        """Spares each waiting transfer a search that has just failed."""
        return now < self._saturated_at + self._delay_bound_s / 4

    def record_wait(self, now: float, submitted_at: float) -> None:
        """Call for each transfer that no validator holds."""
        self._update_estimates(now)
        self._has_standing_queue |= now > submitted_at + self._base_timeout_s / 2
        self._has_overdue_queue |= self._progress_at > submitted_at + self.attempt_timeout_s

    def is_excess(self, now: float, submitted_at: float) -> bool:
        """Returns whether a transfer that no validator holds is the excess of an overload."""
        max_wait_s = _MAX_OVERLOAD_WAIT * self._delay_bound_s
        return (
            now >= submitted_at + max_wait_s + self._load_pauses.get_burst_wait_s(now)
            and now < self._blocked_at + max_wait_s
            and self._growth_period_count >= _MIN_GROWTH_PERIODS
            and not self._is_stalled(now)
        )

    def _update_backlog(self, now: float) -> None:
        """Only the first receipt of a block ends a period, so none ends during a stall."""
        period_s = self._base_timeout_s / 2
        if now < self._period_started_at + period_s:
            return
        was_saturated = self._blocked_at > self._period_started_at
        is_stalled = self._is_stalled(now)
        is_short_stall = now < self._progress_at + _STALE_FACTOR * self.attempt_timeout_s
        was_overloaded = self._has_shed or (self._has_overdue_queue and is_short_stall)
        is_new_stall = is_stalled and self._slow_period_count == 0 and not was_overloaded
        may_be_overload = was_saturated and not is_new_stall
        if may_be_overload and self._backlog_growth > self._dip_size:
            self._growth_period_count += 1
            self._dip_size = self._dip_period_count = 0
        elif may_be_overload and self._has_standing_queue:
            self._dip_size -= self._backlog_growth
            self._dip_period_count = 0
        elif may_be_overload and self._dip_period_count < _MAX_DIP_PERIODS:
            self._dip_size -= self._backlog_growth
            self._dip_period_count += 1
        else:
            self._growth_period_count = self._dip_size = self._dip_period_count = 0
        self._slow_period_count = (
            _MIN_GROWTH_PERIODS if is_stalled else max(self._slow_period_count - 1, 0)
        )
        self._period_started_at, self._backlog_growth = now, 0
        self._has_standing_queue = self._has_overdue_queue = self._has_shed = False

    def _get_queue_state(self, now: float, position: int) -> QueueState:
        """A validator that never answers would take all the excess, so it gets only probes."""
        link = self._links[position]
        is_probe_due = now >= link.sent_at + self.attempt_timeout_s
        if link.has_withheld and not is_probe_due and not self._is_stalled(now):
            return QueueState.FULL
        return link.pacer.get_queue_state(now)

    def _has_stale_call(self, now: float, link: _Link) -> bool:
        """Returns whether the validator holds a stale request and has no recent receipt."""
        stale_at = now - _STALE_FACTOR * self.attempt_timeout_s
        return max(next(iter(link.open_calls.values()), now), link.delivered_at) <= stale_at

    def _iter_open(self, now: float) -> Iterator[int]:
        """Starts after the latest recipient, so that load spreads evenly over equal validators."""
        is_long_stall = self._is_long_stall(now)
        for position in chain(range(self._cursor, len(self._links)), range(1, self._cursor)):
            if is_long_stall and len(self._links[position].open_calls) >= _MAX_STALL_CALLS:
                continue
            if self.has_capacity(now, position) and (
                self._tokens >= 1 or not self._is_stall_probe(now, position)
            ):
                yield position

    def _is_stalled(self, now: float) -> bool:
        return now > self._progress_at + self.attempt_timeout_s

    def _is_long_stall(self, now: float) -> bool:
        stale_at = now - _STALE_FACTOR * self.attempt_timeout_s
        return self._waiting_since is not None and self._waiting_since < stale_at

    def _is_stall_probe(self, now: float, position: int) -> bool:
        """In a stall every validator refuses, so asking one again costs a token."""
        return self._links[position].pacer.pause_count > 0 and self._is_stalled(now)

    def _update_estimates(self, now: float) -> None:
        if now < self._updated_at + self._delay_bound_s / 4:
            return
        self._tokens = min(self._tokens + _TOKENS_PER_S * (now - self._updated_at), _MAX_TOKENS)
        self._updated_at = now
        cutoff = now - _RECEIPT_SPREAD * self._delay_bound_s
        while self._recent_receipts and self._recent_receipts[0][0] <= cutoff:
            self._on_time_sent_at = max(self._on_time_sent_at, self._recent_receipts.popleft()[1])
        cutoff = now - self.attempt_timeout_s
        while self._recent_deliveries and self._recent_deliveries[0][0] <= cutoff:
            _, sent_at = self._recent_deliveries.popleft()
            self._delivered_sent_at = max(self._delivered_sent_at, sent_at)
        self._load_pauses.measure_pause(now, self._base_timeout_s)
        # A hostile minority cannot raise the median above the lag of an honest validator.
        lags = [link.get_lag(now) for link in self._links if link.is_proven]
        self._proven_count = len(lags)
        self._lag_tolerance_s = median_high(lags or [0]) + self._delay_bound_s
        for link in self._links:
            link.is_proven &= link.get_lag(now) <= self._lag_tolerance_s
