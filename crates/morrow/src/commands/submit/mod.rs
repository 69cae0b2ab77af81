//! `morrow submit`.

mod batch;
mod payment_file;
mod repeats;
mod single;
mod totals;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use morrow_client::{Client, ClientConfig};
use morrow_payments::{
    NextAction, Order, Origin, Payer, PayerConfig, PaymentStatus, Reference, StoredReceipts,
    Timestamp,
};
use payment_file::FileArguments;
use repeats::{AllowedRepeats, format_account_value};
use single::TransferArguments;

use crate::client::account::AccountArguments;
use crate::client::connection::ConnectionArguments;
use crate::client::key_file::AccountKey;
use crate::client::policy::PolicyArguments;
use crate::client::run_async;

/// Sign and submit one transfer or a CSV file of transfers, and wait for verified receipts
///
/// Exits 0 only if every transfer is final and durable. A key pays each reference once, so it is
/// safe to run the unchanged command again.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("identity").required(true))]
#[command(after_long_help = include_str!("../help/submit.txt"))]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    #[command(flatten)]
    policy: PolicyArguments,
    /// Report a transfer as unknown after waiting this long for the network [default: 60]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    timeout: Option<u32>,
    /// Believe `expired` from the first validator alone. Use it only for your own validator
    #[arg(long)]
    trust_validator: bool,
    /// Pay this new reference although it may be an earlier payment. With a master key, write
    /// ACCOUNT:REFERENCE. The flag can be repeated
    #[arg(long, value_name = "REFERENCE", conflicts_with = "id")]
    allow_repeat: Vec<String>,
    /// When the file or the request was first made, such as 2027-01-08T09:30:00Z. Pass the same time to
    /// every rerun, also after an edit: it tells a file's payments from those of earlier files. One transfer
    /// needs it only with a reference window
    #[arg(long, value_name = "TIME", conflicts_with = "id")]
    created: Option<Timestamp>,
    /// Print JSON, one line for each transfer
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    transfer: TransferArguments,
    #[command(flatten)]
    file: FileArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let mut key = arguments.account.read_key()?;
    key.token_timeout = arguments.get_timeout().unwrap_or(key.token_timeout);
    match &arguments.file.file {
        Some(path) => run_async(2, arguments.submit_file(path, key)),
        None => run_async(1, arguments.submit_one(key)),
    }
}

impl Arguments {
    async fn submit_file(&self, path: &Path, key: AccountKey) -> Result<()> {
        let created = self.created.context("--created is required")?;
        let file = self
            .file
            .open_file(path, created, AllowedRepeats::new(&self.allow_repeat))?;
        // State files of format version 1 are beside their CSV file.
        let sibling_path = path.with_added_extension("state");
        ensure!(
            self.account.state.is_some() || !sibling_path.exists(),
            "{0} may record payments of this file; pass --state {0}",
            sibling_path.display()
        );
        self.run_with_client(async |client| {
            self.run_with_payer(client, &key, async |payer| {
                if self.file.dry_run {
                    batch::rehearse_file(payer, file, self.json).await
                } else {
                    batch::pay_file(payer, file, self.json).await
                }
            })
            .await
        })
        .await
    }

    async fn submit_one(&self, key: AccountKey) -> Result<()> {
        let (transfer, payment) = (&self.transfer, self.transfer.to_payment()?);
        self.run_with_client(async |client| {
            if let Some(id) = transfer.id {
        (self.policy.load_policy()?.check_payment(&payment)).map_err(|violation| {
            anyhow!("id {id} {violation}. This run sent nothing, and `morrow receipt` shows whether an earlier one has paid it")
        })?;
                return transfer
                    .submit_with_id(client, &key, (id, payment), self.json)
                    .await;
            }
            let reference = transfer
                .reference
                .clone()
                .context("--reference is required")?
                .with_account(transfer.account.as_ref());
            let order = Order {
                is_repeat_allowed: AllowedRepeats::new(&self.allow_repeat).match_reference(&reference)?,
                reference,
                payment,
                origin: (self.created).map_or(Origin::Program, |created| Origin::Request { created }),
            };
            self.run_with_payer(client, &key, async |payer| {
                transfer.pay_order(payer, order, self.json).await
            })
            .await
        })
        .await
    }

    /// Connects and runs `submit`. If that fails, logs why validators were unreachable.
    async fn run_with_client(&self, submit: impl AsyncFnOnce(&Client) -> Result<()>) -> Result<()> {
        let config = ClientConfig {
            is_preferred_trusted: self.trust_validator,
            timeout: self.get_timeout(),
            ..ClientConfig::default()
        };
        let client = self.connection.connect(config).await?;
        let result = submit(&client).await;
        if result.is_err() {
            let failures = client.get_snapshot().await.failures;
            if let Some(reason) = failures.values().next() {
                tracing::warn!(
                    "{} validators are unreachable, such as {reason}",
                    failures.len()
                );
            }
        }
        result
    }

    async fn run_with_payer(
        &self,
        client: &Client,
        key: &AccountKey,
        pay: impl AsyncFnOnce(&Payer) -> Result<()>,
    ) -> Result<()> {
        morrow_payments::defer_suspension()?;
        let files = self.account.open_payer_files(key, &self.connection).await?;
        let config = PayerConfig {
            timeout: self.get_timeout(),
            stored_receipts: match self.file.file {
                Some(_) => StoredReceipts::None,
                None => StoredReceipts::Own,
            },
        };
        let mut payer = files.create_payer(client.clone(), config, self.policy.load_policy()?);
        // A file can take far longer than one timeout on a healthy network.
        if self.file.file.is_none() {
            payer.start_shared_timeout();
        }
        // A command that fails may still have paid.
        let result = pay(&payer).await;
        if let Err(error) = payer.read_past_payments().await {
            tracing::warn!(
                "{error:#}; run `morrow reconcile` before validators prune these payments"
            );
        }
        result
    }

    fn get_timeout(&self) -> Option<Duration> {
        self.timeout
            .map(|seconds| Duration::from_secs(seconds.into()))
    }
}

fn get_status_name(status: &PaymentStatus) -> &'static str {
    match status {
        PaymentStatus::Paid { .. } => "acknowledged",
        PaymentStatus::Refused(_) => "conflict",
        PaymentStatus::Invalid(_) => "invalid",
        PaymentStatus::Rejected(_) => "rejected",
        PaymentStatus::Unknown { .. } => "unknown",
    }
}

/// Returns `None` for a paid reference.
fn describe_failure(reference: &Reference, status: &PaymentStatus) -> Option<String> {
    let (failure, next_action) = match status {
        PaymentStatus::Paid { .. } => return None,
        PaymentStatus::Refused(refusal) => (refusal.to_string(), refusal.get_next_action()),
        PaymentStatus::Invalid(violation) => (violation.to_string(), None),
        PaymentStatus::Rejected(deadline) => (deadline.to_string(), None),
        PaymentStatus::Unknown { cause, .. } => {
            (format!("is unknown: {cause}"), cause.get_next_action())
        }
    };
    let advice = match next_action {
        Some(NextAction::Retry) => ". Run the same command again",
        Some(NextAction::ConfirmRepeat) => {
            ". If it is that payment, restore its reference. If it is a further one, name it with --allow-repeat"
        }
        None => "",
    };
    let value = format_account_value(reference)
        .filter(|_| matches!(next_action, Some(NextAction::ConfirmRepeat)))
        .map_or_else(String::new, |value| format!(" {value:?}"));
    Some(format!("reference {reference} {failure}{advice}{value}"))
}
