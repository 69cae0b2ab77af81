//! The handle through which an application uses a network.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use morrow_api::{NodeList, NodeListError};
use morrow_crypto::PublicKey;
use morrow_types::{
    LogVerifier, MAX_MEMBER_IDS, Network, Parameters, Transfer, TransferId, ValidatorIndex,
};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::driver::{Command, Completion, Driver};
use super::epoch_tracker::EpochTracker;
use super::headers::HeaderSource;
use super::id_clock::BlockTimeCache;
use super::lookup::LookupClient;
use super::target::Target;
use super::{AttemptRecord, ClientError, Connector, FollowConfig, Follower, Lookup, Snapshot};
use crate::{Outcome, ReceiptVerifier, SubmitterConfig, UnknownCause};

/// The settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientConfig {
    /// The validator to try first, normally the bank's own. The default is the first in the list.
    pub preferred: Option<ValidatorIndex>,
    /// Whether to believe `expired` from the preferred validator alone.
    pub is_preferred_trusted: bool,
    /// The time from a submission to the outcome `Unknown`. The default is 60 s, or more on a
    /// network with slow blocks.
    pub timeout: Option<Duration>,
    /// The most submissions without an outcome. Further ones wait. Each takes about 600 bytes
    /// besides its memo.
    pub max_pending_count: usize,
    /// Whether a lasting overload ends the excess submissions at once as `Unknown`. Set it for
    /// live traffic, whose latency then stays bounded (journal/client-spreading.md). It is off
    /// because a batch that is submitted all at once looks like an overload, and should wait.
    pub sheds_overload: bool,
    /// Whether to send transfers and lookups without TLS to a server of any local user. Set it for a
    /// development network. Otherwise that user must be the caller, root, `morrow` or in `MORROW_SERVER_USER_IDS`.
    pub allows_any_server_user: bool,
}

impl Default for ClientConfig {
    fn default() -> Self {
        Self {
            preferred: None,
            is_preferred_trusted: false,
            timeout: None,
            max_pending_count: 1_000_000,
            sheds_overload: false,
            allows_any_server_user: false,
        }
    }
}

pub(super) struct Shared {
    pub network: Network,
    pub verifier: Arc<LogVerifier>,
    /// The preferred validator, then the others in random order.
    pub connectors: Vec<(ValidatorIndex, Connector)>,
    pub submitter_config: SubmitterConfig,
    /// The timeout that the application has set.
    pub timeout: Option<Duration>,
    pub allows_failover: bool,
    pub allows_any_server_user: bool,
    pub epochs: Arc<EpochTracker>,
    pub block_time: Arc<BlockTimeCache>,
    capacity: Arc<Semaphore>,
    commands: OnceLock<mpsc::UnboundedSender<Command>>,
    lookups: OnceLock<LookupClient>,
}

/// A client of one network. Clones share their connections, which open on first use inside a
/// tokio runtime.
#[derive(Clone)]
pub struct Client {
    pub(super) shared: Arc<Shared>,
}

impl Client {
    /// `verifier` must hold the group key of `network`. `Genesis::load` returns both.
    pub fn new(
        network: Network,
        verifier: Arc<LogVerifier>,
        nodes: &NodeList,
        config: ClientConfig,
    ) -> Result<Self, ClientError> {
        nodes.validate()?;
        let connectors = nodes.nodes.iter().map(Connector::from_node);
        Self::from_members(
            network,
            verifier,
            connectors.collect::<Result<_, _>>()?,
            config,
        )
    }

    /// Like [`Self::new`], for the connectors of a [`super::NodeDiscovery`]. It ignores a connector
    /// that names no member.
    pub fn from_members(
        network: Network,
        verifier: Arc<LogVerifier>,
        connectors: Vec<Connector>,
        config: ClientConfig,
    ) -> Result<Self, ClientError> {
        let add_index = |it: Connector| Some((ValidatorIndex(it.listed_member?.0), it));
        let connectors = Vec::from_iter(connectors.into_iter().filter_map(add_index));
        let first_index = connectors.first().ok_or(NodeListError::Empty)?.0;
        if let Some((index, _)) = connectors
            .iter()
            .find(|it| it.0.as_usize() >= MAX_MEMBER_IDS)
        {
            return Err(ClientError::UnknownValidator(*index));
        }
        Self::create(
            network,
            verifier,
            BTreeMap::from_iter(connectors),
            first_index,
            config,
        )
    }

