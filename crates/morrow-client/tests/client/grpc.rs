//! The asynchronous client against mock servers.

use std::time::Duration;

use futures::FutureExt;
use morrow_client::{
    ClientConfig, ClientError, FollowConfig, Lookup, Outcome, UnknownCause, get_unix_ms,
};
use morrow_types::{Height, MAX_MEMO_BYTES, ValidatorIndex};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::support::mock::Behavior::{self, *};
use crate::support::mock::MockNetwork;
use crate::support::{create_fields, get_key, sign_transfer, sign_transfers};

const HOUR_MS: u64 = 3_600_000;
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

async fn start_with_first(behavior: Behavior) -> MockNetwork {
    MockNetwork::start(&[behavior, Honest, Honest, Honest]).await
}

#[tokio::test]
async fn submit_and_lookup_survive_each_faulty_validator() {
    for behavior in [
        Honest,
        Unavailable,
        Frozen,
        Stalling,
        FalseExpired,
        Forging,
        Pruned,
    ] {
        let mock = start_with_first(behavior).await;
        let client = mock.create_client(ClientConfig::default());
        let transfer = sign_transfer(&mock.network, get_unix_ms(), 1);
        let outcome = client.submit(transfer.clone()).await;
        let transfer = transfer.to_ref();
        let receipt = mock
            .log
            .lock()
            .unwrap()
            .find_receipt(transfer.compute_key())
            .unwrap();
        assert_eq!(
            outcome,
            Outcome::Acknowledged(receipt.clone()),
            "{behavior:?}"
        );
        let lookup = client
            .get_receipt(transfer.get_sender(), transfer.get_id())
            .await;
        assert_eq!(lookup.unwrap(), Lookup::Found(receipt), "{behavior:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn largest_transfers_are_split_into_legal_requests() {
    let mock = start_with_first(Honest).await;
    let client = mock.create_client(ClientConfig {
        max_pending_count: 600,
        ..ClientConfig::default()
    });
    let mut submissions = JoinSet::new();
    for number in 0..1000 {
        let mut fields = create_fields(get_unix_ms(), number);
        fields.memo = vec![0; MAX_MEMO_BYTES];
        let (client, transfer) = (
            client.clone(),
            fields.sign(&mock.network, get_key()).unwrap(),
        );
        submissions.spawn(async move { client.submit(transfer).await });
    }
    assert!(
        submissions
            .join_all()
            .await
            .iter()
            .all(|outcome| matches!(outcome, Outcome::Acknowledged(_)))
    );
    assert_eq!(mock.log.lock().unwrap().count_transfers(), 1000);
}

#[tokio::test]
async fn absent_transfer_is_expired_only_after_its_lifetime() {
    let mock = start_with_first(FalseExpired).await;
    let client = mock.create_client(ClientConfig::default());
    let current = create_fields(get_unix_ms(), 1);
    assert_eq!(
        client
            .get_receipt(current.sender, current.id)
            .await
            .unwrap(),
        Lookup::NotYetKnown
    );
    let old = create_fields(get_unix_ms() - HOUR_MS, 2);
    assert_eq!(
        client.get_receipt(old.sender, old.id).await.unwrap(),
        Lookup::Expired
    );
    assert_eq!(
        client
            .submit(old.sign(&mock.network, get_key()).unwrap())
            .await,
        Outcome::Expired
    );
}

#[tokio::test]
async fn second_address_or_another_network_does_not_confirm_an_expiry() {
    for behavior in [Alias, Foreign] {
        let mock = MockNetwork::start(&[FalseExpired, behavior, Unavailable, Unavailable]).await;
        let client = mock.create_client(ClientConfig {
            timeout: Some(Duration::from_secs(2)),
            ..ClientConfig::default()
        });
        let fields = create_fields(get_unix_ms() - HOUR_MS, 1);
        let transfer = fields.sign(&mock.network, get_key()).unwrap();
        let outcome = client.submit(transfer).await;
        assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");
        let lookup = client.get_receipt(fields.sender, fields.id).await.unwrap();
        assert_eq!(lookup, Lookup::Unknown(UnknownCause::UnconfirmedExpiry));
    }
}

#[tokio::test]
async fn expiry_makes_new_ids_ignore_a_header_that_only_looks_recent() {
    const HOUR_MS: u64 = 3_600_000;
    let mock = MockNetwork::start(&[Lagging, FalseExpired, FalseExpired, FalseExpired]).await;
    let client = mock.create_client(ClientConfig {
        preferred: Some(ValidatorIndex(0)),
        ..ClientConfig::default()
    });
    mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    let created_ms = client.generate_id().await.get_created_ms();
    let block_ms = created_ms + HOUR_MS;
    mock.log.lock().unwrap().append_block(block_ms, &[]);
    let transfer = sign_transfer(&mock.network, created_ms, 1);
    assert_eq!(client.submit(transfer).await, Outcome::Expired);
    // A cancelled call must not lose what the expiry has shown.
    assert!(client.generate_id().now_or_never().is_none());
    assert_eq!(client.generate_id().await.get_created_ms(), block_ms);
}

#[tokio::test]
async fn unsolicited_results_close_the_stream() {
    let client = start_with_first(Flooding)
        .await
        .create_client(ClientConfig::default());
    let wait_for_failure = async {
        loop {
            if let Some((_, reason)) = client.get_snapshot().await.failures.pop_first() {
                return reason;
            }
            sleep(Duration::from_millis(10)).await;
        }
    };
    let reason = timeout(TEST_TIMEOUT, wait_for_failure).await.unwrap();
    assert!(reason.contains("results for no submission"), "{reason}");
}

#[tokio::test]
async fn unreachable_network_gives_unknown_and_errors_without_control_characters() {
    let mock = MockNetwork::start(&[Unavailable; 4]).await;
    let client = mock.create_client(ClientConfig {
        timeout: Some(Duration::from_secs(1)),
        ..ClientConfig::default()
    });
    while client.get_snapshot().await.failures.len() < 4 {
        sleep(Duration::from_millis(10)).await;
    }
    let fields = create_fields(get_unix_ms(), 1);
    let outcome = client
        .submit(fields.sign(&mock.network, get_key()).unwrap())
        .await;
    assert_eq!(outcome, Outcome::Unknown(UnknownCause::Unreachable));
    let message = client
        .get_receipt(fields.sender, fields.id)
        .await
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("stopping") && !message.contains(char::is_control),
        "{message}"
    );
    let config = FollowConfig {
        unavailable_timeout: Duration::ZERO,
        ..FollowConfig::new(Height(1))
    };
    assert!(matches!(
        client.follow(config).next_block().await,
        Err(ClientError::BlockUnavailable { .. })
    ));
}

#[tokio::test]
async fn follower_switches_away_from_each_faulty_validator() {
    // A dripping validator would need 200 s for these blocks, more than the test's timeout.
    const BLOCK_COUNT: u64 = 400;
    let mock = MockNetwork::start(&[
        Stalling,
        Forging,
        Unavailable,
        Pruned,
        Frozen,
        Dripping,
        Honest,
    ])
    .await;
    for index in 0..BLOCK_COUNT {
        let transfers = sign_transfers(&mock.network, 1 + 3 * index..4 + 3 * index);
        mock.log
            .lock()
            .unwrap()
            .append_block(get_unix_ms() - HOUR_MS, &transfers);
    }
    let config = FollowConfig {
        to_height: Some(Height(BLOCK_COUNT)),
        ..FollowConfig::new(Height(1))
    };
    let mut follower = mock.create_follower(config);
    let mut transfers = Vec::new();
    let follow = async {
        while let Some(block) = follower.next_block().await.unwrap() {
            transfers.extend(
                block
                    .iter()
                    .map(|(sequence, transfer)| (sequence, transfer.get_amount())),
            );
        }
    };
    timeout(TEST_TIMEOUT, follow).await.unwrap();
    assert_eq!(
        transfers,
        (1..=3 * BLOCK_COUNT)
            .map(|number| (number, number))
            .collect::<Vec<_>>()
    );
}

#[tokio::test]
async fn follower_waits_for_a_future_block_across_cancellations() {
    let mock = start_with_first(Honest).await;
    let mut follower = mock
        .create_client(ClientConfig::default())
        .follow(FollowConfig::new(Height(2)));
    for height in 1..=2 {
        assert!(
            timeout(Duration::from_secs(1), follower.next_block())
                .await
                .is_err()
        );
        mock.log.lock().unwrap().append_block(
            get_unix_ms(),
            &sign_transfers(&mock.network, height..height + 1),
        );
    }
    let block = timeout(TEST_TIMEOUT, follower.next_block())
        .await
        .unwrap()
        .unwrap()
        .unwrap();
    assert_eq!(block.get_header().height, Height(2));
}

/// A `select!` loop with another busy branch cancels `next_block` long before any of its timeouts.
#[tokio::test]
async fn follower_leaves_a_faulty_validator_although_every_call_is_cancelled() {
    for behavior in [Stalling, Frozen] {
        let mock = start_with_first(behavior).await;
        let transfers = sign_transfers(&mock.network, 1..4);
        mock.log
            .lock()
            .unwrap()
            .append_block(get_unix_ms(), &transfers);
        let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
        let follow = async {
            loop {
                if let Ok(result) = timeout(Duration::from_millis(50), follower.next_block()).await
                {
                    return result.unwrap().unwrap();
                }
            }
        };
        let block = timeout(TEST_TIMEOUT, follow).await.unwrap();
        assert_eq!(block.get_header().transfer_count, 3, "{behavior:?}");
    }
}

#[tokio::test]
async fn follower_fails_once_every_validator_refuses() {
    let mock = MockNetwork::start(&[Forging, Pruned, Pruned, Pruned]).await;
    mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    let config = FollowConfig {
        unavailable_timeout: Duration::MAX,
        ..FollowConfig::new(Height(1))
    };
    let mut follower = mock.create_follower(config);
    let error = timeout(TEST_TIMEOUT, follower.next_block())
        .await
        .unwrap()
        .unwrap_err();
    assert!(error.to_string().contains("pruned"), "{error}");
}

/// Banks 1 and 2 can fail over only to validators 0 and 3, and each must detect the forger itself.
#[tokio::test]
async fn banks_of_one_client_share_no_knowledge_of_faulty_validators() {
    let mock = MockNetwork::start(&[Forging, Unavailable, Unavailable, Honest]).await;
    let client = mock.create_client(ClientConfig::default());
    for bank in [1, 2] {
        let previous_count = client.get_snapshot().await.statistics.false_answer_count;
        for number in 0..2 {
            let transfer = sign_transfer(&mock.network, get_unix_ms(), (2 * bank + number).into());
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let send_outcome = |outcome| drop(sender.send(outcome));
            client
                .start_submission(transfer, Some(ValidatorIndex(bank)), send_outcome)
                .await;
            assert!(matches!(receiver.await, Ok(Outcome::Acknowledged(_))));
        }
        assert!(client.get_snapshot().await.statistics.false_answer_count > previous_count);
    }
}

#[tokio::test]
async fn search_denies_no_block_on_the_word_of_a_lagging_node() {
    for (other, is_found) in [(Honest, true), (Stopped, false)] {
        let mock = MockNetwork::start(&[Lagging, other, other, other]).await;
        for serial in 1..=2 {
            let transfer = sign_transfer(&mock.network, get_unix_ms(), serial);
            mock.log
                .lock()
                .unwrap()
                .append_block(get_unix_ms(), &[transfer]);
        }
        let client = mock.create_client(ClientConfig::default());
        let result = client.find_receipt_by_sequence(2).await;
        assert!(!matches!(
            result,
            Err(morrow_client::ClientError::BeyondLog(_))
        ));
        assert_eq!(result.is_ok(), is_found, "{result:?}");
    }
}
