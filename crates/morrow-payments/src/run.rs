//! One call that pays orders: it consults the record, records each attempt, and then sends it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use morrow_client::{Outcome, UnknownCause};
use morrow_types::{IdAge, Receipt, Transfer, TransferId};
use rayon::prelude::*;
use tokio::sync::{Mutex, mpsc};
use tokio::time::Instant;

use crate::decision::{
    Attempt, Decision, check_order, decide_order, find_rewriting, start_attempt,
};
use crate::log::{LogReader, Progress, UncomparedStateFile};
use crate::originals::UnnamedTags;
use crate::state_file::Tables;
use crate::submissions::Submissions;
use crate::{Order, Origin, PaymentStatus, Refusal};

/// How often one call sends an order before it reports an unknown result.
const MAX_ATTEMPT_COUNT: usize = 4;
/// For fewer, waking a thread costs more processor time than the signatures.
const MIN_SIGNATURES_PER_THREAD: usize = 128;
/// The client's own timeout starts slightly after the call's, and its outcome names the cause.
const OUTCOME_GRACE: Duration = Duration::from_secs(1);
const RETRY_ADVICE: &str = "Run the same command again";

/// What a pass over the open orders may conclude.
#[derive(Clone, Copy, PartialEq)]
pub enum Pass {
    /// The record may be behind the log, so only payments and final refusals count.
    Offline,
    /// The record is current, so every refusal counts.
    Check,
    /// It also records an attempt for each order that stays open.
    Send,
}

pub struct PaymentRun<'a> {
    log: &'a LogReader,
    submissions: &'a Submissions,
    orders: Arc<[Order]>,
    stores_receipts: bool,
    /// By the index of the order. An order without a status is still open.
    pub statuses: Vec<Option<PaymentStatus>>,
    /// By the index of the order. It is empty unless the caller asks for receipts.
    pub receipts: Vec<Option<Receipt>>,
    /// The latest attempt, by the index of the order.
    attempts: HashMap<usize, Attempt>,
    has_sent: bool,
    /// Block time is known to be at least this, because an id has expired.
    min_block_ms: u64,
}

/// The outcomes that the record must learn.
#[derive(Default)]
struct Outcomes {
    receipts: Vec<Receipt>,
    expired_ids: Vec<TransferId>,
}

impl<'a> PaymentRun<'a> {
    pub fn new(
        log: &'a LogReader,
        submissions: &'a Submissions,
        orders: Arc<[Order]>,
        stores_receipts: bool,
    ) -> Self {
        Self {
            log,
            submissions,
            statuses: vec![None; orders.len()],
            orders,
            stores_receipts,
            receipts: Vec::new(),
            attempts: HashMap::new(),
            has_sent: false,
            min_block_ms: 0,
        }
    }

