//! Decoding for the verification of ceremonies of format version 1.
//!
//! A card of that version has one X25519 key per dealer index, and a complaint publishes the
//! private key. The key is the same in every roster, so a complaint also opens a share of any
//! other ceremony that has the card. Members therefore write no message of that version.

use morrow_crypto::Digest;
use morrow_types::ValidatorIndex;

use crate::Roster;
use crate::encryption::{DecryptionKey, KEY_BYTES};
use crate::key_exchange::Disclosure;
use crate::message::{Body, Complaint, Review};

pub const CARD_KEY_BYTES: usize = 300 * KEY_BYTES;
const DEALING_TAG: u8 = 0;
const REVIEW_TAG: u8 = 1;
/// The encoding of a dealing's last field, `ephemeral_key`, if that is `None`.
const NO_EPHEMERAL_KEY: u8 = 0;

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
