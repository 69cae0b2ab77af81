//! `ListTransfers`, which shares the disk budget of block streams.

use std::sync::Arc;

use bytes::Bytes;
use morrow_api::{FULL_MESSAGE_BYTES, MAX_LISTING_WAIT, MAX_MESSAGE_ENTRIES, proto};
use morrow_archive::Archive;
use morrow_crypto::Digest;
use morrow_storage::{BlockReader, ListingQuery};
use morrow_types::{Height, LogPosition};
use tokio::time::timeout;
use tonic::{Request, Response, Status};

use super::blocks::BlockSource;
use super::service::{RpcResult, get_client};

/// `network_id` and `validator_index` name this process in the response.
pub async fn list_transfers(
    blocks: &Arc<BlockSource>,
    request: Request<proto::ListTransfersRequest>,
    network_id: Digest,
    validator_index: u32,
) -> RpcResult<proto::ListTransfersResponse> {
    let (client, request) = (get_client(&request)?, request.into_inner());
    let (sender, range) = request.parse()?;
    let start = range.start;
    if start.height == Height(0) || range.is_empty() {
        let message = "start.height must be at least 1, and start must precede end";
        return Err(Status::invalid_argument(message));
    }
    let query = ListingQuery {
        sender,
        range,
        max_receipt_count: if request.is_count_only {
            0
        } else {
            MAX_MESSAGE_ENTRIES
        },
        full_page_bytes: FULL_MESSAGE_BYTES,
    };
    // After the timeout the page is empty, and has the latest header.
    if request.waits_for_block
        && let Ok(result) = timeout(MAX_LISTING_WAIT, blocks.wait_for_block(start.height)).await
    {
        result?;
    }
    let permit = client.block_reads.acquire().await;
    if request.is_timestamp_only {
        let read =
            move |blocks: &BlockReader| Ok(Some((blocks.read_timestamp_ms(start.height)?, 0)));
        let mut timestamp_ms = blocks.run_read(read).await.flatten();
        drop(permit);
        if timestamp_ms.is_none() {
            let read = move |archive: &Archive| archive.read_timestamp_ms(start.height);
            timestamp_ms = blocks.read_archive(&client, start.height, read).await.ok();
        }
        return Ok(Response::new(proto::ListTransfersResponse {
            network_id: Bytes::copy_from_slice(&network_id.0),
            validator_index,
            end: Some(start.into()),
            start_timestamp_ms: timestamp_ms.unwrap_or(0),
            ..Default::default()
        }));
    }
    let mut archive_query = query.clone();
    let log_end = LogPosition::from_height(blocks.get_stored_height().plus(1));
    archive_query.range.end = query.range.end.min(log_end);
    let read_page = move |blocks: &BlockReader| {
        let listing = blocks.list_transfers(&query)?;
        Ok(Some((listing.page, listing.read_bytes)))
    };
    let page = blocks.run_read(read_page).await;
    let page = page.filter(|page| page.end > start || page.is_last);
    drop(permit);
    let page = match page {
        Some(page) => page,
        None => {
            blocks
                .read_archive(&client, start.height, move |it| {
                    it.list_transfers(&archive_query)
                })
                .await?
        }
    };
    Ok(Response::new(proto::ListTransfersResponse {
        network_id: Bytes::copy_from_slice(&network_id.0),
        validator_index,
        ..page.into()
    }))
}
