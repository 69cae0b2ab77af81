//! Anti-entropy: a validator sends the digest of its documents to random peers, and a peer with
//! another digest asks for those that it lacks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_crypto::Digest;
use morrow_types::{
    Configuration, Document, DocumentError, DocumentKey, DocumentMessage, Envelope, MemberId,
    Message,
};
use rand::seq::IteratorRandom;

use super::{
    ChangeSummary, DocumentScope, DocumentSet, DocumentStore, RecordApplier, RecordCopies,
};
use crate::lock::Mutex;
use crate::membership::Membership;
use crate::peer::{Destination, MeshHandle};
use crate::snapshot::SnapshotCell;
use crate::threads::{Supervisor, ThreadClass};

/// Each step sends at most one summary and one query.
const STEP_INTERVAL: Duration = Duration::from_millis(50);
/// The queries that a step answers, and the answers that it verifies.
const MESSAGES_PER_STEP: usize = 2;
const STEPS_PER_IDLE_SUMMARY: u64 = 20;
/// For this long after an update, each step sends a summary and a query.
const ACTIVE_PERIOD: Duration = Duration::from_secs(1);
/// Limits the writes that an author causes by replacing its document.
const MIN_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(1);

type PeerMessages = Mutex<BTreeMap<MemberId, Arc<DocumentMessage>>>;

/// Takes each peer's latest message of each kind from the consensus thread.
#[derive(Default)]
pub struct DocumentInbox {
    summaries: Mutex<BTreeMap<MemberId, Digest>>,
    queries: PeerMessages,
    answers: PeerMessages,
    record_queries: PeerMessages,
    record_answers: PeerMessages,
}

impl DocumentInbox {
    pub fn receive_message(&self, peer: MemberId, message: &Arc<DocumentMessage>) {
        match **message {
            DocumentMessage::Summary(digest) => drop(self.summaries.lock().insert(peer, digest)),
            DocumentMessage::Query(_) => drop(self.queries.lock().insert(peer, message.clone())),
            DocumentMessage::Answer(_) => drop(self.answers.lock().insert(peer, message.clone())),
            DocumentMessage::RecordQuery(_) => {
                drop(self.record_queries.lock().insert(peer, message.clone()))
            }
            DocumentMessage::RecordAnswer(..) => {
                drop(self.record_answers.lock().insert(peer, message.clone()))
            }
        }
    }
}

/// The choice is random, so that hostile peers cannot keep the others waiting.
fn take_random_entry<T>(entries: &Mutex<BTreeMap<MemberId, T>>) -> Option<(MemberId, T)> {
    let mut entries = entries.lock();
    let peer = *entries.keys().choose(&mut rand::rng())?;
    entries.remove_entry(&peer)
}

/// The stored records are in effect when this returns.
pub fn spawn_replicator(
    supervisor: &Supervisor,
    store: Arc<DocumentStore>,
    applier: RecordApplier,
    record_copies: RecordCopies,
    genesis: Arc<Configuration>,
    snapshot: SnapshotCell,
    bulk: MeshHandle,
) -> Result<Arc<DocumentInbox>> {
    let inbox = Arc::<DocumentInbox>::default();
    let mut replicator = Replicator {
        membership: snapshot.get().membership.clone(),
        inbox: inbox.clone(),
        update_count: 0,
        summary: None,
        active_period: ActivePeriod(Instant::now()),
        insertion_times: BTreeMap::new(),
        store,
        applier,
        record_copies,
        genesis,
        snapshot,
        bulk,
    };
    replicator.record_copies.restore_records(&replicator.store);
    replicator.apply_updates();
    supervisor.spawn("documents", ThreadClass::Background, move || {
        for step_number in 0.. {
            replicator.run_step(step_number);
            std::thread::sleep(STEP_INTERVAL);
        }
        Ok(())
    })?;
    Ok(inbox)
}

/// The time until which each step sends a summary and a query.
struct ActivePeriod(Instant);

impl ActivePeriod {
    fn restart(&mut self, now: Instant) {
        self.0 = now + ACTIVE_PERIOD;
    }

    fn poll_activity(&mut self, now: Instant, connected_peer_count: usize) -> bool {
        // A validator that starts or returns must not wait for a peer's idle summary.
        if connected_peer_count == 0 {
            self.restart(now);
        }
        now < self.0
    }
}

struct Replicator {
    store: Arc<DocumentStore>,
    applier: RecordApplier,
    record_copies: RecordCopies,
    inbox: Arc<DocumentInbox>,
    genesis: Arc<Configuration>,
    /// The source of the store's scope.
    membership: Arc<Membership>,
    /// The state of the store that `summary` describes.
    update_count: u64,
    summary: Option<Digest>,
    active_period: ActivePeriod,
    insertion_times: BTreeMap<DocumentKey, Instant>,
    snapshot: SnapshotCell,
    bulk: MeshHandle,
}

