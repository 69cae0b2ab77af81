//! Matches the values of `--allow-repeat` with payments.

use std::collections::HashMap;

use anyhow::{Result, bail};
use morrow_payments::Reference;

/// Each value, with the reference that it has matched.
pub struct AllowedRepeats(HashMap<String, Option<Reference>>);

/// Returns the value that names `reference` in its account, if it has one.
pub fn format_account_value(reference: &Reference) -> Option<String> {
    (reference.get_account()).map(|account| format!("{account}:{}", reference.as_str()))
}

impl AllowedRepeats {
    pub fn new(values: &[String]) -> Self {
        Self(values.iter().map(|it| (it.clone(), None)).collect())
    }

    /// Returns whether a value names `reference`. Fails if that value has named another one, because
    /// the user may have confirmed only one of them.
    pub fn match_reference(&mut self, reference: &Reference) -> Result<bool> {
        if self.0.is_empty() {
            return Ok(false);
        }
        let (account_value, mut is_allowed) = (format_account_value(reference), false);
        for value in account_value
            .as_deref()
            .into_iter()
            .chain([reference.as_str()])
        {
            let Some(matched) = self.0.get_mut(value) else {
                continue;
            };
            if let Some(other) = matched.replace(reference.clone()) {
                bail!(
                    "--allow-repeat {value:?} matches both reference {other} and reference {reference}; name the further payment as ACCOUNT:REFERENCE"
                );
            }
            is_allowed = true;
        }
        Ok(is_allowed)
    }
}
