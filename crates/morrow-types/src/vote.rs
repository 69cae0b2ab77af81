//! What validators sign, and the certificates that a quorum of votes forms.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{
    CertificateVerifier, CombinedSignature, Digest, SignedShares, Signer, Statement,
};

use crate::network::encode_domain;
use crate::{Height, Network, View, encode};

/// The claim that a vote or a certificate makes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs)]
pub enum Subject {
    /// `proposal` is the block of `view`. Certificate: a notarization.
    Notarize { view: View, proposal: Digest },
    /// `view` may be skipped. Certificate: a nullification.
    Nullify { view: View },
    /// `proposal` is notarized and the signer did not nullify `view`. Certificate: a finalization.
    Finalize { view: View, proposal: Digest },
    /// In a guarded view, the member at `rank` made a valid proposal. Certificate: a candidate.
    Endorse {
        view: View,
        rank: u8,
        proposal: Digest,
    },
    /// In a guarded view, no honest validator voted for a candidate of `rank`. Certificate: a closure.
    Close { view: View, rank: u8 },
    /// The signer synced the block and its finalization. Certificate: a durability certificate.
    Stored { height: Height, header: Digest },
}

impl Subject {
    /// Returns the view, which every subject but `Stored` has.
    pub fn get_view(&self) -> Option<View> {
        match *self {
            Self::Notarize { view, .. }
            | Self::Nullify { view }
            | Self::Finalize { view, .. }
            | Self::Endorse { view, .. }
            | Self::Close { view, .. } => Some(view),
            Self::Stored { .. } => None,
        }
    }

    /// Returns the lower-case name of the vote kind.
    pub fn get_kind_name(&self) -> &'static str {
        match self {
            Self::Notarize { .. } => "notarize",
            Self::Nullify { .. } => "nullify",
            Self::Finalize { .. } => "finalize",
            Self::Endorse { .. } => "endorse",
            Self::Close { .. } => "close",
            Self::Stored { .. } => "stored",
        }
    }

    /// Returns whether the certificate ends its view, and therefore carries the view's seed.
    pub fn ends_view(&self) -> bool {
        matches!(
            self,
            Self::Notarize { .. } | Self::Nullify { .. } | Self::Finalize { .. }
        )
    }

    /// Returns the messages that a vote signs. Only notarize and nullify votes have a seed share.
    pub fn to_vote_statement(&self, network: &Network) -> Statement {
        self.to_statement(
            network.generation,
            matches!(self, Self::Notarize { .. } | Self::Nullify { .. }),
        )
    }

    /// Returns the messages that a certificate signs.
    pub fn to_certificate_statement(&self, network: &Network) -> Statement {
        self.to_statement(network.generation, self.ends_view())
    }

    pub(crate) fn to_statement(self, generation: Digest, has_seed: bool) -> Statement {
        let vote = [encode_domain("morrow/v1/vote", generation), encode(&self)].concat();
        // The seed message names no block and no vote kind, so each view has exactly one seed.
        let seed_view = self.get_view().filter(|_| has_seed);
        let seed = seed_view
            .map(|view| [encode_domain("morrow/v1/seed", generation), encode(&view)].concat());
        Statement { vote, seed }
    }

    /// Returns whether an honest validator never signs both `self` and `other`.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        use Subject::{Endorse, Finalize, Notarize, Nullify, Stored};
        self != other
            && match (self, other) {
                (Notarize { view: a, .. }, Notarize { view: b, .. })
                | (Finalize { view: a, .. }, Finalize { view: b, .. } | Nullify { view: b })
                | (Nullify { view: a }, Finalize { view: b, .. }) => a == b,
                (
                    Endorse {
                        view: a, rank: i, ..
                    },
                    Endorse {
                        view: b, rank: j, ..
                    },
                ) => a == b && i == j,
                (Stored { height: a, .. }, Stored { height: b, .. }) => a == b,
                _ => false,
            }
    }
}

/// One validator's signature shares. The signer is the authenticated sender, never a field.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// What is signed.
    pub subject: Subject,
    /// The shares, their proof and the identity signature.
    pub shares: Arc<SignedShares>,
}

/// A threshold signature of a quorum. Its bytes do not depend on which quorum signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// What is signed.
    pub subject: Subject,
    /// The signature, with the view's seed if the subject ends a view.
    pub signature: CombinedSignature,
}

impl Certificate {
    /// Verifies the signature and the seed.
    pub fn verify(&self, network: &Network, verifier: &dyn CertificateVerifier) -> bool {
        verifier.verify_certificate(
            &self.subject.to_certificate_statement(network),
            &self.signature,
        )
    }
}

impl Vote {
    /// Signs `subject` with the share and the identity key that `signer` holds.
    pub fn sign(subject: Subject, network: &Network, signer: &dyn Signer) -> Self {
        let shares = Arc::new(signer.sign(&subject.to_vote_statement(network)));
        Self { subject, shares }
    }
}
