//! Opens gRPC channels to one validator.

use std::future::ready;
use std::sync::Arc;

use futures::TryFutureExt;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::rt::TokioIo;
use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::{ClientCredentials, MAX_RESPONSE_BYTES, Node, proto};
use morrow_types::{ApiEndpoint, MemberId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_util::io::InspectWriter;
use tonic::transport::{Endpoint, Uri};
use tower::util::BoxCloneService;
use tower::{BoxError, ServiceExt};

use super::endpoint::{CONNECT_TIMEOUT, RecordSource, create_endpoint, load_tls_config};
use super::hedge::run_hedged;
use super::resolver::Resolver;
use super::revocable_socket::RevocableSocket;
use super::server_user::check_server_user;
use super::{ClientError, FilteredChannel, await_response};

/// What the kernel queues for a submit stream, besides the data that is in flight.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 16 * 1024;

/// Identifies an entry of a node list.
pub(super) type NodeKey = (Option<MemberId>, String);

/// The address of one validator's API, with its credentials loaded.
#[derive(Clone, Debug)]
pub struct Connector {
    url: String,
    address: Address,
    resolver: Resolver,
    /// Held during a request for a configuration, so that false epochs cost one connection.
    pub(super) fetch_lock: Arc<Mutex<()>>,
    /// The member that a node list names for this address.
    pub(super) listed_member: Option<MemberId>,
}

#[derive(Clone, Debug)]
enum Address {
    Fixed(Arc<Endpoint>),
    Published(RecordSource),
}

impl Connector {
    /// Checks `url` and reads the credentials, which an `https` URL needs and `http` refuses.
    /// `http` is for loopback only.
    pub fn new(url: &str, credentials: Option<&ClientCredentials>) -> Result<Self, ClientError> {
        let endpoint = create_endpoint(url, credentials.map(|it| move || load_tls_config(it)))?;
        Ok(Self::from_address(
            url.to_owned(),
            Address::Fixed(endpoint.into()),
            None,
        ))
    }

    pub(super) fn from_record(member: MemberId, source: RecordSource) -> Self {
        Self::from_address(
            source.get_api().url,
            Address::Published(source),
            Some(member),
        )
    }

    fn from_address(url: String, address: Address, listed_member: Option<MemberId>) -> Self {
        Self {
            url,
            address,
            resolver: Resolver::default(),
            fetch_lock: Arc::default(),
            listed_member,
        }
    }

    /// Like [`Self::new`], for an entry of a node list.
    pub fn from_node(node: &Node) -> Result<Self, ClientError> {
        Ok(Self {
            listed_member: Some(MemberId(node.index.0)),
            ..Self::new(&node.url, node.tls.as_ref())?
        })
    }

    /// Returns the member that a node list or a record names for this address.
    pub fn get_member(&self) -> Option<MemberId> {
        self.listed_member
    }

    /// Returns the address in the member's latest record, unless the address is a listed one.
    pub fn get_published_api(&self) -> Option<ApiEndpoint> {
        match &self.address {
            Address::Fixed(_) => None,
            Address::Published(source) => Some(source.get_api()),
        }
    }

    /// Returns the URL at the time of the connector's creation.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns whether both are the same entry of a list. A record can copy another member's URL.
    pub fn is_same_node(&self, other: &Self) -> bool {
        self.get_node_key() == other.get_node_key()
    }

    pub(super) fn get_node_key(&self) -> NodeKey {
        (self.listed_member, self.url.clone())
    }

    /// Returns a client with a connection of its own, which its first call opens.
    pub fn open_channel(&self) -> ValidatorClient<FilteredChannel> {
        ValidatorClient::new(self.create_channel()).max_decoding_message_size(MAX_RESPONSE_BYTES)
    }

    /// Like [`Self::open_channel`], for requests that name a sender, which no other local user may see.
    pub(super) fn open_private_channel(
        &self,
        allows_any_server_user: bool,
    ) -> ValidatorClient<FilteredChannel> {
        let tcp = self.create_tcp_connector();
        let connect = move |uri| open_checked_socket(tcp.clone(), uri, allows_any_server_user);
        ValidatorClient::new(self.connect_lazily(connect))
            .max_decoding_message_size(MAX_RESPONSE_BYTES)
    }

    /// Like [`Self::open_private_channel`], for transfers. The socket buffers little, and `handle_write` gets
    /// the bytes that it takes.
    pub(super) fn open_submit_channel(
        &self,
        allows_any_server_user: bool,
        handle_write: impl Fn(&[u8]) + Clone + Send + 'static,
    ) -> ValidatorClient<FilteredChannel> {
        let tcp = self.create_tcp_connector();
        let connect = move |uri: Uri| {
            let (tcp, handle_write) = (tcp.clone(), handle_write.clone());
            async move {
                let socket = open_checked_socket(tcp, uri, allows_any_server_user).await?;
                #[cfg(target_os = "linux")]
                let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
                Ok(InspectWriter::new(socket, handle_write))
            }
        };
        ValidatorClient::new(self.connect_lazily(connect))
            .max_decoding_message_size(MAX_RESPONSE_BYTES)
    }

    pub(super) fn create_channel(&self) -> FilteredChannel {
        let tcp = self.create_tcp_connector();
        self.connect_lazily(move |uri| tcp.clone().oneshot(uri).map_ok(TokioIo::into_inner))
    }

    /// An unusable record gives a channel whose calls fail with the reason, and that opens no socket.
    /// So does the later withdrawal of the record's address or authority.
    fn connect_lazily<S, F>(
        &self,
        open_socket: impl Fn(Uri) -> F + Send + 'static,
    ) -> FilteredChannel
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
        F: Future<Output = Result<S, BoxError>> + Send + 'static,
    {
        let endpoint = match &self.address {
            Address::Fixed(endpoint) => Ok((endpoint.clone(), None)),
            Address::Published(source) => (source.create_endpoint())
                .map(|(endpoint, withdrawal)| (Arc::new(endpoint), Some(withdrawal))),
        };
        FilteredChannel(match endpoint {
            Ok((endpoint, withdrawal)) => {
                let connect = move |uri| {
                    RevocableSocket::open(open_socket(uri), withdrawal.clone()).map_ok(TokioIo::new)
                };
                endpoint.connect_with_connector_lazy(tower::service_fn(connect))
            }
            Err(error) => {
                let reason = error.to_string();
                let refuse =
                    move |_| ready(Err::<TokioIo<TcpStream>, BoxError>(reason.clone().into()));
                Endpoint::from_static("http://invalid")
                    .connect_with_connector_lazy(tower::service_fn(refuse))
            }
        })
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
            url: (self.get_published_api()).map_or_else(|| self.url.clone(), |api| api.url),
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

/// Without TLS, it fails if an untrusted local user owns the server.
async fn open_checked_socket(
    tcp: BoxCloneService<Uri, TokioIo<TcpStream>, BoxError>,
    uri: Uri,
    allows_any_server_user: bool,
) -> Result<TcpStream, BoxError> {
    let checks_user = !allows_any_server_user && uri.scheme_str() == Some("http");
    let socket = tcp.oneshot(uri).await?.into_inner();
    if checks_user {
        let address = socket.peer_addr()?;
        tokio::task::spawn_blocking(move || check_server_user(address)).await??;
    }
    Ok(socket)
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
