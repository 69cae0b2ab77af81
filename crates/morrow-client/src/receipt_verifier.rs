//! Receipt verification with one certificate check per block.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use morrow_types::{
    CertifiedHeader, HeaderVerifier, Height, Network, PathHasher, ProofError, Receipt,
};

/// Covers the blocks of a default transfer lifetime, in about 250 KiB.
const CACHED_HEADER_COUNT: usize = 512;

/// Verifies receipts and remembers the latest valid certificates.
pub struct ReceiptVerifier {
    network: Network,
    verifier: Arc<dyn HeaderVerifier>,
    verified: BTreeMap<Height, CertifiedHeader>,
    insertion_order: VecDeque<Height>,
    hasher: PathHasher,
}

impl ReceiptVerifier {
    /// `verifier` must hold the group key of `network`.
    pub fn new(network: Network, verifier: Arc<dyn HeaderVerifier>) -> Self {
        Self {
            network,
            verifier,
            verified: BTreeMap::new(),
            insertion_order: VecDeque::new(),
            hasher: PathHasher::default(),
        }
    }

    /// Verifies the Merkle path and the certificate.
    pub fn verify(&mut self, receipt: &Receipt) -> Result<(), ProofError> {
        receipt.verify_path_with(&mut self.hasher)?;
        self.verify_header(&receipt.certified)
    }

    /// Returns whether the id is newer than any that the receipt's retired key is known to have ordered.
    ///
    /// Retired shares can backdate a new transfer into one of their own heights. The receipt of an
    /// early id looks the same until the key's last block is read, so this is no proof against its source.
    pub(crate) fn postdates_key(&self, receipt: &Receipt) -> bool {
        postdates_key(&*self.verifier, receipt)
    }

    /// Verifies the certificate.
    pub fn verify_header(&mut self, certified: &CertifiedHeader) -> Result<(), ProofError> {
        let height = certified.header.height;
        if self.verified.get(&height) == Some(certified) {
            return Ok(());
        }
        certified.verify(&self.network, &*self.verifier)?;
        self.verified.insert(height, *certified);
        self.insertion_order.push_back(height);
        if self.insertion_order.len() > CACHED_HEADER_COUNT
            && let Some(oldest) = self.insertion_order.pop_front()
        {
            self.verified.remove(&oldest);
        }
        Ok(())
    }
}

pub(crate) fn postdates_key(verifier: &dyn HeaderVerifier, receipt: &Receipt) -> bool {
    let max_created_ms = verifier.get_max_created_ms(receipt.certified.header.height);
    max_created_ms.is_some_and(|it| it < receipt.transfer.to_ref().get_id().get_created_ms())
}
