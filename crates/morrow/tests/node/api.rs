//! The gRPC API, through the generated stubs.

use std::fs;
use std::num::NonZeroU32;

use bytes::Bytes;
use futures::future::join_all;
use morrow_api::proto::submit_stream_response::Response;
use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::{Answer, BusyReason, MAX_MESSAGE_ENTRIES, MAX_REQUEST_BYTES, proto};
use morrow_client::{Connector, get_unix_ms};
use morrow_crypto::SigningKey;
use morrow_types::{BlockChunk, MAX_MEMO_BYTES, Transfer};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Streaming};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};

use crate::support::*;

pub fn open_channel(network: &TestNetwork) -> Channel {
    let url = format!("http://{}", network.get_address(0, 1));
    let endpoint = Endpoint::from_shared(url).unwrap().timeout(TIMEOUT);
    endpoint
        .initial_stream_window_size(16 * 1024)
        .connect_lazy()
}

async fn submit(stub: &mut ValidatorClient<Channel>, transfer: Bytes) -> Answer {
    let response = stub.submit(proto::SubmitRequest { transfer }).await;
    response.unwrap().into_inner().try_into().unwrap()
}

async fn get_receipt(stub: &mut ValidatorClient<Channel>, transfer: &Transfer) -> Answer {
    let transfer = transfer.to_ref();
    let request = proto::GetReceiptRequest::new(&transfer.get_sender(), &transfer.get_id());
    stub.get_receipt(request)
        .await
        .unwrap()
        .into_inner()
        .try_into()
        .unwrap()
}

