//! Connections that stay open and make no progress, and wrong clocks.

use std::sync::Arc;
use std::time::Duration;

use morrow_client::{ClientConfig, FollowConfig, Follower, Lookup, Outcome, get_unix_ms};
use morrow_types::Height;
use tokio::time::{sleep, timeout};

use crate::support::mock::Behavior::{self, *};
use crate::support::mock::MockNetwork;
use crate::support::proxy::Proxy;
use crate::support::{create_fields, sign_transfer, sign_transfers};

const HOUR_MS: u64 = 3_600_000;
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The client knows only validator 0, and reaches it through a proxy.
async fn start_behind_proxy(behavior: Behavior) -> (MockNetwork, Arc<Proxy>) {
    let mut mock = MockNetwork::start(&[behavior; 4]).await;
    mock.nodes.nodes.truncate(1);
    let proxy = Proxy::insert_before(&mut mock.nodes.nodes[0]).await;
    (mock, proxy)
}

async fn read_height(follower: &mut Follower) -> u64 {
    let block = timeout(TEST_TIMEOUT, follower.next_block()).await.unwrap();
    block.unwrap().unwrap().get_header().height.0
}

#[tokio::test]
async fn submit_stream_replaces_a_forgotten_connection() {
    let (mock, proxy) = start_behind_proxy(Honest).await;
    let client = mock.create_client(ClientConfig::default());
    for number in 0..2 {
        let outcome = client
            .submit(sign_transfer(&mock.network, get_unix_ms(), number))
            .await;
        assert!(matches!(outcome, Outcome::Acknowledged(_)), "{outcome:?}");
        proxy.forget_connections();
    }
}

