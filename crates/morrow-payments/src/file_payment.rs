//! Checks all rows of a file together, and then pays them in chunks.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::Result;
use tokio::time::Instant;

use crate::decision::{Decision, record_attempt};
use crate::engine::{Engine, HistoryMark, HistoryScan};
use crate::file_rule::FileRule;
use crate::payer::LogWait;
use crate::{Order, Payer, PaymentStatus, StateFile, Timestamp, UnknownResult};

/// How many slots one chunk waits for other state files.
const MAX_WAIT_COUNT: usize = 4;

/// Rows that are recorded, signed and sent together.
pub struct Chunk {
    orders: Arc<[Order]>,
    /// By the index of the order. To save memory, it is empty if no order has a status.
    statuses: Vec<Option<PaymentStatus>>,
}

impl Chunk {
    /// Returns the rows.
    pub fn get_orders(&self) -> &[Order] {
        &self.orders
    }

    /// Iterates over the rows, each with the status that the check gave it. One without needs sending.
    pub fn iter_rows(&self) -> impl Iterator<Item = (&Order, Option<&PaymentStatus>)> {
        let get_status = |index| self.statuses.get(index).and_then(Option::as_ref);
        (self.orders.iter().enumerate()).map(move |(index, order)| (order, get_status(index)))
    }

    fn iter_open_orders(&self) -> impl Iterator<Item = &Order> {
        (self.iter_rows()).filter_map(|(order, status)| status.is_none().then_some(order))
    }

    fn decide_open_orders(&mut self, decide: impl Fn(&Order) -> Option<PaymentStatus>) {
        for (index, order) in self.orders.iter().enumerate() {
            if self.statuses.get(index).is_none_or(Option::is_none)
                && let Some(status) = decide(order)
            {
                self.statuses.resize(self.orders.len(), None);
                self.statuses[index] = Some(status);
            }
        }
    }
}

/// A file's rule, which the transactions that record its attempts keep current. Another process can
/// therefore not pay a rewriting of the file between its check and its payment.
pub(crate) struct FileGuard {
    rule: FileRule,
    /// `rule` has seen the earlier entries.
    mark: HistoryMark,
    /// The end of the latest slot in which a chunk has waited for another state file.
    wait_end: Option<Timestamp>,
    /// The end of the slot of the latest check, until a marker has let the file send.
    checked_until: Option<Timestamp>,
}

impl FileGuard {
    /// Brings the rule up to date, and runs `job`, which may add only attempts of this file.
    pub fn run_with_current_rule<T>(
        &mut self,
        engine: &mut Engine,
        job: impl FnOnce(&mut Self, &mut Engine) -> Result<T>,
    ) -> Result<T> {
        engine.visit_new_payments(self.mark, |payment| self.rule.add_payment(payment))?;
        let value = job(self, engine)?;
        self.mark = engine.get_history_mark();
        Ok(value)
    }

