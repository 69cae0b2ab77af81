//! Single and batch Ed25519 verdicts agree with each other and with a second implementation.

#![no_main]

use std::sync::LazyLock;

use morrow_crypto::{
    PublicKey, Signature, SignedMessage, SigningKey, hash_parts, verify_signature,
    verify_signature_batch,
};
use morrow_fuzz::{apply_edits, verify_with_oracle};

const MESSAGE: &[u8] = b"\x08transfer body";

static VALID: LazyLock<SignedMessage> = LazyLock::new(|| {
    let key = SigningKey::from_seed([1; 32]);
    SignedMessage {
        key: key.public_key(),
        signature: key.sign(MESSAGE),
        message: MESSAGE,
    }
});

fn parse_item(bytes: &[u8]) -> Option<SignedMessage<'_>> {
    let (key, rest) = bytes.split_first_chunk()?;
    let (signature, message) = rest.split_first_chunk()?;
    Some(SignedMessage {
        key: PublicKey(*key),
        signature: Signature(*signature),
        message,
    })
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let edited = apply_edits(
        &[&VALID.key.0[..], &VALID.signature.0, MESSAGE].concat(),
        input,
    );
    for item in [input, &edited].into_iter().filter_map(parse_item) {
        let expected = verify_with_oracle(&item);
        let mut batch = [*VALID; 9];
        batch[input.len() % 9] = item;
        assert_eq!(verify_signature(&item), expected);
        assert_eq!(
            verify_signature_batch(&batch, hash_parts(&[input]).0),
            expected
        );
    }
});
