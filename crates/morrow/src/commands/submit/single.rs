//! Submits one transfer, which a reference or an id names.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use morrow_client::{Client, Outcome};
use morrow_crypto::PublicKey;
use morrow_payments::{
    AccountName, Order, Payer, Payment, PaymentStatus, Reference, Timestamp, parse_decimal_amount,
};
use morrow_types::{Amount, Currency, MAX_MEMO_BYTES, Memo, Network, Receipt, TransferId};
use tokio::time::{Instant, timeout};

use super::{describe_failure, get_status_name};
use crate::client::key_file::{AccountKey, Secret, parse_public_key};
use crate::client::result::{ReferenceResult, TransferResult, write_receipt_file};
use crate::output::UsageError;

/// The limit on the wait for a receipt that only supplies the memo of the output.
const MEMO_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(next_help_heading = "One transfer")]
pub struct TransferArguments {
    /// Your name for the payment, such as an invoice number. A key pays each reference once
    #[arg(long, value_name = "TEXT", group = "identity")]
    pub reference: Option<Reference>,
    /// The paying account of a master key
    #[arg(long, value_name = "NAME", conflicts_with = "id")]
    pub account: Option<AccountName>,
    /// Instead of --reference: a version 7 UUID that you store yourself. No state file is used. A master
    /// key and a key in a token refuse it
    #[arg(long, group = "identity")]
    pub id: Option<TransferId>,
    /// The receiver's address, or its public key, which has no checksum
    #[arg(long, value_name = "ADDRESS", required_unless_present = "file", value_parser = parse_public_key)]
    receiver: Option<PublicKey>,
    /// The amount in minor units, such as cents
    #[arg(long, required_unless_present_any = ["file", "decimal_amount"])]
    amount: Option<Amount>,
    /// Instead of --amount: the amount in whole units, such as 12.50
    #[arg(long, value_name = "AMOUNT", conflicts_with = "amount")]
    decimal_amount: Option<String>,
    /// A code of ISO 4217, such as EUR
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
    /// The id by which the receiver matches the payment. Every member can read it
    #[arg(long, value_name = "TEXT")]
    end_to_end_id: Option<String>,
    /// Reject the payment unless a block up to this time (RFC 3339) orders it
    #[arg(long, value_name = "TIME", conflicts_with = "id")]
    expires_at: Option<Timestamp>,
    /// Write the receipt, for `morrow verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
}

impl TransferArguments {
    /// Finds every usage error before anything is paid.
    pub fn to_payment(&self) -> Result<Payment> {
        if self.memo.len() > MAX_MEMO_BYTES {
            bail!(UsageError(format!(
                "--memo has {} bytes, above the limit of {MAX_MEMO_BYTES}",
                self.memo.len()
            )));
        }
        if let Some(path) = &self.receipt {
            let directory = std::path::absolute(path)?.with_file_name("");
            ensure!(
                directory.is_dir(),
                "{} is not a directory; nothing was submitted",
                directory.display()
            );
        }
        let currency = self.currency.context("--currency is required")?;
        let amount = match &self.decimal_amount {
            Some(text) => parse_decimal_amount(text, currency).map_err(|error| {
                UsageError(format!("invalid --decimal-amount {text:?}: {error}"))
            })?,
            None => self.amount.context("--amount is required")?.0,
        };
        let memo = Memo {
            expires_at_ms: self.expires_at.map(|it| it.0),
            end_to_end_id: self.end_to_end_id.as_deref(),
            body: self.memo.as_bytes(),
            ..Memo::default()
        };
        Ok(Payment {
            receiver: self.receiver.context("--receiver is required")?,
            amount,
            currency,
            memo: memo
                .encode()
                .map_err(|error| UsageError(error.to_string()))?,
        })
    }

