//! Hubs that stall, cancel or send too much must not stop other payments.

use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};

use super::*;

fn start_gateway(flags: &str) -> (TestNetwork, Account, GatewayProcess) {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, flags);
    (network, account, gateway)
}

/// The gateway may send `window_bytes` of each response before the client reads it.
async fn connect_http2(client: &HttpClient, window_bytes: u32) -> SendRequest<Bytes> {
    let socket = tokio::net::TcpStream::connect(&client.address)
        .await
        .unwrap();
    let mut builder = h2::client::Builder::new();
    let handshake = builder.initial_window_size(window_bytes).handshake(socket);
    let (sender, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    sender
}

async fn start_http2_payment(sender: &SendRequest<Bytes>, amount: u64) -> ResponseFuture {
    let request = http::Request::post("http://localhost/v1/payments")
        .header("authorization", format!("Bearer {TOKEN}"));
    let mut sender = sender.clone().ready().await.unwrap();
    let (response, mut body) = sender
        .send_request(request.body(()).unwrap(), false)
        .unwrap();
    body.send_data(format_payment(amount).into(), true).unwrap();
    response
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_that_stop_reading_lose_their_capacity() {
    let (_network, _, gateway) = start_gateway("--max-pending 3001");
    let client = &gateway.client;
    // The response must exceed the buffers of both sockets.
    let batch = format_batch(1..=3000).replace('é', &"m".repeat(4000));
    let mut stalled = client.start_request("POST /v1/batches", &batch);
    stalled.read_exact(&mut [0]).unwrap();
    let sender = connect_http2(client, 0).await;
    let _stalled_response = start_http2_payment(&sender, 3001).await.await.unwrap();
    client.assert_error(
        PAYMENT,
        &create_payment("r0", 1).to_string(),
        429,
        "overloaded",
    );
    client.assert_error("GET /readyz", "", 503, "unavailable");

    client.wait_for_metric("pending_payments 0");
    client.pay_until_acknowledged(3002..=3002);
}

#[test]
fn slow_uploads_hold_only_the_bytes_that_they_have_sent() {
    let (_network, _, gateway) = start_gateway("");
    let client = &gateway.client;
    let start_upload = |header| {
        let request = format!(
            "POST /v1/batches HTTP/1.1\r\nAuthorization: Bearer {TOKEN}\r\nExpect: 100-continue\r\n{header}\r\n\r\n"
        );
        let (mut socket, mut line) = (client.send_bytes(&request).unwrap(), [0; 12]);
        socket.read_exact(&mut line).unwrap();
        assert_eq!(&line, b"HTTP/1.1 100");
        socket
    };
    let headers = ["Transfer-Encoding: chunked", "Content-Length: 16777216"].repeat(16);
    let _uploads: Vec<_> = headers.into_iter().map(start_upload).collect();
    assert_eq!(client.pay_reference("r1", 1).0, 200);
}

#[test]
fn abandoned_requests_free_their_capacity_during_an_outage() {
    let (network, account, gateway) = start_gateway("--timeout 600");
    let client = &gateway.client;
    (2..4).for_each(|index| network.signal_validator(index, Signal::STOP));
    let abandoned = client.start_request("POST /v1/batches", &format_batch(1..=3));
    client.wait_for_metric("pending_payments 3");
    drop(abandoned);
    client.wait_for_metric("pending_payments 0");
    (2..4).for_each(|index| network.signal_validator(index, Signal::CONT));
    assert_paid_once(&network, &account, 3, &client.pay_until_acknowledged(1..=3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn http2_cancellations_leave_the_other_payments_of_the_connection() {
    let (_network, _, gateway) = start_gateway("");
    let sender = connect_http2(&gateway.client, 65_535).await;
    start_http2_payment(&sender, 1).await.await.unwrap();
    // A paused gateway reads each request together with its cancellation.
    send_signal(gateway.child.id(), Signal::STOP);
    let mut responses = Vec::new();
    for amount in 2..=100 {
        responses.push(start_http2_payment(&sender, amount).await);
    }
    let wait_for_writes = || tokio::time::sleep(std::time::Duration::from_millis(500));
    wait_for_writes().await;
    responses.truncate(10);
    wait_for_writes().await;
    send_signal(gateway.child.id(), Signal::CONT);
    for response in responses {
        assert_eq!(response.await.unwrap().status(), 200);
    }
}

#[test]
fn client_that_sends_its_whole_body_first_gets_the_error() {
    let network = TestNetwork::initialize(&[]);
    let gateway = GatewayProcess::spawn(&network, &Account::generate(&network, "bank"), 0, "");
    let body = " ".repeat(17 << 20);
    for (token, status, code) in [(TOKEN, 413, "too_large"), ("wrong", 401, "unauthorized")] {
        let client = HttpClient {
            token,
            ..gateway.client.clone()
        };
        client.assert_error("POST /v1/batches", &body, status, code);
    }
}

#[test]
fn connection_window_allows_a_small_body_on_each_stream() {
    let network = TestNetwork::initialize(&[]);
    let gateway = GatewayProcess::spawn(&network, &Account::generate(&network, "bank"), 0, "");
    let mut socket = gateway
        .client
        .send_bytes("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0")
        .unwrap();
    // Whether a burst is buffered depends on scheduling, so this checks the window that allows it.
    let increment = loop {
        let mut header = [0; 9];
        socket.read_exact(&mut header).unwrap();
        let mut payload = vec![0; header[2].into()];
        socket.read_exact(&mut payload).unwrap();
        if header[3] == 8 {
            break u32::from_be_bytes(payload.try_into().unwrap());
        }
    };
    assert!((increment + 65_535) / 2 >= 16_384 * 256, "{increment}");
}

#[tokio::test]
async fn connection_without_a_token_gets_few_streams() {
    let network = TestNetwork::initialize(&[]);
    let gateway = GatewayProcess::spawn(&network, &Account::generate(&network, "bank"), 0, "");
    let (sender, mut response_count) = (connect_http2(&gateway.client, 0).await, 0);
    let send_request = async || {
        let request = http::Request::get("http://localhost/").body(()).unwrap();
        sender
            .clone()
            .ready()
            .await?
            .send_request(request, true)?
            .0
            .await
    };
    while let Ok(response) = send_request().await {
        assert_eq!(response.status(), 401);
        response_count += 1;
        assert!(response_count <= 16);
    }
    assert!(response_count > 0);
}

#[tokio::test]
async fn metrics_token_lifts_no_limit_of_its_connection() {
    let network = TestNetwork::initialize(&[]);
    morrow_keys::create_secret_file(&network.directory.path().join("metrics-token"), "monitor")
        .unwrap();
    let account = Account::generate(&network, "bank");
    let gateway =
        GatewayProcess::spawn(&network, &account, 0, "--metrics-token-file metrics-token");
    let (sender, mut response_count) = (connect_http2(&gateway.client, 0).await, 0);
    let send_request = async || {
        let request = http::Request::get("http://localhost/metrics")
            .header("authorization", "Bearer monitor");
        let mut sender = sender.clone().ready().await?;
        sender
            .send_request(request.body(()).unwrap(), true)?
            .0
            .await
    };
    while let Ok(response) = send_request().await {
        assert_eq!(response.status(), 200);
        response_count += 1;
        assert!(response_count <= 16);
    }
    assert!(response_count > 0);
}
