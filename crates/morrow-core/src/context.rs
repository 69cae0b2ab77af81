//! What every component needs: constants, the time, randomness and the output queue.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Signer;
use morrow_types::{
    DataRecord, Evidence, LogRecord, Message, Network, Offense, Subject, ValidatorIndex, Vote,
};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};

use crate::job::Task;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::probe::Probes;
use crate::{Config, Event, Job, Now, Output, Timing};

/// In percent of Δ.
const MAX_OVERLOAD_SLACK: u32 = 2000;

/// How many records were handed to a log in this run, and how many of them are synced.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogCounts {
    pub written: u64,
    pub synced: u64,
}

/// How the recently ordered bytes per second compare with `Timing::heavy_load_bytes_per_second`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Load {
    /// Under half of it. Bandwidth is spent to save latency.
    Light,
    Medium,
    /// Latency is spent to save CPU time and bandwidth.
    Heavy,
}

pub(crate) struct Context {
    pub network: Network,
    pub index: ValidatorIndex,
    pub timing: Timing,
    pub load: Load,
    pub now: Duration,
    pub unix_ms: u64,
    pub peers: Peers,
    pub probes: Probes,
    pub outbox: Outbox,
    pub outputs: VecDeque<Output>,
    pub log: LogCounts,
    pub data: LogCounts,
    /// The earliest time that any component asked for since the last tick.
    pub deadline: Duration,
    pub last_broadcast_at: Duration,
    /// A moving average of the time from starting a round's share job to its result.
    share_job_time: Duration,
    signer: Arc<dyn Signer>,
    rng: ChaCha20Rng,
}

impl Context {
    pub fn new(config: &Config, signer: Arc<dyn Signer>, now: Now) -> Self {
        Self {
            network: config.network,
            index: config.index,
            timing: Timing::default(),
            load: Load::Light,
            now: now.monotonic,
            unix_ms: now.unix_ms,
            peers: Peers::new(config.network.validator_count, now.monotonic),
            probes: Probes::new(config.network.validator_count),
            outbox: Outbox::default(),
            outputs: VecDeque::new(),
            log: LogCounts::default(),
            data: LogCounts::default(),
            deadline: now.monotonic,
            last_broadcast_at: now.monotonic,
            share_job_time: Duration::ZERO,
            signer,
            rng: ChaCha20Rng::from_seed(config.seed),
        }
    }

    /// Returns `percent` of Δ.
    pub fn get_delay(&self, percent: u32) -> Duration {
        self.network.get_delay(percent)
    }

    pub fn record_share_job(&mut self, started_at: Duration) {
        self.share_job_time = (self.share_job_time * 3 + (self.now - started_at)) / 4;
    }

    /// Returns what the pace and the ordinary timeout add while this machine is short of CPU time.
    /// Hurrying and timing out would add work to it. The measure is local and the work per round is
    /// bounded, so peers cannot raise it: it is zero while a share job takes under Δ / 8.
    pub fn get_overload_slack(&self) -> Duration {
        (self.share_job_time * 8)
            .saturating_sub(self.get_delay(100))
            .min(self.get_delay(MAX_OVERLOAD_SLACK))
    }

    pub fn get_block_interval(&self) -> Duration {
        Duration::from_millis(self.network.parameters.block_interval_ms)
    }

    /// The period of resends and other maintenance.
    pub fn get_resend_period(&self) -> Duration {
        self.get_delay(500)
    }

    /// The longest silence of a running validator. At the default pace, votes come more often.
    pub fn get_heartbeat_period(&self) -> Duration {
        self.get_delay(1000).max(Duration::from_secs(1))
    }

    /// Returns whether `peer` missed two heartbeats.
    pub fn is_inactive(&self, peer: ValidatorIndex) -> bool {
        let period = self.get_heartbeat_period() * 2 + self.get_delay(500);
        peer != self.index && self.now > self.peers.get_heard_at(peer) + period
    }

    /// Returns whether `time` has come. If not, a tick is requested for it.
    pub fn is_due(&mut self, time: Duration) -> bool {
        if self.now < time {
            self.deadline = self.deadline.min(time);
        }
        self.now >= time
    }

    pub fn draw_bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.rng.fill_bytes(&mut bytes);
        bytes
    }

    /// Returns a number below `bound`, with a bias that is negligible for choosing peers.
    pub fn draw_index(&mut self, bound: usize) -> usize {
        (self.rng.next_u64() % bound as u64) as usize
    }

    pub fn send(&mut self, to: ValidatorIndex, message: Message) {
        self.outputs.push_back(Output::Send { to, message });
    }

    pub fn broadcast(&mut self, message: Message) {
        self.last_broadcast_at = self.now;
        self.outputs.push_back(Output::Broadcast(message));
    }

    /// Broadcasts `message` once every vote log record written so far is synced.
    pub fn broadcast_after_sync(&mut self, message: Message) {
        self.outbox.push_consensus(self.log.written, message);
    }

    /// The only place where a vote is signed. It leaves through the outbox alone.
    pub fn sign_vote(&self, subject: Subject) -> Vote {
        let shares = self.signer.sign(&subject.to_vote_statement(&self.network));
        Vote {
            subject,
            shares: Arc::new(shares),
        }
    }

    /// Returns the synced count at which `record` is safe.
    pub fn write_log(&mut self, record: LogRecord) -> u64 {
        self.outputs.push_back(Output::WriteLog(record));
        self.log.written += 1;
        self.log.written
    }

    /// Returns the synced count at which `record` is safe.
    pub fn write_data(&mut self, record: DataRecord) -> u64 {
        self.outputs.push_back(Output::WriteData(record));
        self.data.written += 1;
        self.data.written
    }

    pub fn start_job(&mut self, task: Task) {
        self.outputs
            .push_back(Output::Job(Job::new(self.network, task)));
    }

    pub fn emit(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    /// Blame is local: it steers verification effort and never enters consensus state.
    pub fn blame(&mut self, validator: ValidatorIndex, offense: Offense) {
        if self.peers.record_offense(validator, offense, self.now) {
            self.emit(Event::Offense { validator, offense });
        }
    }

    pub fn record_evidence(&mut self, evidence: Evidence) {
        let (signer, offense) = (evidence.get_signer(), evidence.get_offense());
        if !self.peers.has_offense(signer, offense) {
            self.write_data(DataRecord::Evidence(evidence));
        }
        self.blame(signer, offense);
    }
}
