//! Stores and loads a member's shares.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use morrow_crypto::{Bls, Digest, PublicKey, ShareSigner, SigningKey, hash_parts};
use morrow_service::read_secret_file;
use morrow_storage::create_directory;
use morrow_types::{Configuration, MemberId, read_text_file};

use crate::cards::list_card_files;
use crate::{
    GENESIS_SHARE_LABEL, KeyDirectory, StoredIdentity, ValidatorKeys, create_public_file,
    list_directory, process_all, sync_path,
};

const EPOCHS_DIRECTORY_NAME: &str = "epochs";
const CONFIGURATION_FILE_NAME: &str = "configuration.json";
/// Followed by the share's first epoch, it names an empty file.
const EPOCH_FILE_PREFIX: &str = "epoch-";
pub(crate) const KEY_FILE_NAME: &str = "validator.key";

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
}

/// The key files of one member that have been loaded. A joiner has none before its first share.
#[derive(Default)]
pub struct MemberKeys {
    /// By ascending epoch.
    pub shares: Vec<StoredShare>,
    /// Present while the member lacks its current share.
    pub identity: Option<StoredIdentity>,
    /// By the path of a card. A member that is skipped before its `finish` has its new
    /// identity key nowhere else.
    pub(crate) card_identities: BTreeMap<PathBuf, SigningKey>,
}

impl StoredShare {
    /// Beside a joiner's first share: the configuration that its change replaces.
    pub const PARENT_FILE_NAME: &str = "parent-configuration.json";

