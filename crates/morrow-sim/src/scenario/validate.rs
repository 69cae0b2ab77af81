//! The limits on a scenario.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use morrow_adversary::{Strategy, StrategyError};
use morrow_types::{GenesisError, MAX_MEMO_BYTES, MAX_VALIDATORS, MIN_VALIDATORS};

use super::{Fault, FaultKind, Scenario};
use crate::trace::list_message_labels;

/// One year, which keeps every sum of times far from overflow.
const MAX_TIME_MS: u64 = 365 * 24 * 3_600_000;
const MAX_FAULT_COUNT: u64 = 100_000;

/// A reason why a scenario cannot run.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ScenarioError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error(transparent)]
    Protocol(#[from] GenesisError),
    #[error("cannot create the shared block store in the temporary directory (TMPDIR): {0}")]
    SharedBlocks(#[from] morrow_storage::StorageError),
    #[error("{name} is {value}, expected {} to {}", .range.start(), .range.end())]
    OutOfRange {
        name: &'static str,
        value: u64,
        range: RangeInclusive<u64>,
    },
    #[error("{name} is {value:?}, expected one of: {}", .expected.join(", "))]
    UnknownName {
        name: &'static str,
        value: String,
        expected: Vec<String>,
    },
    #[error("validator {0} is listed more than once in byzantine, twins and crashed")]
    RepeatedValidator(u16),
    #[error("behavior and byzantine must be set together")]
    IncompleteAdversary,
    #[error("strategy requires byzantine to be set, and behavior to be unset")]
    MisplacedStrategy,
    #[error("byzantine is empty, expected the validators whose strategies are searched")]
    NoAdversary,
    #[error(transparent)]
    Strategy(#[from] StrategyError),
    #[error("faults[{index}]: {cause}")]
    InvalidFault {
        index: usize,
        cause: Box<ScenarioError>,
    },
}

impl Scenario {
    /// Checks every value against its limit. It permits more than f faulty validators.
    pub fn validate(&self) -> Result<(), ScenarioError> {
        let size_range = MIN_VALIDATORS as u64..=MAX_VALIDATORS as u64;
        check_range("validators", self.validators as u64, size_range)?;
        check_range("views", self.views, 1..=100_000_000)?;
        self.to_parameters().validate()?;
        if let Some(budget) = self.protocol.data_budget {
            check_range("data_budget", budget, morrow_types::DATA_BUDGETS)?;
        }
        for &(index, weight) in &self.protocol.lane_weights {
            check_range(
                "a validator in lane_weights",
                index.into(),
                0..=self.validators as u64 - 1,
            )?;
            check_range(
                "a weight in lane_weights",
                weight.into(),
                morrow_types::LANE_WEIGHTS,
            )?;
        }
        self.validate_roles()?;
        self.validate_environment()?;
        self.validate_load()?;
        self.validate_changes(MAX_TIME_MS)?;
        check_range(
            "the number of faults",
            self.faults.len() as u64,
            0..=MAX_FAULT_COUNT,
        )?;
        self.faults
            .iter()
            .enumerate()
            .try_for_each(|(index, fault)| {
                let to_error = |cause| ScenarioError::InvalidFault {
                    index,
                    cause: Box::new(cause),
                };
                self.validate_fault(fault).map_err(to_error)
            })
    }

    fn validate_roles(&self) -> Result<(), ScenarioError> {
        let mut faulty = BTreeSet::new();
        for &index in self
            .byzantine
            .iter()
            .chain(&self.twins)
            .chain(&self.crashed)
        {
            check_range(
                "a validator index",
                index.into(),
                0..=self.validators as u64 - 1,
            )?;
            if !faulty.insert(index) {
                return Err(ScenarioError::RepeatedValidator(index));
            }
        }
        let count_range = 0..=self.validators as u64 - 1;
        check_range(
            "the number of faulty validators",
            faulty.len() as u64,
            count_range,
        )?;
        if self.strategy.is_some() && (self.behavior.is_some() || self.byzantine.is_empty()) {
            return Err(ScenarioError::MisplacedStrategy);
        }
        self.strategy.iter().try_for_each(Strategy::validate)?;
        if self.strategy.is_none() && self.behavior.is_none() != self.byzantine.is_empty() {
            return Err(ScenarioError::IncompleteAdversary);
        }
        let behaviors = crate::adversary::list_behaviors();
        let names: Vec<_> = behaviors.iter().map(|(name, _)| *name).collect();
        self.behavior
            .iter()
            .try_for_each(|behavior| check_name("behavior", behavior, &names))
    }

    fn validate_environment(&self) -> Result<(), ScenarioError> {
        let site_count = self.network.round_trip_ms.len() as u64;
        check_range("the number of rows in round_trip_ms", site_count, 1..=64)?;
        for row in &self.network.round_trip_ms {
            let name = "the length of a row of round_trip_ms";
            check_range(name, row.len() as u64, site_count..=site_count)?;
            row.iter()
                .try_for_each(|ms| check_range("round_trip_ms", *ms, 0..=60_000))?;
        }
        for label in &self.network.disabled_messages {
            check_name("disabled_messages", label, &list_message_labels())?;
        }
        check_range("jitter_us", self.network.jitter_us, 0..=10_000_000)?;
        check_range(
            "bandwidth_mbit_s",
            self.network.bandwidth_mbit_s,
            1..=1_000_000,
        )?;
        let (network, machine) = (&self.network, &self.machine);
        check_range(
            "delay_spike_ppm",
            network.delay_spike_ppm.into(),
            0..=1_000_000,
        )?;
        check_range(
            "ingress_mbit_s",
            network.ingress_mbit_s.unwrap_or(1),
            1..=1_000_000,
        )?;
        check_range(
            "max_ingress_control_delay_ms",
            network.max_ingress_control_delay_ms,
            0..=10_000,
        )?;
        check_range("max_delay_spike_ms", network.max_delay_spike_ms, 0..=10_000)?;
        check_range(
            "packet_loss_ppm",
            network.packet_loss_ppm.into(),
            0..=200_000,
        )?;
        check_range(
            "poll_interval_us",
            network.poll_interval_us.unwrap_or(0),
            0..=1_000_000,
        )?;
        check_range("packet_bytes", network.packet_bytes, 576..=65_535)?;
        check_range(
            "slow_machine_percent",
            machine.slow_machine_percent.into(),
            0..=100,
        )?;
        check_range(
            "max_cpu_time_percent",
            machine.max_cpu_time_percent,
            100..=10_000,
        )?;
        check_range(
            "disk_stall_interval_ms",
            machine.disk_stall_interval_ms,
            0..=MAX_TIME_MS,
        )?;
        check_range("max_disk_stall_ms", machine.max_disk_stall_ms, 0..=60_000)?;
        check_range("worker_count", self.machine.worker_count as u64, 1..=256)?;
        check_range(
            "cpu_steal_percent",
            machine.cpu_steal_percent.into(),
            0..=99,
        )?;
        check_range(
            "preemption_percent",
            machine.preemption_percent.into(),
            0..=60,
        )?;
        check_range("packet_cost_ns", machine.packet_cost_ns, 0..=100_000_000)?;
        check_range(
            "kibibyte_cost_ns",
            machine.kibibyte_cost_ns,
            0..=100_000_000,
        )?;
        check_range(
            "sync_jitter_percent",
            machine.sync_jitter_percent.into(),
            0..=100,
        )?;
        check_range("sync_us", self.machine.sync_us, 0..=10_000_000)?;
        check_range(
            "clock_error_ms",
            self.machine.clock_error_ms.into(),
            0..=3_600_000,
        )
    }

    fn validate_load(&self) -> Result<(), ScenarioError> {
        let load = &self.load;
        check_range("rate", load.rate, 0..=1_000_000)?;
        check_range("initial_rate", load.initial_rate, 0..=1_000_000)?;
        check_range("flood_rate", load.flood_rate, 0..=1_000_000)?;
        check_range("step_at_ms", load.step_at_ms, 0..=MAX_TIME_MS)?;
        check_range("warmup_ms", load.warmup_ms, 0..=MAX_TIME_MS)?;
        check_range("timeout_ms", load.timeout_ms.unwrap_or(1), 1..=MAX_TIME_MS)?;
        let interval_ms = load.report_interval_ms.unwrap_or(MAX_TIME_MS);
        check_range("report_interval_ms", interval_ms, 100..=MAX_TIME_MS)?;
        let busiest_bank = load.busiest_bank.unwrap_or(0).into();
        check_range("busiest_bank", busiest_bank, 0..=self.validators as u64 - 1)?;
        check_range("burst_size", load.burst_size, 1..=100_000)?;
        check_range(
            "memo_bytes",
            load.memo_bytes as u64,
            0..=MAX_MEMO_BYTES as u64,
        )?;
        check_range(
            "busiest_bank_percent",
            load.busiest_bank_percent.into(),
            0..=100,
        )?;
        check_range("repeat_percent", load.repeat_percent.into(), 0..=100)?;
        check_range("conflict_percent", load.conflict_percent.into(), 0..=100)?;
        check_range("invalid_percent", load.invalid_percent.into(), 0..=100)?;
        check_range("stale_percent", load.stale_percent.into(), 0..=100)
    }

    fn validate_fault(&self, fault: &Fault) -> Result<(), ScenarioError> {
        let process_count = self.count_processes() as u64;
        let check_time = |name, time_ms| check_range(name, time_ms, 0..=MAX_TIME_MS);
        let check_indexes = |indexes: &[u16]| {
            let check = |index: &u16| {
                check_range(
                    "a validator index",
                    u64::from(*index),
                    0..=process_count - 1,
                )
            };
            indexes.iter().try_for_each(check)
        };
        check_time("at_ms", fault.at_ms)?;
        check_range("duration_ms", fault.duration_ms, 1..=MAX_TIME_MS)?;
        check_range(
            "the length of validators",
            fault.validators.len() as u64,
            1..=process_count,
        )?;
        check_indexes(&fault.validators)?;
        match &fault.kind {
            FaultKind::Link(link) => {
                check_indexes(&link.to)?;
                check_range("loss_percent", link.loss_percent.into(), 0..=100)?;
                check_range("duplicate_percent", link.duplicate_percent.into(), 0..=100)?;
                check_time("delay_ms", link.delay_ms)?;
                check_time("jitter_ms", link.jitter_ms)?;
                let check_label =
                    |label: &String| check_name("messages", label, &list_message_labels());
                link.messages.iter().try_for_each(check_label)
            }
            FaultKind::PowerLoss {
                after_message: Some(label),
                ..
            } => check_name("after_message", label, &list_message_labels()),
            FaultKind::Rollback { backup_age_ms, .. } => {
                check_range("backup_age_ms", *backup_age_ms, 0..=fault.at_ms)
            }
            FaultKind::ClockSkew { offset_ms } => check_time("offset_ms", offset_ms.unsigned_abs()),
            FaultKind::SilentConnection { to, .. } => check_indexes(to),
            FaultKind::RollingWipe { downtime_ms, .. } => check_time("downtime_ms", *downtime_ms),
            FaultKind::SlowDisk { sync_ms } => check_time("sync_ms", *sync_ms),
            _ => Ok(()),
        }
    }
}

pub(super) fn check_range(
    name: &'static str,
    value: u64,
    range: RangeInclusive<u64>,
) -> Result<(), ScenarioError> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(ScenarioError::OutOfRange { name, value, range })
}

pub(super) fn check_name(
    name: &'static str,
    value: &str,
    expected: &[&str],
) -> Result<(), ScenarioError> {
    if expected.contains(&value) {
        return Ok(());
    }
    let expected = expected.iter().map(|name| (*name).to_owned()).collect();
    Err(ScenarioError::UnknownName {
        name,
        value: value.to_owned(),
        expected,
    })
}
