//! The checkers. They see only what processes output and what their disks hold.

mod answers;
mod durability;
mod lanes;
mod listings;
mod log;
mod payments;
mod shares;
mod signals;
mod transfer_index;
mod views;

use std::collections::BTreeSet;

use morrow_core::{BatchStage, Event};
use morrow_types::{BatchId, Message, Subject, ValidatorIndex, ValidatorSet};

pub(crate) use durability::{SyncedRecords, find_missing_part};
pub(crate) use lanes::{BudgetChecker, HolderChecker, check_lane_order};
pub(crate) use log::LogChecker;
pub(crate) use payments::PaymentChecker;
pub(crate) use shares::ShareChecker;
pub(crate) use signals::{Observation, SignalChecker, StoredBlocks};
pub(crate) use views::{ViewChecker, ViewRecord};

use crate::keys::Keys;
use crate::report::{Counters, Promise, Violation};
use crate::scenario::{Role, Scenario};
use crate::time::{Micros, to_milliseconds};

/// One bug usually fails its check in every later view too.
const MAX_VIOLATIONS_PER_CHECK: usize = 3;

/// The violations found so far.
#[derive(Default)]
pub(crate) struct Violations {
    pub list: Vec<Violation>,
}

impl Violations {
    #[cold]
    pub fn add(&mut self, time: Micros, promise: Promise, check: &'static str, message: String) {
        let count = self
            .list
            .iter()
            .filter(|violation| violation.check == check)
            .count();
        if count < MAX_VIOLATIONS_PER_CHECK {
            self.list.push(Violation {
                promise,
                check,
                time_ms: to_milliseconds(time),
                message,
            });
        }
    }
}

/// Routes observations to the checkers.
pub(crate) struct Checkers<'a> {
    pub violations: Violations,
    pub views: ViewChecker<'a>,
    pub log: LogChecker<'a>,
    pub shares: ShareChecker<'a>,
    pub signals: SignalChecker<'a>,
    pub payments: PaymentChecker,
    pub holders: HolderChecker,
    /// By validator index.
    pub budgets: Vec<BudgetChecker<'a>>,
    /// The unordered batches that honest owners created in a stable view and have sent only once.
    pub stable_batches: BTreeSet<BatchId>,
    /// The validators that an honest validator blamed.
    pub attributed: ValidatorSet,
    /// By validator index.
    roles: Vec<Role>,
    /// Validators that run on an undeclared backup and have not noticed so far.
    unconfirmed_rollbacks: Vec<ValidatorIndex>,
    /// Validators that resumed voting on such a backup. They may sign conflicting votes.
    undetected_rollbacks: ValidatorSet,
}

impl<'a> Checkers<'a> {
    pub fn new(scenario: &'a Scenario, keys: &'a Keys, keeps_timeline: bool) -> Self {
        let stabilization = scenario.get_stabilization_time();
        Self {
            violations: Violations::default(),
            views: ViewChecker::new(keys, scenario, keeps_timeline),
            log: LogChecker::new(keys, stabilization),
            shares: ShareChecker::new(keys),
            signals: SignalChecker::new(scenario),
            payments: PaymentChecker::new(scenario, &keys.network),
            holders: HolderChecker::new(&keys.network),
            budgets: vec![BudgetChecker::new(&keys.network); scenario.validators],
            stable_batches: BTreeSet::new(),
            attributed: ValidatorSet::default(),
            roles: (0..scenario.validators as u16)
                .map(|index| scenario.get_role(index))
                .collect(),
            unconfirmed_rollbacks: Vec::new(),
            undetected_rollbacks: ValidatorSet::default(),
        }
    }

    /// Notes that `validator` restarts from a backup without being told.
    pub fn observe_undeclared_rollback(&mut self, validator: ValidatorIndex) {
        self.unconfirmed_rollbacks.push(validator);
    }