    /// Checks that `keys` belong to a member of `configuration`.
    pub(crate) fn new(
        path: PathBuf,
        configuration: Arc<Configuration>,
        keys: ValidatorKeys,
    ) -> Result<Self> {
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
        };
        share.create_signer(&share.configuration)?;
        Ok(share)
    }

    /// Fails unless a restart would load this share. It always unseals the key file, because the
    /// wrapping key can be lost while the file stays the same.
    pub fn check_file(&self, key_directory: &KeyDirectory) -> Result<()> {
        let configuration = if self.path == key_directory.key_file {
            self.configuration.clone()
        } else {
            require_configuration(&self.path.with_file_name(""))?
        };
        let keys = ValidatorKeys::load(&self.path, key_directory.sealing.as_ref())?;
        let stored = Self::new(self.path.clone(), configuration, keys);
        ensure!(
            stored.is_ok_and(|stored| {
                stored.member == self.member && stored.configuration == self.configuration
            }),
            "{} holds another share, or is beside another configuration",
            self.path.display()
        );
        Ok(())
    }

    /// Reads [`Self::PARENT_FILE_NAME`], if it exists.
    pub fn read_parent(&self) -> Result<Option<Arc<Configuration>>> {
        read_configuration_file(&self.path.with_file_name(Self::PARENT_FILE_NAME))
    }

    /// Returns the signer of this share in the epoch of `configuration`.
    pub fn create_signer(&self, configuration: &Configuration) -> Result<ShareSigner<Bls>> {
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
    pub fn load_new_files(
        &mut self,
        key_directory: &KeyDirectory,
        genesis: &Arc<Configuration>,
    ) -> Result<()> {
        let mut result = self.load_share(key_directory, key_directory.key_file.clone(), || {
            Ok((genesis.clone(), key_directory.genesis_file.clone()))
        });
        if self.identity.is_none() {
            let loaded = StoredIdentity::load(key_directory);
            result = result.and(loaded.map(|identity| self.identity = identity));
        }
        result = result.and(process_all(
            list_share_directories(key_directory)?,
            |directory| {
                self.load_share(key_directory, directory.join(KEY_FILE_NAME), || {
                    let configuration = require_configuration(&directory)?;
                    let public_path = directory.join(CONFIGURATION_FILE_NAME);
                    let (network, expected) =
                        (configuration.change.network, genesis.change.network);
                    ensure!(
                        network == expected,
                        "{} is for network {network}, expected {expected}",
                        public_path.display()
                    );
                    Ok((configuration, public_path))
                })
            },
        ));
        // An abandoned card's wrapping key may be destroyed, which must not fail `--check`.
        if let Err(error) = self.load_card_identities(key_directory) {
            tracing::debug!("{error:#}");
        }
        result
    }

    /// Adds the identity key of every card, and returns the first error.
    pub fn load_card_identities(&mut self, key_directory: &KeyDirectory) -> Result<()> {
        process_all(list_card_files(key_directory)?, |card| {
            if let Entry::Vacant(entry) = self.card_identities.entry(card.get_path().into()) {
                entry.insert(card.read_secret(key_directory)?.identity);
            }
            Ok(())
        })
    }

    /// Records that a sealed `key_file` holds the share of genesis. A restored copy is then erased
    /// although its wrapping key is destroyed.
    pub fn mark_genesis_share(&self, key_directory: &KeyDirectory) -> Result<()> {
        if key_directory.sealing.is_some()
            && self
                .shares
                .iter()
                .any(|share| share.path == key_directory.key_file)
            && let Ok(path) = get_genesis_marker_path(key_directory)
            && !path.exists()
        {
            create_public_file(&path, [])?;
        }
        Ok(())
    }

    /// Returns the member id in the key files.
    pub fn get_member(&self) -> Option<MemberId> {
        let retained = self.identity.as_ref().map(|identity| identity.member);
        self.shares.first().map(|share| share.member).or(retained)
    }

    /// Returns the id of a member that has only cards left, from the latest configuration that lists one
    /// of their identities: among `known`, or beside a deleted share.
    pub fn find_member_by_cards(
        &self,
        key_directory: &KeyDirectory,
        mut known: Vec<Arc<Configuration>>,
    ) -> Result<Option<MemberId>> {
        for directory in list_share_directories(key_directory)? {
            known.extend(read_configuration(&directory)?);
        }
        known.sort_by_key(|configuration| configuration.change.epoch);
        let identities = Vec::from_iter(self.card_identities.values().map(SigningKey::public_key));
        let mut members = known.iter().rev().flat_map(|it| &it.change.members);
        Ok(members
            .find(|it| identities.contains(&it.identity))
            .map(|it| it.id))
    }

    /// Returns the member's share of `configuration`.
    pub fn find_share(&self, configuration: &Configuration) -> Option<&StoredShare> {
        (self.shares.iter()).find(|share| share.configuration.threshold == configuration.threshold)
    }

    /// Returns the private key of `identity`.
    pub fn find_identity(&self, identity: PublicKey) -> Option<SigningKey> {
        (self.list_identities().into_iter()).find(|key| key.public_key() == identity)
    }

    /// Returns the identity keys: those of cards, and then the others from the oldest to the newest.
    pub fn list_identities(&self) -> Vec<SigningKey> {
        let mut keys = Vec::from_iter(self.card_identities.values().cloned());
        keys.extend(self.identity.iter().map(|identity| identity.key.clone()));
        keys.extend(self.shares.iter().map(|share| share.keys.identity.clone()));
        let mut public_keys = BTreeSet::new();
        keys.reverse();
        keys.retain(|key| public_keys.insert(key.public_key()));
        keys.reverse();
        keys
    }

    /// `read_public_file` returns the share's configuration, with the path that it came from.
    fn load_share(
        &mut self,
        key_directory: &KeyDirectory,
        path: PathBuf,
        read_public_file: impl FnOnce() -> Result<(Arc<Configuration>, PathBuf)>,
    ) -> Result<()> {
        let name = path.display();
        if self.shares.iter().any(|share| share.path == path)
            || !(path.try_exists()).with_context(|| format!("cannot read {name}"))?
        {
            return Ok(());
        }
        let (configuration, public_path) = read_public_file()?;
        let keys = ValidatorKeys::load(&path, key_directory.sealing.as_ref())?;
        let share = StoredShare::new(path.clone(), configuration, keys)
            .with_context(|| format!("{name} does not match {}", public_path.display()))?;
        let (member, expected) = (share.member, self.get_member().unwrap_or(share.member));
        ensure!(
            member == expected,
            "{name} is for member {member}, expected {expected}"
        );
        self.shares.push(share);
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
    key_directory: &KeyDirectory,
    configuration: &Configuration,
    keys: &ValidatorKeys,
) -> Result<PathBuf> {
    let directory = get_share_directory(key_directory, configuration);
    let (key_path, public_path) = (
        directory.join(KEY_FILE_NAME),
        directory.join(CONFIGURATION_FILE_NAME),
    );
    let share = StoredShare::new(
        key_path.clone(),
        Arc::new(configuration.clone()),
        keys.clone(),
    )?;
    create_directory(&directory, 0o700)?;
    // The public files say when the secrets beside them retire, so they are written first.
    if read_first_epoch(&directory)?.is_none() {
        let name = format!("{EPOCH_FILE_PREFIX}{}", configuration.change.epoch);
        create_public_file(&directory.join(name), [])?;
    }
    if !require_configuration(&directory).is_ok_and(|stored| *stored == *configuration) {
        if public_path.exists() {
            fs::remove_file(&public_path)
                .with_context(|| format!("cannot replace {}", public_path.display()))?;
        }
        create_public_file(
            &public_path,
            serde_json::to_string_pretty(configuration)? + "\n",
        )?;
    }
    if key_path.exists() {
        share.check_file(key_directory).with_context(|| {
            format!(
                "{} exists and does not load. If the key service has failed, keep it. If it is damaged or its wrapping key is lost, delete it and repeat this command",
                key_path.display()
            )
        })?;
    } else {
        keys.save(
            &key_path,
            key_directory.sealing.as_ref(),
            &get_share_label(configuration),
        )?;
    }
    // A killed run may have left the file or its directories unsynced.
    sync_path(&key_path)?;
    Ok(directory)
}

/// Returns the path of the empty file that [`MemberKeys::mark_genesis_share`] creates for the present
/// contents of `key_file`. Fails if the validator has erased those.
pub(crate) fn get_genesis_marker_path(key_directory: &KeyDirectory) -> Result<PathBuf> {
    let digest = hash_parts(&[&read_secret_file(&key_directory.key_file)?]);
    Ok(key_directory
        .key_file
        .with_file_name(format!("genesis-share-{digest}")))
}

pub(crate) fn get_epochs_directory(key_directory: &KeyDirectory) -> PathBuf {
    key_directory.key_file.with_file_name(EPOCHS_DIRECTORY_NAME)
}

pub(crate) fn get_share_directory(
    key_directory: &KeyDirectory,
    configuration: &Configuration,
) -> PathBuf {
    get_epochs_directory(key_directory).join(configuration.compute_digest().to_string())
}

pub(crate) fn list_share_directories(key_directory: &KeyDirectory) -> Result<Vec<PathBuf>> {
    let mut paths = list_directory(&get_epochs_directory(key_directory))?;
    paths.retain(|path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.parse::<Digest>().is_ok()
    });
    Ok(paths)
}

