//! The valid documents that one party holds, and the rules that admit and bound them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use morrow_crypto::{Digest, PublicKey, hash_parts};
use morrow_dkg::{ChangeProposal, MemberProgress, SignedReadiness};
use morrow_types::{
    AdminSignature, Change, Configuration, Document, DocumentError, DocumentId, DocumentKey,
    MemberId, MemberRecord, Revision, SkipStatement, Topic, encode, get_fault_count,
};
use rand::seq::SliceRandom;

use super::DocumentScope;
use crate::MIB;

/// The limits on one author's immutable documents of one kind. An honest member of 150 writes under
/// 300 KiB in a ceremony, with at most one review for each dealing and two votes in each round.
const MAX_GROUP_BYTES: usize = 4 * MIB;
const MAX_GROUP_COUNT: usize = 512;
/// An answer ends with the document that reaches this size.
const FULL_ANSWER_BYTES: usize = MIB / 8;
const DOCUMENT_OVERHEAD_BYTES: usize = 192;
const MAX_EXCESS_COUNT: usize = 32;
/// Keeps a query within the limits on a peer message and on a request.
const MAX_QUERY_IDS: usize = 60_000;

struct Entry {
    document: Arc<Document>,
    revision: Revision,
    id: DocumentId,
    /// The body of a document with [`Topic::Progress`], without any invalid readiness.
    progress: Option<Box<MemberProgress>>,
}

/// A proposal, with the approvals of the members that it asks.
#[derive(Clone)]
pub struct PublishedChange {
    /// The digest that admins approve.
    pub digest: Digest,
    /// The change and its cards.
    pub proposal: Arc<ChangeProposal>,
    /// The configuration that it replaces.
    pub parent: Arc<Configuration>,
    /// From members of `parent`.
    pub approvals: Vec<AdminSignature>,
}

impl PublishedChange {
    /// Returns whether a quorum has approved the change.
    pub fn is_approved(&self) -> bool {
        self.approvals.len() >= self.parent.get_quorum()
    }

    /// Returns whether `key` is neither a current admin key, nor in a change that a quorum has
    /// approved. A proposer can invent any number of such keys.
    fn is_unvetted_key(&self, key: PublicKey) -> bool {
        !self.is_approved() && (self.parent.change.members.iter()).all(|it| it.admin_key != key)
    }

    fn iter_unvetted_approval_keys(&self) -> impl Iterator<Item = DocumentKey> {
        let topic = Topic::Approval {
            epoch: self.proposal.change.epoch,
            change: self.digest,
        };
        (self.proposal.change.members.iter())
            .filter(|it| self.is_unvetted_key(it.admin_key))
            .map(move |it| DocumentKey {
                topic,
                author: it.admin_key,
            })
    }
}

/// Verified documents, with the highest revision of each key.
pub struct DocumentSet {
    scope: DocumentScope,
    entries: BTreeMap<DocumentKey, Entry>,
    /// The count and the bytes of each group of immutable documents.
    usage: BTreeMap<DocumentKey, (usize, usize)>,
    /// The digest of the change in each proposal that the scope covers.
    proposals: BTreeMap<DocumentKey, Digest>,
    changes: BTreeMap<Digest, PublishedChange>,
    excess: VecDeque<Arc<Document>>,
    update_count: u64,
}

impl DocumentSet {
    /// Returns an empty set.
    pub fn new(scope: DocumentScope) -> Self {
        Self {
            scope,
            entries: BTreeMap::new(),
            usage: BTreeMap::new(),
            proposals: BTreeMap::new(),
            changes: BTreeMap::new(),
            excess: VecDeque::new(),
            update_count: 0,
        }
    }

    /// Returns the epochs that the set covers.
    pub fn get_scope(&self) -> &DocumentScope {
        &self.scope
    }

    /// Returns a number that rises whenever the documents or the scope change.
    pub fn get_update_count(&self) -> u64 {
        self.update_count
    }

    /// Removes the documents that `scope` does not cover, and returns their keys.
    pub fn set_scope(&mut self, scope: DocumentScope) -> Vec<DocumentKey> {
        if scope == self.scope {
            return Vec::new();
        }
        self.changes
            .retain(|_, it| scope.covers_change(&it.proposal.change));
        self.proposals
            .retain(|_, digest| self.changes.contains_key(digest));
        self.scope = scope;
        self.update_count += 1;
        let is_obsolete = |key: &&DocumentKey| match key.topic {
            // A member may yet publish the withdrawn proposal of the current key again.
            Topic::Approval { epoch, .. } | Topic::Ceremony { epoch, .. }
                if self
                    .changes
                    .values()
                    .all(|it| it.proposal.change.epoch != epoch) =>
            {
                self.scope.find_parent(epoch).is_none()
            }
            Topic::Proposal { .. } => !self.proposals.contains_key(key),
            _ => !self.is_permitted(key),
        };
        let keys = Vec::from_iter(self.entries.keys().filter(is_obsolete).copied());
        keys.iter().for_each(|key| self.remove_entry(key));
        keys
    }

