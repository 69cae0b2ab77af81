//! Pays orders: consults the record and the log, records each attempt, and then sends it.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use morrow_client::{BusyReason, Client, Lookup, Outcome, SubmitterConfig, UnknownCause};
use morrow_crypto::SigningKey;
use morrow_types::{IdAge, LogHeader, Receipt, Transfer, TransferId};
use rayon::prelude::*;
use tokio::sync::mpsc;

use crate::boundary::find_boundary;
use crate::decision::{Decider, Decision};
use crate::id::Tag;
use crate::log_reader::LogReader;
use crate::record::{OrderedTransfer, Settlement, Tables};
use crate::{Order, Record, Reference, ReferenceState, Refusal};

/// The ids that one call gives an order before it reports an unknown result.
const MAX_ATTEMPT_COUNT: usize = 4;
/// For fewer, waking a thread costs more processor time than the signatures.
const MIN_SIGNATURES_PER_THREAD: usize = 128;

/// The settings of a [`Payer`].
#[derive(Clone, Copy, Debug, Default)]
pub struct PayerConfig {
    /// The limit on each wait for the log. The default is the client's default timeout.
    pub timeout: Option<Duration>,
    /// Whether the record keeps each receipt, at about 1 KB, so that it outlasts pruning.
    pub stores_receipts: bool,
}

/// What is known about an order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
    /// The reference is paid, with the order's contents.
    Paid {
        /// The one transfer that paid it.
        settlement: Settlement,
        /// Whether that was known without sending anything.
        is_recorded: bool,
    },
    /// This order was not paid.
    Refused(Refusal),
    /// The order may or may not be paid. Repeating it is safe.
    Unknown {
        /// The latest id that the record has for it.
        id: Option<TransferId>,
        /// The cause, and how to go on.
        advice: Arc<str>,
    },
}

/// Pays for one key. Any number of tasks can share it, also for the same reference.
pub struct Payer {
    log: LogReader,
    key: Arc<SigningKey>,
    stores_receipts: bool,
}

/// The state of one call of [`Payer::pay_orders`].
struct Run {
    orders: Arc<[Order]>,
    /// By the index of the order. An order without a status is still open.
    statuses: Vec<Option<PaymentStatus>>,
    /// By the index of the order: the id and the row id of its latest attempt.
    attempts: HashMap<usize, (TransferId, Option<i64>)>,
    /// Block time is known to be at least this, because an id has expired.
    min_block_ms: u64,
    /// The unchecked tags of the references that new orders may be rewritings of.
    similar_tags: Vec<Tag>,
    /// By the index of the order. It is empty unless the caller asks for receipts.
    receipts: Vec<Option<Receipt>>,
}

impl Payer {
    /// `record` must have been opened for `key` and the network of `client`.
    pub fn new(client: Client, key: SigningKey, record: Record, config: PayerConfig) -> Self {
        let network = client.get_network();
        assert_eq!(
            (record.account.sender, record.account.network.id),
            (key.public_key(), network.id)
        );
        let timeout = config
            .timeout
            .unwrap_or(SubmitterConfig::new(network).timeout);
        Self {
            log: LogReader::new(client, record, timeout),
            key: Arc::new(key),
            stores_receipts: config.stores_receipts,
        }
    }

    /// Returns the record.
    pub fn get_record(&self) -> &Record {
        &self.log.record
    }

    /// Returns, without contacting a validator, the status of each order that the record shows to
    /// be paid or refused.
    pub async fn check_orders(&self, orders: Arc<[Order]>) -> Result<Vec<Option<PaymentStatus>>> {
        let mut run = Run::new(orders);
        self.decide_orders(&mut run, None).await?;
        Ok(run.statuses)
    }

    /// Pays each order whose reference is not paid yet, and returns each order's status. An error
    /// is one of the record's file. The call can be cancelled or repeated at any time.
    pub async fn pay_orders(&self, orders: Arc<[Order]>) -> Result<Vec<PaymentStatus>> {
        let mut run = Run::new(orders);
        self.complete_run(&mut run).await
    }

    /// Like [`Self::pay_orders`], and adds each receipt that has just arrived or is stored.
    /// [`Self::fetch_receipt`] gets the others.
    ///
    /// It does not wait for the commit of the receipts. Each attempt is durable before it is sent,
    /// so after a crash the log supplies its result.
    pub async fn pay_with_receipts(
        &self,
        orders: Arc<[Order]>,
    ) -> Result<Vec<(PaymentStatus, Option<Receipt>)>> {
        let mut run = Run::new(orders);
        run.receipts.resize(run.orders.len(), None);
        let statuses = self.complete_run(&mut run).await?;
        Ok(statuses.into_iter().zip(run.receipts).collect())
    }

