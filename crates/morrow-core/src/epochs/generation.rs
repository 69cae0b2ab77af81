//! The vote for the first block of a generation, which is the handover into its first epoch.
//!
//! The generation's document determines that block, so it needs no consensus. Its certificate elects
//! the first leader, and exists only once a quorum has installed the generation.

use std::sync::Arc;

use morrow_crypto::Signer;
use morrow_types::{
    Certificate, Generation, Handover, Message, Network, Subject, ValidatorIndex, Vote,
};

use crate::io::Context;
use crate::tally::Tally;

pub(super) struct GenerationStart {
    /// Its certificate is a placeholder until `is_certified`.
    handover: Handover,
    is_certified: bool,
    subject: Subject,
    own_vote: Option<Vote>,
}

impl GenerationStart {
    /// A member has a `signer` only if it can vote in the first epoch at once. So the certificate also
    /// shows that a quorum has accepted the generation, and can make blocks.
    pub fn new(generation: &Generation, network: &Network, signer: Option<&dyn Signer>) -> Self {
        let handover = generation.to_handover(network, network.initial_seed);
        let subject = handover.certified.header.to_subject();
        Self {
            handover,
            is_certified: false,
            subject,
            own_vote: signer.map(|signer| Vote::sign(subject, network, signer)),
        }
    }

    /// Signs the vote with a share that has loaded since [`Self::new`], under the same condition.
    pub fn add_signer(&mut self, network: &Network, signer: &dyn Signer) {
        (self.own_vote).get_or_insert_with(|| Vote::sign(self.subject, network, signer));
    }

    /// Counts and broadcasts this member's vote. Call it periodically, because peers start at any time.
    pub fn send_vote(&self, io: &mut Context, tally: &mut Tally) {
        if let Some(vote) = &self.own_vote {
            tally.add_vote(io, io.index, vote.clone());
            io.broadcast(Message::Vote(vote.clone()));
        }
    }

    pub fn receive_vote(
        &self,
        io: &mut Context,
        tally: &mut Tally,
        from: ValidatorIndex,
        vote: Vote,
    ) {
        if vote.subject == self.subject {
            tally.add_vote(io, from, vote);
        }
    }

    /// `certificate` must be verified.
    pub fn apply_certificate(&mut self, certificate: &Certificate) {
        if certificate.subject == self.subject {
            self.handover.certified.certificate = certificate.signature.vote;
            self.is_certified = true;
        }
    }

    /// Returns the handover, once it is certified.
    pub fn get_handover(&self) -> Option<Arc<Handover>> {
        self.is_certified.then(|| Arc::new(self.handover.clone()))
    }
}
