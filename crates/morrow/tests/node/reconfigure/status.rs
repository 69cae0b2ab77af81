//! The commands report only what the channel and certified headers prove.

use futures::stream::BoxStream;
use morrow_api::proto;
use morrow_api::proto::validator_server::{Validator, ValidatorServer};
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Result, Status, Streaming};

use crate::support::{TestNetwork, assert_failure, wait_until};

/// The API of a hostile validator, which claims a height without any block.
struct FalseHeightApi;

#[tonic::async_trait]
impl Validator for FalseHeightApi {
    type SubmitStreamStream = BoxStream<'static, Result<proto::SubmitStreamResponse>>;
    type StreamBlocksStream = BoxStream<'static, Result<proto::BlockChunk>>;

    async fn get_status(
        &self,
        _: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::GetStatusResponse>> {
        Ok(Response::new(proto::GetStatusResponse {
            durable_height: 1 << 40,
            members: vec![0],
            ..Default::default()
        }))
    }

    async fn list_transfers(
        &self,
        _: Request<proto::ListTransfersRequest>,
    ) -> Result<Response<proto::ListTransfersResponse>> {
        Err(Status::unimplemented("ListTransfers"))
    }

    async fn get_receipt(
        &self,
        _: Request<proto::GetReceiptRequest>,
    ) -> Result<Response<proto::TransferResult>> {
        Err(Status::unimplemented("GetReceipt"))
    }

    async fn submit_stream(
        &self,
        _: Request<Streaming<proto::SubmitStreamRequest>>,
    ) -> Result<Response<Self::SubmitStreamStream>> {
        Err(Status::unimplemented("SubmitStream"))
    }

    async fn stream_blocks(
        &self,
        _: Request<proto::StreamBlocksRequest>,
    ) -> Result<Response<Self::StreamBlocksStream>> {
        Err(Status::unimplemented("StreamBlocks"))
    }

    async fn submit(
        &self,
        _: Request<proto::SubmitRequest>,
    ) -> Result<Response<proto::TransferResult>> {
        Err(Status::unimplemented("Submit"))
    }

    async fn submit_batch(
        &self,
        _: Request<proto::SubmitBatchRequest>,
    ) -> Result<Response<proto::SubmitBatchResponse>> {
        Err(Status::unimplemented("Submit"))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn claimed_height_does_not_prove_a_block_of_the_next_epoch() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --add 1 --remove 0 --no-submit");
    network.spawn(4, network.create_validator_command(4));
    // The departing validator proves the handover, and never holds a later block.
    let [departing, hostile] = [0, 5].map(|id| network.get_address(id, 1));
    let incoming = TcpIncoming::bind(hostile.parse().unwrap()).unwrap();
    tokio::spawn(
        Server::builder().serve_with_incoming(ValidatorServer::new(FalseHeightApi), incoming),
    );
    let mut list = network.read_nodes();
    list.nodes.truncate(2);
    for (node, address) in list.nodes.iter_mut().zip([departing, hostile]) {
        node.url = format!("http://{address}");
    }
    network.write_file("nodes.json", serde_json::to_vec(&list).unwrap());
    let output =
        network.run_client("reconfigure submit --directory . --channel changes/1-1 --wait 8");
    assert_failure(&output, 1, "has no durable block");
    network.wait_for_metric(0, "morrow_epoch", 1.0);
}

#[test]
fn abandoned_attempt_at_the_active_change_is_superseded() {
    let network = TestNetwork::start(&[]);
    // With one activation time, the two attempts differ only in their cards.
    for channel in ["abandoned", "retry"] {
        network.run_members(0..4, "card --directory . --output {id}.json");
        network.read_output(&format!(
            "reconfigure propose --directory . --channel {channel} --activation-time 2020-01-01T00:00:00Z 0.json 1.json 2.json 3.json"
        ));
        network.approve_change(0..4, channel);
        network.complete_ceremony(0..4, channel);
    }
    for command in ["finish", "ready", "skip --members 3"] {
        network.run_members(0..3, &format!("{command} --channel retry"));
    }
    network.read_output("reconfigure submit --directory . --channel retry --skip 3 --wait 90");
    wait_until("member 3 erases its retired share", || {
        network.count_sharings(3) == 0
    });

    assert_eq!(network.read_change_status("retry")["stage"], "active");
    assert_eq!(
        network.read_change_status("abandoned")["stage"],
        "superseded"
    );
    let output = network.run_client("reconfigure submit --directory . --channel abandoned");
    assert_failure(&output, 1, "does not follow the current configuration");
    network.assert_member_failure(3, "finish --channel abandoned", "is superseded");
    assert_eq!(network.count_sharings(3), 0);
    network.run_members(3..4, "finish --channel retry");
    network.wait_until_only_current_secrets_remain(3);
}

#[test]
fn activated_change_stays_active_after_later_changes() {
    let network = TestNetwork::start(&[]);
    network.read_output("reconfigure propose --directory . --channel rival --lane-weight 1=3");
    network.change_parameters("first");
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    assert_eq!(network.read_change_status("rival")["stage"], "superseded");
    network.read_output("reconfigure propose --directory . --channel third --lane-weight 2=3");
    network.approve_change(0..4, "third");
    network.run_members(0..4, "ready --channel third");
    network.read_output("reconfigure submit --directory . --channel third --wait 90");
    for channel in ["first", "changes/2-1", "third"] {
        assert_eq!(network.read_change_status(channel)["stage"], "active");
        network.read_output(&format!(
            "reconfigure submit --directory . --channel {channel} --wait 90"
        ));
    }
    assert_eq!(network.read_change_status("rival")["stage"], "superseded");
}
