use std::collections::VecDeque;
use std::sync::Arc;

use morrow_core::Status;
use morrow_types::*;

use crate::cluster::Cluster;

fn has_every_block(cluster: &Cluster, index: usize, height: Height) -> bool {
    let reader = &cluster.nodes[index]
        .process
        .as_ref()
        .unwrap()
        .storage
        .reader;
    reader.get_height() >= height && reader.get_missing().is_empty()
}

fn assert_not_current(status: &Status) {
    assert!(
        !status.is_caught_up && status.missing_block_count > 0,
        "{status:?}"
    );
}

pub fn wipe_and_start(cluster: &mut Cluster, index: usize) {
    cluster.cut_power(index);
    cluster.nodes[index].disk.wipe();
    cluster.start(index);
}

/// Returns a cluster whose history is long enough that a wiped validator skips ahead.
fn start_with_long_history(validator_count: usize) -> Cluster {
    let parameters = Parameters {
        transfer_lifetime_ms: 20_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(validator_count, parameters);
    (0..validator_count).for_each(|index| cluster.start(index));
    cluster.run_for(150_000);
    cluster
}

#[test]
fn wiped_or_restored_validator_misses_blocks_until_all_are_synced() {
    let mut cluster = start_with_long_history(4);
    let backup = cluster.nodes[0].disk.take_snapshot();
    for is_wiped in [false, true] {
        cluster.run_for(2500);
        let height = cluster.get_status(1).durable_height;
        cluster.cut_power(0);
        if is_wiped {
            cluster.nodes[0].disk.wipe()
        } else {
            cluster.nodes[0].disk.roll_back(&backup)
        }
        cluster.start(0);
        for step in 0..5000 {
            if !has_every_block(&cluster, 0, height) {
                // The count is positive for a whole lease in any case, but `has_history` follows the disk.
                let status = cluster.get_status(0);
                assert!(
                    !status.has_history && status.missing_block_count > 0,
                    "step {step}"
                );
            }
            cluster.nodes[0].is_data_held = step % 100 != 0;
            cluster.run_for(1);
        }
        assert!(has_every_block(&cluster, 0, height));
        cluster.nodes[0].is_data_held = false;
        cluster.run_until(|cluster| cluster.get_status(0).missing_block_count == 0);
    }
}

/// For one lease after a wipe, the missing count is at least 1 whatever the disk holds.
#[test]
fn unsynced_history_counts_as_missing_after_the_lost_reports_have_expired() {
    let mut cluster = start_with_long_history(4);
    cluster.set_filter(|_, _, message| {
        !matches!(message, Message::BlockChunk(chunk) if chunk.certified.header.height == Height(1))
    });
    wipe_and_start(&mut cluster, 0);
    cluster.run_for(45_500);
    assert_eq!(cluster.get_status(0).missing_block_count, 1);
    let storage = &cluster.nodes[1].process.as_ref().unwrap().storage;
    let chunk = Arc::new(storage.reader.read_chunk(Height(1), 0).unwrap().unwrap());
    cluster.nodes[0].is_data_held = true;
    (1..4).for_each(|from| cluster.inject(from, 0, Message::BlockChunk(chunk.clone())));
    cluster.run_for(100);
    assert_eq!(cluster.get_status(0).missing_block_count, 1);
    cluster.nodes[0].is_data_held = false;
    cluster.run_for(1);
    assert_eq!(cluster.get_status(0).missing_block_count, 0);
}

/// Returns the messages for validator 0, with their senders.
fn list_received(cluster: &Cluster) -> Vec<(usize, Message)> {
    let sent = cluster.sent.iter();
    sent.filter(|(from, to, _)| *from != 0 && to.is_none_or(|to| to == 0))
        .map(|(from, _, message)| (*from, message.clone()))
        .collect()
}

#[test]
fn buffered_messages_after_a_pause_or_partition_are_not_fresh_evidence() {
    for is_paused in [true, false] {
        let mut cluster = Cluster::start_all(4);
        cluster.run_for(2500);
        cluster.sent.clear();
        cluster.set_filter(|_, to, _| to != 0);
        let paused = cluster.nodes[0].process.take_if(|_| is_paused);
        cluster.run_for(8000);
        if is_paused {
            cluster.nodes[0].process = paused;
        }
        let (buffered, height) = (
            list_received(&cluster),
            cluster.get_status(0).durable_height,
        );
        assert_not_current(&cluster.get_status(0));
        for (from, message) in &buffered[..buffered.len() / 2] {
            cluster.inject(*from, 0, message.clone());
            cluster.run_for(1);
            assert_not_current(&cluster.get_status(0));
        }
        assert!(cluster.get_status(0).durable_height > height);
        cluster.heal();
        cluster.run_until(|cluster| cluster.get_status(0).is_caught_up);
    }
}

#[test]
fn validator_behind_a_growing_queue_stops_being_current_within_five_seconds() {
    const STEP_MS: u64 = 50;
    let (mut cluster, mut queue) = (Cluster::start_all(4), VecDeque::new());
    cluster.run_for(2500);
    cluster.set_filter(|_, to, _| to != 0);
    for time_ms in (0..40_000).step_by(STEP_MS as usize) {
        cluster.sent.clear();
        cluster.run_for(STEP_MS);
        queue.push_back(list_received(&cluster));
        let delay_ms = (time_ms / 3).min(9000);
        while queue.len() as u64 * STEP_MS > delay_ms {
            for (from, message) in queue.pop_front().unwrap() {
                cluster.inject(from, 0, message);
            }
        }
        let status = cluster.get_status(0);
        assert!(
            status.is_caught_up || delay_ms > 1500,
            "delay_ms={delay_ms}"
        );
        assert!(
            !status.is_caught_up || delay_ms <= 5000,
            "delay_ms={delay_ms}"
        );
    }
    cluster.heal();
    cluster.run_until(|cluster| cluster.get_status(0).is_caught_up);
}

#[test]
fn false_and_replayed_answers_do_not_make_an_empty_disk_whole() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(2500);
    let replayed = list_received(&cluster);
    cluster.set_filter(|_, to, _| to != 0);
    wipe_and_start(&mut cluster, 0);
    cluster.sent.clear();
    cluster.run_for(1);
    let to_answer = |(_, _, message): &(_, _, Message)| match message {
        Message::HealthQuery { claim, sent_at_ns } => Some(Message::HealthAnswer {
            claim: Arc::default(),
            query_run_id: claim.run_id,
            query_sent_at_ns: *sent_at_ns,
        }),
        _ => None,
    };
    let false_answer = cluster.sent.iter().find_map(to_answer).unwrap();
    (1..3).for_each(|from| cluster.inject(from, 0, false_answer.clone()));
    for (from, mut message) in replayed {
        // The monotonic clock of a new process can repeat the times of the old one.
        if let Message::HealthAnswer {
            query_sent_at_ns, ..
        } = &mut message
        {
            *query_sent_at_ns = cluster.get_now().monotonic.as_nanos() as u64;
            cluster.inject(from, 0, message);
        }
    }
    assert_not_current(&cluster.get_status(0));
    assert!(!cluster.get_status(0).is_network_height_known);
    (3..6).for_each(|from| cluster.inject(from, 0, false_answer.clone()));
    assert!(cluster.get_status(0).is_network_height_known);
}

