//! Errors of wall clocks. The cluster's own clock is the true time.

use morrow_storage::{MemoryDisk, Options};
use morrow_types::*;

use crate::cluster::{Answer, Cluster};

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;
const LIFETIME_MS: u64 = 20_000;

fn start_cluster(retention_ms: Option<u64>) -> Cluster {
    let parameters = Parameters {
        transfer_lifetime_ms: LIFETIME_MS,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(4, parameters);
    cluster.storage_options = Options {
        retention_ms,
        segment_bytes: 4 << 10,
        manifest_interval_blocks: 4,
        ..Options::default()
    };
    (0..4).for_each(|index| cluster.start(index));
    cluster.run_for(3000);
    cluster
}

fn set_clock_errors(cluster: &mut Cluster, errors_ms: [i64; 4]) {
    for (node, error_ms) in cluster.nodes.iter_mut().zip(errors_ms) {
        node.clock_error_ms = error_ms;
    }
}

fn restart_all(cluster: &mut Cluster, error_ms: i64) {
    (0..4).for_each(|index| cluster.cut_power(index));
    set_clock_errors(cluster, [error_ms; 4]);
    (0..4).for_each(|index| cluster.start(index));
    cluster.run_for(3000);
}

fn confirm_time(cluster: &mut Cluster, indexes: std::ops::Range<usize>) {
    for index in indexes {
        let error_ms = cluster.nodes[index].clock_error_ms;
        let unix_ms = cluster.get_now().unix_ms.strict_add_signed(error_ms);
        cluster.handle(index, morrow_core::Input::ConfirmTime { unix_ms });
    }
    cluster.run_for(30_000);
}

fn create_transfer(cluster: &mut Cluster, client_error_ms: i64) -> Transfer {
    let mut fields = cluster.create_fields();
    let created_ms = fields
        .id
        .get_created_ms()
        .saturating_add_signed(client_error_ms);
    fields.id = TransferId::new(created_ms, &[0; 10]);
    cluster.run_for(1);
    cluster.sign_transfer(&fields)
}

fn get_answer(cluster: &mut Cluster, index: usize, transfer: &Transfer) -> Answer {
    let ticket = cluster.submit(index, transfer);
    cluster.wait_for_answer(ticket)
}

fn order_transfer(cluster: &mut Cluster, client_error_ms: i64) -> Receipt {
    let transfer = create_transfer(cluster, client_error_ms);
    let ticket = cluster.submit(0, &transfer);
    cluster.wait_for_receipt(ticket)
}

#[track_caller]
fn assert_same_receipt(cluster: &mut Cluster, index: usize, receipt: &Receipt) {
    let answer = get_answer(cluster, index, &receipt.transfer);
    assert_eq!(answer, Answer::Receipt(receipt.clone()));
}

#[track_caller]
fn assert_true_block_time(cluster: &mut Cluster) {
    let block_ms = order_transfer(cluster, 0).certified.header.timestamp_ms;
    assert!(block_ms.abs_diff(cluster.get_now().unix_ms) < 2000);
}

#[test]
fn forward_step_of_any_number_of_clocks_expires_nothing() {
    for wrong_count in 1..=4 {
        let mut cluster = start_cluster(None);
        let older = create_transfer(&mut cluster, 0);
        set_clock_errors(
            &mut cluster,
            [0, 1, 2, 3].map(|index| i64::from(index < wrong_count) * 8 * HOUR_MS),
        );
        cluster.run_for(10_000);
        let ticket = cluster.submit(0, &older);
        cluster.wait_for_receipt(ticket);
        cluster.run_for(60_000);
        order_transfer(&mut cluster, 0);
        set_clock_errors(&mut cluster, [0; 4]);
        order_transfer(&mut cluster, 0);
        cluster.run_for(60_000);
        assert_true_block_time(&mut cluster);
    }
}

#[test]
fn first_receipt_after_an_outage_has_the_true_time() {
    for stopped_count in [4, 2] {
        let mut cluster = start_cluster(None);
        (0..stopped_count).for_each(|index| cluster.cut_power(index));
        cluster.run_for(19 * 60_000);
        (0..stopped_count).for_each(|index| cluster.start(index));
        cluster.run_for(15_000);
        assert_true_block_time(&mut cluster);
    }
}

#[test]
fn one_restart_during_a_wrong_step_does_not_confirm_it() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [YEAR_MS; 4]);
    cluster.cut_power(3);
    cluster.start(3);
    cluster.run_for(90_000);
    assert_true_block_time(&mut cluster);
}

