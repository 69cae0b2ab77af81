//! Lists one sender's transfers without downloading blocks.
//!
//! One validator or observer, the *source*, sends the receipts of a range of the log. If they
//! verify, it invented nothing. If f + 1 members count as many transfers
//! in that range, one of them is honest, so the source omitted nothing either.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use morrow_api::{Claim, MAX_LISTING_WAIT, proto};
use morrow_crypto::PublicKey;
use morrow_types::{LogHeader, LogPosition, TransferPage, ValidatorIndex, ValidatorSet};
use tokio::time::{Instant, timeout};

use super::epoch_tracker::EpochTracker;
use super::headers::is_recent;
use super::hedge::run_hedged;
use super::history_check::SHORT_RANGE_LENGTH;
use super::target::Target;
use super::{Client, ClientError};
use crate::ReceiptVerifier;

/// The source's pages are joined up to these limits, so that they share one confirmation.
const MAX_JOINED_RECEIPTS: usize = 32_768;
const MAX_JOIN_DURATION: Duration = Duration::from_millis(500);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long another source replaces the preferred one.
const FAILOVER_DURATION: Duration = Duration::from_secs(60);

/// Who states the count of every page of one range.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct CountOrigin {
    /// The identity key that has signed them.
    pub signer: Option<PublicKey>,
    /// Whether the node reports its listed index, which suffices for the trusted validator.
    pub is_identified: bool,
}

impl CountOrigin {
    /// Pages from different origins have none: each signer may have understated another page.
    pub fn merge_page(joined: &mut Option<Self>, page_origin: Self) -> Self {
        let is_same = joined.is_none_or(|origin| origin == page_origin);
        *joined.insert(if is_same {
            page_origin
        } else {
            Self::default()
        })
    }
}

/// Lists one sender's transfers, and remembers which validators answer.
pub struct TransferLister {
    client: Client,
    sender: PublicKey,
    /// The index among the client's targets of the next source, and when that was last 0.
    source_index: usize,
    preferred_at: Instant,
    /// The validators that confirmed the latest page come first.
    confirmers: Vec<Arc<Target>>,
}

impl TransferLister {
    /// Starts with the client's preferred validator.
    pub fn new(client: Client, sender: PublicKey) -> Self {
        Self {
            confirmers: client.get_targets().to_vec(),
            client,
            sender,
            source_index: 0,
            preferred_at: Instant::now(),
        }
    }

    /// Returns the verified and confirmed page from `start` on. If the log ends at `start`, the
    /// page is empty, unless `waits_for_block` is set and a block follows within about a second.
    /// `is_last` is only the source's claim; [`Client::stream_height_bounds`] proves the end of the log.
    pub async fn list_page(
        &mut self,
        start: LogPosition,
        waits_for_block: bool,
    ) -> Result<TransferPage, ClientError> {
        self.client.shared.epochs.require_confirmed_keys().await?;
        if self.source_index == 0 || self.preferred_at.elapsed() > FAILOVER_DURATION {
            (self.source_index, self.preferred_at) = (0, Instant::now());
        }
        for _ in 0..self.confirmers.len() {
            if let Some(page) = self.try_next_source(start, waits_for_block).await? {
                match get_header(&page) {
                    Some(header) if page.end != start => {
                        self.client.shared.epochs.check_header(header).await?
                    }
                    None if page.end != start => self.client.check_generation().await?,
                    _ => self.client.shared.epochs.require_running()?,
                }
                return Ok(page);
            }
        }
        Err(ClientError::UnconfirmedListing)
    }

    /// Returns `None` if the source is proven to have omitted or forged a transfer.
    async fn try_next_source(
        &mut self,
        start: LogPosition,
        waits_for_block: bool,
    ) -> Result<Option<TransferPage>, ClientError> {
        let target_count = self.confirmers.len();
        let mut sources = self.client.get_targets().to_vec();
        sources.rotate_left(self.source_index);
        let read = |source| {
            read_joined_pages(
                self.client.clone(),
                source,
                self.sender,
                start,
                waits_for_block,
            )
        };
        let mut error = None;
        let record_failure = |index: usize, reason| {
            error.get_or_insert_with(|| sources[index].connector.create_error(reason));
        };
        let calls = sources.iter().cloned().map(read).collect();
        let Some((index, (page, origin))) = run_hedged(calls, record_failure).await else {
            return Err(error.unwrap_or(ClientError::UnconfirmedListing));
        };
        let mut result = self
            .confirm_page(start, &page, (sources[index].index, origin))
            .await;
        if matches!(result, Ok(true)) && page.end != start {
            result = match confirm_page_history(&self.client.shared.epochs, &page).await {
                Err(ClientError::ForgedHeader(_)) => Ok(false),
                result => result.map(|()| true),
            };
        }
        // A source that lies or lags loses its turn. So does each one during a long catch-up.
        let is_current = get_header(&page)
            .is_some_and(|it| is_recent(&self.client.shared.epochs.get_network(), it));
        let step = index + usize::from(!(is_current && matches!(result, Ok(true))));
        self.source_index = (self.source_index + step) % target_count;
        Ok(result?.then_some(page))
    }

