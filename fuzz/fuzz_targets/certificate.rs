//! No edit of a certificate verifies.

#![no_main]

use std::sync::LazyLock;

use morrow_fuzz::{FIXTURE, SUBJECT, apply_edits, sign_certificate};
use morrow_types::{Certificate, encode};

static VALID: LazyLock<Vec<u8>> = LazyLock::new(|| encode(&sign_certificate(SUBJECT)));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for bytes in [input, &apply_edits(&VALID, input)] {
        if let Ok(certificate) = borsh::from_slice::<Certificate>(bytes) {
            assert_eq!(encode(&certificate), bytes);
            assert_eq!(
                certificate.verify(&FIXTURE.network, &FIXTURE.keys),
                bytes == *VALID
            );
        }
    }
});
