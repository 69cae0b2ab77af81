//! Mutual TLS for the API, with a list of admitted client certificates.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use morrow_service::certificates::{CertificateFile, CertificateReport};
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
        let file = self.clients.files.get(client_index)?.as_ref()?;
        self.members.get(&file.path).copied()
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
#[derive(Debug)]
pub struct ListedClients {
    /// By client index.
    files: Vec<Option<CertificateFile>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ListedClients {
    pub fn has_client(&self, index: usize) -> bool {
        matches!(self.files.get(index), Some(Some(_)))
    }

    /// Returns the index of the client that `der` identifies at the time `now`.
    pub fn find_index(&self, der: &CertificateDer<'_>, now: UnixTime) -> Result<usize, Error> {
        for (index, file) in self.files.iter().enumerate() {
            let mut certificates = file.iter().flat_map(|file| &file.certificates);
            if let Some(certificate) = certificates.find(|it| it.der == *der) {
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
