//! Which identities may connect, and which one this validator presents.
//!
//! A connection grants nothing by itself: the machine authorizes each message by its identity. But it
//! addresses its own messages by member id, so the admission decides which of them a connection gets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use morrow_core::{PeerTable, Sender};
use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::{Configuration, MAX_MEMBER_IDS, MemberId, Message, get_fault_count};
use tokio::sync::watch;

/// How long a contested identity stays connected, in units of Δ. It can prove a handover in three.
const CONTESTED_DELAY_BOUNDS: u32 = 50;
/// How often a peer must refuse each own identity before that counts. One failure can be a crash.
const MIN_REFUSALS_PER_IDENTITY: usize = 3;

struct Grant {
    member: MemberId,
    /// Whether only a local key file lists the identity, and verified state gives its id to another.
    is_contested: AtomicBool,
}

/// The permission of one identity to be connected as one member.
pub struct Admission {
    pub sender: Sender,
    grant: Weak<Grant>,
    /// When the admission ends if the identity is contested then. `None` means at once.
    contested_until: Option<Instant>,
}

impl Admission {
    /// Returns whether `message`, which is addressed to the member id, may go to this identity.
    /// A contested one gets only what it needs to prove a handover.
    pub fn may_receive(&self, message: &Message) -> bool {
        matches!(
            message,
            Message::GetHandover | Message::ProbeAcknowledgement(_)
        ) || (self.grant.upgrade()).is_some_and(|grant| !grant.is_contested.load(Ordering::Relaxed))
    }

    pub fn is_revoked(&self) -> bool {
        self.grant.upgrade().is_none_or(|grant| {
            grant.is_contested.load(Ordering::Relaxed)
                && self
                    .contested_until
                    .is_none_or(|time| Instant::now() >= time)
        })
    }
}

struct State {
    table: Arc<PeerTable>,
    /// The configurations of the member's own shares. They may never have been activated. But after
    /// a long absence or the loss of its disk, they may name the only peers that are left.
    local_configurations: Vec<Arc<Configuration>>,
    /// From the oldest to the newest, and never empty.
    own_identities: Vec<SigningKey>,
    grants: BTreeMap<PublicKey, Arc<Grant>>,
}

impl State {
    fn is_admitted(&self, member: MemberId) -> bool {
        self.grants.values().any(|grant| grant.member == member)
    }

    /// The current epoch has the last word on whose an identity is.
    fn update_grants(&mut self) {
        let current = &self.table.configuration.change;
        let non_member_peers = (self.table.non_member_peers.iter())
            .map(|&(member, identity)| Sender { member, identity });
        let verified = non_member_peers.chain(current.members.iter().map(Sender::from));
        let assigned_ids = BTreeSet::from_iter(verified.clone().map(|peer| peer.member));
        let local = (self.local_configurations.iter())
            .filter(|local| local.change.epoch > current.epoch)
            .flat_map(|local| &local.change.members)
            .filter(|member| member.id.as_usize() < MAX_MEMBER_IDS)
            .map(|member| {
                (
                    member.identity,
                    (member.id, assigned_ids.contains(&member.id)),
                )
            });
        let mut peers = BTreeMap::from_iter(local);
        peers.extend(verified.map(|peer| (peer.identity, (peer.member, false))));

        (self.grants).retain(|identity, grant| {
            peers
                .get(identity)
                .is_some_and(|peer| peer.0 == grant.member)
        });
        for (identity, (member, is_contested)) in peers {
            let create_grant = || {
                Arc::new(Grant {
                    member,
                    is_contested: is_contested.into(),
                })
            };
            let grant = self.grants.entry(identity).or_insert_with(create_grant);
            grant.is_contested.store(is_contested, Ordering::Relaxed);
        }
    }

    /// Returns whether too few identities of the current epoch are connected to form a quorum.
    fn is_isolated(&self) -> bool {
        let Configuration { change, threshold } = &*self.table.configuration;
        let grants = change
            .members
            .iter()
            .filter_map(|member| self.grants.get(&member.identity));
        grants.filter(|grant| Arc::weak_count(grant) > 0).count() + 1 < threshold.get_quorum()
    }