    /// Observes a message that any process sends.
    pub fn observe_send(
        &mut self,
        now: Micros,
        sender: ValidatorIndex,
        message: &Message,
        counters: &mut Counters,
    ) {
        match message {
            Message::Propose { proposal, .. } => {
                let is_honest = self.roles[sender.as_usize()] == Role::Honest;
                if is_honest {
                    self.log
                        .honest_proposals
                        .insert((proposal.view, proposal.compute_digest()));
                }
                self.views
                    .observe_proposal(now, sender, is_honest, proposal.view);
            }
            Message::Vote(vote) => {
                let conflict = self.views.observe_vote(sender, &vote.subject);
                if let Some(message) = conflict.filter(|_| self.is_blameless(sender)) {
                    self.violations
                        .add(now, Promise::P1, "conflicting-votes", message);
                }
                if let Subject::Nullify { view } = vote.subject
                    && self.roles[sender.as_usize()] == Role::Honest
                {
                    self.views.observe_honest_nullify(view);
                }
                if self.roles[sender.as_usize()] == Role::Byzantine {
                    let stable_view = self.views.get_stable_view();
                    let is_invalid = self.shares.observe_hostile_vote(sender, vote, stable_view);
                    counters.invalid_shares += u64::from(is_invalid);
                }
            }
            _ => {}
        }
    }

    /// Observes an event of an honest validator.
    pub fn observe_event(
        &mut self,
        now: Micros,
        observer: ValidatorIndex,
        event: &Event,
        counters: &mut Counters,
    ) {
        let violations = &mut self.violations;
        match *event {
            Event::EnteredView {
                view,
                leader,
                is_guarded,
            } => {
                self.views
                    .observe_entry(now, observer, view, leader, is_guarded, violations);
            }
            Event::Certified(ref certificate) => {
                self.views
                    .observe_certificate(now, observer, certificate, violations);
            }
            Event::Sequenced { ref header, .. } => {
                self.log.observe_header(now, observer, header, violations);
            }
            Event::Offense { validator, offense } => {
                *counters.offenses.entry(offense.get_name()).or_default() += 1;
                if self.attributed.insert(validator) {
                    self.views.observe_blame(validator, offense);
                }
                if self.is_blameless(validator) {
                    let offense = offense.get_name();
                    let message = format!(
                        "validator {observer} blames honest validator {validator} for {offense}"
                    );
                    self.violations
                        .add(now, Promise::P5, "honest-blamed", message);
                }
            }
            Event::ProposerListed {
                proposer,
                view,
                end,
            } => {
                self.views
                    .observe_listing(now, observer, proposer, view..end, violations);
            }
            Event::StateLost => {
                counters.state_losses += 1;
                self.unconfirmed_rollbacks
                    .retain(|validator| *validator != observer);
            }
            Event::VotingResumed { floor } => {
                if self.unconfirmed_rollbacks.contains(&observer) {
                    self.undetected_rollbacks.insert(observer);
                }
                self.views.set_vote_floor(observer, Some(floor));
            }
            Event::Batch {
                id,
                stage: BatchStage::Created { .. },
            } if self.views.first_stable_view.is_some() => {
                self.stable_batches.insert(id);
            }
            Event::Batch {
                id,
                stage: BatchStage::Retransmitted,
            } => {
                self.stable_batches.remove(&id);
            }
            Event::View { .. }
            | Event::Batch { .. }
            | Event::TwinDetected { .. }
            | Event::ArithmeticFault { .. } => {}
            Event::Diverged { height } => {
                let message = format!(
                    "validator {observer} sequenced another header at height {height} than a quorum certified"
                );
                violations.add(now, Promise::P1, "diverged", message);
            }
        }
    }

    /// Checks that the validators that kept sending invalid shares were named.
    pub fn check_attribution(&mut self, now: Micros) {
        for validator in self.shares.list_persistent_offenders() {
            if !self.attributed.contains(validator) {
                let message = format!(
                    "validator {validator} kept sending invalid shares and was never blamed"
                );
                self.violations
                    .add(now, Promise::P5, "not-attributed", message);
            }
        }
    }

    fn is_blameless(&self, validator: ValidatorIndex) -> bool {
        let role = self.roles.get(validator.as_usize());
        matches!(role, Some(Role::Honest | Role::Crashed))
            && !self.undetected_rollbacks.contains(validator)
    }
}
