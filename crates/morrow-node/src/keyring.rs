//! A member's key files: `key_file` for the sharing in genesis, and a directory for each later one.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use morrow_core::{EpochKeys, Keyring};
use morrow_crypto::{Bls, Digest, KeySet, ShareSigner, SigningKey};
use morrow_storage::create_directory;
use morrow_types::{Configuration, Genesis, MemberId, read_text_file};

use crate::lock::Mutex;
use crate::peer::Roster;
use crate::{Config, ValidatorKeys, create_public_file};

const EPOCHS_DIRECTORY_NAME: &str = "epochs";
const CONFIGURATION_FILE_NAME: &str = "configuration.json";
const KEY_FILE_NAME: &str = "validator.key";
/// Marks a sharing's directory whose erasure has begun.
const RETIRED_EXTENSION: &str = "retired";

/// A member's keys, with the configuration that introduced its share.
pub struct Sharing {
    /// The first configuration that uses the share.
    pub configuration: Arc<Configuration>,
    /// The owner of the keys.
    pub member: MemberId,
    /// The identity key and the share.
    pub keys: ValidatorKeys,
}

/// By the path of `key_file` or of the sharing's directory.
type Sharings = BTreeMap<PathBuf, Sharing>;
/// By the epoch and the digest of the configuration.
type Verifiers = BTreeMap<(u64, Digest), Arc<KeySet<Bls>>>;

impl Sharing {
    /// Checks that `keys` belong to a member of `configuration`.
    fn new(configuration: Arc<Configuration>, keys: ValidatorKeys) -> Result<Self> {
        let (identity, change) = (keys.identity.public_key(), &configuration.change);
        let member = change
            .members
            .iter()
            .find(|member| member.identity == identity);
        let member = member
            .with_context(|| match change.epoch {
                0 => format!(
                    "identity {identity} is not in genesis: the key file is for another network"
                ),
                epoch => {
                    format!("identity {identity} is not in the configuration of epoch {epoch}")
                }
            })?
            .id;
        let sharing = Self {
            configuration,
            member,
            keys,
        };
        sharing.create_signer(&sharing.configuration)?;
        Ok(sharing)
    }

    fn create_signer(&self, configuration: &Configuration) -> Result<ShareSigner<Bls>> {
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

fn get_epochs_directory(config: &Config) -> PathBuf {
    config.key_file.with_file_name(EPOCHS_DIRECTORY_NAME)
}

/// Returns the directory of the sharing that `configuration` introduces.
pub fn get_sharing_directory(config: &Config, configuration: &Configuration) -> PathBuf {
    get_epochs_directory(config).join(configuration.compute_digest().to_string())
}

/// Returns the path and the contents of each of a member's key files. A joiner has none.
pub fn read_sharings(config: &Config, genesis: &Genesis) -> Result<Vec<(PathBuf, Sharing)>> {
    let genesis = Arc::new(Configuration::from_genesis(genesis));
    let read_sharing = |path: PathBuf| {
        let sharing = load_sharing(config, &genesis, &path)?;
        let key_path = if path == config.key_file {
            path
        } else {
            path.join(KEY_FILE_NAME)
        };
        Ok((key_path, sharing))
    };
    list_sharing_paths(config)?
        .into_iter()
        .map(read_sharing)
        .collect()
}

/// Stores a member's `keys` for `configuration`, and returns their directory. The validator deletes
/// that directory with all its contents once the sharing is retired.
pub fn save_epoch_keys(
    config: &Config,
    configuration: &Configuration,
    keys: &ValidatorKeys,
) -> Result<PathBuf> {
    Sharing::new(Arc::new(configuration.clone()), keys.clone())?;
    let directory = get_sharing_directory(config, configuration);
    create_directory(&directory, 0o700)?;
    let (key_path, sealing) = (directory.join(KEY_FILE_NAME), config.sealing.as_ref());
    // An interrupted call leaves the key file without the configuration.
    if !key_path.exists() {
        keys.save(&key_path, sealing, configuration.change.epoch)?;
    }
    // Written last, because a running validator takes it to mean that the directory is complete.
    let text = serde_json::to_string_pretty(configuration)? + "\n";
    create_public_file(&directory.join(CONFIGURATION_FILE_NAME), text)?;
    Ok(directory)
}

/// Returns a member's id and the identity keys in its key files, from the oldest to the newest.
pub fn load_identities(config: &Config, genesis: &Genesis) -> Result<(MemberId, Vec<SigningKey>)> {
    let (member, sharings) =
        load_sharings(config, &Arc::new(Configuration::from_genesis(genesis)))?;
    Ok((member, list_identities(&sharings)))
}

fn list_identities(sharings: &Sharings) -> Vec<SigningKey> {
    let mut sharings = Vec::from_iter(sharings.values());
    sharings.sort_by_key(|sharing| sharing.configuration.change.epoch);
    sharings.dedup_by_key(|sharing| sharing.keys.identity.public_key());
    sharings
        .iter()
        .map(|sharing| sharing.keys.identity.clone())
        .collect()
}

fn is_marked_retired(path: &Path) -> bool {
    path.extension() == Some(RETIRED_EXTENSION.as_ref())
}

fn list_sharing_paths(config: &Config) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::from_iter(config.key_file.exists().then(|| config.key_file.clone()));
    let is_usable =
        |path: &PathBuf| !is_marked_retired(path) && path.join(CONFIGURATION_FILE_NAME).exists();
    paths.extend(
        list_epoch_directories(config)?
            .into_iter()
            .filter(is_usable),
    );
    Ok(paths)
}

fn list_epoch_directories(config: &Config) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    let directory = get_epochs_directory(config);
    if directory.exists() {
        for entry in fs::read_dir(&directory)
            .with_context(|| format!("cannot list {}", directory.display()))?
        {
            paths.push(entry?.path());
        }
    }
    Ok(paths)
}

