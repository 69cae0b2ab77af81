//! One key on one network: its ids, and its signatures.
//!
//! All spellings of a reference share their first id, as in every release. The signature's nonce
//! depends on the exact spelling, so the log tells the key's holder which spelling a transfer paid.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::Result;
use morrow_crypto::{Digest, LabeledSigner, PublicKey, SigningKey};
use morrow_types::{Network, Transfer, TransferRef};

use crate::decision::Attempt;
use crate::id::{SlotSchedule, TagKey};
use crate::{Order, Reference};

/// The first bytes of a signature, which depend on its nonce.
pub type SignaturePrefix = [u8; 16];

pub struct Account {
    pub sender: PublicKey,
    pub network: Network,
    pub schedule: SlotSchedule,
    pub tag_key: TagKey,
    /// Set once the state file must be in `network.generation`.
    pub requires_generation: AtomicBool,
    signer: LabeledSigner,
    /// The signatures that this process is sending, each with the hash of the reference that it commits
    /// to. Recognizing them here spares the engine's thread a signature for each payment.
    in_flight: Mutex<HashMap<SignaturePrefix, u64>>,
}

/// Keeps signatures in [`Account::in_flight`] until it is dropped.
pub struct InFlightGuard {
    account: Arc<Account>,
    prefixes: Vec<SignaturePrefix>,
}

impl Account {
    pub fn new(key: &SigningKey, network: &Network) -> Self {
        let sender = key.public_key();
        Self {
            sender,
            network: *network,
            schedule: SlotSchedule::new(network, &sender),
            tag_key: TagKey::new(key),
            signer: LabeledSigner::new(key),
            requires_generation: AtomicBool::new(false),
            in_flight: Mutex::default(),
        }
    }

    /// Signing is deterministic, so an attempt that is sent again has the same bytes.
    pub fn sign_order(
        &self,
        order: &Order,
        Attempt { id, is_exact, .. }: Attempt,
    ) -> Result<Transfer> {
        let label = is_exact.then_some(order.reference.as_str().as_bytes());
        let sign = |message: &[u8]| self.signer.sign_message(label, message);
        Ok((order.payment.to_fields(self.sender, id)).sign_with(&self.network, sign)?)
    }

    /// Returns whether `transfer`, of the network `network_id`, was signed for `reference`. Releases
    /// up to 0.2.0 signed for `None`.
    pub fn is_signed_for(
        &self,
        transfer: TransferRef,
        network_id: Digest,
        reference: Option<&Reference>,
    ) -> bool {
        let network = Network {
            id: network_id,
            ..self.network
        };
        let message = [&network.get_transfer_domain(), transfer.get_contents()].concat();
        let label = reference.map(|reference| reference.as_str().as_bytes());
        self.signer.sign_message(label, &message) == transfer.get_signature()
    }

    pub fn mark_in_flight<'a>(
        self: &Arc<Self>,
        transfers: impl Iterator<Item = (TransferRef<'a>, &'a Reference)>,
    ) -> InFlightGuard {
        let (mut in_flight, mut prefixes) = (self.lock_in_flight(), Vec::new());
        for (transfer, reference) in transfers {
            let (prefix, hash) = (
                get_signature_prefix(transfer),
                in_flight.hasher().hash_one(reference),
            );
            in_flight.insert(prefix, hash);
            prefixes.push(prefix);
        }
        InFlightGuard {
            account: self.clone(),
            prefixes,
        }
    }

    pub fn is_in_flight(&self, transfer: TransferRef, reference: &Reference) -> bool {
        let in_flight = self.lock_in_flight();
        in_flight.get(&get_signature_prefix(transfer))
            == Some(&in_flight.hasher().hash_one(reference))
    }

    fn lock_in_flight(&self) -> MutexGuard<'_, HashMap<SignaturePrefix, u64>> {
        self.in_flight
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for InFlightGuard {
    fn drop(&mut self) {
        let mut in_flight = self.account.lock_in_flight();
        for prefix in &self.prefixes {
            in_flight.remove(prefix);
        }
    }
}

pub fn get_signature_prefix(transfer: TransferRef) -> SignaturePrefix {
    transfer.get_signature().0.as_chunks().0[0]
}
