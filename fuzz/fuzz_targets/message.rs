//! Decoding a peer message never panics, and each message has one encoding.

#![no_main]

use morrow_types::{Message, encode};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(message) = borsh::from_slice::<Message>(bytes) {
        assert_eq!(encode(&message), bytes);
    }
});
