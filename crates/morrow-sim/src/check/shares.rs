//! P5: an invalid share never counts as verified, and its sender is named.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use morrow_crypto::{
    CertificateVerifier, CombinedSignature, ShareJob, ShareOutcome, SignedMessage, SignedShares,
    Statement, Verifier,
};
use morrow_types::{MemberId, Network, Subject, ValidatorIndex, ValidatorSet, View, Vote};

use crate::keys::{EpochSecrets, Keys};

/// How many invalid votes each generation remembers. A view at n = 640 needs at most 410,000.
const GENERATION_SIZE: usize = 420_000;
/// A validator that sends invalid shares in this many stable views must be blamed.
const PERSISTENT_VIEW_COUNT: u32 = 5;

pub(crate) struct ShareChecker {
    /// By epoch.
    keys: Vec<(Network, Arc<EpochSecrets>)>,
    pub audit: ShareAudit,
    /// The last vote that was classified, which is often sent to many peers in a row.
    last_vote: Option<Vote>,
    /// By validator, the last stable view in which it sent an invalid share, and their number.
    offenses: Vec<(View, u32)>,
}

impl ShareChecker {
    pub fn new(keys: &Keys, member_count: usize) -> Self {
        Self {
            keys: vec![(keys.network, Arc::new(keys.get_genesis_secrets()))],
            audit: ShareAudit::default(),
            last_vote: None,
            offenses: vec![(View(0), 0); member_count],
        }
    }

    pub fn add_epoch(&mut self, network: &Network, secrets: Arc<EpochSecrets>) {
        self.keys.push((*network, secrets));
    }

    /// Returns whether `vote` is new and has a share that is invalid in `epoch`.
    pub fn observe_hostile_vote(
        &mut self,
        sender: ValidatorIndex,
        epoch: u64,
        vote: &Vote,
        stable_view: Option<View>,
    ) -> bool {
        if self.last_vote.as_ref() == Some(vote) {
            return false;
        }
        self.last_vote = Some(vote.clone());
        let (network, secrets) = &self.keys[epoch as usize];
        let Some(signer) = secrets.configuration.change.find_index(MemberId(sender.0)) else {
            return false;
        };
        let statement = vote.subject.to_vote_statement(network);
        let expected = secrets.signers[signer.as_usize()].sign(&statement);
        // A share may differ from the expected bytes by a torsion point and still be valid.
        if (expected.vote, expected.seed) == (vote.shares.vote, vote.shares.seed)
            || secrets
                .strict_verifier
                .verify_shares(signer.0, &statement, &vote.shares)
        {
            return false;
        }
        self.audit.add_invalid_vote(
            signer,
            InvalidVote {
                epoch,
                statement,
                vote: vote.clone(),
            },
        );
        let (last_view, view_count) = &mut self.offenses[sender.as_usize()];
        if let Some(view) = stable_view.filter(|view| vote.subject.get_view() == Some(*view)) {
            *view_count += u32::from(view > *last_view);
            *last_view = view;
        }
        true
    }

    pub fn list_persistent_offenders(&self) -> Vec<ValidatorIndex> {
        let is_persistent =
            |index: &ValidatorIndex| self.offenses[index.as_usize()].1 >= PERSISTENT_VIEW_COUNT;
        (0..self.offenses.len() as u16)
            .map(ValidatorIndex)
            .filter(is_persistent)
            .collect()
    }
}

struct InvalidVote {
    epoch: u64,
    statement: Statement,
    vote: Vote,
}

#[derive(Default)]
struct AuditState {
    /// Two generations of invalid votes, by the address of their shares. Holding the vote keeps
    /// the address unique, and no result depends on the order of addresses.
    invalid_votes: [BTreeMap<usize, InvalidVote>; 2],
    /// The indexes that have signed an invalid vote in any epoch.
    signers: ValidatorSet,
    /// The signer and the subject of the first invalid share that the running job has accepted.
    accepted_share: Option<(u16, Subject)>,
}

/// The invalid votes of a run, which the validators' verifiers of all epochs compare their results with.
#[derive(Clone, Default)]
pub(crate) struct ShareAudit(Arc<Mutex<AuditState>>);

impl ShareAudit {
    /// Returns the `verifier` of `epoch`, wrapped to record an invalid share that it accepts.
    pub fn wrap_verifier(&self, epoch: u64, verifier: Arc<dyn Verifier>) -> Arc<dyn Verifier> {
        Arc::new(AuditedVerifier {
            audit: self.clone(),
            epoch,
            verifier,
        })
    }

    /// Returns the signer and the subject of an invalid share accepted since the previous call.
    pub fn take_accepted_share(&self) -> Option<(u16, Subject)> {
        self.lock_state().accepted_share.take()
    }

    fn add_invalid_vote(&self, signer: ValidatorIndex, entry: InvalidVote) {
        let mut state = self.lock_state();
        if state.invalid_votes[0].len() == GENERATION_SIZE {
            state.invalid_votes[1] = std::mem::take(&mut state.invalid_votes[0]);
        }
        state.invalid_votes[0].insert(Arc::as_ptr(&entry.vote.shares).addr(), entry);
        state.signers.insert(signer);
    }

    fn lock_state(&self) -> MutexGuard<'_, AuditState> {
        self.0.lock().expect("a run has one thread")
    }
}

struct AuditedVerifier {
    audit: ShareAudit,
    epoch: u64,
    verifier: Arc<dyn Verifier>,
}

impl CertificateVerifier for AuditedVerifier {
    fn verify_certificate(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        self.verifier.verify_certificate(statement, signature)
    }
}

impl Verifier for AuditedVerifier {
    fn check_shares(&self, job: ShareJob) -> ShareOutcome {
        let state = &mut *self.audit.lock_state();
        if state.signers.is_empty() {
            return self.verifier.check_shares(job);
        }
        let statement = job.get_statement().clone();
        let outcome = self.verifier.check_shares(job);
        for (signer, shares) in outcome.iter_verified() {
            let address = Arc::as_ptr(shares).addr();
            if state.signers.contains(ValidatorIndex(signer))
                && let Some(entry) =
                    (state.invalid_votes.iter()).find_map(|generation| generation.get(&address))
                && entry.epoch == self.epoch
                && entry.statement == *statement
            {
                state
                    .accepted_share
                    .get_or_insert((signer, entry.vote.subject));
            }
        }
        outcome
    }

    fn verify_identity(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool {
        self.verifier.verify_identity(signer, statement, shares)
    }

    fn verify_shares(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool {
        self.verifier.verify_shares(signer, statement, shares)
    }

    fn verify_signatures(&self, items: &[SignedMessage], entropy: [u8; 32]) -> bool {
        self.verifier.verify_signatures(items, entropy)
    }
}
