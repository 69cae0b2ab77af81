//! The files in which a service stores its attempts before it sends them. Only that service writes them,
//! so no other process can delay a write. See [`crate::engine::LoggedAttempts`].
//!
//! A log consists of *segments* with consecutive numbers, at `STATE_FILE-attempts-SERVICE_ID-NUMBER`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_crypto::PublicKey;

use super::claim::InodeClaim;
use super::file::sync_parent_directory;
use crate::engine::{Engine, LoggedAttempts};
use crate::store::AttemptRecord;

/// The logs of all services of one state file.
#[derive(Clone)]
pub struct AttemptLogs {
    /// The path of each segment starts with it.
    prefix: PathBuf,
    claim: Arc<InodeClaim>,
}

impl AttemptLogs {
    /// `database_path` must have no symbolic link.
    pub fn new(database_path: &Path, claim: Arc<InodeClaim>) -> Self {
        let mut prefix = database_path.to_owned();
        prefix.as_mut_os_string().push("-attempts-");
        Self { prefix, claim }
    }

    /// Returns the id of this process, if it becomes a service.
    pub fn get_service_id(&self) -> u64 {
        self.claim.get_user_id()
    }

    pub fn has_ended_service(&self, engine: &Engine) -> bool {
        (engine.list_other_services().iter()).any(|(id, _)| !self.claim.has_user(*id))
    }

    pub fn has_running_service(&self, engine: &Engine) -> bool {
        (engine.list_other_services().iter()).any(|(id, _)| self.claim.has_user(*id))
    }

    /// Stores the attempts of every other service. The caller must have the write lock, which keeps a
    /// running service from deleting a marked segment.
    pub fn import_attempts(&self, engine: &mut Engine) -> Result<()> {
        let marks = BTreeMap::from_iter(engine.list_other_services());
        // In this order, a service that counts as ended has appended nothing since the read.
        let running_ids = BTreeSet::from_iter(marks.keys().filter(|it| self.claim.has_user(**it)));
        let (sender, mut segments) = (engine.account.sender, self.list_segments()?);
        for (id, first_segment) in &marks {
            let numbers = segments.remove(id).unwrap_or_default();
            let (numbers, is_running) = (numbers.range(first_segment..), running_ids.contains(id));
            let mut log = self.read_log(sender, *id, numbers.clone().copied(), is_running)?;
            log.is_complete &= numbers.clone().next().is_some()
                && numbers
                    .zip(*first_segment..)
                    .all(|(actual, expected)| *actual == expected);
            engine.import_attempts(*id, log, is_running)?;
        }
        // A backup from before a service's start lacks its mark.
        for (id, numbers) in segments {
            if !self.claim.has_user(id) {
                let log = self.read_log(sender, id, numbers.into_iter(), false)?;
                engine.import_unmarked_attempts(log.attempts)?;
            }
        }
        Ok(())
    }

