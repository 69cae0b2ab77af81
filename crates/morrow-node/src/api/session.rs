//! The submissions of one stream or unary call, from admission to their results.

use std::ops::DerefMut;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use morrow_api::{
    Answer, BusyReason, CreditDivider, CreditStream, ExpiryKey, OrderedSubmission, proto,
};
use morrow_core::Refusal;
use morrow_service::bodies::attach_guard;
use morrow_types::{DurableBlock, Transfer, TransferError};
use slab::Slab;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tonic::Status;

use super::Api;
use super::client::Client;
use super::lookup::Query;
use super::quota::Reservation;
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
    /// The transfer of each `Answer::Expired` in `answers`.
    pub expired_keys: Vec<ExpiryKey>,
    pub blocks: Vec<(Arc<DurableBlock>, Vec<OrderedSubmission>)>,
}

pub struct Session {
    id: u64,
    api: Arc<Api>,
    client: Arc<Client>,
    pending: Slab<Pending>,
    slab_reservation: Reservation,
    events: UnboundedReceiver<SessionEvent>,
    event_sender: UnboundedSender<SessionEvent>,
}

impl Session {
    pub fn new(api: Arc<Api>, client: Arc<Client>) -> Result<Self, Status> {
        let slab_reservation = client.memory.reserve(0)?;
        let (event_sender, events) = unbounded_channel();
        Ok(Self {
            id: api.router.add_session(client.index, event_sender.clone()),
            api,
            client,
            pending: Slab::new(),
            slab_reservation,
            events,
            event_sender,
        })
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Returns the transfer bytes that the session may submit each second.
    pub fn get_credit(&self) -> u64 {
        let lane_rate = self.api.snapshot.get().status.credit.get_client_rate();
        let stream = self.to_credit_stream();
        self.lock_credit().get_credit(stream, lane_rate)
    }

    fn to_credit_stream(&self) -> CreditStream {
        let client_index = self.client.index;
        CreditStream {
            is_own_bank: (self.api.authenticator)
                .is_client_of(client_index, self.api.own_sender.member),
            client_index,
            stream_id: self.id,
        }
    }

    fn lock_credit(&self) -> impl DerefMut<Target = CreditDivider> {
        let mut divider = self.api.credit.lock();
        divider.advance_time(self.api.started_at.elapsed());
        divider
    }

    /// Passes `submissions` to the machine, and returns the results that are known at once.
    pub fn submit(&mut self, submissions: Vec<proto::Submission>) -> Results {
        let (mut results, received_at) = (Results::default(), Instant::now());
        let (admitted_count, mut buffer) = self.admit_submissions(&submissions).unwrap_or_default();
        let (admitted, refused) = submissions.split_at(admitted_count);
        let stream = self.to_credit_stream();
        self.lock_credit().record_bytes(stream, buffer.len());
        let mut tickets = Vec::with_capacity(admitted_count);
        for proto::Submission { tag, transfer } in admitted {
            match Transfer::decode(buffer.split_to(transfer.len())) {
                Ok(transfer) => {
                    let slot = self.pending.insert(Pending {
                        tag: *tag,
                        transfer: transfer.clone(),
                        received_at,
                    });
                    tickets.push((create_ticket(self.id, slot, stream.is_own_bank), transfer));
                }
                Err(error) => {
                    self.add_answer(&mut results, *tag, Answer::Invalid(error.to_string()));
                }
            }
        }
        self.api.results.busy.inc_by(refused.len() as u64);
        let refuse = |it: &proto::Submission| (it.tag, Answer::Busy(BusyReason::Overloaded));
        results.answers.extend(refused.iter().map(refuse));
        // The queue is closed only while the validator stops.
        if !tickets.is_empty() && self.api.submissions.send(tickets).is_ok() {
            self.api.wakeup.notify();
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
                SessionEvent::Refused(slot, refusal) => {
                    if refusal == Refusal::Overloaded {
                        self.client.pause_submissions();
                    }
                    self.answer_slot(&mut results, slot, to_answer(refusal));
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

    /// Returns how many of the first `submissions` fit the client's quotas, and their concatenated
    /// bytes. Those hold the quota until the last queue drops them, also after the session ends.
    fn admit_submissions(&mut self, submissions: &[proto::Submission]) -> Option<(usize, Bytes)> {
        if self.client.is_paused() {
            return None;
        }
        let available_bytes = self.client.pending_bytes.available_permits();
        let (mut count, mut quota_bytes) = (0, 0);
        for submission in submissions
            .iter()
            .take(MAX_SESSION_SLOTS - self.pending.len())
        {
            let new_bytes = quota_bytes + submission.transfer.len() + PENDING_OVERHEAD_BYTES;
            if new_bytes > available_bytes {
                break;
            }
            (count, quota_bytes) = (count + 1, new_bytes);
        }
        // The slab grows by doubling, and never shrinks.
        let slab_bytes = 2 * (self.pending.len() + count) * size_of::<Option<Pending>>();
        self.slab_reservation.grow_to(slab_bytes).ok()?;
        let quota = self.client.pending_bytes.clone();
        let permit = quota.try_acquire_many_owned(quota_bytes as u32).ok()?;
        let reservation = self.client.memory.reserve(quota_bytes).ok()?;
        // A slice of the request would keep all of it allocated, outside the quota.
        let mut buffer = Vec::with_capacity(quota_bytes - count * PENDING_OVERHEAD_BYTES);
        for submission in &submissions[..count] {
            buffer.extend_from_slice(&submission.transfer);
        }
        Some((count, attach_guard(buffer, (permit, reservation))))
    }

    fn take_ordered(&mut self, positions: Vec<(usize, u32)>) -> Vec<OrderedSubmission> {
        let (now, latencies) = (Instant::now(), self.api.metrics.receipt_seconds.local());
        let mut ordered = Vec::with_capacity(positions.len());
        for (slot, position) in positions {
            if let Some(pending) = self.pending.try_remove(slot) {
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
        if let Some(pending) = self.pending.try_remove(slot) {
            if answer == Answer::Expired {
                results.expired_keys.push(pending.transfer.to_ref().into());
            }
            self.add_answer(results, pending.tag, answer);
        }
    }

    fn add_answer(&self, results: &mut Results, tag: u64, answer: Answer) {
        self.api.results.record_answer(&answer);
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
    }
}

fn to_answer(refusal: Refusal) -> Answer {
    match refusal {
        Refusal::InvalidSignature => Answer::Invalid(TransferError::InvalidSignature.to_string()),
        Refusal::Overloaded => Answer::Busy(BusyReason::Overloaded),
        Refusal::Behind => Answer::Busy(BusyReason::Behind),
        Refusal::TooEarly => Answer::Busy(BusyReason::TooEarly),
        Refusal::PastDeadline => Answer::Busy(BusyReason::PastDeadline),
    }
}
