//! `morrow reconfigure ready`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::reconfigure::{KeyStore, Readiness, describe_change};

use super::admin_key::SignerArguments;
use crate::output::print_line;

/// State with a next member's admin key that it has its share and the protocol version
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    #[command(flatten)]
    signer: SignerArguments,
}

pub fn run(
    Arguments {
        config,
        channel,
        signer,
    }: Arguments,
) -> Result<()> {
    let store = KeyStore::open(&config)?;
    let readiness = Readiness::verify(&store, &channel)?;
    print_line(describe_change(&readiness.proposed))?;
    signer.report_outcome(readiness.sign_readiness(&signer.load_signer()?)?)
}
