//! The flags that say which network to use and how to reach its validators.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use morrow_api::{ClientCredentials, NODES_FILE_NAME, Node, NodeList, OBSERVER_INDEX, proto};
use morrow_client::{
    Client, ClientConfig, Connector, NodeSurvey, claims_membership, get_first_status,
};
use morrow_crypto::GroupVerifier;
use morrow_node::GENESIS_FILE_NAME;
use morrow_types::{Genesis, MAX_MEMBER_IDS, Network, ValidatorIndex};
use tokio::task::JoinSet;

use crate::output::UsageError;

/// How long other `--node` URLs may take to identify themselves once one has.
const IDENTIFICATION_GRACE: Duration = Duration::from_secs(1);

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
        if let Some((network, _)) = &genesis {
            ensure!(
                status.network_id[..] == network.id.0,
                "the node is not in network {}, which genesis defines",
                network.id
            );
        }
        if is_named || (status.is_ready && claims_membership(&status)) {
            return Ok(status);
        }
        let genesis = (genesis.as_ref()).map(|(network, verifier)| (network, &**verifier as _));
        let survey = NodeSurvey::query_nodes(&connectors, genesis).await;
        let problem = survey.describe_problem();
        let Some((url, status)) = survey.current.into_iter().next() else {
            bail!("{}; update it", problem.unwrap_or_default());
        };
        if let Some(problem) = problem {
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

    /// Asks each `--node` for its index, and leaves out those that do not give a usable one.
    async fn identify_nodes(&self, network: &Network) -> Result<NodeList> {
        let mut calls = JoinSet::new();
        for (position, connector) in self.get_connectors()?.into_iter().enumerate() {
            let network = *network;
            calls.spawn(async move { (position, identify_node(&connector, &network).await) });
        }
        let (mut identified, mut last_error) = (Vec::new(), None);
        loop {
            let limit = if identified.is_empty() {
                Duration::MAX
            } else {
                IDENTIFICATION_GRACE
            };
            let Ok(Some(joined)) = tokio::time::timeout(limit, calls.join_next()).await else {
                break;
            };
            match joined? {
                (position, Ok(index)) => identified.push((position, index)),
                (_, Err(error)) => {
                    last_error
                        .replace(error)
                        .inspect(|error| tracing::warn!("{error:#}"));
                }
            }
        }
        if let Some(error) = last_error {
            ensure!(!identified.is_empty(), error);
            tracing::warn!("{error:#}");
        }
        identified.sort_unstable_by_key(|(position, index)| (index.is_none(), *position));
        let mut nodes: Vec<Node> = Vec::new();
        for (position, index) in identified {
            let url = self.node[position].clone();
            // The client checks the identity behind each denial, so only an observer's receipts count.
            let is_unused = |index: &_| nodes.iter().all(|node| node.index != *index);
            let mut indexes = (0..MAX_MEMBER_IDS as u16).map(ValidatorIndex);
            let index = index
                .or_else(|| indexes.find(is_unused))
                .unwrap_or_default();
            if !is_unused(&index) {
                tracing::warn!(url, %index, "ignoring a second URL for one validator");
            } else {
                nodes.push(Node {
                    index,
                    url,
                    tls: self.get_credentials(),
                });
            }
        }
        Ok(NodeList::new(nodes))
    }
}

impl ConnectionArguments {
    /// Loads and validates genesis.
    pub fn load_network(&self) -> Result<(Network, Arc<GroupVerifier>)> {
        let (genesis, verifier) = self.load_genesis()?;
        Ok((genesis.to_network(), Arc::new(verifier)))
    }

    pub fn load_genesis(&self) -> Result<(Genesis, GroupVerifier)> {
        let path = resolve_path(&self.genesis, &self.nodes.directory, GENESIS_FILE_NAME);
        Ok(Genesis::load(&path)?)
    }

    pub async fn get_status(&self) -> Result<proto::GetStatusResponse> {
        self.nodes.get_status(&self.genesis).await
    }

    /// Builds a client whose preferred validator is the one that the flags name first.
    pub async fn connect(&self, mut config: ClientConfig) -> Result<Client> {
        let (network, verifier) = self.load_network()?;
        let list = match self.nodes.node.first() {
            None => self.nodes.read_node_list()?,
            Some(first_url) => {
                let list = self.nodes.identify_nodes(&network).await?;
                // Trust must not pass to another validator when the first is unreachable.
                config.is_preferred_trusted &= list.nodes[0].url == *first_url;
                list
            }
        };
        Ok(Client::new(network, verifier, &list, config)?)
    }
}

/// Loads and validates the genesis file at `path`.
pub fn load_network(path: &Path) -> Result<(Network, Arc<GroupVerifier>)> {
    let (genesis, verifier) = Genesis::load(path)?;
    Ok((genesis.to_network(), Arc::new(verifier)))
}

/// Builds a client of the network in `directory`. Also returns the listed validators.
pub fn open_directory(
    directory: &Path,
    config: ClientConfig,
) -> Result<(Client, Vec<ValidatorIndex>)> {
    let (network, verifier) = load_network(&directory.join(GENESIS_FILE_NAME))?;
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

/// Returns `None` for an observer.
async fn identify_node(connector: &Connector, network: &Network) -> Result<Option<ValidatorIndex>> {
    let (status, url) = (connector.get_status().await?, connector.get_url());
    ensure!(
        status.network_id[..] == network.id.0,
        "{url} is not in network {}, which genesis defines",
        network.id
    );
    if status.validator_index == OBSERVER_INDEX {
        return Ok(None);
    }
    let index = u16::try_from(status.validator_index)
        .ok()
        .map(ValidatorIndex);
    let index = index.filter(|index| index.as_usize() < MAX_MEMBER_IDS);
    index.map(Some).with_context(|| {
        format!(
            "{url} claims index {}, which is above the highest possible member id",
            status.validator_index
        )
    })
}
