//! The file beside the database that tells a process whether it is alone, and whether the journals
//! beside it are the database's own.
//!
//! SQLite applies the write-ahead log that a kill leaves to whatever file has the path by then. That
//! damages a restored backup, and a file that was written through another path. So each first user puts
//! a random *stamp* into the database's header, as its schema version, and lists it in the lock file.
//! SQLite increments that version when another program runs `VACUUM` or adds a table.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Result, ensure};
use morrow_client::get_unix_ms;

use super::file::{LEGACY_APPLICATION_ID, sync_parent_directory};

const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
/// The offset of a byte that is 1 in rollback mode.
const WRITE_VERSION_OFFSET: usize = 18;
const SCHEMA_VERSION_RANGE: Range<usize> = 40..44;
const USER_VERSION_RANGE: Range<usize> = 60..64;
const APPLICATION_ID_RANGE: Range<usize> = 68..72;
/// A change of the journal mode writes a journal with a header and one page.
const MAX_MODE_JOURNAL_BYTES: u64 = 3 * 4096;
/// A schema version that exceeds a stamp by less than this is that stamp.
const MAX_SCHEMA_CHANGE_COUNT: u32 = 1 << 16;
const FIRST_STAMPED_VERSION: u32 = 6;

/// The start of the database, without the changes in its journals.
pub struct Header([u8; APPLICATION_ID_RANGE.end]);

impl Header {
    pub fn read_from(database: &File) -> Result<Self> {
        let mut header = Self([0; _]);
        let length = database.metadata()?.len().min(header.0.len() as u64);
        database.read_exact_at(&mut header.0[..length as usize], 0)?;
        Ok(header)
    }

    pub fn is_database(&self) -> bool {
        self.0.starts_with(SQLITE_MAGIC)
    }

    pub fn has_legacy_application_id(&self) -> bool {
        self.0[APPLICATION_ID_RANGE] == LEGACY_APPLICATION_ID.to_be_bytes()
    }

    /// A file of format 6 or later leaves rollback mode at its first use, so this is true for an unused
    /// file, and for the result of `VACUUM INTO`.
    pub fn is_unused_or_backup(&self) -> bool {
        self.is_database()
            && self.is_in_rollback_mode()
            && self.get_field(USER_VERSION_RANGE) >= FIRST_STAMPED_VERSION
    }

    /// Such a file, as from `VACUUM INTO`, has no write-ahead log of its own.
    fn is_in_rollback_mode(&self) -> bool {
        self.0[WRITE_VERSION_OFFSET] == 1
    }

    fn get_field(&self, range: Range<usize>) -> u32 {
        u32::from_be_bytes(self.0[range].as_chunks().0[0])
    }
}

/// Every user of the database holds it shared, so one that gets it exclusively is alone.
pub struct LockFile {
    file: File,
    /// Those that the database may have if the write-ahead log is its own. Empty if that is unknown.
    stamps: Vec<u8>,
}

impl LockFile {
    pub fn open(database_path: &Path) -> Result<Self> {
        let mut options = OpenOptions::new();
        let options = options.read(true).write(true).create(true).mode(0o600);
        let file = options.open(database_path.with_added_extension("lock"))?;
        Ok(Self {
            file,
            stamps: Vec::new(),
        })
    }

    pub fn read_metadata(&self) -> Result<Metadata> {
        Ok(self.file.metadata()?)
    }

    /// Returns whether the caller is alone. Others then wait until [`Self::admit_others`]. The methods
    /// that write are for that time.
    pub fn acquire_lock(&mut self) -> Result<bool> {
        let is_alone = self.file.try_lock().is_ok();
        if !is_alone {
            self.file.lock_shared()?;
        }
        self.file.read_to_end(&mut self.stamps)?;
        Ok(is_alone)
    }

