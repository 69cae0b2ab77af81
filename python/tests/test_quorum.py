"""The quorum is the threshold of each epoch's group key."""

import pytest

from fake_documents import replace_key
from fake_log import FakeLog
from morrow_client import FormatError
from morrow_client._documents import decode_handover
from morrow_client._membership import Membership


@pytest.mark.parametrize("quorum", [3, 6])
def test_genesis_with_an_unsafe_quorum_is_refused(quorum: int) -> None:
    with pytest.raises(FormatError, match="expected 4 to 5 and 6"):
        FakeLog(6, quorum=quorum)


def test_handover_replaces_the_quorum_of_genesis() -> None:
    log = FakeLog(6, quorum=4)
    membership = Membership(log.network)
    assert membership.latest.quorum == 4
    log.coefficients.append(1)
    membership.apply_handover(decode_handover(replace_key(log)))
    assert membership.latest.quorum == 5
