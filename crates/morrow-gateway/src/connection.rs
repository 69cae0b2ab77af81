//! One connection of a hub: its TLS handshake, its timeouts, and the tokens that it has presented.

use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::http::Request;
use axum::{BoxError, Router};
use futures::TryFutureExt;
use http_body_util::BodyExt;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use morrow_service::http2::{MAX_ANONYMOUS_STREAMS, ResetCount, copy_uri};
use morrow_service::sockets::set_write_timeout;
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;
use tower::{ServiceExt, service_fn};

use crate::bodies::BODY_TIMEOUT;
use crate::credentials::Grant;
use crate::{Gateway, Server};

const MAX_HTTP2_STREAM_COUNT: u32 = 16_384;
/// h2 charges up to 256 bytes for a small DATA frame to half of this, and each stream may have one.
const CONNECTION_WINDOW_BYTES: u32 = 2 * 256 * MAX_HTTP2_STREAM_COUNT;
const MAX_HEADER_BYTES: u32 = 64 * 1024;
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const ANONYMOUS_DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// What a connection shares with its requests.
#[derive(Clone, Default)]
pub struct ConnectionState {
    grants: Arc<Mutex<Vec<Grant>>>,
    /// Cancelled with the first grant that can pay. The metrics token lifts no limit.
    authentication: CancellationToken,
    /// Cancelled to ask the client to use a new connection.
    reconnection: CancellationToken,
    anonymous_stream_count: Arc<AtomicUsize>,
    /// Each request holds a receiver until the end of its response.
    requests: watch::Sender<()>,
    request_start: Arc<Notify>,
    /// Cancelled when the client has not read a response in time.
    pub write_timeout: CancellationToken,
}

impl ConnectionState {
    pub fn is_authenticated(&self) -> bool {
        self.authentication.is_cancelled()
    }

    pub fn record_grant(&self, grant: Grant) {
        let mut grants = self.lock_grants();
        if !grants.contains(&grant) {
            if grant.can_pay {
                self.authentication.cancel();
            }
            grants.push(grant);
        }
    }

    /// Asks for a new connection before reading pauses, so that frequent probes never hang.
    pub fn record_anonymous_stream(&self) {
        let count = self.anonymous_stream_count.fetch_add(1, Ordering::Relaxed) + 1;
        if count >= MAX_ANONYMOUS_STREAMS / 2 {
            self.reconnection.cancel();
        }
    }

    /// Returns at `deadline`, or never if the client has presented the hub's token by then.
    async fn wait_for_anonymous_timeout(&self, deadline: Instant) {
        sleep_until(deadline).await;
        if self.is_authenticated() {
            std::future::pending().await
        }
    }

    /// Returns a guard that keeps the connection from being idle.
    fn start_request(&self) -> watch::Receiver<()> {
        let guard = self.requests.subscribe();
        self.request_start.notify_one();
        guard
    }

    /// Returns once no request has been open for [`IDLE_TIMEOUT`]. HTTP/2 has no such timeout.
    async fn wait_until_idle(&self) {
        while timeout(IDLE_TIMEOUT, self.request_start.notified())
            .await
            .is_ok()
        {
            self.requests.closed().await;
        }
    }

    fn is_revoked(&self, gateway: &Gateway) -> bool {
        (self.lock_grants().iter()).any(|grant| gateway.credentials.has_withdrawn(grant))
    }

    async fn wait_until_revoked(&self, server: &Server) {
        let mut gateways = server.0.subscribe();
        let revocation = gateways.wait_for(|gateway| self.is_revoked(gateway));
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
        biased;
        () = state.wait_until_revoked(&server) => {
            tracing::info!("closing a connection whose token was withdrawn");
        }
        () = state.write_timeout.cancelled() => {
            tracing::warn!("closing a connection that has not read a response within {BODY_TIMEOUT:?}");
        }
        result = serve_http(&server, router, socket, &state) => return result,
    }
    Ok(())
}

async fn serve_http(
    server: &Server,
    router: Router,
    socket: TcpStream,
    state: &ConnectionState,
) -> Result<(), BoxError> {
    let deadline = Instant::now() + AUTHENTICATION_TIMEOUT;
    set_write_timeout(&socket, IDLE_TIMEOUT)?;
    // A connection must not hold the gateway, whose client has to close after a reload.
    let (tls, shutdown) = {
        let gateway = server.get_gateway();
        (gateway.credentials.tls.clone(), gateway.shutdown.clone())
    };
    let stream = match tls {
        Some(tls) => Either::Left(Box::new(
            timeout_at(deadline, tls.accept_client(socket)).await??,
        )),
        None => Either::Right(socket),
    };
    let (access_state, gateways) = (state.clone(), server.0.subscribe());
    let check_access = move || {
        if access_state.is_revoked(&gateways.borrow()) {
            Err(io::Error::other("the token was withdrawn"))
        } else {
            Ok(())
        }
    };
    let authentication = state.authentication.clone().cancelled_owned();
    let (stream, resets) =
        ResetCount::attach_with_access(stream, MAX_HEADER_BYTES, authentication, check_access);
    let request_state = state.clone();
    let service = TowerToHyperService::new(service_fn(move |mut request: Request<_>| {
        copy_uri(&mut request);
        request.extensions_mut().insert(request_state.clone());
        let guard = request_state.start_request();
        // `map_frame` would hide the length of the body.
        let keep_guard = move |error: axum::Error| {
            let _guard = &guard;
            error
        };
        (router.clone().oneshot(request))
            .map_ok(|response| response.map(|body| body.map_err(keep_guard)))
    }));
    let builder = create_builder();
    let serving = pin!(async {
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            result = &mut connection => return result,
            () = shutdown.cancelled() => {}
            () = state.reconnection.cancelled() => {}
            () = state.wait_until_idle() => {}
            () = state.wait_for_anonymous_timeout(deadline) => {}
        }
        connection.as_mut().graceful_shutdown();
        tokio::select! {
            result = timeout(DRAIN_TIMEOUT, connection) => result?,
            () = state.wait_for_anonymous_timeout(Instant::now() + ANONYMOUS_DRAIN_TIMEOUT) => Ok(()),
        }
    });
    resets
        .run_connection(serving, MAX_HTTP2_STREAM_COUNT, |_| {
            state.reconnection.cancel()
        })
        .await?
}

fn create_builder() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    (builder.http1().timer(TokioTimer::new()))
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES as usize);
    (builder.http2().timer(TokioTimer::new()))
        .keep_alive_interval(IDLE_TIMEOUT)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_concurrent_streams(MAX_HTTP2_STREAM_COUNT)
        // The default closes the connection when a client cancels 21 new requests together.
        .max_pending_accept_reset_streams(MAX_HTTP2_STREAM_COUNT as usize);
    builder
}

#[tokio::test(start_paused = true)]
async fn connection_is_idle_only_after_its_last_request() {
    let (state, start) = (ConnectionState::default(), Instant::now());
    let request = state.start_request();
    let end_request = async {
        tokio::time::sleep(3 * IDLE_TIMEOUT).await;
        drop(request);
    };
    tokio::join!(state.wait_until_idle(), end_request);
    assert_eq!(start.elapsed(), 4 * IDLE_TIMEOUT);
}
