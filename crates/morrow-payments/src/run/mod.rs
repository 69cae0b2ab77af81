//! One call that pays orders: it consults the state file, records each attempt, and then sends it.

mod deadlines;
mod file_markers;
mod pass;
mod predecessors;
mod sending;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
pub use file_markers::FileMarkers;
use morrow_types::Receipt;
pub use pass::{Pass, PassInput};
pub use predecessors::PredecessorLog;
use tokio::time::Instant;

use crate::decision::{Attempt, Decision};
use crate::file_payment::SharedFileGuard;
use crate::id::Tag;
use crate::log::{LogReader, Progress, UncomparedStateFile};
use crate::submissions::Submissions;
use crate::{FieldSet, Order, PaymentPolicy, PaymentStatus, Refusal, UnknownResult};

/// How often one call sends an order before it reports an unknown result.
const MAX_ATTEMPT_COUNT: usize = 4;
/// The client's own timeout starts slightly after the call's, and its outcome names the cause.
const OUTCOME_GRACE: Duration = Duration::from_secs(1);

pub struct PaymentRun<'a> {
    log: &'a LogReader,
    submissions: &'a Submissions,
    orders: Arc<[Order]>,
    pub predecessors: &'a [PredecessorLog],
    /// `None` while a predecessor is consulted.
    pub policy: Option<Arc<PaymentPolicy>>,
    pub stores_receipts: bool,
    /// By the index of the order. An order without a status is still open.
    pub statuses: Vec<Option<PaymentStatus>>,
    /// By the index of the order. It is empty unless the caller asks for receipts.
    pub receipts: Vec<Option<Receipt>>,
    /// Set if the orders are rows of a file.
    pub file_guard: Option<SharedFileGuard>,
    /// See [`PassInput::max_attempt_count`].
    pub max_attempt_count: Option<usize>,
    /// The latest attempt, by the index of the order.
    attempts: HashMap<usize, Attempt>,
    /// Those of the orders that are not refused, in any order.
    tags: Vec<Tag>,
    has_sent: bool,
    /// Block time is known to be at least this, because an id has expired.
    min_block_ms: u64,
}

impl<'a> PaymentRun<'a> {
    pub fn new(log: &'a LogReader, submissions: &'a Submissions, orders: Arc<[Order]>) -> Self {
        Self {
            log,
            submissions,
            predecessors: &[],
            policy: None,
            statuses: vec![None; orders.len()],
            orders,
            stores_receipts: false,
            receipts: Vec::new(),
            file_guard: None,
            max_attempt_count: None,
            attempts: HashMap::new(),
            tags: Vec::new(),
            has_sent: false,
            min_block_ms: 0,
        }
    }

    /// Gives every order a status, at the latest shortly after the timeout, counted from `started_at`.
    pub async fn pay_orders(&mut self, started_at: Instant) -> Result<()> {
        if !self.predecessors.is_empty() {
            let was_announced = self.predecessors.iter().all(PredecessorLog::is_announced);
            // The future is large, and most keys do not need it.
            Box::pin(self.check_predecessors(started_at)).await?;
            // An outdated copy can pay until the end of the announcement's slot.
            if !was_announced && self.has_open_orders() {
                let logs = Vec::from_iter(self.predecessors.iter().map(|it| &it.log));
                self.announce_cutovers(&logs, started_at).await;
                Box::pin(self.check_predecessors(started_at)).await?;
            }
        }
        self.send_open_orders(started_at).await?;
        self.update_pending_conflicts().await
    }

