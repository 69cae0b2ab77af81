//! Strict verification of certificate signatures.

use crate::{
    Bls, CertificateVerifier, CombinedSignature, Curve, Digest, Group, GroupKey, KeyError,
    Statement, ThresholdSignature, Weight, round::HashedStatement, transcript::CERTIFICATE_WEIGHT,
};

/// Chooses the factor that merges the seed's pairing equation into the vote's.
pub(crate) type SeedWeightFn = fn(&Digest, &ThresholdSignature, &ThresholdSignature) -> Weight;

/// A certificate's signatures as points of G1.
pub(crate) struct SignaturePoints<C: Curve> {
    pub vote: C::G1,
    pub seed: Option<C::G1>,
}

impl<C: Curve> SignaturePoints<C> {
    pub fn encode(&self) -> CombinedSignature {
        let encode_point = |point: C::G1| ThresholdSignature(point.to_bytes());
        CombinedSignature {
            vote: encode_point(self.vote),
            seed: self.seed.map(encode_point),
        }
    }
}

/// The group key, prepared for pairing.
pub(crate) struct CertificateKey<C: Curve> {
    pub point: C::G2,
    key: C::PreparedKey,
    pub derive_seed_weight: SeedWeightFn,
}

impl<C: Curve> CertificateKey<C> {
    pub fn new(key: &GroupKey) -> Result<Self, KeyError> {
        let point = C::G2::from_bytes(&key.0).ok_or(KeyError::InvalidGroupKey)?;
        Ok(Self {
            point,
            key: C::prepare_key(point),
            // The weight depends on both signatures, so no offset between them can be made to cancel.
            derive_seed_weight: |statement_digest, vote, seed| {
                Weight::from_digest(&C::hash_parts(&[
                    CERTIFICATE_WEIGHT,
                    &statement_digest.0,
                    &vote.0,
                    &seed.0,
                ]))
            },
        })
    }

    /// Checks a certificate from the network or from disk.
    pub fn verify(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        decode_signature(signature)
            .and_then(|points| {
                self.merge_equations(&HashedStatement::new(statement), signature, points)
            })
            .is_some_and(|(signature, message)| {
                C::check_library_pairing(signature, message, &self.key)
            })
    }

    /// Encodes the result of an interpolation if it is valid, so that an arithmetic fault cannot
    /// become a certificate.
    pub fn confirm_result(
        &self,
        statement: &HashedStatement<C>,
        points: SignaturePoints<C>,
    ) -> Option<CombinedSignature> {
        let encoded = points.encode();
        let (signature, message) = self.merge_equations(statement, &encoded, points)?;
        C::check_pairing(signature, message, &self.key).then_some(encoded)
    }

    /// Returns `(V + ρ S, H1 + ρ H2)`, or `None` if only one side has a seed.
    fn merge_equations(
        &self,
        statement: &HashedStatement<C>,
        encoded: &CombinedSignature,
        points: SignaturePoints<C>,
    ) -> Option<(C::G1, C::G1)> {
        match (points.seed.zip(encoded.seed), statement.seed) {
            (None, None) => Some((points.vote, statement.vote)),
            (Some((seed, encoded_seed)), Some(seed_message)) => {
                let weight =
                    (self.derive_seed_weight)(&statement.digest, &encoded.vote, &encoded_seed);
                Some((
                    points.vote + C::apply_weight(seed, weight),
                    statement.vote + C::apply_weight(seed_message, weight),
                ))
            }
            _ => None,
        }
    }
}

fn decode_signature<C: Curve>(signature: &CombinedSignature) -> Option<SignaturePoints<C>> {
    let vote = C::G1::from_bytes(&signature.vote.0)?;
    let seed = match signature.seed {
        Some(seed) => Some(C::G1::from_bytes(&seed.0)?),
        None => None,
    };
    Some(SignaturePoints { vote, seed })
}

/// Verifies certificates from the group key alone.
pub struct GroupVerifier<C: Curve = Bls>(CertificateKey<C>);

impl GroupVerifier {
    /// Validates `key`.
    pub fn new(key: &GroupKey) -> Result<Self, KeyError> {
        Self::for_curve(key)
    }
}

impl<C: Curve> GroupVerifier<C> {
    /// Like [`GroupVerifier::new`], on any curve.
    pub fn for_curve(key: &GroupKey) -> Result<Self, KeyError> {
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

impl<C: Curve> CertificateVerifier for GroupVerifier<C> {
    fn verify_certificate(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        self.0.verify(statement, signature)
    }
}
