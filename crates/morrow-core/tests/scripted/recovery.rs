//! More than f validators lose state.

use std::ops::Range;
use std::sync::Arc;

use morrow_core::{Event, Input, Sender, VotingState};
use morrow_storage::{BlockReader, Disk, MemoryDisk, VoteLog};
use morrow_types::*;

use crate::cluster::Cluster;

const VOTE_LOG_NAME: &str = "votes.log";
/// More than the duplicate window of `start_cluster`, plus 32 blocks.
const JUMP_DISTANCE_MS: u64 = 90_000;

fn start_cluster() -> Cluster {
    start_validators(4)
}

fn start_validators(count: usize) -> Cluster {
    let parameters = Parameters {
        transfer_lifetime_ms: 10_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(count, parameters);
    (0..count).for_each(|index| cluster.start(index));
    cluster.run_for(2500);
    cluster
}

fn order_transfer(cluster: &mut Cluster) -> Receipt {
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(1, &transfer);
    let receipt = cluster.wait_for_receipt(ticket);
    cluster.run_for(200);
    receipt
}

fn stop_all(cluster: &mut Cluster) {
    (0..cluster.nodes.len()).for_each(|index| cluster.cut_power(index));
    // Drops the messages in flight.
    cluster.run_for(100);
}

fn take_backups(cluster: &Cluster) -> Vec<MemoryDisk> {
    Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.take_snapshot()))
}

fn restore_backups(cluster: &mut Cluster, backups: &[MemoryDisk]) {
    stop_all(cluster);
    for (node, backup) in cluster.nodes.iter().zip(backups) {
        node.disk.roll_back(backup);
        VoteLog::mark_lost(node.disk.clone()).unwrap();
    }
}

fn accept_lost_votes(cluster: &mut Cluster, indexes: Range<usize>, discard_height: Option<Height>) {
    for index in indexes {
        cluster.cut_power(index);
        let node = &mut cluster.nodes[index];
        (node.accepts_lost_votes, node.discard_height) = (true, discard_height);
        cluster.start(index);
        let node = &mut cluster.nodes[index];
        (node.accepts_lost_votes, node.discard_height) = (false, None);
    }
}

/// Returns the receipt of a new transfer.
fn wait_for_new_blocks(cluster: &mut Cluster) -> Receipt {
    let start_ms = cluster.get_now().unix_ms;
    cluster.run_until(|cluster| {
        cluster.nodes[1].events.iter().rev().take(50).any(
            |event| matches!(event, Event::Sequenced { header, .. } if header.timestamp_ms > start_ms),
        )
    });
    cluster.run_for(500);
    order_transfer(cluster)
}

fn has_diverged(cluster: &Cluster, index: usize) -> bool {
    (cluster.nodes[index].events.iter()).any(|event| matches!(event, Event::Diverged { .. }))
}

/// Validators 0 to 2 resume from backups of `age_ms`. Validator 3 is down, with its current disk.
fn abandon_branch(age_ms: u64) -> (Cluster, Receipt) {
    abandon_branch_of_last(4, age_ms)
}

fn abandon_branch_of_last(validator_count: usize, age_ms: u64) -> (Cluster, Receipt) {
    let mut cluster = start_validators(validator_count);
    let backups = take_backups(&cluster);
    cluster.run_for(age_ms);
    restore_backups(&mut cluster, &backups[..validator_count - 1]);
    accept_lost_votes(&mut cluster, 0..validator_count - 1, None);
    let receipt = wait_for_new_blocks(&mut cluster);
    (cluster, receipt)
}

#[test]
fn blocks_resume_if_every_vote_log_ends_below_them() {
    for has_survivor in [true, false] {
        let mut cluster = start_cluster();
        cluster.cut_power(0);
        cluster.run_for(5000);
        let before = order_transfer(&mut cluster);
        stop_all(&mut cluster);
        // Validator 3 stays down, so the survivor must join the recovery without a flag.
        let lost_indexes = usize::from(has_survivor)..3;
        for node in &cluster.nodes[lost_indexes.clone()] {
            node.disk.remove_file(VOTE_LOG_NAME).unwrap();
            node.disk.sync_directory().unwrap();
        }
        cluster.start(0);
        accept_lost_votes(&mut cluster, lost_indexes, None);
        let after = wait_for_new_blocks(&mut cluster);
        assert_eq!(cluster.read_log(0), [before.transfer, after.transfer]);
        assert_eq!(cluster.get_status(0).offenders, []);
    }
}

/// The survivor has sequenced an acknowledged block without its certificate, and holds later
/// finalizations without their proposals.
#[test]
fn finalized_blocks_without_data_are_reported_and_discarded_only_on_request() {
    let mut cluster = start_cluster();
    let proves_durability = |message: &Message| {
        message.is_about_durable_block()
            || matches!(message, Message::Vote(vote) if vote.subject.get_view().is_none())
    };
    cluster.set_filter(move |_, to, message| to != 0 || !proves_durability(message));
    let before = order_transfer(&mut cluster);
    let height = cluster.get_status(0).finalized_height;
    assert!(cluster.get_status(0).durable_height < height);
    cluster.set_filter(move |_, to, message| {
        to != 0 || (matches!(message, Message::Certificate(_)) && !proves_durability(message))
    });
    order_transfer(&mut cluster);
    cluster.run_for(3000);
    stop_all(&mut cluster);
    cluster.heal();
    (1..4).for_each(|index| cluster.nodes[index].disk.wipe());
    cluster.start(0);
    accept_lost_votes(&mut cluster, 1..4, None);
    cluster.run_for(20_000);
    for status in (0..4).map(|index| cluster.get_status(index)) {
        assert_eq!(status.durable_height, height);
        assert!(status.missing_finalized_view.is_some());
    }

    accept_lost_votes(&mut cluster, 0..4, Some(height.minus(1)));
    cluster.run_for(20_000);
    assert_eq!(cluster.get_status(1).durable_height, height);
    accept_lost_votes(&mut cluster, 0..4, Some(height));
    let after = wait_for_new_blocks(&mut cluster);
    assert_eq!(cluster.read_log(0), [before.transfer, after.transfer]);
}

/// Validator 3 sends every certificate that it has ever held.
fn replay_certificates(cluster: &mut Cluster) {
    let subjects = cluster.list_certified(3);
    for subject in subjects.iter().rev() {
        let message = Message::Certificate(cluster.certify(*subject));
        (0..3).for_each(|to| cluster.inject(3, to, message.clone()));
    }
}

/// `from` sends the last header on the disk of validator 3.
fn replay_header(cluster: &mut Cluster, from: usize, recipients: Range<usize>) {
    let reader = morrow_storage::open_reader(cluster.nodes[3].disk.clone(), &cluster.network);
    let reader = reader.unwrap();
    let chunk = reader.read_chunk(reader.get_height(), 0).unwrap().unwrap();
    let header = Arc::new(Checkpoint {
        certified: chunk.certified,
        lane_indexes: chunk.lane_indexes,
    });
    recipients.for_each(|to| cluster.inject(from, to, Message::DurableHeader(header.clone())));
}

