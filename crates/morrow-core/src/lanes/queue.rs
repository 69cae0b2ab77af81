//! Submitted transfers that are in no batch yet. Clients take turns, and none can fill the queue.
//!
//! The queue absorbs a burst. Under lasting overload it would only add delay, until transfers
//! expire in it, so a congested client may queue only what it drains in about two periods.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use morrow_types::{MAX_BATCH_BYTES, Transfer};

use crate::io::Ticket;

/// The limit on all queued bytes. A client may queue only as much as remains free, so one client
/// gets half of it, and a new client always finds room.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// What a congested client may always queue, so that batches stay full.
const MIN_CONGESTED_BYTES: usize = MAX_BATCH_BYTES;
const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
struct ClientQueue {
    submissions: VecDeque<(Ticket, Transfer)>,
    byte_count: usize,
    /// The limit after a period in which the client was refused or its queue was never empty.
    congested_bytes: Option<usize>,
    period: Period,
}

#[derive(Default)]
struct Period {
    started_at: Duration,
    drained_bytes: usize,
    has_emptied: bool,
    has_refused: bool,
}

impl ClientQueue {
    fn advance_period(&mut self, now: Duration) {
        if now < self.period.started_at + PERIOD {
            return;
        }
        let next = Period {
            started_at: now,
            ..Period::default()
        };
        let period = std::mem::replace(&mut self.period, next);
        let is_idle = self.submissions.is_empty() && now >= period.started_at + 2 * PERIOD;
        let has_emptied = period.has_emptied || self.submissions.is_empty();
        let is_congested = !is_idle && (period.has_refused || !has_emptied);
        self.congested_bytes =
            is_congested.then(|| MIN_CONGESTED_BYTES.max(2 * period.drained_bytes));
        self.submissions.shrink_to(2 * self.submissions.len());
    }
}

#[derive(Default)]
pub(super) struct SubmissionQueue {
    clients: BTreeMap<u8, ClientQueue>,
    /// The clients with a non-empty queue, in turn order.
    turns: VecDeque<u8>,
    byte_count: usize,
}

fn get_length(transfer: &Transfer) -> usize {
    transfer.to_ref().as_bytes().len()
}

impl SubmissionQueue {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn len(&self) -> usize {
        let queues = self.clients.values();
        queues.map(|queue| queue.submissions.len()).sum()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether the client of `ticket` may push another transfer, and records a refusal.
    pub fn check_room(&mut self, now: Duration, ticket: Ticket) -> bool {
        let queue = self.clients.entry(ticket.get_client()).or_default();
        queue.advance_period(now);
        let free_bytes = MAX_QUEUED_BYTES.saturating_sub(self.byte_count);
        let has_room =
            queue.byte_count < free_bytes.min(queue.congested_bytes.unwrap_or(usize::MAX));
        queue.period.has_refused |= !has_room;
        has_room
    }

    /// Removes the newest submission of the client of `ticket`, if it has over twice its congested
    /// limit. The burst that began an overload could otherwise wait for minutes.
    pub fn pop_excess(&mut self, ticket: Ticket) -> Option<Ticket> {
        let queue = self.clients.get_mut(&ticket.get_client())?;
        if queue.byte_count <= 2 * queue.congested_bytes? {
            return None;
        }
        let (ticket, transfer) = queue.submissions.pop_back()?;
        queue.byte_count -= get_length(&transfer);
        self.byte_count -= get_length(&transfer);
        Some(ticket)
    }

    pub fn push(&mut self, ticket: Ticket, transfer: Transfer) {
        let queue = self.clients.entry(ticket.get_client()).or_default();
        if queue.submissions.is_empty() {
            self.turns.push_back(ticket.get_client());
        }
        queue.byte_count += get_length(&transfer);
        self.byte_count += get_length(&transfer);
        queue.submissions.push_back((ticket, transfer));
    }

    /// Removes the oldest submission of the next client, unless it is longer than `max_bytes`.
    pub fn pop(&mut self, max_bytes: usize) -> Option<(Ticket, Transfer)> {
        let queue = self.clients.get_mut(self.turns.front()?)?;
        let (ticket, transfer) =
            (queue.submissions).pop_front_if(|(_, transfer)| get_length(transfer) <= max_bytes)?;
        queue.byte_count -= get_length(&transfer);
        queue.period.drained_bytes += get_length(&transfer);
        self.byte_count -= get_length(&transfer);
        if queue.submissions.is_empty() {
            queue.period.has_emptied = true;
            self.turns.pop_front();
        } else {
            self.turns.rotate_left(1);
        }
        Some((ticket, transfer))
    }
}

#[cfg(test)]
mod tests {
    use morrow_types::{MAX_MEMO_BYTES, TransferId};

    use super::*;

    const FLOODER: Ticket = Ticket(0);
    const BANK: Ticket = Ticket(1 << Ticket::CLIENT_SHIFT);

    fn create_transfer() -> Transfer {
        // An id, zero keys and amount, a currency, the memo's length, the memo and a signature.
        let id = TransferId::new(0, &[0; 10]);
        let memo_length = (MAX_MEMO_BYTES as u16).to_le_bytes();
        let parts: [&[u8]; 5] = [
            id.as_bytes(),
            &[0; 72],
            b"EUR",
            &memo_length,
            &[0; MAX_MEMO_BYTES + 64],
        ];
        Transfer::decode(parts.concat().into()).unwrap()
    }

    /// Returns the number of transfers that were admitted.
    fn fill_queue(queue: &mut SubmissionQueue, seconds: u64, ticket: Ticket) -> usize {
        let (transfer, previous_count) = (create_transfer(), queue.len());
        while queue.check_room(Duration::from_secs(seconds), ticket) {
            queue.push(ticket, transfer.clone());
        }
        queue.len() - previous_count
    }

    #[test]
    fn flooding_client_neither_excludes_nor_delays_another() {
        let mut queue = SubmissionQueue::default();
        let flood_count = fill_queue(&mut queue, 0, FLOODER);
        assert_eq!(queue.get_byte_count() >> 20, 16);
        assert!(fill_queue(&mut queue, 0, BANK) >= flood_count / 2);
        let tickets = [(); 4].map(|()| queue.pop(MAX_BATCH_BYTES).unwrap().0);
        assert_eq!(tickets, [FLOODER, BANK, FLOODER, BANK]);
    }

    #[test]
    fn only_a_congested_client_loses_the_excess_of_its_burst() {
        let mut queue = SubmissionQueue::default();
        fill_queue(&mut queue, 0, FLOODER);
        assert_eq!(queue.pop_excess(FLOODER), None);
        fill_queue(&mut queue, 1, FLOODER);
        while queue.pop_excess(FLOODER).is_some() {}
        let length = get_length(&create_transfer());
        assert_eq!(queue.len(), 2 * MIN_CONGESTED_BYTES / length);
        assert_eq!(queue.get_byte_count(), queue.len() * length);
    }

    #[test]
    fn lasting_overload_shortens_the_queue_until_it_ends() {
        let mut queue = SubmissionQueue::default();
        for second in 0..20 {
            fill_queue(&mut queue, second, FLOODER);
            (0..400).for_each(|_| drop(queue.pop(MAX_BATCH_BYTES)));
        }
        assert_eq!(
            (fill_queue(&mut queue, 20, FLOODER), queue.len()),
            (400, 800)
        );
        while queue.pop(MAX_BATCH_BYTES).is_some() {}
        fill_queue(&mut queue, 22, FLOODER);
        assert_eq!(queue.get_byte_count() >> 20, 16);
    }
}
