use std::sync::Arc;

use morrow_core::{Input, Ticket};
use morrow_crypto::Digest;
use morrow_types::*;

use crate::cluster::{Cluster, to_index};

/// Submits 1 MB/s to validator 0, and returns the size of each batch that it sent meanwhile.
fn run_load(cluster: &mut Cluster, milliseconds: u64) -> Vec<usize> {
    cluster.sent.clear();
    for _ in 0..milliseconds / 4 {
        let transfer = cluster.create_large_transfer();
        cluster.submit(0, &transfer);
        cluster.run_for(4);
    }
    let to_size = |(from, _, message): &(usize, _, Message)| match message {
        Message::Batch(batch) if *from == 0 => Some(batch.transfers.as_bytes().len()),
        _ => None,
    };
    cluster.sent.iter().filter_map(to_size).collect()
}

#[test]
fn lane_pauses_without_echoes_resumes_at_a_lower_rate_and_recovers() {
    let mut cluster = Cluster::start_all(4);
    run_load(&mut cluster, 3000);
    cluster.set_filter(|_, _, message| !matches!(message, Message::ProbeAcknowledgement(_)));
    run_load(&mut cluster, 1000);
    assert_eq!(run_load(&mut cluster, 1000).len(), 0);
    cluster.heal();
    let sizes = run_load(&mut cluster, 1000);
    assert!(
        (1..600_000).contains(&sizes.iter().sum::<usize>()),
        "{sizes:?}"
    );
    run_load(&mut cluster, 20_000);
    assert!(run_load(&mut cluster, 2000).contains(&(123 * MAX_TRANSFER_BYTES)));
}

#[test]
fn window_grows_before_the_first_block() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2050);
    let submissions = (0..3500).map(|ticket| (Ticket(ticket), cluster.create_large_transfer()));
    let input = Input::Submit(submissions.collect());
    cluster.handle(0, input);
    // An exchange of reports takes 50 ms, and a window of 1 MiB would pass 1.5 MB in each.
    // The last batch is not full, and waits for the flush.
    cluster.run_for(250);
    assert_eq!(
        cluster.get_status(1).peers[0].lane_pending_bytes,
        3500 / 123 * 123 * MAX_TRANSFER_BYTES
    );
}

#[test]
fn validator_that_is_catching_up_holds_little_live_data() {
    let mut cluster = Cluster::new(31, Parameters::default());
    cluster.start(0);
    let subject = Subject::Stored {
        height: Height(20),
        header: Digest::ZERO,
    };
    let certificate = cluster.certify(subject);
    cluster.inject(1, 0, Message::Certificate(certificate));
    let transfers = vec![cluster.create_large_transfer(); 123];
    for lane in 1..31 {
        let mut parent = Digest::ZERO;
        for index in 1..=4 {
            let list = transfers.iter().map(Transfer::to_ref).collect();
            let batch = HashedBatch::new(to_index(lane), index, parent, list).batch;
            parent = batch.id.digest;
            cluster.inject(lane, 0, Message::Batch(Arc::clone(&batch)));
        }
    }
    let peers = cluster.get_status(0).peers;
    let held_bytes: usize = peers.iter().map(|peer| peer.lane_pending_bytes).sum();
    assert_eq!(held_bytes >> 20, 32);
}