/// Validator 2 is hostile, and validator 3 has missed the latest recovery.
#[test]
fn abandoned_branch_with_2f_reporters_neither_stops_a_validator_nor_blocks_its_downloads() {
    for mut cluster in [abandon_branch(10_000).0, restore_twice_and_replay()] {
        cluster.cut_power(3);
        let receipt = order_transfer(&mut cluster);
        cluster.set_filter(|from, _, message| {
            from != 2 || !matches!(message, Message::DurableHeader(_))
        });
        let subject = Subject::Nullify {
            view: cluster.get_status(0).view.plus(1000),
        };
        for from in [2, 3] {
            replay_header(&mut cluster, from, 0..2);
            cluster.inject(from, 0, Message::Certificate(cluster.certify(subject)));
        }
        cluster.handle(0, Input::BlockDamaged(receipt.certified.header.height));
        cluster.run_for(5000);
        assert!(!has_diverged(&cluster, 0) && !has_diverged(&cluster, 1));
        assert!(!cluster.list_certified(0).contains(&subject));
        cluster.sent.clear();
        cluster.run_for(10_000);
        assert!(!(cluster.sent.iter()).any(|it| matches!(it, (0, _, Message::GetBlock { .. }))));
    }
}

#[test]
fn replayed_certificates_of_an_abandoned_branch_change_nothing() {
    let (mut cluster, first) = abandon_branch(JUMP_DISTANCE_MS);
    replay_certificates(&mut cluster);
    replay_header(&mut cluster, 3, 0..3);
    cluster.run_for(5000);
    let second = order_transfer(&mut cluster);
    assert_eq!(cluster.read_log(0), [first.transfer, second.transfer]);
    assert!(!(0..3).any(|index| has_diverged(&cluster, index)));
}

#[test]
fn abandoned_durability_certificate_in_a_restart_answer_changes_nothing() {
    let (mut cluster, _) = abandon_branch(30_000);
    for subject in cluster.list_certified(3) {
        let answer = RestartAnswer {
            nonce: [0; 16],
            is_recovering: false,
            has_copied_log: false,
            certificate: Some(cluster.certify(subject)),
            vote: None,
        };
        cluster.inject(3, 0, Message::RestartAnswer(Arc::new(answer)));
    }
    cluster.run_for(5000);
    assert!(!has_diverged(&cluster, 0));
    assert!(cluster.get_status(0).is_caught_up);
}

#[test]
fn handover_of_one_member_does_not_end_a_recovered_epoch() {
    let (mut cluster, receipt) = abandon_branch(10_000);
    offer_abandoned_handover(&mut cluster, &receipt);
    order_transfer(&mut cluster);
}

/// The last validator offers a handover that lists no recovery, which validator 0 must refuse.
fn offer_abandoned_handover(cluster: &mut Cluster, receipt: &Receipt) {
    let source = cluster.nodes.len() - 1;
    cluster.sent.clear();
    let configuration = Arc::new(Configuration {
        change: cluster.genesis.create_change(),
        threshold: cluster.genesis.threshold.clone(),
    });
    let lane_indexes = vec![get_base_index(1); cluster.nodes.len()];
    let header = LogHeader {
        height: Height(1000),
        view: View::from_epoch(1),
        proposal: configuration.compute_digest(),
        lanes_digest: hash_lane_indexes(&lane_indexes),
        ..receipt.certified.header
    };
    let certificate = cluster.certify(header.to_subject()).signature.vote;
    let handover = Handover {
        certified: CertifiedHeader {
            header,
            certificate,
        },
        lane_indexes,
        configuration,
        earlier_links: Vec::new(),
    };
    for message in [
        Message::Heartbeat(Progress::default()),
        Message::Handover(Arc::new(handover)),
    ] {
        let from = Sender::from(&cluster.genesis.change.members[source]);
        let message = Envelope::new(1, message);
        cluster.handle(0, Input::Message { from, message });
        cluster.run_for(500);
    }
    assert!(
        cluster
            .sent
            .contains(&(0, Some(source), Message::GetHandover))
    );
    assert_eq!(cluster.get_status(0).epoch, 0);
}

/// The rollback reuses views, as two branches do in an epoch after the recovery.
#[test]
fn recorded_recovery_protects_views_that_both_branches_use() {
    let mut cluster = start_cluster();
    for node in &mut cluster.nodes[..2] {
        let vote_log = &mut node.process.as_mut().unwrap().storage.vote_log;
        vote_log.append(&LogRecord::Recovery).unwrap();
        vote_log.sync().unwrap();
    }
    let backups = take_backups(&cluster);
    cluster.run_for(30_000);
    stop_all(&mut cluster);
    for (index, backup) in backups[..3].iter().enumerate() {
        cluster.nodes[index].disk.roll_back(backup);
        cluster.start(index);
    }
    cluster.run_for(10_000);
    cluster.set_filter(|from, _, message| {
        from != 3
            || message.is_about_durable_block()
            || matches!(message, Message::HealthQuery { .. })
    });
    cluster.start(3);
    cluster.run_for(30_000);
    assert!(has_diverged(&cluster, 3));
    assert!(!(0..3).any(|index| has_diverged(&cluster, index)));
    order_transfer(&mut cluster);
}

#[test]
fn validator_that_missed_a_recovery_passes_a_pruned_gap() {
    let (mut cluster, _) = abandon_branch(0);
    cluster.run_for(JUMP_DISTANCE_MS);
    cluster.start(3);
    let next_height = cluster.get_status(3).durable_height.plus(1);
    cluster.set_filter(move |_, _, message| {
        !matches!(message, Message::GetBlock { height, .. } if *height == next_height)
    });
    cluster.run_for(120_000);
    assert!(cluster.get_status(3).is_caught_up);
    assert!(!has_diverged(&cluster, 3));
}

#[test]
fn abandoned_block_with_a_later_timestamp_stops_no_recovered_validator() {
    let mut cluster = start_cluster();
    let backups = take_backups(&cluster);
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.clock_error_ms = 25_000);
    cluster.run_for(2000);
    stop_all(&mut cluster);
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.clock_error_ms = 0);
    restore_backups(&mut cluster, &backups[..3]);
    accept_lost_votes(&mut cluster, 0..3, None);
    cluster.run_for(12_000);
    cluster.start(3);
    cluster.run_for(1000);
    assert!(has_diverged(&cluster, 3));
    assert!(!cluster.get_status(3).is_caught_up);
    cluster.run_for(9000);
    assert!(!(0..3).any(|index| has_diverged(&cluster, index)));
    order_transfer(&mut cluster);
}

#[test]
fn longer_abandoned_branch_stops_only_its_holder() {
    let (mut cluster, first) = abandon_branch(JUMP_DISTANCE_MS);
    cluster.start(3);
    cluster.run_for(5000);
    let diverged = Vec::from_iter((0..4).filter(|index| has_diverged(&cluster, *index)));
    assert_eq!(diverged, [3]);
    let second = order_transfer(&mut cluster);
    assert_eq!(cluster.read_log(0), [first.transfer, second.transfer]);
}

