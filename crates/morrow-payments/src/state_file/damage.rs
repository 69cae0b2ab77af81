//! Tells damage to the state file from other failures.

use rusqlite::{Error, ErrorCode};

use crate::engine::errors::{Damaged, LostBlocks, OtherGeneration};

/// The context of an error that either damage or a transient fault has caused. It is never stored.
#[derive(Debug, thiserror::Error)]
#[error(
    "a read has failed, or it is damaged. If this repeats on a working disk, replace it with a backup, or move it away and run `morrow reconcile --adopt-state`"
)]
struct Unreadable;

/// Adds [`Damaged`] to the errors that SQLite returns for no intact file, and [`Unreadable`] to those
/// that it can also return for one: a running statement reports `EIO` as corruption.
pub fn classify_error(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Damaged>() || error.is::<Unreadable>() {
        return error;
    }
    match error.downcast_ref() {
        Some(Error::SqliteFailure(failure, _) | Error::SqlInputError { error: failure, .. }) => {
            match failure.code {
                ErrorCode::ConstraintViolation => error.context(Damaged),
                ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown => {
                    error.context(Unreadable)
                }
                _ => error,
            }
        }
        Some(
            Error::QueryReturnedNoRows
            | Error::QueryReturnedMoreThanOneRow
            | Error::InvalidColumnType(..)
            | Error::IntegralValueOutOfRange(..)
            | Error::Utf8Error(..)
            | Error::FromSqlConversionFailure(..),
        ) => error.context(Damaged),
        _ => error,
    }
}

/// The copy of a transaction's error that each of its jobs gets.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct TransactionError {
    message: String,
    pub is_damage: bool,
}

impl From<&anyhow::Error> for TransactionError {
    fn from(error: &anyhow::Error) -> Self {
        Self {
            message: format!("{error:#}"),
            is_damage: error.is::<Damaged>()
                || error.is::<LostBlocks>()
                || error.is::<OtherGeneration>(),
        }
    }
}
