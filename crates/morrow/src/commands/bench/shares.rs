//! `morrow bench shares`.

use std::{
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use morrow_crypto::{
    Bls12,
    benchmark::{Benchmark, BenchmarkError, Design, Placement, Scope, Summary},
    hash_parts,
};
use morrow_types::{MAX_VALIDATORS, MIN_VALIDATORS, get_default_quorum, get_fault_count};
use serde::Serialize;

use crate::output::{UsageError, print_json, print_line};

/// Time one notarize round on one core, from the bytes of every vote to the certificate
#[derive(clap::Args)]
pub struct Arguments {
    /// Number of validators, each of which sends one vote
    #[arg(long, default_value_t = 150, value_name = "N",
          value_parser = clap::value_parser!(u16).range(MIN_VALIDATORS as i64..=MAX_VALIDATORS as i64))]
    validators: u16,
    /// Number of invalid votes, at most (N - 1) / 3; the worst arrival order is reported
    #[arg(long, default_value_t = 0, value_name = "K")]
    invalid: usize,
    /// Rounds per arrival order
    #[arg(long, default_value_t = 11, value_parser = clap::value_parser!(u16).range(1..=1000))]
    repetitions: u16,
    /// Also time bisection, one pairing per signer, and proofs with no batch
    #[arg(long)]
    baselines: bool,
    /// Run as on a CPU without AVX-512 IFMA
    #[arg(long)]
    portable: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    validators: u16,
    invalid: usize,
    arithmetic: &'static str,
    /// All votes verified, in the worst placement.
    #[serde(flatten)]
    round: Summary,
    placement: Placement,
    /// Stopping at the certificate, in the placement that is worst for that.
    quorum_ms: f64,
    individual_ms: f64,
    speedup: f64,
    attributed_count: usize,
    /// Signing and verifying all votes of the notarize, finalize and stored rounds, none invalid.
    view_ms: f64,
    designs: Vec<Row>,
}

#[derive(Clone, Copy, Serialize)]
struct Row {
    design: Design,
    placement: Placement,
    #[serde(flatten)]
    round: Summary,
    quorum_ms: f64,
    attributed_count: usize,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let fault_count = get_fault_count(arguments.validators.into());
    if arguments.invalid > fault_count {
        let Arguments {
            invalid,
            validators,
            ..
        } = arguments;
        let message = format!(
            "--invalid is {invalid}, but {validators} validators tolerate at most {fault_count}"
        );
        return Err(UsageError(message).into());
    }
    let report = if arguments.portable {
        measure_report::<false>(&arguments)?
    } else {
        measure_report::<true>(&arguments)?
    };
    if arguments.json {
        print_json(&report)
    } else {
        print_report(&report)
    }
}

fn measure_report<const ALLOW_IFMA: bool>(arguments: &Arguments) -> Result<Report, BenchmarkError> {
    let mut designs = vec![Design::Validator, Design::Individual];
    if arguments.baselines {
        designs.extend([Design::Bisection, Design::SignerPairing, Design::ProofsOnly]);
    }
    let validator_count = arguments.validators.into();
    let seed = hash_parts(&[&RandomState::new().hash_one(0).to_be_bytes()]).0;
    let benchmark = Benchmark::<ALLOW_IFMA>::new(
        validator_count,
        get_default_quorum(validator_count),
        &designs,
        seed,
    )?;
    let mut rows = Vec::new();
    for &placement in Placement::list_distinct(arguments.invalid) {
        rows.extend(measure_placement(
            &benchmark, arguments, &designs, placement,
        )?);
    }
    let select_rows = |design| rows.iter().filter(move |row| row.design == design);
    let worst = select_rows(Design::Validator)
        .max_by(|left, right| left.round.median_ms.total_cmp(&right.round.median_ms))
        .expect("there is at least one placement");
    let individual_ms = select_rows(Design::Individual)
        .map(|row| row.round.median_ms)
        .fold(0.0, f64::max);
    Ok(Report {
        validators: arguments.validators,
        invalid: arguments.invalid,
        arithmetic: Bls12::<ALLOW_IFMA>::get_arithmetic_name(),
        round: worst.round,
        placement: worst.placement,
        quorum_ms: select_rows(Design::Validator)
            .map(|row| row.quorum_ms)
            .fold(0.0, f64::max),
        individual_ms,
        speedup: individual_ms / worst.round.median_ms,
        attributed_count: worst.attributed_count,
        view_ms: measure_view(&benchmark, arguments.repetitions)?.median_ms,
        designs: rows,
    })
}