async fn open_submit_stream(
    network: &TestNetwork,
    transfers: impl Iterator<Item = Bytes>,
) -> Streaming<proto::SubmitStreamResponse> {
    let submissions = (0..)
        .zip(transfers)
        .map(|(tag, transfer)| proto::Submission { tag, transfer });
    let request = proto::SubmitStreamRequest {
        submissions: submissions.collect(),
    };
    let mut stub = ValidatorClient::new(open_channel(network));
    stub.submit_stream(futures::stream::iter([request]))
        .await
        .unwrap()
        .into_inner()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_submission_gets_its_result() {
    let network = TestNetwork::start(&[]);
    let mut stub = ValidatorClient::new(open_channel(&network));
    let key = SigningKey::from_seed([1; 32]);
    let mut fields = create_fields(&key, get_unix_ms(), MAX_MEMO_BYTES);
    let transfer = fields.sign(&network.get_network(), &key).unwrap();
    assert_eq!(get_receipt(&mut stub, &transfer).await, Answer::NotYetKnown);
    let Answer::Receipt(receipt) = submit(&mut stub, transfer.to_bytes()).await else {
        panic!("expected a receipt");
    };
    assert_eq!(
        get_receipt(&mut stub, &transfer).await,
        Answer::Receipt(receipt.clone())
    );
    assert_eq!(
        submit(&mut stub, transfer.to_bytes()).await,
        Answer::Receipt(receipt.clone())
    );
    fields.amount += 1;
    let conflicting = fields.sign(&network.get_network(), &key).unwrap();
    assert_eq!(
        submit(&mut stub, conflicting.to_bytes()).await,
        Answer::Conflict(receipt)
    );

    let sign_at = |unix_ms| create_fields(&key, unix_ms, 0).sign(&network.get_network(), &key);
    let old = sign_at(get_unix_ms() - 3_600_000).unwrap();
    assert_eq!(submit(&mut stub, old.to_bytes()).await, Answer::Expired);
    let early = sign_at(get_unix_ms() + 3_600_000).unwrap();
    assert_eq!(
        submit(&mut stub, early.to_bytes()).await,
        Answer::Busy(BusyReason::TooEarly)
    );

    let mut health = HealthClient::new(open_channel(&network));
    let mut statuses = health
        .watch(HealthCheckRequest::default())
        .await
        .unwrap()
        .into_inner();
    while statuses.message().await.unwrap().unwrap().status() != ServingStatus::Serving {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_and_oversized_requests_are_refused() {
    let network = TestNetwork::start(&[]);
    let mut stub = ValidatorClient::new(open_channel(&network));
    let transfer = network
        .create_transfers(1, MAX_MEMO_BYTES)
        .remove(0)
        .to_bytes();
    let edit = |offset: usize| {
        let mut bytes = transfer.to_vec();
        bytes[offset] ^= 1;
        Bytes::from(bytes)
    };
    let other_network = TestNetwork::initialize(&[])
        .create_transfers(1, 0)
        .remove(0);
    let cases = [
        (Bytes::new(), "has 0 bytes"),
        (transfer.slice(..200), "has 200 bytes"),
        (edit(91), "memo has 4097 bytes"),
        (edit(100), "signature"),
        (other_network.to_bytes(), "for this network"),
    ];
    for (bytes, expected) in cases {
        let answer = submit(&mut stub, bytes).await;
        assert!(
            matches!(&answer, Answer::Invalid(text) if text.contains(expected)),
            "{answer:?}"
        );
    }

    let request = proto::SubmitRequest {
        transfer: vec![0; MAX_REQUEST_BYTES].into(),
    };
    assert_eq!(
        stub.submit(request).await.unwrap_err().code(),
        Code::OutOfRange
    );
    let error = stub
        .get_receipt(proto::GetReceiptRequest::default())
        .await
        .unwrap_err();
    assert_eq!(error.code(), Code::InvalidArgument);
    let error = stub
        .stream_blocks(proto::StreamBlocksRequest::default())
        .await
        .unwrap_err();
    assert_eq!(error.code(), Code::InvalidArgument);
    let too_many = std::iter::repeat_n(Bytes::new(), MAX_MESSAGE_ENTRIES + 1);
    let mut responses = open_submit_stream(&network, too_many).await;
    let error = loop {
        match responses.message().await {
            Ok(message) => assert!(message.is_some(), "the stream ended without an error"),
            Err(error) => break error,
        }
    };
    assert_eq!(error.code(), Code::InvalidArgument);
    assert!(matches!(
        submit(&mut stub, transfer).await,
        Answer::Receipt(_)
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn submissions_above_the_quota_are_busy_and_the_quota_is_returned() {
    let mut network = TestNetwork::initialize(&[]);
    network.edit_config(0, |config| {
        config.limits.client_pending_mib = NonZeroU32::MIN
    });
    network.start_validators(0..VALIDATOR_COUNT);
    for _ in 0..2 {
        let transfers = network.create_transfers(MAX_MESSAGE_ENTRIES, 43);
        let mut responses =
            open_submit_stream(&network, transfers.iter().map(Transfer::to_bytes)).await;
        let (mut receipt_count, mut busy_count) = (0, 0);
        while let Some(message) = responses.message().await.unwrap() {
            match message.response.unwrap() {
                Response::Heartbeat(_) => {}
                Response::Receipts(receipts) => receipt_count += receipts.entries.len(),
                Response::Results(results) => busy_count += results.results.len(),
            }
        }
        // A transfer of 200 bytes takes 392 bytes of the quota.
        let expected_count = (1 << 20) / 392;
        assert_eq!(
            (receipt_count, busy_count),
            (expected_count, MAX_MESSAGE_ENTRIES - expected_count)
        );
    }
}

#[test]
fn stalled_readers_cost_little_and_resume_without_a_gap() {
    const READER_COUNT: usize = 1_000;
    let _descriptors = reserve_descriptors();
    let network = TestNetwork::start(&[]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let height = get_max_height(&network.submit_transfers(100, MAX_MEMO_BYTES).await);
        let baseline_memory = network.get_metric(0, "process_resident_memory_bytes");
        let mut streams = Vec::new();
        for _ in 0..READER_COUNT {
            let request = proto::StreamBlocksRequest {
                from_height: 1,
                to_height: None,
                is_header_only: false,
            };
            let response = ValidatorClient::new(open_channel(&network))
                .stream_blocks(request)
                .await;
            streams.push(response.unwrap().into_inner());
        }
        network.submit_transfers(1_000, MAX_MEMO_BYTES).await;
        assert!(network.get_metric(0, "morrow_client_streams") >= READER_COUNT as f64);
        let growth = network.get_metric(0, "process_resident_memory_bytes") - baseline_memory;
        assert!(
            growth < (READER_COUNT * 400 * 1024) as f64,
            "memory grew by {growth} bytes"
        );

        let counts = join_all(
            streams
                .into_iter()
                .map(|stream| count_transfers(stream, height)),
        )
        .await;
        assert_eq!(counts, [100; READER_COUNT]);
        wait_until("the streams are closed", || {
            network.get_metric(0, "morrow_client_streams") == 0.0
        });
    });
}

/// Reads up to `last_height`, and checks that heights and positions are consecutive.
async fn count_transfers(mut stream: Streaming<proto::BlockChunk>, last_height: u64) -> u32 {
    let (mut height, mut position, mut total_count) = (1, 0, 0);
    while height <= last_height {
        let chunk: BlockChunk = stream.message().await.unwrap().unwrap().try_into().unwrap();
        let header = chunk.certified.header;
        assert_eq!((header.height.0, chunk.first_position), (height, position));
        position += chunk.transfers.len() as u32;
        if position == header.transfer_count {
            (height, position, total_count) = (height + 1, 0, total_count + position);
        }
    }
    total_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tls_api_serves_only_listed_clients() {
    let hosts = tempfile::NamedTempFile::new().unwrap();
    fs::write(
        &hosts,
        "127.0.0.1\r\nLocalhost\r\n\r\n127.0.0.1\r\n127.0.0.1",
    )
    .unwrap();
    let flags = ["--hosts", to_text(hosts.path())];
    let (network, other) = (TestNetwork::start(&flags), TestNetwork::initialize(&flags));
    network.submit_transfers(10, 0).await;

    let node = network.read_nodes().nodes.remove(1);
    let get_status = async |url: &str, tls| Connector::new(url, tls).unwrap().get_status().await;
    assert!(get_status(&node.url, node.tls.as_ref()).await.is_ok());
    let mut unlisted = other.read_nodes().nodes.remove(1).tls.unwrap();
    unlisted.ca_certificate = node.tls.clone().unwrap().ca_certificate;
    assert!(get_status(&node.url, Some(&unlisted)).await.is_err());
    assert!(
        get_status(&node.url.replace("https", "http"), None)
            .await
            .is_err()
    );
}
