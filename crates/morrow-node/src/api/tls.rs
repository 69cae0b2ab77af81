//! Mutual TLS for the API, with a list of admitted client certificates.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use morrow_core::Ticket;
use morrow_service::certificates::{Certificate, CertificateFile, CertificateReport};
use morrow_service::tls::TlsServer;
use morrow_types::MemberId;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    SignatureScheme,
};

use crate::ApiTlsConfig;
use crate::lock::Mutex;

/// The client certificates in each member's record.
pub type MemberClients = BTreeMap<MemberId, Arc<[Certificate]>>;

/// Returns ID if `certificate` has `OU=morrow-joiner-ID`, which marks one that a member sponsors for
/// a joiner. Rival changes can give that joiner any id from ID on. A malformed ID counts as the highest.
pub fn find_first_joiner_id(certificate: &Certificate) -> Option<MemberId> {
    let suffixes = (certificate.iter_organizational_units())
        .filter_map(|it| it.strip_prefix(b"morrow-joiner"));
    let parse_id = |suffix| str::from_utf8(suffix).ok()?.strip_prefix('-')?.parse().ok();
    suffixes
        .map(|it| MemberId(parse_id(it).unwrap_or(u16::MAX)))
        .min()
}

/// The contents of the files that `[api.tls]` names.
pub struct TlsSettings {
    pub server: TlsServer,
    pub clients: Arc<ListedClients>,
    members: BTreeMap<PathBuf, MemberId>,
}

impl TlsSettings {
    /// A client whose path is also in `previous` keeps its index, and with it its quotas.
    pub fn load(config: &ApiTlsConfig, previous: Option<&Self>) -> Result<Self> {
        for path in config.list_unassigned_clients() {
            tracing::warn!(
                client = %path.display(),
                "no member is named for this client, so it is refused once any member has left; set api.tls.client_members, or --client-member for an observer"
            );
        }
        let provider = aws_lc_rs::default_provider();
        let previous_files = previous.map_or(&[][..], |settings| &settings.clients.files);
        let clients = Arc::new(ListedClients {
            files: read_client_files(&config.clients, previous_files)?,
            records: Mutex::new(
                previous.map_or_else(BTreeMap::new, |it| it.clients.records.lock().clone()),
            ),
            algorithms: provider.signature_verification_algorithms,
        });
        let server = TlsServer::load(
            &config.certificate,
            &config.private_key,
            clients.clone(),
            &["h2"],
        )?;
        if let Some(previous) = previous {
            server.inherit_verdicts(&previous.server);
        }
        Ok(Self {
            server,
            clients,
            members: config.client_members.clone(),
        })
    }

    /// Fails if clients that accept the server certificate of `current` would refuse this one.
    pub fn check_renewal(&self, current: Option<&Self>) -> Result<()> {
        let is_authority = |settings: &Self| settings.check_certificates().is_server_authority;
        let chain = &self.server.chain;
        ensure!(
            !is_authority(self) || current.is_some_and(is_authority),
            "the server certificate {} has CA:TRUE, so no morrow command could connect",
            chain.path.display()
        );
        chain.check_renewal(current.map(|settings| &*settings.server.chain))
    }

    /// Returns the member that operates the client at `client_index`.
    pub fn find_member(&self, client_index: usize) -> Option<MemberId> {
        match self.clients.find_file(client_index) {
            Some(file) => self.members.get(&file.path).copied(),
            None => Some(self.clients.records.lock().get(&client_index)?.0),
        }
    }

    pub fn check_certificates(&self) -> CertificateReport {
        CertificateReport::new(Some(&self.server), self.clients.files.iter().flatten())
    }
}

