//! The download of durable blocks. Each block comes from one peer, so a wrong one names its sender.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{
    BlockBody, BlockChunk, CertifiedHeader, DurableBlock, Height, MAX_CHUNK_BYTES, Message,
    Offense, TransferList, ValidatorIndex, hash_lane_indexes,
};

use crate::context::Context;
use crate::fetch::choose_peers;
use crate::job::Task;

/// The wait for one chunk, in percent of Δ. It grows with each timeout.
const CHUNK_TIMEOUT: u32 = 1000;

enum Phase {
    /// No request is open. The next one goes out at the deadline.
    Idle,
    /// A chunk is awaited until the deadline.
    Requested,
    /// A job is checking the header or the transfers.
    Checking,
    Done(Arc<DurableBlock>),
}

struct Download {
    phase: Phase,
    peer: ValidatorIndex,
    requested_at: Duration,
    deadline: Duration,
    attempt_count: u32,
    timeout_count: u32,
    /// The first chunk, which supplies the header and the lane indexes.
    first: Option<Arc<BlockChunk>>,
    is_header_verified: bool,
    chunks: Vec<TransferList>,
}

impl Download {
    fn get_position(&self) -> u32 {
        self.chunks.iter().map(|chunk| chunk.len() as u32).sum()
    }

    fn request_chunk(&mut self, context: &mut Context, height: Height) {
        context.send(
            self.peer,
            Message::GetBlock {
                height,
                position: self.get_position(),
            },
        );
        self.phase = Phase::Requested;
        self.requested_at = context.now;
        self.deadline =
            context.now + context.get_delay(CHUNK_TIMEOUT) * (1 + self.timeout_count.min(15));
        context.is_due(self.deadline);
    }

    /// Drops what the peer sent. Another peer is asked soon, and less often as attempts fail.
    fn fail(&mut self, context: &mut Context) {
        context
            .peers
            .record_response_time(self.peer, context.get_delay(2 * CHUNK_TIMEOUT));
        self.phase = Phase::Idle;
        self.deadline = context.now + context.get_delay(20) * self.attempt_count.min(100);
        self.attempt_count = self.attempt_count.saturating_add(1);
        (self.first, self.is_header_verified, self.chunks) = (None, false, Vec::new());
        context.deadline = context.deadline.min(self.deadline);
    }

    fn reject(&mut self, context: &mut Context) {
        context.blame(self.peer, Offense::InvalidBlock);
        self.fail(context);
    }

    /// Takes the next step after a chunk or a header check. The verified header bounds the size.
    fn continue_download(&mut self, context: &mut Context, height: Height) {
        let Some(certified) = self.first.as_ref().map(|first| first.certified) else {
            return;
        };
        self.phase = Phase::Checking;
        let byte_count: usize = self.chunks.iter().map(|chunk| chunk.as_bytes().len()).sum();
        if !self.is_header_verified {
            context.start_job(Task::BlockHeader(Box::new(certified)));
        } else if byte_count as u64 >= certified.header.transfer_bytes {
            context.start_job(Task::BlockBody(
                Box::new(certified.header),
                std::mem::take(&mut self.chunks),
            ));
        } else if self
            .chunks
            .last()
            .is_some_and(|chunk| chunk.as_bytes().len() < MAX_CHUNK_BYTES / 2)
        {
            // Small chunks would let a peer stretch a download without ever timing out.
            self.reject(context);
        } else {
            self.request_chunk(context, height);
        }
    }
}

#[derive(Default)]
pub(crate) struct Downloads {
    downloads: BTreeMap<Height, Download>,
}

impl Downloads {
    pub(super) fn has_above(&self, height: Height) -> bool {
        self.downloads
            .last_key_value()
            .is_some_and(|(last, _)| *last > height)
    }

    pub(super) fn get_attempt_count(&self, height: Height) -> u32 {
        self.downloads
            .get(&height)
            .map_or(0, |download| download.attempt_count)
    }

