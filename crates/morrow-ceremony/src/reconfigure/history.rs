//! Keeps a change from removing the only members that store old blocks.
//!
//! Validators cannot enforce this, because a hostile member could then veto its own removal.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use morrow_api::proto::{GetStatusResponse, Member};
use morrow_types::{
    Change, MemberId, RangeList, find_common_heights, get_default_quorum, get_fault_count,
};
use rangemap::RangeSet;

use super::network::RunningNetwork;

const ALL_HEIGHTS: Range<u64> = 1..u64::MAX;

/// What the current members claim to hold. `None` is unknown.
struct Claims {
    /// The heights of their blocks.
    stored: BTreeMap<MemberId, Option<RangeList>>,
    /// The heights of their blocks and their sender indexes.
    indexed: BTreeMap<MemberId, Option<RangeList>>,
    /// The `first_height` of each member that has answered itself.
    first_heights: BTreeMap<MemberId, u64>,
}

impl Claims {
    fn fetch(network: &RunningNetwork, current: &Change) -> Result<Self> {
        let answers = network.call_validators(async |connector| {
            Ok((connector.get_member(), connector.get_status().await?))
        })?;
        let mut claims = Self::from_statuses(current, &answers);
        // A relayed claim can be seconds old, so it does not stand in for a listed member that is down.
        let member_count = claims.indexed.len();
        if network.connectors.len() < member_count
            && claims.indexed.values().flatten().count() < get_default_quorum(member_count)
        {
            claims.add_relayed_claims(network);
        }
        Ok(claims)
    }

    /// Each of `answers` has the member that the node list names for its address, if it names one.
    fn from_statuses(current: &Change, answers: &[(Option<MemberId>, GetStatusResponse)]) -> Self {
        let find_status = |id: MemberId| {
            let mut answers = answers.iter().filter(|(listed, status)| {
                listed.is_none_or(|it| it == id) && status.validator_index == u32::from(id.0)
            });
            answers.next().map(|(_, status)| status)
        };
        let collect_claims = |decode: fn(&GetStatusResponse) -> Option<RangeList>| {
            let get_claim = |id| decode(find_status(id).filter(|it| it.durable_height > 0)?);
            current
                .iter_member_ids()
                .map(|id| (id, get_claim(id)))
                .collect()
        };
        let get_first_height = |id| {
            let status = find_status(id)?;
            Some((
                id,
                if status.durable_height > 0 {
                    status.first_height.max(1)
                } else {
                    u64::MAX
                },
            ))
        };
        Self {
            stored: collect_claims(|status| match status.stored_heights.is_empty() {
                // Earlier releases report only where their blocks begin.
                true => Some(RangeList::from_ascending(std::iter::once(
                    status.first_height..u64::MAX,
                ))),
                false => borsh::from_slice(&status.stored_heights).ok(),
            }),
            indexed: collect_claims(|status| borsh::from_slice(&status.indexed_heights).ok()),
            first_heights: current
                .iter_member_ids()
                .filter_map(get_first_height)
                .collect(),
        }
    }

    /// Fills in each unknown claim that all answering validators have received from its member, as a
    /// short node list needs. One correct validator in the list therefore prevents a false entry.
    fn add_relayed_claims(&mut self, network: &RunningNetwork) {
        let answers = network
            .call_validators(async |connector| Ok(connector.get_membership().await?.members));
        // Observers do not answer this call. The claims then stay unknown.
        let answers = answers.unwrap_or_default();
        let list_relayed = |id: &MemberId, select: fn(&Member) -> &[u8]| {
            let decode = |members: &Vec<Member>| {
                let member = members.iter().find(|it| it.id == u32::from(id.0))?;
                borsh::from_slice::<RangeList>(select(member)).ok()
            };
            Option::<Vec<_>>::from_iter(answers.iter().map(decode)).filter(|it| !it.is_empty())
        };
        for (id, claim) in self.indexed.iter_mut().filter(|(_, it)| it.is_none()) {
            let relayed = list_relayed(id, |it| &it.indexed_heights);
            *claim = relayed
                .filter(|it| it.is_sorted_by(RangeList::eq))
                .and_then(|mut it| it.pop());
        }
        // Each validator hears of a pruning at another moment, so the common heights count.
        for (id, claim) in self.stored.iter_mut().filter(|(_, it)| it.is_none()) {
            let heights = list_relayed(id, |it| &it.stored_heights)
                .map(|it| find_common_heights(&it, it.len()));
            *claim = heights.map(|it| RangeList::from_ascending(it.into_iter()));
        }
    }

    /// Returns the number of staying members whose blocks are known, and the heights that f + 1 of them
    /// claim, so that one claim is true.
    fn find_kept_heights(&self, next_members: &[MemberId]) -> (usize, RangeSet<u64>) {
        let claims = Vec::from_iter(
            next_members
                .iter()
                .filter_map(|id| self.stored.get(id)?.as_ref()),
        );
        let min_count = get_fault_count(self.stored.len()) + 1;
        (claims.len(), find_common_heights(claims, min_count))
    }

    /// Returns the heights that the member `id` may store, which are all if it has not answered.
    fn find_possible_heights(&self, id: MemberId) -> RangeSet<u64> {
        let Some(&first_height) = self.first_heights.get(&id) else {
            return [ALL_HEIGHTS].into();
        };
        let mut heights = find_common_heights(self.stored.get(&id).into_iter().flatten(), 1);
        // The list omits a failing archive, and the lowest of too many ranges.
        let unlisted = first_height..heights.first().map_or(u64::MAX, |it| it.start);
        heights.extend(Some(unlisted).filter(|it| !it.is_empty()));
        heights
    }

