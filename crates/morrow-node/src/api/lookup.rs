//! Answers from stored blocks, on one low-priority thread that clients share fairly.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_api::{Answer, BusyReason};
use morrow_crypto::PublicKey;
use morrow_storage::{Lookup, Resolution};
use morrow_types::{Height, Transfer, TransferId};

use super::client::Client;
use crate::fair_queue::FairQueue;
use crate::snapshot::SnapshotCell;
use crate::storage::Reader;
use crate::threads::{Supervisor, ThreadClass};

const MAX_QUEUED_LOOKUPS_PER_CLIENT: usize = 32_768;
/// A lookup that has not started after this time is answered with `busy`.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
const STORAGE_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub enum Query {
    /// A duplicate or old submission.
    Submission(Transfer),
    Receipt(PublicKey, TransferId),
}

struct Request {
    query: Query,
    /// A block is durable shortly before it is readable, and the answer must not omit it.
    min_height: Height,
    is_ready: bool,
    /// Whether no reachable peer has the blocks that storage lacks.
    is_gap_pruned: bool,
    deadline: Instant,
    respond: Box<dyn FnOnce(Answer) + Send>,
}

pub struct Lookups {
    requests: Arc<FairQueue<Request>>,
    snapshot: SnapshotCell,
}

impl Lookups {
    pub fn spawn(
        supervisor: &Supervisor,
        client_count: usize,
        reader: &Reader,
        snapshot: &SnapshotCell,
    ) -> Result<Self> {
        let requests = Arc::new(FairQueue::new(client_count, MAX_QUEUED_LOOKUPS_PER_CLIENT));
        let lookups = Self {
            requests: requests.clone(),
            snapshot: snapshot.clone(),
        };
        let reader = reader.clone();
        supervisor.spawn("lookup", ThreadClass::Background, move || {
            loop {
                let (_, request) = requests.pop();
                let answer = request.find_answer(&reader);
                (request.respond)(answer);
            }
        })?;
        Ok(lookups)
    }

    /// Queues `query`. Unless this fails, `respond` is called once, on the lookup thread.
    pub fn start(
        &self,
        client: &Client,
        query: Query,
        respond: impl FnOnce(Answer) + Send + 'static,
    ) -> Result<(), BusyReason> {
        let snapshot = self.snapshot.get();
        let request = Request {
            query,
            min_height: snapshot.status.durable_height,
            is_ready: snapshot.is_ready(),
            is_gap_pruned: snapshot.status.has_all_available_blocks(),
            deadline: Instant::now() + QUEUE_TIMEOUT,
            respond: Box::new(respond),
        };
        if client.admit_lookup() && self.requests.try_push(client.index, request) {
            return Ok(());
        }
        Err(BusyReason::RateLimited)
    }
}

impl Request {
    fn find_answer(&self, reader: &Reader) -> Answer {
        while Instant::now() < self.deadline {
            if reader.blocks.get_height() >= self.min_height {
                return (self.read_answer(reader)).unwrap_or(Answer::Busy(BusyReason::Behind));
            }
            std::thread::sleep(STORAGE_POLL_INTERVAL);
        }
        Answer::Busy(BusyReason::RateLimited)
    }

    /// Returns `None` if the stored blocks cannot tell.
    fn read_answer(&self, reader: &Reader) -> Option<Answer> {
        match &self.query {
            Query::Submission(transfer) => match reader.read(|blocks| blocks.resolve(transfer))? {
                Resolution::Receipt(receipt) => Some(Answer::Receipt(receipt)),
                Resolution::Conflict(receipt) => Some(Answer::Conflict(receipt)),
                Resolution::Expired => Some(Answer::Expired),
                Resolution::Pruned => Some(Answer::Pruned),
                Resolution::Unknown if self.is_gap_pruned => {
                    let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
                    let lookup = reader.read(|blocks| blocks.find_transfer(&sender, &id))?;
                    (lookup == Lookup::Incomplete).then_some(Answer::Pruned)
                }
                Resolution::Unknown => None,
            },
            Query::Receipt(sender, id) => {
                match reader.read(|blocks| blocks.find_transfer(sender, id))? {
                    Lookup::Found(receipt) => Some(Answer::Receipt(receipt)),
                    Lookup::Expired => Some(Answer::Expired),
                    Lookup::Pruned => Some(Answer::Pruned),
                    Lookup::Pending => self.is_ready.then_some(Answer::NotYetKnown),
                    Lookup::Incomplete => self.is_gap_pruned.then_some(Answer::Pruned),
                }
            }
        }
    }
}
