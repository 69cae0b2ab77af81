//! A file's control totals. They expose a file that was cut between two rows.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, bail, ensure};
use morrow_payments::{Payment, format_amount};
use morrow_types::{Amount, Currency};
use serde::{Serialize, Serializer};

use crate::client::currency_amount::CurrencyAmount;

#[derive(Default, Serialize)]
pub struct ControlTotals {
    pub row_count: usize,
    /// Minor units, by currency.
    #[serde(serialize_with = "serialize_totals")]
    totals: BTreeMap<Currency, u128>,
}

impl ControlTotals {
    pub fn add_payment(&mut self, payment: &Payment) {
        self.row_count += 1;
        *self.totals.entry(payment.currency).or_default() += u128::from(payment.amount);
    }

    pub fn check_count(&self, expected_count: Option<usize>) -> Result<()> {
        match expected_count {
            Some(expected) if expected != self.row_count => {
                bail!(
                    "the file has {} rows, but --expected-count is {expected}",
                    self.row_count
                )
            }
            _ => Ok(()),
        }
    }

    /// Unless `expected_totals` is empty, it must name each currency of the file.
    pub fn check_totals(&self, expected_totals: &[CurrencyAmount]) -> Result<()> {
        for &CurrencyAmount {
            currency,
            minor_units,
        } in expected_totals
        {
            let actual = self.totals.get(&currency).copied().unwrap_or(0);
            ensure!(
                actual == minor_units,
                "the file's total is {}, but --expected-total is {}",
                format_amount(actual, currency),
                format_amount(minor_units, currency)
            );
        }
        for (&currency, &actual) in &self.totals {
            ensure!(
                expected_totals.is_empty()
                    || expected_totals.iter().any(|it| it.currency == currency),
                "the file also has a total of {}, which no --expected-total names",
                format_amount(actual, currency)
            );
        }
        Ok(())
    }
}

impl fmt::Display for ControlTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "rows      {}", self.row_count)?;
        self.totals.iter().try_for_each(|(&currency, &total)| {
            write!(formatter, "\ntotal     {}", format_amount(total, currency))
        })
    }
}

fn serialize_totals<S: Serializer>(
    totals: &BTreeMap<Currency, u128>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(totals.iter().map(|(currency, &total)| {
        let value = match u64::try_from(total) {
            Ok(amount) => serde_json::json!(Amount(amount)),
            Err(_) => total.to_string().into(),
        };
        (currency.to_string(), value)
    }))
}
