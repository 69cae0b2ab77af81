//! Single and batch verdicts against `ed25519-consensus`, a second ZIP-215 implementation.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use morrow_crypto::*;
use proptest::prelude::*;
use sha2::{Digest as _, Sha512};

const MESSAGES: [&[u8]; 4] = [b"\x08transfer body", b"", b"\x09short", b"\xffno domain"];

fn ask_oracle(item: &SignedMessage) -> bool {
    ed25519_consensus::VerificationKey::try_from(item.key.0)
        .and_then(|key| key.verify(&item.signature.0.into(), item.message))
        .is_ok()
}

fn sign_message(seed: u8, message: &[u8]) -> SignedMessage<'_> {
    let key = SigningKey::from_seed([seed; 32]);
    SignedMessage {
        key: key.public_key(),
        signature: key.sign(message),
        message,
    }
}

fn assert_verdict(item: SignedMessage, expected: bool, batch_count: usize) {
    assert_eq!(verify_signature(&item), expected, "{item:?}");
    assert_library_verdict::<Bls>(item, expected, batch_count);
    assert_library_verdict::<PortableBls>(item, expected, batch_count);
}

/// Asserts `expected` alone, and in `batch_count` batches of varying size, position and entropy.
fn assert_library_verdict<C: Curve>(item: SignedMessage, expected: bool, batch_count: usize) {
    assert_eq!(C::verify_message(&item), expected, "{item:?}");
    let others = [0, 1, 2].map(|seed| sign_message(seed, MESSAGES[0]));
    for index in 0..batch_count {
        let mut batch: Vec<_> = others
            .iter()
            .copied()
            .cycle()
            .take((index * 11 + 8) % 40)
            .collect();
        batch.insert(index % (batch.len() + 1), item);
        assert_eq!(
            C::verify_messages(&batch, hash_parts(&[&index.to_be_bytes()]).0),
            expected,
            "{item:?}"
        );
    }
}

/// Signs with small-order components added to the key and to R.
fn sign_with_torsion(
    key_torsion: EdwardsPoint,
    nonce_torsion: EdwardsPoint,
    message: &[u8],
) -> SignedMessage<'_> {
    let (secret, nonce) = (Scalar::from(1_234_567u64), Scalar::from(7_654_321u64));
    let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
    let commitment = (EdwardsPoint::mul_base(&nonce) + nonce_torsion)
        .compress()
        .0;
    let challenge = Scalar::from_bytes_mod_order_wide(
        &Sha512::digest([&commitment, &key, message].concat()).into(),
    );
    let signature = [commitment, (nonce + challenge * secret).to_bytes()].concat();
    SignedMessage {
        key: PublicKey(key),
        signature: Signature(signature.try_into().unwrap()),
        message,
    }
}

/// The 8 canonical and 6 non-canonical encodings of the small-order points.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings = Vec::from(EIGHT_TORSION.map(|point| point.compress().0));
    for first_byte in 0xed..=0xff {
        let mut unreduced = [0xff; 32];
        unreduced[0] = first_byte;
        encodings.push(unreduced);
    }
    for mut encoding in encodings.clone() {
        encoding[31] ^= 0x80;
        encodings.push(encoding);
    }
    encodings.retain(|&bytes| {
        CompressedEdwardsY(bytes)
            .decompress()
            .is_some_and(|point| point.is_small_order())
    });
    encodings.sort_unstable();
    encodings.dedup();
    assert_eq!(encodings.len(), 14);
    encodings
}

#[test]
fn signatures_match_the_oracle() {
    for message in MESSAGES {
        let (item, oracle) = (
            sign_message(9, message),
            ed25519_consensus::SigningKey::from([9; 32]),
        );
        assert_eq!(item.key.0, oracle.verification_key().to_bytes());
        assert_eq!(item.signature.0, oracle.sign(message).to_bytes());
        assert_verdict(item, true, 40);
        assert_verdict(
            SignedMessage {
                message: b"\x08transfer bodY",
                ..item
            },
            false,
            40,
        );
    }
    assert_eq!(SigningKey::from_seed([9; 32]).to_seed(), [9; 32]);
    assert!(verify_signature_batch(&[], [0; 32]));
}

#[test]
fn small_order_component_in_r_has_one_verdict_in_1000_batches() {
    let item = sign_with_torsion(EIGHT_TORSION[0], EIGHT_TORSION[1], MESSAGES[0]);
    assert!(ask_oracle(&item));
    assert_verdict(item, true, 1000);
}

#[test]
fn mixed_order_keys_and_commitments_match_the_oracle() {
    for message in MESSAGES {
        for (key_torsion, nonce_torsion) in EIGHT_TORSION
            .into_iter()
            .flat_map(|a| EIGHT_TORSION.map(|b| (a, b)))
        {
            let item = sign_with_torsion(key_torsion, nonce_torsion, message);
            assert!(ask_oracle(&item));
            assert_verdict(item, true, 3);
        }
    }
}

