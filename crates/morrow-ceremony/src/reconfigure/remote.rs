//! A verified copy of the validators' documents, for a command on any machine.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use morrow_api::proto::ListRecordHoldersRequest;
use morrow_client::get_unix_ms;
use morrow_crypto::PublicKey;
use morrow_node::{ApiConfig, DocumentScope, DocumentSet};
use morrow_types::{Document, MemberId, Topic};
use rand::seq::IndexedRandom;

use super::network::get_configuration;
use super::{AdminSigner, KeyStore, RunningNetwork, SigningOutcome};

/// How many validators each later request asks. Their answers overlap.
const SOURCE_COUNT: usize = 4;
/// A hostile member can supply new documents without end.
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);
const QUORUM_TIMEOUT: Duration = Duration::from_secs(20);
const QUORUM_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Access to the replicated documents, from inside or outside a validator.
pub(crate) trait DocumentAccess {
    fn read_documents<T>(&self, read: impl FnOnce(&DocumentSet) -> T) -> T;

    /// Returns once a validator has synced `document`.
    fn publish_document(&self, document: Document) -> Result<()>;

    /// Returns the `[api]` settings that the member's validator has loaded, if this is that process.
    fn get_loaded_api_config(&self) -> Option<ApiConfig> {
        None
    }

    /// Returns the nodes that a command has listed, unless this is a validator.
    fn get_network(&self) -> Option<&RunningNetwork> {
        None
    }

    /// Returns the time in milliseconds, so that a version also exceeds those that are not known here.
    fn choose_version(&self, topic: Topic, author: PublicKey) -> u64 {
        let held = self.read_documents(|set| set.find_document(topic, author).map(|it| it.version));
        held.map_or(0, |version| version.saturating_add(1))
            .max(get_unix_ms())
    }
}

/// The documents that the listed validators hold.
pub struct RemoteDocuments<'a> {
    pub(super) network: &'a RunningNetwork,
    set: RefCell<DocumentSet>,
}

impl<'a> RemoteDocuments<'a> {
    /// Fetches the current configuration, and every document but the messages of key ceremonies.
    pub fn fetch(network: &'a RunningNetwork) -> Result<Self> {
        let documents = Self {
            network,
            set: DocumentSet::new(fetch_scope(network)?).into(),
        };
        documents.fetch_updates(false).context(
            "cannot fetch the published documents; validators before release 0.5.0 have none, and their changes need --channel",
        )?;
        Ok(documents)
    }

    /// See [`morrow_types::Genesis::get_min_client_record_version`].
    pub fn get_min_client_record_version(&self) -> u64 {
        self.network.genesis.get_min_client_record_version()
    }

    /// Moves on to the latest epoch that a validator proves, which drops the superseded changes.
    pub(super) fn update_scope(&self) -> Result<()> {
        let (scope, mut set) = (fetch_scope(self.network)?, self.set.borrow_mut());
        if scope.get_current().change.epoch > set.get_scope().get_current().change.epoch {
            set.set_scope(scope);
        }
        Ok(())
    }

    /// Asks every validator once, and then those that still have news, until none has any.
    pub(crate) fn fetch_updates(&self, includes_ceremony: bool) -> Result<()> {
        let (mut sources, start) = (
            Vec::from_iter(0..self.network.connectors.len()),
            Instant::now(),
        );
        let (mut set, mut selected) = (self.set.borrow_mut(), sources.clone());
        let mut is_first_request = true;
        while !selected.is_empty() && start.elapsed() < FETCH_TIMEOUT {
            let ids = set.list_ids();
            let answers = RunningNetwork::call_each(&selected, async |&index| {
                let connector = &self.network.connectors[index];
                Ok((
                    index,
                    connector.fetch_documents(&ids, includes_ceremony).await?,
                ))
            });
            let answers = if std::mem::take(&mut is_first_request) {
                answers?
            } else {
                answers.unwrap_or_default()
            };
            sources.retain(|index| !selected.contains(index));
            for (index, documents) in answers {
                if documents
                    .iter()
                    .filter(|it| set.insert_document(it) == Ok(true))
                    .count()
                    > 0
                {
                    sources.push(index);
                }
            }
            selected = sources
                .sample(&mut rand::rng(), SOURCE_COUNT)
                .copied()
                .collect();
        }
        Ok(())
    }

