//! One production [`Submitter`] per honest bank, and the validators' side of the client API.
//!
//! A client is at its bank's site. Its connections break only when a validator stops, and it has
//! no timeout, so every submission must end in a definite outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_client::{Answer, BusyReason, Outcome, Submitter, SubmitterConfig};
use morrow_core::{Input, Refusal, Ticket};
use morrow_storage::Resolution;
use morrow_types::{DurableBlock, Transfer, ValidatorIndex};

use super::{Action, World};
use crate::keys::Keys;
use crate::report::{BankLatency, Distribution, Promise};
use crate::scenario::{Role, Scenario};
use crate::time::{MILLISECOND, Micros, to_micros, to_milliseconds, to_unix_ms};
use crate::trace::Entry;
use crate::workload::Workload;

/// Leaves time for the validators' restart protocol, which precedes the first view.
const LOAD_START: Micros = 500 * MILLISECOND;
/// Defences that learn from faults have not converged before this time.
const STARTUP_END: Micros = 120_000 * MILLISECOND;

type ClientInput = morrow_client::Input;
type ClientOutput = morrow_client::Output<Submission>;

pub(super) enum ClientAction {
    /// A bank submits its next burst.
    SubmitBurst,
    /// A request reaches a validator.
    Request {
        process: u16,
        request: Request,
    },
    /// An answer or a disconnection reaches a client.
    Reply {
        bank: u16,
        input: Box<ClientInput>,
    },
    Tick {
        bank: u16,
    },
}

/// One attempt of a submission.
pub(super) struct Request {
    bank: u16,
    tag: u64,
    transfer: Transfer,
}

struct Submission {
    number: u64,
    transfer: Transfer,
    is_measured: bool,
}

struct Bank {
    submitter: Submitter<Submission>,
    has_timer: bool,
    latency: Distribution,
}

pub(super) struct Clients<'a> {
    workload: Workload<'a>,
    /// By validator index. A bank is created by its first submission.
    banks: Vec<Option<Bank>>,
    /// The bank and the time of each submission that has no outcome, by number.
    pending: BTreeMap<u64, (u16, Micros, Transfer)>,
    /// The requests that each process holds, by ticket.
    requests: Vec<BTreeMap<Ticket, Request>>,
    next_ticket: Ticket,
    /// Not rounded to a tick, which would limit the rate to one burst per tick.
    next_burst_at: Micros,
    /// The latency of the submissions before [`STARTUP_END`], and of the later ones.
    pub phase_latencies: [Distribution; 2],
}

impl<'a> Clients<'a> {
    pub fn new(scenario: &'a Scenario, keys: &'a Keys) -> Self {
        Self {
            workload: Workload::new(scenario, keys),
            banks: (0..scenario.validators).map(|_| None).collect(),
            pending: BTreeMap::new(),
            requests: (0..scenario.count_processes())
                .map(|_| BTreeMap::new())
                .collect(),
            next_ticket: Ticket(0),
            next_burst_at: LOAD_START,
            phase_latencies: Default::default(),
        }
    }

    /// Describes a submission without an outcome, or else a request that an honest validator holds.
    pub fn describe_unanswered(&self, honest: &[u16]) -> Option<String> {
        if let Some((bank, time, transfer)) = self.pending.values().next() {
            let (count, id) = (self.pending.len(), transfer.to_ref().get_id());
            let seconds = to_milliseconds(*time) / 1_000.0;
            return Some(format!(
                "{count} transfers have no outcome; bank {bank} submitted the oldest, {id}, at {seconds:.4} s"
            ));
        }
        honest.iter().find_map(|&process| {
            let request = self.requests[usize::from(process)].values().next()?;
            let id = request.transfer.to_ref().get_id();
            Some(format!(
                "validator {process} never answered the submission of transfer {id}"
            ))
        })
    }

    /// Returns the oldest request that `process` holds, and the bytes of all, which have one size.
    pub fn measure_backlog(&self, process: usize) -> (Option<Ticket>, usize) {
        let requests = &self.requests[process];
        requests
            .first_key_value()
            .map_or((None, 0), |(ticket, request)| {
                (
                    Some(*ticket),
                    requests.len() * request.transfer.to_ref().as_bytes().len(),
                )
            })
    }

