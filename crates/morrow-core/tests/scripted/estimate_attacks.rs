//! Hostile validators that steer the delay estimates of honest ones. Δ is 100 ms.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::GUARD_AGE;
use morrow_types::{HealthClaim, Height, Message, Subject};

use crate::cluster::Cluster;

/// The claim lasts while the filter drops the health messages of `from`.
fn claim_max_delay(cluster: &mut Cluster, from: usize, to: usize) {
    let claim = cluster.get_status(to).peers[from].claim.clone().unwrap();
    let query = Message::HealthQuery {
        claim: Arc::new(HealthClaim {
            processing_delay_ms: u32::MAX,
            backoff_ms: u32::MAX,
            ..HealthClaim::clone(&claim)
        }),
        sent_at_ns: 0,
    };
    cluster.inject(from, to, query);
}

/// Returns whether a hostile validator that only helps turns to fail sends `message`.
fn is_sent_by_attacker(message: &Message) -> bool {
    match message {
        Message::Vote(vote) => {
            matches!(
                vote.subject,
                Subject::Nullify { .. } | Subject::Close { .. }
            )
        }
        Message::Ready(_) | Message::Heartbeat(_) | Message::Certificate(_) => true,
        _ => false,
    }
}

/// The first quorum of validators is honest. Drops each message for which `is_lost(from, to, message)`.
fn set_attack_filter(cluster: &mut Cluster, is_lost: fn(usize, usize, &Message) -> bool) {
    let quorum = cluster.network.quorum;
    cluster.set_filter(move |from, to, message| {
        // Without proposals, the attackers complete no certificate for a block.
        let is_ignored =
            to >= quorum && matches!(message, Message::Propose { .. } | Message::Repropose { .. });
        !is_ignored
            && !is_lost(from, to, message)
            && (from < quorum || is_sent_by_attacker(message))
    });
}

/// Starts an outage in which one hostile validator claims the longest delay to the first `victim_count`.
fn start_outage(
    cluster: &mut Cluster,
    victim_count: usize,
    is_lost: fn(usize, usize, &Message) -> bool,
) {
    set_attack_filter(cluster, is_lost);
    // Its true claims must arrive first.
    cluster.run_for(20);
    let attacker = cluster.network.quorum;
    (0..victim_count).for_each(|to| claim_max_delay(cluster, attacker, to));
}

/// Ends the outage, and returns the milliseconds until validator 1 has finalized another block.
fn measure_recovery_ms(cluster: &mut Cluster) -> u128 {
    set_attack_filter(cluster, |_, _, _| false);
    let (healed_at, height) = (
        cluster.get_now().monotonic,
        cluster.get_status(1).finalized_height,
    );
    cluster.run_until(|cluster| cluster.get_status(1).finalized_height > height);
    (cluster.get_now().monotonic - healed_at).as_millis()
}

#[test]
fn one_raised_estimate_fails_no_guarded_view() {
    for validator_count in [4, 7, 10] {
        for warmup_ms in [4500, 5500, 6500] {
            let mut cluster = Cluster::start_all(validator_count);
            cluster.run_for(warmup_ms);
            let view = cluster.get_status(1).view.plus(GUARD_AGE);
            start_outage(&mut cluster, 1, |_, _, message| {
                matches!(message, Message::Propose { .. })
            });
            cluster.run_until(|cluster| cluster.get_status(1).view == view);
            let timeouts_ms = [0, 1].map(|index| 300 + cluster.get_status(index).backoff_ms);
            assert!(
                timeouts_ms[0] > 3 * timeouts_ms[1],
                "timeouts_ms={timeouts_ms:?}"
            );
            let recovery_ms = measure_recovery_ms(&mut cluster);
            assert_eq!(
                cluster.get_status(1).view,
                view.plus(1),
                "validator_count={validator_count} warmup_ms={warmup_ms} recovery_ms={recovery_ms}"
            );
        }
    }
}

#[test]
fn longest_estimate_does_not_delay_the_first_rank() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(4500);
    cluster.set_filter(|_, _, _| false);
    cluster.run_for(20);
    (1..4).for_each(|from| claim_max_delay(&mut cluster, from, 0));
    let view = cluster.get_status(0).view.plus(GUARD_AGE);
    let nullification = cluster.certify(Subject::Nullify {
        view: view.minus(1),
    });
    cluster.inject(1, 0, Message::Certificate(nullification));
    cluster.run_for(200);
    let close = Subject::Close { view, rank: 0 };
    for from in 1..3 {
        cluster.inject(from, 0, Message::Vote(cluster.sign_vote(from, close)));
    }
    cluster.run_for(20);
    assert_eq!(cluster.get_status(0).delay_estimate_ms, 2000);
    assert!(cluster.list_votes(0).contains(&close));
}

