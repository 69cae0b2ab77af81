//! Checks a sender's last transfer against the sender index, which outlasts the blocks.
//!
//! A validator counts zero for a pruned range in which the sender has no transfer, and refuses a
//! pruned range in which it may have one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::stream::{FuturesUnordered, StreamExt};
use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::{Claim, proto};
use morrow_crypto::PublicKey;
use morrow_types::{Height, LogPosition, TransferPage};
use tokio::time::{Instant, timeout_at};
use tonic::Code;

use super::epoch_tracker::EpochTracker;
use super::filtered_channel::FilteredChannel;
use super::listing::{CountOrigin, identify_origin, request_page};
use super::target::Target;
use super::{CALL_TIMEOUT, Client, ClientError, Connector, await_response};

/// The result of [`Client::check_sender_history`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SenderHistory {
    /// f + 1 members, or the trusted one, agree with it.
    Confirmed,
    /// As many have another history.
    Contradicted,
    /// The nodes lack the blocks and the index entries that would decide it, or too few are listed.
    Unavailable,
}

impl Client {
    /// Checks that `sender` has a transfer in the block at `transfer_height`, and none in
    /// `idle_heights`. That range may be empty, but the log must have reached its start.
    pub async fn check_sender_history(
        &self,
        sender: PublicKey,
        transfer_height: Option<Height>,
        idle_heights: Range<Height>,
    ) -> Result<SenderHistory, ClientError> {
        let request = |epochs: Arc<EpochTracker>, target: Arc<Target>| {
            let idle_heights = idle_heights.clone();
            async move { request_history(&epochs, &target, sender, transfer_height, idle_heights).await }
        };
        self.collect_histories(request).await
    }

    /// Checks that the block at `height`, which may be pruned, has `timestamp_ms`.
    pub async fn check_block_timestamp(
        &self,
        height: Height,
        timestamp_ms: u64,
    ) -> Result<SenderHistory, ClientError> {
        let request = |epochs, target| compare_timestamp(epochs, target, height, timestamp_ms);
        self.collect_histories(request).await
    }

