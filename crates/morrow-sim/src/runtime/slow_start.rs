//! The congestion window of a TCP connection whose round trip has suddenly become long.
//!
//! The late acknowledgements cause a retransmission timeout, so the connection starts again with a
//! small window. That doubles only in a round trip in which the sender has filled it.

use crate::time::Micros;

const INITIAL_WINDOW_BYTES: u64 = 10 * 1_448;

#[derive(Clone, Copy, Default)]
pub(super) struct SlowStart {
    doubling_count: u32,
    /// The start of the latest round trip that carries data, which may be in the future.
    round_at: Micros,
    sent_bytes: u64,
}

impl SlowStart {
    /// Returns how long the last of `byte_count` bytes that are written at `now` waits for the window.
    pub fn enqueue_bytes(&mut self, now: Micros, round_trip: Micros, byte_count: u64) -> Micros {
        if now >= self.round_at + round_trip {
            (self.round_at, self.sent_bytes) = (now, 0);
        }
        self.sent_bytes += byte_count;
        while self.sent_bytes > INITIAL_WINDOW_BYTES << self.doubling_count {
            self.sent_bytes -= INITIAL_WINDOW_BYTES << self.doubling_count;
            self.doubling_count += 1;
            self.round_at += round_trip;
        }
        self.round_at.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_window_doubles_in_each_round_trip() {
        let mut connection = SlowStart::default();
        let waits = [(); 8].map(|()| connection.enqueue_bytes(1_000, 100, INITIAL_WINDOW_BYTES));
        assert_eq!(waits, [0, 100, 100, 200, 200, 200, 200, 300]);
    }
}
