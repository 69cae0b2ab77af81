//! `offset-seed`: turns a notarization (V, S) into (V - kD, S + kD), for the first k whose seed
//! elects a colluder. A check of V + S alone accepts it.
//!
//! The forgery must arrive before honest validators form the real notarization. The members
//! therefore keep their notarize votes to themselves, and a hostile leader shows its block only to
//! as many honest validators as complete the coalition's quorum.

use std::sync::Arc;

use morrow_core::{Input, elect_committee};
use morrow_crypto::{CombinedSignature, ShareCollector};
use morrow_types::{Certificate, Message, Subject, ValidatorIndex, ValidatorSet, Vote};

use super::Strategy;
use crate::member::{Member, subtract_set};

/// One member among 300 fails this many attempts with probability 1e-6.
const MAX_OFFSET: i64 = 4_096;

#[derive(Default)]
pub(super) struct OffsetSeed {
    round: Option<Round>,
}

/// The notarize votes of the latest view. The wrapped validator never sees them, because it must
/// elect the same leader as the honest validators do.
struct Round {
    subject: Subject,
    voters: ValidatorSet,
    collector: ShareCollector,
}

impl OffsetSeed {
    fn collect_vote(&mut self, member: &mut Member, signer: ValidatorIndex, vote: &Vote) {
        let subject = vote.subject;
        self.round
            .take_if(|round| round.subject.get_view() < subject.get_view());
        let round = self.round.get_or_insert_with(|| Round {
            subject,
            voters: ValidatorSet::default(),
            collector: ShareCollector::new(
                subject.to_vote_statement(&member.network),
                member.network.quorum,
            ),
        });
        if round.subject != subject || !round.voters.insert(signer) {
            return;
        }
        round.collector.add(signer.0, vote.shares.clone(), false);
        let entropy = std::array::from_fn(|_| member.random.u8(..));
        if let Some(job) = round.collector.take_job(entropy)
            && let outcome = member.verifier.check_shares(job)
            && let Some(signature) = round.collector.complete(outcome).combined
        {
            release_notarization(member, Certificate { subject, signature });
        }
    }
}

impl Strategy for OffsetSeed {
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
                let voters = member.draw_honest(proposal.view.0, member.get_completing_count());
                let excluded = subtract_set(member.coalition.honest, voters);
                member.send(subtract_set(to, excluded), message);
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
        member.broadcast(member.sign_vote(subject));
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
