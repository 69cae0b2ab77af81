//! Stores and loads a member's shares.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use morrow_crypto::{Bls, Digest, PublicKey, ShareSigner, SigningKey, hash_parts};
use morrow_storage::create_directory;
use morrow_types::{Configuration, MemberId, read_text_file};

use super::{StoredIdentity, list_directory, process_all};
use crate::keys::GENESIS_SHARE_LABEL;
use crate::{Config, ValidatorKeys, create_public_file, read_secret_file};

const EPOCHS_DIRECTORY_NAME: &str = "epochs";
const CONFIGURATION_FILE_NAME: &str = "configuration.json";
pub(super) const KEY_FILE_NAME: &str = "validator.key";

/// The contents of a key file, checked against the configuration that introduced its share.
pub struct StoredShare {
    /// The key file.
    pub path: PathBuf,
    /// The first configuration that uses the share.
    pub configuration: Arc<Configuration>,
    /// The owner of the keys.
    pub member: MemberId,
    /// The identity key and the share.
    pub keys: ValidatorKeys,
    /// The digest of the file's bytes when they were last found to hold `keys`.
    file_digest: Option<Digest>,
}

/// The key files of one member that have been loaded. A joiner has none before its first share.
#[derive(Default)]
pub struct MemberKeys {
    /// By ascending epoch.
    pub shares: Vec<StoredShare>,
    /// Present while the member lacks its current share.
    pub identity: Option<StoredIdentity>,
}

impl StoredShare {
    /// Checks that `keys` belong to a member of `configuration`.
    fn new(path: PathBuf, configuration: Arc<Configuration>, keys: ValidatorKeys) -> Result<Self> {
        let (identity, change) = (keys.identity.public_key(), &configuration.change);
        let member = (change
            .members
            .iter()
            .find(|member| member.identity == identity))
        .with_context(|| match change.epoch {
            0 => format!(
                "identity {identity} is not in genesis: the key file is for another network"
            ),
            epoch => {
                format!("identity {identity} is not in the configuration of epoch {epoch}")
            }
        })?
        .id;
        let share = Self {
            path,
            configuration,
            member,
            keys,
            file_digest: None,
        };
        share.create_signer(&share.configuration)?;
        Ok(share)
    }

    /// Fails unless the file still holds the keys. It is unsealed only if its bytes have changed.
    pub(super) fn check_file(&mut self, config: &Config) -> Result<()> {
        let file_digest = Some(hash_file(&self.path)?);
        if file_digest != self.file_digest {
            let keys = ValidatorKeys::load(&self.path, config.sealing.as_ref())?;
            let stored = Self::new(self.path.clone(), self.configuration.clone(), keys);
            ensure!(
                stored.is_ok_and(|stored| stored.member == self.member),
                "{} holds another share",
                self.path.display()
            );
            self.file_digest = file_digest;
        }
        Ok(())
    }

    pub(super) fn create_signer(&self, configuration: &Configuration) -> Result<ShareSigner<Bls>> {
        let Configuration { change, threshold } = configuration;
        let index = change
            .find_index(self.member)
            .context("the member has left")?;
        Ok(
            ShareSigner::new(threshold, index.0, &self.keys.share, &self.keys.identity)?
                .with_epoch(change.epoch),
        )
    }
}

impl MemberKeys {
    /// Adds every valid key file that is not yet loaded, and returns the error of the first invalid one.
    pub fn load_new_files(&mut self, config: &Config, genesis: &Arc<Configuration>) -> Result<()> {
        let mut result = self.load_share(config, config.key_file.clone(), || {
            Ok(Some((genesis.clone(), config.genesis.clone())))
        });
        if self.identity.is_none() {
            let loaded = StoredIdentity::load(config);
            result = result.and(loaded.map(|identity| self.identity = identity));
        }
        result.and(process_all(list_share_directories(config)?, |directory| {
            self.load_share(config, directory.join(KEY_FILE_NAME), || {
                let Some(configuration) = read_configuration(&directory)? else {
                    return Ok(None);
                };
                let public_path = directory.join(CONFIGURATION_FILE_NAME);
                let (network, expected) = (configuration.change.network, genesis.change.network);
                ensure!(
                    network == expected,
                    "{} is for network {network}, expected {expected}",
                    public_path.display()
                );
                Ok(Some((configuration, public_path)))
            })
        }))
    }

    /// Returns the member id in the key files.
    pub fn get_member(&self) -> Option<MemberId> {
        let retained = self.identity.as_ref().map(|identity| identity.member);
        self.shares.first().map(|share| share.member).or(retained)
    }

    /// Returns the member's share of `configuration`.
    pub fn find_share(&self, configuration: &Configuration) -> Option<&StoredShare> {
        (self.shares.iter()).find(|share| share.configuration.threshold == configuration.threshold)
    }

