//! Creates, opens and closes the record's database file.
//!
//! While the file is in use it has a write-ahead log, so that a reader such as a backup blocks no
//! payment. The last process to close it returns it to rollback mode, in which it is one file.

use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use morrow_crypto::PublicKey;
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior};
use tempfile::NamedTempFile;

use super::checkpointer::Checkpointer;
use super::damage::{Damaged, classify_error};
use super::index::Index;
use super::summary::Summary;
use super::{Tables, migration};
use crate::account::Account;

/// Versions 1 and 2 are JSON lines. Version 3 has no checksums.
const FORMAT_VERSION: u32 = 4;
const APPLICATION_ID: i32 = i32::from_be_bytes(*b"Mrrw");
const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
/// The offset in SQLite's header of a byte that is 1 in rollback mode.
const WRITE_VERSION_OFFSET: usize = 18;
/// How long another process's transaction can delay this one.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(5);
const CACHE_KIB: i64 = 32 * 1024;
/// Under steady writes the [`Checkpointer`] never reaches the end of the log, which could then not
/// start again. A commit copies the rest once the log has this many pages.
const MAX_WAL_PAGES: u32 = 32_768;
/// A long reader makes the write-ahead log grow. It is truncated to this size afterwards.
const MAX_IDLE_WAL_BYTES: i64 = 256 << 20;
const STATEMENT_CACHE_CAPACITY: usize = 64;

pub struct RecordFile {
    connection: Connection,
    index: Index,
    checkpointer: Option<Checkpointer>,
    /// Every process holds it shared, so one that gets it exclusively is alone.
    lock: File,
}

/// Builds a database beside `path`, to be renamed to it. `fill` adds to its empty tables.
pub(super) fn build_database(
    path: &Path,
    summary: &Summary,
    fill: impl FnOnce(&Connection) -> Result<()>,
) -> Result<NamedTempFile> {
    // A temporary file has mode 0600, and SQLite gives its other files the mode of the database.
    let file = NamedTempFile::new_in(std::path::absolute(path)?.with_file_name(""))?;
    let mut connection = connect(file.path())?;
    let transaction = connection.transaction()?;
    transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
    transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    transaction.execute_batch(include_str!("schema.sql"))?;
    transaction.execute("INSERT INTO account VALUES (x'', 0, 0)", ())?;
    summary.write_row(&transaction)?;
    fill(&transaction)?;
    transaction.commit()?;
    Ok(file)
}

/// Creates an empty record. Fails if `path` exists.
pub(super) fn create_database(path: &Path, summary: &Summary) -> Result<()> {
    let file = build_database(path, summary, |_| Ok(()))?;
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
                "it is missing. Name it with --state, or pass --adopt-state once to rebuild it from this network's log. You then confirm that the key has paid on no other network"
            );
            let mut summary = Summary::new(account.sender);
            summary.may_lack_random_ids = true;
            create_database(path, &summary)?;
        }
        let real_path = path.canonicalize()?;
        let mut options = OpenOptions::new();
        let options = options.append(true).create(true).mode(0o600);
        let lock = options.open(real_path.with_added_extension("lock"))?;
        let is_alone = lock.try_lock().is_ok();
        if is_alone {
            prepare_file(&real_path, account, is_adopted)?;
        } else {
            lock.lock_shared()?;
        }
        let connection = connect(&real_path)?;
        let version = read_format_version(&connection)?;
        ensure!(
            version >= FORMAT_VERSION,
            "an older release is using it. Stop that process, so that the file can be converted"
        );
        ensure!(
            version == FORMAT_VERSION,
            "its format version is {version}, expected at most {FORMAT_VERSION}"
        );
        let mut file = Self {
            connection,
            index: Index::default(),
            checkpointer: None,
            lock,
        };
        enable_write_ahead_log(&file.connection)?;
        let migrated_paths = file.run_transaction(account, |tables| {
            if let Some(marker) = &mut tables.summary.network_marker {
                marker.update_path(path)?;
            }
            if is_adopted {
                tables.adopt_network()?;
            }
            match is_alone {
                true => migration::copy_pending_files(path, tables),
                false => Ok(Vec::new()),
            }
        })?;
        migrated_paths.iter().try_for_each(fs::remove_file)?;
        file.checkpointer = Some(Checkpointer::spawn(connect(&real_path)?)?);
        file.lock.lock_shared()?;
        Ok(file)
    }

    /// Runs `job` atomically and durably.
    pub fn run_transaction<T>(
        &mut self,
        account: &Account,
        job: impl FnOnce(&mut Tables) -> Result<T>,
    ) -> Result<T> {
        let run = || {
            let transaction =
                (self.connection).transaction_with_behavior(TransactionBehavior::Immediate)?;
            let mut tables = Tables::open(&transaction, account, &mut self.index)?;
            let value = job(&mut tables)?;
            tables.write_changes()?;
            transaction.commit()?;
            Ok(value)
        };
        run().map_err(classify_error).inspect_err(|error| {
            // The cached nodes may have changes that were rolled back.
            self.index = Index::default();
            if error.is::<Damaged>() {
                // If this write fails, each later read of the damaged part still finds it.
                let statement = "UPDATE account SET is_damaged = 1 WHERE NOT is_damaged";
                let _ = self.connection.execute(statement, ());
            }
        })
    }
}

