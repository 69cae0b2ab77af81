//! The one thread through which all packets of an honest machine pass, in both directions.
//!
//! It stands for a virtual machine's tunnel, or for the kernel's work on one interface queue.

use crate::preemption::{PreemptionSchedule, ThreadKind};
use crate::scenario::Scenario;

/// Segmentation offload lets the thread handle this many bytes of one connection as one packet.
const SEGMENT_BYTES: u64 = 60_000;

/// Traffic that keeps its order, and that cannot starve the other classes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TrafficClass {
    Control,
    BulkEgress,
    BulkIngress,
}

pub(super) struct NetworkThread {
    packet_ns: u64,
    kibibyte_ns: u64,
    /// TCP's windows keep the rest of a backlog in the senders' sockets.
    max_queue_ns: u64,
    /// When all work so far is done.
    free_ns: u64,
    /// When the work of each class is done.
    class_free_ns: [u64; 3],
    /// The total time of its work.
    pub busy_ns: u64,
    preemption: PreemptionSchedule,
}

impl NetworkThread {
    pub fn new(scenario: &Scenario, process: u16, cpu_time_percent: u64) -> Self {
        Self {
            packet_ns: scenario.machine.packet_cost_ns * cpu_time_percent / 100,
            kibibyte_ns: scenario.machine.kibibyte_cost_ns * cpu_time_percent / 100,
            max_queue_ns: scenario.network.max_ingress_control_delay_ms * 1_000_000,
            free_ns: 0,
            class_free_ns: [0; 3],
            busy_ns: 0,
            preemption: PreemptionSchedule::new(scenario, process, ThreadKind::Network),
        }
    }

    /// Returns when the thread has handled a message that reaches it at `now_ns`.
    ///
    /// `previous_ns` is that time for the previous message of the connection. If that message is
    /// still queued, the two share a packet.
    #[inline]
    pub fn enqueue_message(
        &mut self,
        now_ns: u64,
        class: TrafficClass,
        byte_count: u64,
        previous_ns: u64,
    ) -> u64 {
        let is_coalesced = previous_ns > now_ns;
        let packet_count = byte_count / SEGMENT_BYTES + u64::from(!is_coalesced);
        let cost_ns = packet_count * self.packet_ns + byte_count * self.kibibyte_ns / 1_024;
        self.busy_ns += cost_ns;
        self.free_ns = self
            .preemption
            .find_end_ns(self.free_ns.max(now_ns), cost_ns);
        // Under a backlog, each direction of bulk data gets at least half of the thread.
        let is_control = class == TrafficClass::Control;
        let shared_cost_ns = if is_control { cost_ns } else { 2 * cost_ns };
        let class_free_ns = &mut self.class_free_ns[class as usize];
        let latest_start_ns = (*class_free_ns).max(now_ns + self.max_queue_ns);
        *class_free_ns = self.free_ns;
        if latest_start_ns < self.free_ns {
            let latest_end_ns = self.preemption.find_end_ns(latest_start_ns, shared_cost_ns);
            *class_free_ns = self.free_ns.min(latest_end_ns);
        }
        if is_control && is_coalesced {
            previous_ns + cost_ns
        } else {
            *class_free_ns
        }
    }
}

#[cfg(test)]
mod tests {
    use super::TrafficClass::{BulkEgress, BulkIngress, Control};
    use super::*;

    const MILLISECOND_NS: u64 = 1_000_000;

    fn create_thread(packet_cost_ns: u64, kibibyte_cost_ns: u64) -> NetworkThread {
        let mut scenario = Scenario::default();
        scenario.machine.packet_cost_ns = packet_cost_ns;
        scenario.machine.kibibyte_cost_ns = kibibyte_cost_ns;
        scenario.network.max_ingress_control_delay_ms = 45;
        scenario.machine.preemption_percent = 0;
        NetworkThread::new(&scenario, 0, 100)
    }

    #[test]
    fn bulk_backlog_delays_other_classes_up_to_the_limit() {
        let mut thread = create_thread(0, MILLISECOND_NS);
        let mut enqueue_message = |now_ms, class, kibibytes: u64| {
            thread.enqueue_message(now_ms * MILLISECOND_NS, class, kibibytes << 10, 0)
                / MILLISECOND_NS
        };
        assert_eq!(enqueue_message(0, BulkIngress, 10), 10);
        assert_eq!(enqueue_message(0, Control, 0), 10);
        assert_eq!(enqueue_message(0, BulkIngress, 90), 100);
        assert_eq!(enqueue_message(0, Control, 0), 45);
        assert_eq!(enqueue_message(0, BulkEgress, 5), 55);
        assert_eq!(enqueue_message(200, Control, 0), 200);
    }

    #[test]
    fn message_shares_the_packet_that_its_connection_has_queued() {
        let mut thread = create_thread(100, 0);
        assert_eq!(thread.enqueue_message(0, Control, 200, 0), 100);
        assert_eq!(thread.enqueue_message(0, Control, 200, 0), 200);
        assert_eq!(thread.enqueue_message(0, Control, 200, 100), 100);
        assert_eq!(thread.enqueue_message(100, Control, 200, 100), 300);
    }
}
