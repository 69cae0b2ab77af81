//! Only the signatures of current members confirm an expiry or a count.

use std::time::Duration;

use futures::StreamExt;
use morrow_client::{
    Client, ClientConfig, ClientError, Connector, Lookup, Outcome, TransferLister, get_unix_ms,
};
use morrow_types::{Configuration, Height, LogPosition, MemberId};
use tokio::time::{sleep, timeout};

use crate::support::mock::Behavior::*;
use crate::support::mock::MockNetwork;
use crate::support::sign_transfer;

/// Returns whether a submission and a lookup of an old id end as expired, each in a new client.
/// Without a confirmation, the submission lasts for `timeout_seconds`.
async fn list_expiries(
    create_client: impl Fn(ClientConfig) -> Client,
    timeout_seconds: u64,
) -> [bool; 2] {
    let config = ClientConfig {
        timeout: Some(Duration::from_secs(timeout_seconds)),
        ..ClientConfig::default()
    };
    let client = create_client(config.clone());
    let transfer = sign_transfer(client.get_network(), get_unix_ms() - 3_600_000, 1);
    let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
    let lookup = create_client(config).get_receipt(sender, id).await.unwrap();
    [
        client.submit(transfer).await == Outcome::Expired,
        lookup == Lookup::Expired,
    ]
}

pub async fn assert_no_expiry(mock: &MockNetwork) {
    assert_eq!(
        list_expiries(|config| mock.create_client(config), 2).await,
        [false; 2]
    );
}

fn create_unindexed_client(mock: &MockNetwork, config: ClientConfig) -> Client {
    let nodes = mock.nodes.nodes.iter();
    let connectors = nodes
        .map(|node| Connector::new(&node.url, None).unwrap())
        .collect();
    let verifier = mock.create_verifier();
    Client::from_connectors(mock.network, verifier, connectors, config).unwrap()
}

/// The claimants are f + 1 of epoch 0, and its block is recent by the client's clock.
#[tokio::test]
async fn claims_under_an_earlier_epoch_do_not_confirm_an_expiry() {
    let behaviors = [Lagging, Lagging, Pruned, Pruned, Pruned, Pruned, Pruned];
    let mut mock = MockNetwork::start_with_founders(&behaviors, 4).await;
    for node_count in [7, 4, 2] {
        mock.nodes.nodes.truncate(node_count);
        assert_no_expiry(&mock).await;
    }
    let mock = MockNetwork::start(&behaviors[..4]).await;
    assert_eq!(
        list_expiries(|config| mock.create_client(config), 60).await,
        [true; 2]
    );
}

#[tokio::test]
async fn epoch_without_a_valid_handover_confirms_no_expiry() {
    let mock =
        MockNetwork::start_with_founders(&[Lagging, Lagging, Pruned, Pruned, Pruned], 4).await;
    mock.log
        .lock()
        .unwrap()
        .handover
        .as_mut()
        .unwrap()
        .lane_indexes
        .push(1);
    assert_no_expiry(&mock).await;
}

#[tokio::test]
async fn departed_member_confirms_no_expiry() {
    let mock = MockNetwork::start(&[FalseExpired, Pruned, Pruned, Pruned, FalseExpired]).await;
    let mut configuration = Configuration::from_genesis(&mock.log.lock().unwrap().genesis);
    configuration.change.epoch = 1;
    configuration.change.members.pop();
    mock.log.lock().unwrap().certify_handover(configuration);
    assert_no_expiry(&mock).await;
}

/// Three hostile members are f of ten, and a quorum of the four founders.
async fn start_with_hostile_founders() -> MockNetwork {
    MockNetwork::start_with_founders(&[&[Lagging; 3][..], &[Pruned; 7]].concat(), 4).await
}

