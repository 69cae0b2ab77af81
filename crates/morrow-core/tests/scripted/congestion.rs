use morrow_core::{Input, Ticket};
use morrow_crypto::Digest;
use morrow_types::*;

use crate::cluster::{Cluster, to_index};
use crate::messages::create_child;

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
fn lane_pauses_without_acknowledgements_resumes_at_a_lower_rate_and_recovers() {
    let mut cluster = Cluster::start_all(4);
    run_load(&mut cluster, 3000);
    let initial_rate = cluster.get_status(0).upload_bytes_per_second;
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
    assert_eq!(cluster.get_status(0).upload_bytes_per_second, initial_rate);
    assert!(run_load(&mut cluster, 2000).into_iter().max() >= Some(123 * MAX_TRANSFER_BYTES));
}

#[test]
fn window_grows_before_the_first_block() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2050);
    let submissions = (0..3500).map(|ticket| (Ticket(ticket), cluster.create_large_transfer()));
    let input = Input::Submit(submissions.collect());
    cluster.handle(0, input);
    cluster.run_for(250);
    // Only the upload limit may hold the lane back. It sends three copies for a quarter of a second.
    let expected_bytes = cluster.get_status(0).upload_bytes_per_second / 3 / 4;
    assert!(cluster.get_status(1).peers[0].lane_pending_bytes >= expected_bytes);
    // A batch takes at most a third of the window.
    let sizes = Vec::from_iter(
        cluster
            .list_batches(0)
            .iter()
            .map(|batch| batch.get_byte_count()),
    );
    assert!(sizes[sizes.len() - 1] > 2 * sizes[0], "{sizes:?}");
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
        let mut parent = BatchId::create_root(to_index(lane));
        for index in 1..=4 {
            let batch = create_child(parent, index, &transfers);
            parent = batch.id;
            cluster.inject(lane, 0, Message::Batch(batch));
        }
    }
    let peers = cluster.get_status(0).peers;
    let held_bytes: usize = peers.iter().map(|peer| peer.lane_pending_bytes).sum();
    assert_eq!(held_bytes >> 20, 32);
}
