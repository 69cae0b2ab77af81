//! `morrow init`.

use crate::network::NetworkArguments;
use crate::output::print_line;

/// Write a development network with dealer-made keys
///
/// It creates DIR/genesis.json, DIR/nodes.json and one directory per validator, and never
/// overwrites a file. A real network gets its keys from `morrow dkg`.
#[derive(clap::Args)]
#[command(after_long_help = include_str!("help/init.txt"))]
pub struct Arguments {
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let network = arguments.network.write_development_network()?.to_network();
    print_line(format_args!(
        "Wrote network {} with {} validators (quorum {}) to {}",
        network.id,
        network.validator_count,
        network.quorum,
        arguments.network.directory.display()
    ))
}
