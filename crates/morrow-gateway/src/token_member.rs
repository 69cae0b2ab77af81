//! Ends the access of a hub whose member has left, although the gateway's own access continues.

use anyhow::Context;
use axum::http::HeaderValue;
use morrow_service::health::CHECK_INTERVAL;
use tokio::time::sleep;

use crate::credentials::Access;
use crate::error::ErrorCode;
use crate::{ApiError, Gateway, Server};

impl Gateway {
    /// Returns the epoch of the block that the state file has reached, if that block is recent.
    pub fn get_followed_epoch(&self) -> Option<u64> {
        (self.payer.get_live_header()).map(|header| header.view.get_epoch())
    }

    /// Fails if the token belongs to a member that has left by `epoch`, or if `epoch` is unknown.
    pub async fn check_token_member(&self, epoch: Option<u64>) -> Result<(), ApiError> {
        let Some(member) = self.credentials.token_member else {
            return Ok(());
        };
        let epoch = epoch.context("no recent block shows that the token's member has not left")?;
        match self.client.has_departed(member, epoch).await {
            Ok(false) => Ok(()),
            Ok(true) => Err(ErrorCode::Unauthorized.with_message(format_args!(
                "the token belongs to member {member}, which has left the network"
            ))),
            Err(error) => Err(ErrorCode::Unavailable.with_message(error)),
        }
    }

    /// Fails if a request for `/metrics` has the token of a member that is known to have left. Unlike
    /// other paths, this one needs no recent block, because operators read it during an outage.
    pub(crate) async fn check_metrics_token_member(
        &self,
        path: &str,
        header: Option<&HeaderValue>,
    ) -> Result<(), ApiError> {
        let header = header.map(HeaderValue::as_bytes).unwrap_or_default();
        if path == "/metrics"
            && matches!(self.credentials.check_access(path, header), Access::Granted(grant) if grant.can_pay)
            && let Err(error) = self
                .check_token_member(self.get_followed_epoch().or(Some(0)))
                .await
            && error.code == ErrorCode::Unauthorized
        {
            return Err(error);
        }
        Ok(())
    }
}

impl Server {
    /// Returns once the token's member has left, so that a stream that waits for a future block ends.
    pub(crate) async fn wait_for_departure(&self) -> ApiError {
        loop {
            sleep(CHECK_INTERVAL).await;
            let gateway = self.get_gateway();
            if let Err(error) = gateway
                .check_token_member(gateway.get_followed_epoch())
                .await
                && error.code == ErrorCode::Unauthorized
            {
                return error;
            }
        }
    }
}
