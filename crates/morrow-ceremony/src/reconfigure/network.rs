//! What the running network says about its configuration.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_client::{Client, ClientConfig, ClientError, Connector, NodeList};
use morrow_types::{Configuration, Genesis, Handover, LogVerifier};

/// How long to wait for each further answer once enough validators have answered.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long to ask again while fewer than a quorum are ready, as just after a restart.
const READINESS_TIMEOUT: Duration = Duration::from_secs(10);

/// The validators that a command asks, and the genesis that verifies their answers.
pub struct RunningNetwork {
    /// The network's genesis.
    pub genesis: Genesis,
    /// Verifies certificates under the group key.
    pub verifier: LogVerifier,
    /// At least one.
    pub connectors: Vec<Connector>,
}

impl RunningNetwork {
    /// Reads a genesis file and a node list.
    pub fn open(genesis_path: &Path, nodes_path: &Path) -> Result<Self> {
        let (genesis, verifier) = Genesis::load(genesis_path)?;
        let list = NodeList::read_file(nodes_path)
            .with_context(|| format!("cannot load {}", nodes_path.display()))?;
        let connectors = list.nodes.iter().map(Connector::from_node);
        Ok(Self {
            genesis,
            verifier,
            connectors: connectors.collect::<Result<_, _>>()?,
        })
    }

    /// Returns the latest configuration that any validator proves.
    pub fn fetch_configuration(&self) -> Result<Arc<Configuration>> {
        Ok(get_configuration(
            &self.genesis,
            self.fetch_handover()?.as_deref(),
        ))
    }

    /// Returns the latest handover that any validator proves, or `None` in epoch 0.
    pub(super) fn fetch_handover(&self) -> Result<Option<Arc<Handover>>> {
        let handovers = self
            .fetch_handovers(None)
            .context("cannot get the current configuration")?;
        Ok(handovers.into_iter().max_by_key(|it| it.get_epoch()))
    }

    /// Returns each validator's handover into `epoch`, or without it the latest one.
    pub(super) fn fetch_handovers(&self, epoch: Option<u64>) -> Result<Vec<Arc<Handover>>> {
        let network = self.genesis.to_network();
        let answers = self.call_validators(async |connector| {
            connector
                .get_handover(epoch, &network, &self.verifier)
                .await
        })?;
        Ok(answers.into_iter().flatten().collect())
    }

    /// A validator can miss or conceal a handover, so only a quorum of the members can deny it.
    pub(super) fn has_epoch_started(&self, epoch: u64) -> Result<bool> {
        let verifier = Arc::new(LogVerifier::new(self.genesis.to_trust_table()?)?);
        let (network, connectors) = (self.genesis.to_network(), self.connectors.clone());
        // It sends no transfer and no lookup.
        let config = ClientConfig {
            allows_any_server_user: true,
            ..ClientConfig::default()
        };
        let client = Client::from_connectors(network, verifier, connectors, config)?;
        let deadline = Instant::now() + READINESS_TIMEOUT;
        run_future(async {
            loop {
                match client.has_epoch_started(epoch).await {
                    Err(ClientError::UnknownEpoch(_)) if Instant::now() < deadline => {}
                    result => return Ok(result?),
                }
            }
        })
    }

    /// Fails unless the listed nodes can show that a document does not exist. That takes a ready member
    /// or a quorum, because a joiner's validator and a wiped one start without documents.
    pub fn check_document_sources(&self) -> Result<()> {
        let current = self.fetch_configuration()?;
        let statuses = self.call_validators(async |connector| connector.get_status().await)?;
        let (mut members, mut has_ready_member) = (BTreeSet::new(), false);
        for status in statuses {
            if (current.change.iter_member_ids())
                .any(|id| status.validator_index == u32::from(id.0))
            {
                members.insert(status.validator_index);
                has_ready_member |= status.is_ready;
            }
        }
        anyhow::ensure!(
            has_ready_member || members.len() >= current.get_quorum(),
            "no listed node is a ready member, and {} members have answered, expected {}",
            members.len(),
            current.get_quorum()
        );
        Ok(())
    }

    /// Returns the successful answers. Fails if there is none.
    pub(super) fn call_validators<T>(
        &self,
        call: impl AsyncFn(&Connector) -> Result<T, ClientError>,
    ) -> Result<Vec<T>> {
        Self::call_each(&self.connectors, call)
    }

    /// Like [`Self::call_validators`], for the validators that `targets` identify.
    pub(super) fn call_each<S, T>(
        targets: &[S],
        call: impl AsyncFn(&S) -> Result<T, ClientError>,
    ) -> Result<Vec<T>> {
        run_future(async {
            let mut calls: FuturesUnordered<_> =
                targets.iter().map(|target| call(target)).collect();
            let (mut answers, mut errors, mut timeout) = (Vec::new(), Vec::new(), Duration::MAX);
            while let Ok(Some(result)) = tokio::time::timeout(timeout, calls.next()).await {
                match result {
                    Ok(answer) => answers.push(answer),
                    Err(error) => errors.push(format!("{:#}", anyhow::Error::new(error))),
                }
                if !answers.is_empty() {
                    timeout = ANSWER_TIMEOUT;
                }
            }
            anyhow::ensure!(
                !answers.is_empty(),
                "0 validators answered, expected at least 1\n{}",
                errors.join("\n")
            );
            Ok(answers)
        })
    }
}

fn run_future<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(future)
}

/// Returns the configuration that `handover` starts, or that of epoch 0.
pub fn get_configuration(genesis: &Genesis, handover: Option<&Handover>) -> Arc<Configuration> {
    match handover {
        Some(handover) => handover.configuration.clone(),
        None => Arc::new(Configuration::from_genesis(genesis)),
    }
}