    /// Gives every order a status, at the latest shortly after the timeout, counted from `started_at`.
    pub async fn pay_orders(&mut self, started_at: Instant) -> Result<()> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            if !self.wait_for_slot(started_at).await? {
                return Ok(());
            }
            self.decide_orders(Pass::Send).await?;
            self.send_attempts(started_at + OUTCOME_GRACE).await?;
        }
        self.decide_orders(Pass::Offline).await?;
        self.finish_open_orders(&format!(
            "it was not ordered in {MAX_ATTEMPT_COUNT} attempts. {RETRY_ADVICE}"
        ));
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
            let advice: Arc<str> = format!(
                "an attempt with other contents has no result yet, and {error:#}. {RETRY_ADVICE}"
            )
            .into();
            for index in conflicts {
                self.statuses[index] = Some(match pass {
                    // Only a refusal keeps the other rows of a file from being sent.
                    Pass::Check => PaymentStatus::Refused(Refusal::UnresolvedAttempt),
                    _ => PaymentStatus::Unknown {
                        id: None,
                        advice: advice.clone(),
                    },
                });
            }
            return Ok(());
        }
        self.run_pass(pass, conflicts).await.map(drop)
    }

    /// Decides the orders at `indexes`, and returns those that conflict with an unpaid attempt.
    async fn run_pass(&mut self, pass: Pass, indexes: Vec<usize>) -> Result<Vec<usize>> {
        // The job holds this weakly, so a cancelled call frees its orders and ends the job.
        let input = Arc::new((self.orders.clone(), indexes));
        let (weak_input, mut conflicts) = (Arc::downgrade(&input), Vec::new());
        let returns_receipts = !self.receipts.is_empty();
        let decide_all = move |tables: &mut Tables| {
            let Some(input) = weak_input.upgrade() else {
                return Ok(None);
            };
            let (orders, indexes) = &*input;
            // The follower reports a blocking condition only after the commit that has moved the cursor.
            let blocking_condition = match pass {
                Pass::Send => tables.find_blocking_condition()?,
                Pass::Offline | Pass::Check => None,
            };
            let decide = match (pass, &blocking_condition) {
                (Pass::Send, None) => start_attempt,
                (Pass::Check, _) => check_order,
                _ => decide_order,
            };
            let (mut decisions, mut receipts) = (Vec::with_capacity(indexes.len()), Vec::new());
            for &index in indexes {
                if Arc::strong_count(&input) == 1 {
                    return Ok(None);
                }
                let decision = decide(tables, &orders[index])?;
                if let (Decision::Paid(settlement), true) = (&decision, returns_receipts)
                    && let Some(stored) = tables.get_receipt(*settlement)?
                    && stored.has_valid_checksum
                {
                    receipts.push((index, stored.receipt));
                }
                decisions.push((index, decision));
            }
            Ok(Some((decisions, receipts, blocking_condition)))
        };
        let job = self
            .log
            .state_file
            .execute(|tables| tables.run_cancellable(decide_all));
        let (decisions, receipts, blocking_condition) =
            job.await?.context("the job was cancelled")?;
        if !self.has_sent
            && decisions.iter().any(|it| matches!(it.1, Decision::Paid(_)))
            && let Err(error) = self.log.check_recorded_payments().await
        {
            let error = error.downcast::<UncomparedStateFile>()?;
            self.finish_open_orders(&format!("{error}. {RETRY_ADVICE}"));
            return Ok(conflicts);
        }
        for (index, receipt) in receipts {
            self.receipts[index] = Some(receipt);
        }
        for (index, decision) in decisions {
            self.statuses[index] = match decision {
                Decision::Paid(settlement) => Some(PaymentStatus::Paid {
                    settlement,
                    is_recorded: !self.has_sent,
                }),
                Decision::Refused { refusal, is_final } => {
                    if !is_final && refusal == Refusal::OtherContents {
                        conflicts.push(index);
                    }
                    (is_final || pass != Pass::Offline).then_some(PaymentStatus::Refused(refusal))
                }
                Decision::New(_) => None,
                Decision::Send(attempt) => {
                    self.attempts.insert(index, attempt);
                    None
                }
            };
        }
        if let Some(blocking_condition) = blocking_condition {
            self.finish_open_orders(&blocking_condition.to_string());
        }
        Ok(conflicts)
    }

    /// Refuses each new row whose reference is that of an equal payment from the log, without its
    /// quotes or accents.
    pub async fn check_originals(&mut self, unnamed_tags: &Arc<Mutex<UnnamedTags>>) -> Result<()> {
        let indexes = self.list_open_indexes().into_iter().filter(|index| {
            let order = &self.orders[*index];
            order.origin == Origin::Spreadsheet
                && !order.is_repeat_allowed
                && !self.attempts.contains_key(index)
        });
        let (indexes, state_file) = (Arc::<[usize]>::from_iter(indexes), &self.log.state_file);
        if indexes.is_empty() {
            return Ok(());
        }
        let (mut tags, mut has_next_page) = (unnamed_tags.clone().lock_owned().await, true);
        while has_next_page {
            let (orders, indexes) = (self.orders.clone(), indexes.clone());
            let job = state_file.execute(move |tables| {
                Ok((
                    tags.load_page(tables, indexes.iter().map(|it| &orders[*it]))?,
                    tags,
                ))
            });
            (has_next_page, tags) = job.await?;
        }
        let (orders, account) = (self.orders.clone(), state_file.account.clone());
        let list_matches = move |&index: &usize| {
            let originals = tags.list_matches(&account.tag_key, &orders[index]);
            originals.into_iter().map(move |original| (index, original))
        };
        let search = move || indexes.par_iter().flat_map_iter(list_matches).collect();
        let matches: Vec<_> = tokio::task::spawn_blocking(search).await?;
        // The jobs start together, and so share their commits.
        let jobs = Vec::from_iter(matches.into_iter().map(|(index, original)| {
            let fingerprint = self.orders[index].payment.compute_fingerprint();
            (
                index,
                state_file.execute(move |it| find_rewriting(it, fingerprint, &original)),
            )
        }));
        for (index, job) in jobs {
            if let Some(refusal) = job.await? {
                self.statuses[index] = Some(PaymentStatus::Refused(refusal));
            }
        }
        Ok(())
    }

    pub fn has_open_orders(&self) -> bool {
        self.statuses.iter().any(Option::is_none)
    }

    /// Gives each open order an unknown result, because waiting for the log failed with `message`.
    pub fn report_log_failure(&mut self, message: &str) {
        let needs_user = self.log.watch_progress().borrow().needs_user();
        if needs_user {
            self.finish_open_orders(message)
        } else {
            self.finish_open_orders(&format!("{message}. {RETRY_ADVICE}"))
        }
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
            self.report_log_failure(&format!("{error:#}"));
        }
        Ok(self.has_open_orders())
    }

    /// Sends the attempt of each open order. An order stays open if its id has expired, if another
    /// transfer took the id, or if the submission that it joined has timed out. The record then decides
    /// what follows.
    async fn send_attempts(&mut self, started_at: Instant) -> Result<()> {
        if !self.has_open_orders() {
            return Ok(());
        }
        let (log, transfers) = (self.log, self.sign_attempts().await?);
        let recorded = transfers
            .iter()
            .filter(|(index, _)| self.attempts[index].is_recorded);
        let in_flight =
            (log.state_file.account).mark_in_flight(recorded.map(|(_, it)| it.to_ref()));
        let mut receiver = self.start_submissions(transfers).await;
        // Once the record is past the ids' range, it knows each result without a validator's word.
        let get_end_ms = |index| match self.attempts[&index] {
            Attempt {
                needs_proof: true, ..
            } => u64::MAX,
            Attempt { id, .. } => self.get_expiry_ms(id),
        };
        let end_ms = self.list_open_indexes().into_iter().map(get_end_ms).max();
        let is_past_end = |it: &Progress| it.head.map(|head| head.header.timestamp_ms) >= end_ms;
        let (mut outcomes, mut progress) = (Outcomes::default(), log.watch_progress());
        let receive_all = async {
            while let Some((index, outcome)) = receiver.recv().await {
                self.handle_outcome(index, outcome, &mut outcomes)?;
            }
            anyhow::Ok(())
        };
        let is_late = tokio::select! {
            biased;
            result = receive_all => result.map(|()| false)?,
            is_late = async { log.run_with_timeout(started_at, async { drop(progress.wait_for(is_past_end).await) }).await.is_none() } => is_late,
        };
        for index in self.list_open_indexes().into_iter().filter(|_| is_late) {
            self.report_unknown(index, UnknownCause::NoAnswer);
        }
        let stores_receipts = self.stores_receipts;
        let commit = log.state_file.execute(move |tables: &mut Tables| {
            let _in_flight = in_flight;
            for receipt in &outcomes.receipts {
                tables.settle_transfer(receipt, stores_receipts)?;
            }
            (outcomes.expired_ids.into_iter()).try_for_each(|id| tables.remove_attempt_by_id(id))
        });
        // A caller that gets the receipts needs no commit: after a crash the log supplies them.
        if self.receipts.is_empty() {
            commit.await
        } else {
            Ok(())
        }
    }

    async fn sign_attempts(&self) -> Result<Vec<(usize, Transfer)>> {
        let indexes = self.list_open_indexes().into_iter();
        let attempts: Vec<_> = indexes
            .map(|index| (index, self.attempts[&index]))
            .collect();
        let (orders, account) = (self.orders.clone(), self.log.state_file.account.clone());
        let sign = move |(index, attempt): (usize, _)| {
            Ok((index, account.sign_order(&orders[index], attempt)?))
        };
        let attempts = attempts
            .into_par_iter()
            .with_min_len(MIN_SIGNATURES_PER_THREAD);
        tokio::task::spawn_blocking(move || attempts.map(sign).collect()).await?
    }

    async fn start_submissions(
        &mut self,
        transfers: Vec<(usize, Transfer)>,
    ) -> mpsc::UnboundedReceiver<(usize, Outcome)> {
        self.has_sent = true;
        let (sender, receiver) = mpsc::unbounded_channel();
        let needs_path = self.stores_receipts || !self.receipts.is_empty();
        for (index, transfer) in transfers {
            let (sender, signature) = (sender.clone(), transfer.to_ref().get_signature());
            let send_outcome = move |outcome| {
                let outcome = match outcome {
                    // Another spelling, or an earlier release, may have sent the same contents.
                    Outcome::Acknowledged(it)
                        if it.transfer.to_ref().get_signature() != signature =>
                    {
                        Outcome::Conflict(it)
                    }
                    // A block's receipts arrive together, and their paths are most of their size.
                    Outcome::Acknowledged(it) if !needs_path => Outcome::Acknowledged(Receipt {
                        path: Vec::new(),
                        ..it
                    }),
                    outcome => outcome,
                };
                // The call may have ended.
                drop(sender.send((index, outcome)));
            };
            self.submissions
                .start_or_join(&self.log.client, transfer, send_outcome)
                .await;
        }
        receiver
    }

    fn handle_outcome(
        &mut self,
        index: usize,
        outcome: Outcome,
        outcomes: &mut Outcomes,
    ) -> Result<()> {
        let Attempt {
            id, needs_proof, ..
        } = self.attempts[&index];
        match outcome {
            Outcome::Acknowledged(receipt) => {
                self.statuses[index] = Some(PaymentStatus::Paid {
                    settlement: (&receipt).into(),
                    is_recorded: false,
                });
                if let Some(returned) = self.receipts.get_mut(index) {
                    *returned = Some(receipt.clone());
                }
                outcomes.receipts.push(receipt);
            }
            Outcome::Conflict(receipt) => outcomes.receipts.push(receipt),
            Outcome::Expired => {
                self.min_block_ms = self.min_block_ms.max(self.get_expiry_ms(id));
                outcomes.expired_ids.push(id);
            }
            // Too few validators are listed to prove the expiry, but the log will.
            Outcome::Unknown(UnknownCause::UnconfirmedExpiry) if !needs_proof => {
                self.min_block_ms = self.min_block_ms.max(self.get_expiry_ms(id));
            }
            Outcome::Unknown(cause) => self.report_unknown(index, cause),
            Outcome::Invalid => bail!("the signature of id {id} is invalid"),
        }
        Ok(())
    }

    fn report_unknown(&mut self, index: usize, cause: UnknownCause) {
        let Attempt {
            id, needs_proof, ..
        } = self.attempts[&index];
        let (network, head) = (
            self.log.client.get_network(),
            self.log.watch_progress().borrow().head,
        );
        let age =
            head.map(|head| network.get_id_age(id.get_created_ms(), head.header.timestamp_ms));
        let advice = match age {
            Some(IdAge::Expired) if needs_proof => format!(
                "{cause}. Run `morrow reconcile` with the --archive or the --receipt of id {id}, or with --assume-unpaid if your ledger lacks that id"
            ),
            // Only a migrated id can be early, because others are made from block time.
            Some(IdAge::TooEarly) => format!(
                "id {id} was signed with a clock that was ahead, and can be ordered when its time comes. Run the same command then, or run `morrow reconcile` with --assume-unpaid if you trust every validator to have discarded it"
            ),
            _ => format!("{cause}. {RETRY_ADVICE}"),
        };
        self.statuses[index] = Some(PaymentStatus::Unknown {
            id: Some(id),
            advice: advice.into(),
        });
    }

    fn finish_open_orders(&mut self, advice: &str) {
        let advice: Arc<str> = advice.into();
        for index in self.list_open_indexes() {
            self.statuses[index] = Some(PaymentStatus::Unknown {
                id: self.attempts.get(&index).map(|attempt| attempt.id),
                advice: advice.clone(),
            });
        }
    }

    /// Returns the first block time that cannot order `id`.
    fn get_expiry_ms(&self, id: TransferId) -> u64 {
        self.log
            .client
            .get_network()
            .get_id_range(id.get_created_ms())
            .end()
            + 1
    }

    fn list_open_indexes(&self) -> Vec<usize> {
        (0..self.statuses.len())
            .filter(|index| self.statuses[*index].is_none())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use morrow_client::{Client, ClientConfig};
    use morrow_crypto::SigningKey;
    use morrow_types::Genesis;
    use serde_json::json;

    use super::*;
    use crate::{Payment, StateFile};

    #[tokio::test]
    async fn unconfirmed_expiry_leaves_the_order_open_until_the_log_has_passed_its_id() {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/fixtures/version-4/genesis.json"
        );
        let (genesis, verifier) = Genesis::load(path.as_ref()).unwrap();
        let (network, key) = (genesis.to_network(), SigningKey::from_seed([7; 32]));
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let nodes = json!({ "format_version": 1, "nodes": [{ "index": 0, "url": url }] });
        let nodes = serde_json::from_value(nodes).unwrap();
        let client = Client::new(network, Arc::new(verifier), &nodes, ClientConfig::default());
        let directory = tempfile::tempdir().unwrap();
        let state_file = StateFile::open(&directory.path().join("state"), &key, &network, true);
        let log = LogReader::new(
            client.unwrap(),
            state_file.unwrap(),
            Some(Duration::ZERO),
            false,
        );
        let order = Order {
            reference: "a".parse().unwrap(),
            payment: Payment {
                receiver: key.public_key(),
                amount: 1,
                currency: "EUR".parse().unwrap(),
                memo: Vec::new(),
            },
            origin: Origin::Program,
            is_repeat_allowed: false,
        };
        let submissions = Submissions::default();
        let mut run = PaymentRun::new(&log, &submissions, [order].into(), false);
        run.decide_orders(Pass::Send).await.unwrap();
        let outcome = Outcome::Unknown(UnknownCause::UnconfirmedExpiry);
        run.handle_outcome(0, outcome, &mut Outcomes::default())
            .unwrap();
        assert_eq!(run.statuses, [None]);
        assert_eq!(run.min_block_ms, run.get_expiry_ms(run.attempts[&0].id));
    }
}
