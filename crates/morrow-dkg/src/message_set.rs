//! The messages that one party has received, indexed. Two parties' message sets can differ.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use morrow_crypto::Digest;
use morrow_types::{ValidatorIndex, ValidatorSet};

use crate::dealing::ReceivedDealing;
use crate::message::{Ballot, Body, RevealedShare, iter_distinct_reveals};
use crate::transcript::ReceivedTranscript;
use crate::validation::ValidationResult;
use crate::{DealingError, Fault, Message, Roster, Round};

/// The digest of each voter's message, by ballot.
pub(crate) type Tally = BTreeMap<Ballot, BTreeMap<ValidatorIndex, Digest>>;

/// Authenticated messages, and what follows from them without any secret.
#[derive(Clone)]
pub struct MessageSet {
    pub(crate) roster: Arc<Roster>,
    pub(crate) messages: BTreeMap<Digest, Message>,
    /// By message digest.
    pub(crate) dealings: BTreeMap<Digest, Arc<ReceivedDealing>>,
    /// By the dealing's digest, which may precede the dealing.
    acceptors: BTreeMap<Digest, ValidatorSet>,
    /// By transcript digest.
    pub(crate) transcripts: BTreeMap<Digest, Arc<ReceivedTranscript>>,
    pub(crate) proposals: Tally,
    pub(crate) approvals: Tally,
    pub(crate) signatures: Tally,
    validation: OnceLock<Arc<ValidationResult>>,
}

impl MessageSet {
    /// Returns an empty message set.
    pub fn new(roster: Arc<Roster>) -> Self {
        Self {
            roster,
            messages: BTreeMap::new(),
            dealings: BTreeMap::new(),
            acceptors: BTreeMap::new(),
            transcripts: BTreeMap::new(),
            proposals: Tally::new(),
            approvals: Tally::new(),
            signatures: Tally::new(),
            validation: OnceLock::new(),
        }
    }

    /// Adds a message of this message set's ceremony. The order and repetitions do not matter.
    pub fn insert(&mut self, message: Message) {
        let (author, digest) = (message.author, message.get_digest());
        if self.messages.contains_key(&digest) {
            return;
        }
        let add_vote = |tally: &mut Tally, ballot| {
            tally.entry(ballot).or_default().insert(author, digest);
        };
        match &message.body {
            Body::Dealing(dealing) => {
                let dealing = ReceivedDealing::new(self.roster.clone(), author, dealing.clone());
                self.dealings.insert(digest, Arc::new(dealing));
            }
            Body::Review(review) => {
                for &dealing in &review.accepted {
                    self.acceptors.entry(dealing).or_default().insert(author);
                }
            }
            Body::Proposal(round, transcript) if self.roster.get_coordinator(*round) == author => {
                let ballot = Ballot {
                    round: *round,
                    transcript: transcript.compute_digest(&self.roster),
                };
                add_vote(&mut self.proposals, ballot);
                let received = ReceivedTranscript::new(transcript.clone(), digest);
                (self.transcripts.entry(ballot.transcript)).or_insert(Arc::new(received));
            }
            Body::Approval(ballot) => add_vote(&mut self.approvals, *ballot),
            Body::Signature(ballot) => add_vote(&mut self.signatures, *ballot),
            Body::Proposal(..) | Body::Reveal(_) | Body::SeedShare(_) | Body::Accusation(_) => {}
        }
        self.messages.insert(digest, message);
        self.validation = OnceLock::new();
    }

