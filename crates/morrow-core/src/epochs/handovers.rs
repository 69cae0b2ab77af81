//! Keeps the handovers of all epochs, and fetches the earlier ones that a peer claims.
//!
//! A block has only the digest of its configuration, so the log cannot replace a lost handover.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{EpochRecord, Handover, Inventory, MemberId, Message, RangeList};
use rangemap::RangeSet;

#[derive(Default)]
pub(super) struct Handovers {
    /// By epoch, each with the data log count at which it is synced.
    stored: BTreeMap<u64, (Arc<Handover>, u64)>,
    /// The time and the epoch of the latest request to each peer.
    requests: BTreeMap<MemberId, (Duration, u64)>,
}

impl Handovers {
    pub fn restore(records: &[EpochRecord]) -> Self {
        let mut handovers = Self::default();
        for handover in EpochRecord::list_handovers(records) {
            handovers.insert(handover, 0);
        }
        handovers
    }

    pub fn get(&self, epoch: u64) -> Option<&Arc<Handover>> {
        self.stored.get(&epoch).map(|(handover, _)| handover)
    }

    pub fn insert(&mut self, handover: Arc<Handover>, write_count: u64) {
        (self.stored).insert(handover.get_epoch(), (handover, write_count));
    }

    pub fn list_synced_epochs(&self, synced_count: u64) -> RangeList {
        let synced = (self.stored.iter()).filter(|(_, (_, count))| *count <= synced_count);
        let epochs = RangeSet::from_iter(synced.map(|(epoch, _)| *epoch..epoch + 1));
        RangeList::from_ascending(epochs.into_iter())
    }

    /// Returns a request for a missing handover below `current_epoch` that the `inventory` of `peer`
    /// lists, at most once per `interval`. A peer is asked for each in turn, whatever others answer.
    pub fn poll_request(
        &mut self,
        (peer, inventory): (MemberId, &Inventory),
        current_epoch: u64,
        now: Duration,
        interval: Duration,
    ) -> Option<Message> {
        let last_epoch = match self.requests.get(&peer) {
            Some((time, _)) if now < *time + interval => return None,
            Some((_, epoch)) => *epoch,
            // Peers start at different epochs, so that their answers differ.
            None => u64::from(peer.0).checked_rem(current_epoch)?,
        };
        let epoch = ((last_epoch + 1..current_epoch).chain(1..=last_epoch))
            .find(|epoch| inventory.handovers.contains(*epoch) && self.get(*epoch).is_none())?;
        self.requests.insert(peer, (now, epoch));
        Some(Message::GetEarlierHandover(epoch))
    }
}
