//! `morrow submit`.

mod batch;
mod payment;
mod state;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use morrow_client::{Client, ClientConfig, Outcome, get_unix_ms};
use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::{Currency, MAX_MEMO_BYTES, TransferId};
use payment::{Amount, Payment};

use crate::client::connection::ConnectionArguments;
use crate::client::key_file::read_key_file;
use crate::client::result::{TransferResult, write_receipt_file};
use crate::client::run_async;
use crate::output::UsageError;

/// Limits how long a signed transfer waits to be sent, well within the lifetime of its id.
const MAX_PENDING_COUNT: usize = 50_000;

/// Sign and submit one transfer or a CSV file of transfers, and wait for verified receipts
///
/// Exits 0 only if every transfer is final and durable. After a timeout or an interruption, run it
/// again with the same --id or the same --file: nothing is paid twice.
#[derive(clap::Args)]
pub struct Arguments {
    /// The sender's key file, from `morrow keygen`
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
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
    /// Where the ids of the file's transfers are kept between runs [default: FILE.state]
    #[arg(
        long,
        value_name = "FILE",
        requires = "file",
        conflicts_with = "TransferArguments",
        help_heading = "A file of transfers"
    )]
    state: Option<PathBuf>,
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
    /// The id of an earlier attempt at this transfer [default: a new version 7 UUID]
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
    let Some(path) = &arguments.file else {
        let payment = arguments.transfer.to_payment()?;
        return run_async(1, async {
            let client = arguments.connection.connect(config).await?;
            submit_one(&client, &key, &payment, &arguments).await
        });
    };
    let payments = payment::read_payments(path)?;
    if arguments.state.is_none() && !path.symlink_metadata()?.is_file() {
        bail!(UsageError(format!(
            "{} is a pipe or a link, so --state is required",
            path.display()
        )));
    }
    let state_path = arguments
        .state
        .clone()
        .unwrap_or_else(|| path.with_added_extension("state"));
    run_async(2, async {
        let client = arguments.connection.connect(config).await?;
        batch::submit_payments(&client, &key, &payments, &state_path, arguments.json).await
    })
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

async fn submit_one(
    client: &Client,
    key: &SigningKey,
    payment: &Payment,
    arguments: &Arguments,
) -> Result<()> {
    let (sender, id) = (
        key.public_key(),
        arguments.transfer.id.unwrap_or_else(generate_id),
    );
    let transfer = payment
        .to_fields(sender, id)
        .sign(client.get_network(), key)?;
    tracing::info!("submitting; if interrupted, run the same command with --id {id}");
    let outcome = client.submit(transfer).await;
    describe_outcome(sender, id, &outcome).print(arguments.json)?;
    match outcome {
        Outcome::Acknowledged(receipt) => {
            let Some(path) = &arguments.transfer.receipt else {
                return Ok(());
            };
            write_receipt_file(path, client.get_network(), &receipt)
                .context("the transfer is final, so do not submit it again; `morrow receipt` fetches its receipt")
        }
        Outcome::Conflict(_) => {
            bail!("id {id} belongs to a transfer with other contents; this one was not ordered")
        }
        Outcome::Expired => {
            bail!("id {id} expired and was never ordered; submit again without --id")
        }
        Outcome::Invalid => bail!("the signature is invalid"),
        Outcome::Unknown(cause) => {
            log_stream_failure(client).await;
            bail!(
                "the result is unknown: {cause}. Run the same command with --id {id}; a new id could pay twice"
            )
        }
    }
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