#[test]
fn holder_of_an_abandoned_branch_never_jumps_to_the_current_one() {
    for is_pruned in [false, true] {
        let (mut cluster, _) = abandon_branch(10_000);
        cluster.run_for(JUMP_DISTANCE_MS + 10_000);
        cluster.start(3);
        let height = cluster.get_status(3).durable_height;
        cluster.set_filter(move |_, _, message| match message {
            Message::BlockChunk(chunk) if is_pruned => {
                chunk.certified.header.height > height.plus(1)
            }
            _ => true,
        });
        cluster.run_for(if is_pruned { 120_000 } else { 5000 });
        assert!(has_diverged(&cluster, 3));
        assert_eq!(cluster.get_status(3).durable_height, height);
    }
}

/// Undeclared rollbacks of a quorum fork the log without a recovery view.
fn fork_without_recovery() -> Cluster {
    let mut cluster = start_cluster();
    let backups = take_backups(&cluster);
    order_transfer(&mut cluster);
    stop_all(&mut cluster);
    for (index, backup) in backups.iter().enumerate().take(3) {
        cluster.nodes[index].disk.roll_back(backup);
        cluster.start(index);
    }
    cluster.run_for(JUMP_DISTANCE_MS);
    cluster
}

/// Validator 0 lacks the blocks up to `last_missing_height`, and reaches only the hostile validator 2.
#[test]
fn restarted_backfill_follows_the_hash_chain_past_an_unrecorded_fork() {
    for missing_count in [0, 1, 5] {
        let mut cluster = fork_without_recovery();
        let disk = cluster.nodes[3].disk.clone();
        let abandoned = morrow_storage::open_reader(disk, &cluster.network).unwrap();
        let height = abandoned.get_height();
        let last_missing_height = height.plus(missing_count);
        cluster.cut_power(0);
        cluster.nodes[0].disk.wipe();
        cluster.set_filter(move |_, _, message| {
            !matches!(message, Message::GetBlock { height, .. } if *height <= last_missing_height)
        });
        cluster.start(0);
        cluster.run_until(|cluster| read_header(cluster, 0, last_missing_height.plus(1)).is_some());
        cluster.cut_power(0);
        cluster.set_filter(|from, to, _| from != 0 && to != 0);
        cluster.start(0);
        let refusal = Message::BlockUnavailable {
            height: last_missing_height,
            held_height: height,
            last_height: cluster.get_status(2).durable_height,
        };
        for _ in 0..3 {
            serve_abandoned_blocks(&mut cluster, 0, &abandoned);
            cluster.inject(2, 0, refusal.clone());
        }
        assert_eq!(read_header(&cluster, 0, height), None);
        cluster.heal();
        cluster.run_until(|cluster| {
            read_header(cluster, 0, height) == read_header(cluster, 1, height)
        });
    }
}

/// No running validator supplies the successor of the abandoned block, so nothing names its digest.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_backfill_below_a_lost_block_stores_no_block_of_an_unrecorded_fork() {
    let mut cluster = fork_without_recovery();
    let disk = cluster.nodes[3].disk.clone();
    let abandoned = morrow_storage::open_reader(disk, &cluster.network).unwrap();
    let height = abandoned.get_height();
    cluster.cut_power(0);
    cluster.nodes[0].disk.wipe();
    cluster.set_filter(move |_, _, message| {
        !matches!(message, Message::GetBlock { height: other, .. } if *other <= height.plus(1))
    });
    cluster.start(0);
    cluster.run_until(|cluster| read_header(cluster, 0, height.plus(2)).is_some());
    let refusal = Message::BlockUnavailable {
        height: height.plus(1),
        held_height: height,
        last_height: cluster.get_status(1).durable_height,
    };
    let chunk = Arc::new(abandoned.read_chunk(height, 0).unwrap().unwrap());
    for _ in 0..2000 {
        cluster.run_for(10);
        (1..3).for_each(|from| cluster.inject(from, 0, refusal.clone()));
        cluster.inject(2, 0, Message::BlockChunk(Arc::clone(&chunk)));
    }
    let expected = read_header(&cluster, 1, height);
    let stored = read_header(&cluster, 0, height);
    assert!(stored.is_none() || stored == expected, "known issue");
}

#[test]
fn repair_follows_the_hash_chain_past_an_unrecorded_fork() {
    let mut cluster = fork_without_recovery();
    let disk = cluster.nodes[3].disk.clone();
    let abandoned = morrow_storage::open_reader(disk, &cluster.network).unwrap();
    let height = abandoned.get_height();
    let reader = &cluster.nodes[0].process.as_ref().unwrap().storage.reader;
    let digest = reader.read_required_digest(height).unwrap();
    cluster.set_filter(|_, _, message| !matches!(message, Message::BlockChunk(_)));
    cluster.handle(0, Input::RequiredDigest(height, digest));
    cluster.handle(0, Input::BlockDamaged(height));
    serve_abandoned_blocks(&mut cluster, 0, &abandoned);
    assert_eq!(cluster.get_status(0).missing_block_count, 1);
}

#[test]
fn next_block_must_extend_the_log_before_a_jump() {
    let mut cluster = fork_without_recovery();
    cluster.start(3);
    let height = cluster.get_status(3).durable_height;
    cluster.run_until(|cluster| has_diverged(cluster, 3));
    assert_eq!(cluster.get_status(3).durable_height, height);
}

/// For 20 s, validator 2 answers `requester` from `abandoned`, and sooner than any other peer.
fn serve_abandoned_blocks(cluster: &mut Cluster, requester: usize, abandoned: &BlockReader) {
    for _ in 0..20_000 {
        cluster.run_for(1);
        for (from, to, message) in std::mem::take(&mut cluster.sent) {
            if let Message::GetBlock { height, position } = message
                && (from, to) == (requester, Some(2))
                && let Some(chunk) = abandoned.read_chunk(height, position).unwrap()
            {
                cluster.inject(2, requester, Message::BlockChunk(Arc::new(chunk)));
            }
        }
    }
}

#[test]
fn backfill_takes_no_block_of_an_abandoned_branch() {
    let (mut cluster, receipt) = abandon_branch(30_000);
    let disk = cluster.nodes[3].disk.take_snapshot();
    let abandoned = morrow_storage::open_reader(disk, &cluster.network).unwrap();
    cluster.run_for(JUMP_DISTANCE_MS + 30_000);
    cluster.nodes[3].disk.wipe();
    cluster.start(3);
    serve_abandoned_blocks(&mut cluster, 3, &abandoned);
    for height in (1..=abandoned.get_height().0).map(Height) {
        assert_eq!(
            read_header(&cluster, 3, height),
            read_header(&cluster, 0, height)
        );
    }
    assert_eq!(cluster.read_log(3), [receipt.transfer]);
    assert_eq!(cluster.get_status(3).voting, VotingState::Voting);
}

