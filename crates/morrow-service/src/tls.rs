//! The server side of TLS.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, bail};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::danger::ClientCertVerifier;
use rustls::{HandshakeKind, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use crate::certificates::CertificateFile;
use crate::read_secret_file;

/// A TLS 1.3 server.
#[derive(Clone)]
pub struct TlsServer {
    config: Arc<ServerConfig>,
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
        let key = read_private_key(key_path)?;
        let (key_path, chain_path) = (key_path.display(), chain_path.display());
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
            config: config.into(),
            verdicts: Arc::default(),
            chain: chain.into(),
        }
    }

    /// Performs a handshake, and records whether the client has accepted the chain.
    pub async fn accept_client<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        // A connection that ends before its ClientHello has not seen the chain.
        let handshake = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let result = handshake.into_stream(self.config.clone()).await;
        let count = match &result {
            Ok(stream) if stream.get_ref().1.handshake_kind() != Some(HandshakeKind::Resumed) => {
                &self.verdicts.accepted_count
            }
            Err(error) if is_ended_by_client(error) => &self.verdicts.refused_count,
            _ => return result,
        };
        count.fetch_max(self.chain.count_invalid_certificates(), Ordering::Relaxed);
        result
    }

    /// Keeps the verdicts of clients across a reload that leaves the chain unchanged.
    pub fn inherit_verdicts(&self, previous: &Self) {
        let [chain, previous_chain] =
            [self, previous].map(|server| server.chain.certificates.iter().map(|it| &it.der));
        if chain.eq(previous_chain) {
            let [counts, previous_counts] = [self, previous].map(|server| {
                [
                    &server.verdicts.accepted_count,
                    &server.verdicts.refused_count,
                ]
            });
            for (count, previous) in counts.into_iter().zip(previous_counts) {
                count.fetch_max(previous.load(Ordering::Relaxed), Ordering::Relaxed);
            }
        }
    }

    /// Returns whether a client has refused the chain for an invalid certificate, and none has accepted it.
    pub(crate) fn is_chain_refused(&self) -> bool {
        let refused_count = self.verdicts.refused_count.load(Ordering::Relaxed);
        refused_count.min(self.chain.count_invalid_certificates())
            > self.verdicts.accepted_count.load(Ordering::Relaxed)
    }
}

fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    /// In the label of PKCS#8, and in a header of OpenSSL's earlier format.
    const ENCRYPTION_MARK: &[u8] = b"ENCRYPTED";
    let bytes = read_secret_file(path)?;
    // The parser's own message can quote a line of the key.
    if let Ok(key) = PrivateKeyDer::from_pem_slice(&bytes) {
        return Ok(key);
    }
    if bytes
        .windows(ENCRYPTION_MARK.len())
        .any(|it| it == ENCRYPTION_MARK)
    {
        bail!(
            "{} is encrypted; decrypt it with `openssl pkey`",
            path.display()
        );
    }
    bail!("{} has no PEM private key", path.display())
}

/// Some clients, such as grpcio, refuse a chain by closing the connection without an alert.
fn is_ended_by_client(error: &io::Error) -> bool {
    let tls_error = error.get_ref().and_then(|it| it.downcast_ref());
    matches!(tls_error, None | Some(rustls::Error::AlertReceived(_)))
}
