//! One dealer's polynomial: its commitments, their proof and the encrypted shares.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Element, Field, G1, G2, Group, GroupKey, Polynomial, PublicShare, Scalar};
use morrow_types::ValidatorIndex;
use zeroize::Zeroizing;

use crate::encryption::{DecryptionKey, EncryptedShare};
use crate::key_exchange::{EphemeralSecret, ProvenPoint};
use crate::roster::Purpose;
use crate::secret::draw_secret_bytes;
use crate::verifiable_encryption::VerifiableShares;
use crate::{MemberSecret, Roster, hash_to_scalar, hash_value};

/// The G2 commitments sum to the group key. The G1 commitments yield the public share of every
/// member, also of an absent one.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    pub g1_commitments: Vec<PublicShare>,
    pub g2_commitments: Vec<GroupKey>,
    pub proof: KnowledgeProof,
    /// By recipient.
    pub shares: Vec<EncryptedShare>,
    /// `None` in version 1.
    pub ephemeral_key: Option<ProvenPoint>,
    /// `None` before release 0.4.0.
    #[borsh(
        serialize_with = "morrow_types::serialize_extension",
        deserialize_with = "morrow_types::deserialize_extension"
    )]
    pub verifiable_shares: Option<VerifiableShares>,
}

/// A batched Schnorr proof, `response = nonce + Σ challenge^(k+1) a_k`, that holds in both groups.
///
/// It shows that the dealer knows each coefficient, and that both commitments have the same ones.
/// Valid shares do not show that: a dealer that subtracts the other dealers' constant terms from
/// its own still has enough free coefficients for `quorum - 1` valid shares.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct KnowledgeProof {
    pub g1_nonce: PublicShare,
    pub g2_nonce: GroupKey,
    pub response: [u8; 32],
}

/// A defect of a dealing that anyone can see.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum DealingError {
    #[error("it has {count} {name}, expected {expected}")]
    Length {
        name: &'static str,
        count: usize,
        expected: usize,
    },
    #[error("a commitment is not a canonical, nonzero point of the subgroup")]
    InvalidPoint,
    #[error("the proof of knowledge of its coefficients is invalid")]
    InvalidProof,
    #[error("the proof of knowledge of its ephemeral key is invalid")]
    InvalidEphemeralKey,
}

impl Dealing {
    /// Deals a random polynomial, which is zeroized before this returns.
    pub fn generate(roster: &Roster, dealer: ValidatorIndex) -> Self {
        Self::create(roster, dealer, &draw_polynomial(roster.get_quorum()))
    }

    pub fn create(roster: &Roster, dealer: ValidatorIndex, secret: &Polynomial<Scalar>) -> Self {
        Self::create_with_key(roster, dealer, secret, &EphemeralSecret::generate())
    }

    pub fn create_with_key(
        roster: &Roster,
        dealer: ValidatorIndex,
        secret: &Polynomial<Scalar>,
        key: &EphemeralSecret,
    ) -> Self {
        let shares = roster.iter_members().map(|recipient| {
            let share = Zeroizing::new(secret.evaluate_share(recipient.0));
            encrypt_share(roster, dealer, recipient, key, &share)
        });
        let verifiable_shares = VerifiableShares::encrypt(roster, dealer, |recipient| {
            secret.evaluate_share(recipient.0)
        });
        Self::create_with_shares(
            roster,
            dealer,
            secret,
            key,
            shares.collect(),
            Some(verifiable_shares),
        )
    }

