//! What a message set proves: who cheated, which dealings are exposed, and which seed shares are valid.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use morrow_crypto::{Digest, Scalar, SignedShares, Verifier};
use morrow_types::{ValidatorIndex, ValidatorSet};

use crate::message::{Accusation, Body, Complaint, RevealedShare, iter_distinct_reveals};
use crate::transcript::Transcript;
use crate::{DealingError, Message, MessageSet, TranscriptError};

/// A violation that no honest member commits and that the channel cannot cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Offense {
    #[error("its dealing is malformed: {0}")]
    MalformedDealing(DealingError),
    #[error("its dealing holds an invalid share for the member at index {0}")]
    InvalidShare(ValidatorIndex),
    #[error("it signed two different {0} messages")]
    Equivocation(&'static str),
    #[error("its complaint against dealer {0} is false")]
    FalseComplaint(ValidatorIndex),
    #[error("it revealed an invalid share of the dealing of dealer {0}")]
    InvalidReveal(ValidatorIndex),
    #[error("its proposal is invalid: {0}")]
    InvalidProposal(TranscriptError),
    #[error("its seed share is invalid")]
    InvalidSeedShare,
}

/// An offense with its proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// What the member did.
    pub offense: Offense,
    /// The names of the files that prove it.
    pub evidence: Vec<String>,
}

/// A dealing with a valid complaint or accusation. Its dealer is dishonest, so its polynomial is no secret.
#[derive(Default)]
pub struct Exposure {
    /// The members whose share is proven invalid.
    pub complainers: ValidatorSet,
    /// The digest of one complaint or accusation, without which `reveals` do not count.
    pub proof: Option<Digest>,
    /// Valid shares by holder. A quorum of them determines every member's share.
    pub shares: BTreeMap<ValidatorIndex, Scalar>,
    /// The digests of the messages that hold `shares`.
    pub reveals: Vec<Digest>,
}

#[derive(Default)]
pub struct ValidationResult {
    pub faults: BTreeMap<ValidatorIndex, Fault>,
    /// By the dealing's digest.
    pub exposures: BTreeMap<Digest, Exposure>,
    /// Valid shares of `seed(0)` for the decided transcript.
    pub seed_shares: BTreeMap<ValidatorIndex, Arc<SignedShares>>,
    /// Their further complaints and accusations are skipped, which bounds the work that they cause.
    /// Their valid reveals still count, because a skipped member may need them for its share.
    false_claimants: ValidatorSet,
}

impl ValidationResult {
    pub fn derive(message_set: &MessageSet) -> Self {
        let mut validation = Self::default();
        validation.check_equivocations(message_set);
        let proposed = BTreeSet::from_iter(
            (message_set.transcripts.values())
                .flat_map(|received| received.transcript.iter_digests()),
        );
        for (digest, dealing) in &message_set.dealings {
            if let Err(error) = message_set.check_dealing(digest) {
                let offense = Offense::MalformedDealing(error);
                validation.blame(dealing.dealer, offense, &[&message_set.messages[digest]]);
            }
        }
        for message in message_set.messages.values() {
            if let Body::Review(review) = &message.body {
                for complaint in &review.complaints {
                    validation.check_complaint(message_set, message, complaint);
                }
            }
        }
        for message in message_set.messages.values() {
            if let Body::Accusation(accusation) = message.body {
                validation.check_accusation(message_set, message, accusation);
            }
        }
        for message in message_set.messages.values() {
            match &message.body {
                Body::Reveal(shares) => {
                    for share in iter_distinct_reveals(shares)
                        .filter(|share| proposed.contains(&share.dealing))
                    {
                        validation.check_reveal(message_set, message, share);
                    }
                }
                Body::SeedShare(shares) => {
                    validation.check_seed_share(message_set, message, shares)
                }
                _ => {}
            }
        }
        validation.check_proposals(message_set);
        validation
    }

    /// Iterates over the exposed dealings of `transcript`.
    pub fn iter_exposures(&self, transcript: &Transcript) -> impl Iterator<Item = &Exposure> {
        (transcript.iter_digests()).filter_map(|digest| self.exposures.get(&digest))
    }

    /// Returns an exposed dealing of `transcript` from which a member may still lack its share.
    pub fn find_unrepaired(&self, transcript: &Transcript) -> Option<&Exposure> {
        let quorum = transcript.key.get_quorum();
        (self.iter_exposures(transcript)).find(|exposure| exposure.shares.len() < quorum)
    }

    fn blame(&mut self, member: ValidatorIndex, offense: Offense, evidence: &[&Message]) {
        self.faults.entry(member).or_insert_with(|| Fault {
            offense,
            evidence: evidence.iter().map(|m| m.get_file_name()).collect(),
        });
    }

