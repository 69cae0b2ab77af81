//! Records which connections exist, and chooses between two for the same peer and channel.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use morrow_core::DUPLICATE_INSTANCE_REPORT_PERIOD;
use morrow_crypto::PublicKey;
use morrow_types::{Channel, MemberId};
use tokio::sync::watch;

/// Two connections that complete within this time are treated as a simultaneous dial. After it,
/// a new connection means that the peer has lost the old one.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct Entry {
    id: u64,
    created_at: Instant,
    incarnation: u64,
    is_preferred: bool,
}

#[derive(Default)]
struct PeerState {
    /// By channel.
    entries: [Option<Entry>; 2],
    identity: Option<PublicKey>,
    incarnation: Option<u64>,
    previous_incarnation: Option<u64>,
    duplicate_instance_seen_at: Option<Instant>,
    is_duplicate_instance_logged: bool,
}

pub struct Registry {
    peers: Vec<Arc<watch::Sender<PeerState>>>,
    next_id: AtomicU64,
}

/// Marks a connection as open until it is dropped.
pub struct Registration {
    peer: Arc<watch::Sender<PeerState>>,
    channel: Channel,
    id: u64,
}

impl Registry {
    pub fn new(validator_count: usize) -> Self {
        Self {
            peers: (0..validator_count).map(|_| Arc::default()).collect(),
            next_id: AtomicU64::new(0),
        }
    }

    /// Call before [`Self::register`]. Rival joiners have one id and two keys, so they are no duplicate instances.
    pub fn record_identity(&self, peer: MemberId, identity: PublicKey) {
        self.peers[peer.as_usize()].send_if_modified(|state| {
            if state.identity.replace(identity) != Some(identity) {
                (state.incarnation, state.previous_incarnation) = (None, None);
            }
            false
        });
    }

    /// Registers a connection in place of the existing one. After a simultaneous dial, both ends
    /// keep the preferred connection, and the other one gets `None`.
    pub fn register(
        &self,
        peer: MemberId,
        channel: Channel,
        incarnation: u64,
        is_preferred: bool,
    ) -> Option<Registration> {
        let entry = Entry {
            id: self.next_id.fetch_add(1, Ordering::Relaxed),
            created_at: Instant::now(),
            incarnation,
            is_preferred,
        };
        let state = &self.peers[peer.as_usize()];
        let is_accepted = state.send_if_modified(|state| {
            if state.record_incarnation(incarnation) {
                tracing::error!(%peer, "two processes use the key of this peer");
            }
            let slot = &mut state.entries[channel as usize];
            let is_accepted = !slot.is_some_and(|existing| existing.outranks(&entry));
            if is_accepted {
                *slot = Some(entry);
            }
            is_accepted
        });
        is_accepted.then(|| Registration {
            peer: state.clone(),
            channel,
            id: entry.id,
        })
    }

    /// Returns whether both channels to `peer` are open. A mesh closes a link that is silent.
    pub fn is_connected(&self, peer: MemberId) -> bool {
        self.peers[peer.as_usize()].borrow().is_connected()
    }

    /// Returns when the control connection to `peer` was opened, if both channels are open.
    pub fn get_connected_at(&self, peer: MemberId) -> Option<Instant> {
        let [control, bulk] = self.peers[peer.as_usize()].borrow().entries;
        bulk.and(control).map(|entry| entry.created_at)
    }

    /// Returns whether two processes were recently seen with the key of `peer`.
    pub fn has_duplicate_instance(&self, peer: MemberId) -> bool {
        (self.peers[peer.as_usize()]
            .borrow()
            .duplicate_instance_seen_at)
            .is_some_and(|time| time.elapsed() < DUPLICATE_INSTANCE_REPORT_PERIOD)
    }

    /// Waits until a channel to `peer` is closed.
    pub async fn wait_until_disconnected(&self, peer: MemberId) {
        self.wait_until(peer, |state| !state.is_connected()).await;
    }

    pub async fn wait_until_open(&self, peer: MemberId, channel: Channel) {
        let is_open = |state: &PeerState| state.entries[channel as usize].is_some();
        self.wait_until(peer, is_open).await;
    }

    async fn wait_until(&self, peer: MemberId, condition: impl FnMut(&PeerState) -> bool) {
        let mut receiver = self.peers[peer.as_usize()].subscribe();
        let result = receiver.wait_for(condition).await;
        result.expect("the registry holds the sender");
    }
}

impl Entry {
    fn outranks(&self, newer: &Self) -> bool {
        self.is_preferred
            && !newer.is_preferred
            && self.incarnation == newer.incarnation
            && newer.created_at - self.created_at < SIMULTANEOUS_DIAL_WINDOW
    }
}

impl PeerState {
    fn is_connected(&self) -> bool {
        self.entries.iter().all(Option::is_some)
    }

    /// Returns true the first time that an incarnation returns, which no restart can cause.
    fn record_incarnation(&mut self, incarnation: u64) -> bool {
        if self.incarnation == Some(incarnation) {
            return false;
        }
        let has_returned = self.previous_incarnation == Some(incarnation);
        self.previous_incarnation = self.incarnation.replace(incarnation);
        self.duplicate_instance_seen_at = has_returned.then(Instant::now);
        has_returned && !std::mem::replace(&mut self.is_duplicate_instance_logged, true)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.peer.send_if_modified(|state| {
            let slot = &mut state.entries[self.channel as usize];
            slot.take_if(|entry| entry.id == self.id).is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: MemberId = MemberId(1);

    #[test]
    fn processes_with_different_keys_are_no_duplicate_instances() {
        let registry = Registry::new(2);
        for number in [1, 2, 1] {
            registry.record_identity(PEER, PublicKey([number; 32]));
            registry
                .register(PEER, Channel::Control, number.into(), true)
                .unwrap();
        }
        assert!(!registry.has_duplicate_instance(PEER));
    }

    #[test]
    fn simultaneous_dial_keeps_the_preferred_connection_in_either_order() {
        let registry = Registry::new(2);
        let _bulk = registry.register(PEER, Channel::Bulk, 7, true);
        let other = registry.register(PEER, Channel::Control, 7, false).unwrap();
        let preferred = registry.register(PEER, Channel::Control, 7, true).unwrap();
        drop(other);
        assert!(registry.is_connected(PEER));
        assert!(
            registry
                .register(PEER, Channel::Control, 7, false)
                .is_none()
        );
        drop(preferred);
        assert!(!registry.is_connected(PEER));
    }

    #[test]
    fn restart_replaces_the_connection_and_only_a_return_is_a_duplicate_instance() {
        let registry = Registry::new(2);
        let _first = registry.register(PEER, Channel::Control, 1, true).unwrap();
        let _second = registry.register(PEER, Channel::Control, 2, false).unwrap();
        assert!(!registry.has_duplicate_instance(PEER));
        let _third = registry.register(PEER, Channel::Control, 1, false).unwrap();
        assert!(registry.has_duplicate_instance(PEER));
        registry.peers[1].send_modify(|state| {
            *state.duplicate_instance_seen_at.as_mut().unwrap() -= DUPLICATE_INSTANCE_REPORT_PERIOD
        });
        assert!(!registry.has_duplicate_instance(PEER));
    }
}
