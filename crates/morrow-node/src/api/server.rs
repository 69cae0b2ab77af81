//! Accepts gRPC connections, and serves the validator, health and reflection services on them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use morrow_api::proto::membership_server::MembershipServer;
use morrow_api::proto::validator_server::{SERVICE_NAME, ValidatorServer};
use morrow_api::{FILE_DESCRIPTOR_SET, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES};
use tokio::net::TcpListener;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

use super::access_monitor::spawn_access_monitor;
use super::connection::Connection;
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
    // A listener belongs to the runtime that created it.
    let listener = TcpListener::from_std(listener.into_std()?)?;
    let routes = create_routes(&api)?;
    let metrics = api.metrics.get_listener_metrics("api");
    spawn_access_monitor(api.clone(), authenticator.clone());
    let shared = Arc::new((api, authenticator, routes));
    let handshake = move |socket| {
        let shared = shared.clone();
        async move {
            let (api, authenticator, routes) = &*shared;
            let connection = Connection::accept(socket, authenticator, &api.clients).await?;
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
        .add_service(
            MembershipServer::new(MembershipService::new(api.clone()))
                .max_decoding_message_size(MAX_REQUEST_BYTES),
        )
        .add_service(health)
        .add_service(create_reflection().build_v1()?)
        .add_service(create_reflection().build_v1alpha()?);
    Ok(routes.prepare().into_axum_router())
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