    /// Like [`Self::new`], for nodes whose member ids are not known. Wherever the client takes or
    /// reports a validator index, it is a position in `connectors`.
    pub fn from_connectors(
        network: Network,
        verifier: Arc<LogVerifier>,
        connectors: Vec<Connector>,
        config: ClientConfig,
    ) -> Result<Self, ClientError> {
        if connectors.is_empty() {
            return Err(NodeListError::Empty.into());
        }
        if connectors.len() > MAX_MEMBER_IDS {
            return Err(ClientError::UnknownValidator(ValidatorIndex(
                MAX_MEMBER_IDS as u16,
            )));
        }
        let connectors = (0..).map(ValidatorIndex).zip(connectors).collect();
        Self::create(network, verifier, connectors, ValidatorIndex(0), config)
    }

    fn create(
        network: Network,
        verifier: Arc<LogVerifier>,
        mut connectors: BTreeMap<ValidatorIndex, Connector>,
        first_index: ValidatorIndex,
        config: ClientConfig,
    ) -> Result<Self, ClientError> {
        let preferred = config.preferred.unwrap_or(first_index);
        if !connectors.contains_key(&preferred) {
            return Err(ClientError::UnknownValidator(preferred));
        }
        let defaults = SubmitterConfig::new(&network);
        let mut submitter_config = SubmitterConfig {
            validators: connectors.keys().copied().collect(),
            trusted: config.is_preferred_trusted.then_some(preferred),
            timeout: config.timeout.unwrap_or(defaults.timeout),
            sheds_overload: config.sheds_overload,
            ..defaults
        };
        submitter_config.shuffle_validators(rand::random());
        let order = std::iter::once(&preferred).chain(&submitter_config.validators);
        let connectors: Vec<_> = order
            .filter_map(|index| connectors.remove_entry(index))
            .collect();
        let headers = HeaderSource {
            network,
            verifier: verifier.clone(),
            connectors: connectors.iter().map(|(_, it)| it.clone()).collect(),
        };
        let indexes = connectors.iter().map(|(index, _)| *index).collect();
        let mut epochs = EpochTracker::new(headers, indexes);
        epochs.allows_any_server_user = config.allows_any_server_user;
        let shared = Shared {
            epochs: Arc::new(epochs),
            network,
            verifier,
            connectors,
            submitter_config,
            timeout: config.timeout,
            allows_failover: true,
            allows_any_server_user: config.allows_any_server_user,
            block_time: Arc::default(),
            capacity: Arc::new(Semaphore::new(
                config.max_pending_count.clamp(1, Semaphore::MAX_PERMITS),
            )),
            commands: OnceLock::new(),
            lookups: OnceLock::new(),
        };
        Ok(Self {
            shared: Arc::new(shared),
        })
    }

    /// Returns a client, with connections of its own, that submits each transfer only to its
    /// preferred validator.
    pub fn without_failover(&self) -> Self {
        let shared = Shared {
            network: self.shared.network,
            verifier: self.shared.verifier.clone(),
            connectors: self.shared.connectors.clone(),
            submitter_config: self.shared.submitter_config.clone(),
            timeout: self.shared.timeout,
            allows_failover: false,
            allows_any_server_user: self.shared.allows_any_server_user,
            epochs: self.shared.epochs.clone(),
            block_time: self.shared.block_time.clone(),
            capacity: self.shared.capacity.clone(),
            commands: OnceLock::new(),
            lookups: OnceLock::new(),
        };
        Self {
            shared: Arc::new(shared),
        }
    }

    /// Returns the network, which signing a transfer needs.
    pub fn get_network(&self) -> &Network {
        &self.shared.network
    }

    /// Returns a connector for each listed validator, the preferred one first.
    pub fn get_connectors(&self) -> impl Iterator<Item = &Connector> {
        self.shared
            .connectors
            .iter()
            .map(|(_, connector)| connector)
    }

