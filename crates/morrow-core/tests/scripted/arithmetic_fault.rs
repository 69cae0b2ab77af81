use std::sync::Arc;

use morrow_core::Event;
use morrow_crypto::{Forger, Weakening};
use morrow_types::*;

use crate::cluster::Cluster;

#[test]
fn invalid_interpolation_is_reported_and_a_peer_supplies_the_certificate() {
    let mut cluster = Cluster::start_all(4);
    // A share check that accepts an invalid share stands in for faulty hardware.
    cluster.verifier = cluster.verifier.weaken(Weakening::UnverifiedInterpolation);
    let subject = Subject::Nullify { view: View(1) };
    let statement = subject.to_vote_statement(&cluster.network);
    let shares = Arc::new(cluster.nodes[1].signer.sign_garbage(&statement, 0));
    cluster.inject(1, 0, Message::Vote(Vote { subject, shares }));
    for signer in 2..4 {
        cluster.inject(signer, 0, Message::Vote(cluster.sign_vote(signer, subject)));
    }
    assert!(
        cluster.nodes[0]
            .events
            .contains(&Event::ArithmeticFault { subject })
    );
    assert_eq!(cluster.list_certified(0), []);
    cluster.inject(2, 0, Message::Certificate(cluster.certify(subject)));
    assert_eq!(cluster.list_certified(0), [subject]);
}
