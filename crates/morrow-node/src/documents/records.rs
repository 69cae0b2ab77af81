//! Puts the members' records into effect: the addresses to dial, and the clients to admit.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use morrow_service::certificates::{Certificate, CertificateFile, read_certificates};
use morrow_types::{Change, Document, MemberId, MemberRecord};

use super::DocumentSet;
use crate::api::{Authenticator, find_first_joiner_id};
use crate::peer::PeerAddresses;

struct AppliedRecord {
    document: Arc<Document>,
    peer_address: String,
    clients: Arc<[Certificate]>,
}

pub struct RecordApplier {
    authenticator: Authenticator,
    peer_addresses: PeerAddresses,
    /// See [`morrow_types::Genesis::get_min_client_record_version`].
    min_client_version: u64,
    /// Whether the records may come from a backup, and no running network has replaced them yet.
    withholds_clients: bool,
    records: BTreeMap<MemberId, AppliedRecord>,
}

impl RecordApplier {
    pub fn new(
        authenticator: Authenticator,
        peer_addresses: PeerAddresses,
        min_client_version: u64,
        has_lost_state: bool,
    ) -> Self {
        Self {
            authenticator,
            peer_addresses,
            min_client_version,
            withholds_clients: has_lost_state,
            records: BTreeMap::new(),
        }
    }

    /// Call while the validator is ready, which shows that a quorum has kept its state.
    pub(super) fn admit_clients(&mut self) {
        if std::mem::take(&mut self.withholds_clients) {
            self.update_clients();
        }
    }

    fn update_clients(&self) {
        let records = (self.records.iter())
            .filter(|(_, it)| !self.withholds_clients && !it.clients.is_empty());
        self.authenticator
            .set_member_clients(records.map(|(id, it)| (*id, it.clients.clone())).collect());
    }

    pub(super) fn apply_records(&mut self, set: &DocumentSet) {
        let mut previous = std::mem::take(&mut self.records);
        let mut has_new_record = false;
        for (member, document) in set.iter_records() {
            let unchanged = previous
                .remove(&member)
                .filter(|it| Arc::ptr_eq(&it.document, document));
            has_new_record |= unchanged.is_none();
            self.records.insert(
                member,
                unchanged
                    .unwrap_or_else(|| parse_record(member, document, self.min_client_version)),
            );
        }
        if has_new_record || !previous.is_empty() {
            (self.authenticator)
                .update_own_authorities(|id| self.records.get(&id)?.document.decode_body().ok());
            self.update_clients();
        }
        let cards = (set.iter_changes().filter(|it| it.is_approved()))
            .flat_map(|it| it.proposal.iter_addresses());
        self.peer_addresses.set_published(
            self.records
                .iter()
                .map(|(id, it)| (*id, it.peer_address.clone()))
                .collect(),
            cards
                .map(|(id, address)| (id, address.to_owned()))
                .collect(),
        );
    }
}

fn parse_record(
    member: MemberId,
    document: &Arc<Document>,
    min_client_version: u64,
) -> AppliedRecord {
    let mut record: MemberRecord = document
        .decode_body()
        .expect("the set has validated the record");
    tracing::debug!(%member, version = document.version, "applied a member record");
    if document.version < min_client_version && !record.client_certificates.is_empty() {
        tracing::warn!(%member, "a member record precedes the latest generation, so its clients are refused until that member runs `morrow member publish --client`");
        record.client_certificates.clear();
    }
    let certificates = record.client_certificates.iter();
    AppliedRecord {
        document: document.clone(),
        clients: certificates
            .filter_map(|der| parse_client_certificate(member, der).ok())
            .collect(),
        peer_address: record.peer_address,
    }
}

/// A certificate must name its member. Otherwise a hostile member could list another bank's
/// certificate, and then use up the quotas that this client would share with its own.
fn parse_client_certificate(member: MemberId, der: &[u8]) -> Result<Certificate> {
    let (certificate, unit) = (
        Certificate::from_der(der)?,
        format!("morrow-member-{member}"),
    );
    ensure!(
        certificate
            .iter_organizational_units()
            .any(|it| it == unit.as_bytes()),
        "a client certificate lacks OU={unit} in its subject; issue it with `-subj /OU={unit}/CN=NAME`"
    );
    Ok(certificate)
}

/// Fails if validators or clients would ignore a certificate in the record of `member`, or if a
/// joiner's certificate would outlive its removal. `current` has the current members.
pub fn check_record_certificates(
    member: MemberId,
    record: &MemberRecord,
    current: &Change,
) -> Result<()> {
    for der in record.api.iter().flat_map(|api| &api.ca_certificates) {
        Certificate::from_der(der).context("invalid CA certificate")?;
    }
    for der in &record.client_certificates {
        let certificate = parse_client_certificate(member, der)?;
        ensure!(
            find_first_joiner_id(&certificate).is_none_or(|id| id <= current.next_member_id),
            "the certificate {} names another id than that of the next joiner; issue it with OU=morrow-joiner-{}",
            certificate.format_subject(),
            current.next_member_id
        );
    }
    Ok(())
}

/// Fails if the joiner's client certificate at `path` would count as its sponsor's own, and so keep its
/// access after the joiner's removal. `current` has the current members.
pub fn check_joiner_certificate(path: &Path, current: &Change) -> Result<()> {
    for certificate in CertificateFile::read_client_certificates(path)?.certificates {
        let is_sponsor = |id: &MemberId| parse_client_certificate(*id, &certificate.der).is_ok();
        if let Some(sponsor) = current.members.iter().map(|it| it.id).find(is_sponsor) {
            ensure!(
                find_first_joiner_id(&certificate).is_some(),
                "{} counts as a client of member {sponsor}, and would keep its access after this joiner's removal; that member must replace it in its record by one with `-subj /OU=morrow-member-{sponsor}/OU=morrow-joiner-{}/CN=NAME`",
                path.display(),
                current.next_member_id
            );
        }
    }
    Ok(())
}

/// Returns the subjects of the client certificates in `record` that no removal of another member revokes.
pub fn list_own_client_subjects(record: &MemberRecord) -> Vec<String> {
    (record.client_certificates.iter())
        .filter_map(|der| Certificate::from_der(der).ok())
        .filter(|it| find_first_joiner_id(it).is_none())
        .map(|it| it.format_subject())
        .collect()
}

/// Returns the distinct certificates in the PEM files at `paths`, without the issuers in each file.
pub fn read_record_certificates(paths: &[PathBuf]) -> Result<Vec<Vec<u8>>> {
    collect_certificates(paths, |path| {
        Ok(CertificateFile::read_client_certificates(path)?.certificates)
    })
}

/// Returns the distinct certificates in the PEM files at `paths`. Each is a trust anchor.
pub fn read_record_authorities(paths: &[PathBuf]) -> Result<Vec<Vec<u8>>> {
    collect_certificates(paths, read_certificates)
}

fn collect_certificates(
    paths: &[PathBuf],
    read_file: fn(&Path) -> Result<Vec<Certificate>>,
) -> Result<Vec<Vec<u8>>> {
    let mut certificates = BTreeSet::new();
    for path in paths {
        certificates.extend(read_file(path)?.iter().map(|it| it.der.to_vec()));
    }
    Ok(certificates.into_iter().collect())
}
