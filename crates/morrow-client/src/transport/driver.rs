//! The task that runs the submitters over the submit streams.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_api::{ExpiryKey, proto};
use morrow_crypto::PublicKey;
use morrow_types::{Configuration, Transfer, ValidatorIndex, ValidatorSet};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::attempt_log::{AttemptLog, AttemptRecord};
use super::epoch_tracker::EpochTracker;
use super::expiry_queue::{ExpiryQueue, ProofResult};
use super::get_unix_ms;
use super::history_queue::HistoryQueue;
use super::server_user::USER_IDS_VARIABLE;
use super::stream::{RequestSender, StreamEvent, SubmitStream};
use super::submitter_group::SubmitterGroup;
use crate::{Client, Input, Outcome, Output, Statistics, Submitter, SubmitterConfig, UnknownCause};

/// Decoded responses that await the driver. When it is full, flow control stops the validators.
const MAX_QUEUED_EVENTS: usize = 64;
/// Commands handled between two flushes.
const COMMAND_BATCH_SIZE: usize = 4096;
/// Keeps a deadline within the range of `Instant`.
const MAX_PROOF_TIMEOUT: Duration = Duration::from_secs(u32::MAX as u64);

/// The state of a client's submissions and streams.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    /// The number of validators whose latest heartbeat on an open stream said ready.
    pub ready_count: usize,
    /// The number of submissions without an outcome.
    pub pending_count: usize,
    /// Why each validator without an open stream lost it.
    pub failures: BTreeMap<ValidatorIndex, String>,
    /// Counters.
    pub statistics: Statistics,
}

/// The receiver of one outcome, and the submission's share of the client's limit.
pub struct Completion {
    pub callback: Box<dyn FnOnce(Outcome, Vec<AttemptRecord>) + Send>,
    pub is_traced: bool,
    pub _permit: OwnedSemaphorePermit,
}

pub enum Command {
    Submit {
        transfer: Transfer,
        preferred: ValidatorIndex,
        completion: Completion,
    },
    GetSnapshot(oneshot::Sender<Snapshot>),
}

/// A submission without a final outcome.
struct Submission {
    transfer: Transfer,
    preferred: ValidatorIndex,
    completion: Completion,
    submitted_at: Duration,
    tag: u64,
    /// The epoch by whose identity keys its first claim of an expiry was attributed.
    claim_epoch: Option<Arc<Configuration>>,
    has_trusted_claim: bool,
}

/// The submissions for one validator that go to its stream together.
struct Outbox {
    requests: RequestSender,
    submissions: Vec<proto::Submission>,
    is_ready: bool,
}

impl Outbox {
    fn push(&mut self, tag: u64, transfer: &Transfer) {
        let transfer = transfer.to_bytes();
        self.submissions.push(proto::Submission { tag, transfer });
    }

    fn flush(&mut self) {
        // The submitter retries what a full or closed stream loses.
        let _ = (self.requests).try_send(std::mem::take(&mut self.submissions));
    }
}

pub struct Driver {
    submitters: SubmitterGroup<Submission>,
    expiries: ExpiryQueue<Submission>,
    old_receipts: HistoryQueue<(Submission, Outcome)>,
    epochs: Arc<EpochTracker>,
    /// The epoch that the submitters have entered, and its members by identity key.
    epoch: Option<Arc<Configuration>>,
    members: BTreeMap<PublicKey, ValidatorIndex>,
    trusted: Option<ValidatorIndex>,
    /// The timeout that the application has set.
    timeout: Option<Duration>,
    default_timeout: Duration,
    attempt_log: AttemptLog,
    started_at: Instant,
    outboxes: BTreeMap<ValidatorIndex, Outbox>,
    failures: BTreeMap<ValidatorIndex, String>,
}

