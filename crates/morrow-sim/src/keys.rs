//! The keys of a run, with the curve's type erased.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use morrow_crypto::{
    Bls, Curve, Dealing, Forger, GroupVerifier, KeySet, Model, ShareSigner, Signature,
    SignedMessage, SigningKey, ThresholdSignature, Verifier, deal_keys,
};
use morrow_types::{
    Change, Configuration, Genesis, Handover, KeyLoader, LogVerifier, Network, TransferRef,
    TrustTable,
};

use crate::random::derive_seed;
use crate::weak_components::{WeakVerifier, weaken_key_loader};
use crate::{Crypto, Scenario, Weakening};

type EpochDealer = dyn Fn(Change, Option<[u8; 32]>) -> EpochSecrets + Send + Sync;

/// The keys of one configuration.
pub(crate) struct EpochSecrets {
    pub configuration: Arc<Configuration>,
    /// `None` for the key of genesis.
    pub key_seed: Option<[u8; 32]>,
    pub dealing: Dealing,
    /// What validators verify with. It carries the run's weakening.
    pub verifier: Arc<dyn Verifier>,
    pub strict_verifier: Arc<dyn Verifier>,
    /// By validator index.
    pub signers: Vec<Arc<dyn Forger>>,
}

pub(crate) struct Keys {
    pub network: Network,
    pub genesis: Arc<Configuration>,
    /// Returns the keys of a change, with the group key that a seed determines, or else that of genesis.
    pub deal_epoch: Box<EpochDealer>,
    /// By member id. They are also the admin keys.
    pub identities: Arc<[SigningKey]>,
    /// By validator index.
    pub signers: Vec<Arc<dyn Forger>>,
    /// What validators verify with. It carries the run's weakening.
    pub verifier: Arc<dyn Verifier>,
    /// What checkers verify with. It is never weakened.
    pub strict_verifier: Arc<dyn Verifier>,
    /// What clients verify receipts with.
    pub log_verifier: Arc<LogVerifier>,
    genesis_table: TrustTable,
    load_key: KeyLoader,
    /// The group secret of each epoch that has begun.
    dealings: Mutex<BTreeMap<u64, Dealing>>,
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

    /// Returns the verifier of a starting validator, which knows only the key of genesis.
    pub fn create_log_verifier(&self, weakening: Option<Weakening>) -> LogVerifier {
        let load_key = weaken_key_loader(self.load_key.clone(), weakening);
        LogVerifier::with_key_loader(self.genesis_table.clone(), load_key)
            .expect("dealt keys are valid")
    }

    /// Gives the clients and the checkers the key of the epoch that `handover` starts.
    pub fn enter_epoch(&self, handover: &Handover, secrets: &EpochSecrets) {
        // A weakened run can store an invalid handover, which the log's checker reports.
        _ = self.log_verifier.add_handover(handover);
        let mut dealings = self.dealings.lock().expect("a run has one thread");
        dealings.insert(handover.get_epoch(), secrets.dealing.clone());
    }

    /// Returns the only valid signature over `message` in `epoch`.
    pub fn sign_in_epoch(&self, epoch: u64, message: &[u8]) -> ThresholdSignature {
        let dealings = self.dealings.lock().expect("a run has one thread");
        let (_, dealing) = dealings
            .range(..=epoch)
            .next_back()
            .expect("epoch 0 has a key");
        dealing.sign(message)
    }

    pub fn get_genesis_secrets(&self) -> EpochSecrets {
        EpochSecrets {
            configuration: self.genesis.clone(),
            key_seed: None,
            dealing: self.dealings.lock().expect("a run has one thread")[&0].clone(),
            verifier: self.verifier.clone(),
            strict_verifier: self.strict_verifier.clone(),
            signers: self.signers.clone(),
        }
    }

