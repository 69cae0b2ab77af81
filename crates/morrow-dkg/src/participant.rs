//! One member's rules. Its only state is its own earlier messages, which must be on the board.

use std::collections::BTreeSet;
use std::sync::Arc;

use morrow_crypto::{
    Bls, Digest, Element, Field, KeyError, Scalar, SecretShare, ShareSigner, Signer, SigningKey,
};
use morrow_types::ValidatorIndex;
use zeroize::Zeroizing;

use crate::board::get_voters;
use crate::coordinator::choose_transcript;
use crate::dealing::{Dealing, interpolate_share};
use crate::genesis::get_seed_statement;
use crate::message::{Ballot, Body, Complaint, MAX_ENTRY_COUNT, RevealedShare, Review};
use crate::transcript::{Transcript, Weights, find_dealings};
use crate::{Board, MemberSecret, Message, Roster, RosterError, Round, TranscriptError};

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
    pub obstacle: Option<Obstacle>,
}

/// Everything that a member does with the messages that it has received.
#[derive(Default)]
pub struct StepBatch {
    /// The new messages and those that justify them. Store them durably before any is published.
    pub messages: Vec<Message>,
    /// The kinds of the new messages.
    pub signed_kinds: Vec<&'static str>,
    /// Why this member cannot do what the others wait for.
    pub obstacle: Option<Obstacle>,
}

