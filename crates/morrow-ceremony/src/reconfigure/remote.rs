//! A verified copy of the validators' documents, for a command on any machine.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use morrow_client::get_unix_ms;
use morrow_crypto::PublicKey;
use morrow_node::{DocumentScope, DocumentSet};
use morrow_types::{Document, Topic};
use rand::seq::IndexedRandom;

use super::network::get_configuration;
use super::{AdminSigner, KeyStore, RunningNetwork, SigningOutcome};

/// How many validators each later request asks. Their answers overlap.
const SOURCE_COUNT: usize = 4;
/// A hostile member can supply new documents without end.
const FETCH_TIMEOUT: Duration = Duration::from_secs(30);

/// Access to the replicated documents, from inside or outside a validator.
pub(crate) trait DocumentAccess {
    fn read_documents<T>(&self, read: impl FnOnce(&DocumentSet) -> T) -> T;

    /// Returns once a validator has synced `document`.
    fn publish_document(&self, document: Document) -> Result<()>;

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
        let current = network.fetch_configuration()?;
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
        let documents = Self {
            network,
            set: DocumentSet::new(scope).into(),
        };
        documents.fetch_updates(false).context(
            "cannot fetch the published documents; validators before release 0.5.0 have none, and their changes need --channel",
        )?;
        Ok(documents)
    }

    /// Asks every validator once, and then those that still have news, until none has any.
    pub(super) fn fetch_updates(&self, includes_ceremony: bool) -> Result<()> {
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

impl DocumentAccess for RemoteDocuments<'_> {
    fn read_documents<T>(&self, read: impl FnOnce(&DocumentSet) -> T) -> T {
        read(&self.set.borrow())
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
