//! Without `--skip-late`, a ceremony may complete only if every honest member can compute its share.

use super::*;
use crate::{BlockingCondition, StepOptions};

const HOSTILE_OPTIONS: StepOptions = StepOptions {
    round: 0,
    skip_late_reviews: true,
    skip_late_approvals: true,
};

impl Attempt {
    fn list_dealings(&self, dealers: Range<usize>) -> Vec<Message> {
        dealers
            .flat_map(|dealer| self.message_set.iter_messages_of(to_index(dealer)))
            .filter(|message| matches!(message.body, Body::Dealing(_)))
            .cloned()
            .collect()
    }

    /// Steps the hostile members with every skip flag, and the others, except the last, with none.
    fn step_without_last_member(&mut self, hostile_count: usize) {
        let (ceremony, message_set) = (&self.ceremony, &mut self.message_set);
        let honest_members = hostile_count..ceremony.members.len() - 1;
        while ceremony.step_once(message_set, 0..hostile_count, HOSTILE_OPTIONS)
            | ceremony.step_once(message_set, honest_members.clone(), StepOptions::default())
        {
        }
    }

    /// Lets the honest members exchange every message after the hostile ones have stopped.
    fn assert_completion_implies_shares(&mut self, hostile_count: usize) {
        if self.message_set.build_configuration().is_none() {
            return;
        }
        let honest_members = hostile_count..self.ceremony.members.len();
        self.run_round(honest_members.clone());
        let share_count = self.ceremony.members[honest_members]
            .iter()
            .flat_map(|member| member.compute_share(&self.message_set))
            .count();
        let quorum = self.ceremony.roster.get_quorum();
        assert!(
            share_count >= quorum,
            "the ceremony completed with {share_count} honest shares, expected at least {quorum}"
        );
    }
}

/// The last member approves a transcript of honest dealings. The others then receive a second
/// proposal of the same round, in which member 0 has dealt it an invalid share.
fn check_split_approvals(member_count: usize) {
    let (quorum, victim) = (
        get_default_quorum(member_count),
        member_count - 1..member_count,
    );
    let hostile_count = member_count - quorum;
    let mut attempt = Epoch::create(member_count)
        .draft_change(0, 0)
        .start_attempt();
    attempt.deal_honestly(1..quorum + 1);
    let mut victim_message_set = attempt.message_set.clone();
    let dealings = attempt.list_dealings(1..quorum + 1);
    victim_message_set.insert(
        attempt
            .ceremony
            .propose(&attempt.message_set, 0, &dealings)
            .0,
    );
    attempt.ceremony.step_until_idle(
        &mut victim_message_set,
        victim.clone(),
        StepOptions::default(),
    );
    for message in victim_message_set.iter_messages_of(to_index(victim.start)) {
        attempt.insert_message(message);
    }

    attempt.deal_dishonestly(0, victim);
    let dealings = attempt.list_dealings(0..quorum);
    attempt.insert_message(
        &attempt
            .ceremony
            .propose(&attempt.message_set, 0, &dealings)
            .0,
    );
    attempt.step_without_last_member(hostile_count);
    attempt.assert_completion_implies_shares(hostile_count);
}

#[test]
fn approval_of_another_transcript_is_not_an_answer() {
    check_split_approvals(4);
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn approval_of_another_transcript_is_not_an_answer_with_150_members() {
    check_split_approvals(150);
}

/// Members 0 and 1 both deal an invalid share to member 6, which receives only the first dealing.
/// There is one proposal, and nobody equivocates.
#[test]
fn complaint_about_one_dealing_is_not_an_answer_for_the_others() {
    let mut attempt = Epoch::create(7).draft_change(0, 0).start_attempt();
    attempt.deal_dishonestly(0, 6..7);
    attempt.deal_honestly(2..5);
    attempt
        .ceremony
        .step_until_idle(&mut attempt.message_set, 6..7, StepOptions::default());

    attempt.deal_dishonestly(1, 6..7);
    let dealings = attempt.list_dealings(0..5);
    attempt.insert_message(
        &attempt
            .ceremony
            .propose(&attempt.message_set, 0, &dealings)
            .0,
    );
    attempt.step_without_last_member(2);
    attempt.assert_completion_implies_shares(2);
}

#[test]
fn open_complaint_withholds_the_configuration_until_it_is_answered() {
    let mut attempt = Epoch::create(4).draft_change(0, 0).start_attempt();
    attempt.deal_dishonestly(0, 3..4);
    attempt.deal_honestly(1..3);
    // Member 3 colludes with the dealer: it approves without a share, and complains after the decision.
    let options = StepOptions {
        skip_late_reviews: true,
        ..StepOptions::default()
    };
    attempt
        .ceremony
        .step_until_idle(&mut attempt.message_set, 0..3, options);
    let ballot = attempt.message_set.iter_approved().next().unwrap();
    attempt.insert_message(&attempt.ceremony.sign(3, Body::Approval(ballot)));
    attempt.run_round(0..3);
    assert!(attempt.message_set.build_configuration().is_some());
    attempt.run_round(3..4);
    assert!(attempt.message_set.build_configuration().is_none());
    let result = attempt.ceremony.members[3].compute_share(&attempt.message_set);
    assert_eq!(
        result.err(),
        Some(BlockingCondition::MissingShare(to_index(0)))
    );
    attempt.run_round(0..4);
    attempt.finish_attempt();
}
