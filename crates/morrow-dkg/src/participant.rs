//! One member's rules. Its only state is its own earlier messages, which must be in the message set.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use morrow_crypto::{
    Bls, Digest, Element, Field, KeyError, Scalar, SecretShare, ShareSigner, Signer, SigningKey,
};
use morrow_types::ValidatorIndex;
use zeroize::Zeroizing;

use crate::coordinator::choose_transcript;
use crate::dealing::{Dealing, interpolate_share};
use crate::message::{Accusation, Ballot, Body, Complaint, MAX_ENTRY_COUNT, RevealedShare, Review};
use crate::message_set::get_voters;
use crate::transcript::{Transcript, find_dealings};
use crate::{MemberSecret, Message, MessageSet, Roster, RosterError, Round, TranscriptError};

/// One member of a ceremony.
#[derive(Clone)]
pub struct Participant {
    pub(crate) index: ValidatorIndex,
    pub(crate) secret: MemberSecret,
    identity: SigningKey,
}

/// The operator's decisions, which take the role of timeouts.
#[derive(Clone, Copy, Debug, Default)]
pub struct StepOptions {
    /// The lowest round to act in. A member never returns to an earlier round.
    pub round: Round,
    /// As coordinator, propose without the dealings and reviews that are late.
    pub skip_late_reviews: bool,
    /// Sign without the approvals and complaints that are late.
    pub skip_late_approvals: bool,
}

/// What a member does next.
#[derive(Default)]
pub struct Step {
    /// A new message. Store it durably before it leaves the machine, then step again.
    pub message: Option<Message>,
    /// The messages that justify `message`. Store and relay them with it, because their authors
    /// may have shown them to no one else.
    pub support: Vec<Message>,
    /// Why this member cannot do what the others wait for.
    pub blocking_condition: Option<BlockingCondition>,
}

/// Everything that a member does with the messages that it has received.
#[derive(Default)]
pub struct StepBatch {
    /// The new messages and those that justify them. Store them durably before any is published.
    pub messages: Vec<Message>,
    /// The kinds of the new messages.
    pub signed_kinds: Vec<&'static str>,
    /// Why this member cannot do what the others wait for.
    pub blocking_condition: Option<BlockingCondition>,
}

/// A reason why one member cannot approve, sign or compute its share.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum BlockingCondition {
    #[error("the transcript cannot be used: {0}")]
    Transcript(#[from] TranscriptError),
    #[error("this member signed another transcript in round {0}, and no later one has a quorum")]
    Locked(Round),
    #[error(
        "this member has no valid share from dealer {0} until a quorum of members answers its complaint"
    )]
    MissingShare(ValidatorIndex),
    #[error(
        "the dealing of dealer {0} has the format of a release before 0.4.0, so nobody can verify the shares of late members; wait for their approvals, try the next round, or start again with new cards"
    )]
    UnverifiableDealing(ValidatorIndex),
    #[error("no transcript has a quorum of signatures")]
    Undecided,
    #[error(transparent)]
    Key(#[from] KeyError),
}

/// A message body with the digests of the messages that justify it.
type Action = Option<(Body, Vec<Digest>)>;

impl Participant {
    /// Fails unless `roster` has the card of `secret`.
    pub fn new(roster: &Roster, secret: MemberSecret) -> Result<Self, RosterError> {
        let identity = secret.derive_identity();
        Self::with_identity(roster, secret, identity)
    }

    /// Like [`Self::new`], for a member whose card has an existing `identity`.
    pub fn with_identity(
        roster: &Roster,
        secret: MemberSecret,
        identity: SigningKey,
    ) -> Result<Self, RosterError> {
        roster.check_writable()?;
        Ok(Self {
            index: roster.find_identity(identity.public_key())?,
            identity,
            secret,
        })
    }

    /// Returns the member's validator index.
    pub fn get_index(&self) -> ValidatorIndex {
        self.index
    }

    /// Returns the member's identity key.
    pub fn get_identity(&self) -> &SigningKey {
        &self.identity
    }

    /// Returns the secret with which the member decrypts its shares.
    pub fn get_secret(&self) -> &MemberSecret {
        &self.secret
    }

    /// Returns the round in which the member acts.
    pub fn get_round(&self, message_set: &MessageSet, options: &StepOptions) -> Round {
        (message_set.iter_messages_of(self.index))
            .filter_map(Message::get_round)
            .fold(options.round.max(message_set.get_round()), Round::max)
    }

    /// Returns the next message that the member owes, if any.
    pub fn step(&self, message_set: &MessageSet, options: &StepOptions) -> Step {
        match self.choose_action(message_set, options) {
            Ok(None) => Step::default(),
            Ok(Some((body, support))) => Step {
                message: Some(self.sign_message(&message_set.roster, body)),
                support: support
                    .iter()
                    .map(|d| message_set.messages[d].clone())
                    .collect(),
                blocking_condition: None,
            },
            Err(blocking_condition) => Step {
                blocking_condition: Some(blocking_condition),
                ..Step::default()
            },
        }
    }

