//! What the state file's thread is doing, so that a service can name the cause of a delay.

use std::time::{Duration, Instant};

use rusqlite::ErrorCode;

use crate::UnreadyCause;

/// Above the time for which a suspended command can hold the lock, and below that after which the
/// latest block counts as old.
const MAX_STEP_DURATION: Duration = Duration::from_secs(4);
/// On a full disk a large transaction fails while small ones still succeed.
const RECENT_FAILURE_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
enum Step {
    #[default]
    Idle,
    /// It lasts across the timeouts of a wait.
    WaitingForLock(Instant),
    Writing(Instant),
}

#[derive(Clone, Copy, Default)]
pub struct Activity {
    step: Step,
    failed_at: Option<Instant>,
    /// Whether the cursor has reached the key's cutover.
    pub is_retired: bool,
}

impl Activity {
    pub fn record_start(&mut self) {
        if let Step::Idle = self.step {
            self.step = Step::WaitingForLock(Instant::now());
        }
    }

    pub fn record_lock(&mut self) {
        self.step = Step::Writing(Instant::now());
    }

    pub fn record_end(&mut self, error: Option<&anyhow::Error>) {
        if !error.is_some_and(is_lock_timeout) {
            self.step = Step::Idle;
            self.failed_at = error.map(|_| Instant::now()).or(self.failed_at);
        }
    }

    pub fn find_unready_cause(&self) -> Option<UnreadyCause> {
        match self.step {
            Step::WaitingForLock(start) if start.elapsed() > MAX_STEP_DURATION => {
                Some(UnreadyCause::WriteLocked)
            }
            Step::Writing(start) if start.elapsed() > MAX_STEP_DURATION => {
                Some(UnreadyCause::TransactionStalled)
            }
            _ => (self
                .failed_at
                .filter(|it| it.elapsed() < RECENT_FAILURE_DURATION))
            .map(|_| UnreadyCause::TransactionFailed),
        }
    }
}

pub fn is_lock_timeout(error: &anyhow::Error) -> bool {
    let code = error
        .downcast_ref()
        .and_then(rusqlite::Error::sqlite_error_code);
    code == Some(ErrorCode::DatabaseBusy)
}
