//! The gRPC API. It runs on its own runtime and reaches the machine through two queues.

mod access;
mod access_monitor;
mod backend;
mod blocks;
mod call;
mod client;
mod connection;
mod document_service;
mod documents;
#[cfg(test)]
pub mod limits_page;
mod listing;
mod local_user;
mod lookup;
mod membership;
mod quota;
mod read_only;
mod request_body;
mod response_body;
mod router;
mod server;
mod service;
mod session;
mod stream_pacer;
mod submit_stream;
mod tls;

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use crossbeam_channel::{Receiver, Sender};
use morrow_api::{Answer, ClaimSigner, CreditDivider};
use morrow_core::Ticket;
use morrow_types::{Height, Network, Transfer};
use prometheus::IntCounter;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::watch;

pub use self::access::Authenticator;
pub use self::backend::{Health, LogState};
use self::blocks::BlockSource;
use self::client::Client;
pub use self::documents::GenesisDocuments;
use self::lookup::Lookups;
pub use self::read_only::spawn_read_only_api;
use self::router::Router;
pub use self::router::{Reply, ReplySender};
pub use self::tls::find_first_joiner_id;
use crate::Setup;
use crate::descriptors::get_max_client_connections;
use crate::documents::DocumentStore;
use crate::driver::InputSender;
use crate::lock::Mutex;
use crate::metrics::Metrics;
use crate::peer::{PeerRoster, Wakeup};
use crate::snapshot::SnapshotCell;
use crate::storage::Reader;
use crate::threads::Supervisor;

/// The parts of the node that the API uses.
pub struct ApiParts {
    pub listener: TcpListener,
    pub authenticator: Authenticator,
    pub document_store: Arc<DocumentStore>,
    pub reader: Reader,
    pub stored_height: watch::Receiver<Height>,
    pub snapshot: SnapshotCell,
    pub wakeup: Arc<Wakeup>,
}

/// The state that all requests share.
struct Api {
    network: Network,
    documents: GenesisDocuments,
    document_store: Arc<DocumentStore>,
    /// One call uses the store at a time, which bounds the CPU time that clients can use.
    document_lock: Arc<tokio::sync::Mutex<()>>,
    roster: Arc<PeerRoster>,
    own_sender: morrow_core::Sender,
    clients: Vec<Arc<Client>>,
    authenticator: Authenticator,
    snapshot: SnapshotCell,
    submissions: Sender<Vec<(Ticket, Transfer)>>,
    wakeup: Arc<Wakeup>,
    router: Arc<Router>,
    credit: Mutex<CreditDivider>,
    started_at: Instant,
    inputs: InputSender,
    lookups: Lookups,
    blocks: Arc<BlockSource>,
    metrics: Arc<Metrics>,
    results: ResultCounters,
    releases: crate::upgrade::ReleaseReports,
}

impl Api {
    fn create_signer(&self) -> ClaimSigner {
        ClaimSigner {
            network: self.network,
            epoch: self.snapshot.get().status.epoch,
            key: self.roster.get_listener_identity(),
        }
    }
}

/// The consensus thread's ends of the two queues.
pub type ApiQueues = (Receiver<Vec<(Ticket, Transfer)>>, ReplySender);

/// Starts serving on `runtime`.
pub fn spawn_api(
    supervisor: &Supervisor,
    runtime: &Handle,
    setup: &Setup,
    parts: ApiParts,
) -> Result<ApiQueues> {
    let _runtime_guard = runtime.enter();
    // Each queued transfer holds part of its client's quota. A shared limit would let one client
    // exclude the others.
    let (submissions, submission_receiver) = crossbeam_channel::unbounded();
    let (limits, reader) = (&setup.config.limits, parts.reader);
    let max_connection_count = get_max_client_connections(setup.keyring.roster.count_validators());
    if max_connection_count < limits.client_connections.get() as usize {
        tracing::warn!(
            max_connection_count,
            "the limit on open files allows fewer API connections than limits.client_connections"
        );
    }
    let metrics = reader.metrics.clone();
    let clients = Client::create_all(limits, max_connection_count, &metrics);
    let (router, replies) = Router::spawn(clients.clone());
    let api = Api {
        network: setup.network,
        documents: GenesisDocuments::new(&setup.genesis),
        document_store: parts.document_store,
        document_lock: Arc::default(),
        roster: setup.keyring.roster.clone(),
        own_sender: morrow_core::Sender {
            member: setup.index,
            identity: setup.keyring.roster.get_listener_identity().public_key(),
        },
        inputs: reader.inputs.clone(),
        lookups: Lookups::spawn(supervisor, &reader, Arc::new(parts.snapshot.clone()))?,
        blocks: BlockSource::new(
            reader,
            Arc::new(parts.snapshot.clone()),
            parts.stored_height,
            limits,
        )
        .with_pacer(stream_pacer::StreamPacer::new(
            backend::ValidatorStreamPolicy {
                peer_bytes: metrics.block_read_bytes.with_label_values(&["peer"]),
                snapshot: parts.snapshot.clone(),
                authenticator: parts.authenticator.clone(),
            },
        ))
        .into(),
        clients,
        snapshot: parts.snapshot,
        authenticator: parts.authenticator.clone(),
        submissions,
        wakeup: parts.wakeup,
        router,
        credit: Mutex::default(),
        started_at: Instant::now(),
        releases: setup.releases.clone(),
        results: ResultCounters::new(&metrics),
        metrics,
    };
    tokio::spawn(limit_connections(
        api.clients[0].clone(),
        parts.authenticator.clone(),
        setup.keyring.roster.clone(),
    ));
    server::spawn_server(Arc::new(api), parts.listener, parts.authenticator)?;
    Ok((submission_receiver, replies))
}

/// Keeps the connection pool of `client`, which all clients share, within the descriptors that peers leave.
async fn limit_connections(
    client: Arc<Client>,
    authenticator: Authenticator,
    roster: Arc<PeerRoster>,
) {
    loop {
        let validator_count = roster.count_validators();
        (client.connections).set_pool_total(get_max_client_connections(validator_count));
        // Makes the access monitor divide the new total.
        authenticator.policy.send_modify(|_| {});
        roster.wait_for_other_count(validator_count).await;
    }
}

/// `morrow_results_total`, with every label present from the start.
struct ResultCounters {
    /// Receipts and conflicts: the sender and id are in the log.
    ordered: IntCounter,
    expired: IntCounter,
    invalid: IntCounter,
    busy: IntCounter,
    unknown: IntCounter,
}

impl ResultCounters {
    fn new(metrics: &Metrics) -> Self {
        let create_counter = |result| metrics.results.with_label_values(&[result]);
        Self {
            ordered: create_counter("ordered"),
            expired: create_counter("expired"),
            invalid: create_counter("invalid"),
            busy: create_counter("busy"),
            unknown: create_counter("unknown"),
        }
    }

    fn record_answer(&self, answer: &Answer) {
        match answer {
            Answer::Receipt(_) | Answer::Conflict(_) => self.ordered.inc(),
            Answer::Expired => self.expired.inc(),
            Answer::Invalid(_) => self.invalid.inc(),
            Answer::Busy(_) => self.busy.inc(),
            Answer::Pruned | Answer::NotYetKnown => self.unknown.inc(),
        }
    }
}