    /// Returns the latency over the banks that have at most `max_count` samples.
    pub fn merge_small_banks(&self, max_count: u64) -> Distribution {
        let mut total = Distribution::default();
        let latencies = self.banks.iter().flatten().map(|bank| &bank.latency);
        latencies
            .filter(|latency| latency.get_percentiles().count <= max_count)
            .for_each(|latency| total.merge(latency));
        total
    }

    /// Returns the latency over all banks, and the bank with the highest p99.
    pub fn summarize_latency(&self) -> (Distribution, Option<BankLatency>) {
        let banks = (0..)
            .zip(&self.banks)
            .filter_map(|(index, bank)| Some((index, bank.as_ref()?)));
        let mut total = Distribution::default();
        banks
            .clone()
            .for_each(|(_, bank)| total.merge(&bank.latency));
        let get_p99 = |bank: &Bank| bank.latency.get_percentiles().p99;
        let worst = banks.max_by(|(_, left), (_, right)| get_p99(left).total_cmp(&get_p99(right)));
        let to_latency = |(validator, bank): (u16, &Bank)| BankLatency {
            validator,
            latency_ms: bank.latency.clone(),
        };
        (total, worst.map(to_latency))
    }
}

impl World<'_, '_> {
    pub(super) fn start_clients(&mut self) {
        self.schedule_burst();
    }

    pub(super) fn run_client_action(&mut self, key: u32) {
        if let ClientAction::Request { process, .. } = self.client_actions[key as usize]
            && self.get_process(process).pause_count > 0
        {
            return self
                .get_process(process)
                .deferred
                .push(Action::Client { action: key });
        }
        match self.client_actions.remove(key as usize) {
            ClientAction::SubmitBurst if self.phase.is_loading() => self.submit_burst(),
            ClientAction::SubmitBurst => {}
            ClientAction::Request { process, request } => self.receive_request(process, request),
            ClientAction::Reply { bank, input } => self.handle_client_input(bank, *input),
            ClientAction::Tick { bank } => {
                self.get_bank(bank).has_timer = false;
                self.handle_client_input(bank, ClientInput::Tick);
            }
        }
    }

    /// Tells every client that `process` has stopped, or has started again.
    pub(super) fn announce_to_clients(&mut self, process: u16, is_running: bool) {
        self.clients.requests[usize::from(process)].clear();
        let from = ValidatorIndex(process);
        for bank in 0..self.scenario.validators as u16 {
            if from.as_usize() < self.scenario.validators
                && self.clients.banks[usize::from(bank)].is_some()
            {
                let input = match is_running {
                    true => ClientInput::Heartbeat {
                        from,
                        is_ready: true,
                    },
                    false => ClientInput::Disconnected(from),
                };
                self.send_reply(process, bank, input);
            }
        }
    }

    /// Tells every client the members of the latest epoch.
    pub(super) fn announce_epoch_to_clients(&mut self) {
        for bank in self.clients.banks.iter_mut().flatten() {
            bank.submitter.handle(
                Duration::from_micros(self.now),
                ClientInput::Epoch(self.epochs.get_latest().clone()),
            );
        }
    }

    fn schedule_burst(&mut self) {
        if let Some(gap) = self.clients.workload.draw_gap() {
            self.clients.next_burst_at += gap;
            self.schedule_client_action(self.clients.next_burst_at, ClientAction::SubmitBurst);
        }
    }

    fn submit_burst(&mut self) {
        let (now, bank) = (self.now, self.clients.workload.draw_bank());
        for _ in 0..self.scenario.load.burst_size {
            let (transfer, is_measured) = self.clients.workload.draw_transfer(now);
            let number = self.counters.submissions;
            self.counters.submissions += 1;
            self.clients
                .pending
                .insert(number, (bank, now, transfer.clone()));
            let submission = Submission {
                number,
                transfer: transfer.clone(),
                is_measured,
            };
            let (time, preferred) = (Duration::from_micros(now), ValidatorIndex(bank));
            self.get_bank(bank).submitter.submit(
                time,
                to_unix_ms(now),
                transfer,
                preferred,
                submission,
            );
        }
        self.drain_client_outputs(bank);
        self.schedule_burst();
    }

