//! The value that the members agree on: which dealings count, and their sum.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Bls, Digest, Group, KeyError, KeySet, Polynomial, Scalar, ThresholdPublic};
use morrow_types::ValidatorIndex;

use crate::dealing::ReceivedDealing;
use crate::{DealingError, MessageSet, Roster, hash_value};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Transcript {
    /// The message digest of one dealing per dealer, by ascending dealer.
    pub dealings: Vec<(ValidatorIndex, Digest)>,
    pub key: ThresholdPublic,
}

/// A reason not to approve a transcript.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum TranscriptError {
    #[error("it has {count} dealers, expected at least {minimum}")]
    TooFewDealers { count: usize, minimum: usize },
    #[error("its dealers are not distinct members in ascending order")]
    InvalidDealerList,
    #[error("it names a dealing of dealer {0} that has not arrived")]
    MissingDealing(ValidatorIndex),
    #[error("it includes the dealing of dealer {0}, although {1}")]
    MalformedDealing(ValidatorIndex, DealingError),
    #[error("its key is not the sum of its dealings")]
    WrongSum,
    #[error("its key is invalid: {0}")]
    InvalidKey(#[from] KeyError),
}

impl Transcript {
    /// Sums `dealings`, which name dealings in `message_set`.
    pub fn create(
        message_set: &MessageSet,
        dealings: Vec<(ValidatorIndex, Digest)>,
    ) -> Result<Self, TranscriptError> {
        let key = sum_dealings(&message_set.roster, &find_dealings(message_set, &dealings)?)?;
        Ok(Self { dealings, key })
    }

    /// Covers the roster, and so the members and the parameters of genesis.
    pub fn compute_digest(&self, roster: &Roster) -> Digest {
        hash_value("morrow/v1/dkg-transcript", &(roster.get_id(), self))
    }

    pub fn contains(&self, dealing: &Digest) -> bool {
        self.iter_digests().any(|digest| digest == *dealing)
    }

    pub fn iter_digests(&self) -> impl Iterator<Item = Digest> {
        self.dealings.iter().map(|entry| entry.1)
    }
}

/// A transcript from a proposal. Each costly check runs at most once.
pub struct ReceivedTranscript {
    pub transcript: Arc<Transcript>,
    /// The digest of a message that carries it.
    pub proposal: Digest,
    sum_verdict: OnceLock<Result<(), TranscriptError>>,
    key_set: OnceLock<Result<KeySet<Bls>, KeyError>>,
}

impl ReceivedTranscript {
    pub fn new(transcript: Arc<Transcript>, proposal: Digest) -> Self {
        Self {
            transcript,
            proposal,
            sum_verdict: OnceLock::new(),
            key_set: OnceLock::new(),
        }
    }

    /// Checks the dealer list, each dealing, the sum and the public shares.
    pub fn verify(&self, message_set: &MessageSet) -> Result<(), TranscriptError> {
        let dealings = find_dealings(message_set, &self.transcript.dealings)?;
        for (dealer, digest) in &self.transcript.dealings {
            (message_set.check_dealing(digest))
                .map_err(|error| TranscriptError::MalformedDealing(*dealer, error))?;
        }
        let check_sum = || {
            if sum_dealings(&message_set.roster, &dealings)? != self.transcript.key {
                return Err(TranscriptError::WrongSum);
            }
            Ok(self.get_key_set(&message_set.roster).map(|_| ())?)
        };
        self.sum_verdict.get_or_init(check_sum).clone()
    }

    /// Fails on a zero coefficient, or on public shares that do not match the polynomial.
    pub fn get_key_set(&self, roster: &Roster) -> Result<&KeySet<Bls>, KeyError> {
        let build = || KeySet::new(&self.transcript.key, &roster.get_identities());
        (self.key_set.get_or_init(build).as_ref()).map_err(Clone::clone)
    }
}

pub fn find_dealings<'a>(
    message_set: &'a MessageSet,
    entries: &[(ValidatorIndex, Digest)],
) -> Result<Vec<&'a ReceivedDealing>, TranscriptError> {
    let (roster, count) = (&message_set.roster, entries.len());
    // One honest dealer keeps the sum secret.
    let minimum = roster.get_honest_threshold();
    if count < minimum {
        return Err(TranscriptError::TooFewDealers { count, minimum });
    }
    if !entries.is_sorted_by(|a, b| a.0 < b.0)
        || !entries
            .iter()
            .all(|(dealer, _)| dealer.as_usize() < roster.get_member_count())
    {
        return Err(TranscriptError::InvalidDealerList);
    }
    let find = |&(dealer, digest)| match message_set.dealings.get(&digest) {
        Some(dealing) if dealing.dealer == dealer => Ok(&**dealing),
        Some(_) => Err(TranscriptError::InvalidDealerList),
        None => Err(TranscriptError::MissingDealing(dealer)),
    };
    entries.iter().map(find).collect()
}

fn sum_dealings(
    roster: &Roster,
    dealings: &[&ReceivedDealing],
) -> Result<ThresholdPublic, TranscriptError> {
    let g1_sum = sum_polynomials(roster, dealings, ReceivedDealing::get_g1_polynomial)?;
    let g2_sum = sum_polynomials(roster, dealings, ReceivedDealing::get_g2_polynomial)?;
    let members = roster.iter_members();
    let public_shares: Vec<_> = members.map(|m| g1_sum.evaluate_share(m.0)).collect();
    Ok(ThresholdPublic::from_points::<Bls>(&g2_sum, &public_shares))
}

/// The sum has exactly `quorum` coefficients, whatever the dealings hold.
fn sum_polynomials<G: Group<Scalar>>(
    roster: &Roster,
    dealings: &[&ReceivedDealing],
    get_polynomial: fn(&ReceivedDealing) -> Result<&Polynomial<G>, DealingError>,
) -> Result<Polynomial<G>, TranscriptError> {
    let zero = Polynomial::new(vec![G::zero(); roster.get_quorum()]);
    dealings.iter().try_fold(zero, |sum, dealing| {
        let term = get_polynomial(dealing)
            .map_err(|error| TranscriptError::MalformedDealing(dealing.dealer, error))?;
        sum.checked_add(term).ok_or(TranscriptError::WrongSum)
    })
}
