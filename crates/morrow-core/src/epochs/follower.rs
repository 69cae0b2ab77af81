//! Downloads the log without voting: before a member joins, after it leaves, and without a share.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::{SignedShares, Signer, Statement};
use morrow_types::{Height, Message, Progress, Restored, Subject, ValidatorIndex, View};

use crate::consensus::NextEpoch;
use crate::io::{Input, Io, JobOutput, Now, Output, Refusal, Timer};
use crate::log::Log;
use crate::machine::{EpochMachine, EpochStart, Inheritance, Machine};
use crate::policy::Mode;
use crate::policy::delays::{ROUND_TRIP, get_inactivity_timeout};
use crate::restart::VotingState;
use crate::status::Status;
use crate::tally::Tally;
use crate::validator::Config;

/// How many members each poll asks for the latest durability certificate.
const POLLED_PEER_COUNT: usize = 3;

struct NoSigner;

impl Signer for NoSigner {
    fn sign(&self, _: &Statement) -> SignedShares {
        unreachable!("a follower has no voter and sequences no block")
    }
}

pub(super) struct Follower {
    io: Io,
    log: Log,
    tally: Tally,
    poll_at: Duration,
}

impl Follower {
    /// The index of a member that the epoch does not list.
    pub const NO_INDEX: ValidatorIndex = ValidatorIndex(u16::MAX);

    pub fn new(config: Config, mut restored: Restored, now: Now) -> Self {
        let Config {
            network,
            index,
            seed,
            ..
        } = config;
        let mut io = Io::new(
            network,
            index,
            Arc::new(NoSigner),
            seed,
            get_inactivity_timeout(&network),
            now,
        );
        Self {
            log: Log::new(&mut io, &mut restored, config.retention_ms),
            io,
            tally: Tally::new(network.validator_count),
            poll_at: now.monotonic,
        }
    }

    fn receive_message(&mut self, from: ValidatorIndex, message: Message) {
        let (io, log) = (&mut self.io, &mut self.log);
        io.peers.record_message(from, io.now);
        match message {
            Message::Certificate(certificate) => {
                if matches!(certificate.subject, Subject::Stored { height, .. } if height > log.sync.network_height)
                {
                    self.tally.add_certificate(io, from, certificate);
                }
            }
            Message::BlockChunk(chunk) => {
                log.sync.downloads.receive_chunk(io, from, chunk);
            }
            Message::BlockUnavailable(height) => {
                log.sync.downloads.receive_unavailable(from, height);
            }
            Message::GetBlock { height, position } if io.peers.charge_request(from, io.now) => {
                io.push_output(Output::ServeBlock {
                    to: from,
                    height,
                    position,
                });
            }
            Message::Probe(sent_at_ns) if io.peers.charge_request(from, io.now) => {
                io.send(from, Message::ProbeAcknowledgement(sent_at_ns))
            }
            _ => {}
        }
    }

    fn complete_job(&mut self, output: JobOutput) {
        let (io, log) = (&mut self.io, &mut self.log);
        let result = output
            .deliver(|outcome| log.complete_job(io, outcome))
            .or_else(|output| {
                output.deliver(|outcome| {
                    if let Some(certificate) = self.tally.complete_job(io, outcome)
                        && let Subject::Stored { height, .. } = certificate.subject
                    {
                        log.apply_certificate(io, height, certificate);
                    }
                })
            });
        assert!(result.is_ok(), "every job's outcome belongs to a component");
    }

