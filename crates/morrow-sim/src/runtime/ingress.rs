//! The receive path of one honest machine, which takes bulk data at a limited rate.

use morrow_types::Channel;

use super::hardware::Hardware;
use crate::scenario::NetworkSettings;
use crate::time::{MILLISECOND, Micros};

pub(super) struct Ingress {
    picoseconds_per_byte: u64,
    max_control_delay: Micros,
    /// When the bulk data that has arrived so far is processed.
    bulk_free_ns: u64,
    /// The latest time given to a control message, which keeps them in order.
    control_free: Micros,
}

impl Ingress {
    /// Returns `None` if `network` sets no limit.
    pub fn new(network: &NetworkSettings, hardware: &Hardware) -> Option<Self> {
        Some(Self {
            picoseconds_per_byte: hardware.scale_job_cost(8_000_000 / network.ingress_mbit_s?),
            max_control_delay: network.max_ingress_control_delay_ms * MILLISECOND,
            bulk_free_ns: 0,
            control_free: 0,
        })
    }

    /// Returns when the validator gets a message that arrives at `now`. A control message bypasses
    /// the bulk queue, but competes with it for CPU time.
    pub fn enqueue_message(&mut self, now: Micros, channel: Channel, byte_count: u64) -> Micros {
        if channel == Channel::Bulk {
            let duration_ns = byte_count * self.picoseconds_per_byte / 1_000;
            self.bulk_free_ns = self.bulk_free_ns.max(now * 1_000) + duration_ns;
            return self.bulk_free_ns / 1_000;
        }
        let time = (self.bulk_free_ns / 1_000).clamp(now, now + self.max_control_delay);
        self.control_free = self.control_free.max(time);
        self.control_free
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn bulk_backlog_delays_control_messages_up_to_the_limit() {
        let mut scenario = Scenario::default();
        scenario.machine.slow_machine_percent = 0;
        scenario.network.ingress_mbit_s = Some(8);
        let mut ingress = Ingress::new(&scenario.network, &Hardware::new(&scenario, 0)).unwrap();
        assert_eq!(ingress.enqueue_message(0, Channel::Bulk, 10_000), 10_000);
        assert_eq!(ingress.enqueue_message(0, Channel::Control, 100), 10_000);
        assert_eq!(ingress.enqueue_message(0, Channel::Bulk, 90_000), 100_000);
        assert_eq!(ingress.enqueue_message(0, Channel::Control, 100), 45_000);
        assert_eq!(
            ingress.enqueue_message(200_000, Channel::Control, 100),
            200_000
        );
    }
}
