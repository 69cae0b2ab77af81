//! Keeps an engine at the latest version of its file.

use std::sync::Arc;

use anyhow::Result;
use rusqlite::Connection;

use super::damage::classify_error;
use crate::account::Account;
use crate::engine::{Commit, Engine};
use crate::store::{Manifest, StoreReader};

pub struct Session {
    engine: Engine,
    reader: StoreReader,
    /// Set if the engine may have a part of a failed job or commit.
    is_invalid: bool,
    /// The version that this process is writing.
    next_version: Option<u64>,
}

/// `reader` must be in a transaction.
pub fn load_engine(account: Arc<Account>, reader: &StoreReader) -> Result<Engine> {
    let (summary, attempts) = reader.load_version(false)?;
    Engine::new(account, Box::new(reader.clone()), summary, attempts)
}

impl Session {
    pub fn open(connection: Connection, account: Arc<Account>) -> Result<Self> {
        let reader = StoreReader::new(connection, account.sender);
        Ok(Self {
            engine: run_in_snapshot(&reader, || load_engine(account, &reader))?,
            reader,
            is_invalid: false,
            next_version: None,
        })
    }

    /// Runs `job` without a lock on the file. If it fails, its changes are discarded.
    pub fn run_job<T>(&mut self, job: impl FnOnce(&mut Engine) -> Result<T>) -> Result<T> {
        let result = run_in_snapshot(&self.reader, || {
            if self.is_invalid || !self.reader.is_current(self.next_version)? {
                let has_attempts = self.next_version.take().is_none() && !self.is_invalid;
                let (summary, attempts) = self.reader.load_version(has_attempts)?;
                self.engine.load_version(summary, attempts)?;
            }
            self.engine.check_lost_blocks()?;
            self.engine.check_generation()?;
            job(&mut self.engine)
        });
        self.is_invalid = result.is_err();
        result.map_err(classify_error)
    }

    /// Must directly follow a job that has run with the file's write lock.
    pub fn start_commit(&mut self) -> Option<(Commit, Manifest)> {
        self.engine.check_for_changes().then(|| {
            let manifest = self.reader.create_next_manifest();
            self.next_version = Some(manifest.version);
            (self.engine.start_commit(), manifest)
        })
    }

    /// `manifest` is `None` if the commit has failed.
    pub fn finish_commit(&mut self, commit: &Commit, manifest: Option<Manifest>) {
        match (self.next_version.take(), manifest) {
            (Some(_), Some(manifest)) => {
                self.reader.set_version(&commit.summary, manifest);
                self.engine.finish_commit(commit);
            }
            _ => self.is_invalid = true,
        }
    }
}

fn run_in_snapshot<T>(reader: &StoreReader, read: impl FnOnce() -> Result<T>) -> Result<T> {
    let execute = |statement| {
        reader
            .lock_connection()
            .prepare_cached(statement)?
            .execute(())
    };
    execute("BEGIN")?;
    let result = read();
    // SQLite ends a transaction by itself after some errors.
    if !reader.lock_connection().is_autocommit() {
        execute("ROLLBACK")?;
    }
    result
}
