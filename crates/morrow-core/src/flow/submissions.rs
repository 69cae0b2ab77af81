//! Submitted transfers that wait for the own lane's budget.
//!
//! The validator's own bank is served first, and other clients take turns of equal size in bytes.
//! When the queue is too long, the client with the most bytes loses its newest transfers, so a flood
//! displaces only itself.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_types::{MAX_TRANSFER_BYTES, Transfer};

use crate::io::Ticket;

/// The bytes of one client's turn. If a turn were one transfer, a flood of the largest ones would get
/// 25 times the share of a bank.
const TURN_BYTES: usize = MAX_TRANSFER_BYTES;

struct Submission {
    ticket: Ticket,
    transfer: Transfer,
    queued_at: Duration,
}

impl Submission {
    fn get_length(&self) -> usize {
        self.transfer.to_ref().as_bytes().len()
    }
}

/// The submissions of one client, of which there is at least one.
struct ClientQueue {
    client: u16,
    is_own_bank: bool,
    submissions: VecDeque<Submission>,
    byte_count: usize,
    /// The used part of its current or next turn.
    served_bytes: usize,
}

#[derive(Default)]
pub(crate) struct SubmissionQueue {
    /// In turn order, with those of the own bank first.
    clients: VecDeque<ClientQueue>,
    byte_count: usize,
}

impl SubmissionQueue {
    pub fn count_transfers(&self) -> usize {
        (self.clients.iter().map(|queue| queue.submissions.len())).sum()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns when the oldest submission was queued.
    pub fn get_oldest_time(&self) -> Option<Duration> {
        let oldest = self
            .clients
            .iter()
            .filter_map(|queue| queue.submissions.front());
        oldest.map(|submission| submission.queued_at).min()
    }

    /// Returns the position behind all clients that are served before or with `is_own_bank`.
    fn find_last_turn(&self, is_own_bank: bool) -> usize {
        (self.clients).partition_point(|queue| queue.is_own_bank >= is_own_bank)
    }

    pub fn push(&mut self, now: Duration, ticket: Ticket, transfer: Transfer) {
        let (client, is_own_bank) = (ticket.get_client(), ticket.is_own_bank());
        let position = self.clients.iter().position(|queue| queue.client == client);
        let position = position.unwrap_or_else(|| {
            let position = self.find_last_turn(is_own_bank);
            let queue = ClientQueue {
                client,
                is_own_bank,
                submissions: VecDeque::new(),
                byte_count: 0,
                served_bytes: 0,
            };
            self.clients.insert(position, queue);
            position
        });
        let submission = Submission {
            ticket,
            transfer,
            queued_at: now,
        };
        self.byte_count += submission.get_length();
        self.clients[position].byte_count += submission.get_length();
        self.clients[position].submissions.push_back(submission);
    }

    /// Removes the oldest submission of the next client, unless it is longer than `max_bytes`.
    pub fn pop(&mut self, max_bytes: usize) -> Option<(Ticket, Transfer)> {
        let queue = self.clients.front_mut()?;
        let submission = (queue.submissions).pop_front_if(|next| next.get_length() <= max_bytes)?;
        queue.served_bytes += submission.get_length();
        let needs_new_turn = queue.served_bytes >= TURN_BYTES && !queue.submissions.is_empty();
        queue.served_bytes %= TURN_BYTES;
        self.record_removal(0, &submission);
        if needs_new_turn && let Some(queue) = self.clients.pop_front() {
            (self.clients).insert(self.find_last_turn(queue.is_own_bank), queue);
        }
        Some((submission.ticket, submission.transfer))
    }

    /// Removes a submission if the queue holds more than `max_bytes`.
    pub fn pop_excess(&mut self, max_bytes: usize) -> Option<Ticket> {
        if self.byte_count <= max_bytes {
            return None;
        }
        let (position, queue) = (self.clients.iter_mut().enumerate())
            .max_by_key(|(_, queue)| (!queue.is_own_bank, queue.byte_count))?;
        let submission = queue.submissions.pop_back()?;
        self.record_removal(position, &submission);
        Some(submission.ticket)
    }

    /// Removes a submission from before `time` that waits behind the own bank, which could
    /// otherwise keep it waiting for ever.
    pub fn pop_overtaken(&mut self, time: Duration) -> Option<Ticket> {
        self.clients.front().filter(|queue| queue.is_own_bank)?;
        let (position, submission) = (self.clients.iter_mut().enumerate())
            .filter(|(_, queue)| !queue.is_own_bank)
            .find_map(|(position, queue)| {
                Some((
                    position,
                    (queue.submissions).pop_front_if(|next| next.queued_at < time)?,
                ))
            })?;
        self.record_removal(position, &submission);
        Some(submission.ticket)
    }

    fn record_removal(&mut self, position: usize, submission: &Submission) {
        self.byte_count -= submission.get_length();
        self.clients[position].byte_count -= submission.get_length();
        if self.clients[position].submissions.is_empty() {
            self.clients.remove(position);
        }
    }
}

#[cfg(test)]
mod tests {
    use morrow_types::{MAX_MEMO_BYTES, TransferId};

