//! The keys of one configuration, and when to ask the keyring again.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Signer;

use crate::keyring::EpochKeys;

#[derive(Clone, Default)]
pub(super) struct KeySlot {
    pub keys: Option<EpochKeys>,
    pub is_loaded: bool,
    /// The latest result of [`crate::Keyring::is_prepared`].
    pub is_prepared: bool,
    /// `Duration::MAX` while a job runs, and once there is nothing more to ask.
    load_at: Duration,
}

impl KeySlot {
    pub fn get_signer(&self) -> Option<&Arc<dyn Signer>> {
        self.keys.as_ref()?.signer.as_ref()
    }

    /// Returns whether the caller must start a job that loads the keys.
    pub fn poll_load(&mut self, now: Duration) -> bool {
        let is_due = now >= self.load_at;
        if is_due {
            self.load_at = Duration::MAX;
        }
        is_due
    }

    /// A signer that was loaded once stays.
    pub fn complete_load(&mut self, keys: Option<EpochKeys>) {
        if self.get_signer().is_none() {
            self.keys = keys;
        }
        (self.is_loaded, self.load_at) = (true, Duration::MAX);
    }

    pub fn schedule_load(&mut self, time: Duration) {
        self.load_at = time;
    }
}
