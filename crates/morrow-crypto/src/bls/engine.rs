//! The verifier's three kinds of sum, and the choice of the back end that computes them.

use std::any::Any;

use blst::{blst_p1, blst_p1_affine, blst_p2};

use super::{
    Scalar,
    multiply::{Backend, Table, sum_rows, sum_terms},
    naf::{self, NafBackend},
    native::{CurvePoint, PairingLoops},
    portable::Portable,
    split::Split,
};
use crate::curve::Weight;

/// Window sizes in bits; `journal/share-arithmetic.md` has the measurements.
const SHARE_WINDOW_BITS: u32 = 4;
const BASE_WINDOW_BITS: u32 = 6;
const KEY_WINDOW_BITS: u32 = 8;

/// A [`Table`] in the layout of the engine that built it.
pub struct OpaqueTable(Box<dyn Any + Send + Sync>);

impl OpaqueTable {
    fn get_table<E: 'static>(&self) -> &Table<E> {
        self.0
            .downcast_ref()
            .expect("a curve type always selects the same engine")
    }
}

/// `response * base + challenge * point`, given separately from `point`.
pub struct Commitment<'a> {
    pub base: &'a OpaqueTable,
    pub response: Scalar,
    pub challenge: Weight,
}

pub trait Engine: PairingLoops {
    /// Returns `Σ scalars[i] * points[i]`.
    fn sum_points(&self, points: &[blst_p1_affine], scalars: &[Split]) -> blst_p1;
    fn build_key_table(&self, keys: &[blst_p2]) -> OpaqueTable;
    fn sum_keys(&self, table: &OpaqueTable, signers: &[u16], weights: &[Weight]) -> blst_p2;
    fn build_base_table(&self, base: blst_p1) -> OpaqueTable;
    fn compute_commitments(
        &self,
        points: &[blst_p1_affine],
        commitments: &[Commitment],
    ) -> Vec<blst_p1>;
}

/// An engine and the properties that depend on it.
pub struct Selection {
    pub engine: &'static (dyn Engine + Sync),
    pub name: &'static str,
    /// The vote count at which one batch equation costs as much as the proofs.
    pub min_batch_size: usize,
}

pub fn select_engine(allow_ifma: bool) -> Selection {
    #[cfg(target_arch = "x86_64")]
    {
        use std::sync::LazyLock;

        use crate::avx512::Ifma;

        static IFMA: LazyLock<Option<Ifma>> = LazyLock::new(Ifma::detect);
        if allow_ifma && let Some(engine) = &*IFMA {
            return Selection {
                engine,
                name: "avx512-ifma",
                min_batch_size: 20,
            };
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = allow_ifma;
    Selection {
        engine: &Portable,
        name: "portable",
        min_batch_size: 8,
    }
}

impl<B: Backend<blst_p1> + Backend<blst_p2> + NafBackend + PairingLoops> Engine for B {
    fn sum_points(&self, points: &[blst_p1_affine], scalars: &[Split]) -> blst_p1 {
        naf::sum_points(*self, points, scalars)
    }

    fn build_key_table(&self, keys: &[blst_p2]) -> OpaqueTable {
        OpaqueTable(Box::new(Table::new::<blst_p2>(
            *self,
            &blst_p2::normalize_all(keys),
            KEY_WINDOW_BITS,
        )))
    }

    fn sum_keys(&self, table: &OpaqueTable, signers: &[u16], weights: &[Weight]) -> blst_p2 {
        let table = table.get_table();
        let terms: Vec<_> = (signers.iter().zip(weights))
            .map(|(&signer, &weight)| table.get_term(signer.into(), weight.into()))
            .collect();
        sum_terms::<blst_p2, _>(*self, &terms)
    }

    /// Tabulates `base` and `2^64 base`, so that a response needs only a challenge's 64 doublings.
    fn build_base_table(&self, base: blst_p1) -> OpaqueTable {
        let shifted = (0..64).fold(base, |point, _| point.double());
        let points = blst_p1::normalize_all(&[base, shifted]);
        OpaqueTable(Box::new(Table::new::<blst_p1>(
            *self,
            &points,
            BASE_WINDOW_BITS,
        )))
    }

    fn compute_commitments(
        &self,
        points: &[blst_p1_affine],
        commitments: &[Commitment],
    ) -> Vec<blst_p1> {
        let point_table = Table::new::<blst_p1>(*self, points, SHARE_WINDOW_BITS);
        let mut columns = [const { Vec::new() }; 3];
        for (index, commitment) in commitments.iter().enumerate() {
            let base = commitment.base.get_table();
            let [bottom, top] = Split::from_scalar(commitment.response).split_words();
            columns[0].push(base.get_term(0, bottom));
            columns[1].push(base.get_term(1, top));
            columns[2].push(point_table.get_term(index, commitment.challenge.into()));
        }
        sum_rows::<blst_p1, _, 3>(*self, columns.each_ref().map(Vec::as_slice))
    }
}
