//! The honest validator: it routes each input to a component, then lets all of them advance.

mod health;
mod messages;
mod report;

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Signer;
use morrow_types::{
    Certificate, IdAge, LogRecord, Message, Network, Offense, Progress, Restored, Subject,
    Transfer, ValidatorIndex,
};

use crate::chain::Chain;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::health::{HealthMonitor, TwinDetector};
use crate::job::Outcome;
use crate::lanes::Lanes;
use crate::restart::Restart;
use crate::tally::{Position, Tally};
use crate::{Event, Input, Machine, Now, Output, Refusal, Status, Ticket, VotingState};

/// The longest wait of a routine finalization for another broadcast, in percent of Δ.
const FINALIZATION_HOLD: u32 = 50;

/// The settings of one validator.
#[derive(Clone, Copy)]
pub struct Config {
    /// The network.
    pub network: Network,
    /// This validator.
    pub index: ValidatorIndex,
    /// Fresh secret randomness for this run. Batch verification is only sound while it is secret.
    pub seed: [u8; 32],
    /// Treats the vote log as older than the validator's last vote, as after restoring a backup.
    pub recover: bool,
    /// History older than this is not fetched. `None` fetches all of it.
    pub retention_ms: Option<u64>,
}

/// The honest validator.
pub struct Validator {
    context: Context,
    lanes: Lanes,
    tally: Tally,
    consensus: Consensus,
    chain: Chain,
    restart: Restart,
    health: HealthMonitor,
    twin: TwinDetector,
    signer: Arc<dyn Signer>,
    started_at: Duration,
    maintenance_at: Duration,
}

impl Validator {
    /// Resumes from what storage holds. The first tick is due at once.
    pub fn new(config: Config, signer: Arc<dyn Signer>, mut restored: Restored, now: Now) -> Self {
        let mut context = Context::new(&config, Arc::clone(&signer), now);
        for evidence in &restored.evidence {
            context
                .peers
                .restore_offense(evidence.get_signer(), evidence.get_offense());
        }
        let lane_indexes = restored
            .checkpoint
            .as_ref()
            .map(|checkpoint| checkpoint.lane_indexes.as_slice());
        let lanes = Lanes::new(&mut context, lane_indexes, &restored.batches);
        let chain = Chain::new(&mut context, &mut restored, config.retention_ms);
        let mut consensus = Consensus::new(&mut context, &restored.log);
        let restart = Restart::new(&mut context, &mut consensus.voter, config.recover);
        let mut tally = Tally::new(config.network.validator_count);
        for record in &restored.log {
            if let LogRecord::Certificate(certificate) = record {
                tally.record_certificate(&mut context, certificate);
            }
        }
        let started_at = now.monotonic;
        let mut validator = Self {
            health: health::create_monitor(&context, &chain, now),
            twin: TwinDetector::new(config.network.validator_count, context.draw_bytes()),
            signer,
            context,
            lanes,
            tally,
            consensus,
            chain,
            restart,
            started_at,
            maintenance_at: started_at,
        };
        validator.update_position();
        validator
    }

    /// Votes from the current view on even if state was lost, for a network in which more than f
    /// validators have lost theirs. A forgotten vote may then be contradicted, which can fork the log.
    pub fn accept_lost_votes(&mut self) {
        self.restart.accepts_lost_votes = true;
    }

    /// Replaces the protocol timings.
    #[cfg(feature = "simulation")]
    pub fn with_timing(mut self, timing: crate::Timing) -> Self {
        self.context.timing = timing;
        self
    }

    fn get_progress(&self) -> Progress {
        Progress {
            view: self.consensus.get_view(),
            finalized_view: self.consensus.store.get_finalized_view(),
            durable_height: self.chain.get_durable_height(),
        }
    }

    fn get_voting_state(&self) -> VotingState {
        self.restart.get_state(
            &self.context,
            &self.consensus.voter,
            self.consensus.get_view(),
        )
    }

