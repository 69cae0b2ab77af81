use morrow_core::Refusal;
use morrow_types::*;

use crate::cluster::{Answer, Cluster};

fn sign_with_deadline(cluster: &Cluster, fields: &TransferFields, expires_at_ms: u64) -> Transfer {
    let memo = Memo {
        expires_at_ms: Some(expires_at_ms),
        ..Memo::default()
    };
    cluster.sign_transfer(&TransferFields {
        memo: memo.encode().unwrap(),
        ..fields.clone()
    })
}

#[test]
fn outage_past_the_deadline_orders_nothing_and_leaves_the_id_free() {
    let mut cluster = Cluster::start_all(4);
    let fields = cluster.create_fields();
    let late = sign_with_deadline(&cluster, &fields, cluster.get_now().unix_ms + 2000);
    let ticket = cluster.submit(0, &late);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_)));
    cluster.run_for(5000);
    cluster.heal();
    assert_eq!(
        cluster.wait_for_answer(ticket),
        Answer::Refused(Refusal::PastDeadline)
    );

    let retry = sign_with_deadline(&cluster, &fields, cluster.get_now().unix_ms + 10_000);
    let ticket = cluster.submit(0, &retry);
    cluster.wait_for_receipt(ticket);
    assert_eq!(cluster.read_log(0), [retry]);
}

#[test]
fn retry_after_the_deadline_gets_the_receipt() {
    let mut cluster = Cluster::start_all(4);
    let fields = cluster.create_fields();
    let transfer = sign_with_deadline(&cluster, &fields, cluster.get_now().unix_ms + 3000);
    let ticket = cluster.submit(0, &transfer);
    let receipt = cluster.wait_for_receipt(ticket);
    cluster.run_for(5000);
    let ticket = cluster.submit(1, &transfer);
    assert_eq!(cluster.wait_for_receipt(ticket), receipt);
}
