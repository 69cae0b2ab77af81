//! Holds the submissions that f + 1 members call expired, until those are proven to be current.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::ClientError;
use super::epoch_tracker::EpochTracker;

/// The pause after a failed proof.
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub enum ProofResult {
    Proven,
    /// Too few members are ready at present.
    Failed,
    /// The node list is too short for any proof.
    Impossible,
}

pub struct ExpiryQueue<T> {
    epochs: Arc<EpochTracker>,
    /// The entries of the running proof. A later entry needs a later proof.
    proving: Vec<T>,
    waiting: Vec<T>,
    /// The latest deadline of any entry.
    deadline: Instant,
    proofs: JoinSet<ProofResult>,
}

impl<T> ExpiryQueue<T> {
    pub fn new(epochs: Arc<EpochTracker>) -> Self {
        Self {
            epochs,
            proving: Vec::new(),
            waiting: Vec::new(),
            deadline: Instant::now(),
            proofs: JoinSet::new(),
        }
    }

    pub fn count_entries(&self) -> usize {
        self.proving.len() + self.waiting.len()
    }

    pub fn take_entries(&mut self) -> Vec<T> {
        self.proving
            .drain(..)
            .chain(self.waiting.drain(..))
            .collect()
    }

    pub fn push(&mut self, entry: T, deadline: Instant) {
        self.waiting.push(entry);
        self.deadline = self.deadline.max(deadline);
    }

    /// Returns the result of the next proof and the entries that it covers, or `None` if the queue
    /// is empty. Cancelling it loses nothing.
    pub async fn wait_for_proof(&mut self) -> Option<(ProofResult, Vec<T>)> {
        if self.proving.is_empty() && !self.waiting.is_empty() {
            std::mem::swap(&mut self.proving, &mut self.waiting);
            let proof = timeout_at(self.deadline, run_proof(self.epochs.clone()));
            self.proofs
                .spawn(async { proof.await.unwrap_or(ProofResult::Failed) });
        }
        let result = self
            .proofs
            .join_next()
            .await?
            .unwrap_or(ProofResult::Failed);
        Some((result, std::mem::take(&mut self.proving)))
    }
}

async fn run_proof(epochs: Arc<EpochTracker>) -> ProofResult {
    match epochs.prove_current_epoch().await {
        Ok(()) => ProofResult::Proven,
        Err(ClientError::TooFewNodes { .. }) => ProofResult::Impossible,
        Err(error) => {
            tracing::debug!(%error, "an expiry is unconfirmed");
            sleep(RETRY_DELAY).await;
            ProofResult::Failed
        }
    }
}
