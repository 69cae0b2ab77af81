//! Keeps the record current with the log, and reports whether it is.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::extract::State;
use tokio::time::{sleep, timeout};

use crate::{ApiError, Gateway};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const HANG_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn follow_log(gateway: Arc<Gateway>) {
    loop {
        let Err(error) = gateway.payer.follow_log().await;
        gateway.metrics.log_failures.inc();
        tracing::warn!(error = format!("{error:#}"), "cannot follow the log");
        sleep(RETRY_DELAY).await;
    }
}

/// Healthy means that the state file answers. Validators have no effect on it.
pub async fn get_health(State(gateway): State<Arc<Gateway>>) -> Result<&'static str, ApiError> {
    let query = timeout(
        HANG_TIMEOUT,
        gateway.payer.get_record().count_paid_references(),
    );
    // This needs no token, so the cause, which names the file, is left to the log.
    (query.await.ok().and_then(Result::ok)).context("the state file does not answer")?;
    Ok("ok\n")
}

/// Ready means that the state file has caught up with the log, and that blocks keep arriving.
pub async fn get_readiness(State(gateway): State<Arc<Gateway>>) -> Result<&'static str, ApiError> {
    let header = gateway.payer.get_followed_header();
    header.context(
        "the state file has no recent block: it is catching up, or no validator sends blocks",
    )?;
    Ok("ready\n")
}
