//! Confirms that the log has a header whose group key is retired.
//!
//! Retired shares can certify any header at their own heights, so such a certificate proves nothing.
//! The header needs a hash chain to an *anchor*: the handover that the next trust row pins, or a header
//! that more current members serve than can be hostile. The same holds below a generation that follows a
//! recovery of an earlier release, whose abandoned blocks may still verify.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use morrow_api::proto::StreamBlocksRequest;
use morrow_crypto::Digest;
use morrow_types::{CertifiedHeader, DIGEST_CHECKPOINT_INTERVAL, Height, LogHeader};
use tokio::time::{Instant, sleep, timeout};

use super::epoch_tracker::EpochTracker;
use super::headers::{HEDGE_DELAY, REQUEST_TIMEOUT};
use super::hedge::run_hedged;
use super::{ClientError, Connector};

/// The most headers in one request, and the most that are confirmed in advance.
const MAX_RANGE_LENGTH: u64 = DIGEST_CHECKPOINT_INTERVAL;
/// Up to this distance from an anchor, the hash chain costs less than asking f + 1 members.
pub(super) const SHORT_RANGE_LENGTH: u64 = 16;
/// A slower request shortens the next range, and moves it to the next node. Releases before 0.5.1
/// send whole blocks.
const MAX_RANGE_DURATION: Duration = Duration::from_secs(1);
/// How long a read other than a follower's waits. The next one continues the hash chain.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Where the next range of headers is requested.
#[derive(Clone, Copy)]
struct RangeSource {
    connector_index: usize,
    range_length: u64,
}

/// The state that all of a client's connections share.
pub(super) struct HistoryCheck(Mutex<RangeSource>);

impl Default for HistoryCheck {
    fn default() -> Self {
        Self(Mutex::new(RangeSource {
            connector_index: 0,
            range_length: SHORT_RANGE_LENGTH,
        }))
    }
}

impl EpochTracker {
    /// Returns whether [`Self::confirm_history`] would succeed without a request.
    pub fn is_known_history(&self, header: &LogHeader) -> bool {
        (self.find_anchor(header.height))
            .is_none_or(|anchor| anchor == (header.height, header.compute_digest()))
    }

    /// Returns whether the log is known to have another header at that height.
    pub fn is_known_forgery(&self, header: &LogHeader) -> bool {
        (self.find_anchor(header.height)).is_some_and(|(height, digest)| {
            height == header.height && digest != header.compute_digest()
        })
    }

    /// Like [`Self::confirm_history_without_timeout`], within [`CONFIRMATION_TIMEOUT`].
    pub async fn confirm_history(
        self: &Arc<Self>,
        header: &LogHeader,
        read_ahead: u64,
    ) -> Result<(), ClientError> {
        let confirmation = self.confirm_history_without_timeout(header, read_ahead);
        (timeout(CONFIRMATION_TIMEOUT, confirmation).await)
            .unwrap_or(Err(ClientError::UnconfirmedHistory(header.height)))
    }

    /// Fails if the key of the verified `header` is retired, unless the log has that header. The
    /// next `read_ahead` heights are confirmed with it.
    pub async fn confirm_history_without_timeout(
        self: &Arc<Self>,
        header: &LogHeader,
        read_ahead: u64,
    ) -> Result<(), ClientError> {
        let height = header.height;
        if self.find_anchor_above(height).is_some() {
            // The future is large and rarely needed.
            Box::pin(self.fetch_digest(height, read_ahead.min(MAX_RANGE_LENGTH))).await;
        }
        if self.is_known_history(header) {
            Ok(())
        } else if self.is_known_forgery(header) {
            Err(ClientError::ForgedHeader(height))
        } else {
            Err(ClientError::UnconfirmedHistory(height))
        }
    }

    /// A node that is listed alone is trusted, as in the checks of the key and the generation.
    fn find_anchor(&self, height: Height) -> Option<(Height, Digest)> {
        let anchor = self.headers.verifier.find_confirmed_digest(height);
        anchor.filter(|_| self.headers.connectors.len() > 1)
    }

    /// Returns the nearest anchor, if `height` needs one and is not confirmed yet.
    fn find_anchor_above(&self, height: Height) -> Option<(Height, Digest)> {
        self.find_anchor(height).filter(|it| it.0 > height)
    }

    async fn fetch_digest(self: &Arc<Self>, height: Height, read_ahead: u64) {
        let max_height = height.plus(read_ahead.max(SHORT_RANGE_LENGTH));
        let is_distant = (self.find_anchor(height)).is_some_and(|it| it.0 > max_height);
        if is_distant {
            self.query_members(height.plus(read_ahead)).await;
        }
        self.follow_hash_chain(height).await;
        // A gap in the log ends the chain.
        if self.find_anchor_above(height).is_some() && (!is_distant || read_ahead > 0) {
            self.query_members(height).await;
        }
    }

