//! Keeps a change from removing the only members that store old blocks.
//!
//! Validators cannot enforce this, because a hostile member could then veto its own removal.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use morrow_types::{Change, MemberId, get_fault_count};

use super::network::RunningNetwork;

/// Fails if a member in `removed` may store older blocks than every member of `change` that answers,
/// or if too few of those hold the sender index.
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
    let next_members = Vec::from_iter(change.iter_member_ids());
    let end = find_first_height(&next_members).unwrap_or(1);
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
    let voters = statuses.iter().filter(|it| it.first_indexed_height > 0);
    let indexed_heights = voters
        .map(|it| (it.validator_index, it.first_indexed_height))
        .collect();
    let members = [&next_members, removed].concat();
    let member_count = statuses.first().map_or(1, |it| it.members.len().max(1));
    check_sender_index(
        &indexed_heights,
        find_first_height(&members).unwrap_or(1),
        member_count,
        &next_members,
    )
}

/// Only f + 1 holders of the index of pruned blocks can confirm a listing, or supply a joiner.
/// `indexed_heights` has the start of each member's index, and `first_height` is the lowest stored block.
fn check_sender_index(
    indexed_heights: &BTreeMap<u32, u64>,
    first_height: u64,
    member_count: usize,
    next_members: &[MemberId],
) -> Result<()> {
    let mut heights = Vec::from_iter(indexed_heights.values().copied());
    heights.sort_unstable();
    let Some(height) = heights
        .get(get_fault_count(member_count))
        .filter(|height| **height < first_height)
    else {
        return Ok(());
    };
    let next_heights = next_members
        .iter()
        .filter_map(|id| indexed_heights.get(&id.0.into()));
    let holder_count = next_heights.filter(|start| *start <= height).count();
    let required_count = get_fault_count(next_members.len()) + 1;
    ensure!(
        holder_count >= required_count,
        "{holder_count} of {required_count} required next members hold the sender index of pruned blocks from \
         height {height}, without which no new key can pay. Wait for /safez on every member, and \
         change fewer members at once, or accept that loss with --allow-history-loss"
    );
    Ok(())
}

/// Returns false if a validator may only be about to prune `heights`, which its peers have pruned.
fn is_retained(heights: Range<u64>) -> bool {
    let pruning_interval = morrow_storage::Options::default().manifest_interval_blocks as u64;
    !heights.is_empty() && (heights.start == 1 || heights.end - heights.start > pruning_interval)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn change_must_leave_enough_holders_of_the_sender_index() {
        for (first_height, indexed_heights, next_ids, is_accepted) in [
            (90, [1, 1, 1, 1], 2..6, true),
            (90, [1, 1, 1, 1], 3..7, false),
            (90, [1, 1, 90, 90], 1..5, false),
            (90, [1, 1, 1, 1], 0..13, false),
            (90, [80, 90, 90, 90], 3..7, true),
            (1, [1, 1, 1, 1], 0..13, true),
        ] {
            let (heights, next_members) = (
                (0..).zip(indexed_heights).collect(),
                Vec::from_iter(next_ids.map(MemberId)),
            );
            let result = check_sender_index(&heights, first_height, 4, &next_members);
            assert_eq!(result.is_ok(), is_accepted, "{indexed_heights:?}");
        }
    }
}
