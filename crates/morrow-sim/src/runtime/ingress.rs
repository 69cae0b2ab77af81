//! The bulk data that waits for one machine's link and network thread.
//!
//! A short backlog is served in order of arrival. A long one does not exist at the receiver: TCP
//! keeps it in the sockets of the senders that cause it, and the connections that have data share
//! the receiver equally. A flood therefore slows the other connections, but does not queue before them.

use crate::scenario::Scenario;
use crate::time::Micros;

/// What one message needs from the receiver.
pub(super) struct BulkMessage {
    pub from: usize,
    pub link_cost_ns: u64,
    pub thread_cost_ns: u64,
    /// When the network thread has handled it, if it takes bulk data in order of arrival.
    pub thread_end_ns: u64,
}

#[derive(Clone)]
pub(super) struct IngressQueue {
    /// The longest backlog that is in the network, and so delays every connection.
    max_queue_ns: u64,
    /// When the link has carried all messages so far.
    link_free_ns: u64,
    /// By sender, when its latest message is received.
    received_ns: Vec<u64>,
}

impl IngressQueue {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            max_queue_ns: scenario.network.max_ingress_control_delay_ms * 1_000_000,
            link_free_ns: 0,
            received_ns: vec![0; scenario.count_processes()],
        }
    }

    /// Returns the time from which the connection of `from` takes another message.
    #[inline]
    pub fn get_ready_time(&self, from: usize) -> Micros {
        self.received_ns[from].saturating_sub(self.max_queue_ns) / 1_000
    }

    /// Returns when the machine has received a `message` that reaches it at `now_ns`.
    #[inline]
    pub fn enqueue_message(&mut self, now_ns: u64, message: &BulkMessage) -> u64 {
        self.link_free_ns = (self.link_free_ns + message.link_cost_ns).max(now_ns);
        let mut end_ns = self.link_free_ns.max(message.thread_end_ns);
        let previous_ns = std::mem::take(&mut self.received_ns[message.from]);
        let start_ns = previous_ns.max(now_ns + self.max_queue_ns);
        if start_ns < end_ns {
            let other_count = self.received_ns.iter().filter(|ns| **ns > now_ns).count();
            // Under a backlog, received bulk data may get only half of the network thread.
            let cost_ns = message.link_cost_ns.max(2 * message.thread_cost_ns);
            end_ns = end_ns.min(start_ns + cost_ns * (other_count as u64 + 1));
        }
        self.received_ns[message.from] = end_ns.max(previous_ns);
        self.received_ns[message.from]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_leaves_another_connection_an_equal_share() {
        let mut scenario = Scenario::default();
        scenario.network.max_ingress_control_delay_ms = 45;
        let mut queue = IngressQueue::new(&scenario);
        let mut enqueue_message = |from, cost_ms: u64| {
            let message = BulkMessage {
                from,
                link_cost_ns: cost_ms * 1_000_000,
                thread_cost_ns: 0,
                thread_end_ns: 0,
            };
            queue.enqueue_message(0, &message) / 1_000_000
        };
        let flood_ms = Vec::from_iter((0..300).map(|index| enqueue_message(index % 3, 10)));
        assert_eq!(flood_ms, Vec::from_iter((10..=3_000).step_by(10)));
        assert_eq!(enqueue_message(3, 10), 45 + 4 * 10);
        assert_eq!(enqueue_message(3, 10), 45 + 8 * 10);
    }
}