    fn handle_client_input(&mut self, bank: u16, input: ClientInput) {
        let now = Duration::from_micros(self.now);
        self.get_bank(bank).submitter.handle(now, input);
        self.drain_client_outputs(bank);
    }

    fn drain_client_outputs(&mut self, bank: u16) {
        let now = Duration::from_micros(self.now);
        while let Some(output) = self.get_bank(bank).submitter.poll_output(now) {
            match output {
                ClientOutput::Send { to, tag, transfer } => {
                    let arrival = self.now + self.links.get_delay(bank.into(), to.as_usize());
                    let request = Request {
                        bank,
                        tag,
                        transfer,
                    };
                    self.schedule_client_action(
                        arrival,
                        ClientAction::Request {
                            process: to.0,
                            request,
                        },
                    );
                }
                ClientOutput::Done { context, outcome } => {
                    self.finish_submission(bank, &context, &outcome)
                }
            }
        }
        let state = self.get_bank(bank);
        if let Some(deadline) = state.submitter.get_deadline().filter(|_| !state.has_timer) {
            state.has_timer = true;
            self.schedule_client_action(to_micros(deadline), ClientAction::Tick { bank });
        }
    }

    fn finish_submission(&mut self, bank: u16, submission: &Submission, outcome: &Outcome) {
        let (now, checkers) = (self.now, &mut self.checkers);
        checkers.log.check_outcome(
            now,
            bank,
            &submission.transfer,
            outcome,
            &mut checkers.violations,
        );
        *self.counters.answers.entry(outcome.get_name()).or_default() += 1;
        let pending = self.clients.pending.remove(&submission.number);
        let Some((_, submitted, _)) = pending.filter(|_| submission.is_measured) else {
            return;
        };
        checkers
            .payments
            .check_resumption(now, submitted, outcome, &mut checkers.violations);
        if matches!(outcome, Outcome::Acknowledged(_)) {
            self.get_bank(bank).latency.record(now - submitted);
            self.clients.phase_latencies[usize::from(submitted >= STARTUP_END)]
                .record(now - submitted);
        }
    }

    fn receive_request(&mut self, process: u16, request: Request) {
        if self.running[usize::from(process)].is_none() {
            let input = ClientInput::Disconnected(ValidatorIndex(process));
            return self.send_reply(process, request.bank, input);
        }
        let (ticket, transfer) = (self.clients.next_ticket, request.transfer.clone());
        self.clients.next_ticket.0 += 1;
        let (hash, _) = self.trace.hash_value(&transfer);
        self.trace
            .record(self.now, Some(process), Entry::Submit, hash, || {
                format!(
                    "ticket={} bank={} id={}",
                    ticket.0,
                    request.bank,
                    transfer.to_ref().get_id()
                )
            });
        self.clients.requests[usize::from(process)].insert(ticket, request);
        self.handle_input(process, Input::Submit(vec![(ticket, transfer)]));
    }

    fn send_reply(&mut self, process: u16, bank: u16, input: ClientInput) {
        let arrival = self.now + self.links.get_delay(process.into(), bank.into());
        self.schedule_client_action(
            arrival,
            ClientAction::Reply {
                bank,
                input: Box::new(input),
            },
        );
    }

    fn schedule_client_action(&mut self, time: Micros, action: ClientAction) {
        let action = self.client_actions.insert(action) as u32;
        self.queue.push(time, Action::Client { action });
    }

    fn get_bank(&mut self, bank: u16) -> &mut Bank {
        let (keys, now) = (self.keys, Duration::from_micros(self.now));
        self.clients.banks[usize::from(bank)].get_or_insert_with(|| {
            let mut config = SubmitterConfig {
                validators: (0..self.scenario.validators as u16)
                    .map(ValidatorIndex)
                    .collect(),
                timeout: Duration::MAX,
                silence_timeout: Duration::MAX,
                is_validly_signed: keys.is_validly_signed,
                ..SubmitterConfig::new(&keys.network)
            };
            config.shuffle_validators(self.scenario.seed ^ u64::from(bank) << 48);
            let mut submitter =
                Submitter::new(keys.network, keys.strict_verifier.clone(), config, now);
            submitter.handle(now, ClientInput::Epoch(self.epochs.get_latest().clone()));
            Bank {
                submitter,
                has_timer: false,
                latency: Distribution::default(),
            }
        })
    }

