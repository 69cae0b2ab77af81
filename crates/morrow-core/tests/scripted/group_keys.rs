//! Which handovers and certificates a member accepts while group keys change.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_core::{Input, Sender};
use morrow_crypto::{Dealing, Digest, Model, deal_keys};
use morrow_types::*;

use crate::cluster::Cluster;

/// Returns the key of `epoch`. That of epoch 0 is the cluster's.
fn deal_epoch_key(epoch: u64) -> Dealing {
    deal_keys::<Model>(4, 3, [7 + epoch as u8; 32])
}

fn certify_header(cluster: &Cluster, header: LogHeader, key_epoch: u64) -> CertifiedHeader {
    let statement = header
        .to_subject()
        .to_certificate_statement(&cluster.network);
    CertifiedHeader {
        header,
        certificate: deal_epoch_key(key_epoch).sign(&statement.vote),
    }
}

/// Returns the handover into `epoch` of a log in which every epoch has a fresh key.
fn create_handover(cluster: &Cluster, epoch: u64) -> Handover {
    let mut change = Change {
        epoch,
        ..cluster.genesis.create_change()
    };
    change.set_fresh_key(Vec::new());
    let configuration = Configuration {
        change,
        threshold: deal_epoch_key(epoch).public,
    };
    let lane_indexes = vec![get_base_index(epoch); 4];
    let header = LogHeader {
        height: Height(1000 * epoch),
        view: View::from_epoch(epoch),
        timestamp_ms: cluster.get_now().unix_ms,
        proposal: configuration.compute_digest(),
        previous: Digest::ZERO,
        first_sequence: 1,
        transfer_count: 0,
        transfer_bytes: 0,
        transfers_root: MerkleTree::new(Vec::new()).get_root(),
        lanes_digest: hash_lane_indexes(&lane_indexes),
    };
    Handover {
        certified: certify_header(cluster, header, epoch - 1),
        lane_indexes,
        configuration: Arc::new(configuration),
        earlier_links: (1..epoch)
            .filter_map(|earlier| create_handover(cluster, earlier).to_key_link())
            .collect(),
    }
}

fn start_isolated_member() -> Cluster {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3000);
    cluster.set_filter(|from, to, _| from != 0 && to != 0);
    cluster.run_for(100);
    cluster
}

fn send_in_epoch(cluster: &mut Cluster, epoch: u64, message: Message) {
    let from = Sender::from(&cluster.genesis.change.members[3]);
    cluster.handle(
        0,
        Input::Message {
            from,
            message: Envelope::new(epoch, message),
        },
    );
    cluster.run_for(2000);
}

/// Returns the epoch of member 0 after it has requested and received `handover`.
fn offer_handover(cluster: &mut Cluster, handover: Handover) -> u64 {
    cluster.expected_configuration = Some(handover.configuration.clone());
    send_in_epoch(cluster, 9, Message::Heartbeat(Progress::default()));
    send_in_epoch(cluster, 9, Message::Handover(Arc::new(handover)));
    cluster.get_status(0).epoch
}

#[test]
fn latest_handover_proves_every_missed_key() {
    let mut cluster = start_isolated_member();
    let handover = create_handover(&cluster, 4);
    let mut incomplete = handover.clone();
    incomplete.earlier_links.remove(1);
    assert_eq!(offer_handover(&mut cluster, incomplete), 0);
    assert_eq!(offer_handover(&mut cluster, handover), 4);
}

#[test]
fn added_links_are_not_stored() {
    let mut cluster = start_isolated_member();
    let expected = create_handover(&cluster, 2);
    let mut handover = expected.clone();
    let links = [expected.earlier_links[0], expected.to_key_link().unwrap()];
    handover.earlier_links.extend(links.map(|link| KeyLink {
        content_digest: Digest::ZERO,
        ..link
    }));
    assert_eq!(offer_handover(&mut cluster, handover), 2);
    let storage = &cluster.nodes[0].process.as_ref().unwrap().storage;
    assert_eq!(storage.reader.read_handovers().unwrap(), [expected.into()]);
}

#[test]
fn handover_without_the_link_of_a_known_key_is_not_stored() {
    let mut cluster = start_isolated_member();
    let [first, second] = [1, 2].map(|epoch| create_handover(&cluster, epoch));
    assert_eq!(offer_handover(&mut cluster, first), 1);
    let stripped = Handover {
        earlier_links: Vec::new(),
        ..second.clone()
    };
    assert_eq!(offer_handover(&mut cluster, stripped), 1);
    assert_eq!(offer_handover(&mut cluster, second), 2);
}