    /// Repeats [`Self::step`], and adds each message to `message_set`, until the member owes none.
    pub fn step_until_idle(
        &self,
        message_set: &mut MessageSet,
        mut options: StepOptions,
    ) -> StepBatch {
        let mut batch = StepBatch::default();
        loop {
            let step = self.step(message_set, &options);
            let Some(message) = step.message else {
                batch.blocking_condition = step.blocking_condition;
                return batch;
            };
            // The approval relays the proposal, so complaints about it may not have been written yet.
            options.skip_late_approvals &= !matches!(message.body, Body::Approval(_));
            message_set.insert(message.clone());
            batch.signed_kinds.push(message.get_kind());
            batch.messages.extend(step.support);
            batch.messages.push(message);
        }
    }

    /// Returns the member's share of the decided key, checked against its public share.
    pub fn compute_share(
        &self,
        message_set: &MessageSet,
    ) -> Result<SecretShare, BlockingCondition> {
        let decision = message_set
            .get_decision()
            .ok_or(BlockingCondition::Undecided)?;
        let transcript = &message_set.transcripts[&decision.transcript].transcript;
        self.create_signer(message_set, transcript)
            .map(|(share, _)| share)
    }

    pub(crate) fn sign_message(&self, roster: &Roster, body: Body) -> Message {
        Message::sign(roster, self.index, &self.identity, body)
    }

    fn choose_action(
        &self,
        message_set: &MessageSet,
        options: &StepOptions,
    ) -> Result<Action, BlockingCondition> {
        let round = self.get_round(message_set, options);
        let body = (self.deal(message_set))
            .or_else(|| self.review_dealings(message_set, round))
            .or_else(|| self.reveal_shares(message_set));
        if let Some(body) = body {
            return Ok(Some((body, Vec::new())));
        }
        if let Some(decision) = message_set.get_decision() {
            return self.release_seed_share(message_set, decision);
        }
        if let Some(action) = self.propose_transcript(message_set, round, options) {
            return Ok(Some(action));
        }
        // A member that cannot approve the proposal that it holds can sign the one with a quorum.
        match self.approve_proposal(message_set, round) {
            Ok(Some(action)) => Ok(Some(action)),
            other => {
                (self.sign_transcript(message_set, round, options)?).map_or(other, |a| Ok(Some(a)))
            }
        }
    }

    fn deal(&self, message_set: &MessageSet) -> Option<Body> {
        message_set
            .needs_dealing(self.index)
            .then(|| Body::Dealing(Arc::new(Dealing::generate(&message_set.roster, self.index))))
    }

    /// Reviews one dealing of each dealer, and those that the member may need. So no dealer can make
    /// it write a message for each of any number of dealings.
    fn review_dealings(&self, message_set: &MessageSet, round: Round) -> Option<Body> {
        let complained: BTreeSet<Digest> = (message_set.iter_messages_of(self.index))
            .flat_map(|message| match &message.body {
                Body::Review(review) => review.complaints.as_slice(),
                _ => &[],
            })
            .map(|complaint| complaint.dealing)
            .collect();
        let is_reviewed = |digest: &Digest| {
            message_set.get_acceptors(digest).contains(self.index) || complained.contains(digest)
        };
        let mut reviewed_dealers = BTreeSet::from_iter(
            (message_set.dealings.iter())
                .filter(|(digest, _)| is_reviewed(digest))
                .map(|(_, dealing)| dealing.dealer),
        );
        let needed = LazyCell::new(|| list_needed_dealings(message_set, round));
        let unreviewed = message_set.dealings.iter().filter(|(digest, dealing)| {
            !is_reviewed(digest)
                && dealing.verify().is_ok()
                && (reviewed_dealers.insert(dealing.dealer) || needed.contains(digest))
        });
        let mut review = Review::default();
        for (&digest, dealing) in unreviewed.take(MAX_ENTRY_COUNT) {
            if dealing.find_share(self.index, &self.secret).is_some() {
                review.accepted.push(digest);
            } else {
                let key = dealing.disclose_key(self.index, &self.secret)?;
                let dealing = digest;
                review.complaints.push(Complaint { dealing, key });
            }
        }
        (review.accepted.len() + review.complaints.len() > 0).then_some(Body::Review(review))
    }

