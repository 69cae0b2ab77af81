//! Maps paths to handlers, behind the check of the token.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{FromRef, Request, State};
use axum::http::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE};
use axum::http::{HeaderValue, Version};
use axum::middleware::{Next, from_fn_with_state, map_request, map_request_with_state};
use axum::response::{AppendHeaders, IntoResponse, Response};
use axum::routing::{any, get, post};
use axum::{Extension, Router};
use morrow_service::bodies::TimedBody;

use crate::bodies::{BODY_TIMEOUT, DrainedBody};
use crate::connection::ConnectionState;
use crate::credentials::Access;
use crate::error::ErrorCode;
use crate::{ApiError, Gateway, Server, blocks, health, log_search, metrics, payments};

impl FromRef<Server> for Arc<Gateway> {
    fn from_ref(server: &Server) -> Self {
        server.get_gateway()
    }
}

pub fn create_router(server: Server) -> Router {
    let description = (
        [(CONTENT_TYPE, "application/json")],
        include_str!("../openapi.json"),
    );
    Router::new()
        .route("/v1/payments", post(payments::post_payment))
        .route("/v1/lookups", post(payments::post_lookup))
        .route("/v1/batches", post(payments::post_batch))
        .route_layer(map_request(refuse_query))
        .route("/v1/blocks", get(blocks::stream_blocks))
        .route("/v1/block-pages", get(blocks::get_block_page))
        .route("/v1/receipts", get(log_search::get_receipt))
        .route("/v1/heights", get(log_search::get_height))
        .route_layer(map_request_with_state(
            server.clone(),
            refuse_departed_member,
        ))
        .route("/v1/payments/", any(refuse_reference_in_path))
        .route("/v1/payments/{*reference}", any(refuse_reference_in_path))
        .route("/healthz", get(health::get_health))
        .route("/readyz", get(health::get_readiness))
        .route("/metrics", get(metrics::get_metrics))
        .route("/openapi.json", get(description))
        .method_not_allowed_fallback(async || {
            ErrorCode::MethodNotAllowed
                .with_message("the path does not support this method; see the header Allow")
        })
        .fallback(async || ErrorCode::UnknownPath.with_message("the path is not in /openapi.json"))
        .layer(from_fn_with_state(server.clone(), handle_request))
        .with_state(server)
}

async fn handle_request(
    State(server): State<Server>,
    Extension(connection): Extension<ConnectionState>,
    request: Request,
    next: Next,
) -> Response {
    let header = request.headers().get(AUTHORIZATION);
    let departure = (server.get_gateway())
        .check_metrics_token_member(request.uri().path(), header)
        .await;
    let authorization = departure.and_then(|()| authorize_request(&server, &connection, &request));
    if request.version() == Version::HTTP_2 && !connection.is_authenticated() {
        connection.record_anonymous_stream();
    }
    // Only the hub may keep a connection busy with bodies. A monitor's next scrape could meet the
    // timeout of its connection.
    let is_last_request = request.version() < Version::HTTP_2
        && !matches!(authorization, Ok(true))
        && (!request.body().is_end_stream() || request.uri().path() == "/metrics");
    let request = request.map(|body| Body::new(DrainedBody(body)));
    let response = match authorization {
        Ok(_) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    let header = is_last_request.then_some((CONNECTION, "close"));
    let response = (AppendHeaders(header), response).into_response();
    let responses = &server.get_gateway().metrics.responses;
    responses
        .with_label_values(&[response.status().as_str()])
        .inc();
    response.map(|body| Body::new(TimedBody::new(body, BODY_TIMEOUT, connection.write_timeout)))
}

/// Returns whether the request has the token that can pay.
fn authorize_request(
    server: &Server,
    connection: &ConnectionState,
    request: &Request,
) -> Result<bool, ApiError> {
    let header = request.headers().get(AUTHORIZATION);
    let header = header.map(HeaderValue::as_bytes).unwrap_or_default();
    // The borrow delays a reload until the grant is recorded, so that no withdrawal misses it.
    let gateway = server.0.borrow();
    match gateway
        .credentials
        .check_access(request.uri().path(), header)
    {
        Access::Granted(grant) => {
            let can_pay = grant.can_pay;
            connection.record_grant(grant);
            Ok(can_pay)
        }
        Access::Public => Ok(false),
        Access::Denied => {
            let message =
                "expected the header `Authorization: Bearer TOKEN` with the gateway's token";
            Err(ErrorCode::Unauthorized.with_message(message))
        }
    }
}

async fn refuse_departed_member(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Request, ApiError> {
    let epoch = gateway.get_followed_epoch();
    gateway.check_token_member(epoch).await.map(|()| request)
}

/// Ignoring a query string would pay a request with `?dry_run=1`.
async fn refuse_query(request: Request) -> Result<Request, ApiError> {
    match request.uri().query() {
        None => Ok(request),
        Some(_) => Err(ErrorCode::InvalidRequest
            .with_message("the path takes no query string; every field belongs in the body")),
    }
}

/// A hub of an earlier release would take 404 to mean that the reference is not paid.
async fn refuse_reference_in_path() -> ApiError {
    ErrorCode::Gone.with_message(
        "a path no longer names a reference, so this says nothing about whether it is paid. Put the reference in the body of POST /v1/payments or POST /v1/lookups",
    )
}
