//! Variable-time multi-scalar multiplication with fixed windows, written once for every arithmetic back end.
//!
//! It uses only complete additions, doublings and the endomorphism. The result is therefore one
//! well-defined curve point on every back end, also for inputs outside the subgroup.

use super::{
    native::CurvePoint,
    split::{Split, get_digit},
};

/// A table entry and its sign.
pub struct Addend<'a, E> {
    pub entry: &'a E,
    pub is_negated: bool,
}

/// Complete arithmetic on `LANE_COUNT` independent points of the curve of `P`.
pub trait Backend<P: CurvePoint>: Copy {
    const LANE_COUNT: usize;
    /// One point of a table.
    type Entry: Send + Sync + 'static;
    /// One point per lane.
    type Vector;

    fn get_identity(self) -> Self::Vector;
    fn double(self, vector: &mut Self::Vector);
    /// Multiplies the G1 or G2 component by λ, or by 1/λ.
    fn apply_endomorphism(self, vector: &mut Self::Vector, is_inverse: bool);
    /// Adds `addends[i]` to lane i. There are at most `LANE_COUNT` addends.
    fn add_lanes(self, vector: &mut Self::Vector, addends: &[Addend<Self::Entry>]);
    /// Adds every addend to some lane.
    fn add_all(self, vector: &mut Self::Vector, addends: &[Addend<Self::Entry>]);
    /// Returns the multiples `0..row_length` of each point in turn.
    fn compute_multiples(self, points: &[P::Affine], row_length: usize) -> Vec<Self::Entry>;
    fn extract_lanes(self, vector: &Self::Vector) -> Vec<P>;
}

/// One row of small multiples per point.
pub struct Table<E> {
    entries: Vec<E>,
    window_bits: u32,
}

/// A table row times a scalar.
pub struct Term<'a, E> {
    row: &'a [E],
    scalar: Split,
}

impl<E> Table<E> {
    pub fn new<P: CurvePoint>(
        backend: impl Backend<P, Entry = E>,
        points: &[P::Affine],
        window_bits: u32,
    ) -> Self {
        Self {
            entries: backend.compute_multiples(points, get_row_length(window_bits)),
            window_bits,
        }
    }

    pub fn get_term(&self, point_index: usize, scalar: Split) -> Term<'_, E> {
        let row_length = get_row_length(self.window_bits);
        Term {
            row: &self.entries[point_index * row_length..][..row_length],
            scalar,
        }
    }
}

fn get_row_length(window_bits: u32) -> usize {
    (1 << (window_bits - 1)) + 1
}

impl<'a, E> Term<'a, E> {
    fn get_window_bits(&self) -> u32 {
        (self.row.len() - 1).ilog2() + 1
    }

    fn get_addend(&self, is_high: bool, bit: u32) -> Addend<'a, E> {
        let half = if is_high {
            self.scalar.high
        } else {
            self.scalar.low
        };
        let digit = get_digit(half, bit, self.get_window_bits());
        Addend {
            entry: &self.row[digit.unsigned_abs() as usize],
            is_negated: digit < 0,
        }
    }
}

/// Straus's method. The terms of one column have the same window, and go to `add_column` together.
fn accumulate<P: CurvePoint, B: Backend<P>>(
    backend: B,
    columns: &[&[Term<B::Entry>]],
    add_column: impl Fn(B, &mut B::Vector, &[Addend<B::Entry>]),
) -> Vec<P> {
    let bit_count = Split::count_bits(columns.iter().copied().flatten().map(|term| term.scalar));
    let mut sum = backend.get_identity();
    let mut addends = Vec::new();
    let is_due = |column: &[Term<_>], bit: u32| {
        column
            .first()
            .is_some_and(|term| bit.is_multiple_of(term.get_window_bits()))
    };
    // While `is_high` holds, `sum` is the true sum divided by λ, so that high halves add to it
    // directly. Alternating the order of the halves needs one endomorphism per window.
    let mut is_high = true;
    let mut has_started = false;
    for bit in (0..bit_count).rev() {
        if has_started {
            backend.double(&mut sum);
        }
        if !columns.iter().any(|column| is_due(column, bit)) {
            continue;
        }
        has_started = true;
        for is_second_half in [false, true] {
            if is_second_half {
                is_high = !is_high;
                backend.apply_endomorphism(&mut sum, is_high);
            }
            for column in columns.iter().filter(|column| is_due(column, bit)) {
                addends.clear();
                addends.extend(column.iter().map(|term| term.get_addend(is_high, bit)));
                add_column(backend, &mut sum, &addends);
            }
        }
    }
    if is_high {
        backend.apply_endomorphism(&mut sum, false);
    }
    backend.extract_lanes(&sum)
}

/// Returns the sum of `terms`, which have the same window.
pub fn sum_terms<P: CurvePoint, B: Backend<P>>(backend: B, terms: &[Term<B::Entry>]) -> P {
    sum_lanes(&accumulate(backend, &[terms], B::add_all))
}

pub fn sum_lanes<P: CurvePoint>(lanes: &[P]) -> P {
    lanes.iter().fold(P::default(), |sum, lane| sum.add(lane))
}

/// Returns, for each i, the sum of `column[i]` over the equally long `columns`.
pub fn sum_rows<P: CurvePoint, B: Backend<P>, const N: usize>(
    backend: B,
    columns: [&[Term<B::Entry>]; N],
) -> Vec<P> {
    let row_count = columns[0].len();
    let mut sums = Vec::with_capacity(row_count);
    for start in (0..row_count).step_by(B::LANE_COUNT) {
        let rows = start..row_count.min(start + B::LANE_COUNT);
        let lanes = accumulate(
            backend,
            &columns.map(|column| &column[rows.clone()]),
            B::add_lanes,
        );
        sums.extend(&lanes[..rows.len()]);
    }
    sums
}