/// Returns the first epoch of the share in `directory`. Releases before 0.4.0 did not record it.
pub(crate) fn read_first_epoch(directory: &Path) -> Result<Option<u64>> {
    Ok(list_directory(directory)?.iter().find_map(|path| {
        let name = path.file_name()?.to_str()?;
        name.strip_prefix(EPOCH_FILE_PREFIX)?.parse().ok()
    }))
}

/// Like [`read_configuration`], and fails if the file is missing.
pub(crate) fn require_configuration(directory: &Path) -> Result<Arc<Configuration>> {
    read_configuration(directory)?.with_context(|| {
        format!(
            "{} is missing; copy it from another member, or delete its directory if that change was abandoned",
            directory.join(CONFIGURATION_FILE_NAME).display()
        )
    })
}

/// Returns `None` if the file is missing, as after an interrupted creation of the share's `directory`.
pub(crate) fn read_configuration(directory: &Path) -> Result<Option<Arc<Configuration>>> {
    read_configuration_file(&directory.join(CONFIGURATION_FILE_NAME))
}

fn read_configuration_file(path: &Path) -> Result<Option<Arc<Configuration>>> {
    if matches!(path.try_exists(), Ok(false)) {
        return Ok(None);
    }
    serde_json::from_str(&read_text_file(path)?)
        .map(Some)
        .with_context(|| format!("invalid configuration in {}", path.display()))
}
