//! Copies the write-ahead log into the database on its own thread, so that few commits wait for it.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use rusqlite::Connection;

use super::JoinOnDrop;
use super::claim::InodeClaim;

const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(500);

/// Dropping it ends the thread and closes its connection.
pub struct Checkpointer {
    _stop: mpsc::Sender<()>,
    _thread: JoinOnDrop,
}

impl Checkpointer {
    pub fn spawn(connection: Connection, claim: Arc<InodeClaim>) -> Result<Self> {
        let (stop, stopped) = mpsc::channel();
        let run_checkpoints = move || {
            while stopped.recv_timeout(CHECKPOINT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                // A failed checkpoint loses nothing, and the next one repeats it.
                drop(claim.guard_write(|| Ok(run_checkpoint(&connection))));
            }
        };
        let thread = std::thread::Builder::new().name("checkpoint".to_owned());
        Ok(Self {
            _stop: stop,
            _thread: JoinOnDrop(Some(thread.spawn(run_checkpoints)?)),
        })
    }
}

/// Returns whether it copied the whole log. Pages that a reader or a failure holds back stay in the
/// log, where they are durable too.
pub fn run_checkpoint(connection: &Connection) -> bool {
    let result = connection.query_one("PRAGMA wal_checkpoint(PASSIVE)", (), |row| {
        <(bool, i64, i64)>::try_from(row)
    });
    result.is_ok_and(|(is_busy, page_count, copied_count)| !is_busy && copied_count == page_count)
}
