//! Asks the listed nodes whether the reader's latest group key is still the current one.
//!
//! Retired shares certify any block and any handover for a reader that does not know of their
//! retirement. So no answer reaches the application until two thirds of the listed nodes have
//! recently disclosed their handovers, or the others have had their chance. Over a third of an outdated
//! list can be hostile. A conflict between two handovers stops the client.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_crypto::Digest;
use morrow_types::{Height, LogVerifier, Receipt, TrustError, get_fault_count};
use tokio::time::{Instant, timeout, timeout_at};

use super::epoch_tracker::EpochTracker;
use super::{ClientError, Connector, check_network_id};
use crate::StopCause;
use crate::receipt_verifier::postdates_key;

/// How long a check holds. A client in use repeats it after half of this time, in the background.
const CHECK_LIFETIME: Duration = Duration::from_secs(60);
/// The pause after a check with too few answers.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long silent nodes are awaited while none has answered, and while too few are ready.
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);
const READINESS_TIMEOUT: Duration = Duration::from_secs(5);
/// The bounds of the 3Δ for which every node is awaited.
const MIN_GRACE_PERIOD: Duration = Duration::from_millis(300);
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(1);

type SharedCheck = Shared<BoxFuture<'static, ()>>;

/// The state that all of a client's connections share.
#[derive(Default)]
pub(super) struct KeyCheck(Mutex<KeyCheckState>);

#[derive(Default)]
struct KeyCheckState {
    latest: Option<SharedCheck>,
    /// When the next check may start, unless one is running.
    due_at: Option<Instant>,
    /// The start of the latest successful check.
    confirmed_at: Option<Instant>,
    /// A node that reports no later epoch needs no proof.
    trusted_epoch: u64,
    /// The digest of the header of the handover that the running check has verified last.
    handover_digest: Option<Digest>,
    /// If no node has answered the latest check, the URL and the reason of its first failure.
    failure: Option<(String, String)>,
}

impl KeyCheck {
    pub fn is_confirmed(&self) -> bool {
        (self.lock_state().confirmed_at).is_some_and(|time| time.elapsed() < CHECK_LIFETIME)
    }

    fn lock_state(&self) -> MutexGuard<'_, KeyCheckState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl EpochTracker {
    /// Fails unless a recent check has confirmed the keys. Verify a proof after this call, because
    /// the check can retire its key.
    pub async fn confirm_keys(self: &Arc<Self>) -> Result<(), ClientError> {
        let check = self.start_key_check();
        if !self.key_check.is_confirmed() {
            check.await;
        }
        self.require_running()?;
        if self.key_check.is_confirmed() {
            return Ok(());
        }
        Err(match self.key_check.lock_state().failure.clone() {
            Some((url, reason)) => ClientError::Request { url, reason },
            None => ClientError::UnconfirmedKey,
        })
    }

    /// Like [`Self::confirm_keys`], but a failure names any other generation that the nodes report.
    pub async fn require_confirmed_keys(self: &Arc<Self>) -> Result<(), ClientError> {
        match self.confirm_keys().await {
            Err(error) => Err(self.explain_failure(error).await),
            result => result,
        }
    }

    /// Starts a check if one is due. The returned future only waits for the latest check.
    pub fn start_key_check(self: &Arc<Self>) -> SharedCheck {
        let mut state = self.key_check.lock_state();
        if let Some(check) = &state.latest
            && state.due_at.is_none_or(|it| Instant::now() < it)
        {
            return check.clone();
        }
        let check = self.clone().run_key_check().boxed().shared();
        tokio::spawn(check.clone());
        (state.latest, state.due_at) = (Some(check.clone()), None);
        state.handover_digest = None;
        check
    }

    /// Reads the last block of the key of `receipt`, if only its early ids could explain the receipt.
    pub async fn fetch_early_ids(
        &self,
        connector: &Connector,
        receipt: &Receipt,
    ) -> Result<(), ClientError> {
        let (network, verifier) = (&self.headers.network, &*self.headers.verifier);
        if postdates_key(verifier, receipt)
            && let Some(row) = verifier
                .get_table()
                .get_next_row(receipt.certified.header.height)
        {
            let height = Height(row.first_height.0 - 1);
            let chunk =
                Box::pin(connector.fetch_first_chunk(Some(height), network, verifier)).await?;
            verifier.add_last_block(network, &chunk.certified.header, &chunk.lane_indexes);
        }
        Ok(())
    }