    fn check_blocks(&self, next_members: &[MemberId], removed: &[MemberId]) -> Result<()> {
        let (answer_count, kept) = self.find_kept_heights(next_members);
        let fault_count = get_fault_count(self.stored.len());
        for id in removed {
            let heights = self.find_possible_heights(*id);
            let mut lost = heights.iter().flat_map(|it| kept.gaps(it));
            // Blocks with early ids stay below `first_height`.
            let first_height =
                (heights.first().map(|it| it.start)).max(self.first_heights.get(id).copied());
            let Some(Range { start, end }) =
                lost.find(|it| Some(it.start) > first_height || is_retained(it.clone()))
            else {
                continue;
            };
            ensure!(
                answer_count > fault_count,
                "{answer_count} of {} required staying members have reported their blocks. Use --nodes or --directory \
                 with a list of all members, remove fewer members at once, or pass --allow-history-loss",
                fault_count + 1
            );
            let (last, advice) = (
                end - 1,
                "Have it export an archive of them, or accept their loss, and then pass --allow-history-loss",
            );
            ensure!(
                self.first_heights.contains_key(id),
                "member {id} does not answer, and may be the only one that stores heights {start} to {last}. {advice}"
            );
            bail!(
                "only a removed member stores heights {start} to {last}, apart from at most {fault_count} whose claims \
                 may be false. It is member {id}. {advice}"
            );
        }
        Ok(())
    }

    fn check_sender_index(&self, next_members: &[MemberId]) -> Result<()> {
        // The blocks of a removed member do not replace the index after the change.
        let (_, kept) = self.find_kept_heights(next_members);
        let first_height = kept.get(&(u64::MAX - 1)).map_or(u64::MAX, |it| it.start);
        check_index_holders(&self.indexed, first_height, next_members)
    }
}

/// Fails if a member in `removed` may store a block that at most f members of `change` claim, or if too
/// few of those hold the sender index.
pub(super) fn check_history(
    network: &RunningNetwork,
    current: &Change,
    change: &Change,
    removed: &[MemberId],
) -> Result<()> {
    let next_members = Vec::from_iter(change.iter_member_ids());
    let claims = Claims::fetch(network, current)?;
    claims.check_blocks(&next_members, removed)?;
    claims.check_sender_index(&next_members)
}

/// Fails if `change` may leave too few holders of the sender index of pruned blocks.
pub(super) fn check_sender_index(
    network: &RunningNetwork,
    current: &Change,
    change: &Change,
) -> Result<()> {
    Claims::fetch(network, current)?.check_sender_index(&Vec::from_iter(change.iter_member_ids()))
}

/// Only f + 1 holders of the index of pruned blocks can confirm a listing, or supply a joiner.
/// `claims` has the indexed heights of each current member, or `None` if they are unknown, and
/// the next members store every block from `first_height` on.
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
    use morrow_crypto::Bls;
    use morrow_types::{Configuration, Genesis, Parameters, encode};

    use super::*;

    /// Each answer has the listed member, the member that it claims to be, its `first_height`, and the gap
    /// in its blocks. Member 4 of five is removed.
    fn check_removal(answers: &[(u16, u32, u64, Range<u64>)]) -> Result<(), String> {
        let (genesis, _) = Genesis::deal::<Bls>(5, 4, Parameters::default(), [1; 32]);
        let answers = Vec::from_iter(answers.iter().map(|(listed, index, first_height, gap)| {
            let ranges = RangeSet::from([gap.clone()]);
            let stored =
                RangeList::from_ascending(Vec::from_iter(ranges.gaps(&ALL_HEIGHTS)).into_iter());
            let status = GetStatusResponse {
                validator_index: *index,
                durable_height: 2_000,
                first_height: *first_height,
                stored_heights: encode(&stored).into(),
                ..Default::default()
            };
            (Some(MemberId(*listed)), status)
        }));
        let claims = Claims::from_statuses(&Configuration::from_genesis(&genesis).change, &answers);
        (claims.check_blocks(&[0, 1, 2, 3].map(MemberId), &[MemberId(4)]))
            .map_err(|it| it.to_string())
    }

    #[test]
    fn removal_needs_more_than_f_staying_holders_of_each_block() {
        let (whole, pruned) = (
            |id: u16| (id, u32::from(id), 1, 0..1),
            |id: u16| (id, u32::from(id), 900, 1..900),
        );
        assert_eq!(
            check_removal(&[whole(0), whole(1), pruned(2), whole(4)]),
            Ok(())
        );
        assert_eq!(
            check_removal(&[pruned(0), pruned(1), (4, 4, 800, 1..800)]),
            Ok(())
        );
        for (answers, expected) in [
            (vec![whole(4)], "--nodes"),
            (
                vec![whole(0), pruned(1), pruned(2), whole(4)],
                "heights 1 to 899",
            ),
            // An unread archive, and one with a gap.
            (
                vec![whole(0), (1, 1, 1, 1..900), whole(4)],
                "heights 1 to 899",
            ),
            (
                vec![whole(0), (1, 1, 1, 30..40), whole(4)],
                "heights 30 to 39",
            ),
            // One node answers as another member.
            (
                vec![whole(0), (3, 1, 1, 0..1), pruned(1), whole(4)],
                "heights 1 to 899",
            ),
            (
                vec![pruned(0), pruned(1), (3, 4, 900, 1..900)],
                "member 4 does not answer",
            ),
            // The removed member's archive is failing.
            (
                vec![pruned(0), pruned(1), (4, 4, 1, 1..900)],
                "heights 1 to 899",
            ),
        ] {
            let message = check_removal(&answers).unwrap_err();
            assert!(message.contains(expected), "{answers:?}: {message}");
        }
    }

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
