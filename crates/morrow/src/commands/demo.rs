//! `morrow demo`.

use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::{Parser, value_parser};
use morrow_client::{ClientConfig, Outcome};
use morrow_crypto::SigningKey;
use morrow_node::GENESIS_FILE_NAME;
use morrow_service::signals::listen_for_stop_signal;
use morrow_types::{Genesis, MAX_VALIDATORS, MIN_VALIDATORS, TransferFields};
use tokio::time::timeout;

use super::bench::load;
use crate::client::connection::open_directory;
use crate::network::NetworkArguments;
use crate::network::cluster::Cluster;
use crate::network::process::run_on_main_thread;
use crate::output::print_line;

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const LOAD_RATE: &str = "1000";
const LOAD_SECONDS: &str = "5";
/// Below the ephemeral range, from which the kernel gives ports to outgoing connections.
const PORT_RANGE: std::ops::Range<u16> = 10_000..20_000;
const MAX_PORT_ATTEMPTS: usize = 100;

/// Start a local network, send transfers, verify their receipts and clean up
#[derive(clap::Args)]
pub struct Arguments {
    /// The number of validator processes
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(MIN_VALIDATORS as i64..=MAX_VALIDATORS as i64))]
    validators: u16,
    /// Validator I uses ports P+3I to P+3I+2 [default: free ports from 10000 to 20000]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
}

pub fn run(
    Arguments {
        validators,
        base_port,
    }: Arguments,
) -> Result<()> {
    run_on_main_thread(async {
        let stop_signal = listen_for_stop_signal()?;
        let directory = tempfile::Builder::new().prefix("morrow-demo-").tempdir()?;
        let network = NetworkArguments {
            validators: Some(validators),
            directory: directory.path().to_owned(),
            base_port: Some(base_port.map_or_else(|| find_free_ports(3 * validators), Ok)?),
            ..NetworkArguments::default()
        };
        let quorum = network.write_development_network()?.to_network().quorum;
        print_line(format_args!(
            "Starting {validators} validator processes (quorum {quorum})"
        ))?;
        let commands = vec![vec!["validator".to_owned()]; validators.into()];
        let mut cluster = Cluster::start(directory.path(), (0..).zip(commands))?;
        let result = tokio::select! {
            biased;
            () = stop_signal => Err(anyhow::anyhow!("interrupted")),
            result = run_steps(&mut cluster, directory.path()) => result,
        };
        cluster.stop().await;
        result?;
        directory.close()?;
        print_line("\nStopped the validators and removed their files.")
    })
}

/// Returns the first of `count` consecutive ports that are free on loopback.
fn find_free_ports(count: u16) -> Result<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    (std::iter::repeat_with(|| rand::random_range(PORT_RANGE)).take(MAX_PORT_ATTEMPTS))
        .find(|first| (*first..first + count).all(is_free))
        .with_context(|| format!("cannot find {count} consecutive free ports"))
}

async fn run_steps(cluster: &mut Cluster, directory: &Path) -> Result<()> {
    let readiness = cluster.wait_until_ready(cluster.process_ids.len());
    (timeout(READY_TIMEOUT, readiness).await)
        .with_context(|| format!("the validators were not ready within {READY_TIMEOUT:?}"))??;
    send_one_transfer(directory).await?;

    print_line(format_args!(
        "\nSending {LOAD_RATE} transfers a second for {LOAD_SECONDS} s, and verifying every receipt"
    ))?;
    let flags = [
        "load",
        "--rate",
        LOAD_RATE,
        "--duration",
        LOAD_SECONDS,
        "--directory",
    ];
    let flags = flags.iter().map(Path::new).chain([directory]);
    let arguments = load::Arguments::try_parse_from(flags)?;
    let report = tokio::task::spawn_blocking(move || load::measure_load(&arguments)).await??;
    load::print_report(&report, false)
}

async fn send_one_transfer(directory: &Path) -> Result<()> {
    let (client, _) = open_directory(directory, ClientConfig::default())?;
    let key = SigningKey::from_seed(rand::random());
    let fields = TransferFields {
        id: client.generate_id().await,
        sender: key.public_key(),
        receiver: SigningKey::from_seed(rand::random()).public_key(),
        amount: 125_000,
        currency: "EUR".parse()?,
        memo: b"Invoice 1".to_vec(),
    };
    print_line(format_args!("\nSubmitting transfer {}", fields.id))?;
    let transfer = fields.sign(client.get_network(), &key)?;
    let submitted_at = Instant::now();
    let receipt = match client.submit(transfer.clone()).await {
        Outcome::Acknowledged(receipt) => receipt,
        outcome => bail!("the transfer was not acknowledged: {outcome:?}"),
    };
    print_line(format_args!(
        "  receipt after {} ms: height {}, sequence {}",
        submitted_at.elapsed().as_millis(),
        receipt.certified.header.height,
        receipt.get_sequence()
    ))?;

    let (genesis, verifier) = Genesis::load(&directory.join(GENESIS_FILE_NAME))?;
    receipt.verify(&genesis.to_network(), &verifier)?;
    print_line("  the receipt verifies offline, from the genesis file alone")?;
    if client.submit(transfer).await != Outcome::Acknowledged(receipt) {
        bail!("a retry of the transfer did not return its first receipt");
    }
    print_line("  a retry returns the same receipt, so the transfer is ordered once")
}
