//! The interface through which a command or a service pays and looks up references.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Result, bail};
use morrow_client::{Client, Lookup, ReceiptVerifier, get_unix_ms};
use morrow_types::{LogHeader, Receipt};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use crate::file_payment::SharedFileGuard;
use crate::log::{
    Head, LogReader, Progress, UnindexedBlocks, check_skipped_announcement, find_first_height,
    get_max_block_gap,
};
use crate::run::{Pass, PaymentRun, PredecessorLog};
use crate::state_file::Durability;
use crate::submissions::Submissions;
use crate::{
    Conflict, Order, Origin, Payment, PaymentPolicy, PaymentStatus, Predecessor, Reference,
    ReferenceState, Refusal, Settlement, StateFile, Timestamp, UnreadyCause,
};

const MAX_CONCURRENT_FETCHES: usize = 64;

/// The result of a wait for the log that runs once.
pub(crate) type LogWait = OnceCell<Result<(), String>>;

/// The settings of a [`Payer`].
#[derive(Clone, Copy, Debug, Default)]
pub struct PayerConfig {
    /// The limit on a payment's waits for the network. The default is the client's default timeout.
    pub timeout: Option<Duration>,
    /// Which receipts the record keeps, at about 150 bytes each in a large batch, so that they outlast pruning. It also
    /// keeps those of another copy's payments, unless [`StateFile::set_receipt_storage`] has disabled that.
    pub stored_receipts: StoredReceipts,
}

/// A choice of receipts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StoredReceipts {
    /// No receipt.
    #[default]
    None,
    /// Those of the payments that this payer sends or fetches.
    Own,
    /// Also those of the payments that it finds in the log.
    All,
}

/// Pays for one key. Any number of tasks can share it, also for the same reference.
pub struct Payer {
    log: LogReader,
    predecessors: Vec<PredecessorLog>,
    timeout: Option<Duration>,
    submissions: Submissions,
    policy: Arc<PaymentPolicy>,
    stores_receipts: bool,
    /// The result of the first wait for the end of the log.
    catch_up: LogWait,
    /// For how long reading the log was stalled. It counts toward the timeout of the next payments.
    stall_ms: AtomicU64,
    fetch_permits: Semaphore,
    verifier: Mutex<ReceiptVerifier>,
}

impl Payer {
    /// `state_file` must have been opened for the network of `client`.
    pub fn new(client: Client, state_file: StateFile, config: PayerConfig) -> Self {
        let network = client.get_network();
        assert_eq!(state_file.account.network.id, network.id);
        Self {
            stores_receipts: config.stored_receipts != StoredReceipts::None,
            submissions: Submissions::default(),
            policy: Arc::default(),
            predecessors: Vec::new(),
            timeout: config.timeout,
            catch_up: OnceCell::new(),
            stall_ms: AtomicU64::new(0),
            fetch_permits: Semaphore::new(MAX_CONCURRENT_FETCHES),
            verifier: Mutex::new(client.create_receipt_verifier()),
            log: LogReader::new(
                client,
                state_file,
                config.timeout,
                config.stored_receipts == StoredReceipts::All,
            ),
        }
    }

    /// Makes the references of an earlier key count as paid. Its own predecessors must be added too.
    pub fn add_predecessor(
        &mut self,
        Predecessor {
            state_file,
            cutover,
        }: Predecessor,
    ) {
        assert_eq!(
            state_file.get_network().id,
            self.log.client.get_network().id
        );
        let log = LogReader::new(self.log.client.clone(), state_file, self.timeout, false);
        self.predecessors.push(PredecessorLog { log, cutover });
    }

    /// Replaces the default limits on new payments.
    pub fn set_policy(&mut self, policy: PaymentPolicy) {
        self.policy = policy.into();
    }

    /// Starts one timeout that reading the log, checking and paying share, for a command with one
    /// order. The record keeps the blocks that were read, so a later payer continues after them.
    pub fn start_shared_timeout(&mut self) {
        self.log.timeout_started_at = Some(Instant::now());
    }

    /// Returns the configured timeout, or else the default of the latest verified epoch.
    pub fn get_timeout(&self) -> Duration {
        self.log.get_timeout()
    }