impl Driver {
    /// Opens a stream to every validator. The tasks end when the returned sender is dropped and
    /// every submission has its outcome. The client's semaphore bounds the channel.
    pub fn spawn(client: &Client) -> mpsc::UnboundedSender<Command> {
        let shared = &client.shared;
        let (event_sender, events) = mpsc::channel(MAX_QUEUED_EVENTS);
        let outboxes = shared.connectors.iter().map(|(validator, connector)| {
            let stream = SubmitStream {
                connector: connector.clone(),
                validator: *validator,
                epochs: shared.epochs.clone(),
                events: event_sender.clone(),
                allows_any_server_user: shared.allows_any_server_user,
            };
            let outbox = Outbox {
                requests: stream.spawn(),
                submissions: Vec::new(),
                is_ready: false,
            };
            (*validator, outbox)
        });
        let config = shared.submitter_config.clone();
        let driver = Self {
            submitters: SubmitterGroup::new(
                Submitter::new(
                    shared.network,
                    shared.verifier.clone(),
                    config,
                    Duration::ZERO,
                ),
                shared.allows_failover,
            ),
            expiries: ExpiryQueue::new(shared.epochs.clone()),
            old_receipts: HistoryQueue::new(shared.epochs.clone()),
            epochs: shared.epochs.clone(),
            epoch: None,
            members: BTreeMap::new(),
            trusted: shared.submitter_config.trusted,
            timeout: shared.timeout,
            default_timeout: shared.submitter_config.timeout,
            attempt_log: AttemptLog::default(),
            started_at: Instant::now(),
            outboxes: outboxes.collect(),
            failures: BTreeMap::new(),
        };
        let (command_sender, commands) = mpsc::unbounded_channel();
        tokio::spawn(driver.run(commands, events));
        command_sender
    }

    async fn run(
        mut self,
        mut commands: mpsc::UnboundedReceiver<Command>,
        mut events: mpsc::Receiver<StreamEvent>,
    ) {
        let (mut command_batch, mut event_batch) = (Vec::new(), Vec::new());
        let (epochs, mut is_open) = (self.epochs.clone(), true);
        while is_open || self.get_pending_count() > 0 {
            let deadline = self.submitters.get_deadline();
            let wake_at = self.started_at + deadline.unwrap_or_default();
            tokio::select! {
                count = commands.recv_many(&mut command_batch, COMMAND_BATCH_SIZE), if is_open => {
                    is_open = count > 0;
                    // The check then runs while the transfers are ordered.
                    drop(epochs.start_key_check());
                    let (now, unix_ms) = (self.started_at.elapsed(), get_unix_ms());
                    self.enter_latest_epoch(now);
                    for command in command_batch.drain(..) {
                        self.handle_command(now, unix_ms, command);
                    }
                }
                1.. = events.recv_many(&mut event_batch, MAX_QUEUED_EVENTS) => {
                    for event in event_batch.drain(..) {
                        let has_receipts = matches!(&event, StreamEvent::Inputs(inputs)
                            if matches!(inputs.first(), Some(Input::Receipts { .. })));
                        self.handle_event(event);
                        // The outcomes of one message are still in the processor's cache.
                        if has_receipts {
                            self.drain_outputs();
                        }
                    }
                }
                Some((result, submissions)) = self.expiries.wait_for_proof() => {
                    self.finish_expiries(result, submissions);
                }
                Some((is_confirmed, entries)) = self.old_receipts.wait_for_confirmation() => {
                    self.finish_old_receipts(is_confirmed, entries);
                }
                _ = epochs.wait_until_stopped(), if self.get_pending_count() > 0 => self.abort_submissions(),
                () = sleep_until(wake_at), if deadline.is_some() => {
                    // Heartbeats that have arrived must count before silence is judged.
                    for _ in 0..events.len() {
                        events.try_recv().into_iter().for_each(|event| self.handle_event(event));
                    }
                    self.submitters.handle(self.started_at.elapsed(), Input::Tick);
                }
            }
            self.drain_outputs();
        }
    }

    fn handle_command(&mut self, now: Duration, unix_ms: u64, command: Command) {
        match command {
            Command::Submit {
                transfer,
                preferred,
                completion,
            } => {
                let submission = Submission {
                    transfer,
                    preferred,
                    completion,
                    submitted_at: now,
                    tag: 0,
                    claim_epoch: None,
                    has_trusted_claim: false,
                };
                match self.epochs.require_running() {
                    Ok(()) => self.start_submission(now, unix_ms, submission),
                    Err(_) => {
                        self.finish_submission(submission, Outcome::Unknown(UnknownCause::Stopped))
                    }
                }
            }
            Command::GetSnapshot(reply) => {
                let mut statistics = Statistics::default();
                for submitter in self.submitters.iter_members() {
                    statistics += submitter.get_statistics();
                }
                // The caller may have stopped waiting.
                let _ = reply.send(Snapshot {
                    ready_count: self
                        .outboxes
                        .values()
                        .filter(|outbox| outbox.is_ready)
                        .count(),
                    pending_count: self.get_pending_count(),
                    failures: self.failures.clone(),
                    statistics,
                });
            }
        }
    }

