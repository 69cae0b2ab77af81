//! A four-validator network, and inputs that start from valid encodings.

use std::sync::{Arc, LazyLock};

use morrow_crypto::{
    Bls, CombinedSignature, Dealing, Digest, KeySet, ShareSigner, Signer, SigningKey, deal_keys,
};
use morrow_types::{Certificate, Genesis, Network, Parameters, Subject, View, Vote};

pub const SUBJECT: Subject = Subject::Notarize {
    view: View(7),
    proposal: Digest([3; 32]),
};

pub struct Fixture {
    pub genesis: Genesis,
    pub network: Network,
    pub dealing: Dealing,
    pub keys: KeySet<Bls>,
    pub signers: Vec<ShareSigner<Bls>>,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let (genesis, secrets) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
    let dealing = deal_keys::<Bls>(4, 3, [1; 32]);
    let create_signer = |(index, identity): (u16, &SigningKey)| {
        ShareSigner::new(
            &genesis.threshold,
            index,
            &dealing.shares[usize::from(index)],
            identity,
        )
        .unwrap()
    };
    Fixture {
        network: genesis.to_network(),
        keys: KeySet::new(&genesis.threshold, &genesis.get_identities()).unwrap(),
        signers: (0..).zip(&secrets.identities).map(create_signer).collect(),
        dealing,
        genesis,
    }
});

pub fn sign_vote(signer: usize, subject: Subject) -> Vote {
    let statement = subject.to_vote_statement(&FIXTURE.network);
    let shares = Arc::new(FIXTURE.signers[signer].sign(&statement));
    Vote { subject, shares }
}

pub fn sign_certificate(subject: Subject) -> Certificate {
    let statement = subject.to_certificate_statement(&FIXTURE.network);
    let signature = CombinedSignature {
        vote: FIXTURE.dealing.sign(&statement.vote),
        seed: statement.seed.map(|seed| FIXTURE.dealing.sign(&seed)),
    };
    Certificate { subject, signature }
}

/// Applies `edits`, read as (two-byte offset, mask) triples, so that a short input is nearly valid.
/// A mask of zero truncates instead.
pub fn apply_edits(valid: &[u8], edits: &[u8]) -> Vec<u8> {
    let mut bytes = valid.to_vec();
    for &[low, high, mask] in edits.as_chunks().0 {
        let offset = usize::from(u16::from_le_bytes([low, high])) % (bytes.len() + 1);
        match (mask, bytes.get_mut(offset)) {
            (0, _) => bytes.truncate(offset),
            (_, Some(byte)) => *byte ^= mask,
            (_, None) => bytes.push(mask),
        }
    }
    bytes
}

pub mod refresh;

/// The block builder of the storage tests.
#[path = "../../crates/morrow-storage/tests/storage/chain.rs"]
pub mod chain;

/// The in-memory driver of the core's scripted tests.
#[path = "../../crates/morrow-core/tests/scripted/cluster.rs"]
pub mod cluster;

/// The framing of peer connections, which the node does not export.
#[path = "../../crates/morrow-node/src/peer/frame.rs"]
pub mod frame;

/// Returns three certified blocks of the fixture's network, and the records that store them.
pub fn create_chain() -> (chain::Chain, Vec<morrow_types::DataRecord>) {
    let mut chain = chain::Chain::new(FIXTURE.network);
    chain.dealing = Some(FIXTURE.dealing.clone());
    let mut records = vec![chain.add_block(1_000)];
    records.extend(chain.add_blocks(1, 2, 1_000));
    records.extend(chain.add_blocks(1, 19, 400_000));
    (chain, records)
}

/// Returns the ZIP-215 verdict of `ed25519-consensus`, with small-order keys refused.
pub fn verify_with_oracle(item: &morrow_crypto::SignedMessage) -> bool {
    let verify = |signature: [u8; 64], message: &[u8]| {
        ed25519_consensus::VerificationKey::try_from(item.key.0)
            .and_then(|key| key.verify(&signature.into(), message))
            .is_ok()
    };
    // The all-zero signature verifies under exactly the small-order keys.
    !verify([0; 64], b"") && verify(item.signature.0, item.message)
}
