//! The connection to PostgreSQL.

use std::error::Error as _;
use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config, IsolationLevel, Transaction};
use tokio_postgres_rustls::MakeRustlsConnect;

/// For a connection's setup, and for data that the server's machine does not acknowledge.
const NETWORK_TIMEOUT: Duration = Duration::from_secs(30);
/// With several hosts, the time between attempts, and how many follow the first.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(2);
const EXTRA_ATTEMPT_COUNT: u32 = 14;

/// How to reach the database.
pub struct DatabaseConfig {
    config: Config,
    tls: MakeRustlsConnect,
}

impl DatabaseConfig {
    /// With `ca_certificate`, the connection requires TLS and verifies the server. Without it, the
    /// server must be on this machine, unless `url` has `sslmode=disable`.
    pub fn new(url: &str, ca_certificate: Option<&Path>) -> Result<Self> {
        // The library's error can quote a part of the password.
        let mut config: Config = (url.parse().ok()).context(
            "the database URL is invalid; expected postgresql://USER@HOST:PORT/DATABASE, with --database-ca-certificate in place of sslrootcert and sslmode=verify-full",
        )?;
        let mut roots = RootCertStore::empty();
        if let Some(path) = ca_certificate {
            let certificates = CertificateDer::pem_file_iter(path)
                .and_then(Iterator::collect::<Result<Vec<_>, _>>)
                .with_context(|| format!("cannot read {}", path.display()))?;
            roots.add_parsable_certificates(certificates);
            ensure!(!roots.is_empty(), "{} has no certificate", path.display());
            config.ssl_mode(SslMode::Require);
        } else {
            let mode = config.get_ssl_mode();
            ensure!(
                mode == SslMode::Disable || (mode == SslMode::Prefer && is_local(&config)),
                "the database needs TLS; pass --database-ca-certificate, or add sslmode=disable to its URL"
            );
            config.ssl_mode(SslMode::Disable);
        }
        if config.get_application_name().is_none() {
            config.application_name("morrow sink");
        }
        config
            .tcp_user_timeout(NETWORK_TIMEOUT)
            .keepalives_idle(NETWORK_TIMEOUT / 3);
        config
            .keepalives_interval(NETWORK_TIMEOUT / 3)
            .connect_timeout(NETWORK_TIMEOUT / 3);
        let tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Self {
            config,
            tls: MakeRustlsConnect::new(tls),
        })
    }

    pub(crate) async fn connect(&self) -> Result<Client> {
        // The library tries the hosts in order, and waits without limit for one that accepts TCP and
        // then hangs. So attempts in a random order join a first attempt that takes long.
        let host_count = (self.config.get_hosts().len()).max(self.config.get_hostaddrs().len());
        let extra_count = if host_count > 1 {
            EXTRA_ATTEMPT_COUNT
        } else {
            0
        };
        let (mut config, mut attempts) = (self.config.clone(), JoinSet::new());
        for index in 0..=extra_count {
            let (attempt_config, tls) = (config.clone(), self.tls.clone());
            attempts.spawn(async move {
                sleep(ATTEMPT_INTERVAL * index).await;
                attempt_config.connect(tls).await
            });
            config.load_balance_hosts(LoadBalanceHosts::Random);
        }
        let first_result = timeout(NETWORK_TIMEOUT, attempts.join_next()).await?;
        let (client, connection) = first_result.expect("there is at least one attempt")??;
        // The client's next call reports a failure of the connection.
        tokio::spawn(connection);
        Ok(client)
    }
}

/// Overrides the database's default isolation, because each statement that follows a lock must see what
/// its previous holder has committed.
pub(crate) async fn start_transaction(client: &mut Client) -> Result<Transaction<'_>> {
    let builder = client.build_transaction();
    Ok((builder.isolation_level(IsolationLevel::ReadCommitted))
        .start()
        .await?)
}

fn is_local(config: &Config) -> bool {
    let is_local_host = |host: &Host| match host {
        Host::Tcp(name) => {
            name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        }
        Host::Unix(_) => true,
    };
    config.get_hosts().iter().all(is_local_host)
        && config.get_hostaddrs().iter().all(IpAddr::is_loopback)
}

/// Returns whether `error` is one that a stalled sink, or a restart, failover or storage fault of the
/// server, causes.
pub(crate) fn is_outage(error: &anyhow::Error) -> bool {
    let Some(error) = error.downcast_ref::<tokio_postgres::Error>() else {
        return error.is::<tokio::time::error::Elapsed>();
    };
    match error.code() {
        // The classes are connection exception, rollback, insufficient resources, intervention and
        // system error. 25P04 is the `transaction_timeout` of PostgreSQL 17.
        Some(state) => {
            matches!(
                state.code().get(..2),
                Some("08" | "40" | "53" | "57" | "58")
            ) || state.code() == "25P04"
                || *state == SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT
                || *state == SqlState::READ_ONLY_SQL_TRANSACTION
                || *state == SqlState::LOCK_NOT_AVAILABLE
        }
        None => error.is_closed() || error.source().is_some_and(|it| it.is::<std::io::Error>()),
    }
}

#[test]
fn only_a_local_server_is_used_without_tls_by_default() {
    for (url, is_accepted) in [
        ("postgresql://bank@localhost/ledger", true),
        ("host=/run/postgresql user=bank", true),
        ("postgresql://bank@database.invalid/ledger", false),
        (
            "postgresql://bank@localhost/ledger?hostaddr=192.0.2.1",
            false,
        ),
        (
            "postgresql://bank@database.invalid/ledger?sslmode=disable",
            true,
        ),
    ] {
        assert_eq!(DatabaseConfig::new(url, None).is_ok(), is_accepted, "{url}");
    }
}
