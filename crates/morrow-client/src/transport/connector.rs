//! Opens gRPC channels to one validator.

use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::rt::TokioIo;
use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::{ClientCredentials, MAX_RESPONSE_BYTES, Node, proto};
use morrow_types::{MemberId, read_pem_text};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_util::io::InspectWriter;
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity, Uri};
use tower::util::BoxCloneService;
use tower::{BoxError, ServiceExt};

use super::hedge::run_hedged;
use super::resolver::Resolver;
use super::server_user::check_server_user;
use super::{CALL_TIMEOUT, ClientError, FilteredChannel, await_response, describe_error};

/// For TCP, and again for the TLS handshake. tonic keeps a socket until these end, even after the
/// call and its channel were dropped.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection that is silent for this long is pinged, and closed if it stays silent as long again.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// A piece of a block fits one HTTP/2 frame.
const MAX_FRAME_BYTES: u32 = 128 * 1024;
/// Above the bandwidth-delay product of 1 Gbit/s and 80 ms. It also bounds unread data.
const FLOW_CONTROL_WINDOW_BYTES: u32 = 16 * 1024 * 1024;
/// What the kernel queues for a submit stream, besides the data that is in flight.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 * 1024;
/// Any access by other users, and more than reading by the group. Kubernetes mounts keys as 0440.
const FORBIDDEN_KEY_MODE: u32 = 0o037;

/// The address of one validator's API, with its credentials loaded.
#[derive(Clone, Debug)]
pub struct Connector {
    url: String,
    endpoint: Endpoint,
    resolver: Resolver,
    /// Held during a request for a configuration, so that false epochs cost one connection.
    pub(super) fetch_lock: Arc<Mutex<()>>,
    /// The member that a node list names for this address.
    pub(super) listed_member: Option<MemberId>,
}

impl Connector {
    /// Checks `url` and reads the credentials, which an `https` URL needs and `http` refuses.
    /// `http` is for loopback only.
    pub fn new(url: &str, credentials: Option<&ClientCredentials>) -> Result<Self, ClientError> {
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
        let endpoint = match (endpoint.uri().scheme_str(), credentials) {
            (Some("http"), None) if endpoint.uri().host().is_some_and(is_loopback) => endpoint,
            // A validator would refuse it only after the transfers had left in the clear.
            (Some("http"), None) => return Err(refuse("a host other than loopback needs https")),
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
            resolver: Resolver::default(),
            fetch_lock: Arc::default(),
            listed_member: None,
        })
    }

    /// Like [`Self::new`], for an entry of a node list.
    pub fn from_node(node: &Node) -> Result<Self, ClientError> {
        Ok(Self {
            listed_member: Some(MemberId(node.index.0)),
            ..Self::new(&node.url, node.tls.as_ref())?
        })
    }

    /// Returns the URL.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns a client with a connection of its own, which its first call opens.
    pub fn open_channel(&self) -> ValidatorClient<FilteredChannel> {
        ValidatorClient::new(self.create_channel()).max_decoding_message_size(MAX_RESPONSE_BYTES)
    }

    /// Like [`Self::open_channel`], for transfers. The socket buffers little, and `handle_write` gets
    /// the bytes that it takes.
    pub(super) fn open_submit_channel(
        &self,
        allows_any_server_user: bool,
        handle_write: impl Fn(&[u8]) + Clone + Send + 'static,
    ) -> ValidatorClient<FilteredChannel> {
        let tcp = self.create_tcp_connector();
        let connect = move |uri: Uri| {
            let (tcp, handle_write) = (tcp.clone(), handle_write.clone());
            let checks_user = !allows_any_server_user && uri.scheme_str() == Some("http");
            async move {
                let socket = tcp.oneshot(uri).await?.into_inner();
                if checks_user {
                    let address = socket.peer_addr()?;
                    tokio::task::spawn_blocking(move || check_server_user(address)).await??;
                }
                #[cfg(target_os = "linux")]
                let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
                Ok::<_, BoxError>(TokioIo::new(InspectWriter::new(socket, handle_write)))
            }
        };
        let channel = (self.endpoint).connect_with_connector_lazy(tower::service_fn(connect));
        ValidatorClient::new(FilteredChannel(channel)).max_decoding_message_size(MAX_RESPONSE_BYTES)
    }

    pub(super) fn create_channel(&self) -> FilteredChannel {
        FilteredChannel((self.endpoint).connect_with_connector_lazy(self.create_tcp_connector()))
    }

    fn create_tcp_connector(&self) -> BoxCloneService<Uri, TokioIo<TcpStream>, BoxError> {
        let resolver = self.resolver.clone();
        let resolve = move |name: Name| resolver.clone().resolve_host(name.as_str().to_owned());
        let mut tcp = HttpConnector::new_with_resolver(tower::service_fn(resolve));
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        tcp.map_err(BoxError::from).boxed_clone()
    }

    pub(super) fn create_error(&self, reason: impl ToString) -> ClientError {
        ClientError::Request {
            url: self.url.clone(),
            reason: reason.to_string(),
        }
    }

    /// Asks for the validator's own, unproven report of its state.
    pub async fn get_status(&self) -> Result<proto::GetStatusResponse, ClientError> {
        let mut channel = self.open_channel();
        let call = channel.get_status(proto::GetStatusRequest::default());
        await_response(call)
            .await
            .map_err(|reason| self.create_error(reason))
    }
}

/// Returns the status of the first of `connectors` that answers, and logs the failures before it.
/// The first one has a head start of 2 s. Panics if `connectors` is empty.
pub async fn get_first_status(
    connectors: &[Connector],
) -> Result<proto::GetStatusResponse, ClientError> {
    let request = |connector: Connector| async move { connector.get_status().await };
    let calls = connectors.iter().cloned().map(request).collect();
    let mut errors = Vec::new();
    let result = run_hedged(calls, |_, error| errors.push(error)).await;
    let result = result.ok_or_else(|| errors.pop().expect("connectors is not empty"));
    for error in errors {
        tracing::warn!("{error}");
    }
    let (index, status) = result?;
    if index > 0 {
        let (first_url, url) = (&connectors[0].url, &connectors[index].url);
        tracing::warn!("{first_url} gave no status; this is the status of {url}");
    }
    Ok(status)
}

/// `Uri` reports such a port as absent, which would select the scheme's default port.
fn has_invalid_port(uri: &Uri) -> bool {
    (uri.authority()).is_some_and(|it| it.port().is_none() && !it.as_str().ends_with(it.host()))
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host.eq_ignore_ascii_case("localhost") || address.is_ok_and(|address| address.is_loopback())
}

fn load_tls_config(credentials: &ClientCredentials) -> Result<ClientTlsConfig, ClientError> {
    let authority = read_pem_file(&credentials.ca_certificate, "CERTIFICATE")?;
    let identity = Identity::from_pem(
        read_pem_file(&credentials.certificate, "CERTIFICATE")?,
        read_pem_file(&credentials.private_key, "PRIVATE KEY")?,
    );
    check_key_mode(&credentials.private_key)?;
    let config = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(authority))
        .identity(identity)
        .timeout(CONNECT_TIMEOUT);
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
