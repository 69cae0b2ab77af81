//! `morrow gateway`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use morrow_client::ClientConfig;
use morrow_gateway::{Credentials, Gateway, Token, bind_listener, create_tls_acceptor};
use morrow_node::read_secret_file;
use morrow_payments::{Payer, PayerConfig};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::client::account::AccountArguments;
use crate::client::connection::ConnectionArguments;
use crate::client::run_async;
use crate::output::UsageError;

const MAX_THREAD_COUNT: usize = 8;

/// Serve payments over HTTP and JSON, and pay each reference once
///
/// /openapi.json describes the API. SIGTERM or SIGINT stops it cleanly. SIGHUP reloads the token
/// and the server certificate.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    /// The address to serve. Any but a loopback address needs --server-certificate
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8400", value_parser = resolve_address)]
    listen: SocketAddr,
    /// Holds the bearer token that requests must present. Other users must not be able to read it
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Serve HTTPS with this certificate chain (PEM)
    #[arg(long, value_name = "FILE", requires = "server_private_key")]
    server_certificate: Option<PathBuf>,
    /// The private key of --server-certificate (PEM)
    #[arg(long, value_name = "FILE", requires = "server_certificate")]
    server_private_key: Option<PathBuf>,
    /// The most payments and lookups in progress. Further ones get 429
    #[arg(long, value_name = "COUNT", default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    max_pending: u32,
    /// How long a payment waits for the validators at each step before it gets 504 [default: 60, or
    /// more with slow blocks]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout: Option<u64>,
    /// Keep receipts out of the state file, which saves about 1 KB a payment. Repeats and lookups
    /// then get a receipt only while a validator retains its block
    #[arg(long)]
    no_stored_receipts: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let thread_count = std::thread::available_parallelism()?.get();
    run_async(
        thread_count.clamp(2, MAX_THREAD_COUNT),
        run_gateway(&arguments),
    )
}

async fn run_gateway(arguments: &Arguments) -> Result<()> {
    let credentials = watch::Sender::new(arguments.load_credentials()?);
    let key = arguments.account.read_key()?;
    let timeout = arguments.timeout.map(Duration::from_secs);
    let config = ClientConfig {
        timeout,
        ..ClientConfig::default()
    };
    let client = arguments.connection.connect(config).await?;
    let record = arguments.account.open_record(&key, client.get_network())?;
    let config = PayerConfig {
        timeout,
        stores_receipts: !arguments.no_stored_receipts,
    };
    let payer = Payer::new(client.clone(), key, record, config);
    let gateway = Gateway::new(
        client,
        payer,
        credentials.subscribe(),
        arguments.max_pending as usize,
    )?;

    let mut hangup = signal(SignalKind::hangup())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let handle_signals = async {
        loop {
            tokio::select! {
                _ = interrupt.recv() => break,
                _ = terminate.recv() => break,
                _ = hangup.recv() => match arguments.load_credentials() {
                    Ok(loaded) => {
                        credentials.send_replace(loaded);
                        tracing::info!("reloaded the credentials");
                    }
                    Err(error) => tracing::error!("keeping the previous credentials: {error:#}"),
                },
            }
        }
    };
    let listener = bind_listener(arguments.listen)
        .with_context(|| format!("cannot listen on {}", arguments.listen))?;
    tracing::info!(address = %listener.local_addr()?, "the gateway is listening");
    gateway.serve_requests(listener, handle_signals).await
}

impl Arguments {
    fn load_credentials(&self) -> Result<Credentials> {
        let describe_failure = |path: &Path| format!("cannot use {}", path.display());
        let token = Token::parse(&read_secret_file(&self.token_file)?)
            .with_context(|| describe_failure(&self.token_file))?;
        let mut tls = None;
        if let (Some(chain_path), Some(key_path)) =
            (&self.server_certificate, &self.server_private_key)
        {
            let chain = std::fs::read(chain_path).with_context(|| describe_failure(chain_path))?;
            let acceptor = create_tls_acceptor(&chain, &read_secret_file(key_path)?);
            let context = format!(
                "{} with {}",
                describe_failure(chain_path),
                key_path.display()
            );
            tls = Some(acceptor.context(context)?);
        }
        Credentials::new(self.listen, token, tls)
            .map_err(|error| UsageError(error.to_string()).into())
    }
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?
        .min()
        .context("the host has no address")
}
