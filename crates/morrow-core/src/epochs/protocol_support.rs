//! What the driver tells the epoch manager about its own binary and the installed ones.

use morrow_types::{Change, PROTOCOL_VERSIONS, WIRE_FORMAT_VERSION};

use crate::status::Preparation;

/// The protocol versions that a member can run.
pub struct ProtocolSupport {
    /// The version that this process speaks, also in epochs that name a lower one.
    pub version: u32,
    /// Returns whether the driver could switch to the given higher version now. It must not block.
    pub can_switch_to: Box<dyn Fn(u32) -> bool + Send>,
}

impl Default for ProtocolSupport {
    fn default() -> Self {
        Self {
            version: WIRE_FORMAT_VERSION,
            can_switch_to: Box::new(|_| false),
        }
    }
}

impl ProtocolSupport {
    /// Returns whether this process may vote in the epoch that `change` starts.
    pub(super) fn can_vote_under(&self, change: &Change) -> bool {
        (*PROTOCOL_VERSIONS.start()..=self.version).contains(&change.protocol_version)
    }

    /// Returns why the protocol version of `next` leaves the member unprepared, if it does.
    pub(super) fn find_problem(&self, current: &Change, next: &Change) -> Option<Preparation> {
        if self.can_vote_under(next) {
            None
        } else if !next.alters_only_protocol_version(current) {
            Some(Preparation::CombinedUpgrade)
        } else if !(self.can_switch_to)(next.protocol_version) {
            Some(Preparation::UnsupportedProtocol)
        } else {
            None
        }
    }
}
