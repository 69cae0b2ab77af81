//! Signing with an admin key, which can be in a file or outside Morrow.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use morrow_crypto::{PublicKey, Signature, SignedMessage, SigningKey, verify_signature};

use super::signatures::read_signature_file;
use crate::client::key_file::read_key_file;
use crate::output::{UsageError, print_line};
use crate::output_file::OutputFormat;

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
    pub fn read_key(&self) -> Result<Option<SigningKey>> {
        self.admin_key.as_deref().map(read_key_file).transpose()
    }

    /// Returns a verified signature by `key`, or `None` after writing `message` for an external signer.
    pub fn sign_message(
        &self,
        key: PublicKey,
        identity: Option<SigningKey>,
        message: &[u8],
    ) -> Result<Option<Signature>> {
        if let Some(path) = &self.write_message {
            MESSAGE_FORMAT.create_file(path)?.write_all(message)?;
            let path = path.display();
            print_line(format_args!(
                "Sign {path} with admin key {key}, then repeat this command with --signature."
            ))?;
            return Ok(None);
        }
        let signature = match &self.signature {
            Some(path) => read_signature_file(path).with_context(|| format!("cannot load {}", path.display()))?,
            None => (self.read_key()?.or(identity))
                .ok_or_else(|| UsageError(format!("admin key {key} must sign: pass --admin-key, --write-message or --signature")))?
                .sign(message),
        };
        ensure!(
            verify_signature(&SignedMessage {
                key,
                signature,
                message
            }),
            "the signature is not that of admin key {key} over this command's message"
        );
        Ok(Some(signature))
    }
}
