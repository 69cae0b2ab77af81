//! The thread that writes a replica's blocks. It syncs everything that was queued during its
//! previous sync.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Context, Result};
use morrow_storage::DataLog;
use morrow_types::{ClockState, DataRecord, DurableBlock, EpochRecord, Handover};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ReplicaState;
use crate::threads::{Supervisor, ThreadClass};

/// The limit on blocks that are queued and not yet synced. A larger block is queued alone.
const MAX_QUEUED_BYTES: u32 = 128 << 20;
/// What a block counts besides its transfers. It limits the queue to 1,024 blocks.
const BLOCK_OVERHEAD_BYTES: u64 = 128 << 10;

type QueuedRecord = (DataRecord, u32);

/// The bounded queue to the writer thread.
pub struct BlockSink {
    records: Sender<QueuedRecord>,
    /// Only a sync returns capacity, so nothing appears synced after the writer has failed.
    capacity: Arc<Semaphore>,
    state: Arc<ReplicaState>,
}

impl BlockSink {
    pub(super) fn spawn(
        supervisor: &Supervisor,
        log: DataLog,
        state: Arc<ReplicaState>,
    ) -> Result<Self> {
        let (records, receiver) = channel();
        let capacity = Arc::new(Semaphore::new(MAX_QUEUED_BYTES as usize));
        let sink = Self {
            records,
            capacity: capacity.clone(),
            state: state.clone(),
        };
        supervisor.spawn("data-log", ThreadClass::Data, move || {
            write_blocks(log, &receiver, &capacity, &state).context("cannot write the data log")
        })?;
        Ok(sink)
    }

    /// Waits for capacity and queues `block`, whose certificate the caller has verified.
    pub async fn push_block(&self, block: DurableBlock) {
        let byte_count = block.certified.header.transfer_bytes + BLOCK_OVERHEAD_BYTES;
        self.push_record(DataRecord::Block(Arc::new(block)), byte_count)
            .await;
    }

    /// Syncs `handover`, which the caller has verified and which is not stored yet.
    pub async fn store_handover(&self, handover: Arc<Handover>) {
        let handover = handover.remove_extra_links();
        let record = DataRecord::Epoch(EpochRecord::Handover(handover.clone()));
        self.push_record(record, BLOCK_OVERHEAD_BYTES).await;
        self.flush().await;
        let mut membership = self.state.membership.lock();
        if handover.get_epoch() > membership.configuration.change.epoch {
            membership.configuration = handover.configuration.clone();
        }
        membership.insert_handover(handover);
    }

    async fn push_record(&self, record: DataRecord, byte_count: u64) {
        let byte_count = byte_count.min(MAX_QUEUED_BYTES.into()) as u32;
        self.acquire_capacity(byte_count).await.forget();
        // A closed writer has already reported its failure.
        let _ = self.records.send((record, byte_count));
    }

    /// Waits until every queued block is synced and readable.
    pub async fn flush(&self) {
        drop(self.acquire_capacity(MAX_QUEUED_BYTES).await);
    }

    async fn acquire_capacity(&self, byte_count: u32) -> OwnedSemaphorePermit {
        let permit = self.capacity.clone().acquire_many_owned(byte_count).await;
        permit.expect("the semaphore is never closed")
    }
}

fn write_blocks(
    mut log: DataLog,
    records: &Receiver<QueuedRecord>,
    capacity: &Semaphore,
    state: &ReplicaState,
) -> Result<()> {
    let (mut height, mut clock_ms) = (state.reader.blocks.get_height(), 0);
    for first in records {
        let mut group_bytes = 0;
        for (record, byte_count) in std::iter::once(first).chain(records.try_iter()) {
            if let DataRecord::Block(block) = &record
                && let header = &block.certified.header
                && header.height > height
            {
                let clock = ClockState::decode(&state.network, &block.lane_indexes);
                (height, clock_ms) = (
                    header.height,
                    clock.get_network_clock_ms(header.timestamp_ms),
                );
            }
            log.append(&record)?;
            group_bytes += byte_count as usize;
        }
        log.sync()?;
        state.progress.lock().record_block(height, clock_ms);
        state.stored_height.send_replace(height);
        capacity.add_permits(group_bytes);
    }
    Ok(())
}
