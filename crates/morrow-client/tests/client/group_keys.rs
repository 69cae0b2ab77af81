//! Readers of a log whose group key changes.

use morrow_client::{ClientConfig, Lookup, Outcome, get_unix_ms};
use morrow_types::Transfer;

use crate::generations::{assert_follows_log, list_transfers, look_up};
use crate::support::mock::Behavior::{Honest, Lagging, Pruned};
use crate::support::mock::MockNetwork;
use crate::support::sign_transfer;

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
