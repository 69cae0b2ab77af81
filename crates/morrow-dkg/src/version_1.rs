//! Ceremonies of format version 1, which can still be audited and finished.
//!
//! A card of that version has one X25519 key per dealer index, and a complaint publishes the
//! private key. The key is the same in every roster, so such a card must be in only one.

use morrow_crypto::{Digest, hash_parts};
use morrow_types::{ValidatorIndex, encode};

use crate::encryption::{DecryptionKey, KEY_BYTES};
use crate::key_exchange::Disclosure;
use crate::message::{Body, Complaint, Review};
use crate::{MemberSecret, Roster};

pub const CARD_KEY_BYTES: usize = 300 * KEY_BYTES;
const DEALING_TAG: u8 = 0;
const REVIEW_TAG: u8 = 1;
/// The encoding of a dealing's last field, `ephemeral_key`, if that is `None`.
const NO_EPHEMERAL_KEY: u8 = 0;

pub fn derive_decryption_key(secret: &MemberSecret, dealer: ValidatorIndex) -> DecryptionKey {
    DecryptionKey(
        hash_parts(&[
            b"morrow/v1/dkg-decryption",
            secret.as_bytes(),
            &dealer.0.to_le_bytes(),
        ])
        .0,
    )
}

pub fn get_encryption_key(
    roster: &Roster,
    dealer: ValidatorIndex,
    recipient: ValidatorIndex,
) -> [u8; KEY_BYTES] {
    roster.parties[recipient.as_usize()]
        .encryption_keys
        .as_chunks()
        .0[dealer.as_usize()]
}

pub fn encode_body(body: &Body) -> Vec<u8> {
    match body {
        Body::Review(Review {
            accepted,
            complaints,
        }) => {
            let complaints = complaints
                .iter()
                .filter_map(|complaint| match &complaint.key {
                    Disclosure::Version1(key) => Some((complaint.dealing, key)),
                    Disclosure::SharedPoint(_) => None,
                });
            encode(&(REVIEW_TAG, accepted, Vec::from_iter(complaints)))
        }
        Body::Dealing(dealing) => encode(&(
            DEALING_TAG,
            &dealing.g1_commitments,
            &dealing.g2_commitments,
            &dealing.proof,
            &dealing.shares,
        )),
        _ => encode(body),
    }
}

pub fn decode_body(bytes: &[u8]) -> std::io::Result<Body> {
    match bytes {
        [DEALING_TAG, ..] => borsh::from_slice(&[bytes, &[NO_EPHEMERAL_KEY]].concat()),
        [REVIEW_TAG, fields @ ..] => {
            let (accepted, complaints): (_, Vec<(Digest, DecryptionKey)>) =
                borsh::from_slice(fields)?;
            let complaints = complaints.into_iter().map(|(dealing, key)| Complaint {
                dealing,
                key: Disclosure::Version1(key),
            });
            Ok(Body::Review(Review {
                accepted,
                complaints: complaints.collect(),
            }))
        }
        _ => borsh::from_slice(bytes),
    }
}
