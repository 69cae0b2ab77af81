//! Records which connections exist, and chooses between two for the same peer and channel.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use morrow_core::DUPLICATE_INSTANCE_REPORT_PERIOD;
use morrow_crypto::PublicKey;
use morrow_types::{Channel, MemberId, ValidatorSet};
use tokio::sync::watch;

use super::liveness::scale_timeout;
use super::path::{PathStatus, Route};

/// Two connections that complete within this time, or a few message delays, are treated as a
/// simultaneous dial. After it, a new connection means that the peer has lost the old one.
const SIMULTANEOUS_DIAL_WINDOW: Duration = Duration::from_secs(1);

/// A connection whose handshake has ended.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub incarnation: u64,
    pub route: Route,
    pub is_preferred: bool,
    /// A time after which the peer's process has taken part in the handshake.
    pub started_at: Instant,
    /// Δ of the current epoch.
    pub delay_bound: Duration,
}

#[derive(Clone, Copy)]
struct Entry {
    id: u64,
    created_at: Instant,
    incarnation: u64,
    route: Route,
    is_preferred: bool,
    status: PathStatus,
}

/// The open connections to one peer, by channel.
#[derive(Clone, Copy, Default)]
pub struct PeerLinks([Option<Entry>; 2]);

impl PeerLinks {
    /// Returns `None` if `channel` is closed.
    pub fn get_route(&self, channel: Channel) -> Option<Route> {
        Some(self.0[channel as usize]?.route)
    }

    pub fn get_relay(&self, channel: Channel) -> Option<MemberId> {
        match self.get_route(channel)? {
            Route::Direct => None,
            Route::Relayed(relay) => Some(relay),
        }
    }

    /// Returns the round trip of `channel`, if it is open and delayed.
    pub(super) fn get_delay(&self, channel: Channel) -> Option<Duration> {
        self.0[channel as usize]?.status.delay
    }

    pub(super) fn is_direct(&self, channel: Channel) -> bool {
        self.get_route(channel) == Some(Route::Direct)
    }

    pub(super) fn are_direct(&self) -> bool {
        self.is_direct(Channel::Control) && self.is_direct(Channel::Bulk)
    }

    pub(super) fn has_working_tunnel(&self) -> bool {
        let is_working =
            |channel| self.get_relay(channel).is_some() && self.get_delay(channel).is_none();
        is_working(Channel::Control) || (self.is_neighbor() && is_working(Channel::Bulk))
    }

    /// Returns whether `channel` has a tunnel that only a tested direct path may replace. The probes
    /// of a bulk tunnel wait behind its data, so their delay is no reason to leave it.
    pub(super) fn keeps_tunnel(&self, channel: Channel) -> bool {
        self.get_relay(channel).is_some()
            && (channel == Channel::Bulk || self.get_delay(channel).is_none())
    }

    /// Returns whether the peer is a neighbor, and needs no relay for its batches either.
    pub fn is_direct_neighbor(&self) -> bool {
        self.is_neighbor() && self.is_direct(Channel::Bulk)
    }

    pub(super) fn has_lost_only_bulk(&self) -> bool {
        self.is_neighbor() && self.get_route(Channel::Bulk).is_none()
    }

    /// The bulk channel follows the control channel, whose probes find a bad path sooner.
    pub(super) fn needs_tunnel(&self, channel: Channel) -> bool {
        match (channel, self.0) {
            (Channel::Control, [control, _]) => control.is_none_or(|it| it.status.delay.is_some()),
            (Channel::Bulk, [None, _]) => false,
            (Channel::Bulk, [Some(control), bulk]) => bulk.is_none_or(|bulk| {
                let is_on_abandoned_route = ![Route::Direct, bulk.route].contains(&control.route)
                    && bulk.created_at < control.created_at;
                is_on_abandoned_route || bulk.status.delay.is_some()
            }),
        }
    }

    /// Returns the members that the peer claims as its neighbors.
    pub fn get_neighbors(&self) -> ValidatorSet {
        self.0[Channel::Control as usize]
            .map_or_else(ValidatorSet::default, |it| it.status.neighbors)
    }

    fn is_neighbor(&self) -> bool {
        self.is_direct(Channel::Control) && self.get_delay(Channel::Control).is_none()
    }
}

#[derive(Default)]
struct PeerState {
    links: PeerLinks,
    identity: Option<PublicKey>,
    incarnation: Option<u64>,
    /// With the time at which `incarnation` replaced it.
    previous_incarnation: Option<(u64, Instant)>,
    duplicate_instance_seen_at: Option<Instant>,
    is_duplicate_instance_logged: bool,
}

pub struct Registry {
    peers: Vec<Arc<watch::Sender<PeerState>>>,
    next_id: AtomicU64,
    /// Notified when any link opens, or its [`PathStatus`] changes.
    path_changes: watch::Sender<()>,
}

/// Marks a connection as open until it is dropped.
pub struct Registration {
    peer: Arc<watch::Sender<PeerState>>,
    path_changes: watch::Sender<()>,
    channel: Channel,
    id: u64,
    incarnation: u64,
}

