//! `nodes.json`: the address of each validator's API, and the credentials to reach it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use morrow_types::{FileErrorCause, ValidatorIndex, parse_strict_json, read_text_file};
use serde::{Deserialize, Serialize};

/// The name of the node list in a network directory.
pub const NODES_FILE_NAME: &str = "nodes.json";
/// The version of the node list format.
pub const NODES_FORMAT_VERSION: u32 = 1;

/// The validators that a client can reach. It may be a subset of genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeList {
    /// Always [`NODES_FORMAT_VERSION`].
    pub format_version: u32,
    /// At most one entry per validator.
    pub nodes: Vec<Node>,
    /// If present, the members' records replace and extend all entries but the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member_records: Option<RecordAccess>,
}

/// How a client connects to the addresses in member records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordAccess {
    /// `None` on a network that runs on one machine without TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<ClientIdentity>,
}

/// The PEM files of a client certificate that the bank's own record lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientIdentity {
    /// The client's certificate.
    pub certificate: PathBuf,
    /// The client's private key.
    pub private_key: PathBuf,
}

/// One validator's API.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// The validator's member id. A founder's is its index in genesis.
    pub index: ValidatorIndex,
    /// `http://HOST:PORT` on loopback, or `https://HOST:PORT` with `tls`.
    pub url: String,
    /// Per validator, because each operator admits its own clients.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<ClientCredentials>,
}

/// PEM files for mutual TLS. A relative path starts at the directory of the node list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientCredentials {
    /// The authority that issued the validator's certificate.
    pub ca_certificate: PathBuf,
    /// The client's certificate.
    pub certificate: PathBuf,
    /// The client's private key.
    pub private_key: PathBuf,
    /// The name in the validator's certificate, if it is not the URL's host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub server_name: Option<String>,
}

/// A reason to refuse a node list.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum NodeListError {
    #[error(transparent)]
    Read(#[from] FileErrorCause),
    #[error(transparent)]
    Syntax(#[from] serde_json::Error),
    #[error("node list format_version is {0}, expected {NODES_FORMAT_VERSION}")]
    Version(u32),
    #[error("node list is empty")]
    Empty,
    #[error("node list has validator {0} more than once")]
    DuplicateIndex(ValidatorIndex),
    #[error("node list has URL {0:?} more than once")]
    DuplicateUrl(String),
}

impl NodeList {
    /// Builds a list in the current format.
    pub fn new(nodes: Vec<Node>) -> Self {
        Self {
            format_version: NODES_FORMAT_VERSION,
            nodes,
            member_records: None,
        }
    }

    /// Reads and validates the file at `path`, and resolves its relative credential paths.
    pub fn read_file(path: &Path) -> Result<Self, NodeListError> {
        let text = read_text_file(path).map_err(|error| error.cause)?;
        let mut list: Self = parse_strict_json(&text)?;
        list.validate()?;
        let directory = path.parent().unwrap_or(Path::new(""));
        for tls in list.nodes.iter_mut().filter_map(|node| node.tls.as_mut()) {
            for file in [
                &mut tls.ca_certificate,
                &mut tls.certificate,
                &mut tls.private_key,
            ] {
                *file = directory.join(&file);
            }
        }
        if let Some(RecordAccess { tls: Some(tls) }) = &mut list.member_records {
            tls.certificate = directory.join(&tls.certificate);
            tls.private_key = directory.join(&tls.private_key);
        }
        Ok(list)
    }

    /// Checks the version, and that no validator could be counted twice toward f + 1.
    pub fn validate(&self) -> Result<(), NodeListError> {
        if self.format_version != NODES_FORMAT_VERSION {
            return Err(NodeListError::Version(self.format_version));
        }
        if self.nodes.is_empty() {
            return Err(NodeListError::Empty);
        }
        let (mut indexes, mut urls) = (BTreeSet::new(), BTreeSet::new());
        for node in &self.nodes {
            if !indexes.insert(node.index) {
                return Err(NodeListError::DuplicateIndex(node.index));
            }
            if !urls.insert(&node.url) {
                return Err(NodeListError::DuplicateUrl(node.url.clone()));
            }
        }
        Ok(())
    }
}
