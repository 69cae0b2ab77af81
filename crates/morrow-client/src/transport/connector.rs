//! Opens gRPC channels to one validator.

use std::path::Path;
use std::time::Duration;

use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::{ClientCredentials, MAX_RESPONSE_BYTES, proto};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};

use super::{ClientError, describe_error};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
/// Above the bandwidth-delay product of 1 Gbit/s and 80 ms. It also bounds unread data.
const FLOW_CONTROL_WINDOW_BYTES: u32 = 16 * 1024 * 1024;

/// The address of one validator's API, with its credentials loaded.
#[derive(Clone, Debug)]
pub struct Connector {
    url: String,
    endpoint: Endpoint,
}

impl Connector {
    /// Checks `url` and reads the credentials, which an `https` URL needs and `http` refuses.
    pub fn new(url: &str, credentials: Option<&ClientCredentials>) -> Result<Self, ClientError> {
        let refuse = |reason: &str| ClientError::InvalidUrl {
            url: url.to_owned(),
            reason: reason.to_owned(),
        };
        let endpoint = Endpoint::from_shared(url.trim().to_owned())
            .map_err(|error| refuse(&describe_error(&error)))?
            .connect_timeout(CONNECT_TIMEOUT)
            .initial_stream_window_size(FLOW_CONTROL_WINDOW_BYTES)
            .initial_connection_window_size(FLOW_CONTROL_WINDOW_BYTES);
        let endpoint = match (endpoint.uri().scheme_str(), credentials) {
            (Some("http"), None) => endpoint,
            (Some("https"), Some(credentials)) => endpoint
                .tls_config(load_tls_config(credentials)?)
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
        Ok(Self {
            url: url.to_owned(),
            endpoint,
        })
    }

    /// Returns the URL.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns a client with a connection of its own, which its first call opens.
    pub fn open_channel(&self) -> ValidatorClient<Channel> {
        ValidatorClient::new(self.endpoint.connect_lazy())
            .max_decoding_message_size(MAX_RESPONSE_BYTES)
    }

    /// Asks for the validator's own, unproven report of its state.
    pub async fn get_status(&self) -> Result<proto::GetStatusResponse, ClientError> {
        let mut channel = self.open_channel();
        let call = channel.get_status(proto::GetStatusRequest {});
        let reason = match tokio::time::timeout(STATUS_TIMEOUT, call).await {
            Ok(Ok(response)) => return Ok(response.into_inner()),
            Ok(Err(status)) => describe_error(&status),
            Err(_) => format!("no response within {STATUS_TIMEOUT:?}"),
        };
        Err(ClientError::Request {
            url: self.url.clone(),
            reason,
        })
    }
}

fn load_tls_config(credentials: &ClientCredentials) -> Result<ClientTlsConfig, ClientError> {
    let read_file = |path: &Path| {
        std::fs::read(path).map_err(|source| ClientError::Credentials {
            path: path.to_owned(),
            source,
        })
    };
    let identity = Identity::from_pem(
        read_file(&credentials.certificate)?,
        read_file(&credentials.private_key)?,
    );
    let config = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(read_file(
            &credentials.ca_certificate,
        )?))
        .identity(identity);
    Ok(match &credentials.server_name {
        Some(name) => config.domain_name(name),
        None => config,
    })
}
