use morrow_types::*;

/// The example of docs/reference/formats.md, which the Python client's tests also use.
const EXAMPLE: &[u8] = b"\xffME1\x00\x50\x5c\x18\xa3\x01\0\0\x05E2E-1\0\x02\xab\xcdrent";

#[test]
fn envelope_has_the_documented_bytes() {
    let memo = Memo {
        expires_at_ms: Some(1_800_000_000_000),
        end_to_end_id: Some("E2E-1"),
        sender_token: None,
        receiver_token: Some(&[0xab, 0xcd]),
        body: b"rent",
    };
    assert_eq!(memo.encode().unwrap(), EXAMPLE);
    assert_eq!(Memo::decode(EXAMPLE), memo);
}

#[test]
fn malformed_envelope_is_a_plain_body() {
    let mut bodies = Vec::from_iter((0..EXAMPLE.len() - 4).map(|end| EXAMPLE[..end].to_vec()));
    for (index, byte) in [(3, b'2'), (10, 1), (13, 0), (13, 0xff)] {
        let mut body = EXAMPLE.to_vec();
        body[index] = byte;
        bodies.push(body);
    }
    for body in &bodies {
        let memo = Memo {
            body,
            ..Memo::default()
        };
        assert_eq!(Memo::decode(body), memo);
        assert_eq!(&memo.encode().unwrap(), body);
    }
}

#[test]
fn body_that_looks_like_an_envelope_sets_no_field() {
    let memo = Memo {
        body: EXAMPLE,
        ..Memo::default()
    };
    assert_eq!(Memo::decode(&memo.encode().unwrap()), memo);
}

#[test]
fn invalid_field_is_named() {
    let valid = Memo::decode(EXAMPLE);
    for (memo, expected) in [
        (
            Memo {
                expires_at_ms: Some(0),
                ..valid
            },
            "expires_at_ms is 0",
        ),
        (
            Memo {
                expires_at_ms: Some(MAX_DEADLINE_MS + 1),
                ..valid
            },
            "expires_at_ms",
        ),
        (
            Memo {
                end_to_end_id: Some(""),
                ..valid
            },
            "end_to_end_id has 0 bytes",
        ),
        (
            Memo {
                end_to_end_id: Some("a\n"),
                ..valid
            },
            "control character",
        ),
        (
            Memo {
                sender_token: Some(&[0; 256]),
                ..valid
            },
            "sender_token has 256 bytes",
        ),
        (
            Memo {
                body: &[0; MAX_MEMO_BYTES],
                ..valid
            },
            "above the limit",
        ),
    ] {
        let error = memo.encode().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
