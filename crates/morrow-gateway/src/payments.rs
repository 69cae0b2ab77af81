//! The requests that pay references and look them up.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::stream::{self, StreamExt};
use morrow_client::ReceiptFile;
use morrow_payments::{Order, Origin, PaymentStatus, Reference, ReferenceState, Settlement};
use morrow_types::Receipt;
use serde::Serialize;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::{JoinError, spawn_blocking};
use tokio::time::{Instant, timeout, timeout_at};

use crate::bodies::attach_guard;
use crate::error::{ApiError, ErrorCode};
use crate::request::{parse_batch, parse_lookup, parse_order};
use crate::{Gateway, Server};

/// The attempts that an overload has shed stay in memory until their slot ends. It exceeds every `--max-pending`.
const MAX_ATTEMPT_COUNT: usize = 2_000_000;
/// Holds the longest memo with every byte escaped.
const MAX_PAYMENT_BYTES: usize = 32 * 1024;
const MAX_BATCH_BYTES: usize = 16 * 1024 * 1024;
const MAX_INLINE_BYTES: usize = 64 * 1024;
const MAX_INLINE_RESULTS: usize = 256;
const MAX_CONCURRENT_FETCHES: usize = 64;
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
/// Lets the payer's own timeout come first, because it names the cause for each reference.
const TIMEOUT_MARGIN: Duration = Duration::from_secs(2);

type PaymentResult = Result<ReceiptFile, ApiError>;

#[derive(Serialize)]
struct BatchResponse<'a> {
    paid_count: usize,
    results: Vec<BatchEntry<'a>>,
}

#[derive(Serialize)]
struct BatchEntry<'a> {
    reference: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipt: Option<&'a ReceiptFile>,
    #[serde(flatten)]
    error: Option<&'a ApiError>,
}

impl Gateway {
    /// It precedes the parsing and the signing, so that a refusal costs little.
    fn check_load(&self) -> Result<(), ApiError> {
        if self.payer.is_overloaded() {
            return Err(ErrorCode::Overloaded
                .with_message("payments arrive faster than the gateway can sign and send them"));
        }
        Ok(())
    }

    /// Only an outage accumulates attempts. After it, those that no hub repeats remain until their
    /// ids expire, and must not block new payments.
    fn get_max_attempt_count(&self) -> Option<usize> {
        Some(
            (self.find_outage_reason())
                .map_or(MAX_ATTEMPT_COUNT, |_| self.limits.max_pending_count),
        )
    }

    fn check_request(&self, reference: &Reference, origin: Origin) -> Result<(), ApiError> {
        if let Err(violation) = self.payer.get_state_file().check_account(reference) {
            return Err(ErrorCode::InvalidRequest
                .with_message(format_args!("reference {reference} {violation}")));
        }
        if self.limits.requires_creation_time && origin == Origin::Program {
            return Err(ErrorCode::InvalidRequest.with_message(
                "created_at is required, because the gateway has a reference window",
            ));
        }
        Ok(())
    }
}

pub async fn post_payment(State(server): State<Server>, body: Body) -> Result<Response, ApiError> {
    let gateway = server.get_gateway();
    gateway.check_load()?;
    let (body, body_permit) = gateway.capacity.read_body(body, MAX_PAYMENT_BYTES).await?;
    let orders = [parse_order(&body)?].into();
    drop(body);
    let (mut results, permit) = pay_orders(server, orders, body_permit).await?;
    create_response(&results.remove(0)?, permit)
}

pub async fn post_batch(State(server): State<Server>, body: Body) -> Result<Response, ApiError> {
    let gateway = server.get_gateway();
    gateway.check_load()?;
    let (body, body_permit) = gateway.capacity.read_body(body, MAX_BATCH_BYTES).await?;
    let parser = run_computation(body.len() > MAX_INLINE_BYTES, move || parse_batch(&body));
    let orders: Arc<[Order]> = parser.await.context("cannot parse the batch")??.into();
    let (results, permit) = pay_orders(server, orders.clone(), body_permit).await?;
    let encoder = run_computation(orders.len() > MAX_INLINE_RESULTS, move || {
        let entries = orders
            .iter()
            .zip(&results)
            .map(|(order, result)| BatchEntry {
                reference: order.reference.as_str(),
                receipt: result.as_ref().ok(),
                error: result.as_ref().err(),
            });
        let response = BatchResponse {
            paid_count: results.iter().flatten().count(),
            results: entries.collect(),
        };
        create_response(&response, permit)
    });
    encoder.await.context("cannot encode the results")?
}

pub async fn post_lookup(State(server): State<Server>, body: Body) -> Result<Response, ApiError> {
    let gateway = server.get_gateway();
    let (reference, origin) =
        parse_lookup(&gateway.capacity.read_body(body, MAX_PAYMENT_BYTES).await?.0)?;
    gateway.check_request(&reference, origin)?;
    let (permit, limit) = (
        gateway.capacity.payments.acquire_permit(1)?,
        gateway.payer.get_timeout(),
    );
    let lookup =
        server.run_with_current_settings(|gateway| look_up_payment(gateway, &reference, origin));
    let result = timeout(limit + TIMEOUT_MARGIN, lookup).await;
    let receipt =
        result.with_context(|| format!("the lookup has no result within {limit:?}"))??;
    create_response(&receipt, permit)
}

