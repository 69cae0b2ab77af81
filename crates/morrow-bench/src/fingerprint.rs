//! Compares sets of ordered transfers without bringing them to one machine.

use morrow_crypto::{PublicKey, hash_parts};
use morrow_types::{Height, TransferId};
use serde::{Deserialize, Serialize};

/// A hash of a set of ordered transfers. That of a disjoint union is the sum, modulo 2^64.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Fingerprint {
    pub transfer_count: u64,
    pub sum: u64,
}

impl Fingerprint {
    pub(crate) fn from_transfer(
        sender: &PublicKey,
        id: TransferId,
        amount: u64,
        height: Height,
        sequence: u64,
    ) -> Self {
        let numbers = [height.0, sequence, amount].map(u64::to_le_bytes);
        let digest = hash_parts(&[&sender.0, id.as_bytes(), numbers.as_flattened()]);
        Self {
            transfer_count: 1,
            sum: u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])),
        }
    }
}

impl std::ops::AddAssign for Fingerprint {
    fn add_assign(&mut self, other: Self) {
        self.transfer_count += other.transfer_count;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}