    pub fn create_with_shares(
        roster: &Roster,
        dealer: ValidatorIndex,
        secret: &Polynomial<Scalar>,
        key: &EphemeralSecret,
        shares: Vec<EncryptedShare>,
        verifiable_shares: Option<VerifiableShares>,
    ) -> Self {
        let nonce = Zeroizing::new(draw_scalar());
        let mut dealing = Self {
            g1_commitments: encode_points::<G1, _>(&secret.commit(), PublicShare),
            g2_commitments: encode_points::<G2, _>(&secret.commit(), GroupKey),
            proof: KnowledgeProof {
                g1_nonce: PublicShare((G1::generator() * *nonce).to_bytes()),
                g2_nonce: GroupKey((G2::generator() * *nonce).to_bytes()),
                response: [0; 32],
            },
            shares,
            ephemeral_key: Some(key.prove_public_key(roster, dealer)),
            verifiable_shares,
        };
        let challenge = dealing.derive_challenge(roster, dealer);
        dealing.proof.response = (*nonce + sum_powers(secret, challenge)).to_bytes();
        dealing
    }

    fn derive_challenge(&self, roster: &Roster, dealer: ValidatorIndex) -> Scalar {
        let nonces = (self.proof.g1_nonce, self.proof.g2_nonce);
        let commitments = (&self.g1_commitments, &self.g2_commitments);
        let statement = (roster.get_id(), dealer, commitments, nonces);
        let digest = match roster.purpose {
            Purpose::Genesis(_) => hash_value("morrow/v1/dkg-proof", &statement),
            // Otherwise a thief of the identity key could sign a copy with damaged ciphertexts. The
            // complaints about that copy would open the original.
            Purpose::Change(_) => hash_value(
                "morrow/v1/change-proof",
                &(statement, &self.shares, &self.ephemeral_key),
            ),
        };
        // An accusation about an altered copy would likewise open the original.
        let digest = (self.verifiable_shares.as_ref()).map_or(digest, |shares| {
            hash_value("morrow/v2/dkg-verifiable-shares", &(digest, shares))
        });
        hash_to_scalar(&digest.0)
    }
}

/// A dealing from the channel. Each costly check runs at most once, and only when it is needed.
pub struct ReceivedDealing {
    pub roster: Arc<Roster>,
    pub dealer: ValidatorIndex,
    pub dealing: Arc<Dealing>,
    g1_polynomial: OnceLock<Result<Polynomial<G1>, DealingError>>,
    g2_polynomial: OnceLock<Result<Polynomial<G2>, DealingError>>,
    verdict: OnceLock<Result<(), DealingError>>,
    /// By recipient.
    share_verdicts: OnceLock<Vec<ShareVerdicts>>,
}

/// The results of the public checks of one recipient's share.
#[derive(Default)]
struct ShareVerdicts {
    has_invalid_encryption: OnceLock<bool>,
    public_share: OnceLock<Option<Box<G1>>>,
    /// By revealed value.
    reveals: Mutex<BTreeMap<[u8; 32], bool>>,
}

impl ReceivedDealing {
    pub fn new(roster: Arc<Roster>, dealer: ValidatorIndex, dealing: Arc<Dealing>) -> Self {
        Self {
            share_verdicts: OnceLock::new(),
            roster,
            dealer,
            dealing,
            g1_polynomial: OnceLock::new(),
            g2_polynomial: OnceLock::new(),
            verdict: OnceLock::new(),
        }
    }

    pub fn get_g1_polynomial(&self) -> Result<&Polynomial<G1>, DealingError> {
        let points = self.dealing.g1_commitments.iter().map(|point| &point.0);
        let decode = || decode_points("G1 commitments", points, self.roster.get_quorum());
        (self.g1_polynomial.get_or_init(decode).as_ref()).map_err(Clone::clone)
    }

    pub fn get_g2_polynomial(&self) -> Result<&Polynomial<G2>, DealingError> {
        let points = self.dealing.g2_commitments.iter().map(|point| &point.0);
        let decode = || decode_points("G2 commitments", points, self.roster.get_quorum());
        (self.g2_polynomial.get_or_init(decode).as_ref()).map_err(Clone::clone)
    }

    /// Checks the lengths, the points and the proof.
    pub fn verify(&self) -> Result<(), DealingError> {
        self.verdict.get_or_init(|| self.check_proof()).clone()
    }

