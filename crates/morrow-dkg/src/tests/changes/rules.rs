//! Each rule that a change adds to the ceremony.

use morrow_crypto::{KeySet, ShareSigner, SignedShares, Signer, Statement, Verifier};
use morrow_types::ChangeError;

use super::*;
use crate::tests::complaints::sign_complaint;
use crate::{MessageError, Stage};

#[test]
fn each_change_has_a_fresh_key_through_growth_and_the_removal_of_every_founder() {
    let changes = [(3, 0), (0, 2), (1, 1), (0, 1), (0, 0)];
    let last = changes
        .into_iter()
        .fold(Epoch::create(4), |epoch, (added, removed)| {
            change_key_honestly(&epoch, added, removed)
        });
    assert!(
        last.configuration
            .change
            .members
            .iter()
            .map(|member| member.id.0)
            .eq(4..8)
    );
}

#[test]
fn roster_requires_a_quorum_of_approvals() {
    let draft = Epoch::create(7).draft_change(1, 0);
    let (proposed, approvals) = (draft.create_proposal().unwrap(), draft.sign_approvals());
    let error = ChangeError::TooFewSignatures {
        purpose: "approval",
        count: 4,
        quorum: 5,
    };
    assert_eq!(
        proposed.create_roster(&approvals[..4]).unwrap_err(),
        error.into()
    );
    let get_id = |approvals| proposed.create_roster(approvals).unwrap().get_id();
    assert_eq!(get_id(&approvals[..5]), get_id(&approvals[2..]));
}

#[test]
fn approvals_are_invalid_for_any_other_list_of_cards() {
    let (epoch, previous_secret) = create_epoch_with_cards(4);
    for has_card in [true, false] {
        let mut draft = epoch.draft_change(0, 0);
        let (approvals, (secret, key)) = (draft.sign_approvals(), draft.secrets[3].clone());
        if has_card {
            let card = &mut draft.cards[3];
            card.keys =
                Card::create_with_identity(&secret, &key, "bank", "other.example:1").unwrap();
            card.sign_with_identity(&key);
            card.admin_signature = key.sign(&card.get_signed_bytes());
        } else {
            draft.omit_last_card(&previous_secret);
        }
        let expected = ChangeError::InvalidSignature {
            purpose: "approval",
            member: MemberId(0),
        };
        let result = draft.create_proposal().unwrap().create_roster(&approvals);
        assert_eq!(result.err(), Some(expected.into()));
    }
}

#[test]
fn substituted_repeated_and_missing_cards_are_refused() {
    let epoch = Epoch::create(4);
    let get_error = |edit: &dyn Fn(&mut Vec<ChangeCard>)| {
        let mut draft = epoch.draft_change(0, 0);
        edit(&mut draft.cards);
        draft.create_proposal().unwrap_err().to_string()
    };
    // The holder of a stolen identity key signs with an admin key of its own.
    let secret = MemberSecret::generate();
    let forged = sign_card(
        &epoch.configuration,
        MemberId(0),
        &secret,
        &epoch.identities[0],
        &secret.derive_identity(),
    );
    assert!(get_error(&|cards| cards[0] = forged.clone()).contains("keys differ"));
    assert!(get_error(&|cards| cards[0].keys = forged.keys.clone()).contains("invalid signature"));
    assert!(get_error(&|cards| cards.push(cards[0].clone())).contains("is repeated"));

    let (epoch, secret) = create_epoch_with_cards(4);
    let mut draft = epoch.draft_change(0, 0);
    (0..2).for_each(|_| draft.omit_last_card(&secret));
    let expected = ProposalError::TooFewCards { count: 2, limit: 1 };
    assert_eq!(draft.create_proposal().err(), Some(expected));
}

#[test]
fn card_of_an_earlier_group_key_is_refused() {
    let first = Epoch::create(4).draft_change(0, 0);
    let mut draft = change_key_honestly(&first.current, 0, 0).draft_change(0, 0);
    draft.cards[3] = first.cards[3].clone();
    draft.change.key.as_mut().unwrap().cards[3] = draft.cards[3].to_member_cards().unwrap();
    assert_eq!(
        draft.create_proposal().err(),
        Some(ProposalError::OutdatedCard("bank".into()))
    );
}

