//! Finds the current members, whose claims alone count toward f + 1.
//!
//! The claimants' own reports cannot decide that. After the network has grown, the f hostile
//! members of today are more than f of an earlier epoch, and they would report that one.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use futures::stream::{self, FuturesUnordered, Stream, StreamExt};
use morrow_api::{Claim, OBSERVER_INDEX, STATUS_NONCE_BYTES};
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{CertifiedHeader, Configuration, Height, Network, ValidatorIndex};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::generation_check::GenerationCheck;
use super::headers::HeaderSource;
use super::hedge::run_hedged;
use super::history_check::HistoryCheck;
use super::key_check::KeyCheck;
use super::target::Target;
use super::{CALL_TIMEOUT, ClientError, Connector};
use crate::trust::{StatusQuorum, StatusReport, TrustState};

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
    /// Whether the targets may be plaintext servers of any local user.
    pub allows_any_server_user: bool,
    trust: Mutex<TrustState>,
    pub generation_check: GenerationCheck,
    pub key_check: KeyCheck,
    pub history_check: HistoryCheck,
    /// Held during the download of a configuration, so that concurrent callers need only one.
    pub fetch_lock: tokio::sync::Mutex<()>,
    /// The start and the result of the latest proof.
    proof: tokio::sync::Mutex<Option<(Instant, Result<(), String>)>>,
}

impl EpochTracker {
    pub fn new(headers: HeaderSource, indexes: Vec<ValidatorIndex>) -> Self {
        Self {
            trust: Mutex::new(TrustState::new(headers.network, headers.verifier.clone())),
            generation_check: GenerationCheck::default(),
            key_check: KeyCheck::default(),
            history_check: HistoryCheck::default(),
            headers,
            indexes,
            targets: OnceLock::new(),
            allows_any_server_user: false,
            fetch_lock: Default::default(),
            proof: Default::default(),
        }
    }

    /// Returns the listed nodes, the preferred one first. It needs a tokio runtime.
    pub fn get_targets(&self) -> &[Arc<Target>] {
        self.targets.get_or_init(|| {
            (self.indexes.iter().zip(self.headers.connectors.clone()))
                .map(|(index, connector)| {
                    Target::new(
                        self.headers.network.id,
                        *index,
                        connector,
                        self.allows_any_server_user,
                    )
                    .into()
                })
                .collect()
        })
    }

    /// Returns the configuration whose members are believed.
    pub fn get_latest(&self) -> Option<Arc<Configuration>> {
        Some(self.lock_trust().get_current_epoch()?.configuration.clone())
    }

    pub fn lock_trust(&self) -> MutexGuard<'_, TrustState> {
        self.trust.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns the network with the size and the parameters of the latest verified configuration.
    pub fn get_network(&self) -> Network {
        self.lock_trust().get_network()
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
                let (started_at, result) = (Instant::now(), self.wait_for_quorum().await);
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
                let epoch = tracker.lock_trust().get_current_epoch().cloned();
                let result = match epoch {
                    // This quorum need share no honest member with one of an earlier epoch.
                    Some(epoch) => (quorum.find_quorum_height(&epoch.configuration))
                        .map(|height| height.max(epoch.handover_height)),
                    None => Err(format!(
                        "no validator has signed its status in epoch {} or later",
                        tracker.headers.verifier.get_epoch()
                    )),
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

    /// Calls [`Connector::fetch_missing_keys`] with the client's verifier.
    pub async fn fetch_missing_keys(
        &self,
        connector: &Connector,
        certified: &CertifiedHeader,
    ) -> Result<(), ClientError> {
        let (network, verifier) = (&self.headers.network, &self.headers.verifier);
        connector
            .fetch_missing_keys(certified, network, verifier)
            .await
    }

    pub fn has_reached(&self, epoch: u64) -> bool {
        self.lock_trust().has_reached(epoch)
    }

    /// Verifies the configuration of `epoch`, unless a later one is known.
    pub async fn fetch_configuration(
        &self,
        connector: &Connector,
        epoch: u64,
    ) -> Result<(), ClientError> {
        if self.has_reached(epoch) {
            return Ok(());
        }
        let (network, verifier) = (&self.headers.network, &self.headers.verifier);
        let result = if epoch == 0 {
            let genesis = connector.get_genesis().await?;
            self.lock_trust().add_genesis(&genesis)
        } else {
            let handover = connector
                .get_handover(Some(epoch), network, verifier)
                .await?;
            let handover = handover.ok_or_else(|| {
                connector.create_error(format!(
                    "the node does not prove the members of epoch {epoch}"
                ))
            })?;
            self.lock_trust().add_handover(&handover)
        };
        result.map_err(|error| connector.create_error(error))
    }

    /// Adopts the node's latest handover, if it has one, and returns the digest of its header.
    pub async fn fetch_latest_handover(
        &self,
        connector: &Connector,
    ) -> Result<Option<Digest>, ClientError> {
        let (network, verifier) = (&self.headers.network, &self.headers.verifier);
        let Some(handover) = connector.get_handover(None, network, verifier).await? else {
            return Ok(None);
        };
        let result = self.lock_trust().add_handover(&handover);
        result.map_err(|error| connector.create_error(error))?;
        Ok(Some(handover.certified.header.compute_digest()))
    }
}
