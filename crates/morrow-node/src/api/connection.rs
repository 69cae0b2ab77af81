//! One HTTP/2 connection of a client: its admission, its buffers and its timeouts.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use morrow_service::http2::{PREFACE, ResetCount};
use morrow_service::sockets::set_write_timeout;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use super::Authenticator;
use super::access::{Admission, ClientRefusal, Transport};
use super::backend::Backend;
use super::call::start_call;
use super::client::Client;
use super::quota::Reservation;
use crate::MIB;

/// With two block pieces, this is all that a stream holds for a client that does not read.
const SEND_BUFFER_BYTES: usize = 32 * 1024;
pub const MAX_HEADER_BYTES: u32 = 16 * 1024;

/// What a connection may buffer. A client can fill a window at any time, so it is reserved whole.
pub struct Capacity {
    /// For one call. The connection has twice as much: h2 allows half of that for the overhead of
    /// small frames, which a stream of single transfers would otherwise exceed.
    pub window_bytes: u32,
    max_frame_bytes: u32,
    pub max_call_count: u32,
    /// The window, the TLS and frame buffers, and the state of refused and reset calls.
    pub reserved_bytes: usize,
}

/// At a round trip of 80 ms, one stream can carry 26 MB/s: 150,000 transfers a second.
pub const LARGE: Capacity = Capacity {
    window_bytes: 2 * MIB as u32,
    max_frame_bytes: 128 * 1024,
    max_call_count: 4096,
    reserved_bytes: 8 * MIB,
};
/// The least that HTTP/2 allows or recommends. It does not slow down a block stream.
pub const SMALL: Capacity = Capacity {
    window_bytes: 65_535,
    max_frame_bytes: 16 * 1024,
    max_call_count: 100,
    reserved_bytes: 256 * 1024,
};

pub struct Connection {
    transport: Box<dyn Transport>,
    client: Arc<Client>,
    capacity: &'static Capacity,
    admission: Arc<Admission>,
    _quota: (Reservation, Reservation),
    _large_quota: Option<(OwnedSemaphorePermit, Reservation)>,
}

impl Connection {
    /// Runs under the listener's handshake timeout, and takes no quota until it succeeds.
    pub async fn accept(
        socket: TcpStream,
        authenticator: &Authenticator,
        Backend {
            clients, health, ..
        }: &Backend,
    ) -> Result<Self> {
        set_write_timeout(&socket, 2 * clients[0].timeout)?;
        let (transport, identity) = authenticator.identify_client(socket).await?;
        let admission = match authenticator.admit_client(identity, health.clone()) {
            Err(error) if error.is::<ClientRefusal>() => {
                refuse_calls(transport, &error.to_string()).await;
                return Err(error);
            }
            result => result?,
        };
        // hyper waits for the preface without a timeout, and starts its pings only afterwards.
        let (mut reader, writer) = tokio::io::split(transport);
        let mut preface = [0; PREFACE.len()];
        reader.read_exact(&mut preface).await?;
        let reader = std::io::Cursor::new(preface).chain(reader);

        let client = clients[admission.client_index].clone();
        let permit = client.connections.reserve(1)?;
        let reservation = client.memory.reserve(SMALL.reserved_bytes)?;
        // Calls need the guaranteed share, so large windows take from it only if much of it remains.
        let extra_bytes = LARGE.reserved_bytes - SMALL.reserved_bytes;
        let large_quota = (client.large_connections.clone().try_acquire_owned().ok())
            .filter(|_| {
                client.memory.get_available_amount() >= 3 * LARGE.reserved_bytes + extra_bytes
            })
            .and_then(|permit| {
                let shared = client.memory.reserve_shared(extra_bytes);
                Some((
                    permit,
                    shared
                        .or_else(|_| client.memory.reserve(extra_bytes))
                        .ok()?,
                ))
            });
        let capacity = large_quota.as_ref().map_or(&SMALL, |_| &LARGE);
        Ok(Self {
            transport: Box::new(tokio::io::join(reader, writer)),
            client,
            capacity,
            admission: admission.into(),
            _quota: (permit, reservation),
            _large_quota: large_quota,
        })
    }

    pub async fn serve(self, routes: axum::Router) {
        let (capacity, client) = (self.capacity, &self.client);
        let routes = TowerToHyperService::new(routes);
        let write_timeout = CancellationToken::new();
        let service = service_fn(|request: hyper::Request<Incoming>| {
            start_call(
                &routes,
                client,
                &self.admission,
                write_timeout.clone(),
                request.map(axum::body::Body::new),
            )
        });
        let (transport, resets) = ResetCount::attach(self.transport, MAX_HEADER_BYTES);
        let connection = pin!(
            create_builder(capacity)
                .keep_alive_interval(client.timeout)
                .keep_alive_timeout(client.timeout)
                .serve_connection(TokioIo::new(transport), service)
        );
        let connection = resets.run_connection(connection, capacity.max_call_count, |it| {
            it.graceful_shutdown()
        });
        // Dropping the connection also ends its open calls.
        let result = tokio::select! {
            biased;
            error = self.admission.wait_until_revoked() => {
                tracing::info!(client = client.index, %error, "closing the connection of a client that is no longer admitted");
                return;
            }
            () = write_timeout.cancelled() => {
                tracing::debug!(client = client.index, "closing a connection with an unread result");
                return;
            }
            result = connection => result,
        };
        if let Err(error) = result.map_err(anyhow::Error::from).and_then(|it| Ok(it?)) {
            tracing::debug!(%error, "client connection failed");
        }
    }
}

/// Answers every call with `reason`, until the listener's handshake timeout closes the connection.
async fn refuse_calls(transport: Box<dyn Transport>, reason: &str) {
    let service = service_fn(|_| {
        let response = Status::permission_denied(reason).into_http::<axum::body::Body>();
        std::future::ready(Ok::<_, Infallible>(response))
    });
    let (transport, resets) = ResetCount::attach(transport, MAX_HEADER_BYTES);
    let connection =
        pin!(create_builder(&SMALL).serve_connection(TokioIo::new(transport), service));
    let _ = resets
        .run_connection(connection, SMALL.max_call_count, |it| {
            it.graceful_shutdown()
        })
        .await;
}

fn create_builder(capacity: &Capacity) -> http2::Builder<TokioExecutor> {
    let mut builder = http2::Builder::new(TokioExecutor::new());
    builder
        .timer(TokioTimer::new())
        .initial_stream_window_size(capacity.window_bytes)
        .initial_connection_window_size(2 * capacity.window_bytes)
        .max_frame_size(capacity.max_frame_bytes)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_send_buf_size(SEND_BUFFER_BYTES)
        .max_concurrent_streams(capacity.max_call_count)
        // The default closes the connection when a client cancels 21 new calls together.
        .max_pending_accept_reset_streams(capacity.max_call_count as usize);
    builder
}
