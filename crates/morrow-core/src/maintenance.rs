//! What the members' claims say about stopping or wiping a validator.
//!
//! The caller decides which members are in service, because a driver can measure more than the core.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use morrow_types::{
    Inventory, MemberId, RangeList, RetainedHistory, ValidatorIndex, ValidatorSet,
    find_common_heights, get_fault_count,
};
use rangemap::RangeSet;

use crate::status::{PackageStatus, Status};
use crate::voting::VotingState;

/// A kind of data that a wipe removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataKind {
    /// The blocks within the retention period.
    Blocks,
    /// The handovers of all epochs.
    Handovers,
    /// The sender index of pruned blocks.
    SenderIndex,
    /// The proofs of misbehavior of all epochs.
    Evidence,
}

/// Data of this validator that too few peers hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyShortage {
    /// The data.
    pub kind: DataKind,
    /// The number of peers in service that claim all of it.
    pub holder_count: usize,
    /// The number that a wipe needs.
    pub required_count: usize,
}

impl fmt::Display for CopyShortage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let data = match self.kind {
            DataKind::Blocks => "all blocks of this validator, for at least its retention period",
            DataKind::Handovers => "all handovers of this validator",
            DataKind::SenderIndex => "the sender index of this validator's pruned blocks",
            DataKind::Evidence => "the same proofs of misbehavior as this validator",
        };
        let (count, required_count) = (self.holder_count, self.required_count);
        write!(
            formatter,
            "{count} of {required_count} required peers keep {data}"
        )
    }
}

fn contains_ranges(list: &RangeList, ranges: &[Range<u64>]) -> bool {
    ranges.iter().all(|range| list.contains_range(range))
}

fn to_range_set(ranges: &[Range<u64>]) -> RangeSet<u64> {
    ranges.iter().cloned().collect()
}

/// Returns the heights that the sender indexes of at least `min_count` of `inventories` cover.
fn find_indexed_heights(inventories: &[&Inventory], min_count: usize) -> RangeSet<u64> {
    find_common_heights(inventories.iter().map(|it| &it.indexed), min_count)
}

/// Counts the object stores of the `peers` that have or will upload each block of `history`.
///
/// Only an archive fetches from another archive, so they count only for heights that this validator's
/// archive takes. A peer is known to upload only the stored blocks above its archived ones.
fn count_stores(peers: &[&Inventory], history: &RetainedHistory) -> usize {
    let heights = &history.blocks;
    let is_fetchable = |first_height| heights.iter().all(|it| it.start >= first_height);
    if !history.archive_first_height.is_some_and(is_fetchable) {
        return 0;
    }
    let get_store_id = |peer: &&Inventory| {
        let archive = peer.archive.as_ref()?;
        let archived = archive.heights.to_range_set();
        let mut held = peer.blocks.to_range_set();
        held.remove(0..archived.last()?.end);
        held.extend(archived);
        (heights.iter().all(|it| held.gaps(it).next().is_none())).then_some(archive.store_id)
    };
    BTreeSet::from_iter(peers.iter().filter_map(get_store_id)).len()
}

impl Status {
    /// Returns whether `member` is in service, as far as the core can tell.
    pub fn is_in_service(&self, member: MemberId) -> bool {
        let peer = &self.peers[member.as_usize()];
        let is_healthy = if member == self.index {
            self.is_recovered && self.voting == VotingState::Voting
        } else {
            peer.is_healthy
        };
        is_healthy && peer.is_timely
    }

    /// Returns the highest k such that each of some members in service exchanges timely votes with k
    /// of them, including itself. With all links intact, that is the number of members in service.
    ///
    /// Proposals and votes are not relayed, so k must be at least a quorum. A false claim can
    /// remove only the links of its sender.
    ///
    /// Members whose votes rely on their peers' clocks all stop voting once too few of those peers
    /// remain. They raise the count only up to a quorum plus the spare ones.
    pub fn count_linked_validators(&self, is_in_service: impl Fn(MemberId) -> bool) -> usize {
        let get_spare_count = |member: MemberId| {
            self.peers[member.as_usize()]
                .claim
                .as_ref()?
                .spare_clock_count
        };
        let linked_count = self.count_mutual_links(&is_in_service);
        let members = self
            .members
            .iter()
            .copied()
            .filter(|member| is_in_service(*member));
        let Some(spare_count) = members.filter_map(get_spare_count).min() else {
            return linked_count;
        };
        let is_independent = |member| is_in_service(member) && get_spare_count(member).is_none();
        let supported_count = self.quorum + usize::from(spare_count);
        linked_count.min(supported_count.max(self.count_mutual_links(is_independent)))
    }

