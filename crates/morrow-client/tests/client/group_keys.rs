//! Readers of a log whose group key changes.

use morrow_client::{ClientConfig, FollowConfig, Lookup, Outcome, get_unix_ms};
use morrow_types::{MAX_ID_LEAD_MS, Transfer};

use crate::generations::{assert_follows_log, list_transfers, look_up};
use crate::support::mock::Behavior::{AbandonedReceipts, Honest, Lagging, Pruned};
use crate::support::mock::MockNetwork;
use crate::support::{TestLog, sign_transfer};

/// Orders one transfer under each of three new keys.
fn change_keys(mock: &MockNetwork) -> [Transfer; 3] {
    let mut log = mock.log.lock().unwrap();
    [1, 2, 3].map(|serial| {
        log.replace_key(4);
        let transfer = sign_transfer(&mock.network, get_unix_ms(), serial);
        log.append_block(get_unix_ms(), std::slice::from_ref(&transfer));
        transfer
    })
}

#[tokio::test]
async fn every_read_learns_the_missing_keys() {
    let mock = MockNetwork::start(&[Honest; 4]).await;
    let transfers = change_keys(&mock);
    assert_follows_log(&mock).await;
    assert_eq!(list_transfers(&mock).await.unwrap(), transfers);
    let client = mock.create_client(ClientConfig::default());
    assert_eq!(client.get_verifier().get_table().get_rows().len(), 1);
    assert!(matches!(
        look_up(&client, &transfers[2]).await,
        Ok(Lookup::Found(_))
    ));
    assert_eq!(
        client.get_verifier().get_table(),
        mock.log.lock().unwrap().verifier.get_table()
    );
}

#[tokio::test]
async fn receipt_under_an_unknown_key_blames_no_validator() {
    let mock = MockNetwork::start(&[Honest; 4]).await;
    change_keys(&mock);
    let handover = mock.log.lock().unwrap().handover.take();
    let client = mock.create_client(ClientConfig::default());
    let release_handover = async {
        while client.get_snapshot().await.statistics.resend_count == 0 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        mock.log.lock().unwrap().handover = handover;
    };
    let transfer = sign_transfer(&mock.network, get_unix_ms(), 4);
    let (outcome, ()) = tokio::join!(client.submit(transfer), release_handover);
    assert!(matches!(outcome, Outcome::Acknowledged(_)), "{outcome:?}");
    assert_eq!(client.get_snapshot().await.statistics.false_answer_count, 0);
}

#[tokio::test]
async fn stripped_key_links_are_noticed() {
    let mock = MockNetwork::start(&[Honest; 4]).await;
    change_keys(&mock);
    let log = mock.log.lock().unwrap();
    let mut handover = log.handover.clone().unwrap();
    assert!(log.verifier.has_complete_links(&handover));
    handover.earlier_links.remove(0);
    assert!(!log.verifier.has_complete_links(&handover));
}

#[tokio::test]
async fn hostile_quorum_of_a_retired_key_confirms_no_expiry() {
    let mut mock = MockNetwork::start(&[Lagging, Lagging, Lagging, Pruned]).await;
    mock.log.lock().unwrap().replace_key(10);
    mock.install_genesis();
    mock.nodes.nodes.truncate(3);
    crate::membership::assert_no_expiry(&mock).await;
}

#[tokio::test]
async fn retired_key_acknowledges_no_later_transfer_at_one_of_its_own_heights() {
    let start_ms = get_unix_ms();
    let mut mock = MockNetwork::start(&[AbandonedReceipts, Honest, Honest, Honest]).await;
    mock.log.lock().unwrap().append_block(start_ms, &[]);
    mock.log.lock().unwrap().replace_key(4);
    mock.install_genesis();
    let transfer = sign_transfer(&mock.network, get_unix_ms() + MAX_ID_LEAD_MS + 1, 1);
    let mut forged = TestLog::new(4, mock.network.parameters);
    forged.append_block(start_ms, std::slice::from_ref(&transfer));
    mock.log.lock().unwrap().previous_blocks = forged.blocks;
    let client = mock.create_client(ClientConfig::default());
    let lookup = look_up(&client, &transfer).await.unwrap();
    let key = transfer.to_ref().compute_key();
    let outcome = client.submit(transfer).await;
    let expected = mock.log.lock().unwrap().find_receipt(key);
    assert_eq!(Some(outcome), expected.map(Outcome::Acknowledged));
    assert_eq!(lookup, Lookup::NotYetKnown);
}

/// The first node has the retired key of genesis, and continues it with `handover_count` own keys.
async fn assert_no_forged_block_is_read(handover_count: usize) {
    let mock = MockNetwork::start(&[AbandonedReceipts, Honest, Honest, Honest]).await;
    let mut forged = TestLog::new(4, mock.network.parameters);
    forged.append_block(get_unix_ms(), &[]);
    (0..handover_count).for_each(|_| forged.replace_key(7));
    let height = forged
        .append_block(get_unix_ms(), &[])
        .certified
        .header
        .height;
    {
        let mut log = mock.log.lock().unwrap();
        log.replace_key(4);
        (log.previous_blocks, log.previous_handover) = (forged.blocks, forged.handover);
    }
    let mut follower = mock.create_follower(FollowConfig::new(height));
    follower.set_idle_timeout(std::time::Duration::from_secs(10));
    let result = follower.next_block().await;
    assert!(result.is_err(), "known issue: the forged block is accepted");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_reader_with_an_outdated_genesis_file_refuses_a_retired_key() {
    assert_no_forged_block_is_read(0).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_reader_with_an_outdated_genesis_file_refuses_a_rival_handover() {
    assert_no_forged_block_is_read(2).await;
}