#[tokio::test]
async fn submit_stream_with_heartbeats_and_no_results_is_replaced() {
    let (mock, proxy) = start_behind_proxy(Stalling).await;
    let client = mock.create_client(ClientConfig::default());
    let transfer = sign_transfer(&mock.network, get_unix_ms(), 0);
    client.start_submission(transfer, None, drop).await;
    let wait_for_reconnect = async {
        while proxy.get_connection_count() < 2 {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TEST_TIMEOUT, wait_for_reconnect).await.unwrap();
}

#[tokio::test]
async fn lookup_replaces_a_forgotten_connection() {
    let (mock, proxy) = start_behind_proxy(Honest).await;
    let client = mock.create_client(ClientConfig::default());
    let fields = create_fields(get_unix_ms(), 0);
    for connection_count in 1..=2 {
        for _ in 0..3 {
            let lookup = client.get_receipt(fields.sender, fields.id).await;
            assert_eq!(lookup.unwrap(), Lookup::NotYetKnown);
        }
        assert_eq!(proxy.get_connection_count(), connection_count);
        proxy.forget_connections();
    }
}

#[tokio::test]
async fn silent_preferred_validator_does_not_delay_every_lookup() {
    let mock = MockNetwork::start(&[Frozen, Honest, Honest, Honest]).await;
    let transfer = sign_transfer(&mock.network, get_unix_ms(), 0);
    let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
    mock.log
        .lock()
        .unwrap()
        .append_block(get_unix_ms(), &[transfer]);
    let client = mock.create_client(ClientConfig::default());
    for _ in 0..20 {
        assert!(matches!(
            client.get_receipt(sender, id).await,
            Ok(Lookup::Found(_))
        ));
    }
    assert!(mock.count_calls(0) < 20);
}

#[tokio::test]
async fn follower_replaces_a_forgotten_connection() {
    let (mock, proxy) = start_behind_proxy(Honest).await;
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    for height in 1..=2 {
        mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
        assert_eq!(read_height(&mut follower).await, height);
        proxy.forget_connections();
    }
}

/// One timeout after another would take 245 s.
#[tokio::test]
async fn unresponsive_addresses_do_not_delay_the_follower_in_series() {
    let mock = MockNetwork::start(&[&[Frozen; 49][..], &[Honest]].concat()).await;
    mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    assert_eq!(read_height(&mut follower).await, 1);
}

/// The first validator sends each block after the 500 ms that its timestamp accounts for.
#[tokio::test]
async fn follower_with_a_slow_clock_leaves_a_validator_that_replays_at_the_live_rate() {
    const BLOCK_COUNT: u64 = 400;
    let mock = MockNetwork::start(&[Dripping, Honest, Honest, Honest]).await;
    let first_timestamp_ms = get_unix_ms() + HOUR_MS;
    for index in 0..BLOCK_COUNT {
        let mut log = mock.log.lock().unwrap();
        log.append_block(first_timestamp_ms + 550 * index, &[]);
    }
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    let catch_up = async { while read_height(&mut follower).await < BLOCK_COUNT {} };
    timeout(TEST_TIMEOUT, catch_up).await.unwrap();
}

/// One stall timeout after another would take 70 s.
#[tokio::test]
async fn isolated_validators_do_not_delay_the_follower_in_series() {
    let mock = MockNetwork::start(&[&[Isolated; 100][..], &[Honest; 10]].concat()).await;
    mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    assert_eq!(
        read_height(&mut mock.create_follower(FollowConfig::new(Height(1)))).await,
        1
    );
}

/// The block takes 3 s from any validator, and the stall timeout is 0.7 s.
#[tokio::test]
async fn slow_block_is_not_restarted_at_each_validator() {
    let mock = MockNetwork::start(&[Throttled; 31]).await;
    let transfers = sign_transfers(&mock.network, 0..120);
    mock.log
        .lock()
        .unwrap()
        .append_block(get_unix_ms(), &transfers);
    assert_eq!(
        read_height(&mut mock.create_follower(FollowConfig::new(Height(1)))).await,
        1
    );
}

#[tokio::test]
async fn follower_leaves_a_validator_that_is_slow_inside_a_block() {
    let mock = MockNetwork::start(&[Throttled, Honest, Honest, Honest]).await;
    let transfers = sign_transfers(&mock.network, 0..3000);
    mock.log
        .lock()
        .unwrap()
        .append_block(get_unix_ms(), &transfers);
    assert_eq!(
        read_height(&mut mock.create_follower(FollowConfig::new(Height(1)))).await,
        1
    );
}

/// With a timeout that doubles after each pass, 24 streams would take over two minutes.
#[tokio::test]
async fn outage_does_not_slow_the_search_for_a_source() {
    let mock = MockNetwork::start(&[Isolated, Honest, Honest, Honest]).await;
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    let end_outage = async {
        while (0..4).map(|index| mock.count_calls(index)).sum::<usize>() < 24 {
            sleep(Duration::from_millis(20)).await;
        }
        mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    };
    assert_eq!(tokio::join!(read_height(&mut follower), end_outage).0, 1);
}

#[tokio::test]
async fn silent_validator_does_not_hide_that_a_block_is_pruned() {
    let mock = MockNetwork::start(&[Isolated, Pruned, Pruned, Pruned]).await;
    let mut follower = mock.create_follower(FollowConfig {
        unavailable_timeout: Duration::ZERO,
        ..FollowConfig::new(Height(1))
    });
    let error = timeout(TEST_TIMEOUT, follower.next_block())
        .await
        .unwrap()
        .unwrap_err();
    assert!(error.to_string().contains("pruned"), "{error}");
}

/// The silent node's requests would time out after 5 s.
#[tokio::test]
async fn silent_node_does_not_delay_the_search_for_a_pruned_header() {
    let mock = MockNetwork::start(&[Pruned, Pruned, Pruned, SlowStatus(60_000)]).await;
    let client = mock.create_client(ClientConfig::default());
    let result = timeout(Duration::from_millis(4900), client.fetch_header(Height(1))).await;
    assert_eq!(result, Ok(None));
}
