//! Tells damage to the state file from other failures.

use rusqlite::{Error, ErrorCode};

use crate::engine::errors::{Damaged, LostBlocks, OtherGeneration};

/// Adds [`Damaged`] to the errors that SQLite returns for no intact file.
pub fn classify_error(error: anyhow::Error) -> anyhow::Error {
    let is_damage = error.downcast_ref().is_some_and(|error| match error {
        Error::SqliteFailure(failure, _) | Error::SqlInputError { error: failure, .. } => matches!(
            failure.code,
            ErrorCode::DatabaseCorrupt
                | ErrorCode::NotADatabase
                | ErrorCode::ConstraintViolation
                | ErrorCode::Unknown
        ),
        Error::QueryReturnedNoRows
        | Error::QueryReturnedMoreThanOneRow
        | Error::InvalidColumnType(..)
        | Error::IntegralValueOutOfRange(..)
        | Error::Utf8Error(..)
        | Error::FromSqlConversionFailure(..) => true,
        _ => false,
    });
    if is_damage && !error.is::<Damaged>() {
        error.context(Damaged)
    } else {
        error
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
