//! What the members' claims say about stopping or wiping a validator.
//!
//! The caller decides which members are in service, because a driver can measure more than the core.

use std::fmt;
use std::ops::Range;

use morrow_types::{
    Inventory, MemberId, RangeList, RetainedHistory, ValidatorIndex, ValidatorSet, get_fault_count,
    get_quorum,
};

use crate::restart::VotingState;
use crate::status::{PackageStatus, Status};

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

/// Returns the lowest height from which the sender indexes of `peer_count` of `inventories` may start.
fn find_index_start(inventories: &[&Inventory], peer_count: usize) -> u64 {
    let get_start = |peer: &&Inventory| {
        peer.indexed
            .as_slice()
            .last()
            .map_or(0, |range| range.start)
    };
    let mut starts = Vec::from_iter(inventories.iter().map(get_start));
    starts.sort_unstable();
    starts.into_iter().take(peer_count).next_back().unwrap_or(0)
}

impl Status {
    /// Returns whether `member` is in service, as far as the core can tell.
    pub fn is_in_service(&self, member: MemberId) -> bool {
        let peer = &self.peers[member.as_usize()];
        let is_healthy = match member == self.index {
            true => self.is_recovered && self.voting == VotingState::Voting,
            false => peer.is_healthy,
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
        let supported_count = get_quorum(self.members.len()) + usize::from(spare_count);
        linked_count.min(supported_count.max(self.count_mutual_links(is_independent)))
    }

    fn count_mutual_links(&self, is_in_service: impl Fn(MemberId) -> bool) -> usize {
        let timely_voters = Vec::from_iter(self.members.iter().map(|member| {
            let claim = self.peers[member.as_usize()].claim.as_ref();
            claim.map_or_else(ValidatorSet::default, |claim| claim.timely_voters)
        }));
        let indexes = (0..self.members.len() as u16).map(ValidatorIndex);
        let mut remaining: ValidatorSet =
            (indexes.filter(|index| is_in_service(self.members[index.as_usize()]))).collect();
        let is_linked = |left: ValidatorIndex, right: ValidatorIndex| {
            left == right
                || (timely_voters[left.as_usize()].contains(right)
                    && timely_voters[right.as_usize()].contains(left))
        };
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

    /// Returns whether `quorum` linked validators stay in service if any one validator stops, and a
    /// quorum also remains after any pending change.
    pub fn is_safe_to_stop(&self, quorum: usize) -> bool {
        let has_spare_member = |change: &PackageStatus| {
            change
                .iter_absent_members(|member| self.may_lose_clock_support(change, member))
                .count()
                < get_fault_count(change.members.len())
        };
        self.members.contains(&self.index)
            && self.is_in_service(self.index)
            && self.count_linked_validators(|member| self.is_in_service(member)) > quorum
            && self.packages.iter().all(has_spare_member)
    }

    /// Returns the inventory in the latest claim of `member`.
    pub fn get_inventory(&self, member: MemberId) -> Option<&Inventory> {
        Some(&self.peers.get(member.as_usize())?.claim.as_ref()?.inventory)
    }

    /// Returns whether f + 1 peers claim a part of the sender index that this validator has yet to fetch.
    pub fn lacks_sender_index(&self) -> bool {
        let is_available = |height| {
            let inventories = self.members.iter().filter_map(|id| self.get_inventory(*id));
            inventories.filter(|it| it.indexed.contains(height)).count()
                > get_fault_count(self.members.len())
        };
        self.get_inventory(self.index).is_some_and(|own| {
            (own.indexed.as_slice().iter())
                .any(|range| range.start > 1 && is_available(range.start - 1))
        })
    }

    /// Returns what this validator, which stores `history`, might not get back after a wipe.
    ///
    /// Blocks and handovers prove themselves, so one honest holder among f + 1 is enough. A peer
    /// with a shorter retention period could prune blocks before they are fetched. Nothing certifies
    /// the sender index, so f + 1 honest peers must confirm it. If it is incomplete, its lowest
    /// heights count only where f + 1 members may hold them, because no peer can fetch the others.
    pub fn find_copy_shortage(
        &self,
        history: &RetainedHistory,
        is_in_service: impl Fn(MemberId) -> bool,
    ) -> Option<CopyShortage> {
        let get_inventory = |member| self.get_inventory(member);
        let peers = (self.members.iter().copied())
            .filter(|member| *member != self.index && is_in_service(*member));
        let inventories = Vec::from_iter(peers.filter_map(get_inventory));
        let handovers = get_inventory(self.index).map_or(&[][..], |own| own.handovers.as_slice());
        let fault_count = get_fault_count(self.members.len());
        let unknown_count = self.members.len().saturating_sub(1 + inventories.len());
        let first_height =
            find_index_start(&inventories, fault_count.saturating_sub(unknown_count));
        let mut indexed = history.indexed.clone();
        // A client that trusts this validator needs no further copy of an index from height 1 on.
        if indexed.first().is_some_and(|range| range.start > 1) {
            (indexed.iter_mut()).for_each(|range| range.start = range.start.max(first_height));
        }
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
        requirements.into_iter().find_map(|(kind, required_count)| {
            let holders = inventories.iter().filter(|peer| holds_data(peer, kind));
            let holder_count = holders.count();
            (holder_count < required_count).then_some(CopyShortage {
                kind,
                holder_count,
                required_count,
            })
        })
    }
}