    async fn send_open_orders(&mut self, mut started_at: Instant) -> Result<()> {
        let mut attempt_count = 0;
        while attempt_count < MAX_ATTEMPT_COUNT {
            if !self.wait_for_slot(started_at).await? {
                return Ok(());
            }
            let get_time = || self.log.watch_progress().borrow().get_block_time();
            if let Some(end) =
                (self.file_guard.as_ref()).and_then(|it| it.find_expired_check(get_time()))
            {
                self.finish_open_orders(UnknownResult::OtherFile(end));
                return Ok(());
            }
            self.announce_cutovers(&[self.log], started_at).await;
            self.check_deadline_support().await?;
            self.decide_orders(Pass::Send).await?;
            // The future is large, and only a file needs it.
            if self.file_guard.is_some()
                && self.log.state_file.account.needs_file_markers()
                && self.has_open_orders()
                && !Box::pin(self.order_file_marker(&mut started_at)).await?
            {
                attempt_count += 1;
                continue;
            }
            let open_count = self.list_open_indexes().len();
            let signing_time = self.send_attempts(started_at + OUTCOME_GRACE).await?;
            started_at += signing_time;
            // An external signer can need many slots, and leaves the remaining orders of each unsent.
            if signing_time.is_zero() || self.list_open_indexes().len() == open_count {
                attempt_count += 1;
            }
        }
        self.decide_orders(Pass::Offline).await?;
        self.finish_open_orders(UnknownResult::TooManyAttempts(MAX_ATTEMPT_COUNT));
        Ok(())
    }

    /// Decides each conflict with an attempt again, because this run may have paid that attempt since.
    async fn update_pending_conflicts(&mut self) -> Result<()> {
        if !self.has_sent {
            return Ok(());
        }
        let is_pending = |status: &mut PaymentStatus| {
            matches!(
                status,
                PaymentStatus::Refused(Refusal::PendingWithOtherContents(_))
            )
        };
        let conflicts: Vec<_> = (self.statuses.iter_mut().enumerate())
            .filter_map(|(index, status)| Some((index, status.take_if(is_pending)?)))
            .collect();
        if !conflicts.is_empty() {
            self.decide_orders(Pass::Offline).await?;
        }
        for (index, status) in conflicts {
            self.statuses[index].get_or_insert(status);
        }
        Ok(())
    }

    /// Gives a status to each open order that is paid or refused.
    pub async fn decide_orders(&mut self, pass: Pass) -> Result<()> {
        let conflicts = self.run_pass(pass, self.list_open_indexes()).await?;
        if conflicts.is_empty() || pass == Pass::Offline {
            return Ok(());
        }
        // Another copy of the key may just have paid these very contents under the attempt's id.
        if let Err(error) = self.log.wait_until_fresh().await {
            let cause = Arc::new(UnknownResult::ConflictingAttempt(format!("{error:#}")));
            for (index, fields) in conflicts {
                self.statuses[index] = Some(match pass {
                    // Only a refusal keeps the other rows of a file from being sent.
                    Pass::Check => PaymentStatus::Refused(Refusal::UnresolvedAttempt(fields)),
                    _ => PaymentStatus::Unknown {
                        id: None,
                        cause: cause.clone(),
                    },
                });
            }
            return Ok(());
        }
        let indexes = conflicts.into_iter().map(|(index, _)| index);
        self.run_pass(pass, indexes.collect()).await.map(drop)
    }

    /// Decides the orders at `indexes`, and returns those that differ from an unpaid attempt.
    async fn run_pass(
        &mut self,
        pass: Pass,
        indexes: Vec<usize>,
    ) -> Result<Vec<(usize, FieldSet)>> {
        let waiting =
            (pass == Pass::Send).then(|| self.submissions.backlog.add_orders(indexes.len()));
        let input = PassInput {
            pass,
            orders: self.orders.clone(),
            indexes,
            returns_receipts: !self.receipts.is_empty(),
            policy: self.policy.clone(),
            file_guard: self.file_guard.clone(),
            max_attempt_count: self.max_attempt_count,
        };
        let (output, mut conflicts) = (input.run_pass(&self.log.state_file).await?, Vec::new());
        drop(waiting);
        if !self.has_sent
            && output
                .decisions
                .iter()
                .any(|(_, decision)| decision.reports_payment())
            && let Err(error) = self.log.check_recorded_payments().await
        {
            let error = error.downcast::<UncomparedStateFile>()?;
            self.finish_open_orders(UnknownResult::LogUnavailable(error.to_string()));
            return Ok(conflicts);
        }
        for (index, receipt) in output.receipts {
            self.receipts[index] = Some(receipt);
        }
        for (index, decision) in output.decisions {
            self.tags.extend(decision.get_tag());
            self.statuses[index] = match decision {
                Decision::Paid(settlement) => Some(PaymentStatus::Paid {
                    settlement,
                    is_recorded: !self.has_sent,
                }),
                Decision::Refused { refusal, is_final } => {
                    if let Refusal::PendingWithOtherContents(fields) = refusal {
                        conflicts.push((index, fields));
                    }
                    (is_final || pass != Pass::Offline).then_some(PaymentStatus::Refused(refusal))
                }
                Decision::Invalid(violation) => {
                    (pass != Pass::Offline).then_some(PaymentStatus::Invalid(violation))
                }
                Decision::Unknown(cause) => {
                    (pass != Pass::Offline).then(|| PaymentStatus::Unknown {
                        id: None,
                        cause: cause.into(),
                    })
                }
                Decision::Rejected(deadline) => Some(PaymentStatus::Rejected(deadline)),
                Decision::New(_) => None,
                Decision::Send(attempt) => {
                    self.attempts.insert(index, attempt);
                    None
                }
            };
        }
        if let Some(cause) = output.blocking_cause {
            self.finish_open_orders(cause);
        }
        Ok(conflicts)
    }

