//! The server side of TLS.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::danger::ClientCertVerifier;
use tokio_rustls::TlsAcceptor;

use crate::certificates::CertificateFile;
use crate::read_secret_file;

/// A TLS 1.3 server.
pub struct TlsServer {
    /// Performs the handshakes.
    pub acceptor: TlsAcceptor,
    /// The certificates that it presents.
    pub chain: CertificateFile,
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
        Ok(Self {
            acceptor: Arc::new(config).into(),
            chain,
        })
    }
}
