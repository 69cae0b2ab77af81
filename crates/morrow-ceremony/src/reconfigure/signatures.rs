//! Approvals, readiness and skip lists in the channel: one detached Ed25519 signature per file.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_crypto::{Signature, hash_parts};
use morrow_dkg::ProposedChange;
use morrow_types::{AdminSignature, Configuration, EpochMember, Generation, MemberId};

use super::description::{format_member, format_members};
use super::{AdminSigner, KeyStore, SigningOutcome};
use crate::files::{read_prefix, read_untrusted_file, replace_file, strip_byte_order_mark};

const MAX_SIGNATURE_FILE_BYTES: usize = 1024;

/// The signatures of one epoch's admin keys over one message.
pub struct SignatureSet<'a> {
    channel: &'a Path,
    purpose: &'static str,
    /// Distinguishes the files of several messages that have one purpose.
    file_suffix: String,
    signers: &'a Configuration,
    message: Vec<u8>,
}

impl<'a> SignatureSet<'a> {
    pub fn for_approvals(channel: &'a Path, proposed: &'a ProposedChange) -> Self {
        Self {
            channel,
            purpose: "approval",
            file_suffix: String::new(),
            signers: &proposed.current,
            message: proposed
                .change
                .get_approval_message(proposed.compute_cards_digest()),
        }
    }

    pub fn for_readiness(channel: &'a Path, next: &'a Configuration) -> Self {
        Self {
            channel,
            purpose: "readiness",
            file_suffix: String::new(),
            signers: next,
            message: next.get_readiness_message(),
        }
    }

    /// `skipped` is in ascending order.
    pub fn for_skip_list(channel: &'a Path, next: &'a Configuration, skipped: &[MemberId]) -> Self {
        let message = next.get_skip_message(skipped);
        Self {
            channel,
            purpose: "skip",
            file_suffix: format!("-{}", hex::encode(&hash_parts(&[&message]).0[..8])),
            signers: next,
            message,
        }
    }

    pub fn for_generation(channel: &'a Path, generation: &'a Generation) -> Self {
        Self {
            channel,
            purpose: "generation-approval",
            file_suffix: format!("-{}", hex::encode(&generation.compute_id().0[..8])),
            signers: &generation.configuration,
            message: generation.get_approval_message(),
        }
    }

    pub fn get_quorum(&self) -> usize {
        self.signers.get_quorum()
    }

    /// Returns the valid signatures, and the members that have none.
    pub fn read_signatures(&self) -> (Vec<AdminSignature>, Vec<&'a EpochMember>) {
        let (mut signatures, mut missing) = (Vec::new(), Vec::new());
        for member in &self.signers.change.members {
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
        describe_signatures(self.purpose, self.signers, missing)
    }

    /// Adds the signature of `member` to the channel, unless `signer` is external.
    pub fn add_signature(
        &self,
        member: MemberId,
        signer: &AdminSigner,
        store: Option<&KeyStore>,
    ) -> Result<SigningOutcome> {
        let member = (self.signers.change.find_member(member)).with_context(|| {
            format!(
                "member {member} is not in epoch {}",
                self.signers.change.epoch
            )
        })?;
        let identity = store.and_then(|store| store.keys.find_identity(member.admin_key));
        let Some(signature) = signer.sign_message(member.admin_key, identity, &self.message)?
        else {
            return Ok(SigningOutcome::Unsigned {
                key: member.admin_key,
                message: self.message.clone(),
            });
        };
        replace_file(
            self.channel,
            &self.get_file_name(member.id),
            format!("{}\n", hex::encode(signature.0)).as_bytes(),
        )?;
        let progress = self.describe_progress(&self.read_signatures().1);
        Ok(SigningOutcome::Signed(format!(
            "Signed as {}.\n{progress}",
            format_member(member)
        )))
    }

    fn get_file_name(&self, member: MemberId) -> String {
        format!("admin-{}-{member}{}.sig", self.purpose, self.file_suffix)
    }

    fn read_signature(&self, path: &Path, member: MemberId) -> Result<AdminSignature> {
        let signature = AdminSignature {
            member,
            signature: parse_signature(read_untrusted_file(path, MAX_SIGNATURE_FILE_BYTES)?)?,
        };
        ensure!(
            signature.verify(&self.signers.change, &self.message),
            "it is damaged, forged or for another change"
        );
        Ok(signature)
    }
}

pub fn describe_signatures(
    purpose: &str,
    signers: &Configuration,
    missing: &[&EpochMember],
) -> String {
    let total = signers.change.members.len();
    format!(
        "{} of {total} {purpose} signatures, and a quorum is {}. Missing: {}",
        total - missing.len(),
        signers.get_quorum(),
        format_members(missing)
    )
}

/// Reads 64 bytes, or their 128 hexadecimal digits.
pub fn read_signature_file(path: &Path) -> Result<Signature> {
    parse_signature(read_prefix(File::open(path)?, MAX_SIGNATURE_FILE_BYTES)?)
}

fn parse_signature(bytes: Vec<u8>) -> Result<Signature> {
    let signature = hex::decode(strip_byte_order_mark(&bytes).trim_ascii())
        .unwrap_or(bytes)
        .try_into()
        .ok();
    signature
        .map(Signature)
        .context("expected an Ed25519 signature of 64 bytes or 128 hexadecimal digits")
}
