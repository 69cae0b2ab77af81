//! The results of a run's key ceremonies, and each member's access to them. A dealer stands in for
//! the resharing. Key files are apart from the data directory, so they survive its loss.

use std::sync::{Arc, Mutex, MutexGuard};

use morrow_core::{EpochKeys, Keyring};
use morrow_types::{Configuration, MemberId};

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

#[derive(Clone)]
pub(crate) struct Ceremonies(Arc<Mutex<Vec<Ceremony>>>);

impl Ceremonies {
    pub fn new(keys: &Keys) -> Self {
        let ceremonies = Self(Arc::default());
        ceremonies.add_secrets(keys.get_genesis_secrets(), &[]);
        ceremonies
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Ceremony>> {
        self.0.lock().expect("a run has one thread")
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
        let sharing_seed = self
            .get_secrets(|other| other == configuration)
            .sharing_seed;
        self.lock().iter().any(|ceremony| {
            ceremony.secrets.sharing_seed == sharing_seed && ceremony.is_held_by(member)
        })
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

    /// Returns whether `member` holds a share of a configuration after `epoch` that lists `peer`.
    pub fn has_later_peer(&self, member: MemberId, epoch: u64, peer: MemberId) -> bool {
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
