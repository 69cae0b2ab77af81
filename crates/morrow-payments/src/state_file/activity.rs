//! What the state file's writer is doing, so that a service can name the cause of a delay.

use std::time::{Duration, Instant};

use rusqlite::ErrorCode;

use crate::engine::Engine;
use crate::{Timestamp, UnreadyCause};

/// Below the time after which the latest block counts as old.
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
    /// The start of the running write to the attempt log.
    append_started_at: Option<Instant>,
    /// Whether payments wait for no commit.
    pub defers_attempts: bool,
    /// Whether the latest commit that got the write lock has failed.
    is_failing: bool,
}

impl Activity {
    pub fn record_start(&mut self) {
        if let Step::Idle = self.step {
            self.step = Step::WaitingForLock(Instant::now());
        }
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    pub fn record_engine(&mut self, engine: &Engine) {
        self.is_retired = engine.find_passed_cutover(Timestamp(0)).is_some();
    }

    pub fn record_lock(&mut self) {
        self.step = Step::Writing(Instant::now());
    }

    pub fn record_end(&mut self, error: Option<&anyhow::Error>) {
        if !error.is_some_and(is_lock_timeout) {
            (self.step, self.is_failing) = (Step::Idle, error.is_some());
            self.failed_at = error.map(|_| Instant::now()).or(self.failed_at);
        }
    }

    pub fn record_append_start(&mut self) {
        self.append_started_at = Some(Instant::now());
    }

    pub fn record_append_end(&mut self, is_failure: bool) {
        self.append_started_at = None;
        self.failed_at = is_failure.then(Instant::now).or(self.failed_at);
    }

    pub fn find_unready_cause(&self) -> Option<UnreadyCause> {
        if (self.append_started_at).is_some_and(|it| it.elapsed() > MAX_STEP_DURATION) {
            return Some(UnreadyCause::TransactionStalled);
        }
        let delays_payments =
            |start: Instant| !self.defers_attempts && start.elapsed() > MAX_STEP_DURATION;
        match self.step {
            Step::WaitingForLock(start) if delays_payments(start) => {
                Some(UnreadyCause::WriteLocked)
            }
            Step::Writing(start) if delays_payments(start) => {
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
