//! Serves verified blocks, as a stream of lines of JSON or in pages.

use std::collections::HashSet;
use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::StreamExt;
use morrow_client::FollowConfig;
use morrow_crypto::PublicKey;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};
use tokio_stream::wrappers::ReceiverStream;

use crate::bodies::attach_guard;
use crate::error::ErrorCode;
use crate::{ApiError, Server, parse_block_query};

const MAX_QUEUED_PARTS: usize = 4;
/// A page ends with the block that reaches this length.
const PAGE_BYTES: usize = 4 << 20;
/// How long a page may take. It is below the read timeouts that proxies have by default.
const PAGE_TIMEOUT: Duration = Duration::from_secs(20);

pub async fn stream_blocks(
    State(server): State<Server>,
    version: Version,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, ApiError> {
    let (config, accounts) = parse_block_query(&query.unwrap_or_default())?;
    if version < Version::HTTP_11 {
        return Err(ErrorCode::InvalidRequest.with_message(
            "HTTP/1.0 does not mark the end of a stream, so a cut one would look complete. Use /v1/block-pages, or HTTP/1.1, as with `proxy_http_version 1.1` in nginx",
        ));
    }
    let permit = server.get_gateway().capacity.streams.acquire_permit(1)?;
    let (sender, parts) = mpsc::channel(MAX_QUEUED_PARTS);
    tokio::spawn(async move {
        let _permit = permit;
        let result = tokio::select! {
            result = send_blocks(&server, config, accounts, &sender) => result,
            () = sender.closed() => return,
        };
        // The status code has been sent, so the last line reports the failure.
        if let Err(error) = result {
            let line = format!("{}\n", serde_json::json!(error));
            drop(sender.send(line.into_bytes()).await);
        }
    });
    let body = Body::from_stream(ReceiverStream::new(parts).map(Ok::<_, Infallible>));
    // nginx would otherwise hold a block back until its buffer is full.
    Ok((
        [(CONTENT_TYPE, "application/x-ndjson")],
        [("x-accel-buffering", "no")],
        body,
    ))
}

/// The response has a length, so a client notices a cut one behind any proxy.
pub async fn get_block_page(
    State(server): State<Server>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, ApiError> {
    let (config, accounts) = parse_block_query(&query.unwrap_or_default())?;
    let (gateway, deadline) = (server.get_gateway(), Instant::now() + PAGE_TIMEOUT);
    let permit = gateway.capacity.streams.acquire_permit(1)?;
    let get_latest_height = || gateway.payer.get_followed_header().map(|it| it.height);
    let (mut follower, mut next_height) = (gateway.client.follow(config), config.from_height);
    let mut json = br#"{"blocks":["#.to_vec();
    while let Ok(block) = timeout_at(deadline, follower.next_block()).await
        && let Some(block) = block.map_err(anyhow::Error::from)?
    {
        let header = *block.get_header();
        gateway
            .check_token_member(Some(header.view.get_epoch()))
            .await?;
        json.extend((next_height > config.from_height).then_some(b','));
        let accounts = accounts.clone();
        let encoder = spawn_blocking(move || {
            block
                .write_json(&accounts, |part| json.write_all(part))
                .map(|()| json)
        });
        json =
            (encoder.await.context("cannot encode a block")?).context("cannot encode a block")?;
        next_height = header.height.plus(1);
        if json.len() >= PAGE_BYTES || get_latest_height() < Some(next_height) {
            break;
        }
    }
    // An empty page must mean that the block does not exist yet.
    if next_height == config.from_height && get_latest_height().is_none_or(|it| it >= next_height) {
        return Err(anyhow!("block {next_height} has not arrived within {PAGE_TIMEOUT:?}").into());
    }
    json.extend(format!(r#"],"next_height":{next_height}}}"#).bytes());
    Ok((
        [(CONTENT_TYPE, "application/json")],
        attach_guard(json, permit),
    ))
}

async fn send_blocks(
    server: &Server,
    mut config: FollowConfig,
    accounts: Arc<HashSet<PublicKey>>,
    sender: &mpsc::Sender<Vec<u8>>,
) -> Result<(), ApiError> {
    let (mut reloads, shutdown) = (server.0.subscribe(), server.get_gateway().shutdown.clone());
    let mut follower = server.get_gateway().client.follow(config);
    loop {
        let block = tokio::select! {
            block = follower.next_block() => block.map_err(anyhow::Error::from)?,
            () = shutdown.cancelled() => return Err(anyhow!("the gateway is stopping").into()),
            error = server.wait_for_departure() => return Err(error),
            _ = reloads.changed() => {
                follower = server.get_gateway().client.follow(config);
                continue;
            }
        };
        let Some(block) = block else {
            return Ok(());
        };
        let epoch = block.get_header().view.get_epoch();
        server.get_gateway().check_token_member(Some(epoch)).await?;
        config.from_height = block.get_header().height.plus(1);
        let (sender, accounts) = (sender.clone(), accounts.clone());
        spawn_blocking(move || {
            block.write_json(&accounts, |part| sender.blocking_send(part.to_vec()))
        })
        .await
        .context("cannot encode a block")?
        .context("the hub has closed the stream")?;
    }
}
