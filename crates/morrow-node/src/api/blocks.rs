//! Block streams. A stream is only a cursor: it reads when HTTP/2 flow control lets it send, from
//! chunks that all streams share. A reader that stops therefore holds no block.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use morrow_api::proto;
use morrow_types::{BlockChunk, Height};
use parking_lot::Mutex;
use prometheus::IntCounter;
use tokio::sync::{OnceCell, Semaphore, watch};
use tonic::Status;

use crate::rate::RateLimiter;
use crate::storage::Reader;
use crate::{Limits, MIB};

/// A message is closed once its transfers reach this size.
const PIECE_BYTES: usize = 32 * 1024;
/// Each chunk has at most 1 MiB.
const MAX_CACHED_CHUNKS: usize = 32;
const MAX_CONCURRENT_READS: usize = 2;
/// The cost of reading a block's head, in bytes of the rate limit.
const READ_COST: usize = 8 * 1024;

/// A height and the position of a chunk's first transfer.
type ChunkKey = (Height, u32);
type CacheEntry = Arc<OnceCell<Arc<BlockChunk>>>;

/// The next piece of a stream.
pub struct Cursor {
    chunk: ChunkKey,
    /// The number of the chunk's transfers that were sent.
    sent_count: usize,
}

impl Cursor {
    pub fn new(height: Height) -> Self {
        Self {
            chunk: (height, 0),
            sent_count: 0,
        }
    }

    pub fn get_height(&self) -> Height {
        self.chunk.0
    }
}

pub struct BlockSource {
    reader: Reader,
    stored_height: watch::Receiver<Height>,
    /// The most recently used entry is first.
    cache: Mutex<VecDeque<(ChunkKey, CacheEntry)>>,
    reads: Semaphore,
    limiter: Mutex<RateLimiter>,
    read_bytes: IntCounter,
}

impl BlockSource {
    pub fn new(reader: Reader, stored_height: watch::Receiver<Height>, limits: &Limits) -> Self {
        let bytes_per_second = limits.client_block_mib_per_second.get() as usize * MIB;
        Self {
            read_bytes: (reader.metrics.block_read_bytes).with_label_values(&["client"]),
            reader,
            stored_height,
            cache: Mutex::default(),
            reads: Semaphore::new(MAX_CONCURRENT_READS),
            limiter: Mutex::new(RateLimiter::new(bytes_per_second)),
        }
    }

    /// Waits until the cursor's block is stored, returns its next piece and advances the cursor.
    pub async fn read_piece(&self, cursor: &mut Cursor) -> Result<proto::BlockChunk, Status> {
        let height = cursor.get_height();
        let mut stored_height = self.stored_height.clone();
        if stored_height
            .wait_for(|stored| *stored >= height)
            .await
            .is_err()
        {
            return Err(Status::unavailable("the validator is stopping"));
        }
        let entry = self.get_cache_entry(cursor.chunk);
        let chunk = entry
            .get_or_try_init(|| self.read_chunk(cursor.chunk))
            .await?;

        let (transfers, start) = (&chunk.transfers, cursor.sent_count);
        let is_full = |end: &usize| transfers.get_byte_range(start..*end).len() >= PIECE_BYTES;
        let end = (start..transfers.len())
            .find(is_full)
            .unwrap_or(transfers.len());
        let next_position = chunk.first_position + end as u32;
        if next_position >= chunk.certified.header.transfer_count {
            *cursor = Cursor::new(height.plus(1));
        } else if end == transfers.len() {
            (cursor.chunk.1, cursor.sent_count) = (next_position, 0);
        } else {
            cursor.sent_count = end;
        }
        Ok(proto::BlockChunk {
            certified: Some((&chunk.certified).into()),
            lane_indexes: chunk.lane_indexes.clone(),
            first_position: chunk.first_position + start as u32,
            transfers: (transfers.as_bytes()).slice(transfers.get_byte_range(start..end)),
        })
    }

    fn get_cache_entry(&self, key: ChunkKey) -> CacheEntry {
        let mut cache = self.cache.lock();
        let index = cache.iter().position(|(cached, _)| *cached == key);
        let existing = index.and_then(|index| cache.remove(index));
        let entry = existing.map(|(_, entry)| entry).unwrap_or_default();
        cache.truncate(MAX_CACHED_CHUNKS - 1);
        cache.push_front((key, entry.clone()));
        entry
    }

    async fn read_chunk(&self, (height, position): ChunkKey) -> Result<Arc<BlockChunk>, Status> {
        let _permit = self.reads.acquire().await;
        let delay = self.limiter.lock().get_delay(Instant::now());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let reader = self.reader.clone();
        let read = move || reader.read(|blocks| blocks.read_chunk(height, position));
        let Ok(Some(Some(chunk))) = tokio::task::spawn_blocking(read).await else {
            return Err(self.describe_missing_block(height));
        };
        let byte_count = chunk.transfers.as_bytes().len();
        (self.limiter.lock()).charge(Instant::now(), READ_COST + byte_count);
        self.read_bytes.inc_by(byte_count as u64);
        Ok(Arc::new(chunk))
    }

    fn describe_missing_block(&self, height: Height) -> Status {
        let first_height = self.reader.blocks.get_first_height();
        if height < first_height {
            let message = format!("block {height} was pruned; the first height is {first_height}");
            return Status::out_of_range(message);
        }
        Status::unavailable(format!(
            "block {height} is not yet fetched or is being repaired"
        ))
    }
}
