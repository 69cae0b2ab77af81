//! Turns a URL and credentials into the settings of a gRPC connection.

use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use futures::FutureExt;
use morrow_api::{ClientCredentials, Node};
use morrow_types::{ApiEndpoint, read_pem_text};
use tokio::sync::watch;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity, Uri};

use super::revocable_socket::Withdrawal;
use super::{CALL_TIMEOUT, ClientError, describe_error};

/// For TCP, and again for the TLS handshake. tonic keeps a socket until these end, even after the
/// call and its channel were dropped.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection that is silent for this long is pinged, and closed if it stays silent as long again.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// A piece of a block fits one HTTP/2 frame.
const MAX_FRAME_BYTES: u32 = 128 * 1024;
/// Above the bandwidth-delay product of 1 Gbit/s and 80 ms. It also bounds unread data.
const FLOW_CONTROL_WINDOW_BYTES: u32 = 16 * 1024 * 1024;
/// Any access by other users, and more than reading by the group. Kubernetes mounts keys as 0440.
const FORBIDDEN_KEY_MODE: u32 = 0o037;

/// A member's latest record, and the certificate with which to connect to its address.
#[derive(Clone)]
pub(super) struct RecordSource {
    api: watch::Receiver<ApiEndpoint>,
    identity: Option<Identity>,
}

impl std::fmt::Debug for RecordSource {
    /// Omits the private key.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.get_api().url.fmt(formatter)
    }
}

impl RecordSource {
    pub fn new(api: watch::Receiver<ApiEndpoint>, identity: Option<Identity>) -> Self {
        Self { api, identity }
    }

    pub fn get_api(&self) -> ApiEndpoint {
        self.api.borrow().clone()
    }

    /// A client with a certificate refuses `http`, so no member can direct it to a local port in
    /// the clear.
    pub fn create_endpoint(&self) -> Result<(Endpoint, Withdrawal), ClientError> {
        let api = self.get_api();
        let tls = self.identity.clone().map(|identity| {
            ClientTlsConfig::new()
                .ca_certificate(Certificate::from_pem(encode_certificates(
                    &api.ca_certificates,
                )))
                .identity(identity)
        });
        let endpoint = create_endpoint(&api.url, tls.map(|tls| || Ok(tls)))?;
        let mut records = self.api.clone();
        let withdrawal = async move {
            // An added authority, as before a renewal, ends no connection.
            let is_withdrawn = |later: &ApiEndpoint| {
                later.url != api.url
                    || (api.ca_certificates.iter()).any(|it| !later.ca_certificates.contains(it))
            };
            if records.wait_for(is_withdrawn).await.is_err() {
                std::future::pending().await
            }
        };
        Ok((endpoint, withdrawal.boxed().shared()))
    }
}

/// Returns whether the listed `node` has the URL of `api`, and with TLS one of its authorities.
pub(super) fn matches_record(node: &Node, api: &ApiEndpoint) -> bool {
    let has_authority = |tls: &ClientCredentials| {
        let text = read_pem_text(&tls.ca_certificate).unwrap_or_default();
        (pem::parse_many(text).into_iter().flatten())
            .any(|listed| api.ca_certificates.iter().any(|it| it == listed.contents()))
    };
    node.url.trim().trim_end_matches('/') == api.url && node.tls.as_ref().is_none_or(has_authority)
}

/// Returns the PEM text of DER `certificates`.
pub fn encode_certificates(certificates: &[Vec<u8>]) -> String {
    let encode = |der: &Vec<u8>| pem::encode(&pem::Pem::new("CERTIFICATE", der.clone()));
    certificates.iter().map(encode).collect()
}

/// An `https` URL needs `load_tls`, and `http` refuses it. `http` is for loopback only.
pub(super) fn create_endpoint(
    url: &str,
    load_tls: Option<impl FnOnce() -> Result<ClientTlsConfig, ClientError>>,
) -> Result<Endpoint, ClientError> {
    let refuse = |reason: &str| ClientError::InvalidUrl {
        url: url.to_owned(),
        reason: reason.to_owned(),
    };
    let endpoint = Endpoint::from_shared(url.trim().to_owned())
        .map_err(|error| refuse(&describe_error(&error)))?
        // With a custom connector, this covers the name resolution too.
        .connect_timeout(CALL_TIMEOUT)
        .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_INTERVAL)
        .keep_alive_while_idle(true)
        .max_frame_size(MAX_FRAME_BYTES)
        .initial_stream_window_size(FLOW_CONTROL_WINDOW_BYTES)
        .initial_connection_window_size(FLOW_CONTROL_WINDOW_BYTES);
    if has_invalid_port(endpoint.uri()) {
        return Err(refuse("the port is not a number from 0 to 65535"));
    }
    let endpoint = match (endpoint.uri().scheme_str(), load_tls) {
        (Some("http"), None) if endpoint.uri().host().is_some_and(is_loopback) => endpoint,
        // A validator would refuse it only after the transfers had left in the clear.
        (Some("http"), None) => return Err(refuse("a host other than loopback needs https")),
        (Some("https"), Some(load_tls)) => endpoint
            .tls_config(load_tls()?.timeout(CONNECT_TIMEOUT))
            .map_err(|error| {
                refuse(&format!(
                    "invalid TLS credentials: {}",
                    describe_error(&error)
                ))
            })?,
        (Some("http"), Some(_)) => return Err(refuse("TLS credentials need an https URL")),
        (Some("https"), None) => return Err(refuse("https needs TLS credentials")),
        _ => return Err(refuse("expected http://HOST:PORT or https://HOST:PORT")),
    };
    Ok(endpoint)
}

/// `Uri` reports such a port as absent, which would select the scheme's default port.
fn has_invalid_port(uri: &Uri) -> bool {
    (uri.authority()).is_some_and(|it| it.port().is_none() && !it.as_str().ends_with(it.host()))
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host.eq_ignore_ascii_case("localhost") || address.is_ok_and(|address| address.is_loopback())
}

pub(super) fn load_identity(
    certificate: &Path,
    private_key: &Path,
) -> Result<Identity, ClientError> {
    let identity = Identity::from_pem(
        read_pem_file(certificate, "CERTIFICATE")?,
        read_pem_file(private_key, "PRIVATE KEY")?,
    );
    check_key_mode(private_key)?;
    Ok(identity)
}

pub(super) fn load_tls_config(
    credentials: &ClientCredentials,
) -> Result<ClientTlsConfig, ClientError> {
    let authority = read_pem_file(&credentials.ca_certificate, "CERTIFICATE")?;
    let identity = load_identity(&credentials.certificate, &credentials.private_key)?;
    let config = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(authority))
        .identity(identity);
    Ok(match &credentials.server_name {
        Some(name) => config.domain_name(name),
        None => config,
    })
}

fn check_key_mode(path: &Path) -> Result<(), ClientError> {
    match path
        .metadata()
        .map(|metadata| metadata.permissions().mode())
    {
        Ok(mode) if mode & FORBIDDEN_KEY_MODE != 0 => Err(ClientError::ExposedPrivateKey {
            path: path.to_owned(),
            mode: mode & 0o777,
        }),
        // Reading the file reports any other failure.
        _ => Ok(()),
    }
}

/// tonic accepts an authority file without a certificate, and then blames every validator.
fn read_pem_file(path: &Path, label: &'static str) -> Result<String, ClientError> {
    let text = read_pem_text(path)?;
    if !text.contains(&format!("{label}-----")) {
        let path = path.to_owned();
        return Err(ClientError::MissingPemSection { path, label });
    }
    Ok(text)
}
