//! The loss of the key and its theft, within their bounds and beyond them.

use std::collections::BTreeSet;

use super::*;
use crate::{BlockingCondition, Stage};

/// The shares that an attacker holds of each sharing, whether that was activated or abandoned.
#[derive(Default)]
struct ShareTracker(Vec<(Epoch, BTreeSet<usize>)>);

impl ShareTracker {
    fn record_shares(&mut self, epoch: &Epoch, indexes: impl IntoIterator<Item = usize>) {
        match self
            .0
            .iter_mut()
            .find(|(known, _)| known.configuration == epoch.configuration)
        {
            Some((_, known_indexes)) => known_indexes.extend(indexes),
            None => self.0.push((epoch.clone(), indexes.into_iter().collect())),
        }
    }

    fn has_group_secret(&self) -> bool {
        self.0.iter().any(|(epoch, indexes)| {
            epoch.yields_group_secret(&epoch.list_shares(indexes.iter().copied()))
        })
    }
}

/// Returns the current index of each dealer of whose dealing any share is public.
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
        .map(|share| {
            message_set
                .roster
                .get_dealer_position(message_set.dealings[&share.dealing].dealer)
                .as_usize()
        })
        .collect()
}

/// Of 7 members, the first `hostile_count` cheat the late members, sign, and then fall silent.
fn count_honest_shares(hostile_count: usize, late_count: usize) -> usize {
    let mut attempt = Epoch::create(7).draft_change(0, 0).start_attempt();
    attempt.deal_dishonestly(0, 0, 7 - late_count..7);
    attempt.deal_honestly(1..5);
    attempt.ceremony.step_until_idle(
        &mut attempt.message_set,
        0..7 - late_count,
        Default::default(),
    );
    assert_eq!(
        attempt.message_set.get_progress(0).stage,
        Stage::Reviews,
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
    // Signing and resharing both take 5 shares.
    assert_eq!(count_honest_shares(2, 1), 5);
    assert_eq!(count_honest_shares(2, 2), 5);
}

#[test]
fn key_is_stolen_only_with_a_quorum_of_one_sharing_even_if_retired_or_abandoned() {
    // Members 5 and 6 are hostile. Members 0 and 1 leave, and do not erase their shares.
    let first = Epoch::create(7);
    let abandoned = reshare_honestly(&first, 0, 0);
    let mut attempt = first.draft_change(2, 2).start_attempt();
    attempt.deal_honestly(2..5);
    (5..7).for_each(|position| attempt.deal_dishonestly(position, 0, 6..7));
    attempt.run_round(0..6);
    attempt.run_round(0..7);
    let second = attempt.finish_attempt();
    assert_eq!(list_revealed_dealers(&attempt), [5, 6].into());
    let mixed = [
        first.list_shares([0, 1, 5]),
        second.list_shares([3, 4]),
        abandoned.list_shares([6]),
    ]
    .concat();
    assert!(!first.yields_group_secret(&mixed));

    for (sharing, stolen_backups) in [(&first, 2..3), (&abandoned, 2..3), (&second, 0..3)] {
        let mut tracker = ShareTracker::default();
        tracker.record_shares(&first, [0, 1, 5, 6]);
        tracker.record_shares(&first, list_revealed_dealers(&attempt));
        tracker.record_shares(&abandoned, [0, 1, 5, 6]);
        tracker.record_shares(&second, [3, 4]);
        assert!(!tracker.has_group_secret());
        tracker.record_shares(sharing, stolen_backups);
        assert!(tracker.has_group_secret());
    }
}

fn check_change_without_last_card(member_count: usize) -> (Draft, Result<(), ResharingError>) {
    let mut draft = Epoch::create(member_count).draft_change(0, 0);
    draft.cards.pop();
    let proposed = crate::ProposedChange {
        current: draft.current.configuration.clone(),
        change: draft.change.clone(),
        resharing: Some(draft.create_resharing().unwrap()),
    };
    (draft, proposed.check_absent_members(&[]))
}

#[test]
fn nobody_deals_for_a_member_without_a_card_that_can_be_removed() {
    for member_count in 5..=7 {
        let expected = ResharingError::AbsentMembers(vec![MemberId(member_count as u16 - 1)]);
        assert_eq!(
            check_change_without_last_card(member_count).1,
            Err(expected)
        );
        let next = reshare_honestly(&Epoch::create(member_count), 0, 1);
        assert_eq!(next.shares.len(), member_count - 1);
    }
}

/// Member 0 is hostile, and member 3 has sent no card.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_honest_members_keep_a_quorum_of_shares_although_one_has_no_card() {
    let (draft, Ok(())) = check_change_without_last_card(4) else {
        return;
    };
    let mut attempt = draft.start_attempt();
    attempt.deal_honestly(0..3);
    attempt.run_round(0..3);
    let share_count = attempt.finish_attempt().shares[1..].len();
    assert!(
        share_count >= get_quorum(4),
        "known issue: {share_count} honest shares remain"
    );
}
