//! An observer's `/healthz`, `/readyz` and `/metrics`. They have no authentication.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use axum::Router;
use axum::extract::State;
use axum::routing::get;
use morrow_service::sockets::bind_listener;
use prometheus::{IntGauge, Registry, TextEncoder};

use super::{Replica, ReplicaState};
use crate::http::{create_metrics_response, create_probe_response, serve_routes};

/// The other metrics of a validator concern consensus, and would stay 0.
const METRIC_PREFIXES: [&str; 7] = [
    "process_",
    "morrow_cpu_",
    "morrow_archive_",
    "morrow_disk_",
    "morrow_damaged_",
    "morrow_failed_",
    "morrow_block_read_",
];

impl Replica {
    /// Serves the endpoints on the current runtime.
    pub fn serve_http(&self, address: SocketAddr) -> Result<()> {
        type Shared = State<Arc<ReplicaState>>;
        let get_health = async |State(state): Shared| {
            let is_stalled = state.is_read_stalled.load(Ordering::Relaxed);
            create_probe_response(
                "ok",
                is_stalled.then_some("the disk does not complete reads"),
            )
        };
        let get_readiness =
            async |State(state): Shared| create_probe_response("ready", state.get_unready_reason());
        let get_metrics =
            async |State(state): Shared| create_metrics_response(encode_metrics(&state));
        let routes = (Router::new().route("/healthz", get(get_health)))
            .route("/readyz", get(get_readiness))
            .route("/metrics", get(get_metrics))
            .with_state(self.state.clone());
        let metrics = self.state.reader.metrics.get_listener_metrics("http");
        serve_routes(bind_listener("--http-listen", address)?, routes, metrics);
        Ok(())
    }
}

fn encode_metrics(state: &ReplicaState) -> prometheus::Result<String> {
    let (blocks, is_ready) = (&state.reader.blocks, state.get_unready_reason().is_none());
    let missing_count = (state.list_gaps().iter())
        .map(|it| it.end().0 - it.start().0 + 1)
        .sum();
    #[rustfmt::skip]
    let gauges = [
        ("ready", "1 if /readyz succeeds.", is_ready.into()),
        ("whole", "1 if the observer is caught up and no block is missing.", (is_ready && missing_count == 0).into()),
        ("durable_height", "The highest stored block.", blocks.get_height().0),
        ("first_height", "The lowest stored block.", blocks.get_first_stored_height().0),
        ("missing_blocks", "Blocks to be fetched or repaired.", missing_count),
        ("epoch", "The latest stored epoch.", state.get_configuration().change.epoch),
    ];
    let registry = Registry::new();
    for (name, help, value) in gauges {
        let gauge = IntGauge::new(format!("morrow_{name}"), help)?;
        gauge.set(value as i64);
        registry.register(Box::new(gauge))?;
    }
    let mut shared = state.reader.metrics.registry.gather();
    shared.retain(|family| {
        METRIC_PREFIXES
            .iter()
            .any(|it| family.name().starts_with(it))
    });
    TextEncoder::new().encode_to_string(&[registry.gather(), shared].concat())
}