    /// Asks as many validators as could complete f + 1 confirmations, and all if those are slow.
    /// Returns false if f + 1 members count another number, or lack the end of the page.
    async fn confirm_page(
        &mut self,
        start: LogPosition,
        page: &TransferPage,
        (source, origin): (ValidatorIndex, CountOrigin),
    ) -> Result<bool, ClientError> {
        let (epochs, trusted) = (
            &self.client.shared.epochs,
            self.client.shared.submitter_config.trusted,
        );
        let is_trusted =
            |index, origin: CountOrigin| origin.is_identified && trusted == Some(index);
        if page.end == start || is_trusted(source, origin) {
            return Ok(true);
        }
        let (node_count, quorum) = (self.confirmers.len(), epochs.get_network().quorum);
        // A signed page has already led to the members of its source's epoch.
        if trusted.is_none() && origin.signer.is_some() && node_count < quorum {
            // Another node may know a later epoch with fewer members, which the next call then uses.
            let epochs = epochs.clone();
            tokio::spawn(async move { epochs.prove_current_epoch().await });
            return Err(ClientError::TooFewNodes { node_count, quorum });
        }
        let mut unasked = self.confirmers.clone();
        unasked.retain(|target| target.index != source);
        let (mut unasked, mut calls) = (unasked.into_iter(), FuturesUnordered::new());
        let (deadline, mut is_hedged) = (Instant::now() + CONFIRMATION_TIMEOUT, false);
        let mut confirmed_by = ValidatorSet::from_iter([source]);
        let (mut agreeing, mut contradicting) =
            (BTreeSet::from_iter(origin.signer), BTreeSet::new());
        while !epochs.confirm_claim(&agreeing).await? {
            let concurrency = if is_hedged {
                usize::MAX
            } else {
                epochs.count_missing_claims(&agreeing).max(1)
            };
            for target in unasked
                .by_ref()
                .take(concurrency.saturating_sub(calls.len()))
            {
                let (epochs, sender, range) = (epochs.clone(), self.sender, start..page.end);
                calls.push(tokio::spawn(async move {
                    (
                        target.index,
                        count_transfers(&epochs, &target, sender, range, deadline).await,
                    )
                }));
            }
            match timeout(epochs.get_hedge_delay(), calls.next()).await {
                Ok(Some(Ok((index, Some((count, origin))))))
                    if count == Some(page.transfer_count) =>
                {
                    if is_trusted(index, origin) {
                        break;
                    }
                    if origin.signer.is_some_and(|signer| agreeing.insert(signer)) {
                        confirmed_by.insert(index);
                    }
                }
                Ok(Some(Ok((_, Some((_, origin)))))) => {
                    contradicting.extend(origin.signer);
                    if epochs.count_missing_claims(&contradicting) == 0 {
                        return Ok(false);
                    }
                }
                Ok(Some(_)) => {}
                Err(_) if Instant::now() < deadline => is_hedged = true,
                _ => return Err(ClientError::UnconfirmedListing),
            }
        }
        (self.confirmers).sort_by_key(|target| !confirmed_by.contains(target.index));
        Ok(true)
    }
}

fn get_header(page: &TransferPage) -> Option<&LogHeader> {
    Some(&page.certified.as_ref()?.header)
}

/// The count does not show that a receipt of a retired key has replaced a true one.
async fn confirm_page_history(
    epochs: &Arc<EpochTracker>,
    page: &TransferPage,
) -> Result<(), ClientError> {
    let headers = page.receipts.iter().map(|it| &it.certified.header);
    let mut headers = Vec::from_iter(headers.chain(get_header(page)));
    headers.dedup();
    // Reading ahead costs the source every header in between, so it ends at a longer gap.
    for run in headers.chunk_by(|a, b| b.height <= a.height.plus(SHORT_RANGE_LENGTH)) {
        let last_height = run[run.len() - 1].height;
        for header in run {
            let read_ahead = last_height.0.saturating_sub(header.height.0);
            epochs.confirm_history(header, read_ahead).await?;
        }
    }
    Ok(())
}

