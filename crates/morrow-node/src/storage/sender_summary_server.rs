//! Serves the sender index of pruned blocks to members that lack it, fairly and at a limited rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use morrow_types::{Envelope, MAX_MEMBER_IDS, MemberId, Message, SenderSummaryQuery};

use super::Reader;
use crate::MIB;
use crate::fair_queue::FairQueue;
use crate::peer::{Destination, MeshHandle};
use crate::rate::RateLimiter;
use crate::threads::{Supervisor, ThreadClass};

/// A peer's queries beyond this rate of reads are dropped, so that costly ones delay no other peer.
const PEER_READ_BYTES_PER_SECOND: usize = MIB / 2;
/// What a query costs even if it reads nothing.
const MIN_READ_BYTES: usize = 16 * 1024;
/// The limit on the answers to all peers, which share the link with batches.
const UPLOAD_BYTES_PER_SECOND: usize = MIB / 4;

pub struct SenderSummaryServer(Arc<FairQueue<Arc<SenderSummaryQuery>>>);

impl SenderSummaryServer {
    pub fn spawn(supervisor: &Supervisor, reader: Reader, bulk: MeshHandle) -> Result<Self> {
        let queries = Arc::new(FairQueue::new(MAX_MEMBER_IDS, 1));
        let server = Self(queries.clone());
        let mut upload_limiter = RateLimiter::new(UPLOAD_BYTES_PER_SECOND);
        let mut read_limiters = BTreeMap::new();
        supervisor.spawn("summary-send", ThreadClass::Background, move || {
            loop {
                let (peer, query) = queries.pop();
                let read_limiter = (read_limiters.entry(peer))
                    .or_insert_with(|| RateLimiter::new(PEER_READ_BYTES_PER_SECOND));
                if !read_limiter.get_delay(Instant::now()).is_zero() {
                    continue;
                }
                let mut read_bytes = MIN_READ_BYTES;
                let page =
                    reader.read(|blocks| blocks.read_sender_summaries(&query, &mut read_bytes));
                read_limiter.charge(Instant::now(), read_bytes);
                if let Some(page) = page.flatten() {
                    let page_bytes = size_of_val(&page.sender_summaries[..])
                        + size_of_val(&page.timestamps_ms[..]);
                    upload_limiter.charge(Instant::now(), page_bytes);
                    let message = Envelope::new(0, Message::SenderSummaries(Arc::new(page)));
                    bulk.send(Destination::Peer(MemberId(peer as u16)), message);
                    bulk.flush();
                    std::thread::sleep(upload_limiter.get_delay(Instant::now()));
                }
            }
        })?;
        Ok(server)
    }

    /// Queues `query`, or drops it if `peer` has one queued.
    pub fn request_page(&self, peer: MemberId, query: Arc<SenderSummaryQuery>) {
        self.0.try_push(peer.as_usize(), query);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A download needs the same pages from f + 1 peers, so one peer's rate limits it.
    #[test]
    #[should_panic(expected = "known issue")]
    fn known_issue_timestamps_of_ten_years_are_fetched_within_an_hour() {
        let block_count = 10 * 365 * 86_400;
        let seconds = block_count * size_of::<u64>() / UPLOAD_BYTES_PER_SECOND;
        assert!(seconds <= 3_600, "known issue: they take {seconds} s");
    }
}
