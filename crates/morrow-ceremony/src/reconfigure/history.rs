//! Keeps a change from removing the only members that store old blocks.
//!
//! Validators cannot enforce this, because a hostile member could then veto its own removal.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use morrow_types::{Change, MemberId, RangeList, get_default_quorum, get_fault_count};

use super::network::RunningNetwork;

/// Fails if a member in `removed` may store older blocks than every member of `change` that answers,
/// or if too few of those hold the sender index.
pub(super) fn check_history(
    network: &RunningNetwork,
    current: &Change,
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
    check_sender_index(network, current, change)
}

/// Fails if `change` may leave too few holders of the sender index of pruned blocks.
pub(super) fn check_sender_index(
    network: &RunningNetwork,
    current: &Change,
    change: &Change,
) -> Result<()> {
    let statuses = network.call_validators(async |connector| connector.get_status().await)?;
    let (mut claims, mut first_height) = (BTreeMap::new(), u64::MAX);
    for id in current.iter_member_ids() {
        let mut own_statuses = statuses
            .iter()
            .filter(|it| it.validator_index == u32::from(id.0) && it.durable_height > 0);
        let claim = own_statuses.find_map(|status| {
            let indexed = borsh::from_slice(&status.indexed_heights).ok()?;
            // The blocks of a removed member do not replace the index after the change.
            if change.find_member(id).is_some() {
                first_height = first_height.min(status.first_height);
            }
            Some(indexed)
        });
        claims.insert(id, claim);
    }
    // A relayed claim can be seconds old, so it does not stand in for a listed member that is down.
    let is_list_short = network.connectors.len() < claims.len();
    if is_list_short && claims.values().flatten().count() < get_default_quorum(claims.len()) {
        add_relayed_claims(network, &mut claims);
    }
    check_index_holders(
        &claims,
        first_height,
        &Vec::from_iter(change.iter_member_ids()),
    )
}

/// Fills in each unknown claim that all answering validators have received from its member, as a
/// short node list needs. One correct validator in the list therefore prevents a false entry.
fn add_relayed_claims(
    network: &RunningNetwork,
    claims: &mut BTreeMap<MemberId, Option<RangeList>>,
) {
    let answers = network.call_validators(async |connector| {
        let members = connector.get_membership().await?.members;
        Ok(BTreeMap::from_iter(members.iter().filter_map(|member| {
            let indexed: RangeList = borsh::from_slice(&member.indexed_heights).ok()?;
            Some((member.id, indexed))
        })))
    });
    // Observers do not answer this call. The claims then stay unknown.
    let answers = answers.unwrap_or_default();
    for (id, claim) in claims.iter_mut().filter(|(_, claim)| claim.is_none()) {
        let mut relayed = answers.iter().map(|answer| answer.get(&id.0.into()));
        let first = relayed.next().flatten();
        *claim = first
            .filter(|_| relayed.all(|other| other == first))
            .cloned();
    }
}

/// Only f + 1 holders of the index of pruned blocks can confirm a listing, or supply a joiner.
/// `claims` has the indexed heights of each current member, or `None` if they are unknown, and
/// `first_height` is the lowest block that a next member stores.
fn check_index_holders(
    claims: &BTreeMap<MemberId, Option<RangeList>>,
    first_height: u64,
    next_members: &[MemberId],
) -> Result<()> {
    let [current_count, required_count] =
        [claims.len(), next_members.len()].map(|count| get_fault_count(count) + 1);
    let ranges = claims.values().flatten().flat_map(RangeList::as_slice);
    let bounds = BTreeSet::from_iter(ranges.flat_map(|range| [range.start, range.end]));
    for &height in bounds.range(..first_height) {
        let count_members = |is_staying: bool, is_holder: Option<bool>| {
            let is_match = |(id, claim): &(&MemberId, &Option<RangeList>)| {
                claim.as_ref().map(|it| it.contains(height)) == is_holder
                    && next_members.contains(id) == is_staying
            };
            claims.iter().filter(is_match).count()
        };
        // In the worst case, every unknown member that leaves is a holder, and of those that stay only
        // as many as give the index f + 1 holders now.
        let known_count = count_members(true, Some(true));
        let leaving_count = count_members(false, Some(true)) + count_members(false, None);
        let holder_count = known_count.max(current_count.saturating_sub(leaving_count));
        let is_already_lost = holder_count > known_count + count_members(true, None);
        if is_already_lost || holder_count >= required_count {
            continue;
        }
        let answer_count = claims.values().flatten().count();
        ensure!(
            answer_count >= get_default_quorum(claims.len()),
            "only {answer_count} of {} members have reported their sender index of pruned blocks, which is too few to \
             show that new keys can pay after this change. Use --nodes or --directory with a list of all members",
            claims.len()
        );
        bail!(
            "{known_count} of {required_count} required next members report the sender index of the pruned block at \
             height {height}, without which no new key can pay. Wait for /safez?operation=restart on every member, and \
             change fewer members at once, or accept that loss with --allow-history-loss"
        );
    }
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

    /// Each member indexes every height except for its entry of `gaps`, or is down.
    fn is_change_accepted(
        first_height: u64,
        gaps: [Option<Range<u64>>; 4],
        next_ids: Range<u16>,
    ) -> bool {
        let to_claim = |gap: Range<u64>| {
            RangeList::from_ascending([1..gap.start, gap.end..u64::MAX].into_iter())
        };
        let claims = (0..).map(MemberId).zip(gaps.map(|gap| gap.map(to_claim)));
        let next_members = Vec::from_iter(next_ids.map(MemberId));
        check_index_holders(&claims.collect(), first_height, &next_members).is_ok()
    }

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
            let gaps = indexed_heights.map(|height| Some(1..height));
            let actual = is_change_accepted(first_height, gaps, next_ids);
            assert_eq!(actual, is_accepted, "{indexed_heights:?}");
        }
    }

    #[test]
    fn member_that_is_down_may_hold_the_sender_index() {
        let gaps = [Some(1..1), None, Some(1..90), Some(1..90)];
        assert!(!is_change_accepted(90, gaps.clone(), 1..5));
        assert!(is_change_accepted(90, gaps, 0..4));
        assert!(is_change_accepted(
            90,
            [Some(1..1), None, Some(1..1), Some(1..1)],
            1..5
        ));
    }

    #[test]
    fn refusal_for_too_few_answers_names_the_node_list() {
        let claim = RangeList::from_ascending(std::iter::once(1..u64::MAX));
        let claims = (0..4).map(|id| (MemberId(id), (id == 1).then(|| claim.clone())));
        let result = check_index_holders(&claims.collect(), 90, &[1, 2, 3, 4].map(MemberId));
        assert!(result.unwrap_err().to_string().contains("--nodes"));
    }

    #[test]
    fn heights_below_a_gap_need_holders_too() {
        let gaps = [1..1, 10..20, 30..40, 10..20].map(Some);
        assert!(!is_change_accepted(90, gaps, 1..5));
        let gaps = [1..1, 10..20, 30..40, 50..60].map(Some);
        assert!(is_change_accepted(90, gaps, 1..5));
    }
}
