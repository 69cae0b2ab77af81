//! Lists one sender's transfers without downloading blocks.
//!
//! One validator or observer, the *source*, sends the receipts of a range of the log. They prove
//! that it invented nothing. If f + 1 members count as many transfers in that range, one of them is
//! honest, so the source omitted nothing either.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use morrow_api::proto;
use morrow_crypto::PublicKey;
use morrow_types::{LogHeader, LogPosition, TransferPage, ValidatorSet};
use tokio::time::{Instant, timeout};

use super::headers::is_recent;
use super::hedge::run_hedged;
use super::target::Target;
use super::{Client, ClientError};
use crate::ReceiptVerifier;

/// The source's pages are joined up to these limits, so that they share one confirmation.
const MAX_JOINED_RECEIPTS: usize = 32_768;
const MAX_JOIN_DURATION: Duration = Duration::from_millis(500);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long another source replaces the preferred one.
const FAILOVER_DURATION: Duration = Duration::from_secs(60);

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
    pub async fn list_page(
        &mut self,
        start: LogPosition,
        waits_for_block: bool,
    ) -> Result<TransferPage, ClientError> {
        if self.source_index == 0 || self.preferred_at.elapsed() > FAILOVER_DURATION {
            (self.source_index, self.preferred_at) = (0, Instant::now());
        }
        for _ in 0..self.confirmers.len() {
            if let Some(page) = self.try_next_source(start, waits_for_block).await? {
                return Ok(page);
            }
        }
        Err(ClientError::UnconfirmedListing)
    }

    /// Returns `None` if the source is proven to have omitted a transfer.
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
        let Some((index, (page, confirmed_by))) = run_hedged(calls, record_failure).await else {
            return Err(error.unwrap_or(ClientError::UnconfirmedListing));
        };
        let result = self.confirm_page(start, &page, confirmed_by).await;
        // A source that lies or lags loses its turn. So does each one during a long catch-up.
        let is_current =
            get_header(&page).is_some_and(|it| is_recent(self.client.get_network(), it));
        let step = index + usize::from(!(is_current && matches!(result, Ok(true))));
        self.source_index = (self.source_index + step) % target_count;
        Ok(result?.then_some(page))
    }

    /// Asks as many validators as could complete f + 1 confirmations, and all if those are slow.
    /// Returns false if f + 1 members count another number.
    async fn confirm_page(
        &mut self,
        start: LogPosition,
        page: &TransferPage,
        mut confirmed_by: ValidatorSet,
    ) -> Result<bool, ClientError> {
        let shared = &self.client.shared;
        let trusted = shared.submitter_config.trusted;
        if page.end == start || trusted.is_some_and(|index| confirmed_by.contains(index)) {
            return Ok(true);
        }
        shared.epochs.prove_current_epoch(get_header(page)).await?;
        let rule = shared.epochs.create_rule(trusted);
        let mut unasked = self.confirmers.clone();
        unasked.retain(|target| !confirmed_by.contains(target.index));
        let (mut unasked, mut calls) = (unasked.into_iter(), FuturesUnordered::new());
        let (deadline, mut is_hedged) = (Instant::now() + CONFIRMATION_TIMEOUT, false);
        let mut contradicted_by = ValidatorSet::default();
        while let missing_count @ 1.. = rule.count_missing_claims(&confirmed_by) {
            let concurrency = if is_hedged { usize::MAX } else { missing_count };
            for target in unasked
                .by_ref()
                .take(concurrency.saturating_sub(calls.len()))
            {
                let (sender, range) = (self.sender, start..page.end);
                calls.push(tokio::spawn(async move {
                    (
                        target.index,
                        count_transfers(&target, sender, range, deadline).await,
                    )
                }));
            }
            match timeout(shared.get_hedge_delay(), calls.next()).await {
                Ok(Some(Ok((index, Some(count))))) if count == page.transfer_count => {
                    confirmed_by.insert(index);
                }
                Ok(Some(Ok((index, Some(_))))) => {
                    contradicted_by.insert(index);
                    if rule.count_missing_claims(&contradicted_by) == 0 {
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

/// Returns a verified page, and the source itself if it is the validator that the node list names.
async fn read_joined_pages(
    client: Client,
    source: Arc<Target>,
    sender: PublicKey,
    start: LogPosition,
    waits_for_block: bool,
) -> Result<(TransferPage, ValidatorSet), String> {
    let mut verifier = client.create_receipt_verifier();
    let (mut next, mut receipts, mut first_page_at) = (start, Vec::new(), None);
    loop {
        let request = proto::ListTransfersRequest {
            waits_for_block,
            ..proto::ListTransfersRequest::new(&sender, next..LogPosition::END, false)
        };
        let (mut page, is_identified) = request_page(&source, request).await?;
        verify_page(&mut verifier, &sender, next, &page)?;
        receipts.append(&mut page.receipts);
        next = page.end;
        let duration = first_page_at.get_or_insert_with(Instant::now).elapsed();
        if page.is_last || receipts.len() >= MAX_JOINED_RECEIPTS || duration > MAX_JOIN_DURATION {
            (page.transfer_count, page.receipts) = (receipts.len() as u64, receipts);
            return Ok((
                page,
                is_identified.then_some(source.index).into_iter().collect(),
            ));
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
    let has_other_header = get_header(page).is_some_and(|it| it.height.plus(1) != page.end.height);
    if page.end < next || has_other_header {
        return Err("the end of the page contradicts its receipts or its header".to_owned());
    }
    let result = page.certified.map(|it| verifier.verify_header(&it));
    result.unwrap_or(Ok(())).map_err(|error| error.to_string())
}

/// Returns `None` if `target` cannot count all of `range` before `deadline`.
async fn count_transfers(
    target: &Target,
    sender: PublicKey,
    mut range: Range<LogPosition>,
    deadline: Instant,
) -> Option<u64> {
    let mut transfer_count = 0u64;
    while !range.is_empty() && Instant::now() < deadline {
        let request = proto::ListTransfersRequest::new(&sender, range.clone(), true);
        let (page, is_identified) = request_page(target, request).await.ok()?;
        if !is_identified || page.end <= range.start {
            return None;
        }
        transfer_count = transfer_count.checked_add(page.transfer_count)?;
        range.start = page.end;
    }
    (range.start == range.end).then_some(transfer_count)
}

/// Also returns whether the response names `target` and its network.
async fn request_page(
    target: &Target,
    request: proto::ListTransfersRequest,
) -> Result<(TransferPage, bool), String> {
    let request = &request;
    let call = target
        .send_request(|mut channel| async move { channel.list_transfers(request.clone()).await });
    let response = call.await?;
    let identity = target.check_identity(&response.network_id, response.validator_index);
    let page = TransferPage::try_from(response).map_err(|error| error.to_string())?;
    Ok((page, identity.is_ok()))
}