#[test]
fn healthy_peer_count_follows_a_crash_and_a_wipe() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(1000);
    for _ in 0..3000 {
        cluster.run_for(10);
        let status = cluster.get_status(1);
        assert!(
            status.has_retained_history && status.healthy_peer_count == 6,
            "{status:?}"
        );
    }
    cluster.set_filter(|_, _, message| !matches!(message, Message::BlockChunk(_)));
    wipe_and_start(&mut cluster, 0);
    cluster.run_for(20);
    assert_eq!(cluster.get_status(1).healthy_peer_count, 5);
    assert!(cluster.get_status(1).is_safe_to_stop());
    assert!(!cluster.get_status(0).is_safe_to_stop());
    cluster.cut_power(6);
    cluster.run_for(10_000);
    assert!(!cluster.get_status(1).is_safe_to_stop());
    assert_eq!(cluster.get_status(1).healthy_peer_count, 4);
    cluster.heal();
    cluster.run_until(|cluster| cluster.get_status(1).healthy_peer_count == 5);
    assert!(has_every_block(&cluster, 0, Height(30)));
}

/// Runs for 20 s, in which the validators below `pruner_count` refuse the blocks up to height 40.
pub fn run_with_pruned_history(cluster: &mut Cluster, pruner_count: usize) {
    run_with_refusals(cluster, move |from, height| {
        (from < pruner_count && height <= 40).then_some(0)
    });
}

/// Runs for 20 s. A validator refuses a height if `get_held_height` returns a value for the two.
fn run_with_refusals(
    cluster: &mut Cluster,
    get_held_height: impl Fn(usize, u64) -> Option<u64> + Copy + 'static,
) {
    refuse_blocks_for(cluster, 20_000, get_held_height);
}

fn refuse_blocks_for(
    cluster: &mut Cluster,
    milliseconds: u64,
    get_held_height: impl Fn(usize, u64) -> Option<u64> + Copy + 'static,
) {
    let to_refusal = move |from, message: &Message| {
        let Message::BlockChunk(chunk) = message else {
            return None;
        };
        let height = chunk.certified.header.height;
        let held_height = Height(get_held_height(from, height.0)?);
        Some(Message::BlockUnavailable {
            height,
            held_height,
            last_height: height,
        })
    };
    cluster.set_filter(move |from, _, message| to_refusal(from, message).is_none());
    for _ in 0..milliseconds / 10 {
        cluster.run_for(10);
        for (from, to, message) in std::mem::take(&mut cluster.sent) {
            if let Some(refusal) = to_refusal(from, &message) {
                cluster.inject(from, to.unwrap(), refusal);
            }
        }
    }
}