    /// Fetches updates until a quorum of the validators holds the same records of `member` as this copy.
    ///
    /// A listed validator counts only for itself. The first one also counts for its peers if the node
    /// list gives it the id `member`, because a bank may have no access to any other.
    pub(crate) fn wait_for_record_quorum(&self, member: MemberId) -> Result<()> {
        let current = self.read_documents(|set| set.get_scope().get_current().clone());
        let (indexes, start) = (
            Vec::from_iter(0..self.network.connectors.len()),
            Instant::now(),
        );
        let mut first_round = 0;
        loop {
            let digest = self.read_documents(|set| set.compute_record_digest(member));
            let request = ListRecordHoldersRequest {
                member: member.0.into(),
                digest: digest.0.to_vec().into(),
                first_round,
            };
            let responses = RunningNetwork::call_each(&indexes, async |&index| {
                let connector = &self.network.connectors[index];
                Ok((index, connector.list_record_holders(request.clone()).await?))
            })?;
            let mut holders = BTreeSet::new();
            for (index, response) in responses {
                // `validator_index` is only the node's claim, so it must match the node list.
                let listed_member = self.network.connectors[index].get_member();
                if listed_member.is_some_and(|id| u32::from(id.0) != response.validator_index) {
                    continue;
                }
                if index == 0 && listed_member == Some(member) {
                    first_round = response.first_round;
                    holders.extend(response.holders);
                } else if response.holders.contains(&response.validator_index) {
                    holders.insert(response.validator_index);
                }
            }
            let count = (current.change.iter_member_ids())
                .filter(|id| holders.contains(&id.0.into()))
                .count();
            let quorum = current.get_quorum();
            if count >= quorum {
                return Ok(());
            }
            ensure!(
                start.elapsed() < QUORUM_TIMEOUT,
                "{count} validators confirm the record of member {member}, expected {quorum}. Put that member's validator first in a node list and wait until it reaches a quorum, or name a quorum. A URL of --node counts only for itself"
            );
            std::thread::sleep(QUORUM_POLL_INTERVAL);
            self.fetch_updates(false)?;
        }
    }

    /// Signs `document` with its author's admin key and publishes it, unless `signer` is external.
    pub(crate) fn publish_as_admin(
        &self,
        mut document: Document,
        signer: &AdminSigner,
        store: Option<&KeyStore>,
        describe_success: impl FnOnce() -> Result<String>,
    ) -> Result<SigningOutcome> {
        let (key, message) = (
            document.key.author,
            document.get_signed_bytes(self.network.genesis.to_network().id),
        );
        let identity = store
            .filter(|_| matches!(signer, AdminSigner::Identity))
            .and_then(|store| store.find_any_identity(key));
        let Some(signature) = signer.sign_message(key, identity, &message)? else {
            return Ok(SigningOutcome::Unsigned { key, message });
        };
        document.signature = signature;
        self.publish_document(document)?;
        describe_success().map(SigningOutcome::Signed)
    }
}

fn fetch_scope(network: &RunningNetwork) -> Result<DocumentScope> {
    let handover = network.fetch_handover()?;
    let current = get_configuration(&network.genesis, handover.as_deref());
    // A generation has no handover until a quorum has started it.
    let generation = network.genesis.get_latest_generation();
    let start_ms = (handover.map(|it| it.certified.header.timestamp_ms))
        .max(generation.map(|it| it.min_timestamp_ms));
    let scope = DocumentScope::new(current.clone(), |epoch| match epoch {
        _ if epoch == current.change.epoch => Some(current.clone()),
        0 => Some(get_configuration(&network.genesis, None)),
        _ => Some(
            network
                .fetch_handovers(Some(epoch))
                .ok()?
                .pop()?
                .configuration
                .clone(),
        ),
    });
    Ok(scope.with_start_ms(start_ms.unwrap_or(0)))
}

impl DocumentAccess for RemoteDocuments<'_> {
    fn read_documents<T>(&self, read: impl FnOnce(&DocumentSet) -> T) -> T {
        read(&self.set.borrow())
    }

    fn get_network(&self) -> Option<&RunningNetwork> {
        Some(self.network)
    }

    fn publish_document(&self, document: Document) -> Result<()> {
        let document = Arc::new(document);
        document.verify(self.network.genesis.to_network().id)?;
        self.network
            .call_validators(async |connector| connector.publish_document(&document).await)?;
        self.set.borrow_mut().insert_document(&document)?;
        Ok(())
    }
}
