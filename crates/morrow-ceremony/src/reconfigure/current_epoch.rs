//! Confirms that no other change has activated before a member deals.
//!
//! No block of an epoch follows its handover. So a block that a quorum voted for after the step
//! began shows that the epoch had not ended by then, whatever this member's validator has missed.

use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_client::get_unix_ms;
use morrow_dkg::LocalEpoch;
use morrow_types::Change;

use super::KeyStore;

/// How much longer than usual the block may take, as after failed views or a restart.
const BLOCK_DELAY_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Waits until the validator has stored a new block of the epoch of `current`, or a later handover.
pub(super) fn confirm_epoch(store: &KeyStore, current: &Change) -> Result<LocalEpoch> {
    let skew_ms = current.parameters.clock_skew_ms;
    // Validators vote for a proposal whose time is up to `skew_ms` ahead of their clocks.
    let min_clock_ms = get_unix_ms() + skew_ms;
    let usual_delay = Duration::from_millis(skew_ms + current.parameters.block_interval_ms);
    let deadline = Instant::now() + usual_delay + BLOCK_DELAY_TIMEOUT;
    let initial_block = store.read_last_block_time()?;
    loop {
        // A block that is further ahead than two clocks may differ shows that some clock is wrong,
        // and its time then says nothing about its age.
        let clock_range = min_clock_ms..=get_unix_ms() + 2 * skew_ms;
        let block = store.read_last_block_time()?;
        let local = LocalEpoch {
            epoch: store.read_latest_configuration()?.change.epoch,
            is_confirmed: block != initial_block
                && block.is_some_and(|(epoch, clock_ms)| {
                    epoch == current.epoch && clock_range.contains(&clock_ms)
                }),
        };
        if local.is_confirmed || local.epoch > current.epoch || Instant::now() >= deadline {
            return Ok(local);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}
