//! Sharing between validators changes no run, and each part of the hardware model changes latency.

mod common;

use common::{generate, run_without_violation};
use morrow_sim::{Report, Scenario, Sharing, Weakening, run};

fn run_with_sharing(scenario: &Scenario, sharing: Sharing) -> Report {
    run(&Scenario {
        sharing: Some(sharing),
        ..scenario.clone()
    })
    .unwrap()
}

fn assert_equal_traces(scenario: &Scenario, sharing: Sharing) -> Report {
    let expected = run_with_sharing(scenario, Sharing::None);
    let report = run_with_sharing(scenario, sharing);
    assert_eq!(
        report.trace_hash,
        expected.trace_hash,
        "{}",
        scenario.to_toml()
    );
    report
}

#[test]
fn sharing_leaves_the_trace_unchanged() {
    for seed in 0..60 {
        let name = ["chaos", "partition", "disk-rollback", "withhold-batches"][seed % 4];
        assert_equal_traces(&generate(name, seed as u64, 7, 20), Sharing::Blocks);
    }
}

#[test]
fn sharing_leaves_the_trace_of_erasure_coded_batches_unchanged() {
    let mut scenario = generate("withhold-batches", 1, 16, 6);
    (
        scenario.load.rate,
        scenario.load.burst_size,
        scenario.load.memo_bytes,
    ) = (600, 600, 4_000);
    assert_equal_traces(&scenario, Sharing::Blocks);
}

#[test]
fn sharing_does_not_hide_a_fork() {
    let has_fork = |seed| {
        let mut scenario = generate("twins", seed, 6, 20);
        scenario.weaken = Some(Weakening::Quorum2fPlus1);
        common::has_failed_check(&assert_equal_traces(&scenario, Sharing::Blocks), "fork")
    };
    assert!((0..20).any(has_fork));
}

#[test]
fn each_source_of_delay_raises_the_latency() {
    let mut ideal = generate("honest", 1, 4, 30);
    ideal.load.rate = 200;
    ideal.machine.max_cpu_time_percent = 1_000;
    ideal.network.delay_spike_ppm = 0;
    ideal.machine.preemption_percent = 0;
    (
        ideal.machine.slow_machine_percent,
        ideal.machine.disk_stall_interval_ms,
    ) = (0, 0);
    let measure_view_ms = |scenario: &Scenario| {
        run_without_violation(scenario)
            .view_ms
            .get_percentiles()
            .p99
    };
    let changes: [fn(&mut Scenario); 5] = [
        |scenario| scenario.machine.preemption_percent = 8,
        |scenario| scenario.network.delay_spike_ppm = 500_000,
        |scenario| scenario.network.packet_loss_ppm = 100_000,
        |scenario| scenario.machine.slow_machine_percent = 100,
        |scenario| scenario.machine.disk_stall_interval_ms = 20,
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        let mut scenario = ideal.clone();
        apply_change(&mut scenario);
        assert!(
            measure_view_ms(&scenario) > measure_view_ms(&ideal) + 0.5,
            "change {index}"
        );
    }
}

/// Votes also travel on the bulk connection, so this loss hardly shows in `view_ms`. Batches and
/// reports have no copies.
#[test]
fn one_percent_packet_loss_raises_the_latency() {
    let [ideal, lossy] = [0, 10_000].map(|packet_loss_ppm| {
        let mut scenario = generate("crashed", 1, 4, 30);
        scenario.load.rate = 200;
        scenario.network.packet_loss_ppm = packet_loss_ppm;
        run_without_violation(&scenario)
            .latency_ms
            .get_percentiles()
    });
    assert!(lossy.p99 > ideal.p99 + 50.0, "{ideal:?} {lossy:?}");
}

/// Four attackers offer 80 MB/s to a link of 25 MB/s, and every quorum needs their target.
#[test]
fn flood_beyond_the_link_costs_only_the_received_bytes_and_stops_no_receipt() {
    let mut scenario = generate("flood-snapshots", 1, 13, 30);
    scenario.network.bandwidth_mbit_s = 200;
    scenario.machine.slow_machine_percent = 0;
    let report = run_without_violation(&scenario);
    // The network thread takes 3.4 ms for each MB.
    let core_count = report.resources.network_thread_cores.max;
    assert!((0.06..0.15).contains(&core_count), "{core_count}");
    let latency = report.latency_ms.get_percentiles();
    assert!(latency.max < 2_500.0, "{latency:?}");
}

#[test]
fn load_reaches_rates_above_one_transfer_per_tick() {
    let mut scenario = generate("honest", 1, 4, 5);
    scenario.load.rate = 20_000;
    let report = run_without_violation(&scenario);
    // The load runs from 0.5 s until the progress check after the fourth block.
    assert!(
        (58_000..62_000).contains(&report.counters.submissions),
        "{}",
        report.counters.submissions
    );
}

#[test]
fn latency_is_split_at_two_minutes() {
    let report = run_without_violation(&generate("honest", 1, 4, 180));
    let [total, startup, steady] = [
        report.latency_ms,
        report.startup_latency_ms,
        report.steady_latency_ms,
    ]
    .map(|latency| latency.get_percentiles().count);
    assert_eq!(startup + steady, total);
    assert!((430..530).contains(&startup), "{startup}");
}

#[test]
fn packet_loss_delays_messages_and_loses_none() {
    let mut scenario = generate("crashed", 1, 10, 30);
    scenario.network.packet_loss_ppm = 10_000;
    let counters = run_without_violation(&scenario).counters;
    let ppm = counters.retransmitted_messages * 1_000_000 / counters.delivered_messages;
    assert!((4_000..10_000).contains(&ppm), "{ppm}");
    assert_eq!(counters.lost_messages, 0);
}

#[test]
fn report_accounts_for_upload_modes_and_hostile_blocks() {
    let mut scenario = generate("honest", 1, 4, 100);
    (scenario.load.rate, scenario.load.busiest_bank_percent) = (1_000, 100);
    let report = run_without_violation(&scenario);
    // The busiest validator sends each transfer of 170 bytes to three peers.
    let upload = report.resources.bulk_bytes_per_second;
    assert!((480_000..560_000).contains(&upload), "{upload}");
    assert_eq!(
        report.resources.mode_ms.values().sum::<f64>(),
        report.duration_ms
    );
    assert_eq!(report.hostile_block_percent, 0.0);
    let percent =
        run_without_violation(&generate("replay-transfers", 1, 4, 400)).hostile_block_percent;
    assert!((17.0..33.0).contains(&percent), "{percent}");
}