    /// Only a valid complaint or accusation exposes a dealing, so no share of an honest dealer is ever revealed.
    fn reveal_shares(&self, message_set: &MessageSet) -> Option<Body> {
        let revealed: BTreeSet<Digest> = (message_set.iter_messages_of(self.index))
            .flat_map(|message| match &message.body {
                Body::Reveal(shares) => shares.as_slice(),
                _ => &[],
            })
            .map(|share| share.dealing)
            .collect();
        let shares: Vec<_> = (message_set.get_validation().exposures.keys())
            .filter(|digest| !revealed.contains(digest))
            .filter(|digest| {
                (message_set.transcripts.values()).any(|t| t.transcript.contains(digest))
            })
            .filter_map(|&dealing| {
                let share = self
                    .decrypt_accepted_share(message_set, &dealing)?
                    .to_bytes();
                Some(RevealedShare { dealing, share })
            })
            .take(MAX_ENTRY_COUNT)
            .collect();
        (!shares.is_empty()).then_some(Body::Reveal(shares))
    }

    fn propose_transcript(
        &self,
        message_set: &MessageSet,
        round: Round,
        options: &StepOptions,
    ) -> Action {
        if message_set.roster.get_coordinator(round) != self.index
            || !get_voters(&message_set.proposals, round).is_empty()
        {
            return None;
        }
        let transcript = choose_transcript(message_set, round, options.skip_late_reviews)?;
        let digest = transcript.compute_digest(&message_set.roster);
        let mut support = list_dealings(message_set, &transcript);
        if let Some(ballot) = message_set
            .iter_approved()
            .rfind(|b| b.transcript == digest)
        {
            support.extend(message_set.approvals[&ballot].values());
        }
        Some((Body::Proposal(round, transcript), support))
    }

    fn approve_proposal(
        &self,
        message_set: &MessageSet,
        round: Round,
    ) -> Result<Action, BlockingCondition> {
        let mut result = Ok(None);
        if get_voters(&message_set.approvals, round).contains(self.index) {
            return result;
        }
        for (&ballot, proposals) in message_set
            .proposals
            .iter()
            .filter(|(b, _)| b.round == round)
        {
            match self.check_proposal(message_set, ballot) {
                Ok(()) => {
                    // With these stored, the member can compute its share without anyone's help.
                    let mut support = list_transcript_support(message_set, ballot);
                    support.extend(proposals.values());
                    return Ok(Some((Body::Approval(ballot), support)));
                }
                Err(blocking_condition) => result = Err(blocking_condition),
            }
        }
        result
    }

    fn check_proposal(
        &self,
        message_set: &MessageSet,
        ballot: Ballot,
    ) -> Result<(), BlockingCondition> {
        // If a quorum signed in some round, more than f honest members stay locked on that
        // transcript, so no other one is approved by a quorum in a later round.
        let lock =
            (message_set.signatures.iter()).rfind(|(_, signers)| signers.contains_key(&self.index));
        if let Some((lock, _)) = lock
            && lock.transcript != ballot.transcript
            && !message_set.iter_approved().any(|approved| {
                approved.transcript == ballot.transcript && approved.round > lock.round
            })
        {
            return Err(BlockingCondition::Locked(lock.round));
        }
        let received = &message_set.transcripts[&ballot.transcript];
        received.verify(message_set)?;
        self.create_signer(message_set, &received.transcript)
            .map(drop)
    }

    /// Every honest member has a share of a signed transcript: it has approved that transcript, or
    /// the signer has verified its ciphertexts, or a quorum has revealed the dealing.
    fn sign_transcript(
        &self,
        message_set: &MessageSet,
        round: Round,
        options: &StepOptions,
    ) -> Result<Action, BlockingCondition> {
        let Some(ballot) = message_set
            .iter_approved()
            .find(|ballot| ballot.round == round)
        else {
            return Ok(None);
        };
        let (received, validation) = (
            &message_set.transcripts[&ballot.transcript],
            message_set.get_validation(),
        );
        if get_voters(&message_set.signatures, round).contains(self.index)
            || find_dealings(message_set, &received.transcript.dealings).is_err()
            || !(options.skip_late_approvals || message_set.list_unanswered(ballot).is_empty())
        {
            return Ok(None);
        }
        if let Some(dealer) = message_set.find_unverifiable_dealer(ballot.transcript) {
            return Err(BlockingCondition::UnverifiableDealing(dealer));
        }
        if let Some(accusation) = find_accusation(message_set, ballot.transcript) {
            // The accusation has no effect if a copy of this member has made a false claim.
            let is_repeated = (message_set.iter_messages_of(self.index))
                .any(|message| matches!(message.body, Body::Accusation(own) if own == accusation));
            return Ok(
                (!is_repeated).then(|| (Body::Accusation(accusation), vec![accusation.dealing]))
            );
        }
        // This follows the accusations, so that one exchange of reveals answers all of them.
        if validation.find_unrepaired(&received.transcript).is_some() {
            return Ok(None);
        }
        let mut support = list_transcript_support(message_set, ballot);
        support.extend(message_set.approvals[&ballot].values());
        Ok(Some((Body::Signature(ballot), support)))
    }

