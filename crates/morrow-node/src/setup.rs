//! The files that a validator needs, loaded and checked against each other.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_core::{MachineFactory, ManagerSetup, ProtocolSupport};
use morrow_crypto::{Bls, KeySet};
use morrow_keys::load_group_keys;
use morrow_types::{Genesis, LogVerifier, MemberId, Network};

use crate::upgrade::{ReleaseReports, get_protocol_version};
use crate::{Config, FileKeyring};

/// A validator's configuration, genesis and keys.
pub struct Setup {
    /// The file that `config` was read from.
    pub config_path: PathBuf,
    /// The configuration, with resolved paths.
    pub config: Config,
    /// The validated genesis.
    pub genesis: Genesis,
    /// The values derived from `genesis`.
    pub network: Network,
    /// The member id.
    pub index: MemberId,
    /// The secret keys.
    pub keyring: Arc<FileKeyring>,
    /// Verifies with the keys of `genesis`.
    pub verifier: Arc<KeySet<Bls>>,
    /// Verifies headers and handovers. It learns the key of each epoch that the validator enters.
    pub log_verifier: Arc<LogVerifier>,
    pub(crate) releases: ReleaseReports,
}

impl Setup {
    /// Loads the configuration file at `config_path` and the files that it names.
    pub fn load(config_path: &Path) -> Result<Self> {
        let config = Config::load(config_path)?;
        let (genesis, log_verifier) = Genesis::load(&config.genesis)?;
        config.check_address_count(genesis.validators.len())?;
        let keyring = Arc::new(FileKeyring::load(&config, &genesis)?);
        load_group_keys(&config.to_key_directory(), &log_verifier)?;
        let verifier = keyring
            .get_verifier(keyring.get_genesis())
            .with_context(|| format!("invalid keys in {}", config.genesis.display()))?;
        Ok(Self {
            network: genesis.to_network(),
            config_path: config_path.to_owned(),
            config,
            genesis,
            index: keyring.member,
            keyring,
            verifier,
            log_verifier: Arc::new(log_verifier),
            releases: ReleaseReports::default(),
        })
    }

    /// Returns the settings of the state machine, with a fresh secret seed.
    pub fn create_manager_setup(&self, create_machine: MachineFactory) -> ManagerSetup {
        let releases = self.releases.clone();
        ManagerSetup {
            network: self.network,
            log_verifier: self.log_verifier.clone(),
            genesis: self.keyring.get_genesis().clone(),
            member: self.index,
            seed: rand::random(),
            generation: self.genesis.get_latest_generation().cloned(),
            recover: false,
            min_epoch: 0,
            max_epoch: self.keyring.max_epoch,
            protocol: ProtocolSupport {
                version: get_protocol_version(),
                can_switch_to: Box::new(move |version| releases.can_switch_to(version)),
            },
            retention_ms: self.config.get_retention_ms(),
            max_outage_ms: (self.config.max_outage_seconds).map(|it| u64::from(it) * 1000),
            keyring: self.keyring.clone(),
            create_machine,
        }
    }
}
