//! Gives the current epoch's proofs of misbehavior to peers that lack them, such as after a wipe.

use std::sync::Arc;

use morrow_types::{Evidence, HealthClaim, Message, ValidatorIndex};

use super::state::Validator;
use crate::io::Priority;
use crate::outcome::EvidenceOutcome;

impl Validator {
    /// Sends `peer` the proof against one offender that its `claim` lacks.
    pub(super) fn send_missing_evidence(&mut self, peer: ValidatorIndex, claim: &HealthClaim) {
        let io = &mut self.io;
        let is_missing = |signer| signer != peer && !claim.proven_faulty.contains(signer);
        let proofs = io.peers.evidence.iter();
        let missing = Vec::from_iter(proofs.filter(|it| is_missing(it.get_signer())).cloned());
        if !missing.is_empty() {
            let evidence = Arc::clone(&missing[io.draw_index(missing.len())]);
            io.send(peer, Message::Evidence(evidence));
        }
    }

    /// An honest stored vote of another epoch has invalid shares in this one. So a proof counts only
    /// if an honest peer also calls its signer faulty.
    pub(super) fn receive_evidence(&mut self, from: ValidatorIndex, evidence: Arc<Evidence>) {
        let signer = evidence.get_signer();
        if signer != self.io.index
            && !self.io.peers.get_proven_faulty().contains(signer)
            && self.has_honest_claim(|claim| claim.proven_faulty.contains(signer))
            && self.evidence_senders.insert(from)
        {
            self.io.start_job(Priority::Bulk, move |worker| {
                worker.work.certificate_count = 1;
                let is_valid = evidence.is_valid_in_epoch(worker.network, worker.verifier);
                EvidenceOutcome(is_valid.then_some((from, evidence)))
            });
        }
    }

    pub(super) fn complete_evidence_check(&mut self, outcome: EvidenceOutcome) {
        if let Some((from, evidence)) = outcome.0 {
            self.evidence_senders.remove(from);
            self.io.record_evidence(Arc::unwrap_or_clone(evidence));
        }
    }
}
