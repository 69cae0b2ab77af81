//! Signs one validator's votes.

use zeroize::Zeroizing;

use crate::{
    Curve, Group, KeyError, PublicShare, SecretShare, ShareBytes, Signature, SignedShares, Signer,
    SigningKey, Statement, ThresholdPublic,
    proof::{Claim, create_proof},
    round::HashedStatement,
    transcript::encode_identity_message,
};

/// One validator's threshold share and identity key.
pub struct ShareSigner<C: Curve> {
    epoch: u64,
    index: u16,
    public_share: PublicShare,
    pub(crate) secret: Zeroizing<C::Scalar>,
    identity: SigningKey,
}

impl<C: Curve> ShareSigner<C> {
    /// Checks that `share` is the secret share of validator `index` in `public`.
    pub fn new(
        public: &ThresholdPublic,
        index: u16,
        share: &SecretShare,
        identity: &SigningKey,
    ) -> Result<Self, KeyError> {
        let validator_count = public.get_validator_count();
        let &public_share = (public.get_public_shares().get(usize::from(index))).ok_or(
            KeyError::IndexOutOfRange {
                index,
                validator_count,
            },
        )?;
        let secret = share
            .to_scalar()
            .filter(|&secret| (C::G1::generator() * secret).to_bytes() == public_share.0)
            .ok_or(KeyError::SecretShareMismatch { index })?;
        Ok(Self {
            epoch: 0,
            index,
            public_share,
            secret: Zeroizing::new(secret),
            identity: identity.clone(),
        })
    }

    /// Makes identity signatures cover `epoch`. The default is 0.
    pub fn with_epoch(self, epoch: u64) -> Self {
        Self { epoch, ..self }
    }

    /// Adds the proof and the identity signature to encoded shares.
    pub(crate) fn complete_vote(
        &self,
        statement: &HashedStatement<C>,
        vote: ShareBytes,
        seed: Option<ShareBytes>,
    ) -> SignedShares {
        let claim = Claim {
            public_share: &self.public_share,
            statement_digest: &statement.digest,
            vote: &vote,
            seed: &seed,
        };
        let proof = create_proof(&*self.secret, statement, &claim);
        let unsigned = SignedShares {
            vote,
            seed,
            proof,
            identity: Signature([0; 64]),
        };
        self.sign_identity(statement, unsigned)
    }

    /// Replaces the identity signature of `shares`.
    pub(crate) fn sign_identity(
        &self,
        statement: &HashedStatement<C>,
        shares: SignedShares,
    ) -> SignedShares {
        let message = encode_identity_message(self.epoch, self.index, &statement.digest, &shares);
        SignedShares {
            identity: C::sign_message(&self.identity, &message),
            ..shares
        }
    }
}

impl<C: Curve> Signer for ShareSigner<C> {
    fn sign(&self, statement: &Statement) -> SignedShares {
        let statement = HashedStatement::<C>::new(statement);
        let sign_point = |message: C::G1| C::encode_share(message * *self.secret);
        self.complete_vote(
            &statement,
            sign_point(statement.vote),
            statement.seed.map(sign_point),
        )
    }
}

impl<C: Curve> std::fmt::Debug for ShareSigner<C> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ShareSigner(for validator {})", self.index)
    }
}
