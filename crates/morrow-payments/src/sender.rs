//! Names the key under which the log has, or would have, a payment.

use morrow_crypto::PublicKey;

use crate::{Payer, PaymentStatus, Reference, UnknownResult};

impl Payer {
    /// Returns the sender that belongs to the id in `status`, which is the result for `reference`.
    /// It can be a predecessor, or an account of a master key.
    pub fn find_sender(&self, reference: &Reference, status: &PaymentStatus) -> PublicKey {
        let mut state_file = self.get_state_file();
        match status {
            PaymentStatus::Paid { settlement, .. } => return settlement.sender,
            PaymentStatus::Unknown { cause, .. } => {
                if let UnknownResult::PredecessorAttempt(key) = **cause {
                    state_file = (self.iter_state_files().find(|it| it.get_sender() == key))
                        .unwrap_or(state_file);
                }
            }
            _ => {}
        }
        state_file.account.derive_sender(reference)
    }
}
