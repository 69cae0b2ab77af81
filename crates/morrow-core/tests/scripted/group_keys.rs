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

/// Member 0 lacks the blocks below a handover that retires the key.
struct CatchUp {
    cluster: Cluster,
    blocks: BTreeMap<Height, BlockChunk>,
    forged_blocks: BTreeMap<Height, BlockChunk>,
    handover_height: Height,
}

impl CatchUp {
    fn start(gap: u64) -> Self {
        let mut cluster = start_isolated_member();
        cluster.run_for(1000);
        let reader = &cluster.nodes[0].process.as_ref().unwrap().storage.reader;
        let tip = reader.read_chunk(reader.get_height(), 0).unwrap().unwrap();
        let [blocks, forged_blocks] = [1000, 999].map(|it| create_chain(&cluster, &tip, gap, it));
        let last = blocks.values().last().unwrap().certified.header;
        let mut handover = create_handover(&cluster, 1);
        let header = LogHeader {
            height: last.height.plus(1),
            timestamp_ms: last.timestamp_ms + 1000,
            previous: last.compute_digest(),
            ..handover.certified.header
        };
        handover.certified = certify_header(&cluster, header, 0);
        cluster.sent.clear();
        assert_eq!(offer_handover(&mut cluster, handover), 1);
        Self {
            cluster,
            blocks,
            forged_blocks,
            handover_height: header.height,
        }
    }

    /// Answers the requests of 20 s. Member 3 has the forged blocks, and answers before the others,
    /// which report `last_height`.
    fn serve_blocks(&mut self, last_height: Height) {
        let mut requests = Vec::new();
        for step in 0..4000 {
            for (from, to, message) in std::mem::take(&mut self.cluster.sent) {
                if let (0, Some(to), Message::GetBlock { height, .. }) = (from, to, message) {
                    requests.push((to, height));
                }
            }
            for (to, height) in requests.extract_if(.., |(to, _)| *to == 3 || step > 200) {
                let blocks = [&self.blocks, &self.forged_blocks][usize::from(to == 3)];
                let answer = match blocks.get(&height) {
                    Some(chunk) => Message::BlockChunk(Arc::new(chunk.clone())),
                    None => Message::BlockUnavailable {
                        height,
                        held_height: blocks.range(..height).last().map_or(Height(0), |it| *it.0),
                        last_height,
                    },
                };
                let from = Sender::from(&self.cluster.genesis.change.members[to]);
                let message = Envelope::new(1, answer);
                self.cluster.handle(0, Input::Message { from, message });
            }
            self.cluster.run_for(5);
        }
    }

    /// Checks that member 0 has the handover, and exactly the blocks of the honest members.
    fn assert_true_blocks(&self) {
        let process = self.cluster.nodes[0].process.as_ref().unwrap();
        for height in self.forged_blocks.keys() {
            let stored = process.storage.reader.read_header(*height).unwrap();
            assert_eq!(stored, self.blocks.get(height).map(|it| it.certified));
        }
        assert_eq!(process.storage.reader.get_height(), self.handover_height);
    }
}

#[test]
fn member_behind_a_known_handover_stores_no_block_of_the_retired_key() {
    for gap in [1, 2, 40, 500] {
        let mut catch_up = CatchUp::start(gap);
        catch_up.serve_blocks(catch_up.handover_height);
        catch_up.assert_true_blocks();
    }
}

#[test]
fn unrequested_block_of_the_retired_key_is_not_stored() {
    let mut catch_up = CatchUp::start(2);
    let height = catch_up.cluster.get_status(0).durable_height;
    for _ in 0..10 {
        let chunk = Arc::new(catch_up.forged_blocks[&height.plus(1)].clone());
        send_in_epoch(&mut catch_up.cluster, 1, Message::BlockChunk(chunk));
    }
    assert_eq!(catch_up.cluster.get_status(0).durable_height, height);
}

#[test]
fn block_of_a_retired_key_below_a_gap_needs_f_plus_one_holders() {
    for lost_heights in [0..=60, 40..=60] {
        let mut catch_up = CatchUp::start(500);
        (catch_up.blocks).retain(|height, _| !lost_heights.contains(&height.0));
        // The hostile member cannot supply the block whose digest is known, and names a lower one.
        (catch_up.forged_blocks).retain(|height, _| !(50..=60).contains(&height.0));
        catch_up.serve_blocks(catch_up.handover_height);
        catch_up.assert_true_blocks();
    }
}

#[test]
fn lost_block_below_a_handover_leads_to_a_jump_only_if_peers_have_reached_it() {
    let mut catch_up = CatchUp::start(40);
    let (height, handover_height) = (
        catch_up.cluster.get_status(0).durable_height,
        catch_up.handover_height,
    );
    catch_up.blocks.split_off(&handover_height.minus(20));
    catch_up.serve_blocks(handover_height.minus(21));
    assert_eq!(catch_up.cluster.get_status(0).durable_height, height);
    catch_up.serve_blocks(handover_height);
    assert_eq!(
        catch_up.cluster.get_status(0).durable_height,
        handover_height
    );
}
