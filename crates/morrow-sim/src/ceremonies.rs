//! The results of a run's key ceremonies, and each member's access to them. A dealer stands in for
//! the ceremony. Key files are apart from the data directory, so they survive its loss.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use morrow_core::{EpochKeys, Keyring, PeerTable};
use morrow_crypto::Dealing;
use morrow_types::{Configuration, Handover, Height, MemberId, TrustTable};

use crate::check::ShareAudit;
use crate::keys::{EpochSecrets, Keys};

struct Ceremony {
    secrets: Arc<EpochSecrets>,
    /// The members that do not have their share yet, or have erased it.
    without_share: Vec<MemberId>,
    has_erased_share: bool,
}

impl Ceremony {
    fn is_held_by(&self, member: MemberId) -> bool {
        self.secrets
            .configuration
            .change
            .find_index(member)
            .is_some()
            && !self.without_share.contains(&member)
    }
}

pub(crate) struct RetiredKey {
    pub dealing: Dealing,
    /// The height of the handover that retired the key.
    pub last_height: Height,
}

#[derive(Default)]
struct KeyHistory {
    /// By the first epoch of the key's successor.
    retired_keys: BTreeMap<u64, Arc<RetiredKey>>,
    /// The group keys in each member's key directory.
    stored_tables: BTreeMap<MemberId, TrustTable>,
}

#[derive(Clone, Default)]
pub(crate) struct Ceremonies {
    ceremonies: Arc<Mutex<Vec<Ceremony>>>,
    history: Arc<Mutex<KeyHistory>>,
}

impl Ceremonies {
    pub fn new(keys: &Keys) -> Self {
        let ceremonies = Self::default();
        ceremonies.add_secrets(keys.get_genesis_secrets(), &[]);
        ceremonies
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Ceremony>> {
        self.ceremonies.lock().expect("a run has one thread")
    }

    fn lock_history(&self) -> MutexGuard<'_, KeyHistory> {
        self.history.lock().expect("a run has one thread")
    }

    /// Records that `handover` ends the epoch of `previous`.
    pub fn record_handover(&self, previous: &Configuration, handover: &Handover) {
        if handover.configuration.change.has_fresh_key() {
            let key = RetiredKey {
                dealing: self.get_secrets(|other| other == previous).dealing.clone(),
                last_height: handover.certified.header.height,
            };
            self.lock_history()
                .retired_keys
                .insert(handover.get_epoch(), Arc::new(key));
        }
    }

    pub fn get_stored_table(&self, member: MemberId) -> Option<TrustTable> {
        self.lock_history().stored_tables.get(&member).cloned()
    }

    /// Returns a key whose retirement `member` has stored: that of `epoch`, or else the latest.
    pub fn find_retired_key(&self, member: MemberId, epoch: u64) -> Option<Arc<RetiredKey>> {
        let history = self.lock_history();
        let known_epoch = history.stored_tables.get(&member)?.get_last_row().epoch;
        let mut keys = history.retired_keys.range(..=known_epoch);
        let key = keys
            .clone()
            .find(|(successor_epoch, _)| **successor_epoch > epoch);
        Some(key.or(keys.next_back())?.1.clone())
    }

    pub fn add_secrets(&self, secrets: EpochSecrets, absent: &[u16]) {
        let without_share = absent.iter().copied().map(MemberId).collect();
        self.lock().push(Ceremony {
            secrets: Arc::new(secrets),
            without_share,
            has_erased_share: false,
        });
    }

    /// Gives the absent members their shares of `epoch`.
    pub fn deliver_shares(&self, epoch: u64, absent: &[u16]) {
        for ceremony in self
            .lock()
            .iter_mut()
            .filter(|ceremony| ceremony.secrets.configuration.change.epoch == epoch)
        {
            ceremony
                .without_share
                .retain(|member| !absent.contains(&member.0));
        }
    }

    pub fn get_secrets(&self, is_selected: impl Fn(&Configuration) -> bool) -> Arc<EpochSecrets> {
        let ceremonies = self.lock();
        let mut secrets = ceremonies.iter().map(|ceremony| &ceremony.secrets);
        secrets
            .find(|secrets| is_selected(&secrets.configuration))
            .expect("only an approved configuration passes verification")
            .clone()
    }

    pub fn has_share(&self, member: MemberId, configuration: &Configuration) -> bool {
        let key_seed = self.get_secrets(|other| other == configuration).key_seed;
        self.lock()
            .iter()
            .any(|ceremony| ceremony.secrets.key_seed == key_seed && ceremony.is_held_by(member))
    }

    /// Returns the latest epoch whose share a member has erased in favor of a later one.
    pub fn find_latest_erased_epoch(&self) -> Option<u64> {
        let ceremonies = self.lock();
        let erased = ceremonies
            .iter()
            .filter(|ceremony| ceremony.has_erased_share);
        erased
            .map(|ceremony| ceremony.secrets.configuration.change.epoch)
            .max()
    }

    /// Returns whether the node of `member`, whose peers are `table`, admits a connection with `peer`.
    pub fn admits_peer(&self, table: &PeerTable, member: MemberId, peer: MemberId) -> bool {
        let change = &table.configuration.change;
        change.find_index(peer).is_some()
            || table.non_member_peers.iter().any(|(id, _)| *id == peer)
            || self.has_later_peer(member, change.epoch, peer)
    }

    /// Returns whether `member` holds a share of a configuration after `epoch` that lists `peer`.
    fn has_later_peer(&self, member: MemberId, epoch: u64, peer: MemberId) -> bool {
        self.lock().iter().any(|ceremony| {
            let change = &ceremony.secrets.configuration.change;
            change.epoch > epoch && ceremony.is_held_by(member) && change.find_index(peer).is_some()
        })
    }
}

pub(crate) struct MemberKeyring {
    pub ceremonies: Ceremonies,
    pub member: MemberId,
    pub audit: ShareAudit,
}

impl Keyring for MemberKeyring {
    fn load_keys(&self, configuration: &Configuration) -> Option<EpochKeys> {
        let secrets = self.ceremonies.get_secrets(|other| other == configuration);
        let has_share = self.ceremonies.has_share(self.member, configuration);
        let index = configuration
            .change
            .find_index(self.member)
            .filter(|_| has_share);
        Some(EpochKeys {
            verifier: self
                .audit
                .wrap_verifier(configuration.change.epoch, secrets.verifier.clone()),
            signer: index.map(|index| secrets.signers[index.as_usize()].clone() as _),
        })
    }

    fn store_group_keys(&self, table: &TrustTable) {
        self.ceremonies
            .lock_history()
            .stored_tables
            .insert(self.member, table.clone());
    }

    fn erase_retired_keys(&self, current: &Configuration) {
        for ceremony in self.ceremonies.lock().iter_mut() {
            if current.retires_sharing(&ceremony.secrets.configuration) {
                ceremony.without_share.push(self.member);
                ceremony.has_erased_share |=
                    ceremony.secrets.configuration.change.epoch < current.change.epoch;
            }
        }
    }
}
