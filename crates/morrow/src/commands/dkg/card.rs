//! `morrow dkg card`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::genesis::create_card;

use crate::output::print_line;

/// Create this member's secret, and its public card for the roster
#[derive(clap::Args)]
pub struct Arguments {
    /// The member's private directory
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The member's name in genesis: letters, digits, '.', '_' and '-'
    #[arg(long)]
    name: String,
    /// Where other validators will connect. The next two ports serve gRPC and HTTP on loopback
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (card, path) = create_card(&arguments.directory, &arguments.name, &arguments.address)?;
    print_line(format_args!("Wrote {}", path.display()))?;
    print_line(format_args!("{}  {}", card.identity, card.name))
}