    async fn run_key_check(self: Arc<Self>) {
        let (started_at, connectors) = (Instant::now(), &self.headers.connectors);
        let query_node = |index: usize| {
            let tracker = self.clone();
            async move {
                (
                    index,
                    tracker.query_keys(&tracker.headers.connectors[index]).await,
                )
            }
        };
        let mut unanswered = BTreeSet::from_iter(0..connectors.len());
        let mut answers = FuturesUnordered::from_iter(unanswered.iter().copied().map(query_node));
        // An outdated list can name more departed members than a third, so all get their chance.
        let grace_period = self
            .get_hedge_delay()
            .clamp(MIN_GRACE_PERIOD, MAX_GRACE_PERIOD);
        let threshold = get_fault_count(connectors.len()) + 1;
        let (mut status_count, mut proof_count, mut ready_count) = (0, 0, 0);
        let (mut failure, mut max_wait) = (None, CHECK_TIMEOUT);
        while let Ok(Some((index, answer))) =
            timeout_at(started_at + max_wait, answers.next()).await
        {
            unanswered.remove(&index);
            status_count += usize::from(answer.is_ok());
            proof_count += usize::from(matches!(answer, Ok(Some(_))));
            ready_count += usize::from(matches!(answer, Ok(Some(true))));
            if let Err(ClientError::Request { url, reason }) = answer {
                failure.get_or_insert((url, reason));
            }
            if self.require_running().is_err() {
                return;
            } else if 3 * ready_count >= 2 * connectors.len() {
                max_wait = grace_period;
            } else if proof_count > 0 {
                // A node that is not ready may have missed the handover.
                max_wait = READINESS_TIMEOUT;
            }
        }
        if max_wait >= READINESS_TIMEOUT {
            // The proof of the current epoch need not wait for them again.
            let targets = unanswered
                .iter()
                .filter_map(|index| self.get_targets().get(*index));
            targets.for_each(|target| target.record_silence(started_at.into_std()));
        }
        let mut state = self.key_check.lock_state();
        state.failure = failure.filter(|_| status_count == 0);
        state.due_at = Some(Instant::now() + RETRY_INTERVAL);
        // A bank that reaches only its own validator must still pay, so it only keeps asking.
        if proof_count > get_fault_count(status_count) {
            state.confirmed_at = Some(started_at);
        }
        if proof_count < threshold {
            return;
        }
        state.due_at = Some(started_at + CHECK_LIFETIME / 2);
        // A slow node can still reveal a later key, or a conflict with a learned one.
        let verifier = &self.headers.verifier;
        let (row_count, epoch) = (verifier.count_rows(), verifier.get_epoch());
        let tracker = self.clone();
        tokio::spawn(async move {
            let _ = timeout_at(started_at + READINESS_TIMEOUT, answers.count()).await;
            if tracker.require_running().is_ok() {
                tracker.headers.verifier.trust_first_rows(row_count);
                tracker.key_check.lock_state().trusted_epoch = epoch;
            }
        });
    }

    /// Adopts the node's keys, and returns whether it is ready, unless it does not prove them.
    async fn query_keys(&self, connector: &Connector) -> Result<Option<bool>, ClientError> {
        if self.headers.connectors.len() == 1 {
            return Ok(Some(true));
        }
        let status = connector.get_status().await?;
        check_network_id(&status.network_id, self.headers.network.id)
            .map_err(|reason| connector.create_error(reason))?;
        let comparison = self.compare_generation(connector, &status.generation).await;
        let confirmed_epoch = self.key_check.lock_state().trusted_epoch;
        let trusted_epoch = self
            .headers
            .verifier
            .get_trusted_table()
            .get_last_row()
            .epoch;
        let is_proven = comparison.is_ok()
            && (status.epoch <= confirmed_epoch.max(trusted_epoch)
                || self.adopt_handover(connector).await.is_ok());
        (self.generation_check).record_readiness(is_proven && status.is_ready);
        Ok(is_proven.then_some(status.is_ready))
    }

    /// Adopts the node's latest handover, or stops the client if it conflicts with a learned key.
    async fn adopt_handover(&self, connector: &Connector) -> Result<(), ClientError> {
        // A handover has up to 60 kB, and most nodes have the same one.
        let digest = connector.get_handover_digest().await;
        let _guard = timeout(MIN_GRACE_PERIOD / 2, self.fetch_lock.lock()).await;
        if digest.is_some() && digest == self.key_check.lock_state().handover_digest {
            return Ok(());
        }
        let (network, verifier) = (&self.headers.network, &self.headers.verifier);
        let error = match self.fetch_latest_handover(connector).await {
            Ok(digest) => {
                self.key_check.lock_state().handover_digest = digest;
                return Ok(());
            }
            Err(error) => error,
        };
        let trusted = LogVerifier::new(verifier.get_trusted_table());
        let trusted = trusted.map_err(|error| connector.create_error(error))?;
        connector.get_handover(None, network, &trusted).await?;
        if let Err(TrustError::ConflictingKey(height)) =
            verifier.get_table().merge(&trusted.get_table())
        {
            self.stop_client(StopCause::ConflictingKeys(height));
        }
        Err(error)
    }
}
