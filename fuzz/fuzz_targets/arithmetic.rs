//! The IFMA and portable back ends agree on curve points whose coordinates the fuzzer chooses.

#![no_main]

use bls12_381::G1Affine;
use morrow_crypto::{
    Bls, Curve, Equation, Field, G1, Group, PortableBls, Scalar, ShareBytes, Weight,
};

/// An x coordinate, a weight and a wide scalar.
const TERM_LENGTH: usize = 48 + 16 + 64;

fn parse_term(bytes: &[u8; TERM_LENGTH]) -> Option<(ShareBytes, Weight, Scalar)> {
    let (&(mut x), rest) = bytes.split_first_chunk::<48>()?;
    x[0] = x[0] & 0x3f | 0x80;
    let share = ShareBytes(
        G1Affine::from_compressed_unchecked(&x)
            .into_option()?
            .to_uncompressed(),
    );
    Bls::decode_share(&share)?;
    Some((
        share,
        Weight::from_bytes(rest.first_chunk()?),
        Scalar::from_wide_bytes(rest.last_chunk()?),
    ))
}

fn compute_sums<C: Curve<Scalar = Scalar, G1 = G1>>(
    terms: &[(ShareBytes, Weight, Scalar)],
) -> (G1, G1, Vec<ShareBytes>) {
    let points: Vec<_> = terms
        .iter()
        .filter_map(|term| C::decode_share(&term.0))
        .collect();
    let (weights, scalars): (Vec<_>, Vec<_>) = terms.iter().map(|term| (term.1, term.2)).unzip();
    let base = C::build_base_table(G1::generator());
    let equations: Vec<_> = (points.iter().zip(terms))
        .map(|(&point, &(_, challenge, response))| Equation::<C> {
            base: &base,
            point,
            response,
            challenge,
        })
        .collect();
    let scaled = C::sum_scaled(&points, &scalars);
    if let Some(&secret) = scalars.first() {
        let key = C::prepare_key(C::G2::generator() * secret);
        for signature in [scaled * secret, scaled + G1::generator()] {
            assert_eq!(
                C::check_pairing(signature, scaled, &key),
                C::check_library_pairing(signature, scaled, &key)
            );
        }
    }
    (
        C::sum_weighted(&points, &weights),
        scaled,
        C::compute_commitments(&equations),
    )
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let terms: Vec<_> = input
        .as_chunks()
        .0
        .iter()
        .filter_map(parse_term)
        .take(20)
        .collect();
    assert_eq!(
        compute_sums::<Bls>(&terms),
        compute_sums::<PortableBls>(&terms)
    );
});