#[test]
fn one_validator_cannot_confirm_a_wrong_step_after_a_stall() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [YEAR_MS; 4]);
    cluster.cut_power(3);
    cluster.start(3);
    cluster.set_filter(|from, _, message| from == 3 || !matches!(message, Message::Propose { .. }));
    cluster.run_for(90_000);
    cluster.heal();
    cluster.run_for(30_000);
    assert_true_block_time(&mut cluster);
}

#[test]
fn restart_of_less_than_a_quorum_does_not_confirm_a_wrong_step() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [YEAR_MS; 4]);
    for index in 2..4 {
        cluster.cut_power(index);
        cluster.start(index);
    }
    cluster.run_for(90_000);
    assert_true_block_time(&mut cluster);
}

#[test]
fn blocks_continue_while_half_of_the_clocks_are_behind() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [0, 0, -HOUR_MS, -HOUR_MS]);
    order_transfer(&mut cluster, 0);
    let height = cluster.get_status(0).durable_height;
    cluster.run_until(|cluster| cluster.get_status(0).durable_height > height.plus(20));
    set_clock_errors(&mut cluster, [0; 4]);
    assert_true_block_time(&mut cluster);
}

#[test]
fn blocks_continue_while_clocks_are_behind_by_different_times() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [0, 0, -HOUR_MS, -8 * HOUR_MS]);
    for _ in 0..12 {
        let height = cluster.get_status(0).durable_height;
        cluster.run_for(10_000);
        assert!(cluster.get_status(0).durable_height > height);
    }
    set_clock_errors(&mut cluster, [0; 4]);
    cluster.run_for(5000);
    assert_true_block_time(&mut cluster);
}

#[test]
fn outage_of_over_a_day_ends_once_a_quorum_confirms_the_time() {
    let mut cluster = Cluster::new(4, Parameters::default());
    restart_all(&mut cluster, -25 * HOUR_MS);
    restart_all(&mut cluster, 0);
    let height = cluster.get_status(3).finalized_height;
    confirm_time(&mut cluster, 0..2);
    cluster.run_for(90_000);
    let status = cluster.get_status(3);
    assert_eq!(status.finalized_height, height);
    assert!(matches!(
        status.unconfirmed_time,
        Some(UnconfirmedTime::Jump { .. })
    ));
    confirm_time(&mut cluster, 2..3);
    assert_true_block_time(&mut cluster);
    // The last validator follows block time, and needs no confirmation of its own.
    cluster.cut_power(1);
    order_transfer(&mut cluster, 0);
}

#[test]
fn quorum_of_operators_confirms_a_correct_step_without_a_restart() {
    for step_ms in [600_000, YEAR_MS] {
        let mut cluster = Cluster::new(4, Parameters::default());
        restart_all(&mut cluster, -step_ms);
        set_clock_errors(&mut cluster, [0; 4]);
        let early_receipt = order_transfer(&mut cluster, 0);
        confirm_time(&mut cluster, 0..2);
        let status = cluster.get_status(3);
        assert!(matches!(
            status.unconfirmed_time,
            Some(UnconfirmedTime::Step { .. })
        ));
        confirm_time(&mut cluster, 2..3);
        assert_true_block_time(&mut cluster);
        assert_eq!(cluster.get_status(3).unconfirmed_time, None);
        assert_same_receipt(&mut cluster, 1, &early_receipt);
    }
}

#[test]
fn restart_of_every_validator_does_not_confirm_a_wrong_step() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [HOUR_MS; 4]);
    cluster.run_for(5000);
    for _ in 0..2 {
        restart_all(&mut cluster, HOUR_MS);
        cluster.run_for(40_000);
        assert_true_block_time(&mut cluster);
    }
    restart_all(&mut cluster, 0);
    assert_true_block_time(&mut cluster);
}

#[test]
fn quorum_of_operators_confirms_a_correct_step_after_a_restart() {
    let mut cluster = Cluster::new(4, Parameters::default());
    restart_all(&mut cluster, -23 * HOUR_MS);
    set_clock_errors(&mut cluster, [0; 4]);
    let early_receipt = order_transfer(&mut cluster, 0);
    for index in 1..4 {
        cluster.cut_power(index);
        cluster.start(index);
    }
    cluster.run_for(30_000);
    assert!(matches!(
        cluster.get_status(1).unconfirmed_time,
        Some(UnconfirmedTime::Step { .. })
    ));
    confirm_time(&mut cluster, 1..4);
    assert_true_block_time(&mut cluster);
    assert_same_receipt(&mut cluster, 1, &early_receipt);
}

