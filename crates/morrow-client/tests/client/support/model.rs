//! A network in virtual time: one-second blocks from first-in, first-out lanes.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use morrow_client::{
    Answer, BusyReason, Input, Outcome, Output, Statistics, Submitter, SubmitterConfig,
    UnknownCause,
};
use morrow_crypto::Signature;
use morrow_types::{Parameters, Transfer, ValidatorIndex, ValidatorSet};

use super::{START_UNIX_MS, TestLog, create_fields};

const TRANSFER_BYTES: u64 = 164;
const STEP_MS: u64 = 10;
const ROUND_TRIP_MS: u64 = 40;
/// From a block's cut to its receipts.
pub const COMMIT_MS: u64 = 240;
const DELAY_MS: u64 = 4000;
const SLOW_LANE_MS: u64 = 600;
/// A lane answers `busy` once its rate has left this much queue.
const MAX_QUEUE_MS: u64 = 300;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Its connection is closed.
    Crashed,
    /// Its connection stays open and carries nothing.
    Frozen,
    /// It sends heartbeats and drops every submission.
    Censor,
    /// It holds each submission for 4 s, then treats it as an honest validator does.
    Delaying,
    /// It is honest, and its lane closes for a block 600 ms before the others.
    SlowLane,
    /// It holds each submission for this many milliseconds, and never says `busy`.
    Lagging(u64),
    /// It orders one submission a second, and never says `busy`.
    UnboundedQueue,
    /// It drops the submissions of the last 2 s of every 12 s.
    IntermittentCensor,
    /// It drops one submission in ten.
    SelectiveCensor,
    /// It says `busy` to each submission after 1.5 s.
    LateBusy,
    /// It says `busy` after 350 ms, just too soon to be suspended for it.
    SlowBusy,
    /// It does that to every other submission, and orders the rest to stay proven.
    PartlyBusy,
    /// It orders every submission, and spreads the receipts over the next 12 s.
    DelayingReceipts,
    /// It orders nothing. When another lane orders a transfer that it holds, its receipt is first.
    Relaying,
    /// It is honest, and the leaders leave its lane out.
    Omitted,
    /// It drops every submission, and closes and reopens its stream every 1.5 s.
    Flapping,
    /// It refuses new submissions and drops those that it has admitted.
    BusyCensor,
    AlwaysBusy,
    /// It refuses new submissions because it is catching up.
    Behind,
    FalseExpired,
    FalseInvalid,
}

impl Behavior {
    fn drops_lane(self) -> bool {
        matches!(
            self,
            Self::Crashed
                | Self::Frozen
                | Self::Censor
                | Self::BusyCensor
                | Self::Flapping
                | Self::Omitted
        )
    }
}

pub struct Model {
    pub behaviors: Vec<Behavior>,
    /// The most transfers in a block, duplicates included.
    pub block_capacity: usize,
    /// The queue length above which a lane answers `busy`.
    pub lane_capacity: usize,
    /// The transfers per second that an honest lane takes from its queue.
    pub lane_rate: u64,
    /// How much later than at once a full lane answers `busy`.
    pub refusal_delay_ms: u64,
    /// Whether honest validators grant their lane's rate as credit, and hostile ones the maximum.
    pub grants_credit: bool,
    pub commit_ms: u64,
    /// Whether a block is cut at the start of this second.
    pub has_block: fn(u64) -> bool,
    /// No block is cut in these milliseconds.
    pub stall_ms: Range<u64>,
    /// Whether each validator sends no heartbeat for 1.6 s of every 3 s, as a starved process does.
    pub has_heartbeat_gaps: bool,
    pub log: TestLog,
    /// The submission time and the latency of each acknowledged transfer.
    pub latencies_ms: Vec<(u64, u64)>,
    /// The same for each transfer that the client gave up because of overload.
    pub refusals_ms: Vec<(u64, u64)>,
    pub submitted_count: u64,
    /// The copies that took capacity in a block.
    pub duplicate_count: usize,
    /// Transmissions by validator.
    pub send_counts: Vec<usize>,
    /// The messages that a driver needs: one for each validator that gets transfers in a step.
    pub message_count: u64,
    sheds_overload: bool,
    submitter: Submitter<u64>,
    /// The time from which a submission can be ordered, its tag and its transfer.
    lanes: Vec<VecDeque<(u64, u64, Transfer)>>,
    /// When each lane has taken its queue.
    lane_free_us: Vec<u64>,
    /// The relaying validators that hold each tag.
    relays: BTreeMap<u64, Vec<ValidatorIndex>>,
    inputs: BTreeMap<u64, Vec<Input>>,
    now_ms: u64,
}

