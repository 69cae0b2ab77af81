//! P7: every final answer about a transfer agrees with the log.

use morrow_client::{Answer, Outcome};
use morrow_types::{Receipt, Transfer};

use super::transfer_index::LogEntry;
use super::{LogChecker, Violations};
use crate::time::Micros;
use crate::violation::Check;

impl LogChecker<'_> {
    /// Checks what honest validator `validator` says about `submitted`.
    pub fn check_answer(
        &mut self,
        now: Micros,
        validator: u16,
        submitted: &Transfer,
        answer: &Answer,
        violations: &mut Violations,
    ) {
        let cause = match answer {
            Answer::Receipt(receipt) => self.check_receipt(submitted, receipt, true),
            Answer::Conflict(receipt) => self.check_receipt(submitted, receipt, false),
            Answer::Expired => self.check_expiry(now, submitted),
            Answer::Invalid(_) => self.check_invalid(submitted),
            Answer::Busy(_) | Answer::Pruned | Answer::NotYetKnown => Ok(()),
        };
        if let Err(cause) = cause {
            let id = submitted.to_ref().get_id();
            let message = format!("validator {validator} answered transfer {id} with {cause}");
            violations.add(now, Check::WrongAnswer, message);
        }
    }

    /// Checks what the client of `bank` concludes, whichever validators it heard from.
    pub fn check_outcome(
        &mut self,
        now: Micros,
        bank: u16,
        submitted: &Transfer,
        outcome: &Outcome,
        violations: &mut Violations,
    ) {
        let cause = match outcome {
            // A hostile validator can hand out a receipt before any honest one holds the block.
            Outcome::Acknowledged(receipt) | Outcome::Conflict(receipt)
                if receipt.certified.header.height > self.durable_height =>
            {
                Ok(())
            }
            Outcome::Acknowledged(receipt) => self.check_receipt(submitted, receipt, true),
            Outcome::Conflict(receipt) => self.check_receipt(submitted, receipt, false),
            Outcome::Expired => self.check_expiry(now, submitted),
            Outcome::Invalid => self.check_invalid(submitted),
            Outcome::Unknown(cause) => Err(format!("no result: {cause}")),
        };
        if let Err(cause) = cause {
            let id = submitted.to_ref().get_id();
            let message = format!("the client of bank {bank} ended transfer {id} with {cause}");
            violations.add(now, Check::WrongOutcome, message);
        }
    }

    fn check_receipt(
        &mut self,
        submitted: &Transfer,
        receipt: &Receipt,
        expects_same_contents: bool,
    ) -> Result<(), String> {
        let (submitted, ordered) = (submitted.to_ref(), receipt.transfer.to_ref());
        let (height, position) = (receipt.certified.header.height, receipt.position);
        let entry = LogEntry::new(height, position, ordered);
        let has_same_contents = submitted.get_contents() == ordered.get_contents();
        if self.entries.get(&submitted.compute_key()) != Some(&entry) {
            return Err(format!(
                "height {height}, position {position}, which the log does not confirm"
            ));
        }
        if has_same_contents != expects_same_contents {
            return Err(format!(
                "a receipt whose contents are the submitted ones: {has_same_contents}"
            ));
        }
        receipt
            .verify_path_with(&mut self.path_hasher)
            .map_err(|error| error.to_string())
    }

    fn check_expiry(&mut self, now: Micros, submitted: &Transfer) -> Result<(), String> {
        let key = submitted.to_ref().compute_key();
        self.expired.entry(key).or_insert(now);
        match self.entries.get(&key) {
            Some(entry) => Err(format!("expired, but its id is at height {}", entry.height)),
            None => Ok(()),
        }
    }

    fn check_invalid(&self, submitted: &Transfer) -> Result<(), String> {
        if (self.keys.is_validly_signed)(submitted.to_ref(), &self.keys.network) {
            Err("invalid, but its signature is valid".to_owned())
        } else {
            Ok(())
        }
    }
}
