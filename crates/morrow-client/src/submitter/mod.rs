//! The retry and failover decisions, as a state machine with no socket or clock.
//!
//! A driver passes transfers to [`Submitter::submit`] and events to [`Submitter::handle`], drains
//! [`Submitter::poll_output`], and passes [`Input::Tick`] once [`Submitter::get_deadline`] is
//! reached. All times are monotonic. `journal/client-rules.md` lists the rules.

mod answers;
mod attribution;
mod budget;
mod config;
mod credit;
mod delay_estimate;
mod hedging;
mod lag;
mod link;
mod overload;
mod pacer;
mod routing;
mod sparse_set;
mod tag_map;
mod timers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use attribution::ContestedReceipt;
use budget::RetryBudgets;
pub use config::SubmitterConfig;
use lag::BlockHistory;
use link::Link;
use morrow_api::{Answer, BusyReason, Inclusion};
use morrow_types::{
    CertifiedHeader, Configuration, HeaderVerifier, Height, MAX_MEMBER_IDS, Network, Transfer,
    ValidatorIndex, ValidatorSet,
};
use overload::{Backlog, LoadPauses};
use routing::SendGroup;
use sparse_set::SparseSet;
use tag_map::TagMap;
use timers::{Frontier, LatenessCounts};

use crate::trust::ExpiryRule;
use crate::{Outcome, ReceiptVerifier, UnknownCause};

/// Something that happened outside the submitter.
#[derive(Clone, Debug)]
#[allow(missing_docs, clippy::large_enum_variant)]
pub enum Input {
    /// A heartbeat. It also ends a disconnection.
    Heartbeat {
        from: ValidatorIndex,
        is_ready: bool,
    },
    /// What replaces the delay bound in the timeouts of validator `from`.
    DelayEstimate {
        from: ValidatorIndex,
        estimate: Duration,
    },
    /// The transfer bytes that the stream may carry each second, or 0 for no stated limit.
    Credit {
        from: ValidatorIndex,
        bytes_per_second: u64,
    },
    /// The stream failed, so its submissions will get no answer.
    Disconnected(ValidatorIndex),
    /// The answer to one [`Output::Send`].
    Answer {
        from: ValidatorIndex,
        tag: u64,
        answer: Answer,
    },
    /// The driver has dropped an [`Output::Send`], because the connection was full. It counts as
    /// `busy`, but does not show that the validator is responsive.
    Unsent { to: ValidatorIndex, tag: u64 },
    /// The answer `expired`, which counts as the claim of `member`, if any. In [`Input::Answer`],
    /// it counts as that of `from`.
    Expiry {
        from: ValidatorIndex,
        tag: u64,
        member: Option<ValidatorIndex>,
    },
    /// Receipts or conflicts from one block, each with its tag.
    Receipts {
        from: ValidatorIndex,
        certified: CertifiedHeader,
        inclusions: Vec<(u64, Inclusion)>,
    },
    /// The configuration of a verified handover. Its members' claims decide an expiry.
    Epoch(Arc<Configuration>),
    /// The deadline was reached. A tick at any other time is harmless.
    Tick,
}

/// Something that the driver must do.
#[derive(Clone, Debug)]
#[allow(missing_docs, clippy::large_enum_variant)]
pub enum Output<C> {
    /// Submit `transfer` to a validator. The driver may lose it.
    Send {
        to: ValidatorIndex,
        tag: u64,
        transfer: Transfer,
    },
    /// The submission with this `context` has ended. Each ends exactly once.
    Done { context: C, outcome: Outcome },
}

/// Counters since the submitter started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Statistics {
    /// Transmissions other than a transfer's first.
    pub resend_count: u64,
    /// `busy` answers.
    pub busy_count: u64,
    /// Answers that were provably false.
    pub false_answer_count: u64,
    /// Suspensions of a validator, for false answers, overdue receipts or a lost stream.
    pub suspension_count: u64,
}

impl std::ops::AddAssign for Statistics {
    fn add_assign(&mut self, other: Self) {
        self.resend_count += other.resend_count;
        self.busy_count += other.busy_count;
        self.false_answer_count += other.false_answer_count;
        self.suspension_count += other.suspension_count;
    }
}

/// The attempt whose answer a transfer awaits.
#[derive(Clone, Copy)]
struct InFlight {
    validator: ValidatorIndex,
    sent_at: Duration,
    /// A receipt at or below this height says nothing about the validator's present service.
    known_height: Height,
}