    pub(super) fn answer_with_receipts(
        &mut self,
        process: u16,
        block: &DurableBlock,
        receipts: Vec<(Ticket, u32)>,
    ) {
        for (ticket, position) in receipts {
            self.answer_ticket(process, ticket, |submitted| {
                match block.get_receipt(position) {
                    Some(receipt) => Answer::from_receipt(submitted, receipt),
                    None => Answer::Invalid(format!("the block has no position {position}")),
                }
            });
        }
    }

    pub(super) fn answer_from_storage(
        &mut self,
        process: u16,
        ticket: Ticket,
        transfer: &Transfer,
    ) {
        let Some(instance) = &self.get_process(process).instance else {
            return;
        };
        let resolution = instance.storage.blocks.resolve_transfer(transfer);
        let answer = match self.handle_read_result(process, resolution) {
            Some(Resolution::Receipt(receipt)) => Answer::Receipt(receipt),
            Some(Resolution::Conflict(receipt)) => Answer::Conflict(receipt),
            Some(Resolution::Expired) => Answer::Expired,
            Some(Resolution::Pruned) => Answer::Pruned,
            Some(Resolution::Unknown) | None => Answer::Busy(BusyReason::Behind),
        };
        self.answer_ticket(process, ticket, |_| answer);
    }

    pub(super) fn answer_with_refusal(&mut self, process: u16, ticket: Ticket, refusal: Refusal) {
        self.answer_ticket(process, ticket, |_| match refusal {
            Refusal::InvalidSignature => Answer::Invalid(String::new()),
            Refusal::Overloaded => Answer::Busy(BusyReason::Overloaded),
            Refusal::Behind => Answer::Busy(BusyReason::Behind),
            Refusal::TooEarly => Answer::Busy(BusyReason::TooEarly),
        });
    }

    fn answer_ticket(
        &mut self,
        process: u16,
        ticket: Ticket,
        create_answer: impl FnOnce(&Transfer) -> Answer,
    ) {
        let state = &self.processes[usize::from(process)];
        let is_checked = state.role == Role::Honest && state.instance.is_some();
        let (now, checkers) = (self.now, &mut self.checkers);
        let Some(request) = self.clients.requests[usize::from(process)].remove(&ticket) else {
            if is_checked {
                let message = format!("validator {process} answered ticket {} twice", ticket.0);
                checkers
                    .violations
                    .add(now, Promise::P7, "second-answer", message);
            }
            return;
        };
        let answer = create_answer(&request.transfer);
        if is_checked {
            checkers.log.check_answer(
                now,
                process,
                &request.transfer,
                &answer,
                &mut checkers.violations,
            );
        }
        if is_checked && matches!(answer, Answer::Expired) {
            checkers
                .payments
                .check_expiry_age(now, &request.transfer, &mut checkers.violations);
        }
        let label = get_answer_label(&answer);
        let hash = self.trace.hash_value(&(ticket.0, label)).0;
        self.trace
            .record(now, Some(process), Entry::Answer, hash, || {
                format!("ticket={} {label}", ticket.0)
            });
        let input = ClientInput::Answer {
            from: state.validator,
            tag: request.tag,
            answer,
        };
        self.send_reply(process, request.bank, input);
    }
}

fn get_answer_label(answer: &Answer) -> &'static str {
    match answer {
        Answer::Receipt(_) => "receipt",
        Answer::Conflict(_) => "conflict",
        Answer::Expired => "expired",
        Answer::Invalid(_) => "invalid",
        Answer::Busy(BusyReason::Overloaded) => "busy overloaded",
        Answer::Busy(BusyReason::Behind) => "busy behind",
        Answer::Busy(BusyReason::TooEarly) => "busy too-early",
        Answer::Busy(BusyReason::RateLimited) => "busy rate-limited",
        Answer::Pruned => "pruned",
        Answer::NotYetKnown => "not-yet-known",
    }
}
