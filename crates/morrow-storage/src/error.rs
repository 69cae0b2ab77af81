//! The crate's error type.

use std::io;
use std::path::PathBuf;

use morrow_crypto::Digest;
use morrow_types::{Height, ValidatorIndex};

use crate::STORAGE_FORMAT_VERSION;

pub(crate) type Result<T, E = StorageError> = std::result::Result<T, E>;

/// A storage failure. Any error from a log must stop the process.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum StorageError {
    /// A block that fills a gap belongs to another branch of the log.
    #[error(
        "the fetched block at height {0} is not the one that the next stored block extends, so its source holds another branch of the log"
    )]
    UnlinkedBlock(Height),
    #[error("cannot {operation} {file}: {cause}")]
    Io {
        operation: &'static str,
        file: String,
        cause: io::Error,
    },
    #[error("data directory {} is locked by another process", .0.display())]
    Locked(PathBuf),
    #[error(
        "the data directory already holds {0}; initializing it again could cause a second vote"
    )]
    AlreadyInitialized(String),
    #[error("{file} belongs to network {actual}, expected {expected}")]
    WrongNetwork {
        file: String,
        actual: Digest,
        expected: Digest,
    },
    #[error("{file} belongs to validator {actual}, expected {expected}")]
    WrongValidator {
        file: String,
        actual: ValidatorIndex,
        expected: ValidatorIndex,
    },
    #[error(
        "{file} has format version {version}; this build reads versions 1 to {STORAGE_FORMAT_VERSION}"
    )]
    UnsupportedVersion { file: String, version: u32 },
    /// The driver passes the height to the validator, which fetches the block again.
    #[error("the stored block at height {0} is damaged")]
    Damaged(Height),
    /// Reads of blocks report this as [`StorageError::Damaged`].
    #[error("{file} is missing, truncated or damaged at offset {offset}")]
    DamagedFile { file: String, offset: u64 },
    #[error("{0} is damaged or unreadable; the next start recovers its intact records")]
    DamagedLog(&'static str),
    /// The device or the file system has refused every attempt. The data may still be intact.
    #[error("cannot read {file} at offset {offset}: {cause}")]
    Unreadable {
        file: String,
        offset: u64,
        cause: io::Error,
    },
    /// Replaces [`StorageError::Unreadable`] on a [`crate::StrictDisk`].
    #[error(
        "cannot read {file} at offset {offset}: {cause}. Its data may be intact, so repeat this command once the volume works. To give up sectors that stay unreadable, replace the file with a copy by `ddrescue`"
    )]
    ReadFailed {
        file: String,
        offset: u64,
        cause: io::Error,
    },
    #[error("a record of {bytes} bytes exceeds the size limit of {file}")]
    TooLarge { file: String, bytes: usize },
    #[error("the log is unusable after a failed write or sync")]
    Poisoned,
}

impl StorageError {
    /// Returns whether the volume or the user's quota is full.
    pub fn is_out_of_space(&self) -> bool {
        let kinds = [io::ErrorKind::StorageFull, io::ErrorKind::QuotaExceeded];
        matches!(self, Self::Io { cause, .. } if kinds.contains(&cause.kind()))
    }

    /// Returns the offset at which a file is damaged or unreadable, or `None` for another failure.
    pub(crate) fn get_damage_offset(&self) -> Option<u64> {
        match self {
            Self::DamagedFile { offset, .. } | Self::Unreadable { offset, .. } => Some(*offset),
            _ => None,
        }
    }

    pub(crate) fn from_io(operation: &'static str, file: &str, cause: io::Error) -> Self {
        Self::Io {
            operation,
            file: file.to_owned(),
            cause,
        }
    }
}

/// Converts damage to `None`, for a caller that can continue without the value.
pub(crate) fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Ok(value) => Ok(Some(value)),
        Err(StorageError::Damaged(_)) => Ok(None),
        Err(error) if error.get_damage_offset().is_some() => Ok(None),
        Err(error) => Err(error),
    }
}

/// Holds a writer until its first error. After a failed sync the kernel may drop the dirty pages
/// and report the next sync as successful, so a retry would confirm lost data.
pub(crate) struct Poisonable<T>(Option<T>);

impl<T> Poisonable<T> {
    pub fn new(writer: T) -> Self {
        Self(Some(writer))
    }

    pub fn get_writer(&self) -> Result<&T> {
        self.0.as_ref().ok_or(StorageError::Poisoned)
    }

    pub fn run(&mut self, operation: impl FnOnce(&mut T) -> Result<()>) -> Result<()> {
        let result = operation(self.0.as_mut().ok_or(StorageError::Poisoned)?);
        if result.is_err() {
            self.0 = None;
        }
        result
    }
}
