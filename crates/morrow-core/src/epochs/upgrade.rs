//! A change to a protocol version that only another binary implements. See `docs/upgrades.md`.
//!
//! The member stores the handover and becomes a follower. The driver then replaces the process.

use morrow_types::{Change, Handover, PROTOCOL_VERSIONS, WIRE_FORMAT_VERSION};

use super::manager::EpochManager;
use crate::io::Sender;
use crate::pacemaker::delays::FETCH_TIMEOUT;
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

impl EpochManager {
    /// Treats `handover` as requested from `from` if it ends this process's protocol version.
    ///
    /// A peer that has switched can be asked nothing, and sends the handover during its handshake.
    /// One such peer must suffice, because hostile members can give the certificate to only one.
    pub(super) fn admit_upgrade_notice(&mut self, from: Sender, handover: &Handover) {
        if handover.configuration.change.protocol_version <= self.setup.protocol.version {
            return;
        }
        let (now, exchange) = (self.now.monotonic, &mut self.epoch.exchange);
        let next_at = exchange.next_notice_at.entry(from.member).or_default();
        if now >= *next_at {
            *next_at = now + self.epoch.network.get_delay(FETCH_TIMEOUT.0);
            exchange.asked.insert(from);
        }
    }
}
