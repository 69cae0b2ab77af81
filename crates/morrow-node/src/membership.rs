//! The current epoch and the handovers that led to it, as the API and the status page show them.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Configuration, EpochRecord, Handover, MemberId, View};

#[derive(Clone)]
pub struct Membership {
    pub configuration: Arc<Configuration>,
    /// Ascending. Epochs that the validator has skipped are absent until it has fetched them.
    pub handovers: Vec<Arc<Handover>>,
}

impl Membership {
    /// `first` is the first configuration of the current generation.
    pub fn restore(first: &Arc<Configuration>, records: &[EpochRecord]) -> Self {
        let handovers = EpochRecord::list_handovers(records);
        let configuration = handovers
            .last()
            .filter(|handover| handover.get_epoch() > first.change.epoch)
            .map_or(first, |handover| &handover.configuration)
            .clone();
        Self {
            configuration,
            handovers,
        }
    }

    pub fn insert_handover(&mut self, handover: Arc<Handover>) {
        let is_earlier = |other: &Arc<Handover>| other.get_epoch() < handover.get_epoch();
        let index = self.handovers.partition_point(is_earlier);
        self.handovers.insert(index, handover);
    }

    /// Returns whether the block of `view` follows the handover that ends the known epoch.
    pub fn is_outdated_by(&self, view: View) -> bool {
        view > View::from_epoch(self.configuration.change.epoch + 1)
    }

    /// Returns whether a client of `member` may belong to a departed one. A client that is assigned
    /// to no member may belong to any.
    pub fn may_have_departed(&self, member: Option<MemberId>) -> bool {
        let change = &self.configuration.change;
        member.map_or(change.has_departures(), |id| change.has_departed(id))
    }

    /// Returns whether a member whose id is at least `first_id` has been removed.
    pub fn has_departure_from(&self, first_id: MemberId) -> bool {
        let change = &self.configuration.change;
        (first_id.0..change.next_member_id.0).any(|id| change.has_departed(MemberId(id)))
    }

    /// Returns the age up to which a block or a vote is recent, if messages take `delay_estimate_ms`.
    pub fn get_max_recent_age(&self, delay_estimate_ms: u64) -> Duration {
        let parameters = self.configuration.change.parameters;
        let [delay_bound, estimate] =
            [parameters.delay_bound_ms, delay_estimate_ms].map(Duration::from_millis);
        morrow_service::health::get_max_recent_age(parameters)
            + morrow_core::get_stall_allowance(delay_bound, estimate)
    }
}