/// Cuts off validator 0 of 7 for `outage_ms`, at 12 different views. Returns the times until the next block.
fn measure_recoveries_from_a_partition(victim_count: usize, outage_ms: u64) -> Vec<u128> {
    let measure_recovery = |warmup_ms| {
        let mut cluster = Cluster::start_all(7);
        cluster.run_for(warmup_ms);
        start_outage(&mut cluster, victim_count, |from, to, _| {
            from == 0 || to == 0
        });
        cluster.run_for(outage_ms);
        measure_recovery_ms(&mut cluster)
    };
    (4500..16_000).step_by(1000).map(measure_recovery).collect()
}

#[test]
fn block_follows_a_partition_with_failed_turns_within_five_seconds() {
    let times_ms = measure_recoveries_from_a_partition(0, 9000);
    assert!(
        times_ms.iter().all(|time| *time < 5000),
        "times_ms={times_ms:?}"
    );
}

#[test]
fn false_claim_during_a_partition_does_not_delay_the_recovery() {
    let times_ms = measure_recoveries_from_a_partition(5, 9000);
    assert!(
        times_ms.iter().all(|time| *time < 5000),
        "times_ms={times_ms:?}"
    );
}

#[test]
fn block_follows_a_minute_of_failed_turns_within_five_seconds() {
    for victim_count in [0, 5] {
        let times_ms = measure_recoveries_from_a_partition(victim_count, 60_000);
        assert!(
            times_ms.iter().all(|time| *time < 5000),
            "victim_count={victim_count} times_ms={times_ms:?}"
        );
    }
}

#[test]
fn hostile_return_before_a_partition_heals_does_not_delay_the_recovery() {
    let measure_recovery = |warmup_ms| {
        let mut cluster = Cluster::start_all(7);
        cluster.run_for(warmup_ms);
        start_outage(&mut cluster, 5, |from, to, _| from == 0 || to == 0);
        cluster.run_for(20_000);
        // Validator 6 answers health queries again, which uses up the reset.
        cluster.set_filter(|from, to, message| {
            let is_answer = from == 6 && matches!(message, Message::HealthAnswer { .. });
            let is_offer = matches!(message, Message::Propose { .. } | Message::Repropose { .. });
            ![from, to].contains(&0)
                && !is_offer
                && (from < 5 || is_answer || is_sent_by_attacker(message))
        });
        cluster.run_for(30_000);
        measure_recovery_ms(&mut cluster)
    };
    let times_ms = Vec::from_iter((4500..16_000).step_by(1000).map(measure_recovery));
    assert!(
        times_ms.iter().all(|time| *time < 5000),
        "times_ms={times_ms:?}"
    );
}

/// Fails every turn, and cuts off the validator `absent_index`, if any.
fn fail_turns(cluster: &mut Cluster, absent_index: Option<usize>) {
    cluster.set_filter(move |from, to, message| {
        !matches!(message, Message::Propose { .. })
            && ![Some(from), Some(to)].contains(&absent_index)
    });
}

#[test]
fn return_of_a_peer_undoes_only_the_growth_of_its_absence_and_only_once_a_minute() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(4500);
    fail_turns(&mut cluster, None);
    cluster.run_for(10_000);
    let mut measure_backoffs_ms = |absent_index| {
        [(None, 0), (Some(absent_index), 15_000), (None, 1500)].map(|(absent_index, wait_ms)| {
            fail_turns(&mut cluster, absent_index);
            cluster.run_for(wait_ms);
            cluster.get_status(0).backoff_ms
        })
    };
    let [before, during, after] = measure_backoffs_ms(5);
    assert!(
        before > 500 && during > before + 800 && after.abs_diff(before) < 250,
        "before={before} during={during} after={after}"
    );
    let [before, during, after] = measure_backoffs_ms(6);
    assert!(
        during > before + 800 && after >= during,
        "before={before} during={during} after={after}"
    );
}

