//! The encryption that protects absent members, and the accusations that rely on it.

use morrow_crypto::{Element, Field, G1, Group, Scalar};
use morrow_types::encode;
use zeroize::Zeroizing;

use super::fixture::*;
use super::random::set_seed;
use crate::dealing::{Dealing, draw_polynomial, draw_scalar};
use crate::key_exchange::{EphemeralSecret, get_card_point};
use crate::message::{Accusation, Body, RevealedShare};
use crate::verifiable_encryption::{FullEncryption, VerifiableEncryption, derive_mask};
use crate::{DealingError, Message, Offense, StepOptions};

const DEALER: usize = 0;
const RECIPIENT: usize = 3;

/// Returns whether `encryption` verifies for `share`, and whether the recipient decrypts `share`.
fn verify_and_decrypt<const N: usize, const T: usize>(
    ceremony: &Ceremony,
    encryption: &VerifiableEncryption<N, T>,
    share: Scalar,
) -> (bool, bool) {
    let (dealer, recipient, point) = (
        to_index(DEALER),
        to_index(RECIPIENT),
        G1::generator() * share,
    );
    let context = ceremony.roster.get_share_context(dealer, recipient);
    let decrypted = encryption.decrypt_share(
        &context,
        recipient,
        &ceremony.members[RECIPIENT].secret,
        point,
    );
    (
        encryption.verify_share(&ceremony.roster, dealer, recipient, point),
        decrypted.as_deref() == Some(&share),
    )
}

fn accuse_dealer(ceremony: &Ceremony, dealing: &Message, recipient: usize) -> Message {
    let (dealing, recipient) = (dealing.get_digest(), to_index(recipient));
    ceremony.sign(3, Body::Accusation(Accusation { dealing, recipient }))
}

#[test]
fn full_encryption_verifies_and_decrypts_only_its_share() {
    let ((ceremony, _), share) = (Ceremony::new(4), draw_scalar());
    let encryption = FullEncryption::encrypt(&ceremony.roster, to_index(DEALER), |_| share);
    assert_eq!(
        verify_and_decrypt(&ceremony, &encryption, share),
        (true, true)
    );
    assert_eq!(
        verify_and_decrypt(&ceremony, &encryption, -share),
        (false, false)
    );
    let copy = FullEncryption::encrypt(&ceremony.roster, to_index(DEALER + 1), |_| share);
    assert_eq!(verify_and_decrypt(&ceremony, &copy, share), (false, false));
}

/// With 2 of 4 repetitions hidden, a dealer predicts the challenge in one of 6 attempts.
#[test]
fn false_masks_pass_only_if_hidden_and_prevent_decryption_only_if_all_are_false() {
    set_seed(1);
    let ((ceremony, _), share) = (Ceremony::new(4), draw_scalar());
    let (roster, dealer) = (&ceremony.roster, to_index(DEALER));
    let cheat = |false_count: usize| {
        let secrets = [(); 4].map(|()| draw_scalar());
        let masks = Vec::from_iter(roster.iter_members().map(|member| {
            let (context, card) = (
                roster.get_share_context(dealer, member),
                get_card_point(roster, member)?,
            );
            let mut masks = secrets.map(|secret| derive_mask(&context, card * secret));
            masks[..false_count].fill_with(draw_scalar);
            Some(Zeroizing::new(masks.to_vec()))
        }));
        let encryption = VerifiableEncryption::<4, 2>::encrypt_with_masks(
            roster,
            dealer,
            |_| share,
            &secrets,
            &masks,
        );
        verify_and_decrypt(&ceremony, &encryption, share)
    };
    for (false_count, expected_counts) in [(1, 40..80), (2, 8..32), (3, 0..1)] {
        let verified = Vec::from_iter(
            (0..120)
                .map(|_| cheat(false_count))
                .filter(|result| result.0),
        );
        assert!(
            expected_counts.contains(&verified.len()),
            "{false_count}: {}",
            verified.len()
        );
        assert!(verified.iter().all(|result| result.1 == (false_count == 1)));
    }
}

