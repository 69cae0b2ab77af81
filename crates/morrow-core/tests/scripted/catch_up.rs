use std::collections::BTreeSet;
use std::sync::Arc;

use morrow_types::*;

use crate::cluster::{Cluster, to_member};

/// Orders one transfer per block at validator 1.
fn order_transfers(cluster: &mut Cluster, count: usize) -> Vec<Transfer> {
    let order = |_| {
        let transfer = cluster.create_transfer();
        let ticket = cluster.submit(1, &transfer);
        cluster.wait_for_receipt(ticket).transfer
    };
    (0..count).map(order).collect()
}

fn is_complete(cluster: &Cluster, index: usize) -> bool {
    let status = cluster.get_status(index);
    status.is_caught_up
        && status.missing_block_count == 0
        && status.durable_height >= cluster.get_status(1).durable_height
}

#[test]
fn long_absence_fetches_the_window_before_the_history() {
    let mut cluster = Cluster::new(
        4,
        Parameters {
            transfer_lifetime_ms: 20_000,
            ..Parameters::default()
        },
    );
    (1..4).for_each(|index| cluster.start(index));
    let mut expected = order_transfers(&mut cluster, 150);
    cluster.start(0);
    cluster.run_until(|cluster| {
        cluster.get_status(0).durable_height > Height(100) && cluster.get_status(0).is_caught_up
    });
    assert!(cluster.get_status(0).missing_block_count > 0);
    let ticket = cluster.submit(0, &expected[145]);
    assert_eq!(cluster.wait_for_receipt(ticket).get_sequence(), 146);

    // With validator 3 down, every block now needs the sequencer of validator 0.
    cluster.cut_power(3);
    expected.extend(order_transfers(&mut cluster, 3));
    cluster.run_until(|cluster| is_complete(cluster, 0));
    cluster.run_for(100);
    assert_eq!(cluster.read_log(0), expected);
}

#[test]
fn claimed_height_does_not_move_the_target() {
    let mut cluster = Cluster::start_all(4);
    order_transfers(&mut cluster, 2);
    let progress = Progress {
        view: View(u64::MAX),
        finalized_view: View(u64::MAX),
        durable_height: Height(u64::MAX),
    };
    cluster.inject(3, 0, Message::Heartbeat(progress));
    let signature = cluster
        .certify(Subject::Stored {
            height: Height(1),
            header: cluster.network.id,
        })
        .signature;
    let subject = Subject::Stored {
        height: Height(u64::MAX),
        header: cluster.network.id,
    };
    cluster.inject(
        3,
        0,
        Message::Certificate(Arc::new(Certificate { subject, signature })),
    );
    order_transfers(&mut cluster, 2);
    let status = cluster.get_status(0);
    assert!(status.is_caught_up && status.network_height < Height(10));
}

#[test]
fn wrong_block_is_dropped_and_requested_elsewhere() {
    let changes: [fn(&mut BlockChunk); 4] = [
        |chunk| chunk.transfers = TransferList::default(),
        |chunk| {
            chunk.transfers = chunk
                .transfers
                .iter()
                .chain(chunk.transfers.iter())
                .collect()
        },
        |chunk| chunk.certified.header.timestamp_ms += 1,
        |chunk| chunk.lane_indexes[2] += 1,
    ];
    for change in changes {
        let mut cluster = Cluster::new(4, Parameters::default());
        (1..4).for_each(|index| cluster.start(index));
        let expected = order_transfers(&mut cluster, 8);
        let reader = cluster.nodes[1]
            .process
            .as_ref()
            .unwrap()
            .storage
            .reader
            .clone();
        let mut chunks = (1..9).filter_map(|height| reader.read_chunk(Height(height), 0).unwrap());
        let mut chunk = chunks.find(|chunk| !chunk.transfers.is_empty()).unwrap();
        let request = Message::GetBlock {
            height: chunk.certified.header.height,
            position: 0,
        };
        change(&mut chunk);
        cluster.start(0);
        let find_asked = |cluster: &Cluster| {
            cluster
                .sent
                .iter()
                .find(|entry| entry.2 == request)
                .and_then(|entry| entry.1)
        };
        cluster.run_until(|cluster| find_asked(cluster).is_some());
        let asked = find_asked(&cluster).unwrap();
        cluster.inject(asked, 0, Message::BlockChunk(Arc::new(chunk)));
        cluster.run_until(|cluster| is_complete(cluster, 0));
        cluster.run_for(100);
        assert_eq!(cluster.read_log(0), expected);
        assert_eq!(cluster.get_status(0).offenders, [to_member(asked)]);
    }
}

