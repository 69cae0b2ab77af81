//! Erases the secrets of earlier epochs and of failed attempts.
//!
//! Except for `key_file`, paths and public files decide what is erased, so a secret that no longer
//! unseals is too.
//! But a member erases nothing until the keys that it still needs load from the disk.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use morrow_crypto::SigningKey;
use morrow_service::read_secret_file;
use morrow_types::{Configuration, EpochMember, MemberId};
use rustix::fs::{Access, access};

use crate::cards::{get_card_directory, list_card_files};
use crate::shares::{
    KEY_FILE_NAME, get_epochs_directory, get_genesis_marker_path, list_share_directories,
    read_configuration, read_first_epoch, require_configuration,
};
use crate::{
    KeyDirectory, MemberKeys, StoredIdentity, StoredShare, ValidatorKeys, list_directory,
    process_all,
};

/// Marks a share's directory whose erasure has begun.
const RETIRED_EXTENSION: &str = "retired";
/// A command that is killed while it writes a file leaves one with this prefix.
const TEMPORARY_FILE_PREFIX: &[u8] = b".tmp";
/// A sealed file and a retained identity key both start with this.
const SECRET_PREFIX: &[u8] = b"morrow-";
/// A running command may still be writing a file that was modified more recently.
const MAX_WRITE_DURATION: Duration = Duration::from_secs(60);

/// Whether a member holds its share of the current configuration.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ShareStatus {
    Held,
    /// The member was skipped, or its key file does not load.
    Missing,
    NotMember,
}

/// Fails unless this process may delete every secret in the key directory.
pub fn check_write_access(key_directory: &KeyDirectory) -> Result<()> {
    let mut directories = list_share_directories(key_directory)?;
    let key_paths = directories
        .iter()
        .map(|directory| directory.join(KEY_FILE_NAME));
    let link_targets = Vec::from_iter(
        key_paths
            .chain([key_directory.key_file.clone()])
            .flat_map(fs::canonicalize),
    );
    directories.extend(link_targets.iter().map(|path| path.with_file_name("")));
    directories.extend([
        key_directory.get_path()?,
        get_epochs_directory(key_directory),
        get_card_directory(key_directory),
    ]);
    for directory in directories.iter().filter(|directory| directory.exists()) {
        access(directory, Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK).with_context(|| {
            format!(
                "cannot write to {}, so a retired share could not be erased, and this validator will not prepare for a new group key; move key_file to a directory that the validator's user owns",
                directory.display()
            )
        })?;
    }
    Ok(())
}

/// Erases what has no use once `current` has a durable block, from the disk and from `keys`.
/// Returns the secrets that stay only because one of them may yield the member's missing share.
pub fn erase_retired_secrets(
    key_directory: &KeyDirectory,
    genesis: &Arc<Configuration>,
    current: &Configuration,
    member: MemberId,
    keys: &mut MemberKeys,
) -> Result<Vec<PathBuf>> {
    MemberKeys::check_network(key_directory, genesis.change.network)?;
    let load_result =
        (keys.load_new_files(key_directory, genesis)).and(keys.load_card_identities(key_directory));
    let status = match (current.change.find_member(member), keys.find_share(current)) {
        (None, _) => ShareStatus::NotMember,
        (Some(_), Some(share)) => {
            (share.check_file(key_directory))
                .context("the current share would not load after a restart")?;
            ShareStatus::Held
        }
        (Some(entry), None) => {
            if keys.find_identity(entry.identity).is_none()
                || may_store_share(key_directory, current)?
            {
                load_result
                    .context("a file that does not load may hold this member's current keys")?;
            }
            MemberKeys::reserve_directory(key_directory, genesis.change.network)?;
            retain_identity(key_directory, entry, keys)?;
            ShareStatus::Missing
        }
    };
    // A directory without an epoch file is from an earlier release, and so older than one that has it.
    let retires_undated_shares = match keys.find_share(current) {
        Some(share) => read_first_epoch(&share.path.with_file_name(""))?.is_some(),
        None => current.change.has_departed(member),
    };
    let card_result = erase_cards(key_directory, current, member, status);
    let mut failed_paths = Vec::new();
    let relocated_result = erase_relocated_shares(key_directory, current, keys, &mut failed_paths);
    let mut result = card_result.and(relocated_result).and(erase_later_shares(
        key_directory,
        current,
        status,
        retires_undated_shares,
        &failed_paths,
    ));
    if current.retires_sharing(genesis) {
        result = result.and(erase_genesis_share(key_directory, genesis));
    }
    // After a wipe or a restore, `current` can precede the epoch in which the member joined.
    if status != ShareStatus::Missing && member < current.change.next_member_id {
        keys.identity = None;
        result = result.and(delete_secret(
            &StoredIdentity::describe_file(key_directory).0,
        ));
    }
    keys.card_identities.retain(|path, _| path.exists());
    (keys.shares).retain(|share| !current.retires_sharing(&share.configuration));
    result
        .and(finish_erasures(key_directory))
        .and(erase_temporary_files(key_directory))?;
    match status {
        ShareStatus::Missing => list_deferred_secrets(key_directory),
        _ => Ok(Vec::new()),
    }
}

