//! Pays orders: consults the record and the log, records each attempt, and then sends it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use morrow_client::{BusyReason, Client, Lookup, Outcome, SubmitterConfig, UnknownCause};
use morrow_crypto::SigningKey;
use morrow_types::{IdAge, LogHeader, Receipt, Transfer, TransferId};
use rayon::prelude::*;
use tokio::sync::mpsc;

use crate::decision::{Decider, Decision};
use crate::headers::find_boundary;
use crate::id::Tag;
use crate::log_reader::LogReader;
use crate::record::{OrderedTransfer, Settlement};
use crate::{Order, Record, Reference, Refusal};

/// The ids that one call gives an order before it reports an unknown result.
const MAX_ATTEMPT_COUNT: usize = 4;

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
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            // A current record needs no lookups, so one pass over the orders is enough.
            let tags = match attempt_index == 0 && self.log.is_current() {
                true => None,
                false => Some(self.decide_orders(&mut run, None).await?),
            };
            if tags.as_ref().is_some_and(Vec::is_empty) {
                break;
            }
            let latest = match self.prepare_slot(tags.as_deref(), run.min_block_ms).await {
                Ok(latest) => latest,
                Err(error) => {
                    self.decide_orders(&mut run, None).await?;
                    return Ok(run.finish(&format!("{error:#}")));
                }
            };
            self.decide_orders(&mut run, Some(latest)).await?;
            self.send_attempts(&mut run, latest).await?;
        }
        Ok(run.finish("each of its ids expired before it was ordered. Run the same command again"))
    }

    /// Returns the receipt of `reference` if the record has it as paid on this network. A receipt
    /// that the record does not store is fetched from the validators.
    pub async fn get_receipt(&self, reference: Reference) -> Result<Option<Receipt>> {
        let stored = self.log.record.execute(move |tables| {
            let entry = tables.find_entry(&reference)?.1;
            let entry = entry.filter(|entry| entry.network_number == tables.network_number);
            let Some(settlement) = entry.and_then(|entry| entry.settlement) else {
                return Ok(None);
            };
            Ok(Some((settlement, tables.get_receipt(settlement.sequence)?)))
        });
        let Settlement { id, height, .. } = match stored.await? {
            Some((settlement, None)) => settlement,
            stored => return Ok(stored.and_then(|(_, receipt)| receipt)),
        };
        match self
            .log
            .client
            .get_receipt(self.log.record.account.sender, id)
            .await?
        {
            Lookup::Found(receipt) => Ok(Some(receipt)),
            _ => bail!(
                "the reference is paid, but no validator provides the receipt of id {id} at height {height}; `morrow archive receipt` builds it from an archive"
            ),
        }
    }

    /// Reads the log up to the latest block, and returns that block's header. A service calls this
    /// every second or so, so that no payment has to wait for it.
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
        let mut checked_slot = None;
        loop {
            let is_usable = |header: &LogHeader| {
                let block_ms = header.timestamp_ms;
                block_ms >= min_block_ms && get_slot(block_ms) == get_slot(block_ms + margin_ms)
            };
            let latest = self.log.wait_for_header(is_usable).await?;
            // The check can take longer than a slot.
            if checked_slot == Some(get_slot(latest.timestamp_ms)) {
                return Ok(latest);
            }
            self.log.find_earlier_payments(tags, latest).await?;
            checked_slot = Some(get_slot(latest.timestamp_ms));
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
            let decisions = indexes
                .into_iter()
                .map(|index| Ok((index, decide(&orders[index])?)));
            decisions.collect::<Result<Vec<_>>>()
        });
        let mut tags = Vec::new();
        for (index, decision) in decisions.await? {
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
                Decision::New { tag, .. } => tags.push(tag),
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
            let stores_receipts = self.stores_receipts;
            let send_outcome = move |mut outcome| {
                // A block's receipts arrive together, and their verified paths are most of their size.
                if let (Outcome::Acknowledged(receipt), false) = (&mut outcome, stores_receipts) {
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
                    receipts.extend(self.stores_receipts.then_some(receipt));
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
        let commit = self.log.record.execute(move |tables| {
            expired_ids
                .iter()
                .try_for_each(|id| tables.mark_expired(id))?;
            receipts
                .iter()
                .try_for_each(|receipt| tables.put_receipt(receipt))?;
            tables.settle_transfers(&transfers)
        });
        commit.await.map(drop)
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
        tokio::task::spawn_blocking(move || attempts.into_par_iter().map(sign).collect()).await?
    }
}

impl Run {
    fn new(orders: Arc<[Order]>) -> Self {
        Self {
            statuses: vec![None; orders.len()],
            orders,
            attempts: HashMap::new(),
            min_block_ms: 0,
        }
    }

    fn list_open_indexes(&self) -> Vec<usize> {
        (0..self.statuses.len())
            .filter(|index| self.statuses[*index].is_none())
            .collect()
    }

    /// Gives each open order an unknown result with `advice`.
    fn finish(self, advice: &str) -> Vec<PaymentStatus> {
        let advice: Arc<str> = advice.into();
        let to_unknown = |index| PaymentStatus::Unknown {
            id: self.attempts.get(&index).map(|(id, _)| *id),
            advice: advice.clone(),
        };
        let statuses = self.statuses.into_iter().enumerate();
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