/// Alternates the designs on each round, so that a change in machine load affects them alike.
fn measure_placement<const ALLOW_IFMA: bool>(
    benchmark: &Benchmark<ALLOW_IFMA>,
    arguments: &Arguments,
    designs: &[Design],
    placement: Placement,
) -> Result<Vec<Row>, BenchmarkError> {
    // The cost of individual checks is the same in every placement.
    let is_timed =
        |design: &&Design| **design != Design::Individual || placement == Placement::Spread;
    let mut samples: Vec<_> = designs
        .iter()
        .filter(is_timed)
        .map(|&design| (design, vec![], vec![], 0))
        .collect();
    for round_index in 0..arguments.repetitions {
        let round = benchmark.create_round(round_index.into(), true, arguments.invalid, placement);
        for (design, round_times, quorum_times, attributed_count) in &mut samples {
            let measurement = benchmark.measure_round(&round, *design, Scope::AllVotes)?;
            round_times.push(measurement.cpu_time);
            *attributed_count = measurement.attributed_count;
            quorum_times.push(
                benchmark
                    .measure_round(&round, *design, Scope::Quorum)?
                    .cpu_time,
            );
        }
    }
    let rows =
        samples.into_iter().map(
            |(design, round_times, quorum_times, attributed_count)| Row {
                design,
                placement,
                round: Summary::new(round_times),
                quorum_ms: Summary::new(quorum_times).median_ms,
                attributed_count,
            },
        );
    Ok(rows.collect())
}

fn measure_view<const ALLOW_IFMA: bool>(
    benchmark: &Benchmark<ALLOW_IFMA>,
    repetitions: u16,
) -> Result<Summary, BenchmarkError> {
    let mut view_times = Vec::new();
    for view in 0..u64::from(repetitions) {
        let mut view_time = Duration::ZERO;
        for (round_index, has_seed) in (3 * view..).zip([true, false, false]) {
            let round = benchmark.create_round(round_index, has_seed, 0, Placement::Spread);
            view_time += benchmark.measure_signing(&round);
            view_time += benchmark
                .measure_round(&round, Design::Validator, Scope::AllVotes)?
                .cpu_time;
        }
        view_times.push(view_time);
    }
    Ok(Summary::new(view_times))
}

fn print_report(report: &Report) -> anyhow::Result<()> {
    print_line(format_args!(
        "{} validators, {} invalid votes, {} arithmetic; CPU ms per round\n",
        report.validators, report.invalid, report.arithmetic
    ))?;
    print_line("design         placement             to quorum  all votes (fastest, slowest)")?;
    for Row {
        design,
        placement,
        round,
        quorum_ms,
        ..
    } in &report.designs
    {
        print_line(format_args!(
            "{:<14} {:<21} {quorum_ms:>9.2} {:>10.2} ({:.2}, {:.2})",
            format!("{design:?}"),
            format!("{placement:?}"),
            round.median_ms,
            round.min_ms,
            round.max_ms
        ))?;
    }
    print_line(format_args!(
        "\nWorst placement: {:.2} ms, {:.1} times as fast as checking each share alone; {} senders attributed",
        report.round.median_ms, report.speedup, report.attributed_count
    ))?;
    print_line(format_args!(
        "Whole view (three rounds and signing, none invalid): {:.2} ms",
        report.view_ms
    ))
}
