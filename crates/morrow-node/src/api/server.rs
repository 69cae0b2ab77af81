//! Accepts gRPC connections, and serves the validator, health and reflection services on them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use morrow_api::proto::validator_server::{SERVICE_NAME, ValidatorServer};
use morrow_api::{FILE_DESCRIPTOR_SET, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

use super::service::Service;
use super::tls::Transport;
use super::{Api, Authenticator};
use crate::listener::{HANDSHAKE_TIMEOUT, accept_connections};

/// At a round trip of 80 ms, one stream can carry 26 MB/s: 150,000 transfers a second.
const STREAM_WINDOW_BYTES: u32 = 2 * 1024 * 1024;
const CONNECTION_WINDOW_BYTES: u32 = 2 * STREAM_WINDOW_BYTES;
const MAX_FRAME_BYTES: u32 = 128 * 1024;
/// With one block piece, this is all that a stream holds for a client that does not read.
const SEND_BUFFER_BYTES: usize = 32 * 1024;
const MAX_STREAMS_PER_CONNECTION: u32 = 4096;
const PING_INTERVAL: Duration = Duration::from_secs(30);
const HEALTH_INTERVAL: Duration = Duration::from_millis(500);

pub fn spawn_server(
    api: Arc<Api>,
    listener: TcpListener,
    authenticator: Authenticator,
) -> Result<()> {
    // A listener belongs to the runtime that created it.
    let listener = TcpListener::from_std(listener.into_std()?)?;
    let routes = create_routes(&api)?;
    let metrics = api.metrics.get_listener_metrics("api");
    let shared = Arc::new((api, authenticator, routes));
    let handshake = move |socket| {
        let shared = shared.clone();
        async move {
            let (api, authenticator, routes) = &*shared;
            let (transport, client) = authenticator.authenticate(socket).await?;
            let permit = (client.admit_connection(&api.metrics))
                .context("the client has reached limits.client_connections")?;
            let routes = routes.clone().layer(axum::Extension(client));
            tokio::spawn(async move {
                let _permit = permit;
                if let Err(error) = serve_connection(transport, routes).await {
                    tracing::debug!(%error, "client connection failed");
                }
            });
            Ok(())
        }
    };
    tokio::spawn(accept_connections(
        listener,
        HANDSHAKE_TIMEOUT,
        metrics,
        handshake,
    ));
    Ok(())
}

fn create_routes(api: &Arc<Api>) -> Result<axum::Router> {
    let validator = ValidatorServer::new(Service(api.clone()))
        .max_decoding_message_size(MAX_REQUEST_BYTES)
        .max_encoding_message_size(MAX_RESPONSE_BYTES);
    let (reporter, health) = tonic_health::server::health_reporter();
    tokio::spawn(report_health(api.clone(), reporter));
    let create_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let routes = Routes::new(validator)
        .add_service(health)
        .add_service(create_reflection().build_v1()?)
        .add_service(create_reflection().build_v1alpha()?);
    Ok(routes.prepare().into_axum_router())
}

async fn serve_connection(
    transport: Box<dyn Transport>,
    routes: axum::Router,
) -> hyper::Result<()> {
    http2::Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_send_buf_size(SEND_BUFFER_BYTES)
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_INTERVAL)
        .serve_connection(TokioIo::new(transport), TowerToHyperService::new(routes))
        .await
}

/// The health service mirrors `/readyz`, for the server and for the validator service.
async fn report_health(api: Arc<Api>, reporter: HealthReporter) {
    let mut reported_status = ServingStatus::Unknown;
    loop {
        let status = match api.snapshot.get().is_ready() {
            true => ServingStatus::Serving,
            false => ServingStatus::NotServing,
        };
        if std::mem::replace(&mut reported_status, status) != status {
            reporter.set_service_status("", status).await;
            reporter.set_service_status(SERVICE_NAME, status).await;
        }
        tokio::time::sleep(HEALTH_INTERVAL).await;
    }
}
