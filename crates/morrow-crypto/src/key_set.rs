//! The validated public keys of one validator set.

use std::{fmt, sync::Arc};

use crate::{
    CertificateVerifier, CombinedSignature, Curve, Element, Field, Group, Interpolator, KeyError,
    MAX_VALIDATOR_COUNT, Polynomial, PublicKey, PublicShare, ShareJob, ShareOutcome, SignedMessage,
    SignedShares, Statement, ThresholdPublic, Verifier,
    certificate::CertificateKey,
    ed25519::has_small_order,
    job::Vote,
    proof::verify_proofs,
    round::{Candidate, HashedStatement, JobRun, ShareCheckFn},
    transcript::{KEY_WEIGHT, RandomStream, encode_identity_message, hash_statement},
};

/// One validator's public keys.
pub(crate) struct Member<C: Curve> {
    pub identity: PublicKey,
    pub public_share: PublicShare,
    /// `public_share`, decoded.
    pub point: C::Point,
}

/// Verifies the votes and certificates of one validator set. Build it once and share it.
pub struct KeySet<C: Curve> {
    pub(crate) members: Vec<Member<C>>,
    pub(crate) epoch: u64,
    /// Holds each G2 key times the cofactor.
    pub(crate) key_table: C::KeyTable,
    pub(crate) generator_table: C::BaseTable,
    /// Divides each coefficient by the cofactor.
    pub(crate) interpolator: Interpolator<C::Scalar>,
    pub(crate) certificate_key: CertificateKey<C>,
    pub(crate) min_batch_size: usize,
    /// Takes the place of the verifier's share check and of the memory of offenders.
    pub(crate) replaced_share_check: Option<Box<dyn ShareCheckFn<C>>>,
}

impl<C: Curve> KeySet<C> {
    /// Validates every key and builds the tables. `identities` is ordered by validator index.
    pub fn new(public: &ThresholdPublic, identities: &[PublicKey]) -> Result<Self, KeyError> {
        let (quorum, validator_count) = (public.get_quorum(), public.get_validator_count());
        if quorum == 0 || quorum > validator_count || validator_count > MAX_VALIDATOR_COUNT {
            return Err(KeyError::InvalidSize {
                quorum,
                validator_count,
            });
        }
        let members = decode_members(public, identities)?;
        let polynomial = decode_polynomial::<C>(public)?;
        let keys: Vec<_> = (0..validator_count as u16)
            .map(|index| polynomial.evaluate_share(index).multiply_small(C::COFACTOR))
            .collect();
        let cofactor_inverse = C::Scalar::from_u64(C::COFACTOR).invert();
        let key_set = Self {
            members,
            epoch: 0,
            key_table: C::build_key_table(&keys),
            generator_table: C::build_base_table(C::G1::generator()),
            interpolator: Interpolator::with_scale(validator_count as u16, cofactor_inverse),
            certificate_key: CertificateKey::new(&public.get_group_key())?,
            min_batch_size: C::get_min_batch_size(),
            replaced_share_check: None,
        };
        if !key_set.check_public_shares(public) {
            return Err(KeyError::InconsistentPublicShares);
        }
        Ok(key_set)
    }

    /// Accepts only the identity signatures of `epoch`. The default is 0.
    pub fn with_epoch(self, epoch: u64) -> Self {
        Self { epoch, ..self }
    }

    /// Checks `e(P_i, g2) = e(g1, K_i)` for all i, with weights that depend on every key.
    fn check_public_shares(&self, public: &ThresholdPublic) -> bool {
        let mut parts = vec![KEY_WEIGHT];
        parts.extend(public.get_polynomial().iter().map(AsRef::as_ref));
        parts.extend(public.get_public_shares().iter().map(AsRef::as_ref));
        let weights =
            RandomStream::new(C::hash_parts(&parts).0).draw_weights::<C>(self.members.len(), 128);
        let signers: Vec<_> = (0..self.members.len() as u16).collect();
        let points: Vec<_> = self.members.iter().map(|member| member.point).collect();
        let key = C::prepare_key(C::sum_keys(&self.key_table, &signers, &weights));
        C::check_library_pairing(C::sum_weighted(&points, &weights), C::G1::generator(), &key)
    }
}

fn decode_members<C: Curve>(
    public: &ThresholdPublic,
    identities: &[PublicKey],
) -> Result<Vec<Member<C>>, KeyError> {
    let (identity_count, validator_count) = (identities.len(), public.get_validator_count());
    if identity_count != validator_count {
        return Err(KeyError::IdentityCountMismatch {
            identity_count,
            validator_count,
        });
    }
    let keys = identities
        .iter()
        .zip(public.get_public_shares())
        .enumerate();
    keys.map(|(index, (&identity, &public_share))| {
        if has_small_order(&identity) || identities[..index].contains(&identity) {
            return Err(KeyError::InvalidIdentity { index });
        }
        let point = C::G1::from_bytes(&public_share.0)
            .and_then(|point| C::decode_share(&C::encode_share(point)))
            .ok_or(KeyError::InvalidPublicShare { index })?;
        Ok(Member {
            identity,
            public_share,
            point,
        })
    })
    .collect()
}

/// Refuses zero coefficients, since a zero leading one would lower the threshold.
fn decode_polynomial<C: Curve>(public: &ThresholdPublic) -> Result<Polynomial<C::G2>, KeyError> {
    let coefficients = public
        .get_polynomial()
        .iter()
        .enumerate()
        .map(|(index, coefficient)| {
            C::G2::from_bytes(&coefficient.0).ok_or(KeyError::InvalidCoefficient { index })
        });
    coefficients.collect::<Result<_, _>>().map(Polynomial::new)
}

impl<C: Curve> CertificateVerifier for KeySet<C> {
    fn verify_certificate(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        self.certificate_key.verify(statement, signature)
    }
}

impl<C: Curve> Verifier for KeySet<C> {
    fn check_shares(&self, job: ShareJob) -> ShareOutcome {
        JobRun::run_job(self, job)
    }

    fn verify_identity(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool {
        self.members.get(usize::from(signer)).is_some_and(|member| {
            let message = encode_identity_message(
                self.epoch,
                signer,
                &hash_statement::<C>(statement),
                shares,
            );
            let item = SignedMessage {
                key: member.identity,
                signature: shares.identity,
                message: &message,
            };
            C::verify_message(&item)
        })
    }

    fn verify_shares(&self, signer: u16, statement: &Statement, shares: &SignedShares) -> bool {
        let statement = HashedStatement::new(statement);
        let vote = Vote {
            signer,
            shares: Arc::new(shares.clone()),
        };
        usize::from(signer) < self.members.len()
            && Candidate::decode(vote, &statement)
                .is_ok_and(|candidate| verify_proofs(self, &statement, &[candidate]) == [true])
    }

    fn verify_signatures(&self, items: &[SignedMessage], entropy: [u8; 32]) -> bool {
        C::verify_messages(items, entropy)
    }
}

impl<C: Curve> fmt::Debug for KeySet<C> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "KeySet(of {} validators)", self.members.len())
    }
}
