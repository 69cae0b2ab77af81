//! Creates, opens and closes the record's database file.
//!
//! The file stays in write-ahead mode, so that a reader such as a backup blocks no payment.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior};
use tempfile::NamedTempFile;

use super::activity::is_lock_timeout;
use super::attempt_log::{AttemptLogs, delete_segment};
use super::claim::InodeClaim;
use super::damage::classify_error;
use super::lock_file::{Header, LockFile};
use super::migration;
use super::network_marker::NetworkMarker;
use super::session::Session;
use super::suspension::run_without_suspension;
use crate::account::Account;
use crate::engine::Engine;
use crate::engine::errors::Damaged;
use crate::engine::summary::Summary;
use crate::store::{self, StoreReader};

/// Versions 1 and 2 are JSON lines. Version 3 has no checksums, and versions 4 and 5 have no block times.
/// The services of version 6 have no attempt logs.
pub(super) const FORMAT_VERSION: u32 = 7;
const APPLICATION_ID: i32 = i32::from_be_bytes(*b"MrrW");
/// Release 0.5.0 wrote this, and earlier ones did while a file was closed. Release 0.4 deletes the
/// write-ahead log of a file that has it unless the lock file is empty, and only then reads the version.
pub(super) const LEGACY_APPLICATION_ID: i32 = i32::from_be_bytes(*b"Mrrw");
/// How long another process's transaction can delay this one.
pub(super) const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(5);
const CACHE_KIB: i64 = 32 * 1024;
/// A commit copies the write-ahead log into the database once it has this many pages.
const MAX_WAL_PAGES: u32 = 4096;
/// A long reader makes the write-ahead log grow. It is truncated to this size afterwards.
const MAX_IDLE_WAL_BYTES: i64 = 256 << 20;
const STATEMENT_CACHE_CAPACITY: usize = 64;
pub(super) const RANDOM_SUFFIX_LENGTH: usize = 6;

pub struct Database {
    connection: Connection,
    /// It has a connection of its own, so that no read waits for a write.
    session: Arc<Mutex<Session>>,
    /// Closing the connections deletes the log, which must not reappear beside a restored file.
    _directory: SyncOnDrop,
    /// It holds the claim of the inode.
    attempt_logs: AttemptLogs,
    network_marker: NetworkMarker,
    lock_file: LockFile,
    /// See [`Summary::file_identity`].
    pub identity: (u64, u64),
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
    fill: impl FnOnce(&StoreReader) -> Result<()>,
) -> Result<NamedTempFile> {
    // A temporary file has mode 0600, and SQLite gives its other files the mode of the database.
    let file = tempfile::Builder::new()
        .prefix(prefix)
        .rand_bytes(RANDOM_SUFFIX_LENGTH)
        .tempfile_in(std::path::absolute(path)?.with_file_name(""))?;
    let reader = StoreReader::new(connect(file.path())?, summary.sender);
    reader.lock_connection().execute_batch("BEGIN")?;
    create_tables(&reader.lock_connection(), summary)?;
    fill(&reader)?;
    reader.lock_connection().execute_batch("COMMIT")?;
    Ok(file)
}

