//! A copy in the key directory of this member's part of a ceremony's documents.
//!
//! A skipped member computes its share from them. The data directories that hold them can be lost, or
//! restored from before that ceremony, while its group key continues in a generation.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use morrow_crypto::Digest;
use morrow_node::{DocumentScope, DocumentSet, LocalValidator, PublishedChange};
use morrow_types::{Document, MemberId, Topic, encode};

use crate::files::replace_file;
use crate::reconfigure::key_store::{get_ceremony_directory, list_ceremony_directories};

const FILE_NAME: &str = "documents.bin";

#[derive(Default)]
pub struct DocumentCopies {
    /// The number of documents in the file of each change.
    saved_counts: BTreeMap<Digest, usize>,
    restored_scope: Option<DocumentScope>,
}

/// A missing or damaged file has no documents. The set verifies each that it takes.
fn read_documents(directory: &Path) -> Result<Vec<Document>> {
    let path = directory.join(FILE_NAME);
    match std::fs::read(&path) {
        Ok(bytes) => Ok(borsh::from_slice(&bytes).unwrap_or_default()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Returns the proposal of `change`, its approvals and the messages of `member`, in that order.
fn list_own_part(set: &DocumentSet, change: &PublishedChange, member: MemberId) -> Vec<Document> {
    let identity = (change.proposal.change.find_member(member)).map(|it| it.identity);
    let others = set.iter_documents().filter(|it| match it.key.topic {
        Topic::Approval { change: digest, .. } => digest == change.digest,
        Topic::Ceremony { change: digest, .. } => {
            digest == change.digest && Some(it.key.author) == identity
        }
        _ => false,
    });
    let documents = set.find_proposal(change.digest).into_iter().chain(others);
    Vec::from_iter(documents.map(|it| Document::clone(it)))
}

impl DocumentCopies {
    /// Saves this member's part of `change` if it has grown, and the member has joined its ceremony.
    pub fn save_documents(
        &mut self,
        validator: &LocalValidator,
        change: &PublishedChange,
    ) -> Result<()> {
        let (config, epoch) = (&validator.get_setup().config, change.proposal.change.epoch);
        let directory = get_ceremony_directory(config, epoch, change.digest);
        let documents =
            validator.read_documents(|set| list_own_part(set, change, validator.get_member()));
        let has_proposal =
            (documents.first()).is_some_and(|it| it.key.topic == Topic::Proposal { epoch });
        if !has_proposal
            || self.saved_counts.get(&change.digest) >= Some(&documents.len())
            || !directory.try_exists()?
        {
            return Ok(());
        }
        let saved_count = read_documents(&directory)?.len();
        if saved_count < documents.len() {
            replace_file(&directory, FILE_NAME, &encode(&documents))?;
        }
        (self.saved_counts).insert(change.digest, saved_count.max(documents.len()));
        Ok(())
    }

    /// Publishes the saved documents of the current group key that the validator lacks, once for each scope.
    pub fn restore_documents(
        &mut self,
        validator: &LocalValidator,
        scope: &DocumentScope,
    ) -> Result<()> {
        let key = scope.get_current().change.key.as_ref();
        let Some(key) = key.filter(|_| self.restored_scope.as_ref() != Some(scope)) else {
            return Ok(());
        };
        let directories = list_ceremony_directories(&validator.get_setup().config)?;
        for (_, directory) in directories.iter().filter(|it| it.0 == key.first_epoch) {
            for document in read_documents(directory)? {
                let (topic, author) = (document.key.topic, document.key.author);
                // The set refuses the documents of a rival change.
                if validator.read_documents(|set| set.find_document(topic, author).is_none())
                    && let Err(error) = validator.publish_document(document)
                {
                    tracing::debug!("cannot restore a ceremony's document: {error:#}");
                }
            }
        }
        self.restored_scope = Some(scope.clone());
        Ok(())
    }
}
