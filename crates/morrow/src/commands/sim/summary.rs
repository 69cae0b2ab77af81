//! Results as text.

use std::collections::BTreeMap;
use std::fmt::Display;

use morrow_sim::{Counters, Report, Resources, ServiceReport};

use crate::output::{print_json, print_line};

/// Prints `report`, and fails if it has a violation.
pub fn finish_run(report: &Report, is_json: bool) -> anyhow::Result<()> {
    if is_json {
        print_json(report)?;
    } else {
        print_report(report)?;
    }
    match report.violations.first() {
        Some(violation) => anyhow::bail!("the run broke promise {}", violation.promise),
        None => Ok(()),
    }
}

fn print_report(report: &Report) -> anyhow::Result<()> {
    let weakening = report
        .weaken
        .map(|weakening| format!(", weakened by {weakening}"));
    print_line(format_args!(
        "{}, seed {}: {} validators, {} cryptography{}",
        report.scenario.escape_debug(),
        report.seed,
        report.validators,
        report.crypto,
        weakening.unwrap_or_default(),
    ))?;
    let (seconds, stable_seconds) = (report.duration_ms / 1e3, report.stabilization_ms / 1e3);
    print_row("trace hash", &report.trace_hash)?;
    print_row(
        "virtual time",
        format!("{seconds:.1} s, stable from {stable_seconds:.1} s"),
    )?;
    print_row("views", report.views)?;
    print_row("finalized height", report.finalized_height)?;
    print_row("byzantine", format_indexes(&report.byzantine))?;
    print_row("attributed", format_indexes(&report.attributed))?;
    print_row("latency ms", &report.latency_ms)?;
    if report.steady_latency_ms.get_percentiles().count > 0 {
        print_row("first two minutes", &report.startup_latency_ms)?;
        print_row("after two minutes", &report.steady_latency_ms)?;
    }
    let within_share = &report.within_share_latency_ms;
    if within_share.get_percentiles().count < report.latency_ms.get_percentiles().count {
        print_row("within their share", within_share)?;
    }
    if let Some(bank) = &report.worst_bank {
        print_row(
            &format!("worst bank ({})", bank.validator),
            &bank.latency_ms,
        )?;
    }
    print_service(&report.service)?;
    print_row("view ms", &report.view_ms)?;
    print_row("max block gap ms", report.max_block_gap_ms)?;
    print_row("max views to finalize", report.max_views_to_finalize)?;
    print_row(
        "hostile blocks",
        format!("{:.1}%", report.hostile_block_percent),
    )?;
    print_resources(&report.resources)?;
    print_counters(&report.counters)?;
    print_row("violations", report.violations.len())?;
    report
        .violations
        .iter()
        .try_for_each(|violation| print_line(format_args!("  {violation}")))
}

fn print_service(service: &ServiceReport) -> anyhow::Result<()> {
    if let Some(bank) = &service.busiest_bank {
        print_row(
            &format!("busiest bank ({})", bank.validator),
            &bank.latency_ms,
        )?;
    }
    if service.refusal_ms.get_percentiles().count > 0 {
        print_row("refused after ms", &service.refusal_ms)?;
    }
    let stages = &service.stage_ms;
    let stages = [
        ("batched", &stages.batched),
        ("available", &stages.available),
        ("proposable", &stages.proposable),
        ("finalized", &stages.finalized),
        ("sequenced", &stages.sequenced),
        ("durable", &stages.durable),
    ];
    let stages = stages.into_iter().map(|(name, durations)| {
        let percentiles = durations.get_percentiles();
        format!("{name} {:.0}/{:.0}", percentiles.p50, percentiles.p99)
    });
    print_row("stage ms, p50/p99", join_items(stages))?;
    print_row("drain after faults ms", service.drain_ms)?;
    print_row("max durable lag ms", service.max_durable_lag_ms)?;
    service.intervals.iter().try_for_each(|interval| {
        let text = format!(
            "{}; {} refused, {} requests, {} busy, {} blocks, lag {} ms",
            interval.latency_ms,
            interval.refused,
            interval.requests,
            interval.busy_answers,
            interval.blocks,
            interval.max_durable_lag_ms,
        );
        print_row(&format!("from {} ms", interval.start_ms), text)
    })
}

fn print_resources(resources: &Resources) -> anyhow::Result<()> {
    let [held, total] = [resources.peak_held_bytes, resources.peak_memory_bytes]
        .map(|bytes| bytes as f64 / f64::from(1 << 20));
    print_row(
        "peak memory MiB",
        format!("{held:.1} of batches, about {total:.0} in all"),
    )?;
    let [control, bulk] = [
        resources.control_bytes_per_second,
        resources.bulk_bytes_per_second,
    ]
    .map(|rate| rate as f64 / 1e6);
    print_row(
        "max upload MB/s",
        format!("control {control:.2}, bulk {bulk:.2}"),
    )?;
    print_row("max job CPU ms", format!("{:.0}", resources.job_cpu_ms))?;
    print_row("validator cores", resources.validator_cores)?;
    print_row("consensus thread cores", resources.consensus_thread_cores)?;
    print_row("network thread cores", resources.network_thread_cores)?;
    let modes = resources
        .mode_ms
        .iter()
        .map(|(mode, ms)| format!("{mode}: {ms:.0}"));
    print_row("mode ms", join_items(modes))
}

pub fn print_counters(counters: &Counters) -> anyhow::Result<()> {
    let messages = format!(
        "{} delivered, {} lost, {} delayed, {} duplicated, {} retransmitted",
        counters.delivered_messages,
        counters.lost_messages,
        counters.delayed_messages,
        counters.duplicated_messages,
        counters.retransmitted_messages,
    );
    print_row("messages", messages)?;
    let requests = format!(
        "{} for {} submissions, {} answered busy",
        counters.requests, counters.submissions, counters.busy_answers
    );
    print_row("requests", requests)?;
    print_row("outcomes", format_counts(&counters.answers))?;
    print_row("faults", format_counts(&counters.faults))?;
    print_row("attacks", format_counts(&counters.attacks))?;
    print_row("offenses", format_counts(&counters.offenses))?;
    print_row("guarded views", counters.guarded_views)
}

pub fn print_row(label: &str, value: impl Display) -> anyhow::Result<()> {
    print_line(format_args!("{label:<22} {value}"))
}

pub fn format_counts<K: Display>(counts: &BTreeMap<K, u64>) -> String {
    join_items(counts.iter().map(|(key, count)| format!("{key}: {count}")))
}

fn format_indexes(indexes: &[u16]) -> String {
    join_items(indexes.iter().map(u16::to_string))
}

fn join_items(items: impl Iterator<Item = String>) -> String {
    items
        .reduce(|text, item| text + ", " + &item)
        .unwrap_or_else(|| "none".to_owned())
}
