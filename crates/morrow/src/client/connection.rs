//! The flags that say which network to use and how to reach its validators.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use morrow_api::{ClientCredentials, NODES_FILE_NAME, Node, NodeList, OBSERVER_INDEX, proto};
use morrow_client::{
    Client, ClientConfig, Connector, NodeDiscovery, NodeSurvey, claims_membership, get_first_status,
};
use morrow_node::GENESIS_FILE_NAME;
use morrow_types::{Genesis, KeyOrigin, LogVerifier, Network, ValidatorIndex};
use tokio::task::JoinSet;

use crate::output::UsageError;

/// How long other `--node` URLs may take to answer once one has.
const STATUS_GRACE_PERIOD: Duration = Duration::from_secs(1);

/// Where the validators are.
#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Connection")]
#[command(group = clap::ArgGroup::new("addresses").required(true).multiple(true))]
pub struct NodeArguments {
    /// A network directory, which holds genesis.json and nodes.json
    #[arg(long, value_name = "DIR", group = "addresses")]
    directory: Option<PathBuf>,
    /// A node list, in the format of nodes.json
    #[arg(
        long,
        value_name = "FILE",
        group = "addresses",
        conflicts_with = "node"
    )]
    nodes: Option<PathBuf>,
    /// A validator's gRPC URL, such as http://127.0.0.1:7001. Repeat it for failover
    #[arg(long, value_name = "URL", group = "addresses")]
    node: Vec<String>,
    /// The index of the validator to try first [default: the first in the node list]
    #[arg(long, value_name = "INDEX", conflicts_with = "node")]
    validator: Option<u16>,
    /// For https --node URLs: the authority that issued the validator's certificate (PEM)
    #[arg(long, value_name = "FILE", requires_all = ["node", "tls_certificate", "tls_private_key"])]
    tls_ca_certificate: Option<PathBuf>,
    /// For https --node URLs: the client's certificate (PEM)
    #[arg(long, value_name = "FILE", requires = "tls_ca_certificate")]
    tls_certificate: Option<PathBuf>,
    /// For https --node URLs: the client's private key (PEM)
    #[arg(long, value_name = "FILE", requires = "tls_ca_certificate")]
    tls_private_key: Option<PathBuf>,
    /// For https --node URLs: the name in the validator's certificate [default: the URL's host]
    #[arg(long, value_name = "NAME", requires = "tls_ca_certificate")]
    tls_server_name: Option<String>,
}

/// Where the validators are, and the genesis against which their answers are verified.
#[derive(clap::Args)]
#[group(skip)]
pub struct ConnectionArguments {
    #[command(flatten)]
    pub nodes: NodeArguments,
    /// The network's genesis file [default: DIR/genesis.json]
    #[arg(long, value_name = "FILE", required_unless_present = "directory")]
    genesis: Option<PathBuf>,
    /// Outlives a reload, so that the members stay known while every listed node is down.
    #[arg(skip)]
    discovery: OnceLock<Arc<NodeDiscovery>>,
    #[arg(skip)]
    uses_records: AtomicBool,
}

/// The context of the error that follows valid files if every `--node` has failed.
#[derive(Debug)]
pub struct NoNodeAnswers;

impl std::fmt::Display for NoNodeAnswers {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("no --node is usable")
    }
}

impl NodeArguments {
    /// Returns at least one connector, the preferred one first.
    pub fn get_connectors(&self) -> Result<Vec<Connector>> {
        if self.node.is_empty() {
            let nodes = self.read_node_list()?.nodes;
            return nodes
                .iter()
                .map(|node| Ok(Connector::from_node(node)?))
                .collect();
        }
        let credentials = self.get_credentials();
        let connect = |url: &String| {
            Connector::new(url, credentials.as_ref())
                .map_err(|error| UsageError(format!("{:#}", anyhow::Error::new(error))).into())
        };
        self.node.iter().map(connect).collect()
    }