    /// Returns the paths of the segments of the services that have ended. They can be deleted once a later
    /// call of [`Self::import_attempts`] is committed.
    pub fn list_ended_segments(&self) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for (id, numbers) in self.list_segments()? {
            if !self.claim.has_user(id) {
                paths.extend(numbers.into_iter().map(|it| self.get_segment_path(id, it)));
            }
        }
        Ok(paths)
    }

    /// Returns the numbers of the segments, by service id.
    fn list_segments(&self) -> Result<BTreeMap<u64, BTreeSet<u64>>> {
        let parse_path = |path: &Path| {
            let prefix = self.prefix.as_os_str().as_encoded_bytes();
            let suffix = path.as_os_str().as_encoded_bytes().strip_prefix(prefix)?;
            let (id, number) = str::from_utf8(suffix).ok()?.split_once('-')?;
            let (id, number) = (u64::from_str_radix(id, 16).ok()?, number.parse().ok()?);
            (self.get_segment_path(id, number) == path).then_some((id, number))
        };
        let mut segments = BTreeMap::<_, BTreeSet<_>>::new();
        for entry in fs::read_dir(self.prefix.with_file_name(""))? {
            if let Some((id, number)) = parse_path(&entry?.path()) {
                segments.entry(id).or_default().insert(number);
            }
        }
        Ok(segments)
    }

    fn read_log(
        &self,
        sender: PublicKey,
        service_id: u64,
        numbers: impl Iterator<Item = u64>,
        is_running: bool,
    ) -> Result<LoggedAttempts> {
        let (mut attempts, mut is_complete) = (Vec::new(), true);
        for number in numbers {
            let path = self.get_segment_path(service_id, number);
            let bytes = match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {
                    is_complete = false;
                    continue;
                }
                result => result.with_context(|| format!("cannot read {}", path.display()))?,
            };
            let mut rest = &bytes[..];
            while let Some(record) = AttemptRecord::decode_next(sender, service_id, &mut rest) {
                attempts.extend(record);
            }
            // A running service may be writing the last record, whose attempts it has not sent.
            is_complete &= rest.is_empty() || is_running;
        }
        Ok(LoggedAttempts {
            attempts,
            is_complete,
        })
    }

    fn get_segment_path(&self, service_id: u64, number: u64) -> PathBuf {
        let mut path = self.prefix.clone();
        (path.as_mut_os_string()).push(format!("{service_id:016x}-{number}"));
        path
    }
}

/// The log of this process.
pub struct AttemptLogWriter {
    logs: AttemptLogs,
    /// The numbers of the segments that exist.
    segments: std::ops::Range<u64>,
    /// The last segment, unless a failed write may have left a part of a record in it.
    file: Option<File>,
    /// Whether anything was appended since the last call of [`Self::end_segment`].
    has_new_records: bool,
}

impl AttemptLogWriter {
    /// It creates no file.
    pub fn new(logs: AttemptLogs) -> Self {
        Self {
            logs,
            segments: 0..0,
            file: None,
            has_new_records: false,
        }
    }

    pub fn has_segments(&self) -> bool {
        !self.segments.is_empty()
    }

    /// Appends `records` with one sync. Without any, it only ensures that the log exists.
    pub fn append_records(&mut self, records: &[u8]) -> Result<()> {
        self.has_new_records |= !records.is_empty();
        let mut file = self.file.take().map_or_else(|| self.create_segment(), Ok)?;
        (file.write_all(records).and_then(|()| file.sync_data()))
            .context("cannot append to its attempt log")?;
        self.file = Some(file);
        Ok(())
    }

    /// Continues in a new segment and returns its number, unless nothing was appended since the last call.
    pub fn end_segment(&mut self) -> Result<Option<u64>> {
        if !self.has_new_records {
            return Ok(None);
        }
        self.file = Some(self.create_segment()?);
        self.has_new_records = false;
        Ok(Some(self.segments.end - 1))
    }

    /// Returns the paths of the segments below `first_segment`, which the caller must delete.
    pub fn release_segments(&mut self, first_segment: u64) -> Vec<PathBuf> {
        let end = first_segment.min(self.segments.end);
        let start = std::mem::replace(&mut self.segments.start, end);
        let get_path = |number| (self.logs).get_segment_path(self.logs.get_service_id(), number);
        (start..end).map(get_path).collect()
    }

    fn create_segment(&mut self) -> Result<File> {
        let path = (self.logs).get_segment_path(self.logs.get_service_id(), self.segments.end);
        let create_file = || {
            let mut options = OpenOptions::new();
            let file = options.append(true).create(true).mode(0o600).open(&path)?;
            sync_parent_directory(&path).map(|()| file)
        };
        let file = create_file().with_context(|| format!("cannot create {}", path.display()))?;
        self.segments.end += 1;
        Ok(file)
    }
}

/// Another process may have deleted it already.
pub fn delete_segment(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot delete {}", path.display())),
    }
}
