//! A member's private state. `morrow_keys` defines its key files, and these files are beside them:
//!
//! ```text
//! approved-change.json   the change that the operator approved most recently
//! ceremonies/E-CHANGE/   the messages that the member has signed for that change to epoch E, and
//!                        a copy of their documents
//! ```

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use morrow_crypto::{Digest, PublicShare};
use morrow_dkg::{ProposedChange, Roster};
use morrow_keys::{
    KeyDirectory, MemberKeys, OfflineChange, StoredIdentity, check_owner, get_share_label,
    list_card_files, load_group_keys,
};
use morrow_node::{ArchiveConfig, Config};
use morrow_storage::{FileDisk, read_epochs};
use morrow_types::{Change, Configuration, EpochRecord, Genesis, Handover, LogVerifier};
use serde::{Deserialize, Serialize};

use super::change_file::{
    find_adopted_change, load_change, load_offline_change, read_decided_configuration,
};
use super::network::get_configuration;
use crate::files::{delete_file, format_json, load_json, replace_file};
use crate::member_directory::{MemberDirectory, MemberState};

const CEREMONY_DIRECTORY_NAME: &str = "ceremonies";
/// Beside the share of a resharing: the secret of the card that has yielded it.
const RESHARING_CARD_FILE_NAME: &str = "card.key";
const APPROVAL_FILE_NAME: &str = "approved-change.json";
const APPROVAL_FORMAT_VERSION: u32 = 1;

/// A member's configuration and key files.
pub struct KeyStore {
    pub(super) config_path: PathBuf,
    pub(crate) config: Config,
    pub(super) key_directory: KeyDirectory,
    /// The path of `key_directory`.
    pub(super) directory: PathBuf,
    pub(crate) genesis: Genesis,
    pub(crate) keys: MemberKeys,
    /// The error of the first key file that exists and is not in `keys`.
    pub(super) key_error: Option<anyhow::Error>,
    /// The error of the first card secret that did not load.
    pub(super) card_error: OnceLock<anyhow::Error>,
    pub(crate) verifier: LogVerifier,
}

/// A change that the member's own files do not show to be superseded.
pub(super) struct LocalChange {
    pub proposed: ProposedChange,
    /// The epoch of the last handover that the member's validator has stored.
    pub latest_epoch: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApprovalRecord {
    format_version: u32,
    /// The epoch that the change starts.
    epoch: u64,
    digest: Digest,
}

impl LocalChange {
    /// Returns whether the network already uses the change's shares.
    pub fn is_active(&self) -> bool {
        self.latest_epoch >= self.proposed.change.epoch
    }
}

impl KeyStore {
    /// Loads the files that the validator's configuration at `config_path` names.
    pub fn open(config_path: &Path) -> Result<Self> {
        let config = Config::load(config_path)?;
        let key_directory = config.to_key_directory();
        let directory = key_directory.get_path()?;
        check_owner(&directory)?;
        check_owner(&config.data_directory)?;
        let (genesis, verifier) = Genesis::load(&config.genesis)?;
        MemberKeys::check_network(&key_directory, genesis.to_network().id)?;
        load_group_keys(&key_directory, &verifier)?;
        let (mut keys, mut key_error) = (MemberKeys::default(), None);
        if let Err(error) = keys.load_new_files(&key_directory, &get_configuration(&genesis, None))
        {
            // The wrapping key of a retired or abandoned share may have been destroyed.
            ensure!(keys.get_member().is_some(), error);
            tracing::warn!("{error:#}");
            key_error = Some(error);
        }
        Ok(Self {
            config_path: config_path.to_owned(),
            config,
            key_directory,
            directory,
            genesis,
            keys,
            key_error,
            card_error: OnceLock::new(),
            verifier,
        })
    }