    /// Returns the status of the one node that `--node` or `--validator` names, or else of the first
    /// current member that answers. `genesis_path` defaults to the file in `--directory`.
    pub async fn get_status(
        &self,
        genesis_path: &Option<PathBuf>,
    ) -> Result<proto::GetStatusResponse> {
        let genesis = (genesis_path.is_some() || self.directory.is_some())
            .then(|| {
                load_network(&resolve_path(
                    genesis_path,
                    &self.directory,
                    GENESIS_FILE_NAME,
                ))
            })
            .transpose()?;
        let mut connectors = self.get_connectors()?;
        let is_named = self.validator.is_some() || self.node.len() == 1;
        if is_named {
            connectors.truncate(1);
        }
        let status = get_first_status(&connectors).await?;
        let other_network = (genesis.as_ref().map(|(network, _)| network.id))
            .filter(|network_id| status.network_id[..] != network_id.0)
            .map(|network_id| {
                format!("the node is not in network {network_id}, which genesis defines")
            });
        if let Some((network, _)) = genesis.as_ref().filter(|_| other_network.is_none())
            && let Err(reason) = morrow_client::check_generation_id(&status.generation, network)
        {
            tracing::warn!("{reason}");
        }
        if other_network.is_none() && (is_named || (status.is_ready && claims_membership(&status)))
        {
            return Ok(status);
        }
        let genesis = (genesis.as_ref()).map(|(network, verifier)| (network, &**verifier as _));
        let survey = NodeSurvey::query_nodes(&connectors, genesis).await;
        let problem = survey.describe_problem();
        let Some((url, status)) = survey.current.into_iter().next() else {
            bail!(
                other_network
                    .unwrap_or_else(|| format!("{}; update it", problem.unwrap_or_default()))
            );
        };
        if let Some(problem) =
            problem.or(other_network.map(|_| "a listed node is in another network".to_owned()))
        {
            tracing::warn!("{problem}; this is the status of {url}");
        }
        Ok(status)
    }

    fn get_credentials(&self) -> Option<ClientCredentials> {
        Some(ClientCredentials {
            ca_certificate: self.tls_ca_certificate.clone()?,
            certificate: self.tls_certificate.clone()?,
            private_key: self.tls_private_key.clone()?,
            server_name: self.tls_server_name.clone(),
        })
    }

    /// Returns the validators without contacting them. A `--node` gets its position as its index.
    pub fn list_nodes(&self) -> Result<NodeList> {
        if self.node.is_empty() {
            return self.read_node_list();
        }
        let create_node = |(position, url): (u16, &String)| Node {
            index: ValidatorIndex(position),
            url: url.clone(),
            tls: self.get_credentials(),
        };
        Ok(NodeList::new(
            (0..).zip(&self.node).map(create_node).collect(),
        ))
    }

    /// Returns the list with the preferred validator first.
    fn read_node_list(&self) -> Result<NodeList> {
        let path = resolve_path(&self.nodes, &self.directory, NODES_FILE_NAME);
        let mut list = read_node_list(&path)?;
        if let Some(index) = self.validator {
            let position = list.nodes.iter().position(|node| node.index.0 == index);
            let message =
                || UsageError(format!("--validator {index} is not in {}", path.display()));
            list.nodes.rotate_left(position.ok_or_else(message)?);
        }
        Ok(list)
    }

    /// Returns a connector for each distinct `--node`, and fails if none answers in `network`. A
    /// node that does not answer is kept, because it may return. Observers, which take no
    /// submissions, come last.
    async fn check_nodes(&self, network: &Network) -> Result<Vec<Connector>> {
        let (mut connectors, mut urls) = (self.get_connectors()?, BTreeSet::new());
        connectors.retain(|connector| urls.insert(connector.get_url().to_owned()));
        let mut calls = JoinSet::new();
        for connector in &connectors {
            calls.spawn(check_node(connector.clone(), *network));
        }
        let (mut identified, mut last_error) = (BTreeMap::new(), None);
        loop {
            let limit = if identified.is_empty() {
                Duration::MAX
            } else {
                STATUS_GRACE_PERIOD
            };
            let Ok(Some(joined)) = tokio::time::timeout(limit, calls.join_next()).await else {
                break;
            };
            match joined? {
                Ok((url, is_observer)) => drop(identified.insert(url, is_observer)),
                Err(error) => {
                    last_error
                        .replace(error)
                        .inspect(|error| tracing::warn!("{error:#}"));
                }
            }
        }
        if let Some(error) = last_error {
            ensure!(!identified.is_empty(), error.context(NoNodeAnswers));
            tracing::warn!("{error:#}");
        }
        connectors.sort_by_key(|connector| identified.get(connector.get_url()) == Some(&true));
        Ok(connectors)
    }
}

impl ConnectionArguments {
    /// Loads and validates genesis.
    pub fn load_network(&self) -> Result<(Network, Arc<LogVerifier>)> {
        let (genesis, verifier) = self.load_genesis()?;
        Ok((genesis.to_network(), Arc::new(verifier)))
    }

    pub fn load_genesis(&self) -> Result<(Genesis, LogVerifier)> {
        Ok(Genesis::load(&self.get_genesis_path())?)
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        resolve_path(&self.genesis, &self.nodes.directory, GENESIS_FILE_NAME)
    }