    /// Returns whether `member` is a joiner, and a later non-member peer than `identity` is connected under that id.
    fn has_preferred_rival(&self, member: MemberId, identity: &PublicKey) -> bool {
        let non_member_peers = self.table.non_member_peers.iter().rev();
        let mut rivals = non_member_peers
            .take_while(|non_member| non_member.1 != *identity)
            .filter(|non_member| non_member.0 == member);
        self.table
            .configuration
            .change
            .find_member(member)
            .is_none()
            && rivals.any(|(_, rival)| {
                (self.grants.get(rival))
                    .is_some_and(|grant| grant.member == member && Arc::weak_count(grant) > 0)
            })
    }

    /// Returns the position of the identity of `member` in the current epoch, or else of its newest.
    fn find_own_identity(&self, member: MemberId) -> usize {
        let listed =
            (self.table.configuration.change.find_member(member)).map(|member| member.identity);
        let position =
            (self.own_identities.iter()).position(|key| Some(key.public_key()) == listed);
        position.unwrap_or(self.own_identities.len() - 1)
    }

    fn count_validators(&self) -> usize {
        let local_counts =
            (self.local_configurations.iter()).map(|local| local.change.members.len());
        let table = &self.table;
        let ids = (table.configuration.change.iter_member_ids())
            .chain(table.non_member_peers.iter().map(|non_member| non_member.0));
        local_counts.fold(BTreeSet::from_iter(ids).len(), usize::max)
    }

    fn get_delay_bound(&self) -> Duration {
        Duration::from_millis(self.table.configuration.change.parameters.delay_bound_ms)
    }
}

pub struct PeerRoster {
    member: MemberId,
    state: watch::Sender<State>,
    /// By member id, how often in a row that peer has refused this validator.
    refusal_counts: Vec<AtomicUsize>,
}

impl PeerRoster {
    /// Admits the members of `configuration`. `own_identities` must not be empty.
    pub fn new(
        configuration: Arc<Configuration>,
        member: MemberId,
        own_identities: Vec<SigningKey>,
    ) -> Self {
        let table = Arc::new(PeerTable {
            configuration,
            non_member_peers: Vec::new(),
        });
        let mut state = State {
            table,
            local_configurations: Vec::new(),
            own_identities,
            grants: BTreeMap::new(),
        };
        state.update_grants();
        Self {
            member,
            state: watch::Sender::new(state),
            refusal_counts: (0..MAX_MEMBER_IDS).map(|_| AtomicUsize::new(0)).collect(),
        }
    }

    pub fn get_member(&self) -> MemberId {
        self.member
    }

    /// Returns whether the connected members are too few for a quorum.
    pub fn is_isolated(&self) -> bool {
        self.state.borrow().is_isolated()
    }