#[tokio::test]
async fn hostile_quorum_of_an_old_epoch_does_not_outvote_a_complete_list() {
    let mock = start_with_hostile_founders().await;
    assert_no_expiry(&mock).await;
    let others_absent = [&[Lagging; 3][..], &[Foreign; 7]].concat();
    assert_no_expiry(&MockNetwork::start_with_founders(&others_absent, 4).await).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_list_of_only_a_hostile_old_quorum_confirms_no_expiry() {
    let mut mock = start_with_hostile_founders().await;
    mock.nodes.nodes.truncate(3);
    let expiries = list_expiries(|config| mock.create_client(config), 60).await;
    assert_eq!(
        expiries, [false; 2],
        "known issue: the listed nodes replay their epoch"
    );
}

#[tokio::test]
async fn signature_of_another_key_or_transfer_confirms_no_expiry() {
    for behavior in [Impersonating, Replaying, Alias] {
        let mock = MockNetwork::start(&[FalseExpired, behavior, Pruned, Pruned]).await;
        assert_no_expiry(&mock).await;
        let expiries = list_expiries(|config| create_unindexed_client(&mock, config), 2).await;
        assert_eq!(expiries, [false; 2], "{behavior:?}");
    }
}

#[tokio::test]
async fn joiners_confirm_an_expiry_at_any_position_of_an_unindexed_list() {
    let behaviors = [Pruned, Pruned, Pruned, Pruned, Honest, Honest, Honest];
    let mut mock = MockNetwork::start_with_founders(&behaviors, 4).await;
    mock.nodes.nodes.reverse();
    let expiries = list_expiries(|config| create_unindexed_client(&mock, config), 60).await;
    assert_eq!(expiries, [true; 2]);
}

#[tokio::test]
async fn nodes_without_a_member_key_confirm_no_list_and_no_height() {
    let mock = MockNetwork::start(&[Impersonating, Impersonating, Impersonating, Pruned]).await;
    let transfer = sign_transfer(&mock.network, get_unix_ms(), 1);
    let (client, sender) = (
        mock.create_client(ClientConfig::default()),
        transfer.to_ref().get_sender(),
    );
    mock.log
        .lock()
        .unwrap()
        .append_block(get_unix_ms(), &[transfer]);
    assert_eq!(client.stream_height_bounds().count().await, 0);
    let page = TransferLister::new(client, sender)
        .list_page(LogPosition::from_height(Height(1)), false)
        .await;
    assert!(
        matches!(page, Err(ClientError::UnconfirmedListing)),
        "{page:?}"
    );
}

#[tokio::test]
async fn only_a_ready_quorum_shows_that_an_epoch_has_not_started() {
    let has_started = async |mock: &MockNetwork| {
        mock.create_client(ClientConfig::default())
            .has_epoch_started(1)
            .await
    };
    let mut mock =
        MockNetwork::start_with_founders(&[Lagging, Unready, Unready, Unready, Unready], 4).await;
    assert!(has_started(&mock).await.unwrap());
    mock.nodes.nodes.truncate(1);
    assert!(matches!(
        has_started(&mock).await,
        Err(ClientError::TooFewNodes { quorum: 3, .. })
    ));
    let mock = MockNetwork::start(&[Honest, Honest, Unready, Unready]).await;
    assert!(matches!(
        has_started(&mock).await,
        Err(ClientError::UnknownEpoch(_))
    ));
    let mock = MockNetwork::start(&[Honest, Honest, Honest, Unready]).await;
    assert!(!has_started(&mock).await.unwrap());
}

/// With the timing of genesis, the receipt would be overdue after 300 ms.
#[tokio::test]
async fn submitter_adopts_the_timing_of_a_later_epoch() {
    let mock = MockNetwork::start(&[Stalling; 4]).await;
    let mut configuration = Configuration::from_genesis(&mock.log.lock().unwrap().genesis);
    configuration.change.epoch = 1;
    configuration.change.parameters.delay_bound_ms = 10_000;
    mock.log.lock().unwrap().certify_handover(configuration);
    let client = mock.create_client(ClientConfig {
        timeout: Some(Duration::from_secs(2)),
        ..ClientConfig::default()
    });
    let wait_for_epoch = async {
        while client.get_snapshot().await.ready_count < 4
            || client.get_parameters().delay_bound_ms < 10_000
        {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), wait_for_epoch)
        .await
        .unwrap();
    client
        .submit(sign_transfer(&mock.network, get_unix_ms(), 1))
        .await;
    assert_eq!(client.get_snapshot().await.statistics.resend_count, 0);
}

/// Three claims are f + 1 of epoch 0, which lacks a ready quorum, and too few in epoch 1.
#[tokio::test]
async fn new_epoch_does_not_restart_the_timeout_of_an_unconfirmed_expiry() {
    let behaviors = [&[FalseExpired; 3][..], &[Stalling], &[Unavailable; 3]].concat();
    let mock = MockNetwork::start(&behaviors).await;
    let client = mock.create_client(ClientConfig {
        timeout: Some(Duration::from_secs(12)),
        ..ClientConfig::default()
    });
    let transfer = sign_transfer(&mock.network, get_unix_ms() - 3_600_000, 1);
    let grow_network = async {
        sleep(Duration::from_secs(10)).await;
        mock.log.lock().unwrap().grow_network(10);
    };
    let submission = timeout(Duration::from_secs(21), client.submit(transfer));
    let (outcome, ()) = tokio::join!(submission, grow_network);
    assert!(matches!(outcome, Ok(Outcome::Unknown(_))), "{outcome:?}");
}

/// A timeout of 5 s in each proof would exceed the test's.
#[tokio::test]
async fn silent_addresses_delay_only_the_first_proofs() {
    let mut mock = MockNetwork::start(&[Honest; 4]).await;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    mock.nodes.nodes[3].url = format!("http://{}", listener.local_addr().unwrap());
    mock.nodes.nodes.push(mock.nodes.nodes[3].clone());
    assert_quick_proofs(&mock).await;
}

async fn assert_quick_proofs(mock: &MockNetwork) {
    let client = create_unindexed_client(mock, ClientConfig::default());
    let run_proofs = async {
        for _ in 0..20 {
            assert!(!client.has_epoch_started(1).await.unwrap());
        }
    };
    timeout(Duration::from_secs(60), run_proofs).await.unwrap();
}

/// A delay of 4 s in each proof would exceed the test's timeout.
#[tokio::test]
async fn late_nodes_delay_only_the_first_proof() {
    let mut mock = MockNetwork::start(&[Honest, Honest, Honest, SlowStatus(4000)]).await;
    mock.nodes.nodes.push(mock.nodes.nodes[3].clone());
    assert_quick_proofs(&mock).await;
}

/// The list has only the founders, and the three that answer first are a quorum of them.
#[tokio::test]
async fn slower_member_reveals_the_handover_that_a_quorum_hides() {
    let behaviors = [Lagging, Lagging, Lagging, SlowStatus(100), Pruned];
    let mut mock = MockNetwork::start_with_delay_bound(&behaviors, 4, 1000).await;
    mock.nodes.nodes.truncate(4);
    let client = mock.create_client(ClientConfig::default());
    assert!(client.has_epoch_started(1).await.unwrap());
}

/// Every ready member reports a height below the handover.
#[tokio::test]
async fn height_bound_is_not_below_the_verified_handover() {
    let mock = MockNetwork::start(&[Lagging, Lagging, Lagging, Lagging, Unready]).await;
    let expected = {
        let mut log = mock.log.lock().unwrap();
        let mut configuration = Configuration::from_genesis(&log.genesis);
        configuration.change.epoch = 1;
        log.append_block(get_unix_ms(), &[]);
        log.certify_handover(configuration);
        log.handover.as_ref().unwrap().certified.header.height
    };
    assert!(expected > Height(1));
    let client = mock.create_client(ClientConfig::default());
    assert!(!client.has_departed(MemberId(0), 1).await.unwrap());
    let bounds: Vec<_> = client.stream_height_bounds().collect().await;
    assert_eq!(bounds.into_iter().min(), Some(expected));
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_first_proof_does_not_wait_for_silent_addresses() {
    let mut mock = MockNetwork::start(&[Honest, Honest, Honest, SlowStatus(60_000)]).await;
    mock.nodes.nodes.push(mock.nodes.nodes[3].clone());
    let client = create_unindexed_client(&mock, ClientConfig::default());
    let is_late = tokio::select! {
        biased;
        () = sleep(Duration::from_secs(4)) => true,
        _ = client.has_epoch_started(1) => false,
    };
    assert!(!is_late, "known issue: the proof waits for 5 s");
}

#[tokio::test]
async fn first_proof_does_not_repeat_the_wait_of_the_key_check() {
    let mut mock = MockNetwork::start(&[Honest, Honest, Honest, SlowStatus(60_000)]).await;
    mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    mock.nodes.nodes.push(mock.nodes.nodes[3].clone());
    let client = create_unindexed_client(&mock, ClientConfig::default());
    client.fetch_latest_header().await.unwrap();
    let result = tokio::time::timeout(Duration::from_secs(4), client.has_epoch_started(1)).await;
    assert!(matches!(result, Ok(Ok(false))), "{result:?}");
}

#[tokio::test]
async fn search_beyond_the_log_names_the_missing_quorum() {
    let mut mock = MockNetwork::start(&[Honest; 4]).await;
    mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    mock.nodes.nodes.truncate(2);
    let client = mock.create_client(ClientConfig::default());
    let result = client.find_receipt_by_sequence(1).await;
    assert!(
        matches!(result, Err(ClientError::UnconfirmedHeight(Height(1)))),
        "{result:?}"
    );
}

#[tokio::test]
async fn silent_node_does_not_delay_the_discovery_of_a_change() {
    let mut mock = MockNetwork::start(&[&[Honest][..], &[SlowStatus(60_000); 30]].concat()).await;
    mock.nodes.member_records = Some(morrow_api::RecordAccess { tls: None });
    let discovery = morrow_client::NodeDiscovery::new(mock.network, mock.create_verifier());
    assert_eq!(
        discovery
            .create_connectors(&mock.nodes)
            .await
            .unwrap()
            .len(),
        31
    );
    mock.log.lock().unwrap().replace_key(4);
    // The first poll starts after 5 s, and a silent node takes 10 s more.
    let changes = discovery.get_member_changes();
    assert!(
        timeout(Duration::from_secs(13), changes.notified())
            .await
            .is_ok()
    );
    assert_eq!(discovery.update_connectors().len(), 4);
}