    fn update_position(&mut self) {
        let Progress {
            view,
            finalized_view,
            durable_height,
        } = self.get_progress();
        let rank_count = Consensus::get_rank_count(&self.context);
        self.tally.position = Position {
            view,
            finalized_view,
            durable_height,
            rank_count,
        };
    }

    /// A validator that cannot order a transfer soon says so, so that the client tries another.
    fn can_admit(&self) -> bool {
        let stall_limit = self.context.get_block_interval() * 2 + self.context.get_delay(6000);
        let progress_at = self.chain.get_durable_at().unwrap_or(self.started_at);
        self.chain.is_caught_up() && self.context.now < progress_at + stall_limit
    }

    fn submit(&mut self, submissions: Vec<(Ticket, Transfer)>) {
        let can_admit = self.can_admit();
        let context = &mut self.context;
        let block_ms = self.chain.get_timestamp_ms();
        let latest_ms = block_ms.max(context.unix_ms);
        for (ticket, transfer) in submissions {
            let created_ms = transfer.to_ref().get_id().get_created_ms();
            let is_too_early = context.network.get_id_age(created_ms, latest_ms) == IdAge::TooEarly;
            let output = if context.network.get_id_age(created_ms, block_ms) == IdAge::Expired
                || (is_too_early && self.chain.may_hold_early_id(created_ms))
            {
                Output::Lookup { ticket, transfer }
            } else if is_too_early {
                Output::Refuse {
                    ticket,
                    refusal: Refusal::TooEarly,
                }
            } else if !can_admit {
                Output::Refuse {
                    ticket,
                    refusal: Refusal::Behind,
                }
            } else {
                self.lanes.submit(context, ticket, transfer);
                continue;
            };
            context.outputs.push_back(output);
        }
    }

    fn complete_job(&mut self, outcome: Outcome) {
        let context = &mut self.context;
        let mut certificate = None;
        match outcome {
            Outcome::Shares(subject, outcome) => {
                certificate = self.tally.complete_shares(context, subject, outcome)
            }
            Outcome::Certificate {
                source,
                certificate: checked,
                is_valid,
            } => {
                certificate = self
                    .tally
                    .complete_certificate(context, source, checked, is_valid);
            }
            Outcome::Evidence(evidence, result) => {
                self.tally.complete_evidence(context, evidence, result)
            }
            Outcome::OwnVote {
                reporter,
                subject,
                is_valid,
            } => {
                self.restart.complete_vote_check(
                    context,
                    &mut self.consensus.voter,
                    reporter,
                    subject,
                    is_valid,
                );
            }
            Outcome::TwinProof { is_valid } => self.complete_twin_check(is_valid),
            Outcome::Admission(outcome) => self.lanes.complete_admission(context, outcome),
            Outcome::Batches(outcomes) => self.lanes.complete_batches(context, outcomes),
            Outcome::Decode(key, batch) => self.lanes.complete_decode(context, key, batch),
            Outcome::Sequence(outcome) => self.chain.complete_sequencing(context, *outcome),
            Outcome::BlockHeader { height, is_valid } => {
                self.chain.sync.downloads.complete_header(height, is_valid)
            }
            Outcome::BlockBody(height, body) => {
                self.chain.sync.downloads.complete_body(height, body)
            }
        }
        if let Some(certificate) = certificate {
            self.apply_certificate(certificate);
        }
    }

    fn apply_certificate(&mut self, certificate: Arc<Certificate>) {
        self.context
            .emit(Event::Certified(Arc::clone(&certificate)));
        match certificate.subject {
            Subject::Stored { height, .. } => {
                self.chain
                    .apply_certificate(&self.context, height, certificate)
            }
            _ => self
                .consensus
                .apply_certificate(&mut self.context, &self.lanes, certificate),
        }
    }

