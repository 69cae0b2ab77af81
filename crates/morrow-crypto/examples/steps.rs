//! Times each step of a 101-vote round alone, beside the plain `blst` call that it replaces.
//!
//! `cargo run --release -p morrow-crypto --example steps`

use std::{hint::black_box, time::Duration};

use blst::{MultiPoint, blst_p1_affine, blst_p2_affine, min_sig};
use morrow_crypto::{benchmark::measure_cpu_time, *};

const VOTE_COUNT: u16 = 101;
const REPETITION_COUNT: usize = 200;

type Step = (String, Box<dyn Fn()>);

fn create_step<T>(name: impl ToString, run: impl Fn() -> T + 'static) -> Step {
    (name.to_string(), Box::new(move || drop(black_box(run()))))
}

fn create_scalars() -> Vec<Scalar> {
    let shares = deal_keys::<Bls>(VOTE_COUNT.into(), 2, [1; 32]).shares;
    shares
        .iter()
        .filter_map(SecretShare::to_scalar)
        .map(|share: Scalar| share * share)
        .collect()
}

fn list_library_steps() -> Vec<Step> {
    let scalars = create_scalars();
    let compressed: Vec<_> = scalars
        .iter()
        .map(|&scalar| (G1::generator() * scalar).to_bytes())
        .collect();
    let decode =
        |bytes: &[u8; 48]| blst_p1_affine::from(min_sig::Signature::uncompress(bytes).unwrap());
    let points: Vec<_> = compressed.iter().map(decode).collect();
    let decode_key =
        |&scalar| min_sig::PublicKey::uncompress(&(G2::generator() * scalar).to_bytes()).unwrap();
    let keys: Vec<blst_p2_affine> = scalars.iter().map(decode_key).map(Into::into).collect();
    let integers: Vec<_> = scalars
        .iter()
        .flat_map(|scalar| scalar.to_bytes().into_iter().rev())
        .collect();
    let mut steps = vec![create_step(
        "decode: compressed, with subgroup checks",
        move || compressed.iter().filter_map(G1::from_bytes).count(),
    )];
    for bit_count in [80, 255] {
        let (points, integers) = (points.clone(), integers.clone());
        steps.push(create_step(
            format!("G1 sum, {bit_count} bits: blst"),
            move || points.mult(&integers, bit_count),
        ));
    }
    steps.push(create_step("G2 sum, 80 bits: blst", move || {
        keys.mult(&integers, 80)
    }));
    steps
}

fn list_steps<C: Curve<Scalar = Scalar>>(name: &str) -> Vec<Step> {
    let scalars = create_scalars();
    let shares: Vec<_> = scalars
        .iter()
        .map(|&scalar| C::encode_share(C::G1::generator() * scalar))
        .collect();
    let decode = move || {
        shares
            .iter()
            .filter_map(C::decode_share)
            .collect::<Vec<_>>()
    };
    let weights: Vec<_> = scalars
        .iter()
        .map(|scalar| Weight::from_digest(&hash_parts(&[&scalar.to_bytes()])))
        .map(|Weight { low, high }| Weight {
            low: low >> 24,
            high: high >> 24,
        })
        .collect();
    let table = C::build_key_table(&Vec::from_iter(
        scalars.iter().map(|&scalar| C::G2::generator() * scalar),
    ));
    let (message, key) = (
        C::hash_to_group(b"message"),
        C::prepare_key(C::G2::generator()),
    );
    let (base, signers) = (C::build_base_table(message), Vec::from_iter(0..VOTE_COUNT));
    let inputs: &'static _ = Box::leak(Box::new((decode(), weights, scalars)));
    let (points, weights, scalars) = inputs;
    vec![
        create_step(format!("decode: uncompressed, {name}"), decode),
        create_step(format!("G1 sum, 80 bits: {name}"), || {
            C::sum_weighted(points, weights)
        }),
        create_step(format!("G1 sum, 255 bits: {name}"), || {
            C::sum_scaled(points, scalars)
        }),
        create_step(format!("G2 sum, 80 bits: tables, {name}"), move || {
            C::sum_keys(&table, &signers, weights)
        }),
        create_step(format!("pairing equation: {name}"), move || {
            assert!(C::check_pairing(message, message, &key))
        }),
        create_step(format!("proof equations: {name}"), move || {
            let equations = (points.iter().zip(weights).zip(scalars)).map(
                |((&point, &challenge), &response)| Equation::<C> {
                    base: &base,
                    point,
                    response,
                    challenge,
                },
            );
            C::compute_commitments(&Vec::from_iter(equations))
        }),
    ]
}

fn main() {
    let mut steps = list_library_steps();
    steps.extend(list_steps::<PortableBls>("portable"));
    steps.extend(list_steps::<Bls>(Bls::get_arithmetic_name()));
    steps.sort_by(|left, right| left.0.cmp(&right.0));
    let mut fastest = vec![Duration::MAX; steps.len()];
    for _ in 0..REPETITION_COUNT {
        for ((_, run), fastest) in steps.iter().zip(&mut fastest) {
            *fastest = measure_cpu_time(run).1.min(*fastest);
        }
    }
    for ((name, _), fastest) in steps.iter().zip(fastest) {
        println!("{name:<44}{:>6} µs", fastest.as_micros());
    }
}