    fn remove_entry(&mut self, key: &DocumentKey) {
        if let Some(entry) = self.entries.remove(key)
            && let Some(group) = key.to_group()
            && let Some((count, bytes)) = self.usage.remove(&group)
            && count > 1
        {
            let usage = (count - 1, bytes - entry.document.body.len());
            self.usage.insert(group, usage);
        }
    }

    /// Adds `document`. Returns `false` if the set has that revision or a higher one.
    pub fn insert_document(&mut self, document: &Arc<Document>) -> Result<bool, DocumentError> {
        self.insert_and_evict(document, |_| {})
    }

    /// Like [`Self::insert_document`]. Passes the key of each document that it makes obsolete to `on_eviction`.
    pub(super) fn insert_and_evict(
        &mut self,
        document: &Arc<Document>,
        mut on_eviction: impl FnMut(&DocumentKey),
    ) -> Result<bool, DocumentError> {
        let (key, revision) = (document.key, document.compute_revision());
        if !self.is_permitted(&key) {
            return Err(DocumentError::UnknownAuthor(key.author));
        }
        if self
            .entries
            .get(&key)
            .is_some_and(|it| it.revision >= revision)
        {
            return Ok(false);
        }
        document.verify(self.scope.get_current().change.network)?;
        match key.topic {
            Topic::Record => document.decode_body::<MemberRecord>()?.validate()?,
            Topic::Proposal { epoch } => {
                let withdrawn = self.add_proposal(document, epoch)?;
                for key in withdrawn
                    .iter()
                    .flat_map(PublishedChange::iter_unvetted_approval_keys)
                {
                    if self.entries.contains_key(&key) {
                        self.remove_entry(&key);
                        on_eviction(&key);
                    }
                }
            }
            Topic::Skip { epoch, change, .. } => {
                self.check_skip_statement(document, epoch, change)?
            }
            _ => {}
        }
        self.charge_group(document)?;
        let entry = Entry {
            document: document.clone(),
            revision,
            id: key.compute_id(revision),
            progress: self.decode_progress(document).map(Box::new),
        };
        self.entries.insert(key, entry);
        if let Topic::Approval { change, .. } = key.topic {
            self.update_approvals(change);
        }
        self.update_count += 1;
        Ok(true)
    }

    /// A false readiness is no reason to refuse the document, because peers with release 0.5.0 hold it.
    fn decode_progress(&self, document: &Document) -> Option<MemberProgress> {
        let Topic::Progress { change, .. } = document.key.topic else {
            return None;
        };
        let mut progress: MemberProgress = document.decode_body().ok()?;
        let next = &self.changes.get(&change)?.proposal.change;
        let member = (next.members.iter())
            .find(|it| it.identity == document.key.author)?
            .id;
        let is_false = |readiness: &mut SignedReadiness| {
            let message = Configuration::encode_readiness_message(readiness.configuration);
            let signature = readiness.signature;
            !AdminSignature { member, signature }.verify_readiness(next, &message)
        };
        if progress.readiness.take_if(is_false).is_some() {
            progress.description = "its readiness signature is invalid".into();
        }
        Some(progress)
    }

    /// Returns whether the author may write about the topic. Only such documents are passed on.
    fn is_permitted(&self, key: &DocumentKey) -> bool {
        let is_identity =
            |change: &Change| change.members.iter().any(|it| it.identity == key.author);
        let is_admin = |change: &Change| change.members.iter().any(|it| it.admin_key == key.author);
        let current = &self.scope.get_current().change;
        let find_change = |epoch, digest| {
            self.changes
                .get(&digest)
                .filter(|it| it.proposal.change.epoch == epoch)
        };
        let find_approved = |epoch, digest| {
            Some(
                &find_change(epoch, digest)
                    .filter(|it| it.is_approved())?
                    .proposal
                    .change,
            )
        };
        match key.topic {
            Topic::Record => self.find_record_owner(key.author).is_some(),
            Topic::CardRequest { epoch } | Topic::Card { epoch } => {
                epoch == current.epoch + 1 && is_identity(current)
            }
            Topic::Proposal { epoch } => self
                .scope
                .find_parent(epoch)
                .is_some_and(|it| is_identity(&it.change)),
            Topic::Approval { epoch, change } => find_change(epoch, change)
                .is_some_and(|it| is_admin(&it.parent.change) || is_admin(&it.proposal.change)),
            Topic::Ceremony { epoch, change, .. } => {
                find_approved(epoch, change).is_some_and(is_identity)
            }
            Topic::Progress { epoch, change } => {
                epoch > current.epoch && find_approved(epoch, change).is_some_and(is_identity)
            }
            Topic::Skip { epoch, change, .. } => {
                epoch > current.epoch && find_approved(epoch, change).is_some_and(is_admin)
            }
        }
    }

