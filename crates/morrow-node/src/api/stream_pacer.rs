//! Paces the bytes of all block streams, so that they leave the link to votes and receipts.

use std::time::Duration;

use morrow_core::{Ticket, TokenBucket};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Every stream wakes at each block, just when its receipts leave. A longer burst would queue
/// before those.
const BURST: Duration = Duration::from_millis(10);

/// Peers' downloads take the same link, and so count toward the rate. They add at most this
/// multiple of the streams' own bytes, which leaves streams a quarter of the rate.
const MAX_PEER_BYTE_FACTOR: usize = 3;

/// The source of a pacer's inputs, which a new epoch or a reload can change.
pub trait StreamPolicy: Send + Sync {
    /// Returns the bytes per second of all streams together.
    fn get_byte_rate(&self) -> usize;
    fn is_own_bank(&self, client_index: usize) -> bool;
    /// Returns the total size of the blocks that peers have downloaded.
    fn count_peer_bytes(&self) -> u64;
}

/// Each lock is fair. Clients therefore take turns however many streams each has, and all other
/// banks together get as many turns as a client of the own bank.
pub struct StreamPacer {
    policy: Box<dyn StreamPolicy>,
    client_turns: Vec<Mutex<()>>,
    other_banks_turn: Mutex<()>,
    /// With the peers' bytes that it has accounted for.
    bucket: Mutex<(TokenBucket, u64)>,
    created_at: Instant,
}

impl StreamPacer {
    pub fn new(policy: impl StreamPolicy + 'static) -> Self {
        Self {
            policy: Box::new(policy),
            client_turns: (0..Ticket::MAX_CLIENT_COUNT)
                .map(|_| Mutex::default())
                .collect(),
            other_banks_turn: Mutex::default(),
            bucket: Mutex::default(),
            created_at: Instant::now(),
        }
    }

    /// Waits until a stream of `client_index` may send `byte_count` bytes.
    pub async fn acquire_bytes(&self, client_index: usize, byte_count: usize) {
        let _client_turn = self.client_turns[client_index].lock().await;
        let _other_banks_turn = match self.policy.is_own_bank(client_index) {
            true => None,
            false => Some(self.other_banks_turn.lock().await),
        };
        let (bucket, accounted_bytes) = &mut *self.bucket.lock().await;
        let ready_at = self.created_at + bucket.get_ready_time(BURST);
        if ready_at > Instant::now() {
            sleep_until(ready_at).await;
        }
        let (byte_rate, peer_bytes) = (self.policy.get_byte_rate(), self.policy.count_peer_bytes());
        // Downloads beyond one second of the rate have long left the link.
        let owed_bytes = (peer_bytes - *accounted_bytes).min(byte_rate as u64) as usize;
        let paid_bytes = owed_bytes.min(byte_count * MAX_PEER_BYTE_FACTOR);
        *accounted_bytes = peer_bytes - (owed_bytes - paid_bytes) as u64;
        bucket.charge(
            self.created_at.elapsed(),
            byte_count + paid_bytes,
            byte_rate,
        );
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    struct FixedPolicy {
        started_at: Instant,
        peer_byte_rate: u64,
    }

    impl StreamPolicy for FixedPolicy {
        fn count_peer_bytes(&self) -> u64 {
            self.started_at.elapsed().as_millis() as u64 * self.peer_byte_rate / 1000
        }

        fn get_byte_rate(&self) -> usize {
            100_000
        }

        fn is_own_bank(&self, client_index: usize) -> bool {
            client_index == 0
        }
    }

    /// Returns the kB/s of the own bank, of a client with one stream, and of one with four.
    async fn measure_rates(peer_byte_rate: u64) -> [usize; 3] {
        let pacer = StreamPacer::new(FixedPolicy {
            started_at: Instant::now(),
            peer_byte_rate,
        });
        let piece_counts = [0_usize; 3].map(Cell::new);
        let run_stream = async |client_index: usize| loop {
            pacer.acquire_bytes(client_index, 1000).await;
            piece_counts[client_index].update(|count| count + 1);
        };
        let streams = futures::future::join_all([0, 1, 2, 2, 2, 2].map(&run_stream));
        tokio::time::timeout(Duration::from_secs(40), streams)
            .await
            .unwrap_err();
        piece_counts.map(|count| (count.get() + 5) / 40)
    }

    #[tokio::test(start_paused = true)]
    async fn own_bank_gets_half_of_the_rate_and_further_streams_gain_nothing() {
        assert_eq!(measure_rates(0).await, [50, 25, 25]);
    }

    #[tokio::test(start_paused = true)]
    async fn downloads_of_peers_slow_the_streams_to_at_least_a_quarter() {
        assert_eq!(measure_rates(60_000).await, [20, 10, 10]);
        assert_eq!(measure_rates(900_000).await, [12, 6, 6]);
    }
}
