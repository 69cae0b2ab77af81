//! Which departure notices make a member leave its epoch.

use std::sync::Arc;

use morrow_storage::VoteLog;
use morrow_types::*;

use crate::cluster::Cluster;

/// Returns a certified handover that removes member 0, on a branch without a recovery.
fn create_removal(cluster: &mut Cluster) -> Handover {
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(1, &transfer);
    let mut certified = cluster.wait_for_receipt(ticket).certified;
    let mut configuration = (*cluster.genesis).clone();
    configuration.change = configuration.create_change();
    configuration.change.reshares = true;
    configuration.change.next_member_id = MemberId(5);
    (configuration.change.members.iter_mut()).for_each(|member| member.id.0 += 1);
    let lane_indexes = vec![get_base_index(1); 4];
    let header = &mut certified.header;
    (header.height, header.view) = (Height(1000), View::from_epoch(1));
    header.timestamp_ms += 1_000_000;
    header.proposal = configuration.compute_digest();
    header.lanes_digest = hash_lane_indexes(&lane_indexes);
    certified.certificate = cluster.certify(header.to_subject()).signature.vote;
    Handover {
        certified,
        lane_indexes,
        configuration: Arc::new(configuration),
    }
}

fn start_validators(cluster: &mut Cluster) {
    (0..4).for_each(|index| cluster.start(index));
    cluster.run_for(20_000);
}

/// Returns the epoch of member 0 after the notice.
fn send_notice(cluster: &mut Cluster, from: usize, handover: &Handover) -> u64 {
    cluster.inject(from, 0, Message::Handover(Arc::new(handover.clone())));
    cluster.run_for(500);
    cluster.get_status(0).epoch
}

#[test]
fn member_leaves_after_notices_from_more_than_f_members() {
    let mut cluster = Cluster::new(4, Parameters::default());
    start_validators(&mut cluster);
    let removal = create_removal(&mut cluster);
    cluster.expected_configuration = Some(removal.configuration.clone());
    let epochs = [3, 3, 2].map(|from| send_notice(&mut cluster, from, &removal));
    assert_eq!(epochs, [0, 0, 1]);
}

#[test]
fn notices_of_an_abandoned_branch_do_not_remove_a_member() {
    let mut cluster = Cluster::new(4, Parameters::default());
    start_validators(&mut cluster);
    (0..4).for_each(|index| cluster.cut_power(index));
    cluster.run_for(100);
    for node in &mut cluster.nodes {
        VoteLog::mark_lost(node.disk.clone()).unwrap();
        node.accepts_lost_votes = true;
    }
    start_validators(&mut cluster);
    let removal = create_removal(&mut cluster);
    let epochs = [3, 2].map(|from| send_notice(&mut cluster, from, &removal));
    assert_eq!(epochs, [0, 0]);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_member_that_missed_a_recovery_ignores_its_abandoned_removal() {
    let mut cluster = Cluster::new(4, Parameters::default());
    start_validators(&mut cluster);
    let removal = create_removal(&mut cluster);
    (0..4).for_each(|index| cluster.cut_power(index));
    cluster.run_for(100);
    for index in 1..4 {
        VoteLog::mark_lost(cluster.nodes[index].disk.clone()).unwrap();
        cluster.nodes[index].accepts_lost_votes = true;
    }
    cluster.set_filter(|from, to, _| from != 0 && to != 0);
    start_validators(&mut cluster);
    assert!(
        cluster
            .get_status(1)
            .view
            .has_recovery_since(cluster.get_status(0).view)
    );
    cluster.expected_configuration = Some(removal.configuration.clone());
    let epochs = [3, 2].map(|from| send_notice(&mut cluster, from, &removal));
    assert_eq!(epochs, [0, 0], "known issue");
}