/// Returns the missing, unavailable and pruned block counts.
fn get_block_counts(cluster: &Cluster, index: usize) -> [u64; 3] {
    let status = cluster.get_status(index);
    [
        status.missing_block_count,
        status.unavailable_block_count,
        status.pruned_block_count,
    ]
}

#[test]
fn needed_validator_that_lags_beyond_the_retention_period_skips_within_two_seconds() {
    let mut cluster = start_with_long_history(4);
    cluster.cut_power(0);
    cluster.run_for(150_000);
    let Height(height) = cluster.get_status(1).durable_height;
    cluster.cut_power(3);
    cluster.start(0);
    cluster.sent.clear();
    refuse_blocks_for(&mut cluster, 2_000, move |from, it| {
        (from > 0 && it < height - 100).then_some(0)
    });
    assert!(cluster.get_status(0).durable_height >= Height(height));
}

#[test]
fn history_that_every_peer_has_pruned_does_not_count_as_missing() {
    let mut cluster = start_with_long_history(7);
    (0..2).for_each(|index| wipe_and_start(&mut cluster, index));
    run_with_pruned_history(&mut cluster, 7);
    // The missing count stays at 1 until the lost reports have expired.
    assert!((0..2).all(|index| get_block_counts(&cluster, index) == [1, 0, 40]));
    for index in 0..2 {
        cluster.run_until(|cluster| cluster.get_status(index).has_retained_history);
        assert_eq!(get_block_counts(&cluster, index), [0, 0, 40]);
        assert!(cluster.get_status(index).has_all_available_blocks());
        let storage = &cluster.nodes[index].process.as_ref().unwrap().storage;
        assert_eq!(
            cluster.get_status(index).unavailable_gaps,
            storage.reader.get_missing()
        );
        let transfer = cluster.create_transfer();
        let ticket = cluster.submit(index, &transfer);
        cluster.wait_for_receipt(ticket);
    }
}

#[test]
fn refused_history_is_fetched_once_a_peer_that_lists_it_can_read_it() {
    let mut cluster = start_with_long_history(4);
    wipe_and_start(&mut cluster, 0);
    run_with_pruned_history(&mut cluster, 4);
    cluster.run_until(|cluster| cluster.get_status(0).has_retained_history);
    // The peers list these blocks, and claim each one that they refuse.
    for _ in 0..45 {
        refuse_blocks_for(&mut cluster, 1_000, |_, it| (it <= 40).then_some(it));
        assert_eq!(get_block_counts(&cluster, 0), [0, 0, 40]);
    }
    cluster.set_filter(|_, _, _| true);
    cluster.run_for(40_000);
    assert_eq!(get_block_counts(&cluster, 0), [0, 0, 0]);
    assert!(has_every_block(&cluster, 0, Height(150)));
}

#[test]
fn history_that_only_a_stopped_peer_holds_stays_missing_until_it_returns() {
    let mut cluster = start_with_long_history(7);
    cluster.cut_power(6);
    wipe_and_start(&mut cluster, 0);
    run_with_pruned_history(&mut cluster, 6);
    assert_eq!(get_block_counts(&cluster, 0), [40, 40, 0]);
    let status = cluster.get_status(0);
    assert!(!status.has_retained_history && status.has_all_available_blocks());
    cluster.start(6);
    run_with_pruned_history(&mut cluster, 6);
    assert_eq!(get_block_counts(&cluster, 0), [0, 0, 0]);
    assert!(has_every_block(&cluster, 0, Height(150)));
}

#[test]
fn blocks_between_the_gaps_of_one_peer_are_fetched() {
    let mut cluster = start_with_long_history(4);
    wipe_and_start(&mut cluster, 0);
    // Validator 1 holds heights 5 to 9 and 20 to 29. It finds 30 to 32 damaged only when it reads them.
    run_with_refusals(&mut cluster, |from, height| match (from, height) {
        (_, 41..) | (1, 5..=9 | 20..=29) => None,
        (1, 30..) => Some(32.min(height - 1)),
        (1, 10..) => Some(9),
        _ => Some(0),
    });
    let storage = &cluster.nodes[0].process.as_ref().unwrap().storage;
    let expected = [(1, 4), (10, 19), (30, 40)].map(|(first, last)| Height(first)..=Height(last));
    assert_eq!(storage.reader.get_missing(), expected);
    assert_eq!(cluster.get_status(0).pruned_block_count, 25);
}

