//! Streams verified blocks as lines of JSON.

use std::convert::Infallible;

use anyhow::{Context, anyhow};
use axum::body::Body;
use axum::extract::{RawQuery, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::StreamExt;
use morrow_client::FollowConfig;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio_stream::wrappers::ReceiverStream;

use crate::{ApiError, Server, parse_block_range};

const MAX_QUEUED_PARTS: usize = 4;

pub async fn stream_blocks(
    State(server): State<Server>,
    RawQuery(query): RawQuery,
) -> Result<impl IntoResponse, ApiError> {
    let config = parse_block_range(&query.unwrap_or_default())?;
    let permit = server.get_gateway().capacity.streams.acquire_permit(1)?;
    let (sender, parts) = mpsc::channel(MAX_QUEUED_PARTS);
    tokio::spawn(async move {
        let _permit = permit;
        let result = tokio::select! {
            result = send_blocks(&server, config, &sender) => result,
            () = sender.closed() => return,
        };
        // The status code has been sent, so the last line reports the failure.
        if let Err(error) = result {
            let line = format!("{}\n", serde_json::json!(error));
            drop(sender.send(line.into_bytes()).await);
        }
    });
    let body = Body::from_stream(ReceiverStream::new(parts).map(Ok::<_, Infallible>));
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], body))
}

async fn send_blocks(
    server: &Server,
    mut config: FollowConfig,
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
        let sender = sender.clone();
        spawn_blocking(move || block.write_json(|part| sender.blocking_send(part.to_vec())))
            .await
            .context("cannot encode a block")?
            .context("the hub has closed the stream")?;
    }
}
