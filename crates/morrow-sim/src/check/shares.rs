//! P5: an invalid share never counts as verified, and its sender is named.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use morrow_crypto::{
    CertificateVerifier, CombinedSignature, ShareJob, ShareOutcome, SignedMessage, SignedShares,
    Statement, Verifier,
};
use morrow_types::{Subject, ValidatorIndex, ValidatorSet, View, Vote};

use crate::keys::Keys;

/// How many invalid votes each generation remembers. A view at n = 300 needs at most 90,000.
const GENERATION_SIZE: usize = 100_000;
/// A validator that sends invalid shares in this many stable views must be blamed.
const PERSISTENT_VIEW_COUNT: u32 = 5;

pub(crate) struct ShareChecker<'a> {
    keys: &'a Keys,
    /// Two generations of invalid votes, by the address of their shares. Holding the vote keeps
    /// the address unique, and no result depends on the order of addresses.
    invalid_votes: [BTreeMap<usize, Vote>; 2],
    /// The validators that have sent an invalid vote.
    senders: ValidatorSet,
    /// The last vote that was classified, which is often sent to many peers in a row.
    last_vote: Option<Vote>,
    /// By validator, the last stable view in which it sent an invalid share, and their number.
    offenses: Vec<(View, u32)>,
}

impl<'a> ShareChecker<'a> {
    pub fn new(keys: &'a Keys) -> Self {
        Self {
            keys,
            invalid_votes: Default::default(),
            senders: ValidatorSet::default(),
            last_vote: None,
            offenses: vec![(View(0), 0); keys.network.validator_count],
        }
    }

    /// Returns whether `vote` is new and has an invalid share.
    pub fn observe_hostile_vote(
        &mut self,
        sender: ValidatorIndex,
        vote: &Vote,
        stable_view: Option<View>,
    ) -> bool {
        if self.last_vote.as_ref() == Some(vote) {
            return false;
        }
        self.last_vote = Some(vote.clone());
        let statement = vote.subject.to_vote_statement(&self.keys.network);
        let expected = self.keys.signers[sender.as_usize()].sign(&statement);
        // A share may differ from the expected bytes by a torsion point and still be valid.
        if (expected.vote, expected.seed) == (vote.shares.vote, vote.shares.seed)
            || self
                .keys
                .strict_verifier
                .verify_shares(sender.0, &statement, &vote.shares)
        {
            return false;
        }
        if self.invalid_votes[0].len() == GENERATION_SIZE {
            self.invalid_votes[1] = std::mem::take(&mut self.invalid_votes[0]);
        }
        self.invalid_votes[0].insert(Arc::as_ptr(&vote.shares).addr(), vote.clone());
        self.senders.insert(sender);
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
        self.keys
            .network
            .iter_validators()
            .filter(is_persistent)
            .collect()
    }

    /// Returns the validators' verifier, wrapped to notice an invalid share that it accepts.
    pub fn create_auditor(&self) -> Auditor<'_> {
        Auditor {
            checker: self,
            accepted: OnceLock::new(),
        }
    }

    fn find_invalid_vote(&self, shares: &Arc<SignedShares>) -> Option<&Vote> {
        let address = Arc::as_ptr(shares).addr();
        self.invalid_votes
            .iter()
            .find_map(|generation| generation.get(&address))
    }
}

/// Passes one job to the validators' verifier, and inspects the result.
pub(crate) struct Auditor<'a> {
    checker: &'a ShareChecker<'a>,
    /// The signer and the subject of the first invalid share that was accepted.
    pub accepted: OnceLock<(u16, Subject)>,
}

impl CertificateVerifier for Auditor<'_> {
    fn verify_certificate(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        self.checker
            .keys
            .verifier
            .verify_certificate(statement, signature)
    }
}

impl Verifier for Auditor<'_> {
    fn check_shares(&self, job: ShareJob) -> ShareOutcome {
        let Self { checker, accepted } = self;
        if checker.senders.is_empty() {
            return checker.keys.verifier.check_shares(job);
        }
        let statement = job.get_statement().clone();
        let outcome = checker.keys.verifier.check_shares(job);
        for (signer, shares) in outcome.iter_verified() {
            if checker.senders.contains(ValidatorIndex(signer))
                && let Some(vote) = checker.find_invalid_vote(shares)
                && vote.subject.to_vote_statement(&checker.keys.network) == *statement
            {
                accepted.get_or_init(|| (signer, vote.subject));
            }
        }
        outcome
    }

    fn verify_identity(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool {
        self.checker
            .keys
            .verifier
            .verify_identity(signer, statement, shares)
    }

    fn verify_shares(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool {
        self.checker
            .keys
            .verifier
            .verify_shares(signer, statement, shares)
    }

    fn verify_signatures(&self, items: &[SignedMessage], entropy: [u8; 32]) -> bool {
        self.checker.keys.verifier.verify_signatures(items, entropy)
    }
}