#[test]
fn validator_that_missed_the_confirmation_of_a_step_ends_a_stall() {
    let mut cluster = Cluster::new(4, Parameters::default());
    restart_all(&mut cluster, -HOUR_MS);
    set_clock_errors(&mut cluster, [0; 4]);
    cluster.run_for(5000);
    cluster.cut_power(3);
    confirm_time(&mut cluster, 0..3);
    cluster.cut_power(2);
    cluster.run_for(120_000);
    cluster.start(3);
    cluster.run_for(15_000);
    assert_true_block_time(&mut cluster);
}

#[test]
fn start_beyond_the_max_outage_expires_no_id_of_the_true_time() {
    let mut cluster = start_cluster(None);
    cluster.max_outage_ms = Some(60_000);
    restart_all(&mut cluster, HOUR_MS);
    cluster.run_for(90_000);
    assert!(matches!(
        cluster.get_status(0).unconfirmed_time,
        Some(UnconfirmedTime::Jump { .. })
    ));
    set_clock_errors(&mut cluster, [0; 4]);
    cluster.run_for(60_000);
    assert_true_block_time(&mut cluster);
}

#[test]
fn start_believes_no_step_that_has_only_shrunk() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [HOUR_MS; 4]);
    cluster.run_for(5000);
    restart_all(&mut cluster, HOUR_MS - 100_000);
    cluster.run_for(40_000);
    assert!(matches!(
        cluster.get_status(0).unconfirmed_time,
        Some(UnconfirmedTime::Jump { .. })
    ));
    set_clock_errors(&mut cluster, [0; 4]);
    cluster.run_for(60_000);
    assert_true_block_time(&mut cluster);
}

#[test]
fn step_that_has_ended_limits_no_later_outage() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [HOUR_MS; 4]);
    cluster.run_for(5000);
    cluster.cut_power(3);
    set_clock_errors(&mut cluster, [0; 4]);
    cluster.run_for(80_000);
    cluster.cut_power(2);
    cluster.run_for(200_000);
    cluster.start(3);
    let height = cluster.get_status(0).durable_height;
    cluster.run_until(|cluster| cluster.get_status(0).durable_height > height.plus(2));
}

#[test]
fn outage_that_ends_a_step_resumes_at_the_true_time_after_a_confirmation() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [HOUR_MS; 4]);
    cluster.run_for(5000);
    (0..4).for_each(|index| cluster.cut_power(index));
    cluster.run_for(600_000);
    restart_all(&mut cluster, 0);
    confirm_time(&mut cluster, 0..3);
    cluster.run_for(60_000);
    assert_true_block_time(&mut cluster);
    assert_eq!(cluster.get_status(3).unconfirmed_time, None);
}

#[test]
fn restart_during_a_stall_needs_no_confirmation_unless_the_clocks_step() {
    for error_ms in [0, 100_000] {
        let mut cluster = start_cluster(None);
        cluster.max_outage_ms = Some(60_000);
        restart_all(&mut cluster, 0);
        cluster.set_filter(|_, _, _| false);
        for _ in 0..2 {
            cluster.run_for(100_000);
            restart_all(&mut cluster, error_ms);
        }
        cluster.heal();
        cluster.run_for(30_000);
        let needs_confirmation = cluster.get_status(0).unconfirmed_time.is_some();
        assert_eq!(needs_confirmation, error_ms > 0);
        set_clock_errors(&mut cluster, [0; 4]);
        cluster.run_for(60_000);
        assert_true_block_time(&mut cluster);
    }
}

