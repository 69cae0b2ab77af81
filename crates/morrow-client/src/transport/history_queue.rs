//! Holds the submissions whose verified receipts have a retired key, until their headers are confirmed.
//!
//! Only a receipt of the submitted transfer gets here, so a validator cannot make the client ask f + 1
//! members about other blocks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{Height, LogHeader};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::epoch_tracker::EpochTracker;

/// The pause after a header was not confirmed.
const RETRY_DELAY: Duration = Duration::from_millis(250);

struct HeaderGroup<T> {
    header: LogHeader,
    entries: Vec<T>,
    /// The earliest deadline of the entries.
    deadline: Instant,
}

pub struct HistoryQueue<T> {
    epochs: Arc<EpochTracker>,
    groups: BTreeMap<(Height, Digest), HeaderGroup<T>>,
    entry_count: usize,
    /// At most one runs. Its result has the key of its group.
    confirmations: JoinSet<((Height, Digest), bool)>,
}

impl<T> HistoryQueue<T> {
    pub fn new(epochs: Arc<EpochTracker>) -> Self {
        Self {
            epochs,
            groups: BTreeMap::new(),
            entry_count: 0,
            confirmations: JoinSet::new(),
        }
    }

    pub fn count_entries(&self) -> usize {
        self.entry_count
    }

    pub fn take_entries(&mut self) -> Vec<T> {
        self.entry_count = 0;
        let groups = std::mem::take(&mut self.groups).into_values();
        groups.flat_map(|group| group.entries).collect()
    }

    pub fn push(&mut self, header: LogHeader, entry: T, deadline: Instant) {
        let key = (header.height, header.compute_digest());
        let group = self.groups.entry(key).or_insert(HeaderGroup {
            header,
            entries: Vec::new(),
            deadline,
        });
        group.entries.push(entry);
        group.deadline = group.deadline.min(deadline);
        self.entry_count += 1;
    }

    /// Returns whether the next header is confirmed, and its entries, or `None` if the queue is empty.
    /// The highest comes first, because it anchors those below. Cancelling it loses nothing.
    pub async fn wait_for_confirmation(&mut self) -> Option<(bool, Vec<T>)> {
        if self.confirmations.is_empty() {
            let (&key, &HeaderGroup { header, .. }) = self.groups.last_key_value()?;
            let deadline = self.groups.values().map(|group| group.deadline).min()?;
            let epochs = self.epochs.clone();
            self.confirmations.spawn(async move {
                let confirm_header = async {
                    if epochs.confirm_history(&header, 0).await.is_err() {
                        sleep(RETRY_DELAY).await;
                    }
                };
                let _ = timeout_at(deadline, confirm_header).await;
                (key, epochs.is_known_history(&header))
            });
        }
        let (key, is_confirmed) = self.confirmations.join_next().await?.ok()?;
        let entries = self.groups.remove(&key)?.entries;
        self.entry_count -= entries.len();
        Some((is_confirmed, entries))
    }
}
