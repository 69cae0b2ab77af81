//! Polynomials over scalars and over group elements.

use zeroize::Zeroize;

use crate::{Element, Group};

/// Coefficients, constant term first. Wrap a secret one in `Zeroizing`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Polynomial<T>(Vec<T>);

impl<T: Element> Polynomial<T> {
    /// Wraps `coefficients`, constant term first.
    pub fn new(coefficients: Vec<T>) -> Self {
        Self(coefficients)
    }

    /// Returns the coefficients, constant term first.
    pub fn get_coefficients(&self) -> &[T] {
        &self.0
    }

    /// Returns the share of validator `index`: the value at `index + 1`, never the secret at 0.
    pub fn evaluate_share(&self, index: u16) -> T {
        let x = u64::from(index) + 1;
        (self.0.iter().rev()).fold(T::zero(), |sum, &coefficient| {
            sum.multiply_small(x) + coefficient
        })
    }

    /// Returns the sum, or `None` if the coefficient counts differ.
    pub fn checked_add(&self, other: &Self) -> Option<Self> {
        (self.0.len() == other.0.len())
            .then(|| Self(self.0.iter().zip(&other.0).map(|(&a, &b)| a + b).collect()))
    }

    /// Returns the Feldman commitment: each coefficient times the generator of `G`.
    pub fn commit<G: Group<T>>(&self) -> Polynomial<G> {
        Polynomial(
            self.0
                .iter()
                .map(|&coefficient| G::generator() * coefficient)
                .collect(),
        )
    }
}

impl<T: Zeroize> Zeroize for Polynomial<T> {
    fn zeroize(&mut self) {
        self.0.zeroize();
    }
}