    async fn complete_run(&self, run: &mut Run) -> Result<Vec<PaymentStatus>> {
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            // A current record needs no lookups, so one pass over the orders is enough.
            let tags = match attempt_index == 0 && self.log.is_current() {
                true => None,
                false => Some(self.decide_orders(run, None).await?),
            };
            if tags.as_ref().is_some_and(Vec::is_empty) {
                break;
            }
            let (similar_tags, min_block_ms) =
                (std::mem::take(&mut run.similar_tags), run.min_block_ms);
            let check_log = async {
                let latest = self.prepare_slot(tags.as_deref(), min_block_ms).await?;
                self.log.find_recent_payments(&similar_tags, latest).await?;
                anyhow::Ok(latest)
            };
            let latest = match check_log.await {
                Ok(latest) => latest,
                Err(error) => {
                    self.decide_orders(run, None).await?;
                    return Ok(run.finish(&format!("{error:#}")));
                }
            };
            self.decide_orders(run, Some(latest)).await?;
            self.send_attempts(run, latest).await?;
        }
        Ok(run.finish("each of its ids expired before it was ordered. Run the same command again"))
    }

    /// Returns the receipt of `reference` if the record has it as paid on this network. A receipt
    /// that the record does not store is fetched from the validators.
    pub async fn get_receipt(&self, reference: Reference) -> Result<Option<Receipt>> {
        match self.log.record.find_reference(reference).await? {
            ReferenceState::Paid(settlement) => self.fetch_receipt(settlement).await.map(Some),
            _ => Ok(None),
        }
    }

    /// Returns the receipt of `settlement`, from the record or else from the validators.
    pub async fn fetch_receipt(&self, settlement: Settlement) -> Result<Receipt> {
        let (
            record,
            Settlement {
                id,
                height,
                sequence,
            },
        ) = (&self.log.record, settlement);
        if let Some(receipt) = record
            .execute(move |tables| tables.get_receipt(sequence))
            .await?
        {
            return Ok(receipt);
        }
        let _permit = self.log.lookup_permits.acquire().await?;
        let lookup = self.log.client.get_receipt(record.account.sender, id);
        let Lookup::Found(receipt) = lookup.await? else {
            bail!(
                "the reference is paid, but no validator provides the receipt of id {id} at height {height}; `morrow archive receipt` builds it from an archive"
            );
        };
        if self.stores_receipts {
            let receipt = receipt.clone();
            drop(record.enqueue_job(move |tables| tables.put_receipt(&receipt)));
        }
        Ok(receipt)
    }

    /// Reads the log and then each new block, until that fails. A service runs this in a task, so
    /// that no payment has to wait for the log or for a header.
    pub async fn follow_log(&self) -> Result<Infallible> {
        self.log.follow_blocks(self.read_log().await?).await
    }

    /// Returns the latest header that [`Self::follow_log`] has recorded, if it arrived recently.
    pub fn get_followed_header(&self) -> Option<LogHeader> {
        Some(self.log.get_followed_header()?.0)
    }

    /// Waits until [`Self::follow_log`] has recorded another block. Fails once that is overdue.
    pub async fn wait_for_followed_block(&self) -> Result<()> {
        self.log.wait_for_followed_block().await
    }

    /// Reads the log up to the latest block, and returns that block's header.
    pub async fn read_log(&self) -> Result<LogHeader> {
        let latest = self.log.wait_for_header(|_| true).await?;
        self.log
            .read_blocks(latest.timestamp_ms + 1, latest)
            .await?;
        Ok(latest)
    }

    /// Skips the unread blocks that no validator provides, on the user's word that no other copy of
    /// the record paid in them.
    pub async fn skip_pruned_blocks(&self) -> Result<()> {
        let latest = self.log.wait_for_header(|_| true).await?;
        self.log
            .skip_to_block(find_boundary(&self.log.client, 0, latest).await.first)
            .await
    }

    /// Skips all unread blocks, on the user's word that no other copy of the record paid in them.
    pub async fn skip_unread_blocks(&self) -> Result<()> {
        self.log
            .skip_to_block(self.log.wait_for_header(|_| true).await?)
            .await
    }

    /// Returns a header in whose slot the ids of `tags` may be signed.
    async fn prepare_slot(&self, tags: Option<&[Tag]>, min_block_ms: u64) -> Result<LogHeader> {
        let account = &self.log.record.account;
        let get_slot = |timestamp_ms| account.schedule.get_slot(timestamp_ms);
        // A transfer that is sent later than this before its slot ends would probably expire.
        let parameters = account.network.parameters;
        let margin_ms = (2 * (parameters.block_interval_ms + parameters.delay_bound_ms))
            .min(parameters.transfer_lifetime_ms);
        let is_usable = |header: &LogHeader, age_ms: u64| {
            // The margin already allows for an age of one block interval.
            let overdue_ms = age_ms.saturating_sub(parameters.block_interval_ms);
            let block_ms = header.timestamp_ms;
            block_ms >= min_block_ms
                && get_slot(block_ms) == get_slot(block_ms + overdue_ms + margin_ms)
        };
        let poll_validators = async {
            // Thousands of waiting payments would queue for one lock, long after a block is usable.
            self.log.wait_until_not_following().await;
            let mut checked_slot = None;
            loop {
                let latest = self
                    .log
                    .wait_for_header(|header| is_usable(header, 0))
                    .await?;
                // The check can take longer than a slot.
                if checked_slot == Some(get_slot(latest.timestamp_ms)) {
                    return Ok(latest);
                }
                self.log.find_earlier_payments(tags, latest).await?;
                checked_slot = Some(get_slot(latest.timestamp_ms));
            }
        };
        tokio::select! {
            biased;
            // The record holds every block up to a followed one, so no earlier slot is unread.
            header = self.log.wait_for_followed_header(is_usable) => Ok(header),
            result = poll_validators => result,
        }
    }

    /// Gives a status to each open order that is paid or refused, and returns the tags of the
    /// others. With `latest`, a header from [`Self::prepare_slot`], it also records their attempts.
    async fn decide_orders(&self, run: &mut Run, latest: Option<LogHeader>) -> Result<Vec<Tag>> {
        let (orders, indexes) = (run.orders.clone(), run.list_open_indexes());
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let checked_read_ms = match latest {
            Some(latest) => Some(self.log.get_read_ms(latest).await?),
            None => None,
        };
        let returns_receipts = !run.receipts.is_empty();
        let decisions = self.log.record.execute(move |tables| {
            ensure!(
                tables.get_cursor()?.map(|cursor| cursor.read_ms) >= checked_read_ms,
                "it was replaced while it was in use"
            );
            let slot = latest.map(|latest| tables.account.schedule.get_slot(latest.timestamp_ms));
            let decider = Decider::new(tables)?;
            let decide = |order| match slot {
                Some(slot) => decider.start_attempt(order, slot),
                None => decider.decide_order(order),
            };
            let (mut decisions, mut receipts) = (Vec::with_capacity(indexes.len()), Vec::new());
            for index in indexes {
                let decision = decide(&orders[index])?;
                if let (Decision::Paid(settlement), true) = (&decision, returns_receipts) {
                    receipts.push((index, tables.get_receipt(settlement.sequence)?));
                }
                decisions.push((index, decision));
            }
            Ok((decisions, receipts))
        });
        let (decisions, receipts) = decisions.await?;
        for (index, receipt) in receipts {
            run.receipts[index] = receipt;
        }
        let mut tags = Vec::new();
        for (index, decision) in decisions {
            match decision {
                Decision::Paid(settlement) => {
                    run.statuses[index] = Some(PaymentStatus::Paid {
                        settlement,
                        is_recorded: true,
                    });
                }
                Decision::Refused(refusal) => {
                    run.statuses[index] = Some(PaymentStatus::Refused(refusal))
                }
                Decision::New {
                    tag, similar_tags, ..
                } => {
                    tags.push(tag);
                    tags.extend(&similar_tags);
                    run.similar_tags.extend(similar_tags);
                }
                Decision::Attempted { tag, entry } => {
                    tags.push(tag);
                    run.attempts.insert(index, (entry.id, entry.row_id));
                }
            }
        }
        Ok(tags)
    }

    /// Sends the recorded attempt of each open order. An order stays open if its id has expired, or
    /// was ordered with other contents, which the record then refuses.
    async fn send_attempts(&self, run: &mut Run, latest: LogHeader) -> Result<()> {
        let network = self.log.client.get_network();
        let (sender, mut outcomes) = mpsc::unbounded_channel();
        for (index, transfer) in self.sign_attempts(run).await? {
            let sender = sender.clone();
            let needs_path = self.stores_receipts || !run.receipts.is_empty();
            let send_outcome = move |mut outcome| {
                // A block's receipts arrive together, and their verified paths are most of their size.
                if let (Outcome::Acknowledged(receipt), false) = (&mut outcome, needs_path) {
                    receipt.path = Vec::new();
                }
                drop(sender.send((index, outcome)));
            };
            self.log
                .client
                .start_submission(transfer, None, send_outcome)
                .await;
        }
        drop(sender);
        let (mut transfers, mut receipts, mut expired_ids) = (Vec::new(), Vec::new(), Vec::new());
        while let Some((index, outcome)) = outcomes.recv().await {
            let ((id, row_id), is_paid) = (
                run.attempts[&index],
                matches!(outcome, Outcome::Acknowledged(_)),
            );
            match outcome {
                Outcome::Acknowledged(receipt) | Outcome::Conflict(receipt) => {
                    let mut transfer = OrderedTransfer::from(&receipt);
                    transfer.row_id = row_id;
                    let settlement = transfer.settlement;
                    run.statuses[index] = is_paid.then_some(PaymentStatus::Paid {
                        settlement,
                        is_recorded: false,
                    });
                    transfers.push(transfer);
                    receipts.extend(self.stores_receipts.then(|| receipt.clone()));
                    if let Some(returned) = run.receipts.get_mut(index) {
                        *returned = is_paid.then_some(receipt);
                    }
                }
                Outcome::Expired => {
                    let end_ms = *network.get_id_range(id.get_created_ms()).end();
                    run.min_block_ms = run.min_block_ms.max(end_ms + 1);
                    expired_ids.push(id);
                }
                Outcome::Unknown(cause) => {
                    let is_early = network.get_id_age(id.get_created_ms(), latest.timestamp_ms)
                        == IdAge::TooEarly;
                    let advice = format_advice(id, cause, is_early).into();
                    run.statuses[index] = Some(PaymentStatus::Unknown {
                        id: Some(id),
                        advice,
                    });
                }
                Outcome::Invalid => bail!("the signature of id {id} is invalid"),
            }
        }
        let record_outcomes = move |tables: &Tables| {
            expired_ids
                .iter()
                .try_for_each(|id| tables.mark_expired(id))?;
            receipts
                .iter()
                .try_for_each(|receipt| tables.put_receipt(receipt))?;
            tables.settle_transfers(&transfers)
        };
        if run.receipts.is_empty() {
            return self.log.record.execute(record_outcomes).await.map(drop);
        }
        drop(self.log.record.enqueue_job(record_outcomes));
        Ok(())
    }

    /// Signing is deterministic, so an attempt that is sent again has the same bytes.
    async fn sign_attempts(&self, run: &Run) -> Result<Vec<(usize, Transfer)>> {
        let attempts: Vec<_> = (run.list_open_indexes().into_iter())
            .map(|index| (index, run.attempts[&index].0))
            .collect();
        let (orders, key, account) = (
            run.orders.clone(),
            self.key.clone(),
            self.log.record.account.clone(),
        );
        let sign = move |(index, id): (usize, TransferId)| {
            let fields = orders[index].payment.to_fields(account.sender, id);
            Ok((index, fields.sign(&account.network, &key)?))
        };
        let attempts = attempts
            .into_par_iter()
            .with_min_len(MIN_SIGNATURES_PER_THREAD);
        tokio::task::spawn_blocking(move || attempts.map(sign).collect()).await?
    }
}