#[test]
fn no_changed_byte_makes_a_verified_share_undecryptable() {
    let ((ceremony, _), share) = (Ceremony::new(4), Scalar::from_u64(7));
    let bytes = encode(&VerifiableEncryption::<3, 2>::encrypt(
        &ceremony.roster,
        to_index(DEALER),
        |_| share,
    ));
    for offset in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[offset] ^= 1;
        if let Ok(encryption) = borsh::from_slice::<VerifiableEncryption<3, 2>>(&changed) {
            assert_ne!(
                verify_and_decrypt(&ceremony, &encryption, share),
                (true, false)
            );
        }
    }
}

#[test]
fn false_accusation_names_its_author_and_reveals_nothing() {
    for recipient in [1, 4, 65_535] {
        let (ceremony, mut message_set) = Ceremony::new(4);
        let dealing = ceremony.deal_honestly(DEALER);
        message_set.insert(accuse_dealer(&ceremony, &dealing, recipient));
        message_set.insert(dealing);
        ceremony.run_round(&mut message_set, 0..3, 0);
        assert_eq!(list_cheaters(&message_set), [3]);
        assert_eq!(list_dealers(&message_set), [0, 1, 2]);
        assert_eq!(count_messages(&message_set, "reveal"), 0);
    }
}

#[test]
fn copy_with_altered_verifiable_shares_is_malformed() {
    let (ceremony, empty_set) = Ceremony::new(4);
    let generate_dealing = || Dealing::generate(&ceremony.roster, to_index(DEALER));
    for verifiable_shares in [None, generate_dealing().verifiable_shares] {
        let mut message_set = empty_set.clone();
        message_set.insert(ceremony.sign_dealing(
            DEALER,
            Dealing {
                verifiable_shares,
                ..generate_dealing()
            },
        ));
        let expected = Offense::MalformedDealing(DealingError::InvalidProof);
        assert_eq!(get_offense(&message_set, DEALER), Some(expected));
    }
}

#[test]
fn dealer_that_cheats_an_absent_member_and_reveals_nothing_is_left_out() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    message_set.insert(ceremony.deal_with_offset(2, &[RECIPIENT], 1));
    let options = StepOptions {
        skip_late_reviews: true,
        ..StepOptions::default()
    };
    ceremony.step_until_idle(&mut message_set, 0..3, options);
    ceremony.run_round(&mut message_set, 0..2, 0);
    assert_eq!(
        get_offense(&message_set, 2),
        Some(Offense::InvalidShare(to_index(RECIPIENT)))
    );
    assert_eq!(count_messages(&message_set, "signature"), 0);

    ceremony.run_round(&mut message_set, 3..4, 1);
    for members in [0..2, 3..4].into_iter().cycle().take(6) {
        ceremony.run_round(&mut message_set, members, 1);
    }
    assert!(message_set.is_complete());
    assert_eq!(list_dealers(&message_set), [0, 1]);
}

#[test]
fn dealing_without_verifiable_shares_does_not_prevent_a_skip() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    let (roster, dealer) = (&ceremony.roster, to_index(3));
    let (secret, key) = (draw_polynomial(3), EphemeralSecret::generate());
    let shares = Dealing::create_with_key(roster, dealer, &secret, &key).shares;
    let dealing = Dealing::create_with_shares(roster, dealer, &secret, &key, shares, None);
    message_set.insert(ceremony.sign_dealing(3, dealing));
    ceremony.run_round(&mut message_set, 0..3, 0);
    assert_eq!(list_dealers(&message_set), [0, 1, 2]);
    assert!(message_set.get_faults().is_empty());
}

#[test]
fn dealer_cannot_withdraw_its_revealed_share_with_false_claims() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    let message = ceremony.deal_with_offset(DEALER, &[RECIPIENT], 1);
    let dealing = message.get_digest();
    message_set.insert(message);
    ceremony.run_round(&mut message_set, 0..3, 0);
    assert!(message_set.is_complete());

    let accusation = Body::Accusation(Accusation {
        dealing: message_set.get_usable_dealings()[&to_index(1)],
        recipient: to_index(2),
    });
    let reveals = (0..32).map(|byte| {
        Body::Reveal(vec![RevealedShare {
            dealing,
            share: [byte; 32],
        }])
    });
    for body in reveals.chain([accusation]) {
        message_set.insert(ceremony.sign(DEALER, body));
    }
    ceremony.run_round(&mut message_set, 1..4, 0);
    ceremony.assert_working_key(&message_set, 1..4);
}

