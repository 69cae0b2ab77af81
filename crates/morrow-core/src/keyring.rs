//! The driver's access to the keys of each epoch.

use std::sync::Arc;

use morrow_crypto::{Signer, Verifier};
use morrow_types::{Configuration, TrustTable};

/// The keys of one configuration.
#[derive(Clone)]
pub struct EpochKeys {
    /// Verifies the votes of the configuration's epoch.
    pub verifier: Arc<dyn Verifier>,
    /// `None` if this member has no share of it.
    pub signer: Option<Arc<dyn Signer>>,
}

/// Holds a member's secrets. After the start it is called only from jobs of
/// [`crate::Priority::Keys`], so it may block.
pub trait Keyring: Send + Sync {
    /// Returns `None` if the public keys are invalid. It is called again while a share is missing.
    fn load_keys(&self, configuration: &Configuration) -> Option<EpochKeys>;
    /// Returns whether the loaded share of the next configuration would also load after a restart,
    /// and the shares that it retires can be erased. It is polled while a change is pending.
    fn is_prepared(&self, _next: &Configuration) -> bool {
        true
    }
    /// Keeps `table` where it survives the loss of the data directory, for the next start's
    /// [`crate::ManagerSetup::log_verifier`]. It precedes each erasure.
    fn store_group_keys(&self, _table: &TrustTable) {}
    /// Erases the secrets that neither `current` nor a later configuration needs. It is called once
    /// a block of `current` is durable, and again if the member's share arrives after that.
    fn erase_retired_keys(&self, current: &Configuration);
}
