//! A second encryption of each share, which anyone can verify for an absent recipient.
//!
//! It is a cut-and-choose proof. In repetition `j` the dealer draws `r`, publishes `R = r G`, and
//! derives for the card `X` of each recipient the mask `k = H(r X)`. A hash of every `R` and every
//! `k G` selects the repetitions that stay hidden. The dealer publishes `r` for the others, and
//! `share + k` for the hidden ones, so a verifier can recompute every `k G`.
//!
//! One hidden repetition with the true `k` lets the recipient decrypt. A cheating dealer must
//! therefore predict the exact set of hidden repetitions.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, Element, Field, G1, Group, Scalar, hash_parts};
use morrow_types::ValidatorIndex;
use zeroize::Zeroizing;

use crate::dealing::draw_scalar;
use crate::key_exchange::get_card_point;
use crate::{MemberSecret, Roster, hash_to_scalar, hash_value};

/// There are more than 2^128 sets of hidden repetitions.
pub type FullEncryption = VerifiableEncryption<224, 32>;

#[cfg(not(test))]
pub type VerifiableShares = FullEncryption;
/// The protocol's tests create thousands of dealings, and none of them predicts a challenge.
#[cfg(test)]
pub type VerifiableShares = VerifiableEncryption<3, 2>;

type PointBytes = [u8; 48];

