//! `morrow gateway`.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use morrow_client::{Client, ClientConfig};
use morrow_gateway::{Credentials, Limits, Server, Settings, Token, load_tls_server};
use morrow_payments::{MIN_REFERENCE_WINDOW, PayerConfig, StoredReceipts};
use morrow_service::dependencies::{Unavailable, retry_while_unavailable};
use morrow_service::logging::{run_with_log_queue, schedule_exit};
use morrow_service::read_secret_file;
use morrow_service::signals::{ReloadScope, ReloadSignal, run_interruptible_start};
use morrow_service::sockets::bind_listener;
use morrow_types::MemberId;
use tokio::runtime::Handle;

use crate::client::account::{AccountArguments, apply_cutover};
use crate::client::connection::{ConnectionArguments, NoNodeAnswers, configure_client};
use crate::client::policy::PolicyArguments;
use crate::client::run_async;
use crate::output::UsageError;

const MAX_THREAD_COUNT: usize = 8;

/// Serve payments over HTTP and JSON, and pay each reference once
///
/// /openapi.json describes the API. SIGTERM or SIGINT stops it cleanly. SIGHUP reloads the tokens,
/// the key's cutover, the allowed receivers, the node list and all certificates.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    #[command(flatten)]
    policy: PolicyArguments,
    /// The address to serve. Any but a loopback address needs --server-certificate
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8400", value_parser = resolve_address)]
    listen: SocketAddr,
    /// Holds the bearer token that requests must present. Other users must not be able to read it
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The member whose hub holds that token, if another member operates the gateway. Its removal
    /// ends the hub's access
    #[arg(long, value_name = "ID")]
    token_member: Option<u16>,
    /// Holds a bearer token that permits only /metrics. Without it, /metrics needs no token on a
    /// loopback address
    #[arg(long, value_name = "FILE")]
    metrics_token_file: Option<PathBuf>,
    /// Serve HTTPS with this certificate chain (PEM)
    #[arg(long, value_name = "FILE", requires = "server_private_key")]
    server_certificate: Option<PathBuf>,
    /// The private key of --server-certificate (PEM)
    #[arg(long, value_name = "FILE", requires = "server_certificate")]
    server_private_key: Option<PathBuf>,
    /// The most payments and lookups in progress. Further ones get 429
    #[arg(long, value_name = "COUNT", default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    max_pending: u32,
    /// How long a payment waits for its result before it gets 504 [default: 60, or more with slow blocks]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout: Option<u64>,
    /// Keep receipts out of the state file, which about halves its size. Repeats and lookups
    /// then get a receipt only while a validator retains its block
    #[arg(long)]
    no_stored_receipts: bool,
    /// Forget payments after this time, such as 24h. Each request then needs created_at, and an older
    /// one gets its receipt or a conflict [default: keep them for ever]
    #[arg(long, value_name = "DURATION", value_parser = parse_window)]
    reference_window: Option<Duration>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let thread_count = std::thread::available_parallelism()?.get();
    let thread_count = thread_count.clamp(2, MAX_THREAD_COUNT);
    run_with_log_queue(|| run_async(thread_count, run_gateway(arguments)))
}

