//! Followers of a log from which a recovery has removed blocks.

use std::time::Duration;

use morrow_client::{
    Client, ClientConfig, ClientError, FollowConfig, Follower, Lookup, Outcome, TransferLister,
    get_unix_ms,
};
use morrow_types::{Configuration, Height, LogPosition, Transfer};

use crate::support::mock::Behavior::{
    self, Abandoned, Honest, LatestBlockOnly, ReceiptReplaying, SlowStatus, Unavailable, Unready,
};
use crate::support::mock::MockNetwork;
use crate::support::sign_transfer;

const HOSTILE: Behavior = Abandoned { is_ready: true };
/// It serves blocks, and answers every lookup with `pruned`.
const PRUNED: Behavior = SlowStatus(0);
const ISOLATED: Behavior = Abandoned { is_ready: false };

fn append_old_blocks(mock: &MockNetwork, count: usize) {
    let mut log = mock.log.lock().unwrap();
    for _ in 0..count {
        log.append_block(get_unix_ms() - 3_600_000, &[]);
    }
}

/// Replaces the blocks above `height` with two others.
fn recover_from(mock: &MockNetwork, height: u64) {
    mock.log.lock().unwrap().recover_from(Height(height));
    append_old_blocks(mock, 2);
}

async fn assert_current_blocks(mock: &MockNetwork, follower: &mut Follower, count: usize) {
    for _ in 0..count {
        let header = *follower.next_block().await.unwrap().unwrap().get_header();
        let blocks = &mock.log.lock().unwrap().blocks;
        assert_eq!(
            header,
            blocks[header.height.0 as usize - 1].certified.header
        );
    }
}

#[tokio::test]
async fn follower_takes_no_abandoned_block() {
    for behaviors in [
        &[HOSTILE, Honest, Honest, Honest][..],
        &[HOSTILE, Unready, Unready, Unavailable],
        &[HOSTILE, HOSTILE, ISOLATED, ISOLATED, Honest, Honest, Honest],
    ] {
        let mock = MockNetwork::start(behaviors).await;
        append_old_blocks(&mock, 5);
        recover_from(&mock, 1);
        let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
        assert_current_blocks(&mock, &mut follower, 3).await;
    }
}

/// Returns a network whose preferred validator serves abandoned receipts, and three transfers: one
/// that the second recovery has kept, one that it has lost, and one that has replaced the latter.
async fn replace_transfer() -> (MockNetwork, [Transfer; 3]) {
    let mock = MockNetwork::start(&[Behavior::AbandonedReceipts, Honest, Honest, Honest]).await;
    let start_ms = get_unix_ms() - 100_000;
    append_old_blocks(&mock, 1);
    let transfers = [(0, 1), (1, 0), (2, 2)].map(|(number, recovery_height)| {
        let mut log = mock.log.lock().unwrap();
        if recovery_height > 0 {
            log.recover_from(Height(recovery_height));
        }
        let transfer = sign_transfer(&mock.network, start_ms, number);
        log.append_block(start_ms + number, std::slice::from_ref(&transfer));
        transfer
    });
    (mock, transfers)
}

#[tokio::test]
async fn abandoned_receipt_replaces_no_listed_transfer() {
    let (mock, [kept, _, current]) = replace_transfer().await;
    let client = mock.create_client(ClientConfig::default());
    let mut lister = TransferLister::new(client, kept.to_ref().get_sender());
    let page = lister.list_page(LogPosition::from_height(Height(1)), false);
    let receipts = page.await.unwrap().receipts.into_iter();
    assert!(receipts.map(|it| it.transfer).eq([kept, current]));
}

#[tokio::test]
async fn abandoned_receipt_is_not_found() {
    let (mock, transfers) = replace_transfer().await;
    let client = mock.create_client(ClientConfig::default());
    for (transfer, expected) in transfers.iter().zip([true, false, true]) {
        let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
        let lookup = client.get_receipt(sender, id).await.unwrap();
        assert_eq!(matches!(lookup, Lookup::Found(_)), expected);
    }
}

#[tokio::test]
async fn abandoned_receipt_acknowledges_no_submission() {
    let (mock, [kept, lost, _]) = replace_transfer().await;
    let client = mock.create_client(ClientConfig::default());
    assert!(matches!(
        client.submit(kept).await,
        Outcome::Acknowledged(_)
    ));
    // After a slow answer, an honest validator can order the transfer again.
    if let Outcome::Acknowledged(receipt) = client.submit(lost).await {
        assert!(receipt.certified.header.height > Height(3));
    }
}

#[tokio::test]
async fn follower_that_was_paused_during_a_recovery_discards_its_buffered_blocks() {
    let mock = MockNetwork::start(&[Honest; 4]).await;
    append_old_blocks(&mock, 5);
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    assert_current_blocks(&mock, &mut follower, 1).await;
    tokio::time::sleep(Duration::from_millis(
        31 * mock.network.parameters.delay_bound_ms,
    ))
    .await;
    recover_from(&mock, 1);
    assert_current_blocks(&mock, &mut follower, 2).await;
}

