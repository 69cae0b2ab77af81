//! Decides when the [`DirectoryIds`] are checked and renewed.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use morrow_storage::{DirectoryIds, FileDisk, StorageError};
use morrow_types::{MemberId, Network};

use crate::Config;
use crate::clock::read_unix_ms;
use crate::lock::Mutex;

/// A backup escapes detection only if the validator crashes within this time after it was made.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

/// Proof that an outdated data directory has been marked as lost state.
#[derive(Clone)]
pub struct DirectoryGuard(Arc<Mutex<State>>);

struct State {
    disk: Arc<FileDisk>,
    key_directory: PathBuf,
    network: Network,
    member: MemberId,
    /// A run that never votes outdates nothing. So a volume that was mounted too late stays intact
    /// while the network is down, when no quorum could help its validator to recover.
    has_renewed: bool,
    has_failed: bool,
}

impl State {
    /// Opens the key directory by its path each time, because a restore may have replaced it.
    fn open_ids(&self) -> Result<DirectoryIds, StorageError> {
        let key_disk = Arc::new(FileDisk::open_shared(&self.key_directory)?);
        Ok(DirectoryIds::new(
            self.disk.clone(),
            key_disk,
            &self.network,
            self.member.to_address(),
        ))
    }
}

impl DirectoryGuard {
    /// Voids the vote log on `disk` if the key directory records a later data directory.
    pub fn check_directory(
        config: &Config,
        disk: Arc<FileDisk>,
        network: &Network,
        member: MemberId,
    ) -> Result<Self> {
        let state = State {
            disk,
            key_directory: config.to_key_directory().get_path()?,
            network: *network,
            member,
            has_renewed: false,
            has_failed: false,
        };
        let path = config.data_directory.display();
        if (state.open_ids().and_then(|ids| ids.void_outdated_votes()))
            .with_context(|| format!("cannot open data directory {path}"))?
        {
            tracing::warn!(
                %path,
                "the data directory is copied or outdated, because the key directory records another id; recovering as after lost state"
            );
        }
        Ok(Self(Arc::new(Mutex::new(state))))
    }

    /// Makes every other copy of the data directory outdated. Call it before a run's first vote.
    ///
    /// A failure is only logged, so that a read-only key directory prevents no vote.
    pub fn renew_id(&self) {
        let mut state = self.0.lock();
        let result =
            (state.open_ids()).and_then(|ids| ids.renew_ids(rand::random(), read_unix_ms()));
        if let (Err(error), false) = (&result, state.has_failed) {
            tracing::warn!(
                %error,
                "cannot record the data directory's id, so a restored one needs --recover; the key directory must be writable"
            );
        }
        (state.has_renewed, state.has_failed) = (true, result.is_err());
    }

    /// Outdates the backups that were made since the last renewal of this run.
    pub(crate) fn repeat_renewal(&self) {
        if self.0.lock().has_renewed {
            self.renew_id();
        }
    }

    pub(crate) fn renew_periodically(&self) -> ! {
        loop {
            std::thread::sleep(RENEWAL_INTERVAL);
            self.repeat_renewal();
        }
    }
}
