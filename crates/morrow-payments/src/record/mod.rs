//! An account's durable record of references, in one SQLite file.

mod file;
mod migration;
mod tables;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use anyhow::{Context, Result, anyhow};
use file::RecordFile;
use morrow_client::get_unix_ms;
use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::{Network, Receipt};
use rusqlite::TransactionBehavior;
pub use tables::Settlement;
pub(crate) use tables::{Cursor, Entry, OrderedTransfer, Tables};
use tokio::sync::oneshot;

use crate::decision::Decider;
use crate::id::{SlotSchedule, TagKey};
use crate::{LogSpan, Reference, ReferenceState};

/// The most jobs that share one commit.
const MAX_JOBS_PER_COMMIT: usize = 4096;

/// The constants of one account on one network.
pub(crate) struct Account {
    pub sender: PublicKey,
    pub network: Network,
    pub schedule: SlotSchedule,
    pub tag_key: TagKey,
}

/// Reports a job's result, once that of the commit is known.
type Reply = Box<dyn FnOnce(&Result<()>)>;
/// Runs in the transaction unless that has failed, and fails the transaction on an error.
type Job = Box<dyn FnOnce(&mut Result<Tables>) -> Reply + Send>;

/// An open record. Tasks can share it, and other processes can open the same file.
#[derive(Clone)]
pub struct Record {
    pub(crate) account: Arc<Account>,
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

impl Record {
    /// Creates the record of a key that was generated just now. Fails if `path` exists.
    pub fn create(path: &Path, sender: &PublicKey) -> Result<()> {
        file::create_database(path, sender, get_unix_ms())
            .with_context(|| format!("cannot create state file {}", path.display()))
    }

    /// Opens the record of `key` for payments on `network`, and migrates an older format.
    ///
    /// With `is_adopted`, the user accepts a missing file, or a copy in an older format. Both may
    /// lack payments that the log cannot supply.
    pub fn open(
        path: &Path,
        key: &SigningKey,
        network: &Network,
        is_adopted: bool,
    ) -> Result<Self> {
        let sender = key.public_key();
        let account = Arc::new(Account {
            sender,
            network: *network,
            schedule: SlotSchedule::new(network, &sender),
            tag_key: TagKey::new(key),
        });
        let description = format!("cannot use state file {}", path.display());
        let file = RecordFile::open(path, &account, is_adopted).context(description.clone())?;
        let (jobs, queue) = mpsc::channel();
        let thread = std::thread::Builder::new()
            .name("record".to_owned())
            .spawn({
                let account = account.clone();
                move || run_jobs(file, &account, &queue, &description)
            })?;
        Ok(Self {
            account,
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

    /// Returns what the record holds for `reference`. The log may be ahead of it.
    pub async fn find_reference(&self, reference: Reference) -> Result<ReferenceState> {
        self.execute(move |tables| Decider::new(tables)?.find_state(&reference))
            .await
    }

    /// Removes the attempts that only blocks of `span` could order. The caller has imported it.
    pub async fn expire_covered_attempts(&self, span: LogSpan) -> Result<()> {
        self.execute(move |tables| {
            for (tag, entry) in tables.list_attempts()? {
                if span.covers_id(&tables.account.network, &entry.id) {
                    tables.remove_attempt(&tag)?;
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
            tables.put_receipt(&receipt)?;
            Ok(tables.settle_transfers(&[OrderedTransfer::from(&receipt)])? > 0)
        })
        .await
    }

    /// Forgets the attempt at `reference`, on the user's word that it was not and will not be
    /// ordered. Fails if the reference is paid or has no attempt.
    pub async fn forget_attempt(&self, reference: Reference) -> Result<()> {
        let message = format!("reference {reference} has no attempt with an unknown result");
        let is_removed = self.execute(move |tables| {
            let (tag, _) = tables.find_entry(&reference)?;
            tables.remove_attempt(&tag)
        });
        is_removed.await?.then_some(()).context(message)
    }

    /// Removes the attempts that are proven to have expired, and returns the references whose
    /// result on this network is still unknown.
    pub async fn remove_expired_attempts(&self) -> Result<Vec<Reference>> {
        self.execute(|tables| {
            let read_ms = tables.get_read_ms()?;
            let mut references = Vec::new();
            for (tag, entry) in tables.list_attempts()? {
                if tables.is_expired(&entry, read_ms) {
                    tables.remove_attempt(&tag)?;
                } else {
                    references.extend(entry.reference);
                }
            }
            Ok(references)
        })
        .await
    }

    /// Runs `job` atomically, and returns once its changes are durable. Concurrent jobs share a
    /// commit.
    pub(crate) async fn execute<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Tables) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let result = self.enqueue_job(job).await;
        result.context("the record's thread has stopped")?
    }

    /// Like [`Self::execute`], but `job` runs before all later jobs even if nobody awaits it.
    pub(crate) fn enqueue_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Tables) -> Result<T> + Send + 'static,
    ) -> oneshot::Receiver<Result<T>> {
        let (sender, receiver) = oneshot::channel();
        // If the thread has ended, the job is dropped, which `receiver` reports.
        let _ = self.jobs.send(Box::new(move |tables| {
            let value = match tables.as_ref().ok().map(job).transpose() {
                Ok(value) => value,
                Err(error) => {
                    *tables = Err(error);
                    None
                }
            };
            Box::new(move |commit| {
                let commit = commit.as_ref().map_err(|error| anyhow!("{error:#}"));
                drop(sender.send(commit.and_then(|()| value.context("the job did not run"))));
            })
        }));
        receiver
    }
}

fn run_jobs(
    mut file: RecordFile,
    account: &Account,
    queue: &mpsc::Receiver<Job>,
    description: &str,
) {
    while let Ok(first) = queue.recv() {
        let jobs = std::iter::once(first).chain(queue.try_iter());
        let jobs: Vec<Job> = jobs.take(MAX_JOBS_PER_COMMIT).collect();
        let run_all = |mut tables: Result<Tables>| {
            let replies: Vec<Reply> = jobs.into_iter().map(|job| job(&mut tables)).collect();
            (replies, tables.map(drop))
        };
        let behavior = TransactionBehavior::Immediate;
        let (replies, result) = match file.connection.transaction_with_behavior(behavior) {
            Ok(transaction) => {
                let (replies, result) = run_all(Tables::new(&transaction, account));
                (replies, result.and_then(|()| Ok(transaction.commit()?)))
            }
            Err(error) => run_all(Err(error.into())),
        };
        let result = result.with_context(|| description.to_owned());
        replies.into_iter().for_each(|reply| reply(&result));
    }
}