/// Returns a verified page, and who states its count.
async fn read_joined_pages(
    client: Client,
    source: Arc<Target>,
    sender: PublicKey,
    start: LogPosition,
    waits_for_block: bool,
) -> Result<(TransferPage, CountOrigin), String> {
    let mut verifier = client.create_receipt_verifier();
    let (mut next, mut receipts, mut first_page_at) = (start, Vec::new(), None);
    let mut joined_origin = None;
    loop {
        let request = proto::ListTransfersRequest {
            waits_for_block,
            ..proto::ListTransfersRequest::new(&sender, next..LogPosition::END, false)
        };
        let (mut page, origin) = request_page(&client.shared.epochs, &source, request).await?;
        let origin = CountOrigin::merge_page(&mut joined_origin, origin);
        if let Some(certified) = page
            .certified
            .or(page.receipts.last().map(|it| it.certified))
        {
            let result = client
                .shared
                .epochs
                .fetch_missing_keys(&source.connector, &certified)
                .await;
            result.map_err(|error| error.to_string())?;
        }
        verify_page(&mut verifier, &sender, next, &page)?;
        receipts.append(&mut page.receipts);
        next = page.end;
        let duration = first_page_at.get_or_insert_with(Instant::now).elapsed();
        if page.is_last || receipts.len() >= MAX_JOINED_RECEIPTS || duration > MAX_JOIN_DURATION {
            (page.transfer_count, page.receipts) = (receipts.len() as u64, receipts);
            return Ok((page, origin));
        }
    }
}

fn verify_page(
    verifier: &mut ReceiptVerifier,
    sender: &PublicKey,
    start: LogPosition,
    page: &TransferPage,
) -> Result<(), String> {
    let mut next = start;
    for receipt in &page.receipts {
        verifier
            .verify(receipt)
            .map_err(|error| error.to_string())?;
        // A repeated receipt, or one from outside the range, could stand in for an omitted one.
        if LogPosition::from(receipt) < next || receipt.transfer.to_ref().get_sender() != *sender {
            return Err("a listed receipt is out of order, or is for another sender".to_owned());
        }
        next = receipt.into();
        next.position += 1;
    }
    if page.transfer_count != page.receipts.len() as u64 {
        return Err("transfer_count differs from the number of receipts".to_owned());
    }
    let has_other_header = get_header(page).is_some_and(|it| it.height.plus(1) != page.end.height);
    if page.end < next || has_other_header {
        return Err("the end of the page contradicts its receipts or its header".to_owned());
    }
    let result = page.certified.map(|it| verifier.verify_header(&it));
    result.unwrap_or(Ok(())).map_err(|error| error.to_string())
}

/// Returns `None` if `target` cannot count all of `range` before `deadline`, and no count if its
/// log ends earlier.
async fn count_transfers(
    epochs: &EpochTracker,
    target: &Target,
    sender: PublicKey,
    mut range: Range<LogPosition>,
    deadline: Instant,
) -> Option<(Option<u64>, CountOrigin)> {
    let (mut transfer_count, mut joined_origin) = (0u64, None);
    let started_at = Instant::now();
    while !range.is_empty() && Instant::now() < deadline {
        let request = proto::ListTransfersRequest::new(&sender, range.clone(), true);
        let (page, origin) = request_page(epochs, target, request).await.ok()?;
        CountOrigin::merge_page(&mut joined_origin, origin);
        let is_behind =
            page.is_last && page.end < range.end && started_at.elapsed() > MAX_LISTING_WAIT;
        if page.end <= range.start || is_behind {
            return page.is_last.then_some((None, origin));
        }
        transfer_count = transfer_count.checked_add(page.transfer_count)?;
        range.start = page.end;
    }
    (range.start == range.end).then_some((Some(transfer_count), joined_origin?))
}

pub(super) async fn request_page(
    epochs: &EpochTracker,
    target: &Target,
    request: proto::ListTransfersRequest,
) -> Result<(TransferPage, CountOrigin), String> {
    let request = &request;
    let call = target
        .send_request(|mut channel| async move { channel.list_transfers(request.clone()).await });
    let mut response = call.await?;
    let signature = response.signature.take();
    let identity = target.check_identity(&response.network_id, response.validator_index);
    let page = TransferPage::try_from(response).map_err(|error| error.to_string())?;
    let (sender, range) = request.parse().map_err(|error| error.to_string())?;
    let claim = Claim::from_count(&sender, range.start..page.end, page.transfer_count);
    Ok((
        page,
        identify_origin(epochs, target, &claim, signature, identity.is_ok()).await,
    ))
}

/// Verifies the `signature` of `claim`, and the epoch that it names.
pub(super) async fn identify_origin(
    epochs: &EpochTracker,
    target: &Target,
    claim: &Claim,
    signature: Option<proto::ClaimSignature>,
    is_identified: bool,
) -> CountOrigin {
    let claimant = signature.and_then(|it| claim.verify_signature(&epochs.headers.network, &it));
    if let Some(claimant) = claimant {
        epochs
            .follow_claimed_epoch(&target.connector, claimant.epoch)
            .await;
    }
    CountOrigin {
        signer: claimant.map(|claimant| claimant.identity),
        is_identified,
    }
}