    pub async fn get_status(&self) -> Result<proto::GetStatusResponse> {
        self.nodes.get_status(&self.genesis).await
    }

    pub fn get_discovery(&self) -> Result<Arc<NodeDiscovery>> {
        if let Some(discovery) = self.discovery.get() {
            return Ok(discovery.clone());
        }
        let (network, verifier) = self.load_network()?;
        Ok((self
            .discovery
            .get_or_init(|| NodeDiscovery::new(network, verifier)))
        .clone())
    }

    /// Like [`NodeArguments::get_connectors`], with the member records if the list asks for them.
    pub async fn discover_connectors(&self) -> Result<Vec<Connector>> {
        let list = self.nodes.list_nodes()?;
        let connectors = match list.member_records {
            Some(_) => self.get_discovery()?.create_connectors(&list).await?,
            None => self.nodes.get_connectors()?,
        };
        (self.uses_records).store(list.member_records.is_some(), Ordering::Relaxed);
        Ok(connectors)
    }

    /// Returns the connectors for the current members, without reading a file, or `None` if the node
    /// list that was loaded last has no `member_records`.
    pub fn update_connectors(&self) -> Option<Vec<Connector>> {
        let discovery = self.discovery.get()?;
        (self.uses_records.load(Ordering::Relaxed)).then(|| discovery.update_connectors())
    }

    /// Runs `reload`. If that fails, later changes of members use the previous node list.
    pub fn run_reload(&self, reload: impl FnOnce() -> Result<()>) -> Result<()> {
        let discovery = self.get_discovery()?;
        let (list, uses_records) = (
            discovery.get_list(),
            self.uses_records.load(Ordering::Relaxed),
        );
        reload().inspect_err(|_| {
            discovery.restore_list(list);
            self.uses_records.store(uses_records, Ordering::Relaxed);
        })
    }

    /// Builds a client whose preferred validator is the one that the flags name first.
    pub async fn connect(&self, mut config: ClientConfig) -> Result<Client> {
        let (network, verifier) = configure_client(self.load_genesis()?, &mut config);
        let Some(first_url) = self.nodes.node.first() else {
            let connectors = self.discover_connectors().await?;
            return Ok(Client::from_members(network, verifier, connectors, config)?);
        };
        let connectors = self.nodes.check_nodes(&network).await?;
        // Trust must not pass to another node when the first is an observer.
        config.is_preferred_trusted &= connectors[0].get_url() == first_url;
        Ok(Client::from_connectors(
            network, verifier, connectors, config,
        )?)
    }
}

/// Loads and validates the genesis file at `path`.
pub fn load_network(path: &Path) -> Result<(Network, Arc<LogVerifier>)> {
    let (genesis, verifier) = Genesis::load(path)?;
    Ok((genesis.to_network(), Arc::new(verifier)))
}

/// A development network serves every local user, so its clients accept any user's server.
pub fn configure_client(
    (genesis, verifier): (Genesis, LogVerifier),
    config: &mut ClientConfig,
) -> (Network, Arc<LogVerifier>) {
    config.allows_any_server_user = genesis.key_origin == KeyOrigin::Dealer;
    (genesis.to_network(), Arc::new(verifier))
}

/// Builds a client of the network in `directory`. Also returns the listed validators.
pub fn open_directory(
    directory: &Path,
    mut config: ClientConfig,
) -> Result<(Client, Vec<ValidatorIndex>)> {
    let (network, verifier) = configure_client(
        Genesis::load(&directory.join(GENESIS_FILE_NAME))?,
        &mut config,
    );
    let list = read_node_list(&directory.join(NODES_FILE_NAME))?;
    let validators = list.nodes.iter().map(|node| node.index).collect();
    Ok((Client::new(network, verifier, &list, config)?, validators))
}

pub fn read_node_list(path: &Path) -> Result<NodeList> {
    NodeList::read_file(path).with_context(|| format!("cannot load {}", path.display()))
}

/// The argument parser requires one of `file` and `directory`.
fn resolve_path(file: &Option<PathBuf>, directory: &Option<PathBuf>, file_name: &str) -> PathBuf {
    file.clone()
        .unwrap_or_else(|| directory.clone().unwrap_or_default().join(file_name))
}

/// Returns the node's URL, and whether it reports that it is an observer.
async fn check_node(connector: Connector, network: Network) -> Result<(String, bool)> {
    let (status, url) = (connector.get_status().await?, connector.get_url());
    ensure!(
        status.network_id[..] == network.id.0,
        "{url} is not in network {}, which genesis defines",
        network.id
    );
    Ok((url.to_owned(), status.validator_index == OBSERVER_INDEX))
}
