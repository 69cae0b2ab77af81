//! Which peers can make a member leave its epoch and erase its share.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use morrow_core::{Input, Sender, VotingState};
use morrow_crypto::Digest;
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
    configuration.change.replaces_shares = true;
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
        earlier_links: Vec::new(),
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
fn member_leaves_after_notices_from_more_than_2f_members() {
    let mut cluster = Cluster::new(4, Parameters::default());
    start_validators(&mut cluster);
    let removal = create_removal(&mut cluster);
    cluster.expected_configuration = Some(removal.configuration.clone());
    let epochs = [3, 3, 2, 1].map(|from| send_notice(&mut cluster, from, &removal));
    assert_eq!(epochs, [0, 0, 0, 1]);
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
    // More than 2f notices show that the abandoned branch is the member's own.
    cluster.expected_configuration = Some(removal.configuration.clone());
    assert_eq!(send_notice(&mut cluster, 1, &removal), 1);
}

/// Returns a removal of member 0 that a recovery has abandoned while that member was cut off.
fn abandon_removal() -> (Cluster, Handover) {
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
    (cluster, removal)
}

/// The handover lists no member under its known id, so nobody else is certain to answer.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_isolated_validator_ignores_an_abandoned_epoch_of_other_members() {
    let (mut cluster, removal) = abandon_removal();
    offer_handover(&mut cluster, &removal);
    cluster.run_for(30_000);
    assert!(!cluster.nodes[0].has_erased_keys.load(Ordering::Relaxed));
    assert!(!(cluster.sent.iter()).any(|it| matches!(it, (0, _, Message::GetBlock { .. }))));
    assert_eq!(cluster.get_status(0).epoch, 0, "known issue");
}

#[test]
fn member_that_missed_a_recovery_ignores_its_abandoned_removal() {
    let (mut cluster, removal) = abandon_removal();
    let epochs = [3, 2].map(|from| send_notice(&mut cluster, from, &removal));
    assert_eq!(epochs, [0, 0]);
}

/// Member 0 gets `message` of epoch 1 from `from`.
fn send_from_next_epoch(cluster: &mut Cluster, from: usize, message: Message) {
    let from = Sender::from(&cluster.genesis.change.members[from]);
    let message = Envelope::new(1, message);
    cluster.handle(0, Input::Message { from, message });
    cluster.run_for(500);
}

/// Returns the status of a member that has a share of the configuration with `digest`, if any.
fn create_status(digest: Option<Digest>) -> Message {
    Message::EpochStatus(Arc::new(EpochStatus {
        share_configuration: digest,
        ..EpochStatus::default()
    }))
}

/// Cuts member 0 off, and returns a certified handover that keeps all members.
fn isolate_before_handover(cluster: &mut Cluster) -> Handover {
    start_validators(cluster);
    let mut handover = create_removal(cluster);
    Arc::make_mut(&mut handover.configuration).change = cluster.genesis.create_change();
    let certified = &mut handover.certified;
    certified.header.proposal = handover.configuration.compute_digest();
    certified.certificate = cluster
        .certify(certified.header.to_subject())
        .signature
        .vote;
    cluster.set_filter(|from, to, _| from != 0 && to != 0);
    cluster.run_for(100);
    handover
}

/// Member 3 gives member 0 `handover` and the certificate of the next block.
fn offer_handover(cluster: &mut Cluster, handover: &Handover) {
    cluster.expected_configuration = Some(handover.configuration.clone());
    let mut next = handover.certified.header;
    next.height = next.height.plus(1);
    for message in [
        Message::Heartbeat(Progress::default()),
        Message::Handover(Arc::new(handover.clone())),
        Message::Certificate(cluster.certify(next.to_subject())),
    ] {
        send_from_next_epoch(cluster, 3, message);
    }
}

