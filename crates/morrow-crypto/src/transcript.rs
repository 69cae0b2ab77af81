//! Every byte string that this crate hashes or signs, each under its own domain.

use zeroize::Zeroizing;

use crate::{Curve, Digest, Field, ShareBytes, ShareProof, SignedShares, Statement, curve::Weight};

/// A domain is its length in one byte, then its text, so that none is a prefix of another.
macro_rules! define_domain {
    ($name:ident, $text:literal) => {
        pub const $name: &[u8] = &{
            let mut bytes = [$text.len() as u8; $text.len() + 1];
            bytes.split_at_mut(1).1.copy_from_slice($text);
            bytes
        };
    };
}

define_domain!(STATEMENT, b"morrow/v1/share-statement");
define_domain!(IDENTITY, b"morrow/v1/share-identity");
define_domain!(CHALLENGE, b"morrow/v1/share-challenge");
define_domain!(NONCE, b"morrow/v1/share-nonce");
define_domain!(CERTIFICATE_WEIGHT, b"morrow/v1/certificate-weight");
define_domain!(KEY_WEIGHT, b"morrow/v1/key-weight");
define_domain!(DEALER, b"morrow/v1/dealer");

/// Returns a digest that binds both messages of `statement` and the presence of the seed.
pub fn hash_statement<C: Curve>(statement: &Statement) -> Digest {
    C::hash_parts(&[
        STATEMENT,
        &(statement.vote.len() as u64).to_be_bytes(),
        &statement.vote,
        &[statement.seed.is_some().into()],
        statement.seed.as_deref().unwrap_or_default(),
    ])
}

/// Hashes `parts`, the first of which is a domain, to a uniform scalar.
pub fn derive_scalar<C: Curve>(parts: &[&[u8]]) -> C::Scalar {
    let seed = Zeroizing::new(C::hash_parts(parts).0);
    let mut wide = Zeroizing::new([0; 64]);
    for (half, counter) in wide.chunks_mut(32).zip(0u8..) {
        half.copy_from_slice(&C::hash_parts(&[&*seed, &[counter]]).0);
    }
    C::Scalar::from_wide_bytes(&wide)
}

/// A counter-mode generator keyed by one job's secret entropy.
pub struct RandomStream {
    entropy: [u8; 32],
    counter: u64,
}

impl RandomStream {
    pub fn new(entropy: [u8; 32]) -> Self {
        Self {
            entropy,
            counter: 0,
        }
    }

    pub fn draw_bytes<C: Curve>(&mut self) -> [u8; 32] {
        self.counter += 1;
        C::hash_parts(&[&self.entropy, &self.counter.to_be_bytes()]).0
    }

    /// Makes every later value depend on `parts`.
    pub fn absorb<C: Curve>(&mut self, parts: &[&[u8]]) {
        self.entropy = C::hash_parts(&[&self.draw_bytes::<C>(), &C::hash_parts(parts).0]).0;
    }

    /// Draws one of the nonzero weights of `bit_count` bits, which is even and at most 128.
    pub fn draw_weight<C: Curve>(&mut self, bit_count: u32) -> Weight {
        let Weight { low, high } = Weight::from_digest(&Digest(self.draw_bytes::<C>()));
        match [low, high].map(|half| half >> (i64::BITS - bit_count / 2)) {
            [0, 0] => Weight::ONE,
            [low, high] => Weight { low, high },
        }
    }

    pub fn draw_weights<C: Curve>(&mut self, count: usize, bit_count: u32) -> Vec<Weight> {
        (0..count)
            .map(|_| self.draw_weight::<C>(bit_count))
            .collect()
    }
}

/// The most bytes that [`append_identity_message`] appends.
pub const MAX_IDENTITY_MESSAGE_LENGTH: usize = IDENTITY.len()
    + 2
    + size_of::<Digest>()
    + size_of::<ShareProof>()
    + 2 * size_of::<ShareBytes>()
    + size_of::<u64>();

/// Appends the message of a vote's identity signature. Its length shows whether it has a seed share
/// and an epoch. Without the epoch, a valid share would be evidence under another epoch's keys.
pub fn append_identity_message(
    output: &mut Vec<u8>,
    epoch: u64,
    signer: u16,
    statement_digest: &Digest,
    shares: &SignedShares,
) {
    output.extend_from_slice(IDENTITY);
    output.extend_from_slice(&signer.to_be_bytes());
    output.extend_from_slice(&statement_digest.0);
    output.extend_from_slice(&shares.proof.0);
    output.extend_from_slice(&shares.vote.0);
    if let Some(seed) = &shares.seed {
        output.extend_from_slice(&seed.0);
    }
    if epoch > 0 {
        output.extend_from_slice(&epoch.to_be_bytes());
    }
}

/// Returns the message of a vote's identity signature.
pub fn encode_identity_message(
    epoch: u64,
    signer: u16,
    statement_digest: &Digest,
    shares: &SignedShares,
) -> Vec<u8> {
    let mut message = Vec::with_capacity(MAX_IDENTITY_MESSAGE_LENGTH);
    append_identity_message(&mut message, epoch, signer, statement_digest, shares);
    message
}

/// Returns the bytes of the seed share, or none.
pub fn get_seed_bytes(seed: &Option<ShareBytes>) -> &[u8] {
    seed.as_ref().map_or(&[], |share| &share.0)
}
