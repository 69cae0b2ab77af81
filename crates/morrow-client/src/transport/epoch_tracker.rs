//! Finds the current members, whose claims alone count toward f + 1.
//!
//! The claimants' own reports cannot decide that. After the network has grown, the f hostile
//! members of today are more than f of an earlier epoch, and they would report that one.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use morrow_api::{Claim, OBSERVER_INDEX, STATUS_NONCE_BYTES, proto};
use morrow_crypto::PublicKey;
use morrow_types::{BranchPosition, Configuration, Height, Network, ValidatorIndex, get_quorum};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::branch_survey::BranchSurvey;
use super::headers::HeaderSource;
use super::hedge::run_hedged;
use super::receipt_branch::ReceiptBranches;
use super::status_quorum::{StatusQuorum, StatusReport};
use super::target::Target;
use super::{CALL_TIMEOUT, ClientError, Connector};

/// A proof calls every node, so one client starts at most ten a second.
const MIN_PROOF_INTERVAL: Duration = Duration::from_millis(100);
/// How long a silent node is awaited because it might prove a later epoch.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// A node whose latest status took this long is not awaited, or it could delay every proof.
const MAX_STATUS_LATENCY: Duration = Duration::from_secs(1);
/// How long one node is asked alone for a configuration, which has up to 60 kB.
const FETCH_HEDGE_DELAY: Duration = Duration::from_millis(500);

/// The latest verified configuration, which all of a client's connections share.
pub(super) struct EpochTracker {
    pub headers: HeaderSource,
    /// The index of each connector of `headers`.
    indexes: Vec<ValidatorIndex>,
    targets: OnceLock<Vec<Arc<Target>>>,
    /// With the position of its handover. `None` until a node has provided genesis or a handover.
    latest: Mutex<Option<(Arc<Configuration>, BranchPosition)>>,
    pub branch_survey: Arc<BranchSurvey>,
    pub receipt_branches: ReceiptBranches,
    /// Whether a handover has arrived, or a member has contradicted `latest`, since the last survey.
    needs_survey: AtomicBool,
    fetch_lock: tokio::sync::Mutex<()>,
    /// The start and the result of the latest proof.
    proof: tokio::sync::Mutex<Option<(Instant, Result<(), String>)>>,
}

impl EpochTracker {
    pub fn new(headers: HeaderSource, indexes: Vec<ValidatorIndex>) -> Self {
        let survey = BranchSurvey::new(
            headers.network,
            headers.verifier.clone(),
            headers.connectors.clone(),
        );
        Self {
            branch_survey: Arc::new(survey),
            receipt_branches: ReceiptBranches::default(),
            needs_survey: AtomicBool::new(false),
            headers,
            indexes,
            targets: OnceLock::new(),
            latest: Mutex::default(),
            fetch_lock: Default::default(),
            proof: Default::default(),
        }
    }

    /// Returns the listed nodes, the preferred one first. It needs a tokio runtime.
    pub fn get_targets(&self) -> &[Arc<Target>] {
        self.targets.get_or_init(|| {
            (self.indexes.iter().zip(self.headers.connectors.clone()))
                .map(|(index, connector)| {
                    Target::new(self.headers.network.id, *index, connector).into()
                })
                .collect()
        })
    }

    pub fn get_latest(&self) -> Option<Arc<Configuration>> {
        Some(self.get_latest_with_height()?.0)
    }

    fn get_latest_with_height(&self) -> Option<(Arc<Configuration>, Height)> {
        let latest = self.lock_latest();
        let (configuration, handover) = latest.as_ref()?;
        Some((configuration.clone(), handover.height))
    }

