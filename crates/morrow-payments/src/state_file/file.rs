//! Creates, opens and closes the record's database file.
//!
//! The file stays in write-ahead mode, so that a reader such as a backup blocks no payment. SQLite
//! would apply the log that a kill leaves to any file that replaces this one. So the header says
//! whether the file is open, and the lock file has a length of 1 while the header is known to say so.

use std::ffi::OsStr;
use std::fs::{self, File, OpenOptions};
use std::io::Read;
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use morrow_crypto::PublicKey;
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior};
use tempfile::NamedTempFile;

use super::checkpointer::{Checkpointer, run_checkpoint};
use super::damage::{Damaged, classify_error};
use super::index::Index;
use super::summary::Summary;
use super::{Tables, migration};
use crate::account::Account;

/// Versions 1 and 2 are JSON lines. Version 3 has no checksums, and versions 4 and 5 have no block times.
const FORMAT_VERSION: u32 = 6;
const APPLICATION_ID: i32 = i32::from_be_bytes(*b"Mrrw");
/// Replaces [`APPLICATION_ID`] from the first open to the last close.
const OPEN_APPLICATION_ID: i32 = i32::from_be_bytes(*b"MrrW");
const SQLITE_MAGIC: &[u8] = b"SQLite format 3\0";
/// The offset in SQLite's header of a byte that is 1 in rollback mode.
const WRITE_VERSION_OFFSET: usize = 18;
const USER_VERSION_RANGE: Range<usize> = 60..64;
const APPLICATION_ID_RANGE: Range<usize> = 68..72;
/// A change of the journal mode writes a journal with a header and one page.
const MAX_MODE_JOURNAL_BYTES: u64 = 3 * 4096;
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
pub(super) const RANDOM_SUFFIX_LENGTH: usize = 6;

pub struct Database {
    connection: Connection,
    index: Index,
    checkpointer: Option<Checkpointer>,
    /// Closing the connections deletes the log, which must not reappear beside a restored file.
    _directory: SyncOnDrop,
    /// Every process holds it shared, so one that gets it exclusively is alone.
    lock: File,
}

struct SyncOnDrop(File);

impl Drop for SyncOnDrop {
    fn drop(&mut self) {
        let _ = self.0.sync_all();
    }
}

/// Builds a database beside `path`, to be renamed to it. Its name is `prefix` and
/// [`RANDOM_SUFFIX_LENGTH`] letters or digits. `fill` adds to its empty tables.
pub(super) fn build_database(
    path: &Path,
    prefix: &OsStr,
    summary: &Summary,
    fill: impl FnOnce(&Connection) -> Result<()>,
) -> Result<NamedTempFile> {
    // A temporary file has mode 0600, and SQLite gives its other files the mode of the database.
    let file = tempfile::Builder::new()
        .prefix(prefix)
        .rand_bytes(RANDOM_SUFFIX_LENGTH)
        .tempfile_in(std::path::absolute(path)?.with_file_name(""))?;
    let mut connection = connect(file.path())?;
    let transaction = connection.transaction()?;
    create_tables(&transaction, summary)?;
    fill(&transaction)?;
    transaction.commit()?;
    Ok(file)
}

pub(super) fn create_tables(connection: &Connection, summary: &Summary) -> Result<()> {
    connection.pragma_update(None, "application_id", APPLICATION_ID)?;
    connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
    connection.execute_batch(include_str!("schema.sql"))?;
    connection.execute_batch(include_str!("payments.sql"))?;
    connection.execute_batch(include_str!("lost_payments.sql"))?;
    connection.execute("INSERT INTO account VALUES (x'', 0, 0)", ())?;
    summary.write_row(connection)
}

/// Creates an empty record. Fails if `path` exists.
pub(super) fn create_database(path: &Path, summary: &Summary) -> Result<()> {
    let file = build_database(path, OsStr::new(".tmp"), summary, |_| Ok(()))?;
    file.persist_noclobber(path).map_err(|cause| cause.error)?;
    sync_parent_directory(path)
}

pub fn sync_parent_directory(path: &Path) -> Result<()> {
    Ok(File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()?)
}

