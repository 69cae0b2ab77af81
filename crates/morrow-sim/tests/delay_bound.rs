//! Δ covers one link delay and one sync, however it is divided between the two.

mod common;

use common::{disable_delay_estimate, generate, sweep_without_violation};

/// It leaves 7 ms of Δ for jitter, signing and the check of the shares.
const STEP_MS: u64 = 93;

#[test]
fn no_honest_view_fails_if_a_link_and_a_sync_together_take_just_under_the_delay_bound() {
    for sync_ms in [92, 50, 20] {
        sweep_without_violation(12, |seed| {
            let name = ["honest", "crashed", "withhold-votes"][seed as usize % 3];
            let count = [4, 7][seed as usize % 2];
            let mut scenario = generate(name, seed, count, 100);
            scenario.network.round_trip_ms = vec![vec![2 * (STEP_MS - sync_ms)]];
            scenario.network.delay_spike_ppm = 0;
            scenario.load.rate = 50;
            disable_delay_estimate(&mut scenario);
            let machine = &mut scenario.machine;
            (machine.sync_us, machine.sync_jitter_percent) = (1_000 * sync_ms, 0);
            (machine.slow_machine_percent, machine.preemption_percent) = (0, 0);
            machine.disk_stall_interval_ms = 0;
            scenario
        });
    }
}

#[test]
fn attacks_on_links_just_under_the_delay_bound_need_no_raised_timeout() {
    let summary = sweep_without_violation(300, |seed| {
        let mut scenario = generate("slow-links", seed, 4 + seed as usize % 7, 60);
        disable_delay_estimate(&mut scenario);
        scenario
    });
    assert!(summary.counters.guarded_views > 20);
}
