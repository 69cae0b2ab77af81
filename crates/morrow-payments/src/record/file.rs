//! Creates, opens and closes the record's database file.
//!
//! Users copy and restore this file with `cp`. So it uses a rollback journal, with which a file at
//! rest is complete, and it is verified whenever it may have been copied in the middle of a commit
//! or restored beside another version's journal.

use std::fs::{File, OpenOptions};
use std::io::Read;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use morrow_crypto::PublicKey;
use rusqlite::{Connection, OpenFlags};
use tempfile::NamedTempFile;

use super::{Account, migration};

/// Versions 1 and 2 are JSON lines.
const FORMAT_VERSION: u32 = 3;
const APPLICATION_ID: i32 = i32::from_be_bytes(*b"Mrrw");
const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
/// How long another process's transaction can delay this one.
const BUSY_TIMEOUT: Duration = Duration::from_secs(120);
const CACHE_KIB: i64 = 32 * 1024;
const STATEMENT_CACHE_CAPACITY: usize = 64;

pub struct RecordFile {
    pub connection: Connection,
    /// Every process holds it shared, so one that gets it exclusively is alone.
    lock: File,
}

/// Builds a database beside `path`, to be renamed to it. `fill` returns the account's `created_ms`.
pub fn build_database(
    path: &Path,
    sender: &PublicKey,
    fill: impl FnOnce(&Connection) -> Result<u64>,
) -> Result<NamedTempFile> {
    // A temporary file has mode 0600, and SQLite gives its journal the mode of the database.
    let file = NamedTempFile::new_in(std::path::absolute(path)?.with_file_name(""))?;
    let mut connection = connect(file.path())?;
    let transaction = connection.transaction()?;
    transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
    transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    transaction.execute_batch(include_str!("schema.sql"))?;
    let created_ms = fill(&transaction)?;
    transaction.execute(
        "INSERT INTO account VALUES (?, ?, 0)",
        (sender.0, created_ms),
    )?;
    transaction.commit()?;
    Ok(file)
}

/// Creates an empty record. Fails if `path` exists.
pub fn create_database(path: &Path, sender: &PublicKey, created_ms: u64) -> Result<()> {
    let file = build_database(path, sender, |_| Ok(created_ms))?;
    file.persist_noclobber(path).map_err(|cause| cause.error)?;
    sync_parent_directory(path)
}

pub fn sync_parent_directory(path: &Path) -> Result<()> {
    Ok(File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?)
}

impl RecordFile {
    pub fn open(path: &Path, account: &Account, is_adopted: bool) -> Result<Self> {
        if !path.try_exists()? {
            ensure!(
                is_adopted,
                "it is missing. Name it with --state, or pass --adopt-state once to rebuild it from this network's log. That does not recover payments on other networks or from a state file of format 1 or 2"
            );
            create_database(path, &account.sender, 0)?;
        }
        let real_path = path.canonicalize()?;
        let mut options = OpenOptions::new();
        let options = options.append(true).create(true).mode(0o600);
        let lock = options.open(real_path.with_added_extension("lock"))?;
        let is_alone = lock.try_lock().is_ok();
        if !is_alone {
            lock.lock_shared()?;
        } else if !has_sqlite_magic(&real_path)? {
            migration::migrate_state_file(&real_path, account, is_adopted)?;
        }
        let mut journal_path = real_path.clone().into_os_string();
        journal_path.push("-journal");
        let has_journal = Path::new(&journal_path).try_exists()?;

        let connection = connect(&real_path).context(DAMAGE_MESSAGE)?;
        let was_open = check_account(&connection, &account.sender)?;
        connection.execute("UPDATE account SET is_open = 1 WHERE NOT is_open", ())?;
        if is_alone {
            if was_open || has_journal {
                check_integrity(&connection).context(DAMAGE_MESSAGE)?;
            }
            migration::migrate_pending_files(path, &connection)?;
            lock.lock_shared()?;
        }
        Ok(Self { connection, lock })
    }
}

impl Drop for RecordFile {
    fn drop(&mut self) {
        if self.lock.try_lock().is_ok() {
            // A failure costs only an integrity check in the next run.
            let _ = self
                .connection
                .execute("UPDATE account SET is_open = 0", ());
        }
    }
}

const DAMAGE_MESSAGE: &str = "it is damaged. Replace it with a backup, or move it away and pass --adopt-state once; the log then supplies the payments that it lacks on this network";

/// Closing a descriptor releases SQLite's locks in the whole process, so the caller must be alone.
fn has_sqlite_magic(path: &Path) -> Result<bool> {
    let mut prefix = Vec::new();
    (File::open(path)?.take(SQLITE_MAGIC.len() as u64)).read_to_end(&mut prefix)?;
    Ok(prefix == SQLITE_MAGIC)
}

fn connect(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(path, flags)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    // FULL would not sync the journal's deletion, which is the commit.
    connection.pragma_update(None, "synchronous", "EXTRA")?;
    connection.pragma_update(None, "cache_size", -CACHE_KIB)?;
    Ok(connection)
}

/// Returns the account's `is_open`.
fn check_account(connection: &Connection, expected: &PublicKey) -> Result<bool> {
    let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
    ensure!(
        read_pragma("application_id")? == i64::from(APPLICATION_ID),
        "it is not a state file"
    );
    let version = read_pragma("user_version")?;
    ensure!(
        version == i64::from(FORMAT_VERSION),
        "its format version is {version}, expected at most {FORMAT_VERSION}"
    );
    let query = "SELECT sender, is_open FROM account";
    let row = connection.query_one(query, (), |row| row.try_into());
    let (sender, is_open) = row.context(DAMAGE_MESSAGE)?;
    check_sender(&PublicKey(sender), expected)?;
    Ok(is_open)
}

pub fn check_sender(sender: &PublicKey, expected: &PublicKey) -> Result<()> {
    ensure!(
        sender == expected,
        "it is for key {sender}, expected {expected}"
    );
    Ok(())
}

fn check_integrity(connection: &Connection) -> Result<()> {
    tracing::info!("verifying the state file, which an earlier run did not close");
    let report: String = connection.query_one("PRAGMA integrity_check(1)", (), |row| row.get(0))?;
    ensure!(report == "ok", "{report}");
    let mut wrong_counts = connection.prepare(
        "SELECT 1 FROM networks
         WHERE paid_count != (SELECT count(height) FROM payments WHERE network = number)",
    )?;
    ensure!(
        !wrong_counts.exists(())?,
        "paid_count differs from the number of paid references"
    );
    Ok(())
}
