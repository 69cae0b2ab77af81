use std::collections::BTreeSet;
use std::sync::Arc;

use morrow_core::Event;
use morrow_crypto::Digest;
use morrow_types::*;

use crate::cluster::Cluster;
use crate::messages::create_batch;

/// Returns the transfers root of a fixed cut that is proposed in `view`, on the genesis block. The
/// validator sees no certificate of an earlier view.
fn sequence_cut(view: View, is_finalized_by_child: bool) -> Digest {
    let mut cluster = Cluster::new(13, Parameters::default());
    cluster.start(0);
    let send_batch = |lane| {
        let batch = create_batch(lane, 1, &[cluster.create_transfer()]);
        cluster.inject(lane, 0, Message::Batch(Arc::clone(&batch)));
        batch.id
    };
    let proposal = Proposal {
        cut: (1..13).map(send_batch).collect(),
        version: ProposalVersion::CURRENT,
        view,
        parent_view: View(0),
        parent: cluster.network.id,
        timestamp_ms: cluster.get_now().unix_ms,
        witnessed_ms: cluster.get_now().unix_ms,
        seed: cluster.network.initial_seed,
    };
    let child = Proposal {
        view: view.plus(2),
        parent_view: view,
        parent: proposal.compute_digest(),
        seed: cluster
            .certify(Subject::Nullify { view })
            .signature
            .seed
            .unwrap(),
        ..proposal.clone()
    };
    let finalized = if is_finalized_by_child {
        &child
    } else {
        &proposal
    };
    let subject = Subject::Finalize {
        view: finalized.view,
        proposal: finalized.compute_digest(),
    };
    cluster.inject(1, 0, Message::Certificate(cluster.certify(subject)));
    for proposal in [child, proposal] {
        cluster.inject(1, 0, Message::Proposal(Arc::new(proposal)));
    }
    cluster.run_for(200);
    let to_header = |event: &Event| match event {
        Event::Sequenced { header, .. } => Some(*header),
        _ => None,
    };
    let header = cluster.nodes[0].events.iter().find_map(to_header).unwrap();
    assert_eq!(header.transfer_count, 12);
    header.transfers_root
}

#[test]
fn lane_order_comes_from_the_seed_of_the_view_of_the_block() {
    let roots = BTreeSet::from_iter((1..=5).map(|view| sequence_cut(View(view), false)));
    assert_eq!(roots.len(), 5);
}

#[test]
fn block_finalized_through_a_descendant_has_the_same_lane_order() {
    assert_eq!(sequence_cut(View(3), true), sequence_cut(View(3), false));
}
