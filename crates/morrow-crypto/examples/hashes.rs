//! Times SHA-256 on the lengths of a transfer's key, a Merkle node and a Merkle leaf.
//!
//! `cargo run --release -p morrow-crypto --example hashes`

use morrow_crypto::{benchmark::measure_cpu_time, *};

const MESSAGE_COUNT: usize = 4096;
const REPETITION_COUNT: usize = 99;

fn measure_nanoseconds(hash_all: impl Fn() -> Vec<Digest>) -> f64 {
    let times =
        (0..REPETITION_COUNT).map(|_| measure_cpu_time(|| std::hint::black_box(hash_all())).1);
    times.min().unwrap().as_secs_f64() * 1e9 / MESSAGE_COUNT as f64
}

fn main() {
    for length in [48, 65, 171] {
        let bytes = vec![7; length * MESSAGE_COUNT];
        let single =
            measure_nanoseconds(|| bytes.chunks(length).map(|it| hash_parts(&[it])).collect());
        let batched = measure_nanoseconds(|| hash_each(bytes.chunks(length).map(|it| [it])));
        println!("{length:>3} bytes: {single:>5.1} ns alone, {batched:>5.1} ns in a batch");
    }
}
