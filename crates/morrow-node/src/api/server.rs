//! Accepts gRPC connections, and serves the validator, health and reflection services on them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use morrow_api::proto::documents_server::DocumentsServer;
use morrow_api::proto::membership_server::MembershipServer;
use morrow_api::proto::validator_server::{SERVICE_NAME, Validator, ValidatorServer};
use morrow_api::{FILE_DESCRIPTOR_SET, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

use super::access_monitor::spawn_access_monitor;
use super::backend::{Backend, Health};
use super::connection::Connection;
use super::document_service::DocumentService;
use super::membership::MembershipService;
use super::service::Service;
use super::{Api, Authenticator};
use crate::listener::{HANDSHAKE_TIMEOUT, accept_connections};

const HEALTH_INTERVAL: Duration = Duration::from_millis(500);

pub fn spawn_server(
    api: Arc<Api>,
    listener: TcpListener,
    authenticator: Authenticator,
) -> Result<()> {
    let backend = Backend {
        clients: api.clients.clone(),
        health: Arc::new(api.snapshot.clone()),
        metrics: api.metrics.clone(),
    };
    let routes = create_routes(Service(api.clone()), &backend)?.add_service(
        MembershipServer::new(MembershipService::new(api.clone()))
            .max_decoding_message_size(MAX_REQUEST_BYTES),
    );
    let documents =
        DocumentsServer::new(DocumentService(api)).max_decoding_message_size(MAX_REQUEST_BYTES);
    serve_routes(
        routes.add_service(documents),
        backend,
        listener,
        authenticator,
    )
}

pub fn serve_routes(
    routes: Routes,
    backend: Backend,
    listener: TcpListener,
    authenticator: Authenticator,
) -> Result<()> {
    // A listener belongs to the runtime that created it.
    let listener = TcpListener::from_std(listener.into_std()?)?;
    let routes = routes.prepare().into_axum_router();
    let metrics = backend.metrics.get_listener_metrics("api");
    spawn_access_monitor(backend.clone(), authenticator.clone());
    let shared = Arc::new((backend, authenticator, routes));
    let handshake = move |socket| {
        let shared = shared.clone();
        async move {
            let (backend, authenticator, routes) = &*shared;
            let connection = Connection::accept(socket, authenticator, backend).await?;
            tokio::spawn(connection.serve(routes.clone()));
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

pub fn create_routes(service: impl Validator, backend: &Backend) -> Result<Routes> {
    let validator = ValidatorServer::new(service)
        .max_decoding_message_size(MAX_REQUEST_BYTES)
        .max_encoding_message_size(MAX_RESPONSE_BYTES);
    let (reporter, health) = tonic_health::server::health_reporter();
    tokio::spawn(report_health(backend.health.clone(), reporter));
    let create_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let routes = Routes::new(validator)
        .add_service(health)
        .add_service(create_reflection().build_v1()?)
        .add_service(create_reflection().build_v1alpha()?);
    Ok(routes)
}

/// The health service mirrors `/readyz`, for the server and for the validator service.
async fn report_health(health: Arc<dyn Health>, reporter: HealthReporter) {
    let mut reported_status = ServingStatus::Unknown;
    loop {
        let status = if health.get_log_state().is_ready {
            ServingStatus::Serving
        } else {
            ServingStatus::NotServing
        };
        if std::mem::replace(&mut reported_status, status) != status {
            reporter.set_service_status("", status).await;
            reporter.set_service_status(SERVICE_NAME, status).await;
        }
        tokio::time::sleep(HEALTH_INTERVAL).await;
    }
}