impl Run {
    fn new(orders: Arc<[Order]>) -> Self {
        Self {
            statuses: vec![None; orders.len()],
            orders,
            attempts: HashMap::new(),
            min_block_ms: 0,
            similar_tags: Vec::new(),
            receipts: Vec::new(),
        }
    }

    fn list_open_indexes(&self) -> Vec<usize> {
        (0..self.statuses.len())
            .filter(|index| self.statuses[*index].is_none())
            .collect()
    }

    /// Gives each open order an unknown result with `advice`.
    fn finish(&mut self, advice: &str) -> Vec<PaymentStatus> {
        let advice: Arc<str> = advice.into();
        let to_unknown = |index| PaymentStatus::Unknown {
            id: self.attempts.get(&index).map(|(id, _)| *id),
            advice: advice.clone(),
        };
        let statuses = std::mem::take(&mut self.statuses).into_iter().enumerate();
        statuses
            .map(|(index, status)| status.unwrap_or_else(|| to_unknown(index)))
            .collect()
    }
}

/// Only a migrated id can be early, because others are made from block time.
fn format_advice(id: TransferId, cause: UnknownCause, is_early: bool) -> String {
    if cause == UnknownCause::Pruned {
        format!(
            "{cause}. Run `morrow reconcile` with the --archive or the --receipt of id {id}, or with --assume-unpaid if your ledger lacks that id"
        )
    } else if is_early && cause == UnknownCause::Busy(BusyReason::TooEarly) {
        format!(
            "id {id} was signed with a clock that was ahead, and can be ordered when its time comes. Run the same command then, or run `morrow reconcile` with --assume-unpaid if you trust every validator to have discarded it"
        )
    } else {
        format!("{cause}. Run the same command again")
    }
}
