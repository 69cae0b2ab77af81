//! The named scenarios. The seed picks the faulty validators and the fault schedule.

use morrow_adversary::Behavior;
use morrow_types::{DATA_BUDGETS, DEFAULT_DATA_BUDGET, MAX_MEMO_BYTES, get_fault_count};
use serde::Serialize;

use super::schedule::ScheduleBuilder;
use super::validate::check_name;
use super::{FaultKind, Scenario, ScenarioError, attacks, operations};
use crate::adversary::list_behaviors;
use crate::random::draw_subset;

/// An entry of `sim list`.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct BuiltinScenario {
    /// The value of `--scenario`.
    pub name: &'static str,
    /// What happens in it.
    pub description: &'static str,
}

/// A burst that costs its bank's validator this much upload is erasure-coded, and its block is
/// fetched in several chunks.
const BURST_UPLOAD_BYTES: usize = 36 << 20;
const BURST_PERIOD_SECONDS: u64 = 12;

type Generator = fn(&mut ScheduleBuilder);

const GENERATORS: [(&str, &str, Generator); 18] = [
    ("honest", "no faults", |_| {}),
    ("crashed", "f validators never start", generate_crashed),
    (
        "partition",
        "two-way and one-way partitions, then loss and reordering",
        generate_partition,
    ),
    (
        "twins",
        "f keys each run in two processes, on opposite sides of partitions",
        generate_twins,
    ),
    (
        "power-loss",
        "power cuts of single validators and of the whole cluster",
        generate_power_loss,
    ),
    (
        "disk-rollback",
        "up to f disks are rolled back, wiped or corrupted",
        generate_disk_rollback,
    ),
    (
        "clock-step",
        "the clocks of a quorum or of all step forward or back, with retention on",
        operations::generate_clock_step,
    ),
    (
        "silent-connection",
        "connections lose everything until the transport replaces them",
        operations::generate_silent_connection,
    ),
    (
        "blocked-sync",
        "syncs of one log or of both block, at few validators or at all",
        operations::generate_blocked_sync,
    ),
    (
        "rolling-wipe",
        "validators are wiped in turn, each once it reports that it is safe to stop",
        operations::generate_rolling_wipe,
    ),
    (
        "reconfigure",
        "members join and leave, under attacks on each handover",
        super::change::generate_reconfigure,
    ),
    (
        "upgrade",
        "reconfigure, with changes that switch every member to another binary",
        super::upgrade::generate_upgrade,
    ),
    (
        "withhold-upgrade",
        "f members give the certificate of an upgrade's handover to only a few",
        super::upgrade::generate_withheld_upgrade,
    ),
    (
        "exclude-leaders-then-withhold",
        "exclude-leaders during 100 s of partitions, then withhold-votes",
        attacks::generate_leader_exclusion,
    ),
    (
        "flood-votes-slow",
        "flood-votes on machines with two workers, some of them four times slower",
        attacks::generate_slow_vote_flood,
    ),
    (
        "hostile-outages",
        "f validators run a random behavior during a few restarts and partitions",
        attacks::generate_hostile_outages,
    ),
    (
        "slow-links",
        "f validators run a random behavior, and the honest ones are almost the delay bound apart",
        attacks::generate_slow_links,
    ),
    (
        "chaos",
        "the seed picks the adversary, the faults, member changes, the load and the pace",
        generate_chaos,
    ),
];

/// Returns every named scenario: those without an adversary, then one per behavior.
pub fn list_scenarios() -> Vec<BuiltinScenario> {
    let generated = GENERATORS
        .iter()
        .map(|(name, description, _)| (*name, *description));
    let entries = generated.chain(list_behaviors());
    entries
        .map(|(name, description)| BuiltinScenario { name, description })
        .collect()
}

impl Scenario {
    /// Builds the scenario that `name` denotes for this seed and size.
    pub fn generate(
        name: &str,
        seed: u64,
        validators: usize,
        views: u64,
    ) -> Result<Self, ScenarioError> {
        let names: Vec<_> = list_scenarios().iter().map(|entry| entry.name).collect();
        check_name("scenario", name, &names)?;
        let scenario = Self {
            name: name.to_owned(),
            seed,
            validators,
            views,
            ..Self::default()
        };
        scenario.validate()?;
        let mut builder = ScheduleBuilder::new(scenario);
        match GENERATORS
            .iter()
            .find(|(entry_name, ..)| *entry_name == name)
        {
            Some((_, _, generate)) => generate(&mut builder),
            None => {
                let behavior = name.parse().expect("every other listed name is a behavior");
                attacks::generate_behavior(&mut builder, behavior);
            }
        }
        Ok(builder.finish())
    }
}

fn generate_crashed(builder: &mut ScheduleBuilder) {
    builder.scenario.crashed = builder.draw_honest(builder.get_fault_count());
}

fn generate_partition(builder: &mut ScheduleBuilder) {
    builder.enable_retries();
    builder.add_repeatedly(4_000, ScheduleBuilder::add_partition);
    builder.add_repeatedly(8_000, ScheduleBuilder::add_link_fault);
}

fn generate_twins(builder: &mut ScheduleBuilder) {
    builder.scenario.twins = builder.draw_honest(builder.get_fault_count());
    builder.add_twin_partitions();
}