#[test]
fn isolated_member_erases_its_share_only_once_a_quorum_is_in_the_next_epoch() {
    let mut cluster = Cluster::new(4, Parameters::default());
    let handover = isolate_before_handover(&mut cluster);
    offer_handover(&mut cluster, &handover);
    cluster.run_for(30_000);
    assert_eq!(cluster.get_status(0).epoch, 1);
    let digest = handover.configuration.compute_digest();
    send_from_next_epoch(&mut cluster, 3, create_status(Some(digest)));
    // A member without a share, and one in another epoch of the same number.
    for other in [None, Some(Digest::ZERO)] {
        send_from_next_epoch(&mut cluster, 2, create_status(other));
        send_from_next_epoch(&mut cluster, 2, Message::Heartbeat(Progress::default()));
        assert!(!cluster.nodes[0].has_erased_keys.load(Ordering::Relaxed));
    }
    send_from_next_epoch(&mut cluster, 2, create_status(Some(digest)));
    assert!(cluster.nodes[0].has_erased_keys.load(Ordering::Relaxed));
}

/// More than f clean copies resume by themselves only if every recovering validator is one.
#[test]
fn validator_that_abstains_at_a_handover_still_answers_as_a_clean_copy() {
    let mut cluster = Cluster::new(4, Parameters::default());
    let handover = isolate_before_handover(&mut cluster);
    cluster.heal();
    cluster.cut_power(0);
    VoteLog::mark_lost(cluster.nodes[0].disk.clone()).unwrap();
    cluster.start(0);
    cluster.run_until(|it| matches!(it.get_status(0).voting, VotingState::Abstaining { .. }));
    cluster.set_filter(|from, to, _| from != 0 && to != 0);
    offer_handover(&mut cluster, &handover);
    for nonce in [[1; 16], [2; 16]] {
        assert_eq!(cluster.get_status(0).epoch, 1);
        send_from_next_epoch(&mut cluster, 3, Message::RestartQuery { nonce });
        let flags = cluster.sent.iter().find_map(|sent| match sent {
            (0, _, Message::RestartAnswer(answer)) if answer.nonce == nonce => {
                Some((answer.is_recovering, answer.has_copied_log))
            }
            _ => None,
        });
        assert_eq!(flags, Some((true, true)));
        cluster.cut_power(0);
        cluster.start(0);
    }
}

#[test]
fn starting_member_takes_a_handover_only_once_it_reaches_enough_of_its_members() {
    let mut cluster = Cluster::new(4, Parameters::default());
    let handover = isolate_before_handover(&mut cluster);
    cluster.cut_power(0);
    cluster.start(0);
    for (index, expected_epoch) in [(3, 0), (2, 1)] {
        let heartbeat = Message::Heartbeat(Progress::default());
        send_from_next_epoch(&mut cluster, index, heartbeat);
        cluster.run_for(10_000);
        offer_handover(&mut cluster, &handover);
        assert_eq!(cluster.get_status(0).epoch, expected_epoch);
    }
}

#[test]
fn restored_epoch_erases_no_share_while_peers_are_in_another_one_of_its_number() {
    for is_abandoned in [false, true] {
        let mut cluster = Cluster::new(4, Parameters::default());
        let handover = isolate_before_handover(&mut cluster);
        offer_handover(&mut cluster, &handover);
        cluster.cut_power(0);
        cluster.start(0);
        // A certificate can overtake its sender's header, and then ends the survey.
        let mut header = handover.certified.header;
        header.height = header.height.plus(1);
        for from in [2, 3] {
            let message = Message::Certificate(cluster.certify(header.to_subject()));
            send_from_next_epoch(&mut cluster, from, message);
            send_from_next_epoch(&mut cluster, from, Message::Heartbeat(Progress::default()));
        }
        header.timestamp_ms -= u64::from(is_abandoned);
        let certificate = cluster.certify(header.to_subject()).signature.vote;
        let block = Checkpoint {
            certified: CertifiedHeader {
                header,
                certificate,
            },
            lane_indexes: handover.lane_indexes,
        };
        send_from_next_epoch(&mut cluster, 2, Message::DurableHeader(Arc::new(block)));
        let digest = handover.configuration.compute_digest();
        for from in [2, 3] {
            send_from_next_epoch(&mut cluster, from, create_status(Some(digest)));
        }
        cluster.run_for(30_000);
        let has_erased_keys = cluster.nodes[0].has_erased_keys.load(Ordering::Relaxed);
        assert_eq!(has_erased_keys, !is_abandoned);
    }
}

