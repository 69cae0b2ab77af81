//! Eight projective points, with the formulas of Renes, Costello and Batina (2016) for a = 0.
//!
//! The formulas have no exceptional case on a curve of odd order, which both curves have. They
//! therefore need no branch for the identity, for doubling or for points of small order.

use std::{arch::x86_64::*, array};

use blst::blst_fp;

use super::field::{Constant, Element, ONE, broadcast, export_lanes, import_lanes};
use crate::{
    avx512::{LANE_COUNT, pack_words, transpose},
    bls::multiply::Addend,
};

/// The coordinates X, Y and Z, each a product and so below 2p.
#[derive(Clone, Copy)]
pub struct Points<const D: usize>([Element<D>; 3]);

/// One point, with the limbs of each coordinate component in one vector.
#[derive(Clone, Copy)]
pub struct Entry<const D: usize>([[__m512i; D]; 3]);

/// The components of each coordinate of one point, in the form that `blst` uses.
pub type Coordinates<const D: usize> = [[blst_fp; D]; 3];

const ALL_LANES: __mmask8 = 0xff;

impl<const D: usize> Points<D> {
    #[target_feature(enable = "avx512f")]
    pub fn get_identity() -> Self {
        let zero = Element::from_constant(&Constant::default());
        Self([zero, Element::from_constant(&ONE), zero])
    }

    /// Adds `other`, with its `negated_lanes` negated.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn add(&mut self, other: &Self, negated_lanes: __mmask8) {
        let ([x1, y1, z1], [x2, y2, z2]) = (&self.0, &other.0);
        let y2_loose = y2.loosen().negate_lanes(negated_lanes);
        let sum_pair = |left: &Element<D>, right| left.loosen().add(right).normalize();
        let left_sums = [
            sum_pair(x1, y1.loosen()),
            sum_pair(z1, y1.loosen()),
            sum_pair(x1, z1.loosen()),
        ];
        let right_sums = [
            sum_pair(x2, y2_loose),
            sum_pair(z2, y2_loose),
            sum_pair(x2, z2.loosen()),
        ];
        let xx = x1.multiply(x2).loosen();
        let yy = y1.multiply(&y2_loose.normalize()).loosen();
        let zz = z1.multiply(z2).loosen();
        let xy = left_sums[0]
            .multiply(&right_sums[0])
            .loosen()
            .subtract(xx)
            .subtract(yy)
            .normalize();
        let yz = left_sums[1]
            .multiply(&right_sums[1])
            .loosen()
            .subtract(yy)
            .subtract(zz)
            .normalize();
        let xz_3b = left_sums[2]
            .multiply(&right_sums[2])
            .loosen()
            .subtract(xx)
            .subtract(zz)
            .multiply_by_3b();
        let zz_3b = zz.multiply_by_3b();
        let (sum, difference) = (yy.add(zz_3b).normalize(), yy.subtract(zz_3b).normalize());
        let xx_3 = xx.triple().normalize();
        self.0 = [
            Element::sum_products([
                (&xy, &difference),
                (&yz, &xz_3b.negate_lanes(ALL_LANES).normalize()),
            ]),
            Element::sum_products([(&sum, &difference), (&xx_3, &xz_3b.normalize())]),
            Element::sum_products([(&yz, &sum), (&xx_3, &xy)]),
        ];
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn double(&mut self) {
        let [x, y, z] = &self.0;
        let yy = y.multiply(y).loosen();
        let zz_3b = z.multiply(z).loosen().multiply_by_3b();
        let (xy, yz) = (x.multiply(y), y.multiply(z));
        let difference = yy.subtract(zz_3b.triple()).normalize();
        let yy_8 = yy.shift_left::<3>().normalize();
        self.0 = [
            difference.multiply(&xy.loosen().shift_left::<1>().normalize()),
            Element::sum_products([
                (&difference, &yy.add(zz_3b).normalize()),
                (&yy_8, &zz_3b.normalize()),
            ]),
            yy_8.multiply(&yz),
        ];
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn scale_x(&mut self, factor: &Constant) {
        self.0[0].scale(&broadcast(factor));
    }

    /// Adds each run of `LANE_COUNT` addends, lane by lane.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn add_entries(&mut self, addends: &[Addend<Entry<D>>]) {
        let identity = Entry::get_identity();
        let mut other = *self;
        for chunk in addends.chunks(LANE_COUNT) {
            let mut entries = [&identity; LANE_COUNT];
            let mut negated_lanes = 0;
            for (lane, addend) in chunk.iter().enumerate() {
                entries[lane] = addend.entry;
                negated_lanes |= u8::from(addend.is_negated) << lane;
            }
            for (coordinate, element) in other.0.iter_mut().enumerate() {
                for (component, limbs) in element.0.iter_mut().enumerate() {
                    for lane in 0..LANE_COUNT {
                        limbs[lane] = entries[lane].0[coordinate][component];
                    }
                    *limbs = transpose(*limbs);
                }
            }
            self.add(&other, negated_lanes);
        }
    }