fn repair_from_abandoned_branch(block_age_ms: u64) {
    let (mut cluster, receipt) = abandon_branch(30_000);
    cluster.run_for(block_age_ms);
    let disk = cluster.nodes[3].disk.clone();
    let abandoned = morrow_storage::open_reader(disk, &cluster.network).unwrap();
    let height = receipt.certified.header.height;
    cluster.set_filter(|_, _, message| !matches!(message, Message::BlockChunk(_)));
    cluster.handle(0, Input::BlockDamaged(height));
    serve_abandoned_blocks(&mut cluster, 0, &abandoned);
    assert_eq!(cluster.read_log(0), [receipt.transfer]);
}

#[test]
fn repair_of_the_last_block_ignores_an_abandoned_branch() {
    repair_from_abandoned_branch(0);
}

#[test]
fn repair_stores_no_block_of_an_abandoned_branch() {
    repair_from_abandoned_branch(3000);
}

/// Validator 3 is down, with the log of the first restore.
fn restore_twice() -> Cluster {
    let mut cluster = start_cluster();
    let backups = take_backups(&cluster);
    for (validator_count, duration_ms) in [(4, 20_000), (3, 0)] {
        restore_backups(&mut cluster, &backups[..validator_count]);
        accept_lost_votes(&mut cluster, 0..validator_count, None);
        wait_for_new_blocks(&mut cluster);
        cluster.run_for(duration_ms);
    }
    cluster
}

fn restore_twice_and_replay() -> Cluster {
    let mut cluster = restore_twice();
    replay_certificates(&mut cluster);
    cluster.start(3);
    cluster.run_for(5000);
    let diverged = Vec::from_iter((0..4).filter(|index| has_diverged(&cluster, *index)));
    assert_eq!(diverged, [3]);
    cluster
}

#[test]
fn log_of_an_earlier_restore_stops_only_its_holder() {
    let mut cluster = restore_twice_and_replay();
    let height = cluster.get_status(0).durable_height;
    cluster.cut_power(3);
    accept_lost_votes(&mut cluster, 0..3, Some(height));
    wait_for_new_blocks(&mut cluster);
}

#[test]
fn second_restore_of_one_backup_survives_a_replay() {
    let mut cluster = restore_twice_and_replay();
    for _ in 0..100 {
        replay_certificates(&mut cluster);
        cluster.run_for(250);
    }
    assert_eq!(cluster.get_status(0).missing_finalized_view, None);
    order_transfer(&mut cluster);
}

#[test]
fn replayed_vote_of_an_earlier_restore_causes_no_state_loss() {
    let mut cluster = restore_twice_and_replay();
    let view = cluster.get_status(0).view.plus(5);
    let vote = cluster.sign_vote(0, Subject::Nullify { view });
    let answer = (cluster.sent.iter().rev()).find_map(|sent| match sent {
        (_, Some(0), Message::RestartAnswer(answer)) => Some(RestartAnswer {
            vote: Some(vote.clone()),
            ..RestartAnswer::clone(answer)
        }),
        _ => None,
    });
    let message = Message::RestartAnswer(Arc::new(answer.unwrap()));
    cluster.inject(3, 0, message.clone());
    assert_eq!(cluster.get_status(0).voting, VotingState::Voting);
    cluster.inject(2, 0, message);
    assert_ne!(cluster.get_status(0).voting, VotingState::Voting);
}

/// Validator 0 alone gets votes and certificates before each power cut.
#[test]
fn recovered_network_resumes_from_certificates_that_one_validator_holds() {
    let (mut cluster, _) = abandon_branch(3000);
    for delay_ms in (0..1000).step_by(125) {
        cluster.run_for(delay_ms);
        cluster.set_filter(|_, to, message| {
            to == 0 || !matches!(message, Message::Vote(_) | Message::Certificate(_))
        });
        cluster.run_for(3000);
        stop_all(&mut cluster);
        cluster.heal();
        (0..3).for_each(|index| cluster.start(index));
        wait_for_new_blocks(&mut cluster);
    }
}

/// For `isolation_ms`, the wiped validator 0 reaches only the holder of the abandoned branch.
fn wipe_beside_abandoned_branch(isolation_ms: u64) -> (Cluster, Receipt) {
    let (mut cluster, receipt) = abandon_branch_of_last(7, 30_000);
    cluster.cut_power(0);
    cluster.nodes[0].disk.wipe();
    cluster.set_filter(|from, to, _| [0, 6].contains(&from) == [0, 6].contains(&to));
    cluster.start(6);
    cluster.start(0);
    cluster.run_for(isolation_ms);
    cluster.set_filter(|from, to, _| to != 6 || from == 0);
    cluster.run_for(10_000);
    (cluster, receipt)
}

/// Validator 0 keeps running, so it makes no survey before it follows validator 6.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_validator_that_is_cut_off_during_a_recovery_takes_no_abandoned_block() {
    let mut cluster = start_validators(7);
    cluster.set_filter(|from, to, _| from != 0 && to != 0);
    cluster.run_for(5000);
    let backups = take_backups(&cluster);
    let kept_height = cluster.get_status(1).durable_height;
    cluster.run_for(20_000);
    cluster.set_filter(|from, to, _| ![from, to].iter().any(|it| [0, 6].contains(it)));
    (1..6).for_each(|index| cluster.cut_power(index));
    cluster.run_for(100);
    for (node, backup) in cluster.nodes.iter().zip(&backups).take(6).skip(1) {
        node.disk.roll_back(backup);
        VoteLog::mark_lost(node.disk.clone()).unwrap();
    }
    accept_lost_votes(&mut cluster, 1..6, None);
    wait_for_new_blocks(&mut cluster);
    cluster.set_filter(|from, to, _| [0, 6].contains(&from) == [0, 6].contains(&to));
    cluster.run_for(10_000);
    let height = kept_height.plus(5);
    let stored = read_header(&cluster, 0, height);
    let expected = read_header(&cluster, 1, height).unwrap();
    assert!(stored.is_none_or(|it| it == expected), "known issue");
}

#[test]
fn isolated_validator_does_not_follow_an_abandoned_branch() {
    let (cluster, receipt) = wipe_beside_abandoned_branch(10_000);
    assert!(!has_diverged(&cluster, 0));
    assert_eq!(cluster.read_log(0), [receipt.transfer]);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_replayed_vote_makes_a_starting_validator_recover() {
    let mut cluster = restore_twice_and_replay();
    let old_votes = cluster.list_votes(0).into_iter();
    let subject = old_votes.max_by_key(Subject::get_view).unwrap();
    stop_all(&mut cluster);
    cluster.start(0);
    cluster.run_for(10);
    let nonce = (cluster.sent.iter().rev()).find_map(|sent| match sent {
        (0, _, Message::RestartQuery { nonce }) => Some(*nonce),
        _ => None,
    });
    let answer = RestartAnswer {
        nonce: nonce.unwrap(),
        is_recovering: false,
        has_copied_log: false,
        certificate: None,
        vote: Some(cluster.sign_vote(0, subject)),
    };
    cluster.inject(3, 0, Message::RestartAnswer(Arc::new(answer)));
    let state = cluster.get_status(0).voting;
    assert!(matches!(state, VotingState::Starting { .. }), "known issue");
}

/// Validator 2 is hostile. Validator 3 returns, and its certificates arrive before its header.
/// Returns whether blocks continue.
fn replay_with_returning_witness(mut cluster: Cluster) -> bool {
    for subject in cluster.list_certified(3) {
        let message = Message::Certificate(cluster.certify(subject));
        for (from, to) in [(2, 0), (3, 0), (2, 1), (3, 1)] {
            cluster.inject(from, to, message.clone());
        }
    }
    replay_header(&mut cluster, 3, 0..3);
    cluster.run_for(10_000);
    let height = cluster.get_status(0).durable_height;
    cluster.run_for(60_000);
    cluster.get_status(0).durable_height > height
}

#[test]
fn returning_validator_is_no_witness_before_its_header() {
    assert!(replay_with_returning_witness(restore_twice()));
}

/// Validator 3 has the certificates of the abandoned branch and none of its blocks.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_returning_validator_without_abandoned_blocks_is_no_witness() {
    let cluster = restore_twice();
    let backups = take_backups(&start_cluster());
    cluster.nodes[3].disk.roll_back(&backups[3]);
    assert!(replay_with_returning_witness(cluster), "known issue");
}