#[test]
fn max_outage_counts_only_the_time_before_a_start() {
    for (stopped_ms, cut_off_ms) in [(50_000, 600_000), (600_000, 3000)] {
        let mut cluster = start_cluster(None);
        cluster.max_outage_ms = Some(60_000);
        (0..4).for_each(|index| cluster.cut_power(index));
        cluster.run_for(stopped_ms);
        cluster.set_filter(|_, _, _| false);
        (0..4).for_each(|index| cluster.start(index));
        cluster.run_for(cut_off_ms);
        cluster.heal();
        cluster.run_for(30_000);
        let needs_confirmation = cluster.get_status(0).unconfirmed_time.is_some();
        assert_eq!(needs_confirmation, stopped_ms > 60_000);
        if needs_confirmation {
            confirm_time(&mut cluster, 0..3);
        }
        cluster.run_for(60_000);
        assert_true_block_time(&mut cluster);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_start_of_a_quorum_under_clocks_ahead_expires_no_id_of_the_true_time() {
    let mut cluster = start_cluster(None);
    restart_all(&mut cluster, HOUR_MS);
    set_clock_errors(&mut cluster, [0; 4]);
    cluster.run_for(60_000);
    let transfer = create_transfer(&mut cluster, 0);
    let answer = get_answer(&mut cluster, 0, &transfer);
    assert_ne!(answer, Answer::Expired, "known issue");
}

#[test]
fn restart_with_clocks_ahead_keeps_every_answer_true() {
    let mut cluster = start_cluster(None);
    let (earlier, unsent) = (
        order_transfer(&mut cluster, 0),
        create_transfer(&mut cluster, 0),
    );
    restart_all(&mut cluster, 72 * HOUR_MS);
    confirm_time(&mut cluster, 0..4);
    let later = order_transfer(&mut cluster, 72 * HOUR_MS);
    for _ in 0..2 {
        assert_same_receipt(&mut cluster, 1, &earlier);
        assert_same_receipt(&mut cluster, 1, &later);
        assert_eq!(get_answer(&mut cluster, 1, &unsent), Answer::Expired);
        restart_all(&mut cluster, 0);
    }
    // Clients date their ids by block time while it is ahead.
    assert_eq!(order_transfer(&mut cluster, 72 * HOUR_MS).get_sequence(), 3);
}

#[test]
fn early_id_is_ordered_once_after_pruning_restarts_and_a_wipe() {
    let mut cluster = start_cluster(Some(0));
    set_clock_errors(&mut cluster, [300_000; 4]);
    let receipt = order_transfer(&mut cluster, 300_000);
    set_clock_errors(&mut cluster, [0; 4]);
    cluster.run_for(240_000);
    let reader = &cluster.nodes[1].process.as_ref().unwrap().storage.reader;
    assert!(reader.get_first_height() > receipt.certified.header.height.plus(100));

    cluster.cut_power(0);
    cluster.nodes[0].disk = MemoryDisk::new();
    cluster.start(0);
    cluster.run_for(50_000);
    restart_all(&mut cluster, 0);
    // Every block now needs the sequencer of the wiped validator.
    cluster.cut_power(3);
    assert_same_receipt(&mut cluster, 0, &receipt);
    cluster.run_for(40_000);
    assert_eq!(cluster.get_status(0).window_key_count, 0);
    // Storage may have pruned the block by now, but must not deny the transfer.
    assert_ne!(
        get_answer(&mut cluster, 1, &receipt.transfer),
        Answer::Expired
    );
    assert_eq!(order_transfer(&mut cluster, 0).get_sequence(), 2);
}

#[test]
fn early_id_is_found_after_its_lifetime() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [120_000; 4]);
    let (receipt, unsent) = (
        order_transfer(&mut cluster, 120_000),
        create_transfer(&mut cluster, 120_000),
    );
    set_clock_errors(&mut cluster, [0; 4]);
    cluster.run_for(150_000);
    assert_same_receipt(&mut cluster, 1, &receipt);
    assert_eq!(get_answer(&mut cluster, 1, &unsent), Answer::Expired);
}

#[test]
fn forward_step_prunes_nothing() {
    let mut cluster = start_cluster(Some(HOUR_MS as u64));
    restart_all(&mut cluster, YEAR_MS);
    confirm_time(&mut cluster, 0..4);
    order_transfer(&mut cluster, YEAR_MS);
    cluster.run_for(20_000);
    let reader = &cluster.nodes[0].process.as_ref().unwrap().storage.reader;
    assert_eq!(reader.get_first_height(), Height(1));
}

#[test]
fn keys_leave_the_window_and_expired_stays_final_while_clocks_are_behind() {
    let mut cluster = start_cluster(None);
    let expired = create_transfer(&mut cluster, -8 * HOUR_MS);
    assert_eq!(get_answer(&mut cluster, 0, &expired), Answer::Expired);
    order_transfer(&mut cluster, 0);
    restart_all(&mut cluster, -8 * HOUR_MS);
    assert_eq!(get_answer(&mut cluster, 0, &expired), Answer::Expired);
    cluster.run_for(90_000);
    assert_eq!(cluster.get_status(0).window_key_count, 0);
    set_clock_errors(&mut cluster, [0; 4]);
    order_transfer(&mut cluster, 0);
}

#[test]
fn id_that_one_wrong_clock_admitted_leaves_the_lane() {
    let mut cluster = start_cluster(None);
    set_clock_errors(&mut cluster, [YEAR_MS, 0, 0, 0]);
    let transfer = create_transfer(&mut cluster, YEAR_MS);
    assert_eq!(
        get_answer(&mut cluster, 0, &transfer),
        Answer::Refused(morrow_core::Refusal::TooEarly)
    );
    assert_eq!(cluster.get_status(0).pending_transfer_count, 0);
}