/// A submission without an outcome. It is in flight, in `waiting` or in `delayed`.
struct Pending<C> {
    transfer: Transfer,
    context: C,
    preferred: ValidatorIndex,
    submitted_at: Duration,
    /// When the id's lifetime ends by the client's clock. It guides routing, never an outcome.
    expires_at: Duration,
    /// The attempt whose failure or timeout starts the next one.
    in_flight: Option<InFlight>,
    /// The validators that have not answered a copy or an abandoned attempt.
    other_holders: Vec<ValidatorIndex>,
    /// `preferred` has not been sent the transfer, or has answered `busy` since.
    can_return_to_preferred: bool,
    /// The number and the total duration of the failed attempts at other validators.
    failover_failure_count: u32,
    failover_duration: Duration,
    attempt_count: u32,
    /// No attempt starts before this time.
    resumes_at: Duration,
    tried: SparseSet,
    /// The validators that have answered `expired`, and the members whose claims those were.
    expired_by: SparseSet,
    expiry_claimants: SparseSet,
    cause: UnknownCause,
}

impl<C> Pending<C> {
    fn add_other_holder(&mut self, validator: ValidatorIndex) {
        if !self.other_holders.contains(&validator) {
            self.other_holders.push(validator);
        }
    }
}

/// Takes each transfer to a verified outcome. `C` is the driver's value for one submission.
///
/// Memory is linear in the submissions without an outcome, which the driver limits.
pub struct Submitter<C> {
    network: Network,
    config: SubmitterConfig,
    /// Siblings share it, so that a process checks each certificate once.
    verifier: Arc<Mutex<ReceiptVerifier>>,
    configured: ValidatorSet,
    expiry_rule: ExpiryRule,
    /// By validator index. A validator outside the configuration stays disconnected.
    links: Vec<Link>,
    delay_estimates: delay_estimate::DelayEstimates,
    /// The message delay that `config.attempt_timeout` allows for. It is at least the delay bound.
    delay_estimate: Duration,
    /// By tag. Tags ascend, so the first entry is the next to time out.
    pending: TagMap<Pending<C>>,
    next_tag: u64,
    /// Tags to send as soon as a validator can take them, oldest first.
    waiting: BTreeSet<u64>,
    /// Tags to move to `waiting`, by time.
    delayed: BTreeSet<(Duration, u64)>,
    /// Tags that time out before `config.timeout` has passed, by time.
    early_deadlines: BTreeSet<(Duration, u64)>,
    outputs: VecDeque<Output<C>>,
    /// The round-robin position in `config.validators`.
    cursor: usize,
    group: Option<SendGroup>,
    max_group_size: usize,
    /// The number of healthy, proven validators at the latest tick.
    proven_count: usize,
    /// The lag that counts as none, at the latest tick.
    lag_tolerance: Duration,
    block_history: BlockHistory,
    /// When `known_height` last rose, an expiry was confirmed, or a submission ended an idle period.
    progress_at: Duration,
    /// When the latest long stall ended.
    resumed_at: Duration,
    /// The first tag that may probe a validator other than its preferred one.
    next_probe_tag: u64,
    /// By tag.
    contested: BTreeMap<u64, ContestedReceipt>,
    /// The times and tags of `contested`, oldest first.
    contested_order: VecDeque<(Duration, u64)>,
    /// The highest block of any receipt.
    known_height: Height,
    frontier: Frontier,
    /// The same for all receipts, also late ones.
    late_frontier: Frontier,
    budgets: RetryBudgets,
    lateness: LatenessCounts,
    backlog: Backlog,
    load_pauses: LoadPauses,
    /// No validator could take a transfer, and the search waits for the next tick or connection.
    is_blocked: bool,
    /// Most receipts were late recently, and some were stale. Copies would only add load.
    congested_until: Duration,
    ticked_at: Duration,
    statistics: Statistics,
}

impl<C> Submitter<C> {
    /// Validators in `config` that `network` does not have are ignored.
    pub fn new(
        network: Network,
        verifier: Arc<dyn HeaderVerifier>,
        config: SubmitterConfig,
        now: Duration,
    ) -> Self {
        let verifier = Arc::new(Mutex::new(ReceiptVerifier::new(network, verifier)));
        Self::with_verifier(network, verifier, config, now)
    }

    /// Returns a submitter for the same streams, with its own order of failover. It uses the
    /// validators that `is_allowed` accepts, and knows only whether each is connected and ready.
    #[cfg(feature = "transport")]
    pub(crate) fn create_sibling(
        &self,
        now: Duration,
        first_tag: u64,
        is_allowed: impl Fn(&ValidatorIndex) -> bool,
    ) -> Self {
        let mut config = self.config.clone();
        config.validators.retain(is_allowed);
        config.shuffle_validators(rand::random());
        let mut sibling = Self::with_verifier(self.network, self.verifier.clone(), config, now);
        sibling.next_tag = first_tag;
        (sibling.delay_estimates, sibling.delay_estimate) =
            (self.delay_estimates.clone(), self.delay_estimate);
        sibling.expiry_rule = self.expiry_rule;
        for index in &sibling.config.validators {
            let (link, source) = (
                &mut sibling.links[index.as_usize()],
                &self.links[index.as_usize()],
            );
            (link.last_received_at, link.is_ready) = (source.last_received_at, source.is_ready);
            link.credit = source.credit.clone();
        }
        sibling
    }