pub(super) fn create_tables(connection: &Connection, summary: &Summary) -> Result<()> {
    connection.pragma_update(None, "application_id", APPLICATION_ID)?;
    connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
    store::create_tables(connection, summary)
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
    pub fn open(path: &Path, account: &Arc<Account>, is_adopted: bool) -> Result<Self> {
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
        let directory = SyncOnDrop(File::open(real_path.with_file_name(""))?);
        // Leaving rollback mode erases the only sign of a backup, and a new stamp that of a restore in
        // place, so these files keep them until the commit.
        let signs = [
            ("first-open", header.is_unused_or_backup()),
            ("restored", !lock_file.lists_stamp(&header)),
        ];
        let mut sign_paths = [None, None];
        for ((extension, is_seen), sign_path) in signs.into_iter().zip(&mut sign_paths) {
            let path = real_path.with_added_extension(extension);
            if is_seen && is_alone {
                if !path.try_exists()? {
                    File::create(&path)?;
                }
                directory.0.sync_all()?;
            }
            *sign_path = (is_alone && path.try_exists()?).then_some(path);
        }
        let [is_first_open, is_restored] = sign_paths.each_ref().map(Option::is_some);
        enable_write_ahead_log(&connection)?;
        if is_alone {
            let stamp = lock_file.add_stamp(&Header::read_from(claim.get_descriptor())?)?;
            stamp_and_convert(&real_path, account, version, stamp)?;
            if run_checkpoint(&connection) {
                lock_file.confirm_stamp(stamp)?;
            } else if Header::read_from(claim.get_descriptor())?.has_legacy_application_id() {
                lock_file.clear_stamps()?;
            }
        }
        let metadata = claim.get_descriptor().metadata()?;
        // Some file systems store no creation time.
        let created = (metadata.created().ok()).and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let identity = (
            metadata.ino(),
            created.map_or(0, |it| it.as_millis() as u64),
        );
        let attempt_logs = AttemptLogs::new(&real_path, Arc::new(claim));
        let mut file = Self {
            session: Arc::new(Mutex::new(Session::open(
                connect(&real_path)?,
                account.clone(),
            )?)),
            connection,
            _directory: directory,
            attempt_logs: attempt_logs.clone(),
            network_marker: NetworkMarker::read_file(&real_path, account.sender)?,
            lock_file,
            identity,
        };
        let marked_id =
            (file.network_marker.get_network_id()).filter(|it| *it != account.network.id);
        let ended_segments = attempt_logs.list_ended_segments()?;
        // A generation also withdraws the attempts of a service that is still running.
        let needs_attempts = |it: &mut Engine| {
            attempt_logs.has_ended_service(it)
                || !(it.has_account_generation() || it.summary.service_marks.is_empty())
        };
        if is_adopted || is_alone || !ended_segments.is_empty() || file.query_flag(needs_attempts) {
            let migrated_paths = file.run_transaction(|engine| {
                engine.summary.is_backup |=
                    is_first_open && engine.summary.current_network.is_some();
                engine.summary.file_identity.take_if(|_| is_restored);
                // A used file without an identity may be a copy, also one from an earlier release.
                if engine.summary.current_network.is_none() {
                    engine.summary.file_identity.get_or_insert(identity);
                }
                if is_adopted {
                    engine.adopt_network();
                } else if let (None, Some(id)) = (engine.summary.current_network, marked_id) {
                    engine.summary.current_network = Some(engine.add_network(id));
                }
                attempt_logs.import_attempts(engine)?;
                if !is_alone {
                    return Ok(Vec::new());
                }
                engine.apply_stored_announcement()?;
                migration::copy_pending_files(path, engine)
            })?;
            migrated_paths.iter().try_for_each(fs::remove_file)?;
            for sign_path in sign_paths.iter().flatten() {
                fs::remove_file(sign_path)?;
                sync_parent_directory(&real_path)?;
            }
            ended_segments
                .iter()
                .try_for_each(|it| delete_segment(it))?;
        }
        file.lock_file.admit_others()?;
        Ok(file)
    }

    pub fn get_attempt_logs(&self) -> AttemptLogs {
        self.attempt_logs.clone()
    }

    /// The result must be dropped before the database.
    pub fn get_session(&self) -> Arc<Mutex<Session>> {
        self.session.clone()
    }

    /// Returns false if the file cannot be read.
    pub fn query_flag(&self, query: impl FnOnce(&mut Engine) -> bool) -> bool {
        (self.session.lock().run_job(|it| Ok(query(it)))).unwrap_or(false)
    }

    /// Runs `job` atomically, and stores its changes and all deferred ones durably.
    pub fn run_transaction<T>(&mut self, job: impl FnOnce(&mut Engine) -> Result<T>) -> Result<T> {
        let has_service = self.query_flag(|it| self.attempt_logs.has_running_service(it));
        let result = run_without_suspension(has_service, || {
            let transaction =
                (self.connection).transaction_with_behavior(TransactionBehavior::Immediate)?;
            let mut session = self.session.lock();
            let value = session.run_job(|engine| {
                engine.is_deferring = false;
                job(engine)
            })?;
            let Some((commit, mut manifest)) = session.start_commit() else {
                return Ok(value);
            };
            drop(session);
            let summary = &commit.summary;
            let network_id = (summary.current_network).map(|it| summary.networks[it as usize].id);
            let result = (network_id.map_or(Ok(()), |it| self.network_marker.set_network_id(it)))
                .and_then(|()| manifest.write_commit(&transaction, &commit))
                .and_then(|()| Ok(transaction.commit()?));
            (self.session.lock()).finish_commit(&commit, result.is_ok().then_some(manifest));
            result.map(|()| value)
        });
        (result
            .map_err(describe_lock_timeout)
            .map_err(classify_error))
        .inspect_err(|error| {
            if error.is::<Damaged>() {
                // If this write fails, each later read of the damaged part still finds it.
                let statement = "UPDATE account SET is_damaged = 1 WHERE NOT is_damaged";
                let _ = self.connection.execute(statement, ());
            }
        })
    }
}

/// Both are one transaction, because a change of the schema changes the stamp.
fn stamp_and_convert(path: &Path, account: &Arc<Account>, version: u32, stamp: i32) -> Result<()> {
    let reader = StoreReader::new(connect(path)?, account.sender);
    reader.lock_connection().execute_batch("BEGIN IMMEDIATE")?;
    if version < FORMAT_VERSION {
        tracing::info!("converting the state file from format {version}");
        match version {
            6 => migration::migrate_format_6(&reader.lock_connection(), account)?,
            _ => migration::migrate_in_place(&connect(path)?, &reader, account, version)?,
        }
    }
    let connection = reader.lock_connection();
    connection.pragma_update(None, "application_id", APPLICATION_ID)?;
    connection.pragma_update(None, "schema_version", stamp)?;
    Ok(connection.execute_batch("COMMIT")?)
}

/// Returns whether it copied the whole log. Pages that a reader or a failure holds back stay in the
/// log, where they are durable too.
fn run_checkpoint(connection: &Connection) -> bool {
    let result = connection.query_one("PRAGMA wal_checkpoint(PASSIVE)", (), |row| {
        <(bool, i64, i64)>::try_from(row)
    });
    result.is_ok_and(|(is_busy, page_count, copied_count)| !is_busy && copied_count == page_count)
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
    account: &Arc<Account>,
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
            APPLICATION_ID | LEGACY_APPLICATION_ID
        ),
        "it is not a state file"
    );
    Ok(read_pragma("user_version")?.cast_unsigned())
}
