//! One key on one network: its ids, and its signatures.
//!
//! All spellings of a reference share their first id, as in every release. The signature's nonce
//! depends on the exact spelling, so the log tells the key's holder which spelling a transfer paid.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use morrow_client::VerifiedBlock;
use morrow_crypto::{Digest, LabeledSigner, PublicKey};
use morrow_types::{Height, Network, Receipt, Transfer, TransferRef};
use rayon::prelude::*;

use crate::decision::Attempt;
use crate::id::{SlotSchedule, Tag, TagKey};
use crate::rotation::ANNOUNCER_NAME;
use crate::{
    AccountName, ExternalSigner, MasterKey, Order, PaymentKey, PolicyViolation, Reference,
};

/// For fewer, waking a thread costs more processor time than the signatures.
const MIN_SIGNATURES_PER_THREAD: usize = 128;

/// With fewer, the threads would often wait for the last signature of a group.
const EXTERNAL_SIGNATURES_PER_THREAD: usize = 8;

/// The first bytes of a signature, which depend on its nonce.
pub type SignaturePrefix = [u8; 16];

pub struct Account {
    pub sender: PublicKey,
    pub network: Network,
    pub schedule: SlotSchedule,
    pub tag_key: TagKey,
    pub cutover_tag: Tag,
    /// The sender that sends only the announcements of the key's cutover.
    pub announcer: PublicKey,
    /// Set once the state file must be in `network.generation`.
    pub requires_generation: AtomicBool,
    /// Set once the network is known to be for development.
    pub is_development: AtomicBool,
    /// The highest block in which this process has paid. It outlasts a payer, which a reload replaces.
    pub paid_height: AtomicU64,
    log_gaps: OnceLock<Vec<LogGap>>,
    signer: Signer,
    /// The signatures that this process is sending, each with the hash of the reference that it commits
    /// to. Recognizing them here spares the engine's thread a signature for each payment.
    in_flight: Mutex<HashMap<SignaturePrefix, u64>>,
}

/// The block times between a generation's last kept block and its first one.
#[derive(Clone)]
pub struct LogGap {
    /// That of the generation's first block.
    pub height: Height,
    pub times_ms: Range<u64>,
}

enum Signer {
    Local(Box<LabeledSigner>),
    Master(Box<MasterKey>),
    External(Arc<dyn ExternalSigner>),
}

/// Keeps signatures in [`Account::in_flight`] until it is dropped.
pub struct InFlightGuard {
    account: Arc<Account>,
    prefixes: Vec<SignaturePrefix>,
}

impl Account {
    pub fn new(key: impl Into<PaymentKey>, network: &Network) -> Result<Self> {
        let key = key.into();
        let sender = key.get_public_key();
        let schedule = SlotSchedule::new(network, &sender);
        let (tag_key, signer) = match key {
            PaymentKey::Local(key) => (
                TagKey::new(&key),
                Signer::Local(LabeledSigner::new(&key).into()),
            ),
            PaymentKey::Master(key) => (
                TagKey::new(&key),
                Signer::Master(MasterKey::new(&key).into()),
            ),
            PaymentKey::External(signer) => {
                (TagKey::from_signer(&*signer)?, Signer::External(signer))
            }
        };
        let schedule = match signer {
            // A token with other nonces derives other tags from the same key, so its ids must count as unknown.
            Signer::External(_) => schedule.bind_to_tag_key(&tag_key),
            _ => schedule,
        };
        let announcer = match &signer {
            Signer::Master(key) => key.derive_public_key(&AccountName(ANNOUNCER_NAME.into())),
            _ => tag_key.derive_announcer_key().public_key(),
        };
        Ok(Self {
            sender,
            announcer,
            network: *network,
            schedule,
            cutover_tag: tag_key.derive_cutover_tag(),
            tag_key,
            signer,
            requires_generation: AtomicBool::new(false),
            is_development: AtomicBool::new(false),
            paid_height: AtomicU64::new(0),
            log_gaps: OnceLock::new(),
            in_flight: Mutex::default(),
        })
    }

    /// Only the first call has an effect.
    pub fn set_log_gaps(&self, gaps: Vec<LogGap>) {
        self.log_gaps.get_or_init(|| gaps);
    }

    /// Returns those of the known generations, oldest first.
    pub fn get_log_gaps(&self) -> &[LogGap] {
        self.log_gaps.get().map_or(&[], Vec::as_slice)
    }

    /// Returns whether the spellings of a reference share a tag.
    pub fn has_spellings(&self) -> bool {
        matches!(self.signer, Signer::Local(_))
    }

    /// Validators cannot list the transfers of a master key, because they do not know its senders.
    pub fn is_master(&self) -> bool {
        matches!(self.signer, Signer::Master(_))
    }

    pub fn is_external(&self) -> bool {
        matches!(self.signer, Signer::External(_))
    }

    /// Returns the announcer if its transfers must be read beside the key's own. A successor cannot sign for a
    /// key in a token, so that key does not repeat the announcement.
    pub fn get_listed_announcer(&self) -> Option<PublicKey> {
        self.is_external().then_some(self.announcer)
    }

