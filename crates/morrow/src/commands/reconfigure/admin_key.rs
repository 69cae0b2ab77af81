//! The flags that select an admin key.

use std::path::PathBuf;

use anyhow::{Context, Result};
use morrow_ceremony::reconfigure::{
    AdminSigner, Approver, KeyStore, SigningOutcome, read_signature_file,
};
use morrow_types::MemberId;

use crate::client::key_file::read_key_file;
use crate::output::print_line;
use crate::output_file::{OutputFormat, write_durably};

const MESSAGE_FORMAT: OutputFormat = OutputFormat {
    name: "message to sign",
    marker: "\0\0\0morrow/v1/",
    is_private: false,
};

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct SignerArguments {
    /// Sign with this admin key, from `morrow keygen` [default: the identity key, if it is the admin key]
    #[arg(long, value_name = "FILE")]
    admin_key: Option<PathBuf>,
    /// Only write the bytes that the admin key must sign, for an HSM
    #[arg(long, value_name = "FILE")]
    write_message: Option<PathBuf>,
    /// Use this detached Ed25519 signature of the bytes from --write-message
    #[arg(long, value_name = "FILE")]
    signature: Option<PathBuf>,
}

impl SignerArguments {
    pub fn load_signer(&self) -> Result<AdminSigner> {
        Ok(match (&self.admin_key, &self.signature) {
            (Some(path), _) => AdminSigner::Key(Box::new(read_key_file(path)?)),
            (_, Some(path)) => AdminSigner::Detached(
                read_signature_file(path)
                    .with_context(|| format!("cannot load {}", path.display()))?,
            ),
            _ if self.write_message.is_some() => AdminSigner::External,
            _ => AdminSigner::Identity,
        })
    }

    /// Prints the result of a signing step, or writes the file of --write-message.
    pub fn report_outcome(&self, outcome: SigningOutcome) -> Result<()> {
        let (key, message) = match outcome {
            SigningOutcome::Signed(description) => return print_line(description),
            SigningOutcome::Unsigned { key, message } => (key, message),
        };
        let path = self
            .write_message
            .as_ref()
            .expect("only --write-message selects an external signer");
        write_durably(MESSAGE_FORMAT.create_file(path)?, path, &message)?;
        print_line(format_args!(
            "Sign {} with admin key {key}, then repeat this command with --signature.",
            path.display()
        ))
    }
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct MemberArguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The member's id, on a machine without the validator's files
    #[arg(long, value_name = "ID", value_parser = super::parse_member_id)]
    member: Option<MemberId>,
}

impl MemberArguments {
    pub fn act_as_member<T>(&self, act: impl FnOnce(Approver) -> Result<T>) -> Result<T> {
        let store = self.config.as_deref().map(KeyStore::open).transpose()?;
        let approver = store
            .as_ref()
            .map(Approver::Validator)
            .or(self.member.map(Approver::Member));
        act(approver.expect("the parser requires --config or --member"))
    }
}
