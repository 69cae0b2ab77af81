//! Limits the duplicates that a client adds to the network's load.

use std::time::Duration;

const MICROTOKENS_PER_TOKEN: u64 = 1_000_000;

/// A token bucket that time and submissions fill. One token pays for one duplicate.
#[derive(Debug)]
pub struct RetryBudget {
    microtokens: u64,
    capacity: u64,
    tokens_per_second: u64,
    submissions_per_token: u64,
}

/// The budgets of one client.
#[derive(Debug)]
pub struct RetryBudgets {
    /// For resends without evidence that another validator would be faster. They are probes, whose
    /// receipts provide that evidence. The capacity lets one transfer pass 99 hostile validators.
    pub speculative: RetryBudget,
    /// For attempts at validators that refuse during a stall. If resends could use these tokens, a
    /// validator that never answers would be the only one that is asked.
    pub stall_probes: RetryBudget,
    /// For the backlog of an overtaken validator, and for copies to the preferred one. The
    /// capacity holds 2.5 s of a bank that sends 10,000 transfers a second.
    pub bulk: RetryBudget,
}

impl RetryBudget {
    fn new(capacity: u64, tokens_per_second: u64, submissions_per_token: u64) -> Self {
        Self {
            microtokens: capacity * MICROTOKENS_PER_TOKEN,
            capacity,
            tokens_per_second,
            submissions_per_token,
        }
    }

    fn add_microtokens(&mut self, amount: u64) {
        let sum = self.microtokens.saturating_add(amount);
        self.microtokens = sum.min(self.capacity * MICROTOKENS_PER_TOKEN);
    }

    pub fn has_token(&self) -> bool {
        self.microtokens >= MICROTOKENS_PER_TOKEN
    }

    pub fn add_tokens(&mut self, count: u64) {
        self.add_microtokens(count * MICROTOKENS_PER_TOKEN);
    }

    pub fn take_token(&mut self) -> bool {
        let rest = self.microtokens.checked_sub(MICROTOKENS_PER_TOKEN);
        rest.map(|rest| self.microtokens = rest).is_some()
    }
}

impl RetryBudgets {
    pub fn new() -> Self {
        Self {
            speculative: RetryBudget::new(128, 5, 200),
            stall_probes: RetryBudget::new(128, 5, 200),
            bulk: RetryBudget::new(25_000, 2500, 20),
        }
    }

    pub fn add_submission(&mut self) {
        for budget in [
            &mut self.speculative,
            &mut self.stall_probes,
            &mut self.bulk,
        ] {
            budget.add_microtokens(MICROTOKENS_PER_TOKEN / budget.submissions_per_token);
        }
    }

    pub fn add_time(&mut self, elapsed: Duration) {
        let elapsed_us = elapsed.as_micros() as u64;
        for budget in [
            &mut self.speculative,
            &mut self.stall_probes,
            &mut self.bulk,
        ] {
            budget.add_microtokens(elapsed_us.saturating_mul(budget.tokens_per_second));
        }
    }
}