/// Returns the files by client index.
fn read_client_files(
    paths: &[PathBuf],
    previous_files: &[Option<CertificateFile>],
) -> Result<Vec<Option<CertificateFile>>> {
    let mut slots: Vec<Option<&PathBuf>> = (previous_files.iter())
        .map(|file| Some(&file.as_ref()?.path).filter(|path| paths.contains(path)))
        .collect();
    for path in paths {
        if !slots.contains(&Some(path)) {
            match slots.iter_mut().find(|slot| slot.is_none()) {
                Some(free_slot) => *free_slot = Some(path),
                None => slots.push(Some(path)),
            }
        }
    }
    let read_file = |path: &PathBuf| CertificateFile::read_client_certificates(path);
    (slots
        .into_iter()
        .map(|slot| slot.map(read_file).transpose()))
    .collect()
}

/// Admits exactly the listed certificates, while they are valid and whatever their issuer. A
/// bank's authority issues certificates to many systems that must not submit transfers.
pub struct ListedClients {
    /// By client index.
    files: Vec<Option<CertificateFile>>,
    /// By client index. The certificates of one member's record are one client.
    records: Mutex<BTreeMap<usize, RecordClient>>,
    algorithms: WebPkiSupportedAlgorithms,
}

type RecordClient = (MemberId, Arc<[Certificate]>);

impl std::fmt::Debug for ListedClients {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ListedClients")
            .finish_non_exhaustive()
    }
}

impl ListedClients {
    fn find_file(&self, index: usize) -> Option<&CertificateFile> {
        self.files.get(index)?.as_ref()
    }

    pub fn has_client(&self, index: usize) -> bool {
        self.find_file(index).is_some() || self.records.lock().contains_key(&index)
    }

    /// A member keeps its index, and with it its quotas, unless a file has taken that index.
    pub fn set_member_clients(&self, clients: &MemberClients) {
        let (mut records, mut unassigned) = (self.records.lock(), clients.clone());
        *records = (records.iter())
            .filter(|(index, _)| self.find_file(**index).is_none())
            .filter_map(|(index, (member, _))| Some((*index, unassigned.remove_entry(member)?)))
            .collect();
        for (member, certificates) in unassigned {
            let is_free =
                |index: &usize| self.find_file(*index).is_none() && !records.contains_key(index);
            let Some(index) = (0..Ticket::MAX_CLIENT_COUNT).rfind(is_free) else {
                return tracing::warn!(
                    "the clients of member {member} and later ones exceed the limit of {} clients",
                    Ticket::MAX_CLIENT_COUNT
                );
            };
            records.insert(index, (member, certificates));
        }
    }

    /// Returns the index of the client that `der` identifies at the time `now`.
    pub fn find_index(&self, der: &CertificateDer<'_>, now: UnixTime) -> Result<usize, Error> {
        let records = self.records.lock();
        let files = (self.files.iter().enumerate())
            .filter_map(|(index, file)| Some((index, &file.as_ref()?.certificates[..])));
        for (index, certificates) in files.chain(records.iter().map(|(index, it)| (*index, &*it.1)))
        {
            if let Some(certificate) = certificates.iter().find(|it| it.der == *der) {
                certificate.check_validity(now)?;
                return Ok(index);
            }
        }
        Err(CertificateError::ApplicationVerificationFailure.into())
    }
}

impl ClientCertVerifier for ListedClients {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find_index(certificate, now)?;
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_member_gets_an_index_beside_the_most_client_files() {
        let create_file = |_| {
            Some(CertificateFile {
                path: PathBuf::new(),
                certificates: Vec::new(),
            })
        };
        let clients = ListedClients {
            files: (0..Ticket::MAX_LISTED_CLIENT_COUNT)
                .map(create_file)
                .collect(),
            records: Mutex::default(),
            algorithms: aws_lc_rs::default_provider().signature_verification_algorithms,
        };
        let member_count = morrow_types::MAX_VALIDATORS;
        clients.set_member_clients(
            &(0..member_count)
                .map(|id| (MemberId(id as u16), Arc::default()))
                .collect(),
        );
        assert_eq!(clients.records.lock().len(), member_count);
    }
}
