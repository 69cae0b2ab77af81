//! `morrow recover propose`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use morrow_ceremony::recover::RecoveryChannel;
use morrow_crypto::Digest;
use morrow_recovery::ProposalOptions;
use morrow_types::{Genesis, Height, read_text_file};

use crate::output::print_line;

/// Build the next generation from the members' reports, and print it. It needs no key
#[derive(clap::Args)]
pub struct Arguments {
    /// The genesis file of the generation that ends
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The directory that holds the recovery's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// Keep the log only up to a report that ends at HEIGHT [default: the latest reported block]
    #[arg(long, value_name = "HEIGHT")]
    kept_height: Option<u64>,
    /// Continue with the members and the key of a configuration.json from a member's epochs/ directory
    /// [default: those of the kept block]
    #[arg(long, value_name = "FILE")]
    configuration: Option<PathBuf>,
    /// Give every member the sender index from `export-index`. Repeat it for each holder
    #[arg(long, value_name = "DIGEST")]
    sender_index: Vec<Digest>,
    /// Propose although the receipts that a recovery of release 0.4.x has abandoned stay valid
    #[arg(long)]
    allow_unbounded_segments: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (genesis, verifier) = Genesis::load(&arguments.genesis)?;
    let configuration = arguments.configuration.map(|path| {
        serde_json::from_str(&read_text_file(&path)?)
            .with_context(|| format!("invalid configuration {}", path.display()))
    });
    let options = ProposalOptions {
        kept_height: arguments.kept_height.map(Height),
        configuration: configuration.transpose()?,
        sender_indexes: arguments.sender_index,
        allows_unbounded_segments: arguments.allow_unbounded_segments,
    };
    let channel = RecoveryChannel::new(&arguments.channel);
    let generation = channel.propose_generation(&genesis, &verifier, &options)?;
    print_line(channel.describe_generation(&generation))
}
