//! Approvals and readiness in the channel: one detached Ed25519 signature per file.

use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_crypto::Signature;
use morrow_dkg::ProposedChange;
use morrow_types::{AdminSignature, Change, Configuration, EpochMember, MemberId, get_quorum};

use super::admin_key::SignerArguments;
use super::description::{format_member, format_members};
use super::key_store::KeyStore;
use crate::commands::dkg::channel::replace_file;
use crate::output::print_line;

const MAX_SIGNATURE_FILE_BYTES: u64 = 1024;

/// The signatures of one epoch's admin keys over one message.
pub struct SignatureSet<'a> {
    channel: &'a Path,
    purpose: &'static str,
    signers: &'a Change,
    message: Vec<u8>,
}

impl<'a> SignatureSet<'a> {
    pub fn for_approvals(channel: &'a Path, proposed: &'a ProposedChange) -> Self {
        Self {
            channel,
            purpose: "approval",
            signers: &proposed.current.change,
            message: proposed
                .change
                .get_approval_message(proposed.compute_cards_digest()),
        }
    }

    pub fn for_readiness(channel: &'a Path, next: &'a Configuration) -> Self {
        Self {
            channel,
            purpose: "readiness",
            signers: &next.change,
            message: next.get_readiness_message(),
        }
    }

    pub fn get_quorum(&self) -> usize {
        get_quorum(self.signers.members.len())
    }

    /// Returns the valid signatures, and the members that have none.
    pub fn read_signatures(&self) -> (Vec<AdminSignature>, Vec<&'a EpochMember>) {
        let (mut signatures, mut missing) = (Vec::new(), Vec::new());
        for member in &self.signers.members {
            let path = self.channel.join(self.get_file_name(member.id));
            match self.read_signature(&path, member.id) {
                Ok(signature) => signatures.push(signature),
                Err(error) => {
                    if path.exists() {
                        tracing::warn!(file = ?path, %error, "ignored a file");
                    }
                    missing.push(member);
                }
            }
        }
        (signatures, missing)
    }

    /// Returns the valid signatures. Fails, naming the missing members, if they are no quorum.
    pub fn read_quorum(&self) -> Result<Vec<AdminSignature>> {
        let (signatures, missing) = self.read_signatures();
        ensure!(
            signatures.len() >= self.get_quorum(),
            self.describe_progress(&missing)
        );
        Ok(signatures)
    }

    pub fn describe_progress(&self, missing: &[&EpochMember]) -> String {
        let total = self.signers.members.len();
        format!(
            "{} of {total} {} signatures, and a quorum is {}. Missing: {}",
            total - missing.len(),
            self.purpose,
            self.get_quorum(),
            format_members(missing)
        )
    }

    /// Adds the signature of `member` to the channel, unless `signer` only writes the message.
    pub fn add_signature(
        &self,
        member: MemberId,
        signer: &SignerArguments,
        store: Option<&KeyStore>,
    ) -> Result<()> {
        let member = (self.signers.find_member(member))
            .with_context(|| format!("member {member} is not in epoch {}", self.signers.epoch))?;
        let identity = store.and_then(|store| store.find_identity(member.admin_key));
        let Some(signature) = signer.sign_message(member.admin_key, identity, &self.message)?
        else {
            return Ok(());
        };
        replace_file(
            self.channel,
            &self.get_file_name(member.id),
            format!("{}\n", hex::encode(signature.0)).as_bytes(),
        )?;
        let progress = self.describe_progress(&self.read_signatures().1);
        print_line(format_args!(
            "Signed as {}.\n{progress}",
            format_member(member)
        ))
    }

    fn get_file_name(&self, member: MemberId) -> String {
        format!("admin-{}-{member}.sig", self.purpose)
    }

    fn read_signature(&self, path: &Path, member: MemberId) -> Result<AdminSignature> {
        ensure!(
            fs::symlink_metadata(path)?.is_file(),
            "it is not a regular file"
        );
        let signature = AdminSignature {
            member,
            signature: read_signature_file(path)?,
        };
        ensure!(
            signature.verify(self.signers, &self.message),
            "it is damaged, forged or for another change"
        );
        Ok(signature)
    }
}

/// Reads 64 bytes, or their 128 hexadecimal digits.
pub fn read_signature_file(path: &Path) -> Result<Signature> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(MAX_SIGNATURE_FILE_BYTES)
        .read_to_end(&mut bytes)?;
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let signature = hex::decode(text.trim_ascii())
        .unwrap_or(bytes)
        .try_into()
        .ok();
    signature
        .map(Signature)
        .context("expected an Ed25519 signature of 64 bytes or 128 hexadecimal digits")
}
