//! Invalid shares, true and false complaints, and members that arrive late.

use morrow_crypto::Digest;

use super::fixture::*;
use crate::dealing::Dealing;
use crate::key_exchange::Disclosure;
use crate::message::{Body, Complaint, RevealedShare, Review};
use crate::{Message, Offense, Stage, StepOptions};

pub fn sign_complaint(
    ceremony: &Ceremony,
    author: usize,
    dealing: Digest,
    key: Disclosure,
) -> Message {
    let review = Review {
        accepted: Vec::new(),
        complaints: vec![Complaint { dealing, key }],
    };
    ceremony.sign(author, Body::Review(review))
}

#[test]
fn dealers_whose_errors_cancel_are_both_named() {
    let (ceremony, mut message_set) = Ceremony::new(7);
    message_set.insert(ceremony.deal_with_offset(5, &[2], 1));
    message_set.insert(ceremony.deal_with_offset(6, &[2], -1));
    ceremony.step_until_idle(&mut message_set, 0..5, StepOptions::default());
    ceremony.assert_working_key(&message_set, 0..5);
    for dealer in [5, 6] {
        assert_eq!(
            get_offense(&message_set, dealer),
            Some(Offense::InvalidShare(to_index(2)))
        );
    }
    assert_eq!(list_dealers(&message_set), [0, 1, 2, 3, 4]);
    assert_eq!(count_messages(&message_set, "reveal"), 0);
}

#[test]
fn ciphertext_that_does_not_decrypt_is_provable() {
    let changes: [fn(&mut Dealing); 3] = [
        |dealing| dealing.shares[1].ciphertext[0] ^= 1,
        |dealing| dealing.shares[1].encapsulated_key = [0; 32],
        |dealing| dealing.shares[1] = dealing.shares[0].clone(),
    ];
    for change in changes {
        let (ceremony, mut message_set) = Ceremony::new(4);
        let Body::Dealing(dealing) = ceremony.deal_with_offset(3, &[1], 1).body else {
            unreachable!()
        };
        let mut dealing = Dealing::clone(&dealing);
        change(&mut dealing);
        message_set.insert(ceremony.sign_dealing(3, dealing));
        ceremony.step_until_idle(&mut message_set, 0..3, StepOptions::default());
        ceremony.assert_working_key(&message_set, 0..3);
        assert_eq!(
            get_offense(&message_set, 3),
            Some(Offense::InvalidShare(to_index(1)))
        );
    }
}

#[test]
fn false_complaint_names_its_author_and_reveals_nothing() {
    for key_dealer in [0, 1] {
        let (ceremony, mut message_set) = Ceremony::new(4);
        ceremony.step_once(&mut message_set, 0..4, StepOptions::default());
        let dealing = message_set.get_usable_dealings()[&to_index(0)];
        // Key 0 decrypts a valid share. Key 1 fails to decrypt, but is not the key for dealer 0.
        let key = ceremony.disclose_key(
            &message_set,
            3,
            &message_set.get_usable_dealings()[&to_index(key_dealer)],
        );
        message_set.insert(sign_complaint(&ceremony, 3, dealing, key));
        ceremony.step_until_idle(&mut message_set, 0..3, StepOptions::default());
        ceremony.assert_working_key(&message_set, 0..3);
        assert_eq!(list_cheaters(&message_set), [3]);
        assert_eq!(
            get_offense(&message_set, 3),
            Some(Offense::FalseComplaint(to_index(0)))
        );
        assert!(list_dealers(&message_set).contains(&0));
        assert_eq!(count_messages(&message_set, "reveal"), 0);
    }
}

#[test]
fn complaint_key_opens_no_share_of_another_dealer() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    ceremony.step_once(&mut message_set, 0..4, StepOptions::default());
    let key = message_set.dealings[&message_set.get_usable_dealings()[&to_index(3)]]
        .derive_key(to_index(1), &ceremony.members[1].secret)
        .unwrap();
    for dealing in message_set.dealings.values() {
        let is_opened = dealing.decrypt_share(to_index(1), &key).is_some();
        assert_eq!(is_opened, dealing.dealer == to_index(3));
    }
}

#[test]
fn absent_member_is_named_and_gets_its_share_later() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    ceremony.step_until_idle(&mut message_set, 0..3, StepOptions::default());
    let progress = message_set.get_progress(0);
    assert_eq!(
        (progress.stage, progress.late),
        (Stage::Dealings, vec![to_index(3)])
    );
    ceremony.run_round(&mut message_set, 0..3, 0);
    let genesis = ceremony.assert_working_key(&message_set, 0..3);

    ceremony.step_until_idle(&mut message_set, 3..4, StepOptions::default());
    assert_eq!(ceremony.assert_working_key(&message_set, 1..4), genesis);
    assert_eq!(message_set.dealings.len(), 3);
}