    fn deal<C: Curve>(scenario: &Scenario) -> Self {
        let (count, quorum) = (scenario.count_founders(), scenario.get_quorum());
        let seed = derive_seed(scenario.seed, "keys", 0);
        let mut parameters = scenario.to_parameters();
        if scenario.weaken == Some(Weakening::NoGuard) {
            parameters.guard_committee_size = 0;
        }
        let (genesis, secrets) = Genesis::deal::<C>(count, quorum, parameters, seed);
        let weakening = scenario.weaken;
        let (verifier, strict_verifier) = create_verifiers(weakening, || {
            KeySet::<C>::new(&genesis.threshold, &genesis.get_identities())
                .expect("dealt keys are valid")
        });
        let create_signer = |index: usize| -> Arc<dyn Forger> {
            let (share, identity) = (&secrets.shares[index], &secrets.identities[index]);
            let signer = ShareSigner::<C>::new(&genesis.threshold, index as u16, share, identity);
            Arc::new(signer.expect("dealt keys are valid"))
        };
        let joiners = (count..scenario.validators)
            .map(|id| SigningKey::from_seed(derive_seed(scenario.seed, "identity", id as u64)));
        let identities: Arc<[SigningKey]> =
            secrets.identities.iter().cloned().chain(joiners).collect();
        let dealing = deal_keys::<C>(count, quorum, seed);
        let mut configuration = Configuration::from_genesis(&genesis);
        if let Some(budget) = scenario.protocol.data_budget {
            configuration.change.set_data_budget(budget);
        }
        for &(index, weight) in &scenario.protocol.lane_weights {
            configuration.change.members[usize::from(index)].lane.weight = weight;
        }
        let table = genesis
            .to_trust_table()
            .expect("a dealt genesis has one row");
        let load_key: KeyLoader = Arc::new(|key| Ok(Arc::new(GroupVerifier::<C>::for_curve(key)?)));
        let log_verifier = LogVerifier::with_key_loader(table.clone(), load_key.clone());
        Self {
            log_verifier: Arc::new(log_verifier.expect("dealt keys are valid")),
            genesis_table: table,
            load_key,
            network: genesis.to_network(),
            genesis: Arc::new(configuration),
            deal_epoch: create_epoch_dealer::<C>(dealing.clone(), identities.clone(), weakening),
            identities,
            signers: (0..count).map(create_signer).collect(),
            verifier,
            strict_verifier,
            dealings: Mutex::new([(0, dealing)].into()),
            sign_message: C::sign_message,
            is_validly_signed: is_validly_signed::<C>,
        }
    }
}

/// Returns the verifier that carries `weakening`, and the strict one.
fn create_verifiers<C: Curve>(
    weakening: Option<Weakening>,
    create_key_set: impl Fn() -> KeySet<C>,
) -> (Arc<dyn Verifier>, Arc<dyn Verifier>) {
    let strict_verifier: Arc<dyn Verifier> = Arc::new(create_key_set());
    let mut verifier = match weakening.and_then(Weakening::to_crypto_weakening) {
        Some(weakening) => Arc::new(create_key_set().weaken(weakening)),
        None => strict_verifier.clone(),
    };
    if let Some(weakening) = weakening {
        verifier = Arc::new(WeakVerifier {
            verifier,
            weakening,
        });
    }
    (verifier, strict_verifier)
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

fn create_epoch_dealer<C: Curve>(
    genesis: Dealing,
    identities: Arc<[SigningKey]>,
    weakening: Option<Weakening>,
) -> Box<EpochDealer> {
    Box::new(move |change, key_seed| {
        let count = change.members.len();
        let dealing = key_seed.map_or_else(
            || genesis.clone(),
            |seed| {
                deal_keys::<C>(
                    count,
                    change
                        .get_recorded_quorum()
                        .expect("a fresh key has a record"),
                    seed,
                )
            },
        );
        let create_signer = |index: usize| -> Arc<dyn Forger> {
            let identity = &identities[usize::from(change.members[index].id.0)];
            let signer = ShareSigner::<C>::new(
                &dealing.public,
                index as u16,
                &dealing.shares[index],
                identity,
            );
            Arc::new(
                signer
                    .expect("dealt keys are valid")
                    .with_epoch(change.epoch),
            )
        };
        let (verifier, strict_verifier) = create_verifiers(weakening, || {
            let key_set = KeySet::<C>::new(&dealing.public, &change.get_identities());
            key_set
                .expect("dealt keys are valid")
                .with_epoch(change.epoch)
        });
        EpochSecrets {
            key_seed,
            dealing: dealing.clone(),
            verifier,
            strict_verifier,
            signers: (0..count).map(create_signer).collect(),
            configuration: Arc::new(Configuration {
                change,
                threshold: dealing.public,
            }),
        }
    })
}