    /// A development network has none, so that its tests can replace a state file every few seconds.
    pub fn needs_file_markers(&self) -> bool {
        !self.is_development.load(Ordering::Relaxed)
    }

    pub fn can_sign(&self) -> bool {
        !matches!(&self.signer, Signer::External(signer) if !signer.is_available())
    }

    pub fn check_account(&self, reference: &Reference) -> Result<(), PolicyViolation> {
        match (self.is_master(), reference.get_account()) {
            (true, None) => Err(PolicyViolation::MissingAccount),
            (false, Some(_)) => Err(PolicyViolation::UnexpectedAccount),
            _ => Ok(()),
        }
    }

    /// Returns the sender of the transfers that pay `reference`.
    pub fn derive_sender(&self, reference: &Reference) -> PublicKey {
        match (&self.signer, reference.get_account()) {
            (Signer::Master(key), Some(name)) => key.derive_public_key(&AccountName(name.into())),
            _ => self.sender,
        }
    }

    pub fn has_signed(&self, transfer: TransferRef) -> bool {
        match &self.signer {
            Signer::Master(key) => {
                self.schedule.is_derived(&transfer.get_id())
                    && key.has_signed(&self.network, transfer)
            }
            _ => transfer.get_sender() == self.sender,
        }
    }

    /// For a master key it can take a signature's time for each transfer.
    pub fn list_receipts(&self, block: &VerifiedBlock) -> Vec<Receipt> {
        if !self.is_master() {
            let senders = [Some(self.sender), self.get_listed_announcer()];
            return block.select_receipts(|_, it| senders.contains(&Some(it.get_sender())));
        }
        let transfers = block
            .iter()
            .filter(|(_, it)| self.schedule.is_derived(&it.get_id()));
        let candidates = std::collections::HashMap::<_, _>::from_iter(
            transfers.map(|(_, it)| (it.get_sender(), it)),
        );
        let own = candidates
            .into_par_iter()
            .filter(|(_, transfer)| self.has_signed(*transfer));
        let senders: HashSet<_> = own.map(|(sender, _)| sender).collect();
        block.select_receipts(|_, it| senders.contains(&it.get_sender()))
    }

    /// Returns how many orders are signed before the first of them is sent.
    pub fn get_signing_group_size(&self) -> usize {
        match &self.signer {
            Signer::External(signer) => {
                EXTERNAL_SIGNATURES_PER_THREAD * signer.get_thread_pool().current_num_threads()
            }
            _ => usize::MAX,
        }
    }

    /// Signs each of `attempts`, which has the index of its order.
    pub async fn sign_orders(
        self: Arc<Self>,
        orders: Arc<[Order]>,
        attempts: Vec<(usize, Attempt)>,
    ) -> Result<Vec<(usize, Transfer)>> {
        let (account, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
        let min_count = if self.is_external() {
            1
        } else {
            MIN_SIGNATURES_PER_THREAD
        };
        let sign_all = move || {
            let sign = |(index, attempt): (usize, _)| {
                Ok((index, account.sign_order(&orders[index], attempt)?))
            };
            if !sender.is_closed() {
                drop(
                    sender.send(
                        attempts
                            .into_par_iter()
                            .with_min_len(min_count)
                            .map(sign)
                            .collect(),
                    ),
                );
            }
        };
        // With a thread for each call, an overload would starve the threads that deliver receipts.
        match &self.signer {
            Signer::External(signer) => signer.get_thread_pool().spawn(sign_all),
            _ => rayon::spawn(sign_all),
        }
        receiver.await?
    }

    /// Signing is deterministic, so an attempt that is sent again has the same bytes.
    pub fn sign_order(
        &self,
        order: &Order,
        Attempt { id, is_exact, .. }: Attempt,
    ) -> Result<Transfer> {
        let (network, fields) = (&self.network, order.payment.to_fields(self.sender, id));
        Ok(match &self.signer {
            Signer::Local(signer) => {
                let label = is_exact.then_some(order.reference.as_str().as_bytes());
                fields.sign_with(network, |message| signer.sign_message(label, message))?
            }
            Signer::Master(key) => {
                let name = order
                    .reference
                    .get_account()
                    .ok_or(PolicyViolation::MissingAccount)?;
                key.sign_payment(network, name, id, &order.payment)?
            }
            Signer::External(signer) => signer.sign_transfer(network, &fields)?,
        })
    }

    /// Returns whether `transfer`, of the network `network_id`, was signed for `reference`. Releases
    /// up to 0.2.0 signed for `None`.
    pub fn is_signed_for(
        &self,
        transfer: TransferRef,
        network_id: Digest,
        reference: Option<&Reference>,
    ) -> bool {
        let Signer::Local(signer) = &self.signer else {
            // The id belongs to one reference.
            return reference.is_some();
        };
        let network = Network {
            id: network_id,
            ..self.network
        };
        let message = [&network.get_transfer_domain(), transfer.get_contents()].concat();
        let label = reference.map(|reference| reference.as_str().as_bytes());
        signer.sign_message(label, &message) == transfer.get_signature()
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
