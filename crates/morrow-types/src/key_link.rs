//! The proof that a group key has certified its successor.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, GroupKey};
use serde::{Deserialize, Serialize};

use crate::{CertifiedHeader, Height, hash_value};

/// The limit on [`crate::Handover::earlier_links`]. A verifier that has missed more keys needs an
/// earlier handover first, or a later genesis file.
pub const MAX_EARLIER_LINKS: usize = 256;

/// The part of a handover that proves its fresh group key, without the list of members.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct KeyLink {
    /// The handover's header, which the previous group key has certified.
    pub certified: CertifiedHeader,
    /// The hash of the next configuration's fields.
    pub content_digest: Digest,
    /// The key that certifies the blocks above the handover.
    pub group_key: GroupKey,
}

impl KeyLink {
    /// Returns the first height that `group_key` certifies.
    pub fn get_first_height(&self) -> Height {
        self.certified.header.height.plus(1)
    }

    /// Returns the first epoch that uses `group_key`.
    pub fn get_epoch(&self) -> u64 {
        self.certified.header.view.get_epoch()
    }

    /// Returns whether the header names `group_key`. The caller verifies the header's certificate.
    pub fn is_bound_to_header(&self) -> bool {
        self.certified.header.proposal == hash_key_link(self.content_digest, self.group_key)
    }
}

/// Computes the digest of a configuration that introduces `group_key`.
pub(crate) fn hash_key_link(content_digest: Digest, group_key: GroupKey) -> Digest {
    hash_value("morrow/v1/key-link", &(content_digest, group_key))
}