    async fn collect_histories<
        F: Future<Output = Option<(SenderHistory, CountOrigin)>> + Send + 'static,
    >(
        &self,
        send_request: impl Fn(Arc<EpochTracker>, Arc<Target>) -> F,
    ) -> Result<SenderHistory, ClientError> {
        let (epochs, deadline) = (&self.shared.epochs, Instant::now() + CALL_TIMEOUT);
        let mut calls = FuturesUnordered::new();
        for target in self.get_targets().iter().cloned() {
            let request = send_request(epochs.clone(), target.clone());
            calls.push(tokio::spawn(timeout_at(deadline, async move {
                Some((target.index, request.await?))
            })));
        }
        let (mut confirming, mut contradicting) = (BTreeSet::new(), BTreeSet::new());
        let (mut unavailable_count, mut has_failure, mut unaware) = (0, false, BTreeSet::new());
        while let Some(joined) = calls.next().await {
            let Ok(Ok(Some((index, (history, origin))))) = joined else {
                has_failure = true;
                continue;
            };
            let signers = match history {
                SenderHistory::Confirmed => &mut confirming,
                SenderHistory::Contradicted => &mut contradicting,
                SenderHistory::Unavailable => {
                    unavailable_count += 1;
                    unaware.extend(origin.signer);
                    // The other members are too few to decide, so a silent one is not awaited.
                    if unaware.len() >= epochs.get_network().quorum {
                        break;
                    }
                    continue;
                }
            };
            signers.extend(origin.signer);
            if origin.is_identified && self.shared.submitter_config.trusted == Some(index) {
                return Ok(history);
            }
            match epochs.confirm_claim(signers).await {
                Ok(true) => return Ok(history),
                Ok(false) | Err(ClientError::TooFewNodes { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        if has_failure && unavailable_count < epochs.get_network().get_honest_threshold() {
            Err(ClientError::UnconfirmedListing)
        } else {
            Ok(SenderHistory::Unavailable)
        }
    }
}

/// Queries one node's sender index over one connection.
pub struct SenderIndexReader<'a> {
    connector: &'a Connector,
    channel: ValidatorClient<FilteredChannel>,
}

impl<'a> SenderIndexReader<'a> {
    /// It connects at the first query.
    pub fn new(connector: &'a Connector) -> Self {
        let channel = connector.open_channel();
        Self { connector, channel }
    }

    /// Returns the first height in `heights` for which this node does not rule out a transfer of `sender`,
    /// or else their end. The answer is unproven.
    pub async fn find_idle_end(
        &self,
        sender: PublicKey,
        heights: Range<Height>,
    ) -> Result<Height, ClientError> {
        let (mut channel, mut height) = (self.channel.clone(), heights.start);
        while height < heights.end {
            let range = LogPosition::from_height(height)..LogPosition::from_height(heights.end);
            let request = proto::ListTransfersRequest::new(&sender, range, true);
            let response = match await_response(channel.list_transfers(request)).await {
                Err(reason) if is_missing_block(&reason) => break,
                result => result.map_err(|reason| self.connector.create_error(reason))?,
            };
            let page =
                TransferPage::try_from(response).map_err(|it| self.connector.create_error(it))?;
            if page.transfer_count > 0 || page.end.height <= height {
                break;
            }
            height = page.end.height.min(heights.end);
        }
        Ok(height)
    }
}

/// Returns one node's answer and who states it, or `None` after a failure that may be temporary.
async fn request_history(
    epochs: &EpochTracker,
    target: &Target,
    sender: PublicKey,
    transfer_height: Option<Height>,
    idle_heights: Range<Height>,
) -> Option<(SenderHistory, CountOrigin)> {
    let request_count = |start: LogPosition, end: Height| {
        let range = start..LogPosition::from_height(end);
        request_page(
            epochs,
            target,
            proto::ListTransfersRequest::new(&sender, range, true),
        )
    };
    if let Some(height) = transfer_height {
        match request_count(LogPosition::from_height(height), height.plus(1)).await {
            Ok((page, _)) if page.transfer_count > 0 => {}
            Ok((page, origin)) if page.end.height > height => {
                return Some((SenderHistory::Contradicted, origin));
            }
            Err(reason) if is_missing_block(&reason) => {}
            _ => return None,
        }
    }
    // A refusal is unsigned, so even an empty range needs one count that names the signer.
    let end = idle_heights.end.max(idle_heights.start.plus(1));
    let (mut next, mut joined_origin) = (LogPosition::from_height(idle_heights.start), None);
    loop {
        let (page, origin) = match request_count(next, end).await {
            Err(reason) if is_missing_block(&reason) => {
                return Some((SenderHistory::Unavailable, CountOrigin::default()));
            }
            result => result.ok().filter(|(page, _)| page.end > next)?,
        };
        let origin = CountOrigin::merge_page(&mut joined_origin, origin);
        if page.transfer_count > 0 && !idle_heights.is_empty() {
            return Some((SenderHistory::Contradicted, origin));
        }
        if page.end.height >= end {
            return Some((SenderHistory::Confirmed, origin));
        }
        next = page.end;
    }
}

/// Like [`request_history`], for [`Client::check_block_timestamp`].
async fn compare_timestamp(
    epochs: Arc<EpochTracker>,
    target: Arc<Target>,
    height: Height,
    expected_ms: u64,
) -> Option<(SenderHistory, CountOrigin)> {
    let range = LogPosition::from_height(height)..LogPosition::from_height(height.plus(1));
    let request = &proto::ListTransfersRequest {
        is_timestamp_only: true,
        ..proto::ListTransfersRequest::new(&PublicKey([0; 32]), range, true)
    };
    let call = target
        .send_request(|mut channel| async move { channel.list_transfers(request.clone()).await });
    let response = match call.await {
        // Releases before 0.4.0 ignore the flag.
        Err(reason) if is_missing_block(&reason) => Default::default(),
        result => result.ok()?,
    };
    let history = match response.start_timestamp_ms {
        0 => SenderHistory::Unavailable,
        timestamp_ms if timestamp_ms == expected_ms => SenderHistory::Confirmed,
        _ => SenderHistory::Contradicted,
    };
    let claim = Claim::from_timestamp(height, response.start_timestamp_ms);
    let identity = target.check_identity(&response.network_id, response.validator_index);
    let origin = identify_origin(
        &epochs,
        &target,
        &claim,
        response.signature,
        identity.is_ok(),
    );
    Some((history, origin.await))
}

/// `reason` starts with a gRPC code only if the node itself has answered.
fn is_missing_block(reason: &str) -> bool {
    [Code::OutOfRange, Code::Unavailable]
        .iter()
        .any(|code| reason.starts_with(&format!("{code:?}: block ")))
}