#[test]
fn small_order_keys_are_refused_although_zip_215_accepts_them() {
    let encodings = list_small_order_encodings();
    for (&key, commitment) in encodings
        .iter()
        .flat_map(|key| encodings.iter().map(move |commitment| (key, commitment)))
    {
        let signature = Signature([*commitment, [0; 32]].concat().try_into().unwrap());
        for message in [MESSAGES[0], MESSAGES[3]] {
            let item = SignedMessage {
                key: PublicKey(key),
                signature,
                message,
            };
            assert!(ask_oracle(&item));
            assert_verdict(item, false, 2);
            assert!(!Model::verify_message(&SignedMessage {
                signature: Model::sign_as(&item.key, message),
                ..item
            }));
        }
    }
}

#[test]
fn non_canonical_commitments_are_accepted() {
    let secret = Scalar::from(99u64);
    let key = EdwardsPoint::mul_base(&secret).compress().0;
    for (commitment, message) in list_small_order_encodings()
        .into_iter()
        .flat_map(|r| MESSAGES.map(|message| (r, message)))
    {
        let challenge = Scalar::from_bytes_mod_order_wide(
            &Sha512::digest([&commitment, &key, message].concat()).into(),
        );
        let signature = Signature(
            [commitment, (challenge * secret).to_bytes()]
                .concat()
                .try_into()
                .unwrap(),
        );
        let item = SignedMessage {
            key: PublicKey(key),
            signature,
            message,
        };
        assert!(ask_oracle(&item));
        assert_verdict(item, true, 2);
    }
}

#[test]
fn unreduced_responses_are_refused() {
    for message in MESSAGES {
        let mut item = sign_message(1, message);
        let mut carry = 1;
        for (byte, addend) in item.signature.0[32..]
            .iter_mut()
            .zip((-Scalar::ONE).to_bytes())
        {
            let sum = u16::from(*byte) + u16::from(addend) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        assert!(!ask_oracle(&item));
        assert_verdict(item, false, 5);
    }
}

/// Adds 1 to the first response and -1 to the second.
fn add_offsets(batch: &mut [SignedMessage]) {
    for (item, offset) in batch.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let response = Scalar::from_bytes_mod_order(*item.signature.0.last_chunk().unwrap());
        item.signature.0[32..].copy_from_slice((response + offset).as_bytes());
    }
}

#[test]
fn offsetting_responses_fail_a_batch() {
    let mut batch: Vec<_> = (0..20)
        .map(|seed| sign_message(seed, MESSAGES[0]))
        .collect();
    add_offsets(&mut batch);
    for verify_batch in [verify_signature_batch, PortableBls::verify_messages] {
        assert!((0..50).all(|byte| !verify_batch(&batch, [byte; 32])));
    }
}

/// Long batches use wider windows, and their messages end at every offset of a SHA-512 block.
#[test]
fn one_invalid_signature_fails_a_long_batch_at_every_index() {
    let memo = [7; 4300];
    let batch: Vec<_> = (0..400usize)
        .map(|index| sign_message((index % 251 % 200) as u8, &memo[..index * 43 % memo.len()]))
        .collect();
    assert!(PortableBls::verify_messages(&batch, [0; 32]));
    for index in 0..batch.len() {
        let (mut changed, entropy) = (batch.clone(), hash_parts(&[&index.to_be_bytes()]).0);
        assert!(verify_signature_batch(&batch[index..], entropy), "{index}");
        let item = &mut changed[index];
        match index % 4 {
            0 => item.key.0[index % 32] ^= 1,
            1 => item.signature.0[index % 32] ^= 1,
            2 => item.signature.0[32 + index % 31] ^= 1,
            _ => item.message = &memo[..item.message.len() + 1],
        }
        assert!(!verify_signature_batch(&changed, entropy), "{index}");
    }
}

#[test]
fn offsetting_responses_under_one_key_fail_a_batch() {
    let mut batch = [sign_message(1, MESSAGES[0]); 2];
    add_offsets(&mut batch);
    assert!(!verify_signature_batch(&batch, [0; 32]));
}

proptest! {
    #[test]
    fn random_messages_and_bit_flips_match_the_oracle(
        seed: u8,
        message in prop::collection::vec(any::<u8>(), 0..300),
        flipped_bit in prop::option::of(0..768usize),
    ) {
        let mut item = sign_message(seed, &message);
        if let Some(bit) = flipped_bit {
            *item.key.0.iter_mut().chain(&mut item.signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        }
        prop_assert_eq!(ask_oracle(&item), flipped_bit.is_none());
        assert_verdict(item, flipped_bit.is_none(), 2);
    }
}