    /// Decrypts the share of `recipient` without checking it against the commitments.
    pub fn decrypt_share(
        &self,
        recipient: ValidatorIndex,
        key: &DecryptionKey,
    ) -> Option<Zeroizing<Scalar>> {
        let context = self.roster.get_share_context(self.dealer, recipient);
        key.decrypt(&context, self.dealing.shares.get(recipient.as_usize())?)
    }

    /// Returns whether the share of `recipient` decrypts and matches the commitments.
    pub fn has_valid_share(&self, recipient: ValidatorIndex, key: &DecryptionKey) -> bool {
        (self.decrypt_share(recipient, key))
            .is_some_and(|share| self.check_share(recipient, &share))
    }

    /// Returns the valid share of `recipient` from either of its encryptions.
    pub fn find_share(
        &self,
        recipient: ValidatorIndex,
        secret: &MemberSecret,
    ) -> Option<Zeroizing<Scalar>> {
        (self.decrypt_share(recipient, &self.derive_key(recipient, secret)?))
            .filter(|share| self.check_share(recipient, share))
            .or_else(|| {
                let context = self.roster.get_share_context(self.dealer, recipient);
                let public_share = self.compute_public_share(recipient)?;
                let shares = self.dealing.verifiable_shares.as_ref()?;
                shares.decrypt_share(&context, recipient, secret, public_share)
            })
    }

    pub fn has_verifiable_shares(&self) -> bool {
        self.dealing.verifiable_shares.is_some()
    }

    /// Returns whether the verifiable encryption for `recipient` proves the dealer dishonest.
    pub fn has_invalid_encryption(&self, recipient: ValidatorIndex) -> bool {
        let verdict =
            (self.get_share_verdicts(recipient)).map(|verdicts| &verdicts.has_invalid_encryption);
        let Some((verdict, shares)) = verdict.zip(self.dealing.verifiable_shares.as_ref()) else {
            return false;
        };
        *verdict.get_or_init(|| {
            (self.compute_public_share(recipient)).is_none_or(|share| {
                !shares.verify_share(&self.roster, self.dealer, recipient, share)
            })
        })
    }

    pub fn check_share(&self, recipient: ValidatorIndex, share: &Scalar) -> bool {
        self.compute_public_share(recipient) == Some(G1::generator() * *share)
    }

    /// Returns the share of `holder`, if `bytes` encode it.
    pub fn verify_reveal(&self, holder: ValidatorIndex, bytes: [u8; 32]) -> Option<Scalar> {
        let (share, verdicts) = (
            Scalar::from_bytes(&bytes)?,
            self.get_share_verdicts(holder)?,
        );
        let expected = (verdicts.public_share)
            .get_or_init(|| self.compute_public_share(holder).map(Box::new))
            .as_deref()?;
        let mut reveals = verdicts.reveals.lock().expect("no check panics");
        (reveals
            .entry(bytes)
            .or_insert_with(|| G1::generator() * share == *expected))
        .then_some(share)
    }

    fn get_share_verdicts(&self, recipient: ValidatorIndex) -> Option<&ShareVerdicts> {
        let create_verdicts = || {
            self.roster
                .iter_members()
                .map(|_| ShareVerdicts::default())
                .collect()
        };
        self.share_verdicts
            .get_or_init(create_verdicts)
            .get(recipient.as_usize())
    }

    fn compute_public_share(&self, recipient: ValidatorIndex) -> Option<G1> {
        Some(self.get_g1_polynomial().ok()?.evaluate_share(recipient.0))
    }