#[test]
fn wiped_validator_does_not_follow_its_first_peer_to_an_abandoned_branch() {
    let (cluster, receipt) = wipe_beside_abandoned_branch(500);
    assert!(!has_diverged(&cluster, 0));
    assert_eq!(cluster.read_log(0), [receipt.transfer]);
    assert!(cluster.get_status(0).is_caught_up);
}

#[test]
fn wiped_validator_between_f_peers_of_each_branch_takes_the_current_one() {
    let clusters = [
        (abandon_branch(30_000).0, 10_000),
        (restore_twice_and_replay(), 500),
    ];
    for (mut cluster, pause_ms) in clusters {
        for index in [2, 3] {
            cluster.cut_power(index);
        }
        cluster.nodes[2].disk.wipe();
        cluster.set_filter(|from, to, message| match (from, message) {
            (0, Message::BlockChunk(_)) => false,
            _ => from != 1 && to != 1,
        });
        cluster.start(3);
        cluster.start(2);
        cluster.run_for(pause_ms);
        cluster.cut_power(3);
        cluster.heal();
        cluster.run_for(10_000);
        assert!(!(0..3).any(|index| has_diverged(&cluster, index)));
        assert_eq!(cluster.read_log(2), cluster.read_log(0));
    }
}

#[test]
fn wiped_validator_takes_no_abandoned_handover() {
    let (mut cluster, receipt) = abandon_branch_of_last(7, 3000);
    cluster.cut_power(0);
    cluster.nodes[0].disk.wipe();
    cluster.set_filter(|_, to, _| to != 0);
    cluster.start(0);
    offer_abandoned_handover(&mut cluster, &receipt);
    cluster.set_filter(|_, _, message| !matches!(message, Message::BlockChunk(_)));
    cluster.run_for(10_000);
    offer_abandoned_handover(&mut cluster, &receipt);
}

/// Stops validator `index`, whose next start finds a copy of its closed vote log.
fn stop_and_copy(cluster: &mut Cluster, index: usize) {
    let storage = &mut cluster.nodes[index].process.as_mut().unwrap().storage;
    storage.data_log.sync().unwrap();
    storage.vote_log.append(&LogRecord::CopiedLog).unwrap();
    storage.vote_log.close().unwrap();
    cluster.cut_power(index);
}

#[test]
fn copied_network_resumes_without_a_flag_or_a_loss() {
    let (mut cluster, mut transfers) = (start_cluster(), Vec::new());
    for (copy_count, stop_gap_ms) in [(4, 0), (2, 3000), (3, 407), (4, 815), (4, 275)] {
        transfers.push(wait_for_new_blocks(&mut cluster).transfer);
        for index in 0..copy_count {
            stop_and_copy(&mut cluster, index);
            cluster.run_for(stop_gap_ms);
        }
        (0..copy_count).for_each(|index| cluster.start(index));
    }
    transfers.push(wait_for_new_blocks(&mut cluster).transfer);
    for index in 0..4 {
        assert_eq!(cluster.read_log(index), transfers);
        let votes = cluster.list_votes(index);
        assert!(!(votes.iter()).any(|vote| votes.iter().any(|it| it.conflicts_with(vote))));
    }
}

/// Moves the validators below `count`, and runs until they all abstain.
fn start_abstentions(cluster: &mut Cluster, count: usize) {
    (0..count).for_each(|index| stop_and_copy(cluster, index));
    (0..count).for_each(|index| cluster.start(index));
    cluster.run_until(|cluster| {
        (0..count).all(|it| {
            matches!(
                cluster.get_status(it).voting,
                VotingState::Abstaining { .. }
            )
        })
    });
}

#[test]
fn blocks_resume_after_a_move_while_f_moved_validators_abstain() {
    for (validator_count, fault_count) in [(4, 1), (7, 2), (9, 2)] {
        let mut cluster = start_validators(validator_count);
        let mut transfers = vec![order_transfer(&mut cluster).transfer];
        for downtime_ms in [0, 20_000] {
            start_abstentions(&mut cluster, fault_count);
            stop_and_copy(&mut cluster, fault_count);
            cluster.run_for(downtime_ms);
            cluster.start(fault_count);
            transfers.push(wait_for_new_blocks(&mut cluster).transfer);
        }
        for index in 0..validator_count {
            assert_eq!(cluster.read_log(index), transfers);
            let votes = cluster.list_votes(index);
            assert!(!(votes.iter()).any(|vote| votes.iter().any(|it| it.conflicts_with(vote))));
        }
    }
}

#[test]
fn blocks_resume_after_moves_beside_a_restarted_or_wiped_validator_that_abstains() {
    for (is_wiped, last_index) in [(false, 2), (false, 1), (true, 2), (true, 1)] {
        let mut cluster = start_cluster();
        let mut transfers = vec![order_transfer(&mut cluster).transfer];
        stop_and_copy(&mut cluster, 0);
        if is_wiped {
            cluster.nodes[0].disk.wipe();
        }
        cluster.start(0);
        cluster.run_until(|it| matches!(it.get_status(0).voting, VotingState::Abstaining { .. }));
        (1..=last_index).for_each(|index| stop_and_copy(&mut cluster, index));
        cluster.run_for(3000);
        cluster.cut_power(0);
        (0..=last_index).for_each(|index| cluster.start(index));
        transfers.push(wait_for_new_blocks(&mut cluster).transfer);
        for index in 0..4 {
            assert_eq!(cluster.read_log(index), transfers);
            let votes = cluster.list_votes(index);
            assert!(!(votes.iter()).any(|vote| votes.iter().any(|it| it.conflicts_with(vote))));
        }
    }
}

