//! What a configuration records about the ceremony that made its group key.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::PublicShare;
use serde::{Deserialize, Serialize};

/// The origin of a group key that is not that of genesis. A change that keeps the key copies it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRecord {
    /// The first epoch that uses the key.
    pub first_epoch: u64,
    /// By validator index.
    pub cards: Vec<MemberCards>,
}

/// The public keys to which key ceremonies encrypt one member's shares.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct MemberCards {
    /// Has received the member's share of this group key.
    pub current: PublicShare,
    /// Receives its share of the next group key, if the member is absent from that ceremony.
    pub next: PublicShare,
}

impl MemberCards {
    /// Returns the member's cards in a change from which it is absent.
    pub fn to_absent_successor(self) -> Self {
        Self {
            current: self.next,
            next: self.next,
        }
    }
}
