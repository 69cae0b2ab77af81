//! Recognizes a vote log that lacks a vote which has left the validator.
//!
//! Each group of records with a vote ends with a higher *vote serial*. Once the log is synced, the
//! serial is synced to the id directory, and only then do the votes leave. A crash therefore leaves
//! the log at or above the recorded serial, and a log below it is restored or damaged.

use std::sync::Arc;

use borsh::BorshDeserialize;
use morrow_types::{Network, ValidatorIndex, encode};

use crate::Disk;
use crate::directory::{Directory, File};
use crate::directory_id::format_member_file_name;
use crate::error::{Result, ignore_damage};
use crate::frame::{CHECKSUM_BYTES, add_checksum, strip_checksum};

/// The writes alternate between two pages, so that a power cut tears at most one slot.
const SLOT_OFFSETS: [u64; 2] = [0, 4096];
const SLOT_BYTES: usize = size_of::<u64>() + CHECKSUM_BYTES;

/// The file in the id directory that records the serial of a validator's last vote.
pub struct VoteSerial {
    directory: Directory,
    name: String,
}

impl VoteSerial {
    /// Reads and writes nothing yet. Other validators may use `id_disk` too.
    pub fn new(id_disk: Arc<dyn Disk>, network: &Network, validator: ValidatorIndex) -> Self {
        Self {
            directory: Directory::new(id_disk, network.id, Some(validator)),
            name: format_member_file_name("vote-serial", network, validator),
        }
    }

    /// Returns the serial that follows `serial`. It is at least `unix_ms`, because a restored id
    /// directory has forgotten later serials.
    pub fn get_next(serial: u64, unix_ms: u64) -> u64 {
        serial.saturating_add(1).max(unix_ms)
    }

    /// Returns the lowest serial that a current log has, or `None` if the file is damaged.
    pub(crate) fn read_min_serial(&self) -> Result<Option<u64>> {
        let Some(file) = self.directory.open_file(&self.name)? else {
            return Ok(Some(0));
        };
        Ok(match read_slots(&file)? {
            [Some(first), Some(second)] => Some(first.max(second)),
            // A slot is torn only after the log has got a higher serial than the other slot.
            [first, second] => first.or(second).map(|it| it.saturating_add(1)),
        })
    }

    /// Durably records `serial`, which must be durable in the vote log. That takes one sync, unless
    /// the file must be replaced because it is missing, damaged or not writable.
    pub fn record_serial(&self, serial: u64) -> Result<()> {
        match self.overwrite_lower_slot(serial) {
            Ok(true) => Ok(()),
            Ok(false) | Err(_) => self.replace_file(serial),
        }
    }

    /// Returns false if the file is missing or has an invalid slot.
    fn overwrite_lower_slot(&self, serial: u64) -> Result<bool> {
        let Some(file) = self.directory.open_file(&self.name)? else {
            return Ok(false);
        };
        let [Some(first), Some(second)] = read_slots(&file)? else {
            return Ok(false);
        };
        let offset = SLOT_OFFSETS[usize::from(second < first)];
        file.write_at(offset, &add_checksum(offset, encode(&serial)))?;
        file.sync().map(|()| true)
    }

    fn replace_file(&self, serial: u64) -> Result<()> {
        let mut bytes = Vec::new();
        for offset in SLOT_OFFSETS {
            bytes.resize(offset as usize, 0);
            bytes.extend(add_checksum(offset, encode(&serial)));
        }
        self.directory.replace_file(&self.name, &bytes)
    }
}

fn read_slots(file: &File) -> Result<[Option<u64>; 2]> {
    let [first, second] = SLOT_OFFSETS.map(|offset| -> Result<_> {
        let mut bytes = [0; SLOT_BYTES];
        Ok(ignore_damage(file.read_at(offset, &mut bytes))?
            .and_then(|()| u64::try_from_slice(strip_checksum(offset, &bytes)?).ok()))
    });
    Ok([first?, second?])
}
