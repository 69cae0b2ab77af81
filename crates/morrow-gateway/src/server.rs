//! Accepts connections, and serves HTTP/1.1 or HTTP/2 on each.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::Request;
use axum::{BoxError, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::either::Either;
use tokio_util::task::TaskTracker;
use tower::ServiceExt;

use crate::Gateway;
use crate::routes::{ConnectionState, create_router};

/// HTTP/1.1 needs one connection for each single payment in progress.
const MAX_CONNECTION_COUNT: u32 = 16_384;
/// For the state file, and several connections to each validator of the largest network.
const RESERVED_DESCRIPTORS: u64 = 2048;
const BACKLOG: u32 = 4096;
const MAX_HEADER_BYTES: u32 = 64 * 1024;
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Listens on `address`, with a backlog for a hub that opens its whole pool at once.
pub fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Raises the limit on open files, and returns the number of connections that it allows.
pub fn reserve_descriptors() -> Result<usize> {
    let required_count = u64::from(MAX_CONNECTION_COUNT) + RESERVED_DESCRIPTORS;
    let maximum = getrlimit(Resource::Nofile).maximum;
    let count = required_count.min(maximum.unwrap_or(u64::MAX));
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: Some(count),
            maximum,
        },
    )
    .with_context(|| format!("cannot set the limit on open files to {count}"))?;
    Ok((count - RESERVED_DESCRIPTORS.min(count / 2)) as usize)
}

/// At `max_count`, a new connection replaces the oldest one that has not presented the token, so
/// that idle sockets cannot exclude the hub.
pub async fn serve_connections(gateway: Arc<Gateway>, listener: TcpListener, max_count: usize) {
    let (router, tasks) = (create_router(gateway.clone()), TaskTracker::new());
    let mut recent: VecDeque<(JoinHandle<()>, ConnectionState)> = VecDeque::new();
    while let Some(accepted) = gateway
        .shutdown
        .run_until_cancelled(listener.accept())
        .await
    {
        let Ok((socket, address)) =
            accepted.inspect_err(|error| tracing::warn!(%error, "cannot accept a connection"))
        else {
            sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        while (recent.front())
            .is_some_and(|(task, state)| task.is_finished() || state.is_authenticated())
        {
            recent.pop_front();
        }
        if tasks.len() >= max_count {
            let Some((oldest, _)) = recent.pop_front() else {
                continue;
            };
            oldest.abort();
            if oldest.await.is_err() {
                gateway.metrics.connections.dec();
            }
        }
        let state = ConnectionState::default();
        let connection = serve_connection(gateway.clone(), router.clone(), socket, state.clone());
        let gauge = gateway.metrics.connections.clone();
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

async fn serve_connection(
    gateway: Arc<Gateway>,
    router: Router,
    socket: TcpStream,
    state: ConnectionState,
) -> Result<(), BoxError> {
    socket.set_nodelay(true)?;
    let tls = gateway.credentials.borrow().tls.clone();
    let stream = match tls {
        Some(tls) => Either::Left(Box::new(
            timeout(AUTHENTICATION_TIMEOUT, tls.accept(socket)).await??,
        )),
        None => Either::Right(socket),
    };
    let request_state = state.clone();
    let service = TowerToHyperService::new(router.map_request(move |mut request: Request<_>| {
        request.extensions_mut().insert(request_state.clone());
        request
    }));
    let builder = create_builder();
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    let wait_until_closing = async {
        let _ = timeout(AUTHENTICATION_TIMEOUT, gateway.shutdown.cancelled()).await;
        if state.is_authenticated() {
            gateway.shutdown.cancelled().await;
        }
    };
    tokio::select! {
        result = &mut connection => return result,
        () = wait_until_closing => connection.as_mut().graceful_shutdown(),
    }
    timeout(DRAIN_TIMEOUT, connection).await?
}

fn create_builder() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    (builder.http1().timer(TokioTimer::new()))
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES as usize);
    (builder.http2().timer(TokioTimer::new()))
        .keep_alive_interval(IDLE_TIMEOUT)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(MAX_CONNECTION_COUNT);
    builder
}
