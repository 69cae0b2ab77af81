//! A change to a protocol version that only another binary implements. See `docs/operate/upgrades.md`.
//!
//! The member stores the handover and becomes a follower. The driver then replaces the process.

use morrow_types::Handover;

use super::manager::EpochManager;
use crate::io::Sender;
use crate::pacemaker::delays::FETCH_TIMEOUT;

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