    /// Returns whether a member may need `message` to compute its share of the decided transcript.
    /// That holds for a bounded number of one author's messages, if each is then inserted.
    pub fn needs_message(&self, message: &Message) -> bool {
        let mut signed_ballots = (self.signatures.iter())
            .filter(|(_, signers)| signers.len() >= self.roster.get_honest_threshold())
            .map(|(ballot, _)| ballot);
        let is_decided = |dealing: &Digest| {
            (self.get_decision()).is_some_and(|ballot| {
                self.transcripts[&ballot.transcript]
                    .transcript
                    .contains(dealing)
            })
        };
        let is_missing = |revealed: &RevealedShare| {
            let exposure = self.get_validation().exposures.get(&revealed.dealing);
            is_decided(&revealed.dealing)
                && exposure.is_some_and(|it| {
                    it.shares.len() < self.roster.get_quorum()
                        && !it.shares.contains_key(&message.author)
                })
                && self.dealings[&revealed.dealing]
                    .verify_reveal(message.author, revealed.share)
                    .is_some()
        };
        match &message.body {
            Body::Proposal(round, transcript) => {
                let digest = transcript.compute_digest(&self.roster);
                self.roster.get_coordinator(*round) == message.author
                    && !self.transcripts.contains_key(&digest)
                    && signed_ballots.any(|ballot| ballot.transcript == digest)
            }
            Body::Signature(own) => signed_ballots.any(|ballot| ballot == own),
            Body::Dealing(_) => is_decided(&message.get_digest()),
            Body::Reveal(shares) => iter_distinct_reveals(shares).any(is_missing),
            _ => false,
        }
    }

    /// Returns the roster.
    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    /// Returns each member that provably broke the protocol, with one proof.
    pub fn get_faults(&self) -> &BTreeMap<ValidatorIndex, Fault> {
        &self.get_validation().faults
    }

    /// Returns the highest round that an honest member is known to have reached.
    pub fn get_round(&self) -> Round {
        let ballots = self.iter_ballots(&self.approvals, self.roster.get_honest_threshold());
        ballots.last().map_or(0, |ballot| ballot.round)
    }

    pub(crate) fn get_validation(&self) -> &ValidationResult {
        (self.validation).get_or_init(|| Arc::new(ValidationResult::derive(self)))
    }

    pub(crate) fn needs_dealing(&self, dealer: ValidatorIndex) -> bool {
        self.dealings
            .values()
            .all(|dealing| dealing.dealer != dealer)
            && self.get_decision().is_none()
    }

    pub(crate) fn get_acceptors(&self, dealing: &Digest) -> ValidatorSet {
        self.acceptors.get(dealing).copied().unwrap_or_default()
    }

    /// Checks a dealing in this message set, unless f + 1 reviews show that an honest member has.
    pub(crate) fn check_dealing(&self, digest: &Digest) -> Result<(), DealingError> {
        if self.get_acceptors(digest).len() >= self.roster.get_honest_threshold() {
            return Ok(());
        }
        self.dealings[digest].verify()
    }

    /// Iterates over the known transcripts with at least `vote_count` votes, by ascending round.
    pub(crate) fn iter_ballots(
        &self,
        tally: &Tally,
        vote_count: usize,
    ) -> impl DoubleEndedIterator<Item = Ballot> {
        (tally.iter())
            .filter(move |(_, voters)| voters.len() >= vote_count)
            .map(|(ballot, _)| *ballot)
            .filter(|ballot| self.transcripts.contains_key(&ballot.transcript))
    }

    /// Iterates over the ballots that a quorum approved, by ascending round.
    pub(crate) fn iter_approved(&self) -> impl DoubleEndedIterator<Item = Ballot> {
        self.iter_ballots(&self.approvals, self.roster.get_quorum())
    }

    /// Returns a ballot that a quorum signed. All such ballots have the same transcript.
    pub(crate) fn get_decision(&self) -> Option<Ballot> {
        (self.iter_ballots(&self.signatures, self.roster.get_quorum())).next()
    }

    pub(crate) fn iter_messages_of(
        &self,
        author: ValidatorIndex,
    ) -> impl Iterator<Item = &Message> {
        (self.messages.values()).filter(move |message| message.author == author)
    }
}

/// Returns the members that voted for any transcript in `round`.
pub(crate) fn get_voters(tally: &Tally, round: Round) -> ValidatorSet {
    let entries = tally.iter().filter(|(ballot, _)| ballot.round == round);
    (entries.flat_map(|(_, voters)| voters.keys().copied())).collect()
}
