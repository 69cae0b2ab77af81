//! Limits on new payments, which catch typing errors before they become final.
//!
//! They never apply to a reference that is paid or pending, so a retry gets its receipt also after
//! the limits have changed.

use std::collections::{BTreeMap, HashSet};

use morrow_crypto::PublicKey;
use morrow_types::{Address, Currency, MAX_MEMO_BYTES};

use crate::decimal::find_iso_currency;
use crate::{Payment, format_amount};

/// What a key may pay. The default is any amount above 0 of a current ISO 4217 currency, to any receiver.
#[derive(Clone, Debug, Default)]
pub struct PaymentPolicy {
    receivers: Option<HashSet<PublicKey>>,
    max_amounts: BTreeMap<Currency, u64>,
    is_zero_amount_allowed: bool,
}

/// Why a payment is not permitted. Each message continues "reference R".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PolicyViolation {
    #[error("has the receiver {0}, which is not in the list of allowed receivers")]
    UnlistedReceiver(Address),
    #[error("has the currency {0}, which is not a current currency of ISO 4217")]
    UnknownCurrency(Currency),
    #[error("has the currency {0}, for which no maximum amount is set")]
    UnlistedCurrency(Currency),
    #[error(
        "has the amount {}, above the maximum of {}",
        format_amount((*amount).into(), *currency),
        format_amount((*max_amount).into(), *currency)
    )]
    AmountTooLarge {
        amount: u64,
        max_amount: u64,
        currency: Currency,
    },
    #[error("has the amount 0, which needs --allow-zero-amount")]
    ZeroAmount,
    #[error("needs an account, because the key is a master key")]
    MissingAccount,
    #[error("names an account, which only a key from `morrow keygen --accounts` has")]
    UnexpectedAccount,
    #[error("has a deadline, which the network does not enforce until its protocol is upgraded")]
    UnenforcedDeadline,
    #[error("has a memo of {0} bytes, above the limit of {MAX_MEMO_BYTES}")]
    MemoTooLong(usize),
}

impl PaymentPolicy {
    /// Unless `max_amounts` is empty, exactly its currencies are permitted, in ISO 4217 or not.
    pub fn new(
        receivers: Option<HashSet<PublicKey>>,
        max_amounts: BTreeMap<Currency, u64>,
        is_zero_amount_allowed: bool,
    ) -> Self {
        Self {
            receivers,
            max_amounts,
            is_zero_amount_allowed,
        }
    }

    /// Checks a payment that has not been sent before.
    pub fn check_payment(&self, payment: &Payment) -> Result<(), PolicyViolation> {
        let &Payment {
            receiver,
            amount,
            currency,
            ..
        } = payment;
        // 0 is usually an unset field, and would use up the reference of the intended payment.
        if amount == 0 && !self.is_zero_amount_allowed {
            return Err(PolicyViolation::ZeroAmount);
        }
        if payment.memo.len() > MAX_MEMO_BYTES {
            return Err(PolicyViolation::MemoTooLong(payment.memo.len()));
        }
        if self
            .receivers
            .as_ref()
            .is_some_and(|it| !it.contains(&receiver))
        {
            return Err(PolicyViolation::UnlistedReceiver(Address(receiver)));
        }
        match self.max_amounts.get(&currency) {
            Some(&max_amount) if amount > max_amount => Err(PolicyViolation::AmountTooLarge {
                amount,
                max_amount,
                currency,
            }),
            None if !self.max_amounts.is_empty() => {
                Err(PolicyViolation::UnlistedCurrency(currency))
            }
            None if !is_current_currency(currency) => {
                Err(PolicyViolation::UnknownCurrency(currency))
            }
            _ => Ok(()),
        }
    }
}

fn is_current_currency(currency: Currency) -> bool {
    use iso_currency::Currency::{VES, XTS, XXX};
    match find_iso_currency(currency) {
        // These codes stand for a test, and for no currency.
        None | Some(XTS | XXX) => false,
        // The library calls it superseded by VED, but both are in use.
        Some(VES) => true,
        Some(currency) => currency.is_superseded().is_none(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_permits_exactly_the_current_currencies() {
        for (codes, expected) in [("EUR VES VED XAU", true), ("EUE HRK XXX XTS", false)] {
            for code in codes.split(' ') {
                let payment = Payment {
                    receiver: PublicKey([1; 32]),
                    amount: 1,
                    currency: code.parse().unwrap(),
                    memo: Vec::new(),
                };
                assert_eq!(
                    PaymentPolicy::default().check_payment(&payment).is_ok(),
                    expected,
                    "{code}"
                );
            }
        }
    }
}