#[test]
fn member_without_the_share_of_its_epoch_erases_only_once_peers_vote_in_it() {
    let mut cluster = Cluster::new(4, Parameters::default());
    let mut handover = isolate_before_handover(&mut cluster);
    Arc::make_mut(&mut handover.configuration)
        .change
        .replaces_shares = true;
    let certified = &mut handover.certified;
    certified.header.proposal = handover.configuration.compute_digest();
    certified.certificate = cluster
        .certify(certified.header.to_subject())
        .signature
        .vote;
    offer_handover(&mut cluster, &handover);
    send_from_next_epoch(&mut cluster, 2, Message::Heartbeat(Progress::default()));
    cluster.run_for(30_000);
    assert_eq!(cluster.get_status(0).epoch, 1);
    assert!(!cluster.nodes[0].has_erased_keys.load(Ordering::Relaxed));
    let status = create_status(Some(handover.configuration.compute_digest()));
    for from in [1, 2, 3] {
        assert!(!cluster.nodes[0].has_erased_keys.load(Ordering::Relaxed));
        send_from_next_epoch(&mut cluster, from, status.clone());
    }
    assert!(cluster.nodes[0].has_erased_keys.load(Ordering::Relaxed));
}

/// A message names only the number of its epoch, and a header can be delayed for any time.
#[test]
fn restored_epoch_erases_no_share_while_no_peer_names_its_configuration() {
    let mut cluster = Cluster::new(4, Parameters::default());
    let handover = isolate_before_handover(&mut cluster);
    offer_handover(&mut cluster, &handover);
    cluster.cut_power(0);
    cluster.start(0);
    let mut header = handover.certified.header;
    header.height = header.height.plus(1);
    for from in [2, 3, 1] {
        let message = Message::Certificate(cluster.certify(header.to_subject()));
        send_from_next_epoch(&mut cluster, from, message);
        send_from_next_epoch(&mut cluster, from, Message::Heartbeat(Progress::default()));
    }
    cluster.run_for(30_000);
    assert_eq!(cluster.get_status(0).network_height, header.height);
    assert!(!cluster.nodes[0].has_erased_keys.load(Ordering::Relaxed));
}

#[test]
fn member_repeats_its_status_until_it_has_erased_and_then_only_answers() {
    let mut cluster = Cluster::new(4, Parameters::default());
    let handover = isolate_before_handover(&mut cluster);
    let digest = Some(handover.configuration.compute_digest());
    let request = Message::EpochStatus(Arc::new(EpochStatus {
        packages: Vec::new(),
        share_configuration: digest,
        expects_answer: true,
    }));
    let count_sent = |cluster: &Cluster, recipient, expected: &Message| {
        (cluster.sent.iter())
            .filter(|(from, to, message)| (*from, *to, message) == (0, recipient, expected))
            .count()
    };
    offer_handover(&mut cluster, &handover);
    cluster.run_for(10_000);
    assert!(count_sent(&cluster, None, &request) >= 5);
    for from in [2, 3] {
        send_from_next_epoch(&mut cluster, from, request.clone());
    }
    assert!(cluster.nodes[0].has_erased_keys.load(Ordering::Relaxed));

    cluster.run_for(30_000);
    cluster.sent.clear();
    for status in [request.clone(), create_status(digest)] {
        send_from_next_epoch(&mut cluster, 1, status);
        cluster.run_for(5_000);
    }
    assert_eq!(count_sent(&cluster, Some(1), &create_status(digest)), 1);
    assert_eq!(count_sent(&cluster, None, &request), 0);
}
