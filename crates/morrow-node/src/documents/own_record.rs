//! A copy of the own member's record in the key directory.
//!
//! If every data directory is restored from a backup, no other copy of the latest record is left,
//! and an earlier record would admit the certificates that the member has since revoked.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use morrow_types::{Document, MemberId, encode};

use super::DocumentStore;
use super::store::replace_file;

const FILE_NAME: &str = "member-record";

pub struct OwnRecordCopy {
    path: PathBuf,
    member: MemberId,
    /// The start time of the epoch in which the copy was saved, and the record.
    saved: Option<(u64, Arc<Document>)>,
}

impl OwnRecordCopy {
    /// A missing or damaged file is written again from the replicated record.
    pub fn open(key_file: &Path, member: MemberId) -> Self {
        let path = key_file.with_file_name(FILE_NAME);
        let bytes = std::fs::read(&path).ok();
        Self {
            saved: bytes.and_then(|bytes| borsh::from_slice(&bytes).ok()),
            path,
            member,
        }
    }

    /// Gives the later of the two records to both `store` and the file.
    pub(super) fn synchronize_record(&mut self, store: &DocumentStore) {
        if let Some((_, document)) = &self.saved
            && store.add_copy(document) == Ok(true)
        {
            tracing::info!(path = ?self.path, "restored this member's record");
        }
        let held = store.read_set(|set| {
            let (_, document) = set.iter_records().find(|(id, _)| *id == self.member)?;
            Some((set.get_scope().get_start_ms(), document.clone()))
        });
        // The data of an earlier epoch can have the record of a replaced admin key.
        let is_later = |held: &(u64, Arc<Document>)| {
            (self.saved.as_ref()).is_none_or(|saved| held.0 >= saved.0 && held.1 != saved.1)
        };
        if let Some(held) = held.filter(is_later) {
            if let Err(error) = replace_file(&self.path, &encode(&held), true) {
                tracing::warn!(path = ?self.path, "cannot save this member's record: {error:#}");
            }
            self.saved = Some(held);
        }
    }
}
