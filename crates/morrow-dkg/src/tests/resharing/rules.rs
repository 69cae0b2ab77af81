//! Each rule that a resharing adds to the ceremony.

use morrow_types::ChangeError;

use super::*;
use crate::tests::complaints::sign_complaint;
use crate::transcript::Transcript;
use crate::{DealingError, MessageError, Offense, Stage, TranscriptError};

#[test]
fn group_key_survives_growth_and_the_removal_of_every_founder() {
    let changes = [(3, 0), (0, 2), (1, 1), (0, 1), (0, 0)];
    let last = changes
        .into_iter()
        .fold(Epoch::create(4), |epoch, (added, removed)| {
            reshare_honestly(&epoch, added, removed)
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
fn wrong_constant_term_is_named_and_left_out() {
    let mut attempt = Epoch::create(4).draft_change(1, 0).start_attempt();
    attempt.deal_dishonestly(0, 1, 0..0);
    attempt.deal_honestly(1..4);
    attempt.run_round(0..5);
    attempt.finish_attempt();
    let expected = Offense::MalformedDealing(DealingError::WrongConstantTerm);
    assert_eq!(
        get_offense(&attempt.message_set, attempt.get_dealer(0)),
        Some(expected)
    );
    assert_eq!(list_dealers(&attempt.message_set), [6, 7, 8]);
}

#[test]
fn exactly_a_quorum_of_dealers_is_necessary_and_sufficient() {
    let mut attempt = Epoch::create(7).draft_change(0, 2).start_attempt();
    attempt.deal_honestly(3..7);
    attempt.run_round(0..5);
    let progress = attempt.message_set.get_progress(0);
    assert_eq!(
        (progress.stage, progress.late),
        (Stage::Dealings, [5, 6, 7].map(to_index).to_vec())
    );
    assert_eq!(count_messages(&attempt.message_set, "proposal"), 0);
    attempt.deal_honestly(2..3);
    attempt.run_round(0..5);
    attempt.finish_attempt();
}

#[test]
fn transcript_with_another_dealer_count_is_refused() {
    for count in [2, 4] {
        let mut attempt = Epoch::create(4).draft_change(0, 0).start_attempt();
        attempt.deal_honestly(0..4);
        let dealings = attempt
            .message_set
            .get_usable_dealings()
            .into_iter()
            .take(count)
            .collect();
        let transcript = Transcript {
            dealings,
            key: attempt.current.configuration.threshold.clone(),
        };
        attempt.insert_message(&attempt.ceremony.propose_transcript(0, transcript).0);
        attempt.run_round(1..4);
        let error = TranscriptError::WrongDealerCount { count, expected: 3 };
        assert_eq!(
            get_offense(&attempt.message_set, 0),
            Some(Offense::InvalidProposal(error))
        );
        assert_eq!(count_messages(&attempt.message_set, "approval"), 0);
    }
}

#[test]
fn roster_requires_a_quorum_of_approvals() {
    let draft = Epoch::create(7).draft_change(1, 0);
    let (resharing, approvals) = (draft.create_resharing().unwrap(), draft.sign_approvals());
    let error = ChangeError::TooFewSignatures {
        purpose: "approval",
        count: 4,
        quorum: 5,
    };
    assert_eq!(
        resharing.create_roster(&approvals[..4]).unwrap_err(),
        error.into()
    );
    let get_id = |approvals| resharing.create_roster(approvals).unwrap().get_id();
    assert_eq!(get_id(&approvals[..5]), get_id(&approvals[2..]));
}

#[test]
fn approvals_are_invalid_for_any_other_list_of_cards() {
    let mut draft = Epoch::create(4).draft_change(0, 0);
    let (approvals, key) = (draft.sign_approvals(), &draft.current.identities[3]);
    draft.cards[3] = sign_card(
        &draft.current.configuration,
        MemberId(3),
        &MemberSecret::generate(),
        key,
        key,
    );
    for card_count in [4, 3] {
        draft.cards.truncate(card_count);
        let expected = ChangeError::InvalidSignature {
            purpose: "approval",
            member: MemberId(0),
        };
        let result = draft.create_resharing().unwrap().create_roster(&approvals);
        assert_eq!(result.err(), Some(expected.into()));
    }
}

#[test]
fn substituted_repeated_and_missing_cards_are_refused() {
    let epoch = Epoch::create(4);
    let get_error = |edit: &dyn Fn(&mut Vec<ResharingCard>)| {
        let mut draft = epoch.draft_change(0, 0);
        edit(&mut draft.cards);
        draft.create_resharing().unwrap_err().to_string()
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
    assert!(get_error(&|cards| cards.truncate(2)).contains("above the limit of f = 1"));
}

#[test]
fn reused_card_counts_as_absent_and_still_yields_a_share() {
    let first = Epoch::create(4).draft_change(0, 0);
    let (card, secret) = (first.cards[3].clone(), first.secrets[3].clone());
    let mut draft = reshare_honestly(&first.current, 0, 0).draft_change(0, 0);
    (draft.cards[3], draft.secrets[3]) = (card, secret);
    assert_eq!(
        draft.create_resharing().unwrap().list_absent_members(),
        [&draft.change.members[3]]
    );
    let mut attempt = draft.start_attempt();
    attempt.deal_honestly(0..3);
    attempt.run_round(0..3);
    attempt.run_round(3..4);
    attempt.finish_attempt();
}

#[test]
fn member_without_a_card_is_not_awaited() {
    let mut draft = Epoch::create(4).draft_change(0, 0);
    draft.cards.pop();
    let mut attempt = draft.start_attempt();
    attempt.deal_honestly(0..3);
    attempt
        .ceremony
        .step_until_idle(&mut attempt.message_set, 0..3, Default::default());
    attempt.finish_attempt();
}

#[test]
fn joiner_cannot_deal_and_departing_member_cannot_vote() {
    let attempt = Epoch::create(4).draft_change(1, 1).start_attempt();
    let (roster, joiner) = (&attempt.ceremony.roster, &attempt.ceremony.members[3]);
    let dealing = joiner.sign_message(
        roster,
        Body::Dealing(Dealing::generate(roster, joiner.index).into()),
    );
    let review = Message::sign(
        roster,
        to_index(4),
        &attempt.current.identities[0],
        Body::Review(Default::default()),
    );
    for message in [dealing, review] {
        assert_eq!(
            Message::decode(roster, message.as_bytes()).err(),
            Some(MessageError::WrongRole)
        );
    }
    let result = attempt
        .message_set
        .deal_share(joiner.get_identity(), &attempt.current.shares[0]);
    assert_eq!(result.err(), Some(ResharingError::NotDealer));
}

#[test]
fn false_complaint_and_silence_reveal_nothing_before_or_after_the_decision() {
    for is_late in [false, true] {
        let mut attempt = Epoch::create(7).draft_change(0, 0).start_attempt();
        attempt.deal_honestly(0..5);
        if is_late {
            attempt.run_round(0..5);
        }
        let dealing = attempt.message_set.get_usable_dealings()[&to_index(7)];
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
    attempt.deal_dishonestly(0, 0, 5..7);
    attempt.deal_honestly(1..3);
    attempt.run_round(0..5);
    let decided = attempt.message_set.build_configuration().unwrap();
    attempt.run_round(5..7);
    assert_eq!(*attempt.finish_attempt().configuration, decided);
    assert_eq!(risks::list_revealed_dealers(&attempt), [0].into());
}

/// The copy has the original's ephemeral key, so each complaint about it would open one share of
/// the original, and a quorum of those yields the dealer's current share.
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
    let check_new_keys = |draft: &Draft| {
        let proposed = crate::ProposedChange {
            current: draft.current.configuration.clone(),
            change: draft.change.clone(),
            resharing: Some(draft.create_resharing()?),
        };
        proposed.check_new_keys()
    };
    assert_eq!(check_new_keys(&draft), Ok(()));

    let (identity, admin_key) = (draft.secrets[3].1.clone(), SigningKey::from_seed([9; 32]));
    draft.cards[3].sign_with_identity(&identity);
    draft.change.members[3].admin_key = admin_key.public_key();
    draft.cards[3].admin_key = admin_key.public_key();
    draft.cards[3].admin_signature = admin_key.sign(&draft.cards[3].get_signed_bytes());
    assert!(matches!(
        check_new_keys(&draft),
        Err(ResharingError::Card(_))
    ));
    draft.cards[3].identity_signature = None;
    assert_eq!(
        check_new_keys(&draft),
        Err(ResharingError::UnsignedKeys(MemberId(3)))
    );
    draft.cards[3].sign_with_identity(&identity);
    assert_eq!(check_new_keys(&draft), Ok(()));
    draft.cards.pop();
    assert_eq!(
        check_new_keys(&draft),
        Err(ResharingError::KeysWithoutCard(MemberId(3)))
    );
}
