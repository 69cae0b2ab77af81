//! Copies of the member records in the id directory, which is writable even if the keys are not.
//!
//! If every data directory is restored from a backup, no other copy of the latest records is left,
//! and an earlier record would admit the certificates that its member has since revoked.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_storage::create_directory;
use morrow_types::{Document, MemberId, encode};

use super::DocumentStore;
use super::store::replace_file;

const DIRECTORY_NAME: &str = "member-records";
/// Limits the synced writes that another member causes by replacing its record.
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(60);
/// The pause of all writes after one has failed.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The start time of the epoch in which the copy was saved, and the record.
type SavedRecord = (u64, Arc<Document>);

pub struct RecordCopies {
    directory: PathBuf,
    own_member: MemberId,
    saved: BTreeMap<MemberId, SavedRecord>,
    written_at: BTreeMap<MemberId, Instant>,
    /// The time of the last write, if it has failed.
    failed_at: Option<Instant>,
}

impl RecordCopies {
    /// A missing or damaged file is written again from the replicated record.
    pub fn open(id_directory: &Path, own_member: MemberId) -> Self {
        let directory = id_directory.join(DIRECTORY_NAME);
        let entries = directory.read_dir().into_iter().flatten().flatten();
        let saved = entries.filter_map(|entry| {
            let member = MemberId(entry.file_name().to_str()?.parse().ok()?);
            Some((
                member,
                borsh::from_slice(&std::fs::read(entry.path()).ok()?).ok()?,
            ))
        });
        Self {
            saved: saved.collect(),
            directory,
            own_member,
            written_at: BTreeMap::new(),
            failed_at: None,
        }
    }

    /// Gives `store` each copy that is later than its record. Repeat it in each new epoch, whose
    /// admin keys can make further copies valid.
    pub(super) fn restore_records(&self, store: &DocumentStore) {
        for (member, (_, document)) in &self.saved {
            if store.add_copy(document) == Ok(true) {
                tracing::info!(%member, "restored a member record from its saved copy");
            }
        }
    }

    /// Saves at most one record of `store` that is later than its copy, so that replication continues.
    pub(super) fn save_next_record(&mut self, store: &DocumentStore, now: Instant) {
        if self.failed_at.is_some_and(|it| now < it + RETRY_DELAY) {
            return;
        }
        let due = store.read_set(|set| {
            let start_ms = set.get_scope().get_start_ms();
            let is_due = |(member, document): &(MemberId, &Arc<Document>)| {
                // The data of an earlier epoch can have the record of a replaced admin key.
                let is_later = |(saved_ms, saved): &SavedRecord| {
                    start_ms >= *saved_ms && saved.signature != document.signature
                };
                let may_write = |time: &Instant| {
                    *member == self.own_member || now >= *time + MIN_WRITE_INTERVAL
                };
                self.saved.get(member).is_none_or(is_later)
                    && self.written_at.get(member).is_none_or(may_write)
            };
            // A record whose write keeps failing must not delay the others.
            let (member, document) = (set.iter_records().filter(is_due))
                .min_by_key(|(member, _)| self.written_at.get(member))?;
            Some((member, (start_ms, document.clone())))
        });
        let Some((member, copy)) = due else {
            return;
        };
        let result = self.write_file(member, &copy);
        if let Err(error) = &result
            && self.failed_at.is_none()
        {
            tracing::warn!(directory = ?self.directory, "cannot save a member record: {error:#}");
        }
        self.failed_at = result.is_err().then_some(now);
        if result.is_ok() {
            self.saved.insert(member, copy);
        }
        self.written_at.insert(member, now);
    }

    fn write_file(&self, member: MemberId, copy: &SavedRecord) -> Result<()> {
        if !self.directory.exists() {
            create_directory(&self.directory, 0o700)?;
        }
        replace_file(
            &self.directory.join(member.to_string()),
            &encode(copy),
            true,
        )
    }
}
