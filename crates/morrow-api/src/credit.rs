//! Divides the rate of a validator's lane among its submit streams. It has no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::HEARTBEAT_INTERVAL;

/// Other banks together get at least the lane's rate divided by this.
const MIN_SHARE_DIVISOR: u64 = 16;

/// Names a stream of submissions.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CreditStream {
    /// Whether the client belongs to the validator's own bank.
    pub is_own_bank: bool,
    /// The client that has opened it.
    pub client_index: usize,
    /// Unique among the client's streams.
    pub stream_id: u64,
}

/// The bytes per second of those that share one capacity.
#[derive(Default)]
struct Usage {
    rates: BTreeMap<u64, u64>,
    total_rate: u64,
}

impl Usage {
    fn add_rate(&mut self, key: u64, rate: u64) {
        *self.rates.entry(key).or_default() += rate;
        self.total_rate += rate;
    }

    /// Returns what the others leave unused of `capacity`, and at least an equal share.
    fn get_share(&self, key: u64, capacity: u64) -> u64 {
        let rate = self.rates.get(&key).copied();
        let equal_share = capacity.div_ceil(self.rates.len() as u64 + u64::from(rate.is_none()));
        equal_share.max(capacity.saturating_sub(self.total_rate - rate.unwrap_or(0)))
    }
}

/// Divides first among the clients, and then among each one's streams, so that further streams gain
/// a client nothing. The clients of the validator's own bank come first.
#[derive(Default)]
pub struct CreditDivider {
    period_started_at: Duration,
    /// The bytes of the current period.
    byte_counts: BTreeMap<CreditStream, u64>,
    /// The previous period's clients, of other banks and of the own bank.
    clients: [Usage; 2],
    /// By client index, its streams in that period.
    streams: BTreeMap<usize, Usage>,
}

impl CreditDivider {
    /// Counts transfers that have arrived on `stream`.
    pub fn record_bytes(&mut self, stream: CreditStream, byte_count: usize) {
        *self.byte_counts.entry(stream).or_default() += byte_count as u64;
    }

    /// Starts a new period of measurement, if one is due at `now`.
    pub fn advance_time(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.period_started_at);
        if elapsed < HEARTBEAT_INTERVAL {
            return;
        }
        (self.period_started_at, self.clients, self.streams) =
            (now, Default::default(), BTreeMap::new());
        for (stream, byte_count) in std::mem::take(&mut self.byte_counts) {
            let rate = byte_count * 1000 / elapsed.as_millis() as u64;
            self.clients[usize::from(stream.is_own_bank)]
                .add_rate(stream.client_index as u64, rate);
            (self.streams.entry(stream.client_index).or_default()).add_rate(stream.stream_id, rate);
        }
    }

    /// Returns the part of `lane_rate` that `stream` gets, both in bytes per second.
    pub fn get_credit(&self, stream: CreditStream, lane_rate: u64) -> u64 {
        let reserved_rate = if stream.is_own_bank {
            0
        } else {
            self.clients[1].total_rate
        };
        let capacity = (lane_rate.saturating_sub(reserved_rate)).max(lane_rate / MIN_SHARE_DIVISOR);
        let clients = &self.clients[usize::from(stream.is_own_bank)];
        let client_rate = clients.get_share(stream.client_index as u64, capacity);
        (self.streams.get(&stream.client_index)).map_or(client_rate, |streams| {
            streams.get_share(stream.stream_id, client_rate)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Client 0 is the own bank's.
    fn create_stream(client_index: usize, stream_id: u64) -> CreditStream {
        CreditStream {
            is_own_bank: client_index == 0,
            client_index,
            stream_id,
        }
    }

    #[test]
    fn flood_leaves_the_own_bank_everything_and_another_bank_an_equal_share() {
        let mut divider = CreditDivider::default();
        let streams = [0, 1, 2].map(|client_index| create_stream(client_index, 0));
        for (stream, byte_count) in streams.into_iter().zip([400, 1_000_000, 100]) {
            divider.record_bytes(stream, byte_count);
        }
        for (second, expected) in [(1, [1000, 500, 300]), (2, [1000; 3])] {
            divider.advance_time(Duration::from_secs(second));
            assert_eq!(
                streams.map(|stream| divider.get_credit(stream, 1000)),
                expected
            );
        }
    }

    #[test]
    fn many_streams_of_one_client_share_its_part() {
        let mut divider = CreditDivider::default();
        for stream_id in 0..100 {
            divider.record_bytes(create_stream(1, stream_id), 1_000);
        }
        divider.record_bytes(create_stream(2, 0), 500);
        divider.advance_time(Duration::from_secs(1));
        let credits = [1, 2].map(|client| divider.get_credit(create_stream(client, 0), 1000));
        assert_eq!(credits, [5, 500]);
    }
}
