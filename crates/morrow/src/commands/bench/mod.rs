//! `morrow bench`.

mod check;
mod explain;
mod flood;
pub mod load;
mod merge;
#[cfg(feature = "simulation")]
mod shares;
mod target;

/// Measure performance
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
#[allow(clippy::large_enum_variant)]
enum Benchmark {
    Load(load::Arguments),
    Flood(flood::Arguments),
    Merge(merge::Arguments),
    Check(check::Arguments),
    Explain(explain::Arguments),
    #[cfg(feature = "simulation")]
    Shares(shares::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.benchmark {
        Benchmark::Load(arguments) => load::run(arguments),
        Benchmark::Flood(arguments) => flood::run(arguments),
        Benchmark::Merge(arguments) => merge::run(arguments),
        Benchmark::Check(arguments) => check::run(arguments),
        Benchmark::Explain(arguments) => explain::run(arguments),
        #[cfg(feature = "simulation")]
        Benchmark::Shares(arguments) => shares::run(arguments),
    }
}
