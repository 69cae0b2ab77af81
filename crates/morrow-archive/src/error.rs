//! The reasons why the archive cannot be read or extended.

use std::io;

use morrow_client::ChainError;
use morrow_crypto::{KeyError, PublicKey};
use morrow_storage::{ArchiveError, StorageError};

/// A reason why the archive cannot be read or extended.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum StoreError {
    #[error("the object store is unavailable: {0}")]
    Unavailable(io::Error),
    #[error("the archive's coverage has not been read yet")]
    NotLoaded,
    #[error("object {0} is missing or altered")]
    Damaged(String),
    #[error(
        "object {name} is signed by {actual}, expected {expected}; restore the archive key, or use another URL"
    )]
    OtherSigner {
        name: String,
        actual: PublicKey,
        expected: PublicKey,
    },
    #[error("object {name} has the unknown format version {version}")]
    UnsupportedVersion { name: String, version: u32 },
    #[error(
        "the archive and this node have different logs at height {0}; keep the archive as evidence of the fork, and use another URL"
    )]
    Forked(u64),
    #[error(
        "the archive has no objects, so its URL may be wrong or its volume unmounted; uploads begin once the network has made a new block"
    )]
    EmptyStore,
    #[error(
        "the key of block {0} is retired, and neither a hash chain nor f + 1 nodes confirm its header"
    )]
    Unconfirmed(u64),
    #[error("an object awaits the handover of epoch {0}")]
    MissingHandover(u64),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Chain(#[from] ChainError),
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Unavailable(error)
    }
}

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

/// Turns [`StoreError::Damaged`] into `None`.
pub(crate) fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(StoreError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}
