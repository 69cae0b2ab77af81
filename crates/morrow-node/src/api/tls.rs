//! Identifies clients: by a listed certificate with mutual TLS, or as one client on loopback.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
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

use super::client::Client;
use crate::{ApiTlsConfig, Config, read_secret_file};

pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub struct Authenticator {
    clients: Vec<Arc<Client>>,
    tls: Option<(TlsAcceptor, Arc<ListedClients>)>,
}

impl Authenticator {
    /// Reads the files that `[api.tls]` names.
    pub fn new(config: &Config) -> Result<Self> {
        let tls = config.api.tls.as_ref();
        let client_count = tls.map_or(1, |tls| tls.clients.len());
        let clients = (0..client_count).map(|index| Arc::new(Client::new(index, &config.limits)));
        Ok(Self {
            clients: clients.collect(),
            tls: (tls.map(create_acceptor).transpose()).context("invalid [api.tls] settings")?,
        })
    }

    pub(super) fn get_client_count(&self) -> usize {
        self.clients.len()
    }

    pub(super) async fn authenticate(
        &self,
        socket: TcpStream,
    ) -> Result<(Box<dyn Transport>, Arc<Client>)> {
        let Some((acceptor, listed_clients)) = &self.tls else {
            // An idle socket stays under the handshake timeout, and takes none of the quota.
            ensure!(socket.peek(&mut [0]).await? > 0, "closed without a request");
            return Ok((Box::new(socket), self.clients[0].clone()));
        };
        let stream = acceptor.accept(socket).await?;
        let certificates = stream.get_ref().1.peer_certificates();
        let certificate = certificates.and_then(<[_]>::first);
        let index = listed_clients.find_index(certificate.context("no client certificate")?)?;
        Ok((Box::new(stream), self.clients[index].clone()))
    }
}

fn create_acceptor(config: &ApiTlsConfig) -> Result<(TlsAcceptor, Arc<ListedClients>)> {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let read_leaf = |path| Ok(read_certificates(path)?.swap_remove(0));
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
    Ok((Arc::new(server).into(), listed_clients))
}

/// Returns at least one certificate.
fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let text = read_text_file(path)?;
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(text.as_bytes()).collect();
    (certificates.ok().filter(|list| !list.is_empty()))
        .with_context(|| format!("{} has no valid PEM certificate", path.display()))
}

/// Admits exactly the listed certificates, whatever their issuer. A bank's authority issues
/// certificates to many systems that must not submit transfers.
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
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.find_index(certificate)?;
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
