//! One connection of a hub: its TLS handshake, its timeouts, and the tokens that it has presented.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::http::Request;
use axum::{BoxError, Router};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use morrow_service::sockets::set_write_timeout;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::either::Either;
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;

use crate::Server;
use crate::bodies::BODY_TIMEOUT;
use crate::credentials::Grant;
use crate::fragments::{FragmentScanner, TruncatedPaths};

const MAX_HTTP2_STREAM_COUNT: u32 = 16_384;
pub const MAX_HEADER_BYTES: u32 = 64 * 1024;
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// What a connection shares with its requests.
#[derive(Clone, Default)]
pub struct ConnectionState {
    grants: Arc<Mutex<Vec<Grant>>>,
    /// Cancelled when the client has not read a response in time.
    pub write_timeout: CancellationToken,
    pub truncated_paths: TruncatedPaths,
}

impl ConnectionState {
    pub fn is_authenticated(&self) -> bool {
        !self.lock_grants().is_empty()
    }

    pub fn record_grant(&self, grant: Grant) {
        let mut grants = self.lock_grants();
        if !grants.contains(&grant) {
            grants.push(grant);
        }
    }

    async fn wait_until_revoked(&self, server: &Server) {
        let mut gateways = server.0.subscribe();
        let revocation = gateways.wait_for(|gateway| {
            (self.lock_grants().iter()).any(|grant| gateway.credentials.has_withdrawn(grant))
        });
        revocation.await.expect("the server holds the sender");
    }

    fn lock_grants(&self) -> MutexGuard<'_, Vec<Grant>> {
        self.grants.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Serves `socket` until it closes. Returning early drops it, which also cancels its requests.
pub async fn serve_connection(
    server: Server,
    router: Router,
    socket: TcpStream,
    state: ConnectionState,
) -> Result<(), BoxError> {
    tokio::select! {
        result = serve_http(&server, router, socket, &state) => return result,
        () = state.wait_until_revoked(&server) => {
            tracing::info!("closing a connection whose token was withdrawn");
        }
        () = state.write_timeout.cancelled() => {
            tracing::warn!("closing a connection that has not read a response within {BODY_TIMEOUT:?}");
        }
    }
    Ok(())
}

async fn serve_http(
    server: &Server,
    router: Router,
    socket: TcpStream,
    state: &ConnectionState,
) -> Result<(), BoxError> {
    set_write_timeout(&socket, IDLE_TIMEOUT)?;
    // A connection must not hold the gateway, whose client has to close after a reload.
    let (acceptor, shutdown) = {
        let gateway = server.get_gateway();
        let tls = gateway.credentials.tls.as_ref();
        (
            tls.map(|tls| tls.acceptor.clone()),
            gateway.shutdown.clone(),
        )
    };
    let stream = match acceptor {
        Some(acceptor) => Either::Left(Box::new(
            timeout(AUTHENTICATION_TIMEOUT, acceptor.accept(socket)).await??,
        )),
        None => Either::Right(socket),
    };
    let (mut scanner, paths) = (FragmentScanner::new(), state.truncated_paths.clone());
    let stream = InspectReader::new(stream, move |bytes| scanner.scan_bytes(bytes, &paths));
    let request_state = state.clone();
    let service = TowerToHyperService::new(router.map_request(move |mut request: Request<_>| {
        request.extensions_mut().insert(request_state.clone());
        request
    }));
    let builder = create_builder();
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    let wait_until_closing = async {
        let _ = timeout(AUTHENTICATION_TIMEOUT, shutdown.cancelled()).await;
        if state.is_authenticated() {
            shutdown.cancelled().await;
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
        .max_concurrent_streams(MAX_HTTP2_STREAM_COUNT)
        // The default closes the connection when a client cancels 21 new requests together.
        .max_pending_accept_reset_streams(MAX_HTTP2_STREAM_COUNT as usize);
    builder
}