    /// Returns the configuration of the current epoch.
    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.state.borrow().table.configuration.clone()
    }

    /// Returns whether no quorum is connected, and `peer` refuses all own identities.
    pub fn is_refused_by(&self, peer: MemberId) -> bool {
        let state = self.state.borrow();
        let min_count = MIN_REFUSALS_PER_IDENTITY * state.own_identities.len();
        self.refusal_counts[peer.as_usize()].load(Ordering::Relaxed) >= min_count
            && state.is_isolated()
    }

    /// Returns whether [`Self::is_refused_by`] holds for more than f members.
    fn is_refused(&self) -> bool {
        let change = &self.get_configuration().change;
        let refusing_ids = change
            .iter_member_ids()
            .filter(|id| self.is_refused_by(*id));
        refusing_ids.count() > get_fault_count(change.members.len())
    }

    /// Fails if the current epoch lists this member, and [`Self::is_refused`] holds. One of those peers
    /// is honest and in another epoch. That epoch can be an earlier one after a wipe, so this is a
    /// reason to report the share and not to erase it.
    pub fn check_own_admission(&self) -> Result<()> {
        let change = &self.get_configuration().change;
        ensure!(
            change.find_member(self.member).is_none() || !self.is_refused(),
            "more than f members of epoch {} are reachable and refuse this validator's identity key, so it has probably missed a change. If the other members confirm its removal, delete its key directory",
            change.epoch
        );
        Ok(())
    }

    /// Returns Δ of the current epoch.
    pub fn get_delay_bound(&self) -> Duration {
        self.state.borrow().get_delay_bound()
    }

    /// Returns for how many validators connections are needed now, or after a known change.
    pub fn count_validators(&self) -> usize {
        self.state.borrow().count_validators()
    }

    /// Waits until [`Self::count_validators`] differs from `count`.
    pub async fn wait_for_other_count(&self, count: usize) {
        self.wait_until(|state| state.count_validators() != count)
            .await;
    }

    /// Waits until the current epoch has the `expected` configuration.
    pub async fn wait_for_configuration(&self, expected: &Configuration) {
        self.wait_until(|state| *state.table.configuration == *expected)
            .await;
    }

    async fn wait_until(&self, condition: impl FnMut(&State) -> bool) {
        let result = self.state.subscribe().wait_for(condition).await.map(drop);
        result.expect("the roster holds the sender");
    }

    /// Revokes the admission of every identity that `table` drops, which ends its connections.
    pub fn set_table(&self, table: Arc<PeerTable>) {
        self.state.send_modify(|state| {
            state.table = table;
            state.update_grants();
        });
    }

    pub fn set_local_keys(
        &self,
        configurations: Vec<Arc<Configuration>>,
        identities: Vec<SigningKey>,
    ) {
        self.state.send_modify(|state| {
            state.local_configurations = configurations;
            if !identities.is_empty() {
                state.own_identities = identities;
            }
            state.update_grants();
        });
    }

    pub fn list_identities(&self) -> Vec<PublicKey> {
        self.state.borrow().grants.keys().copied().collect()
    }

    /// A contested identity would displace the verified one. So it is admitted only briefly, and
    /// only if this validator may have missed a handover that replaced its peers' identities.
    pub fn admit_identity(&self, identity: &PublicKey) -> Option<Admission> {
        let state = self.state.borrow();
        let grant = state.grants.get(identity)?;
        if state.has_preferred_rival(grant.member, identity) {
            return None;
        }
        let is_contested = grant.is_contested.load(Ordering::Relaxed);
        (!is_contested || state.is_isolated()).then(|| Admission {
            sender: Sender {
                member: grant.member,
                identity: *identity,
            },
            grant: Arc::downgrade(grant),
            contested_until: is_contested
                .then(|| Instant::now() + state.get_delay_bound() * CONTESTED_DELAY_BOUNDS),
        })
    }

    /// Returns the member's identity in the current epoch, or else its newest one.
    pub fn get_listener_identity(&self) -> SigningKey {
        self.choose_listener_identity(None)
    }

    /// Prefers the identity that the dialer has named as `expected`, which can be of a later epoch.
    pub fn choose_listener_identity(&self, expected: Option<PublicKey>) -> SigningKey {
        let state = self.state.borrow();
        let named = (state.own_identities.iter()).find(|key| Some(key.public_key()) == expected);
        named
            .unwrap_or(&state.own_identities[state.find_own_identity(self.member)])
            .clone()
    }

    /// During a key replacement, a peer in another epoch knows only one of the identities. Each
    /// refusal by `peer` selects the next one, starting from the listener's.
    pub fn choose_dialer_identity(&self, peer: MemberId) -> SigningKey {
        let state = self.state.borrow();
        let refusal_count = self.refusal_counts[peer.as_usize()].load(Ordering::Relaxed);
        let position = state.find_own_identity(self.member) + refusal_count;
        state.own_identities[position % state.own_identities.len()].clone()
    }

    pub fn record_dial(&self, peer: MemberId, is_accepted: bool) {
        let count = &self.refusal_counts[peer.as_usize()];
        if is_accepted {
            count.store(0, Ordering::Relaxed);
        } else {
            count.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Waits until whether both `peer` and this member are admitted equals `expected`.
    pub async fn wait_until_admitted(&self, peer: MemberId, expected: bool) {
        let is_expected =
            |state: &State| (state.is_admitted(peer) && state.is_admitted(self.member)) == expected;
        self.wait_until(is_expected).await;
    }

    /// Returns whether this member knows that it has left, and therefore dials no peer.
    pub fn has_left(&self) -> bool {
        self.get_configuration().change.has_departed(self.member)
            && !self.state.borrow().is_admitted(self.member)
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Bls;
    use morrow_types::{Genesis, Parameters};

    use super::*;

    /// Returns member 0's roster, the identities of genesis, and a local configuration in which
    /// member 3 has another identity.
    fn create_roster() -> (PeerRoster, Vec<PublicKey>, Arc<Configuration>) {
        let (genesis, keys) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
        let current = Configuration::from_genesis(&genesis);
        let mut local = current.clone();
        local.change = current.create_change();
        local.change.members[3].identity = SigningKey::from_seed([9; 32]).public_key();
        let roster = PeerRoster::new(
            Arc::new(current),
            MemberId(0),
            keys.identities[..1].to_vec(),
        );
        let local = Arc::new(local);
        roster.set_local_keys(vec![local.clone()], Vec::new());
        (roster, genesis.get_identities(), local)
    }

    #[test]
    fn contested_identity_is_refused_while_a_quorum_is_connected() {
        let (roster, identities, local) = create_roster();
        let contested = local.change.members[3].identity;
        let [first, _second] = [1, 2].map(|id| roster.admit_identity(&identities[id]).unwrap());
        assert!(roster.admit_identity(&contested).is_none());
        drop(first);
        assert!(!roster.admit_identity(&contested).unwrap().is_revoked());
    }

    #[test]
    fn joiner_does_not_displace_a_preferred_rival() {
        let (roster, ..) = create_roster();
        let [abandoned, preferred] =
            [4, 5].map(|seed| SigningKey::from_seed([seed; 32]).public_key());
        roster.set_table(Arc::new(PeerTable {
            configuration: roster.get_configuration(),
            non_member_peers: vec![(MemberId(4), abandoned), (MemberId(4), preferred)],
        }));
        let [_first, second] =
            [abandoned, preferred].map(|key| roster.admit_identity(&key).unwrap());
        assert!(roster.admit_identity(&abandoned).is_none());
        drop(second);
        assert!(roster.admit_identity(&abandoned).is_some());
    }

    #[test]
    fn repeated_refusals_by_more_than_f_peers_are_reported() {
        let (roster, ..) = create_roster();
        for peer in [1, 2] {
            for _ in 0..MIN_REFUSALS_PER_IDENTITY {
                assert!(roster.check_own_admission().is_ok());
                roster.record_dial(MemberId(peer), false);
            }
        }
        assert!(roster.check_own_admission().is_err());
        roster.record_dial(MemberId(1), true);
        assert!(roster.check_own_admission().is_ok());
    }

    #[test]
    fn delay_bound_and_validator_count_follow_the_epoch() {
        let (roster, _, mut configuration) = create_roster();
        Arc::make_mut(&mut configuration)
            .change
            .parameters
            .delay_bound_ms = 3_000;
        let non_member_peers = vec![(MemberId(4), SigningKey::from_seed([4; 32]).public_key())];
        roster.set_table(Arc::new(PeerTable {
            configuration,
            non_member_peers,
        }));
        assert_eq!(
            (roster.get_delay_bound(), roster.count_validators()),
            (Duration::from_secs(3), 5)
        );
    }

    #[test]
    fn contested_admission_ends_unless_a_handover_confirms_it() {
        let (roster, _, configuration) = create_roster();
        let mut admission = roster
            .admit_identity(&configuration.change.members[3].identity)
            .unwrap();
        admission.contested_until = Some(Instant::now());
        assert!(admission.is_revoked());
        roster.set_table(Arc::new(PeerTable {
            configuration,
            non_member_peers: Vec::new(),
        }));
        assert!(!admission.is_revoked());
    }
}
