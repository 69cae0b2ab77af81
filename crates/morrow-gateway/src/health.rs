//! Follows the log, watches the node list and the certificate, and reports whether payments can work.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use axum::extract::State;
use morrow_client::{Connector, NodeSurvey};
use morrow_service::certificates::{CertificateLog, CertificateReport};
use morrow_service::health::{CHECK_INTERVAL, SignalLog};
use morrow_service::logging::report_dropped_lines;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};

use crate::error::ErrorCode;
use crate::{ApiError, Gateway, Server};

const MIN_RECEIPT_RETRY_DELAY: Duration = Duration::from_secs(15);
/// A listed node that never answers, or that lies about its blocks, keeps the retries from ending.
const MAX_RECEIPT_RETRY_DELAY: Duration = Duration::from_secs(3600);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The pause between two surveys while no validator is ready.
const OUTAGE_SURVEY_INTERVAL: Duration = Duration::from_secs(3);
const HANG_TIMEOUT: Duration = Duration::from_secs(10);

/// Limits the jobs that requests without a token can queue for the state file.
static HEALTH_QUERIES: Semaphore = Semaphore::const_new(256);

impl Gateway {
    /// Returns why the state file or the validators cannot complete a new payment.
    pub fn find_outage_reason(&self) -> Option<&'static str> {
        match self.payer.find_unready_cause() {
            Some(cause) => Some(cause.get_message()),
            None => (self.lacks_ready_validator.load(Ordering::Relaxed)).then_some(
                "no listed validator is ready for transfers, as when disks are full; see their /readyz",
            ),
        }
    }

    pub fn get_unready_reason(&self) -> Option<&'static str> {
        if let Some(reason) = self.find_outage_reason() {
            Some(reason)
        } else if self.is_blocked_by_server_user.load(Ordering::Relaxed) {
            Some(
                "a validator without TLS runs as an untrusted local user; see the log and MORROW_SERVER_USER_IDS",
            )
        } else if self.capacity.payments.is_exhausted() {
            Some("the payments in progress have reached --max-pending")
        } else {
            self.check_certificates().get_server_problem()
        }
    }

    fn check_certificates(&self) -> CertificateReport {
        CertificateReport::new(self.credentials.tls.as_ref(), std::iter::empty())
    }
}

/// Runs the background work without end, and starts it again with the settings of each reload.
pub async fn monitor_health(server: Server) {
    let (mut gateways, mut readiness) = (server.0.subscribe(), SignalLog::new("ready", 10));
    loop {
        let gateway = gateways.borrow_and_update().clone();
        tokio::select! {
            () = follow_log(&gateway) => {}
            () = fetch_earlier_receipts(&gateway) => {}
            () = monitor_nodes(&gateway) => {}
            () = log_problems(&gateway, &mut readiness) => {}
            _ = gateways.changed() => {}
        }
    }
}

async fn log_problems(gateway: &Gateway, readiness: &mut SignalLog) {
    let mut certificates = CertificateLog::default();
    loop {
        let is_blocked = gateway.client.is_blocked_by_server_user().await;
        gateway
            .is_blocked_by_server_user
            .store(is_blocked, Ordering::Relaxed);
        certificates.record_report(gateway.check_certificates());
        readiness.record_state(gateway.get_unready_reason());
        gateway
            .metrics
            .dropped_log_lines
            .inc_by(report_dropped_lines());
        sleep(CHECK_INTERVAL).await;
    }
}

async fn monitor_nodes(gateway: &Gateway) {
    let client = &gateway.client;
    let connectors: Vec<_> = client.get_connectors().cloned().collect();
    let outage = Notify::new();
    let monitor = NodeSurvey::monitor_nodes(
        &connectors,
        (client.get_network(), client.get_verifier()),
        || gateway.get_followed_epoch().unwrap_or(0),
        |survey, is_warning_due| {
            if let Some(problem) = survey
                .describe_missing_quorum(client.get_network())
                .filter(|_| is_warning_due)
            {
                tracing::warn!(
                    "{problem}; lookups of unpaid references get 503 until you update it and send SIGHUP"
                );
            }
            gateway.metrics.record_survey(survey);
            if survey.lacks_ready_validator() {
                outage.notify_waiters();
            }
        },
    );
    let outage_monitor = async {
        loop {
            // A reload can have interrupted the monitor of an outage.
            if gateway.lacks_ready_validator.load(Ordering::Relaxed) {
                wait_for_followed_header(gateway).await;
            } else {
                outage.notified().await;
            }
            monitor_outage(gateway, &connectors).await;
        }
    };
    tokio::select! {
        never = monitor => match never {},
        () = outage_monitor => {}
    }
}

/// Confirms a survey without a ready validator, and returns once that no longer holds. It also returns
/// without recent blocks, which is a cause of its own, so that the end of a halt shows at once.
async fn monitor_outage(gateway: &Gateway, connectors: &[Connector]) {
    loop {
        sleep(OUTAGE_SURVEY_INTERVAL).await;
        let is_outage = gateway.payer.get_live_header().is_some()
            && (NodeSurvey::query_nodes(connectors, None).await).lacks_ready_validator();
        (gateway.lacks_ready_validator).store(is_outage, Ordering::Relaxed);
        if !is_outage {
            return;
        }
    }
}

async fn wait_for_followed_header(gateway: &Gateway) {
    while gateway.payer.get_live_header().is_none() {
        sleep(RETRY_DELAY).await;
    }
}

/// It never returns.
async fn fetch_earlier_receipts(gateway: &Gateway) {
    let mut delay = MIN_RECEIPT_RETRY_DELAY;
    loop {
        // The log must have confirmed the state file's payments.
        wait_for_followed_header(gateway).await;
        match gateway.payer.fetch_earlier_receipts().await {
            Ok(true) => return std::future::pending().await,
            Ok(false) => {
                tracing::warn!("no validator has sent the receipts of some earlier payments")
            }
            Err(error) => tracing::warn!(
                error = format!("{error:#}"),
                "cannot store the receipts of earlier payments"
            ),
        }
        sleep(delay).await;
        delay = MAX_RECEIPT_RETRY_DELAY.min(2 * delay);
    }
}

async fn follow_log(gateway: &Gateway) {
    loop {
        let Err(error) = gateway.payer.follow_log().await;
        gateway.metrics.log_failures.inc();
        tracing::warn!(error = format!("{error:#}"), "cannot follow the log");
        sleep(RETRY_DELAY).await;
    }
}

/// Healthy means that the state file answers. Validators have no effect on it.
pub async fn get_health(State(gateway): State<Arc<Gateway>>) -> Result<&'static str, ApiError> {
    let query = timeout(HANG_TIMEOUT, async {
        let permit = HEALTH_QUERIES.acquire().await;
        // A queued job outlives a cancelled request, so its permit must too.
        let task = tokio::spawn(async move {
            let _permit = permit;
            gateway
                .payer
                .get_state_file()
                .count_paid_references()
                .await
                .ok()
        });
        task.await.ok().flatten()
    });
    // This needs no token, so the cause, which names the file, is left to the log.
    (query.await.ok().flatten()).context("the state file does not answer")?;
    Ok("ok\n")
}

/// Ready means that a new payment would be sent at once.
pub async fn get_readiness(State(gateway): State<Arc<Gateway>>) -> Result<&'static str, ApiError> {
    match gateway.get_unready_reason() {
        None => Ok("ready\n"),
        Some(reason) => Err(ErrorCode::Unavailable.with_message(reason)),
    }
}
