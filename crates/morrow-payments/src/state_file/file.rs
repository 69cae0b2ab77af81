//! Creates, opens and closes the record's database file.
//!
//! The file stays in write-ahead mode, so that a reader such as a backup blocks no payment.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use morrow_crypto::PublicKey;
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior};
use tempfile::NamedTempFile;

use super::activity::is_lock_timeout;
use super::checkpointer::{Checkpointer, run_checkpoint};
use super::claim::InodeClaim;
use super::damage::{Damaged, classify_error};
use super::index::Index;
use super::lock_file::{Header, LockFile};
use super::summary::Summary;
use super::{Tables, migration};
use crate::account::Account;

/// Versions 1 and 2 are JSON lines. Version 3 has no checksums, and versions 4 and 5 have no block times.
const FORMAT_VERSION: u32 = 6;
pub(super) const APPLICATION_ID: i32 = i32::from_be_bytes(*b"Mrrw");
/// Formats 4 and 5 have this instead while they are open, and after a kill.
const OPEN_APPLICATION_ID: i32 = i32::from_be_bytes(*b"MrrW");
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
    claim: Arc<InodeClaim>,
    lock_file: LockFile,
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
        let mut lock_file = LockFile::open(&real_path)?;
        let lock_metadata = lock_file.read_metadata()?;
        let is_alone = lock_file.acquire_lock()?;
        let mut claim = InodeClaim::acquire(&real_path, &lock_metadata)?;
        let header = Header::read_from(claim.get_descriptor())?;
        if is_alone {
            lock_file.remove_foreign_journals(&real_path, &header)?;
            replace_old_format(&real_path, &header, account, is_adopted)?;
            // A conversion can replace the inode.
            claim = InodeClaim::acquire(&real_path, &lock_metadata)?;
        } else {
            lock_file.check_shared_database(&header)?;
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
            claim: claim.into(),
            lock_file,
        };
        enable_write_ahead_log(&file.connection)?;
        if is_alone {
            file.stamp_and_convert(account, version)?;
        }
        let migrated_paths = file.run_transaction(account, |tables| {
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
        file.checkpointer = Some(Checkpointer::spawn(
            connect(&real_path)?,
            file.claim.clone(),
        )?);
        file.lock_file.admit_others()?;
        Ok(file)
    }

    /// Both are one transaction, because a change of the schema changes the stamp.
    fn stamp_and_convert(&mut self, account: &Account, version: u32) -> Result<()> {
        let header = Header::read_from(self.claim.get_descriptor())?;
        let stamp = self.lock_file.add_stamp(&header)?;
        let transaction =
            (self.connection).transaction_with_behavior(TransactionBehavior::Immediate)?;
        if version < FORMAT_VERSION {
            tracing::info!("converting the state file from format {version}");
            migration::migrate_in_place(&transaction, account, version)?;
            transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
            transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
        }
        transaction.pragma_update(None, "schema_version", stamp)?;
        transaction.commit()?;
        if run_checkpoint(&self.connection) {
            self.lock_file.confirm_stamp(stamp)?;
        }
        Ok(())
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
        let result = self.claim.guard_write(run).map_err(describe_lock_timeout);
        result.map_err(classify_error).inspect_err(|error| {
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

fn describe_lock_timeout(error: anyhow::Error) -> anyhow::Error {
    if is_lock_timeout(&error) {
        error.context(format!(
            "another process has held its write lock for {BUSY_TIMEOUT:?}, and may be suspended"
        ))
    } else {
        error
    }
}

/// Converts formats 1 to 3. The caller must be alone.
fn replace_old_format(
    path: &Path,
    header: &Header,
    account: &Account,
    is_adopted: bool,
) -> Result<()> {
    if let Err(error) = migration::remove_temporary_files(path) {
        tracing::warn!(%error, "cannot remove the temporary copies of {}", path.display());
    }
    if !header.is_database() {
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
