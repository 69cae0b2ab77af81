//! One stalled block says nothing about capacity, and its backlog needs the whole data budget.

use morrow_types::*;

use crate::cluster::Cluster;

/// Stalls one block of an idle network for 3 s, while validator 3 withholds its stored votes and
/// repeats `grant`. Returns the lowest credit of the next second, in percent of the data budget.
fn measure_credit_after_stall(grant: Option<u32>) -> usize {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3500);
    let get_credit = |cluster: &Cluster| cluster.get_status(0).flow.credit_bytes_per_second;
    let data_budget = get_credit(&cluster);
    let drop_stored_votes = |cluster: &mut Cluster, first_sender| {
        cluster.set_filter(move |from, _, message| {
            from < first_sender
                || !(matches!(message, Message::Vote(vote) if vote.subject.get_view().is_none())
                    || message.is_about_durable_block())
        })
    };
    drop_stored_votes(&mut cluster, 2);
    let height = cluster.get_status(0).durable_height;
    for _ in 0..30 {
        if let Some(rate) = grant {
            cluster.inject(3, 0, Message::Credit(rate));
        }
        cluster.run_for(100);
    }
    assert_eq!(cluster.get_status(0).durable_height, height);
    drop_stored_votes(&mut cluster, 3);
    cluster.run_until(|cluster| cluster.get_status(0).durable_height > height);
    let credits = [(); 10].map(|()| {
        cluster.run_for(100);
        get_credit(&cluster)
    });
    credits.into_iter().min().unwrap() * 100 / data_budget
}

#[test]
fn stall_without_a_grant_keeps_the_data_budget() {
    assert_eq!(measure_credit_after_stall(None), 100);
}

#[test]
fn one_grant_during_a_stall_keeps_half_of_the_data_budget() {
    let percent = measure_credit_after_stall(Some(0));
    assert!(percent >= 50, "percent={percent}");
}
