//! Answers from stored blocks, on one low-priority thread that clients share fairly.
//! Lookups in the archive have further threads, so a slow store delays no other.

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

pub const MAX_QUEUED_LOOKUPS_PER_CLIENT: usize = 32_768;
/// A lookup that has not started after this time is answered with `busy`.
pub const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
const ARCHIVE_THREAD_COUNT: usize = 8;
const STORAGE_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub enum Query {
    /// A duplicate or old submission.
    Submission(Transfer),
    Receipt(PublicKey, TransferId),
}

impl Query {
    fn get_key(&self) -> (PublicKey, TransferId) {
        match self {
            Self::Submission(transfer) => {
                (transfer.to_ref().get_sender(), transfer.to_ref().get_id())
            }
            Self::Receipt(sender, id) => (*sender, *id),
        }
    }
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
        let archive_requests = spawn_archive_threads(supervisor, reader)?;
        let reader = reader.clone();
        supervisor.spawn("lookup", ThreadClass::Background, move || {
            loop {
                let (client_index, request) = requests.pop();
                if !request.wait_for_storage(&reader) {
                    (request.respond)(Answer::Busy(BusyReason::RateLimited));
                    continue;
                }
                let lookup = request.search_blocks(&reader);
                match (&archive_requests, lookup) {
                    (Some(queue), Lookup::Pruned | Lookup::Incomplete) => {
                        if let Err(request) = queue.push_or_return(client_index, request) {
                            (request.respond)(Answer::Busy(BusyReason::RateLimited));
                        }
                    }
                    (_, lookup) => request.send_answer(lookup),
                }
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

fn spawn_archive_threads(
    supervisor: &Supervisor,
    reader: &Reader,
) -> Result<Option<Arc<FairQueue<Request>>>> {
    if reader.archive.is_none() {
        return Ok(None);
    }
    let requests = Arc::new(FairQueue::<Request>::new(
        Ticket::MAX_CLIENT_COUNT,
        MAX_QUEUED_LOOKUPS_PER_CLIENT,
    ));
    for _ in 0..ARCHIVE_THREAD_COUNT {
        let (requests, reader) = (requests.clone(), reader.clone());
        supervisor.spawn("archive-lookup", ThreadClass::Background, move || {
            loop {
                let (_, request) = requests.pop();
                if Instant::now() < request.deadline {
                    let lookup = request.search_archive(&reader);
                    request.send_answer(lookup);
                } else {
                    (request.respond)(Answer::Busy(BusyReason::RateLimited));
                }
            }
        })?;
    }
    Ok(Some(requests))
}

impl Request {
    /// Returns whether every durable block is readable before the deadline.
    fn wait_for_storage(&self, reader: &Reader) -> bool {
        while Instant::now() < self.deadline {
            if reader.blocks.get_height() >= self.state.durable_height {
                return true;
            }
            std::thread::sleep(STORAGE_POLL_INTERVAL);
        }
        false
    }

    /// An incomplete lookup counts as pruned if no gap can be repaired.
    fn search_blocks(&self, reader: &Reader) -> Lookup {
        let ((sender, id), gaps) = (self.query.get_key(), reader.blocks.get_missing());
        // A repair or further damage may have changed the gaps during the search.
        let is_permanent = || {
            !gaps.is_empty()
                && gaps.iter().all(|gap| self.state.is_gap_pruned(gap))
                && reader.blocks.get_missing() == gaps
        };
        match reader.read(|blocks| blocks.find_transfer(&sender, &id)) {
            Some(Lookup::Incomplete) if is_permanent() => Lookup::Pruned,
            lookup => lookup.unwrap_or(Lookup::Incomplete),
        }
    }

    fn search_archive(&self, reader: &Reader) -> Lookup {
        let (sender, id) = self.query.get_key();
        let search_from = |height| {
            (reader.read(|blocks| blocks.find_transfer_from(&sender, &id, height)))
                .unwrap_or(Lookup::Incomplete)
        };
        match reader.read_archive(|archive| archive.find_transfer(&sender, &id, search_from)) {
            Some(Lookup::Pruned) => self.search_blocks(reader),
            // The archive can be ahead of the stored blocks, and so of the removal of the client's member.
            Some(Lookup::Found(receipt))
                if receipt.certified.header.height > reader.blocks.get_height() =>
            {
                Lookup::Incomplete
            }
            Some(Lookup::Pending) | None => Lookup::Incomplete,
            Some(lookup) => lookup,
        }
    }

    fn send_answer(self, lookup: Lookup) {
        let answer = match (lookup, &self.query) {
            (lookup, Query::Submission(transfer)) => match lookup.into_resolution(transfer) {
                Resolution::Receipt(receipt) => Answer::Receipt(receipt),
                Resolution::Conflict(receipt) => Answer::Conflict(receipt),
                Resolution::Expired => Answer::Expired,
                Resolution::Pruned => Answer::Pruned,
                Resolution::Unknown => Answer::Busy(BusyReason::Behind),
            },
            (Lookup::Found(receipt), _) => Answer::Receipt(receipt),
            (Lookup::Expired, _) => Answer::Expired,
            (Lookup::Pruned, _) => Answer::Pruned,
            (Lookup::Pending, Query::Receipt(..)) if self.state.is_ready => Answer::NotYetKnown,
            (Lookup::Pending | Lookup::Incomplete, _) => Answer::Busy(BusyReason::Behind),
        };
        (self.respond)(answer);
    }
}