    /// Encrypts every plaintext secret, and returns one line of description per file. If a key file
    /// did not load, it seals the others and fails.
    pub fn seal_files(&self) -> Result<Vec<String>> {
        let sealing = (self.config.sealing.as_ref())
            .with_context(|| format!("{} has no [sealing] table", self.config_path.display()))?;
        let mut files = Vec::from_iter(
            self.keys
                .shares
                .iter()
                .map(|share| (get_share_label(&share.configuration), share.path.clone())),
        );
        files.extend(
            list_card_files(&self.key_directory)?
                .into_iter()
                .map(|card| (card.get_sealing_label(), card.get_path().to_owned())),
        );
        for share in &self.keys.shares {
            let path = share.path.with_file_name(RESHARING_CARD_FILE_NAME);
            if share.configuration.change.is_resharing() && path.exists() {
                files.push((get_share_label(&share.configuration), path));
            }
        }
        if self.keys.identity.is_some() {
            let (path, label) = StoredIdentity::describe_file(&self.key_directory);
            files.push((label.to_owned(), path));
        }
        let archive_key = (self.config.archive.as_ref()).and_then(|it| it.key_file.clone());
        if let Some(path) = archive_key.filter(|path| path.exists()) {
            files.push((ArchiveConfig::SEALING_LABEL.to_owned(), path));
        }
        let seal_file = |(label, path): (String, PathBuf)| {
            let name = path.display();
            Ok(
                if sealing
                    .seal_file(&path, &label)
                    .with_context(|| format!("cannot seal {name}"))?
                {
                    format!("Sealed {name} with label {label}")
                } else {
                    format!("{name} is already sealed")
                },
            )
        };
        let lines = files.into_iter().map(seal_file).collect::<Result<_>>()?;
        if let Some(error) = &self.key_error {
            bail!(
                "a key file did not load, so it may be plaintext or have an old label; destroy no wrapping key until this command succeeds: {error:#}"
            );
        }
        Ok(lines)
    }

    /// Reads the change in `channel`. Fails if this member's files prove that it is superseded.
    pub(super) fn load_change(&self, channel: &Path) -> Result<LocalChange> {
        // This comes first, so that no retired key can certify the parent of the change.
        let latest = self.read_latest_configuration()?;
        let shares = self.keys.shares.iter().map(|it| it.configuration.clone());
        let adopted = find_adopted_change(channel, &self.genesis, shares);
        let proposed = match (
            adopted,
            OfflineChange::load(&self.key_directory, &self.genesis)?,
        ) {
            (Some(proposed), _) => Ok(proposed),
            (None, Some(it)) => {
                load_offline_change(channel, &self.genesis, &self.verifier, Some(&it.parent))
            }
            (None, None) => load_change(channel, &self.genesis, &self.verifier),
        }?;
        let epoch = proposed.change.epoch;
        let change = LocalChange {
            proposed,
            latest_epoch: latest.change.epoch,
        };
        // The oldest share may be a pending one, so a stored handover takes precedence over it.
        let oldest_epoch =
            (self.keys.shares.first()).map_or(0, |share| share.configuration.change.epoch);
        ensure!(
            change.is_active() || epoch >= oldest_epoch,
            "the change starts epoch {epoch}, but this member's share is from epoch {oldest_epoch}; if that epoch has not begun, start the validator and repeat this command"
        );
        // A late member still needs a ceremony that only parameter changes have followed.
        // Two attempts can have the same change, so a decided sharing takes precedence over it.
        let has_current_shares = || {
            let decided = read_decided_configuration(channel, &change.proposed);
            decided.map_or(latest.change == change.proposed.change, |decided| {
                decided.threshold == latest.threshold
            })
        };
        ensure!(
            !change.is_active() || has_current_shares(),
            "the change in {} would start epoch {epoch}, but in {} another change has started epoch {}, so the change is superseded",
            channel.display(),
            self.config.data_directory.display(),
            change.latest_epoch
        );
        Ok(change)
    }

    /// Marks the key directory as this network's, which must precede the first card.
    pub(super) fn reserve_directory(&self) -> Result<()> {
        MemberKeys::reserve_directory(&self.key_directory, self.genesis.to_network().id)?;
        self.keys.mark_genesis_share(&self.key_directory)
    }

    /// Records that the member replaces the group key of `parent` without the network, with `card`.
    pub(super) fn record_offline_change(
        &self,
        parent: Arc<Configuration>,
        card: PublicShare,
    ) -> Result<()> {
        let generation = self.genesis.to_network().generation;
        let earlier = OfflineChange::load(&self.key_directory, &self.genesis)?;
        let cards = Vec::from_iter(earlier.into_iter().flat_map(|it| it.cards).chain([card]));
        let text = format_json(&OfflineChange {
            generation,
            parent,
            cards,
        })?;
        replace_file(&self.directory, OfflineChange::FILE_NAME, text.as_bytes())
    }