#[test]
fn blocks_resume_if_moved_validators_get_the_flag_at_any_stage_of_their_recovery() {
    for (validator_count, fault_count) in [(4, 1), (7, 2)] {
        for delay_ms in (500..16_000).step_by(1500) {
            let mut cluster = start_validators(validator_count);
            let before = order_transfer(&mut cluster);
            start_abstentions(&mut cluster, fault_count);
            stop_and_copy(&mut cluster, fault_count);
            cluster.start(fault_count);
            cluster.run_for(delay_ms);
            accept_lost_votes(&mut cluster, 0..fault_count + 1, None);
            let after = wait_for_new_blocks(&mut cluster);
            assert_eq!(cluster.read_log(1), [before.transfer, after.transfer]);
        }
    }
}

#[test]
fn wipe_while_f_validators_abstain_is_reported_as_a_loss_of_more_than_f() {
    let mut cluster = start_cluster();
    order_transfer(&mut cluster);
    start_abstentions(&mut cluster, 1);
    cluster.cut_power(1);
    cluster.nodes[1].disk.wipe();
    cluster.start(1);
    cluster.run_for(20_000);
    let expected = VotingState::Recovering {
        answer_count: 2,
        required_count: 3,
    };
    (0..2).for_each(|index| assert_eq!(cluster.get_status(index).voting, expected));
    accept_lost_votes(&mut cluster, 0..2, None);
    wait_for_new_blocks(&mut cluster);
}