    fn advance(&mut self) {
        let (io, log) = (&mut self.io, &mut self.log);
        while let Some(commit) = log.poll_commit(io) {
            log.answer_clients(io, commit, Vec::new(), Vec::new());
        }
        log.start_downloads(io, false);
        while log.poll_synced(io).is_some() {}
        self.tally.position.durable_height = log.get_durable_height();
        if !io.poll_timer(Timer::Heartbeat, self.poll_at) {
            return;
        }
        self.tally.maintain(io);
        // No member is ahead of these views, so none answers with consensus certificates.
        let progress = Progress {
            view: View(u64::MAX),
            finalized_view: View(u64::MAX),
            durable_height: log.sync.network_height,
        };
        for _ in 0..POLLED_PEER_COUNT {
            let peer = ValidatorIndex(io.draw_index(io.network.validator_count) as u16);
            if peer != io.index {
                io.send(peer, Message::Heartbeat(progress));
            }
        }
        self.poll_at = io.now + io.get_delay(ROUND_TRIP);
        io.set_timer(Timer::Heartbeat, self.poll_at);
    }
}

impl Machine for Follower {
    fn handle(&mut self, now: Now, input: Input) {
        (self.io.now, self.io.unix_ms) = (now.monotonic.max(self.io.now), now.unix_ms);
        match input {
            Input::Message { from, message } => self.receive_message(from, message),
            Input::Submit(submissions) => {
                for (ticket, _) in submissions {
                    self.io.push_output(Output::Refuse {
                        ticket,
                        refusal: Refusal::Behind,
                    });
                }
            }
            Input::JobDone(output) => self.complete_job(output),
            Input::DataSynced { count } => self.io.record_data_sync(count),
            Input::BlockDamaged(height) => self.log.record_damage(height),
            Input::Tick => self.io.clear_timers(),
            Input::LogSynced { .. } | Input::Malformed { .. } => {}
        }
        self.advance();
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.io.pop_output()
    }

    fn get_deadline(&self) -> Duration {
        self.io.get_next_timer().0
    }

    fn get_status(&self, now: Now) -> Status {
        let (io, log) = (&self.io, &self.log);
        let view = log
            .get_durable_header()
            .map_or(View(0), |certified| certified.header.view);
        let durable_age = log
            .get_durable_at()
            .map(|time| now.monotonic.saturating_sub(time));
        let max_age = io.get_block_interval() + get_inactivity_timeout(&io.network);
        let is_caught_up = log.is_caught_up() && durable_age.is_some_and(|age| age <= max_age);
        let Height(lag) = log.sync.network_height.minus(log.get_synced_height().0);

        Status {
            index: io.index,
            epoch: io.network.get_epoch(),
            members: Vec::new(),
            packages: Vec::new(),
            view,
            leader: ValidatorIndex(0),
            is_guarded: false,
            mode: Mode::Normal,
            backoff_ms: 0,
            upload_bytes_per_second: 0,
            next_timer: io.get_next_timer().1,
            view_duration_ms: 0,
            finalized_view: view,
            finalized_height: log.get_sequenced_height(),
            durable_height: log.get_durable_height(),
            durable_age_ms: durable_age.map(|age| age.as_millis() as u64),
            network_height: log.sync.network_height,
            // No quorum confirms a follower's height.
            is_network_height_known: false,
            is_caught_up,
            is_whole: false,
            has_history: is_caught_up && log.sync.history.is_complete(io.network.quorum - 1),
            missing_block_count: (log.sync.history.count_missing() + lag).max(1),
            unavailable_block_count: log.sync.history.count_refused(io.network.quorum - 1),
            pruned_block_count: log.sync.history.get_pruned_count(),
            healthy_peer_count: 0,
            voting: VotingState::Following,
            has_twin: false,
            pending_transfer_count: 0,
            window_key_count: log.get_window_key_count(),
            offenders: Vec::new(),
            peers: Vec::new(),
        }
    }
}

impl EpochMachine for Follower {
    fn start_epoch(&mut self, start: EpochStart) {
        start.resume_log(&self.io, &mut self.log);
    }

    fn set_next_epochs(&mut self, _: Vec<NextEpoch>) {}

    fn into_inheritance(self: Box<Self>) -> Inheritance {
        Inheritance {
            log: self.log,
            submissions: Vec::new(),
        }
    }
}
