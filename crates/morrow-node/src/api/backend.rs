//! What the gRPC server needs from the process behind it, a validator or an observer.

use std::ops::RangeInclusive;
use std::sync::Arc;

use morrow_types::{Height, MemberId};

use super::access::Authenticator;
use super::client::Client;
use super::stream_pacer::StreamPolicy;
use crate::metrics::Metrics;
use crate::snapshot::SnapshotCell;

#[derive(Clone)]
pub struct Backend {
    pub clients: Vec<Arc<Client>>,
    pub health: Arc<dyn Health>,
    pub metrics: Arc<Metrics>,
}

pub struct LogState {
    /// A block is durable shortly before it is readable, and no answer may omit it.
    pub durable_height: Height,
    pub is_ready: bool,
    /// The heights that no reachable source has. Storage may have found further gaps since.
    pub unavailable_gaps: Vec<RangeInclusive<Height>>,
}

impl LogState {
    /// Returns whether no reachable source has any block of `gap`.
    pub fn is_gap_pruned(&self, gap: &RangeInclusive<Height>) -> bool {
        (self.unavailable_gaps.iter())
            .any(|range| range.contains(gap.start()) && range.contains(gap.end()))
    }
}

pub trait Health: Send + Sync {
    fn get_log_state(&self) -> LogState;

    /// Records why no client can use the API, such as an expired certificate.
    fn set_api_problem(&self, problem: Option<&'static str>);

    /// Returns whether the log may have blocks from after the removal of `member`, or with `None`,
    /// of any member.
    fn is_member_excluded(&self, member: Option<MemberId>) -> bool;

    /// Like [`Self::is_member_excluded`], for any member whose id is at least `first_id`.
    fn has_departure_from(&self, first_id: MemberId) -> bool;

    /// Returns the member that runs this node, if it is a validator.
    fn get_own_member(&self) -> Option<MemberId> {
        None
    }
}

impl Health for SnapshotCell {
    fn get_log_state(&self) -> LogState {
        let snapshot = self.get();
        LogState {
            durable_height: snapshot.status.durable_height,
            is_ready: snapshot.is_ready(),
            unavailable_gaps: if snapshot.status.has_all_available_blocks() {
                snapshot.status.unavailable_gaps.clone()
            } else {
                Vec::new()
            },
        }
    }

    fn set_api_problem(&self, problem: Option<&'static str>) {
        SnapshotCell::set_api_problem(self, problem);
    }

    fn get_own_member(&self) -> Option<MemberId> {
        Some(self.get().status.index)
    }

    fn is_member_excluded(&self, member: Option<MemberId>) -> bool {
        let snapshot = self.get();
        // A bank may always read what its own validator stores.
        member != Some(snapshot.status.index)
            && (snapshot.membership.may_have_departed(member) || snapshot.status.is_epoch_outdated)
    }

    fn has_departure_from(&self, first_id: MemberId) -> bool {
        let snapshot = self.get();
        snapshot.membership.has_departure_from(first_id) || snapshot.status.is_epoch_outdated
    }
}

/// The data budget is half of the link, and streams get 3/4 of it. Lanes of long transfers can use
/// more, and streams then get an eighth above `data_usage`, so that one ledger can follow any load.
fn get_stream_rate(data_budget: usize, data_usage: usize) -> usize {
    (data_budget / 4 * 3).max(data_usage.min(data_budget) / 8 * 9)
}

pub struct ValidatorStreamPolicy {
    pub snapshot: SnapshotCell,
    pub authenticator: Authenticator,
    pub peer_bytes: prometheus::IntCounter,
}

impl StreamPolicy for ValidatorStreamPolicy {
    fn get_byte_rate(&self) -> usize {
        let snapshot = self.snapshot.get();
        let data_budget = snapshot.membership.configuration.change.get_data_budget();
        get_stream_rate(
            data_budget as usize,
            snapshot.status.flow.data_usage_bytes_per_second,
        )
    }

    fn count_peer_bytes(&self) -> u64 {
        self.peer_bytes.get()
    }

    fn is_own_bank(&self, client_index: usize) -> bool {
        (self.authenticator).is_client_of(client_index, self.snapshot.get().status.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn streams_are_faster_than_the_log_at_any_use_of_the_budget() {
        assert_eq!(
            [0, 400, 640, 800].map(|usage| get_stream_rate(800, usage)),
            [600, 600, 720, 900]
        );
    }

    #[test]
    fn gap_with_a_damaged_block_is_not_pruned() {
        let state = LogState {
            durable_height: Height(99),
            is_ready: true,
            unavailable_gaps: vec![Height(5)..=Height(40)],
        };
        let is_pruned = |(first, last)| state.is_gap_pruned(&(Height(first)..=Height(last)));
        assert_eq!([(5, 40), (9, 40)].map(is_pruned), [true; 2]);
        assert_eq!([(70, 70), (5, 41), (4, 40)].map(is_pruned), [false; 3]);
    }
}
