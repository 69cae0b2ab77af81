//! Links a new key to the keys that it replaces, and opens their state files.

use std::collections::HashSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use morrow_client::get_unix_ms;
use morrow_payments::{Predecessor, StateFile, Timestamp};
use morrow_types::Genesis;

use super::account::open_state_file_as;
use super::key_file::{AccountKey, PredecessorLink, SuccessorLink, TagSignature};

/// Each one costs a search for every payment.
const MAX_PREDECESSOR_COUNT: usize = 64;

/// Opens the state files of the keys that `key` replaces, directly or through others.
pub async fn open_predecessors(key: &AccountKey, genesis: &Genesis) -> Result<Vec<Predecessor>> {
    open_ancestors(key, genesis, &mut Vec::new()).await
}

/// Creates an empty state file for each predecessor of `key` that has none, and returns whether it did.
/// A predecessor's own command could not, once its token is gone.
pub async fn adopt_missing_predecessors(key: &AccountKey, genesis: &Genesis) -> Result<bool> {
    let (mut keys, mut tag_signatures) = (
        read_predecessor_keys(key)?,
        key.rotation.tag_signatures.clone(),
    );
    let mut has_adopted = false;
    for _ in 0..MAX_PREDECESSOR_COUNT {
        let Some((key, state_path, _)) = keys.pop() else {
            break;
        };
        if !state_path.try_exists()? {
            let payment_key = key.open_read_only_key(&mut tag_signatures)?;
            let state_file =
                StateFile::open(&state_path, payment_key, &genesis.to_network(), true)?;
            if genesis.is_production() {
                state_file.mark_as_backup().await?;
            }
            tracing::info!("rebuilding {} from the log", state_path.display());
            has_adopted = true;
        }
        keys.extend(read_predecessor_keys(&key)?);
    }
    Ok(has_adopted)
}

/// Like [`open_predecessors`], and adds the signature of each one in a token to `tag_signatures`.
async fn open_ancestors(
    successor: &AccountKey,
    genesis: &Genesis,
    tag_signatures: &mut Vec<TagSignature>,
) -> Result<Vec<Predecessor>> {
    tag_signatures.extend(&successor.rotation.tag_signatures);
    let mut predecessors = Vec::new();
    let mut keys = read_predecessor_keys(successor)?;
    while let Some((mut key, state_path, cutover)) = keys.pop() {
        ensure!(
            predecessors.len() < MAX_PREDECESSOR_COUNT,
            "the key has more than {MAX_PREDECESSOR_COUNT} predecessors"
        );
        key.token_timeout = successor.token_timeout;
        let state_file = open_for_reading(&key, &state_path, genesis, tag_signatures)
            .await
            .with_context(|| format!("cannot use the predecessor {}", key.path.display()))?;
        predecessors.push(Predecessor {
            state_file,
            cutover,
        });
        keys.extend(read_predecessor_keys(&key)?);
    }
    Ok(predecessors)
}

