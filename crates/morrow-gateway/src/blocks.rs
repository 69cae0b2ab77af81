//! Streams verified blocks as lines of JSON.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::StreamExt;
use morrow_client::FollowConfig;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio_stream::wrappers::ReceiverStream;

use crate::{ApiError, Gateway, parse_block_range};

const MAX_QUEUED_PARTS: usize = 4;

pub async fn stream_blocks(
    State(gateway): State<Arc<Gateway>>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, ApiError> {
    let config = parse_block_range(&query.unwrap_or_default())?;
    let permit = gateway.capacity.streams.acquire_permit(1)?;
    let (sender, parts) = mpsc::channel(MAX_QUEUED_PARTS);
    tokio::spawn(async move {
        let _permit = permit;
        let result = tokio::select! {
            result = send_blocks(&gateway, config, &sender) => result,
            () = sender.closed() => return,
        };
        // The status code has been sent, so the last line reports the failure.
        if let Err(error) = result {
            let line = format!("{}\n", serde_json::json!(ApiError::from(error)));
            drop(sender.send(line.into_bytes()).await);
        }
    });
    let body = Body::from_stream(ReceiverStream::new(parts).map(Ok::<_, Infallible>));
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], body))
}

async fn send_blocks(
    gateway: &Gateway,
    config: FollowConfig,
    sender: &mpsc::Sender<Vec<u8>>,
) -> Result<()> {
    let mut follower = gateway.client.follow(config);
    loop {
        let next = gateway.shutdown.run_until_cancelled(follower.next_block());
        let Some(block) = next.await.context("the gateway is stopping")?? else {
            return Ok(());
        };
        let sender = sender.clone();
        spawn_blocking(move || block.write_json(|part| sender.blocking_send(part.to_vec())))
            .await??;
    }
}
