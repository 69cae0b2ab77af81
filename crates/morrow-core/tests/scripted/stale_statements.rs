//! The echoes of a restarted validator must not count, also for a batch that was not yet available.

use std::sync::Arc;

use morrow_core::VotingState;
use morrow_types::*;

use crate::cluster::Cluster;
use crate::messages::{create_batch, create_report};

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    /// All but f honest validators lose power. No other message is lost.
    QuorumRestart,
    /// Validator 1 loses power after its last echo has reached only one peer.
    SingleRestart,
}

#[derive(Debug)]
struct Outcome {
    max_views_to_finalize: u64,
    /// The gaps between durable blocks that exceed 2 s.
    block_gaps_ms: Vec<u64>,
}

/// The f hostile validators cast no vote. The measurement starts 5 s after the last fault.
fn measure_restart(count: usize, fault: Fault, start_ms: u64, is_attacked: bool) -> Outcome {
    let mut cluster = Cluster::new(count, Parameters::default());
    let quorum = cluster.network.quorum;
    let (hostile_count, last_honest) = (count - quorum, quorum - 1);
    (0..quorum).for_each(|index| cluster.start(index));
    cluster.run_for(start_ms);

    // The batch becomes available at f honest validators, whose echoes are one fewer than f + 1.
    let first_view = cluster.get_status(0).view;
    let batch = create_batch(quorum, get_max_index(first_view), &[]);
    for to in 1..=quorum - hostile_count {
        cluster.inject(quorum, to, Message::Batch(Arc::clone(&batch)));
    }
    cluster.run_for(300);
    if fault == Fault::SingleRestart {
        cluster.set_filter(move |from, to, _| from != 1 || to == last_honest);
    }
    for from in quorum..count {
        (1..=hostile_count)
            .for_each(|to| cluster.inject(from, to, create_report(&[batch.id], &[])));
    }
    cluster.run_for(300);

    let restarted = match fault {
        Fault::QuorumRestart => 0..quorum - hostile_count,
        Fault::SingleRestart => 1..2,
    };
    restarted.clone().for_each(|index| cluster.cut_power(index));
    cluster.heal();
    restarted.clone().for_each(|index| cluster.start(index));
    cluster.run_for(5000);
    assert!((0..quorum).all(|index| cluster.get_status(index).voting == VotingState::Voting));
    assert!(cluster.measure_receipt_ms(0) < 1500);

    for from in (quorum..count).filter(|_| is_attacked) {
        let first_target = match fault {
            Fault::QuorumRestart => restarted.end,
            Fault::SingleRestart => last_honest,
        };
        for to in first_target..quorum {
            cluster.inject(from, to, create_report(&[], &[batch.id]));
        }
    }
    cluster.nodes[0].events.clear();
    let mut status = cluster.get_status(0);
    let mut finalized_views = vec![status.finalized_view.0];
    let (mut durable_ms, mut block_gaps_ms) = (cluster.get_now().unix_ms, Vec::new());
    while status.finalized_view < first_view.plus(42) {
        cluster.run_for(100);
        cluster.sent.clear();
        let previous = std::mem::replace(&mut status, cluster.get_status(0));
        if status.durable_height > previous.durable_height {
            let now_ms = cluster.get_now().unix_ms;
            block_gaps_ms.push(now_ms - std::mem::replace(&mut durable_ms, now_ms));
        }
    }
    block_gaps_ms.retain(|gap_ms| *gap_ms > 2000);
    for subject in cluster.list_certified(0) {
        if let Subject::Finalize { view, .. } = subject {
            finalized_views.push(view.0);
        }
    }
    let view_counts = finalized_views.windows(2).map(|pair| pair[1] - pair[0]);
    Outcome {
        max_views_to_finalize: view_counts.max().unwrap(),
        block_gaps_ms,
    }
}

#[test]
fn block_finalizes_within_five_views_after_a_quorum_restart() {
    let [control, attacked] = [false, true].map(|is_attacked| {
        Vec::from_iter((0..20).map(|run_index| {
            let start_ms = 4200 + 3000 * run_index;
            measure_restart(7, Fault::QuorumRestart, start_ms, is_attacked).max_views_to_finalize
        }))
    });
    assert!(
        attacked.iter().all(|view_count| *view_count <= 5),
        "attacked={attacked:?} control={control:?}"
    );
}

#[track_caller]
fn assert_no_stall(fault: Fault) {
    let [control, attacked] =
        [false, true].map(|is_attacked| measure_restart(16, fault, 4200, is_attacked));
    assert!(
        attacked.block_gaps_ms.is_empty(),
        "attacked={attacked:?} control={control:?}"
    );
}

#[test]
fn hostile_echoes_after_a_quorum_restart_do_not_stall_the_chain() {
    assert_no_stall(Fault::QuorumRestart);
}

#[test]
fn hostile_echoes_after_a_single_restart_do_not_stall_the_chain() {
    assert_no_stall(Fault::SingleRestart);
}
