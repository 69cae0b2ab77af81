//! An account's durable record of references, in one SQLite file.

mod activity;
mod attempt_log;
mod claim;
mod damage;
mod file;
mod lock_file;
mod migration;
mod network_marker;
mod overrides;
mod retirement;
mod session;
mod suspension;
#[cfg(test)]
mod tests;
mod threads;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use attempt_log::AttemptLogs;
pub(crate) use damage::TransactionError;
use file::Database;
use morrow_crypto::PublicKey;
use morrow_types::{Genesis, Height, LogHeader, LogVerifier, Network, Receipt};
pub use suspension::defer_suspension;
pub(crate) use threads::Durability;
use threads::Threads;

use crate::account::{Account, LogGap};
use crate::decision::find_state;
use crate::engine::errors::check_sender;
use crate::engine::summary::{self, Summary};
use crate::engine::{Change, Engine};
use crate::store::AttemptRecord;
use crate::{
    GenerationStart, LogSpan, LostPayment, MIN_REFERENCE_WINDOW, Origin, PaymentKey,
    PolicyViolation, Reference, ReferenceState, Settlement, Timestamp, UnreadyCause,
};

/// An open record. Clones and tasks share it, and other processes can open the same file.
#[derive(Clone)]
pub struct StateFile {
    pub(crate) account: Arc<Account>,
    threads: Arc<Threads>,
    attempt_logs: AttemptLogs,
    identity: (u64, u64),
}

