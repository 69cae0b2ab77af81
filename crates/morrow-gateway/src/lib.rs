//! An HTTP and JSON service that pays each reference once, for a bank's payment hub.
//!
//! [`morrow_payments::Payer`] decides what is sent. This crate adds authentication, limits and the
//! encoding that `openapi.json` describes, and keeps no durable state of its own.

mod blocks;
mod bodies;
mod capacity;
mod connection;
mod credentials;
mod error;
mod health;
mod log_search;
mod metrics;
mod payments;
mod query;
mod request;
mod routes;
mod server;
mod token_member;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
pub use credentials::{Credentials, Token, load_tls_server};
pub use error::ApiError;
use morrow_client::Client;
use morrow_payments::Payer;
pub use query::parse_block_query;
pub use request::{MAX_BATCH_COUNT, parse_batch, parse_lookup, parse_order};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::capacity::Capacity;
use crate::metrics::Metrics;

/// How long a stop waits for the state file to read the block of the last payment.
const FINAL_READ_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a new payer may read the log beside the current one. Silent nodes delay it by 5 s, and a
/// SIGHUP waits meanwhile.
const MAX_PREPARATION_TIME: Duration = Duration::from_secs(15);
const PREPARATION_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// What a reload replaces.
pub struct Settings {
    /// The connections to the validators.
    pub client: Client,
    /// Pays through `client`.
    pub payer: Payer,
    /// Authenticates the hub and the gateway to each other.
    pub credentials: Credentials,
}

/// The limits that an operator chooses.
#[derive(Clone, Copy)]
pub struct Limits {
    /// The most payments and lookups in progress.
    pub max_pending_count: usize,
    /// Whether a request without `created_at` is invalid.
    pub requires_creation_time: bool,
}

/// The state that a request uses, with the settings of one reload.
struct Gateway {
    client: Client,
    payer: Payer,
    credentials: Credentials,
    limits: Limits,
    capacity: Arc<Capacity>,
    metrics: Arc<Metrics>,
    shutdown: CancellationToken,
    /// True until the first check.
    is_blocked_by_server_user: AtomicBool,
    /// Whether blocks arrive, but no listed validator is ready for transfers. It outlives a reload.
    lacks_ready_validator: Arc<AtomicBool>,
}

/// A handle to the gateway. Clones share it.
#[derive(Clone)]
pub struct Server(watch::Sender<Arc<Gateway>>);

impl Server {
    /// Prepares a gateway that does not listen yet.
    pub fn new(settings: Settings, limits: Limits) -> Result<Self> {
        let gateway = Gateway {
            client: settings.client,
            payer: settings.payer,
            credentials: settings.credentials,
            limits,
            capacity: Capacity::new(limits.max_pending_count).into(),
            metrics: Metrics::new()?.into(),
            shutdown: CancellationToken::new(),
            is_blocked_by_server_user: true.into(),
            lacks_ready_validator: Arc::default(),
        };
        Ok(Self(watch::Sender::new(gateway.into())))
    }

    /// Applies the result of a reload. Connections that have presented a withdrawn token close, and
    /// block streams move to the new client. An error is returned, and changes only the metrics.
    pub fn apply_reload(&self, settings: Result<Settings>) -> Result<()> {
        let previous = self.get_gateway();
        let settings = settings.and_then(|settings| {
            if let (Some(tls), Some(current)) =
                (&settings.credentials.tls, &previous.credentials.tls)
            {
                tls.chain.check_renewal(Some(&current.chain))?;
                tls.inherit_verdicts(current);
            }
            Ok(settings)
        });
        previous.metrics.reload_failed.set(settings.is_err().into());
        self.install_settings(settings?, true);
        Ok(())
    }

    /// Applies `settings`, and leaves the result of the latest reload in the metrics. Other banks can
    /// cause this, so it first blocks, within a runtime's context, while only the current payer is ready.
    pub fn replace_settings(&self, settings: Settings) {
        let deadline = Instant::now() + MAX_PREPARATION_TIME;
        while settings.payer.find_unready_cause().is_some()
            && self.get_gateway().payer.find_unready_cause().is_none()
            && Instant::now() < deadline
        {
            std::thread::sleep(PREPARATION_POLL_INTERVAL);
        }
        let is_blocked = (self.get_gateway().is_blocked_by_server_user).load(Ordering::Relaxed);
        self.install_settings(settings, is_blocked);
    }

    fn install_settings(&self, settings: Settings, is_blocked_by_server_user: bool) {
        let previous = self.get_gateway();
        self.0.send_replace(Arc::new(Gateway {
            client: settings.client,
            payer: settings.payer,
            credentials: settings.credentials,
            limits: previous.limits,
            capacity: previous.capacity.clone(),
            metrics: previous.metrics.clone(),
            shutdown: previous.shutdown.clone(),
            is_blocked_by_server_user: is_blocked_by_server_user.into(),
            lacks_ready_validator: previous.lacks_ready_validator.clone(),
        }));
    }

    /// Returns the credentials that are in use.
    pub fn get_credentials(&self) -> Credentials {
        self.get_gateway().credentials.clone()
    }

    /// Returns the client that is in use.
    pub fn get_client(&self) -> Client {
        self.get_gateway().client.clone()
    }

    /// Reports that the latest reload has applied everything but a new client.
    pub fn report_client_reload_failure(&self, error: &anyhow::Error) {
        self.get_gateway().metrics.reload_failed.set(1);
        tracing::error!(
            error = format!("{error:#}"),
            "cannot reload the client certificates; keeping the previous ones"
        );
    }

    /// Serves `listener` until `stop` completes, and then lets the requests in progress finish.
    /// The end of the generation stops it too, as an error.
    pub async fn serve_requests(&self, listener: TcpListener, stop: impl Future) -> Result<()> {
        let max_connection_count = server::reserve_descriptors()?;
        let monitor = tokio::spawn(health::monitor_health(self.clone()));
        let server = server::serve_connections(self.clone(), listener, max_connection_count);
        let server = tokio::spawn(server);
        let wait_until_stopped =
            |gateway: Arc<Gateway>| async move { gateway.client.wait_until_stopped().await };
        let stop_cause = tokio::select! {
            _ = stop => None,
            cause = self.run_with_current_settings(wait_until_stopped) => Some(cause),
        };
        self.get_gateway().shutdown.cancel();
        server.await?;
        monitor.abort();
        stop_cause.map_or(Ok(()), Err)?;
        let gateway = self.get_gateway();
        let read = timeout(FINAL_READ_TIMEOUT, gateway.payer.read_past_payments()).await;
        if let Err(error) = read
            .context("the state file has not read the block of its last payment")
            .flatten()
        {
            tracing::warn!(
                "{error:#}; run `morrow reconcile` before validators prune these payments"
            );
        }
        Ok(())
    }

    /// Runs `operation`, and starts it again after each reload, because the validators may no longer
    /// serve the previous client. It must be safe to cancel and to repeat.
    async fn run_with_current_settings<F: Future>(
        &self,
        operation: impl Fn(Arc<Gateway>) -> F,
    ) -> F::Output {
        let mut gateways = self.0.subscribe();
        loop {
            let gateway = gateways.borrow_and_update().clone();
            tokio::select! {
                biased;
                output = operation(gateway) => return output,
                _ = gateways.changed() => {}
            }
        }
    }

    fn get_gateway(&self) -> Arc<Gateway> {
        self.0.borrow().clone()
    }
}
