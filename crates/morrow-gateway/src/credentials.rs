//! The bearer tokens and the TLS certificate.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use morrow_crypto::{Digest, hash_parts};
use morrow_service::tls::TlsServer;
use morrow_types::MemberId;
use rustls::server::NoClientAuth;
use subtle::ConstantTimeEq;

const PUBLIC_PATHS: [&str; 3] = ["/healthz", "/readyz", "/openapi.json"];
const MIN_REMOTE_TOKEN_BYTES: usize = 32;

/// The secret that a request must present.
#[derive(Clone, Copy, PartialEq)]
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
#[derive(Clone)]
pub struct Credentials {
    token: Token,
    metrics_token: Option<Token>,
    is_loopback: bool,
    pub(crate) tls: Option<TlsServer>,
    /// The member whose hub holds `token`, if another member operates the gateway.
    pub token_member: Option<MemberId>,
}

/// A token that a request has presented, and what it permitted at that time.
#[derive(PartialEq)]
pub(crate) struct Grant {
    token: Token,
    pub can_pay: bool,
}

/// The result of checking a request's token.
pub(crate) enum Access {
    Granted(Grant),
    /// The request has no valid token, and its path needs none.
    Public,
    Denied,
}

impl Credentials {
    /// Requires TLS and long tokens unless `address` is loopback. `token` permits every request,
    /// and `metrics_token` only `/metrics`.
    pub fn new(
        address: SocketAddr,
        token: Token,
        metrics_token: Option<Token>,
        tls: Option<TlsServer>,
    ) -> Result<Self> {
        let is_loopback = address.ip().to_canonical().is_loopback();
        if !is_loopback {
            ensure!(
                tls.is_some(),
                "{address} is not a loopback address, so it needs --server-certificate and --server-private-key"
            );
            let mut tokens = metrics_token.iter().chain([&token]);
            ensure!(
                tokens.all(|token| token.byte_count >= MIN_REMOTE_TOKEN_BYTES),
                "{address} is not a loopback address, so each token needs at least {MIN_REMOTE_TOKEN_BYTES} characters"
            );
        }
        ensure!(
            metrics_token != Some(token),
            "--metrics-token-file holds the token of --token-file, which can pay"
        );
        Ok(Self {
            token,
            metrics_token,
            is_loopback,
            tls,
            token_member: None,
        })
    }

    /// `header` is the value of `Authorization`, or empty.
    pub(crate) fn check_access(&self, path: &str, header: &[u8]) -> Access {
        let is_metrics = path == "/metrics";
        let metrics_token = self.metrics_token.as_ref().filter(|_| is_metrics);
        let mut tokens = [&self.token].into_iter().chain(metrics_token);
        match tokens.find(|token| token.matches_header(header)) {
            Some(&token) => Access::Granted(Grant {
                token,
                can_pay: token == self.token,
            }),
            None if PUBLIC_PATHS.contains(&path) => Access::Public,
            // The metrics show the bank's payment volume, so other machines need a token.
            None if is_metrics && self.is_loopback && metrics_token.is_none() => Access::Public,
            None => Access::Denied,
        }
    }

    /// Returns whether the token of `grant` has lost a permission.
    pub(crate) fn has_withdrawn(&self, grant: &Grant) -> bool {
        grant.token != self.token && (grant.can_pay || Some(grant.token) != self.metrics_token)
    }
}

/// Reads the gateway's certificate chain and its private key.
pub fn load_tls_server(chain_path: &Path, key_path: &Path) -> Result<TlsServer> {
    TlsServer::load(
        chain_path,
        key_path,
        Arc::new(NoClientAuth),
        &["h2", "http/1.1"],
    )
}

#[cfg(test)]
mod tests {
    use morrow_service::certificates::CertificateFile;
    use rustls::ServerConfig;
    use rustls::crypto::aws_lc_rs;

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
        let create_tls = || {
            let chain = CertificateFile {
                path: "unused".into(),
                certificates: Vec::new(),
            };
            TlsServer::new(config.clone(), chain)
        };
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
                None,
                has_tls.then(create_tls),
            );
            assert_eq!(
                result.is_ok(),
                is_accepted,
                "{address}, {token_bytes} bytes"
            );
            if let Ok(credentials) = result {
                let access = credentials.check_access("/metrics", b"");
                assert_eq!(matches!(access, Access::Denied), has_tls, "{address}");
            }
        }
    }
}