impl Replicator {
    fn run_step(&mut self, step_number: u64) {
        let membership = self.snapshot.get().membership.clone();
        if !Arc::ptr_eq(&membership, &self.membership) {
            self.store
                .set_scope(DocumentScope::from_membership(&membership, &self.genesis));
            self.record_copies.restore_records(&self.store);
            self.membership = membership;
        }
        if self.snapshot.get().is_ready() {
            self.applier.admit_clients();
        }
        self.insertion_times
            .retain(|_, time| time.elapsed() < MIN_REPLACEMENT_INTERVAL);
        let inbox = self.inbox.clone();
        for messages in [&inbox.answers, &inbox.queries].repeat(MESSAGES_PER_STEP) {
            if let Some((peer, message)) = take_random_entry(messages) {
                self.handle_message(peer, &message);
            }
        }
        self.apply_updates();
        (self.record_copies).save_next_record(&self.store, Instant::now());
        for messages in [&inbox.record_queries, &inbox.record_answers] {
            let messages = std::mem::take(&mut *messages.lock());
            for (peer, message) in messages {
                self.handle_message(peer, &message);
            }
        }
        if let Some(round) = self
            .store
            .update_record_poll(|poll| poll.start_round(Instant::now()))
        {
            for peer in self.list_connected_peers() {
                self.send_message(peer, DocumentMessage::RecordQuery(round));
            }
        }

        let peer_count = self.list_connected_peers().len();
        let is_active = self.active_period.poll_activity(Instant::now(), peer_count);
        inbox
            .summaries
            .lock()
            .retain(|_, digest| Some(*digest) != self.summary);
        let source = (take_random_entry(&inbox.summaries).map(|(peer, _)| peer))
            .or_else(|| is_active.then(|| self.choose_peer())?);
        if let Some(peer) = source {
            self.send_message(
                peer,
                DocumentMessage::Query(self.store.read_set(DocumentSet::list_ids)),
            );
        }
        if (is_active || step_number.is_multiple_of(STEPS_PER_IDLE_SUMMARY))
            && let Some((summary, peer)) = self.summary.zip(self.choose_peer())
        {
            self.send_message(peer, DocumentMessage::Summary(summary));
        }
    }

    fn handle_message(&mut self, peer: MemberId, message: &DocumentMessage) {
        match message {
            DocumentMessage::Summary(_) => {}
            DocumentMessage::Query(ids) => {
                let documents = self
                    .store
                    .read_set(|set| set.select_missing_documents(ids, true));
                if !documents.is_empty() {
                    self.send_message(peer, DocumentMessage::Answer(documents));
                }
            }
            DocumentMessage::Answer(documents) => self.add_documents(peer, documents),
            DocumentMessage::RecordQuery(round) => {
                let digest = self.store.read_set(|set| set.compute_record_digest(peer));
                self.send_message(peer, DocumentMessage::RecordAnswer(*round, digest));
            }
            DocumentMessage::RecordAnswer(round, digest) => {
                self.store
                    .update_record_poll(|poll| poll.record_answer(peer, *round, *digest));
            }
        }
    }

    fn add_documents(&mut self, peer: MemberId, documents: &[Arc<Document>]) {
        for document in documents {
            if self.insertion_times.contains_key(&document.key) {
                continue;
            }
            match self.store.add_copy(document) {
                Ok(true) => drop(self.insertion_times.insert(document.key, Instant::now())),
                // An honest peer can know more approvals, or other parts of a flood.
                Ok(false)
                | Err(DocumentError::UnknownAuthor(_) | DocumentError::QuotaExceeded(_)) => {}
                Err(error) => return tracing::debug!(%peer, %error, "refused a document"),
            }
        }
    }

    fn apply_updates(&mut self) {
        self.store.read_set(|set| {
            if set.get_update_count() != self.update_count {
                (self.update_count, self.summary) = (set.get_update_count(), set.compute_summary());
                self.active_period.restart(Instant::now());
                self.applier.apply_records(set);
                (self.store).set_approved_changes(ChangeSummary::list_approved(set));
            }
        });
    }

    fn choose_peer(&self) -> Option<MemberId> {
        self.list_connected_peers()
            .into_iter()
            .choose(&mut rand::rng())
    }

    fn list_connected_peers(&self) -> Vec<MemberId> {
        let snapshot = self.snapshot.get();
        (snapshot.membership.configuration.change.iter_member_ids())
            .filter(|&id| snapshot.registry.is_connected(id))
            .collect()
    }

    fn send_message(&self, peer: MemberId, message: DocumentMessage) {
        let envelope = Envelope::new(0, Message::Documents(message.into()));
        self.bulk.send(Destination::Peer(peer), envelope);
        self.bulk.flush();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_step_with_a_peer_sends_a_query_after_any_time_without_one() {
        let mut now = Instant::now();
        let mut period = ActivePeriod(now);
        for _ in 0..2 {
            for _ in 0..100 {
                now += STEP_INTERVAL;
                period.poll_activity(now, 0);
            }
            assert!(period.poll_activity(now + STEP_INTERVAL, 1));
            now += ACTIVE_PERIOD;
            assert!(!period.poll_activity(now, 1));
        }
    }
}
