//! The bearer token and the TLS certificate.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use morrow_crypto::{Digest, hash_parts};
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use subtle::ConstantTimeEq;
use tokio_rustls::TlsAcceptor;

const MIN_REMOTE_TOKEN_BYTES: usize = 32;

/// The secret that a request must present.
pub struct Token {
    /// Comparing digests hides the token's length as well as its bytes.
    digest: Digest,
    byte_count: usize,
}

impl Token {
    /// Parses the contents of a token file.
    pub fn parse(contents: &[u8]) -> Result<Self> {
        let token = contents.strip_prefix("\u{feff}".as_bytes());
        let token = token.unwrap_or(contents).trim_ascii();
        ensure!(
            !token.is_empty() && token.iter().all(u8::is_ascii_graphic),
            "expected one line of printable ASCII without spaces, as from `openssl rand -hex 32`"
        );
        Ok(Self {
            digest: hash_parts(&[token]),
            byte_count: token.len(),
        })
    }

    /// Returns whether `header`, the value of `Authorization`, presents this token.
    pub fn matches_header(&self, header: &[u8]) -> bool {
        header
            .split_first_chunk::<7>()
            .is_some_and(|(scheme, token)| {
                let digest = hash_parts(&[token.trim_ascii()]);
                scheme.eq_ignore_ascii_case(b"Bearer ") && digest.0.ct_eq(&self.digest.0).into()
            })
    }
}

/// Credentials that are strong enough for the address that they protect.
pub struct Credentials {
    pub(crate) token: Token,
    pub(crate) tls: Option<TlsAcceptor>,
}

impl Credentials {
    /// Requires TLS and a long token unless `address` is loopback.
    pub fn new(address: SocketAddr, token: Token, tls: Option<TlsAcceptor>) -> Result<Self> {
        if !address.ip().to_canonical().is_loopback() {
            ensure!(
                tls.is_some(),
                "{address} is not a loopback address, so it needs --server-certificate and --server-private-key"
            );
            ensure!(
                token.byte_count >= MIN_REMOTE_TOKEN_BYTES,
                "{address} is not a loopback address, so the token needs at least {MIN_REMOTE_TOKEN_BYTES} characters"
            );
        }
        Ok(Self { token, tls })
    }
}

/// Builds a TLS 1.3 server from a certificate chain and its private key.
pub fn create_tls_acceptor(chain_pem: &[u8], key_pem: &[u8]) -> Result<TlsAcceptor> {
    // The parser's own message can quote a line of the key, which may be in either file.
    let chain = CertificateDer::pem_slice_iter(chain_pem).collect::<Result<Vec<_>, _>>();
    let chain =
        (chain.ok().filter(|chain| !chain.is_empty())).context("found no PEM certificate")?;
    let key = PrivateKeyDer::from_pem_slice(key_pem)
        .ok()
        .context("found no PEM private key")?;
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_matches_only_itself() {
        let token = Token::parse("\u{feff}Secret\r\n\r\n".as_bytes()).unwrap();
        assert!(token.matches_header(b"Bearer Secret") && token.matches_header(b"bearer  Secret"));
        for header in [
            "",
            "Secret",
            "Bearer ",
            "Bearer secret",
            "Bearer Secret2",
            "Digest Secret",
        ] {
            assert!(!token.matches_header(header.as_bytes()), "{header}");
        }
        for contents in ["", "\n", "two\nlines"] {
            assert!(Token::parse(contents.as_bytes()).is_err(), "{contents:?}");
        }
    }

    #[test]
    fn address_beyond_loopback_needs_tls_and_a_long_token() {
        let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(rustls::server::ResolvesServerCertUsingSni::new()));
        let tls = TlsAcceptor::from(Arc::new(config));
        for (address, token_bytes, has_tls, is_accepted) in [
            ("127.0.0.1:1", 8, false, true),
            ("[::1]:1", 8, false, true),
            ("0.0.0.0:1", 32, false, false),
            ("[::]:1", 31, true, false),
            ("[::]:1", 32, true, true),
        ] {
            let token = Token::parse(&vec![b't'; token_bytes]).unwrap();
            let result = Credentials::new(
                address.parse().unwrap(),
                token,
                has_tls.then(|| tls.clone()),
            );
            assert_eq!(
                result.is_ok(),
                is_accepted,
                "{address}, {token_bytes} bytes"
            );
        }
    }
}