async fn run_gateway(arguments: Arguments) -> Result<()> {
    let reload_signal = ReloadSignal::install_handler()?;
    morrow_payments::defer_suspension()?;
    let load_files = async {
        let credentials = arguments.load_credentials()?;
        let key = arguments.account.read_key()?;
        let cache_path = arguments
            .account
            .get_state_path()
            .with_added_extension("addresses");
        arguments.connection.get_discovery()?.open_cache(cache_path);
        let connect = async || match arguments.connect_client().await {
            Err(error) if error.is::<NoNodeAnswers>() => Err(Unavailable::wrap_error(error)),
            result => result,
        };
        let client = retry_while_unavailable(connect).await?;
        let open_files = async || {
            (arguments
                .account
                .open_payer_files(&key, &arguments.connection))
            .await
        };
        let files = retry_while_unavailable(open_files).await?;
        Ok((credentials, client, files))
    };
    let ((credentials, client, files), mut stop_signal) =
        run_interruptible_start(0, load_files).await?;
    let network = *client.get_network();
    let limits = Limits {
        max_pending_count: arguments.max_pending as usize,
        requires_creation_time: arguments.reference_window.is_some(),
    };
    let config = PayerConfig {
        timeout: arguments.get_timeout(),
        stored_receipts: if arguments.no_stored_receipts {
            StoredReceipts::None
        } else {
            StoredReceipts::All
        },
    };
    let state_file = files.state_file.clone();
    let predecessor_files = Vec::from_iter(files.iter_state_files().skip(1).cloned());
    let create_settings = move |client: Client, credentials, policy| Settings {
        payer: files.create_payer(client.clone(), config, policy),
        client,
        credentials,
    };
    let policy = arguments.policy.load_policy()?;
    let server = Server::new(create_settings(client, credentials, policy.clone()), limits)?;
    let bind = async || bind_listener("--listen", arguments.listen);
    let start_service = async {
        let listener = retry_while_unavailable(bind).await?;
        // This comes last, because its settings apply to every process of the state file.
        let (stores_receipts, window) = (!arguments.no_stored_receipts, arguments.reference_window);
        for predecessor in &predecessor_files {
            predecessor
                .inherit_settings(stores_receipts, window)
                .await?;
        }
        state_file.start_service(stores_receipts, window).await?;
        anyhow::Ok(listener)
    };
    let listener = tokio::select! {
        result = start_service => result?,
        () = &mut stop_signal => return Ok(()),
    };
    tracing::info!(address = %listener.local_addr()?, "the gateway is listening");

    let member_changes = arguments.connection.get_discovery()?.get_member_changes();
    let mut client_config = arguments.create_client_config();
    configure_client(arguments.connection.load_genesis()?, &mut client_config);
    let reload_files = move |arguments: &Arguments,
                             previous_client: Client,
                             node_error: &mut Option<anyhow::Error>| {
        Handle::current().block_on(apply_cutover(&arguments.account.read_key()?, &state_file))?;
        let credentials = arguments.load_credentials()?;
        let policy = arguments.policy.load_policy()?;
        let client = match Handle::current().block_on(arguments.connect_client()) {
            // An outage of the nodes must not keep a withdrawn token valid.
            Err(error) if error.is::<NoNodeAnswers>() => {
                *node_error = Some(error);
                previous_client
            }
            result => result?,
        };
        let network_id = client.get_network().id;
        ensure!(
            network_id == network.id,
            "genesis defines network {network_id}, expected {}",
            network.id
        );
        ensure!(
            client.get_network().generation == network.generation,
            "genesis has another generation, which needs a restart of the gateway"
        );
        Ok((client, credentials, policy))
    };
    let (reloaded, loaded_policy) = (server.clone(), Mutex::new(policy));
    tokio::spawn(reload_signal.handle_requests(member_changes, move |scope| {
        let mut loaded_policy = loaded_policy.lock().unwrap_or_else(PoisonError::into_inner);
        let previous_client = reloaded.get_client();
        if scope == ReloadScope::Members {
            if let Some(connectors) = arguments.connection.update_connectors() {
                let verifier = previous_client.get_verifier().clone();
                let client =
                    Client::from_members(network, verifier, connectors, client_config.clone())?;
                let credentials = reloaded.get_credentials();
                reloaded.replace_settings(create_settings(
                    client,
                    credentials,
                    loaded_policy.clone(),
                ));
            }
            return Ok(());
        }
        let (mut node_error, mut next_policy) = (None, loaded_policy.clone());
        arguments.connection.run_reload(|| {
            let result = reload_files(&arguments, previous_client, &mut node_error);
            reloaded.apply_reload(result.map(|(client, credentials, policy)| {
                next_policy.clone_from(&policy);
                create_settings(client, credentials, policy)
            }))
        })?;
        *loaded_policy = next_policy;
        if let Some(error) = node_error {
            reloaded.report_client_reload_failure(&error);
        }
        Ok(())
    }));
    server.serve_requests(listener, stop_signal).await?;
    // Closing the state file waits for its disk. Abandoning it is as safe as a crash.
    schedule_exit(|| morrow_service::signals::exit_process(0));
    Ok(())
}

impl Arguments {
    fn get_timeout(&self) -> Option<Duration> {
        self.timeout.map(Duration::from_secs)
    }

    fn create_client_config(&self) -> ClientConfig {
        ClientConfig {
            sheds_overload: true,
            timeout: self.get_timeout(),
            // The transfers of cancelled requests stay in the client until their timeout.
            max_pending_count: 2 * self.max_pending as usize,
            ..ClientConfig::default()
        }
    }

    async fn connect_client(&self) -> Result<Client> {
        self.connection.connect(self.create_client_config()).await
    }

    fn load_credentials(&self) -> Result<Credentials> {
        let read_token = |path: &PathBuf| {
            Token::parse(&read_secret_file(path)?)
                .with_context(|| format!("cannot use {}", path.display()))
        };
        let token = read_token(&self.token_file)?;
        let metrics_token = self
            .metrics_token_file
            .as_ref()
            .map(read_token)
            .transpose()?;
        let tls_paths = self
            .server_certificate
            .as_ref()
            .zip(self.server_private_key.as_ref());
        let tls = tls_paths.map(|(chain_path, key_path)| load_tls_server(chain_path, key_path));
        let mut credentials = Credentials::new(self.listen, token, metrics_token, tls.transpose()?)
            .map_err(|error| UsageError(error.to_string()))?;
        credentials.token_member = self.token_member.map(MemberId);
        Ok(credentials)
    }
}

fn parse_window(text: &str) -> Result<Duration> {
    let window = humantime::parse_duration(text)?;
    ensure!(window >= MIN_REFERENCE_WINDOW, "expected at least 10min");
    Ok(window)
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?
        .min()
        .context("the host has no address")
}
