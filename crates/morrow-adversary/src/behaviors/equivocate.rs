//! `equivocate`: a leader shows each half of the honest validators another block, and every member
//! backs both. Each vote for a block is followed by a conflicting vote.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{Message, Proposal, Subject, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::member::Member;

#[derive(Default)]
pub(super) struct Equivocate {
    /// The digests of the two variants of the latest hostile proposal.
    variants: [Digest; 2],
}

impl Equivocate {
    /// Every member derives the second variant from the first.
    fn derive_variant(&mut self, proposal: &Proposal) -> Proposal {
        let mut variant = proposal.clone();
        variant.timestamp_ms = variant.timestamp_ms.saturating_add(1);
        variant.cut.pop();
        self.variants = [proposal.compute_digest(), variant.compute_digest()];
        variant
    }

    /// Returns `subject` for another block, and whether that block was proposed.
    fn swap_digest(&self, mut subject: Subject) -> Option<(Subject, bool)> {
        let (Subject::Notarize { proposal, .. }
        | Subject::Finalize { proposal, .. }
        | Subject::Endorse { proposal, .. }
        | Subject::Stored {
            header: proposal, ..
        }) = &mut subject
        else {
            return None;
        };
        let position = self.variants.iter().position(|digest| digest == proposal);
        *proposal = position.map_or(Digest::ZERO, |position| self.variants[1 - position]);
        Some((subject, position.is_some()))
    }
}

/// Returns the honest validators that see the second variant.
fn draw_second_half(member: &Member, view: View) -> ValidatorSet {
    member.draw_honest(view.0, member.coalition.honest.len() / 2)
}

impl Attack for Equivocate {
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        if let Message::Propose { proposal, .. } = message
            && member.is_colluder(from)
        {
            self.derive_variant(proposal);
        }
        true
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match &message {
            &Message::Propose { rank, ref proposal } => {
                let second_half = draw_second_half(member, proposal.view);
                let proposal = Arc::new(self.derive_variant(proposal));
                member.count_action("conflicting-proposal");
                member.send(second_half, Message::Propose { rank, proposal });
                member.send(to.subtract(second_half), message);
            }
            Message::Vote(vote) => {
                let Some((other, is_proposed)) = self.swap_digest(vote.subject) else {
                    return member.send(to, message);
                };
                let (subject, conflicting) = (vote.subject, Message::Vote(member.sign_vote(other)));
                member.count_action("conflicting-vote");
                // Only a signer's first vote counts, so each half gets its own variant first.
                if let Some(view) = subject.get_view().filter(|_| is_proposed) {
                    member.send(draw_second_half(member, view), conflicting.clone());
                }
                member.send(to, message);
                member.send(to, conflicting);
                if let Subject::Finalize { view, .. } = subject {
                    member.count_action("nullify-after-finalize");
                    member.send(
                        to,
                        Message::Vote(member.sign_vote(Subject::Nullify { view })),
                    );
                }
            }
            _ => member.send(to, message),
        }
    }
}
