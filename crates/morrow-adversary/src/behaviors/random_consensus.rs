//! `random-consensus`: every consensus message that the coalition can make goes to random honest
//! validators at a random time, or to none.
//!
//! The other behaviors each aim at a known deadline. This one has no plan, so a sweep over its seeds
//! tries orders of proposals, votes and certificates that no author has thought of.

use std::sync::Arc;

use morrow_core::Event;
use morrow_types::{Accusation, Message, Proposal, Subject, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::combiner::Combiner;
use crate::member::Member;
use crate::reports::create_statements;
use crate::withholding::Withholding;

/// The limits from which a message draws that of its delay, in percent of Δ. The last one exceeds
/// every timeout of a stable network.
const MAX_DELAYS: [u32; 4] = [0, 100, 300, 600];
/// The number of views for which the same validators are muted.
const MUTING_VIEW_COUNT: u64 = 64;

#[derive(Default)]
pub(super) struct RandomConsensus {
    withholding: Withholding,
    combiner: Combiner,
    /// The finalizations that wait for a guarded view, which they can end.
    finalizations: Vec<Message>,
}

impl RandomConsensus {
    /// Members that pass the same `number` draw the same recipients and delay, so their votes add up.
    fn send_randomly(&self, member: &mut Member, number: u64, message: Message) {
        let mut random = member.create_shared_random("random-consensus", number);
        let (honest_count, hostile_count) = (
            member.coalition.honest.len(),
            member.coalition.members.len(),
        );
        let counts = [
            0,
            1,
            hostile_count,
            member.network.quorum.saturating_sub(hostile_count),
            honest_count.saturating_sub(1),
            honest_count,
        ];
        let recipients = member.draw_honest(number, counts[random.usize(..counts.len())]);
        let max_delay = MAX_DELAYS[random.usize(..MAX_DELAYS.len())];
        let time = member.now.monotonic + member.get_delay(random.u32(..=max_delay));
        member.count_action("random-message");
        member.send_at(time, self.withholding.exclude_muted(recipients), message);
    }

    fn send_alone(&self, member: &mut Member, message: Message) {
        let number = member.random.u64(..);
        self.send_randomly(member, number, message);
    }

    fn send_proposals(&self, member: &mut Member, rank: u8, mut proposal: Arc<Proposal>) {
        let first = Message::Propose {
            rank,
            proposal: Arc::clone(&proposal),
        };
        if member.random.bool() {
            return member.send(self.withholding.draw_voters(member, member.view), first);
        }
        self.send_alone(member, first);
        let second = Arc::make_mut(&mut proposal);
        second.timestamp_ms += 1;
        second.cut.clear();
        self.send_alone(member, Message::Propose { rank, proposal });
    }

    /// Sends the messages that count only if all members send them.
    fn send_joint_messages(&self, member: &mut Member, view: View) {
        let mut random = member.create_shared_random("joint-messages", view.0);
        let accusation = Accusation {
            view: view.minus(random.u64(..=member.deadlines.skip_views)),
            proposer: member.leader,
        };
        for message in [
            Message::Ready(view.plus(random.u64(..2))),
            Message::Vote(member.sign_vote(Subject::Nullify { view })),
            Message::Accusations(Arc::new(vec![accusation])),
            // A distant message number looks like a restart, which withdraws the sender's statements.
            Message::Report(create_statements(random.u64(..), [])),
        ] {
            self.send_randomly(member, random.u64(..), message);
        }
    }
}

impl Attack for RandomConsensus {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        if let Message::Propose { proposal, rank } = message {
            let (view, proposal) = (proposal.view, proposal.compute_digest());
            let vote = member.sign_vote(Subject::Notarize { view, proposal });
            self.send_randomly(member, view.0 << 8 | u64::from(*rank), Message::Vote(vote));
        } else if let Some(certificate) = self.combiner.mirror_vote(member, from, message) {
            let is_finalization = matches!(certificate.subject, Subject::Finalize { .. });
            let message = Message::Certificate(Arc::new(certificate));
            if is_finalization && member.random.u8(..8) > 0 {
                self.finalizations.push(message)
            } else {
                self.send_alone(member, message)
            }
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Propose { rank, proposal } => self.send_proposals(member, rank, proposal),
            Message::Repropose { .. } => self.send_alone(member, message),
            _ => self.withholding.filter_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        match event {
            Event::Certified(certificate)
                if matches!(certificate.subject, Subject::Finalize { .. }) =>
            {
                self.finalizations.clear()
            }
            Event::EnteredView { view, .. } => {
                let (period, hostile_count) =
                    (view.0 / MUTING_VIEW_COUNT, member.coalition.members.len());
                let muted_count = member.draw_shared("muted", period, &[0, 1, 1, 1, hostile_count]);
                self.withholding.muted = member.draw_honest(period, muted_count);
                self.send_joint_messages(member, *view);
                if member.is_guarded
                    && let Some(message) = member.random.choice(&self.finalizations).cloned()
                {
                    self.send_alone(member, message);
                }
            }
            _ => {}
        }
    }
}
