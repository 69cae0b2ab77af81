//! The driver's access to the keys of each epoch.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::{Signer, Verifier};
use morrow_types::Configuration;

/// The keys of one configuration.
#[derive(Clone)]
pub struct EpochKeys {
    /// Verifies the votes of the configuration's epoch.
    pub verifier: Arc<dyn Verifier>,
    /// `None` if this member has no share of it.
    pub signer: Option<Arc<dyn Signer>>,
}

/// Holds a member's secrets. After the start it is called only from jobs, so it may block.
pub trait Keyring: Send + Sync {
    /// Returns `None` if the public keys are invalid. It is called again while a share is missing.
    fn load_keys(&self, configuration: &Configuration) -> Option<EpochKeys>;
    /// Erases the shares that neither `current` nor a later configuration uses.
    fn erase_retired_keys(&self, current: &Configuration);
}

/// The keys of one configuration, and when to load them again.
#[derive(Clone, Default)]
pub(super) struct KeySlot {
    pub keys: Option<EpochKeys>,
    pub is_loaded: bool,
    /// `Duration::MAX` while a job runs, and once nothing is missing.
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

    /// `retry_at` is given if the configuration has a share for this member.
    pub fn complete_load(&mut self, keys: Option<EpochKeys>, retry_at: Option<Duration>) {
        if self.get_signer().is_none() {
            (self.keys, self.is_loaded) = (keys, true);
        }
        self.load_at = retry_at
            .filter(|_| self.get_signer().is_none())
            .unwrap_or(Duration::MAX);
    }
}