/// The operator chooses `key_file`, and may have put other keys there since the first change.
fn erase_genesis_share(key_directory: &KeyDirectory, genesis: &Arc<Configuration>) -> Result<()> {
    let path = &key_directory.key_file;
    if matches!(path.try_exists(), Ok(false)) {
        return Ok(());
    }
    if get_genesis_marker_path(key_directory).is_ok_and(|marker| marker.exists()) {
        return delete_secret(path);
    }
    let keys = ValidatorKeys::load(path, key_directory.sealing.as_ref()).context(
        "key_file does not load; delete it if it is the share of this network's genesis",
    )?;
    match StoredShare::new(path.clone(), genesis.clone(), keys) {
        Ok(_) => delete_secret(path),
        Err(_) => Ok(()),
    }
}

/// Erases a retired share of a later epoch where the deletion of its directory would miss it: at
/// `key_file`, and behind a link. Either may since hold another share, so its contents decide.
/// Adds the path of each share whose erasure fails to `failed_paths`.
fn erase_relocated_shares(
    key_directory: &KeyDirectory,
    current: &Configuration,
    keys: &MemberKeys,
    failed_paths: &mut Vec<PathBuf>,
) -> Result<()> {
    let is_retired = |share: &&StoredShare| {
        share.path != key_directory.key_file && current.retires_sharing(&share.configuration)
    };
    process_all(keys.shares.iter().filter(is_retired), |share| {
        let holds_share = |path: &&PathBuf| {
            ValidatorKeys::load(path, key_directory.sealing.as_ref())
                .and_then(|keys| {
                    StoredShare::new(path.to_path_buf(), share.configuration.clone(), keys)
                })
                .is_ok()
        };
        let link = Some(&share.path).filter(|path| path.is_symlink());
        let paths = link.into_iter().chain([&key_directory.key_file]);
        process_all(paths.filter(holds_share), |path| delete_secret(path))
            .inspect_err(|_| failed_paths.push(share.path.clone()))
    })
}

/// Returns whether a key file exists that no public file assigns to another sharing than `current`.
fn may_store_share(key_directory: &KeyDirectory, current: &Configuration) -> Result<bool> {
    Ok(list_share_directories(key_directory)?
        .iter()
        .any(|directory| {
            directory.join(KEY_FILE_NAME).exists()
                && !require_configuration(directory)
                    .is_ok_and(|other| other.threshold != current.threshold)
        }))
}

