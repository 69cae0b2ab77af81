//! Block streams. A stream is only a cursor: it reads when HTTP/2 flow control lets it send, from
//! chunks that all streams share. A reader that stops therefore holds no block.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use morrow_api::{NEXT_HEIGHT_KEY, proto};
use morrow_archive::{Archive, StoreError};
use morrow_storage::{BlockReader, StorageError};
use morrow_types::{BlockChunk, Height, LogPosition, RangeList};
use prometheus::IntCounter;
use tokio::sync::{OnceCell, Semaphore, watch};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::backend::Health;
use super::client::Client;
use super::stream_pacer::StreamPacer;
use crate::lock::Mutex;
use crate::rate::RateLimiter;
use crate::storage::Reader;
use crate::{Limits, MIB};

/// A message is closed once its transfers reach this size.
const PIECE_BYTES: usize = 32 * 1024;
/// About the size of a message's header, certificate and framing.
const PIECE_OVERHEAD_BYTES: usize = 320;
/// Each chunk has at most 1 MiB.
const MAX_CACHED_CHUNKS: usize = 32;
pub const MAX_CONCURRENT_READS: usize = 2;
/// One client can use half of them.
pub const MAX_ARCHIVE_READS: usize = 8;
/// The cost of reading a block's head, in bytes of the rate limit.
const READ_COST: usize = 8 * 1024;

/// A height and the position of a chunk's first transfer.
type ChunkKey = (Height, u32);
type CacheEntry = Arc<OnceCell<Arc<BlockChunk>>>;

/// The next piece of a stream.
#[derive(Clone, Copy)]
struct Cursor {
    chunk: ChunkKey,
    /// The number of the chunk's transfers that were sent.
    sent_count: usize,
}

impl Cursor {
    fn new(height: Height) -> Self {
        Self {
            chunk: (height, 0),
            sent_count: 0,
        }
    }

    fn get_height(&self) -> Height {
        self.chunk.0
    }
}

pub struct BlockSource {
    reader: Reader,
    health: Arc<dyn Health>,
    stored_height: watch::Receiver<Height>,
    /// The most recently used entry is first.
    cache: Mutex<VecDeque<(ChunkKey, CacheEntry)>>,
    reads: Arc<Semaphore>,
    archive_reads: Arc<Semaphore>,
    limiter: Mutex<RateLimiter>,
    read_bytes: IntCounter,
    /// An observer has none, because it sends no votes or receipts.
    pacer: Option<StreamPacer>,
}

