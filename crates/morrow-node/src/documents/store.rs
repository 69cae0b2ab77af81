//! A validator's documents, with one file for each in `documents/` of its data directory.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_crypto::hash_parts;
use morrow_storage::create_directory;
use morrow_types::{Document, DocumentError, DocumentKey, Topic, encode};

use super::record_poll::RecordPoll;
use super::{ChangeSummary, DocumentScope, DocumentSet};
use crate::lock::Mutex;

const DIRECTORY_NAME: &str = "documents";

pub struct DocumentStore {
    directory: PathBuf,
    set: Mutex<DocumentSet>,
    record_poll: Mutex<RecordPoll>,
    /// Apart from `set`, whose lock a stalled disk can hold.
    approved_changes: Mutex<Vec<ChangeSummary>>,
}

impl DocumentStore {
    /// Verifies the stored documents, and deletes the invalid ones. Peers supply what is missing.
    pub fn open(data_directory: &Path, scope: DocumentScope) -> Self {
        let (directory, mut set) = (data_directory.join(DIRECTORY_NAME), DocumentSet::new(scope));
        let entries = fs::read_dir(&directory).into_iter().flatten().flatten();
        let mut has_read_failed = false;
        let mut files = Vec::from_iter(entries.filter_map(|entry| {
            let log_failure = |error: &_| {
                tracing::warn!(path = ?entry.path(), %error, "cannot read a document");
                has_read_failed = true;
            };
            let bytes = fs::read(entry.path()).inspect_err(log_failure).ok()?;
            Some((
                borsh::from_slice::<Arc<Document>>(&bytes).ok(),
                entry.path(),
            ))
        }));
        // A record can depend on an approved change, and nothing depends on a record.
        files.sort_by_key(|(document, _)| {
            document
                .as_ref()
                .map(|it| (it.key.topic == Topic::Record, it.key))
        });
        for (document, path) in files {
            // A document that depends on an unread one may be the only copy.
            if document.is_none_or(|it| set.insert_document(&it).is_err() && !has_read_failed) {
                delete_file(&path);
            }
        }
        Self {
            directory,
            set: Mutex::new(set),
            record_poll: Mutex::new(RecordPoll::new()),
            approved_changes: Mutex::default(),
        }
    }

    /// Calls `read` under a lock that is also held during writes to the disk.
    pub fn read_set<T>(&self, read: impl FnOnce(&DocumentSet) -> T) -> T {
        read(&self.set.lock())
    }

    pub fn update_record_poll<T>(&self, update: impl FnOnce(&mut RecordPoll) -> T) -> T {
        update(&mut self.record_poll.lock())
    }

    /// Returns the pending changes as of the replicator's last step. It never waits for the disk.
    pub fn list_approved_changes(&self) -> Vec<ChangeSummary> {
        self.approved_changes.lock().clone()
    }

    pub(super) fn set_approved_changes(&self, changes: Vec<ChangeSummary>) {
        *self.approved_changes.lock() = changes;
    }

    pub fn set_scope(&self, scope: DocumentScope) {
        let mut set = self.set.lock();
        for key in set.set_scope(scope) {
            delete_file(&self.get_path(&key));
        }
    }

    /// Adds a document of which this may be the only copy, and syncs it.
    pub fn publish_document(&self, document: &Arc<Document>) -> Result<()> {
        let (mut set, DocumentKey { topic, author }) = (self.set.lock(), document.key);
        self.insert_document(&mut set, document)?;
        match set.find_document(topic, author) {
            Some(held) if held.compute_revision() == document.compute_revision() => {
                // Without these copies, a start after a power cut would delete the document.
                for copy in set.list_prerequisites(topic) {
                    if File::open(self.get_path(&copy.key))
                        .and_then(|file| file.sync_all())
                        .is_err()
                    {
                        self.write_file(copy, true)?;
                    }
                }
                self.write_file(held, true)
            }
            _ => Err(DocumentError::Superseded(document.version).into()),
        }
    }

    /// Adds a peer's document, and returns whether it is new.
    pub fn add_copy(&self, document: &Arc<Document>) -> Result<bool, DocumentError> {
        let mut set = self.set.lock();
        let is_new = self.insert_document(&mut set, document)?;
        // Without the records, a validator may be unable to reach the peers that have them.
        if is_new && let Err(error) = self.write_file(document, document.key.topic == Topic::Record)
        {
            tracing::warn!("{error:#}");
        }
        Ok(is_new)
    }

    fn insert_document(
        &self,
        set: &mut DocumentSet,
        document: &Arc<Document>,
    ) -> Result<bool, DocumentError> {
        set.insert_and_evict(document, |key| delete_file(&self.get_path(key)))
    }

    fn get_path(&self, key: &DocumentKey) -> PathBuf {
        self.directory.join(hash_parts(&[&encode(key)]).to_string())
    }

    fn write_file(&self, document: &Document, must_sync: bool) -> Result<()> {
        let path = self.get_path(&document.key);
        let write = || {
            if !self.directory.exists() {
                create_directory(&self.directory, 0o700)?;
            }
            replace_file(&path, &encode(document), must_sync)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

pub(super) fn replace_file(path: &Path, contents: &[u8], must_sync: bool) -> Result<()> {
    let directory = std::path::absolute(path)?.with_file_name("");
    let mut file = tempfile::NamedTempFile::new_in(&directory)?;
    file.write_all(contents)?;
    if must_sync {
        file.as_file().sync_all()?;
    }
    file.persist(path)?;
    if must_sync {
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}

fn delete_file(path: &Path) {
    if let Err(error) = fs::remove_file(path) {
        tracing::warn!(?path, %error, "cannot delete an obsolete document");
    }
}