/// Stores the identity key of `entry` apart from the shares and cards that are about to be erased.
fn retain_identity(
    key_directory: &KeyDirectory,
    entry: &EpochMember,
    keys: &mut MemberKeys,
) -> Result<()> {
    let retained = keys.identity.as_ref().map(|identity| identity.key.clone());
    // Without the listed key, the file still records the member id, which a start needs.
    let Some(key) = (keys.find_identity(entry.identity).or(retained.clone()))
        .or_else(|| keys.list_identities().pop())
    else {
        return Ok(());
    };
    let is_same_key = |other: SigningKey| other.public_key() == key.public_key();
    if retained.is_some_and(is_same_key)
        && StoredIdentity::load(key_directory)?.is_some_and(|stored| is_same_key(stored.key))
    {
        return Ok(());
    }
    let identity = StoredIdentity {
        member: entry.id,
        key,
    };
    identity.save(key_directory)?;
    keys.identity = Some(identity);
    Ok(())
}

fn list_deferred_secrets(key_directory: &KeyDirectory) -> Result<Vec<PathBuf>> {
    let mut cards = list_card_files(key_directory)?;
    cards.retain(|card| card.get_encryption_key().is_none());
    let mut paths = list_share_directories(key_directory)?;
    paths.retain(|directory| matches!(read_configuration(directory), Ok(None)));
    paths.extend(cards.iter().map(|card| card.get_path().into()));
    Ok(paths)
}

/// Deletes the directories that are marked as retired.
pub fn finish_erasures(key_directory: &KeyDirectory) -> Result<()> {
    let mut paths = list_directory(&get_epochs_directory(key_directory))?;
    paths.retain(|path| path.extension() == Some(RETIRED_EXTENSION.as_ref()));
    process_all(paths, |path| delete_secret(&path))
}

/// Deletes the files that killed commands have left. It skips a recent one, so it must be repeated.
pub fn erase_temporary_files(key_directory: &KeyDirectory) -> Result<()> {
    let mut directories = list_share_directories(key_directory)?;
    let root_path = key_directory.get_path()?;
    directories.extend([get_card_directory(key_directory), root_path.clone()]);
    process_all(directories, |directory| {
        let mut paths = list_directory(&directory)?;
        paths.retain(|path| {
            let name = path.file_name().unwrap_or_default();
            name.as_encoded_bytes().starts_with(TEMPORARY_FILE_PREFIX)
                && is_abandoned(path)
                // Other programs may also use the directory of `key_file`.
                && (directory != root_path || has_secret_prefix(path))
        });
        process_all(paths, |path| delete_secret(&path))
    })
}

fn erase_cards(
    key_directory: &KeyDirectory,
    current: &Configuration,
    member: MemberId,
    status: ShareStatus,
) -> Result<()> {
    let mut cards = list_card_files(key_directory)?;
    cards.retain(|card| card.is_retired(&current.change, member, status == ShareStatus::Missing));
    process_all(cards, |card| delete_secret(card.get_path()))
}

fn erase_later_shares(
    key_directory: &KeyDirectory,
    current: &Configuration,
    status: ShareStatus,
    retires_undated_shares: bool,
    failed_paths: &[PathBuf],
) -> Result<()> {
    let mut directories = list_share_directories(key_directory)?;
    // After a failure, the share's directory must stay for the next attempt to follow its link.
    directories.retain(|directory| !failed_paths.contains(&directory.join(KEY_FILE_NAME)));
    process_all(directories, |directory| {
        // `finish` writes the configuration before the key file, so this test must come first.
        let has_key_file = directory.join(KEY_FILE_NAME).exists();
        let is_retired = match (
            read_configuration(&directory)?,
            read_first_epoch(&directory)?,
        ) {
            (Some(configuration), _) => current.retires_sharing(&configuration),
            (None, _) if status == ShareStatus::Missing => false,
            // The current share has just loaded with its configuration, so this is another one.
            (None, Some(epoch)) if has_key_file => epoch <= current.change.epoch,
            (None, None) if has_key_file => {
                retires_undated_shares
                    || current.retires_sharing(&*require_configuration(&directory)?)
            }
            (None, epoch) => epoch <= Some(current.change.epoch) && is_abandoned(&directory),
        };
        if is_retired {
            mark_retired(&directory)
        } else {
            Ok(())
        }
    })
}

