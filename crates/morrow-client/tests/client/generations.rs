//! Readers of a log from which a new generation has withdrawn blocks.

use std::time::Duration;

use morrow_client::{
    Client, ClientConfig, ClientError, FollowConfig, Lookup, Outcome, StopCause, TransferLister,
    TrustState, UnknownCause, get_unix_ms,
};
use morrow_types::{Configuration, Height, LogPosition, Transfer};

use crate::support::mock::Behavior::{
    self, Abandoned, AbandonedReceipts, Honest, ReceiptReplaying, SlowStatus, Stopped, Unavailable,
    Unready,
};
use crate::support::mock::MockNetwork;
use crate::support::{TestLog, sign_transfer};

const HOSTILE: Behavior = Abandoned { is_ready: true };
const ISOLATED: Behavior = Abandoned { is_ready: false };

/// Orders two transfers in old blocks 1 and 3.
fn append_transfers(mock: &MockNetwork) -> [Transfer; 2] {
    let (mut log, start_ms) = (mock.log.lock().unwrap(), get_unix_ms() - 60_000);
    let transfers = [0, 1].map(|serial| sign_transfer(&mock.network, start_ms, serial));
    log.append_block(start_ms, &transfers[..1]);
    log.append_block(start_ms + 1, &[]);
    log.append_block(start_ms + 2, &transfers[1..]);
    transfers
}

/// Keeps block 1. Returns a transfer of the new generation, and what its parent's readers must report.
fn start_generation(mock: &MockNetwork) -> (Transfer, StopCause) {
    let mut log = mock.log.lock().unwrap();
    log.start_generation(Height(1));
    let transfer = sign_transfer(&mock.network, get_unix_ms(), 2);
    log.append_block(get_unix_ms(), std::slice::from_ref(&transfer));
    let cause = StopCause::GenerationEnded {
        kept_height: Height(1),
        next_generation: log.network.generation,
    };
    (transfer, cause)
}

pub async fn look_up(client: &Client, transfer: &Transfer) -> Result<Lookup, ClientError> {
    let transfer = transfer.to_ref();
    client
        .get_receipt(transfer.get_sender(), transfer.get_id())
        .await
}

pub async fn list_transfers(mock: &MockNetwork) -> Result<Vec<Transfer>, ClientError> {
    let client = mock.create_client(ClientConfig::default());
    let mut lister = TransferLister::new(client, crate::support::get_key().public_key());
    let page = lister
        .list_page(LogPosition::from_height(Height(1)), false)
        .await?;
    Ok(page.receipts.into_iter().map(|it| it.transfer).collect())
}

pub async fn assert_follows_log(mock: &MockNetwork) {
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    let blocks = mock.log.lock().unwrap().blocks.clone();
    for expected in blocks {
        assert_eq!(
            *follower
                .next_block()
                .await
                .unwrap()
                .unwrap()
                .get_certified(),
            expected.certified
        );
    }
}

#[track_caller]
fn assert_stopped<T: std::fmt::Debug>(result: Result<T, ClientError>, expected: StopCause) {
    assert!(
        matches!(result, Err(ClientError::Stopped(cause)) if cause == expected),
        "{result:?}"
    );
}