    /// Returns the verifier of the network's certificates.
    pub fn get_verifier(&self) -> &Arc<LogVerifier> {
        &self.shared.verifier
    }

    /// Returns a verifier of the network's receipts, with an empty cache.
    pub fn create_receipt_verifier(&self) -> ReceiptVerifier {
        ReceiptVerifier::new(self.shared.network, self.shared.verifier.clone())
    }

    /// Submits `transfer`, retrying and failing over until it has a verified outcome or the
    /// timeout passes. Dropping the future does not withdraw the transfer.
    pub async fn submit(&self, transfer: Transfer) -> Outcome {
        let (sender, receiver) = oneshot::channel();
        // The caller may have stopped waiting.
        self.start_submission(transfer, None, |outcome| drop(sender.send(outcome)))
            .await;
        receiver
            .await
            .unwrap_or(Outcome::Unknown(UnknownCause::NoAnswer))
    }

    /// Like [`Self::submit`] without a future per transfer: returns once the client has capacity.
    /// `callback` runs on the client's task and must not block. `preferred` overrides the
    /// validator to try first. Transfers that prefer different validators are routed as by separate
    /// clients.
    pub async fn start_submission(
        &self,
        transfer: Transfer,
        preferred: Option<ValidatorIndex>,
        callback: impl FnOnce(Outcome) + Send + 'static,
    ) {
        let callback = |outcome, _| callback(outcome);
        self.start_traced_submission(transfer, preferred, false, callback)
            .await;
    }

    /// Like [`Self::start_submission`]. If `is_traced`, `callback` also gets every attempt.
    pub async fn start_traced_submission(
        &self,
        transfer: Transfer,
        preferred: Option<ValidatorIndex>,
        is_traced: bool,
        callback: impl FnOnce(Outcome, Vec<AttemptRecord>) + Send + 'static,
    ) {
        let permit = self.shared.capacity.clone().acquire_owned().await;
        let created_ms = transfer.to_ref().get_id().get_created_ms();
        let end_ms = *self.shared.network.get_id_range(created_ms).end();
        let block_time = self.shared.block_time.clone();
        let callback = move |outcome, attempts| {
            if matches!(outcome, Outcome::Expired) {
                block_time.record_expiry(end_ms);
            }
            callback(outcome, attempts);
        };
        let completion = Completion {
            callback: Box::new(callback),
            is_traced,
            _permit: permit.expect("the semaphore is never closed"),
        };
        let preferred = preferred.unwrap_or(self.shared.connectors[0].0);
        self.send_command(Command::Submit {
            transfer,
            preferred,
            completion,
        });
    }

    /// Returns the state of the submissions and streams. The first call opens the streams.
    pub async fn get_snapshot(&self) -> Snapshot {
        let (sender, receiver) = oneshot::channel();
        self.send_command(Command::GetSnapshot(sender));
        receiver.await.unwrap_or_default()
    }

    /// Looks up `(sender, id)` without submitting anything.
    pub async fn get_receipt(
        &self,
        sender: PublicKey,
        id: TransferId,
    ) -> Result<Lookup, ClientError> {
        self.get_lookups().get_receipt(sender, id).await
    }

    /// Returns the parameters of the latest epoch that the client has verified.
    pub fn get_parameters(&self) -> Parameters {
        self.shared.epochs.get_network().parameters
    }

    /// Returns the listed validators, the preferred one first.
    pub(super) fn get_targets(&self) -> &[Arc<Target>] {
        self.shared.epochs.get_targets()
    }

    fn get_lookups(&self) -> &LookupClient {
        (self.shared.lookups).get_or_init(|| LookupClient::new(&self.shared))
    }

    /// Follows the log, starting with the preferred validator.
    pub fn follow(&self, config: FollowConfig) -> Follower {
        Follower::with_tracker(self.shared.epochs.clone(), config)
    }

    fn send_command(&self, command: Command) {
        let commands = self.shared.commands.get_or_init(|| Driver::spawn(self));
        // This fails only after the runtime has stopped the driver. Dropping the command then
        // closes its reply channel.
        let _ = commands.send(command);
    }
}
