//! The operators' HTTP endpoints. They are read-only and have no authentication.

mod problem_log;
mod report;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Html, IntoResponse};
use axum::routing::get;
use axum::{Json, Router};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;

pub use self::report::Reporter;
use crate::listener::accept_connections;
use crate::metrics::ListenerMetrics;

/// A connection serves one request, within this time.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
pub const MAX_REQUEST_BYTES: usize = 16 * 1024;
const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; img-src data:";

pub fn spawn_http(listener: TcpListener, reporter: Reporter) {
    let reporter = Arc::new(reporter);
    tokio::spawn(problem_log::log_problems(reporter.clone()));
    let metrics = reporter.metrics.get_listener_metrics("http");
    let page = (
        [(CONTENT_SECURITY_POLICY, PAGE_POLICY)],
        Html(include_str!("status.html")),
    );
    let script = (
        [(CONTENT_TYPE, "text/javascript")],
        concat!(include_str!("diagnosis.js"), include_str!("status.js")),
    );
    let started_at = Instant::now();
    let routes = Router::new()
        .route("/", get(page))
        .route("/status.js", get(script))
        .route(
            "/status.json",
            get(move |state| get_report(state, started_at)),
        )
        .route("/healthz", get(get_health))
        .route("/readyz", get(get_readiness))
        .route("/safez", get(get_stop_safety))
        .route("/metrics", get(get_metrics))
        .with_state(reporter);
    serve_routes(listener, routes, metrics);
}

pub fn serve_routes(listener: TcpListener, routes: Router, metrics: ListenerMetrics) {
    let serve = move |socket| {
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(
                TokioIo::new(socket),
                TowerToHyperService::new(routes.clone()),
            );
        async { Ok(connection.await?) }
    };
    tokio::spawn(accept_connections(
        listener,
        REQUEST_TIMEOUT,
        metrics,
        serve,
    ));
}

async fn get_report(
    State(reporter): State<Arc<Reporter>>,
    started_at: Instant,
) -> impl IntoResponse {
    let mut report = reporter.create_report();
    report["uptime_ms"] = (started_at.elapsed().as_millis() as u64).into();
    Json(report)
}

async fn get_health(State(reporter): State<Arc<Reporter>>) -> impl IntoResponse {
    create_probe_response("ok", reporter.snapshot.get().get_unhealthy_reason())
}

async fn get_readiness(State(reporter): State<Arc<Reporter>>) -> impl IntoResponse {
    create_probe_response(
        "ready",
        reporter
            .snapshot
            .get()
            .describe_readiness_failure()
            .as_deref(),
    )
}

/// Without an operation it answers for a wipe, which needs the most.
async fn get_stop_safety(
    State(reporter): State<Arc<Reporter>>,
    RawQuery(query): RawQuery,
) -> impl IntoResponse {
    let reason = match query.as_deref() {
        Some("operation=restart") => reporter.snapshot.get().get_unsafe_reason(),
        None | Some("" | "operation=wipe") => find_unsafe_wipe_reason(&reporter).await,
        Some(_) => {
            let message = "unknown query, expected operation=restart or operation=wipe\n";
            return (StatusCode::BAD_REQUEST, message.to_owned());
        }
    };
    let reason = reason.or_else(|| find_damaged_copy_reason(&reporter));
    create_probe_response("safe to stop one validator", reason.as_deref())
}

/// After a move, the operator deletes the original directory once this check succeeds.
fn find_damaged_copy_reason(reporter: &Reporter) -> Option<String> {
    let status = &reporter.snapshot.get().status;
    let count = status.pruned_block_count + status.unavailable_block_count;
    (count > 0 && reporter.reader.blocks.is_damaged_copy()).then(|| {
        format!(
            "the data directory is a damaged copy, and lacks {count} blocks that no peer has; copy the original again, or restart the validator to accept their loss"
        )
    })
}

async fn find_unsafe_wipe_reason(reporter: &Reporter) -> Option<String> {
    // A stalled disk fails this check, and must not be read.
    if let Some(reason) = reporter.snapshot.get().get_unsafe_reason() {
        return Some(reason);
    }
    let reader = reporter.reader.clone();
    let read_history = move || reader.read(|blocks| blocks.read_retained_history());
    match tokio::task::spawn_blocking(read_history).await {
        Ok(Some(history)) => reporter.snapshot.get().get_unsafe_wipe_reason(&history),
        _ => Some("the stored blocks cannot be read".to_owned()),
    }
}

pub fn create_probe_response(success: &str, failure: Option<&str>) -> (StatusCode, String) {
    match failure {
        None => (StatusCode::OK, format!("{success}\n")),
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n")),
    }
}

async fn get_metrics(State(reporter): State<Arc<Reporter>>) -> impl IntoResponse {
    create_metrics_response(reporter.encode_metrics())
}

pub fn create_metrics_response(text: prometheus::Result<String>) -> impl IntoResponse {
    match text {
        Ok(text) => Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
    }
}
