//! No sequence of peer messages makes a validator panic or store a block that was not ordered.
//!
//! Validator 0 runs alone. It receives edits of what its peers sent it in an honest run, in any
//! order, so that certificates, fragments and chunks get past the first checks.

#![no_main]

use std::sync::LazyLock;

use morrow_core::encode_fragments;
use morrow_fuzz::apply_edits;
use morrow_fuzz::cluster::Cluster;
use morrow_types::{Height, LogHeader, Message, Parameters, encode};

const VALIDATOR_COUNT: usize = 4;
const MAX_STEP_COUNT: usize = 64;
/// A message index (2), a delay, and three edits.
const STEP_BYTES: usize = 12;

struct Recording {
    /// Each sender, and the encoded message.
    messages: Vec<(usize, Vec<u8>)>,
    headers: Vec<LogHeader>,
}

fn create_cluster() -> Cluster {
    let parameters = Parameters {
        block_interval_ms: 100,
        delay_bound_ms: 20,
        ..Parameters::default()
    };
    Cluster::new(VALIDATOR_COUNT, parameters)
}

/// Returns the stored headers of validator `index`.
fn read_headers(cluster: &Cluster, index: usize) -> impl Iterator<Item = LogHeader> {
    let reader = &cluster.nodes[index]
        .process
        .as_ref()
        .unwrap()
        .storage
        .reader;
    let read_header = |height| Some(reader.read_header(Height(height)).unwrap()?.header);
    (1..=reader.get_height().0).filter_map(read_header)
}

/// Validator 0 starts late, so the run has failed views, the restart protocol and catch-up.
static RECORDING: LazyLock<Recording> = LazyLock::new(|| {
    let mut cluster = create_cluster();
    (1..VALIDATOR_COUNT).for_each(|index| cluster.start(index));
    for number in 0..6 {
        if number == 4 {
            cluster.start(0);
        }
        let transfer = cluster.create_transfer();
        let ticket = cluster.submit(1 + number % 3, &transfer);
        cluster.wait_for_receipt(ticket);
    }
    cluster.run_for(500);
    let mut messages = Vec::new();
    for (from, _, message) in cluster.sent.iter().filter(|(from, ..)| *from != 0) {
        messages.push((*from, encode(message)));
        if let Message::Batch(batch) = message {
            for fragment in encode_fragments(&cluster.network, batch).unwrap() {
                let sender = Some(fragment.index.as_usize()).filter(|index| *index != 0);
                let message = Message::Fragment(fragment.into());
                messages.push((sender.unwrap_or(*from), encode(&message)));
            }
        }
    }
    let headers = read_headers(&cluster, 1).collect();
    Recording { messages, headers }
});

fn deliver(cluster: &mut Cluster, (from, valid): &(usize, Vec<u8>), edits: &[u8]) {
    if let Ok(message) = borsh::from_slice(&apply_edits(valid, edits)) {
        cluster.inject(*from, 0, message);
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Recording { messages, headers } = &*RECORDING;
    let Some((&prefix_length, steps)) = input.split_first() else {
        return;
    };
    let mut cluster = create_cluster();
    cluster.start(0);
    for message in messages.iter().take(prefix_length.into()) {
        deliver(&mut cluster, message, &[]);
        cluster.run_for(1);
    }
    let steps = steps.as_chunks::<STEP_BYTES>().0;
    for [low, high, delay, edits @ ..] in steps.iter().take(MAX_STEP_COUNT) {
        let index = usize::from(u16::from_le_bytes([*low, *high])) % messages.len();
        let edit_count = usize::from(delay % 4);
        deliver(&mut cluster, &messages[index], &edits[..3 * edit_count]);
        cluster.run_for(u64::from(delay / 4));
    }
    assert!(read_headers(&cluster, 0).all(|header| headers.contains(&header)));
});