/// The shares of one dealing, with `HIDDEN_COUNT` of `REPETITION_COUNT` repetitions hidden.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct VerifiableEncryption<const REPETITION_COUNT: usize, const HIDDEN_COUNT: usize> {
    pub repetitions: Box<[Repetition; REPETITION_COUNT]>,
    /// By recipient. `None` for one without a card that has a valid point.
    pub ciphertexts: Vec<Option<Box<Ciphertext<HIDDEN_COUNT>>>>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Repetition {
    /// Holds `r`.
    Opened([u8; 32]),
    /// Holds `R`.
    Hidden(PointBytes),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Ciphertext<const HIDDEN_COUNT: usize> {
    /// Covers `k G` of every repetition.
    pub mask_digest: Digest,
    /// `share + k`, by hidden repetition.
    pub masked_shares: [[u8; 32]; HIDDEN_COUNT],
}

impl<const REPETITION_COUNT: usize, const HIDDEN_COUNT: usize>
    VerifiableEncryption<REPETITION_COUNT, HIDDEN_COUNT>
{
    pub fn encrypt(
        roster: &Roster,
        dealer: ValidatorIndex,
        get_share: impl Fn(ValidatorIndex) -> Scalar,
    ) -> Self {
        let secrets = Zeroizing::new([(); REPETITION_COUNT].map(|()| draw_scalar()));
        let derive_masks = |recipient| {
            let card_point = get_card_point(roster, recipient)?;
            let context = roster.get_share_context(dealer, recipient);
            let masks = (secrets.iter()).map(|&secret| derive_mask(&context, card_point * secret));
            Some(Zeroizing::new(Vec::from_iter(masks)))
        };
        let masks = Vec::from_iter(roster.iter_members().map(derive_masks));
        Self::encrypt_with_masks(roster, dealer, get_share, &secrets, &masks)
    }

    /// `masks` is indexed by recipient, and then like `secrets` by repetition.
    pub fn encrypt_with_masks(
        roster: &Roster,
        dealer: ValidatorIndex,
        get_share: impl Fn(ValidatorIndex) -> Scalar,
        secrets: &[Scalar; REPETITION_COUNT],
        masks: &[Option<Zeroizing<Vec<Scalar>>>],
    ) -> Self {
        let commit_all = |values: &[Scalar]| Vec::from_iter(values.iter().map(commit_scalar));
        let points = commit_all(secrets);
        let digests = Vec::from_iter(
            (masks.iter()).map(|masks| Some(hash_mask_points(&commit_all(masks.as_ref()?)))),
        );
        let hidden = Self::select_hidden(roster, dealer, &points, &digests);
        let create_ciphertext = |recipient: ValidatorIndex| {
            let masks = masks[recipient.as_usize()].as_ref()?;
            let share = Zeroizing::new(get_share(recipient));
            Some(Box::new(Ciphertext {
                mask_digest: digests[recipient.as_usize()]?,
                masked_shares: hidden.map(|index| (*share + masks[index]).to_bytes()),
            }))
        };
        Self {
            repetitions: Box::new(std::array::from_fn(|index| {
                if hidden.contains(&index) {
                    Repetition::Hidden(points[index])
                } else {
                    Repetition::Opened(secrets[index].to_bytes())
                }
            })),
            ciphertexts: roster.iter_members().map(create_ciphertext).collect(),
        }
    }

    /// Returns whether `recipient` can decrypt the logarithm of `public_share`. That is taken to
    /// hold if its card has no valid point, for which the dealer is not to blame.
    pub fn verify_share(
        &self,
        roster: &Roster,
        dealer: ValidatorIndex,
        recipient: ValidatorIndex,
        public_share: G1,
    ) -> bool {
        let Some(card_point) = get_card_point(roster, recipient) else {
            return true;
        };
        let Some(Some(ciphertext)) = self.ciphertexts.get(recipient.as_usize()) else {
            return false;
        };
        let context = roster.get_share_context(dealer, recipient);
        let mut masked_shares = ciphertext.masked_shares.iter();
        let recompute_points = |repetition: &Repetition| match repetition {
            Repetition::Opened(secret) => {
                // With `r = 0` a repetition could be opened, but would not decrypt if it were hidden.
                let secret =
                    Scalar::from_bytes(secret).filter(|&secret| secret != Scalar::zero())?;
                let mask = derive_mask(&context, card_point * secret);
                Some((commit_scalar(&secret), commit_scalar(&mask)))
            }
            Repetition::Hidden(point) => {
                G1::from_bytes(point)?;
                let masked_share = Scalar::from_bytes(masked_shares.next()?)?;
                let mask_point = G1::generator() * masked_share - public_share;
                Some((*point, mask_point.to_bytes()))
            }
        };
        let Some((points, mask_points)): Option<(Vec<_>, Vec<_>)> =
            self.repetitions.iter().map(recompute_points).collect()
        else {
            return false;
        };
        let digests = Vec::from_iter(
            (self.ciphertexts.iter()).map(|ciphertext| Some(ciphertext.as_ref()?.mask_digest)),
        );
        // `masked_shares` has limited the hidden repetitions to `HIDDEN_COUNT`.
        hash_mask_points(&mask_points) == ciphertext.mask_digest
            && (Self::select_hidden(roster, dealer, &points, &digests).iter())
                .all(|&index| matches!(self.repetitions[index], Repetition::Hidden(_)))
    }

    /// Returns the logarithm of `public_share`, if a hidden repetition yields it.
    ///
    /// The dealer has not proved that it knows `r`, so no product of `R` may be published.
    pub fn decrypt_share(
        &self,
        context: &[u8],
        recipient: ValidatorIndex,
        secret: &MemberSecret,
        public_share: G1,
    ) -> Option<Zeroizing<Scalar>> {
        let ciphertext = self.ciphertexts.get(recipient.as_usize())?.as_ref()?;
        let points = (self.repetitions.iter()).filter_map(|repetition| match repetition {
            Repetition::Opened(_) => None,
            Repetition::Hidden(point) => Some(point),
        });
        let remove_mask = |(point, masked_share)| {
            let shared_point = G1::from_bytes(point)? * *secret.derive_exchange_secret();
            let mask = Zeroizing::new(derive_mask(context, shared_point));
            Some(Zeroizing::new(Scalar::from_bytes(masked_share)? - *mask))
        };
        (points.zip(&ciphertext.masked_shares))
            .filter_map(remove_mask)
            .find(|share| G1::generator() * **share == public_share)
    }

    /// Returns the challenge: a uniform set of repetition indexes, in ascending order.
    fn select_hidden(
        roster: &Roster,
        dealer: ValidatorIndex,
        points: &[PointBytes],
        mask_digests: &[Option<Digest>],
    ) -> [usize; HIDDEN_COUNT] {
        let commitments = (roster.get_id(), dealer, points, mask_digests);
        let seed = hash_value("morrow/v2/dkg-repetitions", &commitments);
        let mut indexes = Vec::from_iter(0..REPETITION_COUNT);
        indexes.sort_by_cached_key(|&index| hash_value("morrow/v2/dkg-order", &(seed, index)));
        indexes[..HIDDEN_COUNT].sort_unstable();
        std::array::from_fn(|position| indexes[position])
    }
}

pub fn derive_mask(context: &[u8], shared_point: G1) -> Scalar {
    let point = Zeroizing::new(shared_point.to_bytes());
    hash_to_scalar(&Zeroizing::new(
        hash_parts(&[b"morrow/v2/dkg-mask", context, &*point]).0,
    ))
}

fn commit_scalar(value: &Scalar) -> PointBytes {
    (G1::generator() * *value).to_bytes()
}

fn hash_mask_points(points: &[PointBytes]) -> Digest {
    hash_value("morrow/v2/dkg-mask-points", &points)
}
