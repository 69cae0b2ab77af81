//! Draws random faults for the named scenarios.

use fastrand::Rng;
use morrow_types::get_fault_count;

use super::{Fault, FaultKind, LinkFault, Scenario};
use crate::random::{create_stream, draw_subset};
use crate::trace::MESSAGE_LABELS;

/// Faults start in this share of the run's nominal length. The rest tests liveness.
const FAULT_PHASE_PERCENT: u64 = 60;
/// Bounds the schedule of a very long run.
const MAX_FAULT_PHASE_MS: u64 = 3_600_000;

/// Draws a restart or a partition of honest validators, which starts within the nominal length of
/// `scenario`. Their number is often at a threshold of the protocol.
pub(crate) fn draw_outage(random: &mut Rng, scenario: &Scenario) -> Fault {
    let (honest, fault_count) = (scenario.list_honest(), get_fault_count(scenario.validators));
    let counts = [
        1,
        fault_count,
        fault_count + 1,
        random.usize(1..=honest.len()),
    ];
    let count = counts[random.usize(..counts.len())];
    let nominal_ms = scenario.get_nominal_duration_ms().min(MAX_FAULT_PHASE_MS);
    let (kind, max_duration_ms) = match random.u8(..4) {
        0 => (FaultKind::Crash {}, 2_000),
        1 => (
            FaultKind::PowerLoss {
                after_steps: None,
                after_message: None,
            },
            2_000,
        ),
        _ => (
            FaultKind::Partition {
                one_way: random.u8(..3) == 0,
            },
            nominal_ms / 2,
        ),
    };
    Fault {
        at_ms: random.u64(..=nominal_ms * FAULT_PHASE_PERCENT / 100),
        duration_ms: 20 + random.u64(..=max_duration_ms),
        validators: draw_subset(random, &honest, count),
        kind,
    }
}

pub(super) struct ScheduleBuilder {
    pub scenario: Scenario,
    pub random: Rng,
    /// The earliest start of a further fault.
    start_ms: u64,
    fault_phase_ms: u64,
}

impl ScheduleBuilder {
    pub fn new(scenario: Scenario) -> Self {
        let nominal_ms = scenario.views * scenario.protocol.block_interval_ms;
        Self {
            random: create_stream(scenario.seed, "schedule"),
            fault_phase_ms: (nominal_ms * FAULT_PHASE_PERCENT / 100).min(MAX_FAULT_PHASE_MS),
            start_ms: 0,
            scenario,
        }
    }

    pub fn finish(mut self) -> Scenario {
        self.scenario.faults.sort_by_key(|fault| fault.at_ms);
        self.scenario
    }

    pub fn get_fault_count(&self) -> usize {
        get_fault_count(self.scenario.validators)
    }

    pub fn draw_honest(&mut self, count: usize) -> Vec<u16> {
        draw_subset(&mut self.random, &self.scenario.list_honest(), count)
    }

    /// Makes clients repeat transfers and reuse ids.
    pub fn enable_retries(&mut self) {
        self.scenario.load.repeat_percent = 10;
        self.scenario.load.conflict_percent = 5;
    }

    /// Calls `add` once per `mean_gap_ms` of the fault phase, and at least once.
    pub fn add_repeatedly(&mut self, mean_gap_ms: u64, mut add: impl FnMut(&mut Self)) {
        for _ in 0..(self.fault_phase_ms / mean_gap_ms).max(1) {
            add(self);
        }
    }

    /// Adds `kind` at one honest validator, at a few or at many.
    pub fn add_fault(&mut self, kind: FaultKind) {
        let limits = [1, self.get_fault_count() + 1, self.scenario.validators];
        let limit = limits[self.random.usize(..3)];
        let count = self.random.usize(1..=limit);
        let validators = self.draw_honest(count);
        self.push_fault(validators, kind);
    }

    pub fn add_partition(&mut self) {
        let validators = self.draw_processes(self.scenario.count_processes() - 1);
        let one_way = self.random.u8(..3) == 0;
        self.push_fault(validators, FaultKind::Partition { one_way });
    }

    /// Adds either noise on every link, or an attack on some kinds of message between two groups.
    pub fn add_link_fault(&mut self) {
        let process_count = self.scenario.count_processes();
        let mut validators = (0..process_count as u16).collect();
        let mut link = LinkFault::default();
        if self.random.u8(..3) == 0 {
            link.loss_percent = self.random.u8(..40);
            link.duplicate_percent = self.random.u8(..20);
            link.jitter_ms = self.random.u64(..800);
        } else {
            let labels = MESSAGE_LABELS
                .into_iter()
                .filter(|_| self.random.u8(..3) == 0);
            link.messages = labels.map(str::to_owned).collect();
            link.to = self.draw_processes(process_count);
            if self.random.bool() {
                validators = self.draw_processes(process_count);
            }
            if self.random.bool() {
                link.loss_percent = 100
            } else {
                link.delay_ms = self.random.u64(50..2_500)
            }
        }
        self.push_fault(validators, FaultKind::Link(link));
    }

