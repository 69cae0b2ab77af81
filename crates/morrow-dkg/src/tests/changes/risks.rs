//! The loss of the key and its theft, within their bounds and beyond them.

use std::collections::BTreeSet;

use super::*;
use crate::{BlockingCondition, Stage};

/// Returns each dealer of whose dealing any share is public.
pub(super) fn list_revealed_dealers(attempt: &Attempt) -> BTreeSet<usize> {
    let message_set = &attempt.message_set;
    let reveals = message_set
        .messages
        .values()
        .flat_map(|message| match &message.body {
            Body::Reveal(shares) => shares.as_slice(),
            _ => &[],
        });
    reveals
        .map(|share| message_set.dealings[&share.dealing].dealer.as_usize())
        .collect()
}

/// Of 7 members, the first `hostile_count` cheat the late members, sign, and then fall silent.
fn count_honest_shares(hostile_count: usize, late_count: usize) -> usize {
    let mut attempt = Epoch::create(7).draft_change(0, 0).start_attempt();
    attempt.deal_dishonestly(0, 7 - late_count..7);
    attempt.deal_honestly(1..5);
    attempt.ceremony.step_until_idle(
        &mut attempt.message_set,
        0..7 - late_count,
        Default::default(),
    );
    assert_eq!(
        attempt.message_set.get_progress(0).stage,
        Stage::Dealings,
        "the default waits for everyone"
    );
    attempt.run_round(0..7 - late_count);
    assert!(attempt.message_set.build_configuration().is_some());
    attempt.run_round(hostile_count..7);
    let results = attempt.ceremony.members[hostile_count..]
        .iter()
        .map(|member| member.compute_share(&attempt.message_set));
    results
        .inspect(|result| {
            assert!(matches!(
                result,
                Ok(_) | Err(BlockingCondition::MissingShare(_))
            ))
        })
        .flatten()
        .count()
}

#[test]
fn every_honest_member_gets_its_share_although_hostile_and_skipped_ones_exceed_f() {
    assert_eq!(count_honest_shares(1, 1), 6);
    // Signing takes 5 shares.
    assert_eq!(count_honest_shares(2, 1), 5);
    assert_eq!(count_honest_shares(2, 2), 5);
}

#[test]
fn retired_and_abandoned_shares_do_not_yield_the_current_key() {
    let first = Epoch::create(4);
    let [abandoned, current] = [(); 2].map(|()| change_key_honestly(&first, 0, 0));
    for stolen in [first, abandoned] {
        assert!(stolen.yields_group_secret(&stolen.list_shares(0..4)));
        assert!(!current.yields_group_secret(&stolen.list_shares(0..4)));
    }
}

#[test]
fn first_change_needs_the_card_of_every_next_member() {
    for member_count in 4..=7 {
        let mut draft = Epoch::create(member_count).draft_change(0, 0);
        draft.cards.pop();
        let expected = ProposalError::MissingCard(MemberId(member_count as u16 - 1));
        assert_eq!(draft.create_proposal().err(), Some(expected));
    }
}

/// Member 3 has sent no card. Member 0 deals it an invalid share, and stops after the decision.
#[test]
fn honest_members_keep_a_quorum_of_shares_although_one_is_absent() {
    let (epoch, secret) = create_epoch_with_cards(4);
    let mut draft = epoch.draft_change(0, 0);
    draft.omit_last_card(&secret);
    let mut attempt = draft.start_attempt();
    attempt.deal_dishonestly(0, 3..4);
    attempt.run_round(0..3);
    assert!(attempt.message_set.build_configuration().is_some());
    attempt.run_round(3..4);
    let next = attempt.finish_attempt();
    assert!(next.yields_group_secret(&next.list_shares(1..4)));
}