    pub fn has_open_orders(&self) -> bool {
        self.statuses.iter().any(Option::is_none)
    }

    pub fn into_check_results(self) -> (Vec<Option<PaymentStatus>>, Vec<Tag>) {
        (self.statuses, self.tags)
    }

    /// Gives each open order an unknown result, because waiting for the log failed with `message`.
    pub fn report_log_failure(&mut self, message: String) {
        let needs_user = self.log.watch_progress().borrow().needs_user();
        self.finish_open_orders(if needs_user {
            UnknownResult::Blocked(message)
        } else {
            UnknownResult::LogUnavailable(message)
        });
    }

    /// Waits until an id of the record's slot is likely to be ordered. Returns whether any order is
    /// still open then. Safety does not depend on this wait.
    async fn wait_for_slot(&mut self, started_at: Instant) -> Result<bool> {
        if !self.has_open_orders() {
            return Ok(false);
        }
        let (log, min_block_ms) = (self.log, self.min_block_ms);
        let progress = log.watch_progress().borrow().clone();
        // Block time can stand still, so a payment waits for the end of a slot for only two blocks.
        let max_height = std::sync::OnceLock::new();
        let is_usable = |progress: &Progress| {
            progress.head.is_some_and(|head| {
                let (block_ms, height) = (head.header.timestamp_ms, head.header.height);
                let interval_ms = log.client.get_parameters().block_interval_ms;
                let age_ms = head.received_at.elapsed().as_millis() as u64;
                let next_block_ms = block_ms + (age_ms + 1).next_multiple_of(interval_ms);
                let schedule = log.state_file.account.schedule;
                block_ms >= min_block_ms
                    && (schedule.get_slot(next_block_ms) == schedule.get_slot(block_ms)
                        || height >= *max_height.get_or_init(|| height.plus(2)))
            })
        };
        if !progress.needs_user() && is_usable(&progress) {
            return Ok(true);
        }
        self.decide_orders(Pass::Offline).await?;
        let wait = log.run_with_timeout(started_at, log.wait_for_progress(is_usable));
        if self.has_open_orders()
            && let Err(error) = wait.await.unwrap_or_else(|| Err(log.describe_failure()))
        {
            self.decide_orders(Pass::Offline).await?;
            self.report_log_failure(format!("{error:#}"));
        }
        Ok(self.has_open_orders())
    }

    fn finish_open_orders(&mut self, cause: UnknownResult) {
        let cause = Arc::new(cause);
        for index in self.list_open_indexes() {
            self.statuses[index] = Some(PaymentStatus::Unknown {
                id: self.attempts.get(&index).map(|attempt| attempt.id),
                cause: cause.clone(),
            });
        }
    }

    fn list_open_indexes(&self) -> Vec<usize> {
        (0..self.statuses.len())
            .filter(|index| self.statuses[*index].is_none())
            .collect()
    }
}
