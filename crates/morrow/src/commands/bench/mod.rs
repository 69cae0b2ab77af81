//! `morrow bench`.

#[cfg(feature = "simulation")]
mod shares;

/// Measure performance
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    #[cfg(feature = "simulation")]
    Shares(shares::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.benchmark {
        #[cfg(feature = "simulation")]
        Benchmark::Shares(arguments) => shares::run(arguments),
    }
}
