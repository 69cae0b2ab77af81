//! Times one notarize round, stopping at quorum, on Morrow and on Commonware alternately.

mod commonware;

use anyhow::ensure;
use clap::Parser;
use morrow_crypto::{
    Bls12,
    benchmark::{Benchmark, Design, Placement, Scope, Summary},
};
use serde::Serialize;

use crate::commonware::Commonware;

/// Compare Morrow's share verification with Commonware 2026.10.0 on one core
#[derive(Parser)]
struct Arguments {
    /// Number of validators
    #[arg(long, default_value_t = 150, value_parser = clap::value_parser!(u16).range(4..=300))]
    validators: u16,
    /// Invalid vote counts to compare [default: 0, 1 and the most that can be tolerated]
    #[arg(long, value_delimiter = ',')]
    invalid: Vec<usize>,
    /// Rounds per arrival order
    #[arg(long, default_value_t = 11, value_parser = clap::value_parser!(u16).range(1..=1000))]
    repetitions: u16,
    /// Run Morrow's BLS arithmetic as on a CPU without AVX-512 IFMA
    #[arg(long)]
    portable: bool,
    /// Print one JSON object per invalid count
    #[arg(long)]
    json: bool,
}

/// Each side is reported in the placement that is worst for it.
#[derive(Serialize)]
struct Comparison {
    validators: u16,
    invalid: usize,
    arithmetic: &'static str,
    morrow: Timing,
    commonware: Timing,
    speedup: f64,
}

#[derive(Serialize)]
struct Timing {
    placement: Placement,
    #[serde(flatten)]
    summary: Summary,
}

impl std::fmt::Display for Timing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Summary {
            min_ms,
            median_ms,
            max_ms,
        } = self.summary;
        write!(
            formatter,
            "{median_ms:.2} ms ({min_ms:.2} to {max_ms:.2}, {:?})",
            self.placement
        )
    }
}

fn select_worst(timings: Vec<Timing>) -> Timing {
    (timings.into_iter())
        .max_by(|left, right| left.summary.median_ms.total_cmp(&right.summary.median_ms))
        .expect("there is at least one placement")
}

fn compare_rounds<const ALLOW_IFMA: bool>(arguments: &Arguments) -> anyhow::Result<()> {
    let validator_count = usize::from(arguments.validators);
    let fault_count = (validator_count - 1) / 3;
    let quorum = validator_count - fault_count;
    let invalid_counts = if arguments.invalid.is_empty() {
        vec![0, 1, fault_count]
    } else {
        arguments.invalid.clone()
    };
    ensure!(
        invalid_counts.iter().all(|&count| count <= fault_count),
        "--invalid must be at most {fault_count}"
    );
    let morrow = Benchmark::<ALLOW_IFMA>::new(
        validator_count,
        quorum,
        &[Design::Validator],
        rand::random(),
    )?;
    let commonware = Commonware::new(arguments.validators, quorum);
    for invalid in invalid_counts {
        let (mut morrow_timings, mut commonware_timings) = (Vec::new(), Vec::new());
        for &placement in Placement::list_distinct(invalid) {
            let kinds = placement.arrange_votes(validator_count, quorum, invalid);
            let (mut morrow_times, mut commonware_times) = (Vec::new(), Vec::new());
            for view in 0..u64::from(arguments.repetitions) {
                let round = morrow.create_round(view, true, invalid, placement);
                morrow_times.push(
                    morrow
                        .measure_round(&round, Design::Validator, Scope::Quorum)?
                        .cpu_time,
                );
                commonware_times.push(commonware.measure_round(view, &kinds)?);
            }
            morrow_timings.push(Timing {
                placement,
                summary: Summary::new(morrow_times),
            });
            commonware_timings.push(Timing {
                placement,
                summary: Summary::new(commonware_times),
            });
        }
        let (morrow, commonware) = (
            select_worst(morrow_timings),
            select_worst(commonware_timings),
        );
        let speedup = commonware.summary.median_ms / morrow.summary.median_ms;
        if arguments.json {
            let (validators, arithmetic) = (
                arguments.validators,
                Bls12::<ALLOW_IFMA>::get_arithmetic_name(),
            );
            let comparison = Comparison {
                validators,
                invalid,
                arithmetic,
                morrow,
                commonware,
                speedup,
            };
            println!("{}", serde_json::to_string(&comparison)?);
        } else {
            println!(
                "{invalid} invalid: Morrow {morrow}, Commonware {commonware}: {speedup:.1} times as fast"
            );
        }
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if arguments.portable {
        compare_rounds::<false>(&arguments)
    } else {
        compare_rounds::<true>(&arguments)
    }
}