async fn look_up_payment(
    gateway: Arc<Gateway>,
    reference: &Reference,
    origin: Origin,
) -> PaymentResult {
    let payer = &gateway.payer;
    let (state, slot_end) = loop {
        let slot_end = payer.get_slot_end().await?;
        let state = payer.look_up_reference(reference.clone(), origin).await?;
        if state != ReferenceState::Absent || payer.get_slot_end().await? == slot_end {
            break (state, slot_end);
        }
    };
    match state {
        ReferenceState::Paid(settlement) => {
            let receipt = fetch_receipt(&gateway, settlement, Instant::now() + FETCH_TIMEOUT).await?;
            Ok(ReceiptFile::new(gateway.client.get_network(), &receipt))
        }
        ReferenceState::Attempted => Err(ErrorCode::Pending.with_message(format_args!(
            "reference {reference} was submitted and is not in the log yet. Repeat the payment to finish it"
        ))),
        ReferenceState::Absent => Err(ApiError::from_absence(reference, slot_end)),
        ReferenceState::Refused(refusal) => Err(ApiError::from_refusal(reference, &refusal, (&refusal).into())),
    }
}

/// A disconnect cancels this, and frees its permits. A transfer that was sent can still be ordered.
async fn pay_orders(
    server: Server,
    orders: Arc<[Order]>,
    body_permit: OwnedSemaphorePermit,
) -> Result<(Vec<PaymentResult>, OwnedSemaphorePermit), ApiError> {
    let gateway = server.get_gateway();
    (orders.iter()).try_for_each(|it| gateway.check_request(&it.reference, it.origin))?;
    // The member may have left while the body arrived.
    gateway
        .check_token_member(gateway.get_followed_epoch())
        .await?;
    let permit = gateway.capacity.payments.acquire_permit(orders.len())?;
    let payment = async {
        let _guards = (body_permit, gateway.metrics.payment_seconds.start_timer());
        let pay_with_settings = |gateway: Arc<Gateway>| {
            let orders = orders.clone();
            let limit = gateway.get_max_attempt_count();
            async move { gateway.payer.pay_with_attempt_limit(orders, limit).await }
        };
        let statuses = (server.run_with_current_settings(pay_with_settings).await)
            .inspect_err(|_| gateway.metrics.count_unknown_payments(orders.len()))?;
        let gateway = server.get_gateway();
        let deadline = Instant::now() + FETCH_TIMEOUT;
        let results = stream::iter(statuses)
            .enumerate()
            .map(|(index, (status, receipt))| {
                resolve_status(&gateway, &orders[index], status, receipt, deadline)
            });
        Ok((
            results.buffered(MAX_CONCURRENT_FETCHES).collect().await,
            permit,
        ))
    };
    gateway.payer.run_with_timeout(TIMEOUT_MARGIN, payment).await.ok_or_else(|| {
        gateway.metrics.count_unknown_payments(orders.len());
        ErrorCode::UnknownResult.with_message(format_args!(
            "no result within {:?}, so each reference may or may not be paid. Send the same request again",
            gateway.payer.get_timeout()
        ))
    })?
}

async fn resolve_status(
    gateway: &Gateway,
    order: &Order,
    status: PaymentStatus,
    receipt: Option<Receipt>,
    deadline: Instant,
) -> PaymentResult {
    gateway.metrics.count_payment(&status);
    let receipt = match (status, receipt) {
        (PaymentStatus::Paid { .. }, Some(receipt)) => receipt,
        (PaymentStatus::Paid { settlement, .. }, None) => {
            // The future is large and rarely needed.
            Box::pin(fetch_receipt(gateway, settlement, deadline)).await?
        }
        (PaymentStatus::Refused(refusal), _) => {
            let conflict = gateway
                .payer
                .describe_conflict(&refusal, &order.payment, deadline);
            let conflict = Box::pin(conflict).await;
            return Err(ApiError::from_refusal(&order.reference, &refusal, conflict));
        }
        (PaymentStatus::Invalid(violation), _) => {
            let message = format!("reference {} {violation}", order.reference);
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        (PaymentStatus::Rejected(deadline), _) => {
            let message = format!("reference {} {deadline}", order.reference);
            return Err(ErrorCode::DeadlinePassed.with_message(message));
        }
        (PaymentStatus::Unknown { cause, .. }, _) => {
            return Err(ApiError::from_unknown_result(&order.reference, &cause));
        }
    };
    Ok(ReceiptFile::new(gateway.client.get_network(), &receipt))
}

async fn fetch_receipt(
    gateway: &Gateway,
    settlement: Settlement,
    deadline: Instant,
) -> Result<Receipt, ApiError> {
    let fetched = timeout_at(deadline, gateway.payer.fetch_receipt(settlement)).await;
    (fetched
        .context("the reference is paid, but its receipt has not arrived")
        .flatten())
    .map_err(|error| ErrorCode::ReceiptUnavailable.with_message(error))
}

/// A block completes all of its requests at once, and a thread for each would cost more than a small one.
async fn run_computation<T: Send + 'static>(
    is_large: bool,
    compute: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JoinError> {
    match is_large {
        true => spawn_blocking(compute).await,
        false => Ok(compute()),
    }
}

fn create_response(
    value: &impl Serialize,
    permit: OwnedSemaphorePermit,
) -> Result<Response, ApiError> {
    let json = serde_json::to_vec(value).context("cannot encode the response")?;
    // It counts as pending until it is written, so that a slow reader cannot accumulate responses.
    let body = attach_guard(json, permit);
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}
