//! Certificates that only the coalition holds.

use std::collections::{BTreeMap, BTreeSet};

use morrow_crypto::{ShareCollector, ThresholdSignature};
use morrow_types::{Certificate, Message, Subject, ValidatorIndex, ValidatorSet, View, Vote};

use crate::member::Member;

/// Votes are kept for this many views before and after the member's own.
const VIEW_RANGE: u64 = 8;

#[derive(Default)]
pub(crate) struct Combiner {
    rounds: BTreeMap<Subject, (ValidatorSet, ShareCollector)>,
    /// The subjects that this member has signed for the coordinator.
    mirrored: BTreeSet<Subject>,
    /// Finalize votes carry no seed share.
    seeds: BTreeMap<View, ThresholdSignature>,
}

impl Combiner {
    /// Signs whatever an honest validator signs, and sends it to the coordinator, who is the first
    /// member. So the coordinator gets a certificate for anything with n - 2f honest votes. A
    /// `message` that is no vote is ignored.
    pub fn mirror_vote(
        &mut self,
        member: &mut Member,
        signer: ValidatorIndex,
        message: &Message,
    ) -> Option<Certificate> {
        let Message::Vote(vote) = message else {
            return None;
        };
        let coordinator = member.coalition.coordinator;
        if is_in_range(member, &vote.subject)
            && !member.is_colluder(signer)
            && self.mirrored.insert(vote.subject)
        {
            self.mirrored.retain(|subject| is_in_range(member, subject));
            let own_vote = member.sign_vote(vote.subject);
            if member.index == coordinator {
                self.collect_vote(member, coordinator, &own_vote);
            } else {
                member.send_to(coordinator, Message::Vote(own_vote));
            }
        }
        (member.index == coordinator).then(|| self.collect_vote(member, signer, vote))?
    }

    /// Returns the certificate that `vote` completes. It does the cryptography at once.
    pub fn collect_vote(
        &mut self,
        member: &mut Member,
        signer: ValidatorIndex,
        vote: &Vote,
    ) -> Option<Certificate> {
        let subject = vote.subject;
        let view = subject
            .get_view()
            .filter(|_| is_in_range(member, &subject))?;
        if !self.rounds.contains_key(&subject) {
            self.rounds.retain(|other, _| is_in_range(member, other));
            self.seeds = self.seeds.split_off(&member.view.minus(VIEW_RANGE));
        }
        let (voters, collector) = self.rounds.entry(subject).or_insert_with(|| {
            let statement = subject.to_vote_statement(&member.network);
            let collector = ShareCollector::new(statement, member.network.quorum);
            (ValidatorSet::default(), collector)
        });
        if voters.insert(signer) {
            collector.add(signer.0, vote.shares.clone(), false);
        }
        if !collector.has_job() {
            return None;
        }
        let job = collector.take_job(member.draw_digest().0)?;
        let mut signature = collector
            .complete(member.verifier.check_shares(job))
            .combined?;
        if let Some(seed) = signature.seed {
            self.seeds.insert(view, seed);
        } else if subject.ends_view() {
            signature.seed = Some(*self.seeds.get(&view)?);
        }
        Some(Certificate { subject, signature })
    }
}

fn is_in_range(member: &Member, subject: &Subject) -> bool {
    let view = subject.get_view();
    view.is_some_and(|view| view.0.abs_diff(member.view.0) <= VIEW_RANGE)
}
