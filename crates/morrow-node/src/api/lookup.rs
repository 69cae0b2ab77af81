//! Answers from stored blocks, on one low-priority thread that clients share fairly.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_api::{Answer, BusyReason};
use morrow_core::Ticket;
use morrow_crypto::PublicKey;
use morrow_storage::{Lookup, Resolution};
use morrow_types::{Transfer, TransferId};

use super::backend::{Health, LogState};
use super::client::Client;
use crate::fair_queue::FairQueue;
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
    state: LogState,
    deadline: Instant,
    respond: Box<dyn FnOnce(Answer) + Send>,
}

pub struct Lookups {
    requests: Arc<FairQueue<Request>>,
    health: Arc<dyn Health>,
}

impl Lookups {
    pub fn spawn(
        supervisor: &Supervisor,
        reader: &Reader,
        health: Arc<dyn Health>,
    ) -> Result<Self> {
        let requests = Arc::new(FairQueue::new(
            Ticket::MAX_CLIENT_COUNT,
            MAX_QUEUED_LOOKUPS_PER_CLIENT,
        ));
        let lookups = Self {
            requests: requests.clone(),
            health,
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
        let request = Request {
            query,
            state: self.health.get_log_state(),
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
            if reader.blocks.get_height() >= self.state.durable_height {
                return (self.read_answer(reader)).unwrap_or(Answer::Busy(BusyReason::Behind));
            }
            std::thread::sleep(STORAGE_POLL_INTERVAL);
        }
        Answer::Busy(BusyReason::RateLimited)
    }

    /// Returns `Answer::Pruned` if the lookup is incomplete although no gap can be repaired.
    fn confirm_pruned(
        &self,
        reader: &Reader,
        sender: &PublicKey,
        id: &TransferId,
    ) -> Option<Answer> {
        let gaps = reader.blocks.get_missing();
        if gaps.is_empty() || !gaps.iter().all(|gap| self.state.is_gap_pruned(gap)) {
            return None;
        }
        // A repair may have finished since the caller's lookup.
        let lookup = reader.read(|blocks| blocks.find_transfer(sender, id))?;
        (lookup == Lookup::Incomplete && reader.blocks.get_missing() == gaps)
            .then_some(Answer::Pruned)
    }

    /// Returns `None` if the stored blocks cannot tell.
    fn read_answer(&self, reader: &Reader) -> Option<Answer> {
        match &self.query {
            Query::Submission(transfer) => match reader.read(|blocks| blocks.resolve(transfer))? {
                Resolution::Receipt(receipt) => Some(Answer::Receipt(receipt)),
                Resolution::Conflict(receipt) => Some(Answer::Conflict(receipt)),
                Resolution::Expired => Some(Answer::Expired),
                Resolution::Pruned => Some(Answer::Pruned),
                Resolution::Unknown => {
                    let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
                    self.confirm_pruned(reader, &sender, &id)
                }
            },
            Query::Receipt(sender, id) => {
                match reader.read(|blocks| blocks.find_transfer(sender, id))? {
                    Lookup::Found(receipt) => Some(Answer::Receipt(receipt)),
                    Lookup::Expired => Some(Answer::Expired),
                    Lookup::Pruned => Some(Answer::Pruned),
                    Lookup::Pending => self.state.is_ready.then_some(Answer::NotYetKnown),
                    Lookup::Incomplete => self.confirm_pruned(reader, sender, id),
                }
            }
        }
    }
}
