//! Passes the machine's replies to the sessions that own their tickets, off the consensus thread.
//!
//! The queues have no limit of their own: each entry answers a submission within a client's quota.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use morrow_api::Answer;
use morrow_core::{Refusal, Ticket};
use morrow_types::DurableBlock;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::client::Client;
use crate::lock::Mutex;

/// A ticket is a session id followed by the index of a slot in that session.
const SLOT_BITS: u32 = 19;
pub const MAX_SESSION_SLOTS: usize = 1 << SLOT_BITS;
/// A session id is the client's index, a zero bit for [`Ticket::OWN_BANK`], and a serial number.
const SERIAL_BITS: u32 = Ticket::OWN_BANK.ilog2() - SLOT_BITS;

/// An output of the machine that concerns clients.
pub enum Reply {
    Block(Arc<DurableBlock>, Vec<(Ticket, u32)>),
    Lookup(Ticket),
    Refusal(Ticket, Refusal),
}

impl Reply {
    pub fn is_block(&self) -> bool {
        matches!(self, Self::Block(..))
    }
}

pub struct ReplySender(UnboundedSender<Vec<Reply>>);

impl ReplySender {
    pub fn send(&self, mut replies: Vec<Reply>) {
        replies.retain(|reply| !matches!(reply, Reply::Block(_, tickets) if tickets.is_empty()));
        if !replies.is_empty() {
            // The router ends only with the process.
            let _ = self.0.send(replies);
        }
    }
}

/// News about the submissions in some slots of a session.
pub enum SessionEvent {
    /// Each slot with its position in the block.
    Ordered(Arc<DurableBlock>, Vec<(usize, u32)>),
    Answered(usize, Box<Answer>),
    Refused(usize, Refusal),
    NeedsLookup(usize),
}

#[derive(Default)]
pub struct Router {
    clients: Vec<Arc<Client>>,
    sessions: Mutex<HashMap<u64, UnboundedSender<SessionEvent>>>,
    next_serial: AtomicU64,
}

pub fn create_ticket(session_id: u64, slot: usize, is_own_bank: bool) -> Ticket {
    let flag = if is_own_bank { Ticket::OWN_BANK } else { 0 };
    Ticket(session_id << SLOT_BITS | flag | slot as u64)
}

fn split_ticket(ticket: Ticket) -> (u64, usize) {
    (
        (ticket.0 & !Ticket::OWN_BANK) >> SLOT_BITS,
        ticket.0 as usize % MAX_SESSION_SLOTS,
    )
}

impl Router {
    pub fn spawn(clients: Vec<Arc<Client>>) -> (Arc<Self>, ReplySender) {
        let (sender, receiver) = unbounded_channel();
        let router = Arc::new(Self {
            clients,
            ..Self::default()
        });
        tokio::spawn(router.clone().route_replies(receiver));
        (router, ReplySender(sender))
    }

    /// Returns an id that was not used in the last 2^34 sessions, so that a late reply cannot
    /// reach another session.
    pub fn add_session(&self, client_index: usize, events: UnboundedSender<SessionEvent>) -> u64 {
        let mut sessions = self.sessions.lock();
        loop {
            let serial = self.next_serial.fetch_add(1, Ordering::Relaxed) % (1 << SERIAL_BITS);
            let id = (client_index as u64) << (Ticket::CLIENT_SHIFT - SLOT_BITS) | serial;
            if let Entry::Vacant(entry) = sessions.entry(id) {
                entry.insert(events);
                return id;
            }
        }
    }

    pub fn remove_session(&self, id: u64) {
        self.sessions.lock().remove(&id);
    }

    async fn route_replies(self: Arc<Self>, mut receiver: UnboundedReceiver<Vec<Reply>>) {
        while let Some(replies) = receiver.recv().await {
            replies
                .into_iter()
                .for_each(|reply| self.route_reply(reply));
        }
    }

    fn route_reply(&self, reply: Reply) {
        match reply {
            Reply::Block(block, receipts) => {
                let mut groups: BTreeMap<u64, Vec<(usize, u32)>> = BTreeMap::new();
                for (ticket, position) in receipts {
                    let (id, slot) = split_ticket(ticket);
                    groups.entry(id).or_default().push((slot, position));
                }
                for (id, positions) in groups {
                    self.send_event(id, SessionEvent::Ordered(block.clone(), positions));
                }
            }
            Reply::Lookup(ticket) => {
                let (id, slot) = split_ticket(ticket);
                self.send_event(id, SessionEvent::NeedsLookup(slot));
            }
            Reply::Refusal(ticket, refusal) => {
                // A client that has ended its session is charged too.
                if refusal == Refusal::InvalidSignature {
                    self.clients[(ticket.0 >> Ticket::CLIENT_SHIFT) as usize]
                        .charge_invalid_signature();
                }
                let (id, slot) = split_ticket(ticket);
                self.send_event(id, SessionEvent::Refused(slot, refusal));
            }
        }
    }

    /// The event is dropped if the client has gone.
    fn send_event(&self, session_id: u64, event: SessionEvent) {
        if let Some(events) = self.sessions.lock().get(&session_id) {
            let _ = events.send(event);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Limits;
    use crate::metrics::Metrics;

    #[test]
    fn many_invalid_signatures_pause_only_their_client() {
        let clients = Client::create_all(&Limits::default(), 32, &Metrics::new().unwrap());
        let router = Router {
            clients,
            ..Router::default()
        };
        for (index, count, is_paused) in [(1, 1000, true), (2, 50, false), (0, 0, false)] {
            let id = router.add_session(index, unbounded_channel().0);
            router.remove_session(id);
            for slot in 0..count {
                let ticket = create_ticket(id, slot, false);
                router.route_reply(Reply::Refusal(ticket, Refusal::InvalidSignature));
            }
            assert_eq!(router.clients[index].is_paused(), is_paused);
        }
    }
}