#[test]
fn backoff_is_adopted_from_f_plus_1_peers_and_is_not_claimed_in_turn() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(4500);
    cluster.set_filter(|from, _, message| {
        from < 4
            || !matches!(
                message,
                Message::HealthQuery { .. } | Message::HealthAnswer { .. }
            )
    });
    cluster.run_for(20);
    let backoffs_ms = [4, 5, 6].map(|from| {
        let mut claim = cluster.get_status(0).peers[from].claim.clone().unwrap();
        Arc::make_mut(&mut claim).backoff_ms = 500;
        cluster.inject(
            from,
            0,
            Message::HealthQuery {
                claim,
                sent_at_ns: 0,
            },
        );
        cluster.get_status(0).backoff_ms
    });
    assert_eq!(backoffs_ms, [0, 0, 1200]);
    cluster.run_for(3000);
    assert_eq!(cluster.get_status(0).backoff_ms, 1200);
    assert_eq!(
        cluster.get_status(1).peers[0]
            .claim
            .as_ref()
            .unwrap()
            .backoff_ms,
        100
    );
}

/// Otherwise a closure that hostile votes complete at one validator lets it time out in the next
/// rank before the member of that rank has entered it.
#[test]
fn closure_at_one_validator_opens_the_next_rank_at_all() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(4500);
    let view = cluster.get_status(0).view.plus(GUARD_AGE - 1);
    fail_turns(&mut cluster, None);
    cluster.run_until(|cluster| (0..7).all(|index| cluster.get_status(index).view == view));
    cluster.run_for(20);
    cluster.sent.clear();
    let close = Subject::Close { view, rank: 0 };
    cluster.inject(6, 0, Message::Certificate(cluster.certify(close)));
    cluster.run_for(50);
    for index in 0..7 {
        assert!(
            cluster.list_certified(index).contains(&close),
            "index={index}"
        );
        assert!(!cluster.list_votes(index).contains(&close), "index={index}");
    }
    assert!(
        (cluster.sent.iter())
            .any(|(.., message)| matches!(message, Message::Propose { rank: 1, .. }))
    );
}

/// Validator 0 of 7 needs `sync_ms` for a sync, and two hostile ones vote only for their own blocks.
/// Returns their share of the blocks of two minutes, in percent.
fn measure_hostile_share(sync_ms: u64) -> usize {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(4500);
    cluster.nodes[0].log_sync_time = Duration::from_millis(sync_ms);
    let (quorum, mut hostile_digests) = (cluster.network.quorum, BTreeSet::new());
    cluster.set_filter(move |from, to, message| match message {
        Message::Propose { .. } | Message::Repropose { .. } if from < quorum => to < quorum,
        _ if from < quorum => true,
        Message::Propose { proposal, .. } => {
            hostile_digests.insert(proposal.compute_digest());
            true
        }
        Message::Certificate(certificate) => {
            !matches!(certificate.subject, Subject::Finalize { .. })
        }
        Message::Vote(vote) => match vote.subject {
            Subject::Notarize { proposal, .. }
            | Subject::Finalize { proposal, .. }
            | Subject::Endorse { proposal, .. } => hostile_digests.contains(&proposal),
            _ => true,
        },
        _ => true,
    });
    let first_height = cluster.get_status(1).durable_height.0 + 1;
    cluster.run_for(120_000);
    let reader = &cluster.nodes[1].process.as_ref().unwrap().storage.reader;
    let read_view = |height| {
        reader
            .read_header(Height(height))
            .unwrap()
            .unwrap()
            .header
            .view
    };
    let views = BTreeSet::from_iter((first_height..=reader.get_height().0).map(read_view));
    let certified = cluster.list_certified(1);
    let hostile_blocks = cluster.sent.iter().filter(|(from, _, message)| {
        let Message::Propose { proposal, .. } = message else {
            return false;
        };
        let (view, proposal) = (proposal.view, proposal.compute_digest());
        *from >= quorum
            && views.contains(&view)
            && certified.contains(&Subject::Notarize { view, proposal })
    });
    100 * hostile_blocks.count() / views.len()
}

#[test]
fn attackers_lead_under_half_of_the_blocks_beside_a_sync_of_three_delay_bounds() {
    let percent = measure_hostile_share(300);
    assert!((20..50).contains(&percent), "percent={percent}");
}

/// Each hostile block is quick, and must not lower the backoff that honest turns need.
#[test]
fn attackers_lead_under_half_of_the_blocks_beside_a_very_slow_validator() {
    let percents = [500, 800, 1000, 1500].map(measure_hostile_share);
    assert!(
        percents.iter().all(|percent| *percent < 50),
        "percents={percents:?}"
    );
}
