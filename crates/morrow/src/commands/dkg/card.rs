//! `morrow dkg card`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use morrow_dkg::Card;
use morrow_node::{Host, NetworkLayout};

use super::member_directory::MemberDirectory;
use crate::output::{UsageError, print_line};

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
    parse_address(&arguments.address).map_err(|error| UsageError(format!("{error:#}")))?;
    let directory = MemberDirectory::create(&arguments.directory)?;
    let secret = directory.load_or_create_secret()?;
    let card = Card::create(&secret, &arguments.name, &arguments.address)
        .map_err(|error| UsageError(error.to_string()))?;
    let path = directory.save_card(&card)?;
    print_line(format_args!("Wrote {}", path.display()))?;
    print_line(format_args!("{}  {}", card.identity, card.name))
}

/// Splits `HOST:PORT`, and checks that the validator's three ports exist.
pub fn parse_address(address: &str) -> Result<(Host, u16)> {
    let parse = || {
        let (host, port) = address.rsplit_once(':').context("expected HOST:PORT")?;
        let port = port
            .parse()
            .context("the port is not a number below 65536")?;
        NetworkLayout::new(1, port, None)?;
        anyhow::Ok((host.trim_matches(['[', ']']).parse()?, port))
    };
    parse().with_context(|| format!("invalid address {address:?}"))
}