    /// Adds an anchor at `height`, if enough nodes serve the same header. Departed members do not
    /// count, because they are the likely holders of retired shares.
    async fn query_members(self: &Arc<Self>, height: Height) {
        let verifier = &self.headers.verifier;
        let _ = self.reach_epoch(verifier.get_epoch()).await;
        let Some(latest) = self.get_latest() else {
            return;
        };
        let is_current =
            |it: &&Connector| !(it.listed_member).is_some_and(|id| latest.change.has_departed(id));
        let members = Vec::from_iter(self.headers.connectors.iter().filter(is_current));
        let threshold = (self.get_network().get_honest_threshold())
            .min(members.len())
            .max(self.headers.get_list_threshold());
        let mut calls = FuturesUnordered::new();
        for (index, connector) in members.into_iter().enumerate() {
            calls.push(async move {
                sleep(HEDGE_DELAY * (index / threshold + 1).ilog2()).await;
                request_headers(connector, height, height).await?.pop()
            });
        }
        let mut counts = BTreeMap::<Digest, usize>::new();
        while counts.values().max().unwrap_or(&0) + calls.len() >= threshold
            && let Some(answer) = calls.next().await
        {
            let Some(certified) = answer else {
                continue;
            };
            let digest = certified.header.compute_digest();
            let count = counts.entry(digest).or_default();
            *count += 1;
            // An honest member that has missed a generation still serves its withdrawn blocks.
            if *count >= threshold && verifier.verify_certified(&certified).is_ok() {
                return verifier.add_confirmed_digests([(height, digest)]);
            }
        }
    }

    /// Extends the nearest anchor down to `height`. Each range is verified at once, so any node can
    /// provide it.
    async fn follow_hash_chain(&self, height: Height) {
        let connectors = &self.headers.connectors;
        let lock_source = || (self.history_check.0.lock()).unwrap_or_else(PoisonError::into_inner);
        while let Some(anchor) = self.find_anchor_above(height) {
            let mut source = *lock_source();
            let length = source.range_length.min(anchor.0.0 - height.0);
            let ordered = connectors.iter().cycle().skip(source.connector_index);
            let calls = (ordered.take(connectors.len()).cloned())
                .map(|connector| request_hash_chain(connector, anchor, length));
            match run_hedged(calls.collect(), |_, ()| {}).await {
                Some((index, (digests, duration))) => {
                    self.headers.verifier.add_confirmed_digests(digests);
                    let is_slow = duration > MAX_RANGE_DURATION;
                    source.connector_index += index + usize::from(is_slow);
                    source.connector_index %= connectors.len();
                    source.range_length = match is_slow {
                        true => length.div_ceil(2),
                        false => (4 * length).clamp(source.range_length, MAX_RANGE_LENGTH),
                    };
                }
                None if length == 1 => return,
                // Different nodes may store the parts of the range.
                None => source.range_length = length.div_ceil(SHORT_RANGE_LENGTH),
            }
            *lock_source() = source;
        }
    }
}

/// Returns the digests of the `length` headers below `anchor` in descending order, and the duration
/// of the request.
async fn request_hash_chain(
    connector: Connector,
    (last_height, mut digest): (Height, Digest),
    length: u64,
) -> Result<(Vec<(Height, Digest)>, Duration), ()> {
    let started_at = Instant::now();
    let headers = request_headers(&connector, last_height.minus(length - 1), last_height).await;
    let mut digests = Vec::new();
    for CertifiedHeader { header, .. } in headers.ok_or(())?.iter().rev() {
        if header.compute_digest() != digest {
            return Err(());
        }
        digest = header.previous;
        digests.push((header.height.minus(1), digest));
    }
    Ok((digests, started_at.elapsed()))
}

/// Returns the unverified header of each height from `from_height` to `to_height`.
async fn request_headers(
    connector: &Connector,
    from_height: Height,
    to_height: Height,
) -> Option<Vec<CertifiedHeader>> {
    let request = StreamBlocksRequest {
        from_height: from_height.0,
        to_height: Some(to_height.0),
        is_header_only: true,
    };
    let read_stream = async {
        let response = connector.open_channel().stream_blocks(request).await;
        let (mut chunks, mut headers) = (response.ok()?.into_inner(), Vec::new());
        for height in from_height.0..=to_height.0 {
            let mut chunk = chunks.message().await.ok()??;
            while chunk.first_position > 0 {
                chunk = chunks.message().await.ok()??;
            }
            let certified = chunk.certified.filter(|it| it.height == height)?;
            headers.push(certified.try_into().ok()?);
        }
        Some(headers)
    };
    timeout(REQUEST_TIMEOUT, read_stream).await.ok()?
}
