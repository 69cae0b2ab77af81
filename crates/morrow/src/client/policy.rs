//! The flags that limit what a key pays.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use morrow_crypto::PublicKey;
use morrow_payments::PaymentPolicy;
use morrow_types::Address;

use super::currency_amount::CurrencyAmount;
use super::table::{check_comment_marker, read_table};
use crate::output::UsageError;

#[derive(clap::Args)]
#[group(skip)]
pub struct PolicyArguments {
    /// Pay only the receivers in this CSV file, which has the column receiver and optionally name
    #[arg(long, value_name = "FILE")]
    allowed_receivers: Option<PathBuf>,
    /// The largest payment, such as EUR=1250 or EUR=12.50. Repeat the flag for each currency; any
    /// other is then refused [default: any amount of an ISO 4217 currency]
    #[arg(long, value_name = "CURRENCY=AMOUNT")]
    max_amount: Vec<CurrencyAmount>,
    /// Pay an amount of 0, which moves nothing but uses up its reference
    #[arg(long)]
    allow_zero_amount: bool,
}

impl PolicyArguments {
    pub fn load_policy(&self) -> Result<PaymentPolicy> {
        let mut max_amounts = BTreeMap::new();
        for &CurrencyAmount {
            currency,
            minor_units,
        } in &self.max_amount
        {
            let max_amount = minor_units.try_into().unwrap_or(u64::MAX);
            if max_amounts.insert(currency, max_amount).is_some() {
                bail!(UsageError(format!("--max-amount names {currency} twice")));
            }
        }
        let receivers = self.allowed_receivers.as_deref().map(read_receivers);
        Ok(PaymentPolicy::new(
            receivers.transpose()?,
            max_amounts,
            self.allow_zero_amount,
        ))
    }
}

/// A cut list only permits less, so its last row needs no line break.
fn read_receivers(path: &Path) -> Result<HashSet<PublicKey>> {
    let mut receivers = HashSet::new();
    read_table(path, &["receiver"], &["name"], |row| {
        check_comment_marker(&row)?;
        receivers.insert(row.parse::<Address>("receiver")?.0);
        Ok(())
    })?;
    Ok(receivers)
}
