//! Matches the rows of a file with the account's earlier payments.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};

use super::payment::Payment;
use crate::client::state_file::{Binding, StateFile, StateOptions};

/// Returns the open state file and each row's binding, and refuses the edits to a file that could
/// pay a row twice. Memory is linear in `payments`, however long the history is.
pub fn load_bindings(
    payments: &[(String, Payment)],
    options: StateOptions,
    allow_repeats: bool,
) -> Result<(StateFile, Vec<Option<Binding>>)> {
    let rows: HashMap<&str, usize> = (payments.iter().enumerate())
        .map(|(row, (reference, _))| (reference.as_str(), row))
        .collect();
    // By fingerprint, an earlier reference that this file does not have.
    let mut originals: HashMap<u64, Option<String>> = (payments.iter())
        .map(|(_, payment)| (payment.compute_fingerprint(), None))
        .collect();
    let mut bindings = vec![None; payments.len()];
    let state = StateFile::open(options, |reference, binding| {
        if let Some(row) = rows.get(reference.as_str()) {
            bindings[*row] = Some(binding);
        } else if let Some(original) = binding.fingerprint.and_then(|key| originals.get_mut(&key)) {
            *original = Some(reference);
        }
    })?;
    let path = options.path.display();
    for ((reference, payment), binding) in payments.iter().zip(&bindings) {
        if let Some(binding) = binding {
            ensure!(
                binding.digest == payment.compute_digest(&binding.id),
                "reference {reference:?} was submitted with other contents, according to {path}; nothing was submitted. Restore the row, or give a further payment a reference that this key has never used"
            );
        } else if !allow_repeats && let Some(original) = &originals[&payment.compute_fingerprint()]
        {
            bail!(
                "reference {reference:?} has the same contents as the earlier payment {original:?}, according to {path}; nothing was submitted. A spreadsheet may have changed the reference. If it is a further payment, pass --allow-repeats"
            );
        }
    }
    Ok((state, bindings))
}