fn generate_power_loss(builder: &mut ScheduleBuilder) {
    builder.enable_retries();
    for kind in ["notarize", "notarize", "finalize"] {
        builder.add_power_loss_after_vote(kind);
    }
    builder.add_repeatedly(3_000, ScheduleBuilder::add_power_loss);
    builder.add_repeatedly(7_000, ScheduleBuilder::add_cluster_power_loss);
    builder.add_repeatedly(7_000, ScheduleBuilder::add_slow_disk);
    builder.add_repeatedly(9_000, |builder| builder.add_fault(FaultKind::DiskError {}));
}

fn generate_disk_rollback(builder: &mut ScheduleBuilder) {
    builder.enable_retries();
    let victims = builder.draw_honest(builder.get_fault_count());
    builder.add_repeatedly(4_000, |builder| builder.add_state_loss(&victims));
    builder.add_repeatedly(12_000, ScheduleBuilder::add_partition);
    builder.add_repeatedly(12_000, ScheduleBuilder::add_power_loss);
}

/// Enables each kind of fault in about half of the seeds, because a fault that is always present
/// can mask the bugs that another would expose.
fn generate_chaos(builder: &mut ScheduleBuilder) {
    draw_chaos_settings(builder);
    let min_member_count = match builder.random.u8(..4) {
        0 => super::change::draw_changes(builder, 0),
        _ => builder.scenario.validators,
    };
    let victims = assign_chaos_roles(builder, get_fault_count(min_member_count));
    if builder.scenario.load.burst_size == 1 && builder.random.u8(..8) == 0 {
        attacks::add_saturation(builder);
    }
    if !builder.scenario.twins.is_empty() {
        builder.add_twin_partitions();
    }
    if !victims.is_empty() {
        builder.add_repeatedly(6_000, |builder| builder.add_state_loss(&victims));
    }
    let generators: [(u64, Generator); 11] = [
        (6_000, ScheduleBuilder::add_partition),
        (3_000, ScheduleBuilder::add_link_fault),
        (5_000, ScheduleBuilder::add_power_loss),
        (12_000, ScheduleBuilder::add_cluster_power_loss),
        (6_000, ScheduleBuilder::add_slow_disk),
        (6_000, ScheduleBuilder::add_clock_skew),
        (6_000, |builder| builder.add_fault(FaultKind::Crash {})),
        (6_000, |builder| builder.add_fault(FaultKind::Pause {})),
        (9_000, |builder| builder.add_fault(FaultKind::DiskError {})),
        (18_000, operations::add_silent_connection),
        (9_000, operations::add_blocked_sync),
    ];
    for (mean_gap_ms, generate) in generators {
        if builder.random.bool() {
            builder.add_repeatedly(mean_gap_ms, generate);
        }
    }
    if builder.random.u8(..4) == 0 {
        operations::add_clock_step(builder, 7_000);
    }
    if !victims.is_empty() && builder.random.bool() {
        operations::add_rolling_wipe(builder, victims);
    }
    limit_stored_bytes(&mut builder.scenario);
}

/// Every validator that a fault restarts keeps its disk in memory, and hostile lanes can fill it at
/// the rate of the data budget. A large or long run therefore gets a lower budget to saturate.
fn limit_stored_bytes(scenario: &mut Scenario) {
    let budget = scenario.get_max_unshared_budget();
    if scenario.has_bulk_data() && budget < DEFAULT_DATA_BUDGET {
        (scenario.protocol.data_budget).get_or_insert(budget.max(*DATA_BUDGETS.start()));
    }
}

fn draw_chaos_settings(builder: &mut ScheduleBuilder) {
    builder.enable_retries();
    let (scenario, random) = (&mut builder.scenario, &mut builder.random);
    scenario.protocol.block_interval_ms = [1_000, 1_000, 500, 200][random.usize(..4)];
    scenario.protocol.transfer_lifetime_ms = [300_000, 8_000][random.usize(..2)];
    (scenario.load.stale_percent, scenario.load.invalid_percent) = (5, 3);
    // Rare, because such a run costs as much as a hundred others.
    if random.u8(..100) < 2 {
        let burst_size = BURST_UPLOAD_BYTES / (scenario.validators * MAX_MEMO_BYTES);
        scenario.load.memo_bytes = MAX_MEMO_BYTES;
        scenario.load.burst_size = burst_size as u64;
        scenario.load.rate = (burst_size as u64 / BURST_PERIOD_SECONDS).max(1);
    }
}

/// Splits at most `fault_count` validators among the faulty roles, and returns those that will lose state.
fn assign_chaos_roles(builder: &mut ScheduleBuilder, fault_count: usize) -> Vec<u16> {
    let count = [fault_count, builder.random.usize(..=fault_count)][builder.random.usize(..2)];
    let roles = draw_subset(&mut builder.random, &[0, 0, 0, 1, 2, 3, 3], 2);
    let mut victims = Vec::new();
    for validator in builder.draw_honest(count) {
        match roles[builder.random.usize(..2)] {
            0 => builder.scenario.byzantine.push(validator),
            1 => builder.scenario.twins.push(validator),
            2 => builder.scenario.crashed.push(validator),
            _ => victims.push(validator),
        }
    }
    if !builder.scenario.byzantine.is_empty() {
        let behavior = builder.random.choice(Behavior::ALL);
        builder.scenario.behavior = behavior.map(Behavior::to_string);
    }
    victims
}