    pub async fn pay_order(&self, payer: &Payer, order: Order, is_json: bool) -> Result<()> {
        let reference = order.reference.clone();
        let status = payer.check_orders([order.clone()].into()).await?.remove(0);
        // The file exists after an earlier run of this command, which then has nothing to send.
        if let Some(path) = self.receipt.as_ref().filter(|path| path.exists()) {
            ensure!(
                status.is_some(),
                "--receipt {} exists; nothing was submitted",
                path.display()
            );
        }
        let status = match status {
            Some(status) => status,
            None => payer.pay_orders([order.clone()].into()).await?.remove(0),
        };
        let (status_name, sender) = (
            get_status_name(&status),
            payer.find_sender(&reference, &status),
        );
        let (mut result, is_recorded) = match status {
            PaymentStatus::Paid {
                settlement,
                is_recorded,
            } => {
                let receipt = match &self.receipt {
                    Some(_) => {
                        let receipt = payer.fetch_receipt(settlement).await?;
                        self.write_receipt(payer.get_state_file().get_network(), &receipt)?;
                        Some(receipt)
                    }
                    None if is_json => (timeout(MEMO_TIMEOUT, payer.fetch_receipt(settlement))
                        .await)
                        .ok()
                        .and_then(Result::ok),
                    None => None,
                };
                (
                    TransferResult::from_settlement(
                        status_name,
                        settlement,
                        &order.payment,
                        receipt.as_ref(),
                    ),
                    is_recorded,
                )
            }
            PaymentStatus::Refused(ref refusal) => {
                let deadline = Instant::now() + payer.get_timeout();
                let mut result = TransferResult::new(status_name, sender, None);
                result.conflict = Some(
                    payer
                        .describe_conflict(refusal, &order.payment, deadline)
                        .await,
                );
                (result, false)
            }
            PaymentStatus::Invalid(_) | PaymentStatus::Rejected(_) => {
                (TransferResult::new(status_name, sender, None), false)
            }
            PaymentStatus::Unknown { id, .. } => {
                (TransferResult::new(status_name, sender, id), false)
            }
        };
        result.reference = Some(ReferenceResult {
            reference: reference.as_str().to_owned(),
            is_recorded,
        });
        let output_result = result.print(is_json);
        describe_failure(&reference, &status).map_or(output_result, |failure| bail!(failure))
    }

    pub async fn submit_with_id(
        &self,
        client: &Client,
        key: &AccountKey,
        (id, payment): (TransferId, Payment),
        is_json: bool,
    ) -> Result<()> {
        let (network, sender) = (client.get_network(), key.get_public_key());
        key.rotation.check_id(network, id).context("this run sent nothing, and `morrow receipt` shows whether an earlier one has paid the id")?;
        let fields = payment.to_fields(sender, id);
        let transfer = match &key.secret {
            Secret::Local(key) => fields.sign(network, key)?,
            Secret::Master(_) => bail!("a master key needs --reference instead of --id"),
            Secret::Token { .. } => bail!(
                "a key in a token needs --reference instead of --id, because an id that it does not derive stops all of its payments. This run sent nothing, and `morrow receipt` shows whether an earlier one has paid the id"
            ),
        };
        let outcome = client.submit(transfer).await;
        if let Outcome::Acknowledged(receipt) = &outcome {
            self.write_receipt(network, receipt)?;
        }
        let result = match &outcome {
            Outcome::Acknowledged(receipt) | Outcome::Conflict(receipt) => {
                TransferResult::from_receipt(outcome.get_name(), receipt)
            }
            _ => TransferResult::new(outcome.get_name(), sender, Some(id)),
        };
        let output_result = result.print(is_json);
        match outcome {
            Outcome::Acknowledged(_) => output_result,
            Outcome::Unknown(cause) => {
                bail!("the result is unknown: {cause}. Run the same command again")
            }
            Outcome::Conflict(_) => {
                bail!("id {id} belongs to a transfer with other contents; this one was not ordered")
            }
            Outcome::Expired => {
                bail!("id {id} expired and was never ordered; submit again with a new id")
            }
            Outcome::Invalid => bail!("id {id} has an invalid signature"),
        }
    }

    /// It precedes the printing of the result, which a closed pipe can cut short.
    fn write_receipt(&self, network: &Network, receipt: &Receipt) -> Result<()> {
        let Some(path) = &self.receipt else {
            return Ok(());
        };
        write_receipt_file(path, network, receipt)
            .context("the transfer is final; repeat the command with another --receipt")
    }
}
