//! Obtains an overdue block from whichever source completes it first.
//!
//! A slow source and a slow link look the same until other sources are tried. So the stream in use
//! stays open, and each round adds *challengers* in random order. After a round, the oldest stream
//! that was at least half as fast as the fastest is the only one that stays.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::select_all;
use morrow_api::proto::StreamBlocksRequest;
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout_at};

use super::Connector;
use super::block_stream::{BlockStream, FailureHistory, request_blocks};
use super::epoch_tracker::EpochTracker;
use crate::{ChainVerifier, VerifiedBlock};

/// The challengers in one round while some source is untried, and afterwards, as in an outage.
const MAX_FIRST_PASS_CHALLENGERS: usize = 8;
const MAX_LATER_CHALLENGERS: usize = 3;
/// In the first pass, silent challengers get this fraction of the stall timeout, or the minimum.
const FIRST_PASS_DIVISOR: u32 = 8;
const MIN_ROUND_DURATION: Duration = Duration::from_millis(250);
/// A round ends once one stream has delivered this much, which bounds the challengers' memory.
const MAX_ROUND_BYTES: usize = 8 * 1024 * 1024;
/// Pauses between rounds, and the silence of the kept stream, last up to 2 to this power of stall
/// timeouts.
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// What a race needs from its follower.
pub struct RaceContext<'a> {
    pub connectors: &'a [Connector],
    pub chain: &'a ChainVerifier,
    pub epochs: &'a Arc<EpochTracker>,
    pub request: StreamBlocksRequest,
    pub stall_timeout: Duration,
    pub failures: &'a mut FailureHistory,
}

/// The search for one block.
#[derive(Default)]
pub struct StreamRace {
    /// The oldest is first. Between rounds there is at most one.
    pub streams: Vec<BlockStream>,
    /// The number of times that every source has been tried.
    pub pass_count: usize,
    pub last_chunk_at: Option<Instant>,
    /// The rest of the current pass.
    untried: Vec<Connector>,
    round_count: u32,
    pause_count: u32,
    silence_count: u32,
}

impl StreamRace {
    /// Runs one round. If it returns the block, the remaining stream is the one that sent it.
    pub async fn run_round(&mut self, context: &mut RaceContext<'_>) -> Option<VerifiedBlock> {
        let (started_at, stall_timeout) = (Instant::now(), context.stall_timeout);
        let (max_count, min_duration) = match self.pass_count {
            0 => (
                MAX_FIRST_PASS_CHALLENGERS,
                MIN_ROUND_DURATION.max(stall_timeout / FIRST_PASS_DIVISOR),
            ),
            _ => (MAX_LATER_CHALLENGERS, stall_timeout),
        };
        if self.untried.is_empty() {
            self.untried = context.connectors.to_vec();
            self.untried.shuffle(&mut rand::rng());
        }
        self.streams
            .iter_mut()
            .for_each(|stream| stream.byte_count = 0);
        let stream_count = 1 + max_count.min(take_backoff_factor(&mut self.round_count) as usize);
        let mut block = self
            .read_streams(context, stream_count, started_at + min_duration)
            .await;
        let is_contested = self.streams.iter().skip(1).any(|it| it.byte_count > 0);
        if is_contested {
            block = self
                .read_streams(context, 0, started_at + stall_timeout)
                .await;
        }
        if block.is_some() {
            return block;
        }
        self.pass_count += usize::from(self.untried.is_empty());
        let max_byte_count = self.streams.iter().map(|it| it.byte_count).max()?;
        self.streams
            .retain(|it| !it.is_opening && 2 * it.byte_count >= max_byte_count);
        if self.streams.first()?.active_at.elapsed() > stall_timeout * (2 << self.silence_count) {
            self.silence_count = (self.silence_count + 1).min(MAX_BACKOFF_EXPONENT - 1);
            self.streams.remove(0);
        }
        self.streams.truncate(1);
        // No challenger was much faster, so they probably only took a share of the client's link.
        let pause = if is_contested {
            stall_timeout * take_backoff_factor(&mut self.pause_count)
        } else {
            Duration::ZERO
        };
        self.read_alone(context, Instant::now() + pause).await
    }

    /// Reads the remaining stream until `deadline`, unless it is silent for a stall timeout.
    async fn read_alone(
        &mut self,
        context: &mut RaceContext<'_>,
        deadline: Instant,
    ) -> Option<VerifiedBlock> {
        loop {
            let deadline = deadline.min(self.streams.first()?.active_at + context.stall_timeout);
            if Instant::now() >= deadline {
                return None;
            }
            if let Some(block) = self.read_streams(context, 0, deadline).await {
                return Some(block);
            }
        }
    }

    /// Reads every stream until `deadline`, and adds untried sources up to `stream_count` streams.
    async fn read_streams(
        &mut self,
        context: &mut RaceContext<'_>,
        stream_count: usize,
        deadline: Instant,
    ) -> Option<VerifiedBlock> {
        while Instant::now() < deadline {
            self.add_challengers(context, stream_count);
            let max_byte_count = self.streams.iter().map(|it| it.byte_count).max()?;
            if self.streams.len() > 1 && max_byte_count >= MAX_ROUND_BYTES {
                break;
            }
            // The stream that has waited longest is polled first, so that a flood starves no other.
            let mut streams = Vec::from_iter(self.streams.iter_mut().enumerate());
            streams.sort_by_key(|(_, stream)| stream.active_at);
            let reads = streams.into_iter().map(|(index, stream)| {
                Box::pin(async move { (index, stream.receive_chunk().await) })
            });
            let ((index, result), ..) = timeout_at(deadline, select_all(Vec::from_iter(reads)))
                .await
                .ok()?;
            match result {
                Ok(None) => self.last_chunk_at = Some(Instant::now()),
                Ok(block) => {
                    self.streams = vec![self.streams.swap_remove(index)];
                    return block;
                }
                Err(failure) => context
                    .failures
                    .record_failure(&self.streams.remove(index).connector, failure),
            }
        }
        None
    }

    fn add_challengers(&mut self, context: &RaceContext<'_>, stream_count: usize) {
        while self.streams.len() < stream_count
            && let Some(connector) = self.untried.pop()
        {
            let is_open = self
                .streams
                .iter()
                .any(|it| it.connector.is_same_node(&connector));
            if !is_open
                && !context
                    .failures
                    .refused_by
                    .contains(&connector.get_node_key())
            {
                let messages =
                    request_blocks(connector.clone(), context.epochs.clone(), context.request)
                        .try_flatten_stream();
                let mut stream = BlockStream::new(connector, context.chain, messages);
                stream.is_opening = true;
                self.streams.push(stream);
            }
        }
    }
}

/// Returns 1, 2, 4 and so on, up to the limit.
fn take_backoff_factor(exponent: &mut u32) -> u32 {
    1 << std::mem::replace(exponent, MAX_BACKOFF_EXPONENT.min(*exponent + 1))
}
