//! `morrow keygen`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_crypto::SigningKey;

use crate::client::key_file::create_key_file;
use crate::output::{print_json, print_line};

/// Create an account's Ed25519 key and print its public key
#[derive(clap::Args)]
pub struct Arguments {
    /// The key file to create, with mode 0600. An existing file is never overwritten
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let key = SigningKey::from_seed(rand::random());
    create_key_file(&arguments.output, &key)?;
    if arguments.json {
        return print_json(&serde_json::json!({ "public_key": key.public_key() }));
    }
    print_line(key.public_key())
}
