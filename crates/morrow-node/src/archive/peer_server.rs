//! Serves stored and archived blocks to members that repair their archives, fairly and at a limited rate.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use morrow_types::{
    BlockChunk, Envelope, Height, LogPosition, MAX_CHUNK_BYTES, MAX_MEMBER_IDS, MemberId, Message,
};

use crate::MIB;
use crate::fair_queue::FairQueue;
use crate::peer::{Destination, MeshHandle};
use crate::rate::RateLimiter;
use crate::storage::Reader;
use crate::threads::{Supervisor, ThreadClass};

/// The limit on the answers to all peers, which share the link with batches.
const UPLOAD_BYTES_PER_SECOND: usize = 12 * MIB;

pub struct HistoryServer(Arc<FairQueue<(Range<u64>, u32)>>);

impl HistoryServer {
    pub fn spawn(supervisor: &Supervisor, reader: Reader, bulk: MeshHandle) -> Result<Self> {
        let requests = Arc::new(FairQueue::new(MAX_MEMBER_IDS, 1));
        let server = Self(requests.clone());
        let mut limiter = RateLimiter::new(UPLOAD_BYTES_PER_SECOND);
        supervisor.spawn("history-send", ThreadClass::Background, move || {
            loop {
                let (peer, (heights, position)) = requests.pop();
                let message = Message::History(Arc::new(read_chunks(&reader, heights, position)));
                bulk.send(
                    Destination::Peer(MemberId(peer as u16)),
                    Envelope::new(0, message),
                );
                bulk.flush();
                // A short answer can cost as many reads as a full one.
                limiter.charge(Instant::now(), MAX_CHUNK_BYTES);
                std::thread::sleep(limiter.get_delay(Instant::now()));
            }
        })?;
        Ok(server)
    }

    /// Queues the request, or drops it if `peer` has one queued.
    pub fn request_chunks(&self, peer: MemberId, heights: Range<u64>, position: u32) {
        self.0.try_push(peer.as_usize(), (heights, position));
    }
}

fn read_chunks(reader: &Reader, heights: Range<u64>, position: u32) -> Vec<BlockChunk> {
    let first = Height(heights.start);
    let mut next = match reader.find_readable_height(first) {
        Some(height) if height == first => LogPosition { height, position },
        Some(height) => LogPosition::from_height(height),
        None => return Vec::new(),
    };
    let read_chunk = |start: LogPosition| {
        let stored = reader.read(|blocks| blocks.read_chunk(start.height, start.position));
        (stored.flatten()).or_else(|| reader.read_archive(|archive| archive.read_chunk(start))?)
    };
    let (mut chunks, mut byte_count) = (Vec::new(), 0);
    // The archive can be ahead of the stored blocks, and so of the removal of the peer.
    while next.height.0 < heights.end
        && next.height <= reader.blocks.get_height()
        && byte_count < MAX_CHUNK_BYTES / 2
        && let Some(chunk) = read_chunk(next)
    {
        byte_count += borsh::object_length(&chunk).unwrap_or(MAX_CHUNK_BYTES);
        next = chunk.get_end();
        if chunks.is_empty() || byte_count <= MAX_CHUNK_BYTES {
            chunks.push(chunk);
        }
    }
    chunks
}
