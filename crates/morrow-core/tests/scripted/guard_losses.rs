//! A guarded view has no overall timeout, so no pattern of losses and restarts may leave it stuck.

use morrow_core::GUARD_AGE;
use morrow_crypto::hash_parts;
use morrow_types::{Message, Subject};

use crate::lane_attacks::start_quorum;

/// Returns a function that draws the next byte of the sequence that `seed` names.
fn create_generator(seed: u64) -> impl FnMut() -> u8 {
    let mut state = hash_parts(&[&seed.to_le_bytes()]);
    move || {
        state = hash_parts(&[&state.0]);
        state.0[0]
    }
}

/// Only a quorum runs, so one validator that holds a candidate and one that closes its rank block both outcomes.
#[test]
fn guarded_view_ends_after_random_losses_and_power_cuts() {
    let mut split_run_count = 0;
    for seed in 0..60 {
        let (mut cluster, stopped) = start_quorum([4, 7][seed as usize % 2]);
        let first_view = cluster.get_status(0).view.plus(GUARD_AGE - 1);
        cluster.set_filter(|_, _, message| !matches!(message, Message::Propose { .. }));
        cluster.run_until(|cluster| cluster.get_status(0).view >= first_view);
        let (mut draw_loss, mut draw_fault) = (create_generator(seed), create_generator(!seed));
        let loss_threshold = 8 + draw_fault() / 8;
        cluster.set_filter(move |_, _, message| match message {
            Message::Certificate(_) | Message::CandidateHeld { .. } => draw_loss() > 160,
            _ => draw_loss() > loss_threshold,
        });
        for _ in 0..4 {
            cluster.run_for(8 * u64::from(draw_fault()));
            let index = usize::from(draw_fault()) % stopped.start;
            cluster.cut_power(index);
            cluster.start(index);
        }
        let votes = Vec::from_iter((0..stopped.start).flat_map(|index| cluster.list_votes(index)));
        split_run_count += usize::from(cluster.sent.iter().any(|(_, _, message)| {
            matches!(*message, Message::CandidateHeld { view, rank } if votes.contains(&Subject::Close { view, rank }))
        }));
        cluster.heal();
        let views = (0..stopped.start).map(|index| cluster.get_status(index).view);
        let last_view = views.max().unwrap();
        let find_finalized_view = |cluster: &crate::cluster::Cluster| {
            (cluster.list_certified(0).into_iter()).find_map(|subject| match subject {
                Subject::Finalize { view, .. } if view >= last_view => Some(view),
                _ => None,
            })
        };
        cluster.run_until(|cluster| find_finalized_view(cluster).is_some());
        assert!(
            find_finalized_view(&cluster) <= Some(last_view.plus(GUARD_AGE)),
            "seed={seed}"
        );
    }
    assert!(split_run_count >= 10, "split_run_count={split_run_count}");
}
