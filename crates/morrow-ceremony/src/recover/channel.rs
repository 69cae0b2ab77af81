//! The untrusted directory through which members exchange the files of one recovery:
//!
//! ```text
//! report-MEMBER.json                  from `prepare`
//! report-MEMBER-*.sig                 from `prepare`, by content and identity key
//! sender-index-DIGEST.bin             from `export-index`
//! generation.json                     from `propose`
//! admin-generation-approval-*.sig     from `approve`, by member and generation id
//! ```

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use morrow_crypto::{Digest, PublicKey, SignedMessage, SigningKey, hash_parts, verify_signature};
use morrow_recovery::{
    ProposalOptions, Report, check_admins, is_repeated_proposal, propose_generation,
};
use morrow_storage::SenderIndexCopy;
use morrow_types::{
    Configuration, EpochMember, Generation, Genesis, LogVerifier, MAX_MEMBER_IDS,
    MAX_TEXT_FILE_BYTES, MemberId, MemberReport, SignedGeneration, encode,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::description::describe_generation;
use crate::files::{format_json, read_untrusted_file, replace_file, strip_byte_order_mark};
use crate::reconfigure::SignatureSet;

const GENERATION_FILE_NAME: &str = "generation.json";
/// The limit on sender summaries takes 2 GiB, and the timestamps of 25 years at one block a second 6 GiB.
const MAX_SENDER_INDEX_BYTES: usize = 8 << 30;

/// The files of one recovery.
pub struct RecoveryChannel(PathBuf);

pub(super) fn read_unix_ms() -> Result<u64> {
    Ok(SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64)
}

fn format_report_name(member: MemberId) -> String {
    format!("report-{member}.json")
}

fn format_index_name(digest: Digest) -> String {
    format!("sender-index-{digest}.bin")
}

/// Returns the message that `key` signs for `report` in generation `parent`, and that signature's file name.
fn encode_report(parent: Digest, report: &MemberReport, key: PublicKey) -> (Vec<u8>, String) {
    let message = encode(&("morrow/v1/generation-report", parent, report));
    let suffix = hex::encode(&hash_parts(&[&message, &key.0]).0[..8]);
    (message, format!("report-{}-{suffix}.sig", report.member))
}

impl RecoveryChannel {
    /// Returns the channel in `directory`, which the first write creates.
    pub fn new(directory: &Path) -> Self {
        Self(directory.to_owned())
    }

    /// Builds the next generation of `genesis` from the reports. It replaces an earlier proposal,
    /// unless a quorum has approved that, or it has an approval and [`is_repeated_proposal`] holds.
    pub fn propose_generation(
        &self,
        genesis: &Genesis,
        verifier: &LogVerifier,
        options: &ProposalOptions,
    ) -> Result<Generation> {
        let (reports, now_ms) = (self.read_reports(), read_unix_ms()?);
        let generation = propose_generation(genesis, verifier, &reports, options, now_ms)?;
        self.read_sender_indexes(&generation)?;
        if let Ok(earlier) = self.read_generation()
            && earlier.parent == generation.parent
        {
            let approvals = self.get_approvals(&earlier).read_signatures().0;
            if !approvals.is_empty() && is_repeated_proposal(genesis, &earlier, &generation) {
                return Ok(earlier);
            }
            if approvals.len() >= earlier.configuration.get_quorum() {
                let signed = SignedGeneration {
                    generation: earlier,
                    approvals,
                };
                check_admins(&signed, genesis, verifier, options.configuration.as_deref())
                    .with_context(|| {
                        format!("cannot replace {GENERATION_FILE_NAME}; delete it if it is forged")
                    })?;
                // The message omits the id, which an operator could copy without reading the generation.
                bail!(
                    "a quorum has approved the channel's generation, so members may have installed it. Install it, or delete {GENERATION_FILE_NAME} if none has"
                );
            }
        }
        self.write_file(GENERATION_FILE_NAME, &generation)?;
        Ok(generation)
    }

    /// Returns the proposed generation, unverified.
    pub fn read_generation(&self) -> Result<Generation> {
        self.read_file(GENERATION_FILE_NAME)
    }

    /// Returns everything that an admin must read before approving `generation`.
    pub fn describe_generation(&self, generation: &Generation) -> String {
        let is_signed = |member: &EpochMember, report: &MemberReport| {
            let key = member.identity;
            let (message, name) = encode_report(generation.parent, report, key);
            self.read_file(&name).is_ok_and(|signature| {
                verify_signature(&SignedMessage {
                    key,
                    signature,
                    message: &message,
                })
            })
        };
        // A member can prepare again with later blocks, which leaves its earlier signature valid.
        let reports = self.read_reports();
        let find_later_report = |member: &EpochMember| {
            (reports.iter().map(|it| it.summary)).find(|it| {
                it.member == member.id
                    && it.voted_height > generation.get_kept_height()
                    && is_signed(member, it)
            })
        };
        describe_generation(generation, |member| {
            let listed = *generation.find_report(member.id)?;
            Some(match is_signed(member, &listed) {
                true => (find_later_report(member).unwrap_or(listed), true),
                false => (listed, false),
            })
        })
    }

    /// Returns `genesis` with the approved `generation`, which it may already end with. See
    /// [`check_admins`] for `trusted`.
    pub fn extend_genesis<'a>(
        &self,
        genesis: &Genesis,
        verifier: &LogVerifier,
        generation: &Generation,
        trusted: impl IntoIterator<Item = &'a Configuration>,
    ) -> Result<Genesis> {
        if genesis.get_latest_generation() == Some(generation) {
            return Ok(genesis.clone());
        }
        let signed = SignedGeneration {
            approvals: self.get_approvals(generation).read_quorum()?,
            generation: generation.clone(),
        };
        check_admins(&signed, genesis, verifier, trusted)?;
        Ok(genesis.with_generation(signed, verifier)?)
    }

    pub(super) fn get_approvals<'a>(&'a self, generation: &'a Generation) -> SignatureSet<'a> {
        SignatureSet::for_generation(&self.0, generation)
    }

    /// `parent` is the generation that ends.
    pub(super) fn write_sender_index(
        &self,
        parent: Digest,
        copy: &SenderIndexCopy,
    ) -> Result<Digest> {
        let bytes = encode(&(parent, copy));
        let digest = hash_parts(&[&bytes]);
        self.write_bytes(&format_index_name(digest), &bytes)?;
        Ok(digest)
    }

    pub(super) fn read_sender_indexes(
        &self,
        generation: &Generation,
    ) -> Result<Vec<SenderIndexCopy>> {
        let decode = |bytes: Vec<u8>, digest| {
            ensure!(
                hash_parts(&[&bytes]) == digest,
                "its contents have another digest"
            );
            let (parent, copy): (Digest, _) = borsh::from_slice(&bytes)?;
            ensure!(
                parent == generation.parent,
                "it is from generation {parent}, expected {}",
                generation.parent
            );
            Ok(copy)
        };
        let read_copy = |digest: &Digest| {
            let path = self.0.join(format_index_name(*digest));
            read_untrusted_file(&path, MAX_SENDER_INDEX_BYTES)
                .and_then(|bytes| decode(bytes, *digest))
                .with_context(|| format!("cannot read {}", path.display()))
        };
        generation.sender_indexes.iter().map(read_copy).collect()
    }

    pub(super) fn write_report(&self, report: &Report) -> Result<()> {
        self.write_file(&format_report_name(report.summary.member), report)
    }

    /// Returns the report by which `member` has prepared in this channel to end `generation`.
    pub(super) fn find_report(&self, member: MemberId, generation: Digest) -> Option<MemberReport> {
        let report: Report = self.read_file(&format_report_name(member)).ok()?;
        (report.generation == generation).then_some(report.summary)
    }

    pub(super) fn sign_report(&self, report: &Report, identity: &SigningKey) -> Result<()> {
        let (message, name) =
            encode_report(report.generation, &report.summary, identity.public_key());
        self.write_file(&name, &identity.sign(&message))
    }

    /// Anyone can write to the channel, so an invalid file only withholds one report.
    pub(super) fn read_reports(&self) -> Vec<Report> {
        let read_report = |member| {
            let name = format_report_name(member);
            let report: Report = self.read_file(&name)?;
            let actual = report.summary.member;
            ensure!(actual == member, "{name} is the report of member {actual}");
            Ok(report)
        };
        let members = (0..MAX_MEMBER_IDS as u16).map(MemberId);
        (members.filter(|member| self.0.join(format_report_name(*member)).exists()))
            .filter_map(|member| {
                (read_report(member)
                    .inspect_err(|error| tracing::warn!("ignored a file: {error:#}")))
                .ok()
            })
            .collect()
    }

    fn read_file<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let path = self.0.join(name);
        read_untrusted_file(&path, MAX_TEXT_FILE_BYTES as usize)
            .and_then(|bytes| Ok(serde_json::from_slice(strip_byte_order_mark(&bytes))?))
            .with_context(|| format!("cannot read {}", path.display()))
    }

    fn write_file(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.write_bytes(name, format_json(value)?.as_bytes())
    }

    fn write_bytes(&self, name: &str, bytes: &[u8]) -> Result<()> {
        fs::create_dir_all(&self.0)
            .with_context(|| format!("cannot create {}", self.0.display()))?;
        replace_file(&self.0, name, bytes)
    }
}