    /// Returns the private key of `identity`.
    pub fn find_identity(&self, identity: PublicKey) -> Option<SigningKey> {
        (self.list_identities().into_iter()).find(|key| key.public_key() == identity)
    }

    /// Returns the identity keys, from the oldest to the newest.
    pub(super) fn list_identities(&self) -> Vec<SigningKey> {
        let mut keys = Vec::from_iter(self.identity.iter().map(|identity| identity.key.clone()));
        keys.extend(self.shares.iter().map(|share| share.keys.identity.clone()));
        keys.dedup_by_key(|key| key.public_key());
        keys
    }

    /// `read_public_file` returns the share's configuration, with the path that it came from.
    fn load_share(
        &mut self,
        config: &Config,
        path: PathBuf,
        read_public_file: impl FnOnce() -> Result<Option<(Arc<Configuration>, PathBuf)>>,
    ) -> Result<()> {
        let name = path.display();
        if self.shares.iter().any(|share| share.path == path)
            || !(path.try_exists()).with_context(|| format!("cannot read {name}"))?
        {
            return Ok(());
        }
        let Some((configuration, public_path)) = read_public_file()? else {
            return Ok(());
        };
        let file_digest = hash_file(&path).ok();
        let keys = ValidatorKeys::load(&path, config.sealing.as_ref())?;
        let share = StoredShare::new(path.clone(), configuration, keys)
            .with_context(|| format!("{name} does not match {}", public_path.display()))?;
        let (member, expected) = (share.member, self.get_member().unwrap_or(share.member));
        ensure!(
            member == expected,
            "{name} is for member {member}, expected {expected}"
        );
        self.shares.push(StoredShare {
            file_digest,
            ..share
        });
        (self.shares).sort_by_key(|share| share.configuration.change.epoch);
        Ok(())
    }
}

/// Returns the sealing label of the share that `configuration` introduces. Rival changes start the
/// same epoch, so the label includes a prefix of the digest.
pub fn get_share_label(configuration: &Configuration) -> String {
    let digest_prefix = hex::encode(&configuration.compute_digest().0[..8]);
    match configuration.change.epoch {
        0 => GENESIS_SHARE_LABEL.to_owned(),
        epoch => format!("share-{epoch}-{digest_prefix}"),
    }
}

/// Stores a member's `keys` for `configuration`, and returns their directory. The validator deletes
/// that directory with all its contents once the share is retired.
pub fn save_epoch_keys(
    config: &Config,
    configuration: &Configuration,
    keys: &ValidatorKeys,
) -> Result<PathBuf> {
    let directory = get_share_directory(config, configuration);
    let (key_path, public_path) = (
        directory.join(KEY_FILE_NAME),
        directory.join(CONFIGURATION_FILE_NAME),
    );
    let mut share = StoredShare::new(
        key_path.clone(),
        Arc::new(configuration.clone()),
        keys.clone(),
    )?;
    create_directory(&directory, 0o700)?;
    // The configuration says when the secrets beside it retire, so it is written first.
    if !public_path.exists() {
        create_public_file(
            &public_path,
            serde_json::to_string_pretty(configuration)? + "\n",
        )?;
    }
    if key_path.exists() {
        share.check_file(config).with_context(|| {
            format!(
                "{} exists and is unusable; delete it and repeat this command",
                key_path.display()
            )
        })?;
    } else {
        keys.save(
            &key_path,
            config.sealing.as_ref(),
            &get_share_label(configuration),
        )?;
    }
    Ok(directory)
}

fn hash_file(path: &Path) -> Result<Digest> {
    Ok(hash_parts(&[&read_secret_file(path)?]))
}

pub(super) fn get_epochs_directory(config: &Config) -> PathBuf {
    config.key_file.with_file_name(EPOCHS_DIRECTORY_NAME)
}

pub(super) fn get_share_directory(config: &Config, configuration: &Configuration) -> PathBuf {
    get_epochs_directory(config).join(configuration.compute_digest().to_string())
}

pub(super) fn list_share_directories(config: &Config) -> Result<Vec<PathBuf>> {
    let mut paths = list_directory(&get_epochs_directory(config))?;
    paths.retain(|path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.parse::<Digest>().is_ok()
    });
    Ok(paths)
}

/// Returns `None` if the creation of the share's `directory` was interrupted.
pub(super) fn read_configuration(directory: &Path) -> Result<Option<Arc<Configuration>>> {
    let path = directory.join(CONFIGURATION_FILE_NAME);
    if matches!(path.try_exists(), Ok(false)) {
        return Ok(None);
    }
    serde_json::from_str(&read_text_file(&path)?)
        .map(Some)
        .with_context(|| format!("invalid configuration in {}", path.display()))
}
