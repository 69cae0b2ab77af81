//! Publishes and lists the members' addresses and certificates.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use morrow_crypto::{Digest, PublicKey};
use morrow_node::{
    DocumentSet, PublishedChange, check_record_certificates, read_record_authorities,
    read_record_certificates,
};
use morrow_types::{ApiEndpoint, Document, EpochMember, MemberRecord, Topic, encode};

use crate::InvalidArgument;
use crate::reconfigure::{AdminSigner, Approver, DocumentAccess, RemoteDocuments, SigningOutcome};

/// The differences from a member's published record. Each `None` keeps a value.
pub struct RecordRequest {
    /// `HOST:PORT`, at which other validators connect.
    pub peer_address: Option<String>,
    /// The URL of the validator's API. An empty one removes the API from the record.
    pub api_url: Option<String>,
    /// PEM files with the trust anchors of the API's certificate.
    pub ca_certificate_paths: Option<Vec<PathBuf>>,
    /// PEM files with the certificates of the bank's clients.
    pub client_paths: Option<Vec<PathBuf>>,
    /// Whether the admin key of an approved change signs, instead of the current one.
    pub is_for_next_admin_key: bool,
    /// The digest of that change, which is needed only if the signer does not determine it.
    pub change_digest: Option<Digest>,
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
    let next_key = (request.is_for_next_admin_key)
        .then(|| select_next_key(documents, request.change_digest, admin, signer))
        .transpose()?;
    let member = match &next_key {
        Some(next_key) => &next_key.member,
        None => admin.find_member(&current.change)?,
    };
    // An outdated record would give a version that is already used, and restore revoked certificates.
    (documents.wait_for_record_quorum(member.id))
        .context("cannot read the latest record, so nothing was signed")?;
    let (held_version, held_record) = find_record(documents, member.admin_key).unzip();
    let start_ms = documents.read_documents(|set| set.get_scope().get_start_ms());
    let mut record = match &next_key {
        Some(next_key) => next_key.create_base_record(documents, request)?,
        None => held_record.unwrap_or_default(),
    };
    ensure!(
        request.client_paths.is_some()
            || record.client_certificates.is_empty()
            || held_version >= Some(documents.get_min_client_record_version()),
        InvalidArgument("the record precedes the latest generation, and may list revoked certificates; pass the current ones with --client".into())
    );
    request.edit_record(&mut record)?;
    check_record_certificates(member.id, &record, &current.change)?;
    // An HSM signs between two runs, which must therefore choose the same version. Each key has its
    // own versions, so that a thief of the previous key cannot use them up.
    let version = (held_version.unwrap_or(0).checked_add(1))
        .context("the record has the highest possible version; replace the admin key")?
        .max(start_ms);
    let document = Document::new(Topic::Record, member.admin_key, version, encode(&record));
    documents.publish_as_admin(document, signer, admin.get_store(), || {
        (documents.wait_for_record_quorum(member.id))
            .context("the new record may or may not take effect; repeat this command")?;
        ensure!(
            find_record(documents, member.admin_key) == Some((version, record.clone())),
            "another record of member {} has replaced version {version}; check `morrow member list`",
            member.id
        );
        let description = format!("Published version {version} of the record of member {}.", member.id);
        if next_key.is_none() {
            // The quorum confirms only the records of the changes that this copy knows.
            documents.fetch_updates(false)?;
            let is_first = held_version.is_none();
            let changes = documents.read_documents(|set| list_reverting_changes(set, member, &record, is_first));
            ensure!(
                changes.is_empty(),
                "version {version} of the record is in effect, but only until the handover of {}, which replaces the admin key. Publish the same record with --next-admin-key too",
                changes.join(" or ")
            );
        }
        Ok(description)
    })
}

/// Names each approved change whose handover would replace `record`, the current one of `member`.
///
/// Without a next record, the member's validator is not ready, unless it saw no current record either.
fn list_reverting_changes(
    set: &DocumentSet,
    member: &EpochMember,
    record: &MemberRecord,
    is_first_record: bool,
) -> Vec<String> {
    let is_reverting = |change: &&PublishedChange| {
        let next = change.proposal.change.find_member(member.id);
        let Some(next) = next.filter(|it| it.admin_key != member.admin_key) else {
            return false;
        };
        let progress = set.list_progress(change.digest).remove(&member.id);
        match set.find_document(Topic::Record, next.admin_key) {
            Some(document) => document.body != encode(record),
            None => is_first_record || progress.is_some_and(|it| it.readiness.is_some()),
        }
    };
    (set.iter_pending_changes().filter(|it| it.is_approved()))
        .filter(is_reverting)
        .map(|it| format!("change {}", it.digest))
        .collect()
}

