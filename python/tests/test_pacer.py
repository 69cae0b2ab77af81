"""The rate limit that follows a refusal."""

import pytest

from morrow_client._pacer import Pacer, QueueState


@pytest.mark.parametrize("refused_at", [0.2, 0.6, 2.0])
def test_late_refusal_does_not_cap_the_rate_permanently(refused_at: float) -> None:
    pacer, last_full_at = Pacer(delay_bound_s=0.1), refused_at
    pacer.record_refusal(refused_at, 0.0, is_delivering=True)
    for index in range(320_000):
        now = refused_at + index / 8000
        if pacer.get_queue_state(now) is QueueState.FULL:
            last_full_at = now
        else:
            pacer.record_send(now)
    assert last_full_at < 30
