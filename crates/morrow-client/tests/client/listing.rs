//! Lists of one sender's transfers, and quorum reads of the height, against hostile validators.

use futures::StreamExt;
use morrow_client::{ClientConfig, TransferLister, get_unix_ms};
use morrow_types::{Height, LogPosition, Transfer};

use crate::support::mock::Behavior::{self, *};
use crate::support::mock::MockNetwork;
use crate::support::sign_transfer;

const START: LogPosition = LogPosition::from_height(Height(1));

/// Returns a network with three blocks, and their transfers, which have one sender.
async fn start_network(behaviors: &[Behavior]) -> (MockNetwork, Vec<Transfer>) {
    let network = MockNetwork::start(behaviors).await;
    let mut log = network.log.lock().unwrap();
    let transfers =
        Vec::from_iter((0..3).map(|serial| sign_transfer(&log.network, get_unix_ms(), serial)));
    for block in transfers.chunks(1) {
        log.append_block(get_unix_ms(), block);
    }
    drop(log);
    (network, transfers)
}

fn create_lister(network: &MockNetwork, transfers: &[Transfer]) -> TransferLister {
    let client = network.create_client(ClientConfig::default());
    TransferLister::new(client, transfers[0].to_ref().get_sender())
}

#[tokio::test]
async fn f_hostile_validators_cannot_shorten_or_forge_a_list() {
    for hostile in [
        Omitting,
        Exaggerating,
        Repeating,
        Forging,
        Pruned,
        Unavailable,
        Frozen,
    ] {
        let (network, expected) =
            start_network(&[hostile, hostile, Honest, Honest, Honest, Honest, Honest]).await;
        let page = create_lister(&network, &expected)
            .list_page(START, false)
            .await
            .unwrap();
        assert!(
            page.receipts.into_iter().map(|it| it.transfer).eq(expected),
            "{hostile:?}"
        );
    }
}

#[tokio::test]
async fn alias_or_foreign_validator_confirms_no_list() {
    let (network, transfers) = start_network(&[Omitting, Alias, Foreign, Honest]).await;
    let result = create_lister(&network, &transfers)
        .list_page(START, false)
        .await;
    assert!(result.unwrap_err().to_string().contains("fewer than f + 1"));
}

#[tokio::test]
async fn height_bound_needs_a_quorum_and_is_never_below_the_log() {
    for (behaviors, expected) in [
        ([Lagging, Lagging, Honest, Honest], Some(Height(3))),
        ([Exaggerating, Honest, Honest, Honest], Some(Height(3))),
        ([Lagging, Lagging, Unavailable, Unavailable], None),
        ([Lagging, Lagging, Alias, Foreign], None),
    ] {
        let client = start_network(&behaviors)
            .await
            .0
            .create_client(ClientConfig::default());
        let bounds: Vec<Height> = client.stream_height_bounds().collect().await;
        assert_eq!(bounds.into_iter().min(), expected, "{behaviors:?}");
    }
}
