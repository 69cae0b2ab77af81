//! `morrow keygen`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use morrow_crypto::SigningKey;
use morrow_payments::StateFile;
use morrow_types::Address;

use crate::client::account::get_state_path;
use crate::client::connection::load_network;
use crate::client::key_file::create_key_file;
use crate::output::{print_json, print_line};

/// Create an account's Ed25519 key and print its address
///
/// It also creates FILE.state, in which `morrow submit` records the references that the key has
/// paid.
#[derive(clap::Args)]
pub struct Arguments {
    /// The key file to create, with mode 0600. An existing file is never overwritten
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The network on which the key will pay. Without it, a network from a key ceremony needs
    /// `morrow reconcile --adopt-state` before the key's first use
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let key = SigningKey::from_seed(rand::random());
    let state_path = get_state_path(&arguments.output);
    ensure!(
        !arguments.output.exists(),
        "{} already exists; nothing was changed. Choose another --output for a new key",
        arguments.output.display()
    );
    ensure!(
        !state_path.exists(),
        "{} exists and records the payments of an earlier key with this name. Keep it, and choose another --output",
        state_path.display()
    );
    let genesis = arguments.genesis.as_deref().map(load_network).transpose()?;
    create_key_file(&arguments.output, &key)?;
    // Nobody has seen the public key yet, and a key file alone would block a second attempt.
    StateFile::create(&state_path, &key.public_key())
        .inspect_err(|_| drop(std::fs::remove_file(&arguments.output)))?;
    if let Some((network, _)) = genesis {
        StateFile::open(&state_path, &key, &network, true)?;
    }
    let address = Address(key.public_key());
    if arguments.json {
        return print_json(
            &serde_json::json!({ "public_key": address.0, "address": address.to_string() }),
        );
    }
    print_line(address)
}