    pub(super) fn get_verified_header(&self, height: Height) -> Option<CertifiedHeader> {
        let download = self
            .downloads
            .get(&height)
            .filter(|download| download.is_header_verified)?;
        Some(download.first.as_ref()?.certified)
    }

    /// Removes and returns a finished block whose height passes `is_next`.
    pub(super) fn take_block(
        &mut self,
        is_next: impl Fn(Height) -> bool,
    ) -> Option<Arc<DurableBlock>> {
        let mut finished = self.downloads.extract_if(.., |height, d| {
            matches!(d.phase, Phase::Done(_)) && is_next(*height)
        });
        match finished.next()?.1.phase {
            Phase::Done(block) => Some(block),
            _ => None,
        }
    }

    /// Makes `heights` the set of downloads, and sends the requests that are due.
    pub(super) fn update(&mut self, context: &mut Context, heights: &[Height], may_start: bool) {
        // A job's result must find the download that started it.
        self.downloads.retain(|height, download| {
            heights.contains(height) || matches!(download.phase, Phase::Checking)
        });
        for &height in heights.iter().filter(|_| may_start) {
            self.downloads.entry(height).or_insert_with(|| Download {
                phase: Phase::Idle,
                peer: context.index,
                requested_at: context.now,
                deadline: context.now,
                attempt_count: 0,
                timeout_count: 0,
                first: None,
                is_header_verified: false,
                chunks: Vec::new(),
            });
        }
        for (&height, download) in &mut self.downloads {
            if matches!(download.phase, Phase::Requested) && context.is_due(download.deadline) {
                download.timeout_count = download.timeout_count.saturating_add(1);
                download.fail(context);
            }
            if matches!(download.phase, Phase::Idle)
                && context.is_due(download.deadline)
                && let Some(peer) = choose_peers(context, None, 1).pop()
            {
                download.peer = peer;
                download.request_chunk(context, height);
            }
        }
    }

    fn get_requested(&mut self, height: Height, peer: ValidatorIndex) -> Option<&mut Download> {
        self.downloads
            .get_mut(&height)
            .filter(|download| matches!(download.phase, Phase::Requested) && download.peer == peer)
    }

    pub fn receive_chunk(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        chunk: Arc<BlockChunk>,
    ) {
        let header = chunk.certified.header;
        // A duplicated or delayed answer has another position, and is no offense.
        let Some(download) = self
            .get_requested(header.height, from)
            .filter(|d| d.get_position() == chunk.first_position)
        else {
            return;
        };
        if hash_lane_indexes(&chunk.lane_indexes) != header.lanes_digest {
            return download.reject(context);
        }
        context
            .peers
            .record_response_time(from, context.now - download.requested_at);
        download.chunks.push(chunk.transfers.clone());
        download.first.get_or_insert(chunk);
        download.continue_download(context, header.height);
    }

    pub fn receive_unavailable(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        height: Height,
    ) {
        if let Some(download) = self.get_requested(height, from) {
            download.fail(context);
        }
    }

    pub fn complete_header(&mut self, context: &mut Context, height: Height, is_valid: bool) {
        let Some(download) = self.downloads.get_mut(&height) else {
            return;
        };
        download.is_header_verified = is_valid;
        if is_valid {
            download.continue_download(context, height)
        } else {
            download.reject(context)
        }
    }

    pub fn complete_body(
        &mut self,
        context: &mut Context,
        height: Height,
        body: Option<BlockBody>,
    ) {
        let Some(download) = self.downloads.get_mut(&height) else {
            return;
        };
        let Some((body, first)) = body.zip(download.first.as_ref()) else {
            return download.reject(context);
        };
        let (certified, lane_indexes) = (first.certified, first.lane_indexes.clone());
        download.phase = Phase::Done(Arc::new(DurableBlock {
            certified,
            lane_indexes,
            body,
            finality: None,
        }));
    }
}
