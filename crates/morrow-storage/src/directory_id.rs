//! Recognizes a data directory that is older than the last one that its validator has voted from.
//!
//! The data directory and the key directory each hold an id, which is renewed in that order. A crash
//! can therefore leave only the key directory behind, and so can the restore of a key backup. A data
//! directory that is behind has been replaced, or has returned from elsewhere.
//!
//! Here "key directory" means the *id directory*, which is the key directory unless another is set.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::{Network, ValidatorIndex, encode};

use crate::directory::Directory;
use crate::error::{Result, ignore_damage};
use crate::frame::{CHECKSUM_BYTES, add_checksum, strip_checksum};
use crate::vote_log::{VOTE_LOG_NAME, read_log_serial, read_vote_log};
use crate::{Disk, StrictDisk, VoteLog, VoteSerial};

const FILE_NAME: &str = "directory-id";
const FILE_BYTES: usize = 24 + CHECKSUM_BYTES;
/// Starts every nonce of a release that records a [`VoteSerial`]. Earlier releases draw all 16 bytes.
const NONCE_PREFIX: &[u8] = b"serials\0";

/// The default stands for an absent file.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct DirectoryId {
    serial: u64,
    /// Tells apart two directories that got the same serial, because of a crash during a renewal.
    nonce: [u8; 16],
}

impl DirectoryId {
    /// Returns whether a release without vote serials has written this id after `vote_serial`. A
    /// later release replaces it before its first vote, so `vote_serial` is of a replaced directory.
    fn supersedes_serial(&self, vote_serial: u64) -> bool {
        !self.nonce.starts_with(NONCE_PREFIX) && self.serial > vote_serial
    }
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

    fn write_id(&self, id: DirectoryId) -> Result<()> {
        (self.directory).replace_file(&self.name, &add_checksum(0, encode(&id)))
    }

    fn overwrite_id(&self, id: DirectoryId) -> Result<()> {
        let Some(file) = self.directory.open_file(&self.name)? else {
            return self.write_id(id);
        };
        file.write_at(0, &add_checksum(0, encode(&id)))?;
        file.sync()
    }
}

/// Returns the name of a file in an id directory, which other validators may share.
pub(crate) fn format_member_file_name(
    prefix: &str,
    network: &Network,
    validator: ValidatorIndex,
) -> String {
    format!("{prefix}-{:.16}-{validator}", network.id.to_string())
}

/// The two copies of one validator's directory id, and its vote serial.
pub struct DirectoryIds {
    data: IdFile,
    keys: IdFile,
    vote_serial: VoteSerial,
}

impl DirectoryIds {
    /// Reads and writes nothing yet. Other validators may use `key_disk` too. It is read as strictly
    /// as `data_disk`.
    pub fn new(
        data_disk: Arc<dyn Disk>,
        key_disk: Arc<dyn Disk>,
        network: &Network,
        validator: ValidatorIndex,
    ) -> Self {
        let key_disk = match data_disk.is_strict() {
            true => Arc::new(StrictDisk(key_disk)),
            false => key_disk,
        };
        let create_file = |disk, name| IdFile {
            directory: Directory::new(disk, network.id, Some(validator)),
            name,
        };
        Self {
            data: create_file(data_disk, FILE_NAME.to_owned()),
            vote_serial: VoteSerial::new(key_disk.clone(), network, validator),
            keys: create_file(
                key_disk,
                format_member_file_name(FILE_NAME, network, validator),
            ),
        }
    }

    /// Copies the id and the vote serial from the id directory of `previous`, where they are later.
    /// A new id directory would otherwise accept any data directory.
    pub fn inherit_ids(&self, previous: &Self) -> Result<()> {
        let Some((id, serial)) = self.read_recorded_ids()? else {
            return Ok(());
        };
        match previous.read_recorded_ids()? {
            Some((previous_id, previous_serial)) => {
                let is_stale = match self.data.read_id()? {
                    // Both ids precede every vote serial, so the operator has deleted this one to
                    // declare the log current. An id from before its last vote would void it.
                    Some(data_id) if data_id == DirectoryId::default() => {
                        read_log_serial(&self.data.directory)? > previous_serial
                    }
                    // An old id would make every emptied id directory look current.
                    Some(data_id) => {
                        self.is_record_missing()? && data_id.serial > previous_id.serial
                    }
                    None => false,
                };
                if previous_id.serial > id.serial && !is_stale {
                    self.keys.write_id(previous_id)?;
                }
                if previous_serial > serial {
                    self.vote_serial.record_serial(previous_serial)?;
                }
                Ok(())
            }
            None if id == DirectoryId::default() => {
                VoteLog::write_lost_marker(&self.data.directory)
            }
            None => Ok(()),
        }
    }

