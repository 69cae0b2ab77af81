//! The changes and handovers that raise the version of the peer protocol.

use std::sync::Arc;

use crate::{Change, Handover};

impl Change {
    /// Returns whether this successor of `current` alters nothing but `protocol_version`.
    pub fn alters_only_protocol_version(&self, current: &Self) -> bool {
        let expected = Self {
            epoch: self.epoch,
            parent: self.parent,
            activation_ms: self.activation_ms,
            protocol_version: self.protocol_version,
            replaces_shares: false,
            ..current.clone()
        };
        *self == expected
    }
}

impl Handover {
    /// Returns the first of `handovers`, which ascend by epoch, that requires a version above
    /// `protocol_version`. A build of that version made it, and so can decode and verify it.
    pub fn find_upgrade(handovers: &[Arc<Self>], protocol_version: u32) -> Option<&Arc<Self>> {
        (handovers.iter())
            .find(|handover| handover.configuration.change.protocol_version > protocol_version)
    }
}