impl Database {
    pub fn open(path: &Path, account: &Account, is_adopted: bool) -> Result<Self> {
        if !path.try_exists()? {
            ensure!(
                is_adopted,
                "it is missing. Name it with --state, or rebuild it from this network's log with `morrow reconcile --adopt-state {}`. You then confirm that the key has paid on no other network",
                account.network.id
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
            prepare_file(&real_path, &lock, account, is_adopted)?;
        } else {
            lock.lock_shared()?;
        }
        let connection = connect(&real_path)?;
        let version = read_format_version(&connection)?;
        ensure!(
            version >= FORMAT_VERSION || (version >= 4 && is_alone),
            "an older release is using it. Stop that process, so that the file can be converted"
        );
        ensure!(
            version <= FORMAT_VERSION,
            "its format version is {version}, expected at most {FORMAT_VERSION}"
        );
        let mut file = Self {
            connection,
            index: Index::default(),
            checkpointer: None,
            _directory: SyncOnDrop(File::open(real_path.with_file_name(""))?),
            lock,
        };
        enable_write_ahead_log(&file.connection)?;
        if version < FORMAT_VERSION {
            tracing::info!("converting {}", path.display());
            let transaction = file
                .connection
                .transaction_with_behavior(TransactionBehavior::Immediate)?;
            migration::migrate_in_place(&transaction, account, version)?;
            transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
            transaction.commit()?;
        }
        let migrated_paths = file.run_transaction(account, |tables| {
            tables
                .connection
                .pragma_update(None, "application_id", OPEN_APPLICATION_ID)?;
            if is_adopted {
                tables.adopt_network();
            }
            if is_alone {
                migration::copy_pending_files(path, tables)
            } else {
                Ok(Vec::new())
            }
        })?;
        migrated_paths.iter().try_for_each(fs::remove_file)?;
        if is_alone && run_checkpoint(&file.connection) {
            file.lock.set_len(1)?;
        }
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

impl Drop for Database {
    fn drop(&mut self) {
        self.checkpointer = None;
        // After a failure the header stays marked as open, as it does after a kill.
        if self.lock.try_lock().is_ok() && clear_lock_file(&self.lock).is_ok() {
            let _ = self.connection.busy_timeout(Duration::ZERO);
            let _ = self
                .connection
                .pragma_update(None, "application_id", APPLICATION_ID);
        }
    }
}

fn clear_lock_file(lock: &File) -> std::io::Result<()> {
    if lock.metadata()?.len() > 0 {
        lock.set_len(0)?;
        lock.sync_all()?;
    }
    Ok(())
}

/// Converts an older format, and removes the journals of a file that has been replaced.
///
/// Closing a descriptor releases SQLite's locks in the whole process, so the caller must be alone.
fn prepare_file(path: &Path, lock: &File, account: &Account, is_adopted: bool) -> Result<()> {
    let mut header = Vec::new();
    (File::open(path)?.take(APPLICATION_ID_RANGE.end as u64)).read_to_end(&mut header)?;
    header.resize(APPLICATION_ID_RANGE.end, 0);
    let is_database = header.starts_with(SQLITE_MAGIC);
    let is_replaced =
        lock.metadata()?.len() > 0 && header[APPLICATION_ID_RANGE] == APPLICATION_ID.to_be_bytes();
    // A file in rollback mode, as from `VACUUM INTO`, has no log of its own.
    if !is_database || is_replaced || header[WRITE_VERSION_OFFSET] == 1 {
        // An empty log may be that of a running backup.
        remove_journal(path, "-wal", 1..u64::MAX)?;
    }
    // Since format 4 only a change of the mode has a rollback journal, and either mode is valid.
    if is_database && header[USER_VERSION_RANGE] >= 4u32.to_be_bytes()[..] {
        remove_journal(path, "-journal", 0..MAX_MODE_JOURNAL_BYTES)?;
    }
    clear_lock_file(lock)?;
    if let Err(error) = migration::remove_temporary_files(path) {
        tracing::warn!(%error, "cannot remove the temporary copies of {}", path.display());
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

/// Removes the file at `path` with `suffix` appended, if its length is in `lengths`.
fn remove_journal(path: &Path, suffix: &str, lengths: Range<u64>) -> Result<()> {
    let mut journal_path = path.as_os_str().to_owned();
    journal_path.push(suffix);
    if fs::metadata(&journal_path).is_ok_and(|it| lengths.contains(&it.len())) {
        fs::remove_file(journal_path)?;
        sync_parent_directory(path)?;
    }
    Ok(())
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
        matches!(
            read_pragma("application_id")?,
            APPLICATION_ID | OPEN_APPLICATION_ID
        ),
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