#[test]
fn proposer_cannot_choose_the_cards_of_an_absent_member() {
    let (epoch, secret) = create_epoch_with_cards(4);
    let forged_key = MemberSecret::generate().derive_encryption_key();
    for is_next_card in [false, true] {
        let mut draft = epoch.draft_change(0, 0);
        draft.omit_last_card(&secret);
        assert!(draft.create_proposal().is_ok());
        let cards = &mut draft.change.key.as_mut().unwrap().cards[3];
        *(if is_next_card {
            &mut cards.next
        } else {
            &mut cards.current
        }) = forged_key;
        assert_eq!(
            draft.create_proposal().err(),
            Some(ProposalError::KeysWithoutCard(MemberId(3)))
        );
    }
}

#[test]
fn absent_member_is_awaited_only_if_a_cheater_leaves_no_quorum() {
    let (epoch, secret) = create_epoch_with_cards(4);
    for has_cheater in [false, true] {
        let mut draft = epoch.draft_change(0, 0);
        draft.omit_last_card(&secret);
        let mut attempt = draft.start_attempt();
        assert!((0..16).all(|round| attempt.ceremony.roster.get_coordinator(round) != to_index(3)));
        if has_cheater {
            attempt.deal_dishonestly(2, 0..1);
        }
        (attempt.ceremony).step_until_idle(&mut attempt.message_set, 0..3, Default::default());
        let progress = attempt.message_set.get_progress(0);
        if has_cheater {
            assert_eq!(
                (progress.stage, progress.late),
                (Stage::Dealings, vec![to_index(3)])
            );
        } else {
            assert_eq!(progress.stage, Stage::Complete);
        }
        (attempt.ceremony).step_until_idle(&mut attempt.message_set, 0..4, Default::default());
        attempt.finish_attempt();
    }
}

#[test]
fn departing_member_has_no_index_in_the_ceremony() {
    let attempt = Epoch::create(4).draft_change(1, 1).start_attempt();
    let (roster, identity) = (&attempt.ceremony.roster, &attempt.current.identities[0]);
    for (index, expected) in [
        (0, MessageError::InvalidSignature),
        (4, MessageError::Malformed),
    ] {
        let review = Message::sign(
            roster,
            to_index(index),
            identity,
            Body::Review(Default::default()),
        );
        assert_eq!(
            Message::decode(roster, review.as_bytes()).err(),
            Some(expected)
        );
    }
}

#[test]
fn ceremony_of_a_change_signs_no_seed() {
    let mut attempt = Epoch::create(4).draft_change(0, 0).start_attempt();
    attempt.run_round(0..4);
    let next = attempt.finish_attempt();
    let Configuration { change, threshold } = &*next.configuration;
    let keys = KeySet::<Bls>::new(threshold, &change.get_identities()).unwrap();
    let transcript = attempt.message_set.get_decision().unwrap().transcript;
    let released = Vec::from_iter(
        (attempt.message_set.messages.values()).filter_map(|message| match &message.body {
            Body::SeedShare(shares) => Some((message.author.0, (**shares).clone())),
            _ => None,
        }),
    );
    let count_shares = |released: &[(u16, SignedShares)], statement: &Statement| {
        (released.iter())
            .filter(|(index, shares)| keys.verify_shares(*index, statement, shares))
            .count()
    };
    let confirmation = attempt.message_set.roster.get_final_statement(&transcript);
    assert_eq!(count_shares(&released, &confirmation), 4);

    let seed = Statement {
        vote: Genesis::get_initial_seed_message(&transcript),
        seed: None,
    };
    assert_eq!(count_shares(&released, &seed), 0);
    // The weakening: each member ends the ceremony as it would end that of genesis.
    let weakened = (0..4).map(|index| {
        let (share, identity) = (&next.shares[index], &next.identities[index]);
        let signer = ShareSigner::<Bls>::new(threshold, index as u16, share, identity);
        (index as u16, signer.unwrap().sign(&seed))
    });
    assert_eq!(count_shares(&Vec::from_iter(weakened), &seed), 4);
}

