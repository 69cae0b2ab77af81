//! Packet loss under TCP: a message is never lost, but it waits for its retransmissions.

use fastrand::Rng;

use crate::random::create_stream;
use crate::scenario::Scenario;
use crate::time::{MILLISECOND, Micros};

/// What Linux adds to the round trip, at least, for its retransmission timeout.
const MIN_TIMEOUT_MARGIN: Micros = 200 * MILLISECOND;

pub(super) struct PacketLoss {
    loss_ppm: u32,
    packet_bytes: u64,
    random: Rng,
}

impl PacketLoss {
    /// Returns `None` if the scenario loses no packet.
    pub fn new(scenario: &Scenario) -> Option<Self> {
        (scenario.network.packet_loss_ppm > 0).then(|| Self {
            loss_ppm: scenario.network.packet_loss_ppm,
            packet_bytes: scenario.network.packet_bytes,
            random: create_stream(scenario.seed, "packet loss"),
        })
    }

    /// Returns the delay that losses add to a message of `byte_count` bytes.
    ///
    /// The acknowledgement of a later packet reveals a loss after a round trip and a reordering
    /// window. The loss of the last packet or of a retransmission takes a timeout, which doubles.
    pub fn draw_recovery_time(&mut self, byte_count: u64, round_trip: Micros) -> Micros {
        let mut longest = 0;
        for later_packet_count in 0..byte_count.div_ceil(self.packet_bytes) {
            let (mut delay, mut timeout) = (0, round_trip + MIN_TIMEOUT_MARGIN);
            while self.random.u32(..1_000_000) < self.loss_ppm {
                if delay == 0 && later_packet_count > 0 {
                    delay = round_trip + round_trip / 4;
                } else {
                    delay += timeout;
                    timeout *= 2;
                }
            }
            longest = longest.max(delay);
        }
        longest
    }
}
