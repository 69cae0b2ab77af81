//! A stop or a wipe that the status allows halts nothing and loses nothing.

use std::iter::once;
use std::ops::Range;
use std::sync::Arc;

use morrow_core::{DataKind, PackageStatus, Status};
use morrow_storage::{BlockReader, SenderIndexer};
use morrow_types::*;

use crate::cluster::{Cluster, to_member};
use crate::health::{run_with_pruned_history, wipe_and_start};

fn count_safe_validators(cluster: &Cluster) -> usize {
    let is_safe = |index: &usize| (cluster.get_status(*index)).is_safe_to_stop();
    (0..cluster.nodes.len()).filter(is_safe).count()
}

#[track_caller]
fn wait_until_safe(cluster: &mut Cluster) {
    cluster.run_until(|cluster| count_safe_validators(cluster) == cluster.nodes.len());
}

/// `run_second` runs one second with a fault, under which blocks continue only with validator 0.
fn assert_fault_forbids_stop(run_second: impl Fn(&mut Cluster)) {
    let mut cluster = Cluster::start_all(4);
    wait_until_safe(&mut cluster);
    cluster.run_for(5000);
    (0..30).for_each(|_| run_second(&mut cluster));
    let height = cluster.get_status(0).durable_height;
    for second in 0..30 {
        run_second(&mut cluster);
        assert_eq!(count_safe_validators(&cluster), 0, "second {second}");
    }
    assert!(cluster.get_status(0).durable_height > height.plus(15));
    cluster.heal();
    cluster.nodes[2].clock_error_ms = 0;
    wait_until_safe(&mut cluster);
}

#[test]
fn wrong_clock_of_a_needed_peer_forbids_a_stop() {
    for error_ms in [-60_000, -3_600_000] {
        assert_fault_forbids_stop(|cluster| {
            if std::mem::replace(&mut cluster.nodes[2].clock_error_ms, error_ms) != error_ms {
                cluster.cut_power(2);
                cluster.start(2);
            }
            cluster.run_for(1000);
        });
    }
}

#[test]
fn peer_that_started_with_its_clock_ahead_carries_a_stop() {
    let mut cluster = Cluster::start_all(4);
    wait_until_safe(&mut cluster);
    cluster.nodes[2].clock_error_ms = 60_000;
    cluster.cut_power(2);
    cluster.start(2);
    cluster.run_for(30_000);
    wait_until_safe(&mut cluster);
    cluster.cut_power(0);
    let height = cluster.get_status(1).durable_height;
    cluster.run_for(30_000);
    assert!(cluster.get_status(1).durable_height > height.plus(15));
}

#[test]
fn slow_disk_of_a_needed_peer_forbids_a_stop() {
    assert_fault_forbids_stop(|cluster| {
        cluster.nodes[2].log_sync_time = std::time::Duration::from_millis(700);
        cluster.run_for(1000);
        cluster.nodes[2].log_sync_time = std::time::Duration::ZERO;
    });
}

#[test]
fn broken_link_between_needed_peers_forbids_a_stop() {
    assert_fault_forbids_stop(|cluster| {
        cluster.set_filter(|from, to, _| ![(1, 2), (2, 1)].contains(&(from, to)));
        cluster.run_for(1000);
    });
}

#[test]
fn split_clocks_forbid_a_stop() {
    let mut cluster = Cluster::start_all(4);
    wait_until_safe(&mut cluster);
    (2..4).for_each(|index| cluster.nodes[index].clock_error_ms = -60_000);
    cluster.run_for(25_000);
    let height = cluster.get_status(0).durable_height;
    for second in 0..20 {
        cluster.run_for(1000);
        assert_eq!(count_safe_validators(&cluster), 0, "second {second}");
    }
    assert!(cluster.get_status(0).durable_height > height.plus(10));
    (2..4).for_each(|index| cluster.nodes[index].clock_error_ms = 0);
    wait_until_safe(&mut cluster);
}