#[test]
fn false_complaint_and_silence_reveal_nothing_before_or_after_the_decision() {
    for is_late in [false, true] {
        let mut attempt = Epoch::create(7).draft_change(0, 0).start_attempt();
        attempt.deal_honestly(0..5);
        if is_late {
            attempt.run_round(0..5);
        }
        let dealing = attempt.message_set.get_usable_dealings()[&to_index(0)];
        let key = attempt
            .ceremony
            .disclose_key(&attempt.message_set, 6, &dealing);
        attempt.insert_message(&sign_complaint(&attempt.ceremony, 6, dealing, key));
        attempt.run_round(0..5);
        assert!(attempt.message_set.build_configuration().is_some());
        assert_eq!(list_cheaters(&attempt.message_set), [6]);
        assert_eq!(count_messages(&attempt.message_set, "reveal"), 0);
    }
}

#[test]
fn cheated_absentee_gets_its_share_and_only_the_cheater_is_exposed() {
    let mut attempt = Epoch::create(4).draft_change(3, 0).start_attempt();
    attempt.deal_dishonestly(0, 5..7);
    attempt.deal_honestly(1..3);
    attempt.run_round(0..5);
    let decided = attempt.message_set.build_configuration().unwrap();
    attempt.run_round(5..7);
    assert_eq!(*attempt.finish_attempt().configuration, decided);
    assert_eq!(risks::list_revealed_dealers(&attempt), [0].into());
}

/// The copy has the original's ephemeral key, so each complaint about it would open one share of
/// the original, and a quorum of those yields the dealer's polynomial.
#[test]
fn dealing_copied_with_a_stolen_identity_key_discloses_no_share() {
    let mut attempt = Epoch::create(4).draft_change(0, 0).start_attempt();
    attempt.deal_honestly(0..1);
    let original = attempt
        .message_set
        .dealings
        .values()
        .next()
        .unwrap()
        .clone();
    let mut copy = Dealing::clone(&original.dealing);
    for share in &mut copy.shares {
        share.ciphertext[0] ^= 1;
    }
    attempt.insert_message(&Message::sign(
        &attempt.ceremony.roster,
        original.dealer,
        &attempt.current.identities[0],
        Body::Dealing(copy.into()),
    ));
    attempt.deal_honestly(1..4);
    attempt.run_round(0..4);
    let mut disclosed_count = 0;
    for message in attempt.message_set.messages.values() {
        if let Body::Review(review) = &message.body {
            disclosed_count += (review.complaints.iter())
                .filter_map(|complaint| original.verify_disclosure(message.author, &complaint.key))
                .filter(|key| original.has_valid_share(message.author, key))
                .count();
        }
    }
    assert_eq!(disclosed_count, 0);
    attempt.finish_attempt();
}

#[test]
fn new_admin_key_needs_a_fresh_card_that_the_identity_key_has_signed() {
    let mut draft = Epoch::create(4).draft_change(0, 0);
    let check_new_keys = |draft: &Draft| draft.create_proposal().map(drop);
    assert_eq!(check_new_keys(&draft), Ok(()));

    let (identity, admin_key) = (draft.secrets[3].1.clone(), SigningKey::from_seed([9; 32]));
    draft.cards[3].sign_with_identity(&identity);
    draft.change.members[3].admin_key = admin_key.public_key();
    draft.cards[3].admin_key = admin_key.public_key();
    draft.cards[3].admin_signature = admin_key.sign(&draft.cards[3].get_signed_bytes());
    assert!(matches!(
        check_new_keys(&draft),
        Err(ProposalError::Card(_))
    ));
    draft.cards[3].sign_with_identity(&identity);
    assert_eq!(check_new_keys(&draft), Ok(()));
    draft.cards.pop();
    assert_eq!(
        check_new_keys(&draft),
        Err(ProposalError::KeysWithoutCard(MemberId(3)))
    );
}
