//! Readers of a log whose group key changes.

use std::time::Duration;

use morrow_client::{
    ClientConfig, FollowConfig, Lookup, Outcome, StopCause, TrustState, get_unix_ms,
};
use morrow_types::{Height, MAX_ID_LEAD_MS, Transfer};

use crate::generations::{assert_follows_log, list_transfers, look_up};
use crate::support::mock::Behavior::{
    self, AbandonedReceipts, Honest, Lagging, Pruned, SlowStatus, Stopped,
};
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
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        mock.log.lock().unwrap().handover = handover;
    };
    let transfer = sign_transfer(&mock.network, get_unix_ms(), 4);
    let (outcome, ()) = tokio::join!(client.submit(transfer), release_handover);
    assert!(matches!(outcome, Outcome::Acknowledged(_)), "{outcome:?}");
    assert_eq!(client.get_snapshot().await.statistics.false_answer_count, 0);
}

#[tokio::test]
async fn added_key_links_reach_no_later_handover() {
    let mock = MockNetwork::start(&[Honest; 4]).await;
    let mut log = mock.log.lock().unwrap();
    let verifier = log.verifier.as_ref().clone();
    let [mut first, mut second] = [(); 2].map(|()| {
        log.replace_key(4);
        log.handover.clone().unwrap()
    });
    let links = second.list_key_links();
    first.earlier_links = links.clone();
    assert_eq!(first.list_successor_links(), links[..1]);
    verifier.add_handover(&first).unwrap();
    assert_eq!(verifier.count_rows(), 2);
    // Release 0.5.0 has built this list from a handover that listed its own link.
    second.earlier_links = vec![links[0]; 2];
    verifier.add_handover(&second).unwrap();
    assert!(verifier.has_complete_links(&second));
    assert_eq!(second.list_successor_links(), links);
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

/// The first node has the retired key of genesis, and continues it with `forge`. Also returns a
/// transfer that only that node has ordered, and its height.
async fn start_with_retired_key(
    behaviors: [Behavior; 3],
    forge: fn(&mut TestLog),
) -> (MockNetwork, Transfer, Height) {
    let mock = MockNetwork::start(&[&[AbandonedReceipts], &behaviors[..]].concat()).await;
    let mut forged = TestLog::new(4, mock.network.parameters);
    forged.append_block(get_unix_ms(), &[]);
    forge(&mut forged);
    let transfer = sign_transfer(&mock.network, get_unix_ms(), 1);
    let block = forged.append_block(get_unix_ms(), std::slice::from_ref(&transfer));
    let mut log = mock.log.lock().unwrap();
    log.replace_key(4);
    (log.previous_blocks, log.previous_handover) = (forged.blocks, forged.handover);
    drop(log);
    (mock, transfer, block.certified.header.height)
}

/// Each read is the first of its client. Returns why the last client has stopped, if it has.
async fn assert_no_forgery_is_believed(
    behaviors: [Behavior; 3],
    forge: fn(&mut TestLog),
) -> Option<StopCause> {
    let (mock, transfer, height) = start_with_retired_key(behaviors, forge).await;
    let timeout = Duration::from_secs(10);
    let mut follower = mock.create_follower(FollowConfig {
        unavailable_timeout: timeout,
        ..FollowConfig::new(height)
    });
    follower.set_idle_timeout(timeout);
    assert!(
        follower.next_block().await.is_err(),
        "the forged block is accepted"
    );
    let create_client = || {
        mock.create_client(ClientConfig {
            timeout: Some(timeout),
            ..ClientConfig::default()
        })
    };
    let lookup = look_up(&create_client(), &transfer).await;
    assert!(!matches!(lookup, Ok(Lookup::Found(_))));
    let header = create_client().fetch_latest_header().await;
    assert!(!header.is_ok_and(|it| it.height == height));
    let (client, key) = (create_client(), transfer.to_ref().compute_key());
    if let Outcome::Acknowledged(receipt) = client.submit(transfer).await {
        assert_eq!(Some(receipt), mock.log.lock().unwrap().find_receipt(key));
    }
    client.get_stop_cause()
}

#[tokio::test]
async fn reader_with_an_outdated_genesis_file_refuses_a_retired_key() {
    let check = |behavior| assert_no_forgery_is_believed([behavior; 3], |_| {});
    let causes = tokio::join!(check(Honest), check(SlowStatus(2000)));
    assert_eq!(causes, (None, None));
}

#[tokio::test]
async fn reader_awaits_slow_nodes_while_half_of_its_list_shows_a_retired_key() {
    let behaviors = [AbandonedReceipts, SlowStatus(2000), SlowStatus(2000)];
    assert_eq!(assert_no_forgery_is_believed(behaviors, |_| {}).await, None);
}

#[tokio::test]
#[should_panic(expected = "the forged block is accepted")]
async fn known_issue_reader_awaits_a_slow_node_while_a_quorum_of_its_list_shows_a_retired_key() {
    let behaviors = [AbandonedReceipts, AbandonedReceipts, SlowStatus(3000)];
    assert_no_forgery_is_believed(behaviors, |_| {}).await;
}

#[tokio::test]
async fn slow_node_retires_the_key_that_a_quorum_of_the_list_has_shown() {
    let behaviors = [AbandonedReceipts, AbandonedReceipts, SlowStatus(1500)];
    let (mock, transfer, _) = start_with_retired_key(behaviors, |_| {}).await;
    let client = mock.create_client(ClientConfig::default());
    client.fetch_latest_header().await.unwrap();
    let wait_for_key = async {
        while client.get_verifier().count_rows() == 1 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(20), wait_for_key).await;
    assert!(result.is_ok(), "the slow node's handover is ignored");
    assert!(!matches!(
        look_up(&client, &transfer).await,
        Ok(Lookup::Found(_))
    ));
}

#[tokio::test]
async fn slow_node_reveals_the_rival_handover_that_a_quorum_of_the_list_has_shown() {
    let behaviors = [AbandonedReceipts, AbandonedReceipts, SlowStatus(1500)];
    let (mock, ..) = start_with_retired_key(behaviors, |log| log.replace_key(7)).await;
    let client = mock.create_client(ClientConfig::default());
    let _ = client.fetch_latest_header().await;
    let cause = tokio::time::timeout(Duration::from_secs(20), client.wait_until_stopped()).await;
    assert_eq!(cause, Ok(StopCause::ConflictingKeys(Height(2))));
}

#[tokio::test]
#[should_panic(expected = "the forged block is accepted")]
async fn known_issue_reader_that_reaches_no_current_node_refuses_a_retired_key() {
    assert_no_forgery_is_believed([Stopped; 3], |_| {}).await;
}

#[tokio::test]
async fn reader_with_an_outdated_genesis_file_refuses_a_rival_handover() {
    let causes = tokio::join!(
        assert_no_forgery_is_believed([Honest; 3], |log| (0..2).for_each(|_| log.replace_key(7))),
        // The true key and members, at a later height.
        assert_no_forgery_is_believed([SlowStatus(500); 3], |log| log.replace_key(4)),
    );
    let expected = Some(StopCause::ConflictingKeys(Height(2)));
    assert_eq!(causes, (expected, expected));
}

#[tokio::test]
async fn rival_handover_stops_no_reader_with_the_current_genesis_file() {
    let forge = |log: &mut TestLog| (0..2).for_each(|_| log.replace_key(7));
    let (mut mock, transfer, _) = start_with_retired_key([Honest; 3], forge).await;
    mock.install_genesis();
    let (client, key) = (
        mock.create_client(ClientConfig::default()),
        transfer.to_ref().compute_key(),
    );
    let outcome = client.submit(transfer).await;
    let expected = mock.log.lock().unwrap().find_receipt(key);
    assert_eq!(Some(outcome), expected.map(Outcome::Acknowledged));
}

#[test]
fn true_key_withdraws_the_members_that_retired_shares_have_named() {
    let [mut log, mut forged] = [(); 2].map(|()| TestLog::new(4, Default::default()));
    let mut state = TrustState::new(log.network, (*log.verifier).clone().into());
    forged.grow_network(7);
    log.replace_key(4);
    for (handover, expected_count) in [(forged.handover, 7), (log.handover, 4)] {
        state.add_handover(&handover.unwrap()).unwrap();
        assert_eq!(state.get_network().validator_count, expected_count);
    }
}

/// A check of the keys lasts for 60 s, and takes 5 s beside this silent node.
#[tokio::test]
async fn first_block_after_a_long_halt_does_not_wait_for_a_silent_node() {
    let mock = MockNetwork::start(&[Honest, SlowStatus(600_000)]).await;
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    let halt = tokio::time::timeout(Duration::from_secs(62), follower.next_block()).await;
    assert!(halt.is_err());
    mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    let result = tokio::time::timeout(Duration::from_secs(4), follower.next_block()).await;
    assert!(matches!(result, Ok(Ok(Some(_)))));
}