    fn expose_dealing(&mut self, dealing: Digest, recipient: ValidatorIndex, proof: &Message) {
        let exposure = self.exposures.entry(dealing).or_default();
        exposure.complainers.insert(recipient);
        exposure.proof.get_or_insert(proof.get_digest());
    }

    fn check_equivocations(&mut self, message_set: &MessageSet) {
        let mut first_messages = BTreeMap::new();
        for message in message_set.messages.values() {
            let (kind, round) = (message.get_kind(), message.get_round());
            if round.is_none() && !matches!(message.body, Body::Dealing(_)) {
                continue;
            }
            if let Some(first) = first_messages.insert((message.author, kind, round), message) {
                let offense = Offense::Equivocation(kind);
                self.blame(message.author, offense, &[first, message]);
            }
        }
    }

    fn check_complaint(
        &mut self,
        message_set: &MessageSet,
        message: &Message,
        complaint: &Complaint,
    ) {
        let (author, digest) = (message.author, complaint.dealing);
        let Some(dealing) = message_set.dealings.get(&digest) else {
            return;
        };
        let exposure = self.exposures.get(&digest);
        if self.false_claimants.contains(author)
            || exposure.is_some_and(|exposure| exposure.complainers.contains(author))
        {
            return;
        }
        let (dealer, evidence) = (dealing.dealer, [message, &message_set.messages[&digest]]);
        if dealing
            .verify_disclosure(author, &complaint.key)
            .is_none_or(|key| dealing.has_valid_share(author, &key))
        {
            self.false_claimants.insert(author);
            self.blame(author, Offense::FalseComplaint(dealer), &evidence);
            return;
        }
        self.expose_dealing(digest, author, message);
        self.blame(dealer, Offense::InvalidShare(author), &evidence);
    }

    fn check_accusation(
        &mut self,
        message_set: &MessageSet,
        message: &Message,
        accusation: Accusation,
    ) {
        let (author, digest, recipient) =
            (message.author, accusation.dealing, accusation.recipient);
        let is_relevant =
            !self.false_claimants.contains(author) && !self.exposures.contains_key(&digest);
        let Some(dealing) = message_set.dealings.get(&digest).filter(|_| is_relevant) else {
            return;
        };
        let evidence = [message, &message_set.messages[&digest]];
        if dealing.has_invalid_encryption(recipient) {
            self.expose_dealing(digest, recipient, message);
            self.blame(dealing.dealer, Offense::InvalidShare(recipient), &evidence);
        } else {
            self.false_claimants.insert(author);
            self.blame(author, Offense::FalseComplaint(dealing.dealer), &evidence);
        }
    }

    fn check_reveal(
        &mut self,
        message_set: &MessageSet,
        message: &Message,
        revealed: &RevealedShare,
    ) {
        let author = message.author;
        let Some(exposure) = self.exposures.get_mut(&revealed.dealing) else {
            return;
        };
        if exposure.shares.contains_key(&author)
            || exposure.shares.len() == message_set.roster.get_quorum()
        {
            return;
        }
        let dealing = &message_set.dealings[&revealed.dealing];
        match dealing.verify_reveal(author, revealed.share) {
            Some(share) => {
                exposure.shares.insert(author, share);
                exposure.reveals.push(message.get_digest());
            }
            None => {
                let evidence = [message, &message_set.messages[&revealed.dealing]];
                self.blame(author, Offense::InvalidReveal(dealing.dealer), &evidence);
            }
        }
    }

    fn check_seed_share(
        &mut self,
        message_set: &MessageSet,
        message: &Message,
        shares: &Arc<SignedShares>,
    ) {
        let Some(decision) = message_set.get_decision() else {
            return;
        };
        let Ok(key_set) =
            message_set.transcripts[&decision.transcript].get_key_set(&message_set.roster)
        else {
            return;
        };
        let (author, statement) = (
            message.author,
            message_set.roster.get_final_statement(&decision.transcript),
        );
        if key_set.verify_identity(author.0, &statement, shares)
            && key_set.verify_shares(author.0, &statement, shares)
        {
            self.seed_shares.insert(author, shares.clone());
        } else {
            self.blame(author, Offense::InvalidSeedShare, &[message]);
        }
    }

    fn check_proposals(&mut self, message_set: &MessageSet) {
        let honest_threshold = message_set.roster.get_honest_threshold();
        for (ballot, proposers) in &message_set.proposals {
            let approval_count = message_set.approvals.get(ballot).map_or(0, BTreeMap::len);
            for (&coordinator, digest) in proposers {
                if approval_count >= honest_threshold || self.faults.contains_key(&coordinator) {
                    continue;
                }
                match message_set.transcripts[&ballot.transcript].verify(message_set) {
                    Ok(()) | Err(TranscriptError::MissingDealing(_)) => {}
                    Err(error) => {
                        let offense = Offense::InvalidProposal(error);
                        self.blame(coordinator, offense, &[&message_set.messages[digest]]);
                    }
                }
            }
        }
    }
}
