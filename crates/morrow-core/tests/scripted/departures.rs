//! Which peers can make a member leave its epoch and erase its share.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use morrow_core::{Input, Sender, VotingState};
use morrow_crypto::Digest;
use morrow_storage::VoteLog;
use morrow_types::*;

use crate::cluster::Cluster;

/// Returns a certified handover that removes member 0.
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
fn member_leaves_after_one_certified_notice() {
    let mut cluster = Cluster::new(4, Parameters::default());
    start_validators(&mut cluster);
    let removal = create_removal(&mut cluster);
    cluster.expected_configuration = Some(removal.configuration.clone());
    let mut forged = removal.clone();
    forged.certified.header.timestamp_ms += 1;
    assert_eq!(send_notice(&mut cluster, 3, &forged), 0);
    // Each peer causes only one verification.
    assert_eq!(send_notice(&mut cluster, 3, &removal), 0);
    assert_eq!(send_notice(&mut cluster, 2, &removal), 1);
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

#[test]
fn validator_that_abstains_at_a_handover_recovers_again_in_the_next_epoch() {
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
        let is_recovering = cluster.sent.iter().find_map(|sent| match sent {
            (0, _, Message::RestartAnswer(answer)) if answer.nonce == nonce => {
                Some(answer.is_recovering)
            }
            _ => None,
        });
        assert_eq!(is_recovering, Some(true));
        cluster.cut_power(0);
        cluster.start(0);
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
