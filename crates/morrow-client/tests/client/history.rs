//! Readers with a current genesis file, and nodes that forge blocks at the heights of a retired key.

use std::time::Duration;

use morrow_client::{ClientConfig, ClientError, FollowConfig, Lookup, Outcome, get_unix_ms};
use morrow_types::{Height, KeptSegment, Transfer};

use crate::generations::{assert_follows_log, list_transfers, look_up};
use crate::support::mock::Behavior::{self, AbandonedReceipts, Gap, Honest, Pruned, Stopped};
use crate::support::mock::MockNetwork;
use crate::support::{TestLog, sign_transfer};

const FORGER: Behavior = AbandonedReceipts;

struct ForgedHistory {
    mock: MockNetwork,
    /// The transfers of block 2 in the log, and of the forgers' block 2.
    ordered: Transfer,
    forged: Transfer,
}

/// The first key certifies `block_count` blocks and a handover to the first `member_count` nodes.
async fn forge_history(
    behaviors: &[Behavior],
    member_count: usize,
    block_count: u64,
) -> ForgedHistory {
    let mut mock = MockNetwork::start(behaviors).await;
    let start_ms = get_unix_ms() - block_count;
    let [ordered, forged] = [1, 2].map(|serial| sign_transfer(&mock.network, start_ms, serial));
    let append_blocks = |log: &mut TestLog, transfer: &Transfer| {
        for index in 0..block_count {
            let transfers = Vec::from_iter((index == 1).then(|| transfer.clone()));
            log.append_block(start_ms + index, &transfers);
        }
    };
    let mut forged_log = TestLog::new(behaviors.len(), mock.network.parameters);
    append_blocks(&mut forged_log, &forged);
    {
        let mut log = mock.log.lock().unwrap();
        append_blocks(&mut log, &ordered);
        log.replace_key(member_count);
        log.append_block(get_unix_ms(), &[]);
        // The forgers also serve the true handover and the block after it.
        log.previous_blocks =
            [&forged_log.blocks[..], &log.blocks[block_count as usize..]].concat();
    }
    mock.install_genesis();
    ForgedHistory {
        mock,
        ordered,
        forged,
    }
}

async fn assert_only_the_log_is_believed(history: &ForgedHistory) {
    let mock = &history.mock;
    let create_client = || mock.create_client(ClientConfig::default());
    let lookup = look_up(&create_client(), &history.forged).await;
    assert!(
        !matches!(lookup, Ok(Lookup::Found(_))),
        "the forged receipt is accepted"
    );
    let expected = mock.log.lock().unwrap().blocks[1].get_receipt(0).unwrap();
    let outcome = create_client().submit(history.ordered.clone()).await;
    assert_eq!(outcome, Outcome::Acknowledged(expected.clone()));
    let receipt = create_client().find_receipt_by_sequence(1).await.unwrap();
    assert_eq!(receipt, expected);
    let header = create_client().fetch_header(Height(2)).await;
    assert_eq!(header, Some(expected.certified.header));
    assert_follows_log(mock).await;
}

#[tokio::test]
async fn retired_key_forges_no_receipt_at_one_of_its_own_heights() {
    // The hash chain decides the short log, and the members decide the long one.
    for block_count in [2, 40] {
        let history = forge_history(&[FORGER, Honest, Honest, Honest], 4, block_count).await;
        let ForgedHistory { mock, forged, .. } = &history;
        assert_eq!(
            list_transfers(mock).await.unwrap(),
            std::slice::from_ref(&history.ordered)
        );
        assert_only_the_log_is_believed(&history).await;
        let client = mock.create_client(ClientConfig::default());
        let outcome = client.submit(forged.clone()).await;
        let key = forged.to_ref().compute_key();
        let expected = mock.log.lock().unwrap().find_receipt(key);
        assert_eq!(Some(outcome), expected.map(Outcome::Acknowledged));
    }
}

#[tokio::test]
async fn departed_members_confirm_no_header() {
    let behaviors = [&[Honest, Pruned, Pruned][..], &[FORGER; 4]].concat();
    let ForgedHistory { mock, forged, .. } = forge_history(&behaviors, 4, 40).await;
    let client = mock.create_client(ClientConfig::default());
    let header = mock.log.lock().unwrap().previous_blocks[1].certified.header;
    let result = client.check_header(&header).await;
    assert!(
        matches!(result, Err(ClientError::ForgedHeader(Height(2)))),
        "{result:?}"
    );
    assert!(!matches!(
        look_up(&client, &forged).await,
        Ok(Lookup::Found(_))
    ));
}

#[tokio::test]
async fn one_holder_proves_its_blocks_by_their_hash_chain() {
    let history = forge_history(&[FORGER, Pruned, Pruned, Honest], 4, 100).await;
    assert_only_the_log_is_believed(&history).await;
    let client = history.mock.create_client(ClientConfig::default());
    let lookup = look_up(&client, &history.ordered).await;
    assert!(matches!(lookup, Ok(Lookup::Found(_))), "{lookup:?}");
}

