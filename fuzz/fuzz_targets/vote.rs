//! A vote has one encoding, and its identity signature covers every byte.

#![no_main]

use std::sync::LazyLock;

use morrow_crypto::Verifier;
use morrow_fuzz::{FIXTURE, SUBJECT, apply_edits, sign_vote};
use morrow_types::{Vote, encode};

static VALID: LazyLock<Vec<u8>> = LazyLock::new(|| encode(&sign_vote(0, SUBJECT)));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for bytes in [input, &apply_edits(&VALID, input)] {
        if let Ok(vote) = borsh::from_slice::<Vote>(bytes) {
            assert_eq!(encode(&vote), bytes);
            let statement = vote.subject.to_vote_statement(&FIXTURE.network);
            let is_signed = FIXTURE.keys.verify_identity(0, &statement, &vote.shares);
            assert_eq!(is_signed, bytes == *VALID);
        }
    }
});
