//! Accepts connections, and limits their number.

use std::collections::VecDeque;

use anyhow::Result;
use morrow_service::sockets::{accept_connection, raise_descriptor_limit};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio_util::task::TaskTracker;

use crate::Server;
use crate::connection::{ConnectionState, serve_connection};
use crate::routes::create_router;

/// HTTP/1.1 needs one connection for each single payment in progress.
const MAX_CONNECTION_COUNT: usize = 16_384;
/// For the state file, and several connections to each validator of the largest network.
const RESERVED_DESCRIPTORS: usize = 2048;

/// A connection without the hub's token can hold about 150 KiB.
const MAX_ANONYMOUS_COUNT: usize = 4096;

/// Raises the limit on open files, and returns the number of connections that it allows.
pub fn reserve_descriptors() -> Result<usize> {
    let limit = raise_descriptor_limit()?;
    Ok(MAX_CONNECTION_COUNT.min(limit - RESERVED_DESCRIPTORS.min(limit / 2)))
}

/// At `max_count` or [`MAX_ANONYMOUS_COUNT`], a new connection replaces the oldest one that has not
/// presented the hub's token, so that idle sockets cannot exclude the hub.
pub async fn serve_connections(server: Server, listener: TcpListener, max_count: usize) {
    let (router, tasks) = (create_router(server.clone()), TaskTracker::new());
    let shutdown = server.get_gateway().shutdown.clone();
    let metrics = server.get_gateway().metrics.clone();
    let mut recent: VecDeque<(JoinHandle<()>, ConnectionState)> = VecDeque::new();
    while let Some((socket, address)) = shutdown
        .run_until_cancelled(accept_connection(&listener))
        .await
    {
        let is_anonymous = |(task, state): &(JoinHandle<()>, ConnectionState)| {
            !task.is_finished() && !state.is_authenticated()
        };
        while recent.pop_front_if(|it| !is_anonymous(it)).is_some() {}
        if recent.len() >= MAX_ANONYMOUS_COUNT {
            recent.retain(is_anonymous);
        }
        if tasks.len() >= max_count || recent.len() >= MAX_ANONYMOUS_COUNT {
            let Some((oldest, _)) = recent.pop_front() else {
                continue;
            };
            oldest.abort();
            if oldest.await.is_err() {
                metrics.connections.dec();
            }
        }
        let state = ConnectionState::default();
        let connection = serve_connection(server.clone(), router.clone(), socket, state.clone());
        let gauge = metrics.connections.clone();
        gauge.inc();
        let task = tasks.spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%address, %error, "connection failed");
            }
            gauge.dec();
        });
        recent.push_back((task, state));
    }
    drop(listener);
    tasks.close();
    tasks.wait().await;
}
