//! TCP listeners, and the limit on connections that are not yet authenticated.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;

use crate::descriptors::get_max_pending_connections;
use crate::metrics::{GaugeGuard, ListenerMetrics};
use crate::rate::RateLimiter;

const BACKLOG: u32 = 4096;
/// A handshake costs about 0.2 ms, so this rate takes under half of a core.
const MAX_ACCEPTS_PER_SECOND: usize = 2_000;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The time in which a new connection must authenticate or send its request.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Binds `address`, which is the value of the configuration key `setting`.
pub fn bind(setting: &str, address: SocketAddr) -> Result<TcpListener> {
    let listen = || -> io::Result<TcpListener> {
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        socket.set_reuseaddr(true)?;
        socket.set_nodelay(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address} ({setting})"))
}

/// Runs `handshake` as a task for each connection, for at most `timeout`. When too many are
/// pending, the oldest is closed, so that idle sockets cannot exclude a new connection.
pub async fn accept_connections<F>(
    listener: TcpListener,
    timeout: Duration,
    metrics: ListenerMetrics,
    handshake: impl Fn(TcpStream) -> F,
) where
    F: Future<Output = Result<()>> + Send + 'static,
{
    let max_pending_count = get_max_pending_connections();
    let mut pending: VecDeque<JoinHandle<()>> = VecDeque::new();
    let mut limiter = RateLimiter::new(MAX_ACCEPTS_PER_SECOND);
    loop {
        let (stream, address) = accept_next(&listener, &mut limiter).await;
        pending.retain(|task| !task.is_finished());
        if pending.len() >= max_pending_count
            && let Some(oldest) = pending.pop_front()
        {
            oldest.abort();
            // Its descriptor is free only once the task has ended.
            let _ = oldest.await;
            metrics.failures.inc();
        }
        let (handshake, failures) = (handshake(stream), metrics.failures.clone());
        let guard = GaugeGuard::new(&metrics.pending);
        let task = tokio::spawn(async move {
            let _guard = guard;
            let result = tokio::time::timeout(timeout, handshake).await;
            if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                failures.inc();
                tracing::debug!(%address, error = format!("{error:#}"), "connection refused");
            }
        });
        pending.push_back(task);
    }
}

async fn accept_next(listener: &TcpListener, limiter: &mut RateLimiter) -> (TcpStream, SocketAddr) {
    loop {
        if !limiter.try_charge(Instant::now(), 1) {
            tokio::time::sleep(limiter.get_delay(Instant::now())).await;
            continue;
        }
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}