fn load_sharing(config: &Config, genesis: &Arc<Configuration>, path: &Path) -> Result<Sharing> {
    let (key_path, public_path, configuration) = if path == config.key_file {
        (path.to_owned(), config.genesis.clone(), genesis.clone())
    } else {
        let public_path = path.join(CONFIGURATION_FILE_NAME);
        let configuration = serde_json::from_str(&read_text_file(&public_path)?)
            .with_context(|| format!("invalid configuration in {}", public_path.display()))?;
        (path.join(KEY_FILE_NAME), public_path, configuration)
    };
    let (network, expected) = (configuration.change.network, genesis.change.network);
    ensure!(
        network == expected,
        "{} is for network {network}, expected {expected}",
        public_path.display()
    );
    Sharing::new(
        configuration,
        ValidatorKeys::load(&key_path, config.sealing.as_ref())?,
    )
    .with_context(|| {
        format!(
            "{} does not match {}",
            key_path.display(),
            public_path.display()
        )
    })
}

fn load_sharings(config: &Config, genesis: &Arc<Configuration>) -> Result<(MemberId, Sharings)> {
    let mut sharings = Sharings::new();
    for path in list_sharing_paths(config)? {
        let sharing = load_sharing(config, genesis, &path)?;
        sharings.insert(path, sharing);
    }
    let mut members = sharings.values().map(|sharing| sharing.member);
    let directory = get_epochs_directory(config);
    let member = members.next().with_context(|| {
        let (key_file, directory) = (config.key_file.display(), directory.display());
        format!("cannot read {key_file}: it does not exist, and {directory} holds no keys; a member erases its keys when it leaves")
    })?;
    ensure!(
        members.all(|other| other == member),
        "{} holds the keys of another member than {member}",
        directory.display()
    );
    Ok((member, sharings))
}

/// The keys of a running validator.
pub struct FileKeyring {
    config: Config,
    genesis: Arc<Configuration>,
    pub(crate) member: MemberId,
    pub(crate) roster: Arc<Roster>,
    sharings: Mutex<Sharings>,
    verifiers: Mutex<Verifiers>,
    has_retired_keys: AtomicBool,
}

impl FileKeyring {
    /// Loads every key file. Fails if one is invalid or there is none.
    pub(crate) fn load(config: &Config, genesis: &Genesis) -> Result<Self> {
        let genesis = Arc::new(Configuration::from_genesis(genesis));
        finish_erasures(config)?;
        let (member, sharings) = load_sharings(config, &genesis)?;
        let keyring = Self {
            config: config.clone(),
            roster: Arc::new(Roster::new(
                genesis.clone(),
                member,
                list_identities(&sharings),
            )),
            genesis,
            member,
            sharings: Mutex::new(sharings),
            verifiers: Mutex::default(),
            has_retired_keys: AtomicBool::new(false),
        };
        keyring.update_roster(&keyring.sharings.lock());
        Ok(keyring)
    }

    /// Returns the configuration of epoch 0.
    pub fn get_genesis(&self) -> &Arc<Configuration> {
        &self.genesis
    }