#[test]
fn split_clocks_forbid_a_stop_while_a_change_removes_the_spare_clock() {
    let mut cluster = Cluster::start_all(7);
    wait_until_safe(&mut cluster);
    (3..7).for_each(|index| cluster.nodes[index].clock_error_ms = -60_000);
    cluster.run_for(25_000);
    cluster.run_until(|cluster| cluster.get_status(0).is_safe_to_stop());
    let mut status = cluster.get_status(0);
    for (last_member, is_safe) in [(6, true), (7, false)] {
        status.packages = vec![morrow_core::PackageStatus {
            digest: morrow_crypto::Digest::ZERO,
            package_digests: Vec::new(),
            activation_ms: 0,
            protocol_version: 5,
            members: (0..6).chain([last_member]).map(to_member).collect(),
            max_absent_count: 2,
            preparation: None,
            unprepared: Vec::new(),
            skipped: Vec::new(),
            reported: Vec::new(),
        }];
        assert_eq!(status.is_safe_to_stop(), is_safe);
    }
}

#[test]
fn broken_link_costs_one_validator_of_the_margin() {
    let mut cluster = Cluster::start_all(7);
    wait_until_safe(&mut cluster);
    cluster.set_filter(|from, to, _| ![(1, 2), (2, 1)].contains(&(from, to)));
    cluster.run_for(20_000);
    let status = cluster.get_status(0);
    assert_eq!(
        status.count_linked_validators(|id| status.is_in_service(id)),
        6
    );
    assert_eq!(count_safe_validators(&cluster), 7);
    let links = status.list_broken_links(|id| status.is_in_service(id));
    assert_eq!(links, [[1, 2].map(to_member)]);
}

#[test]
fn offender_does_not_count_at_a_validator_that_has_lost_its_evidence() {
    let mut cluster = Cluster::start_all(4);
    wait_until_safe(&mut cluster);
    let view = cluster.get_status(0).view.plus(1);
    for proposal in [1, 2].map(|byte| morrow_crypto::Digest([byte; 32])) {
        let vote = cluster.sign_vote(3, Subject::Notarize { view, proposal });
        (0..3).for_each(|to| cluster.inject(3, to, Message::Vote(vote.clone())));
    }
    cluster.run_until(|cluster| cluster.get_status(1).offenders == [to_member(3)]);
    for index in 0..3 {
        wipe_and_start(&mut cluster, index);
        cluster.run_until(|cluster| cluster.get_status(index).has_retained_history);
        cluster.run_for(10_000);
        assert!(!cluster.get_status(index).is_safe_to_stop());
        assert_eq!(
            get_reader(&cluster, index).read_evidence().unwrap().len(),
            1
        );
    }
}

#[test]
fn proof_counts_only_if_an_honest_peer_calls_its_signer_faulty() {
    let mut cluster = Cluster::start_all(4);
    wait_until_safe(&mut cluster);
    let [first, second] = [1, 2].map(|byte| {
        let (view, proposal) = (View(1), morrow_crypto::Digest([byte; 32]));
        cluster.sign_vote(2, Subject::Notarize { view, proposal })
    });
    let evidence = Evidence::ConflictingVotes {
        signer: ValidatorIndex(2),
        first,
        second,
    };
    cluster.inject(3, 0, Message::Evidence(evidence.into()));
    cluster.run_for(1000);
    assert_eq!(cluster.get_status(0).offenders, []);
}

fn get_reader(cluster: &Cluster, index: usize) -> &BlockReader {
    let process = cluster.nodes[index].process.as_ref().unwrap();
    &process.storage.reader
}