    /// Fails if the other users opened another database than the one with `header`. Both would share
    /// one write-ahead log.
    pub fn check_shared_database(&self, header: &Header) -> Result<()> {
        ensure!(
            self.stamps.len() <= 1 || self.lists_stamp(header),
            "it was replaced while another process has it open, and both together would damage it. Stop the key's gateways and commands, and run this again"
        );
        Ok(())
    }

    pub fn admit_others(&self) -> Result<()> {
        Ok(self.file.lock_shared()?)
    }

    /// Renames the journals that do not belong to the database at `path`, which has `header`.
    pub fn remove_foreign_journals(&mut self, path: &Path, header: &Header) -> Result<()> {
        let version = header.get_field(USER_VERSION_RANGE);
        let is_replaced = match self.stamps.len() {
            0 => false,
            // Formats 4 and 5 had this length, and the current application id, while they were open.
            1 => header.has_legacy_application_id() || version >= FIRST_STAMPED_VERSION,
            _ => !self.lists_stamp(header),
        };
        if !header.is_database() || is_replaced || header.is_in_rollback_mode() {
            // An empty log may be that of a running backup.
            rename_journal(path, "-wal", 1..u64::MAX)?;
        }
        if is_replaced || self.stamps.len() == 1 {
            self.stamps.clear();
        }
        // Since format 4 only a change of the mode has a rollback journal, and either mode is valid.
        if header.is_database() && version >= 4 {
            rename_journal(path, "-journal", 0..MAX_MODE_JOURNAL_BYTES)?;
        }
        Ok(())
    }

    /// Returns a new stamp. It is listed beside the earlier ones, because it reaches the header only
    /// with a checkpoint.
    pub fn add_stamp(&mut self, header: &Header) -> Result<i32> {
        let stamp = rand::random_range(1..i32::MAX);
        self.stamps.extend(&header.0[SCHEMA_VERSION_RANGE]);
        self.stamps.extend(stamp.to_be_bytes());
        self.write_stamps()?;
        Ok(stamp)
    }

    /// Lists only `stamp`, which the header has by now.
    pub fn confirm_stamp(&mut self, stamp: i32) -> Result<()> {
        self.stamps = stamp.to_be_bytes().into();
        self.write_stamps()
    }

    /// Lists no stamp, so that the next user keeps the write-ahead log.
    pub fn clear_stamps(&mut self) -> Result<()> {
        self.stamps.clear();
        self.write_stamps()
    }

    /// `VACUUM INTO` also increments the schema version, so only its mode distinguishes that copy.
    pub fn lists_stamp(&self, header: &Header) -> bool {
        let schema_version = header.get_field(SCHEMA_VERSION_RANGE);
        let mut stamps = (self.stamps.as_chunks().0.iter()).map(|it| u32::from_be_bytes(*it));
        !header.is_in_rollback_mode()
            && stamps.any(|stamp| schema_version.wrapping_sub(stamp) < MAX_SCHEMA_CHANGE_COUNT)
    }

    fn write_stamps(&self) -> Result<()> {
        self.file.write_all_at(&self.stamps, 0)?;
        // Otherwise a power cut can keep the truncation without the write, which leaves an old stamp.
        self.file.sync_all()?;
        self.file.set_len(self.stamps.len() as u64)?;
        Ok(self.file.sync_all()?)
    }
}

/// Renames the file at `path` with `suffix` appended, if its length is in `lengths`. It is not
/// deleted, because it can be the only copy of its transactions.
fn rename_journal(path: &Path, suffix: &str, lengths: Range<u64>) -> Result<()> {
    let mut journal_path = path.to_owned();
    journal_path.as_mut_os_string().push(suffix);
    if fs::metadata(&journal_path).is_ok_and(|it| lengths.contains(&it.len())) {
        let new_path = journal_path.with_added_extension(format!("foreign-{}", get_unix_ms()));
        fs::rename(&journal_path, &new_path)?;
        sync_parent_directory(path)?;
        tracing::warn!(
            "{} does not belong to this version of {}, as after a restore, and is not applied; it is now {}",
            journal_path.display(),
            path.display(),
            new_path.display()
        );
    }
    Ok(())
}
