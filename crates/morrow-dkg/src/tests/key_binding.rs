//! A complaint opens one dealing of one ceremony, even if its author's card is in several.

use super::fixture::*;
use crate::dealing::Dealing;
use crate::message::Body;
use crate::{DealingError, MemberSecret, Offense, RosterFile, version_1};

fn create_version_1_roster_file(secrets: &[MemberSecret]) -> RosterFile {
    let mut file = RosterFile {
        format_version: 1,
        lanes: None,
        ..create_roster_file(secrets)
    };
    for (card, secret) in file.members.iter_mut().zip(secrets) {
        let keys =
            (0..300).map(|dealer| version_1::derive_decryption_key(secret, to_index(dealer)));
        card.format_version = 1;
        card.encryption_keys = keys.flat_map(|key| key.get_public_key()).collect();
        card.signature = secret.derive_identity().sign(&card.get_signed_bytes());
    }
    file
}

/// The dealer at index 3 cheats member 1 in one roster, and an honest dealer has that index in another.
fn check_complaint_opens_other_ceremony(create_file: fn(&[MemberSecret]) -> RosterFile) -> bool {
    let mut secrets = generate_secrets(4);
    let (first, mut first_board) = Ceremony::from_roster(create_file(&secrets), secrets.clone());
    first_board.insert(first.deal_with_offset(3, &[1], 1));
    first.run_round(&mut first_board, 0..3, 0);
    first.assert_working_key(&first_board, 0..3);
    assert_eq!(
        get_offense(&first_board, 3),
        Some(Offense::InvalidShare(to_index(1)))
    );
    let complaint = first_board
        .messages
        .values()
        .find_map(|message| match &message.body {
            Body::Review(review) => review.complaints.first(),
            _ => None,
        })
        .unwrap();
    let key = first_board.dealings[&complaint.dealing]
        .verify_disclosure(to_index(1), &complaint.key)
        .unwrap();

    secrets.swap(2, 3);
    let (second, mut second_board) = Ceremony::from_roster(create_file(&secrets), secrets);
    second.step_once(&mut second_board, 0..4, Default::default());
    second_board
        .dealings
        .values()
        .any(|dealing| dealing.decrypt_share(to_index(1), &key).is_some())
}

#[test]
fn complaint_opens_a_share_of_another_ceremony_only_in_version_1() {
    assert!(check_complaint_opens_other_ceremony(
        create_version_1_roster_file
    ));
    assert!(!check_complaint_opens_other_ceremony(create_roster_file));
}

#[test]
fn copied_ephemeral_key_draws_no_complaint() {
    let (ceremony, board) = Ceremony::new(4);
    let (other, _) = Ceremony::new(4);
    for (roster, dealer) in [(&ceremony.roster, 0), (&other.roster, 3)] {
        let mut dealing = Dealing::generate(&ceremony.roster, to_index(3));
        dealing.ephemeral_key = Dealing::generate(roster, to_index(dealer)).ephemeral_key;
        let mut board = board.clone();
        board.insert(ceremony.sign_dealing(3, dealing));
        ceremony.run_round(&mut board, 0..3, 0);
        assert_eq!(
            get_offense(&board, 3),
            Some(Offense::MalformedDealing(DealingError::InvalidEphemeralKey))
        );
        assert_eq!(list_cheaters(&board), [3]);
        assert!(board.get_findings().exposures.is_empty());
    }
}
