//! `morrow address`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use morrow_payments::{AccountName, MasterKey};
use morrow_types::Address;

use crate::client::key_file::{AccountKey, Secret};
use crate::output::{UsageError, print_line};

/// Print the address of a key, or those of a master key's accounts
#[derive(clap::Args)]
pub struct Arguments {
    /// A key file from `morrow keygen`
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The accounts of a master key. Each gets one line
    #[arg(long, value_name = "NAME", num_args = 1..)]
    account: Vec<AccountName>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let key = AccountKey::read_file(&arguments.key)?;
    match (&key.secret, &arguments.account[..]) {
        (Secret::Master(key), names @ [_, ..]) => {
            let master_key = MasterKey::new(key);
            (names.iter())
                .try_for_each(|name| print_line(Address(master_key.derive_public_key(name))))
        }
        (Secret::Local(_) | Secret::Token { .. }, []) => print_line(Address(key.get_public_key())),
        _ => bail!(UsageError(
            "pass --account exactly if the key is from `morrow keygen --accounts`".to_owned()
        )),
    }
}
