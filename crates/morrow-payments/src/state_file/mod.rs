//! An account's durable record of references, in one SQLite file.

mod activity;
mod blocking_condition;
mod checkpointer;
mod claim;
mod damage;
mod entry;
mod file;
mod history;
mod index;
mod lock_file;
mod log_updates;
mod migration;
mod overrides;
mod read_ahead;
mod receipts;
mod retirement;
mod summary;
mod suspension;
mod tables;
#[cfg(test)]
mod tests;
mod trust;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use activity::Activity;
use anyhow::{Context, Result, anyhow};
pub(crate) use damage::{TransactionError, UnconfirmedCursor};
pub use entry::Settlement;
pub(crate) use entry::{Entry, KeyPrefix};
use file::Database;
pub(crate) use history::HistoryScan;
use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::{Height, LogHeader, Network, Receipt};
pub use suspension::yield_to_services;

pub(crate) use summary::CompetingAttempt;
use summary::{NetworkState, Summary};
pub(crate) use tables::Tables;
use tokio::sync::{oneshot, watch};
pub use trust::LostPayment;

use crate::account::Account;
use crate::{LogSpan, Reference, Timestamp, UnreadyCause};

/// The most jobs that share one commit.
const MAX_JOBS_PER_COMMIT: usize = 4096;

/// Reports a job's result, once that of the commit is known.
type Reply = Box<dyn FnOnce(&Result<()>)>;
/// Runs in the transaction, or gets `None` if that has failed. Its own error fails the transaction.
type Job = Box<dyn FnOnce(Option<&mut Tables>) -> (Reply, Result<()>) + Send>;

/// An open record. Clones and tasks share it, and other processes can open the same file.
#[derive(Clone)]
pub struct StateFile {
    pub(crate) account: Arc<Account>,
    activity: watch::Receiver<Activity>,
    jobs: mpsc::Sender<Job>,
    /// Dropped after `jobs`, whose closing ends the thread.
    _thread: Arc<JoinOnDrop>,
}

struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

impl StateFile {
    /// Creates the state file of a key that was generated just now. Fails if `path` exists.
    pub fn create(path: &Path, sender: &PublicKey) -> Result<()> {
        file::create_database(path, &Summary::new(*sender))
            .with_context(|| format!("cannot create state file {}", path.display()))
    }

    /// Opens the record of `key` for payments on `network`, and migrates an older format.
    ///
    /// With `is_adopted`, the user accepts a missing file, a copy of an unused one, or a copy in an
    /// older format. Each may lack payments that the log cannot supply.
    pub fn open(
        path: &Path,
        key: &SigningKey,
        network: &Network,
        is_adopted: bool,
    ) -> Result<Self> {
        let account = Arc::new(Account::new(key, network));
        let description = format!("cannot use state file {}", path.display());
        let file = Database::open(path, &account, is_adopted).map_err(damage::classify_error);
        let file = file.context(description.clone())?;
        let (jobs, queue) = mpsc::channel();
        let (activity_sender, activity) = watch::channel(Activity::default());
        let thread = std::thread::Builder::new()
            .name("record".to_owned())
            .spawn({
                let account = account.clone();
                move || run_jobs(file, &account, &queue, &description, &activity_sender)
            })?;
        Ok(Self {
            account,
            activity,
            jobs,
            _thread: Arc::new(JoinOnDrop(Some(thread))),
        })
    }

    /// Returns the account's public key.
    pub fn get_sender(&self) -> PublicKey {
        self.account.sender
    }

    /// Returns the network for which the record was opened.
    pub fn get_network(&self) -> &Network {
        &self.account.network
    }

    /// Returns the number of references that are paid on this network.
    pub async fn count_paid_references(&self) -> Result<u64> {
        self.execute(|tables| tables.get_paid_count()).await
    }

    /// Returns the height of the first block that the file has not read.
    pub async fn get_next_height(&self) -> Result<Height> {
        self.execute(|tables| Ok(tables.get_cursor().next_height))
            .await
    }

    /// Returns whether the file itself names the network on which it pays.
    pub async fn has_network(&self) -> Result<bool> {
        self.execute(|tables| Ok(tables.summary.current_network.is_some()))
            .await
    }

    /// Returns whether the cursor had reached the key's cutover in the latest transaction.
    pub(crate) fn is_retired(&self) -> bool {
        self.activity.borrow().is_retired
    }

    /// Returns a cause if transactions fail or hang.
    pub(crate) fn find_unready_cause(&self) -> Option<UnreadyCause> {
        self.activity.borrow().find_unready_cause()
    }

    /// Returns the creation times of the files that have sent a row, and that no run has finished.
    pub async fn list_unfinished_files(&self) -> Result<BTreeSet<Timestamp>> {
        self.execute(|tables| Ok(tables.list_unfinished_files()))
            .await
    }

    /// Sets whether every process that reads this network's log into the file stores the receipts.
    pub async fn set_receipt_storage(&self, stores_receipts: bool) -> Result<()> {
        self.execute(move |tables| {
            tables
                .get_cursor()
                .set_flag(summary::STORES_RECEIPTS, stores_receipts);
            tables
                .get_cursor()
                .set_flag(summary::OMITS_RECEIPTS, !stores_receipts);
            Ok(())
        })
        .await
    }

