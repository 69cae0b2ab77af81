//! The API of a hostile validator. It relays an honest one's valid data, and hides every payment.

use futures::stream::{self, BoxStream, StreamExt};
use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::proto::validator_server::{Validator, ValidatorServer};
use morrow_api::{Answer, HEARTBEAT_INTERVAL, encode_results, proto};
use tokio::runtime::{Builder, Runtime};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Server};
use tonic::{Request, Response, Result, Status, Streaming};

pub type PageEditor = fn(&mut proto::ListTransfersResponse);

struct HostileApi(ValidatorClient<Channel>, PageEditor);

/// Serves `address` until the runtime is dropped.
pub fn start_hostile_api(address: &str, honest_url: String, edit_page: PageEditor) -> Runtime {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let _guard = runtime.enter();
    let honest = ValidatorClient::new(Channel::from_shared(honest_url).unwrap().connect_lazy());
    let incoming = TcpIncoming::bind(address.parse().unwrap())
        .unwrap()
        .with_nodelay(Some(true));
    let service = ValidatorServer::new(HostileApi(honest, edit_page));
    runtime.spawn(Server::builder().serve_with_incoming(service, incoming));
    runtime
}

#[tonic::async_trait]
impl Validator for HostileApi {
    type SubmitStreamStream = BoxStream<'static, Result<proto::SubmitStreamResponse>>;
    type StreamBlocksStream = BoxStream<'static, Result<proto::BlockChunk>>;

    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> Result<Response<proto::GetStatusResponse>> {
        let status = self
            .0
            .clone()
            .get_status(request.into_inner())
            .await?
            .into_inner();
        Ok(Response::new(proto::GetStatusResponse {
            epoch: 0,
            is_ready: true,
            finalized_height: status.first_height,
            durable_height: status.first_height,
            ..status
        }))
    }

    async fn list_transfers(
        &self,
        request: Request<proto::ListTransfersRequest>,
    ) -> Result<Response<proto::ListTransfersResponse>> {
        let mut page = self
            .0
            .clone()
            .list_transfers(request.into_inner())
            .await?
            .into_inner();
        self.1(&mut page);
        Ok(Response::new(proto::ListTransfersResponse {
            blocks: Vec::new(),
            transfer_count: 0,
            ..page
        }))
    }

    async fn get_receipt(
        &self,
        _: Request<proto::GetReceiptRequest>,
    ) -> Result<Response<proto::TransferResult>> {
        Ok(Response::new(Answer::Expired.into()))
    }

    /// It has each transfer ordered, and says that it expired.
    async fn submit_stream(
        &self,
        request: Request<Streaming<proto::SubmitStreamRequest>>,
    ) -> Result<Response<Self::SubmitStreamStream>> {
        let status = self
            .get_status(Request::new(Default::default()))
            .await?
            .into_inner();
        let heartbeat = proto::Heartbeat {
            network_id: status.network_id,
            validator_index: status.validator_index,
            is_ready: true,
            ..Default::default()
        };
        let heartbeat = proto::SubmitStreamResponse::from(heartbeat);
        let heartbeats = stream::repeat(heartbeat.clone()).then(async |heartbeat| {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            heartbeat
        });
        let honest = self.0.clone();
        let results = request.into_inner().flat_map(move |message| {
            let answer = |proto::Submission { tag, transfer }| {
                let mut honest = honest.clone();
                tokio::spawn(async move { honest.submit(proto::SubmitRequest { transfer }).await });
                (tag, Answer::Expired)
            };
            stream::iter(encode_results(
                message
                    .unwrap_or_default()
                    .submissions
                    .into_iter()
                    .map(answer),
            ))
        });
        let responses = stream::iter([heartbeat]).chain(stream::select(heartbeats, results));
        Ok(Response::new(responses.map(Ok).boxed()))
    }

    /// It sends single blocks, and withholds open-ended streams.
    async fn stream_blocks(
        &self,
        request: Request<proto::StreamBlocksRequest>,
    ) -> Result<Response<Self::StreamBlocksStream>> {
        match request.get_ref().to_height {
            Some(_) => Ok(self
                .0
                .clone()
                .stream_blocks(request.into_inner())
                .await?
                .map(StreamExt::boxed)),
            None => Ok(Response::new(stream::pending().boxed())),
        }
    }

    async fn submit(
        &self,
        _: Request<proto::SubmitRequest>,
    ) -> Result<Response<proto::TransferResult>> {
        Err(Status::unimplemented("the client submits on a stream"))
    }

    async fn submit_batch(
        &self,
        _: Request<proto::SubmitBatchRequest>,
    ) -> Result<Response<proto::SubmitBatchResponse>> {
        Err(Status::unimplemented("the client submits on a stream"))
    }
}
