//! Derives accounts from one key, and recognizes their transfers without knowing their names.
//!
//! Each signature's nonce comes from the master key and the message. Its first half is therefore a mark
//! that only the holder of the master key can make or test.

use std::fmt;
use std::str::FromStr;

use foldhash::{HashMap, HashSet};
use morrow_crypto::{LabeledSigner, PublicKey, SigningKey, hash_parts};
use morrow_types::{Network, Transfer, TransferError, TransferId, TransferRef};
use parking_lot::RwLock;
use zeroize::Zeroizing;

use crate::payment::truncate_digest;
use crate::{Payment, Reference};

const MAX_NAME_BYTES: usize = 64;
/// Each cache then fills a hash table of 2^22 buckets, and both take about 350 MB. Deriving a public key or
/// testing a mark costs as much as a signature.
const MAX_CACHED_ACCOUNTS: usize = 3_600_000;
const NONCE_LABEL: &[u8] = b"derived account";

/// Text that is no [`AccountName`].
#[derive(Debug, thiserror::Error)]
#[error(
    "expected 1 to {MAX_NAME_BYTES} ASCII letters, digits or punctuation marks, and no missing value such as null"
)]
pub struct InvalidAccountName;

/// The name of a derived account. It is compared exactly, and is not sent.
#[derive(Clone, Debug)]
pub struct AccountName(pub(crate) Box<str>);

impl FromStr for AccountName {
    type Err = InvalidAccountName;

    fn from_str(text: &str) -> Result<Self, InvalidAccountName> {
        let is_valid = (1..=MAX_NAME_BYTES).contains(&text.len())
            && text.bytes().all(|it| it.is_ascii_graphic())
            && text.parse::<Reference>().is_ok();
        is_valid
            .then(|| Self(text.into()))
            .ok_or(InvalidAccountName)
    }
}

impl fmt::Display for AccountName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Signs for the accounts of a [`crate::PaymentKey::Master`].
pub struct MasterKey {
    seed: Zeroizing<[u8; 32]>,
    nonce_source: LabeledSigner,
    /// By a hash of the account's seed.
    public_keys: RwLock<HashMap<[u8; 16], PublicKey>>,
    /// The senders that were derived, or that have signed a transfer with the mark.
    known_senders: RwLock<HashSet<PublicKey>>,
}

impl MasterKey {
    /// `key` must be used for nothing else.
    pub fn new(key: &SigningKey) -> Self {
        Self {
            seed: key.to_seed().into(),
            nonce_source: LabeledSigner::new(key),
            public_keys: RwLock::default(),
            known_senders: RwLock::default(),
        }
    }

    /// Returns the sender of the payments of the account `name`.
    pub fn derive_public_key(&self, name: &AccountName) -> PublicKey {
        self.derive_signer(&name.0).get_public_key()
    }

    pub(crate) fn sign_payment(
        &self,
        network: &Network,
        name: &str,
        id: TransferId,
        payment: &Payment,
    ) -> Result<Transfer, TransferError> {
        let signer = self.derive_signer(name);
        (payment.to_fields(signer.get_public_key(), id)).sign_with(network, |message| {
            signer.sign_message(Some(NONCE_LABEL), message)
        })
    }

    /// The signature of `transfer` must be valid.
    pub(crate) fn has_signed(&self, network: &Network, transfer: TransferRef) -> bool {
        if self.known_senders.read().contains(&transfer.get_sender()) {
            return true;
        }
        let message = [&network.get_transfer_domain(), transfer.get_contents()].concat();
        // Its second half shares a nonce with the account's signature, and must never leave this function.
        let signature = Zeroizing::new(
            self.nonce_source
                .sign_message(Some(NONCE_LABEL), &message)
                .0,
        );
        let has_mark = signature[..32] == transfer.get_signature().0[..32];
        if has_mark {
            self.cache_sender(transfer.get_sender());
        }
        has_mark
    }

    fn derive_signer(&self, name: &str) -> LabeledSigner {
        let seed = Zeroizing::new(
            hash_parts(&[b"morrow/v1/derived-account", &*self.seed, name.as_bytes()]).0,
        );
        let cache_key = truncate_digest(hash_parts(&[&*seed]));
        let known_key = self.public_keys.read().get(&cache_key).copied();
        let signer = self.nonce_source.create_sibling(&seed, known_key);
        if known_key.is_none() {
            self.cache_sender(signer.get_public_key());
            let mut public_keys = self.public_keys.write();
            // Busy accounts are likely to be among the first.
            if public_keys.len() < MAX_CACHED_ACCOUNTS {
                public_keys.insert(cache_key, signer.get_public_key());
            }
        }
        signer
    }

    fn cache_sender(&self, sender: PublicKey) {
        let mut senders = self.known_senders.write();
        if senders.len() < MAX_CACHED_ACCOUNTS {
            senders.insert(sender);
        }
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Bls;
    use morrow_types::{Genesis, Parameters};

    use super::*;

    #[test]
    fn master_key_recognizes_only_its_own_accounts_without_their_names() {
        let network = (Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]).0).to_network();
        let [signing, restored, other] =
            [7, 7, 8].map(|it| MasterKey::new(&SigningKey::from_seed([it; 32])));
        let payment = Payment {
            receiver: PublicKey([1; 32]),
            amount: 1,
            currency: "EUR".parse().unwrap(),
            memo: Vec::new(),
        };
        let transfers = ["a", "A"].map(|name| {
            signing
                .sign_payment(&network, name, TransferId::new(1, &[0; 10]), &payment)
                .unwrap()
        });
        let [first, second] = transfers.each_ref().map(Transfer::to_ref);
        // The repeats use the caches.
        let repeat = signing.sign_payment(&network, "a", first.get_id(), &payment);
        assert_eq!(repeat.unwrap(), transfers[0]);
        for transfer in [first, second, first] {
            transfer.verify(&network).unwrap();
            assert!(
                restored.has_signed(&network, transfer) && !other.has_signed(&network, transfer)
            );
        }
        assert_ne!(
            first.get_signature().0[..32],
            second.get_signature().0[..32]
        );
        // Another value would move every account.
        assert_eq!(
            first.get_sender().to_string(),
            "e718269b0b2f40c7e875eae089e0207c00afdef4fd4ed545e21671f8006183a8"
        );
    }
}
