//! `morrow submit`.

mod batch;
mod history;
mod payment;
mod pending;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use morrow_client::{Client, ClientConfig, Outcome, get_unix_ms};
use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::{Currency, MAX_MEMO_BYTES, TransferId};
use payment::{Amount, Payment};
use pending::PendingFile;

use crate::client::connection::ConnectionArguments;
use crate::client::key_file::read_key_file;
use crate::client::result::{TransferResult, write_receipt_file};
use crate::client::run_async;
use crate::client::state_file::{StateOptions, get_state_path};
use crate::output::UsageError;

/// Limits how long a signed transfer waits to be sent, well within the lifetime of its id.
const MAX_PENDING_COUNT: usize = 50_000;

/// Sign and submit one transfer or a CSV file of transfers, and wait for verified receipts
///
/// Exits 0 only if every transfer is final and durable. After a timeout or an interruption, run
/// the same command again: nothing is paid twice. A key pays each reference of a file only once.
#[derive(clap::Args)]
pub struct Arguments {
    /// The sender's key file, from `morrow keygen`
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The key's record of its payments, from `morrow keygen` [default: KEY.state]
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Report a transfer as unknown after this long [default: 60]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    timeout: Option<u32>,
    /// Believe `expired` from the first validator alone. Use it only for your own validator
    #[arg(long)]
    trust_validator: bool,
    /// Print JSON, one line for each transfer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    transfer: TransferArguments,
    /// A CSV file with the header reference,receiver,amount,currency and optionally memo
    #[arg(
        long,
        value_name = "FILE",
        conflicts_with = "TransferArguments",
        help_heading = "A file of transfers"
    )]
    file: Option<PathBuf>,
    /// Use a missing or copied state file, which you confirm to lack no payment of this key
    #[arg(
        long,
        conflicts_with = "TransferArguments",
        help_heading = "A file of transfers"
    )]
    adopt_state: bool,
    /// Pay new references that have the receiver, amount, currency and memo of an earlier payment
    #[arg(
        long,
        conflicts_with = "TransferArguments",
        help_heading = "A file of transfers"
    )]
    allow_repeats: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "One transfer")]
struct TransferArguments {
    /// The receiver's public key
    #[arg(long, value_name = "KEY", required_unless_present = "file")]
    receiver: Option<PublicKey>,
    /// The amount in minor units, such as cents
    #[arg(long, required_unless_present = "file")]
    amount: Option<Amount>,
    /// Three letters, such as EUR
    #[arg(long, value_name = "CODE", required_unless_present = "file")]
    currency: Option<Currency>,
    /// Text of at most 4,096 bytes
    #[arg(
        long,
        value_name = "TEXT",
        default_value = "",
        hide_default_value = true
    )]
    memo: String,
    /// The id of an earlier attempt at this transfer [default: that of an unfinished run, or a new one]
    #[arg(long)]
    id: Option<TransferId>,
    /// Write the receipt, for `morrow verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let key = read_key_file(&arguments.key)?;
    let config = ClientConfig {
        preferred: None,
        is_preferred_trusted: arguments.trust_validator,
        timeout: arguments
            .timeout
            .map(|seconds| Duration::from_secs(seconds.into())),
        max_pending_count: MAX_PENDING_COUNT,
    };
    match &arguments.file {
        Some(path) => run_async(2, submit_file(path, &key, config, &arguments)),
        None => run_async(1, submit_one(&key, config, &arguments)),
    }
}

impl Arguments {
    fn get_state_path(&self) -> PathBuf {
        (self.state.clone()).unwrap_or_else(|| get_state_path(&self.key))
    }
}

impl TransferArguments {
    /// Finds every usage error before anything is paid, because a user then runs the command again.
    fn to_payment(&self) -> Result<Payment> {
        if self.memo.len() > MAX_MEMO_BYTES {
            bail!(UsageError(format!(
                "--memo has {} bytes, above the limit of {MAX_MEMO_BYTES}",
                self.memo.len()
            )));
        }
        if let Some(path) = &self.receipt {
            ensure!(
                self.id.is_some() || !path.exists(),
                "--receipt {} exists; nothing was submitted",
                path.display()
            );
            let directory = std::path::absolute(path)?.with_file_name("");
            ensure!(
                directory.is_dir(),
                "{} is not a directory; nothing was submitted",
                directory.display()
            );
        }
        Ok(Payment {
            receiver: self.receiver.context("--receiver is required")?,
            amount: self.amount.context("--amount is required")?.0,
            currency: self.currency.context("--currency is required")?,
            memo: self.memo.clone(),
        })
    }
}

fn generate_id() -> TransferId {
    TransferId::new(get_unix_ms(), &rand::random())
}

async fn submit_file(
    path: &Path,
    key: &SigningKey,
    config: ClientConfig,
    arguments: &Arguments,
) -> Result<()> {
    let payments = payment::read_payments(path)?;
    // State files of format version 1 are beside their CSV file.
    let sibling_path = path.with_added_extension("state");
    ensure!(
        arguments.state.is_some() || !sibling_path.exists(),
        "{0} may record payments of this file; pass --state {0}",
        sibling_path.display()
    );
    let client = arguments.connection.connect(config).await?;
    let options = StateOptions {
        path: &arguments.get_state_path(),
        network_id: client.get_network().id,
        sender: key.public_key(),
        is_adopted: arguments.adopt_state,
    };
    let history = history::load_bindings(&payments, options, arguments.allow_repeats)?;
    batch::submit_payments(&client, key, &payments, history, arguments.json).await
}

async fn submit_one(key: &SigningKey, config: ClientConfig, arguments: &Arguments) -> Result<()> {
    let payment = arguments.transfer.to_payment()?;
    let client = arguments.connection.connect(config).await?;
    let (network, sender) = (client.get_network(), key.public_key());
    let mut pending = PendingFile::new(&arguments.get_state_path(), network.id, &payment);
    let id = (arguments.transfer.id).map_or_else(|| pending.claim_id(), Ok)?;
    let transfer = payment.to_fields(sender, id).sign(network, key)?;
    tracing::info!("submitting id {id}");
    let outcome = client.submit(transfer).await;
    describe_outcome(sender, id, &outcome).print(arguments.json)?;
    let failure = match outcome {
        Outcome::Acknowledged(receipt) => {
            if let Some(path) = &arguments.transfer.receipt {
                write_receipt_file(path, network, &receipt)
                    .context("the transfer is final; `morrow receipt` fetches its receipt")?;
            }
            return pending.release_id(id);
        }
        Outcome::Unknown(cause) => {
            log_stream_failure(&client).await;
            bail!("the result is unknown: {cause}. Run the same command again; it resumes id {id}")
        }
        Outcome::Conflict(_) => {
            "belongs to a transfer with other contents; this one was not ordered"
        }
        Outcome::Expired => "expired and was never ordered; submit again without --id",
        Outcome::Invalid => "has an invalid signature",
    };
    pending.release_id(id)?;
    bail!("id {id} {failure}")
}

fn describe_outcome(sender: PublicKey, id: TransferId, outcome: &Outcome) -> TransferResult {
    let status = outcome.get_name();
    match outcome {
        Outcome::Acknowledged(receipt) | Outcome::Conflict(receipt) => {
            TransferResult::from_receipt(status, receipt)
        }
        _ => TransferResult {
            status,
            sender,
            id,
            ordered: None,
        },
    }
}

async fn log_stream_failure(client: &Client) {
    let failures = client.get_snapshot().await.failures;
    if let Some(reason) = failures.values().next() {
        tracing::warn!(
            "{} validators are unreachable, such as {reason}",
            failures.len()
        );
    }
}