impl Registry {
    pub fn new(validator_count: usize) -> Self {
        Self {
            peers: (0..validator_count).map(|_| Arc::default()).collect(),
            next_id: AtomicU64::new(0),
            path_changes: watch::Sender::default(),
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
    /// keep a direct connection or else the preferred one, and the other one gets `None`.
    pub fn register(
        &self,
        peer: MemberId,
        channel: Channel,
        candidate: Candidate,
    ) -> Option<Registration> {
        let incarnation = candidate.incarnation;
        let entry = Entry {
            id: self.next_id.fetch_add(1, Ordering::Relaxed),
            created_at: Instant::now(),
            incarnation,
            route: candidate.route,
            is_preferred: candidate.is_preferred,
            status: PathStatus::default(),
        };
        let state = &self.peers[peer.as_usize()];
        let is_accepted = state.send_if_modified(|state| {
            if state.is_replaced(&candidate) {
                return false;
            }
            if state.record_incarnation(incarnation) {
                tracing::error!(%peer, "two processes use the key of this peer");
            }
            let slot = &mut state.links.0[channel as usize];
            let is_accepted =
                !slot.is_some_and(|existing| existing.outranks(&entry, candidate.delay_bound));
            if is_accepted {
                *slot = Some(entry);
            }
            is_accepted
        });
        self.path_changes.send_replace(());
        is_accepted.then(|| Registration {
            peer: state.clone(),
            path_changes: self.path_changes.clone(),
            channel,
            id: entry.id,
            incarnation,
        })
    }

    /// Returns whether both channels to `peer` are open. A mesh closes a link that is silent.
    pub fn is_connected(&self, peer: MemberId) -> bool {
        self.get_links(peer).0.iter().all(Option::is_some)
    }

    /// Returns when the control connection to `peer` was opened, if both channels are open.
    pub fn get_connected_at(&self, peer: MemberId) -> Option<Instant> {
        let [control, bulk] = self.get_links(peer).0;
        bulk.and(control).map(|entry| entry.created_at)
    }

    /// Returns whether two processes were recently seen with the key of `peer`.
    pub fn has_duplicate_instance(&self, peer: MemberId) -> bool {
        (self.peers[peer.as_usize()]
            .borrow()
            .duplicate_instance_seen_at)
            .is_some_and(|time| time.elapsed() < DUPLICATE_INSTANCE_REPORT_PERIOD)
    }

    /// Returns no links for an id that is out of range, because a peer can name any.
    pub fn get_links(&self, peer: MemberId) -> PeerLinks {
        (self.peers.get(peer.as_usize()))
            .map_or_else(PeerLinks::default, |state| state.borrow().links)
    }

    /// Returns the validator through which a channel to `peer` runs, if one does.
    pub fn get_relay(&self, peer: MemberId) -> Option<MemberId> {
        let links = self.get_links(peer);
        links
            .get_relay(Channel::Control)
            .or(links.get_relay(Channel::Bulk))
    }

    /// Returns whether the control link to `peer` is direct and not delayed.
    pub fn is_neighbor(&self, peer: MemberId) -> bool {
        self.get_links(peer).is_neighbor()
    }

    /// Returns the neighbors that claim `target` as theirs.
    pub(super) fn list_relays(&self, target: MemberId) -> Vec<MemberId> {
        let is_relay = |peer: &MemberId| {
            let links = self.get_links(*peer);
            *peer != target
                && links.is_direct_neighbor()
                && links.get_neighbors().contains(target.to_address())
        };
        (0..self.peers.len() as u16)
            .map(MemberId)
            .filter(is_relay)
            .collect()
    }

    /// Returns a receiver that changes whenever [`Self::list_relays`] may have gained an entry.
    pub(super) fn subscribe_to_paths(&self) -> watch::Receiver<()> {
        self.path_changes.subscribe()
    }

    pub(super) async fn wait_until(&self, peer: MemberId, condition: impl Fn(&PeerLinks) -> bool) {
        let mut receiver = self.peers[peer.as_usize()].subscribe();
        let result = receiver.wait_for(|state| condition(&state.links)).await;
        result.expect("the registry holds the sender");
    }
}

impl Entry {
    fn outranks(&self, newer: &Self, delay_bound: Duration) -> bool {
        // A tunnel takes several times as long to open as a direct connection, and replaces a slow one.
        let is_same_kind = (self.route == Route::Direct) == (newer.route == Route::Direct);
        let window = if is_same_kind {
            scale_timeout(SIMULTANEOUS_DIAL_WINDOW, delay_bound)
        } else {
            SIMULTANEOUS_DIAL_WINDOW
        };
        let get_rank = |entry: &Self| (entry.route == Route::Direct, entry.is_preferred);
        get_rank(self) > get_rank(newer)
            && self.incarnation == newer.incarnation
            && newer.created_at - self.created_at < window
    }
}

impl PeerState {
    /// Returns whether the process of `candidate` may have ended during a delayed handshake.
    fn is_replaced(&self, candidate: &Candidate) -> bool {
        self.previous_incarnation
            .is_some_and(|(incarnation, replaced_at)| {
                incarnation == candidate.incarnation && candidate.started_at < replaced_at
            })
    }

    /// Returns true the first time that an incarnation returns, which no restart can cause.
    fn record_incarnation(&mut self, incarnation: u64) -> bool {
        if self.incarnation == Some(incarnation) {
            return false;
        }
        let has_returned = (self.previous_incarnation).is_some_and(|(it, _)| it == incarnation);
        self.previous_incarnation =
            (self.incarnation.replace(incarnation)).zip(Some(Instant::now()));
        self.duplicate_instance_seen_at = has_returned.then(Instant::now);
        has_returned && !std::mem::replace(&mut self.is_duplicate_instance_logged, true)
    }
}

impl Registration {
    pub fn get_incarnation(&self) -> u64 {
        self.incarnation
    }

    pub fn get_peer_links(&self) -> PeerLinks {
        self.peer.borrow().links
    }

    pub fn publish_status(&self, status: PathStatus) {
        let has_changed = self.peer.send_if_modified(|state| {
            let entry = state.links.0[self.channel as usize].as_mut();
            (entry.filter(|entry| entry.id == self.id))
                .is_some_and(|entry| std::mem::replace(&mut entry.status, status) != status)
        });
        if has_changed {
            self.path_changes.send_replace(());
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.peer.send_if_modified(|state| {
            let slot = &mut state.links.0[self.channel as usize];
            slot.take_if(|entry| entry.id == self.id).is_some()
        });
    }
}

#[cfg(test)]
impl Candidate {
    pub(super) fn new_direct(incarnation: u64, is_preferred: bool) -> Self {
        Self {
            incarnation,
            route: Route::Direct,
            is_preferred,
            started_at: Instant::now(),
            delay_bound: Duration::from_millis(100),
        }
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
                .register(
                    PEER,
                    Channel::Control,
                    Candidate::new_direct(number.into(), true),
                )
                .unwrap();
        }
        assert!(!registry.has_duplicate_instance(PEER));
    }

    #[test]
    fn simultaneous_dial_keeps_the_preferred_connection_in_either_order() {
        let registry = Registry::new(2);
        let _bulk = registry.register(PEER, Channel::Bulk, Candidate::new_direct(7, true));
        let other = registry
            .register(PEER, Channel::Control, Candidate::new_direct(7, false))
            .unwrap();
        let preferred = registry
            .register(PEER, Channel::Control, Candidate::new_direct(7, true))
            .unwrap();
        drop(other);
        assert!(registry.is_connected(PEER));
        assert!(
            registry
                .register(PEER, Channel::Control, Candidate::new_direct(7, false))
                .is_none()
        );
        drop(preferred);
        assert!(!registry.is_connected(PEER));
    }

    #[test]
    fn window_of_a_simultaneous_dial_follows_the_delay_bound() {
        for (delay_bound_ms, is_replaced) in [(100, true), (10_000, false)] {
            let registry = Registry::new(2);
            let _first = registry.register(PEER, Channel::Control, Candidate::new_direct(7, true));
            registry.peers[1].send_modify(|state| {
                state.links.0[0].as_mut().unwrap().created_at -= Duration::from_millis(1_200);
            });
            let candidate = Candidate {
                delay_bound: Duration::from_millis(delay_bound_ms),
                ..Candidate::new_direct(7, false)
            };
            let second = registry.register(PEER, Channel::Control, candidate);
            assert_eq!(second.is_some(), is_replaced);
        }
    }

    #[test]
    fn handshake_that_outlasts_its_process_is_no_duplicate_instance() {
        let registry = Registry::new(2);
        let delayed = Candidate {
            started_at: Instant::now() - Duration::from_millis(1),
            ..Candidate::new_direct(1, true)
        };
        let _registrations = [1, 2].map(|incarnation| {
            registry.register(
                PEER,
                Channel::Control,
                Candidate::new_direct(incarnation, true),
            )
        });
        assert!(registry.register(PEER, Channel::Control, delayed).is_none());
        assert!(!registry.has_duplicate_instance(PEER));
    }

    #[test]
    fn restart_replaces_the_connection_and_only_a_return_is_a_duplicate_instance() {
        let registry = Registry::new(2);
        let _first = registry
            .register(PEER, Channel::Control, Candidate::new_direct(1, true))
            .unwrap();
        let _second = registry
            .register(PEER, Channel::Control, Candidate::new_direct(2, false))
            .unwrap();
        assert!(!registry.has_duplicate_instance(PEER));
        let _third = registry
            .register(PEER, Channel::Control, Candidate::new_direct(1, false))
            .unwrap();
        assert!(registry.has_duplicate_instance(PEER));
        registry.peers[1].send_modify(|state| {
            *state.duplicate_instance_seen_at.as_mut().unwrap() -= DUPLICATE_INSTANCE_REPORT_PERIOD
        });
        assert!(!registry.has_duplicate_instance(PEER));
    }
}
