//! A complaint opens one dealing of one ceremony, even if its author's card is in several.

use super::fixture::*;
use crate::dealing::Dealing;
use crate::message::Body;
use crate::{DealingError, Offense};

/// The dealer at index 3 cheats member 1 in one roster, and an honest dealer has that index in another.
#[test]
fn complaint_opens_no_share_of_another_ceremony() {
    let mut secrets = generate_secrets(4);
    let (first, mut first_message_set) =
        Ceremony::from_roster(create_roster_file(&secrets), secrets.clone());
    first_message_set.insert(first.deal_with_offset(3, &[1], 1));
    first.run_round(&mut first_message_set, 0..3, 0);
    first.assert_working_key(&first_message_set, 0..3);
    assert_eq!(
        get_offense(&first_message_set, 3),
        Some(Offense::InvalidShare(to_index(1)))
    );
    let complaint = first_message_set
        .messages
        .values()
        .find_map(|message| match &message.body {
            Body::Review(review) => review.complaints.first(),
            _ => None,
        })
        .unwrap();
    let key = first_message_set.dealings[&complaint.dealing]
        .verify_disclosure(to_index(1), &complaint.key)
        .unwrap();
    assert!(
        first_message_set.dealings[&complaint.dealing]
            .decrypt_share(to_index(1), &key)
            .is_some()
    );

    secrets.swap(2, 3);
    let (second, mut second_message_set) =
        Ceremony::from_roster(create_roster_file(&secrets), secrets);
    second.step_once(&mut second_message_set, 0..4, Default::default());
    assert_eq!(second_message_set.dealings.len(), 4);
    for dealing in second_message_set.dealings.values() {
        assert!(dealing.decrypt_share(to_index(1), &key).is_none());
    }
}

#[test]
fn copied_ephemeral_key_draws_no_complaint() {
    let (ceremony, message_set) = Ceremony::new(4);
    let (other, _) = Ceremony::new(4);
    for (roster, dealer) in [(&ceremony.roster, 0), (&other.roster, 3)] {
        let mut dealing = Dealing::generate(&ceremony.roster, to_index(3));
        dealing.ephemeral_key = Dealing::generate(roster, to_index(dealer)).ephemeral_key;
        let mut message_set = message_set.clone();
        message_set.insert(ceremony.sign_dealing(3, dealing));
        ceremony.run_round(&mut message_set, 0..3, 0);
        assert_eq!(
            get_offense(&message_set, 3),
            Some(Offense::MalformedDealing(DealingError::InvalidEphemeralKey))
        );
        assert_eq!(list_cheaters(&message_set), [3]);
        assert!(message_set.get_validation().exposures.is_empty());
    }
}
