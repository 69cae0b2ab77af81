//! Finds the current members, whose claims alone count toward f + 1.
//!
//! The claimants' own reports cannot decide that. After the network has grown, the f hostile
//! members of today are more than f of an earlier epoch, and they would report that one.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use morrow_types::{Configuration, LogHeader, ValidatorIndex, get_quorum};
use tokio::time::Instant;

use super::headers::{HeaderSource, is_recent};
use super::hedge::run_hedged;
use super::{ClientError, Connector};
use crate::expiry::ExpiryRule;

/// How long one search for the current epoch serves further claims, if it succeeds and if it fails.
const PROOF_LIFETIME: Duration = Duration::from_secs(5);
const FAILURE_LIFETIME: Duration = Duration::from_millis(500);

/// The latest verified configuration, which all of a client's connections share.
pub(super) struct EpochTracker {
    pub headers: HeaderSource,
    /// `None` in epoch 0.
    latest: Mutex<Option<Arc<Configuration>>>,
    /// The result of the latest search for the current epoch, and when it expires.
    search: tokio::sync::Mutex<Option<(Result<u64, String>, Instant)>>,
}

impl EpochTracker {
    pub fn new(headers: HeaderSource) -> Self {
        Self {
            headers,
            latest: Mutex::default(),
            search: Default::default(),
        }
    }

    pub fn get_latest(&self) -> Option<Arc<Configuration>> {
        (self.latest.lock().unwrap_or_else(PoisonError::into_inner)).clone()
    }

    /// Returns the rule of the latest verified configuration.
    pub fn create_rule(&self, trusted: Option<ValidatorIndex>) -> ExpiryRule {
        let mut rule = ExpiryRule::new(&self.headers.network, trusted);
        if let Some(configuration) = self.get_latest() {
            rule.enter_epoch(&configuration);
        }
        rule
    }

    /// Must succeed before a claim of the validator at `connector` counts. That validator may also
    /// prove a `claimed_epoch` that is later than any header shows.
    pub async fn prove_epoch(
        self: &Arc<Self>,
        connector: &Connector,
        claimed_epoch: u64,
    ) -> Result<(), ClientError> {
        self.fetch_configuration(connector, claimed_epoch).await?;
        self.prove_current_epoch(None).await
    }

    /// Verifies the configuration of the epoch that a recent certified header names. `header` is a
    /// verified one that the caller holds. If no header is recent by the local clock, the highest
    /// one that two thirds of the listed validators send decides.
    pub async fn prove_current_epoch(
        self: &Arc<Self>,
        header: Option<&LogHeader>,
    ) -> Result<(), ClientError> {
        let epoch = match header.filter(|header| is_recent(&self.headers.network, header)) {
            Some(header) => header.view.get_epoch(),
            None => self.search_current_epoch().await?,
        };
        self.reach_epoch(epoch).await
    }

    /// Verifies the configuration of `epoch`, unless that of a later one is known.
    pub async fn reach_epoch(self: &Arc<Self>, epoch: u64) -> Result<(), ClientError> {
        if self.has_reached(epoch) {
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

    async fn search_current_epoch(&self) -> Result<u64, ClientError> {
        let mut search = self.search.lock().await;
        if let Some((result, expires_at)) = &*search
            && Instant::now() < *expires_at
        {
            return result.clone().map_err(ClientError::UnknownEpoch);
        }
        let min_answer_count = get_quorum(self.headers.connectors.len());
        let (result, lifetime) = match self.headers.find_latest_header(min_answer_count).await {
            (_, Err(error)) => (Err(error.to_string()), FAILURE_LIFETIME),
            (header, Ok(())) => (
                Ok(header.map_or(0, |it| it.view.get_epoch())),
                PROOF_LIFETIME,
            ),
        };
        *search = Some((result.clone(), Instant::now() + lifetime));
        result.map_err(ClientError::UnknownEpoch)
    }

    fn has_reached(&self, epoch: u64) -> bool {
        self.get_latest().map_or(0, |latest| latest.change.epoch) >= epoch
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
        let handover = connector
            .get_handover(Some(epoch), network, &**verifier)
            .await?;
        let handover = handover.ok_or_else(|| {
            connector.create_error(format!("the validator has no handover into epoch {epoch}"))
        })?;
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        if latest.as_ref().is_none_or(|it| it.change.epoch < epoch) {
            *latest = Some(handover.configuration.clone());
        }
        Ok(())
    }
}
