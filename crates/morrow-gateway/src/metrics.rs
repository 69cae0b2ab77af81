//! The Prometheus metrics. No label holds text from a request.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use morrow_client::NodeSurvey;
use morrow_payments::{PaymentStatus, UnknownResult};
use prometheus::core::Collector;
use prometheus::{
    Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry,
    TextEncoder,
};

use crate::{ApiError, Gateway};

const PAYMENT_RESULTS: [&str; 6] = [
    "paid", "repeated", "conflict", "invalid", "rejected", "unknown",
];

pub struct Metrics {
    registry: Registry,
    pub responses: IntCounterVec,
    pub payment_seconds: Histogram,
    pub log_failures: IntCounter,
    pub connections: IntGauge,
    /// In the order of `PAYMENT_RESULTS`.
    payments: [IntCounter; PAYMENT_RESULTS.len()],
    pending_payments: IntGauge,
    block_streams: IntGauge,
    ready: IntGauge,
    height: IntGauge,
    pub reload_failed: IntGauge,
    pub dropped_log_lines: IntCounter,
    nodes: IntGaugeVec,
}

fn register_metric<M: Collector + Clone + 'static>(registry: &Registry, metric: M) -> Result<M> {
    registry.register(Box::new(metric.clone()))?;
    Ok(metric)
}

impl Metrics {
    pub fn new() -> Result<Self> {
        let registry = Registry::new_custom(Some("morrow_gateway".to_owned()), None)?;
        let add_gauge = |name, help| register_metric(&registry, IntGauge::new(name, help)?);
        let add_counters = |name, help, label| {
            register_metric(
                &registry,
                IntCounterVec::new(Opts::new(name, help), &[label])?,
            )
        };
        let payments = add_counters("payments_total", "Payments by result", "result")?;
        let latency = HistogramOpts::new(
            "payment_seconds",
            "Time to the results of a payment or batch",
        )
        .buckets(prometheus::exponential_buckets(0.02, 1.25, 38)?);
        let log_failures = IntCounter::new("log_failures_total", "Failures to follow the log")?;
        let dropped_lines = IntCounter::new(
            "dropped_log_lines_total",
            "Log lines that standard error did not accept",
        )?;
        let nodes = IntGaugeVec::new(Opts::new("nodes", "Listed nodes by state"), &["state"])?;
        Ok(Self {
            responses: add_counters("responses_total", "Responses by status code", "status")?,
            payment_seconds: register_metric(&registry, Histogram::with_opts(latency)?)?,
            log_failures: register_metric(&registry, log_failures)?,
            connections: add_gauge("connections", "Open connections")?,
            payments: PAYMENT_RESULTS.map(|result| payments.with_label_values(&[result])),
            pending_payments: add_gauge("pending_payments", "Payments and lookups in progress")?,
            block_streams: add_gauge("block_streams", "Open block streams")?,
            ready: add_gauge("ready", "1 while /readyz succeeds")?,
            height: add_gauge("height", "The latest block in the state file")?,
            reload_failed: add_gauge("reload_failed", "1 if the latest reload failed")?,
            dropped_log_lines: register_metric(&registry, dropped_lines)?,
            nodes: register_metric(&registry, nodes)?,
            registry,
        })
    }

    pub fn record_survey(&self, survey: &NodeSurvey) {
        for (state, count) in [
            ("current", survey.current.len()),
            ("departed", survey.departed_urls.len()),
            ("unavailable", survey.unavailable_count),
        ] {
            self.nodes.with_label_values(&[state]).set(count as i64);
        }
    }

    pub fn count_unknown_payments(&self, count: usize) {
        let [.., unknown] = &self.payments;
        unknown.inc_by(count as u64);
    }

    pub fn count_payment(&self, status: &PaymentStatus) {
        let [paid, repeated, conflict, invalid, rejected, unknown] = &self.payments;
        match status {
            PaymentStatus::Paid { is_recorded, .. } if *is_recorded => repeated.inc(),
            PaymentStatus::Paid { .. } => paid.inc(),
            PaymentStatus::Refused(_) => conflict.inc(),
            PaymentStatus::Invalid(_) => invalid.inc(),
            PaymentStatus::Rejected(_) => rejected.inc(),
            // Like every other overload, it counts only as a response.
            PaymentStatus::Unknown { cause, .. }
                if matches!(**cause, UnknownResult::AttemptLimit(_)) => {}
            PaymentStatus::Unknown { .. } => unknown.inc(),
        }
    }
}

pub async fn get_metrics(
    State(gateway): State<Arc<Gateway>>,
) -> Result<impl IntoResponse, ApiError> {
    let (metrics, capacity) = (&gateway.metrics, &gateway.capacity);
    metrics
        .pending_payments
        .set(capacity.payments.get_used_count() as i64);
    metrics
        .block_streams
        .set(capacity.streams.get_used_count() as i64);
    metrics
        .ready
        .set(gateway.get_unready_reason().is_none().into());
    if let Some(header) = gateway.payer.get_live_header() {
        metrics.height.set(header.height.0 as i64);
    }
    // The default registry has the process's metrics.
    let families = [metrics.registry.gather(), prometheus::gather()].concat();
    let text = TextEncoder::new()
        .encode_to_string(&families)
        .context("cannot encode the metrics")?;
    Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}
