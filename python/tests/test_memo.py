from typing import Any

import pytest

from morrow_client import FormatError, Memo

EXAMPLE = bytes.fromhex("ff4d4531 00505c18a3010000 05 4532452d31 00 02 abcd 72656e74")


def test_envelope_has_the_documented_bytes() -> None:
    memo = Memo(
        expires_at_ms=1_800_000_000_000,
        end_to_end_id="E2E-1",
        receiver_token=b"\xab\xcd",
        body=b"rent",
    )
    assert memo.encode() == EXAMPLE
    assert Memo.decode(EXAMPLE) == memo


def test_malformed_envelope_is_a_plain_body() -> None:
    bodies = [EXAMPLE[:end] for end in range(len(EXAMPLE) - 4)]
    for index, byte in (3, b"2"), (10, b"\1"), (13, b"\0"), (13, b"\xff"):
        bodies.append(EXAMPLE[:index] + byte + EXAMPLE[index + 1 :])
    for body in bodies:
        assert Memo.decode(body) == Memo(body=body)
        assert Memo(body=body).encode() == body


def test_body_that_looks_like_an_envelope_sets_no_field() -> None:
    assert Memo.decode(Memo(body=EXAMPLE).encode()) == Memo(body=EXAMPLE)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("expires_at_ms", 0),
        ("expires_at_ms", 2**48),
        ("end_to_end_id", ""),
        ("end_to_end_id", "a\n"),
        ("sender_token", b"x" * 256),
    ],
)
def test_invalid_field_is_named(name: str, value: Any) -> None:
    with pytest.raises(FormatError, match=name):
        Memo(**{name: value})
