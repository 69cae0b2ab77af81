//! Links a new key to the keys that it replaces, and opens their state files.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use morrow_client::get_unix_ms;
use morrow_crypto::PublicKey;
use morrow_payments::{Predecessor, StateFile, Timestamp};
use morrow_types::Genesis;

use super::account::{get_state_path, open_state_file};
use super::key_file::{AccountKey, PredecessorLink, SuccessorLink};

/// Each one costs a search for every payment.
const MAX_PREDECESSOR_COUNT: usize = 64;

/// Opens the state files of the keys that `key` replaces, directly or through others.
pub async fn open_predecessors(key: &AccountKey, genesis: &Genesis) -> Result<Vec<Predecessor>> {
    let mut predecessors = Vec::new();
    let mut keys = read_predecessor_keys(key)?;
    while let Some((key, state_path, cutover)) = keys.pop() {
        ensure!(
            predecessors.len() < MAX_PREDECESSOR_COUNT,
            "the key has more than {MAX_PREDECESSOR_COUNT} predecessors"
        );
        let state_file = (open_state_file(&key, &state_path, genesis).await)
            .with_context(|| format!("cannot use the predecessor {}", key.path.display()))?;
        predecessors.push(Predecessor {
            state_file,
            cutover,
        });
        keys.extend(read_predecessor_keys(&key)?);
    }
    Ok(predecessors)
}

/// Returns each direct predecessor with the path of its state file and its cutover.
fn read_predecessor_keys(successor: &AccountKey) -> Result<Vec<(AccountKey, PathBuf, Timestamp)>> {
    let read_key = |link: &PredecessorLink| {
        let directory = successor.path.canonicalize()?.with_file_name("");
        let key = AccountKey::read_file(&directory.join(&link.key_file))?;
        let expected = SuccessorLink {
            public_key: successor.get_public_key(),
            cutover_ms: link.cutover_ms,
        };
        ensure!(
            key.get_public_key() == link.public_key && key.rotation.successor == Some(expected),
            "{} is another key, or a copy from before the rotation, which would go on paying. Replace it with the file that `morrow keygen --predecessor` has updated",
            key.path.display()
        );
        Ok((
            key,
            directory.join(&link.state_file),
            Timestamp(link.cutover_ms),
        ))
    };
    let links = successor.rotation.predecessors.iter();
    (links.map(|link| {
        read_key(link).with_context(|| {
            format!(
                "cannot use the predecessor {} of {}",
                link.public_key,
                successor.path.display()
            )
        })
    }))
    .collect()
}

/// A key whose cutover is in its state file, and not yet in its key file.
pub struct RetiringKey {
    key: AccountKey,
    state_path: PathBuf,
    state_file: StateFile,
    cutover: Timestamp,
    _lock: File,
}

/// Keeps a concurrent rotation from overwriting the successor in the key file at `key_path`. That file
/// cannot hold the lock, because each update replaces it.
fn lock_key_file(key_path: &Path) -> Result<File> {
    let lock_file = File::create(key_path.canonicalize()?.with_added_extension("lock"))?;
    match lock_file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("it is already being replaced, by another command or another --predecessor")
        }
        result => Ok(result.map(|()| lock_file)?),
    }
}

impl RetiringKey {
    pub async fn schedule_cutover(
        successor: &AccountKey,
        key_path: &Path,
        state_path: Option<&PathBuf>,
        genesis: &Genesis,
        earliest: Timestamp,
    ) -> Result<Self> {
        let lock = lock_key_file(key_path)
            .with_context(|| format!("cannot update {}", key_path.display()))?;
        let key = AccountKey::read_file(key_path)?;
        ensure!(
            key.is_master() == successor.is_master(),
            "a master key and a single key cannot replace each other, because only one has accounts"
        );
        // The key may have signed ids until now, and its own predecessors may until their cutovers.
        let cutovers = key.rotation.predecessors.iter().map(|link| link.cutover_ms);
        let earliest = earliest.max(Timestamp(cutovers.fold(get_unix_ms(), u64::max)));
        let state_path = state_path
            .cloned()
            .unwrap_or_else(|| get_state_path(key_path));
        // The successor will need each of them.
        let predecessors = open_predecessors(&key, genesis).await?;
        let mut senders = (predecessors.iter().map(|it| it.state_file.get_sender()))
            .chain([key.get_public_key()]);
        ensure!(
            senders.all(|it| it != successor.get_public_key()),
            "a key cannot replace itself"
        );
        if predecessors.len() == MAX_PREDECESSOR_COUNT {
            bail!(
                "{} already has {MAX_PREDECESSOR_COUNT} predecessors",
                key_path.display()
            );
        }
        let state_file = open_state_file(&key, &state_path, genesis).await?;
        // A key file that cannot be replaced must fail before anything has changed.
        key.replace_file()?;
        let cutover = state_file.schedule_cutover(earliest).await?;
        Ok(Self {
            key,
            state_path,
            state_file,
            cutover,
            _lock: lock,
        })
    }

    /// Paths in the directory of `successor_path` are relative, so that the directory can move.
    pub fn create_link(&self, successor_path: &Path) -> Result<PredecessorLink> {
        let directory = std::path::absolute(successor_path)?.with_file_name("");
        let shorten_path = |path: &Path| {
            let path = std::path::absolute(path)?;
            anyhow::Ok(path.strip_prefix(&directory).unwrap_or(&path).to_owned())
        };
        Ok(PredecessorLink {
            public_key: self.key.get_public_key(),
            cutover_ms: self.cutover.0,
            key_file: shorten_path(&self.key.path)?,
            state_file: shorten_path(&self.state_path)?,
        })
    }

    pub async fn record_successor(mut self, public_key: PublicKey) -> Result<()> {
        self.key.rotation.successor = Some(SuccessorLink {
            public_key,
            cutover_ms: self.cutover.0,
        });
        self.key.replace_file()?;
        self.state_file
            .record_successor(public_key, self.cutover)
            .await
    }

    pub async fn cancel_cutover(self) -> Result<()> {
        self.state_file.cancel_cutover().await
    }
}
