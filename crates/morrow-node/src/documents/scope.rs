//! The epochs whose documents are kept.

use std::sync::Arc;

use morrow_types::{Change, Configuration};

use crate::membership::Membership;

/// Covers the changes that can end the current epoch, and the one that made the current group key.
/// A skipped member computes its share from the latter.
#[derive(Clone, PartialEq)]
pub struct DocumentScope {
    current: Arc<Configuration>,
    /// The last configuration of the previous group key, and the first of the current one. A
    /// generation can keep the current key, and abandon the handover of the latter.
    key_origin: Option<(Arc<Configuration>, Option<Arc<Configuration>>)>,
    start_ms: u64,
}

impl DocumentScope {
    /// `find_configuration` returns the configuration of an earlier epoch, if it is known.
    pub fn new(
        current: Arc<Configuration>,
        find_configuration: impl Fn(u64) -> Option<Arc<Configuration>>,
    ) -> Self {
        let key_origin = current.change.key.as_ref().and_then(|key| {
            let parent = find_configuration(key.first_epoch - 1)?;
            Some((parent, find_configuration(key.first_epoch)))
        });
        Self {
            current,
            key_origin,
            start_ms: 0,
        }
    }

    /// Sets the value of [`Self::get_start_ms`].
    pub fn with_start_ms(self, start_ms: u64) -> Self {
        Self { start_ms, ..self }
    }

    /// Returns the block time at which the current epoch began, or 0 in epoch 0.
    ///
    /// It rises with every epoch and generation, and is the lowest version of a new member record.
    /// So that record replaces all that its key has signed earlier, even those that no quorum holds.
    pub fn get_start_ms(&self) -> u64 {
        self.start_ms
    }

    pub(crate) fn from_membership(membership: &Membership, genesis: &Arc<Configuration>) -> Self {
        let handover = membership.handovers.last();
        Self::new(membership.configuration.clone(), |epoch| {
            let later = membership.handovers.iter().map(|it| &it.configuration);
            (later.chain([genesis]).find(|it| it.change.epoch == epoch)).cloned()
        })
        .with_start_ms(handover.map_or(0, |it| it.certified.header.timestamp_ms))
    }

    /// Returns the configuration of the current epoch.
    pub fn get_current(&self) -> &Arc<Configuration> {
        &self.current
    }

    /// Returns the configuration that precedes `epoch`, if the scope covers that epoch's changes.
    pub fn find_parent(&self, epoch: u64) -> Option<&Arc<Configuration>> {
        let earlier = self.key_origin.iter().map(|(parent, _)| parent);
        (earlier.chain([&self.current])).find(|parent| parent.change.epoch + 1 == epoch)
    }

    /// Returns whether `change` has made the current group key, or would start the next epoch.
    pub(super) fn covers_change(&self, change: &Change) -> bool {
        if change.epoch == self.current.change.epoch + 1 {
            return self.current.validate_change(change).is_ok();
        }
        self.key_origin
            .as_ref()
            .is_some_and(|(_, first)| match first {
                Some(first) => first.change == *change,
                None => change.has_fresh_key() && change.key == self.current.change.key,
            })
    }
}