    /// Locks and loads this member's state in the ceremony of `change`, which would start `epoch`.
    pub(super) fn open_ceremony(
        &self,
        change: Digest,
        epoch: u64,
        roster: Arc<Roster>,
    ) -> Result<MemberState> {
        let directory =
            MemberDirectory::create(&get_ceremony_directory(&self.config, epoch, change))?;
        directory.save_roster(&roster)?;
        MemberState::open(directory, roster)
    }

    /// Makes `proposed` the only change in which this member steps without a digest.
    pub(super) fn record_approval(&self, proposed: &ProposedChange) -> Result<()> {
        let record = ApprovalRecord {
            format_version: APPROVAL_FORMAT_VERSION,
            epoch: proposed.change.epoch,
            digest: proposed.compute_digest(),
        };
        replace_file(
            &self.directory,
            APPROVAL_FILE_NAME,
            format_json(&record)?.as_bytes(),
        )
    }

    /// Returns the digest of the last approved change, unless that starts an epoch before `min_epoch`.
    pub(super) fn read_approved_digest(&self, min_epoch: u64) -> Result<Option<Digest>> {
        let path = self.directory.join(APPROVAL_FILE_NAME);
        if !path.exists() {
            return Ok(None);
        }
        load_json(&path, "approval record", |record: ApprovalRecord| {
            let version = record.format_version;
            ensure!(
                version == APPROVAL_FORMAT_VERSION,
                "format_version is {version}, expected {APPROVAL_FORMAT_VERSION}"
            );
            Ok((record.epoch >= min_epoch).then_some(record.digest))
        })
    }

    /// Ends the effect of an earlier approval of any other change than `proposed`.
    pub(super) fn withdraw_other_approval(&self, proposed: &ProposedChange) -> Result<()> {
        match self.read_approved_digest(0)? {
            Some(digest) if digest != proposed.compute_digest() => {
                delete_file(&self.directory.join(APPROVAL_FILE_NAME))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn read_latest_configuration(&self) -> Result<Arc<Configuration>> {
        let handover = self.read_latest_handover()?;
        Ok(get_configuration(&self.genesis, handover.as_deref()))
    }

    pub(super) fn read_latest_handover(&self) -> Result<Option<Arc<Handover>>> {
        let directory = &self.config.data_directory;
        let records = if directory.try_exists()? {
            read_epochs(
                FileDisk::open_read_only(directory)?,
                &self.genesis.to_network(),
            )
            .with_context(|| format!("cannot read the handovers in {}", directory.display()))?
        } else {
            Vec::new()
        };
        self.verifier.add_stored_handovers(&records)?;
        // The validator removes an abandoned handover only at its first start in the new generation.
        let mut handovers = EpochRecord::list_handovers(&records).into_iter();
        Ok(handovers.rfind(|handover| self.verifier.verify_certified(&handover.certified).is_ok()))
    }
}

pub(super) fn get_ceremony_directory(config: &Config, epoch: u64, change: Digest) -> PathBuf {
    let directory = config.key_file.with_file_name(CEREMONY_DIRECTORY_NAME);
    directory.join(format!("{epoch}-{change}"))
}

/// Returns each ceremony's directory, after the epoch that its change would start.
pub(super) fn list_ceremony_directories(config: &Config) -> Result<Vec<(u64, PathBuf)>> {
    let directory = config.key_file.with_file_name(CEREMONY_DIRECTORY_NAME);
    if !directory.try_exists()? {
        return Ok(Vec::new());
    }
    let parse_entry = |entry: std::io::Result<std::fs::DirEntry>| {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        // A name without an epoch is that of a resharing of the genesis key.
        let epoch = name.split_once('-').and_then(|it| it.0.parse().ok());
        Ok((epoch.unwrap_or(0), path))
    };
    directory.read_dir()?.map(parse_entry).collect()
}

/// Deletes each ceremony that neither made the group key of `current`, nor can make a later one.
pub(super) fn delete_superseded_ceremonies(config: &Config, current: &Change) -> Result<()> {
    let directories = list_ceremony_directories(config)?;
    if !directories.is_empty() {
        MemberKeys::check_network(&config.to_key_directory(), current.network)?;
    }
    let key_epoch = current.key.as_ref().map_or(0, |key| key.first_epoch);
    for (epoch, path) in directories {
        if epoch <= current.epoch && epoch != key_epoch {
            std::fs::remove_dir_all(&path)
                .with_context(|| format!("cannot delete {}", path.display()))?;
        }
    }
    Ok(())
}