    /// Returns the key tables of `configuration`, which are built once.
    pub fn get_verifier(&self, configuration: &Configuration) -> Result<Arc<KeySet<Bls>>> {
        let Configuration { change, threshold } = configuration;
        let (mut verifiers, key) = (
            self.verifiers.lock(),
            (change.epoch, configuration.compute_digest()),
        );
        if let Some(verifier) = verifiers.get(&key) {
            return Ok(verifier.clone());
        }
        let verifier =
            Arc::new(KeySet::new(threshold, &change.get_identities())?.with_epoch(change.epoch));
        verifiers.insert(key, verifier.clone());
        Ok(verifier)
    }

    /// Returns the member's signer for `configuration`, if a loaded key file has that share.
    pub fn find_signer(&self, configuration: &Configuration) -> Option<Arc<ShareSigner<Bls>>> {
        let sharings = self.sharings.lock();
        let sharing = sharings
            .values()
            .find(|sharing| sharing.configuration.threshold == configuration.threshold)?;
        sharing.create_signer(configuration).ok().map(Arc::new)
    }

    /// Returns whether a retired share could not be erased.
    pub(crate) fn has_retired_keys(&self) -> bool {
        self.has_retired_keys.load(Ordering::Relaxed)
    }

    fn update_roster(&self, sharings: &Sharings) {
        let configurations = sharings
            .values()
            .map(|sharing| sharing.configuration.clone());
        self.roster
            .set_local_keys(configurations.collect(), list_identities(sharings));
    }

    /// An invalid directory does not keep the others from loading.
    fn load_new_sharings(&self) -> Result<()> {
        let (mut sharings, mut result) = (self.sharings.lock(), Ok(()));
        let mut paths = list_sharing_paths(&self.config)?;
        paths.retain(|path| !sharings.contains_key(path));
        for path in paths {
            let loaded = load_sharing(&self.config, &self.genesis, &path).and_then(|sharing| {
                ensure!(
                    sharing.member == self.member,
                    "{} is for member {}, expected {}",
                    path.display(),
                    sharing.member,
                    self.member
                );
                tracing::info!(
                    epoch = sharing.configuration.change.epoch,
                    "loaded a new share"
                );
                sharings.insert(path, sharing);
                self.update_roster(&sharings);
                Ok(())
            });
            result = result.and(loaded);
        }
        result
    }

    /// Deleting a directory is not atomic, so it is first renamed for the next start to finish.
    fn erase_sharing(&self, path: &Path) -> std::io::Result<()> {
        if path == self.config.key_file {
            return delete_secrets(path);
        }
        let retired_path = path.with_added_extension(RETIRED_EXTENSION);
        // An earlier attempt may have failed after the rename.
        if path.exists() {
            fs::rename(path, &retired_path)?;
        }
        File::open(get_epochs_directory(&self.config))?.sync_all()?;
        delete_secrets(&retired_path)
    }
}

fn finish_erasures(config: &Config) -> Result<()> {
    for path in list_epoch_directories(config)? {
        if is_marked_retired(&path) && path.exists() {
            delete_secrets(&path)
                .with_context(|| format!("cannot erase the retired share in {}", path.display()))?;
        }
    }
    Ok(())
}

fn delete_secrets(path: &Path) -> std::io::Result<()> {
    // A link's target holds the secret.
    let target = fs::canonicalize(path)?;
    match target.is_file() {
        true => fs::remove_file(&target)?,
        false => fs::remove_dir_all(&target)?,
    }
    File::open(target.with_file_name(""))?.sync_all()
}

impl Keyring for FileKeyring {
    fn load_keys(&self, configuration: &Configuration) -> Option<EpochKeys> {
        let epoch = configuration.change.epoch;
        let log_error = |error: anyhow::Error| {
            tracing::error!(epoch, error = format!("{error:#}"), "cannot load keys")
        };
        self.load_new_sharings().unwrap_or_else(log_error);
        Some(EpochKeys {
            verifier: self.get_verifier(configuration).map_err(log_error).ok()?,
            signer: self.find_signer(configuration).map(|signer| signer as _),
        })
    }

    fn erase_retired_keys(&self, current: &Configuration) {
        let mut sharings = self.sharings.lock();
        let is_retired = |sharing: &Sharing| current.retires_sharing(&sharing.configuration);
        sharings.retain(|path, sharing| {
            if !is_retired(sharing) {
                return true;
            }
            let (result, path) = (self.erase_sharing(path), path.display());
            match &result {
                Ok(()) => tracing::info!(%path, "erased a retired share"),
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => return false,
                Err(error) => tracing::error!(%path, %error, "cannot erase a retired share; delete it and restart"),
            }
            result.is_err()
        });
        self.has_retired_keys
            .store(sharings.values().any(is_retired), Ordering::Relaxed);
        self.update_roster(&sharings);
        self.verifiers
            .lock()
            .retain(|(epoch, _), _| *epoch >= current.change.epoch);
    }
}
