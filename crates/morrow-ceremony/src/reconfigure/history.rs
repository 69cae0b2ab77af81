//! Keeps a change from removing the only members that store old blocks.
//!
//! Validators cannot enforce this, because a hostile member could then veto its own removal.

use std::ops::Range;

use anyhow::{Result, bail};
use morrow_types::{Change, MemberId};

use super::network::RunningNetwork;

/// Fails if a member in `removed` may store older blocks than every member of `change` that answers.
pub(super) fn check_history(
    network: &RunningNetwork,
    change: &Change,
    removed: &[MemberId],
) -> Result<()> {
    let statuses = network.call_validators(async |connector| connector.get_status().await)?;
    let find_first_height = |members: &[MemberId]| {
        let is_listed = |index| members.iter().any(|id| u32::from(id.0) == index);
        let listed =
            (statuses.iter()).filter(|it| it.durable_height > 0 && is_listed(it.validator_index));
        listed.map(|status| status.first_height).min()
    };
    let end = find_first_height(&Vec::from_iter(change.iter_member_ids())).unwrap_or(1);
    if let Some(start) = find_first_height(removed)
        && is_retained(start..end)
    {
        bail!(
            "only a removed member stores heights {start} to {}. Have it export an archive of them, \
             or accept their loss, and then pass --allow-history-loss",
            end - 1
        );
    }
    let is_silent =
        |id: &&MemberId| (statuses.iter()).all(|status| status.validator_index != u32::from(id.0));
    if let Some(id) = removed.iter().find(is_silent)
        && end > 1
    {
        bail!(
            "member {id} does not answer, and may be the only one that stores heights below {end}. \
             Have it export an archive of them, or accept their loss, and then pass --allow-history-loss"
        );
    }
    Ok(())
}

/// Returns false if a validator may only be about to prune `heights`, which its peers have pruned.
fn is_retained(heights: Range<u64>) -> bool {
    let pruning_interval = morrow_storage::Options::default().manifest_interval_blocks as u64;
    !heights.is_empty() && (heights.start == 1 || heights.end - heights.start > pruning_interval)
}
