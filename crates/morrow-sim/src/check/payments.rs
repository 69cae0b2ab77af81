//! P4 and P7 in true time: no id expires early, and payments resume once the faults have ended.

use std::collections::BTreeSet;

use morrow_client::Outcome;
use morrow_types::{Network, Transfer, get_fault_count};

use super::Violations;
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::time::{MILLISECOND, Micros, SECOND, to_milliseconds, to_unix_ms};
use crate::violation::Check;

/// The time after the last fault within which payments must resume.
const RESUMPTION_TIMEOUT: Micros = 60 * SECOND;

pub(crate) struct PaymentChecker {
    /// The least true age of an expired id.
    min_expiry_age_ms: u64,
    /// The most that a clock was ahead when its validator started, which looks like an outage.
    /// It excuses nothing for clients that ignore block time.
    start_lead_ms: Option<u64>,
    /// The validators that are hostile or have started under a clock that is ahead. The lead excuses
    /// nothing while they are at most `fault_count`.
    ahead_validators: BTreeSet<u16>,
    fault_count: usize,
    /// The most that a clock without a fault is ahead.
    clock_error_ms: i64,
    last_fault_end: Option<Micros>,
}

impl PaymentChecker {
    pub fn new(scenario: &Scenario, network: &Network) -> Self {
        // Block time follows a wrong step up to the budget, and a leader up to the allowed skew.
        let is_clock_fault = |fault: &Fault| matches!(fault.kind, FaultKind::ClockSkew { .. });
        let step_ms = if scenario.faults.iter().any(is_clock_fault) {
            network.get_step_budget_ms()
        } else {
            0
        };
        let lead_ms =
            step_ms + network.parameters.clock_skew_ms + u64::from(scenario.machine.clock_error_ms);
        let allows_start_lead = scenario.weaken != Some(crate::Weakening::LocalIdClock);
        let hostile = scenario.byzantine.iter().chain(&scenario.twins);
        Self {
            min_expiry_age_ms: network
                .parameters
                .transfer_lifetime_ms
                .saturating_sub(lead_ms),
            start_lead_ms: allows_start_lead.then_some(0),
            ahead_validators: hostile.copied().collect(),
            fault_count: get_fault_count(network.validator_count),
            clock_error_ms: scenario.machine.clock_error_ms.into(),
            last_fault_end: scenario
                .faults
                .iter()
                .map(|fault| fault.get_end_ms() * MILLISECOND)
                .max(),
        }
    }

    pub fn observe_start(&mut self, validator: u16, clock_offset_ms: i64) {
        if let Some(lead_ms) = &mut self.start_lead_ms
            && clock_offset_ms > self.clock_error_ms
        {
            *lead_ms = (*lead_ms).max(clock_offset_ms as u64);
            self.ahead_validators.insert(validator);
        }
    }

    /// Checks that `transfer`, which an honest validator calls expired, is that old.
    pub fn check_expiry_age(&self, now: Micros, transfer: &Transfer, violations: &mut Violations) {
        let id = transfer.to_ref().get_id();
        let lead_ms =
            (self.start_lead_ms).filter(|_| self.ahead_validators.len() > self.fault_count);
        let age_ms = (to_unix_ms(now) + lead_ms.unwrap_or(0)).saturating_sub(id.get_created_ms());
        if age_ms < self.min_expiry_age_ms {
            let message = format!(
                "transfer {id} expired at the age of {age_ms} ms, expected at least {}",
                self.min_expiry_age_ms
            );
            violations.add(now, Check::EarlyExpiry, message);
        }
    }

    /// Checks the outcome of a valid transfer that was new at `submitted_at`.
    pub fn check_resumption(
        &self,
        now: Micros,
        submitted_at: Micros,
        outcome: &Outcome,
        violations: &mut Violations,
    ) {
        let Some(fault_end) = self.last_fault_end else {
            return;
        };
        let is_late = now > submitted_at.max(fault_end) + RESUMPTION_TIMEOUT;
        let is_refused =
            matches!(outcome, Outcome::Expired) && submitted_at > fault_end + RESUMPTION_TIMEOUT;
        if is_late || is_refused {
            let message = format!(
                "a new transfer of {} ms ended as {} only now, and the last fault ended at {} ms",
                to_milliseconds(submitted_at),
                outcome.get_name(),
                to_milliseconds(fault_end),
            );
            violations.add(now, Check::PaymentsNotResumed, message);
        }
    }
}