    /// No share of `seed(0)` exists before the decision, so a valid seed proves the decision.
    fn release_seed_share(
        &self,
        message_set: &MessageSet,
        decision: Ballot,
    ) -> Result<Action, BlockingCondition> {
        if (message_set.iter_messages_of(self.index)).any(|m| matches!(m.body, Body::SeedShare(_)))
        {
            return Ok(None);
        }
        let transcript = &message_set.transcripts[&decision.transcript].transcript;
        let (_, signer) = self.create_signer(message_set, transcript)?;
        let shares = signer.sign(&message_set.roster.get_final_statement(&decision.transcript));
        let mut support = list_transcript_support(message_set, decision);
        support.extend(message_set.signatures[&decision].values());
        Ok(Some((Body::SeedShare(Arc::new(shares)), support)))
    }

    fn create_signer(
        &self,
        message_set: &MessageSet,
        transcript: &Transcript,
    ) -> Result<(SecretShare, ShareSigner<Bls>), BlockingCondition> {
        find_dealings(message_set, &transcript.dealings)?;
        let mut sum = Zeroizing::new(Scalar::zero());
        for (dealer, digest) in &transcript.dealings {
            let share = (self.decrypt_accepted_share(message_set, digest))
                .or_else(|| self.repair_share(message_set, digest))
                .ok_or(BlockingCondition::MissingShare(*dealer))?;
            *sum = *sum + *share;
        }
        let share = SecretShare::from_scalar(*sum);
        let signer = ShareSigner::new(&transcript.key, self.index.0, &share, &self.identity)?;
        Ok((share, signer))
    }

    fn decrypt_accepted_share(
        &self,
        message_set: &MessageSet,
        digest: &Digest,
    ) -> Option<Zeroizing<Scalar>> {
        (message_set.get_acceptors(digest).contains(self.index))
            .then(|| message_set.dealings[digest].find_share(self.index, &self.secret))?
    }

    fn repair_share(&self, message_set: &MessageSet, digest: &Digest) -> Option<Zeroizing<Scalar>> {
        let shares = &message_set.get_validation().exposures.get(digest)?.shares;
        let shares: Vec<_> = shares
            .iter()
            .map(|(&index, &share)| (index, share))
            .collect();
        (shares.len() >= message_set.roster.get_quorum())
            .then(|| Zeroizing::new(interpolate_share(&shares, self.index)))
    }
}

/// Returns the dealings of the decision and of at most two transcripts of each round: the one that a
/// quorum has approved, and up to `round`, the proposal of a coordinator that has made no other.
fn list_needed_dealings(message_set: &MessageSet, round: Round) -> BTreeSet<Digest> {
    let ballots = || message_set.proposals.keys().filter(|it| it.round <= round);
    let is_only_proposal =
        |ballot: &&Ballot| ballots().all(|it| it.round != ballot.round || it == *ballot);
    (ballots().filter(is_only_proposal).copied())
        .chain(message_set.iter_approved())
        .chain(message_set.get_decision())
        .map(|ballot| &message_set.transcripts[&ballot.transcript].transcript)
        .filter(|transcript| find_dealings(message_set, &transcript.dealings).is_ok())
        .flat_map(|transcript| transcript.iter_digests())
        .collect()
}

/// Verifies the ciphertexts of each member that has not approved `transcript`.
fn find_accusation(message_set: &MessageSet, transcript: Digest) -> Option<Accusation> {
    let recipients = message_set.list_unconfirmed(transcript);
    (message_set.transcripts[&transcript]
        .transcript
        .iter_digests())
    .filter(|digest| !message_set.get_validation().exposures.contains_key(digest))
    .flat_map(|dealing| {
        recipients
            .iter()
            .map(move |&recipient| Accusation { dealing, recipient })
    })
    .find(|claim| message_set.dealings[&claim.dealing].has_invalid_encryption(claim.recipient))
}

fn list_dealings(message_set: &MessageSet, transcript: &Transcript) -> Vec<Digest> {
    (transcript.iter_digests())
        .filter(|digest| message_set.dealings.contains_key(digest))
        .collect()
}

/// Returns what another member needs to compute its share of the ballot's transcript.
fn list_transcript_support(message_set: &MessageSet, ballot: Ballot) -> Vec<Digest> {
    let received = &message_set.transcripts[&ballot.transcript];
    let exposures = message_set
        .get_validation()
        .iter_exposures(&received.transcript);
    let mut support = list_dealings(message_set, &received.transcript);
    support.push(received.proposal);
    support.extend(exposures.flat_map(|exposure| exposure.proof.iter().chain(&exposure.reveals)));
    support
}