    fn check_proof(&self) -> Result<(), DealingError> {
        let Dealing { proof, shares, .. } = &*self.dealing;
        check_length("shares", shares.len(), self.roster.get_member_count())?;
        let (g1_points, g2_points) = (self.get_g1_polynomial()?, self.get_g2_polynomial()?);
        let challenge = self.dealing.derive_challenge(&self.roster, self.dealer);
        let is_valid = Scalar::from_bytes(&proof.response).is_some_and(|response| {
            check_equation(g1_points, &proof.g1_nonce.0, challenge, response)
                && check_equation(g2_points, &proof.g2_nonce.0, challenge, response)
        });
        is_valid.then_some(()).ok_or(DealingError::InvalidProof)?;
        let has_key = self.roster.is_version_1() || self.verify_ephemeral_key().is_some();
        has_key
            .then_some(())
            .ok_or(DealingError::InvalidEphemeralKey)
    }
}

pub fn draw_polynomial(coefficient_count: usize) -> Zeroizing<Polynomial<Scalar>> {
    let coefficients = std::iter::repeat_with(draw_scalar).take(coefficient_count);
    Zeroizing::new(Polynomial::new(coefficients.collect()))
}

pub fn encrypt_share(
    roster: &Roster,
    dealer: ValidatorIndex,
    recipient: ValidatorIndex,
    key: &EphemeralSecret,
    share: &Scalar,
) -> EncryptedShare {
    let public_key = key.derive_encryption_key(roster, dealer, recipient);
    let context = roster.get_share_context(dealer, recipient);
    EncryptedShare::encrypt(public_key.as_slice().as_flattened(), &context, share)
}

/// Evaluates at `member` the polynomial through `shares`, whose indexes are distinct.
pub fn interpolate_share(shares: &[(ValidatorIndex, Scalar)], member: ValidatorIndex) -> Scalar {
    let subtract =
        |a: ValidatorIndex, b: ValidatorIndex| Scalar::from_i64(i64::from(a.0) - i64::from(b.0));
    shares.iter().fold(Scalar::zero(), |sum, &(index, share)| {
        let (mut numerator, mut denominator) = (share, Scalar::from_u64(1));
        for &(other, _) in shares.iter().filter(|(other, _)| *other != index) {
            numerator = numerator * subtract(member, other);
            denominator = denominator * subtract(index, other);
        }
        sum + numerator * denominator.invert()
    })
}

pub fn draw_scalar() -> Scalar {
    Scalar::from_wide_bytes(&draw_secret_bytes())
}

/// Returns `Σ challenge^(k+1) coefficient_k`.
fn sum_powers<T>(polynomial: &Polynomial<T>, challenge: Scalar) -> T
where
    T: Element + std::ops::Mul<Scalar, Output = T>,
{
    (polynomial.get_coefficients().iter().rev()).fold(T::zero(), |sum, &coefficient| {
        (sum + coefficient) * challenge
    })
}

fn check_equation<G: Group<Scalar>>(
    commitments: &Polynomial<G>,
    nonce: &G::Bytes,
    challenge: Scalar,
    response: Scalar,
) -> bool {
    G::from_bytes(nonce).is_some_and(|nonce| {
        G::generator() * response == nonce + sum_powers(commitments, challenge)
    })
}

fn encode_points<G: Group<Scalar>, T>(points: &Polynomial<G>, wrap: fn(G::Bytes) -> T) -> Vec<T> {
    let points = points.get_coefficients().iter();
    points.map(|point| wrap(point.to_bytes())).collect()
}

fn decode_points<'a, G: Group<Scalar>>(
    name: &'static str,
    points: impl ExactSizeIterator<Item = &'a G::Bytes>,
    expected: usize,
) -> Result<Polynomial<G>, DealingError> {
    check_length(name, points.len(), expected)?;
    let points: Option<Vec<G>> = points.map(G::from_bytes).collect();
    points
        .map(Polynomial::new)
        .ok_or(DealingError::InvalidPoint)
}

fn check_length(name: &'static str, count: usize, expected: usize) -> Result<(), DealingError> {
    ((count == expected).then_some(())).ok_or(DealingError::Length {
        name,
        count,
        expected,
    })
}