#[test]
fn network_that_started_under_wrong_clocks_orders_ids_of_the_later_time() {
    for error_ms in [-YEAR_MS, YEAR_MS] {
        let mut cluster = Cluster::new(4, Parameters::default());
        restart_all(&mut cluster, error_ms);
        set_clock_errors(&mut cluster, [0; 4]);
        order_transfer(&mut cluster, error_ms.max(0));
    }
}

#[test]
fn validator_with_a_fast_clock_sends_early_ids_once_and_then_refuses_them() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3000);
    set_clock_errors(&mut cluster, [120_000, 0, 0, 0]);
    let transfer = create_transfer(&mut cluster, 120_000);
    for _ in 0..3 {
        let answer = get_answer(&mut cluster, 0, &transfer);
        assert_eq!(answer, Answer::Refused(morrow_core::Refusal::TooEarly));
    }
    let batch_ids = cluster
        .sent
        .iter()
        .filter_map(|(_, _, message)| match message {
            Message::Batch(batch) => Some(batch.id),
            _ => None,
        });
    assert_eq!(std::collections::BTreeSet::from_iter(batch_ids).len(), 1);
    order_transfer(&mut cluster, 0);
    cluster.run_for(90_000);
    let ticket = cluster.submit(0, &transfer);
    cluster.wait_for_receipt(ticket);
}

/// With a bare quorum, every block needs the vote of the corrected validator. With all four, a
/// refusal of its proposals would nullify its views.
#[test]
fn corrected_clock_votes_and_leads_while_block_time_is_ahead() {
    for has_bare_quorum in [true, false] {
        let mut cluster = start_cluster(None);
        restart_all(&mut cluster, 5 * HOUR_MS);
        // A step during a view would put its leader on the skip list.
        cluster.run_for(500);
        set_clock_errors(&mut cluster, [0, -HOUR_MS, 0, 0]);
        cluster.run_for(1000);
        set_clock_errors(&mut cluster, [0; 4]);
        if has_bare_quorum {
            cluster.cut_power(3);
        }
        cluster.run_for(5500);
        let before = cluster.get_status(0);
        cluster.run_for(40_000);
        let after = cluster.get_status(0);
        let block_count = after.finalized_height.0 - before.finalized_height.0;
        assert!(block_count >= 20, "block_count={block_count}");
        let mut nullified = cluster.list_certified(0);
        nullified.retain(|it| matches!(it, Subject::Nullify { view } if *view > before.view));
        assert!(has_bare_quorum || nullified.is_empty(), "{nullified:?}");
    }
}

/// Restarts all validators after 40 s. The first `behind_count` start with clocks a year behind, and the
/// others with `error_ms`. Then every clock has `error_ms`.
fn restart_with_clocks_behind(cluster: &mut Cluster, behind_count: usize, error_ms: i64) {
    (0..4).for_each(|index| cluster.cut_power(index));
    cluster.run_for(40_000);
    set_clock_errors(cluster, [error_ms; 4]);
    (0..behind_count).for_each(|index| cluster.nodes[index].clock_error_ms = -YEAR_MS);
    (0..4).for_each(|index| cluster.start(index));
    cluster.run_for(5);
    set_clock_errors(cluster, [error_ms; 4]);
}

#[test]
fn clocks_that_started_behind_block_time_fail_no_view_after_their_correction() {
    let mut cluster = start_cluster(None);
    restart_with_clocks_behind(&mut cluster, 2, 0);
    cluster.sent.clear();
    // Only the validators with the true witnessed time propose.
    cluster.set_filter(|from, _, message| from >= 2 || !matches!(message, Message::Propose { .. }));
    let height = cluster.get_status(2).finalized_height;
    cluster.run_for(5000);
    assert!(cluster.get_status(2).finalized_height.0 > height.0 + 2);
    assert_true_block_time(&mut cluster);
}

#[test]
fn clocks_that_started_behind_block_time_follow_no_step_that_only_f_peers_witness() {
    let mut cluster = start_cluster(None);
    restart_with_clocks_behind(&mut cluster, 3, HOUR_MS);
    cluster.run_for(60_000);
    let header = order_transfer(&mut cluster, 0).certified.header;
    assert!(header.timestamp_ms < cluster.get_now().unix_ms);
}

#[test]
fn corrected_clocks_that_block_time_has_confirmed_follow_no_later_step() {
    let mut cluster = start_cluster(None);
    restart_with_clocks_behind(&mut cluster, 2, 0);
    cluster.run_for(20_000);
    set_clock_errors(&mut cluster, [HOUR_MS; 4]);
    for index in 2..4 {
        cluster.cut_power(index);
        cluster.start(index);
    }
    cluster.run_for(60_000);
    assert_true_block_time(&mut cluster);
}