/// The moved validators 0 and 1 vote for a recovery. A delayed finalization then reaches the others
/// before they have joined it.
fn finalize_during_recovery() -> (Cluster, Receipt) {
    let mut cluster = start_cluster();
    let receipt = order_transfer(&mut cluster);
    cluster.set_filter(|_, _, message| {
        !matches!(message, Message::Vote(vote) if matches!(vote.subject, Subject::Finalize { .. }))
    });
    let view = cluster.get_status(0).view;
    cluster.run_until(|it| (0..4).all(|index| it.get_status(index).view > view));
    cluster.run_for(5);
    (0..2).for_each(|index| stop_and_copy(&mut cluster, index));
    (0..2).for_each(|index| cluster.start(index));
    let is_recovery_vote = |vote: &Subject| {
        vote.get_view()
            .is_some_and(|it| it.has_recovery_since(view))
    };
    cluster.run_until(|it| (0..2).all(|index| it.list_votes(index).iter().any(is_recovery_vote)));
    cluster.heal();
    let mut votes = cluster.list_votes(2).into_iter();
    let subject = votes.rfind(|it| matches!(it, Subject::Finalize { .. }));
    cluster.inject_to_all(3, Message::Certificate(cluster.certify(subject.unwrap())));
    cluster.run_for(30_000);
    (cluster, receipt)
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_blocks_resume_after_a_finalization_during_a_recovery() {
    let (cluster, receipt) = finalize_during_recovery();
    let height = receipt.certified.header.height;
    assert!(
        cluster.get_status(2).durable_height > height.plus(5),
        "known issue"
    );
}

#[test]
fn recovery_that_a_finalization_has_blocked_ends_without_the_vote_logs_of_its_voters() {
    let (mut cluster, before) = finalize_during_recovery();
    for index in 0..2 {
        cluster.cut_power(index);
        let disk = &cluster.nodes[index].disk;
        disk.remove_file(VOTE_LOG_NAME).unwrap();
        disk.sync_directory().unwrap();
    }
    accept_lost_votes(&mut cluster, 0..2, None);
    let after = wait_for_new_blocks(&mut cluster);
    for index in 0..4 {
        assert_eq!(
            cluster.read_log(index),
            [&before, &after].map(|it| it.transfer.clone())
        );
        assert!(!has_diverged(&cluster, index));
    }
}

fn find_recovery_vote_view(cluster: &Cluster, index: usize) -> Option<View> {
    let votes = cluster.list_votes(index);
    (votes.iter().filter_map(|vote| vote.get_view())).find(|view| view.has_recovery_since(View(0)))
}

fn has_sequenced(cluster: &Cluster, index: usize, height: Height) -> bool {
    (cluster.nodes[index].events.iter())
        .any(|event| matches!(event, Event::Sequenced { header, .. } if header.height == height))
}

/// Validator 4 of 5 votes for a recovery and misses its certificates. The others finalize the next
/// block, and validator 2 crashes before its stored vote is delivered. Validator 4 stays cut off.
fn miss_recovery_certificates(moved_indexes: Range<usize>) -> (Cluster, Receipt) {
    let mut cluster = start_validators(5);
    let receipt = order_transfer(&mut cluster);
    let height = cluster.get_status(4).durable_height;
    (moved_indexes.clone()).for_each(|index| stop_and_copy(&mut cluster, index));
    moved_indexes.for_each(|index| cluster.start(index));
    let is_stored_vote =
        |it: &Message| matches!(it, Message::Vote(vote) if vote.subject.get_view().is_none());
    cluster.set_filter(move |from, to, message| match message {
        _ if from == 2 && is_stored_vote(message) => false,
        Message::Vote(_) => to != 4 || from < 2,
        Message::Certificate(_) | Message::Propose { .. } => to != 4,
        _ => true,
    });
    cluster.run_until(|it| (0..4).all(|index| find_recovery_vote_view(it, index).is_some()));
    cluster.set_filter(move |from, to, message| {
        from != 4 && to != 4 && !(from == 2 && is_stored_vote(message))
    });
    cluster.run_until(|it| has_sequenced(it, 0, height.plus(1)));
    cluster.cut_power(2);
    cluster.run_for(8000);
    assert!(find_recovery_vote_view(&cluster, 4) > Some(cluster.get_status(4).view));
    assert_eq!(cluster.get_status(0).durable_height, height);
    (cluster, receipt)
}

fn check_blocks_resume_without_validator_2(cluster: &mut Cluster, before: Receipt) {
    cluster.heal();
    let height = cluster.get_status(0).durable_height;
    cluster.run_until(|it| it.get_status(0).durable_height > height);
    let transfers = [before.transfer, wait_for_new_blocks(cluster).transfer];
    for index in [0, 1, 3, 4] {
        assert_eq!(cluster.read_log(index), transfers);
        assert!(!has_diverged(cluster, index));
        let votes = cluster.list_votes(index);
        assert!(!(votes.iter()).any(|vote| votes.iter().any(|it| it.conflicts_with(vote))));
    }
}

#[test]
fn voter_that_missed_the_recovery_certificates_sequences_the_next_block() {
    for has_restart in [false, true] {
        let (mut cluster, before) = miss_recovery_certificates(0..2);
        if has_restart {
            cluster.cut_power(4);
            cluster.start(4);
        }
        check_blocks_resume_without_validator_2(&mut cluster, before);
    }
}

#[test]
fn copy_that_missed_the_recovery_certificates_resumes_voting() {
    let (mut cluster, before) = miss_recovery_certificates(0..5);
    check_blocks_resume_without_validator_2(&mut cluster, before);
}

#[test]
fn recovery_voter_sequences_a_child_only_if_its_parent_view_reaches_the_vote() {
    for is_parent_recovered in [false, true] {
        let (mut cluster, _) = miss_recovery_certificates(0..2);
        let height = cluster.get_status(4).durable_height;
        let recovery_view = find_recovery_vote_view(&cluster, 4).unwrap();
        let child = (cluster.sent.iter()).find_map(|(_, _, message)| match message {
            Message::Propose { proposal, .. } if proposal.parent_view == recovery_view => {
                Some(Proposal::clone(proposal))
            }
            _ => None,
        });
        let child = Proposal {
            parent_view: recovery_view.minus(u64::from(!is_parent_recovered)),
            cut: Vec::new(),
            ..child.unwrap()
        };
        let finalization = cluster.certify(Subject::Finalize {
            view: child.view,
            proposal: child.compute_digest(),
        });
        for sender in 0..2 {
            cluster.inject(sender, 4, Message::Certificate(Arc::clone(&finalization)));
        }
        cluster.run_for(100);
        cluster.inject(0, 4, Message::Proposal(Arc::new(child)));
        cluster.run_for(1000);
        assert_eq!(
            has_sequenced(&cluster, 4, height.plus(1)),
            is_parent_recovered
        );
    }
}

#[test]
fn finalization_of_an_old_view_does_not_hide_a_missed_recovery() {
    let (mut cluster, before) = miss_recovery_certificates(0..2);
    let subject = Subject::Finalize {
        view: cluster.get_status(4).view,
        proposal: morrow_crypto::Digest::ZERO,
    };
    for sender in 0..2 {
        cluster.inject(sender, 4, Message::Certificate(cluster.certify(subject)));
    }
    cluster.run_until(|it| it.list_certified(4).contains(&subject));
    check_blocks_resume_without_validator_2(&mut cluster, before);
}

#[test]
fn durability_certificate_without_a_block_does_not_hide_a_missed_recovery() {
    let (mut cluster, before) = miss_recovery_certificates(0..2);
    let mut votes = cluster.list_votes(0).into_iter();
    let subject = votes.rfind(|it| matches!(it, Subject::Stored { .. }));
    cluster.inject(
        2,
        4,
        Message::Certificate(cluster.certify(subject.unwrap())),
    );
    cluster.run_until(|it| it.get_status(4).network_height > it.get_status(4).durable_height);
    check_blocks_resume_without_validator_2(&mut cluster, before);
}

fn move_network(cluster: &mut Cluster) {
    (0..4).for_each(|index| stop_and_copy(cluster, index));
    (0..4).for_each(|index| cluster.start(index));
}

/// Returns the lowest view of the sent votes of validator 0 that are not among `logged_votes`.
fn find_first_vote_view(cluster: &Cluster, logged_votes: &[Subject]) -> View {
    let votes = cluster.list_votes(0);
    let new_votes = votes.iter().filter(|vote| !logged_votes.contains(vote));
    new_votes.filter_map(|vote| vote.get_view()).min().unwrap()
}

/// Moves every validator, and stops it again after the recovery and before the next block. Returns
/// the votes of validator 0.
fn stop_after_recovery(cluster: &mut Cluster) -> Vec<Subject> {
    cluster.set_filter(|_, _, message| {
        !matches!(message, Message::Propose { .. } | Message::Ready(_))
    });
    move_network(cluster);
    cluster.run_until(|it| (0..4).all(|index| it.get_status(index).voting == VotingState::Voting));
    cluster.run_for(100);
    stop_all(cluster);
    cluster.heal();
    cluster.list_votes(0)
}

#[test]
fn backup_from_just_after_a_recovery_casts_no_vote_in_a_view_that_it_may_have_used() {
    let mut cluster = start_cluster();
    let logged_votes = stop_after_recovery(&mut cluster);
    let backups = take_backups(&cluster);
    (0..4).for_each(|index| cluster.start(index));
    let before = wait_for_new_blocks(&mut cluster);
    stop_and_copy(&mut cluster, 1);
    cluster.cut_power(2);
    cluster.run_for(4000);
    let open_view = cluster.get_status(0).view;
    cluster.cut_power(0);
    cluster.nodes[0].disk.roll_back(&backups[0]);
    // The backup's tip stays the last block until every peer has answered.
    cluster.set_filter(|_, to, message| to != 0 || !matches!(message, Message::BlockChunk(_)));
    cluster.start(0);
    stop_and_copy(&mut cluster, 0);
    cluster.sent.clear();
    (0..3).for_each(|index| cluster.start(index));
    cluster.run_for(2000);
    cluster.heal();
    let after = wait_for_new_blocks(&mut cluster);
    assert!(find_first_vote_view(&cluster, &logged_votes) > open_view.plus(1));
    assert_eq!(cluster.read_log(0), [before.transfer, after.transfer]);
}

#[test]
fn moves_between_a_recovery_and_its_first_block_resume_in_new_views() {
    for move_count in 1..=4 {
        let mut cluster = start_cluster();
        let logged_votes = stop_after_recovery(&mut cluster);
        for index in 0..move_count {
            cluster.start(index);
            stop_and_copy(&mut cluster, index);
        }
        (0..4).for_each(|index| cluster.start(index));
        let open_view = cluster.get_status(0).view;
        cluster.sent.clear();
        let receipt = wait_for_new_blocks(&mut cluster);
        cluster.run_for(3000);
        let first_view = find_first_vote_view(&cluster, &logged_votes);
        assert!(first_view > open_view.plus(1), "move_count={move_count}");
        let has_recovery = receipt
            .certified
            .header
            .view
            .has_recovery_since(open_view.minus(1));
        assert_eq!(has_recovery, move_count > 1);
    }
}

fn repeat_moves(cluster: &mut Cluster, move_count: usize) {
    for _ in 0..move_count {
        move_network(cluster);
        wait_for_new_blocks(cluster);
    }
}

#[test]
fn moves_leave_the_last_recoveries_of_an_epoch_to_the_flag() {
    let mut cluster = start_cluster();
    repeat_moves(&mut cluster, 23);
    for expected_count in (0..=8).rev() {
        move_network(&mut cluster);
        cluster.run_for(20_000);
        let status = cluster.get_status(0);
        assert_ne!(status.voting, VotingState::Voting);
        assert_eq!(status.remaining_recovery_count, Some(expected_count));
        if expected_count > 0 {
            accept_lost_votes(&mut cluster, 0..4, None);
            wait_for_new_blocks(&mut cluster);
            assert_eq!(cluster.get_status(0).remaining_recovery_count, None);
        }
    }
}

/// Returns the abandoned log of a first restore, whose branch id 16 moves have evicted since.
fn evict_abandoned_branch() -> (Cluster, BlockReader) {
    let mut cluster = restore_twice();
    cluster.run_for(30_000);
    let disk = cluster.nodes[3].disk.take_snapshot();
    let abandoned = morrow_storage::open_reader(disk, &cluster.network).unwrap();
    cluster.nodes[3].disk.wipe();
    cluster.start(3);
    cluster.run_until(|cluster| cluster.get_status(3).voting == VotingState::Voting);
    repeat_moves(&mut cluster, 16);
    (cluster, abandoned)
}

#[test]
fn backfill_takes_only_the_linked_blocks_of_evicted_branches() {
    let (mut cluster, abandoned) = evict_abandoned_branch();
    cluster.cut_power(3);
    cluster.nodes[3].disk.wipe();
    cluster.start(3);
    serve_abandoned_blocks(&mut cluster, 3, &abandoned);
    cluster.run_until(|cluster| cluster.get_status(3).has_retained_history);
    assert_eq!(cluster.read_log(3), cluster.read_log(0));
}

#[test]
fn repair_stores_no_abandoned_block_of_an_evicted_branch() {
    let (mut cluster, abandoned) = evict_abandoned_branch();
    let height = abandoned.get_height();
    cluster.set_filter(|_, _, message| !matches!(message, Message::BlockChunk(_)));
    cluster.handle(0, Input::BlockDamaged(height));
    serve_abandoned_blocks(&mut cluster, 0, &abandoned);
    assert_eq!(cluster.get_status(0).missing_block_count, 1);
    cluster.heal();
    cluster.run_until(|cluster| cluster.get_status(0).missing_block_count == 0);
    assert_eq!(
        read_header(&cluster, 0, height),
        read_header(&cluster, 1, height)
    );
}

fn read_header(cluster: &Cluster, index: usize, height: Height) -> Option<CertifiedHeader> {
    let storage = &cluster.nodes[index].process.as_ref().unwrap().storage;
    storage.reader.read_header(height).unwrap()
}

#[test]
fn outdated_copies_wait_for_every_vote_log() {
    for is_wiped in [false, true] {
        let mut cluster = start_cluster();
        let originals = take_backups(&cluster);
        (0..3).for_each(|index| stop_and_copy(&mut cluster, index));
        let copies = take_backups(&cluster);
        let start_from = |cluster: &mut Cluster, disks: &[MemoryDisk]| {
            stop_all(cluster);
            for (index, disk) in disks.iter().enumerate() {
                cluster.nodes[index].disk.roll_back(disk);
                cluster.start(index);
            }
        };
        start_from(&mut cluster, &originals);
        let before = wait_for_new_blocks(&mut cluster);
        start_from(&mut cluster, &copies[..3]);
        cluster.run_for(30_000);
        assert!(cluster.get_status(0).durable_height < before.certified.header.height);
        if is_wiped {
            cluster.nodes[3].disk.wipe();
        }
        cluster.start(3);
        cluster.run_for(30_000);
        assert_eq!(
            cluster.get_status(0).voting == VotingState::Voting,
            !is_wiped
        );
        assert_eq!(cluster.read_log(0).contains(&before.transfer), !is_wiped);
    }
}

/// Moves validators 0 to 4 of seven, `delay_ms` after a submission. Validator 6 is hostile: it reports
/// lost state if `has_answers`, and sends nothing else. Returns the longest earlier log.
fn move_beside_hostile_member(has_answers: bool, delay_ms: u64) -> (Cluster, Vec<Transfer>) {
    let mut cluster = start_validators(7);
    order_transfer(&mut cluster);
    let transfer = cluster.create_transfer();
    cluster.submit(0, &transfer);
    cluster.run_for(delay_ms);
    let logs = (0..7).map(|index| cluster.read_log(index));
    let transfers = logs.max_by_key(Vec::len).unwrap();
    (0..5).for_each(|index| stop_and_copy(&mut cluster, index));
    cluster.cut_power(6);
    VoteLog::mark_lost(cluster.nodes[6].disk.clone()).unwrap();
    cluster.set_filter(move |from, _, message| {
        from != 6 || (has_answers && matches!(message, Message::RestartAnswer(_)))
    });
    cluster.run_for(100);
    (0..5).chain([6]).for_each(|index| cluster.start(index));
    cluster.run_for(20_000);
    (cluster, transfers)
}

/// Checks that the validators below `honest_count` have kept `transfers` and contradicted no vote.
fn check_honest_logs(cluster: &Cluster, honest_count: usize, transfers: &[Transfer]) {
    for index in 0..honest_count {
        assert!(cluster.read_log(index).starts_with(transfers) && !has_diverged(cluster, index));
        let mut votes = cluster.list_votes(index);
        votes.retain(|vote| vote.get_view().is_some());
        assert!(!(votes.iter()).any(|vote| votes.iter().any(|it| it.conflicts_with(vote))));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_moved_validators_resume_beside_a_hostile_member() {
    let has_resumed = [true, false].map(|has_answers| {
        let (cluster, _) = move_beside_hostile_member(has_answers, 0);
        cluster.get_status(0).voting == VotingState::Voting
    });
    assert!(has_resumed.contains(&true), "known issue");
}

#[test]
fn flag_resumes_moved_validators_without_a_hostile_member_or_a_loss() {
    for has_answers in [true, false] {
        // The next block is proposed, finalized and stored in this range.
        for delay_ms in (740..=810).step_by(10) {
            let (mut cluster, transfers) = move_beside_hostile_member(has_answers, delay_ms);
            accept_lost_votes(&mut cluster, 0..5, None);
            wait_for_new_blocks(&mut cluster);
            check_honest_logs(&cluster, 6, &transfers);
        }
    }
}

/// Validator 3 is hostile, and answers only validator 1. That one continues the old views, after
/// validator 0 has voted for a recovery.
#[test]
fn discard_height_resumes_moved_validators_that_a_hostile_member_has_split() {
    let mut cluster = start_cluster();
    let transfers = [order_transfer(&mut cluster).transfer];
    (0..2).for_each(|index| stop_and_copy(&mut cluster, index));
    cluster.set_filter(|from, _, _| from != 3);
    cluster.start(1);
    accept_lost_votes(&mut cluster, 0..1, None);
    cluster.run_for(10_000);
    cluster.set_filter(|from, to, message| {
        from != 3 || (to == 1 && matches!(message, Message::RestartAnswer(_)))
    });
    accept_lost_votes(&mut cluster, 1..2, None);
    let height = cluster.get_status(0).durable_height;
    cluster.run_for(30_000);
    assert_eq!(cluster.get_status(1).voting, VotingState::Voting);
    assert_eq!(cluster.get_status(1).durable_height, height);
    accept_lost_votes(&mut cluster, 0..3, Some(height));
    wait_for_new_blocks(&mut cluster);
    check_honest_logs(&cluster, 3, &transfers);
}

/// The peers that hold the forgotten votes restart too, so no answer reveals the rollback.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_undeclared_snapshot_restore_casts_no_conflicting_vote() {
    let mut cluster = start_cluster();
    cluster.cut_power(3);
    let backups = take_backups(&cluster);
    order_transfer(&mut cluster);
    cluster.run_for(5000);
    stop_all(&mut cluster);
    let forgotten_votes = cluster.list_votes(0);
    // Validator 3 has missed those views, and validator 2 is hostile and pretends to have.
    for index in [0, 2] {
        cluster.nodes[index].disk.roll_back(&backups[index]);
    }
    for index in [0, 2, 3] {
        cluster.start(index);
    }
    cluster.run_for(10_000);
    let votes = cluster.list_votes(0);
    let is_contradicted = |old: &Subject| votes.iter().any(|vote| vote.conflicts_with(old));
    assert!(!forgotten_votes.iter().any(is_contradicted), "known issue");
}