    /// Iterates over the changes whose admin keys may sign records: the current and the approved ones.
    fn iter_record_changes(&self) -> impl Iterator<Item = &Change> {
        let approved = self.iter_pending_changes().filter(|it| it.is_approved());
        [&self.scope.get_current().change]
            .into_iter()
            .chain(approved.map(|it| &it.proposal.change))
    }

    /// Returns the member that has `admin_key` now, or will have it after an approved change.
    fn find_record_owner(&self, admin_key: PublicKey) -> Option<MemberId> {
        Some(
            self.iter_record_changes()
                .flat_map(|it| &it.members)
                .find(|it| it.admin_key == admin_key)?
                .id,
        )
    }

    /// Returns the author's previous change, if no other member proposes it.
    fn add_proposal(
        &mut self,
        document: &Document,
        epoch: u64,
    ) -> Result<Option<PublishedChange>, DocumentError> {
        let proposal: ChangeProposal = document.decode_body()?;
        let parent = (self.scope.find_parent(epoch).cloned())
            .filter(|_| {
                proposal.change.epoch == epoch && self.scope.covers_change(&proposal.change)
            })
            .ok_or_else(|| {
                DocumentError::InvalidBody(format!("its change cannot start epoch {epoch}"))
            })?;
        let digest = (proposal.verify(parent.clone()))
            .map_err(|error| DocumentError::InvalidBody(error.to_string()))?
            .compute_digest();
        let withdrawn = (self.proposals.insert(document.key, digest))
            .filter(|previous| self.proposals.values().all(|other| other != previous))
            .and_then(|previous| self.changes.remove(&previous));
        let change = PublishedChange {
            digest,
            proposal: proposal.into(),
            parent,
            approvals: Vec::new(),
        };
        self.changes.insert(digest, change);
        self.update_approvals(digest);
        Ok(withdrawn)
    }

    fn update_approvals(&mut self, digest: Digest) {
        let Some(change) = self.changes.get_mut(&digest) else {
            return;
        };
        let topic = Topic::Approval {
            epoch: change.proposal.change.epoch,
            change: digest,
        };
        let approvals = change.parent.change.members.iter().filter_map(|member| {
            let entry = self.entries.get(&DocumentKey {
                topic,
                author: member.admin_key,
            })?;
            Some(AdminSignature {
                member: member.id,
                signature: entry.document.signature,
            })
        });
        change.approvals = approvals.collect();
    }

    /// The signature omits the topic, so an admin's statements about earlier changes could be replayed.
    fn check_skip_statement(
        &self,
        document: &Document,
        epoch: u64,
        change: Digest,
    ) -> Result<(), DocumentError> {
        let statement: SkipStatement = document.decode_body()?;
        (self.find_next_configuration(epoch, change) == Some(statement.configuration))
            .then_some(())
            .ok_or_else(|| {
                DocumentError::InvalidBody(
                    "at most f members are ready for its configuration".into(),
                )
            })
    }

    fn charge_group(&mut self, document: &Arc<Document>) -> Result<(), DocumentError> {
        let Some(group) = document.key.to_group() else {
            return Ok(());
        };
        let (count, bytes) = self.usage.entry(group).or_default();
        if *count == MAX_GROUP_COUNT || *bytes + document.body.len() > MAX_GROUP_BYTES {
            self.excess.push_front(document.clone());
            self.excess.truncate(MAX_EXCESS_COUNT);
            return Err(DocumentError::QuotaExceeded(group.author));
        }
        (*count, *bytes) = (*count + 1, *bytes + document.body.len());
        Ok(())
    }

    /// Returns the latest authentic documents above their authors' quotas. A dealer must not be able
    /// to hide a decided dealing behind its own flood.
    pub fn list_excess_documents(&self) -> Vec<Arc<Document>> {
        self.excess.iter().cloned().collect()
    }

    /// Returns the document of `author` about `topic`.
    pub fn find_document(&self, topic: Topic, author: PublicKey) -> Option<&Arc<Document>> {
        Some(&self.entries.get(&DocumentKey { topic, author })?.document)
    }

