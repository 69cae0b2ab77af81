//! Publishes and lists the members' addresses and certificates.

use std::path::PathBuf;

use anyhow::{Context, Result};
use morrow_crypto::PublicKey;
use morrow_node::{check_record_certificates, read_record_certificates};
use morrow_types::{ApiEndpoint, Document, EpochMember, MemberId, MemberRecord, Topic, encode};

use crate::InvalidArgument;
use crate::reconfigure::{AdminSigner, Approver, DocumentAccess, RemoteDocuments, SigningOutcome};

/// The differences from a member's published record. Each `None` keeps a value.
pub struct RecordRequest {
    /// `HOST:PORT`, at which other validators connect.
    pub peer_address: Option<String>,
    /// The URL of the validator's API.
    pub api_url: Option<String>,
    /// PEM files with the trust anchors of the API's certificate.
    pub ca_certificate_paths: Option<Vec<PathBuf>>,
    /// PEM files with the certificates of the bank's clients.
    pub client_paths: Option<Vec<PathBuf>>,
    /// Whether the admin key of an approved change signs, instead of the current one.
    pub is_for_next_admin_key: bool,
}

/// A current member, and the version and contents of its record.
pub type ListedMember = (EpochMember, Option<(u64, MemberRecord)>);

/// Returns every current member.
pub fn list_members(documents: &RemoteDocuments) -> Vec<ListedMember> {
    let current = documents.read_documents(|set| set.get_scope().get_current().clone());
    (current.change.members.iter())
        .map(|it| (it.clone(), find_record(documents, it.admin_key)))
        .collect()
}

pub(crate) fn find_record(
    documents: &impl DocumentAccess,
    admin_key: PublicKey,
) -> Option<(u64, MemberRecord)> {
    documents.read_documents(|set| {
        let document = set.find_document(Topic::Record, admin_key)?;
        Some((document.version, document.decode_body().ok()?))
    })
}

/// Signs the next version of the record of `admin`, and returns once a quorum holds it.
pub fn publish_record(
    documents: &RemoteDocuments,
    request: &RecordRequest,
    admin: Approver,
    signer: &AdminSigner,
) -> Result<SigningOutcome> {
    let current = documents.read_documents(|set| set.get_scope().get_current().clone());
    let member = if request.is_for_next_admin_key {
        let change = documents.read_documents(|set| {
            let approved = set.iter_pending_changes().filter(|it| it.is_approved());
            approved
                .max_by_key(|it| it.proposal.change.activation_ms)
                .cloned()
        });
        admin
            .find_member(
                &change
                    .context("no pending change has a quorum of approvals")?
                    .proposal
                    .change,
            )?
            .clone()
    } else {
        admin.find_member(&current.change)?.clone()
    };
    // An outdated record would give a version that is already used, and restore revoked certificates.
    (documents.wait_for_record_quorum(member.id))
        .context("cannot read the latest record, so nothing was signed")?;
    // Each key has its own versions, so that a thief of the previous key cannot use them up.
    let find_current = || {
        let (_, record) = find_record(documents, current.change.find_member(member.id)?.admin_key)?;
        Some((0, record))
    };
    let (version, mut record) = find_record(documents, member.admin_key)
        .or_else(find_current)
        .unwrap_or_default();
    request.edit_record(member.id, &mut record)?;
    // An HSM signs between two runs, which must therefore choose the same version.
    let version = (version.checked_add(1))
        .context("the record has the highest possible version; replace the admin key")?;
    let document = Document::new(Topic::Record, member.admin_key, version, encode(&record));
    documents.publish_as_admin(document, signer, admin.get_store(), || {
        (documents.wait_for_record_quorum(member.id)).context("the new record may or may not take effect; repeat this command")?;
        anyhow::ensure!(
            find_record(documents, member.admin_key) == Some((version, record)),
            "another record of member {} has replaced version {version}; check `morrow member list`",
            member.id
        );
        Ok(format!(
            "Published version {version} of the record of member {}.",
            member.id
        ))
    })
}

impl RecordRequest {
    fn edit_record(&self, member: MemberId, record: &mut MemberRecord) -> Result<()> {
        if let Some(address) = &self.peer_address {
            record.peer_address.clone_from(address);
        }
        if let Some(url) = &self.api_url {
            let ca_certificates = record
                .api
                .take()
                .map(|api| api.ca_certificates)
                .unwrap_or_default();
            record.api = Some(ApiEndpoint {
                url: url.trim_end_matches('/').into(),
                ca_certificates,
            });
        }
        if let Some(paths) = &self.ca_certificate_paths {
            let api = (record.api.as_mut()).ok_or(InvalidArgument(
                "--ca-certificate requires --api-url".into(),
            ))?;
            api.ca_certificates = read_record_certificates(paths)?;
        }
        if let Some(paths) = &self.client_paths {
            record.client_certificates = read_record_certificates(paths)?;
        }
        anyhow::ensure!(
            !record.peer_address.is_empty(),
            InvalidArgument("the first record needs --address".into())
        );
        record.validate()?;
        check_record_certificates(member, record)
    }
}
