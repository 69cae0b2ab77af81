//! What a client can make a validator hold, and for how long.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, poll_fn};
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::{ClientCredentials, MAX_REQUEST_BYTES, proto};
use morrow_client::Connector;
use morrow_node::Limits;
use morrow_types::MAX_MEMO_BYTES;
use rustix::process::Signal;
use tonic::Code;

use crate::api::open_channel;
use crate::support::*;

const MIB: f64 = (1 << 20) as f64;
const RESIDENT_BYTES: &str = "process_resident_memory_bytes";
const RESERVED_BYTES: &str = "morrow_client_memory_bytes";
const SUBMIT_STREAM: &str = "/morrow.v1.Validator/SubmitStream";
/// With an empty SETTINGS frame.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0opaque!!";
const METHODS: [&str; 5] = [
    "/morrow.v1.Validator/Submit",
    SUBMIT_STREAM,
    "/morrow.v1.Validator/GetStatus",
    "/grpc.health.v1.Health/Check",
    "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
];

fn create_limit(value: u32) -> NonZeroU32 {
    value.try_into().unwrap()
}

/// Opens an HTTP/2 connection to validator 0, whose responses have a window of `window_bytes`.
async fn connect(network: &TestNetwork, window_bytes: u32) -> SendRequest<Bytes> {
    let socket = tokio::net::TcpStream::connect(network.get_address(0, 1)).await;
    let mut builder = h2::client::Builder::new();
    let builder = builder.initial_window_size(window_bytes);
    let builder = builder.initial_connection_window_size(1 << 30);
    let (calls, connection) = builder.handshake(socket.unwrap()).await.unwrap();
    tokio::spawn(connection);
    calls
}

async fn open_call(
    calls: &SendRequest<Bytes>,
    method: &str,
) -> (ResponseFuture, SendStream<Bytes>) {
    let request = http::Request::post(format!("http://localhost{method}"))
        .header("content-type", "application/grpc");
    let mut calls = calls.clone().ready().await.unwrap();
    (calls.send_request(request.body(()).unwrap(), false)).unwrap()
}

/// Returns once `bytes` are sent or the validator has ended the call.
async fn send_bytes(stream: &mut SendStream<Bytes>, mut bytes: Bytes) {
    stream.reserve_capacity(bytes.len());
    while !bytes.is_empty()
        && let Some(Ok(capacity)) = poll_fn(|context| stream.poll_capacity(context)).await
    {
        let _ = stream.send_data(bytes.split_to(capacity.min(bytes.len())), false);
    }
}

fn frame_message(message: &[u8]) -> Bytes {
    let length = (message.len() as u32).to_be_bytes();
    [&[0], &length[..], message].concat().into()
}

