//! The long loops of a pairing, with the six Fp2 coefficients of one Fp12 element in six lanes.
//!
//! An element is `Σ a_k w^k` with `w^6 = ξ = 1 + u`. Lane k of a product is then the sum of
//! `a_i b_j` over `i + j = k`, and of `ξ a_i b_j` over `i + j = k + 6`.

use std::{arch::x86_64::*, array};

use blst::{blst_fp, blst_fp2, blst_fp6, blst_fp12};

use super::field::{Element, export_lanes, import_lanes};
use crate::avx512::{LANE_COUNT, pack_words};

/// The magnitude of the curve parameter z.
const PARAMETER: u64 = 0xd201_0000_0001_0000;
const DEGREE: usize = 6;
/// Added to a lane index, selects the second of two operands.
const SECOND: usize = LANE_COUNT;
/// Every element is zero in this lane.
const ZERO_LANE: usize = 7;

/// Per output lane, the lane of `(a, ξa)` and the lane of the other operand pair to multiply.
#[derive(Clone, Copy)]
struct Term {
    left: [usize; LANE_COUNT],
    right: [usize; LANE_COUNT],
}

impl Term {
    const ZERO: Self = Self {
        left: [ZERO_LANE; LANE_COUNT],
        right: [ZERO_LANE; LANE_COUNT],
    };

    /// Multiplies by `w^power` times lane `right_lane` of the other operand.
    const fn new(power: usize, right_lane: usize) -> Self {
        let (mut term, mut k) = (Self::ZERO, 0);
        while k < DEGREE {
            term.left[k] = if k >= power {
                k - power
            } else {
                SECOND + k + DEGREE - power
            };
            term.right[k] = right_lane;
            k += 1;
        }
        term
    }
}

const PRODUCT_TERMS: [Term; 6] = [
    Term::new(0, 0),
    Term::new(1, 1),
    Term::new(2, 2),
    Term::new(3, 3),
    Term::new(4, 4),
    Term::new(5, 5),
];

/// A line has coefficients at w^0, w^2 and w^3. One vector holds two lines, in lanes 0 to 5.
const LINE_TERMS: [[Term; 3]; 2] = [
    [Term::new(0, 0), Term::new(2, 1), Term::new(3, 2)],
    [Term::new(0, 3), Term::new(2, 4), Term::new(3, 5)],
];

/// Each unordered pair of coefficients once, against the operand pair `(a, 2a)`.
const SQUARE_TERMS: [Term; 4] = {
    let (mut terms, mut counts) = ([Term::ZERO; 4], [0; DEGREE]);
    let mut pair = 0;
    while pair < DEGREE * DEGREE {
        let (i, j) = (pair / DEGREE, pair % DEGREE);
        if i <= j {
            let k = (i + j) % DEGREE;
            terms[counts[k]].left[k] = if i + j < DEGREE { i } else { SECOND + i };
            terms[counts[k]].right[k] = if i == j { j } else { SECOND + j };
            counts[k] += 1;
        }
        pair += 1;
    }
    terms
};

#[inline]
#[target_feature(enable = "avx512f")]
fn select_lanes(
    [first, second]: [&Element<2>; 2],
    lanes: &[usize; LANE_COUNT],
    output: &mut Element<2>,
) {
    let indexes = pack_words(lanes.map(|lane| lane as u64));
    for (i, limb) in output.0.as_flattened_mut().iter_mut().enumerate() {
        *limb = _mm512_permutex2var_epi64(
            first.0.as_flattened()[i],
            indexes,
            second.0.as_flattened()[i],
        );
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn multiply<const N: usize>(value: &mut Element<2>, others: [&Element<2>; 2], terms: &[Term; N]) {
    let wrapped = value.loosen().multiply_by_xi().normalize();
    let mut factors = [[wrapped; 2]; N];
    for ([left, right], term) in factors.iter_mut().zip(terms) {
        select_lanes([value, &wrapped], &term.left, left);
        select_lanes(others, &term.right, right);
    }
    *value = Element::sum_products(factors.each_ref().map(|[left, right]| (left, right)));
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn square(value: &mut Element<2>) {
    let (single, double) = (*value, value.loosen().shift_left::<1>().normalize());
    multiply(value, [&single, &double], &SQUARE_TERMS);
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn import_coefficients(coefficients: [blst_fp2; DEGREE]) -> Element<2> {
    Element([0, 1].map(|component| {
        import_lanes(array::from_fn(|k| {
            coefficients
                .get(k)
                .map_or(blst_fp::default(), |value| value.fp[component])
        }))
    }))
}

/// `blst` stores the coefficient of w^k at `fp6[k % 2].fp2[k / 2]`.
#[target_feature(enable = "avx512f,avx512ifma")]
fn import_element(value: &blst_fp12) -> Element<2> {
    import_coefficients(array::from_fn(|k| value.fp6[k % 2].fp2[k / 2]))
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn export_element(value: &Element<2>) -> blst_fp12 {
    let [real, imaginary] = value.0.each_ref().map(|limbs| export_lanes(limbs));
    let get_coefficient = |k: usize| blst_fp2 {
        fp: [real[k], imaginary[k]],
    };
    blst_fp12 {
        fp6: [0, 1].map(|i| blst_fp6 {
            fp2: [0, 1, 2].map(|j| get_coefficient(2 * j + i)),
        }),
    }
}

/// Returns `base` to the power |z|.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn raise_to_parameter(base: &blst_fp12) -> blst_fp12 {
    let base = import_element(base);
    let mut power = base;
    for bit in (0..PARAMETER.ilog2()).rev() {
        square(&mut power);
        if PARAMETER >> bit & 1 == 1 {
            multiply(&mut power, [&base, &base], &PRODUCT_TERMS);
        }
    }
    export_element(&power)
}

/// Returns the product of two Miller loops over |z|. The three coefficients of each line of
/// `lines[i]` are scaled by `factors[i]`, which evaluates the line at a G1 point.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn run_miller_loops(lines: [&[blst_fp6]; 2], factors: [[blst_fp; 3]; 2]) -> blst_fp12 {
    let factors = import_lanes(array::from_fn(|lane| {
        factors
            .as_flattened()
            .get(lane)
            .copied()
            .unwrap_or_default()
    }));
    // The default element is 1.
    let mut product = import_element(&blst_fp12::default());
    let mut line_pairs = lines[0].iter().zip(lines[1]);
    for bit in (0..PARAMETER.ilog2()).rev() {
        square(&mut product);
        // One line per doubling, and one more per addition.
        for (first, second) in line_pairs
            .by_ref()
            .take(1 + (PARAMETER >> bit & 1) as usize)
        {
            let mut pair =
                import_coefficients(array::from_fn(|k| [first, second][k / 3].fp2[k % 3]));
            pair.scale(&factors);
            for terms in &LINE_TERMS {
                multiply(&mut product, [&pair, &pair], terms);
            }
        }
    }
    export_element(&product)
}