    /// Returns a document that proposes the change with `digest`.
    pub fn find_proposal(&self, digest: Digest) -> Option<&Arc<Document>> {
        let (key, _) = self.proposals.iter().find(|(_, it)| **it == digest)?;
        self.find_document(key.topic, key.author)
    }

    /// Iterates over all documents.
    pub fn iter_documents(&self) -> impl Iterator<Item = &Arc<Document>> {
        self.entries.values().map(|entry| &entry.document)
    }

    /// Iterates over the records of the current members, in ascending order of id.
    pub fn iter_records(&self) -> impl Iterator<Item = (MemberId, &Arc<Document>)> {
        (self.scope.get_current().change.members.iter())
            .filter_map(|it| Some((it.id, self.find_document(Topic::Record, it.admin_key)?)))
    }

    /// Returns the record that `admin_key` has signed for a change of the current epoch. One from an
    /// earlier epoch belongs to a cancelled change or to an earlier use of the key, and anyone can replay it.
    pub fn find_next_record(&self, admin_key: PublicKey) -> Option<&Arc<Document>> {
        (self.find_document(Topic::Record, admin_key))
            .filter(|it| it.version >= self.scope.get_start_ms())
    }

    /// Computes the digest of the records of `member`, under its current and next admin keys.
    pub fn compute_record_digest(&self, member: MemberId) -> Digest {
        let ids = BTreeSet::from_iter(self.iter_record_changes().filter_map(|change| {
            let author = change.find_member(member)?.admin_key;
            Some(
                self.entries
                    .get(&DocumentKey {
                        topic: Topic::Record,
                        author,
                    })?
                    .id,
            )
        }));
        hash_parts(&[&encode(&ids)])
    }

    /// Returns the documents without which a set can refuse one about `topic`.
    pub(super) fn list_prerequisites(&self, topic: Topic) -> Vec<&Arc<Document>> {
        let is_prerequisite = |key: &DocumentKey| match (topic, key.topic) {
            (
                Topic::Approval { change, .. } | Topic::Skip { change, .. },
                Topic::Proposal { .. },
            ) => self.proposals.get(key) == Some(&change),
            (
                Topic::Skip { change, .. },
                Topic::Approval { change: other, .. } | Topic::Progress { change: other, .. },
            ) => change == other,
            _ => false,
        };
        self.iter_documents()
            .filter(|it| is_prerequisite(&it.key))
            .collect()
    }

    /// Iterates over the proposed changes, that of the current group key included.
    pub fn iter_changes(&self) -> impl Iterator<Item = &PublishedChange> {
        self.changes.values()
    }

    /// Iterates over the proposed changes that can end the current epoch.
    pub fn iter_pending_changes(&self) -> impl Iterator<Item = &PublishedChange> {
        let epoch = self.scope.get_current().change.epoch;
        self.iter_changes()
            .filter(move |it| it.proposal.change.epoch > epoch)
    }

    /// Returns what each next member of the change with `digest` has reported.
    pub fn list_progress(&self, digest: Digest) -> BTreeMap<MemberId, MemberProgress> {
        let Some(next) = self.changes.get(&digest).map(|it| &it.proposal.change) else {
            return BTreeMap::new();
        };
        let topic = Topic::Progress {
            epoch: next.epoch,
            change: digest,
        };
        (next.members.iter())
            .filter_map(|it| {
                let author = it.identity;
                let entry = self.entries.get(&DocumentKey { topic, author })?;
                Some((it.id, entry.progress.as_deref()?.clone()))
            })
            .collect()
    }

    /// Returns the digest of the configuration for which more than f next members are ready.
    pub fn find_next_configuration(&self, epoch: u64, digest: Digest) -> Option<Digest> {
        let next =
            Some(&self.changes.get(&digest)?.proposal.change).filter(|it| it.epoch == epoch)?;
        let mut counts = BTreeMap::<Digest, usize>::new();
        for readiness in self
            .list_progress(digest)
            .into_values()
            .filter_map(|it| it.readiness)
        {
            *counts.entry(readiness.configuration).or_default() += 1;
        }
        let fault_count = get_fault_count(next.members.len());
        Some(
            counts
                .into_iter()
                .find(|(_, count)| *count > fault_count)?
                .0,
        )
    }