fn has_secret_prefix(path: &Path) -> bool {
    path.is_file() && read_secret_file(path).is_ok_and(|bytes| bytes.starts_with(SECRET_PREFIX))
}

fn is_abandoned(path: &Path) -> bool {
    let modified_at = path.metadata().and_then(|metadata| metadata.modified());
    modified_at.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > MAX_WRITE_DURATION))
}

/// Deleting a directory is not atomic, so it is first renamed for [`finish_erasures`].
fn mark_retired(directory: &Path) -> Result<()> {
    fs::rename(directory, directory.with_added_extension(RETIRED_EXTENSION))
        .and_then(|()| File::open(directory.with_file_name(""))?.sync_all())
        .with_context(|| format!("cannot erase {}", directory.display()))
}

fn delete_secret(path: &Path) -> Result<()> {
    let delete = || {
        // A link's target holds the secret.
        let target = fs::canonicalize(path)?;
        if target.is_file() {
            fs::remove_file(&target)?
        } else {
            fs::remove_dir_all(&target)?
        }
        File::open(target.with_file_name(""))?.sync_all()?;
        tracing::info!(path = %path.display(), "erased a retired secret");
        std::io::Result::Ok(())
    };
    match delete() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot erase {}", path.display())),
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::{Bls, Digest};
    use morrow_types::{Genesis, Parameters};

    use super::*;

    fn create_key_directory(path: &Path) -> KeyDirectory {
        KeyDirectory::new(path.join(KEY_FILE_NAME), None, path.join("genesis.json"))
    }

    #[test]
    fn file_of_a_killed_command_is_erased_beside_a_share() {
        let directory = tempfile::tempdir().unwrap();
        let key_directory = create_key_directory(directory.path());
        let share_directory = get_epochs_directory(&key_directory).join(Digest::ZERO.to_string());
        fs::create_dir_all(&share_directory).unwrap();
        let paths =
            [(".tmpOld", 2), (".tmpNew", 0), (KEY_FILE_NAME, 2)].map(|(name, age_factor)| {
                let path = share_directory.join(name);
                let modified_at = std::time::SystemTime::now() - MAX_WRITE_DURATION * age_factor;
                File::create(&path)
                    .unwrap()
                    .set_modified(modified_at)
                    .unwrap();
                path
            });
        erase_temporary_files(&key_directory).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
    }

    #[test]
    fn only_own_temporary_files_are_erased_beside_the_key_file() {
        let directory = tempfile::tempdir().unwrap();
        let paths = [
            (".tmpOwn", "morrow-sealed-1 share-0"),
            (".tmpOther", "text"),
        ]
        .map(|(name, text)| {
            let path = directory.path().join(name);
            crate::create_secret_file(&path, text).unwrap();
            File::open(&path)
                .unwrap()
                .set_modified(std::time::UNIX_EPOCH)
                .unwrap();
            path
        });
        erase_temporary_files(&create_key_directory(directory.path())).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [false, true]);
    }

    #[test]
    fn retained_identity_survives_an_epoch_before_the_member_joined_but_not_its_removal() {
        let directory = tempfile::tempdir().unwrap();
        let key_directory = create_key_directory(directory.path());
        let (genesis, _) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
        let genesis = Arc::new(Configuration::from_genesis(&genesis));
        let (member, key) = (MemberId(4), SigningKey::from_seed([4; 32]));
        StoredIdentity { member, key }.save(&key_directory).unwrap();
        for (next_member_id, is_kept) in [(4, true), (5, false)] {
            let mut current = (*genesis).clone();
            current.change.next_member_id = MemberId(next_member_id);
            erase_retired_secrets(
                &key_directory,
                &genesis,
                &current,
                member,
                &mut MemberKeys::default(),
            )
            .unwrap();
            assert_eq!(
                StoredIdentity::load(&key_directory).unwrap().is_some(),
                is_kept
            );
        }
    }
}
