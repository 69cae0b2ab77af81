//! What the running network says about its configuration.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_client::{ClientError, Connector, NodeList};
use morrow_crypto::GroupVerifier;
use morrow_types::{Configuration, Genesis, Handover, get_quorum};

/// How long to wait for each further answer once enough validators have answered.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// The validators that a command asks, and the genesis that verifies their answers.
pub struct RunningNetwork {
    /// The network's genesis.
    pub genesis: Genesis,
    /// Verifies certificates under the group key.
    pub verifier: GroupVerifier,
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
        self.collect_handovers(1)
    }

    /// Returns the latest epoch after answers from a quorum of the listed validators. A validator
    /// can conceal a handover, so one answer does not show that no later epoch exists.
    pub(super) fn fetch_confirmed_epoch(&self) -> Result<u64> {
        // The list may also have joiners and departed members, which need not be running.
        let member_count = self.fetch_configuration()?.change.members.len();
        let handover =
            self.collect_handovers(get_quorum(member_count.min(self.connectors.len())))?;
        Ok(handover.map_or(0, |handover| handover.get_epoch()))
    }

    /// Returns the successful answers. Fails if there is none.
    pub(super) fn call_validators<T>(
        &self,
        call: impl AsyncFn(&Connector) -> Result<T, ClientError>,
    ) -> Result<Vec<T>> {
        self.collect_answers(1, call)
    }

    fn collect_handovers(&self, min_count: usize) -> Result<Option<Arc<Handover>>> {
        let network = self.genesis.to_network();
        let handovers = self
            .collect_answers(min_count, async |connector| {
                connector.get_handover(None, &network, &self.verifier).await
            })
            .context("cannot get the current configuration")?;
        Ok(handovers
            .into_iter()
            .flatten()
            .max_by_key(|handover| handover.get_epoch()))
    }

    fn collect_answers<T>(
        &self,
        min_count: usize,
        call: impl AsyncFn(&Connector) -> Result<T, ClientError>,
    ) -> Result<Vec<T>> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(async {
            let mut calls: FuturesUnordered<_> = self
                .connectors
                .iter()
                .map(|connector| call(connector))
                .collect();
            let (mut answers, mut errors, mut timeout) = (Vec::new(), Vec::new(), Duration::MAX);
            while let Ok(Some(result)) = tokio::time::timeout(timeout, calls.next()).await {
                match result {
                    Ok(answer) => answers.push(answer),
                    Err(error) => errors.push(format!("{:#}", anyhow::Error::new(error))),
                }
                if answers.len() >= min_count {
                    timeout = ANSWER_TIMEOUT;
                }
            }
            anyhow::ensure!(
                answers.len() >= min_count,
                "{} validators answered, expected at least {min_count}\n{}",
                answers.len(),
                errors.join("\n")
            );
            Ok(answers)
        })
    }
}

/// Returns the configuration that `handover` starts, or that of epoch 0.
pub fn get_configuration(genesis: &Genesis, handover: Option<&Handover>) -> Arc<Configuration> {
    match handover {
        Some(handover) => handover.configuration.clone(),
        None => Arc::new(Configuration::from_genesis(genesis)),
    }
}
