//! Where a command learns the configuration that a change replaces.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use morrow_crypto::Digest;
use morrow_keys::OfflineChange;
use morrow_types::{Change, Configuration, Genesis, Handover, LogVerifier};

use super::network::get_configuration;
use super::{KeyStore, RunningNetwork};
use crate::files::load_json;

/// The source of the current configuration.
pub enum EpochSource {
    /// The running validators.
    Network(Arc<RunningNetwork>),
    /// One member's files, for the fresh key of a stopped network's next generation.
    DataDirectory {
        /// Has the latest stored handover.
        store: Box<KeyStore>,
        /// Replaces that handover's configuration, if it is later.
        configuration: Option<Arc<Configuration>>,
    },
}

/// Reads a `configuration.json` of a key directory. Nothing certifies it, so the operator vouches for it.
pub fn load_configuration(path: &Path, network: Digest) -> Result<Arc<Configuration>> {
    load_json(path, "configuration", |configuration: Configuration| {
        let (actual, expected) = (configuration.change.network, network);
        ensure!(
            actual == expected,
            "it belongs to network {actual}, expected {expected}"
        );
        configuration.change.validate_format()?;
        configuration.validate_sharing()?;
        Ok(Arc::new(configuration))
    })
}

impl EpochSource {
    /// Takes the latest of the stored handover, the genesis file's generation, and the file at
    /// `configuration_path`. Fails if the member's shares show that to be outdated.
    pub fn from_member_files(store: KeyStore, configuration_path: Option<&Path>) -> Result<Self> {
        let stored = store.read_latest_configuration()?;
        let generation = store.genesis.get_latest_generation();
        let mut current = (generation.map(|it| it.configuration.clone()))
            .filter(|it| it.change.epoch > stored.change.epoch)
            .unwrap_or_else(|| stored.clone());
        if let Some(path) = configuration_path {
            let named = load_configuration(path, stored.change.network)?;
            ensure!(
                named.change.epoch > current.change.epoch || named == current,
                "{} is of epoch {}, but this member's files have epoch {}; omit --configuration",
                path.display(),
                named.change.epoch,
                current.change.epoch
            );
            current = named;
        }
        let list_admins =
            |change: &Change| Vec::from_iter(change.members.iter().map(|it| (it.id, it.admin_key)));
        // A member erases a share only once the next one is in use.
        if let Some(share) = store.keys.shares.first()
            && let (oldest, epoch) = (&share.configuration.change, current.change.epoch)
            && oldest.epoch > epoch
            && configuration_path.is_none()
            && (oldest.epoch > epoch + 1 || list_admins(oldest) != list_admins(&current.change))
            // The only share of a member that had lost its keys can be from an earlier attempt.
            && OfflineChange::load(&store.key_directory, &store.genesis)?
                .is_none_or(|it| it.parent.compute_digest() != oldest.parent)
        {
            bail!(
                "the data directory ends in epoch {epoch}, but this member's share is from epoch {}; every member passes a copy of {} as --configuration to `card`, `propose` and `approve`",
                oldest.epoch,
                share.path.with_file_name("configuration.json").display()
            );
        }
        Ok(Self::DataDirectory {
            store: store.into(),
            configuration: (current != stored).then_some(current),
        })
    }

    pub(super) fn get_genesis(&self) -> &Genesis {
        match self {
            Self::Network(network) => &network.genesis,
            Self::DataDirectory { store, .. } => &store.genesis,
        }
    }

    pub(super) fn get_verifier(&self) -> &LogVerifier {
        match self {
            Self::Network(network) => &network.verifier,
            Self::DataDirectory { store, .. } => &store.verifier,
        }
    }

    /// Returns the current configuration, with its handover unless that is lost or the epoch is 0.
    pub(super) fn fetch_parent(&self) -> Result<(Arc<Configuration>, Option<Arc<Handover>>)> {
        let handover = match self {
            Self::Network(network) => network.fetch_handover()?,
            Self::DataDirectory {
                configuration: Some(configuration),
                ..
            } => return Ok((configuration.clone(), None)),
            Self::DataDirectory { store, .. } => store.read_latest_handover()?,
        };
        Ok((
            get_configuration(self.get_genesis(), handover.as_deref()),
            handover,
        ))
    }

    pub(super) fn fetch_configuration(&self) -> Result<Arc<Configuration>> {
        Ok(self.fetch_parent()?.0)
    }
}
