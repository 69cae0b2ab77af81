//! The kinds of key that can pay.

use std::sync::{Arc, LazyLock};

use anyhow::{Result, ensure};
use morrow_crypto::{PublicKey, Signature, SigningKey};
use morrow_types::{Network, Transfer, TransferFields};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::id::TAG_KEY_DOMAIN;

/// Only a `Local` key relates the spellings of a reference. The others compare references exactly.
#[derive(Clone)]
pub enum PaymentKey {
    /// The key of one account.
    Local(SigningKey),
    /// A key from which an account's key is derived for each name. It pays nothing itself.
    Master(SigningKey),
    /// The key of one account, outside this process.
    External(Arc<dyn ExternalSigner>),
}

/// Makes the deterministic Ed25519 signatures of RFC 8032.
///
/// An implementation must refuse a key whose seed can exist outside it. A [`PaymentKey::Local`] with
/// the same seed derives other ids, so the network would order a reference once for each of them.
pub trait ExternalSigner: Send + Sync {
    /// Returns the key that verifies them.
    fn get_public_key(&self) -> PublicKey;
    /// It can block.
    fn sign_message(&self, message: &[u8]) -> Result<Signature>;
    /// Returns threads on which as many signatures can run at once as the signer supports.
    fn get_thread_pool(&self) -> &ThreadPool;

    /// Returns false while its signatures fail. It must not block.
    fn is_available(&self) -> bool {
        true
    }

    /// Signs `fields`, whose sender must be this key.
    fn sign_transfer(&self, network: &Network, fields: &TransferFields) -> Result<Transfer> {
        let mut result = Ok(());
        let transfer = fields.sign_with(network, |message| {
            self.sign_message(message).unwrap_or_else(|error| {
                result = Err(error);
                Signature([0; 64])
            })
        })?;
        result.map(|()| transfer)
    }
}

/// Opens the state file of an external key without that key, as for a predecessor. It pays nothing.
pub struct ReadOnlySigner {
    /// That of the external key.
    pub public_key: PublicKey,
    /// The result of [`crate::create_tag_signature`].
    pub tag_signature: Signature,
}

impl ExternalSigner for ReadOnlySigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature> {
        let key = self.public_key;
        ensure!(
            message == TAG_KEY_DOMAIN,
            "key {key} is open only for reading"
        );
        Ok(self.tag_signature)
    }

    fn get_thread_pool(&self) -> &ThreadPool {
        static THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
            (ThreadPoolBuilder::new().num_threads(1).build()).expect("a thread can be created")
        });
        &THREADS
    }

    fn is_available(&self) -> bool {
        false
    }
}

impl PaymentKey {
    /// Returns the key that identifies its state file.
    pub fn get_public_key(&self) -> PublicKey {
        match self {
            Self::Local(key) | Self::Master(key) => key.public_key(),
            Self::External(signer) => signer.get_public_key(),
        }
    }
}

impl From<&SigningKey> for PaymentKey {
    fn from(key: &SigningKey) -> Self {
        Self::Local(key.clone())
    }
}
