//! What the thread that carries out changes needs from its validator.

use std::sync::Arc;

use anyhow::Result;
use morrow_core::{Input, Sender};
use morrow_crypto::{PublicKey, SigningKey};
use morrow_types::{Document, Envelope, MemberId, Message, Package};

use crate::api::Authenticator;
use crate::documents::{DocumentSet, DocumentStore};
use crate::driver::InputSender;
use crate::snapshot::SnapshotCell;
use crate::{ApiConfig, Setup};

/// A handle to the validator of this process.
pub struct LocalValidator {
    pub(crate) setup: Arc<Setup>,
    pub(crate) store: Arc<DocumentStore>,
    pub(crate) snapshot: SnapshotCell,
    pub(crate) inputs: InputSender,
    pub(crate) authenticator: Authenticator,
}

impl LocalValidator {
    /// Returns the files with which the validator has started.
    pub fn get_setup(&self) -> &Setup {
        &self.setup
    }

    /// Returns the `[api]` settings that the validator enforces, which its file may no longer have.
    pub fn get_api_config(&self) -> ApiConfig {
        self.authenticator.get_loaded_config()
    }

    /// Returns the member id.
    pub fn get_member(&self) -> MemberId {
        self.setup.index
    }

    /// Returns whether the validator is at the end of the network's log, in `epoch`.
    pub fn is_caught_up_in_epoch(&self, epoch: u64) -> bool {
        let status = &self.snapshot.get().status;
        status.is_caught_up && status.epoch == epoch && !status.is_epoch_outdated
    }

    /// Returns the private key of `identity`, if the validator has loaded it.
    pub fn find_identity(&self, identity: PublicKey) -> Option<SigningKey> {
        let key = self
            .setup
            .keyring
            .roster
            .choose_listener_identity(Some(identity));
        (key.public_key() == identity).then_some(key)
    }

    /// Calls `read` with the documents. Replication waits until it returns.
    pub fn read_documents<T>(&self, read: impl FnOnce(&DocumentSet) -> T) -> T {
        self.store.read_set(read)
    }

    /// Stores `document` durably. The other validators then fetch it.
    pub fn publish_document(&self, document: Document) -> Result<()> {
        self.store.publish_document(&document.into())
    }

    /// Passes `package` to the machine, which verifies it, unless the machine already holds it.
    pub fn submit_package(&self, package: Package) {
        let (snapshot, digest) = (self.snapshot.get(), package.compute_digest());
        if snapshot
            .status
            .packages
            .iter()
            .any(|it| it.package_digests.contains(&digest))
        {
            return;
        }
        self.inputs.send(Input::Message {
            from: Sender {
                member: self.setup.index,
                identity: self
                    .setup
                    .keyring
                    .roster
                    .get_listener_identity()
                    .public_key(),
            },
            message: Envelope::new(
                package.configuration.change.epoch - 1,
                Message::Package(package.into()),
            ),
        });
    }
}
