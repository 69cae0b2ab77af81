//! A block that holds all that every lane may send, through lanes, catch-up and the client stream.

use std::fs;
use std::sync::Arc;

use morrow_api::proto;
use morrow_api::proto::validator_client::ValidatorClient;
use morrow_client::{ChainVerifier, get_unix_ms};
use morrow_types::{
    Genesis, Height, MAX_BATCH_BYTES, MAX_MEMO_BYTES, MAX_TRANSFER_BYTES, Transfer,
};
use rayon::prelude::*;
use rustix::process::Signal;
use tonic::Streaming;
use tonic::transport::Channel;

use crate::support::*;

/// The owners' memory pool: with equal shares, no owner sends a batch above this total.
const POOL_BYTES: usize = 128 << 20;
/// A batch grows with its lane's traffic of the last 7.5Δ. With this Δ it reaches its largest size
/// on a slow machine too, so that a lane runs out of memory before it runs out of its 48 slots.
/// The short interval, which heavy load turns on, is then still 30 s.
const DELAY_BOUND_MS: u64 = 10_000;
const INTERVAL_MS: u64 = 60_000;
const TRANSFER_BYTES: usize = 4096;
const REQUEST_TRANSFERS: usize = 128;
const ROUND_REQUESTS: usize = 8;
const ROUND_BYTES: usize = VALIDATOR_COUNT * ROUND_REQUESTS * REQUEST_TRANSFERS * TRANSFER_BYTES;

async fn connect(network: &TestNetwork, index: usize) -> ValidatorClient<Channel> {
    let url = format!("http://{}", network.get_address(index, 1));
    ValidatorClient::connect(url).await.unwrap()
}

/// Sends one round of new transfers to the lane of validator `index`.
async fn submit_round(
    network: &TestNetwork,
    index: usize,
) -> Streaming<proto::SubmitStreamResponse> {
    let memo_bytes = TRANSFER_BYTES - (MAX_TRANSFER_BYTES - MAX_MEMO_BYTES);
    let create_request = |_| {
        let transfers = network.create_transfers(REQUEST_TRANSFERS, memo_bytes);
        let submissions = (0..)
            .zip(transfers.iter().map(Transfer::to_bytes))
            .map(|(tag, transfer)| proto::Submission { tag, transfer })
            .collect();
        proto::SubmitStreamRequest { submissions }
    };
    let requests: Vec<_> = (0..ROUND_REQUESTS)
        .into_par_iter()
        .map(create_request)
        .collect();
    let mut stub = connect(network, index).await;
    let response = stub.submit_stream(futures::stream::iter(requests)).await;
    response.unwrap().into_inner()
}

/// Verifies the stream of validator `index`, and returns the size of its first non-empty block.
async fn measure_first_block(network: &TestNetwork, index: usize) -> usize {
    let (genesis, verifier) = Genesis::load(&network.get_genesis_path()).unwrap();
    let mut chain = ChainVerifier::new(genesis.to_network(), Arc::new(verifier), Height(1));
    let request = proto::StreamBlocksRequest {
        from_height: 1,
        to_height: None,
        is_header_only: false,
    };
    let response = connect(network, index).await.stream_blocks(request).await;
    let mut stream = response.unwrap().into_inner();
    let read = async {
        loop {
            let chunk = stream.message().await.unwrap().unwrap().try_into().unwrap();
            if let Some(block) = chain.handle_chunk(chunk).unwrap()
                && block.get_header().transfer_count > 0
            {
                return block.get_header().transfer_bytes as usize;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, read).await.unwrap()
}

/// The lanes fill between two proposals, at the longest block interval.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn block_of_full_lanes_is_ordered_fetched_and_streamed() {
    let mut network = TestNetwork::reserve();
    let port = network.base_port;
    let init = format!(
        "init --directory . --block-interval-ms {INTERVAL_MS} \
         --delay-bound-ms {DELAY_BOUND_MS} --base-port {port}"
    );
    assert!(network.run_client(&init).status.success());
    network.start_validators(0..VALIDATOR_COUNT);
    // Leaders propose at multiples of the interval.
    wait_until("an interval has just begun", || {
        (3_000..10_000).contains(&(get_unix_ms() % INTERVAL_MS))
    });
    let mut streams = Vec::new();
    // A partial batch waits for the next proposal, so validators must hold only the earlier rounds.
    for held_bytes in (0..=POOL_BYTES).step_by(ROUND_BYTES) {
        for index in 0..VALIDATOR_COUNT {
            streams.push(submit_round(&network, index).await);
        }
        wait_until("every validator holds every full batch", || {
            (0..VALIDATOR_COUNT).all(|index| {
                network.get_metric(index, "morrow_lane_pending_bytes") >= held_bytes as f64
            })
        });
    }
    // The last batch of each lane may cross its share.
    let block_bytes = measure_first_block(&network, 1).await;
    let expected = POOL_BYTES..POOL_BYTES + VALIDATOR_COUNT * MAX_BATCH_BYTES;
    assert!(
        expected.contains(&block_bytes),
        "block_bytes is {block_bytes}"
    );

    network.stop_validator(0, Signal::KILL);
    fs::remove_dir_all(network.get_path(0, "data")).unwrap();
    network.start_validators(0..1);
    wait_until("validator 0 has every block", || {
        network.get_metric(0, "morrow_window_keys") >= (block_bytes / TRANSFER_BYTES) as f64
    });
    assert_eq!(measure_first_block(&network, 0).await, block_bytes);
    for index in 0..VALIDATOR_COUNT {
        assert_eq!(network.get_metric(index, "morrow_offenders"), 0.0);
    }
}
