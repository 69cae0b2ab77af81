//! The submissions of one stream or unary call, from admission to their results.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use morrow_api::{Answer, BusyReason, OrderedSubmission, proto};
use morrow_types::{DurableBlock, Transfer};
use slab::Slab;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tonic::Status;

use super::Api;
use super::client::{Client, Permit};
use super::lookup::Query;
use super::router::{MAX_SESSION_SLOTS, SessionEvent, create_ticket};

/// The bookkeeping of one pending submission, here and in the machine.
const PENDING_OVERHEAD_BYTES: usize = 192;
const MAX_EVENTS_PER_TURN: usize = 4096;

struct Pending {
    tag: u64,
    transfer: Transfer,
    received_at: Instant,
}

/// Results that are ready to be sent.
#[derive(Default)]
pub struct Results {
    pub answers: Vec<(u64, Answer)>,
    pub blocks: Vec<(Arc<DurableBlock>, Vec<OrderedSubmission>)>,
}

pub struct Session {
    id: u64,
    api: Arc<Api>,
    client: Arc<Client>,
    pending: Slab<Pending>,
    /// The part of the client's quota that `pending` holds.
    reserved_bytes: usize,
    events: UnboundedReceiver<SessionEvent>,
    event_sender: UnboundedSender<SessionEvent>,
    _permit: Permit,
}

impl Session {
    pub fn new(api: Arc<Api>, client: Arc<Client>) -> Result<Self, Status> {
        let permit = client.admit_stream(&api.metrics)?;
        let (event_sender, events) = unbounded_channel();
        Ok(Self {
            id: api.router.add_session(event_sender.clone()),
            api,
            client,
            pending: Slab::new(),
            reserved_bytes: 0,
            events,
            event_sender,
            _permit: permit,
        })
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Passes `submissions` to the machine, and returns the results that are known at once.
    pub fn submit(&mut self, submissions: Vec<proto::Submission>) -> Results {
        let (mut results, received_at) = (Results::default(), Instant::now());
        let mut admitted = Vec::with_capacity(submissions.len());
        let mut slots = Vec::with_capacity(submissions.len());
        for proto::Submission { tag, transfer } in submissions {
            match self.admit(&transfer) {
                Ok(transfer) => {
                    let slot = self.pending.insert(Pending {
                        tag,
                        transfer: transfer.clone(),
                        received_at,
                    });
                    slots.push(slot);
                    admitted.push((create_ticket(self.id, slot), transfer));
                }
                Err(answer) => self.add_answer(&mut results, tag, *answer),
            }
        }
        if admitted.is_empty() {
            return results;
        }
        if self.api.submissions.try_send(admitted).is_ok() {
            self.api.wakeup.notify();
        } else {
            for slot in slots {
                self.answer_slot(&mut results, slot, Answer::Busy(BusyReason::Overloaded));
            }
        }
        results
    }

    /// Waits for events and returns their results, which may be none. Cancelling loses nothing.
    pub async fn receive_results(&mut self) -> Results {
        let (mut events, mut results) = (Vec::new(), Results::default());
        self.events
            .recv_many(&mut events, MAX_EVENTS_PER_TURN)
            .await;
        for event in events {
            match event {
                SessionEvent::Ordered(block, positions) => {
                    results.blocks.push((block, self.take_ordered(positions)));
                }
                SessionEvent::Answered(slot, answer) => {
                    self.answer_slot(&mut results, slot, *answer);
                }
                SessionEvent::NeedsLookup(slot) => {
                    if let Err(reason) = self.start_lookup(slot) {
                        self.answer_slot(&mut results, slot, Answer::Busy(reason));
                    }
                }
            }
        }
        results
    }

    fn admit(&mut self, bytes: &Bytes) -> Result<Transfer, Box<Answer>> {
        // A slice would keep the whole request buffer allocated, outside the quota.
        let transfer = Transfer::decode(Bytes::copy_from_slice(bytes))
            .map_err(|error| Answer::Invalid(error.to_string()))?;
        let byte_count = get_pending_bytes(&transfer);
        match (self.client.pending_bytes).try_acquire_many(byte_count as u32) {
            Ok(permit) if self.pending.len() < MAX_SESSION_SLOTS => permit.forget(),
            _ => return Err(Answer::Busy(BusyReason::Overloaded).into()),
        }
        self.reserved_bytes += byte_count;
        Ok(transfer)
    }

    fn take_pending(&mut self, slot: usize) -> Option<Pending> {
        let pending = self.pending.try_remove(slot)?;
        let byte_count = get_pending_bytes(&pending.transfer);
        self.reserved_bytes -= byte_count;
        self.client.pending_bytes.add_permits(byte_count);
        Some(pending)
    }

    fn take_ordered(&mut self, positions: Vec<(usize, u32)>) -> Vec<OrderedSubmission> {
        let (now, latencies) = (Instant::now(), self.api.metrics.receipt_seconds.local());
        let mut ordered = Vec::with_capacity(positions.len());
        for (slot, position) in positions {
            if let Some(pending) = self.take_pending(slot) {
                latencies.observe((now - pending.received_at).as_secs_f64());
                ordered.push(OrderedSubmission {
                    tag: pending.tag,
                    position,
                    submitted: pending.transfer,
                });
            }
        }
        self.api.results.ordered.inc_by(ordered.len() as u64);
        ordered
    }

    fn answer_slot(&mut self, results: &mut Results, slot: usize, answer: Answer) {
        if let Some(pending) = self.take_pending(slot) {
            self.add_answer(results, pending.tag, answer);
        }
    }

    fn add_answer(&self, results: &mut Results, tag: u64, answer: Answer) {
        self.api.results.record(&answer);
        results.answers.push((tag, answer));
    }

    fn start_lookup(&self, slot: usize) -> Result<(), BusyReason> {
        let Some(pending) = self.pending.get(slot) else {
            return Ok(());
        };
        let (query, events) = (
            Query::Submission(pending.transfer.clone()),
            self.event_sender.clone(),
        );
        self.api.lookups.start(&self.client, query, move |answer| {
            let _ = events.send(SessionEvent::Answered(slot, answer.into()));
        })
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.api.router.remove_session(self.id);
        self.client.pending_bytes.add_permits(self.reserved_bytes);
    }
}

fn get_pending_bytes(transfer: &Transfer) -> usize {
    transfer.to_ref().as_bytes().len() + PENDING_OVERHEAD_BYTES
}
