//! Times Ed25519 batches by size, with distinct senders and with a Zipf law over 10 million.
//!
//! `cargo run --release -p morrow-crypto --example signatures [BATCH_SIZE]`

use morrow_crypto::{benchmark::measure_cpu_time, *};

const SIGNATURE_COUNT: usize = 8192;
const REPETITION_COUNT: usize = 9;
const ACCOUNT_COUNT: f64 = 1e7;
/// A transfer without a memo signs 150 bytes.
const MESSAGE_LENGTH: usize = 150;

/// Draws a rank whose probability is close to 1 / rank.
fn draw_zipf_account(index: usize) -> usize {
    let bytes = hash_parts(&[&index.to_be_bytes()]).0;
    let fraction = f64::from(u32::from_be_bytes(bytes.as_chunks().0[0])) / f64::from(u32::MAX);
    ACCOUNT_COUNT.powf(fraction) as usize
}

fn measure_batches(name: &str, get_account: fn(usize) -> usize, batch_sizes: &[usize]) {
    let messages: Vec<_> = (0..SIGNATURE_COUNT)
        .map(|index| [&[18; MESSAGE_LENGTH - 8][..], &index.to_be_bytes()].concat())
        .collect();
    let items: Vec<_> = (messages.iter().enumerate())
        .map(|(index, message)| {
            let key = SigningKey::from_seed(hash_parts(&[&get_account(index).to_le_bytes()]).0);
            SignedMessage {
                key: key.public_key(),
                signature: key.sign(message),
                message,
            }
        })
        .collect();
    for &batch_size in batch_sizes {
        let items = &items[..SIGNATURE_COUNT.min(256 * batch_size) / batch_size * batch_size];
        let [detected, portable] =
            [Bls::verify_messages, PortableBls::verify_messages].map(|verify_batch| {
                let verify_all = || {
                    assert!(
                        items
                            .chunks(batch_size)
                            .all(|batch| verify_batch(batch, [1; 32]))
                    )
                };
                let times = (0..REPETITION_COUNT).map(|_| measure_cpu_time(verify_all).1);
                times.min().unwrap().as_secs_f64() * 1e6 / items.len() as f64
            });
        println!(
            "{name:<9}{batch_size:>5} per batch: {detected:>6.2} µs per signature, {portable:>6.2} without IFMA"
        );
    }
}

fn main() {
    let batch_sizes = match std::env::args().nth(1) {
        Some(argument) => vec![argument.parse().expect("BATCH_SIZE is an integer")],
        None => vec![1, 2, 8, 32, 101, 256, 512, 1500, 4096],
    };
    measure_batches("distinct", |index| index, &batch_sizes);
    measure_batches("zipf", draw_zipf_account, &batch_sizes);
}
