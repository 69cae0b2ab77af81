//! The offline proof that a transfer is final and durable.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;

use crate::{CertifiedHeader, HeaderVerifier, Height, Network, PathHasher, Transfer, hash_leaf};

/// A reason to refuse a receipt or a block.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ProofError {
    #[error("the durability certificate of height {0} is not valid for this network")]
    InvalidCertificate(Height),
    #[error(
        "the durability certificate of height {height} is not valid under the known group keys, and its epoch {epoch} may have a newer key"
    )]
    UnknownKey { height: Height, epoch: u64 },
    #[error(
        "the block of height {0} is certified, but a later generation or key excludes it from the log"
    )]
    Withdrawn(Height),
    #[error(
        "the Merkle path does not place the transfer at position {position} of height {height}"
    )]
    InvalidPath { height: Height, position: u32 },
    #[error("the transfers of height {0} do not match the count and Merkle root in its header")]
    WrongTransfers(Height),
}

/// Proves that `transfer` is in a block that a quorum has synced with its finalization.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The block's header and durability certificate.
    pub certified: CertifiedHeader,
    /// The transfer's position in the block, from 0.
    pub position: u32,
    /// The siblings from the transfer's leaf up to the header's Merkle root.
    pub path: Vec<Digest>,
    /// The ordered transfer.
    pub transfer: Transfer,
}

impl Receipt {
    /// Returns the transfer's sequence number in the log.
    pub fn get_sequence(&self) -> u64 {
        self.certified
            .header
            .first_sequence
            .saturating_add(u64::from(self.position))
    }

    /// Verifies the Merkle path and the certificate.
    pub fn verify(
        &self,
        network: &Network,
        verifier: &(impl HeaderVerifier + ?Sized),
    ) -> Result<(), ProofError> {
        self.verify_path()?;
        self.certified.verify(network, verifier)
    }

    /// Verifies the Merkle path alone, for a caller that has already verified `certified`.
    pub fn verify_path(&self) -> Result<(), ProofError> {
        self.verify_path_with(&mut PathHasher::default())
    }

    /// Like [`Self::verify_path`], and faster for a run of receipts with neighboring positions.
    pub fn verify_path_with(&self, hasher: &mut PathHasher) -> Result<(), ProofError> {
        let header = &self.certified.header;
        let leaf = hash_leaf(self.transfer.to_ref().as_bytes());
        let root = hasher.compute_root(leaf, self.position, header.transfer_count, &self.path);
        if root == Some(header.transfers_root) {
            return Ok(());
        }
        Err(ProofError::InvalidPath {
            height: header.height,
            position: self.position,
        })
    }
}
