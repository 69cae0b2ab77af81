//! Confirms that no other change has activated before a member deals.
//!
//! No block of an epoch follows its handover. So a block that a quorum voted for after the step
//! began shows that the epoch had not ended by then, whatever this member's validator has missed.
//!
//! That block is dated by this machine's clock. So a quorum must also answer, in the same epoch, a
//! query that the validator sent after the step began, which holds with any clock.

use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_client::get_unix_ms;
use morrow_dkg::LocalEpoch;
use morrow_node::fetch_status_report;
use morrow_types::Change;
use serde::Deserialize;

use super::KeyStore;

/// How much longer than usual the block may take, as after failed views or a restart.
const BLOCK_DELAY_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The validator queries its peers at least once in this many of its silence timeouts.
const QUERY_SILENCE_TIMEOUTS: u32 = 3;

/// A part of `/status.json`.
#[derive(Deserialize)]
struct StatusReport {
    silence_timeout_ms: u32,
    status_age_ms: u64,
    status: ValidatorStatus,
}

#[derive(Deserialize)]
struct ValidatorStatus {
    epoch: u64,
    confirmation_age_ms: Option<u64>,
}

impl StatusReport {
    fn confirms_epoch(&self, epoch: u64, max_age: Duration) -> bool {
        self.status.epoch == epoch
            && (self.status.confirmation_age_ms).is_some_and(|age_ms| {
                Duration::from_millis(age_ms.saturating_add(self.status_age_ms)) < max_age
            })
    }
}

/// Waits until the validator has a new block and new answers in the epoch of `current`, or a later
/// handover.
pub(super) fn confirm_epoch(store: &KeyStore, current: &Change) -> Result<LocalEpoch> {
    let skew_ms = current.parameters.clock_skew_ms;
    // Validators vote for a proposal whose time is up to `skew_ms` ahead of their clocks.
    let min_clock_ms = get_unix_ms() + skew_ms;
    let usual_delay = Duration::from_millis(skew_ms + current.parameters.block_interval_ms);
    let started_at = Instant::now();
    let initial_block = store.read_last_block_time()?;
    loop {
        // Taken before the request, so that a slow response cannot make an old query look new.
        let elapsed = started_at.elapsed();
        let report = fetch_status_report::<StatusReport>(store.config.http.listen);
        let (has_answers, silence_timeout_ms) = report.as_ref().map_or((false, 0), |report| {
            (
                report.confirms_epoch(current.epoch, elapsed),
                report.silence_timeout_ms,
            )
        });
        let query_delay = Duration::from_millis(silence_timeout_ms.into()) * QUERY_SILENCE_TIMEOUTS;
        // A block that is further ahead than two clocks may differ shows that some clock is wrong,
        // and its time then says nothing about its age.
        let clock_range = min_clock_ms..=get_unix_ms() + 2 * skew_ms;
        let block = store.read_last_block_time()?;
        let local = LocalEpoch {
            epoch: store.read_latest_configuration()?.change.epoch,
            is_confirmed: has_answers
                && block != initial_block
                && block.is_some_and(|(epoch, clock_ms)| {
                    epoch == current.epoch && clock_range.contains(&clock_ms)
                }),
        };
        if local.is_confirmed
            || local.epoch > current.epoch
            || elapsed >= usual_delay.max(query_delay) + BLOCK_DELAY_TIMEOUT
        {
            if let Err(error) = report {
                tracing::warn!("cannot read the validator's status at http.listen: {error:#}");
            }
            return Ok(local);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
