//! The key under which one dealer encrypts one member's share in one ceremony.
//!
//! A card holds `X = x G` in G1, and a dealing holds a fresh `R = r G`. The key is a hash of the
//! shared point `r X = x R` with the ceremony id and both indexes. A complaint publishes that point.
//! The dealer has proved, for this ceremony, that it knows `r`, so the point is nothing that it
//! could not publish itself, and it opens no other dealing of any ceremony.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Field, G1, Group, PublicShare, Scalar, hash_parts};
use morrow_types::{ValidatorIndex, encode};
use zeroize::Zeroizing;

use crate::dealing::{ReceivedDealing, draw_scalar};
use crate::encryption::DecryptionKey;
use crate::{MemberSecret, Roster, hash_to_scalar, hash_value, version_1};

/// A point, with a proof that its author knows the discrete logarithm.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct ProvenPoint {
    pub point: PublicShare,
    challenge: [u8; 32],
    response: [u8; 32],
}

/// What a complaint publishes, so that anyone can repeat the decryption.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Disclosure {
    /// The private key that a version 1 card holds for the dealer's index.
    Version1(DecryptionKey),
    /// `x R`, with a Chaum-Pedersen proof that the card has the same `x`.
    SharedPoint(ProvenPoint),
}

/// A dealer's `r`, which never leaves memory.
pub struct EphemeralSecret(Zeroizing<Scalar>);

impl ProvenPoint {
    /// Proves one `secret` for every base. The result holds its product with the last one.
    fn create(context: &[u8], bases: &[G1], secret: &Scalar) -> Self {
        let nonce = Zeroizing::new(draw_scalar());
        let rows = Vec::from_iter(
            bases
                .iter()
                .map(|&base| [base, base * *secret, base * *nonce]),
        );
        let challenge = derive_challenge(context, &rows);
        Self {
            point: PublicShare(rows[rows.len() - 1][1].to_bytes()),
            challenge: challenge.to_bytes(),
            response: (*nonce + challenge * *secret).to_bytes(),
        }
    }

    /// Returns the point, if its logarithm to `base` is also that of the `known` base and point.
    fn verify(&self, context: &[u8], known: Option<(G1, G1)>, base: G1) -> Option<G1> {
        let point = G1::from_bytes(&self.point.0)?;
        let (challenge, response) = (
            Scalar::from_bytes(&self.challenge)?,
            Scalar::from_bytes(&self.response)?,
        );
        let pairs = known.into_iter().chain([(base, point)]);
        let rows = Vec::from_iter(
            pairs.map(|(base, point)| [base, point, base * response - point * challenge]),
        );
        (derive_challenge(context, &rows) == challenge).then_some(point)
    }
}

impl EphemeralSecret {
    pub fn generate() -> Self {
        Self(Zeroizing::new(draw_scalar()))
    }

    /// Returns `R`.
    pub fn prove_public_key(&self, roster: &Roster, dealer: ValidatorIndex) -> ProvenPoint {
        ProvenPoint::create(
            &get_dealer_context(roster, dealer),
            &[G1::generator()],
            &self.0,
        )
    }

    /// Returns the HPKE public key for `recipient`, or `None` if it has no card with a valid point.
    pub fn derive_encryption_key(
        &self,
        roster: &Roster,
        dealer: ValidatorIndex,
        recipient: ValidatorIndex,
    ) -> Option<[u8; 32]> {
        let shared_point = get_card_point(roster, recipient)? * *self.0;
        Some(derive_key(roster, dealer, recipient, shared_point).get_public_key())
    }
}

impl ReceivedDealing {
    /// Returns `R` if its proof is valid. No member may multiply an unproven point by its `x`.
    pub fn verify_ephemeral_key(&self) -> Option<G1> {
        let context = get_dealer_context(&self.roster, self.dealer);
        self.dealing
            .ephemeral_key
            .as_ref()?
            .verify(&context, None, G1::generator())
    }

    pub fn derive_key(
        &self,
        recipient: ValidatorIndex,
        secret: &MemberSecret,
    ) -> Option<DecryptionKey> {
        let shared_point = self.verify_ephemeral_key()? * *secret.derive_exchange_secret();
        Some(derive_key(
            &self.roster,
            self.dealer,
            recipient,
            shared_point,
        ))
    }

    pub fn disclose_key(
        &self,
        recipient: ValidatorIndex,
        secret: &MemberSecret,
    ) -> Option<Disclosure> {
        let context = self.roster.get_share_context(self.dealer, recipient);
        let bases = [G1::generator(), self.verify_ephemeral_key()?];
        Some(Disclosure::SharedPoint(ProvenPoint::create(
            &context,
            &bases,
            &secret.derive_exchange_secret(),
        )))
    }

    /// Returns the key of `recipient` for this dealing, or `None` if `disclosure` is false.
    pub fn verify_disclosure(
        &self,
        recipient: ValidatorIndex,
        disclosure: &Disclosure,
    ) -> Option<DecryptionKey> {
        let (roster, dealer) = (&*self.roster, self.dealer);
        match disclosure {
            Disclosure::Version1(key) => (roster.is_version_1()
                && key.get_public_key()
                    == version_1::get_encryption_key(roster, dealer, recipient))
            .then(|| key.clone()),
            Disclosure::SharedPoint(proven) => {
                let known = Some((G1::generator(), get_card_point(roster, recipient)?));
                let context = roster.get_share_context(dealer, recipient);
                let shared_point = proven.verify(&context, known, self.verify_ephemeral_key()?)?;
                Some(derive_key(roster, dealer, recipient, shared_point))
            }
        }
    }
}

pub fn get_card_point(roster: &Roster, member: ValidatorIndex) -> Option<G1> {
    G1::from_bytes(
        roster.parties[member.as_usize()]
            .encryption_keys
            .as_slice()
            .try_into()
            .ok()?,
    )
}

fn get_dealer_context(roster: &Roster, dealer: ValidatorIndex) -> Vec<u8> {
    encode(&("morrow/v2/dkg-ephemeral-key", roster.get_id(), dealer))
}

fn derive_key(
    roster: &Roster,
    dealer: ValidatorIndex,
    recipient: ValidatorIndex,
    shared_point: G1,
) -> DecryptionKey {
    let (context, point) = (
        roster.get_share_context(dealer, recipient),
        Zeroizing::new(shared_point.to_bytes()),
    );
    DecryptionKey(hash_parts(&[b"morrow/v2/dkg-decryption", &context, &*point]).0)
}

/// Each row is a base, its product with the secret, and its product with the nonce.
fn derive_challenge(context: &[u8], rows: &[[G1; 3]]) -> Scalar {
    let points = Vec::from_iter(rows.as_flattened().iter().map(|point| point.to_bytes()));
    hash_to_scalar(&hash_value("morrow/v2/dkg-logarithm", &(context, points)).0)
}