    pub fn add_power_loss(&mut self) {
        let after_steps = Some(self.random.u32(..30));
        self.add_fault(FaultKind::PowerLoss {
            after_steps,
            after_message: None,
        });
    }

    pub fn add_cluster_power_loss(&mut self) {
        let mut validators = self.scenario.list_honest();
        self.random.shuffle(&mut validators);
        let after_steps = Some(self.random.u32(..30));
        self.push_fault(
            validators,
            FaultKind::PowerLoss {
                after_steps,
                after_message: None,
            },
        );
    }

    /// Cuts the whole cluster's power just after the next vote of `kind`, before any peer has it.
    /// Faults that are drawn later start after this one.
    pub fn add_power_loss_after_vote(&mut self, kind: &str) {
        // Longer than a block interval, so that such a vote is sent.
        let (at_ms, duration_ms) = (self.start_ms + self.random.u64(500..900), 1_300);
        let kind = FaultKind::PowerLoss {
            after_steps: None,
            after_message: Some(kind.to_owned()),
        };
        let validators = self.scenario.list_honest();
        self.scenario.faults.push(Fault {
            at_ms,
            duration_ms,
            validators,
            kind,
        });
        self.start_ms = at_ms + duration_ms;
    }

    pub fn add_slow_disk(&mut self) {
        let sync_ms = self.random.u64(5..400);
        self.add_fault(FaultKind::SlowDisk { sync_ms });
    }

    pub fn add_clock_skew(&mut self) {
        let limit_ms = [1_000, 10_000, 3_600_000][self.random.usize(..3)];
        let offset_ms = self.random.i64(-limit_ms..=limit_ms);
        let count = self.random.usize(1..=self.get_fault_count());
        let validators = self.draw_honest(count);
        self.push_fault(validators, FaultKind::ClockSkew { offset_ms });
    }

    /// Rolls back, wipes or corrupts the disks of some of `victims`.
    pub fn add_state_loss(&mut self, victims: &[u16]) {
        let count = self.random.usize(1..=victims.len());
        let validators = draw_subset(&mut self.random, victims, count);
        let (at_ms, duration_ms) = self.draw_interval();
        let kind = match self.random.u8(..5) {
            0 => FaultKind::Wipe {},
            1 => FaultKind::Corruption {
                bit_count: self.random.u8(1..=4),
            },
            choice => FaultKind::Rollback {
                backup_age_ms: self.random.u64(..=at_ms),
                recover: choice == 2,
            },
        };
        self.scenario.faults.push(Fault {
            at_ms,
            duration_ms,
            validators,
            kind,
        });
    }

    /// Fills the fault phase with partitions that separate the two processes of every twin.
    /// Every second one splits the others evenly, which is the best case for a fork.
    pub fn add_twin_partitions(&mut self) {
        let honest_count = self.scenario.list_honest().len();
        // The delay lets both processes finish their restart protocol and start to vote.
        let (mut at_ms, mut is_even) = (500, true);
        while at_ms < self.fault_phase_ms {
            let count = if is_even {
                honest_count / 2
            } else {
                self.random.usize(..honest_count)
            };
            let mut validators = self.draw_honest(count);
            for (twin_index, &first) in self.scenario.twins.iter().enumerate() {
                let second = (self.scenario.validators + twin_index) as u16;
                validators.push(if self.random.bool() { first } else { second });
            }
            let duration_ms = self.random.u64(1_000..6_000);
            let kind = FaultKind::Partition { one_way: false };
            self.scenario.faults.push(Fault {
                at_ms,
                duration_ms,
                validators,
                kind,
            });
            (at_ms, is_even) = (at_ms + duration_ms, !is_even);
        }
    }

    pub fn draw_processes(&mut self, max_count: usize) -> Vec<u16> {
        let processes: Vec<u16> = (0..self.scenario.count_processes() as u16).collect();
        let count = self.random.usize(1..=max_count);
        draw_subset(&mut self.random, &processes, count)
    }

    /// Returns a start and a duration. Most faults are shorter than a few views.
    pub fn draw_interval(&mut self) -> (u64, u64) {
        let max_duration_ms = [300, 2_000, 2_000, 7_000][self.random.usize(..4)];
        (
            self.random
                .u64(self.start_ms..=self.fault_phase_ms.max(self.start_ms)),
            self.random.u64(20..max_duration_ms),
        )
    }

    fn push_fault(&mut self, validators: Vec<u16>, kind: FaultKind) {
        let (at_ms, duration_ms) = self.draw_interval();
        self.scenario.faults.push(Fault {
            at_ms,
            duration_ms,
            validators,
            kind,
        });
    }
}