/// An admin key that an approved change gives to a member.
struct NextKey {
    /// The member after the change.
    member: EpochMember,
    current_admin_key: Option<PublicKey>,
    /// From the member's card, which the next admin key has signed.
    peer_address: String,
}

fn select_next_key(
    documents: &RemoteDocuments,
    change_digest: Option<Digest>,
    admin: Approver,
    signer: &AdminSigner,
) -> Result<NextKey> {
    let changes =
        documents.read_documents(|set| Vec::from_iter(set.iter_pending_changes().cloned()));
    let find_next_key = |change: &PublishedChange| {
        let member = admin.find_member(&change.proposal.change).ok()?.clone();
        let current_admin_key =
            (change.parent.change.find_member(member.id)).map(|it| it.admin_key);
        let (_, address) = (change.proposal.iter_addresses()).find(|(id, _)| *id == member.id)?;
        (current_admin_key != Some(member.admin_key)).then(|| NextKey {
            member,
            current_admin_key,
            peer_address: address.to_owned(),
        })
    };
    let changes = (changes.iter())
        .filter(|it| it.is_approved() && change_digest.is_none_or(|digest| digest == it.digest));
    let mut keys = Vec::from_iter(changes.filter_map(find_next_key));
    let can_sign = |next: &NextKey| match (signer, admin.get_store()) {
        (AdminSigner::Key(key), _) => key.public_key() == next.member.admin_key,
        (AdminSigner::Identity, Some(store)) => {
            store.find_any_identity(next.member.admin_key).is_some()
        }
        _ => false,
    };
    if keys.iter().any(can_sign) {
        keys.retain(can_sign);
    }
    let Some(key) = keys.pop() else {
        bail!("no pending change with a quorum of approvals gives this member another admin key");
    };
    ensure!(
        keys.iter()
            .all(|other| other.member.admin_key == key.member.admin_key),
        InvalidArgument(
            "approved changes give this member different admin keys; select one with --digest"
                .into()
        )
    );
    Ok(key)
}

impl NextKey {
    /// Returns the values that omitted flags keep. None comes from the current admin key, which a
    /// thief may hold, so this fails if `request` would silently drop a field of the current record.
    fn create_base_record(
        &self,
        documents: &RemoteDocuments,
        request: &RecordRequest,
    ) -> Result<MemberRecord> {
        let held =
            documents.read_documents(|set| set.find_next_record(self.member.admin_key).cloned());
        if let Some(document) = held {
            return Ok(document.decode_body()?);
        }
        if let Some((_, current)) =
            (self.current_admin_key).and_then(|key| find_record(documents, key))
        {
            let flags = [
                (
                    "--address",
                    request.peer_address.is_none() && current.peer_address != self.peer_address,
                ),
                (
                    "--api-url",
                    request.api_url.is_none() && current.api.is_some(),
                ),
                (
                    "--client",
                    request.client_paths.is_none() && !current.client_certificates.is_empty(),
                ),
            ];
            let missing = Vec::from_iter(flags.iter().filter(|it| it.1).map(|it| it.0));
            ensure!(
                missing.is_empty(),
                InvalidArgument(format!(
                    "the first record of the next admin key needs {}, because it keeps no value that the current key has signed",
                    missing.join(" and ")
                ))
            );
        }
        Ok(MemberRecord {
            peer_address: self.peer_address.clone(),
            ..Default::default()
        })
    }
}

impl RecordRequest {
    fn edit_record(&self, record: &mut MemberRecord) -> Result<()> {
        if let Some(address) = &self.peer_address {
            record.peer_address.clone_from(address);
        }
        if let Some(url) = &self.api_url {
            let ca_certificates = record
                .api
                .take()
                .map(|api| api.ca_certificates)
                .unwrap_or_default();
            record.api = (!url.is_empty()).then(|| ApiEndpoint {
                url: url.trim_end_matches('/').into(),
                ca_certificates,
            });
        }
        if let Some(paths) = &self.ca_certificate_paths {
            let api = (record.api.as_mut()).ok_or(InvalidArgument(
                "--ca-certificate requires --api-url".into(),
            ))?;
            api.ca_certificates = read_record_authorities(paths)?;
        }
        if let Some(paths) = &self.client_paths {
            record.client_certificates = read_record_certificates(paths)?;
        }
        ensure!(
            !record.peer_address.is_empty(),
            InvalidArgument("the first record needs --address".into())
        );
        Ok(record.validate()?)
    }
}
