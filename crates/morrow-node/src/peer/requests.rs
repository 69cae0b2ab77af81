//! The open requests whose answers arrive on the bulk channel.
//!
//! A peer's rate limit covers only what it may send unasked, so that f peers cannot fill a link.
//! Requested data must not count toward that limit, or it would slow down a catch-up.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use morrow_types::{BatchId, Height, MAX_MEMBER_IDS, Message, View};

/// The latest requests that are kept for one peer, which is several times what it can have queued.
const MAX_REQUEST_COUNT: usize = 256;
/// How many times an answer without a request counts. An honest peer sends one only just after this
/// validator has restarted.
const UNREQUESTED_WEIGHT: usize = 8;

#[derive(PartialEq, Eq)]
enum Request {
    Batch(BatchId),
    /// With the view of the first proposal.
    Ancestors(View),
    Chunk {
        height: Height,
        position: u32,
    },
    SenderSummaries,
    History,
    Snapshot,
}

/// Shared by the control mesh, which sends the requests, and the bulk mesh.
pub(super) struct OpenRequests {
    /// By member id, oldest first.
    peers: Vec<Mutex<VecDeque<Request>>>,
}

impl OpenRequests {
    pub fn new() -> Self {
        Self {
            peers: (0..MAX_MEMBER_IDS).map(|_| Mutex::default()).collect(),
        }
    }

    fn lock_requests(&self, peer: usize) -> MutexGuard<'_, VecDeque<Request>> {
        (self.peers[peer].lock()).unwrap_or_else(PoisonError::into_inner)
    }

    pub fn record_send(&self, peer: usize, message: &Message) {
        let request = match *message {
            Message::GetBatch { id, .. } => Request::Batch(id),
            Message::GetAncestors { view, .. } => Request::Ancestors(view),
            Message::GetBlock { height, position } => Request::Chunk { height, position },
            Message::GetSenderSummaries(_) => Request::SenderSummaries,
            Message::GetHistory { .. } => Request::History,
            Message::GetReports => Request::Snapshot,
            _ => return,
        };
        let mut requests = self.lock_requests(peer);
        if requests.len() == MAX_REQUEST_COUNT {
            requests.pop_front();
        }
        requests.push_back(request);
    }

    /// Closes the request that `message` answers. Returns how many times its bytes count toward the
    /// rate limit of `peer`.
    pub fn record_arrival(&self, peer: usize, message: &Message) -> usize {
        let (request, weight) = match message {
            // A peer could otherwise pad each answer with `ancestors` that nobody has asked for.
            Message::FetchedBatch { batch, ancestors } => {
                (Request::Batch(batch.id), usize::from(!ancestors.is_empty()))
            }
            Message::Ancestors(proposals) => match proposals.first() {
                Some(proposal) => (Request::Ancestors(proposal.view), 0),
                None => return UNREQUESTED_WEIGHT,
            },
            Message::BlockChunk(chunk) => {
                let (height, position) = (chunk.certified.header.height, chunk.first_position);
                (Request::Chunk { height, position }, 0)
            }
            Message::SenderSummaries(_) => (Request::SenderSummaries, 0),
            Message::History(_) => (Request::History, 0),
            // The peer can cause this request, by skipping a message number.
            Message::ReportSnapshot(_) => (Request::Snapshot, 1),
            _ => return 1,
        };
        let mut requests = self.lock_requests(peer);
        let index = requests.iter().position(|open| *open == request);
        (index.and_then(|index| requests.remove(index))).map_or(UNREQUESTED_WEIGHT, |_| weight)
    }
}