    /// Returns the pairs of members in service of which one gets no timely votes from the other.
    pub fn list_broken_links(
        &self,
        is_in_service: impl Fn(MemberId) -> bool,
    ) -> Vec<[MemberId; 2]> {
        let (indexes, is_linked) = (self.select_indexes(is_in_service), self.create_link_check());
        let pairs = indexes
            .iter()
            .flat_map(|left| indexes.iter().map(move |right| [left, right]));
        let broken = pairs.filter(|[left, right]| left < right && !is_linked(*left, *right));
        broken
            .map(|pair| pair.map(|it| self.members[it.as_usize()]))
            .collect()
    }

    fn select_indexes(&self, is_selected: impl Fn(MemberId) -> bool) -> ValidatorSet {
        let indexes = (0..self.members.len() as u16).map(ValidatorIndex);
        (indexes.filter(|index| is_selected(self.members[index.as_usize()]))).collect()
    }

    /// Returns a function that says whether two members claim timely votes from each other.
    fn create_link_check(&self) -> impl Fn(ValidatorIndex, ValidatorIndex) -> bool {
        let timely_voters = Vec::from_iter(self.members.iter().map(|member| {
            let claim = self.peers[member.as_usize()].claim.as_ref();
            claim.map_or_else(ValidatorSet::default, |claim| claim.timely_voters)
        }));
        move |left, right| {
            left == right
                || (timely_voters[left.as_usize()].contains(right)
                    && timely_voters[right.as_usize()].contains(left))
        }
    }

    fn count_mutual_links(&self, is_in_service: impl Fn(MemberId) -> bool) -> usize {
        let (mut remaining, is_linked) =
            (self.select_indexes(is_in_service), self.create_link_check());
        let mut link_counts = vec![0; self.members.len()];
        for index in remaining.iter() {
            let linked = remaining.iter().filter(|other| is_linked(index, *other));
            link_counts[index.as_usize()] = linked.count();
        }
        let mut max_count = 0;
        while remaining.len() > max_count
            && let Some(index) = (remaining.iter()).min_by_key(|it| link_counts[it.as_usize()])
        {
            max_count = max_count.max(link_counts[index.as_usize()]);
            remaining.remove(index);
            for other in remaining.iter().filter(|other| is_linked(index, *other)) {
                link_counts[other.as_usize()] -= 1;
            }
        }
        max_count
    }

    /// Returns whether the votes of `member` rely on the clocks of peers that `change` may remove or
    /// make too few. A claim does not name those peers.
    pub fn may_lose_clock_support(&self, change: &PackageStatus, member: MemberId) -> bool {
        let claim = (self.peers.get(member.as_usize())).and_then(|peer| peer.claim.as_ref());
        change.members != self.members
            && claim.is_some_and(|claim| claim.spare_clock_count.is_some())
    }

    /// Returns whether a quorum of linked validators stays in service if any one validator stops, and a
    /// quorum also remains after any pending change.
    pub fn is_safe_to_stop(&self) -> bool {
        let has_spare_member = |change: &PackageStatus| {
            change
                .iter_absent_members(|member| self.may_lose_clock_support(change, member))
                .count()
                < change.max_absent_count
        };
        self.members.contains(&self.index)
            && self.is_in_service(self.index)
            && self.count_linked_validators(|member| self.is_in_service(member)) > self.quorum
            && self.packages.iter().all(has_spare_member)
    }

    /// Returns the inventory in the latest claim of `member`.
    pub fn get_inventory(&self, member: MemberId) -> Option<&Inventory> {
        Some(&self.peers.get(member.as_usize())?.claim.as_ref()?.inventory)
    }

    /// Returns the highest range within `gap` whose sender index f + 1 peers claim.
    pub fn find_fetchable_index(&self, gap: &Range<u64>) -> Option<Range<u64>> {
        let peers = self.members.iter().filter(|id| **id != self.index);
        let inventories = Vec::from_iter(peers.filter_map(|id| self.get_inventory(*id)));
        let claimed = find_indexed_heights(&inventories, get_fault_count(self.members.len()) + 1);
        let range = claimed.overlapping(gap).next_back()?;
        Some(range.start.max(gap.start)..range.end.min(gap.end))
    }