    /// First forgets a handover that a recovery has abandoned. Its certificate stays valid.
    fn lock_latest(&self) -> MutexGuard<'_, Option<(Arc<Configuration>, BranchPosition)>> {
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        latest.take_if(|(_, handover)| self.is_abandoned(handover));
        latest
    }

    fn is_abandoned(&self, handover: &BranchPosition) -> bool {
        (self.branch_survey.get_recoveries())
            .is_some_and(|it| it.excludes_block(handover) && !it.is_branch_evicted(handover.height))
    }

    /// After a recovery, a ready member can be in an earlier epoch, or in another with the same number.
    fn compare_members(&self, status: &proto::GetStatusResponse, identity: PublicKey) {
        if let Some(latest) = self.get_latest().filter(|it| it.change.epoch > 0) {
            let ids = latest.change.members.iter().map(|it| u32::from(it.id.0));
            let is_equal = status.epoch == latest.change.epoch
                && ids.eq(status.members.iter().copied())
                && latest
                    .change
                    .members
                    .iter()
                    .any(|it| it.identity == identity);
            (self.needs_survey).fetch_or(status.is_ready && !is_equal, Ordering::Relaxed);
        }
    }

    /// Returns the network with the size and the parameters of the latest verified configuration.
    pub fn get_network(&self) -> Network {
        let mut network = self.headers.network;
        if let Some(latest) = self.get_latest() {
            network.validator_count = latest.change.members.len();
            network.quorum = get_quorum(network.validator_count);
            network.parameters = latest.change.parameters;
        }
        network
    }

    /// Returns the time without an answer to a unary call after which more validators are asked.
    pub fn get_hedge_delay(&self) -> Duration {
        self.get_network().get_delay(300)
    }

    /// Returns how many members of the latest verified epoch must join `identities` to be f + 1.
    pub fn count_missing_claims(&self, identities: &BTreeSet<PublicKey>) -> usize {
        let claim_count = self.get_latest().map_or(0, |latest| {
            let members = latest.change.members.iter();
            members
                .filter(|member| identities.contains(&member.identity))
                .count()
        });
        self.get_network()
            .get_honest_threshold()
            .saturating_sub(claim_count)
    }

    /// Returns whether `identities`, which have signed a claim, include f + 1 current members.
    pub async fn confirm_claim(
        self: &Arc<Self>,
        identities: &BTreeSet<PublicKey>,
    ) -> Result<bool, ClientError> {
        if self.count_missing_claims(identities) > 0 {
            return Ok(false);
        }
        // A proof that fails can still reveal a later epoch, whose members may yet answer.
        let result = self.prove_current_epoch().await;
        match self.count_missing_claims(identities) {
            0 => result.map(|()| true),
            _ => Ok(false),
        }
    }

    /// Succeeds if the latest verified configuration was current at some time after this call.
    /// Concurrent calls share one proof.
    pub async fn prove_current_epoch(self: &Arc<Self>) -> Result<(), ClientError> {
        let requested_at = Instant::now();
        let mut proof = self.proof.lock().await;
        let result = match &*proof {
            Some((started_at, result)) if *started_at > requested_at => result.clone(),
            previous => {
                if let Some((started_at, _)) = previous {
                    sleep_until(*started_at + MIN_PROOF_INTERVAL).await;
                }
                let (started_at, result) = (Instant::now(), self.run_proof().await);
                *proof = Some((started_at, result.clone()));
                result
            }
        };
        let (node_count, quorum) = (self.indexes.len(), self.get_network().quorum);
        result.map_err(|reason| {
            if node_count < quorum {
                ClientError::TooFewNodes { node_count, quorum }
            } else {
                ClientError::UnknownEpoch(reason)
            }
        })
    }

    /// Honest members of the current epoch can also be a quorum of an abandoned one.
    async fn run_proof(self: &Arc<Self>) -> Result<(), String> {
        let result = self.wait_for_quorum().await;
        if !self.needs_survey.load(Ordering::Relaxed) {
            return result;
        }
        let (survey, network) = (&self.branch_survey, self.get_network());
        let known_recoveries = survey.get_recoveries().unwrap_or_default();
        if !Box::pin(survey.confirm_height(&network, Height(0))).await {
            let reason = "too few nodes confirm that no recovery has abandoned the latest handover";
            return result.and(Err(reason.to_owned()));
        }
        self.needs_survey.store(false, Ordering::Relaxed);
        if survey.get_recoveries() == Some(known_recoveries) {
            result
        } else {
            self.wait_for_quorum().await
        }
    }

    async fn wait_for_quorum(self: &Arc<Self>) -> Result<(), String> {
        let deadline = Instant::now() + CALL_TIMEOUT;
        // Just after a handover, the first quorum to answer may consist of members that hide it or
        // have missed it.
        let results = self.stream_quorum_heights(self.get_hedge_delay().min(MAX_STATUS_LATENCY));
        let (mut results, mut reason) = (pin!(results), String::new());
        while let Ok(Some(result)) = timeout_at(deadline, results.next()).await {
            match result {
                Ok(_) => return Ok(()),
                Err(latest_reason) => reason = latest_reason,
            }
        }
        Err(reason)
    }

    /// Asks every node for a signed status, and evaluates the reports after each answer. For up to
    /// `grace_period`, it first awaits every node that has not recently taken longer.
    pub fn stream_quorum_heights(
        self: &Arc<Self>,
        grace_period: Duration,
    ) -> impl Stream<Item = Result<Height, String>> + use<> {
        let (calls, mut reports) = (FuturesUnordered::new(), Vec::new());
        // The channel closes once each awaited call has dropped its sender.
        let (awaited_sender, mut awaited_receiver) = mpsc::channel::<()>(1);
        for (position, target) in self.get_targets().iter().cloned().enumerate() {
            let (silence, latency) = (target.get_silence(), target.get_status_latency());
            let report = if silence >= STATUS_TIMEOUT || latency >= MAX_STATUS_LATENCY {
                StatusReport::Unreachable
            } else {
                StatusReport::Missing
            };
            reports.push((target.connector.listed_member, report));
            let sender = (silence.max(latency) < grace_period).then(|| awaited_sender.clone());
            let tracker = self.clone();
            calls.push(tokio::spawn(async move {
                let _sender = sender;
                (position, tracker.request_report(&target).await)
            }));
        }
        let quorum = StatusQuorum {
            reports,
            is_complete: false,
        };
        let started_at = Instant::now();
        let deadline = started_at + STATUS_TIMEOUT;
        let results = stream::unfold(
            (self.clone(), calls, quorum),
            move |(tracker, mut calls, mut quorum)| async move {
                tokio::select! {
                    biased;
                    joined = calls.next() => {
                        if let Ok((position, report)) = joined? {
                            quorum.reports[position].1 = report.unwrap_or(StatusReport::Unreachable);
                        }
                        quorum.is_complete |= calls.is_empty();
                    }
                    () = sleep_until(deadline), if !quorum.is_complete => quorum.is_complete = true,
                }
                let result = match tracker.get_latest_with_height() {
                    // This quorum need share no honest member with one of an earlier epoch.
                    Some((latest, min_height)) => {
                        (quorum.find_quorum_height(&latest.change)).map(|it| it.max(min_height))
                    }
                    None => Err("no validator has signed its status".to_owned()),
                };
                Some((result, (tracker, calls, quorum)))
            },
        );
        let wait_for_grace_period = async move {
            let _ = timeout_at(started_at + grace_period, awaited_receiver.recv()).await;
            results
        };
        stream::once(wait_for_grace_period).flatten()
    }

    async fn request_report(&self, target: &Target) -> Option<StatusReport> {
        let nonce: [u8; STATUS_NONCE_BYTES] = rand::random();
        let status = target.send_status_request(&nonce).await.ok()?;
        if status.validator_index == OBSERVER_INDEX {
            self.follow_claimed_epoch(&target.connector, status.epoch)
                .await;
            return Some(StatusReport::Observer);
        }
        let claim = Claim::from_status(&nonce, &status);
        let claimant = claim.verify_signature(&self.headers.network, status.signature.as_ref()?)?;
        self.follow_claimed_epoch(&target.connector, claimant.epoch)
            .await;
        self.compare_members(&status, claimant.identity);
        status.is_ready.then_some(StatusReport::Ready {
            claimant,
            finalized_height: Height(status.finalized_height),
        })
    }

    /// Asks `connector` to prove the `epoch` that it reports, unless that is verified already.
    pub async fn follow_claimed_epoch(&self, connector: &Connector, epoch: u64) {
        if self.has_reached(epoch) {
            return;
        }
        let Ok(_node_guard) = timeout(STATUS_TIMEOUT, connector.fetch_lock.lock()).await else {
            return;
        };
        let _guard = timeout(FETCH_HEDGE_DELAY, self.fetch_lock.lock()).await;
        if let Err(error) = self.fetch_configuration(connector, epoch).await {
            tracing::debug!(%error, epoch, "a node does not prove the epoch that it reports");
        }
    }

    /// Verifies the handover into `epoch`, unless that of a later one is known.
    pub async fn reach_epoch(self: &Arc<Self>, epoch: u64) -> Result<(), ClientError> {
        if epoch == 0 || self.has_reached(epoch) {
            return Ok(());
        }
        let fetch = |connector: Connector| {
            let tracker = self.clone();
            async move { tracker.fetch_configuration(&connector, epoch).await }
        };
        let calls = self.headers.connectors.iter().cloned().map(fetch).collect();
        let mut reason = String::new();
        let result = run_hedged(calls, |_, error| reason = error.to_string()).await;
        result.map(drop).ok_or(ClientError::UnknownEpoch(reason))
    }

    pub fn has_reached(&self, epoch: u64) -> bool {
        self.get_latest()
            .is_some_and(|latest| latest.change.epoch >= epoch)
    }

    async fn fetch_configuration(
        &self,
        connector: &Connector,
        epoch: u64,
    ) -> Result<(), ClientError> {
        if self.has_reached(epoch) {
            return Ok(());
        }
        let HeaderSource {
            network, verifier, ..
        } = &self.headers;
        let configuration = connector
            .get_configuration(epoch, network, verifier)
            .await?;
        self.needs_survey.fetch_or(epoch > 0, Ordering::Relaxed);
        if self.is_abandoned(&configuration.1) {
            return Err(
                connector.create_error(format!("a recovery has abandoned its epoch {epoch}"))
            );
        }
        let mut latest = self.lock_latest();
        if latest.as_ref().is_none_or(|it| it.0.change.epoch < epoch) {
            *latest = Some(configuration);
        }
        Ok(())
    }
}
