//! The keys of a run, with the curve's type erased.

use std::sync::Arc;

use morrow_crypto::{
    Bls, Curve, Dealing, Forger, KeySet, Model, ShareSigner, Signature, SignedMessage, SigningKey,
    Verifier, deal_keys,
};
use morrow_types::{Genesis, Network, TransferRef};

use crate::random::derive_seed;
use crate::{Crypto, Scenario, Weakening};

pub(crate) struct Keys {
    pub network: Network,
    /// By validator index.
    pub signers: Vec<Arc<dyn Forger>>,
    /// What validators verify with. It carries the run's weakening.
    pub verifier: Arc<dyn Verifier>,
    /// What checkers and clients verify with. It is never weakened.
    pub strict_verifier: Arc<dyn Verifier>,
    /// Holds the group secret, from which the checkers compute each view's only valid seed.
    pub dealing: Dealing,
    pub sign_message: fn(&SigningKey, &[u8]) -> Signature,
    pub is_validly_signed: fn(TransferRef<'_>, &Network) -> bool,
}

impl Keys {
    pub fn new(scenario: &Scenario) -> Self {
        match scenario.crypto {
            Crypto::Model => Self::deal::<Model>(scenario),
            Crypto::Bls => Self::deal::<Bls>(scenario),
        }
    }

    fn deal<C: Curve>(scenario: &Scenario) -> Self {
        let (count, quorum) = (scenario.validators, scenario.get_quorum());
        let seed = derive_seed(scenario.seed, "keys", 0);
        let mut parameters = scenario.to_parameters();
        if scenario.weaken == Some(Weakening::NoGuard) {
            parameters.guard_committee_size = 0;
        }
        let (genesis, secrets) = Genesis::deal::<C>(count, quorum, parameters, seed);
        let create_key_set = || {
            KeySet::<C>::new(&genesis.threshold, &genesis.get_identities())
                .expect("dealt keys are valid")
        };
        let strict_verifier: Arc<dyn Verifier> = Arc::new(create_key_set());
        let verifier = match scenario.weaken.and_then(Weakening::to_crypto_weakening) {
            Some(weakening) => Arc::new(create_key_set().weaken(weakening)),
            None => strict_verifier.clone(),
        };
        let create_signer = |index: usize| -> Arc<dyn Forger> {
            let (share, identity) = (&secrets.shares[index], &secrets.identities[index]);
            let signer = ShareSigner::<C>::new(&genesis.threshold, index as u16, share, identity);
            Arc::new(signer.expect("dealt keys are valid"))
        };
        Self {
            network: genesis.to_network(),
            signers: (0..count).map(create_signer).collect(),
            verifier,
            strict_verifier,
            dealing: deal_keys::<C>(count, quorum, seed),
            sign_message: C::sign_message,
            is_validly_signed: is_validly_signed::<C>,
        }
    }
}

fn is_validly_signed<C: Curve>(transfer: TransferRef<'_>, network: &Network) -> bool {
    let message = [&network.get_transfer_domain(), transfer.get_contents()].concat();
    let (key, signature) = (transfer.get_sender(), transfer.get_signature());
    C::verify_message(&SignedMessage {
        key,
        signature,
        message: &message,
    })
}