/// A reason why one member cannot approve, sign or compute its share.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Obstacle {
    #[error("the transcript cannot be used: {0}")]
    Transcript(#[from] TranscriptError),
    #[error("this member signed another transcript in round {0}, and no later one has a quorum")]
    Locked(Round),
    #[error(
        "this member has no valid share from dealer {0} until a quorum of members answers its complaint"
    )]
    MissingShare(ValidatorIndex),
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

    /// Returns the round in which the member acts.
    pub fn get_round(&self, board: &Board, options: &StepOptions) -> Round {
        (board.iter_messages_of(self.index))
            .filter_map(Message::get_round)
            .fold(options.round.max(board.get_round()), Round::max)
    }

    /// Returns the next message that the member owes, if any.
    pub fn step(&self, board: &Board, options: &StepOptions) -> Step {
        match self.choose_action(board, options) {
            Ok(None) => Step::default(),
            Ok(Some((body, support))) => Step {
                message: Some(self.sign_message(&board.roster, body)),
                support: support.iter().map(|d| board.messages[d].clone()).collect(),
                obstacle: None,
            },
            Err(obstacle) => Step {
                obstacle: Some(obstacle),
                ..Step::default()
            },
        }
    }

    /// Repeats [`Self::step`], and adds each message to `board`, until the member owes none.
    pub fn step_until_idle(&self, board: &mut Board, mut options: StepOptions) -> StepBatch {
        let mut batch = StepBatch::default();
        loop {
            let step = self.step(board, &options);
            let Some(message) = step.message else {
                batch.obstacle = step.obstacle;
                return batch;
            };
            // The approval relays the proposal, so complaints about it may not have been written yet.
            options.skip_late_approvals &= !matches!(message.body, Body::Approval(_));
            board.insert(message.clone());
            batch.signed_kinds.push(message.get_kind());
            batch.messages.extend(step.support);
            batch.messages.push(message);
        }
    }

    /// Returns the member's share of the decided key, checked against its public share.
    pub fn compute_share(&self, board: &Board) -> Result<SecretShare, Obstacle> {
        let decision = board.get_decision().ok_or(Obstacle::Undecided)?;
        let transcript = &board.transcripts[&decision.transcript].transcript;
        self.create_signer(board, transcript)
            .map(|(share, _)| share)
    }

    pub(crate) fn sign_message(&self, roster: &Roster, body: Body) -> Message {
        Message::sign(roster, self.index, &self.identity, body)
    }

    fn choose_action(&self, board: &Board, options: &StepOptions) -> Result<Action, Obstacle> {
        let body = (self.deal(board))
            .or_else(|| self.review_dealings(board))
            .or_else(|| self.reveal_shares(board));
        if let Some(body) = body {
            return Ok(Some((body, Vec::new())));
        }
        if let Some(decision) = board.get_decision() {
            return self.release_seed_share(board, decision);
        }
        let round = self.get_round(board, options);
        if let Some(action) = self.propose_transcript(board, round, options) {
            return Ok(Some(action));
        }
        // A member that cannot approve the proposal that it holds can sign the one with a quorum.
        match self.approve_proposal(board, round) {
            Ok(Some(action)) => Ok(Some(action)),
            other => (self.sign_transcript(board, round, options)).map_or(other, |a| Ok(Some(a))),
        }
    }

    fn deal(&self, board: &Board) -> Option<Body> {
        board
            .needs_dealing(self.index)
            .then(|| Body::Dealing(Arc::new(Dealing::generate(&board.roster, self.index))))
    }

    fn review_dealings(&self, board: &Board) -> Option<Body> {
        let complained: BTreeSet<Digest> = (board.iter_messages_of(self.index))
            .flat_map(|message| match &message.body {
                Body::Review(review) => review.complaints.as_slice(),
                _ => &[],
            })
            .map(|complaint| complaint.dealing)
            .collect();
        let unreviewed = board.dealings.iter().filter(|(digest, dealing)| {
            !board.get_acceptors(digest).contains(self.index)
                && !complained.contains(digest)
                && dealing.verify().is_ok()
        });
        let mut review = Review::default();
        for (&digest, dealing) in unreviewed.take(MAX_ENTRY_COUNT) {
            let key = dealing.derive_key(self.index, &self.secret)?;
            if dealing.has_valid_share(self.index, &key) {
                review.accepted.push(digest);
            } else {
                let key = dealing.disclose_key(self.index, &self.secret)?;
                let dealing = digest;
                review.complaints.push(Complaint { dealing, key });
            }
        }
        (review.accepted.len() + review.complaints.len() > 0).then_some(Body::Review(review))
    }

    /// Only a valid complaint exposes a dealing, so no share of an honest dealer is ever revealed.
    fn reveal_shares(&self, board: &Board) -> Option<Body> {
        let revealed: BTreeSet<Digest> = (board.iter_messages_of(self.index))
            .flat_map(|message| match &message.body {
                Body::Reveal(shares) => shares.as_slice(),
                _ => &[],
            })
            .map(|share| share.dealing)
            .collect();
        let shares: Vec<_> = (board.get_findings().exposures.keys())
            .filter(|digest| !revealed.contains(digest))
            .filter(|digest| (board.transcripts.values()).any(|t| t.transcript.contains(digest)))
            .filter_map(|&dealing| {
                let share = self.decrypt_accepted_share(board, &dealing)?.to_bytes();
                Some(RevealedShare { dealing, share })
            })
            .take(MAX_ENTRY_COUNT)
            .collect();
        (!shares.is_empty()).then_some(Body::Reveal(shares))
    }

    fn propose_transcript(&self, board: &Board, round: Round, options: &StepOptions) -> Action {
        if board.roster.get_coordinator(round) != self.index
            || !get_voters(&board.proposals, round).is_empty()
        {
            return None;
        }
        let transcript = choose_transcript(board, round, options.skip_late_reviews)?;
        let digest = transcript.compute_digest(&board.roster);
        let mut support = list_dealings(board, &transcript);
        if let Some(ballot) = board.iter_approved().rfind(|b| b.transcript == digest) {
            support.extend(board.approvals[&ballot].values());
        }
        Some((Body::Proposal(round, transcript), support))
    }

    fn approve_proposal(&self, board: &Board, round: Round) -> Result<Action, Obstacle> {
        let mut result = Ok(None);
        if get_voters(&board.approvals, round).contains(self.index) {
            return result;
        }
        for (&ballot, proposals) in board.proposals.iter().filter(|(b, _)| b.round == round) {
            match self.check_proposal(board, ballot) {
                Ok(()) => {
                    // With these stored, the member can compute its share without anyone's help.
                    let mut support = list_transcript_support(board, ballot);
                    support.extend(proposals.values());
                    return Ok(Some((Body::Approval(ballot), support)));
                }
                Err(obstacle) => result = Err(obstacle),
            }
        }
        result
    }

    fn check_proposal(&self, board: &Board, ballot: Ballot) -> Result<(), Obstacle> {
        // If a quorum signed in some round, more than f honest members stay locked on that
        // transcript, so no other one is approved by a quorum in a later round.
        let lock =
            (board.signatures.iter()).rfind(|(_, signers)| signers.contains_key(&self.index));
        if let Some((lock, _)) = lock
            && lock.transcript != ballot.transcript
            && !board.iter_approved().any(|approved| {
                approved.transcript == ballot.transcript && approved.round > lock.round
            })
        {
            return Err(Obstacle::Locked(lock.round));
        }
        let received = &board.transcripts[&ballot.transcript];
        received.verify(board)?;
        self.create_signer(board, &received.transcript).map(drop)
    }

    /// Waiting for every member to approve this very transcript is what leaves every honest member with a share.
    fn sign_transcript(&self, board: &Board, round: Round, options: &StepOptions) -> Action {
        let ballot = board.iter_approved().find(|ballot| ballot.round == round)?;
        let (received, findings) = (&board.transcripts[&ballot.transcript], board.get_findings());
        if get_voters(&board.signatures, round).contains(self.index)
            || find_dealings(board, &received.transcript.dealings).is_err()
            || findings.find_unrepaired(&received.transcript).is_some()
            || !(options.skip_late_approvals || board.list_unanswered(ballot).is_empty())
        {
            return None;
        }
        let mut support = list_transcript_support(board, ballot);
        support.extend(board.approvals[&ballot].values());
        Some((Body::Signature(ballot), support))
    }

    /// No share of `seed(0)` exists before the decision, so a valid seed proves the decision.
    fn release_seed_share(&self, board: &Board, decision: Ballot) -> Result<Action, Obstacle> {
        if (board.iter_messages_of(self.index)).any(|m| matches!(m.body, Body::SeedShare(_))) {
            return Ok(None);
        }
        let transcript = &board.transcripts[&decision.transcript].transcript;
        let (_, signer) = self.create_signer(board, transcript)?;
        let shares = signer.sign(&get_seed_statement(&decision.transcript));
        let mut support = list_transcript_support(board, decision);
        support.extend(board.signatures[&decision].values());
        Ok(Some((Body::SeedShare(Arc::new(shares)), support)))
    }

    fn create_signer(
        &self,
        board: &Board,
        transcript: &Transcript,
    ) -> Result<(SecretShare, ShareSigner<Bls>), Obstacle> {
        let weights = Weights::compute(&board.roster, &find_dealings(board, &transcript.dealings)?);
        let mut sum = Zeroizing::new(Scalar::zero());
        for (position, (dealer, digest)) in transcript.dealings.iter().enumerate() {
            let share = (self.decrypt_accepted_share(board, digest))
                .or_else(|| self.repair_share(board, digest))
                .ok_or(Obstacle::MissingShare(*dealer))?;
            *sum = *sum + weights.apply(position, *share);
        }
        let share = SecretShare::from_scalar(*sum);
        let signer = ShareSigner::new(&transcript.key, self.index.0, &share, &self.identity)?;
        Ok((share, signer))
    }

    fn decrypt_accepted_share(&self, board: &Board, digest: &Digest) -> Option<Zeroizing<Scalar>> {
        let dealing = &board.dealings[digest];
        let key = dealing.derive_key(self.index, &self.secret)?;
        (board.get_acceptors(digest).contains(self.index))
            .then(|| dealing.decrypt_share(self.index, &key))?
    }

    fn repair_share(&self, board: &Board, digest: &Digest) -> Option<Zeroizing<Scalar>> {
        let shares = &board.get_findings().exposures.get(digest)?.shares;
        let shares: Vec<_> = shares
            .iter()
            .map(|(&index, &share)| (index, share))
            .collect();
        (shares.len() >= board.roster.get_quorum())
            .then(|| Zeroizing::new(interpolate_share(&shares, self.index)))
    }
}

fn list_dealings(board: &Board, transcript: &Transcript) -> Vec<Digest> {
    (transcript.iter_digests())
        .filter(|digest| board.dealings.contains_key(digest))
        .collect()
}

/// Returns what another member needs to compute its share of the ballot's transcript.
fn list_transcript_support(board: &Board, ballot: Ballot) -> Vec<Digest> {
    let received = &board.transcripts[&ballot.transcript];
    let exposures = board.get_findings().iter_exposures(&received.transcript);
    let mut support = list_dealings(board, &received.transcript);
    support.push(received.proposal);
    support.extend(exposures.flat_map(|exposure| &exposure.reveals));
    support
}