#[tokio::test]
async fn hash_chain_joins_the_blocks_of_several_nodes() {
    let history = forge_history(&[Gap(20), Gap(2), Pruned, Pruned], 4, 40).await;
    let client = history.mock.create_client(ClientConfig::default());
    let lookup = look_up(&client, &history.ordered).await;
    assert!(matches!(lookup, Ok(Lookup::Found(_))), "{lookup:?}");
}

#[tokio::test]
async fn members_confirm_a_header_below_a_gap() {
    let history = forge_history(&[Gap(5); 4], 4, 6).await;
    let client = history.mock.create_client(ClientConfig::default());
    let lookup = look_up(&client, &history.ordered).await;
    assert!(matches!(lookup, Ok(Lookup::Found(_))), "{lookup:?}");
}

#[tokio::test]
async fn header_that_the_honest_nodes_have_pruned_is_unconfirmed() {
    let mut history = forge_history(&[FORGER, Pruned, Pruned, Stopped], 4, 40).await;
    let client = history.mock.create_client(ClientConfig::default());
    let result = look_up(&client, &history.forged).await;
    assert!(
        matches!(result, Err(ClientError::UnconfirmedHistory(Height(2)))),
        "{result:?}"
    );
    let timeout = Some(Duration::from_secs(1));
    let client = (history.mock).create_client(ClientConfig {
        timeout,
        ..ClientConfig::default()
    });
    let outcome = client.submit(history.forged.clone()).await;
    assert!(matches!(outcome, Outcome::Unknown(_)), "{outcome:?}");
    let mut follower = history.mock.create_follower(FollowConfig {
        unavailable_timeout: Duration::from_secs(1),
        ..FollowConfig::new(Height(2))
    });
    let error = follower.next_block().await.unwrap_err().to_string();
    assert!(error.contains("list it alone"), "{error}");
    history.mock.nodes.nodes.truncate(1);
    let client = history.mock.create_client(ClientConfig::default());
    assert!(matches!(
        look_up(&client, &history.forged).await,
        Ok(Lookup::Found(_))
    ));
}

#[tokio::test]
async fn block_of_a_recovery_that_the_segments_miss_is_refused() {
    let mut mock = MockNetwork::start(&[AbandonedReceipts, Honest, Honest, Honest]).await;
    let start_ms = get_unix_ms() - 1000;
    let transfer = sign_transfer(&mock.network, start_ms, 1);
    let mut abandoned = TestLog::new(4, mock.network.parameters);
    abandoned.append_block(start_ms, &[]);
    abandoned.append_block(start_ms + 1, std::slice::from_ref(&transfer));
    {
        let mut log = mock.log.lock().unwrap();
        let [first, _, last] = [0, 100, 101].map(|offset_ms| {
            (&log.append_block(start_ms + offset_ms, &[]).certified.header).into()
        });
        log.start_generation_with_segments(Height(3), vec![KeptSegment { first, last }]);
        log.previous_blocks = abandoned.blocks.clone();
    }
    mock.install_genesis();
    let client = mock.create_client(ClientConfig::default());
    client
        .create_receipt_verifier()
        .verify(&abandoned.blocks[1].get_receipt(0).unwrap())
        .unwrap();
    assert_eq!(
        look_up(&client, &transfer).await.unwrap(),
        Lookup::NotYetKnown
    );
    assert_follows_log(&mock).await;
}

#[tokio::test]
async fn listing_of_few_transfers_reads_no_headers_between_them() {
    let mut mock = MockNetwork::start(&[Honest; 4]).await;
    let start_ms = get_unix_ms() - 300;
    for index in 0..300 {
        let transfer = (index % 100 == 0).then(|| sign_transfer(&mock.network, start_ms, index));
        (mock.log.lock().unwrap()).append_block(start_ms + index, transfer.as_slice());
    }
    mock.log.lock().unwrap().replace_key(4);
    mock.install_genesis();
    assert_eq!(list_transfers(&mock).await.unwrap().len(), 3);
    let block_count = mock.log.lock().unwrap().streamed_block_count;
    assert!(block_count < 50, "{block_count} blocks");
}

#[tokio::test]
async fn follower_confirms_many_blocks_at_once() {
    let history = forge_history(&[Honest; 4], 4, 500).await;
    assert_follows_log(&history.mock).await;
    let call_count: usize = (0..4).map(|index| history.mock.count_calls(index)).sum();
    assert!(call_count < 100, "{call_count} calls");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn known_issue_offline_verifier_refuses_a_forged_receipt_of_a_retired_key() {
    let ForgedHistory { mock, .. } = forge_history(&[Honest; 4], 4, 2).await;
    let receipt = mock.log.lock().unwrap().previous_blocks[1]
        .get_receipt(0)
        .unwrap();
    let mut verifier = mock
        .create_client(ClientConfig::default())
        .create_receipt_verifier();
    assert!(
        verifier.verify(&receipt).is_err(),
        "known issue: a receipt has no proof under the current key"
    );
}