/// Runs four validators with these retention periods, in seconds, for `run_seconds`.
fn run_with_retention(periods: [Option<u64>; 4], run_seconds: u64) -> Cluster {
    let parameters = Parameters {
        transfer_lifetime_ms: 20_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(4, parameters);
    for (index, period) in periods.into_iter().enumerate() {
        cluster.storage_options.retention_ms = period.map(|seconds| seconds * 1000);
        // Each validator prunes at other heights.
        cluster.storage_options.manifest_interval_blocks = 17 + 4 * index;
        cluster.storage_options.sender_run_blocks = 4;
        cluster.start(index);
    }
    cluster.run_for(run_seconds * 1000 + 500);
    assert_eq!(count_safe_validators(&cluster), 4);
    cluster
}

fn list_shortages(cluster: &Cluster) -> [Option<DataKind>; 4] {
    std::array::from_fn(|index| {
        let history = get_reader(cluster, index).read_retained_history().unwrap();
        let status = cluster.get_status(index);
        let shortage = status.find_copy_shortage(&history, |id| status.is_in_service(id));
        shortage.map(|shortage| shortage.kind)
    })
}

#[test]
fn wipe_needs_an_honest_peer_that_keeps_every_block() {
    let (short, blocks) = (Some(40), Some(DataKind::Blocks));
    for (periods, run_seconds, expected) in [
        ([short; 4], 120, [None; 4]),
        ([None, short, short, short], 120, [blocks, None, None, None]),
        // The peers could prune before the wiped validator has fetched the blocks.
        ([None, short, short, short], 30, [blocks, None, None, None]),
        (
            [None, None, short, short],
            120,
            [blocks, blocks, None, None],
        ),
        ([None, None, None, short], 120, [None; 4]),
    ] {
        let cluster = run_with_retention(periods, run_seconds);
        assert_eq!(list_shortages(&cluster), expected, "{periods:?}");
    }
}

#[test]
fn whole_validator_is_no_copy_of_the_blocks_that_its_peers_have_refused() {
    let mut cluster = run_with_retention([None, None, None, Some(40)], 150);
    cluster.storage_options.retention_ms = None;
    wipe_and_start(&mut cluster, 0);
    (0..4).for_each(|_| run_with_pruned_history(&mut cluster, 4));
    assert_eq!(count_safe_validators(&cluster), 4);
    let status = cluster.get_status(0);
    assert!(status.has_retained_history && status.pruned_block_count > 0);
    assert_eq!(list_shortages(&cluster)[1..3], [Some(DataKind::Blocks); 2]);
    cluster.set_filter(|_, _, _| true);
    cluster.run_for(60_000);
    assert_eq!(list_shortages(&cluster), [None; 4]);
}

#[test]
fn longer_retention_of_peers_does_not_replace_their_pruned_blocks() {
    let mut cluster = run_with_retention([None, Some(40), Some(40), Some(40)], 120);
    cluster.storage_options.retention_ms = None;
    for index in 1..4 {
        cluster.cut_power(index);
        cluster.start(index);
        wait_until_safe(&mut cluster);
    }
    assert_eq!(list_shortages(&cluster)[0], Some(DataKind::Blocks));
}

#[test]
fn wipe_needs_a_quorum_of_peers_with_the_index_of_pruned_blocks() {
    for (indexer_count, expected) in [(4, None), (3, Some(DataKind::SenderIndex))] {
        let mut cluster = run_with_retention([Some(40); 4], 10);
        for _ in 0..11 {
            cluster.run_for(10_000);
            for index in 0..indexer_count {
                let mut indexer = SenderIndexer::new(get_reader(&cluster, index));
                indexer.update_index().unwrap();
            }
        }
        assert_eq!(list_shortages(&cluster)[0], expected);
    }
}

#[test]
fn wipe_ignores_the_start_of_an_incomplete_index_that_no_peer_can_fetch() {
    let mut status = run_with_retention([None; 4], 10).get_status(0);
    for (first_heights, is_safe) in [
        ([10, 12, 12, 12], true),
        // Two members hold heights 12 and 13, so the others have yet to fetch them.
        ([10, 12, 14, 14], false),
        ([1, 12, 12, 12], false),
    ] {
        for (peer, height) in status.peers.iter_mut().zip(first_heights) {
            let claim = Arc::make_mut(peer.claim.as_mut().unwrap());
            Arc::make_mut(&mut claim.inventory).indexed =
                RangeList::from_ascending(once(height..u64::MAX));
        }
        let history = RetainedHistory {
            indexed: once(first_heights[0]..50).collect(),
            ..RetainedHistory::default()
        };
        let shortage = status.find_copy_shortage(&history, |_| true);
        assert_eq!(shortage.is_none(), is_safe, "{first_heights:?}");
        let last = Status {
            index: to_member(3),
            ..status.clone()
        };
        assert_eq!(
            last.lacks_sender_index(),
            first_heights[1] < first_heights[3]
        );
    }
}

/// Makes each member claim every height from 1 on, except for its entry of `gaps`.
fn set_index_gaps(status: &mut Status, gaps: [Range<u64>; 4]) {
    for (peer, gap) in status.peers.iter_mut().zip(gaps) {
        let claim = Arc::make_mut(peer.claim.as_mut().unwrap());
        Arc::make_mut(&mut claim.inventory).indexed =
            RangeList::from_ascending([1..gap.start, gap.end..u64::MAX].into_iter());
    }
}

#[test]
fn index_below_a_shared_gap_must_be_fetched() {
    let mut status = run_with_retention([None; 4], 10).get_status(0);
    for (gaps, is_lacking) in [
        ([1..30, 20..30, 20..30, 20..30], true),
        ([20..30, 25..30, 20..30, 20..30], false),
    ] {
        set_index_gaps(&mut status, gaps);
        assert_eq!(status.lacks_sender_index(), is_lacking);
    }
}

#[test]
fn wipe_ignores_the_heights_at_a_shared_gap_that_no_peer_can_fetch() {
    let mut status = run_with_retention([None; 4], 10).get_status(0);
    for (gaps, is_safe) in [
        ([22..28, 20..30, 20..30, 20..30], true),
        ([22..28, 21..30, 20..30, 20..30], false),
    ] {
        let history = RetainedHistory {
            indexed: once(1..gaps[0].start).collect(),
            blocks: once(gaps[0].end..50).collect(),
            ..RetainedHistory::default()
        };
        set_index_gaps(&mut status, gaps);
        let shortage = status.find_copy_shortage(&history, |_| true);
        assert_eq!(shortage.is_none(), is_safe);
    }
}

#[test]
fn wipe_leaves_enough_holders_of_the_index_for_a_pending_change() {
    let mut status = run_with_retention([None; 4], 10).get_status(0);
    for (next_ids, is_pruned, is_safe) in [
        ([0, 1, 2, 3, 4, 5, 6], true, true),
        ([0, 1, 2, 4, 5, 6, 7], true, false),
        ([0, 1, 2, 4, 5, 6, 7], false, true),
        ([1, 2, 3, 4, 5, 6, 7], true, true),
    ] {
        status.packages = vec![PackageStatus {
            digest: Default::default(),
            package_digests: Vec::new(),
            activation_ms: 0,
            protocol_version: 5,
            members: next_ids.map(MemberId).to_vec(),
            max_absent_count: morrow_types::get_fault_count(next_ids.len()),
            preparation: None,
            unprepared: Vec::new(),
            skipped: Vec::new(),
            reported: Vec::new(),
        }];
        let history = RetainedHistory {
            indexed: Vec::from_iter(is_pruned.then_some(1..5)),
            ..RetainedHistory::default()
        };
        let shortage = status.find_copy_shortage(&history, |_| true);
        assert_eq!(shortage.is_none(), is_safe, "{next_ids:?}");
    }
}

#[test]
fn wipe_needs_an_honest_peer_with_the_same_proofs() {
    let mut status = run_with_retention([None; 4], 10).get_status(0);
    for index in 0..3 {
        let claim = Arc::make_mut(status.peers[index].claim.as_mut().unwrap());
        Arc::make_mut(&mut claim.inventory).evidence_digest = Some(morrow_crypto::Digest([1; 32]));
        let shortage = status.find_copy_shortage(&RetainedHistory::default(), |_| true);
        assert_eq!(
            shortage.map(|it| it.kind),
            (index < 2).then_some(DataKind::Evidence)
        );
    }
}

#[test]
fn wiped_validator_catches_up_with_peers_that_retain_few_blocks() {
    let parameters = Parameters {
        block_interval_ms: 2000,
        transfer_lifetime_ms: 5000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(4, parameters);
    cluster.storage_options.retention_ms = Some(1);
    cluster.storage_options.manifest_interval_blocks = 2;
    (0..4).for_each(|index| cluster.start(index));
    cluster.run_for(100_000);
    let reader = get_reader(&cluster, 1);
    assert!(reader.get_height() < reader.get_first_height().plus(32));
    wipe_and_start(&mut cluster, 0);
    cluster.run_until(|cluster| cluster.get_status(0).has_history);
}

#[test]
fn archives_in_one_bucket_count_as_one_copy() {
    let mut status = run_with_retention([None; 4], 10).get_status(0);
    let history = RetainedHistory {
        blocks: once(1..50).collect(),
        archive_first_height: Some(1),
        ..RetainedHistory::default()
    };
    for (store_ids, archived, expected) in [
        ([0, 1, 1, 1], 1..40, Some(1)),
        ([0, 1, 1, 2], 1..40, None),
        ([0, 1, 2, 3], 1..39, Some(0)),
    ] {
        for (peer, store_id) in status.peers.iter_mut().zip(store_ids) {
            let inventory =
                Arc::make_mut(&mut Arc::make_mut(peer.claim.as_mut().unwrap()).inventory);
            inventory.blocks = RangeList::from_ascending(once(40..u64::MAX));
            inventory.archive = Some(morrow_types::ArchiveInventory {
                store_id: morrow_crypto::Digest([store_id; 32]),
                heights: RangeList::from_ascending(once(archived.clone())),
                ..Default::default()
            });
        }
        let shortage = status.find_copy_shortage(&history, |_| true);
        assert_eq!(shortage.map(|it| it.holder_count), expected);
    }
}

#[test]
fn archive_of_a_peer_counts_only_for_blocks_that_it_takes_and_that_can_be_fetched_from_it() {
    let mut status = run_with_retention([Some(1); 4], 10).get_status(0);
    for (archive_first_height, archived, is_safe) in [
        (Some(1), Some(1..40), true),
        // The peers' archives begin at height 20, or are failing.
        (Some(1), Some(20..40), false),
        (Some(1), None, false),
        // This validator has no archive that would fetch height 1.
        (None, Some(1..40), false),
        (Some(2), Some(1..40), false),
    ] {
        for (peer, store_id) in status.peers.iter_mut().zip(0..) {
            let inventory =
                Arc::make_mut(&mut Arc::make_mut(peer.claim.as_mut().unwrap()).inventory);
            inventory.blocks = RangeList::from_ascending(once(1..u64::MAX));
            inventory.archive = Some(morrow_types::ArchiveInventory {
                store_id: morrow_crypto::Digest([store_id; 32]),
                heights: RangeList::from_ascending(archived.clone().into_iter()),
                ..Default::default()
            });
        }
        let history = RetainedHistory {
            blocks: once(1..50).collect(),
            archive_first_height,
            ..RetainedHistory::default()
        };
        let shortage = status.find_copy_shortage(&history, |_| true);
        assert_eq!(
            shortage.is_none(),
            is_safe,
            "{archive_first_height:?}, {archived:?}"
        );
    }
}
