//! The validator directory and the first vote log of a bank that joins.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_client::NodeList;
use morrow_keys::create_public_file;
use morrow_node::{CONFIG_FILE_NAME, GENESIS_FILE_NAME, initialize_data_directory};
use morrow_storage::{FileDisk, Options, StorageError, create_directory};
use morrow_types::{Genesis, LogRecord, MemberId, View};

use super::key_store::{KeyStore, LocalChange};
use super::network::RunningNetwork;
use crate::files::{format_json, replace_file};
use crate::member_config::create_member_config;

/// In the key directory: the validators that the joiner's `card` connected to.
const NODE_LIST_FILE_NAME: &str = "joiner-nodes.json";

/// Creates a validator directory without keys. Other validators will connect at `address`.
pub fn create_joiner_directory(
    genesis: &Genesis,
    address: &str,
    output_directory: &Path,
) -> Result<()> {
    let config = create_member_config(address)?;
    ensure!(
        !output_directory.exists(),
        "{} already exists, and nothing is overwritten",
        output_directory.display()
    );
    create_directory(output_directory, 0o700)?;
    create_public_file(&output_directory.join(GENESIS_FILE_NAME), genesis.to_json())?;
    create_public_file(&output_directory.join(CONFIG_FILE_NAME), config.to_toml()?)
}

pub(super) fn save_node_list(store: &KeyStore, mut list: NodeList) -> Result<()> {
    for tls in list.nodes.iter_mut().filter_map(|node| node.tls.as_mut()) {
        for path in [
            &mut tls.ca_certificate,
            &mut tls.certificate,
            &mut tls.private_key,
        ] {
            *path = std::path::absolute(&path)?;
        }
    }
    replace_file(
        &store.directory,
        NODE_LIST_FILE_NAME,
        format_json(&list)?.as_bytes(),
    )
}

/// Creates the empty vote log of `joiner`, or returns a note that says why not.
///
/// An empty vote log states that the member has never voted. A restore from a backup removes every
/// local trace of its votes, so only the network can confirm that, by not having activated the change.
/// If the saved node list cannot, `network` is asked.
pub(super) fn create_vote_log(
    store: &KeyStore,
    change: &LocalChange,
    joiner: MemberId,
    nodes_path: Option<&Path>,
    network: Option<&RunningNetwork>,
) -> Result<Option<String>> {
    let directory = &store.config.data_directory;
    let default_path = store.directory.join(NODE_LIST_FILE_NAME);
    let epoch = change.proposed.change.epoch;
    let nodes_path = nodes_path.unwrap_or(&default_path);
    let has_started = RunningNetwork::open(&store.config.genesis, nodes_path)
        .and_then(|saved| saved.has_epoch_started(epoch))
        .or_else(|error| network.ok_or(error)?.has_epoch_started(epoch))
        .with_context(|| {
            format!(
                "cannot confirm that this joiner has never voted; list at least a quorum of running members in {}",
                nodes_path.display()
            )
        })?;
    if has_started {
        return Ok(Some(format!(
            "The network is already in epoch {epoch} or later, so this member may have voted. Its validator will recover before it votes."
        )));
    }
    let Err(error) =
        initialize_data_directory(directory, &store.genesis.to_network(), joiner.to_address())
    else {
        return Ok(None);
    };
    match error.downcast_ref() {
        Some(StorageError::AlreadyInitialized(_))
            if !change.is_active() && add_vote_floor(store, joiner)? =>
        {
            Ok(None)
        }
        Some(cause @ (StorageError::AlreadyInitialized(_) | StorageError::Locked(_))) => Ok(Some(
            format!("Created no vote log in {}: {cause}", directory.display()),
        )),
        _ => Err(error),
    }
}

/// States in an existing data directory that `joiner` has never voted, unless its vote log has a floor.
/// A directory that an observer has filled has none, and a joiner cannot recover before its epoch.
fn add_vote_floor(store: &KeyStore, joiner: MemberId) -> Result<bool> {
    let (disk, network) = (
        FileDisk::open(&store.config.data_directory)?,
        store.genesis.to_network(),
    );
    let mut storage =
        morrow_storage::open(disk, &network, joiner.to_address(), Options::default())?;
    let floor =
        (storage.restored.log.iter()).rfind(|record| matches!(record, LogRecord::VoteFloor(_)));
    if matches!(floor, Some(LogRecord::VoteFloor(Some(_)))) {
        return Ok(false);
    }
    storage
        .vote_log
        .append(&LogRecord::VoteFloor(Some(View(0))))?;
    storage.vote_log.sync()?;
    Ok(true)
}