impl Drop for RecordFile {
    fn drop(&mut self) {
        self.checkpointer = None;
        if self.lock.try_lock().is_ok() {
            // This fails at once if a reader has the file open, and the file then keeps its log.
            let _ = self.connection.busy_timeout(Duration::ZERO);
            let _ = self
                .connection
                .pragma_update(None, "journal_mode", "DELETE");
        }
    }
}

/// Converts an older format, and removes the write-ahead log of a file that has been replaced.
///
/// Closing a descriptor releases SQLite's locks in the whole process, so the caller must be alone.
fn prepare_file(path: &Path, account: &Account, is_adopted: bool) -> Result<()> {
    let mut header = Vec::new();
    (File::open(path)?.take(WRITE_VERSION_OFFSET as u64 + 1)).read_to_end(&mut header)?;
    let is_database = header.starts_with(SQLITE_MAGIC);
    // A file in rollback mode has no log of its own, but SQLite would apply one that a kill left.
    if !is_database || header.get(WRITE_VERSION_OFFSET) == Some(&1) {
        let mut log_path = path.as_os_str().to_owned();
        log_path.push("-wal");
        match fs::remove_file(log_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
    }
    if !is_database {
        return migration::migrate_json_lines(path, account, is_adopted);
    }
    let connection = connect(path)?;
    match read_format_version(&connection)? {
        3 => migration::migrate_format_3(path, account, &connection),
        _ => Ok(()),
    }
}

fn connect(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(path, flags)?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    // In rollback mode, FULL would not sync the journal's deletion, which is the commit.
    connection.pragma_update(None, "synchronous", "EXTRA")?;
    connection.pragma_update(None, "cache_size", -CACHE_KIB)?;
    connection.pragma_update(None, "wal_autocheckpoint", MAX_WAL_PAGES)?;
    connection.pragma_update(None, "journal_size_limit", MAX_IDLE_WAL_BYTES)?;
    Ok(connection)
}

/// SQLite ignores the busy timeout when two connections change the journal mode together.
fn enable_write_ahead_log(connection: &Connection) -> Result<()> {
    let deadline = Instant::now() + BUSY_TIMEOUT;
    loop {
        // The change commits after its result row, so `pragma_update` would miss a failed sync.
        let result = connection.pragma(None, "journal_mode", "WAL", |_| Ok(()));
        let code = result.as_ref().err().and_then(|it| it.sqlite_error_code());
        if code != Some(ErrorCode::DatabaseBusy) || Instant::now() >= deadline {
            return Ok(result?);
        }
        std::thread::sleep(BUSY_RETRY_DELAY);
    }
}

fn read_format_version(connection: &Connection) -> Result<u32> {
    let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i32>(0));
    ensure!(
        read_pragma("application_id")? == APPLICATION_ID,
        "it is not a state file"
    );
    Ok(read_pragma("user_version")?.cast_unsigned())
}

pub fn check_sender(sender: &PublicKey, expected: &PublicKey) -> Result<()> {
    ensure!(
        sender == expected,
        "it is for key {sender}, expected {expected}"
    );
    Ok(())
}
