//! The value of a flag such as `--expected-total EUR=1250`.

use std::str::FromStr;

use anyhow::{Context, Result};
use morrow_payments::parse_decimal_amount;
use morrow_types::Currency;

/// Digits alone are minor units, as everywhere else. With a decimal separator they are whole units.
#[derive(Clone, Copy)]
pub struct CurrencyAmount {
    pub currency: Currency,
    pub minor_units: u128,
}

impl FromStr for CurrencyAmount {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (currency, amount) = (text.split_once('='))
            .context("expected CURRENCY=AMOUNT, such as EUR=1250 or EUR=12.50")?;
        let currency = currency.parse()?;
        let minor_units = (amount.parse()).or_else(|_| parse_decimal_amount(amount, currency))?;
        Ok(Self {
            currency,
            minor_units,
        })
    }
}
