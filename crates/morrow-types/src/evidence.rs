//! Misbehavior, and the proofs of it that a third party can verify from genesis alone.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Verifier;
use serde::Serialize;

use crate::{Network, Subject, ValidatorIndex, View, Vote};

/// Something that an honest validator never sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Offense {
    /// A vote with an invalid signature share.
    InvalidShare,
    /// A vote with an invalid identity signature.
    InvalidIdentity,
    /// Two votes that conflict.
    ConflictingVotes,
    /// A certificate that does not verify.
    ForgedCertificate,
    /// A batch with a wrong digest or an invalid transfer signature.
    InvalidBatch,
    /// An erasure-coded fragment that does not match its Merkle root.
    InvalidFragment,
    /// Block data that does not match its certified header.
    InvalidBlock,
    /// A message that does not decode, or that breaks a stated limit.
    MalformedMessage,
}

impl Offense {
    /// Returns the lower-case name, for logs and metric labels.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::InvalidShare => "invalid-share",
            Self::InvalidIdentity => "invalid-identity",
            Self::ConflictingVotes => "conflicting-votes",
            Self::ForgedCertificate => "forged-certificate",
            Self::InvalidBatch => "invalid-batch",
            Self::InvalidFragment => "invalid-fragment",
            Self::InvalidBlock => "invalid-block",
            Self::MalformedMessage => "malformed-message",
        }
    }
}

/// A transferable proof. It rests on identity signatures, because a quorum of shares is enough
/// to compute any other validator's share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Evidence {
    /// `signer` put its identity signature on an invalid share.
    InvalidShare { signer: ValidatorIndex, vote: Vote },
    /// `signer` put its identity signature on two votes that conflict.
    ConflictingVotes {
        signer: ValidatorIndex,
        first: Vote,
        second: Vote,
    },
}

/// A proof with the epoch whose keys signed its votes, as members replicate it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct EvidenceCopy {
    pub epoch: u64,
    pub evidence: Evidence,
}

/// The epoch, the signer and the offense. Proofs with equal keys are interchangeable.
pub type EvidenceKey = (u64, ValidatorIndex, Offense);

impl EvidenceCopy {
    /// Returns what the proof claims.
    pub fn get_key(&self) -> EvidenceKey {
        (
            self.epoch,
            self.evidence.get_signer(),
            self.evidence.get_offense(),
        )
    }
}

/// A reason why evidence proves nothing.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum EvidenceError {
    #[error("a vote does not carry the identity signature of validator {0} for this network")]
    NotSigned(ValidatorIndex),
    #[error("the shares of validator {0} are valid")]
    ValidShares(ValidatorIndex),
    #[error("the two votes of validator {0} do not conflict")]
    NoConflict(ValidatorIndex),
}

impl Evidence {
    /// Returns the accused validator.
    pub fn get_signer(&self) -> ValidatorIndex {
        match self {
            Self::InvalidShare { signer, .. } | Self::ConflictingVotes { signer, .. } => *signer,
        }
    }

    /// Returns the subject of the first vote.
    pub fn get_subject(&self) -> Subject {
        match self {
            Self::InvalidShare { vote, .. } | Self::ConflictingVotes { first: vote, .. } => {
                vote.subject
            }
        }
    }

    /// Returns the offense that the evidence claims.
    pub fn get_offense(&self) -> Offense {
        match self {
            Self::InvalidShare { .. } => Offense::InvalidShare,
            Self::ConflictingVotes { .. } => Offense::ConflictingVotes,
        }
    }

    /// Returns whether the evidence proves an offense in the epoch of `network` and `verifier`. A stored
    /// vote does not name its epoch, so only its signature shows whose index the evidence gives.
    pub fn is_valid_in_epoch(&self, network: &Network, verifier: &dyn Verifier) -> bool {
        let is_in_epoch = match self.get_subject() {
            Subject::Stored { height, .. } => height > network.get_handover_height(),
            subject => subject.get_view().map(View::get_epoch) == Some(network.get_epoch()),
        };
        is_in_epoch && self.verify(network, verifier).is_ok()
    }

    /// Checks that the evidence proves its offense.
    pub fn verify(&self, network: &Network, verifier: &dyn Verifier) -> Result<(), EvidenceError> {
        let signer = self.get_signer();
        let check_identity = |vote: &Vote| {
            let statement = vote.subject.to_vote_statement(network);
            if network.contains(signer)
                && verifier.verify_identity(signer.0, &statement, &vote.shares)
            {
                return Ok(statement);
            }
            Err(EvidenceError::NotSigned(signer))
        };
        match self {
            Self::InvalidShare { vote, .. } => {
                if verifier.verify_shares(signer.0, &check_identity(vote)?, &vote.shares) {
                    return Err(EvidenceError::ValidShares(signer));
                }
            }
            Self::ConflictingVotes { first, second, .. } => {
                check_identity(first)?;
                check_identity(second)?;
                if !first.subject.conflicts_with(&second.subject) {
                    return Err(EvidenceError::NoConflict(signer));
                }
            }
        }
        Ok(())
    }
}