#[test]
fn jump_never_rewinds_the_sequenced_height() {
    let mut cluster = Cluster::new(
        4,
        Parameters {
            block_interval_ms: 1500,
            ..Parameters::default()
        },
    );
    (0..4).for_each(|index| cluster.start(index));
    // Validator 0 never gets the certificate of height 2, so it sequences up to the pending limit.
    // Its downloads of that block have failed often enough before the target passes that limit.
    cluster.set_filter(|_, to, message| {
        let height = match message {
            Message::Vote(Vote {
                subject: Subject::Stored { height, .. },
                ..
            }) => *height,
            Message::Certificate(certificate)
                if let Subject::Stored { height, .. } = certificate.subject =>
            {
                height
            }
            Message::BlockChunk(chunk) => chunk.certified.header.height,
            _ => return true,
        };
        to != 0 || height != Height(2)
    });
    let mut previous = Height(0);
    for _ in 0..150_000 {
        cluster.run_for(1);
        let height = cluster.get_status(0).finalized_height;
        assert!(height >= previous, "{height} follows {previous}");
        previous = height;
    }
    assert!(
        cluster.get_status(0).durable_height > Height(33),
        "it has jumped"
    );
}

/// Returns a cluster whose validator 0 has just restarted after `absence_ms`, and in which the
/// validators from `first_faulty` on send only the messages that pass `is_sent`.
fn restart_among_faulty_peers(
    validator_count: usize,
    first_faulty: usize,
    absence_ms: u64,
    is_sent: fn(&Message) -> bool,
) -> Cluster {
    let parameters = Parameters {
        block_interval_ms: 100,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(validator_count, parameters);
    (0..validator_count).for_each(|index| cluster.start(index));
    cluster.run_for(500);
    cluster.cut_power(0);
    cluster.run_for(absence_ms);
    cluster.set_filter(move |from, _, message| from < first_faulty || is_sent(message));
    cluster.start(0);
    cluster
}

/// Runs until validator 0 has the blocks that validator 1 has now. Returns the virtual time taken.
fn measure_catch_up_ms(cluster: &mut Cluster) -> u64 {
    let (start_ms, height) = (
        cluster.get_now().unix_ms,
        cluster.get_status(1).durable_height,
    );
    cluster.run_until(|cluster| cluster.get_status(0).durable_height >= height);
    cluster.get_now().unix_ms - start_ms
}

#[test]
fn catch_up_never_waits_for_the_timeout_of_a_silent_peer() {
    for absence_ms in [1000, 3000, 6000] {
        let mut cluster = restart_among_faulty_peers(13, 10, absence_ms, |_| false);
        let duration_ms = measure_catch_up_ms(&mut cluster);
        assert!(
            duration_ms < 1000,
            "absence_ms={absence_ms} duration_ms={duration_ms}"
        );
    }
}

#[test]
fn peers_that_withhold_only_blocks_cause_no_series_of_timeouts() {
    let is_sent = |message: &Message| !matches!(message, Message::BlockChunk(_));
    let mut cluster = restart_among_faulty_peers(31, 21, 12_000, is_sent);
    let duration_ms = measure_catch_up_ms(&mut cluster);
    assert!(duration_ms < 1000, "duration_ms={duration_ms}");
}

#[test]
fn network_height_stays_current_during_a_slow_catch_up() {
    let mut cluster = restart_among_faulty_peers(4, 4, 30_000, |_| true);
    for _ in 0..12 {
        cluster.nodes[0].is_data_held = true;
        cluster.run_for(300);
        cluster.nodes[0].is_data_held = false;
        cluster.run_for(1);
        let (known, actual) = (
            cluster.get_status(0).network_height,
            cluster.get_status(1).durable_height,
        );
        assert!(known.plus(8) >= actual, "known={known} actual={actual}");
    }
}

/// Timeouts grow while the answers are lost, so an open request can have many seconds left.
#[test]
fn download_resumes_within_two_seconds_after_its_answers_were_lost() {
    for outage_ms in [9_000, 13_000, 17_000] {
        let mut cluster = Cluster::start_all(4);
        cluster.set_filter(|_, to, _| to != 0);
        cluster.run_for(8_000);
        let height = cluster.get_status(0).durable_height;
        cluster.set_filter(|_, _, message| !matches!(message, Message::BlockChunk(_)));
        cluster.run_for(outage_ms);
        assert_eq!(cluster.get_status(0).durable_height, height);
        cluster.heal();
        cluster.run_for(2_000);
        assert!(cluster.get_status(0).durable_height > height, "{outage_ms}");
    }
}

/// While no answer arrives, the requests move from peer to peer, and their timeouts grow to 16 s.
#[test]
fn further_peer_is_asked_every_second_while_silent_peers_hold_every_attempt() {
    let mut cluster = Cluster::start_all(31);
    cluster.set_filter(|_, to, _| to != 0);
    cluster.run_for(8_000);
    let height = cluster.get_status(0).durable_height.plus(1);
    let request = Message::GetBlock {
        height,
        position: 0,
    };
    // The adversary picks its ten members as validator 0 asks them, which is its best case.
    let mut silent_peers = Vec::new();
    cluster.set_filter(move |from, to, message| {
        if *message == request && silent_peers.len() < 10 && !silent_peers.contains(&to) {
            silent_peers.push(to);
        }
        !matches!(message, Message::BlockChunk(_)) || !silent_peers.contains(&from)
    });
    let (mut asked_peers, mut wait_ms) = (BTreeSet::new(), 0);
    while cluster.get_status(0).durable_height < height {
        cluster.sent.clear();
        cluster.run_for(100);
        wait_ms += 100;
        for (_, to, message) in &cluster.sent {
            let is_request =
                matches!(message, Message::GetBlock { height: it, .. } if *it == height);
            if is_request && asked_peers.insert(*to) {
                wait_ms = 0;
            }
        }
        assert!(wait_ms <= 1_100, "no peer follows {asked_peers:?}");
    }
    assert!(asked_peers.len() > 10, "{asked_peers:?}");
}

#[test]
fn later_downloads_fill_the_reorder_buffer_while_one_block_is_withheld() {
    let mut cluster = restart_among_faulty_peers(4, 4, 10_000, |_| true);
    let next_height = cluster.get_status(0).durable_height.plus(1);
    cluster.set_filter(move |_, to, message| match message {
        Message::BlockChunk(chunk) => chunk.certified.header.height != next_height,
        Message::Certificate(certificate)
            if let Subject::Stored { height, .. } = certificate.subject =>
        {
            to != 0 || height != next_height
        }
        _ => true,
    });
    cluster.run_for(500);
    let heights = cluster
        .sent
        .iter()
        .filter_map(|(.., message)| match message {
            Message::GetBlock { height, .. } => Some(*height),
            _ => None,
        });
    // 16 downloads run at once, and 48 finished blocks can wait.
    assert_eq!(heights.max(), Some(next_height.plus(16 + 48 - 1)));
}

#[test]
fn request_floods_at_every_source_leave_catch_up_its_share() {
    let mut cluster = Cluster::new(7, Parameters::default());
    (Arc::make_mut(&mut cluster.genesis).change).set_data_budget(16_000_000);
    (1..7).for_each(|index| cluster.start(index));
    order_transfers(&mut cluster, 20);
    cluster.set_filter(|from, _, message| from < 5 || !matches!(message, Message::BlockChunk(_)));
    for time_ms in 0..5000 {
        if time_ms == 2000 {
            cluster.start(0);
        }
        for (from, to) in (5..7).flat_map(|from| (1..5).map(move |to| (from, to))) {
            let (height, position) = (Height(5), 0);
            cluster.inject(from, to, Message::GetBlock { height, position });
            cluster.inject(from, to, Message::ProbeAcknowledgement(u64::MAX));
        }
        cluster.run_for(1);
    }
    assert_eq!(cluster.read_log(0).len(), 20);
}

#[test]
fn durability_catches_up_with_finality_after_lost_stored_votes() {
    let parameters = Parameters {
        block_interval_ms: 100,
        delay_bound_ms: 1000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(4, parameters);
    (0..3).for_each(|index| cluster.start(index));
    cluster.run_until(|cluster| cluster.get_status(0).durable_height > Height(50));
    // Validator 0 gets ahead of the others, whose votes every quorum needs.
    cluster.set_filter(|_, to, message| {
        let is_stored_vote =
            matches!(message, Message::Vote(vote) if vote.subject.get_view().is_none());
        to == 0 || !(is_stored_vote || message.is_about_durable_block())
    });
    cluster.run_for(60_000);
    cluster.heal();
    cluster.run_for(20_000);
    let (transfer, submitted_at) = (cluster.create_transfer(), cluster.get_now().monotonic);
    let ticket = cluster.submit(0, &transfer);
    cluster.wait_for_receipt(ticket);
    assert!((cluster.get_now().monotonic - submitted_at).as_millis() < 3000);
}

#[test]
fn validator_whose_downloads_time_out_pauses_live_data_until_it_has_caught_up() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(4000);
    cluster.set_filter(|_, to, message| to != 3 || message.get_channel() == Channel::Control);
    cluster.measure_receipt_ms(0);
    let has_sent = |cluster: &Cluster, is_paused| {
        (cluster.iter_sent(3)).any(|message| *message == Message::PauseLiveData(is_paused))
    };
    cluster.run_for(6000);
    assert!(has_sent(&cluster, true));
    cluster.run_for(10_000);
    assert!(!has_sent(&cluster, false));
    cluster.heal();
    cluster.run_until(|cluster| has_sent(cluster, false));
    assert!(cluster.get_status(3).durable_height.plus(1) >= cluster.get_status(0).durable_height);
}
