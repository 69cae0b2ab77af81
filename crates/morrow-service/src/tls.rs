//! The server side of TLS.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::danger::ClientCertVerifier;
use rustls::{AlertDescription, HandshakeKind, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::certificates::CertificateFile;
use crate::read_secret_file;

/// A TLS 1.3 server.
#[derive(Clone)]
pub struct TlsServer {
    acceptor: TlsAcceptor,
    verdicts: Arc<ChainVerdicts>,
    /// The certificates that it presents.
    pub chain: Arc<CertificateFile>,
}

/// The most certificates of the chain that were invalid when a client accepted it, and when one
/// refused it. Only a client knows which of them it needs.
#[derive(Default)]
struct ChainVerdicts {
    accepted_count: AtomicUsize,
    refused_count: AtomicUsize,
}

impl TlsServer {
    /// Reads a certificate chain and its private key. `protocols` are the names for ALPN.
    pub fn load(
        chain_path: &Path,
        key_path: &Path,
        client_verifier: Arc<dyn ClientCertVerifier>,
        protocols: &[&str],
    ) -> Result<Self> {
        let chain = CertificateFile::read_server_chain(chain_path)?;
        let certificates = chain.certificates.iter().map(|it| it.der.clone());
        // The parser's own message can quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(&read_secret_file(key_path)?).ok();
        let (key_path, chain_path) = (key_path.display(), chain_path.display());
        let key = key.with_context(|| format!("{key_path} has no PEM private key"))?;
        let verifies_clients = client_verifier.offer_client_auth();
        let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(client_verifier)
            .with_single_cert(certificates.collect(), key)
            .with_context(|| format!("cannot use {key_path} as the key of {chain_path}"))?;
        config.alpn_protocols = protocols.iter().map(|name| (*name).into()).collect();
        if verifies_clients {
            // A resumed session skips the verification of the client's certificate.
            config.send_tls13_tickets = 0;
        }
        Ok(Self::new(config, chain))
    }

    /// `config` must present `chain`.
    pub fn new(config: ServerConfig, chain: CertificateFile) -> Self {
        Self {
            acceptor: Arc::new(config).into(),
            verdicts: Arc::default(),
            chain: chain.into(),
        }
    }

    /// Performs a handshake, and records whether the client has accepted the chain.
    pub async fn accept_client<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        let result = self.acceptor.accept(socket).await;
        let expiry_alert = rustls::Error::AlertReceived(AlertDescription::CertificateExpired);
        let count = match &result {
            Ok(stream) if stream.get_ref().1.handshake_kind() != Some(HandshakeKind::Resumed) => {
                &self.verdicts.accepted_count
            }
            Err(error)
                if error.get_ref().and_then(|it| it.downcast_ref()) == Some(&expiry_alert) =>
            {
                &self.verdicts.refused_count
            }
            _ => return result,
        };
        count.fetch_max(self.chain.count_invalid_certificates(), Ordering::Relaxed);
        result
    }

    /// Returns whether a client has refused the chain for an invalid certificate, and none has accepted it.
    pub(crate) fn is_chain_refused(&self) -> bool {
        let refused_count = self.verdicts.refused_count.load(Ordering::Relaxed);
        refused_count.min(self.chain.count_invalid_certificates())
            > self.verdicts.accepted_count.load(Ordering::Relaxed)
    }
}
