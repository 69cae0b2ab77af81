//! Mutual TLS 1.3 with raw public keys (RFC 7250), pinned to the identities of members.

use std::sync::Arc;

use anyhow::Result;
use morrow_crypto::{PublicKey, SigningKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, ClientHello};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use zeroize::Zeroizing;

/// The DER of an Ed25519 `SubjectPublicKeyInfo` up to the key (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER of an Ed25519 PKCS #8 key up to the seed (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// An identity key that the dialer names in an ALPN entry, before either end is authenticated.
#[derive(Clone, Copy)]
pub enum IdentityHint {
    /// The key that the dialer's epoch lists for the listener.
    Listener,
    /// The dialer's own key, for which it requests a departure notice.
    Departed,
}

impl IdentityHint {
    pub fn insert_key(self, config: &mut ClientConfig, key: PublicKey) {
        (config.alpn_protocols).push([self.get_prefix(), &key.0].concat());
    }

    pub fn find_key(self, hello: &ClientHello<'_>) -> Option<PublicKey> {
        let key = (hello.alpn()?).find_map(|entry| entry.strip_prefix(self.get_prefix()))?;
        Some(PublicKey(key.try_into().ok()?))
    }

    fn get_prefix(self) -> &'static [u8] {
        match self {
            Self::Listener => b"morrow-listener/",
            Self::Departed => b"morrow-departed/",
        }
    }
}

/// Returns the configurations with which `identity` dials and accepts any of `members`.
pub fn create_configs(
    identity: &SigningKey,
    members: &[PublicKey],
) -> Result<(ClientConfig, ServerConfig)> {
    create_configs_for(identity, Some(members.to_vec()))
}

/// Returns the configuration with which `identity` dials a listener that has any key. Whatever that
/// listener sends must carry its own proof.
pub fn create_unpinned_config(identity: &SigningKey) -> Result<ClientConfig> {
    Ok(create_configs_for(identity, None)?.0)
}

fn create_configs_for(
    identity: &SigningKey,
    members: Option<Vec<PublicKey>>,
) -> Result<(ClientConfig, ServerConfig)> {
    let provider = Arc::new(create_provider());
    let key = Arc::new(create_certified_key(identity)?);
    let verifier = Arc::new(MemberVerifier {
        members,
        provider: provider.clone(),
    });

    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
            key.clone(),
        )));
    client.resumption = Resumption::disabled();
    client.enable_sni = false;

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// Returns the identity in a raw public key.
pub fn decode_identity(key: &CertificateDer<'_>) -> Option<PublicKey> {
    Some(PublicKey(
        key.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()?,
    ))
}

fn create_provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519MLKEM768],
        ..aws_lc_rs::default_provider()
    }
}

fn create_certified_key(identity: &SigningKey) -> Result<CertifiedKey> {
    let seed = Zeroizing::new(identity.to_seed());
    let private_key = Zeroizing::new([PRIVATE_KEY_PREFIX, &*seed].concat());
    let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&private_key[..]))?;
    let public_key = [PUBLIC_KEY_PREFIX, &identity.public_key().0].concat();
    Ok(CertifiedKey::new(vec![public_key.into()], signer))
}

#[derive(Debug)]
struct MemberVerifier {
    /// `None` accepts every key.
    members: Option<Vec<PublicKey>>,
    provider: Arc<CryptoProvider>,
}

impl MemberVerifier {
    fn check_member(&self, key: &CertificateDer<'_>) -> Result<(), Error> {
        match decode_identity(key) {
            Some(identity)
                if self
                    .members
                    .as_ref()
                    .is_none_or(|it| it.contains(&identity)) =>
            {
                Ok(())
            }
            _ => Err(CertificateError::UnknownIssuer.into()),
        }
    }
}

/// Defines the methods that the two verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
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
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(
                message,
                &key.as_ref().into(),
                signature,
                algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for MemberVerifier {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_member(key)?;
        Ok(ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for MemberVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_member(key)?;
        Ok(ClientCertVerified::assertion())
    }

    define_signature_methods!();
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    /// Returns whether the dialer and the listener each accept the other end.
    async fn run_handshake(client: ClientConfig, server: ServerConfig) -> (bool, bool) {
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let name = ServerName::try_from("peer").unwrap();
        let (dialed, accepted) = tokio::join!(
            TlsConnector::from(Arc::new(client)).connect(name, client_stream),
            TlsAcceptor::from(Arc::new(server)).accept(server_stream)
        );
        (dialed.is_ok(), accepted.is_ok())
    }

    #[tokio::test]
    async fn public_key_of_a_member_is_refused_without_its_private_key() {
        let [member, outsider] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]));
        let (client, server) = create_configs(&member, &[member.public_key()]).unwrap();
        let result = run_handshake(client.clone(), server.clone()).await;
        assert_eq!(result, (true, true));

        let key = Arc::new(CertifiedKey::new(
            create_certified_key(&member).unwrap().cert,
            create_certified_key(&outsider).unwrap().key,
        ));
        let (mut false_client, mut false_server) = (client.clone(), server.clone());
        false_client.client_auth_cert_resolver =
            Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone()));
        false_server.cert_resolver = Arc::new(AlwaysResolvesServerRawPublicKeys::new(key));
        assert!(!run_handshake(false_client, server).await.1);
        assert!(!run_handshake(client, false_server).await.0);
    }
}
