use morrow_types::Transfer;

use crate::cluster::Cluster;

/// Each transfer also costs CPU time, so a lane's rate pays for fewer bytes of small transfers.
#[test]
fn credit_follows_the_length_of_the_latest_transfers() {
    let mut cluster = Cluster::start_all(4);
    let transfers = [cluster.create_transfer(), cluster.create_large_transfer()];
    let [small_rate, large_rate] = transfers.map(|transfer: Transfer| {
        let ticket = cluster.submit(0, &transfer);
        cluster.wait_for_receipt(ticket);
        cluster.get_status(0).credit.bytes_per_second
    });
    assert!(
        (60..80).contains(&(small_rate * 100 / large_rate)),
        "small_rate={small_rate} large_rate={large_rate}"
    );
}