    fn get_pending_count(&self) -> usize {
        self.submitters.get_pending_count()
            + self.expiries.count_entries()
            + self.old_receipts.count_entries()
    }

    fn start_submission(&mut self, now: Duration, unix_ms: u64, mut submission: Submission) {
        let (transfer, preferred) = (submission.transfer.clone(), submission.preferred);
        let submitter = self.submitters.get_or_create_member(now, preferred);
        (submission.tag, submission.claim_epoch) = (submitter.get_next_tag(), None);
        if submission.completion.is_traced {
            self.attempt_log.start_trace(submission.tag);
        }
        submitter.submit(now, unix_ms, transfer, preferred, submission);
    }

    fn finish_submission(&mut self, submission: Submission, outcome: Outcome) {
        (submission.completion.callback)(outcome, self.attempt_log.finish_trace(submission.tag));
    }

    fn abort_submissions(&mut self) {
        self.submitters.abort_submissions(UnknownCause::Stopped);
        let receipts = self.old_receipts.take_entries().into_iter();
        for submission in receipts.map(|it| it.0).chain(self.expiries.take_entries()) {
            self.finish_submission(submission, Outcome::Unknown(UnknownCause::Stopped));
        }
    }

    fn get_submission_deadline(&self, submission: &Submission) -> Instant {
        let timeout = self.timeout.unwrap_or(self.default_timeout);
        self.started_at + submission.submitted_at + timeout.min(MAX_PROOF_TIMEOUT)
    }

    /// Submits the transfer again, within its original timeout.
    fn restart_submission(&mut self, now: Duration, unix_ms: u64, submission: Submission) {
        let deadline = self.get_submission_deadline(&submission);
        self.attempt_log.finish_trace(submission.tag);
        let submitter = (self.submitters).get_or_create_member(now, submission.preferred);
        submitter.set_deadline(submitter.get_next_tag(), deadline - self.started_at);
        self.start_submission(now, unix_ms, submission);
    }

    fn finish_old_receipts(&mut self, is_confirmed: bool, entries: Vec<(Submission, Outcome)>) {
        let (now, unix_ms) = (self.started_at.elapsed(), get_unix_ms());
        for (submission, outcome) in entries {
            if self.epochs.require_running().is_err() {
                self.finish_submission(submission, Outcome::Unknown(UnknownCause::Stopped));
            } else if is_confirmed {
                self.finish_submission(submission, outcome);
            } else if self.started_at + now < self.get_submission_deadline(&submission) {
                self.restart_submission(now, unix_ms, submission);
            } else {
                self.finish_submission(submission, Outcome::Unknown(UnknownCause::NoAnswer));
            }
        }
    }

    fn finish_expiries(&mut self, result: ProofResult, submissions: Vec<Submission>) {
        let (now, unix_ms) = (self.started_at.elapsed(), get_unix_ms());
        self.enter_latest_epoch(now);
        for submission in submissions {
            let deadline = self.get_submission_deadline(&submission);
            let has_time = self.started_at + now < deadline;
            let is_outdated = !self.is_entered_epoch(submission.claim_epoch.as_ref());
            match result {
                _ if is_outdated && has_time => self.restart_submission(now, unix_ms, submission),
                ProofResult::Proven if !is_outdated => {
                    self.finish_submission(submission, Outcome::Expired)
                }
                ProofResult::Failed if has_time => self.expiries.push(submission, deadline),
                _ => self.finish_submission(
                    submission,
                    Outcome::Unknown(UnknownCause::UnconfirmedExpiry),
                ),
            }
        }
    }

    fn is_entered_epoch(&self, configuration: Option<&Arc<Configuration>>) -> bool {
        configuration.map(Arc::as_ptr) == self.epoch.as_ref().map(Arc::as_ptr)
    }