#[test]
fn stopped_or_lying_peer_does_not_keep_a_wiped_validator_out_of_service() {
    for is_stopped in [true, false] {
        let mut cluster = start_with_long_history(7);
        if is_stopped {
            cluster.cut_power(6);
        }
        wipe_and_start(&mut cluster, 0);
        for _ in 0..3 {
            // Validator 6 claims each block that it refuses.
            run_with_refusals(&mut cluster, |from, height| {
                (height <= 40).then_some(if from == 6 { height } else { 0 })
            });
        }
        assert_eq!(get_block_counts(&cluster, 0), [40, 40, 0]);
        assert!((0..2).all(|index| cluster.get_status(index).is_in_service(MemberId(0))));
    }
}

#[test]
fn validator_that_keeps_only_its_vote_log_is_not_whole_for_a_lease() {
    let mut cluster = start_with_long_history(4);
    cluster.cut_power(3);
    let (loss_view, disk) = (cluster.get_status(0).view, &cluster.nodes[3].disk);
    for name in morrow_storage::Disk::list_files(disk).unwrap() {
        if name != "votes.log" {
            morrow_storage::Disk::remove_file(disk, &name).unwrap();
        }
    }
    cluster.start(3);
    cluster.cut_power(3);
    cluster.start(3);
    let lease_views = cluster.network.get_lease_views();
    while cluster.get_status(0).view <= loss_view.plus(lease_views) {
        assert!(!cluster.get_status(3).has_retained_history);
        cluster.run_for(500);
    }
    assert_eq!(
        cluster.get_status(3).voting,
        morrow_core::VotingState::Voting
    );
    cluster.run_until(|cluster| cluster.get_status(3).has_retained_history);
}

/// Validators 0, 1 and 3 are a quorum of signers that never see the durability certificate.
#[test]
fn restarted_validator_lacks_a_block_that_only_an_unreachable_peer_knows_to_be_durable() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3500);
    cluster.set_filter(|_, to, message| {
        let subject = match message {
            Message::Vote(vote) => vote.subject,
            Message::Certificate(certificate) => certificate.subject,
            _ => return true,
        };
        to == 2 || !matches!(subject, Subject::Stored { .. })
    });
    let height = cluster.get_status(2).durable_height.plus(1);
    cluster.run_until(|cluster| cluster.get_status(2).durable_height == height);
    cluster.set_filter(|from, _, message| {
        let is_stored_vote =
            matches!(message, Message::Vote(vote) if matches!(vote.subject, Subject::Stored { .. }));
        from != 2 && !is_stored_vote
    });
    for index in [1, 3] {
        cluster.cut_power(index);
        cluster.start(index);
    }
    for _ in 0..500 {
        cluster.run_for(1);
        assert_not_current(&cluster.get_status(3));
    }
    assert!(cluster.get_status(3).is_network_height_known);
    assert!(!has_every_block(&cluster, 3, height));
    cluster.heal();
    cluster.run_until(|cluster| cluster.get_status(3).missing_block_count == 0);
    assert!(has_every_block(&cluster, 3, height));
}

#[test]
fn stalled_view_does_not_count_the_earlier_vote_of_a_silent_validator() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_until(|cluster| cluster.get_status(0).durable_height == Height(3));
    let leader = cluster.get_status(0).leader.unwrap().as_usize();
    let [observer, silent, crashed] = [1, 2, 3].map(|offset| (leader + offset) % 4);
    cluster.cut_power(crashed);
    // The observer gets no proposal, so the view needs a nullify vote after each notarize vote.
    cluster.set_filter(move |_, to, message| to != observer || matches!(message, Message::Vote(_)));
    cluster.run_until(|cluster| cluster.get_status(observer).peers[silent].has_voted);
    let view = cluster.get_status(observer).view;
    cluster.cut_power(silent);
    cluster.run_for(20_000);
    let status = cluster.get_status(observer);
    assert_eq!(status.view, view);
    assert!(status.peers[leader].has_voted && !status.peers[silent].has_voted);
}

#[test]
fn slow_validator_completes_quorums_only_while_it_is_needed() {
    let mut cluster = Cluster::start_all(4);
    cluster.nodes[2].log_sync_time = std::time::Duration::from_millis(60);
    let get_counts = |cluster: &Cluster| {
        [0, 1, 2, 3].map(|index| cluster.get_status(0).peers[index].quorum_completion_count)
    };
    cluster.run_for(10_000);
    let before = get_counts(&cluster);
    assert!(before[2] * 2 < before.iter().sum(), "{before:?}");
    cluster.cut_power(3);
    cluster.run_for(10_000);
    let after = get_counts(&cluster);
    let total = after.iter().sum::<u64>() - before.iter().sum::<u64>();
    assert!((after[2] - before[2]) * 2 > total, "{before:?} {after:?}");
}