async fn open_for_reading(
    key: &AccountKey,
    state_path: &Path,
    genesis: &Genesis,
    tag_signatures: &mut Vec<TagSignature>,
) -> Result<StateFile> {
    open_state_file_as(
        key,
        key.open_read_only_key(tag_signatures)?,
        state_path,
        genesis,
    )
    .await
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
            "{} is another key, or a copy from before the rotation, which would go on paying. Replace it with the file that `morrow keygen --predecessor` has updated, or run that command again if it was interrupted",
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

/// A locked key whose file names no successor yet.
pub struct RetiringKey {
    key: AccountKey,
    state_path: PathBuf,
    state_file: StateFile,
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
    /// Makes every check for the keys at `paths`, each with its state file, and changes none of them.
    /// `successor` gets the signatures that replace their tokens.
    pub async fn open_all(
        successor: &mut AccountKey,
        paths: impl Iterator<Item = (&PathBuf, PathBuf)>,
        genesis: &Genesis,
    ) -> Result<Vec<Self>> {
        let (mut keys, mut senders) = (Vec::new(), Vec::new());
        for (key_path, state_path) in paths {
            let tag_signatures = &mut successor.rotation.tag_signatures;
            let retiring = Self::open(key_path, state_path, genesis, tag_signatures).await?;
            let ancestors = open_ancestors(&retiring.key, genesis, tag_signatures).await?;
            senders.extend(ancestors.iter().map(|it| it.state_file.get_sender()));
            senders.push(retiring.key.get_public_key());
            ensure!(
                retiring.key.is_master() == successor.is_master(),
                "a master key and a single key cannot replace each other, because only one has accounts"
            );
            ensure!(
                !senders.contains(&successor.get_public_key()),
                "a key cannot replace itself"
            );
            ensure!(
                HashSet::<_>::from_iter(&senders).len() == senders.len(),
                "{} is a copy or a successor of another --predecessor, or is already replaced by one",
                key_path.display()
            );
            ensure!(
                senders.len() <= MAX_PREDECESSOR_COUNT,
                "the new key would have more than {MAX_PREDECESSOR_COUNT} predecessors, including indirect ones; nothing was changed"
            );
            // A key file that cannot be replaced must fail before anything has changed.
            retiring.key.replace_file()?;
            keys.push(retiring);
        }
        Ok(keys)
    }

    /// Returns the predecessors of `successor` whose files an interrupted rotation has not updated.
    pub async fn open_unfinished(successor: &AccountKey, genesis: &Genesis) -> Result<Vec<Self>> {
        let directory = successor.path.canonicalize()?.with_file_name("");
        let (mut keys, mut tag_signatures) =
            (Vec::new(), successor.rotation.tag_signatures.clone());
        for link in &successor.rotation.predecessors {
            let [key_path, state_path] =
                [&link.key_file, &link.state_file].map(|it| directory.join(it));
            let retiring = Self::open(&key_path, state_path, genesis, &mut tag_signatures).await?;
            let recorded = retiring.key.rotation.successor.map(|it| it.public_key);
            if recorded == Some(successor.get_public_key()) {
                continue;
            }
            // Otherwise it has another successor, or its files may be copies from before a finished rotation.
            let cutover = retiring.state_file.find_unfinished_cutover().await?;
            ensure!(
                retiring.key.get_public_key() == link.public_key && cutover.is_some(),
                "{} already exists, and {} no longer waits for it; nothing was changed. Choose another --output for a new key",
                successor.path.display(),
                key_path.display()
            );
            keys.push(retiring);
        }
        Ok(keys)
    }

    async fn open(
        key_path: &Path,
        state_path: PathBuf,
        genesis: &Genesis,
        tag_signatures: &mut Vec<TagSignature>,
    ) -> Result<Self> {
        let lock = lock_key_file(key_path)
            .with_context(|| format!("cannot update {}", key_path.display()))?;
        let key = AccountKey::read_file(key_path)?;
        Ok(Self {
            state_file: open_for_reading(&key, &state_path, genesis, tag_signatures).await?,
            key,
            state_path,
            _lock: lock,
        })
    }

    /// Stores the cutover in the state file. [`Self::record_successor`] or [`Self::cancel_cutover`] must
    /// follow. Paths in the directory of `successor_path` are relative, so that the directory can move.
    pub async fn schedule_cutover(
        &self,
        successor_path: &Path,
        earliest: Timestamp,
    ) -> Result<PredecessorLink> {
        // The key may have signed ids until now, and its own predecessors may until their cutovers.
        let cutovers = (self.key.rotation.predecessors.iter()).map(|link| link.cutover_ms);
        let earliest = earliest.max(Timestamp(cutovers.fold(get_unix_ms(), u64::max)));
        let directory = std::path::absolute(successor_path)?.with_file_name("");
        let shorten_path = |path: &Path| {
            let path = std::path::absolute(path)?;
            anyhow::Ok(path.strip_prefix(&directory).unwrap_or(&path).to_owned())
        };
        Ok(PredecessorLink {
            public_key: self.key.get_public_key(),
            key_file: shorten_path(&self.key.path)?,
            state_file: shorten_path(&self.state_path)?,
            cutover_ms: self.state_file.schedule_cutover(earliest).await?.0,
        })
    }

    pub async fn record_successor(mut self, successor: &AccountKey) -> Result<()> {
        let mut links = successor.rotation.predecessors.iter();
        let link = (links.find(|it| it.public_key == self.key.get_public_key()))
            .context("the successor has no link to the key")?;
        let (public_key, cutover_ms) = (successor.get_public_key(), link.cutover_ms);
        self.key.rotation.successor = Some(SuccessorLink {
            public_key,
            cutover_ms,
        });
        self.key.replace_file()?;
        (self
            .state_file
            .record_successor(public_key, Timestamp(cutover_ms)))
        .await
    }

    pub async fn cancel_cutover(self) -> Result<()> {
        self.state_file.cancel_cutover().await
    }
}