async fn read_code(response: ResponseFuture) -> Code {
    let (head, mut body) = response.await.unwrap().into_parts();
    while let Some(bytes) = body.data().await {
        let _ = body.flow_control().release_capacity(bytes.unwrap().len());
    }
    let headers = body.trailers().await.ok().flatten().unwrap_or(head.headers);
    Code::from_bytes(headers["grpc-status"].as_bytes())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn length_prefix_of_4_gib_is_refused_before_its_message() {
    let network = TestNetwork::start(&[]);
    let calls = connect(&network, 1 << 16).await;
    let (response, mut stream) = open_call(&calls, METHODS[0]).await;
    send_bytes(&mut stream, Bytes::from_static(b"\0\xff\xff\xff\xff")).await;
    let response = tokio::time::timeout(TIMEOUT, response).await.unwrap();
    let status = tonic::Status::from_header_map(response.unwrap().headers());
    assert_eq!(status.unwrap().code(), Code::OutOfRange);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unfinished_calls_stay_within_the_default_memory_limit() {
    let network = TestNetwork::start(&[]);
    let baseline_bytes = network.get_metric(0, RESIDENT_BYTES);
    let message = frame_message(&vec![0; MAX_REQUEST_BYTES]);
    let (calls, mut open_calls) = (connect(&network, 65_535).await, Vec::new());
    for method in METHODS.iter().cycle().take(1_000) {
        let (response, mut stream) = open_call(&calls, method).await;
        send_bytes(&mut stream, message.slice(..message.len() - 1)).await;
        open_calls.push((response, stream));
    }
    let growth_mib = (network.get_metric(0, RESIDENT_BYTES) - baseline_bytes) / MIB;
    let max_mib = f64::from(Limits::default().client_memory_mib.get());
    assert!(growth_mib < max_mib, "memory grew by {growth_mib} MiB");
    drop((calls, open_calls));
    wait_until("the memory is returned", || {
        network.get_metric(0, RESERVED_BYTES) == 0.0
    });
    network.submit_transfers(10, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unfinished_requests_time_out_and_idle_streams_do_not() {
    let mut network = TestNetwork::initialize(&[]);
    network.edit_config(0, |config| {
        config.limits.client_timeout_seconds = create_limit(5)
    });
    network.start_validators(0..VALIDATOR_COUNT);
    let calls = connect(&network, 65_535).await;
    let (idle_response, mut idle_stream) = open_call(&calls, SUBMIT_STREAM).await;
    send_bytes(&mut idle_stream, frame_message(&[])).await;
    let idle_code = tokio::spawn(read_code(idle_response));
    let codes = METHODS.map(async |method| {
        let (response, mut stream) = open_call(&calls, method).await;
        send_bytes(&mut stream, frame_message(&[0; 10]).slice(..8)).await;
        read_code(response).await
    });
    let codes = tokio::time::timeout(TIMEOUT, join_all(codes))
        .await
        .unwrap();
    // The reflection service ends its stream without the error.
    assert_eq!(codes[..4], [Code::DeadlineExceeded; 4]);
    idle_stream.send_data(Bytes::new(), true).unwrap();
    assert_eq!(idle_code.await.unwrap(), Code::Ok);
}

/// Results of malformed transfers fill the stream's buffers before the receipt is due.
async fn submit_without_reading(calls: &SendRequest<Bytes>, transfer: Bytes) -> impl Sized + use<> {
    let (response, mut stream) = open_call(calls, SUBMIT_STREAM).await;
    let response = response.await.unwrap();
    for transfers in [
        vec![Bytes::new(), transfer],
        vec![Bytes::new()],
        vec![Bytes::new()],
    ] {
        let to_submission = |transfer| proto::Submission { tag: 0, transfer };
        let submissions = transfers.into_iter().map(to_submission).collect();
        let message = prost::Message::encode_to_vec(&proto::SubmitStreamRequest { submissions });
        stream.send_data(frame_message(&message), false).unwrap();
    }
    (response, stream)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unread_receipts_do_not_hold_their_blocks() {
    let network = TestNetwork::start(&[]);
    let (calls, client) = (connect(&network, 0).await, network.create_client());
    let (mut open_calls, mut resident_mib) = (Vec::new(), Vec::new());
    for _ in 0..40 {
        let mut transfers = network.create_transfers(1_008, MAX_MEMO_BYTES);
        let own_transfers = transfers.split_off(1_000);
        let submit_all = join_all(
            transfers
                .into_iter()
                .map(|transfer| client.submit(transfer)),
        );
        let open_streams = async {
            for transfer in own_transfers {
                open_calls.push(submit_without_reading(&calls, transfer.to_bytes()).await);
                tokio::time::sleep(Duration::from_millis(15)).await;
            }
        };
        tokio::join!(submit_all, open_streams);
        resident_mib.push(network.get_metric(0, RESIDENT_BYTES) / MIB);
    }
    // 120 MiB of blocks lie between the two ranges.
    let get_min = |values: &[f64]| values.iter().copied().fold(f64::MAX, f64::min);
    let growth_mib = get_min(&resident_mib[35..]) - get_min(&resident_mib[5..10]);
    assert!(growth_mib < 50.0, "{resident_mib:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_that_stall_on_small_blocks_do_not_stop_another() {
    let network = TestNetwork::start(&[]);
    let wait_for_height = |height| {
        wait_until("blocks are durable", || {
            network.get_metric(0, "morrow_durable_height") >= height
        });
    };
    wait_for_height(40.0);
    let (calls, mut open_calls) = (connect(&network, 1).await, Vec::new());
    for from_height in 1..30 {
        let (response, mut stream) = open_call(&calls, "/morrow.v1.Validator/StreamBlocks").await;
        let message = frame_message(&[8, from_height]);
        stream.send_data(message, true).unwrap();
        open_calls.push((response.await.unwrap(), stream));
    }
    wait_for_height(45.0);
    let request = proto::StreamBlocksRequest {
        from_height: 1,
        to_height: Some(45),
        is_header_only: false,
    };
    let mut stub = ValidatorClient::new(open_channel(&network));
    let mut blocks = stub.stream_blocks(request).await.unwrap().into_inner();
    for _ in 0..45 {
        let message = tokio::time::timeout(TIMEOUT, blocks.message()).await;
        assert!(message.unwrap().unwrap().is_some());
    }
}

/// Connects to validator 0 and sends `bytes`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn block_pieces_that_wait_for_the_pacer_are_reserved() {
    const STREAM_COUNT: usize = 2_000;
    let network = TestNetwork::start(&["--data-budget", "1000000"]);
    // Some block has a whole piece, which takes the pacer 40 ms.
    let receipts = network.submit_transfers(100, MAX_MEMO_BYTES).await;
    let headers = receipts.iter().map(|receipt| receipt.certified.header);
    let header = headers.max_by_key(|header| header.transfer_count).unwrap();
    let piece_bytes = (header.transfer_count as usize * MAX_MEMO_BYTES).min(32 << 10);
    let request = proto::StreamBlocksRequest {
        from_height: header.height.0,
        to_height: None,
        is_header_only: false,
    };
    let (calls, mut open_calls) = (connect(&network, 1).await, Vec::new());
    for _ in 0..STREAM_COUNT {
        let (response, mut stream) = open_call(&calls, "/morrow.v1.Validator/StreamBlocks").await;
        let message = frame_message(&prost::Message::encode_to_vec(&request));
        stream.send_data(message, true).unwrap();
        open_calls.push((response, stream));
    }
    // Without the reservation, this takes as long as the pacer needs for a third of the pieces.
    let deadline = std::time::Instant::now() + Duration::from_secs(20);
    let expected_bytes = STREAM_COUNT * ((24 << 10) + piece_bytes);
    while network.get_metric(0, RESERVED_BYTES) < expected_bytes as f64 {
        assert!(std::time::Instant::now() < deadline);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_whose_results_are_not_read_end() {
    let mut network = TestNetwork::initialize(&[]);
    network.edit_config(0, |config| {
        config.limits.client_timeout_seconds = create_limit(2)
    });
    network.start_validators(0..VALIDATOR_COUNT);
    for method in [SUBMIT_STREAM, METHODS[2]] {
        let calls = connect(&network, 0).await;
        let (response, mut stream) = open_call(&calls, method).await;
        stream
            .send_data(frame_message(&[]), method != SUBMIT_STREAM)
            .unwrap();
        let mut body = response.await.unwrap().into_body();
        let result = tokio::time::timeout(TIMEOUT, body.data()).await.unwrap();
        assert!(result.unwrap().is_err());
        network.wait_for_metric(0, RESERVED_BYTES, 0.0);
    }
}

fn open_socket(network: &TestNetwork, bytes: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(network.get_address(0, 1)).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.write_all(bytes).unwrap();
    socket
}

#[test]
fn unfinished_preface_is_closed() {
    let network = TestNetwork::start(&[]);
    let mut socket = open_socket(&network, &PREFACE[..3]);
    socket.read_to_end(&mut Vec::new()).unwrap();
}

#[test]
fn burst_of_cancelled_calls_leaves_the_connection_open() {
    let network = TestNetwork::start(&[]);
    let mut bytes = PREFACE.to_vec();
    for stream_id in (1..200).step_by(2) {
        // HEADERS for `POST http:/` from the static table, then RST_STREAM with CANCEL.
        bytes.extend([0, 0, 3, 1, 4, 0, 0, 0, stream_id, 0x83, 0x86, 0x84]);
        bytes.extend([0, 0, 4, 3, 0, 0, 0, 0, stream_id, 0, 0, 0, 8]);
    }
    bytes.extend(PING);
    let (mut socket, mut received) = (open_socket(&network, &bytes), Vec::new());
    while !received.ends_with(b"opaque!!") {
        let mut byte = [0];
        socket.read_exact(&mut byte).unwrap();
        received.extend(byte);
    }
}

#[cfg(target_os = "linux")]
#[test]
fn connection_that_is_never_read_is_closed() {
    let mut network = TestNetwork::initialize(&[]);
    network.edit_config(0, |config| {
        config.limits.client_timeout_seconds = create_limit(5)
    });
    network.start_validators(0..VALIDATOR_COUNT);
    let mut socket = open_socket(&network, PREFACE);
    socket.set_write_timeout(Some(TIMEOUT)).unwrap();
    // The answers fill both socket buffers, and then the validator cannot write GOAWAY.
    let pings = PING.repeat(10_000);
    let error = std::iter::repeat_with(|| socket.write_all(&pings)).find_map(Result::err);
    assert_ne!(error.unwrap().kind(), ErrorKind::WouldBlock);
}

/// Lists a new self-signed client at validator 0, valid until the start of `end_year`.
fn add_client(network: &TestNetwork, end_year: i32) -> ClientCredentials {
    let key = rcgen::KeyPair::generate().unwrap();
    let mut parameters = rcgen::CertificateParams::default();
    parameters.not_after = rcgen::date_time_ymd(end_year, 1, 1);
    let credentials = ClientCredentials {
        certificate: network.get_path(0, &format!("{end_year}.pem")),
        private_key: network.get_path(0, &format!("{end_year}.key")),
        ..network.read_nodes().nodes.remove(0).tls.unwrap()
    };
    let certificate = parameters.self_signed(&key).unwrap();
    fs::write(&credentials.certificate, certificate.pem()).unwrap();
    morrow_keys::create_secret_file(&credentials.private_key, key.serialize_pem()).unwrap();
    network.edit_config(0, |config| {
        let clients = &mut config.api.tls.as_mut().unwrap().clients;
        clients.push(credentials.certificate.clone());
    });
    credentials
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn exhausted_or_expired_client_is_refused_and_another_is_served() {
    let hosts = tempfile::NamedTempFile::new().unwrap();
    fs::write(&hosts, "127.0.0.1\n".repeat(VALIDATOR_COUNT)).unwrap();
    let mut network = TestNetwork::initialize(&["--hosts", to_text(hosts.path())]);
    let [greedy, expired] = [4000, 2020].map(|end_year| add_client(&network, end_year));
    network.edit_config(0, |config| config.limits.api_memory_mib = create_limit(12));
    network.start_validators(0..VALIDATOR_COUNT);
    let node = network.read_nodes().nodes.remove(0);
    let create_connector = |credentials| Connector::new(&node.url, Some(credentials)).unwrap();
    assert!(create_connector(&expired).get_status().await.is_err());

    let mut streams = Vec::new();
    loop {
        let requests = futures::stream::pending::<proto::SubmitStreamRequest>();
        match create_connector(&greedy)
            .open_channel()
            .submit_stream(requests)
            .await
        {
            Ok(stream) => streams.push(stream),
            Err(_) => break,
        }
        assert!(streams.len() < 100, "the client was not limited");
    }
    // Two shares of 2 MiB remain.
    let reserved_mib = network.get_metric(0, RESERVED_BYTES) / MIB;
    assert!((7.0..=8.0).contains(&reserved_mib), "{reserved_mib}");
    let transfer = network.create_transfers(1, 0).remove(0).to_bytes();
    let mut stub = create_connector(node.tls.as_ref().unwrap()).open_channel();
    let result = stub.submit(proto::SubmitRequest { transfer }).await;
    let answer = result.unwrap().into_inner().try_into().unwrap();
    assert!(
        matches!(answer, morrow_api::Answer::Receipt(_)),
        "{answer:?}"
    );
}

#[test]
fn validator_without_peers_does_not_log_that_it_is_caught_up() {
    let mut network = TestNetwork::initialize(&[]);
    network.spawn(0, network.create_validator_command(0));
    wait_until("the consensus thread has run", || {
        network.get_metric(0, "morrow_turn_seconds_count") >= 2.0
    });
    assert!(!network.read_log(0).contains("caught up"));
    network.start_validators(1..VALIDATOR_COUNT);
    network.wait_until_ready(0);
    network.stop_validator(0, Signal::TERM);
    assert!(network.read_log(0).contains("caught up"));
}
