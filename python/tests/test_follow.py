"""Block streams from validators that fail, stall or lie."""

import threading
import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import replace
from typing import Any

import grpc
import pytest

from mock_network import MockNetwork, create_streamer, encode_chunks, wait_for_cancellation
from morrow_client import Block, ChainVerifier, UnavailableError
from morrow_client._proto import morrow_pb2 as proto


def append_blocks(mock: MockNetwork, count: int = 4) -> list[Block]:
    for height in range(count):
        mock.log.append_block(
            [mock.log.create_transfer(10 * height + i) for i in range(height % 4)]
        )
    return mock.log.blocks


def test_follow_yields_the_requested_range(mock: MockNetwork) -> None:
    blocks = append_blocks(mock)
    mock.set_streamers(create_streamer(blocks))
    client = mock.create_client()
    assert list(client.follow(1, 4)) == blocks
    assert list(client.follow(3, 2)) == []
    (block,) = client.follow(3, 3)
    assert [sequence for sequence, _ in block.iter_transfers()] == [2, 3]


@pytest.mark.parametrize("fault", ["stall", "end", "error", "forge", "skip", "repeat", "empty"])
def test_fault_inside_a_block_switches_validator(mock: MockNetwork, fault: str) -> None:
    blocks = append_blocks(mock)
    forged = replace(blocks[2], transfers=(blocks[2].transfers[0], mock.log.create_transfer(99)))
    last_chunks = {
        "forge": encode_chunks(forged)[1:],
        "skip": encode_chunks(blocks[3]),
        "repeat": encode_chunks(blocks[2]),
        "empty": [proto.BlockChunk()],
    }

    def stream_blocks(
        _: proto.StreamBlocksRequest, context: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        yield from [chunk for block in blocks[:3] for chunk in encode_chunks(block)][:-1]
        yield from last_chunks.get(fault, [])
        if fault == "error":
            context.abort(grpc.StatusCode.INTERNAL, "broken")
        if fault != "end":
            wait_for_cancellation(context)

    mock.set_streamers(stream_blocks, create_streamer(blocks))
    assert list(mock.create_client().follow(1, 4)) == blocks
    assert mock.validators[0].range_count >= 1


def test_validator_that_falls_behind_a_little_per_block_is_left(mock: MockNetwork) -> None:
    blocks = append_blocks(mock, 20)

    def stream_slowly(
        request: proto.StreamBlocksRequest, _: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        for block in blocks[request.from_height - 1 :]:
            time.sleep(0.2)
            yield from encode_chunks(block)

    mock.set_streamers(stream_slowly, create_streamer(blocks))
    assert list(mock.create_client().follow(1, 20)) == blocks
    assert any(validator.range_count for validator in mock.validators[1:])


@pytest.mark.parametrize("code", [grpc.StatusCode.OUT_OF_RANGE, grpc.StatusCode.UNAVAILABLE])
def test_block_that_nobody_serves_is_an_error(mock: MockNetwork, code: grpc.StatusCode) -> None:
    def refuse_stream(
        _: proto.StreamBlocksRequest, context: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        context.abort(code, "not held")

    mock.set_streamers(refuse_stream)
    with pytest.raises(UnavailableError, match=f"height 5 .*{code.name} 'not held'"):
        next(mock.create_client().follow(5, unavailable_timeout_s=0.5))


def test_slow_block_is_completed_on_its_first_stream(mock: MockNetwork) -> None:
    """The block takes three stall timeouts, and every later stream of it is refused."""
    block = mock.log.append_block([mock.log.create_transfer(number) for number in range(40)])
    tip, is_first = mock.log.append_block([]), threading.Semaphore(1)
    for validator in mock.validators:
        validator.status.durable_height = tip.header.height

    def stream_slowly(
        request: proto.StreamBlocksRequest, context: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        if request.from_height == tip.header.height:
            yield from encode_chunks(tip)
            return
        if not is_first.acquire(blocking=False):
            context.abort(grpc.StatusCode.OUT_OF_RANGE, "not held")
        for chunk in encode_chunks(block):
            yield chunk
            time.sleep(0.05)

    mock.set_streamers(stream_slowly)
    assert list(mock.create_client().follow(1, 1)) == [block]


def test_silent_sources_are_tried_together() -> None:
    """No source sends the block before four streams are open at once."""
    with closing(MockNetwork(10)) as mock:
        block, contexts = mock.log.append_block([]), list[grpc.ServicerContext]()

        def stream_blocks(
            _: proto.StreamBlocksRequest, context: grpc.ServicerContext
        ) -> Iterator[proto.BlockChunk]:
            contexts.append(context)
            if len(contexts) > 40:
                context.abort(grpc.StatusCode.OUT_OF_RANGE, "too many attempts")
            if sum(it.is_active() for it in contexts) >= 4:
                yield from encode_chunks(block)
            wait_for_cancellation(context)

        mock.set_streamers(stream_blocks)
        assert list(mock.create_client(10).follow(1, 1)) == [block]


def test_time_of_verification_counts_against_a_source(
    mock: MockNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    blocks, handle_chunk = append_blocks(mock, 20), ChainVerifier.handle_chunk

    def handle_padded_chunk(*arguments: Any) -> Block | None:
        time.sleep(0.05)
        return handle_chunk(*arguments)

    monkeypatch.setattr(ChainVerifier, "handle_chunk", handle_padded_chunk)
    mock.set_streamers(create_streamer(blocks))
    assert list(mock.create_client().follow(1, 20)) == blocks
    assert any(validator.range_count for validator in mock.validators[1:])


def test_silent_source_does_not_hide_that_a_block_is_pruned(mock: MockNetwork) -> None:
    def refuse_stream(
        _: proto.StreamBlocksRequest, context: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        context.abort(grpc.StatusCode.OUT_OF_RANGE, "pruned")

    mock.set_streamers(create_streamer([]), refuse_stream)
    with pytest.raises(UnavailableError, match="pruned"):
        next(mock.create_client().follow(1, unavailable_timeout_s=0.5))


def test_waiting_follower_renews_its_check_of_the_keys(
    mock: MockNetwork, monkeypatch: pytest.MonkeyPatch
) -> None:
    """An expired check would make the first block after a halt wait for silent nodes."""
    monkeypatch.setattr("morrow_client._key_check._CHECK_LIFETIME_S", 1.0)
    client, has_renewed = mock.create_client(), threading.Event()
    key_check = client._epochs.generation_check.key_check
    blocks, expired_at = append_blocks(mock, 1), time.monotonic() + 2

    def stream_blocks(
        request: proto.StreamBlocksRequest, context: grpc.ServicerContext
    ) -> Iterator[proto.BlockChunk]:
        while context.is_active() and time.monotonic() < expired_at + 20:
            if time.monotonic() > expired_at and key_check.is_confirmed():
                has_renewed.set()
            if has_renewed.wait(0.02):
                break
        yield from create_streamer(blocks)(request, context)

    mock.set_streamers(*[stream_blocks] * 4)
    assert list(client.follow(1, 1)) == blocks
    assert has_renewed.is_set()