    use super::*;

    const FLOODER: Ticket = Ticket(0);
    const OTHER_BANK: Ticket = Ticket(1 << Ticket::CLIENT_SHIFT);
    const OWN_BANK: Ticket = Ticket(2 << Ticket::CLIENT_SHIFT | Ticket::OWN_BANK);

    fn create_transfer(memo_bytes: usize) -> Transfer {
        // An id, zero keys and amount, a currency, the memo's length, the memo and a signature.
        let id = TransferId::new(0, &[0; 10]);
        let memo_length = (memo_bytes as u16).to_le_bytes();
        let parts: [&[u8]; 5] = [
            id.as_bytes(),
            &[0; 72],
            b"EUR",
            &memo_length,
            &vec![0; memo_bytes + 64],
        ];
        Transfer::decode(parts.concat().into()).unwrap()
    }

    fn create_queue(tickets: &[Ticket]) -> SubmissionQueue {
        let mut queue = SubmissionQueue::default();
        for (second, ticket) in (0..).zip(tickets) {
            queue.push(
                Duration::from_secs(second),
                *ticket,
                create_transfer(MAX_MEMO_BYTES),
            );
        }
        queue
    }

    fn drain_queue(mut queue: SubmissionQueue) -> Vec<Ticket> {
        let tickets = std::iter::from_fn(|| Some(queue.pop(usize::MAX)?.0)).collect();
        assert_eq!((queue.get_byte_count(), queue.get_oldest_time()), (0, None));
        tickets
    }

    #[test]
    fn own_bank_is_served_first_and_other_clients_take_turns() {
        let queue = create_queue(&[FLOODER, FLOODER, FLOODER, OTHER_BANK, OWN_BANK, OWN_BANK]);
        assert_eq!(
            drain_queue(queue),
            [OWN_BANK, OWN_BANK, FLOODER, OTHER_BANK, FLOODER, FLOODER]
        );
    }

    #[test]
    fn small_transfers_get_as_many_bytes_as_large_ones() {
        let (mut queue, small) = (create_queue(&[FLOODER; 20]), create_transfer(0));
        (0..1000).for_each(|_| queue.push(Duration::ZERO, OTHER_BANK, small.clone()));
        let tickets = drain_queue(queue);
        let last_index = tickets.iter().rposition(|it| *it == FLOODER).unwrap();
        let served_bytes = (last_index - 19) * small.to_ref().as_bytes().len();
        assert_eq!(served_bytes / MAX_TRANSFER_BYTES, 19);
    }

    #[test]
    fn flood_displaces_only_itself() {
        let mut queue = create_queue(&[FLOODER, FLOODER, FLOODER, FLOODER, OTHER_BANK]);
        while queue.pop_excess(3 * MAX_TRANSFER_BYTES).is_some() {}
        assert_eq!(drain_queue(queue), [FLOODER, OTHER_BANK, FLOODER]);
    }

    #[test]
    fn own_bank_is_refused_last() {
        let mut queue = create_queue(&[OTHER_BANK, OWN_BANK, OWN_BANK, OWN_BANK]);
        while queue.pop_excess(2 * MAX_TRANSFER_BYTES).is_some() {}
        assert_eq!(drain_queue(queue), [OWN_BANK, OWN_BANK]);
    }

    #[test]
    fn only_old_submissions_behind_the_own_bank_are_overtaken() {
        let time = Duration::from_secs(2);
        assert_eq!(
            create_queue(&[OTHER_BANK, FLOODER]).pop_overtaken(time),
            None
        );
        let mut queue = create_queue(&[OWN_BANK, OTHER_BANK, FLOODER]);
        while queue.pop_overtaken(time).is_some() {}
        assert_eq!(drain_queue(queue), [OWN_BANK, FLOODER]);
    }
}
