//! The settings of a [`Submitter`](super::Submitter).

use std::time::Duration;

use morrow_api::HEARTBEAT_INTERVAL;
use morrow_crypto::hash_parts;
use morrow_types::{Network, TransferRef, ValidatorIndex};

/// Which validators to use, whom to trust and how long to wait.
#[derive(Clone, Debug)]
pub struct SubmitterConfig {
    /// The validators that the driver can reach, each once, in the order of failover.
    pub validators: Vec<ValidatorIndex>,
    /// A validator whose `expired` is believed alone. If it lies, the bank may pay twice.
    pub trusted: Option<ValidatorIndex>,
    /// The time from a submission to the outcome `Unknown`.
    pub timeout: Duration,
    /// The time after which a receipt is overdue. The validators' delay estimate extends it.
    pub attempt_timeout: Duration,
    /// The time without any message after which a validator is unresponsive. A driver that
    /// delivers no heartbeats sets `Duration::MAX`.
    pub silence_timeout: Duration,
    /// Whether a lasting overload ends the excess submissions at once as `Unknown`. Otherwise they
    /// wait for up to `timeout`, which suits a batch that is submitted all at once.
    pub sheds_overload: bool,
    /// Checks a claim of `invalid`. Only a simulation with model signatures replaces it.
    pub is_validly_signed: fn(TransferRef<'_>, &Network) -> bool,
}

impl SubmitterConfig {
    /// Uses every validator, trusts none, and derives the timeouts from genesis.
    pub fn new(network: &Network) -> Self {
        let delay_bound = Duration::from_millis(network.parameters.delay_bound_ms);
        let attempt_timeout = compute_attempt_timeout(network, delay_bound);
        Self {
            validators: network.iter_validators().collect(),
            trusted: None,
            timeout: Duration::from_secs(60).max(10 * attempt_timeout),
            attempt_timeout,
            silence_timeout: 3 * HEARTBEAT_INTERVAL + 2 * delay_bound,
            sheds_overload: false,
            is_validly_signed: |transfer, network| transfer.verify(network).is_ok(),
        }
    }

    /// Gives `validators` the order that `seed` determines. Each client needs its own secret seed,
    /// or hostile validators could be adjacent in the order, and first for every client.
    pub fn shuffle_validators(&mut self, seed: u64) {
        let compute_rank =
            |index: &ValidatorIndex| hash_parts(&[&seed.to_le_bytes(), &index.0.to_le_bytes()]).0;
        self.validators.sort_by_cached_key(compute_rank);
    }
}

/// Returns the wait for a proposal, six message delays between validators and two to the client.
pub(super) fn compute_attempt_timeout(network: &Network, delay: Duration) -> Duration {
    Duration::from_millis(network.parameters.block_interval_ms) + 8 * delay
}
