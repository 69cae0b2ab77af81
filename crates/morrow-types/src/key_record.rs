//! What a configuration records about the ceremony that made its group key.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::PublicShare;
use serde::{Deserialize, Serialize};

use crate::{Change, MemberId};

/// The origin of a group key that is not that of genesis. A change that keeps the key copies it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRecord {
    /// The first epoch that uses the key.
    pub first_epoch: u64,
    /// The number of shares that make a signature.
    pub quorum: u16,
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

impl Change {
    /// Returns whether `member` erases the secret of `card`, which it wrote in `written_epoch`, once
    /// this change has a durable block. With a ceremony's public files, that secret yields a share.
    ///
    /// A card that is younger than the group key stays, because a pending change may name it.
    pub fn retires_card(&self, member: MemberId, card: PublicShare, written_epoch: u64) -> bool {
        let is_recorded = (self.find_cards(member))
            .is_some_and(|cards| [cards.current, cards.next].contains(&card));
        let first_epoch = self.key.as_ref().map_or(0, |record| record.first_epoch);
        !is_recorded && written_epoch < first_epoch
    }
}
