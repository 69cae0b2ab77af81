//! Lagrange coefficients at zero, with no inversion per interpolation.
//!
//! For signers S among the points 1..=n and the absent points A,
//! `λ_i = w_i * Π_{j in S} j * Π_{j in A} (j - i)`, where `w_i = (-1)^(i-1) / (i! (n-i)!)`.
//! The factors are small integers, so several multiply in a `u64` per field multiplication.

use crate::Field;

/// Computes Lagrange coefficients for subsets of one validator set.
#[derive(Clone, Debug)]
pub struct Interpolator<F> {
    /// `w_i` by validator index.
    weights: Vec<F>,
}

impl<F: Field> Interpolator<F> {
    /// Prepares for indexes below `validator_count`.
    pub fn new(validator_count: u16) -> Self {
        Self::with_scale(validator_count, F::from_u64(1))
    }

    /// Multiplies every coefficient by `scale`.
    pub(crate) fn with_scale(validator_count: u16, scale: F) -> Self {
        let count = usize::from(validator_count);
        let factorial = (1..=count).fold(F::from_u64(1), |product, i| {
            product.multiply_small(i as u64)
        });
        let mut inverse_factorials = vec![factorial.invert(); count + 1];
        for i in (0..count).rev() {
            inverse_factorials[i] = inverse_factorials[i + 1].multiply_small(i as u64 + 1);
        }
        let weights = (1..=count).map(|i| {
            let weight = scale * inverse_factorials[i] * inverse_factorials[count - i];
            if i % 2 == 1 { weight } else { -weight }
        });
        Self {
            weights: weights.collect(),
        }
    }

    /// Returns the coefficient of each of `signers`, or `None` if one repeats or is out of range.
    pub fn compute_coefficients(&self, signers: &[u16]) -> Option<Vec<F>> {
        let mut is_present = vec![false; self.weights.len()];
        for &signer in signers {
            if std::mem::replace(is_present.get_mut(usize::from(signer))?, true) {
                return None;
            }
        }
        let absent: Vec<u16> = (0..=u16::MAX)
            .zip(is_present)
            .filter(|entry| !entry.1)
            .map(|entry| entry.0)
            .collect();
        let numerator = self.multiply_all(F::from_u64(1), signers, |signer| signer + 1);
        let coefficients = signers.iter().map(|&signer| {
            let start = numerator * self.weights[usize::from(signer)];
            let magnitude = self.multiply_all(start, &absent, |other| other.abs_diff(signer));
            let negative_factor_count = absent.partition_point(|&other| other < signer);
            if negative_factor_count % 2 == 0 {
                magnitude
            } else {
                -magnitude
            }
        });
        Some(coefficients.collect())
    }

    /// `get_factor` must return at most the validator count.
    fn multiply_all(&self, start: F, indexes: &[u16], get_factor: impl Fn(u16) -> u16) -> F {
        let factor_bits = self.weights.len().max(1).ilog2() + 1;
        indexes
            .chunks((u64::BITS / factor_bits) as usize)
            .fold(start, |product, chunk| {
                product.multiply_small(
                    chunk
                        .iter()
                        .map(|&index| u64::from(get_factor(index)))
                        .product(),
                )
            })
    }
}