    fn enter_latest_epoch(&mut self, now: Duration) {
        let latest = self.epochs.get_latest();
        let Some(latest) = latest.filter(|latest| !self.is_entered_epoch(Some(latest))) else {
            return;
        };
        let (members, network) = (latest.change.members.iter(), self.epochs.get_network());
        self.epoch = Some(latest.clone());
        self.members = members
            .map(|member| (member.identity, member.id.to_address()))
            .collect();
        self.default_timeout = SubmitterConfig::new(&network).timeout;
        self.submitters.set_timing(&network, self.timeout);
        self.submitters.handle(now, Input::Epoch(latest));
    }

    /// `signed` is the transfer that the answer's signature covers, and the signer.
    fn attribute_expiry(
        &mut self,
        from: ValidatorIndex,
        tag: u64,
        signed: Option<(ExpiryKey, PublicKey)>,
    ) -> Input {
        let member = self.submitters.get_context_mut(tag).and_then(|submission| {
            submission.has_trusted_claim |= self.trusted == Some(from);
            let (_, signer) =
                signed.filter(|(key, _)| *key == submission.transfer.to_ref().into())?;
            submission.claim_epoch = submission.claim_epoch.take().or(self.epoch.clone());
            self.members.get(&signer).copied()
        });
        Input::Expiry { from, tag, member }
    }

    fn handle_event(&mut self, event: StreamEvent) {
        let now = self.started_at.elapsed();
        self.enter_latest_epoch(now);
        let instant = (self.started_at + now).into_std();
        match event {
            StreamEvent::Inputs(inputs) => {
                for input in inputs {
                    if let Input::Heartbeat { from, is_ready } = input {
                        self.failures.remove(&from);
                        self.outboxes
                            .entry(from)
                            .and_modify(|outbox| outbox.is_ready = is_ready);
                    }
                    self.attempt_log.record_input(instant, &input);
                    self.submitters.handle(now, input);
                }
            }
            StreamEvent::Expiries(from, expiries) => {
                let attribute = |(tag, signed)| self.attribute_expiry(from, tag, signed);
                let inputs: Vec<_> = expiries.into_iter().map(attribute).collect();
                for input in inputs {
                    self.attempt_log.record_input(instant, &input);
                    self.submitters.handle(now, input);
                }
            }
            StreamEvent::Closed {
                validator,
                reason,
                requests,
            } => {
                if !self.failures.contains_key(&validator) {
                    tracing::debug!(%validator, reason, "submit stream closed");
                    self.attempt_log.record_disconnection(instant, validator);
                }
                let names_user = |reason: &String| reason.contains(USER_IDS_VARIABLE);
                if names_user(&reason) && !self.failures.get(&validator).is_some_and(names_user) {
                    tracing::warn!("{reason}");
                }
                self.failures.insert(validator, reason);
                if let Some(outbox) = self.outboxes.get_mut(&validator) {
                    (outbox.requests, outbox.is_ready) = (requests, false);
                }
                self.submitters.handle(now, Input::Disconnected(validator));
            }
        }
    }

    fn drain_outputs(&mut self) {
        let now = self.started_at.elapsed();
        let instant = (self.started_at + now).into_std();
        let mut recipients = ValidatorSet::default();
        while let Some(output) = self.submitters.poll_output(now) {
            match output {
                Output::Send { to, tag, transfer } => {
                    recipients.insert(to);
                    self.attempt_log.record_send(instant, tag, to);
                    self.outboxes
                        .entry(to)
                        .and_modify(|outbox| outbox.push(tag, &transfer));
                }
                Output::Done {
                    context,
                    outcome: Outcome::Expired,
                } if !context.has_trusted_claim => {
                    let deadline = self.get_submission_deadline(&context);
                    self.expiries.push(context, deadline);
                }
                Output::Done { context, outcome } => match &outcome {
                    Outcome::Acknowledged(receipt) | Outcome::Conflict(receipt)
                        if !self.epochs.is_known_history(&receipt.certified.header) =>
                    {
                        let (header, deadline) = (
                            receipt.certified.header,
                            self.get_submission_deadline(&context),
                        );
                        self.old_receipts.push(header, (context, outcome), deadline);
                    }
                    _ => self.finish_submission(context, outcome),
                },
            }
        }
        for validator in recipients.iter() {
            self.outboxes.entry(validator).and_modify(Outbox::flush);
        }
    }
}
