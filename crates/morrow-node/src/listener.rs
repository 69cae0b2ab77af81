//! TCP listeners, and the limit on connections that are not yet authenticated.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use anyhow::Result;
use morrow_service::sockets::accept_connection;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use crate::descriptors::get_max_pending_connections;
use crate::metrics::{GaugeGuard, ListenerMetrics};
use crate::rate::RateLimiter;

/// A handshake costs about 0.2 ms, so this rate takes under half of a core.
pub const MAX_ACCEPTS_PER_SECOND: usize = 2_000;

/// The time in which a new connection must authenticate or send its request.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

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
        while !limiter.try_charge(Instant::now(), 1) {
            tokio::time::sleep(limiter.get_delay(Instant::now())).await;
        }
        let (stream, address) = accept_connection(&listener).await;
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