#[tokio::test]
async fn follower_takes_no_withdrawn_block_before_or_after_the_acceptance() {
    for behaviors in [
        &[HOSTILE, Honest, Honest, Honest][..],
        &[HOSTILE, Unready, Unready, Unavailable],
        &[HOSTILE, HOSTILE, ISOLATED, ISOLATED, Honest, Honest, Honest],
    ] {
        let mut mock = MockNetwork::start(behaviors).await;
        append_transfers(&mock);
        let (_, cause) = start_generation(&mock);
        assert_stopped(
            mock.create_follower(FollowConfig::new(Height(2)))
                .next_block()
                .await,
            cause,
        );
        mock.install_genesis();
        assert_follows_log(&mock).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_generation_check_from_an_outage_ends_with_that_outage() {
    let mock = MockNetwork::start(&[Honest, Honest, Unavailable, SlowStatus(60_000)]).await;
    append_transfers(&mock);
    mock.log.lock().unwrap().is_halted = true;
    let client = mock.create_client(ClientConfig::default());
    let end_outage = async {
        // Each node has answered once it is asked for its last block.
        while (0..2).any(|index| mock.count_calls(index) == 0) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        mock.log.lock().unwrap().is_halted = false;
        std::future::pending().await
    };
    let is_late = tokio::select! {
        biased;
        () = tokio::time::sleep(Duration::from_secs(4)) => true,
        _ = client.confirm_generation() => false,
        never = end_outage => never,
    };
    assert!(
        !is_late,
        "known issue: the check awaits the silent node for 5 s"
    );
}

#[tokio::test]
async fn replayed_receipt_is_refused_before_the_acceptance() {
    let mut mock = MockNetwork::start(&[AbandonedReceipts, Honest, Honest, Honest]).await;
    // The lost block is younger than two block intervals.
    mock.network.parameters.block_interval_ms = 60_000;
    let [_, lost] = append_transfers(&mock);
    let (_, cause) = start_generation(&mock);
    assert_stopped(
        look_up(&mock.create_client(ClientConfig::default()), &lost).await,
        cause,
    );
    let client = mock.create_client(ClientConfig::default());
    assert_eq!(
        client.submit(lost).await,
        Outcome::Unknown(UnknownCause::Stopped)
    );
    assert_eq!(client.get_stop_cause(), Some(cause));
    assert!(list_transfers(&mock).await.is_err());
}

#[tokio::test]
async fn replayed_receipt_is_refused_after_the_acceptance() {
    for behavior in [AbandonedReceipts, ReceiptReplaying] {
        let mut mock = MockNetwork::start(&[behavior, Honest, Honest, Honest]).await;
        let [kept, lost] = append_transfers(&mock);
        let (new, _) = start_generation(&mock);
        mock.install_genesis();
        let client = mock.create_client(ClientConfig::default());
        assert_eq!(look_up(&client, &lost).await.unwrap(), Lookup::NotYetKnown);
        assert!(matches!(
            look_up(&client, &kept).await,
            Ok(Lookup::Found(_))
        ));
        assert_eq!(
            list_transfers(&mock).await.unwrap(),
            [kept.clone(), new.clone()]
        );
        for transfer in [lost, kept, new] {
            let key = transfer.to_ref().compute_key();
            let outcome = client.submit(transfer).await;
            let expected = mock.log.lock().unwrap().find_receipt(key);
            assert_eq!(Some(outcome), expected.map(Outcome::Acknowledged));
        }
    }
}

#[tokio::test]
async fn only_listed_node_cannot_replay_an_abandoned_receipt() {
    let mut mock = MockNetwork::start(&[ReceiptReplaying, Honest, Honest, Honest]).await;
    let [_, lost] = append_transfers(&mock);
    start_generation(&mock);
    mock.install_genesis();
    mock.nodes.nodes.truncate(1);
    let result = look_up(&mock.create_client(ClientConfig::default()), &lost).await;
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("certificate of height 3 is not valid")
    );
}

#[tokio::test]
async fn follower_stops_whether_it_waits_for_a_block_or_has_buffered_one() {
    for read_count in [1, 9] {
        let mock = MockNetwork::start(&[Honest; 4]).await;
        (0..3).for_each(|_| drop(append_transfers(&mock)));
        let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
        for _ in 0..read_count {
            follower.next_block().await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(1100)).await;
        let (_, cause) = start_generation(&mock);
        assert_stopped(follower.next_block().await, cause);
        assert_stopped(follower.next_block().await, cause);
    }
}

#[tokio::test]
async fn old_block_that_only_f_nodes_hold_is_withheld() {
    let check_list = async |first: Behavior, node_count: usize| {
        let mut mock = MockNetwork::start(&[first, Stopped, Stopped, Stopped]).await;
        mock.nodes.nodes.truncate(node_count);
        append_transfers(&mock);
        start_generation(&mock);
        let mut follower = mock.create_follower(FollowConfig {
            unavailable_timeout: Duration::from_secs(1),
            ..FollowConfig::new(Height(2))
        });
        // The second call must not skip the withheld block.
        for _ in 0..2 {
            let result = follower.next_block().await;
            assert!(
                matches!(&result, Err(ClientError::BlockUnavailable { height: Height(2), reason, .. }) if reason.contains("too few")),
                "{result:?}"
            );
        }
    };
    tokio::join!(
        check_list(HOSTILE, 4),
        check_list(ISOLATED, 2),
        check_list(ISOLATED, 3)
    );
}

#[tokio::test]
async fn old_receipt_needs_a_check_unless_one_node_is_listed() {
    let mut mock = MockNetwork::start(&[AbandonedReceipts, Stopped, Stopped, Stopped]).await;
    let [kept, lost] = append_transfers(&mock);
    start_generation(&mock);
    let client = mock.create_client(ClientConfig::default());
    let result = look_up(&client, &lost).await;
    assert!(result.unwrap_err().to_string().contains("list it alone"));
    let outcome = tokio::time::timeout(Duration::from_secs(2), client.submit(lost)).await;
    assert!(outcome.is_err(), "{outcome:?}");
    mock.nodes.nodes.truncate(1);
    let result = look_up(&mock.create_client(ClientConfig::default()), &kept).await;
    assert!(matches!(result, Ok(Lookup::Found(_))));
}

/// No node serves the admins of the withdrawn epoch.
#[tokio::test]
async fn reader_of_a_withdrawn_key_stops_at_the_generation_that_the_nodes_report() {
    let mut mock = MockNetwork::start(&[Honest; 4]).await;
    let mut withdrawn = TestLog::new(4, mock.network.parameters);
    withdrawn.append_block(get_unix_ms(), &[]);
    withdrawn.replace_key(4);
    std::mem::swap(&mut *mock.log.lock().unwrap(), &mut withdrawn);
    mock.install_genesis();
    *mock.log.lock().unwrap() = withdrawn;
    append_transfers(&mock);
    start_generation(&mock);
    let id = mock.log.lock().unwrap().network.generation.to_string();
    let client = mock.create_client(ClientConfig::default());
    let error = client.fetch_latest_header().await.unwrap_err().to_string();
    assert!(error.contains(&id), "{error}");
    let transfer = sign_transfer(&mock.network, get_unix_ms(), 9);
    let outcome = mock
        .create_client(ClientConfig::default())
        .submit(transfer)
        .await;
    assert_eq!(outcome, Outcome::Unknown(UnknownCause::Stopped));
    let mut follower = mock.create_follower(FollowConfig::new(Height(9)));
    assert_stopped(
        follower.next_block().await,
        client.get_stop_cause().unwrap(),
    );
}

#[tokio::test]
async fn one_source_of_a_stopped_network_suffices_if_others_report_its_generation() {
    let mock = MockNetwork::start(&[Unready, Unavailable, Unavailable, Unavailable]).await;
    append_transfers(&mock);
    assert_follows_log(&mock).await;
}

#[tokio::test]
async fn one_reachable_node_of_a_running_network_suffices() {
    let mut mock = MockNetwork::start(&[Honest, Unavailable, Unavailable, Unavailable]).await;
    for _ in 0..5 {
        mock.log
            .lock()
            .unwrap()
            .append_block(get_unix_ms() - 3_600_000, &[]);
    }
    mock.log.lock().unwrap().start_generation(Height(1));
    for _ in 0..2 {
        mock.log
            .lock()
            .unwrap()
            .append_block(get_unix_ms() - 3_600_000, &[]);
    }
    mock.install_genesis();
    let mut follower = mock.create_follower(FollowConfig::new(Height(1)));
    let append_new_blocks = async {
        loop {
            mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let check_blocks = async {
        for index in 0..5 {
            let block = follower.next_block().await.unwrap().unwrap();
            assert_eq!(
                *block.get_certified(),
                mock.log.lock().unwrap().blocks[index].certified
            );
        }
    };
    tokio::select! {
        () = check_blocks => {}
        () = append_new_blocks => {}
    }
}

/// The two hostile members are f of the seven current ones, and f + 1 of the withdrawn epoch.
#[tokio::test]
async fn abandoned_handover_confirms_no_expiry() {
    let behaviors = [&[HOSTILE; 2][..], &[SlowStatus(0); 5]].concat();
    let mut mock = MockNetwork::start(&behaviors).await;
    {
        let mut log = mock.log.lock().unwrap();
        log.append_block(get_unix_ms() - 1, &[]);
        log.grow_network(4);
        log.start_generation(Height(1));
    }
    mock.install_genesis();
    crate::membership::assert_no_expiry(&mock).await;
}

#[tokio::test]
async fn listing_needs_no_request_per_receipt() {
    let mock = MockNetwork::start(&[Honest; 4]).await;
    for timestamp_ms in (get_unix_ms() - 60_000..).take(100) {
        let transfer = sign_transfer(&mock.network, timestamp_ms, 0);
        mock.log
            .lock()
            .unwrap()
            .append_block(timestamp_ms, &[transfer]);
    }
    assert_eq!(list_transfers(&mock).await.unwrap().len(), 100);
    assert!(mock.count_calls(0) < 50);
}

#[tokio::test]
async fn log_that_lists_a_recovery_is_refused_until_it_has_a_generation() {
    let mut mock = MockNetwork::start(&[Honest; 4]).await;
    let [kept, _] = append_transfers(&mock);
    mock.log.lock().unwrap().append_recovery_block();
    let cause = StopCause::RecoveryWithoutGeneration(Height(4));
    assert_stopped(
        mock.create_follower(FollowConfig::new(Height(1)))
            .next_block()
            .await,
        cause,
    );
    assert_stopped(
        look_up(&mock.create_client(ClientConfig::default()), &kept).await,
        cause,
    );
    mock.log.lock().unwrap().start_generation(Height(4));
    mock.install_genesis();
    assert_follows_log(&mock).await;
}

fn create_trust_state(log: &TestLog) -> TrustState {
    let mut state = TrustState::new(log.network, (*log.verifier).clone().into());
    state.add_genesis(&log.genesis).unwrap();
    log.handover
        .iter()
        .for_each(|it| state.add_handover(it).unwrap());
    state
}

#[test]
fn only_a_quorum_of_the_latest_admins_ends_a_generation() {
    let [mut log, mut grown] = [(); 2].map(|()| TestLog::new(4, Default::default()));
    let mut founders = create_trust_state(&log);
    log.start_generation(Height(0));
    let mut signed = log.genesis.generations[0].clone();
    assert!(founders.check_generation(&signed).is_err());
    grown.grow_network(10);
    assert_eq!(create_trust_state(&grown).check_generation(&signed), Ok(()));
    // This reader knows that epoch 1 has started, but not its members.
    grown.handover = None;
    assert_eq!(create_trust_state(&grown).check_generation(&signed), Ok(()));
    signed.approvals = vec![
        signed.approvals[0],
        signed.approvals[1],
        signed.approvals[1],
    ];
    assert!(!signed.is_approved_by(&Configuration::from_genesis(&log.genesis)));
    assert_eq!(founders.check_generation(&signed), Ok(()));
}

#[test]
fn generation_of_unknown_admins_ends_a_reader_only_once_it_is_reported() {
    let [mut log, mut grown] = [(); 2].map(|()| TestLog::new(4, Default::default()));
    log.start_generation(Height(0));
    let mut signed = log.genesis.generations[0].clone();
    signed.approvals.clear();
    grown.grow_network(10);
    for handover in [grown.handover.clone(), None] {
        grown.handover = handover;
        assert_eq!(create_trust_state(&grown).check_generation(&signed), Ok(()));
        assert!(
            create_trust_state(&grown)
                .check_reported_generation(&signed)
                .is_err()
        );
    }
}

#[tokio::test]
async fn follower_stops_at_a_generation_whose_admins_were_replaced_offline() {
    for node_count in [4, 1] {
        let mut mock = MockNetwork::start(&[Honest; 4]).await;
        append_transfers(&mock);
        start_generation(&mock);
        let cause = StopCause::GenerationReported(mock.log.lock().unwrap().network.generation);
        mock.log.lock().unwrap().genesis.generations[0]
            .approvals
            .clear();
        mock.nodes.nodes.truncate(node_count);
        let mut follower = mock.create_follower(FollowConfig::new(Height(9)));
        let result = tokio::time::timeout(Duration::from_secs(20), follower.next_block()).await;
        assert_stopped(result.expect("the follower stops"), cause);
    }
}

#[test]
fn only_the_later_of_two_sibling_generations_ends_the_other() {
    let [earlier, later] = [(); 2].map(|()| {
        std::thread::sleep(Duration::from_millis(2));
        let mut log = TestLog::new(4, Default::default());
        log.start_generation(Height(0));
        log
    });
    let has_ended = |reader, other: &TestLog| {
        create_trust_state(reader)
            .check_generation(&other.genesis.generations[0])
            .is_err()
    };
    assert!(has_ended(&earlier, &later));
    assert!(!has_ended(&later, &earlier) && !has_ended(&later, &later));
}

#[tokio::test]
async fn last_block_of_an_unready_node_confirms_nothing_when_the_clock_passes_it() {
    let mock = MockNetwork::start(&[Unready, Stopped, Stopped, Stopped]).await;
    append_transfers(&mock);
    mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    let header = mock.log.lock().unwrap().blocks[0].certified.header;
    let result = mock
        .create_client(ClientConfig::default())
        .check_header(&header)
        .await;
    assert!(
        matches!(result, Err(ClientError::UnconfirmedGeneration)),
        "{result:?}"
    );
}

#[tokio::test]
async fn withdrawn_block_is_refused_when_the_clock_passes_its_own_time() {
    let mock = MockNetwork::start(&[ISOLATED, Stopped, Stopped, Stopped]).await;
    append_transfers(&mock);
    start_generation(&mock);
    let client = mock.create_client(ClientConfig::default());
    let mut header = mock.log.lock().unwrap().previous_blocks[2].certified.header;
    let result = client.check_header(&header).await;
    assert!(
        matches!(result, Err(ClientError::UnconfirmedGeneration)),
        "{result:?}"
    );
    // `check_header` verifies no signature, so this equals a local clock at the block's time.
    header.timestamp_ms = get_unix_ms();
    assert!(
        client.check_header(&header).await.is_err(),
        "a block near the local clock needs no check of its generation"
    );
}

#[tokio::test]
async fn new_block_needs_a_recent_report_of_a_ready_node() {
    let mock = MockNetwork::start(&[Honest, Stopped, Stopped, Stopped]).await;
    let client = mock.create_client(ClientConfig::default());
    let append_block = || mock.log.lock().unwrap().append_block(get_unix_ms(), &[]);
    client
        .check_header(&append_block().certified.header)
        .await
        .unwrap();
    mock.log.lock().unwrap().is_halted = true;
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let result = client.check_header(&append_block().certified.header).await;
    assert!(
        matches!(result, Err(ClientError::UnconfirmedGeneration)),
        "{result:?}"
    );
    mock.log.lock().unwrap().is_halted = false;
    client
        .check_header(&append_block().certified.header)
        .await
        .unwrap();
}

#[tokio::test]
async fn wrong_local_clock_does_not_repeat_the_wait_for_a_silent_node() {
    let mut mock = MockNetwork::start(&[Honest, SlowStatus(60_000), Honest, Honest]).await;
    mock.nodes.nodes.truncate(2);
    let block = mock
        .log
        .lock()
        .unwrap()
        .append_block(get_unix_ms() - 5000, &[]);
    let client = mock.create_client(ClientConfig::default());
    let result = tokio::time::timeout(Duration::from_secs(4), client.confirm_generation()).await;
    assert!(matches!(result, Ok(Ok(()))), "{result:?}");
    client.check_header(&block.certified.header).await.unwrap();
}

#[tokio::test]
async fn silent_node_does_not_delay_each_header_of_a_halted_network() {
    let mock = MockNetwork::start(&[Unready, Unready, Unready, Behavior::Frozen]).await;
    append_transfers(&mock);
    let client = mock.create_client(ClientConfig::default());
    client.fetch_latest_header().await.unwrap();
    let result = tokio::time::timeout(Duration::from_secs(4), client.fetch_header(Height(2))).await;
    assert_eq!(
        result,
        Ok(Some(mock.log.lock().unwrap().blocks[1].certified.header))
    );
}