impl BlockSource {
    pub fn new(
        reader: Reader,
        health: Arc<dyn Health>,
        stored_height: watch::Receiver<Height>,
        limits: &Limits,
    ) -> Self {
        let bytes_per_second = limits.client_block_mib_per_second.get() as usize * MIB;
        Self {
            read_bytes: (reader.metrics.block_read_bytes).with_label_values(&["client"]),
            reader,
            health,
            stored_height,
            cache: Mutex::default(),
            pacer: None,
            reads: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)),
            archive_reads: Arc::new(Semaphore::new(MAX_ARCHIVE_READS)),
            limiter: Mutex::new(RateLimiter::new(bytes_per_second)),
        }
    }

    pub fn with_pacer(mut self, pacer: StreamPacer) -> Self {
        self.pacer = Some(pacer);
        self
    }

    /// Each piece is read by a task of its own. The stream may stop being polled at any await, and
    /// must not hold a permit or an unfinished cache entry then.
    pub fn open_stream(
        self: Arc<Self>,
        client: Arc<Client>,
        heights: RangeInclusive<Height>,
        is_header_only: bool,
    ) -> BoxStream<'static, Result<proto::BlockChunk, Status>> {
        let (first_height, last_height) = heights.into_inner();
        let read_next = move |cursor: Cursor| {
            let (source, client) = (self.clone(), client.clone());
            async move {
                if cursor.get_height() > last_height {
                    return Ok(None);
                }
                let task = tokio::spawn(async move {
                    match is_header_only {
                        true => source.read_header_piece(&client, cursor.get_height()).await,
                        false => source.read_piece(&client, cursor).await,
                    }
                });
                let result = AbortOnDropHandle::new(task).await;
                (result.map_err(|error| Status::from_error(error.into()))?).map(Some)
            }
        };
        stream::try_unfold(Cursor::new(first_height), read_next).boxed()
    }

    /// Waits until the cursor's block is stored, and returns its next piece and the next cursor.
    async fn read_piece(
        self: &Arc<Self>,
        client: &Client,
        mut cursor: Cursor,
    ) -> Result<(proto::BlockChunk, Cursor), Status> {
        let height = cursor.get_height();
        self.wait_for_block(height).await?;
        let chunk = match self.get_chunk(client, cursor.chunk).await {
            Ok(chunk) => chunk,
            Err(_) => self.get_archived_chunk(client, cursor.chunk).await?,
        };

        let (transfers, start) = (&chunk.transfers, cursor.sent_count);
        let is_full = |end: &usize| transfers.get_byte_range(start..*end).len() >= PIECE_BYTES;
        let end = (start..transfers.len())
            .find(is_full)
            .unwrap_or(transfers.len());
        let next_position = chunk.first_position + end as u32;
        if next_position >= chunk.certified.header.transfer_count {
            cursor = Cursor::new(height.plus(1));
        } else if end == transfers.len() {
            (cursor.chunk.1, cursor.sent_count) = (next_position, 0);
        } else {
            cursor.sent_count = end;
        }
        // A slice would keep the whole chunk allocated while the client does not read.
        let bytes = &transfers.as_bytes()[transfers.get_byte_range(start..end)];
        let piece = proto::BlockChunk {
            certified: Some((&chunk.certified).into()),
            lane_indexes: chunk.lane_indexes.clone(),
            first_position: chunk.first_position + start as u32,
            transfers: Bytes::copy_from_slice(bytes),
        };
        drop(chunk);
        self.pace_piece(client, &piece).await?;
        Ok((piece, cursor))
    }

    /// Like [`Self::read_piece`], for a piece that has only the header of block `height`.
    async fn read_header_piece(
        self: &Arc<Self>,
        client: &Client,
        height: Height,
    ) -> Result<(proto::BlockChunk, Cursor), Status> {
        self.wait_for_block(height).await?;
        let permit = client.block_reads.acquire().await;
        let read = move |blocks: &BlockReader| Ok(blocks.read_header(height)?.map(|it| (it, 0)));
        let stored = self.run_read(read).await;
        drop(permit);
        let certified = match stored {
            Some(certified) => certified,
            None => (self.get_archived_chunk(client, (height, 0)).await?).certified,
        };
        let piece = proto::BlockChunk {
            certified: Some((&certified).into()),
            ..Default::default()
        };
        self.pace_piece(client, &piece).await?;
        Ok((piece, Cursor::new(height.plus(1))))
    }

    async fn pace_piece(&self, client: &Client, piece: &proto::BlockChunk) -> Result<(), Status> {
        if let Some(pacer) = &self.pacer {
            let byte_count = PIECE_OVERHEAD_BYTES
                + size_of_val(piece.lane_indexes.as_slice())
                + piece.transfers.len();
            // Every stream of a client can wait here at once.
            let _reservation = client.memory.reserve(byte_count)?;
            pacer.acquire_bytes(client.index, byte_count).await;
        }
        Ok(())
    }

    async fn get_chunk(
        self: &Arc<Self>,
        client: &Client,
        key: ChunkKey,
    ) -> Result<Arc<BlockChunk>, Status> {
        if let Some(chunk) = self.get_cache_entry(key).get() {
            return Ok(chunk.clone());
        }
        // Clients take turns in the queue for `reads`, however many streams each has.
        let _permit = client.block_reads.acquire().await;
        let entry = self.get_cache_entry(key);
        (entry.get_or_try_init(|| self.read_chunk(key)).await).cloned()
    }

    async fn get_archived_chunk(
        &self,
        client: &Client,
        key @ (height, position): ChunkKey,
    ) -> Result<Arc<BlockChunk>, Status> {
        let read = move |archive: &Archive| archive.read_chunk(LogPosition { height, position });
        let chunk = Arc::new(self.read_archive(client, height, read).await?);
        // Another stream may have set it.
        let _ = self.get_cache_entry(key).set(chunk.clone());
        Ok(chunk)
    }

    /// Runs `read` for a request at `height` that the disk cannot answer. It holds none of the permits
    /// of disk reads, so a slow store delays no recent block.
    pub async fn read_archive<T: Send + 'static>(
        &self,
        client: &Client,
        height: Height,
        read: impl FnOnce(&Archive) -> Result<Option<T>, StoreError> + Send + 'static,
    ) -> Result<T, Status> {
        if height > self.get_stored_height() || !self.reader.may_be_archived(height) {
            return Err(self.describe_missing_block(height));
        }
        let permits = [
            client.archive_reads.clone().acquire_owned().await,
            self.archive_reads.clone().acquire_owned().await,
        ];
        let reader = self.reader.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permits = permits;
            reader.read_archive(read)?
        });
        (task.await.ok().flatten()).ok_or_else(|| {
            let message = format!("block {height} cannot be read from the archive now");
            let mut status = Status::unavailable(message);
            // Damage may be permanent, so a node that copies the log must be able to pass it.
            if (self.reader.archive.iter()).any(|it| it.get_damaged_heights().contains(&height.0))
                && let Some(Height(next_height)) = self.reader.find_readable_height(height.plus(1))
            {
                (status.metadata_mut()).insert(NEXT_HEIGHT_KEY, next_height.into());
            }
            status
        })
    }

    /// Returns the highest block that a client may read. An archive that another node writes can have
    /// later ones, but this node does not know which members have left before those.
    pub fn get_stored_height(&self) -> Height {
        self.reader.blocks.get_height()
    }

    /// Returns the lowest height that the disk or the archive has.
    pub fn get_first_height(&self) -> Height {
        self.reader.get_first_served_height()
    }

    /// Returns the heights that the disk has, or that the archive has while it works.
    pub fn list_stored_heights(&self) -> RangeList {
        self.reader.blocks.get_inventory().list_stored_heights()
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

    async fn read_chunk(
        self: &Arc<Self>,
        (height, position): ChunkKey,
    ) -> Result<Arc<BlockChunk>, Status> {
        let read = move |blocks: &BlockReader| {
            Ok(blocks.read_chunk(height, position)?.map(|chunk| {
                let byte_count = chunk.transfers.as_bytes().len();
                (Arc::new(chunk), byte_count)
            }))
        };
        (self.run_read(read).await).ok_or_else(|| self.describe_missing_block(height))
    }

    pub async fn wait_for_block(&self, height: Height) -> Result<(), Status> {
        let mut stored_height = self.stored_height.clone();
        let result = stored_height.wait_for(|stored| *stored >= height).await;
        (result.map(drop)).map_err(|_| Status::unavailable("the validator is stopping"))
    }

    /// Runs `read` within the limits on concurrent reads and on bytes a second. It returns a value
    /// and the number of bytes that it has read, or `None` if a block is unavailable.
    pub async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&BlockReader) -> Result<Option<(T, usize)>, StorageError> + Send + 'static,
    ) -> Option<T> {
        let permit = self.reads.clone().acquire_owned().await;
        let delay = self.limiter.lock().get_delay(Instant::now());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        // Cancelling the stream does not stop the read, so the read keeps the permit and pays.
        let source = self.clone();
        let read = move || {
            let _permit = permit;
            let (value, byte_count) = source.reader.read(read)??;
            (source.limiter.lock()).charge(Instant::now(), READ_COST + byte_count);
            source.read_bytes.inc_by(byte_count as u64);
            Some(value)
        };
        tokio::task::spawn_blocking(read).await.ok().flatten()
    }

    pub fn describe_missing_block(&self, height: Height) -> Status {
        let first_height = self.reader.blocks.get_first_height();
        if height < first_height {
            if let Some(next_height) = self
                .reader
                .find_archived_height(height)
                .or((self.get_first_height() < height).then_some(first_height))
            {
                let mut status = Status::out_of_range(format!(
                    "block {height} was pruned; the next height is {next_height}"
                ));
                status
                    .metadata_mut()
                    .insert(NEXT_HEIGHT_KEY, next_height.0.into());
                return status;
            }
            let message = format!("block {height} was pruned; the first height is {first_height}");
            return Status::out_of_range(message);
        }
        let gaps = self.reader.blocks.get_missing();
        let gap = gaps.iter().find(|gap| gap.contains(&height));
        let archived_height = self.reader.find_archived_height(height.plus(1));
        let next_height = gap.map(|gap| gap.end().plus(1));
        let next_height =
            next_height.map(|it| archived_height.map_or(it, |archived| it.min(archived)));
        let is_pruned = gap.is_some_and(|gap| self.health.get_log_state().is_gap_pruned(gap));
        let mut status = match next_height {
            Some(next_height) if is_pruned => Status::out_of_range(format!(
                "block {height} was pruned by every source of this node; the next height is {next_height}"
            )),
            _ => Status::unavailable(format!(
                "block {height} is not yet fetched or is being repaired"
            )),
        };
        if let Some(next_height) = next_height {
            status
                .metadata_mut()
                .insert(NEXT_HEIGHT_KEY, next_height.0.into());
        }
        status
    }
}
