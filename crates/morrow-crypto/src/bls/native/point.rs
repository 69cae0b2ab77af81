//! Points of the two curves. Unless stated, an operation is exact outside the subgroup too.

use std::{ptr, sync::LazyLock};

use blst::*;

use super::{Scalar, call_blst};
use crate::bls::split::EIGENVALUE;

/// A point in Jacobian coordinates. `Default` is the identity, here and in `Affine`.
pub trait CurvePoint: Copy + Default + Eq + Send + Sync + 'static {
    type Affine: Copy + Default + Send + Sync;
    type Compressed: AsRef<[u8]>;

    fn generator() -> Self;
    fn add(&self, other: &Self) -> Self;
    fn add_affine(&self, other: &Self::Affine) -> Self;
    fn double(&self) -> Self;
    fn negate(&self) -> Self;
    fn negate_affine(point: &Self::Affine) -> Self::Affine;
    fn is_identity(&self) -> bool;
    fn to_affine(&self) -> Self::Affine;
    /// Shares one inversion between all points.
    fn normalize_all(points: &[Self]) -> Vec<Self::Affine>;
    /// Shares one inversion between the additions of each level of the sum.
    fn sum_all(points: &[Self::Affine]) -> Self;
    /// Returns β, the cube root of unity for which `(βx, y) = λ(x, y)` in the subgroup, or 1/β.
    fn get_cube_root(is_inverse: bool) -> blst_fp;
    /// Returns `(βx, y)`, or `(x/β, y)`.
    fn apply_endomorphism(&self, is_inverse: bool) -> Self;
    /// Constant-time, and correct only in the subgroup.
    fn multiply(&self, scalar: Scalar) -> Self;
    /// Accepts only subgroup points other than the identity.
    fn check_subgroup(point: &Self::Affine) -> Option<Self>;
    fn compress(&self) -> Self::Compressed;
    /// Accepts only the canonical encoding of a subgroup point other than the identity.
    fn decompress(bytes: &Self::Compressed) -> Option<Self>;
}

/// Views a coordinate as its components over the base field.
trait Components {
    fn get_components(&mut self) -> &mut [blst_fp];
}

impl Components for blst_fp {
    fn get_components(&mut self) -> &mut [blst_fp] {
        std::slice::from_mut(self)
    }
}

impl Components for blst_fp2 {
    fn get_components(&mut self) -> &mut [blst_fp] {
        &mut self.fp
    }
}

fn negate_coordinate<T: Components>(mut coordinate: T) -> T {
    for component in coordinate.get_components() {
        *component = call_blst!(blst_fp_cneg, component, true);
    }
    coordinate
}

macro_rules! implement_point {
    (
        $point:ident, $affine:ident, $length:literal, $generator:ident, $add:ident,
        $add_affine:ident, $double:ident, $is_identity:ident, $to_affine:ident,
        $normalize_all:ident, $sum_all:ident, $multiply:ident, $compress:ident, $decompress:ident,
        $is_in_subgroup:ident
    ) => {
        impl CurvePoint for $point {
            type Affine = $affine;
            type Compressed = [u8; $length];

            fn generator() -> Self {
                // SAFETY: the function returns a pointer to a static point.
                unsafe { *$generator() }
            }

            fn add(&self, other: &Self) -> Self {
                call_blst!($add, self, other)
            }

            fn add_affine(&self, other: &$affine) -> Self {
                call_blst!($add_affine, self, other)
            }

            fn double(&self) -> Self {
                call_blst!($double, self)
            }

            fn negate(&self) -> Self {
                Self {
                    y: negate_coordinate(self.y),
                    ..*self
                }
            }

            fn negate_affine(point: &$affine) -> $affine {
                $affine {
                    x: point.x,
                    y: negate_coordinate(point.y),
                }
            }

            fn is_identity(&self) -> bool {
                // SAFETY: the function reads one live point.
                unsafe { $is_identity(self) }
            }

            fn to_affine(&self) -> $affine {
                call_blst!($to_affine, self)
            }

            fn normalize_all(points: &[Self]) -> Vec<$affine> {
                let pointers: Vec<_> = points.iter().map(ptr::from_ref).collect();
                let mut output = vec![$affine::default(); points.len()];
                // SAFETY: `output` and `pointers` both hold `points.len()` elements.
                unsafe { $normalize_all(output.as_mut_ptr(), pointers.as_ptr(), points.len()) };
                output
            }

            fn sum_all(points: &[$affine]) -> Self {
                let pointers = [points.as_ptr(), ptr::null()];
                let mut output = Self::default();
                // SAFETY: a null second pointer declares `points.len()` contiguous points.
                unsafe { $sum_all(&mut output, pointers.as_ptr(), points.len()) };
                output
            }

            fn get_cube_root(is_inverse: bool) -> blst_fp {
                static CUBE_ROOTS: LazyLock<[blst_fp; 2]> = LazyLock::new(|| {
                    let generator = $point::generator();
                    let image = generator.multiply(Scalar::from_u128(EIGENVALUE));
                    let [mut x, mut image_x] = [generator.to_affine().x, image.to_affine().x];
                    let (x, image_x) = (x.get_components()[0], image_x.get_components()[0]);
                    let inverse = call_blst!(blst_fp_inverse, &x);
                    let root = call_blst!(blst_fp_mul, &image_x, &inverse);
                    [root, call_blst!(blst_fp_inverse, &root)]
                });
                CUBE_ROOTS[usize::from(is_inverse)]
            }

            fn apply_endomorphism(&self, is_inverse: bool) -> Self {
                let (mut image, cube_root) = (*self, Self::get_cube_root(is_inverse));
                for component in image.x.get_components() {
                    *component = call_blst!(blst_fp_mul, component, &cube_root);
                }
                image
            }

            fn multiply(&self, scalar: Scalar) -> Self {
                let (mut output, integer) = (Self::default(), scalar.to_integer());
                // SAFETY: `integer` holds 256 bits, of which the function reads 255.
                unsafe { $multiply(&mut output, self, integer.b.as_ptr(), 255) };
                output
            }

            fn compress(&self) -> Self::Compressed {
                let mut bytes = [0; $length];
                // SAFETY: `bytes` has the length of a compressed point.
                unsafe { $compress(bytes.as_mut_ptr(), self) };
                bytes
            }

            fn decompress(bytes: &Self::Compressed) -> Option<Self> {
                let mut affine = $affine::default();
                // SAFETY: `bytes` has the length of a compressed point, and `affine` is live.
                let status = unsafe { $decompress(&mut affine, bytes.as_ptr()) };
                (status == BLST_ERROR::BLST_SUCCESS).then(|| Self::check_subgroup(&affine))?
            }

            fn check_subgroup(affine: &$affine) -> Option<Self> {
                // SAFETY: the function reads one live point.
                let is_in_subgroup = unsafe { $is_in_subgroup(affine) };
                let point = Self::default().add_affine(affine);
                (is_in_subgroup && !point.is_identity()).then_some(point)
            }
        }
    };
}