    /// Returns the next members that have signed no readiness for the configuration of the others.
    pub fn list_unready_members(&self, digest: Digest) -> Vec<MemberId> {
        let Some(next) = self.changes.get(&digest).map(|it| &it.proposal.change) else {
            return Vec::new();
        };
        let progress = self.list_progress(digest);
        let configuration = self.find_next_configuration(next.epoch, digest);
        let is_ready = |id: &MemberId| {
            (progress.get(id).and_then(|it| it.readiness))
                .is_some_and(|it| configuration.is_none_or(|expected| expected == it.configuration))
        };
        next.iter_member_ids().filter(|id| !is_ready(id)).collect()
    }

    fn iter_permitted_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries
            .values()
            .filter(|entry| self.is_permitted(&entry.document.key))
    }

    /// Computes the digest of the documents that the set passes on, if there are any.
    pub(crate) fn compute_summary(&self) -> Option<Digest> {
        let ids = Vec::from_iter(self.iter_permitted_entries().map(|entry| entry.id));
        (!ids.is_empty()).then(|| hash_parts(&[&encode(&ids)]))
    }

    /// Returns the ids with which to ask another party for the missing documents. Above
    /// the limit of a query, it keeps those without which that party would withhold further ones.
    pub fn list_ids(&self) -> Vec<DocumentId> {
        let mut entries = Vec::from_iter(self.entries.values());
        if entries.len() > MAX_QUERY_IDS {
            entries.sort_by_cached_key(|entry| match entry.document.key {
                key if !self.is_permitted(&key) => 3,
                key if self.is_unvetted_approval(&key) => 2,
                DocumentKey {
                    topic: Topic::Ceremony { .. } | Topic::Skip { .. },
                    ..
                } => 1,
                _ => 0,
            });
        }
        Vec::from_iter(entries.iter().take(MAX_QUERY_IDS).map(|entry| entry.id))
    }

    fn is_unvetted_approval(&self, key: &DocumentKey) -> bool {
        matches!(key.topic, Topic::Approval { change, .. }
            if self.changes.get(&change).is_some_and(|it| it.is_unvetted_key(key.author)))
    }

    /// Returns some documents that are not in `held_ids`, in an order in which they can be inserted.
    /// Authors take turns at random, so that those which the asker refuses cannot displace the rest.
    pub fn select_missing_documents(
        &self,
        held_ids: &[DocumentId],
        includes_ceremony: bool,
    ) -> Vec<Arc<Document>> {
        let held_ids = BTreeSet::from_iter(held_ids);
        let missing = (self.entries.values())
            .filter(|entry| !held_ids.contains(&entry.id))
            .map(|entry| &entry.document)
            .filter(|it| includes_ceremony || !matches!(it.key.topic, Topic::Ceremony { .. }));
        let mut missing = Vec::from_iter(missing.filter(|it| self.is_permitted(&it.key)));
        missing.shuffle(&mut rand::rng());
        // The asker would refuse a document that overtakes the proposal or the approvals.
        let is_held = |key: &DocumentKey| {
            self.entries
                .get(key)
                .is_some_and(|it| held_ids.contains(&it.id))
        };
        let known = BTreeSet::from_iter(
            self.proposals
                .iter()
                .filter(|(key, _)| is_held(key))
                .map(|(_, digest)| *digest),
        );
        let approved = BTreeSet::from_iter(known.iter().copied().filter(|&change| {
            let parent = &self.changes[&change].parent;
            let topic = Topic::Approval {
                epoch: parent.change.epoch + 1,
                change,
            };
            let keys = parent.change.members.iter().map(|it| DocumentKey {
                topic,
                author: it.admin_key,
            });
            keys.filter(is_held).count() >= parent.get_quorum()
        }));
        missing.retain(|it| match it.key.topic {
            Topic::Approval { change, .. } => known.contains(&change),
            Topic::Progress { change, .. }
            | Topic::Ceremony { change, .. }
            | Topic::Skip { change, .. } => approved.contains(&change),
            _ => true,
        });
        let mut turn_counts = BTreeMap::<Option<PublicKey>, usize>::new();
        let mut turns = Vec::from_iter(missing.into_iter().map(|document| {
            // All unvetted keys count as one author.
            let author = (!self.is_unvetted_approval(&document.key)).then_some(document.key.author);
            let turn = turn_counts.entry(author).or_default();
            *turn += 1;
            ((*turn, rand::random::<u32>()), document)
        }));
        turns.sort_by_key(|(turn, _)| *turn);
        let (mut answer, mut answer_bytes) = (Vec::new(), 0);
        for (_, document) in turns {
            answer.push(document.clone());
            answer_bytes += document.body.len() + DOCUMENT_OVERHEAD_BYTES;
            if answer_bytes >= FULL_ANSWER_BYTES {
                break;
            }
        }
        answer.sort_by_key(|document| document.key);
        answer
    }
}
