//! Runs the operator's `backup_command`, and again whenever its last backup is outdated.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use morrow_keys::{list_card_files, list_share_files};
use morrow_node::{Config, LocalValidator};
use morrow_types::Configuration;
use serde::{Deserialize, Serialize};

use crate::files::{format_json, load_json, replace_file};
use crate::reconfigure::KeyStore;

const BACKUP_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// In the key directory: the [`SecretFiles`] of the last successful backup.
const RECORD_FILE_NAME: &str = "backed-up-files.json";
const MISSING_COMMAND: &str = "backup_command is not set, so back up the key directory now";

/// Held while the command runs, because two runs could write to one backup.
static COMMAND_LOCK: Mutex<()> = Mutex::new(());

/// The paths start at the key directory.
#[derive(Serialize, Deserialize)]
struct SecretFiles {
    shares: BTreeSet<PathBuf>,
    cards: BTreeSet<PathBuf>,
    /// The first start with an archive creates its key, which for a joiner follows its first backup.
    #[serde(default)]
    has_archive_key: bool,
}

impl SecretFiles {
    fn read_directory(config: &Config) -> Result<Self> {
        let directory = &config.to_key_directory();
        let archive_key = (config.archive.as_ref()).and_then(|it| it.key_file.as_ref());
        let root = directory.get_path()?;
        let shorten_path =
            |path: &Path| anyhow::Ok(std::path::absolute(path)?.strip_prefix(&root)?.to_owned());
        let (shares, cards) = (list_share_files(directory)?, list_card_files(directory)?);
        Ok(Self {
            has_archive_key: archive_key.map_or(Ok(false), |it| it.try_exists())?,
            shares: shares
                .iter()
                .map(|it| shorten_path(it))
                .collect::<Result<_>>()?,
            cards: cards
                .iter()
                .map(|it| shorten_path(it.get_path()))
                .collect::<Result<_>>()?,
        })
    }

    /// Returns whether this backup has every share and the archive key of `present`, and no secret that it has erased.
    fn is_current(&self, present: &Self) -> bool {
        self.shares == present.shares
            && self.cards.is_subset(&present.cards)
            && (self.has_archive_key || !present.has_archive_key)
    }
}

/// Notices a share that no ceremony of this process has stored, a restart before a backup, and an erasure.
#[derive(Default)]
pub struct BackupMonitor {
    /// The files at the last time when no backup was due.
    checked: Option<SecretFiles>,
}

impl BackupMonitor {
    /// Runs the command if its last backup is outdated. `current` is the validator's configuration.
    pub fn update_backup(
        &mut self,
        validator: &LocalValidator,
        current: &Configuration,
    ) -> Result<()> {
        let setup = validator.get_setup();
        let _lock = COMMAND_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
        // A joiner has no share of the epochs before its own. Its first backup is a step of the change.
        if setup.index >= current.change.next_member_id {
            return Ok(());
        }
        let directory = setup.config.to_key_directory();
        let present = SecretFiles::read_directory(&setup.config)?;
        if (self.checked.as_ref()).is_some_and(|it| it.is_current(&present)) {
            return Ok(());
        }
        let record_path = directory.get_path()?.join(RECORD_FILE_NAME);
        let is_recorded = load_json(&record_path, "backup record", |it: SecretFiles| {
            Ok(it.is_current(&present))
        });
        // The operator has backed up the share of genesis.
        let has_later_share = (present.shares.iter()).any(|it| it.components().count() > 1);
        // The backup of a member that has left must lose its shares too.
        let has_left = current.change.has_departed(setup.index) && present.shares.is_empty();
        // Without a record, the archive key may be a new one, and the backup have the right one.
        if is_recorded.map_or(has_later_share, |is_current| !is_current) {
            if !Config::load(&setup.config_path)?.backup_command.is_empty() {
                // After the restore of older keys and data, the backup can have the share of a later epoch.
                if !has_left && !validator.is_caught_up_in_epoch(current.change.epoch) {
                    return Ok(());
                }
                let store = KeyStore::open(&setup.config_path)?;
                // The command may overwrite the only backup, which then has the only copy of that share.
                ensure!(
                    has_left || store.keys.find_share(current).is_some(),
                    "the current share does not load from the key directory, so backup_command waits for it"
                );
                execute_command(&store)?;
            } else if (self.checked.as_ref()).is_some_and(|it| it.shares != present.shares) {
                tracing::warn!("the shares have changed, and {MISSING_COMMAND}");
            }
        }
        self.checked = Some(present);
        Ok(())
    }
}

pub fn run_backup_command(store: &KeyStore) -> Result<()> {
    let _lock = COMMAND_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    execute_command(store)
}

/// The caller holds [`COMMAND_LOCK`].
fn execute_command(store: &KeyStore) -> Result<()> {
    let Some((program, arguments)) = store.config.backup_command.split_first() else {
        tracing::warn!("{MISSING_COMMAND}");
        return Ok(());
    };
    let record = format_json(&SecretFiles::read_directory(&store.config)?)?;
    // Its output could hold a key, so none of it is logged.
    let mut child = Command::new(program)
        .args(arguments)
        .env("MORROW_KEY_DIRECTORY", &store.directory)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .context("cannot start backup_command")?;
    let start = Instant::now();
    while start.elapsed() < BACKUP_TIMEOUT {
        if let Some(status) = child.try_wait()? {
            ensure!(status.success(), "backup_command failed with {status}");
            // Without the record, the next start only repeats the backup.
            if let Err(error) = replace_file(&store.directory, RECORD_FILE_NAME, record.as_bytes())
            {
                tracing::warn!("{error:#}");
            }
            return Ok(());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    child.kill()?;
    child.wait()?;
    bail!("backup_command did not finish within {BACKUP_TIMEOUT:?}")
}