/// Why the lists of a state file can lack a reference.
#[derive(Clone, Debug, Default)]
pub struct Omissions {
    /// Another copy, or the file that a backup has replaced, may have paid in the blocks that these
    /// generations have withdrawn.
    pub generations: Vec<GenerationStart>,
    /// Whether the reference window had forgotten payments of those blocks.
    pub has_forgotten_losses: bool,
    /// Whether a gateway has ended without a complete attempt log, and its ids may not have expired.
    pub has_unrecorded_attempts: bool,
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
        key: impl Into<PaymentKey>,
        network: &Network,
        is_adopted: bool,
    ) -> Result<Self> {
        let account = Arc::new(Account::new(key, network)?);
        let description = format!("cannot use state file {}", path.display());
        let file = Database::open(path, &account, is_adopted).map_err(damage::classify_error);
        let file = file.context(description.clone())?;
        Ok(Self {
            account,
            attempt_logs: file.get_attempt_logs(),
            identity: file.identity,
            threads: Threads::spawn(file, description)?.into(),
        })
    }

    /// Returns the account's public key.
    pub fn get_sender(&self) -> PublicKey {
        self.account.sender
    }

    /// Fails unless `reference` has an account exactly if the key is a master key.
    pub fn check_account(&self, reference: &Reference) -> Result<(), PolicyViolation> {
        self.account.check_account(reference)
    }

    /// Returns the network for which the record was opened.
    pub fn get_network(&self) -> &Network {
        &self.account.network
    }

    /// Returns the number of references that are paid on this network.
    pub async fn count_paid_references(&self) -> Result<u64> {
        self.query(|engine| Ok(engine.get_paid_count())).await
    }

    /// Returns the recorded payment of `reference`, and its unverified receipt if that is stored. It reads
    /// no block, so `None` does not mean that the reference is unpaid.
    pub async fn find_payment(
        &self,
        reference: Reference,
    ) -> Result<Option<(Settlement, Option<Receipt>)>> {
        self.query(move |engine| {
            let Some(ReferenceState::Paid(settlement)) =
                find_state(engine, &reference, Origin::Program)?
            else {
                return Ok(None);
            };
            Ok(Some((
                settlement,
                engine.get_receipt(settlement)?.map(|it| it.receipt),
            )))
        })
        .await
    }

    /// Returns the height of the first block that the file has not read.
    pub async fn get_next_height(&self) -> Result<Height> {
        self.query(|engine| Ok(engine.get_cursor().next_height))
            .await
    }

    /// Returns the first block time after the slot of the latest block that the file has read. Every id
    /// that a copy of the key has signed at or before that block has expired by then.
    pub async fn get_slot_end(&self) -> Result<Timestamp> {
        self.query(|engine| {
            let latest_ms = engine.get_cursor().timestamp_ms;
            Ok(Timestamp(engine.get_slot_end_ms(latest_ms)))
        })
        .await
    }

    /// Makes the first file wait as that of a backup does, for a state file that replaces a lost one.
    pub async fn mark_as_backup(&self) -> Result<()> {
        self.execute(|engine| {
            engine.summary.is_backup = true;
            Ok(())
        })
        .await
    }

    /// Returns whether the file itself names the network on which it pays.
    pub async fn has_network(&self) -> Result<bool> {
        self.query(|engine| Ok(engine.summary.current_network.is_some()))
            .await
    }

    /// Returns whether the cursor had reached the key's cutover in the latest job.
    pub fn is_retired(&self) -> bool {
        self.threads.get_activity().is_retired
    }

    /// Returns a cause if transactions fail or hang.
    pub(crate) fn find_unready_cause(&self) -> Option<UnreadyCause> {
        self.threads.get_activity().find_unready_cause()
    }

    /// Returns the creation times of the files that have sent a row, and that no run has finished.
    pub async fn list_unfinished_files(&self) -> Result<BTreeSet<Timestamp>> {
        self.query(|engine| Ok(engine.list_unfinished_files()))
            .await
    }

    /// Gives `verifier` the file's group keys and the file those of `verifier`. If that has a later
    /// generation, the file enters it, and forgets the payments that it has withdrawn.
    pub async fn synchronize_trust(&self, verifier: Arc<LogVerifier>) -> Result<()> {
        self.apply_change(Change::Trust(verifier)).await?;
        if self
            .query(|engine| Ok(engine.has_unstored_generation()))
            .await?
        {
            self.execute(|_| Ok(())).await?;
        }
        Ok(())
    }

    /// Like [`Self::synchronize_trust`], and must precede it. It also keeps the reference window from
    /// counting the time that each generation of `genesis` has withdrawn. On a production network, it marks
    /// a copied file as a backup, and on any other it disables the markers of payment files.
    pub async fn synchronize_genesis(&self, genesis: &Genesis) -> Result<()> {
        let gaps = genesis.generations.iter().map(|signed| {
            let kept = signed.generation.get_kept_header();
            LogGap {
                height: kept.map_or(Height(1), |it| it.height.plus(1)),
                times_ms: kept.map_or(0, |it| it.timestamp_ms + 1)
                    ..signed.generation.min_timestamp_ms,
            }
        });
        self.account.set_log_gaps(gaps.collect());
        (self.account.is_development).store(
            !genesis.is_production(),
            std::sync::atomic::Ordering::Relaxed,
        );
        let identity = Some(self.identity);
        let is_copy = move |engine: &mut Engine| Ok(engine.summary.file_identity != identity);
        if genesis.is_production() && self.query(is_copy).await? {
            let mark = self.execute(move |engine| {
                (engine.summary.is_backup, engine.summary.file_identity) = (true, identity);
                Ok(())
            });
            mark.await?;
        }
        self.synchronize_trust(genesis.create_verifier()?.into())
            .await
    }

    /// Returns the withdrawn payments that have not been paid again, among this key's and the
    /// `earlier_losses` of its predecessors.
    pub async fn list_lost_payments(
        &self,
        earlier_losses: Vec<LostPayment>,
    ) -> Result<Vec<LostPayment>> {
        self.query(|it| it.list_lost_payments(earlier_losses)).await
    }

    /// Returns what [`Self::list_lost_payments`] and [`Self::remove_expired_attempts`] cannot know.
    pub async fn get_omissions(&self) -> Result<Omissions> {
        self.query(|engine| {
            Ok(Omissions {
                generations: engine.list_generation_starts(),
                has_forgotten_losses: engine.summary.has_forgotten_losses,
                has_unrecorded_attempts: engine.has_unrecorded_attempts(engine.network_number),
            })
        })
        .await
    }

    /// Stores the attempts that other services have only in their attempt logs.
    pub async fn import_attempts(&self) -> Result<()> {
        let logs = self.attempt_logs.clone();
        self.execute(move |it| logs.import_attempts(it)).await
    }

    /// Returns once `record` is durable in this service's attempt log. Concurrent calls share a sync.
    pub(crate) async fn append_attempts(&self, record: AttemptRecord) -> Result<()> {
        let bytes = record.into_bytes(self.attempt_logs.get_service_id());
        self.threads.append_attempts(bytes).await
    }

    /// Lets this process store its attempts in an attempt log, except those of the rows of files.
    /// `stores_receipts` applies to every process that reads this network's log into the file.
    /// So does `reference_window`, after which payments are forgotten.
    pub async fn start_service(
        &self,
        stores_receipts: bool,
        reference_window: Option<Duration>,
    ) -> Result<()> {
        ensure!(
            reference_window.is_none_or(|it| it >= MIN_REFERENCE_WINDOW),
            "reference_window is {reference_window:?}, expected at least {MIN_REFERENCE_WINDOW:?}"
        );
        let service_id = self.attempt_logs.get_service_id();
        self.threads.append_attempts(Vec::new()).await?;
        self.execute(move |engine| {
            engine.set_service_id(service_id);
            engine.summary.reference_window_ms = reference_window.map(convert_to_ms);
            engine.set_receipt_storage(stores_receipts);
            Ok(())
        })
        .await
    }

    /// Gives the file of a predecessor the settings of [`Self::start_service`] for its successor. The
    /// predecessor's own service may still run, so this removes none of its receipts or payments.
    pub async fn inherit_settings(
        &self,
        stores_receipts: bool,
        reference_window: Option<Duration>,
    ) -> Result<()> {
        self.execute(move |engine| {
            engine.summary.successor_window_ms = reference_window.map(convert_to_ms);
            let has_stored = engine.get_cursor().has_flag(summary::STORES_RECEIPTS);
            engine.set_receipt_storage(stores_receipts || has_stored);
            Ok(())
        })
        .await
    }

    /// Removes the attempts that only blocks of `span` could order. The caller has imported it.
    pub async fn expire_covered_attempts(&self, span: LogSpan) -> Result<()> {
        self.execute(move |engine| {
            for entry in engine.list_attempts()? {
                if span.covers_id(&engine.account.network, &entry.id) {
                    engine.remove_entry(&entry);
                }
            }
            Ok(())
        })
        .await
    }

    /// Returns whether the transfer of `receipt` is of this key, or of one of its accounts.
    pub fn has_signed(&self, receipt: &Receipt) -> bool {
        self.account.has_signed(receipt.transfer.to_ref())
    }

    /// Records a receipt that the caller has verified. Returns whether it settled a reference.
    pub async fn add_receipt(&self, receipt: Receipt) -> Result<bool> {
        let transfer = receipt.transfer.to_ref();
        if !self.account.has_signed(transfer) {
            check_sender(&transfer.get_sender(), &self.account.sender)?;
        }
        self.execute(move |engine| {
            let header = &receipt.certified.header;
            engine.get_cursor().anchors.retain_last_transfer();
            engine.put_receipt(&receipt);
            let is_new = engine.settle_transfer(&receipt, false)?;
            if is_new {
                let anchors = &mut engine.get_cursor().anchors;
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
        self.execute(|engine| {
            let mut references = Vec::new();
            for entry in engine.remove_expired_attempts()? {
                references.extend(entry.iter_spellings());
            }
            Ok(references)
        })
        .await
    }

    /// See [`Engine::skip_blocks`].
    pub(crate) async fn skip_blocks(&self, height: Height) -> Result<()> {
        ensure!(
            self.execute(move |it| it.skip_blocks(height)).await?,
            "no block was skipped, because a gateway may have paid in them that is running, or whose attempt log is missing or damaged. Use --archive, or check that gateway's last requests against your ledger and add --ignore-unrecorded-attempts"
        );
        Ok(())
    }

    /// Fails if one of the certified `headers` contradicts the blocks that the file has read. Unless
    /// the cursor is only unconfirmed, every later job on this network then fails too.
    pub(crate) async fn check_headers(&self, headers: Vec<LogHeader>) -> Result<()> {
        let mut cursor = self.query(|it| Ok(it.get_cursor().clone())).await?;
        let result = headers.iter().try_for_each(|it| cursor.compare_header(it));
        if cursor.has_flag(summary::HAS_LOST_BLOCKS) {
            self.report_lost_blocks().await?;
        }
        result
    }

    /// Fails, as does every later job on this network.
    pub(crate) async fn report_lost_blocks(&self) -> Result<()> {
        // An error of the job would discard the flag.
        let job = self.execute(|engine| {
            engine.get_cursor().set_flag(summary::HAS_LOST_BLOCKS, true);
            Ok(engine.check_lost_blocks())
        });
        Ok(job.await?.map_err(|error| TransactionError::from(&error))?)
    }

    pub(crate) fn apply_change(&self, change: Change) -> impl Future<Output = Result<()>> + use<> {
        self.submit_job(Durability::Deferred, |it| it.apply_change(change))
    }

    /// Runs `job` atomically, even if nobody awaits it. Only a job that waits for a commit can be
    /// overtaken by later ones.
    pub(crate) fn submit_job<
        T: Send + 'static,
        F: FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    >(
        &self,
        durability: Durability,
        job: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        self.threads.submit_job(durability, job)
    }

    /// Submits `job` with [`Durability::Required`]. Concurrent jobs share a commit.
    pub(crate) async fn execute<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.submit_job(Durability::Required, job).await
    }

    /// Submits `job` with [`Durability::Optional`].
    pub(crate) async fn query<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.submit_job(Durability::Optional, job).await
    }
}

fn convert_to_ms(duration: Duration) -> u64 {
    u64::try_from(duration.as_millis()).unwrap_or(u64::MAX)
}
