//! Selects the stored records of one epoch.

use morrow_types::{Evidence, Network, Subject, View, get_index_epoch};

use crate::log::MAX_STORED_VOTE_LEAD;
use crate::validator::EpochRecords;

/// Removes the records up to `network`'s epoch from `stored`, and returns those of that epoch.
/// Records of later epochs, which exist if the epoch log was damaged, stay.
pub(super) fn take_epoch_records(stored: &mut EpochRecords, network: &Network) -> EpochRecords {
    let epoch = network.get_epoch();
    let get_epoch = |view: Option<View>| view.map(View::get_epoch);
    // A stored vote does not show its epoch, and so not whose index the evidence names.
    let is_current = |evidence: &mut Evidence| match evidence.get_subject() {
        Subject::Stored { height, .. } => {
            epoch == 0 || height > network.get_handover_height().plus(MAX_STORED_VOTE_LEAD)
        }
        subject => get_epoch(subject.get_view()) == Some(epoch),
    };
    EpochRecords {
        votes: take_items(&mut stored.votes, epoch, |record| {
            get_epoch(record.get_view())
        }),
        batches: take_items(&mut stored.batches, epoch, |batch| {
            Some(get_index_epoch(batch.id.index))
        }),
        evidence: stored.evidence.extract_if(.., is_current).collect(),
    }
}

fn take_items<T>(items: &mut Vec<T>, epoch: u64, get_epoch: impl Fn(&T) -> Option<u64>) -> Vec<T> {
    items.retain(|item| get_epoch(item) >= Some(epoch));
    items
        .extract_if(.., |item| get_epoch(item) == Some(epoch))
        .collect()
}