#[test]
fn absent_member_that_a_dealer_cheated_gets_its_share_from_the_others() {
    let (ceremony, mut message_set) = Ceremony::new(7);
    let dealing = ceremony.deal_with_offset(6, &[5], 1);
    message_set.insert(dealing.clone());
    let options = StepOptions {
        skip_late_reviews: true,
        ..StepOptions::default()
    };
    ceremony.step_until_idle(&mut message_set, 0..5, options);
    ceremony.run_round(&mut message_set, 0..1, 0);
    assert_eq!(count_messages(&message_set, "accusation"), 1);
    assert_eq!(message_set.get_progress(0).stage, Stage::Reveals);
    let share = RevealedShare {
        dealing: dealing.get_digest(),
        share: [1; 32],
    };
    message_set.insert(ceremony.sign(6, Body::Reveal(vec![share])));
    ceremony.run_round(&mut message_set, 0..4, 0);
    assert_eq!(count_messages(&message_set, "signature"), 0);
    assert_eq!(message_set.get_progress(0).late, [to_index(4)]);

    ceremony.run_round(&mut message_set, 0..5, 0);
    let genesis = ceremony.assert_working_key(&message_set, 0..5);
    assert!(list_dealers(&message_set).contains(&6));
    ceremony.step_until_idle(&mut message_set, 5..6, StepOptions::default());
    assert_eq!(ceremony.assert_working_key(&message_set, 1..6), genesis);
    for message in message_set.messages.values() {
        if let Body::Reveal(shares) = &message.body {
            assert!(shares.iter().all(|s| s.dealing == dealing.get_digest()));
        }
    }
}

#[test]
fn transcript_that_leaves_an_honest_member_without_a_share_is_never_signed() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    let mut dealings = vec![ceremony.deal_with_offset(0, &[3], 1)];
    dealings.extend((1..4).map(|dealer| ceremony.deal_honestly(dealer)));
    dealings.iter().for_each(|m| message_set.insert(m.clone()));
    let (proposal, ballot) = ceremony.propose(&message_set, 0, &dealings);
    message_set.insert(proposal);
    message_set.insert(ceremony.sign(0, Body::Approval(ballot)));
    message_set.insert(ceremony.sign(0, Body::Signature(ballot)));
    ceremony.run_round(&mut message_set, 1..4, 0);
    assert_eq!(message_set.iter_approved().next(), Some(ballot));
    assert_eq!(count_messages(&message_set, "signature"), 1);

    ceremony.run_round(&mut message_set, 1..4, 2);
    ceremony.assert_working_key(&message_set, 1..4);
    assert_eq!(list_dealers(&message_set), [1, 2, 3]);
}

#[test]
fn complaint_of_one_colluder_against_another_costs_no_round() {
    let (ceremony, mut message_set) = Ceremony::new(7);
    let dealing = ceremony.deal_with_offset(5, &[6], 1);
    message_set.insert(dealing.clone());
    let options = StepOptions {
        skip_late_reviews: true,
        ..StepOptions::default()
    };
    ceremony.step_until_idle(&mut message_set, 0..5, options);
    assert_eq!(count_messages(&message_set, "approval"), 5);
    let key = ceremony.disclose_key(&message_set, 6, &dealing.get_digest());
    message_set.insert(sign_complaint(&ceremony, 6, dealing.get_digest(), key));
    ceremony.run_round(&mut message_set, 0..5, 0);
    ceremony.assert_working_key(&message_set, 0..5);
    assert_eq!(list_cheaters(&message_set), [5]);
}

#[test]
fn second_proposal_drops_a_dealer_whose_victim_reviewed_late() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    let dealing = ceremony.deal_with_offset(3, &[2], 1);
    ceremony.step_once(&mut message_set, 0..3, StepOptions::default());
    ceremony.step_once(&mut message_set, 0..3, StepOptions::default());
    message_set.insert(dealing.clone());
    let review = Review {
        accepted: vec![dealing.get_digest()],
        complaints: Vec::new(),
    };
    message_set.insert(ceremony.sign(3, Body::Review(review)));
    ceremony.run_round(&mut message_set, 0..2, 0);
    ceremony.run_round(&mut message_set, 0..3, 0);
    assert_eq!(message_set.get_progress(0).stage, Stage::Reveals);

    // A further dealing of the cheater does not enter the second proposal.
    message_set.insert(ceremony.deal_with_offset(3, &[1], 1));
    ceremony.run_round(&mut message_set, 0..3, 1);
    ceremony.assert_working_key(&message_set, 0..3);
    assert_eq!(list_dealers(&message_set), [0, 1, 2]);
}

#[test]
fn invalid_seed_share_is_named_and_dropped() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    ceremony.run_round(&mut message_set, 0..3, 0);
    let genesis = ceremony.assert_working_key(&message_set, 0..3);
    let copy = message_set.get_validation().seed_shares[&to_index(0)].clone();
    message_set.insert(ceremony.sign(3, Body::SeedShare(copy)));
    assert_eq!(
        get_offense(&message_set, 3),
        Some(Offense::InvalidSeedShare)
    );
    assert_eq!(message_set.build_genesis(), Some(genesis));
}