impl Model {
    pub fn new(validator_count: usize) -> Self {
        Self::with_shedding(validator_count, false)
    }

    pub fn with_shedding(validator_count: usize, sheds_overload: bool) -> Self {
        let log = TestLog::new(validator_count, Parameters::default());
        // Signing would dominate the run time, so the transfers carry no signature.
        let config = SubmitterConfig {
            is_validly_signed: |_, _| true,
            sheds_overload,
            ..SubmitterConfig::new(&log.network)
        };
        Self {
            behaviors: vec![Behavior::Honest; validator_count],
            block_capacity: usize::MAX,
            lane_capacity: usize::MAX,
            sheds_overload,
            lane_rate: u64::MAX,
            lane_free_us: vec![0; validator_count],
            refusals_ms: Vec::new(),
            duplicate_count: 0,
            refusal_delay_ms: 0,
            grants_credit: false,
            commit_ms: COMMIT_MS,
            relays: BTreeMap::new(),
            has_block: |_| true,
            stall_ms: 0..0,
            has_heartbeat_gaps: false,
            submitter: Submitter::new(log.network, log.verifier.clone(), config, Duration::ZERO),
            log,
            latencies_ms: Vec::new(),
            submitted_count: 0,
            message_count: 0,
            send_counts: vec![0; validator_count],
            lanes: vec![VecDeque::new(); validator_count],
            inputs: BTreeMap::new(),
            now_ms: 0,
        }
    }

    /// Lets every validator report this delay estimate.
    pub fn report_delay_estimate(&mut self, estimate: Duration) {
        for from in self.log.network.iter_validators() {
            (self.submitter).handle(self.get_now(), Input::DelayEstimate { from, estimate });
        }
    }

    /// Submits `rate` transfers a second, each preferring the validator that `choose` names.
    pub fn run_load(&mut self, seconds: u64, rate: u64, choose: impl Fn(u64) -> u64) {
        self.run_load_ms(seconds * 1000, rate, choose);
    }

    pub fn run_load_ms(&mut self, duration_ms: u64, rate: u64, choose: impl Fn(u64) -> u64) {
        for _ in 0..duration_ms / STEP_MS {
            for _ in 0..rate * STEP_MS / 1000 {
                let unix_ms = START_UNIX_MS + self.now_ms;
                let fields = create_fields(unix_ms, self.submitted_count);
                let transfer = fields
                    .sign_with(&self.log.network, |_| Signature([0; 64]))
                    .unwrap();
                let preferred = ValidatorIndex(choose(self.submitted_count) as u16);
                self.submitter
                    .submit(self.get_now(), unix_ms, transfer, preferred, self.now_ms);
                self.submitted_count += 1;
            }
            self.step();
        }
    }

