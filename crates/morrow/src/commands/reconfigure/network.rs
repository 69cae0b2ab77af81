//! What the running network says about its configuration.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_api::NODES_FILE_NAME;
use morrow_client::{ClientError, Connector};
use morrow_crypto::GroupVerifier;
use morrow_node::GENESIS_FILE_NAME;
use morrow_types::{Configuration, Genesis, Handover};

use crate::client::connection::{ConnectionArguments, read_node_list};
use crate::client::run_async;

/// How long to wait for each further answer once one validator has answered.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

pub struct RunningNetwork {
    pub genesis: Genesis,
    pub verifier: GroupVerifier,
    connectors: Vec<Connector>,
}

impl RunningNetwork {
    pub fn open(connection: &ConnectionArguments) -> Result<Self> {
        let (genesis, verifier) = connection.load_genesis()?;
        Ok(Self {
            genesis,
            verifier,
            connectors: connection.nodes.get_connectors()?,
        })
    }

    pub fn open_directory(directory: &Path) -> Result<Self> {
        let (genesis, verifier) = Genesis::load(&directory.join(GENESIS_FILE_NAME))?;
        let nodes = read_node_list(&directory.join(NODES_FILE_NAME))?.nodes;
        let connectors = nodes
            .iter()
            .map(|node| Connector::new(&node.url, node.tls.as_ref()));
        Ok(Self {
            genesis,
            verifier,
            connectors: connectors.collect::<Result<_, _>>()?,
        })
    }

    /// Returns the latest handover that any validator proves, or `None` in epoch 0.
    pub fn fetch_handover(&self) -> Result<Option<Arc<Handover>>> {
        let network = self.genesis.to_network();
        let handovers = self
            .call_validators(async |connector| {
                connector.get_handover(None, &network, &self.verifier).await
            })
            .context("cannot get the current configuration")?;
        Ok(handovers
            .into_iter()
            .flatten()
            .max_by_key(|handover| handover.get_epoch()))
    }

    /// Returns the successful answers. Fails if there is none.
    pub fn call_validators<T>(
        &self,
        call: impl AsyncFn(&Connector) -> Result<T, ClientError>,
    ) -> Result<Vec<T>> {
        run_async(1, async {
            let mut calls: FuturesUnordered<_> = self
                .connectors
                .iter()
                .map(|connector| call(connector))
                .collect();
            let (mut answers, mut errors, mut timeout) = (Vec::new(), Vec::new(), Duration::MAX);
            while let Ok(Some(result)) = tokio::time::timeout(timeout, calls.next()).await {
                match result {
                    Ok(answer) => {
                        answers.push(answer);
                        timeout = ANSWER_TIMEOUT;
                    }
                    Err(error) => errors.push(format!("{:#}", anyhow::Error::new(error))),
                }
            }
            anyhow::ensure!(!answers.is_empty(), errors.join("\n"));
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