    /// Derives the timeouts from the parameters of `network`, except a given submission `timeout`.
    #[cfg(feature = "transport")]
    pub(crate) fn set_timing(&mut self, network: &Network, timeout: Option<Duration>) {
        if network.parameters == self.network.parameters {
            return;
        }
        let defaults = SubmitterConfig::new(network);
        self.network.parameters = network.parameters;
        self.config.timeout = timeout.unwrap_or(defaults.timeout);
        self.config.attempt_timeout = defaults.attempt_timeout;
        self.config.silence_timeout = defaults.silence_timeout;
        let delay_bound = self.get_delay_bound();
        self.delay_estimate = delay_bound;
        for link in &mut self.links {
            link.pacer = pacer::Pacer::new(delay_bound);
        }
    }

    /// Ends the submission with `tag` at `deadline`, unless its timeout ends it earlier.
    #[cfg(feature = "transport")]
    pub(crate) fn set_deadline(&mut self, tag: u64, deadline: Duration) {
        self.early_deadlines.insert((deadline, tag));
    }

    /// Returns the context of a submission without an outcome.
    #[cfg(feature = "transport")]
    pub(crate) fn get_context_mut(&mut self, tag: u64) -> Option<&mut C> {
        Some(&mut self.pending.get_mut(&tag)?.context)
    }

    /// Ends every pending submission as unknown.
    pub fn abort_submissions(&mut self, cause: UnknownCause) {
        while let Some((tag, _)) = self.pending.get_first() {
            self.finish(tag, Outcome::Unknown(cause));
        }
    }

    fn with_verifier(
        network: Network,
        verifier: Arc<Mutex<ReceiptVerifier>>,
        mut config: SubmitterConfig,
        now: Duration,
    ) -> Self {
        let mut configured = ValidatorSet::default();
        config
            .validators
            .retain(|index| index.as_usize() < MAX_MEMBER_IDS && configured.insert(*index));
        let link_count = config
            .validators
            .iter()
            .map(|index| index.as_usize() + 1)
            .fold(network.validator_count, usize::max);
        let delay_bound = Duration::from_millis(network.parameters.delay_bound_ms);
        let mut links: Vec<_> = (0..link_count)
            .map(|_| Link::new(now, delay_bound))
            .collect();
        for (position, index) in config.validators.iter().enumerate() {
            // It counts as connected, so that the first transfers wait for their own validator.
            let link = &mut links[index.as_usize()];
            (link.position, link.last_received_at) = (position, Some(now));
        }
        Self {
            delay_estimates: delay_estimate::DelayEstimates::new(
                config.validators.len(),
                network.get_honest_threshold() - 1,
            ),
            delay_estimate: delay_bound,
            expiry_rule: ExpiryRule::new(&network),
            network,
            config,
            verifier,
            configured,
            links,
            pending: TagMap::new(),
            next_tag: 0,
            waiting: BTreeSet::new(),
            delayed: BTreeSet::new(),
            early_deadlines: BTreeSet::new(),
            outputs: VecDeque::new(),
            cursor: 0,
            group: None,
            max_group_size: 0,
            proven_count: 0,
            next_probe_tag: 0,
            contested: BTreeMap::new(),
            contested_order: VecDeque::new(),
            known_height: Height(0),
            frontier: Frontier::default(),
            late_frontier: Frontier::default(),
            budgets: RetryBudgets::new(),
            lateness: LatenessCounts::default(),
            backlog: Backlog::default(),
            load_pauses: LoadPauses::default(),
            is_blocked: false,
            lag_tolerance: Duration::ZERO,
            block_history: BlockHistory::default(),
            progress_at: now,
            resumed_at: Duration::ZERO,
            congested_until: now,
            ticked_at: now,
            statistics: Statistics::default(),
        }
    }