    /// Writes lane i to `rows[i][column]`, for as many rows as there are.
    #[target_feature(enable = "avx512f")]
    fn store_column(&self, rows: &mut [Entry<D>], row_length: usize, column: usize) {
        for (coordinate, element) in self.0.iter().enumerate() {
            for (component, limbs) in element.0.iter().enumerate() {
                for (row, lane) in rows.chunks_mut(row_length).zip(transpose(*limbs)) {
                    row[column].0[coordinate][component] = lane;
                }
            }
        }
    }

    /// Fills the lanes with `points`, repeated if there are too few.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn import(points: &[Coordinates<D>]) -> Self {
        Self(array::from_fn(|coordinate| {
            Element(array::from_fn(|component| {
                import_lanes(array::from_fn(|lane| {
                    points[lane % points.len()][coordinate][component]
                }))
            }))
        }))
    }

    /// Returns, for each of the projective `points` in turn, its first `count` odd multiples and
    /// then the same with X times `cube_root`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn compute_odd_multiples(
        points: &[Coordinates<D>],
        count: usize,
        cube_root: &Constant,
    ) -> Vec<Entry<D>> {
        let row_length = 2 * count;
        let mut entries = vec![Entry::get_identity(); points.len() * row_length];
        for (chunk, rows) in points
            .chunks(LANE_COUNT)
            .zip(entries.chunks_mut(LANE_COUNT * row_length))
        {
            let mut multiple = Self::import(chunk);
            let mut double = multiple;
            double.double();
            for column in 0..count {
                if column > 0 {
                    multiple.add(&double, 0);
                }
                multiple.store_column(rows, row_length, column);
                let mut image = multiple;
                image.scale_x(cube_root);
                image.store_column(rows, row_length, count + column);
            }
        }
        entries
    }

    /// Returns the multiples `0..row_length` of each of the projective `points` in turn.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn compute_multiples(points: &[Coordinates<D>], row_length: usize) -> Vec<Entry<D>> {
        let mut entries = vec![Entry::get_identity(); points.len() * row_length];
        let mut multiples = Vec::with_capacity(row_length);
        for (chunk, rows) in points
            .chunks(LANE_COUNT)
            .zip(entries.chunks_mut(LANE_COUNT * row_length))
        {
            let base = Self::import(chunk);
            multiples.clear();
            multiples.extend([Self::get_identity(), base]);
            for factor in 2..row_length {
                let is_even = factor % 2 == 0;
                multiples.push(multiples[if is_even { factor / 2 } else { factor - 1 }]);
                if is_even {
                    multiples[factor].double()
                } else {
                    multiples[factor].add(&base, 0)
                }
            }
            for (factor, multiple) in multiples.iter().enumerate().skip(1) {
                multiple.store_column(rows, row_length, factor);
            }
        }
        entries
    }

    /// Returns each lane in Jacobian coordinates: (XZ, YZ², Z).
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn export_jacobian(&self) -> [Coordinates<D>; LANE_COUNT] {
        let [x, y, z] = &self.0;
        let jacobian = [x.multiply(z), y.multiply(&z.multiply(z)), *z];
        let lanes = jacobian.map(|element| element.0.map(|limbs| export_lanes(&limbs)));
        array::from_fn(|lane| {
            lanes
                .each_ref()
                .map(|components| components.each_ref().map(|values| values[lane]))
        })
    }
}

impl<const D: usize> Entry<D> {
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn get_identity() -> Self {
        let mut coordinates = [[_mm512_setzero_si512(); D]; 3];
        coordinates[1][0] = pack_words(ONE);
        Self(coordinates)
    }
}
