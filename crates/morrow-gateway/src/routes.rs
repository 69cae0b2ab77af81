//! Maps paths to handlers, behind the check of the token.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};

use crate::error::ErrorCode;
use crate::{Gateway, blocks, health, metrics, payments};

const PUBLIC_PATHS: [&str; 3] = ["/healthz", "/readyz", "/openapi.json"];

/// Whether any request of one connection has presented the token.
#[derive(Clone, Default)]
pub struct ConnectionState(Arc<AtomicBool>);

impl ConnectionState {
    pub fn is_authenticated(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

pub fn create_router(gateway: Arc<Gateway>) -> Router {
    let description = (
        [(CONTENT_TYPE, "application/json")],
        include_str!("../openapi.json"),
    );
    Router::new()
        .route(
            "/v1/payments/{reference}",
            get(payments::get_payment).put(payments::put_payment),
        )
        .route("/v1/batches", post(payments::post_batch))
        .route("/v1/blocks", get(blocks::stream_blocks))
        .route("/healthz", get(health::get_health))
        .route("/readyz", get(health::get_readiness))
        .route("/metrics", get(metrics::get_metrics))
        .route("/openapi.json", get(description))
        .fallback(async || {
            ErrorCode::UnknownPath.with_message(
                "the path is not in /openapi.json; write a slash in a reference as %2F",
            )
        })
        .layer(from_fn_with_state(gateway.clone(), authenticate_request))
        .with_state(gateway)
}

async fn authenticate_request(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<ConnectionState>,
    request: Request,
    next: Next,
) -> Response {
    let has_token = request.headers().get(AUTHORIZATION).is_some_and(|header| {
        gateway
            .credentials
            .borrow()
            .token
            .matches_header(header.as_bytes())
    });
    connection.0.fetch_or(has_token, Ordering::Relaxed);
    let response = if has_token || PUBLIC_PATHS.contains(&request.uri().path()) {
        next.run(request).await
    } else {
        let message = "expected the header `Authorization: Bearer TOKEN` with the gateway's token";
        ErrorCode::Unauthorized
            .with_message(message)
            .into_response()
    };
    let responses = &gateway.metrics.responses;
    responses
        .with_label_values(&[response.status().as_str()])
        .inc();
    response
}