implement_point! {
    blst_p1, blst_p1_affine, 48, blst_p1_generator, blst_p1_add_or_double,
    blst_p1_add_or_double_affine, blst_p1_double, blst_p1_is_inf, blst_p1_to_affine,
    blst_p1s_to_affine, blst_p1s_add, blst_p1_mult, blst_p1_compress, blst_p1_uncompress,
    blst_p1_affine_in_g1
}
implement_point! {
    blst_p2, blst_p2_affine, 96, blst_p2_generator, blst_p2_add_or_double,
    blst_p2_add_or_double_affine, blst_p2_double, blst_p2_is_inf, blst_p2_to_affine,
    blst_p2s_to_affine, blst_p2s_add, blst_p2_mult, blst_p2_compress, blst_p2_uncompress,
    blst_p2_affine_in_g2
}

/// Runs the RFC 9380 hash to G1 under the domain separation tag `tag`.
pub fn hash_to_g1(message: &[u8], tag: &[u8]) -> blst_p1 {
    let mut output = blst_p1::default();
    // SAFETY: each pointer comes with its slice's length, and the augmentation is empty.
    unsafe {
        blst_hash_to_g1(
            &mut output,
            message.as_ptr(),
            message.len(),
            tag.as_ptr(),
            tag.len(),
            ptr::null(),
            0,
        );
    }
    output
}

pub fn encode_uncompressed(point: &blst_p1_affine) -> [u8; 96] {
    let mut bytes = [0; 96];
    // SAFETY: `bytes` has the length of an uncompressed point.
    unsafe { blst_p1_affine_serialize(bytes.as_mut_ptr(), point) };
    bytes
}

/// Accepts canonical coordinates on the curve with x != 0, with no subgroup check.
pub fn decode_uncompressed(bytes: &[u8; 96]) -> Option<blst_p1_affine> {
    // With a flag set, `blst` would accept the identity, or a compressed point followed by junk.
    const FLAG_BITS: u8 = 0xe0;
    let mut point = blst_p1_affine::default();
    // SAFETY: `bytes` has the length of an uncompressed point.
    let status = unsafe { blst_p1_deserialize(&mut point, bytes.as_ptr()) };
    (bytes[0] & FLAG_BITS == 0
        && status == BLST_ERROR::BLST_SUCCESS
        && point.x != blst_fp::default())
    .then_some(point)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compressed_point_with_trailing_bytes_passes_blst_and_not_the_decoder() {
        let mut bytes = [0xab; 96];
        bytes[..48].copy_from_slice(&blst_p1::generator().compress());
        // SAFETY: `bytes` has the length of an uncompressed point.
        let status = unsafe { blst_p1_deserialize(&mut blst_p1_affine::default(), bytes.as_ptr()) };
        assert_eq!(status, BLST_ERROR::BLST_SUCCESS);
        assert!(decode_uncompressed(&bytes).is_none());
    }
}