    /// Lets every component take the steps that the last input allows, and renews their timers.
    fn advance(&mut self) {
        let (context, view) = (&mut self.context, self.consensus.get_view());
        self.restart
            .advance(context, &mut self.consensus.voter, view);
        self.chain
            .advance(context, &mut self.consensus, &mut self.lanes);
        if self.tally.get_voters(&Subject::Nullify { view }).len()
            >= context.network.get_honest_threshold()
        {
            self.consensus.abandon_view();
        }
        self.consensus.advance(context, &self.lanes);
        self.consensus.poll_fetchers(context);
        self.lanes
            .advance(context, self.consensus.get_schedule(context));
        self.lanes.poll_fetcher(context);
        self.update_position();
        self.release_synced();
        self.advance_health();
    }

    fn release_synced(&mut self) {
        let context = &mut self.context;
        let (log_count, data_count) = (context.log.synced, context.data.synced);
        if let Some(since) = (context.outbox).hold_finalization(context.now, log_count, data_count)
            && !context.is_due(since + context.get_delay(FINALIZATION_HOLD))
        {
            return;
        }
        while let Some(message) = context.outbox.pop_synced(log_count, data_count) {
            if let Message::Vote(vote) = &message {
                if matches!(vote.subject, Subject::Notarize { .. }) {
                    self.lanes.flush_reports(context);
                }
                self.tally.add_vote(context, context.index, vote.clone());
            }
            context.broadcast(message);
        }
    }

    /// Runs once per resend period.
    fn maintain(&mut self) {
        let progress = self.get_progress();
        let context = &mut self.context;
        self.tally.maintain(context);
        self.lanes.maintain(context);
        self.consensus.cancel_stale_fetches();
        if context.outbox.is_empty() {
            let is_stalled =
                self.consensus.resend_if_stalled(context) | self.chain.resend_if_stalled(context);
            // A validator that cannot sequence hears of durable blocks only by asking.
            let durable_at = self.chain.get_durable_at().unwrap_or(self.started_at);
            let is_durable_late = context.now
                > durable_at
                    + context.get_block_interval()
                    + context.get_resend_period()
                    + context.get_overload_slack();
            if is_stalled || is_durable_late {
                context.broadcast(Message::Heartbeat(progress));
            }
        }
    }

    fn tick(&mut self) {
        self.context.deadline = Duration::MAX;
        if self.context.is_due(self.maintenance_at) {
            self.maintain();
            self.maintenance_at = self.context.now + self.context.get_resend_period();
            self.context.is_due(self.maintenance_at);
        }
        self.advance();
        let period = self.context.get_heartbeat_period();
        if self.context.is_due(self.context.last_broadcast_at + period) {
            self.context
                .broadcast(Message::Heartbeat(self.get_progress()));
            self.context.is_due(self.context.now + period);
        }
    }
}

impl Machine for Validator {
    fn handle(&mut self, now: Now, input: Input) {
        self.health.record_input(now);
        let context = &mut self.context;
        context.now = now.monotonic.max(context.now);
        context.unix_ms = now.unix_ms;
        match input {
            Input::Message { from, message } => {
                if from != context.index
                    && context.network.contains(from)
                    && self.receive_message(from, message)
                {
                    self.advance();
                }
                return;
            }
            Input::Submit(submissions) => {
                self.submit(submissions);
                let schedule = self.consensus.get_schedule(&self.context);
                return self.lanes.advance(&mut self.context, schedule);
            }
            Input::Tick => return self.tick(),
            Input::Malformed { from } if context.network.contains(from) => {
                context.blame(from, Offense::MalformedMessage)
            }
            Input::Malformed { .. } => {}
            Input::JobDone(output) => self.complete_job(output.into_outcome()),
            Input::LogSynced { count } => context.log.synced = count.max(context.log.synced),
            Input::DataSynced { count } => {
                context.data.synced = count.max(context.data.synced);
                self.lanes.report_synced(context);
            }
            Input::BlockDamaged(height) => {
                if height.0 > 0 && height <= self.chain.get_durable_height() {
                    self.chain.sync.history.add_missing(height..=height);
                }
            }
        }
        self.advance();
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.context.outputs.pop_front()
    }

    fn get_deadline(&self) -> Duration {
        self.context.deadline
    }

    fn get_status(&self, now: Now) -> Status {
        self.build_status(now)
    }
}
