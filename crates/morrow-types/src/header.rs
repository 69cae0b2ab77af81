//! Log headers, which sequencing derives from finalized proposals.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{CertificateVerifier, CombinedSignature, Digest, ThresholdSignature};
use serde::{Deserialize, Serialize};

use crate::{Certificate, HeaderVerifier, Height, Network, ProofError, Subject, View, hash_value};

/// The result of sequencing one finalized proposal.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct LogHeader {
    /// From 1.
    pub height: Height,
    /// The proposal's view.
    pub view: View,
    /// Block time, which increases with the height. [`crate::ClockState`] derives it.
    pub timestamp_ms: u64,
    /// The proposal's digest.
    pub proposal: Digest,
    /// The previous header's digest, or the network id at height 1.
    pub previous: Digest,
    /// The sequence number of the block's first transfer. The log starts at 1.
    pub first_sequence: u64,
    /// The number of transfers.
    pub transfer_count: u32,
    /// The total length of the transfers.
    pub transfer_bytes: u64,
    /// The Merkle root over the transfers.
    pub transfers_root: Digest,
    /// The digest of every lane's ordered index and of the clock state after this block.
    pub lanes_digest: Digest,
}

impl LogHeader {
    /// Computes the digest that stored votes and the next header name.
    pub fn compute_digest(&self) -> Digest {
        hash_value("morrow/v1/log-header", self)
    }

    /// Returns the sequence number of the next block's first transfer.
    pub fn get_next_sequence(&self) -> u64 {
        self.first_sequence
            .saturating_add(u64::from(self.transfer_count))
    }

    /// Returns the subject of stored votes for this header.
    pub fn to_subject(&self) -> Subject {
        Subject::Stored {
            height: self.height,
            header: self.compute_digest(),
        }
    }
}

/// Computes [`LogHeader::lanes_digest`].
pub fn hash_lane_indexes(lane_indexes: &[u64]) -> Digest {
    hash_value("morrow/v1/lane-indexes", &lane_indexes)
}

/// A log header with its durability certificate.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct CertifiedHeader {
    /// The header.
    pub header: LogHeader,
    /// The threshold signature of a quorum that synced the block and its finalization.
    pub certificate: ThresholdSignature,
}

impl CertifiedHeader {
    /// Returns the durability certificate in the form that validators exchange.
    pub fn to_certificate(&self) -> Certificate {
        let signature = CombinedSignature {
            vote: self.certificate,
            seed: None,
        };
        Certificate {
            subject: self.header.to_subject(),
            signature,
        }
    }

    /// Verifies the durability certificate.
    pub fn verify(
        &self,
        network: &Network,
        verifier: &(impl HeaderVerifier + ?Sized),
    ) -> Result<(), ProofError> {
        verifier.verify_header(network, self)
    }

    pub(crate) fn verify_signature(
        &self,
        generation: Digest,
        key: &(impl CertificateVerifier + ?Sized),
    ) -> Result<(), ProofError> {
        let Certificate { subject, signature } = self.to_certificate();
        if key.verify_certificate(&subject.to_statement(generation, false), &signature) {
            return Ok(());
        }
        Err(ProofError::InvalidCertificate(self.header.height))
    }
}
