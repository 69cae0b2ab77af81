//! The files that a validator needs, loaded and checked against each other.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_crypto::{Bls, KeySet, ShareSigner};
use morrow_types::{Genesis, Network, ValidatorIndex};

use crate::{Config, ValidatorKeys};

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
    /// The position of `keys` in `genesis`.
    pub index: ValidatorIndex,
    /// The secret keys.
    pub keys: ValidatorKeys,
    /// Signs with `keys`.
    pub signer: Arc<ShareSigner<Bls>>,
    /// Verifies with the keys of `genesis`.
    pub verifier: Arc<KeySet<Bls>>,
}

impl Setup {
    /// Loads the configuration file at `config_path` and the files that it names.
    pub fn load(config_path: &Path) -> Result<Self> {
        let config = Config::load(config_path)?;
        let (genesis, _) = Genesis::load(&config.genesis)?;
        config.check_address_count(genesis.validators.len())?;
        let keys = ValidatorKeys::load(&config.key_file)?;
        let describe_mismatch = || {
            let (key_file, genesis) = (config.key_file.display(), config.genesis.display());
            format!("{key_file} does not match {genesis}")
        };
        let index = keys.find_index(&genesis).with_context(describe_mismatch)?;
        let signer = ShareSigner::new(&genesis.threshold, index.0, &keys.share, &keys.identity)
            .with_context(describe_mismatch)?;
        let verifier = KeySet::new(&genesis.threshold, &genesis.get_identities())
            .with_context(|| format!("invalid keys in {}", config.genesis.display()))?;
        Ok(Self {
            network: genesis.to_network(),
            config_path: config_path.to_owned(),
            config,
            genesis,
            index,
            keys,
            signer: Arc::new(signer),
            verifier: Arc::new(verifier),
        })
    }

    /// Returns the settings of the state machine, with a fresh secret seed.
    pub fn create_core_config(&self, recover: bool) -> morrow_core::Config {
        morrow_core::Config {
            network: self.network,
            index: self.index,
            seed: rand::random(),
            recover,
            retention_ms: self.config.get_retention_ms(),
        }
    }
}
