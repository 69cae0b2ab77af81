//! The point decoders accept exactly what an independent library accepts.

#![no_main]

use std::sync::LazyLock;

use bls12_381::{G1Affine, G2Affine};
use morrow_crypto::{Bls, Curve, G1, G2, Group, ShareBytes};
use morrow_fuzz::apply_edits;

static SHARE: LazyLock<ShareBytes> = LazyLock::new(|| Bls::encode_share(G1::generator()));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    for bytes in [
        input,
        &apply_edits(&SHARE.0, input),
        &apply_edits(&G1::generator().to_bytes(), input),
    ] {
        if let Some(bytes) = bytes.first_chunk() {
            let point = G1Affine::from_uncompressed_unchecked(bytes).into_option();
            let is_on_curve =
                point.is_some_and(|point| (point.is_on_curve() & !point.is_identity()).into());
            let expected = is_on_curve && bytes[..48] != [0; 48];
            assert_eq!(Bls::decode_share(&ShareBytes(*bytes)).is_some(), expected);
            let key = G2Affine::from_compressed(bytes)
                .into_option()
                .filter(|key| *key != G2Affine::identity());
            assert_eq!(
                G2::from_bytes(bytes).map(Group::to_bytes),
                key.map(|_| *bytes)
            );
        }
        if let Some(bytes) = bytes.first_chunk() {
            let point = G1Affine::from_compressed(bytes)
                .into_option()
                .filter(|point| *point != G1Affine::identity());
            assert_eq!(
                G1::from_bytes(bytes).map(Group::to_bytes),
                point.map(|_| *bytes)
            );
        }
    }
});
