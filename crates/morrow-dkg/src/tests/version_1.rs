//! The complaints of a version 1 ceremony still name the cheater when it is verified.

use std::sync::Arc;

use morrow_crypto::{Field, Scalar, hash_parts};
use morrow_types::encode;

use super::fixture::*;
use crate::dealing::{Dealing, draw_polynomial};
use crate::encryption::{DecryptionKey, EncryptedShare};
use crate::key_exchange::EphemeralSecret;
use crate::message::Body;
use crate::{MemberSecret, Message, MessageSet, Offense, Roster, version_1};

const DEALER: usize = 3;
const REVIEW_TAG: u8 = 1;

fn derive_key(recipient: usize, dealer: usize) -> DecryptionKey {
    DecryptionKey(hash_parts(&[&recipient.to_le_bytes(), &dealer.to_le_bytes()]).0)
}

fn create_roster(secrets: &[MemberSecret]) -> Arc<Roster> {
    let mut file = create_roster_file(secrets);
    file.format_version = 1;
    for (member, card) in file.members.iter_mut().enumerate() {
        let keys = (0..300).map(|dealer| derive_key(member, dealer));
        card.format_version = 1;
        card.encryption_keys = keys.flat_map(|key| key.get_public_key()).collect();
        card.signature = secrets[member]
            .derive_identity()
            .sign(&card.get_signed_bytes());
    }
    Arc::new(Roster::new(file).unwrap())
}

#[test]
fn complaint_blames_the_dealer_only_with_the_right_key_for_an_invalid_share() {
    let secrets = generate_secrets(4);
    let (roster, polynomial) = (create_roster(&secrets), draw_polynomial(3));
    let sign_body = |author: usize, body| {
        Message::sign(
            &roster,
            to_index(author),
            &secrets[author].derive_identity(),
            body,
        )
    };
    // Only the share of member 1 is invalid.
    let encrypt_share = |member: usize| {
        let share =
            polynomial.evaluate_share(member as u16) + Scalar::from_u64((member == 1).into());
        let context = roster.get_share_context(to_index(DEALER), to_index(member));
        EncryptedShare::encrypt(
            &derive_key(member, DEALER).get_public_key(),
            &context,
            &share,
        )
    };
    let dealing = Dealing {
        shares: (0..4).map(encrypt_share).collect(),
        ephemeral_key: None,
        ..Dealing::create_with_shares(
            &roster,
            to_index(DEALER),
            &polynomial,
            &EphemeralSecret::generate(),
            Vec::new(),
            None,
        )
    };
    let dealing = sign_body(DEALER, Body::Dealing(Arc::new(dealing)));

    let false_complaint = Offense::FalseComplaint(to_index(DEALER));
    for (author, key_index, cheater, offense) in [
        (1, DEALER, DEALER, Offense::InvalidShare(to_index(1))),
        (1, 0, 1, false_complaint.clone()),
        (2, DEALER, 2, false_complaint),
    ] {
        let complaints = vec![(dealing.get_digest(), derive_key(author, key_index))];
        let accepted_count = 0u32;
        let review = version_1::decode_body(&encode(&(REVIEW_TAG, accepted_count, complaints)));
        let mut message_set = MessageSet::new(roster.clone());
        message_set.insert(dealing.clone());
        message_set.insert(sign_body(author, review.unwrap()));
        assert_eq!(list_cheaters(&message_set), [cheater]);
        assert_eq!(get_offense(&message_set, cheater), Some(offense));
    }
}
