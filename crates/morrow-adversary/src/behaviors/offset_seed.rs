//! `offset-seed`: turns a notarization (V, S) into (V - kD, S + kD), for the first k whose seed
//! elects a colluder. A check of V + S alone accepts it.
//!
//! The forgery must arrive before honest validators form the real notarization. The members
//! therefore keep their notarize votes to themselves, and a hostile leader shows its block only to
//! as many honest validators as complete the coalition's quorum.

use std::sync::Arc;

use morrow_core::{Input, elect_committee};
use morrow_crypto::CombinedSignature;
use morrow_types::{Certificate, Message, Subject, ValidatorIndex, ValidatorSet, Vote};

use super::Attack;
use crate::combiner::Combiner;
use crate::member::Member;

/// One member among 300 fails this many attempts with probability 1e-6.
const MAX_OFFSET: i64 = 4_096;

#[derive(Default)]
pub(super) struct OffsetSeed {
    /// Takes the notarize votes. The wrapped validator never sees them, because it must elect the
    /// same leader as the honest validators do.
    combiner: Combiner,
}

impl OffsetSeed {
    fn collect_vote(&mut self, member: &mut Member, signer: ValidatorIndex, vote: &Vote) {
        if let Some(certificate) = self.combiner.collect_vote(member, signer, vote) {
            release_notarization(member, certificate);
        }
    }
}

impl Attack for OffsetSeed {
    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        match message {
            Message::Vote(vote) if matches!(vote.subject, Subject::Notarize { .. }) => {
                self.collect_vote(member, from, vote);
                false
            }
            // Each member derives the notarization itself.
            Message::Certificate(_) => !member.is_colluder(from),
            _ => true,
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match &message {
            Message::Vote(vote) if matches!(vote.subject, Subject::Notarize { .. }) => {
                member.send_privately(to, message.clone());
                self.collect_vote(member, member.index, vote);
            }
            Message::Propose { proposal, .. } => {
                member.send(member.draw_minimal_quorum(proposal.view), message);
            }
            _ => member.send(to, message),
        }
    }
}

fn release_notarization(member: &mut Member, mut certificate: Certificate) {
    let subject = certificate.subject;
    let mut is_steered = false;
    if let Some(signature) = grind_seed(member, &certificate.signature) {
        let forged = Certificate { subject, signature };
        member.count_action("shifted-seed");
        member.broadcast(Message::Certificate(Arc::new(forged.clone())));
        is_steered = forged.verify(&member.network, &*member.verifier);
        if is_steered {
            member.count_action("steered-leader");
            certificate = forged;
        }
    }
    if !is_steered {
        // Nothing is gained by keeping the view from ending.
        member.broadcast(Message::Vote(member.sign_vote(subject)));
    }
    if let Some(from) = member.coalition.honest.iter().next() {
        let message = Message::Certificate(Arc::new(certificate));
        member.inputs.push_back(Input::Message { from, message });
    }
}

fn grind_seed(member: &Member, signature: &CombinedSignature) -> Option<CombinedSignature> {
    let elects_colluder = |shifted: &CombinedSignature| {
        shifted.seed.is_some_and(|seed| {
            member.is_colluder(elect_committee(&seed, member.network.validator_count, 1)[0])
        })
    };
    (1..=MAX_OFFSET)
        .map(|offset| member.forger.shift_certificate(signature, offset))
        .find(elects_colluder)
}