    /// Starts a submission, at `preferred` unless that validator is avoided.
    pub fn submit(
        &mut self,
        now: Duration,
        unix_ms: u64,
        transfer: Transfer,
        preferred: ValidatorIndex,
        context: C,
    ) {
        if self.pending.is_empty() {
            let idle_time = now.saturating_sub(self.ticked_at);
            self.budgets.add_time(idle_time);
            self.measure_pause(now, idle_time);
            (self.ticked_at, self.progress_at) = (now, now);
        }
        let id_range = self
            .network
            .get_id_range(transfer.to_ref().get_id().get_created_ms());
        let pending = Pending {
            transfer,
            context,
            preferred,
            submitted_at: now,
            expires_at: now + Duration::from_millis(id_range.end().saturating_sub(unix_ms)),
            in_flight: None,
            other_holders: Vec::new(),
            can_return_to_preferred: true,
            failover_failure_count: 0,
            failover_duration: Duration::ZERO,
            attempt_count: 0,
            resumes_at: Duration::ZERO,
            tried: SparseSet::default(),
            expired_by: SparseSet::default(),
            expiry_claimants: SparseSet::default(),
            cause: UnknownCause::Unreachable,
        };
        self.pending.push(self.next_tag, Box::new(pending));
        self.waiting.insert(self.next_tag);
        self.next_tag += 1;
        self.load_pauses.submission_count += 1;
        self.budgets.add_submission();
    }

    /// Applies one input. One from a validator outside the configuration is ignored.
    pub fn handle(&mut self, now: Duration, input: Input) {
        match input {
            Input::Heartbeat { from, .. }
            | Input::DelayEstimate { from, .. }
            | Input::Credit { from, .. }
            | Input::Disconnected(from)
            | Input::Answer { from, .. }
            | Input::Expiry { from, .. }
            | Input::Unsent { to: from, .. }
            | Input::Receipts { from, .. }
                if !self.configured.contains(from) => {}
            Input::Heartbeat { from, is_ready } => {
                let link = &mut self.links[from.as_usize()];
                if is_ready && !link.is_ready {
                    link.pacer.forget_outage();
                }
                self.is_blocked &= link.last_received_at.is_some();
                (link.last_received_at, link.is_ready) = (Some(now), is_ready);
            }
            Input::DelayEstimate { from, estimate } => {
                self.delay_estimates.record_estimate(from, estimate)
            }
            Input::Credit {
                from,
                bytes_per_second,
            } => {
                let delay_bound = self.get_delay_bound();
                self.links[from.as_usize()].record_credit(bytes_per_second, delay_bound);
            }
            Input::Disconnected(validator) => {
                self.delay_estimates.remove_estimate(validator);
                self.links[validator.as_usize()].last_received_at = None;
                self.retry_all(now, validator);
            }
            Input::Answer { from, tag, answer } => {
                self.links[from.as_usize()].last_received_at = Some(now);
                self.handle_answer(now, from, tag, answer, Some(from));
            }
            Input::Unsent { to, tag } => {
                self.handle_answer(now, to, tag, Answer::Busy(BusyReason::Overloaded), None);
            }
            Input::Expiry { from, tag, member } => {
                self.links[from.as_usize()].last_received_at = Some(now);
                self.handle_answer(now, from, tag, Answer::Expired, member);
            }
            Input::Receipts {
                from,
                certified,
                inclusions,
            } => {
                self.links[from.as_usize()].last_received_at = Some(now);
                for (tag, inclusion) in inclusions {
                    self.handle_inclusion(now, from, tag, certified, inclusion);
                }
            }
            Input::Epoch(configuration) => self.expiry_rule.enter_epoch(&configuration),
            Input::Tick => self.handle_tick(now),
        }
    }

    /// Returns the next output.
    pub fn poll_output(&mut self, now: Duration) -> Option<Output<C>> {
        if self.outputs.is_empty() {
            self.send_next_waiting(now);
        }
        self.outputs.pop_front()
    }

    /// Returns the time of the next [`Input::Tick`], or `None` while nothing is pending.
    pub fn get_deadline(&self) -> Option<Duration> {
        (!self.pending.is_empty()).then(|| self.ticked_at + self.get_tick_interval())
    }

    /// Returns the number of submissions without an outcome.
    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    /// Returns the tag that the next submission will have.
    pub fn get_next_tag(&self) -> u64 {
        self.next_tag
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> Statistics {
        self.statistics
    }

    fn get_delay_bound(&self) -> Duration {
        Duration::from_millis(self.network.parameters.delay_bound_ms)
    }

    /// Stops waiting for the attempt of `tag`, if one is in flight.
    fn end_attempt(&mut self, tag: u64) -> Option<InFlight> {
        let in_flight = self.pending.get_mut(&tag)?.in_flight.take()?;
        self.links[in_flight.validator.as_usize()].in_flight_count -= 1;
        Some(in_flight)
    }

    fn finish(&mut self, tag: u64, outcome: Outcome) {
        self.end_attempt(tag);
        self.waiting.remove(&tag);
        if let Some(pending) = self.pending.remove(&tag) {
            let context = pending.context;
            self.outputs.push_back(Output::Done { context, outcome });
        }
    }
}