#[test]
fn retired_key_certifies_no_later_epoch_at_any_height() {
    let mut cluster = start_isolated_member();
    // Epoch 1 has kept the key of genesis.
    let mut first = create_handover(&cluster, 2);
    first.certified = certify_header(&cluster, first.certified.header, 0);
    first.earlier_links.clear();
    assert_eq!(offer_handover(&mut cluster, first.clone()), 2);
    let mut retired = (*cluster.genesis).clone();
    retired.change.epoch = 3;
    for configuration in [
        Arc::new(retired),
        create_handover(&cluster, 3).configuration,
    ] {
        for (height, view_epoch) in
            (1999..=2001).flat_map(|height| (0..=3).map(move |epoch| (height, epoch)))
        {
            let header = LogHeader {
                height: Height(height),
                view: View::from_epoch(view_epoch),
                proposal: configuration.compute_digest(),
                ..first.certified.header
            };
            let forged = Handover {
                certified: certify_header(&cluster, header, 0),
                configuration: configuration.clone(),
                ..first.clone()
            };
            assert_eq!(offer_handover(&mut cluster, forged), 2, "{header:?}");
        }
    }
}

#[test]
fn certificate_of_an_unknown_key_is_an_offense_only_within_the_epoch() {
    for (sender_epoch, offender_count) in [(1, 0), (0, 1)] {
        let mut cluster = start_isolated_member();
        let header = create_handover(&cluster, 2).certified;
        send_in_epoch(
            &mut cluster,
            sender_epoch,
            Message::Certificate(Arc::new(header.to_certificate())),
        );
        assert_eq!(cluster.get_status(0).offenders.len(), offender_count);
    }
}

/// Returns `count` empty blocks after `parent`, which the key of genesis has certified.
fn create_chain(
    cluster: &Cluster,
    parent: &BlockChunk,
    count: u64,
    interval_ms: u64,
) -> BTreeMap<Height, BlockChunk> {
    let mut header = parent.certified.header;
    BTreeMap::from_iter((0..count).map(|_| {
        header = LogHeader {
            height: header.height.plus(1),
            view: View(header.view.0 + 1),
            timestamp_ms: header.timestamp_ms + interval_ms,
            previous: header.compute_digest(),
            ..header
        };
        let chunk = BlockChunk {
            certified: certify_header(cluster, header, 0),
            ..parent.clone()
        };
        (header.height, chunk)
    }))
}

/// Member 0 lacks `gap` blocks below a handover that retires the key. The first answer for each height
/// is forged. No peer has the block that is `lost_depth` below the handover.
fn check_catch_up_below_handover(gap: u64, lost_depth: Option<u64>) {
    let mut cluster = start_isolated_member();
    cluster.run_for(1000);
    let read_chunk = |cluster: &Cluster, height| {
        let reader = &cluster.nodes[0].process.as_ref().unwrap().storage.reader;
        reader.read_chunk(height, 0).unwrap()
    };
    let tip = read_chunk(&cluster, cluster.get_status(0).durable_height).unwrap();
    let mut blocks = create_chain(&cluster, &tip, gap, 1000);
    let mut forged_blocks = create_chain(&cluster, &tip, gap, 999);
    let last = blocks.values().last().unwrap().certified.header;
    let mut handover = create_handover(&cluster, 1);
    let header = LogHeader {
        height: last.height.plus(1),
        timestamp_ms: last.timestamp_ms + 1000,
        previous: last.compute_digest(),
        ..handover.certified.header
    };
    handover.certified = certify_header(&cluster, header, 0);
    if let Some(depth) = lost_depth {
        blocks.remove(&header.height.minus(depth));
        // Below a lost block, nothing proves the hash chain.
        forged_blocks.retain(|height, _| *height >= header.height.minus(depth));
    }
    cluster.sent.clear();
    assert_eq!(offer_handover(&mut cluster, handover), 1);

    for _ in 0..10_000 {
        for (from, to, message) in std::mem::take(&mut cluster.sent) {
            let (0, Some(to), Message::GetBlock { height, .. }) = (from, to, message) else {
                continue;
            };
            let answer = match forged_blocks
                .remove(&height)
                .or(blocks.get(&height).cloned())
            {
                Some(chunk) => Message::BlockChunk(Arc::new(chunk)),
                None => Message::BlockUnavailable {
                    height,
                    held_height: height.minus(1),
                    last_height: header.height,
                },
            };
            let from = Sender::from(&cluster.genesis.change.members[to]);
            let message = Envelope::new(1, answer);
            cluster.handle(0, Input::Message { from, message });
        }
        cluster.run_for(5);
        if blocks.keys().all(|it| read_chunk(&cluster, *it).is_some()) {
            break;
        }
    }
    for (height, block) in &blocks {
        let stored = read_chunk(&cluster, *height).map(|chunk| chunk.certified);
        // The duplicate window waits for a lost block, and history waits for the window.
        if lost_depth.is_none_or(|depth| *height > header.height.minus(depth)) {
            assert_eq!(stored, Some(block.certified), "gap={gap}");
        }
    }
    assert_eq!(cluster.get_status(0).durable_height, header.height);
}

#[test]
fn member_behind_a_known_handover_stores_no_block_of_the_retired_key() {
    for gap in [1, 2, 40] {
        check_catch_up_below_handover(gap, None);
    }
}

#[test]
fn jump_below_a_known_handover_stores_no_block_of_the_retired_key() {
    check_catch_up_below_handover(500, None);
}

#[test]
fn lost_block_below_a_known_handover_leads_to_a_jump() {
    check_catch_up_below_handover(40, Some(20));
}
