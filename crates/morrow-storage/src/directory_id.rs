//! Recognizes a data directory that is older than the last one that its validator has voted from.
//!
//! The data directory and the key directory each hold an id, which is renewed in that order. A crash
//! can therefore leave only the key directory behind, and so can the restore of a key backup. A data
//! directory that is behind has been replaced, or has returned from elsewhere.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::{Network, ValidatorIndex, encode};

use crate::directory::Directory;
use crate::error::{Result, ignore_damage};
use crate::frame::{CHECKSUM_BYTES, add_checksum, strip_checksum};
use crate::vote_log::VOTE_LOG_NAME;
use crate::{Disk, VoteLog};

const FILE_NAME: &str = "directory-id";
const FILE_BYTES: usize = 24 + CHECKSUM_BYTES;

/// The default stands for an absent file.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct DirectoryId {
    serial: u64,
    /// Tells apart two directories that got the same serial, because of a crash during a renewal.
    nonce: [u8; 16],
}

struct IdFile {
    directory: Directory,
    name: String,
}

impl IdFile {
    /// Returns `None` if the file is damaged.
    fn read_id(&self) -> Result<Option<DirectoryId>> {
        let Some(file) = self.directory.open_file(&self.name)? else {
            return Ok(Some(DirectoryId::default()));
        };
        let mut bytes = [0; FILE_BYTES];
        Ok(ignore_damage(file.read_at(0, &mut bytes))?
            .and_then(|()| DirectoryId::try_from_slice(strip_checksum(0, &bytes)?).ok()))
    }

    /// Replaces the file instead of overwriting it, so that a hard link keeps the earlier id.
    fn write_id(&self, id: DirectoryId) -> Result<()> {
        let temporary_name = format!("{}.tmp", self.name);
        self.directory.remove_file(&temporary_name)?;
        let mut file = self.directory.create_file(&temporary_name)?;
        file.write_at(0, &add_checksum(0, encode(&id)))?;
        file.sync()?;
        self.directory.rename_file(&mut file, &self.name)?;
        self.directory.sync()
    }
}

/// The two copies of one validator's directory id.
pub struct DirectoryIds {
    data: IdFile,
    keys: IdFile,
}

impl DirectoryIds {
    /// Reads and writes nothing yet. Other validators may use `key_disk` too.
    pub fn new(
        data_disk: Arc<dyn Disk>,
        key_disk: Arc<dyn Disk>,
        network: &Network,
        validator: ValidatorIndex,
    ) -> Self {
        let create_file = |disk, name| IdFile {
            directory: Directory::new(disk, network.id, Some(validator)),
            name,
        };
        Self {
            data: create_file(data_disk, FILE_NAME.to_owned()),
            keys: create_file(
                key_disk,
                format!("{FILE_NAME}-{:.16}-{validator}", network.id.to_string()),
            ),
        }
    }

    /// Marks the vote log as lost unless the ids show it to be current. Returns whether it did.
    /// Call it before [`crate::open`].
    pub fn void_outdated_votes(&self) -> Result<bool> {
        let directory = &self.data.directory;
        let Some(vote_log) = directory.open_file(VOTE_LOG_NAME)? else {
            return Ok(false);
        };
        // A directory of another owner or version must stay unchanged.
        directory.check_header(&vote_log)?;
        let ids = self.data.read_id()?.zip(self.keys.read_id()?);
        let is_current = ids.is_some_and(|(data, keys)| data == keys || data.serial > keys.serial);
        if !is_current {
            VoteLog::write_lost_marker(directory)?;
        }
        Ok(!is_current)
    }

    /// Makes every other copy of the data directory outdated. `nonce` must be random. Call it after
    /// [`Self::void_outdated_votes`], and before the first vote of a run.
    ///
    /// The serial is at least `unix_ms`, because a restored key directory has forgotten later serials.
    /// A wrong clock cannot make the current directory outdated.
    pub fn renew_ids(&self, nonce: [u8; 16], unix_ms: u64) -> Result<()> {
        let data = self.data.read_id()?.unwrap_or_default();
        let keys = self.keys.read_id()?.unwrap_or_default();
        // Otherwise repeated crashes could raise this directory above one that later replaces it.
        if data.serial > keys.serial {
            self.keys.write_id(data)?;
        }
        let serial = unix_ms.max(data.serial.max(keys.serial).saturating_add(1));
        let id = DirectoryId { serial, nonce };
        self.data.write_id(id)?;
        self.keys.write_id(id)
    }
}
