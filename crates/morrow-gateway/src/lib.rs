//! An HTTP and JSON service that pays each reference once, for a bank's payment hub.
//!
//! [`morrow_payments::Payer`] decides what is sent. This crate adds authentication, limits and the
//! encoding that `openapi.json` describes, and keeps no durable state of its own.

mod blocks;
mod capacity;
mod credentials;
mod error;
mod health;
mod metrics;
mod payments;
mod request;
mod routes;
mod server;

use std::sync::Arc;

use anyhow::Result;
pub use credentials::{Credentials, Token, create_tls_acceptor};
pub use error::ApiError;
use morrow_client::Client;
use morrow_payments::Payer;
pub use request::{MAX_BATCH_COUNT, parse_batch, parse_block_range, parse_order};
pub use server::bind_listener;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::capacity::Capacity;
use crate::metrics::Metrics;

/// The state that all requests share.
pub struct Gateway {
    client: Client,
    payer: Payer,
    credentials: watch::Receiver<Credentials>,
    capacity: Capacity,
    metrics: Metrics,
    shutdown: CancellationToken,
}

impl Gateway {
    /// `max_pending_count` limits the payments and lookups in progress. A new value of
    /// `credentials` applies from the next request and the next TLS handshake.
    pub fn new(
        client: Client,
        payer: Payer,
        credentials: watch::Receiver<Credentials>,
        max_pending_count: usize,
    ) -> Result<Self> {
        Ok(Self {
            client,
            payer,
            credentials,
            capacity: Capacity::new(max_pending_count),
            metrics: Metrics::new()?,
            shutdown: CancellationToken::new(),
        })
    }

    /// Serves `listener` until `stop` completes, and then lets the requests in progress finish.
    pub async fn serve_requests(self, listener: TcpListener, stop: impl Future) -> Result<()> {
        let max_connection_count = server::reserve_descriptors()?;
        let gateway = Arc::new(self);
        let follower = tokio::spawn(health::follow_log(gateway.clone()));
        let server = server::serve_connections(gateway.clone(), listener, max_connection_count);
        let server = tokio::spawn(server);
        stop.await;
        gateway.shutdown.cancel();
        server.await?;
        follower.abort();
        Ok(())
    }
}