    /// Removes the attempts that only blocks of `span` could order. The caller has imported it.
    pub async fn expire_covered_attempts(&self, span: LogSpan) -> Result<()> {
        self.execute(move |tables| {
            for entry in tables.list_attempts()? {
                if span.covers_id(&tables.account.network, &entry.id) {
                    tables.remove_entry(&entry)?;
                }
            }
            Ok(())
        })
        .await
    }

    /// Records a receipt that the caller has verified. Returns whether it settled a reference.
    pub async fn add_receipt(&self, receipt: Receipt) -> Result<bool> {
        file::check_sender(
            &receipt.transfer.to_ref().get_sender(),
            &self.account.sender,
        )?;
        self.execute(move |tables| {
            let header = &receipt.certified.header;
            tables.get_cursor().anchors.retain_last_transfer();
            tables.put_receipt(&receipt)?;
            let is_new = tables.settle_transfer(&receipt, false)?;
            if is_new {
                let anchors = &mut tables.get_cursor().anchors;
                anchors
                    .imported_blocks
                    .insert((header.height, header.timestamp_ms));
            }
            Ok(is_new)
        })
        .await
    }

    /// Removes the attempts that are proven to have expired, and returns the references whose
    /// result on this network is still unknown.
    pub async fn remove_expired_attempts(&self) -> Result<Vec<Reference>> {
        self.execute(|tables| {
            let mut references = Vec::new();
            for entry in tables.remove_expired_attempts()? {
                let attempts = tables.summary.competing_attempts.get(entry.id.as_bytes());
                references.extend(entry.reference);
                references.extend(
                    attempts
                        .into_iter()
                        .flatten()
                        .map(|it| Reference(it.0.clone())),
                );
            }
            Ok(references)
        })
        .await
    }

    /// Fails if one of the certified `headers` contradicts the blocks that the file has read. Unless
    /// the error is [`UnconfirmedCursor`], every later transaction on this network then fails too.
    pub(crate) async fn check_headers(&self, headers: Vec<LogHeader>) -> Result<()> {
        self.check_cursor(move |cursor| headers.iter().try_for_each(|it| cursor.compare_header(it)))
            .await
    }

    /// Fails, as does every later transaction on this network.
    pub(crate) async fn report_lost_blocks(&self) -> Result<()> {
        self.check_cursor(|cursor| {
            cursor.set_flag(summary::HAS_LOST_BLOCKS, true);
            Ok(())
        })
        .await
    }

    async fn check_cursor(
        &self,
        check: impl FnOnce(&mut NetworkState) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        // An error of the job would roll the flag back.
        let job =
            self.execute(|tables| Ok((check(tables.get_cursor()), tables.check_lost_blocks())));
        let (result, lost_blocks_result) = job.await?;
        lost_blocks_result.map_err(|error| TransactionError::from(&error))?;
        result
    }

    /// Runs `job` atomically, before all later jobs, even if nobody awaits it. The result comes once
    /// its changes are durable. Concurrent jobs share a commit.
    pub(crate) fn execute<
        T: Send + 'static,
        F: FnOnce(&mut Tables) -> Result<T> + Send + 'static,
    >(
        &self,
        job: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        // If the thread has ended, the job is dropped, which `receiver` reports.
        let _ = self.jobs.send(Box::new(move |tables| {
            let mut value = None;
            let result = tables.map(job).transpose().map(|it| value = it);
            let reply = move |commit: &Result<()>| {
                let commit = commit
                    .as_ref()
                    .map_err(|error| anyhow!(TransactionError::from(error)));
                drop(sender.send(commit.and_then(|()| value.context("the job did not run"))));
            };
            (Box::new(reply), result)
        }));
        async { receiver.await.context("the record's thread has stopped")? }
    }
}

fn run_jobs(
    mut file: Database,
    account: &Account,
    queue: &mpsc::Receiver<Job>,
    description: &str,
    activity: &watch::Sender<Activity>,
) {
    while let Ok(first) = queue.recv() {
        let jobs = std::iter::once(first).chain(queue.try_iter());
        let mut jobs = Vec::from_iter(jobs.take(MAX_JOBS_PER_COMMIT)).into_iter();
        let mut replies = Vec::new();
        activity.send_modify(Activity::record_start);
        let result = file.run_transaction(account, |tables| {
            activity.send_modify(Activity::record_lock);
            jobs.try_for_each(|job| {
                let (reply, result) = job(Some(tables));
                replies.push(reply);
                result
            })?;
            let is_retired = tables.find_passed_cutover(Timestamp(0)).is_some();
            activity.send_modify(|activity| activity.is_retired = is_retired);
            Ok(())
        });
        activity.send_modify(|activity| activity.record_end(result.as_ref().err()));
        replies.extend(jobs.map(|job| job(None).0));
        let result = result.with_context(|| description.to_owned());
        replies.into_iter().for_each(|reply| reply(&result));
    }
}