    /// Runs until every transfer has an outcome, and checks that each acknowledged one was ordered once.
    pub fn finish(&mut self) -> Statistics {
        while self.submitter.get_pending_count() > 0 {
            self.step();
        }
        let acknowledged_count = self.submitted_count as usize - self.refusals_ms.len();
        assert_eq!(self.latencies_ms.len(), acknowledged_count);
        assert_eq!(self.log.count_transfers(), acknowledged_count);
        let statistics = self.submitter.get_statistics();
        let behavior = self.behaviors[0];
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| self.get_latency_ms(0, quantile));
        println!(
            "{behavior:?}: {} transfers, p50 {p50} p99 {p99} max {max} ms, {} duplicates, {} refused, {} messages, {statistics:?}",
            self.submitted_count,
            self.duplicate_count,
            self.refusals_ms.len(),
            self.message_count
        );
        statistics
    }

    /// Returns a latency quantile of the transfers submitted from `from_second` on.
    pub fn get_latency_ms(&self, from_second: u64, quantile: f64) -> u64 {
        let included = self
            .latencies_ms
            .iter()
            .filter(|(at_ms, _)| *at_ms >= from_second * 1000);
        let mut latencies: Vec<u64> = included.map(|(_, latency)| *latency).collect();
        latencies.sort_unstable();
        latencies[((latencies.len() - 1) as f64 * quantile) as usize]
    }

    fn get_now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    fn step(&mut self) {
        let now = self.get_now();
        for (from, behavior) in self.log.network.iter_validators().zip(&self.behaviors) {
            if self.grants_credit {
                let bytes_per_second = match behavior {
                    Behavior::Honest => self.lane_rate.saturating_mul(TRANSFER_BYTES),
                    Behavior::Behind => 0,
                    _ => u64::MAX,
                };
                (self.submitter).handle(
                    now,
                    Input::Credit {
                        from,
                        bytes_per_second,
                    },
                );
            }
            match behavior {
                Behavior::Crashed => self.submitter.handle(now, Input::Disconnected(from)),
                Behavior::Flapping if self.now_ms.is_multiple_of(1500) => {
                    self.submitter.handle(now, Input::Disconnected(from))
                }
                Behavior::Frozen => {}
                _ if self.has_heartbeat_gaps
                    && (self.now_ms + 700 * u64::from(from.0)) % 3000 < 1600 => {}
                _ if self.now_ms.is_multiple_of(200) => self.submitter.handle(
                    now,
                    Input::Heartbeat {
                        from,
                        is_ready: true,
                    },
                ),
                _ => {}
            }
        }
        self.relay_receipts();
        for input in self.inputs.remove(&self.now_ms).unwrap_or_default() {
            self.submitter.handle(now, input);
        }
        if self
            .submitter
            .get_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            self.submitter.handle(now, Input::Tick);
        }
        let mut recipients = ValidatorSet::default();
        while let Some(output) = self.submitter.poll_output(now) {
            match output {
                Output::Send { to, tag, transfer } => {
                    self.message_count += u64::from(recipients.insert(to));
                    self.receive(to, tag, transfer)
                }
                Output::Done {
                    context,
                    outcome: Outcome::Acknowledged(_),
                } => self.latencies_ms.push((context, self.now_ms - context)),
                Output::Done {
                    context,
                    outcome: Outcome::Unknown(UnknownCause::Busy(_)),
                } if self.sheds_overload => self.refusals_ms.push((context, self.now_ms - context)),
                Output::Done { outcome, .. } => panic!("unexpected {outcome:?} at {now:?}"),
            }
        }
        if self.now_ms.is_multiple_of(1000)
            && (self.has_block)(self.now_ms / 1000)
            && !self.stall_ms.contains(&self.now_ms)
        {
            self.cut_block();
        }
        self.now_ms += STEP_MS;
    }

    /// Delivers the relayed receipts one round trip before the original ones.
    fn relay_receipts(&mut self) {
        let now = self.get_now();
        for input in self
            .inputs
            .get(&(self.now_ms + ROUND_TRIP_MS))
            .into_iter()
            .flatten()
        {
            if let Input::Answer {
                tag,
                answer: answer @ Answer::Receipt(_),
                ..
            } = input
            {
                for from in self.relays.remove(tag).unwrap_or_default() {
                    let (tag, answer) = (*tag, answer.clone());
                    self.submitter
                        .handle(now, Input::Answer { from, tag, answer });
                }
            }
        }
    }

    fn receive(&mut self, from: ValidatorIndex, tag: u64, transfer: Transfer) {
        self.send_counts[from.as_usize()] += 1;
        let lane = &mut self.lanes[from.as_usize()];
        let mut due_ms = self.now_ms + ROUND_TRIP_MS;
        let free_us = &mut self.lane_free_us[from.as_usize()];
        let has_capacity =
            lane.len() < self.lane_capacity && *free_us < (self.now_ms + MAX_QUEUE_MS) * 1000;
        let answer = match self.behaviors[from.as_usize()] {
            Behavior::Crashed | Behavior::Frozen | Behavior::Censor | Behavior::Flapping => return,
            Behavior::LateBusy => {
                due_ms += 1500;
                Answer::Busy(BusyReason::Overloaded)
            }
            Behavior::PartlyBusy if self.send_counts[from.as_usize()].is_multiple_of(2) => {
                return lane.push_back((self.now_ms, tag, transfer));
            }
            Behavior::SlowBusy | Behavior::PartlyBusy => {
                due_ms += 350;
                Answer::Busy(BusyReason::Overloaded)
            }
            Behavior::Relaying => return self.relays.entry(tag).or_default().push(from),
            Behavior::Omitted => return lane.push_back((self.now_ms, tag, transfer)),
            Behavior::Behind => Answer::Busy(BusyReason::Behind),
            Behavior::FalseExpired => Answer::Expired,
            Behavior::FalseInvalid => Answer::Invalid("bad signature".to_owned()),
            Behavior::SlowLane => {
                return lane.push_back((self.now_ms + SLOW_LANE_MS, tag, transfer));
            }
            Behavior::Delaying => return lane.push_back((self.now_ms + DELAY_MS, tag, transfer)),
            Behavior::Lagging(lag_ms) => {
                return lane.push_back((self.now_ms + lag_ms, tag, transfer));
            }
            Behavior::UnboundedQueue => {
                let due_ms = lane
                    .back()
                    .map_or(self.now_ms, |(due_ms, ..)| due_ms + 1000);
                return lane.push_back((due_ms, tag, transfer));
            }
            Behavior::IntermittentCensor if self.now_ms % 12_000 >= 10_000 => return,
            Behavior::SelectiveCensor if self.send_counts[from.as_usize()].is_multiple_of(10) => {
                return;
            }
            Behavior::IntermittentCensor
            | Behavior::SelectiveCensor
            | Behavior::DelayingReceipts => {
                return lane.push_back((self.now_ms, tag, transfer));
            }
            Behavior::Honest if has_capacity => {
                *free_us = (*free_us).max(self.now_ms * 1000);
                lane.push_back((*free_us / 1000, tag, transfer));
                return *free_us += 1_000_000 / self.lane_rate;
            }
            Behavior::Honest | Behavior::AlwaysBusy | Behavior::BusyCensor => {
                due_ms += self.refusal_delay_ms;
                Answer::Busy(BusyReason::Overloaded)
            }
        };
        self.inputs
            .entry(due_ms)
            .or_default()
            .push(Input::Answer { from, tag, answer });
    }

    /// Shares the block max-min fairly between the lanes that still serve what they admitted.
    fn cut_block(&mut self) {
        let (mut submissions, mut transfers) = (Vec::new(), Vec::new());
        loop {
            let previous_count = transfers.len();
            for (from, lane) in self.log.network.iter_validators().zip(&mut self.lanes) {
                let is_served = !self.behaviors[from.as_usize()].drops_lane()
                    && transfers.len() < self.block_capacity;
                if let Some((_, tag, transfer)) =
                    lane.pop_front_if(|(due_ms, ..)| is_served && *due_ms <= self.now_ms)
                {
                    submissions.push((from, tag));
                    transfers.push(transfer);
                }
            }
            if transfers.len() == previous_count {
                break;
            }
        }
        let expected_count = self.log.count_transfers() + transfers.len();
        self.log
            .append_block(START_UNIX_MS + self.now_ms, &transfers);
        self.duplicate_count += expected_count - self.log.count_transfers();
        for ((from, tag), transfer) in submissions.into_iter().zip(transfers) {
            let answer = Answer::Receipt(
                self.log
                    .find_receipt(transfer.to_ref().compute_key())
                    .unwrap(),
            );
            let mut due_ms = self.now_ms + self.commit_ms;
            if self.behaviors[from.as_usize()] == Behavior::DelayingReceipts {
                due_ms += tag % 120 * 100;
            }
            self.inputs
                .entry(due_ms)
                .or_default()
                .push(Input::Answer { from, tag, answer });
        }
    }
}
