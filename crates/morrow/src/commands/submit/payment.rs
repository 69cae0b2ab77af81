//! A transfer without its id, as flags or a CSV row give it.

use std::collections::HashSet;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Result, ensure};
use morrow_crypto::{Digest, PublicKey, hash_parts};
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
    /// Hashes the fields after `prefix`, with `memo` as the memo.
    pub fn hash_contents(&self, prefix: &[u8], memo: &str) -> Digest {
        hash_parts(&[
            prefix,
            &self.receiver.0,
            &self.amount.to_le_bytes(),
            self.currency.as_bytes(),
            memo.as_bytes(),
        ])
    }

    /// Returns the digest that binds `id` to these exact contents.
    pub fn compute_digest(&self, id: &TransferId) -> Digest {
        self.hash_contents(id.as_bytes(), &self.memo)
    }

    /// Returns a value that equal payments share. A spreadsheet that drops the leading zeros of a
    /// reference drops those of a numeric memo too, so they do not count.
    pub fn compute_fingerprint(&self) -> u64 {
        let digest = self.hash_contents(&[], self.memo.trim_start_matches('0'));
        u64::from_le_bytes(digest.0.as_chunks().0[0])
    }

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

/// Returns each row's reference and payment. A reference names one payment across all files.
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
                !(reference.contains("E+") && reference.replace(',', ".").parse::<f64>().is_ok()),
                "reference {reference:?} is a number that a spreadsheet has rounded; format the column as text"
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