    /// Returns `None` if `future` takes longer than [`Self::get_timeout`] plus `margin`.
    pub fn run_with_timeout<F: Future>(
        &self,
        margin: Duration,
        future: F,
    ) -> impl Future<Output = Option<F::Output>> {
        self.log.run_with_timeout(Instant::now() + margin, future)
    }

    /// Returns whether so many orders wait to be decided or signed that further ones should be refused.
    pub fn is_overloaded(&self) -> bool {
        self.submissions
            .backlog
            .is_overloaded(std::time::Instant::now())
    }

    /// Returns the record.
    pub fn get_state_file(&self) -> &StateFile {
        &self.log.state_file
    }

    /// Returns the status of each order that needs no sending, and sends nothing. Unless the record
    /// shows all of them to be paid, it first calls [`Self::read_log`]. If that fails,
    /// the remaining orders of this and of later calls have an unknown result. An order with an unknown
    /// result is unchecked.
    pub async fn check_orders(&self, orders: Arc<[Order]>) -> Result<Vec<Option<PaymentStatus>>> {
        let started_at = self.log.timeout_started_at.unwrap_or_else(Instant::now);
        Ok(self.run_check(orders, started_at, None).await?.statuses)
    }

    pub(crate) fn create_run(&self, orders: Arc<[Order]>) -> PaymentRun<'_> {
        let mut run = PaymentRun::new(&self.log, &self.submissions, orders);
        run.predecessors = &self.predecessors;
        run.policy = Some(self.policy.clone());
        run.stores_receipts = self.stores_receipts;
        run
    }

    /// The timeout of the wait for the predecessors starts at `started_at`. The chunks of a file share `file_barrier`.
    pub(crate) async fn run_check(
        &self,
        orders: Arc<[Order]>,
        started_at: Instant,
        file_barrier: Option<&LogWait>,
    ) -> Result<PaymentRun<'_>> {
        let mut run = self.create_run(orders);
        run.check_predecessors(started_at).await?;
        let wait = file_barrier.unwrap_or(&self.catch_up);
        if wait.get() != Some(&Ok(())) {
            run.decide_orders(Pass::Offline).await?;
        }
        if run.has_open_orders() {
            let read_log = async || {
                let mut result = self.read_log().await;
                if file_barrier.is_some() && result.is_ok() {
                    result = self.log.wait_for_earlier_payments().await;
                }
                result.map_err(|error| format!("{error:#}"))
            };
            match wait.get_or_init(read_log).await {
                Ok(()) => run.decide_orders(Pass::Check).await?,
                Err(message) => {
                    run.decide_orders(Pass::Offline).await?;
                    run.report_log_failure(message.clone());
                }
            }
        }
        Ok(run)
    }

    /// Pays each order whose reference is not paid yet, and returns each order's status, shortly
    /// after the timeout at the latest. An error is one of the record's file. The call can be
    /// cancelled or repeated at any time.
    pub async fn pay_orders(&self, orders: Arc<[Order]>) -> Result<Vec<PaymentStatus>> {
        self.run_payment(orders, None).await
    }

    pub(crate) async fn run_payment(
        &self,
        orders: Arc<[Order]>,
        file_guard: Option<SharedFileGuard>,
    ) -> Result<Vec<PaymentStatus>> {
        let mut run = self.create_run(orders);
        run.file_guard = file_guard;
        let stall = Duration::from_millis(self.stall_ms.load(Ordering::Relaxed));
        let started_at = Instant::now() - stall.min(self.get_timeout());
        run.pay_orders(self.log.timeout_started_at.unwrap_or(started_at))
            .await?;
        self.stall_ms.store(0, Ordering::Relaxed);
        self.raise_paid_height(&run);
        Ok(run.statuses.into_iter().flatten().collect())
    }

    /// Like [`Self::pay_orders`], and adds each receipt that has just arrived or is stored.
    /// [`Self::fetch_receipt`] gets the others.
    pub async fn pay_with_receipts(
        &self,
        orders: Arc<[Order]>,
    ) -> Result<Vec<(PaymentStatus, Option<Receipt>)>> {
        self.pay_with_attempt_limit(orders, None).await
    }

    /// Like [`Self::pay_with_receipts`], but sends no new reference while the record has
    /// `max_attempt_count` attempts. An attempt stays in memory until it is ordered or has expired,
    /// also if its call is cancelled.
    pub async fn pay_with_attempt_limit(
        &self,
        orders: Arc<[Order]>,
        max_attempt_count: Option<usize>,
    ) -> Result<Vec<(PaymentStatus, Option<Receipt>)>> {
        let mut run = self.create_run(orders);
        run.max_attempt_count = max_attempt_count;
        run.receipts.resize(run.statuses.len(), None);
        run.pay_orders(Instant::now()).await?;
        self.raise_paid_height(&run);
        Ok(run
            .statuses
            .into_iter()
            .flatten()
            .zip(run.receipts)
            .collect())
    }

    /// Returns the state of `reference`. Unless it is paid, no receipt of it existed at the time of
    /// this call. Fails if the validators cannot show that in time.
    pub async fn look_up_reference(
        &self,
        reference: Reference,
        origin: Origin,
    ) -> Result<ReferenceState> {
        crate::lookup::look_up_reference(&self.log, self.iter_logs(), &reference, origin).await
    }

    /// Like [`StateFile::get_slot_end`], for the key that pays now: a predecessor until its cutover.
    /// Returns `None` while several predecessors may pay, because their slots differ. The same holds until the end of a
    /// late announcement's slot, when an outdated copy of a predecessor and an earlier release of this key may both pay.
    pub async fn get_slot_end(&self) -> Result<Option<Timestamp>> {
        let is_paying = |it: &&PredecessorLog| !(it.is_announced() && it.is_complete());
        let paying = Vec::from_iter(self.predecessors.iter().filter(is_paying));
        let log = match paying[..] {
            [] => &self.log,
            [predecessor] if !predecessor.has_passed_cutover() => &predecessor.log,
            _ => return Ok(None),
        };
        log.state_file.get_slot_end().await.map(Some)
    }

    /// Returns the receipt of `settlement`, from the record or else from the validators.
    pub async fn fetch_receipt(&self, settlement: Settlement) -> Result<Receipt> {
        let is_sender = |it: &&StateFile| it.get_sender() == settlement.sender;
        let state_file = (self.iter_state_files().find(is_sender)).unwrap_or(&self.log.state_file);
        let mut stored = None;
        // The sender of a derived account does not show which master key has paid.
        for candidate in (self.iter_state_files())
            .filter(|it| it.account.is_master() || is_sender(it))
            .collect::<Vec<_>>()
        {
            stored = stored.or(candidate
                .query(move |it| it.get_receipt(settlement))
                .await?);
        }
        let receipt = match stored {
            Some(stored) if stored.has_valid_checksum => return Ok(stored.receipt),
            Some(stored) if self.is_valid(&stored.receipt) => stored.receipt,
            _ => self.request_receipt(settlement).await?,
        };
        if self.stores_receipts {
            let receipt = receipt.clone();
            drop(state_file.submit_job(Durability::Deferred, move |engine| {
                engine.put_receipt(&receipt);
                Ok(())
            }));
        }
        Ok(receipt)
    }

    /// Describes the `refusal` of `payment`, with the original's receipt if that arrives by `deadline`.
    pub async fn describe_conflict(
        &self,
        refusal: &Refusal,
        payment: &Payment,
        deadline: Instant,
    ) -> Conflict {
        let mut conflict = Conflict::from(refusal);
        if let Some(settlement) = refusal.get_settlement()
            && let Ok(Ok(receipt)) = timeout_at(deadline, self.fetch_receipt(settlement)).await
        {
            conflict.add_receipt(self.log.client.get_network(), &receipt, payment);
        }
        conflict
    }

    /// Keeps the record current from now on, and returns the next failure to do so. A service calls
    /// this in a loop, so that no payment has to wait for the log. It also announces any cutover.
    pub async fn follow_log(&self) -> Result<Infallible> {
        let mut failures = Vec::new();
        for log in self.iter_logs() {
            let mut progress = log.watch_progress();
            failures.push(Box::pin(async move {
                let progress = progress.wait_for(|it| it.failure.is_some()).await?;
                Err(progress.describe_failure())
            }));
        }
        let announcements = (self.iter_logs()).map(|log| Box::pin(log.keep_cutover_announced()));
        let failure = tokio::select! {
            failure = futures::future::select_all(failures) => failure,
            (never, ..) = futures::future::select_all(announcements) => match never {},
        };
        match failure {
            (result, 0, _) => result,
            (Err(error), index, _) => {
                let predecessor = self.predecessors[index - 1].log.state_file.get_sender();
                Err(error.context(format!("for the predecessor {predecessor}")))
            }
        }
    }

    /// Returns the log's latest header, if it arrived recently and the record can pay after it.
    pub fn get_followed_header(&self) -> Option<LogHeader> {
        let head = self.get_new_head()?;
        (head.received_at.elapsed() < self.get_max_block_gap()).then_some(head.header)
    }

    /// Like [`Self::get_followed_header`], and on a slow link also the header of a page that has kept up
    /// with the log. That can be over a minute old, so it does not show that no later block exists.
    pub fn get_live_header(&self) -> Option<LogHeader> {
        (self.get_followed_header())
            .or_else(|| self.log.watch_progress().borrow().get_live_header())
    }

    fn get_new_head(&self) -> Option<Head> {
        let progress = self.log.watch_progress().borrow().clone();
        progress
            .head
            .filter(|head| head.is_new && !progress.needs_user())
    }

    /// On a slow network, one failed turn must not take every gateway out of service.
    fn is_block_overdue(&self) -> bool {
        let parameters = self.log.client.get_parameters();
        (self.get_new_head())
            .is_none_or(|head| head.received_at.elapsed() >= head.get_stall_timeout(parameters))
            && self.get_live_header().is_none()
    }

    /// Returns `None` if a new payment would be sent at once.
    pub fn find_unready_cause(&self) -> Option<UnreadyCause> {
        if self.log.state_file.is_retired() {
            Some(UnreadyCause::KeyRetired)
        } else if !self.log.state_file.account.can_sign() {
            Some(UnreadyCause::SignerFailed)
        } else if (self.iter_logs()).any(|log| log.watch_progress().borrow().needs_user()) {
            Some(UnreadyCause::Blocked)
        } else if let Some(cause) =
            (self.iter_state_files()).find_map(StateFile::find_unready_cause)
        {
            // This also stops the reading of blocks, so it comes before their age.
            Some(cause)
        } else if self.is_block_overdue() {
            Some(UnreadyCause::NoRecentBlock)
        } else if !(self.predecessors.iter()).all(|it| it.is_announced() && it.is_complete()) {
            Some(UnreadyCause::BeforeCutover)
        } else {
            None
        }
    }

    /// Reads the log up to the latest block. Without [`Self::start_shared_timeout`], only a stall
    /// can time out.
    pub async fn read_log(&self) -> Result<()> {
        if let Some(started_at) = self.log.timeout_started_at {
            let wait = self.log.wait_for_progress(|it| it.head.is_some());
            let result = self.log.run_with_timeout(started_at, wait).await;
            return result.ok_or_else(|| self.log.describe_failure())?.map(drop);
        }
        let stall = (self.log)
            .wait_while_advancing(self.get_timeout(), |it| it.head.is_some())
            .await?;
        self.stall_ms
            .store(stall.as_millis() as u64, Ordering::Relaxed);
        Ok(())
    }

    /// Reads the log past the payments that any payer of its [`StateFile`] has sent. A process does this before it exits,
    /// so that its next run needs none of those blocks, which may be pruned by then.
    pub async fn read_past_payments(&self) -> Result<()> {
        let paid_height = self
            .log
            .state_file
            .account
            .paid_height
            .load(Ordering::Relaxed);
        if paid_height == 0 {
            return Ok(());
        }
        let is_past = |progress: &Progress| progress.next_height.0 > paid_height;
        self.log
            .wait_while_advancing(self.get_max_block_gap(), is_past)
            .await
            .map(drop)
    }

    /// Skips the unread blocks that every listed node reports as pruned, on the user's word that no
    /// other copy of the record paid in them, and that the network has lost no block that it has read.
    /// Fails if they may announce a cutover that the record lacks, with [`UnindexedBlocks`] if too few nodes know.
    /// Returns whether it skipped any. A node's older blocks can end at a gap, which needs another call.
    pub async fn skip_pruned_blocks(&self) -> Result<bool> {
        self.skip_blocks(false).await
    }

    /// Like [`Self::skip_pruned_blocks`], on the user's further word that the key has no successor. Fails unless
    /// that call would fail with [`UnindexedBlocks`].
    pub async fn skip_unindexed_blocks(&self) -> Result<bool> {
        self.skip_blocks(true).await
    }

    async fn skip_blocks(&self, assumes_no_successor: bool) -> Result<bool> {
        let state_file = &self.log.state_file;
        let next_height = state_file.get_next_height().await?;
        let height = find_first_height(&self.log.client, next_height).await?;
        match check_skipped_announcement(&self.log.client, state_file, next_height..height).await {
            Err(error) if assumes_no_successor && error.is::<UnindexedBlocks>() => {}
            Ok(()) if assumes_no_successor => {
                bail!("the skip cannot hide a successor, so omit --assume-no-successor")
            }
            result => result?,
        }
        state_file.skip_blocks(height).await?;
        if height > next_height {
            tracing::warn!("skipped blocks {next_height} to {}", height.minus(1));
        }
        Ok(height > next_height)
    }

    pub(crate) fn iter_state_files(&self) -> impl Iterator<Item = &StateFile> {
        self.iter_logs().map(|log| &log.state_file)
    }

    /// The key's own comes first.
    fn iter_logs(&self) -> impl Iterator<Item = &LogReader> {
        std::iter::once(&self.log).chain(self.predecessors.iter().map(|it| &it.log))
    }

    /// See [`LogReader::wait_for_other_copies`].
    pub(crate) async fn wait_for_other_copies(&self) -> Result<()> {
        self.log.wait_for_other_copies().await
    }

    /// Waits for a block from `time` on, and returns the time of the latest one that has been read.
    pub(crate) async fn wait_for_block_time(&self, time: Timestamp) -> Timestamp {
        // A time that is in the future by the local clock too is more likely a mistake than an outage.
        let max_wait = if time.0 > get_unix_ms() {
            self.get_max_block_gap()
        } else {
            self.get_timeout()
        };
        let wait = self
            .log
            .wait_for_progress(|progress| progress.get_block_time() >= time);
        drop(timeout(max_wait, wait).await);
        self.get_block_time()
    }

    pub(crate) fn get_block_time(&self) -> Timestamp {
        self.log.watch_progress().borrow().get_block_time()
    }

    pub(crate) fn raise_paid_height(&self, run: &PaymentRun) {
        for status in &run.statuses {
            if let Some(PaymentStatus::Paid {
                settlement,
                is_recorded: false,
            }) = status
            {
                (self.log.state_file.account.paid_height)
                    .fetch_max(settlement.height.0, Ordering::Relaxed);
            }
        }
    }

    fn is_valid(&self, receipt: &Receipt) -> bool {
        let mut verifier = self.verifier.lock().unwrap_or_else(PoisonError::into_inner);
        verifier.verify(receipt).is_ok()
    }

    pub(crate) fn get_client(&self) -> &Client {
        &self.log.client
    }

    pub(crate) async fn request_receipt(&self, settlement: Settlement) -> Result<Receipt> {
        let Settlement {
            sender, id, height, ..
        } = settlement;
        let _permit = self.fetch_permits.acquire().await?;
        match self.log.client.get_receipt(sender, id).await? {
            Lookup::Found(receipt) => Ok(receipt),
            _ => bail!(
                "the reference is paid, but no validator provides the receipt of id {id} at height {height}; `morrow archive receipt` builds it from an archive"
            ),
        }
    }

    fn get_max_block_gap(&self) -> Duration {
        get_max_block_gap(self.log.client.get_parameters())
    }
}
