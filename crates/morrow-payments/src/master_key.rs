//! Derives accounts from one key, and recognizes their transfers without knowing their names.
//!
//! Each signature's nonce comes from the master key and the message. Its first half is therefore a mark
//! that only the holder of the master key can make or test.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use morrow_crypto::{LabeledSigner, PublicKey, SigningKey, hash_parts};
use morrow_types::{Network, Transfer, TransferError, TransferId, TransferRef};
use parking_lot::RwLock;
use zeroize::Zeroizing;

use crate::{Payment, Reference};

const MAX_NAME_BYTES: usize = 64;
/// About 100 MB. Deriving a key or testing a mark costs as much as a signature.
const MAX_CACHED_ACCOUNTS: usize = 200_000;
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
    cache: RwLock<AccountCache>,
}

#[derive(Default)]
struct AccountCache {
    signers: HashMap<Box<str>, Arc<LabeledSigner>>,
    senders: HashSet<PublicKey>,
}

impl MasterKey {
    /// `key` must be used for nothing else.
    pub fn new(key: &SigningKey) -> Self {
        Self {
            seed: key.to_seed().into(),
            nonce_source: LabeledSigner::new(key),
            cache: RwLock::default(),
        }
    }

    /// Returns the sender of the payments of the account `name`.
    pub fn derive_public_key(&self, name: &AccountName) -> PublicKey {
        self.get_signer(&name.0).get_public_key()
    }

    pub(crate) fn sign_payment(
        &self,
        network: &Network,
        name: &str,
        id: TransferId,
        payment: &Payment,
    ) -> Result<Transfer, TransferError> {
        let signer = self.get_signer(name);
        (payment.to_fields(signer.get_public_key(), id)).sign_with(network, |message| {
            signer.sign_message(Some(NONCE_LABEL), message)
        })
    }

    pub(crate) fn has_signed(&self, network: &Network, transfer: TransferRef) -> bool {
        if self.cache.read().senders.contains(&transfer.get_sender()) {
            return true;
        }
        let message = [&network.get_transfer_domain(), transfer.get_contents()].concat();
        // Its second half shares a nonce with the account's signature, and must never leave this function.
        let signature = Zeroizing::new(
            self.nonce_source
                .sign_message(Some(NONCE_LABEL), &message)
                .0,
        );
        signature[..32] == transfer.get_signature().0[..32]
    }

    fn get_signer(&self, name: &str) -> Arc<LabeledSigner> {
        if let Some(signer) = self.cache.read().signers.get(name) {
            return signer.clone();
        }
        let seed = Zeroizing::new(
            hash_parts(&[b"morrow/v1/derived-account", &*self.seed, name.as_bytes()]).0,
        );
        let signer = Arc::new(self.nonce_source.create_sibling(&seed));
        let mut cache = self.cache.write();
        // Busy accounts are likely to be among the first.
        if cache.signers.len() < MAX_CACHED_ACCOUNTS {
            cache.senders.insert(signer.get_public_key());
            cache.signers.insert(name.into(), signer.clone());
        }
        signer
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
        for transfer in [first, second] {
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
