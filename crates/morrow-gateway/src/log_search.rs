//! Serves receipts by sequence number, and heights by time.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::Json;
use axum::extract::{RawQuery, State};
use morrow_client::{ClientError, ReceiptFile};
use morrow_types::LogHeader;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::error::ErrorCode;
use crate::query::parse_query;
use crate::{ApiError, Gateway};

/// It is below the read timeouts that proxies have by default.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReceiptQuery {
    sequence: NonZeroU64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct HeightQuery {
    timestamp_ms: u64,
}

pub async fn get_receipt(
    State(gateway): State<Arc<Gateway>>,
    RawQuery(query): RawQuery,
) -> Result<Json<ReceiptFile>, ApiError> {
    let ReceiptQuery { sequence } =
        parse_query(&query.unwrap_or_default(), "a sequence of at least 1")?;
    let receipt = run_search(
        &gateway,
        gateway.client.find_receipt_by_sequence(sequence.get()),
    )
    .await?;
    check_block_access(&gateway, &receipt.certified.header).await?;
    Ok(Json(ReceiptFile::new(
        gateway.client.get_network(),
        &receipt,
    )))
}

pub async fn get_height(
    State(gateway): State<Arc<Gateway>>,
    RawQuery(query): RawQuery,
) -> Result<Json<Value>, ApiError> {
    let HeightQuery { timestamp_ms } = parse_query(&query.unwrap_or_default(), "timestamp_ms")?;
    let header = run_search(&gateway, gateway.client.find_header_by_time(timestamp_ms)).await?;
    check_block_access(&gateway, &header).await?;
    Ok(Json(
        json!({"height": header.height, "timestamp_ms": header.timestamp_ms, "first_sequence": header.first_sequence}),
    ))
}

/// A search asks the validators, so its result can be later than the block that admitted the request.
async fn check_block_access(gateway: &Gateway, header: &LogHeader) -> Result<(), ApiError> {
    gateway
        .check_token_member(Some(header.view.get_epoch()))
        .await
}

/// A search reads blocks, so it counts as a stream.
async fn run_search<T>(
    gateway: &Gateway,
    search: impl Future<Output = Result<T, ClientError>>,
) -> Result<T, ApiError> {
    let _permit = gateway.capacity.streams.acquire_permit(1)?;
    let result = (tokio::time::timeout(SEARCH_TIMEOUT, search).await)
        .with_context(|| format!("the search has not ended within {SEARCH_TIMEOUT:?}"))?;
    result.map_err(|error| match error {
        ClientError::BeyondLog(_) => ErrorCode::Pending.with_message(error),
        _ => anyhow::Error::from(error).into(),
    })
}
