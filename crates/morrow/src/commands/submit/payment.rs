//! A transfer without its id, as flags or a CSV row give it.

use std::collections::HashSet;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Result, ensure};
use morrow_crypto::PublicKey;
use morrow_types::{Currency, MAX_MEMO_BYTES, TransferFields, TransferId};

use crate::client::table::read_table;

/// A file is validated whole before anything is sent, at about 400 bytes of memory for a row.
const MAX_ROW_COUNT: usize = 10_000_000;
const MAX_REFERENCE_BYTES: usize = 140;

/// Minor units. A separator is refused, because 1.000 is a thousand or one, by locale.
#[derive(Clone, Copy, Debug)]
pub struct Amount(pub u64);

impl FromStr for Amount {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let message = || {
            format!(
                "expected a whole number of minor units from 0 to {}, such as 1250 for 12.50",
                u64::MAX
            )
        };
        text.parse().map(Self).map_err(|_| message())
    }
}

#[derive(Clone, Debug)]
pub struct Payment {
    pub receiver: PublicKey,
    pub amount: u64,
    pub currency: Currency,
    pub memo: String,
}

impl Payment {
    pub fn to_fields(&self, sender: PublicKey, id: TransferId) -> TransferFields {
        let Self {
            receiver,
            amount,
            currency,
            ..
        } = *self;
        TransferFields {
            id,
            sender,
            receiver,
            amount,
            currency,
            memo: self.memo.clone().into_bytes(),
        }
    }
}

/// Returns each row's reference and payment. A reference names one payment across edits of the file.
pub fn read_payments(path: &Path) -> Result<Vec<(String, Payment)>> {
    let (mut payments, mut references) = (Vec::new(), HashSet::new());
    read_table(
        path,
        &["reference", "receiver", "amount", "currency"],
        &["memo"],
        |row| {
            ensure!(
                payments.len() < MAX_ROW_COUNT,
                "the file has more than {MAX_ROW_COUNT} rows"
            );
            let reference: String = row.parse("reference")?;
            ensure!(
                reference.len() <= MAX_REFERENCE_BYTES,
                "reference has {} bytes, above the limit of {MAX_REFERENCE_BYTES}",
                reference.len()
            );
            ensure!(
                references.insert(reference.clone()),
                "reference {reference:?} appears more than once"
            );
            let memo = row.get_text("memo").trim().to_owned();
            ensure!(
                memo.len() <= MAX_MEMO_BYTES,
                "memo has {} bytes, above the limit of {MAX_MEMO_BYTES}",
                memo.len()
            );
            let payment = Payment {
                receiver: row.parse("receiver")?,
                amount: row.parse::<Amount>("amount")?.0,
                currency: row.parse("currency")?,
                memo,
            };
            payments.push((reference, payment));
            Ok(())
        },
    )?;
    ensure!(!payments.is_empty(), "{} has no rows", path.display());
    Ok(payments)
}