    /// Like [`record_attempt`], but refuses a new row that breaks the rule by now.
    pub fn record_attempt(
        &mut self,
        engine: &mut Engine,
        row: &Order,
        decision: Decision,
    ) -> Result<Decision> {
        let Decision::New(tag) = decision else {
            return record_attempt(engine, row, decision);
        };
        self.rule.add_row_tag(tag);
        match self.rule.check_unpaid_row(row) {
            Some(refusal) => Ok(Decision::Refused {
                refusal,
                is_final: false,
            }),
            None => {
                engine.summary.is_backup = false;
                record_attempt(engine, row, decision)
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct SharedFileGuard(Arc<Mutex<FileGuard>>);

impl SharedFileGuard {
    pub fn lock_guard(&self) -> MutexGuard<'_, FileGuard> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the end of the slot of the file's check, if the block time `time` has passed it before the first
    /// row was sent. Another state file may have paid in that slot, so it counts as a wait for one.
    pub fn find_expired_check(&self, time: Timestamp) -> Option<Timestamp> {
        let mut guard = self.lock_guard();
        let end = guard.checked_until.filter(|end| *end <= time)?;
        guard.wait_end = guard.wait_end.max(Some(end));
        Some(end)
    }

    pub fn record_ordered_marker(&self) {
        self.lock_guard().checked_until = None;
    }

    /// Returns whether this is the first chunk that waits until `end`.
    pub fn record_wait(&self, end: Timestamp) -> bool {
        self.lock_guard().wait_end.replace(end) != Some(end)
    }
}

/// A file whose rows are checked.
pub struct FilePayment<'a> {
    payer: &'a Payer,
    chunks: Vec<Chunk>,
    guard: SharedFileGuard,
    created: Timestamp,
    /// The end of the latest wait for another state file after which the file was checked again, with the
    /// chunks of that check if it has failed.
    recheck: tokio::sync::Mutex<Option<(Timestamp, Option<Vec<Chunk>>)>>,
}

impl<'a> FilePayment<'a> {
    /// Checks the rows in `chunks`, and sends nothing. Each row's origin must have `created`.
    pub async fn check_file(
        payer: &'a Payer,
        chunks: impl IntoIterator<Item = Result<Arc<[Order]>>>,
        created: Timestamp,
    ) -> Result<Self> {
        let (state_file, started_at) = (payer.get_state_file(), Instant::now());
        let (mut checked, mut row_tags) = (Vec::new(), Vec::new());
        let barrier = LogWait::new();
        for orders in chunks {
            let orders = orders?;
            let (mut statuses, tags) = payer
                .run_check(orders.clone(), started_at, Some(&barrier))
                .await?
                .into_check_results();
            if statuses.iter().all(Option::is_none) {
                statuses = Vec::new();
            }
            row_tags.extend(tags);
            checked.push(Chunk { orders, statuses });
        }
        let has_open_rows = checked
            .iter()
            .any(|it| it.iter_open_orders().next().is_some());
        // Nothing searches the tags of a finished file, and hashing them would slow its rerun.
        if !has_open_rows && !has_unfinished_files(payer).await? {
            row_tags = Vec::new();
        }
        let guard = FileGuard {
            rule: FileRule::new(
                created,
                HashSet::from_iter(row_tags),
                checked.iter().flat_map(Chunk::iter_open_orders),
            ),
            mark: state_file.query(|it| Ok(it.get_history_mark())).await?,
            wait_end: None,
            checked_until: None,
        };
        let mut file = Self {
            payer,
            chunks: checked,
            guard: SharedFileGuard(Arc::new(guard.into())),
            created,
            recheck: Default::default(),
        };
        if has_open_rows && file.is_payable() {
            file.check_unpaid_rows(created).await?;
            // The first check spares a file that is refused anyway this wait.
            if file.is_payable() && state_file.query(|it| Ok(it.summary.is_backup)).await? {
                match payer.wait_for_other_copies().await {
                    Ok(()) => file.check_unpaid_rows(created).await?,
                    Err(error) => {
                        file.report_unknown(UnknownResult::LogUnavailable(format!("{error:#}")))
                    }
                }
            }
        }
        if has_open_rows && state_file.account.needs_file_markers() {
            let end = state_file.get_slot_end().await?;
            file.guard.lock_guard().checked_until = Some(end);
        }
        Ok(file)
    }

    /// Returns the rows, in the order of the file.
    pub fn get_chunks(&self) -> &[Chunk] {
        &self.chunks
    }

    /// Like [`Chunk::iter_rows`], for the whole file.
    pub fn iter_rows(&self) -> impl Iterator<Item = (&Order, Option<&PaymentStatus>)> {
        self.chunks.iter().flat_map(Chunk::iter_rows)
    }

    /// Returns whether each row is paid or may be sent. A row whose check has no result may be one
    /// that refuses the file.
    pub fn is_payable(&self) -> bool {
        (self.iter_rows())
            .all(|(_, status)| matches!(status, None | Some(PaymentStatus::Paid { .. })))
    }

    /// Like [`Payer::pay_orders`], for a chunk of a file that [`Self::is_payable`].
    pub async fn pay_chunk(&self, chunk: &Chunk) -> Result<Vec<PaymentStatus>> {
        let is_postponed = |status: &PaymentStatus| matches!(status, PaymentStatus::Unknown { cause, .. } if matches!(**cause, UnknownResult::OtherFile(_)));
        let mut wait_count = 0;
        loop {
            // The future is large and rarely needed.
            if let Some(statuses) = Box::pin(self.recheck_file(chunk)).await? {
                return Ok(statuses);
            }
            let guard = Some(self.guard.clone());
            let statuses = self.payer.run_payment(chunk.orders.clone(), guard).await?;
            if wait_count == MAX_WAIT_COUNT || !statuses.iter().any(is_postponed) {
                return Ok(statuses);
            }
            wait_count += 1;
        }
    }

    /// Checks all rows again once a wait for another state file has ended, because that one's payments can
    /// refuse the whole file. Returns the statuses of `chunk` if they do.
    async fn recheck_file(&self, chunk: &Chunk) -> Result<Option<Vec<PaymentStatus>>> {
        let Some(end) = self.guard.lock_guard().wait_end else {
            return Ok(None);
        };
        let mut recheck = self.recheck.lock().await;
        let is_due = recheck
            .as_ref()
            .is_none_or(|(time, failed)| *time < end && failed.is_none());
        if is_due && self.payer.get_block_time() >= end {
            let chunks = Vec::from_iter(self.chunks.iter().map(|it| Ok(it.orders.clone())));
            let file = Self::check_file(self.payer, chunks, self.created).await?;
            let checked_until = file.guard.lock_guard().checked_until;
            self.guard.lock_guard().checked_until = checked_until;
            *recheck = Some((end, (!file.is_payable()).then_some(file.chunks)));
        }
        let mut failed = recheck
            .iter()
            .flat_map(|(_, failed)| failed.iter().flatten());
        let Some(checked) = failed.find(|it| Arc::ptr_eq(&it.orders, &chunk.orders)) else {
            return Ok(None);
        };
        let unsent = PaymentStatus::Unknown {
            id: None,
            cause: UnknownResult::OtherFile(end).into(),
        };
        let statuses = checked
            .iter_rows()
            .map(|(_, status)| status.unwrap_or(&unsent).clone());
        Ok(Some(statuses.collect()))
    }

    /// Records that every row is paid, so that a later file may have equal rows.
    pub async fn finish_file(&self) -> Result<()> {
        for state_file in self.payer.iter_state_files() {
            let guard = self.guard.clone();
            let job = state_file.execute(move |engine| {
                let rule = &guard.lock_guard().rule;
                engine.finish_file_rows(|id| rule.lists_id(id))
            });
            job.await?;
        }
        Ok(())
    }

    /// Gives each open row an unknown result.
    fn report_unknown(&mut self, cause: UnknownResult) {
        let status = Some(PaymentStatus::Unknown {
            id: None,
            cause: cause.into(),
        });
        for chunk in &mut self.chunks {
            chunk.decide_open_orders(|_| status.clone());
        }
    }

    async fn check_unpaid_rows(&mut self, created: Timestamp) -> Result<()> {
        let latest = self.payer.wait_for_block_time(created).await;
        if latest < created {
            self.report_unknown(UnknownResult::FileAfterLatestBlock { created, latest });
            return Ok(());
        }
        for state_file in self.payer.iter_state_files() {
            self.scan_history(state_file, created).await?;
        }
        let rule = &self.guard.lock_guard().rule;
        for chunk in &mut self.chunks {
            chunk.decide_open_orders(|row| rule.check_unpaid_row(row).map(PaymentStatus::Refused));
        }
        Ok(())
    }

    /// Each page has its own transaction, so that a long history keeps no old version of the file.
    async fn scan_history(&self, state_file: &StateFile, created: Timestamp) -> Result<()> {
        let mut next_page = Some(HistoryScan::Since(created));
        while let Some(scan) = next_page {
            let guard = self.guard.clone();
            let job = state_file.query(move |engine| {
                let rule = &mut guard.lock_guard().rule;
                engine.visit_history_page(scan, |payment| rule.add_payment(payment))
            });
            next_page = job.await?;
        }
        Ok(())
    }
}

async fn has_unfinished_files(payer: &Payer) -> Result<bool> {
    for state_file in payer.iter_state_files() {
        if !state_file.list_unfinished_files().await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}