    /// Returns whether the id directory has lost its id, so that the vote log may be any earlier one.
    ///
    /// Both ids precede the first vote serial. A log without a serial is from a release that voted
    /// without a writable id directory, or from a crash within the first renewal.
    pub fn is_record_missing(&self) -> Result<bool> {
        let absent = Some(DirectoryId::default());
        Ok(self.keys.read_id()? == absent
            && self.data.read_id()? != absent
            && read_log_serial(&self.data.directory)? > 0)
    }

    /// Ends [`Self::is_record_missing`] without voiding the vote log.
    pub fn adopt_data_id(&self) -> Result<()> {
        match self.data.read_id()? {
            Some(id) if self.is_record_missing()? => self.keys.write_id(id),
            _ => Ok(()),
        }
    }

    /// Returns the id directory's id and [`VoteSerial::read_min_serial`], unless either is damaged.
    fn read_recorded_ids(&self) -> Result<Option<(DirectoryId, u64)>> {
        Ok((self.keys.read_id()?).zip(self.vote_serial.read_min_serial()?))
    }

    /// Marks the vote log as lost unless the ids and the vote serial show it to be current. Returns whether it did.
    /// Call it before [`crate::open`].
    pub fn void_outdated_votes(&self) -> Result<bool> {
        let directory = &self.data.directory;
        let Some(vote_log) = directory.open_file(VOTE_LOG_NAME)? else {
            return Ok(false);
        };
        // A directory of another owner or version must stay unchanged.
        directory.check_header(&vote_log)?;
        let log_serial = read_log_serial(directory)?;
        let ids = self.data.read_id()?.zip(self.read_recorded_ids()?);
        let is_current = ids.is_some_and(|(data, (keys, min_serial))| {
            (data == keys || data.serial > keys.serial)
                && (log_serial >= min_serial
                    || (log_serial == 0 && keys.supersedes_serial(min_serial)))
        });
        if !is_current {
            VoteLog::write_lost_marker(directory)?;
        }
        Ok(!is_current)
    }

    /// Brings the serials of `log` and of the id directory to one value, and returns it. Call it after
    /// [`Self::void_outdated_votes`] and [`crate::open`], and before any vote is repeated.
    ///
    /// A log that is behind has been voided, and must not be voided again after its recovery. One that
    /// is ahead can have a vote whose serial a crash has kept from the id directory.
    pub fn align_serials(&self, log: &mut VoteLog) -> Result<u64> {
        let log_serial = log.get_serial()?;
        let min_serial = self.vote_serial.read_min_serial()?;
        let serial = log_serial.max(min_serial.unwrap_or(0));
        if log_serial < serial {
            log.append_serial(serial)?;
            log.sync()?;
        } else if min_serial != Some(serial) {
            self.vote_serial.record_serial(serial)?;
        }
        Ok(serial)
    }

    /// Makes every other copy of the vote log outdated. The log must not be open.
    pub fn renew_serial(&self, unix_ms: u64) -> Result<()> {
        let directory = &self.data.directory;
        let mut log = VoteLog::create(directory.clone(), read_vote_log(directory)?, 0)?;
        let serial = VoteSerial::get_next(self.align_serials(&mut log)?, unix_ms);
        log.append_serial(serial)?;
        log.sync()?;
        self.vote_serial.record_serial(serial)
    }

    /// Makes every other copy of the data directory outdated. `nonce` must be random. Call it after
    /// [`Self::void_outdated_votes`], and before the first vote of a run.
    ///
    /// The serial is at least `unix_ms`, because a restored key directory has forgotten later serials.
    /// A wrong clock cannot make the current directory outdated.
    pub fn renew_ids(&self, nonce: [u8; 16], unix_ms: u64) -> Result<()> {
        self.write_next_ids(nonce, unix_ms, IdFile::write_id)
    }

    /// Like [`Self::renew_ids`], and needs no free space in the key directory. A disk that tears a
    /// sector in a power cut can then damage the id, which counts as lost state.
    pub fn renew_ids_in_place(&self, nonce: [u8; 16], unix_ms: u64) -> Result<()> {
        self.write_next_ids(nonce, unix_ms, IdFile::overwrite_id)
    }

    fn write_next_ids(
        &self,
        mut nonce: [u8; 16],
        unix_ms: u64,
        write_key_id: fn(&IdFile, DirectoryId) -> Result<()>,
    ) -> Result<()> {
        let data = self.data.read_id()?.unwrap_or_default();
        let keys = self.keys.read_id()?.unwrap_or_default();
        // Otherwise repeated crashes could raise this directory above one that later replaces it.
        if data.serial > keys.serial {
            write_key_id(&self.keys, data)?;
        }
        let serial = unix_ms.max(data.serial.max(keys.serial).saturating_add(1));
        nonce[..NONCE_PREFIX.len()].copy_from_slice(NONCE_PREFIX);
        let id = DirectoryId { serial, nonce };
        self.data.write_id(id)?;
        write_key_id(&self.keys, id)
    }
}
