//! Both Ed25519 back ends agree with `ed25519-consensus` on batches with crafted signatures.

#![no_main]

use std::sync::LazyLock;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use libfuzzer_sys::arbitrary::{Result, Unstructured};
use morrow_crypto::{
    Curve, PortableBls, PublicKey, Signature, SignedMessage, hash_parts, verify_signature,
    verify_signature_batch,
};
use morrow_fuzz::verify_with_oracle;
use sha2::{Digest as _, Sha512};

/// Exceeds the 360 terms from which the IFMA back end uses 8-bit windows, even with one key.
const MAX_FILLER_COUNT: usize = 400;
const MAX_CRAFTED_COUNT: usize = 6;
/// The portable back end is slow, and has no window boundary of its own to test.
const MAX_PORTABLE_LENGTH: usize = 24;
static MESSAGE_BYTES: [u8; 512] = [7; 512];

/// An encoding, and the discrete logarithm of its prime-order component if that is known.
#[derive(Clone, Copy)]
struct EncodedPoint {
    bytes: [u8; 32],
    logarithm: Scalar,
}

/// Valid signatures under one key, then valid signatures under distinct keys.
static FILLERS: LazyLock<[Vec<SignedMessage>; 2]> = LazyLock::new(|| {
    [0, 1].map(|key_step| {
        let sign_filler = |index: usize| {
            let key = create_point(1 + index * key_step, 0);
            let message = &MESSAGE_BYTES[..index * 43 % MESSAGE_BYTES.len()];
            let item = sign_message(key, create_point(index, index % 8), message, Scalar::ZERO);
            assert!(verify_with_oracle(&item));
            item
        };
        (0..MAX_FILLER_COUNT).map(sign_filler).collect()
    })
});

fn create_point(logarithm: usize, torsion_index: usize) -> EncodedPoint {
    let logarithm = Scalar::from(logarithm as u64);
    let point = EdwardsPoint::mul_base(&logarithm) + EIGHT_TORSION[torsion_index];
    EncodedPoint {
        bytes: point.compress().0,
        logarithm,
    }
}

/// Few logarithms make equal, opposite and small-order points frequent.
fn draw_point(input: &mut Unstructured) -> Result<EncodedPoint> {
    let mut point = create_point(input.int_in_range(0..=3)?, input.int_in_range(0..=7)?);
    match input.int_in_range(0..=7)? {
        0 => point.bytes = input.arbitrary()?,
        1 => {
            // y ranges from p - 1 to 2^255 - 1.
            point.bytes = [0xff; 32];
            point.bytes[0] = input.int_in_range(0xec..=0xff)?;
            point.logarithm = Scalar::ZERO;
        }
        _ => {}
    }
    if input.arbitrary()? {
        point.bytes[31] ^= 0x80;
        point.logarithm = -point.logarithm;
    }
    Ok(point)
}

fn sign_message(
    key: EncodedPoint,
    commitment: EncodedPoint,
    message: &[u8],
    response_error: Scalar,
) -> SignedMessage<'_> {
    let digest = Sha512::digest([&commitment.bytes, &key.bytes, message].concat());
    let challenge = Scalar::from_bytes_mod_order_wide(&digest.into());
    let response = commitment.logarithm + challenge * key.logarithm + response_error;
    let signature = [commitment.bytes, response.to_bytes()].concat();
    SignedMessage {
        key: PublicKey(key.bytes),
        signature: Signature(signature.try_into().unwrap()),
        message,
    }
}

/// Adds the group order to `s`, modulo 2^256.
fn add_group_order(signature: &mut Signature) {
    let mut carry = true;
    for (byte, addend) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        (*byte, carry) = byte.carrying_add(addend, carry);
    }
}

/// The errors of 1 and -1 in `s` cancel in a batch whose weights are equal.
fn draw_item(input: &mut Unstructured) -> Result<SignedMessage<'static>> {
    let (key, commitment) = (draw_point(input)?, draw_point(input)?);
    let message = &MESSAGE_BYTES[..input.int_in_range(0..=MESSAGE_BYTES.len())?];
    let fault_index = input.int_in_range(0..=15)?;
    let response_error = match fault_index {
        1 => Scalar::ONE,
        2 => -Scalar::ONE,
        _ => Scalar::ZERO,
    };
    let mut item = sign_message(key, commitment, message, response_error);
    match fault_index {
        3 => (0..input.int_in_range(1..=15)?).for_each(|_| add_group_order(&mut item.signature)),
        4 => item.signature.0[input.choose_index(64)?] ^= input.arbitrary::<u8>()?,
        5 => item.signature.0[32..].copy_from_slice(&input.arbitrary::<[u8; 32]>()?),
        _ => {}
    }
    Ok(item)
}

fn assert_batch_verdict(batch: &[SignedMessage], entropy: [u8; 32], expected: bool) {
    assert_eq!(verify_signature_batch(batch, entropy), expected);
    if batch.len() <= MAX_PORTABLE_LENGTH {
        assert_eq!(PortableBls::verify_messages(batch, entropy), expected);
    }
}

fn compare_verdicts(input: &mut Unstructured, entropy: [u8; 32]) -> Result<()> {
    let max_filler_count = *input.choose(&[0, 8, 40, MAX_FILLER_COUNT])?;
    let mut batch = Vec::new();
    for fillers in &*FILLERS {
        batch.extend(&fillers[..input.int_in_range(0..=max_filler_count)?]);
    }
    let mut invalid_items = Vec::new();
    for _ in 0..input.int_in_range(1..=MAX_CRAFTED_COUNT)? {
        let item = draw_item(input)?;
        let expected = verify_with_oracle(&item);
        let index = usize::from(input.arbitrary::<u16>()?);
        assert_eq!(verify_signature(&item), expected, "{item:?}");
        if expected {
            batch.insert(index % (batch.len() + 1), item);
        } else {
            invalid_items.push((index, item));
        }
    }
    assert_batch_verdict(&batch, entropy, true);
    // One invalid item would hide a wrong verdict on another, so each is checked by itself first.
    let groups = invalid_items.chunks(1).chain(invalid_items.windows(2));
    for group in groups {
        let mut batch = batch.clone();
        for &(index, item) in group {
            batch.insert(index % (batch.len() + 1), item);
        }
        assert_batch_verdict(&batch, entropy, false);
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    compare_verdicts(&mut Unstructured::new(input), hash_parts(&[input]).0)
        .expect("an exhausted input yields default values");
});
