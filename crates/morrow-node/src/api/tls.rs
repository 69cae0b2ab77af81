//! Identifies clients: by a listed certificate with mutual TLS, or as one client on loopback.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_types::read_text_file;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureScheme,
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::{ApiTlsConfig, Config, read_secret_file};

pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub struct Authenticator {
    tls: Option<(TlsAcceptor, Arc<ListedClients>)>,
}

impl Authenticator {
    /// Reads the files that `[api.tls]` names.
    pub fn new(config: &Config) -> Result<Self> {
        let tls = config.api.tls.as_ref();
        Ok(Self {
            tls: (tls.map(create_acceptor).transpose()).context("invalid [api.tls] settings")?,
        })
    }

    pub(super) fn get_client_count(&self) -> usize {
        (self.tls.as_ref()).map_or(1, |(_, listed_clients)| listed_clients.certificates.len())
    }

    /// Returns the connection and the client's index.
    pub(super) async fn authenticate(
        &self,
        socket: TcpStream,
    ) -> Result<(Box<dyn Transport>, usize)> {
        let Some((acceptor, listed_clients)) = &self.tls else {
            return Ok((Box::new(socket), 0));
        };
        let stream = acceptor.accept(socket).await?;
        let certificates = stream.get_ref().1.peer_certificates();
        let certificate = certificates.and_then(<[_]>::first);
        let index = listed_clients.find_index(certificate.context("no client certificate")?)?;
        Ok((Box::new(stream), index))
    }
}

fn create_acceptor(config: &ApiTlsConfig) -> Result<(TlsAcceptor, Arc<ListedClients>)> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let read_leaf = |path: &Path| {
        let certificate = read_certificates(path)?.swap_remove(0);
        if let Err(error) = check_validity(&certificate, UnixTime::now()) {
            tracing::warn!(path = %path.display(), %error, "a client certificate is not valid");
        }
        Ok(certificate)
    };
    let paths = config.clients.iter().map(AsRef::as_ref);
    let listed_clients = Arc::new(ListedClients {
        certificates: paths.map(read_leaf).collect::<Result<_>>()?,
        algorithms: provider.signature_verification_algorithms,
    });
    // The parser's own message can quote a line of the key.
    let key = PrivateKeyDer::from_pem_slice(&read_secret_file(&config.private_key)?)
        .ok()
        .with_context(|| format!("{} has no PEM private key", config.private_key.display()))?;
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(listed_clients.clone())
        .with_single_cert(read_certificates(&config.certificate)?, key)?;
    server.alpn_protocols = vec![b"h2".to_vec()];
    // A resumed session skips `verify_client_cert`, and so would outlast the certificate.
    server.send_tls13_tickets = 0;
    Ok((Arc::new(server).into(), listed_clients))
}

fn check_validity(certificate: &CertificateDer<'_>, now: UnixTime) -> Result<(), CertificateError> {
    let certificate =
        Certificate::from_der(certificate).map_err(|_| CertificateError::BadEncoding)?;
    let validity = certificate.tbs_certificate.validity;
    match now.as_secs() {
        now if now < validity.not_before.to_unix_duration().as_secs() => {
            Err(CertificateError::NotValidYet)
        }
        now if now > validity.not_after.to_unix_duration().as_secs() => {
            Err(CertificateError::Expired)
        }
        _ => Ok(()),
    }
}

/// Returns at least one certificate.
fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let text = read_text_file(path)?;
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    (certificates.ok().filter(|list| !list.is_empty()))
        .with_context(|| format!("{} has no valid PEM certificate", path.display()))
}

/// Admits exactly the listed certificates, while they are valid and whatever their issuer. A
/// bank's authority issues certificates to many systems that must not submit transfers.
#[derive(Debug)]
struct ListedClients {
    certificates: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ListedClients {
    fn find_index(&self, certificate: &CertificateDer<'_>) -> Result<usize, Error> {
        let index = self.certificates.iter().position(|c| c == certificate);
        index.ok_or_else(|| CertificateError::ApplicationVerificationFailure.into())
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
        self.find_index(certificate)?;
        check_validity(certificate, now)?;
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