/// The others are down, or have been restored from backups and have not resumed yet.
#[tokio::test]
async fn old_block_that_only_f_nodes_hold_is_withheld() {
    for other in [Unavailable, Unready] {
        let mock = MockNetwork::start(&[HOSTILE, other, other, other]).await;
        append_old_blocks(&mock, 5);
        mock.log.lock().unwrap().recover_from(Height(1));
        let config = FollowConfig {
            unavailable_timeout: Duration::from_secs(1),
            ..FollowConfig::new(Height(2))
        };
        let result = mock.create_follower(config).next_block().await;
        assert!(
            matches!(&result, Err(ClientError::BlockUnavailable { reason, .. }) if reason.contains("too few")),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn one_unready_node_of_a_short_list_confirms_no_old_block() {
    for node_count in [2, 3] {
        let mut mock = MockNetwork::start(&[ISOLATED, Unavailable, Unavailable, Unavailable]).await;
        mock.nodes.nodes.truncate(node_count);
        append_old_blocks(&mock, 5);
        recover_from(&mock, 1);
        let config = FollowConfig {
            unavailable_timeout: Duration::from_secs(1),
            ..FollowConfig::new(Height(2))
        };
        let result = mock.create_follower(config).next_block().await;
        assert!(
            matches!(result, Err(ClientError::BlockUnavailable { .. })),
            "{result:?}"
        );
    }
}

#[tokio::test]
async fn one_reachable_node_of_a_running_network_suffices() {
    let mock = MockNetwork::start(&[Honest, Unavailable, Unavailable, Unavailable]).await;
    append_old_blocks(&mock, 5);
    recover_from(&mock, 1);
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    let append_new_blocks = async {
        loop {
            mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = assert_current_blocks(&mock, &mut follower, 5) => {}
        () = append_new_blocks => {}
    }
}

#[tokio::test]
async fn follower_separates_branches_that_the_latest_block_has_evicted() {
    let mock = MockNetwork::start(&[HOSTILE, Honest, Honest, Honest]).await;
    append_old_blocks(&mock, 2);
    recover_from(&mock, 1);
    let first_branch = mock.log.lock().unwrap().blocks.clone();
    (2..=40).for_each(|height| recover_from(&mock, height));
    mock.log.lock().unwrap().previous_blocks = first_branch;
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    assert_current_blocks(&mock, &mut follower, 42).await;
}

/// The two hostile members are f of the seven current ones, and f + 1 of the abandoned epoch.
#[tokio::test]
async fn abandoned_handover_confirms_no_expiry() {
    for abandoned_epoch in [1, 2] {
        let behaviors = [HOSTILE, HOSTILE, PRUNED, PRUNED, PRUNED, PRUNED, PRUNED];
        let mock = MockNetwork::start_with_founders(&behaviors, 4).await;
        {
            let mut log = mock.log.lock().unwrap();
            let mut configuration = Configuration::from_genesis(&log.genesis);
            configuration.change.epoch = abandoned_epoch;
            log.certify_handover(configuration);
            log.recover_from(Height(1));
            log.grow_network(7);
        }
        let config = ClientConfig {
            timeout: Some(Duration::from_secs(3)),
            ..ClientConfig::default()
        };
        let transfer = sign_transfer(&mock.network, get_unix_ms() - 3_600_000, 1);
        let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
        let client = mock.create_client(config.clone());
        assert_ne!(
            client.get_receipt(sender, id).await.unwrap(),
            Lookup::Expired
        );
        assert!(!client.has_epoch_started(2).await.unwrap());
        assert_ne!(
            mock.create_client(config).submit(transfer).await,
            Outcome::Expired
        );
    }
}

/// Returns transfers that a recovery has kept and lost, and one of the new branch. The lost block is
/// higher than that of the new one, and all are older than a survey's lifetime.
fn append_branched_transfers(mock: &MockNetwork) -> [Transfer; 3] {
    let (mut log, start_ms) = (mock.log.lock().unwrap(), get_unix_ms() - 60_000);
    let transfers = [0, 1, 2].map(|serial| sign_transfer(&mock.network, start_ms, serial));
    log.append_block(start_ms, &transfers[..1]);
    log.append_block(start_ms + 1, &[]);
    log.append_block(start_ms + 2, &transfers[1..2]);
    log.recover_from(Height(1));
    log.append_block(start_ms + 3, &transfers[2..]);
    log.append_block(start_ms + 4, &[]);
    log.append_block(start_ms + 5, &[]);
    transfers
}

async fn look_up(client: &Client, transfer: &Transfer) -> Result<Lookup, ClientError> {
    let transfer = transfer.to_ref();
    client
        .get_receipt(transfer.get_sender(), transfer.get_id())
        .await
}

#[tokio::test]
async fn abandoned_receipt_is_refused_in_a_page_of_the_current_branch() {
    let mock = MockNetwork::start(&[ReceiptReplaying, Honest, Honest, Honest]).await;
    let [kept, _, new] = append_branched_transfers(&mock);
    let client = mock.create_client(ClientConfig::default());
    let mut lister = TransferLister::new(client, kept.to_ref().get_sender());
    let page = lister
        .list_page(LogPosition::from_height(Height(1)), false)
        .await;
    let listed = Vec::from_iter(page.unwrap().receipts.into_iter().map(|it| it.transfer));
    assert_eq!(listed, [kept, new]);
}

#[tokio::test]
async fn submission_leaves_a_source_of_an_abandoned_receipt() {
    let mock = MockNetwork::start(&[ReceiptReplaying, Honest, Honest, Honest]).await;
    let [kept, lost, new] = append_branched_transfers(&mock);
    let client = mock.create_client(ClientConfig::default());
    for transfer in [lost, kept, new] {
        let key = transfer.to_ref().compute_key();
        let outcome = client.submit(transfer).await;
        let expected = mock.log.lock().unwrap().find_receipt(key);
        assert_eq!(Some(outcome), expected.map(Outcome::Acknowledged));
    }
}

#[tokio::test]
async fn lookup_finds_only_the_receipt_that_a_recovery_has_kept() {
    for other in [Honest, LatestBlockOnly] {
        let mock = MockNetwork::start(&[ReceiptReplaying, other, other, other]).await;
        let [kept, lost, _] = append_branched_transfers(&mock);
        let client = mock.create_client(ClientConfig::default());
        assert_eq!(look_up(&client, &lost).await.unwrap(), Lookup::NotYetKnown);
        assert!(matches!(
            look_up(&client, &kept).await,
            Ok(Lookup::Found(_))
        ));
    }
}

#[tokio::test]
async fn old_receipt_needs_a_survey_unless_one_node_is_listed() {
    let mut mock = MockNetwork::start(&[Unready, Unavailable, Unavailable, Unavailable]).await;
    let [kept, ..] = append_branched_transfers(&mock);
    let result = look_up(&mock.create_client(ClientConfig::default()), &kept).await;
    assert!(result.unwrap_err().to_string().contains("list it alone"));
    mock.nodes.nodes.truncate(1);
    let result = look_up(&mock.create_client(ClientConfig::default()), &kept).await;
    assert!(matches!(result, Ok(Lookup::Found(_))));
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_only_listed_node_cannot_replay_an_abandoned_receipt() {
    let mut mock = MockNetwork::start(&[ReceiptReplaying, Honest, Honest, Honest]).await;
    let [_, lost, _] = append_branched_transfers(&mock);
    mock.nodes.nodes.truncate(1);
    let result = look_up(&mock.create_client(ClientConfig::default()), &lost).await;
    let is_found = matches!(result, Ok(Lookup::Found(_)));
    assert!(!is_found, "known issue: the lost transfer was found");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_abandoned_receipt_within_two_long_block_intervals_is_refused() {
    let mut mock =
        MockNetwork::start(&[ReceiptReplaying, Unavailable, Unavailable, Unavailable]).await;
    let [_, lost, _] = append_branched_transfers(&mock);
    mock.network.parameters.block_interval_ms = 60_000;
    let result = look_up(&mock.create_client(ClientConfig::default()), &lost).await;
    let is_found = matches!(result, Ok(Lookup::Found(_)));
    assert!(!is_found, "known issue: the lost transfer was found");
}

#[tokio::test]
async fn listing_needs_no_request_per_receipt() {
    const BLOCK_COUNT: usize = 100;
    for has_recovery in [false, true] {
        let mock = MockNetwork::start(&[Honest; 4]).await;
        append_old_blocks(&mock, 2);
        if has_recovery {
            recover_from(&mock, 1);
        }
        let times_ms = (get_unix_ms() - 60_000..).take(BLOCK_COUNT);
        let transfers = Vec::from_iter(
            times_ms
                .clone()
                .map(|it| sign_transfer(&mock.network, it, 0)),
        );
        for (timestamp_ms, block) in times_ms.zip(transfers.chunks(1)) {
            mock.log.lock().unwrap().append_block(timestamp_ms, block);
        }
        let client = mock.create_client(ClientConfig::default());
        let mut lister = TransferLister::new(client, transfers[0].to_ref().get_sender());
        let page = lister
            .list_page(LogPosition::from_height(Height(1)), false)
            .await;
        assert_eq!(page.unwrap().receipts.len(), BLOCK_COUNT);
        assert!(mock.count_calls(0) < BLOCK_COUNT / 2);
    }
}