    /// Returns whether f + 1 peers claim a part of the sender index that this validator has yet to fetch.
    /// It needs none for archived heights, because the archive answers for them.
    pub fn lacks_sender_index(&self) -> bool {
        self.get_inventory(self.index).is_some_and(|own| {
            let mut indexed = own.indexed.to_range_set();
            let first_known_height = match indexed.first() {
                None => return false,
                Some(lowest) if own.indexed.is_full() => lowest.start.max(2) - 1,
                Some(_) => 1,
            };
            if let Some(archive) = &own.archive {
                indexed.extend(archive.heights.to_range_set());
            }
            (indexed.gaps(&(first_known_height..u64::MAX)))
                .any(|gap| self.find_fetchable_index(&gap).is_some())
        })
    }

    /// Returns what this validator, which stores `history`, might not get back after a wipe.
    ///
    /// Blocks and handovers prove themselves, so one honest holder among f + 1 is enough. A peer
    /// with a shorter retention period could prune blocks before they are fetched. Nothing certifies
    /// the sender index, so f + 1 honest peers must confirm it. If it is incomplete, its
    /// heights count only where f + 1 members may hold them, because no peer can fetch the others.
    /// A pending change can activate before the index is fetched again, so its members count too.
    pub fn find_copy_shortage(
        &self,
        history: &RetainedHistory,
        is_in_service: impl Fn(MemberId) -> bool,
    ) -> Option<CopyShortage> {
        let get_inventory = |member| self.get_inventory(member);
        let list_inventories = |members: &[MemberId]| {
            let peers = (self.members.iter().copied())
                .filter(|id| *id != self.index && members.contains(id) && is_in_service(*id));
            Vec::from_iter(peers.filter_map(get_inventory))
        };
        let inventories = list_inventories(&self.members);
        let handovers = get_inventory(self.index).map_or(&[][..], |own| own.handovers.as_slice());
        let fault_count = get_fault_count(self.members.len());
        let unknown_count = self.members.len().saturating_sub(1 + inventories.len());
        let mut indexed = to_range_set(&history.indexed);
        let covered = &indexed | &to_range_set(&history.blocks);
        let first_stored = history.blocks.first().map(|range| range.start);
        let heights = 1..first_stored
            .max(indexed.last().map(|it| it.end))
            .unwrap_or(1);
        // A client that trusts this validator needs no further copy of a complete index.
        if covered.gaps(&heights).next().is_some() {
            let shared =
                find_indexed_heights(&inventories, fault_count.saturating_sub(unknown_count));
            shared.gaps(&heights).for_each(|gap| indexed.remove(gap));
        }
        let indexed = Vec::from_iter(indexed);
        let evidence_digest = get_inventory(self.index).and_then(|own| own.evidence_digest);
        let holds_data = |peer: &Inventory, kind| match kind {
            DataKind::Blocks => {
                peer.retention_ms.unwrap_or(u64::MAX) >= history.retention_ms.unwrap_or(u64::MAX)
                    && contains_ranges(&peer.blocks, &history.blocks)
            }
            DataKind::Handovers => contains_ranges(&peer.handovers, handovers),
            DataKind::SenderIndex => contains_ranges(&peer.indexed, &indexed),
            DataKind::Evidence => {
                evidence_digest.is_none() || peer.evidence_digest == evidence_digest
            }
        };
        let requirements = [
            (DataKind::Blocks, fault_count + 1),
            (DataKind::Handovers, fault_count + 1),
            (DataKind::SenderIndex, 2 * fault_count + 1),
            (DataKind::Evidence, fault_count + 1),
        ];
        let find_shortage = |inventories: &[&Inventory], (kind, required_count)| {
            let (holders, others): (Vec<&Inventory>, _) =
                inventories.iter().partition(|peer| holds_data(peer, kind));
            let holder_count = holders.len()
                + match kind {
                    DataKind::Blocks => count_stores(&others, history),
                    _ => 0,
                };
            (holder_count < required_count).then_some(CopyShortage {
                kind,
                holder_count,
                required_count,
            })
        };
        let is_affected =
            |change: &&PackageStatus| !indexed.is_empty() && change.members.contains(&self.index);
        let next_shortages = self.packages.iter().filter(is_affected).map(|change| {
            let required_count = get_fault_count(change.members.len()) + 1;
            find_shortage(
                &list_inventories(&change.members),
                (DataKind::SenderIndex, required_count),
            )
        });
        let shortages = requirements.map(|requirement| find_shortage(&inventories, requirement));
        shortages.into_iter().chain(next_shortages).flatten().next()
    }
}
