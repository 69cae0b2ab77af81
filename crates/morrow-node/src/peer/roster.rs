//! Which identities may connect, and which one this validator presents.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use morrow_core::PeerTable;
use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::{Configuration, MAX_MEMBER_IDS, MemberId, ValidatorIndex};
use tokio::sync::watch;

/// The permission of one identity to be connected as one member.
pub struct Admission(Weak<MemberId>);

impl Admission {
    pub fn is_revoked(&self) -> bool {
        self.0.strong_count() == 0
    }
}

struct State {
    table: Arc<PeerTable>,
    /// The configurations of the member's own shares. After a long absence or the loss of its
    /// disk, they may name the only peers that are left.
    local_configurations: Vec<Arc<Configuration>>,
    /// From the oldest to the newest, and never empty.
    own_identities: Vec<SigningKey>,
    admitted: BTreeMap<PublicKey, Arc<MemberId>>,
}

impl State {
    /// The current epoch has the last word on whose an identity is.
    fn update_admissions(&mut self) {
        let current = &self.table.configuration;
        let list_members = |configuration: &Arc<Configuration>| {
            Vec::from_iter(
                configuration
                    .change
                    .members
                    .iter()
                    .map(|member| (member.id, member.identity)),
            )
        };
        let later = self
            .local_configurations
            .iter()
            .filter(|local| local.change.epoch > current.change.epoch);
        let peers = later
            .flat_map(list_members)
            .chain(self.table.guests.clone())
            .chain(list_members(current));
        let admit = |(id, identity)| {
            let existing = self
                .admitted
                .get(&identity)
                .filter(|member| ***member == id);
            (identity, existing.cloned().unwrap_or_else(|| Arc::new(id)))
        };
        self.admitted = peers
            .filter(|(id, _)| usize::from(id.0) < MAX_MEMBER_IDS)
            .map(admit)
            .collect();
    }
}

pub struct Roster {
    member: MemberId,
    state: watch::Sender<State>,
}

impl Roster {
    /// Admits the members of `configuration`. `own_identities` must not be empty.
    pub fn new(
        configuration: Arc<Configuration>,
        member: MemberId,
        own_identities: Vec<SigningKey>,
    ) -> Self {
        let table = Arc::new(PeerTable {
            configuration,
            guests: Vec::new(),
        });
        let mut state = State {
            table,
            local_configurations: Vec::new(),
            own_identities,
            admitted: BTreeMap::new(),
        };
        state.update_admissions();
        Self {
            member,
            state: watch::Sender::new(state),
        }
    }

    pub fn get_own_address(&self) -> ValidatorIndex {
        self.member.to_address()
    }

    /// Revokes the admission of every identity that `table` drops, which ends its connections.
    pub fn set_table(&self, table: Arc<PeerTable>) {
        self.state.send_modify(|state| {
            state.table = table;
            state.update_admissions();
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
            state.update_admissions();
        });
    }

    pub fn list_identities(&self) -> Vec<PublicKey> {
        self.state.borrow().admitted.keys().copied().collect()
    }

    pub fn find_peer(&self, identity: &PublicKey) -> Option<(ValidatorIndex, Admission)> {
        let state = self.state.borrow();
        let member = state.admitted.get(identity)?;
        Some((member.to_address(), Admission(Arc::downgrade(member))))
    }

    /// Returns the member's identity in the current epoch, or else its newest one.
    pub fn get_listener_identity(&self) -> SigningKey {
        let state = self.state.borrow();
        let listed = state
            .table
            .configuration
            .change
            .find_member(self.member)
            .map(|member| member.identity);
        let identities = &state.own_identities;
        let position = identities
            .iter()
            .position(|key| Some(key.public_key()) == listed);
        identities[position.unwrap_or(identities.len() - 1)].clone()
    }

    /// During a key replacement, a peer in another epoch knows only one of the identities.
    pub fn choose_dialer_identity(&self) -> SigningKey {
        let identities = &self.state.borrow().own_identities;
        identities[rand::random_range(..identities.len())].clone()
    }

    /// Waits until whether both `peer` and this member are admitted equals `expected`.
    pub async fn wait_until_admitted(&self, peer: ValidatorIndex, expected: bool) {
        let is_expected = |state: &State| {
            let is_admitted = |id: &MemberId| state.admitted.values().any(|member| **member == *id);
            [MemberId::from_address(peer), self.member]
                .iter()
                .all(is_admitted)
                == expected
        };
        let result = self.state.subscribe().wait_for(is_expected).await.map(drop);
        result.expect("the roster holds the sender");
    }
}
