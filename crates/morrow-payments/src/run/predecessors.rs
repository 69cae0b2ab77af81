//! Decides a run's orders by the state files of the key's predecessors.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use tokio::time::Instant;

use super::{Pass, PaymentRun};
use crate::log::{LogReader, Progress};
use crate::{PaymentStatus, Timestamp, UnknownResult};

pub struct PredecessorLog {
    pub log: LogReader,
    pub cutover: Timestamp,
}

impl PredecessorLog {
    /// Returns whether the state file has every payment that the key will ever make.
    pub fn is_complete(&self) -> bool {
        self.is_complete_at(&self.log.watch_progress().borrow())
    }

    fn is_complete_at(&self, progress: &Progress) -> bool {
        !progress.needs_user() && progress.get_block_time() >= self.get_end(progress)
    }

    pub fn has_passed_cutover(&self) -> bool {
        self.log.watch_progress().borrow().get_block_time() >= self.cutover
    }

    /// Returns whether the log is known to need no announcement of the cutover.
    pub fn is_announced(&self) -> bool {
        let progress = self.log.watch_progress().borrow().clone();
        progress.head.is_some() && progress.unannounced_retirement.is_none()
    }

    /// Returns the block time from which no copy of the key pays. One with an outdated key file may have
    /// signed in the slot of a late announcement.
    fn get_end(&self, progress: &Progress) -> Timestamp {
        (progress.announcement_slot_end).map_or(self.cutover, |it| it.max(self.cutover))
    }

    /// It does not wait for a cutover that is more than the timeout away.
    async fn wait_until_complete(&self, started_at: Instant) -> Result<(), UnknownResult> {
        let predecessor = self.log.state_file.get_sender();
        let timeout_ms = self.log.get_timeout().as_millis() as u64;
        let wait = self.log.wait_for_progress(|progress| {
            let remaining_ms = self
                .get_end(progress)
                .0
                .saturating_sub(progress.get_block_time().0);
            progress.head.is_some() && !(1..=timeout_ms).contains(&remaining_ms)
        });
        self.log.run_with_timeout(started_at, wait).await;
        let progress = self.log.watch_progress().borrow().clone();
        let describe = || {
            format!(
                "for the predecessor {predecessor}, {}",
                progress.describe_failure()
            )
        };
        match progress {
            _ if self.is_complete_at(&progress) => Ok(()),
            _ if progress.needs_user() => Err(UnknownResult::Blocked(describe())),
            Progress {
                head: Some(_),
                failure: None,
                ..
            } => Err(match self.get_end(&progress) {
                end if end > self.cutover => UnknownResult::LateAnnouncement { predecessor, end },
                cutover => UnknownResult::BeforeCutover {
                    predecessor,
                    cutover,
                },
            }),
            _ => Err(UnknownResult::LogUnavailable(describe())),
        }
    }
}

impl<'a> PaymentRun<'a> {
    /// Leaves an order open only if no predecessor has paid it or can still pay it.
    pub async fn check_predecessors(&mut self, started_at: Instant) -> Result<()> {
        if self.predecessors.is_empty() {
            return Ok(());
        }
        // The key's own payment comes first, because a predecessor's reference window can refuse its repeat.
        if !self.predecessors.iter().all(PredecessorLog::is_complete) {
            self.find_recorded_payments().await?;
        } else {
            self.decide_orders(Pass::Offline).await?;
        }
        for predecessor in self.predecessors {
            if !self.has_open_orders() {
                break;
            }
            match predecessor.wait_until_complete(started_at).await {
                Ok(()) => self.consult_predecessor(predecessor, Pass::Check).await?,
                Err(cause) => {
                    self.find_recorded_payments().await?;
                    self.finish_open_orders(cause);
                }
            }
        }
        Ok(())
    }

    /// Waits until the log has the cutover of each of `logs`, or gives the open orders an unknown result.
    pub(super) async fn announce_cutovers(&mut self, logs: &[&LogReader], started_at: Instant) {
        for log in logs {
            if !(log.needs_announcement(&log.watch_progress().borrow()) && self.has_open_orders()) {
                continue;
            }
            // The future is large, and a key needs it once.
            let result = log
                .run_with_timeout(started_at, Box::pin(log.announce_cutover()))
                .await;
            if let Err(error) =
                result.unwrap_or_else(|| Err(anyhow!("no block has ordered it in time")))
            {
                self.finish_open_orders(UnknownResult::LogUnavailable(format!(
                    "the announcement of the cutover of key {} has failed: {error:#}",
                    log.state_file.get_sender()
                )));
            }
        }
    }

    async fn find_recorded_payments(&mut self) -> Result<()> {
        self.decide_orders(Pass::Offline).await?;
        for predecessor in self.predecessors {
            self.consult_predecessor(predecessor, Pass::Offline).await?;
        }
        Ok(())
    }

    async fn consult_predecessor(
        &mut self,
        predecessor: &'a PredecessorLog,
        pass: Pass,
    ) -> Result<()> {
        let mut run = Self::new(&predecessor.log, self.submissions, self.orders.clone());
        run.statuses = std::mem::take(&mut self.statuses);
        run.receipts = std::mem::take(&mut self.receipts);
        run.decide_orders(pass).await?;
        if pass == Pass::Check {
            let cause = UnknownResult::PredecessorAttempt(predecessor.log.state_file.get_sender());
            let cause = Arc::new(cause);
            for (index, attempt) in run.attempts {
                let (id, cause) = (Some(attempt.id), cause.clone());
                run.statuses[index].get_or_insert(PaymentStatus::Unknown { id, cause });
            }
        }
        (self.statuses, self.receipts) = (run.statuses, run.receipts);
        self.tags.extend(run.tags);
        Ok(())
    }
}
