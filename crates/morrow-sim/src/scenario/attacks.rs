//! The named scenarios with an adversary, and the faults, machines or load that each attack needs.

use morrow_adversary::{Behavior, Parameter, Phase, Strategy};

use super::schedule::{ScheduleBuilder, draw_outage};
use super::{DEFAULT_VALIDATOR_COUNT, Fault, FaultKind, Sharing};

/// Transfers per second at 150 validators. The busiest bank then stays below an equal share of
/// 20,000, so it must be served in full.
const STARVATION_RATE: usize = 400;
/// The slowest machine then receives 45 MB/s, as the slowest of 150 real ones did. The network
/// thread's costs alone would let it keep up with saturated lanes, which the real one does not.
const SATURATION_INGRESS_MBIT_S: u64 = 720;
/// Transfers per second at 150 validators that give a p99 within a few minutes.
const SAMPLING_RATE: usize = 20;
/// The lengths of the consecutive partitions of `exclude-leaders-then-withhold`.
const PARTITION_SECONDS: [u64; 9] = [55, 5, 5, 5, 5, 5, 5, 5, 5];
/// A link of `slow-links` in percent of Δ. The checks and a sync take most of the rest.
const SLOW_LINK_PERCENT: u64 = 88;
/// More views than pass during those partitions.
const EXCLUSION_VIEW_COUNT: u32 = 600;

/// Scales `reference_rate`, which is for 150 validators, to the scenario's size.
fn set_rate(builder: &mut ScheduleBuilder, reference_rate: usize) {
    let scenario = &mut builder.scenario;
    let rate = reference_rate * scenario.validators / DEFAULT_VALIDATOR_COUNT;
    scenario.load.rate = scenario.load.rate.max(rate as u64);
}

/// Lets f validators run `behavior`.
pub(super) fn generate_behavior(builder: &mut ScheduleBuilder, behavior: Behavior) {
    builder.scenario.behavior = Some(behavior.to_string());
    builder.scenario.network.is_adversary_everywhere = behavior.is_timed();
    builder.scenario.byzantine = builder.draw_honest(builder.get_fault_count());
    if behavior == Behavior::SaturateLanes {
        builder.scenario.network.ingress_mbit_s = Some(SATURATION_INGRESS_MBIT_S);
    }
    match behavior {
        Behavior::SaturateLanes
        | Behavior::SaturatePulsed
        | Behavior::SaturateWithhold
        | Behavior::SaturateUnpaced
        | Behavior::WithholdShards
        | Behavior::ReleaseBacklog => {
            // Its data would fill the memory with one data log per validator.
            builder.scenario.sharing = Some(Sharing::Blocks);
        }
        Behavior::StarveUpload => set_rate(builder, STARVATION_RATE),
        Behavior::DelayReports | Behavior::FloodVotes => set_rate(builder, SAMPLING_RATE),
        _ => {}
    }
}

pub(super) fn generate_slow_vote_flood(builder: &mut ScheduleBuilder) {
    generate_behavior(builder, Behavior::FloodVotes);
    builder.scenario.machine.worker_count = 2;
    builder.scenario.machine.max_cpu_time_percent = 400;
}

/// Partitions one honest validator at a time, from 3 s to 106 s. At 150 validators the run lasts 300 s.
pub(super) fn generate_leader_exclusion(builder: &mut ScheduleBuilder) {
    let create_phase = |(view_count, behavior)| Phase {
        view_count,
        leaders: vec![behavior],
        ..Phase::default()
    };
    let phases = [
        (EXCLUSION_VIEW_COUNT, Behavior::ExcludeLeaders),
        (u32::MAX, Behavior::WithholdVotes),
    ];
    let mut strategy = Strategy::from(Behavior::ExcludeLeaders);
    strategy.phases = phases.map(create_phase).into();
    builder.scenario.strategy = Some(strategy);
    builder.scenario.byzantine = builder.draw_honest(builder.get_fault_count());
    builder.scenario.duration_seconds = 2 * builder.scenario.validators as u64;
    set_rate(builder, SAMPLING_RATE);
    let targets = builder.draw_honest(PARTITION_SECONDS.len());
    let mut at_ms = 3_000;
    for (target, seconds) in targets.into_iter().cycle().zip(PARTITION_SECONDS) {
        builder.scenario.faults.push(Fault {
            at_ms,
            duration_ms: seconds * 1_000,
            validators: vec![target],
            kind: FaultKind::Partition { one_way: false },
        });
        at_ms += (seconds + 1) * 1_000;
    }
}

/// Unlike `chaos`, this draws so few faults that the state which an attack has prepared survives
/// until one of them, and that their aftermath is not erased by the next.
pub(super) fn generate_hostile_outages(builder: &mut ScheduleBuilder) {
    let behaviors = crate::list_search_behaviors();
    let behavior = behaviors[builder.random.usize(..behaviors.len())];
    generate_behavior(builder, behavior);
    // This is the only behavior that reacts to a restart, so it runs beside half of the others.
    if let Some(mut strategy) = builder
        .scenario
        .get_strategy()
        .filter(|_| builder.random.bool())
    {
        strategy.phases[0].lanes.push(Behavior::SelectiveDelivery);
        (builder.scenario.behavior, builder.scenario.strategy) = (None, Some(strategy));
    }
    for _ in 0..builder.random.u8(1..=3) {
        let fault = draw_outage(&mut builder.random, &builder.scenario);
        builder.scenario.faults.push(fault);
    }
}

/// The worst network that the protocol allows: each honest validator is nearly Δ from every other,
/// and the adversary is next to all of them. A timeout that lacks one delay fails only here.
pub(super) fn generate_slow_links(builder: &mut ScheduleBuilder) {
    let behaviors = Vec::from_iter(Behavior::ALL.iter().filter(|behavior| behavior.is_timed()));
    let behavior = *behaviors[builder.random.usize(..behaviors.len())];
    generate_behavior(builder, behavior);
    let scenario = &mut builder.scenario;
    let (sites, round_trip_ms) = (
        0..scenario.validators,
        scenario.protocol.delay_bound_ms * 2 * SLOW_LINK_PERCENT / 100,
    );
    let create_row = |from| {
        sites
            .clone()
            .map(|to| round_trip_ms * u64::from(from != to))
            .collect()
    };
    scenario.network.round_trip_ms = sites.clone().map(create_row).collect();
    // Further delays would exceed Δ.
    scenario.network.delay_spike_ppm = 0;
    scenario.machine.slow_machine_percent = 0;
    scenario.machine.disk_stall_interval_ms = 0;
    scenario.machine.preemption_percent = 0;
    // With a short term, hostile leaders keep reaching guarded views.
    scenario.timing.get_or_insert_default().skip_views = 16;
}

/// Lets the hostile validators, if there are any, saturate their lanes beside their behavior. The
/// data budget is the lowest one, so that saturation takes little data.
pub(super) fn add_saturation(builder: &mut ScheduleBuilder) {
    let (scenario, budget) = (&mut builder.scenario, *morrow_types::DATA_BUDGETS.start());
    let Some(mut strategy) = scenario.get_strategy() else {
        return;
    };
    strategy.phases[0].lanes.push(Behavior::SaturateLanes);
    (strategy.parameters).insert(Parameter::SaturationWindowKib, (budget >> 10) as u32);
    if strategy.validate().is_ok() {
        (scenario.behavior, scenario.strategy) = (None, Some(strategy));
        scenario.protocol.data_budget = Some(budget);
    }
}
