//! Gives all copies of an unused state file the same network.
//!
//! A backup from before a key's first use has the same bytes as the state file of a new key, and no
//! log shows the payments of another network. The first use is therefore recorded outside the state
//! file, in a *marker* that all of its copies name. A marker without a network shows that the key
//! is unused only if it is not itself a copy.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, PublicKey};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::file::check_sender;
use crate::account::Account;

const FORMAT_VERSION: u32 = 1;
/// A snapshot of a running machine preserves a whole [`Identity`], so only its age exposes it.
const MAX_UNUSED_SECONDS: i64 = 24 * 3600;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Contents {
    format_version: u32,
    sender: PublicKey,
    network_id: Option<Digest>,
}

/// Differs in a copy, in a file that was overwritten in place, and in a restored disk image.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Identity {
    boot_id: String,
    inode: u64,
    /// Seconds and nanoseconds. Unlike the modification time, no backup tool can set it.
    change_time: (i64, i64),
}

/// What an unused state file knows about its marker.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct NetworkMarker {
    /// Absolute, so that a copy of the state file in another directory finds the same marker.
    path: Vec<u8>,
    identity: Identity,
}

impl NetworkMarker {
    /// Creates the marker of a new state file. It replaces no file but the marker of a deleted key.
    pub fn create(state_path: &Path, sender: PublicKey) -> Result<Self> {
        let path = get_marker_path(state_path)?;
        ensure!(
            !path.try_exists()? || read_contents(&path).is_ok(),
            "{} exists",
            path.display()
        );
        let file = NamedTempFile::new_in(path.with_file_name(""))?;
        write_contents(file.as_file(), sender, None)?;
        Ok(Self {
            identity: Identity::from_file(&file.persist(&path)?)?,
            path: path.into_os_string().into_vec(),
        })
    }

    /// Follows a directory that was renamed, or is mounted at another path.
    pub fn update_path(&mut self, state_path: &Path) -> Result<()> {
        if !self.get_path().exists() {
            self.path = get_marker_path(state_path)?.into_os_string().into_vec();
        }
        Ok(())
    }

    /// Returns the network of the key's first use, which is that of `account` if there was none.
    /// Fails if an earlier use cannot be ruled out, unless the user has done so with `is_adopted`.
    pub fn select_network(&self, account: &Account, is_adopted: bool) -> Result<Digest> {
        let path = self.get_path();
        let select = || {
            // Copies of the state file may be used on two networks at the same time.
            let lock = File::open(path)?;
            lock.lock()?;
            let contents = read_contents(path)?;
            check_sender(&contents.sender, &account.sender)?;
            if let Some(network_id) = contents.network_id {
                return Ok(network_id);
            }
            if !is_adopted {
                self.check_original(&lock, clock_gettime(ClockId::Realtime).tv_sec)?;
            }
            let file = OpenOptions::new().write(true).open(path)?;
            write_contents(&file, account.sender, Some(account.network.id))?;
            anyhow::Ok(account.network.id)
        };
        select().with_context(|| format!("cannot use {}", path.display()))
    }

    /// `now_seconds` is from the kernel's wall clock, which also dates files. The uptime would not do,
    /// because a snapshot restores it.
    fn check_original(&self, file: &File, now_seconds: i64) -> Result<()> {
        ensure!(
            Identity::from_file(file)? == self.identity,
            "it was copied or changed, or the machine has restarted, since `morrow keygen`"
        );
        ensure!(
            now_seconds - self.identity.change_time.0 <= MAX_UNUSED_SECONDS,
            "it is over a day old"
        );
        Ok(())
    }

    fn get_path(&self) -> &Path {
        Path::new(OsStr::from_bytes(&self.path))
    }
}

impl Identity {
    fn from_file(file: &File) -> Result<Self> {
        let (metadata, path) = (file.metadata()?, "/proc/sys/kernel/random/boot_id");
        Ok(Self {
            boot_id: fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?,
            inode: metadata.ino(),
            change_time: (metadata.ctime(), metadata.ctime_nsec()),
        })
    }
}

fn get_marker_path(state_path: &Path) -> Result<PathBuf> {
    Ok(std::path::absolute(state_path)?.with_extension("network"))
}

fn read_contents(path: &Path) -> Result<Contents> {
    let contents: Contents = serde_json::from_slice(&fs::read(path)?)?;
    let version = contents.format_version;
    ensure!(
        version == FORMAT_VERSION,
        "format_version is {version}, expected {FORMAT_VERSION}"
    );
    Ok(contents)
}

/// The contents only grow, so one write replaces them, and a kill cannot leave an empty file.
fn write_contents(file: &File, sender: PublicKey, network_id: Option<Digest>) -> Result<()> {
    let contents = Contents {
        format_version: FORMAT_VERSION,
        sender,
        network_id,
    };
    file.write_all_at((serde_json::to_string(&contents)? + "\n").as_bytes(), 0)?;
    Ok(file.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marker_is_original_for_one_day_of_one_boot() {
        let directory = tempfile::tempdir().unwrap();
        let state_path = directory.path().join("bank.key.state");
        let mut marker = NetworkMarker::create(&state_path, PublicKey([7; 32])).unwrap();
        let file = File::open(marker.get_path()).unwrap();
        let last_second = marker.identity.change_time.0 + 86_400;
        marker.check_original(&file, last_second).unwrap();
        let error = marker.check_original(&file, last_second + 1).unwrap_err();
        assert!(error.to_string().contains("over a day old"), "{error}");
        marker.identity.boot_id.clear();
        let error = marker.check_original(&file, last_second).unwrap_err();
        assert!(error.to_string().contains("has restarted"), "{error}");
    }
}
