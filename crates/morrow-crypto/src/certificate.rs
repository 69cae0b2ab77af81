//! Strict verification of certificate signatures.

use crate::{
    Bls, CertificateVerifier, CombinedSignature, Curve, Group, GroupKey, KeyError, Statement,
    ThresholdSignature,
    round::HashedStatement,
    transcript::{CERTIFICATE_WEIGHT, derive_scalar},
};

/// Chooses the factor that merges the seed's pairing equation into the vote's.
pub(crate) type SeedWeightFn<C> =
    fn(&HashedStatement<C>, &ThresholdSignature, &ThresholdSignature) -> <C as Curve>::Scalar;

/// The group key, prepared for pairing.
pub(crate) struct CertificateKey<C: Curve> {
    key: C::PreparedKey,
    pub derive_seed_weight: SeedWeightFn<C>,
}

impl<C: Curve> CertificateKey<C> {
    pub fn new(key: &GroupKey) -> Result<Self, KeyError> {
        let key = C::G2::from_bytes(&key.0).ok_or(KeyError::InvalidGroupKey)?;
        Ok(Self {
            key: C::prepare_key(key),
            // The weight depends on both signatures, so no offset between them can be made to cancel.
            derive_seed_weight: |statement, vote, seed| {
                derive_scalar::<C>(&[CERTIFICATE_WEIGHT, &statement.digest.0, &vote.0, &seed.0])
            },
        })
    }

    pub fn verify(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        let Some(vote) = C::G1::from_bytes(&signature.vote.0) else {
            return false;
        };
        let Some(seed) = signature
            .seed
            .map_or(Some(None), |seed| C::G1::from_bytes(&seed.0).map(Some))
        else {
            return false;
        };
        self.verify_points(&HashedStatement::new(statement), signature, vote, seed)
    }

    /// `vote` and `seed` must be the points that `signature` encodes.
    pub fn verify_points(
        &self,
        statement: &HashedStatement<C>,
        signature: &CombinedSignature,
        vote: C::G1,
        seed: Option<C::G1>,
    ) -> bool {
        match (seed.zip(signature.seed), statement.seed) {
            (None, None) => C::check_pairing(vote, statement.vote, &self.key),
            (Some((seed, seed_bytes)), Some(seed_message)) => {
                let weight = (self.derive_seed_weight)(statement, &signature.vote, &seed_bytes);
                let message = statement.vote + seed_message * weight;
                C::check_pairing(vote + seed * weight, message, &self.key)
            }
            _ => false,
        }
    }
}

/// Verifies BLS12-381 certificates from the group key alone.
pub struct GroupVerifier(CertificateKey<Bls>);

impl GroupVerifier {
    /// Validates `key`.
    pub fn new(key: &GroupKey) -> Result<Self, KeyError> {
        CertificateKey::new(key).map(Self)
    }
}

impl std::fmt::Debug for GroupVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("GroupVerifier")
            .finish_non_exhaustive()
    }
}

impl CertificateVerifier for GroupVerifier {
    fn verify_certificate(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        self.0.verify(statement, signature)
    }
}