#[test]
fn repetitions_with_a_zero_secret_do_not_verify() {
    let ((ceremony, _), share) = (Ceremony::new(4), draw_scalar());
    let (roster, dealer) = (&ceremony.roster, to_index(DEALER));
    let masks = Vec::from_iter(roster.iter_members().map(|member| {
        let mask = derive_mask(&roster.get_share_context(dealer, member), G1::zero());
        Some(Zeroizing::new(vec![mask; 4]))
    }));
    let encryption = VerifiableEncryption::<4, 2>::encrypt_with_masks(
        roster,
        dealer,
        |_| share,
        &[Scalar::zero(); 4],
        &masks,
    );
    assert_eq!(
        verify_and_decrypt(&ceremony, &encryption, share),
        (false, false)
    );
}

#[test]
fn needed_messages_of_a_flooding_dealer_yield_the_skipped_share() {
    let (ceremony, mut late_set) = Ceremony::new(4);
    let mut full_set = late_set.clone();
    full_set.insert(ceremony.deal_with_offset(DEALER, &[RECIPIENT], 1));
    ceremony.run_round(&mut full_set, 0..3, 0);
    full_set.insert(ceremony.deal_honestly(DEALER));
    for _ in 0..6 {
        for message in full_set.messages.values() {
            if message.author != to_index(DEALER) || late_set.needs_message(message) {
                late_set.insert(message.clone());
            }
        }
        ceremony.step_until_idle(&mut late_set, 3..4, StepOptions::default());
    }
    ceremony.assert_working_key(&late_set, 1..4);
    let mut kinds = Vec::from_iter(
        late_set
            .iter_messages_of(to_index(DEALER))
            .map(Message::get_kind),
    );
    kinds.sort();
    assert_eq!(kinds, ["dealing", "proposal", "reveal", "signature"]);
}

#[test]
fn one_step_accuses_every_dealer_that_cheats() {
    let (ceremony, mut message_set) = Ceremony::new(7);
    for dealer in [0, 1] {
        message_set.insert(ceremony.deal_with_offset(dealer, &[6], 1));
    }
    let skip_late_reviews = true;
    ceremony.step_until_idle(
        &mut message_set,
        0..6,
        StepOptions {
            skip_late_reviews,
            ..Default::default()
        },
    );
    ceremony.run_round(&mut message_set, 2..3, 0);
    assert_eq!(list_cheaters(&message_set), [0, 1]);
}

#[test]
fn reveal_is_checked_only_for_its_first_share_of_a_proposed_dealing() {
    let (ceremony, mut message_set) = Ceremony::new(4);
    let dealings = [
        ceremony.deal_with_offset(DEALER, &[RECIPIENT], 1),
        ceremony.deal_honestly(1),
    ];
    let dealing = dealings[0].get_digest();
    dealings
        .iter()
        .for_each(|message| message_set.insert(message.clone()));
    message_set.insert(accuse_dealer(&ceremony, &dealings[0], RECIPIENT));
    for (author, invalid_count) in [(1, 0), (2, 1)] {
        let share = message_set.dealings[&dealing]
            .find_share(to_index(author), &ceremony.members[author].secret);
        let shares = std::iter::repeat_n([1; 32], invalid_count).chain([share.unwrap().to_bytes()]);
        let body = Body::Reveal(
            shares
                .map(|share| RevealedShare { dealing, share })
                .collect(),
        );
        message_set.insert(ceremony.sign(author, body));
    }
    assert!(
        message_set.get_validation().exposures[&dealing]
            .shares
            .is_empty()
    );
    message_set.insert(ceremony.propose(&message_set, 0, &dealings).0);
    assert_eq!(
        message_set.get_validation().exposures[&dealing]
            .shares
            .len(),
        1
    );
}
