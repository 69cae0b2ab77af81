"""The time of new ids, while block time is ahead and the preferred validator hides that."""

import pytest

from fake_log import FakeLog
from mock_network import MockNetwork, create_responder, create_streamer
from morrow_client import Expired
from morrow_client._proto import morrow_pb2 as proto

HOUR_MS = 3_600_000


@pytest.mark.parametrize("header_age_ms", [HOUR_MS, 0])
def test_one_validator_cannot_keep_new_ids_expired(mock: MockNetwork, header_age_ms: int) -> None:
    old = FakeLog(start_ms=mock.log.start_ms - header_age_ms).append_block([])
    latest = FakeLog(start_ms=mock.log.start_ms + HOUR_MS).append_block([])
    mock.set_streamers(create_streamer([old]), create_streamer([latest]))
    client = mock.create_client()
    if header_age_ms == 0:
        # Only an expiry exposes a header that agrees with the local clock.
        client.generate_id()
        mock.set_responders(create_responder(proto.TransferResult(expired=proto.Expired())))
        assert client.submit(mock.log.create_transfer(0)) == Expired()
    assert client.generate_id().int >> 80 == latest.header.timestamp_ms
