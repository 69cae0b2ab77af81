//! The API of a hostile validator. It relays an honest one's valid data, and hides every payment.

use std::convert::Infallible;
use std::task::{Context, Poll};

use futures::stream::{self, BoxStream, StreamExt};
use morrow_api::proto::validator_client::ValidatorClient;
use morrow_api::proto::validator_server::{Validator, ValidatorServer};
use morrow_api::{Answer, HEARTBEAT_INTERVAL, encode_results, proto};
use tokio::runtime::{Builder, Runtime};
use tonic::body::Body;
use tonic::codegen::{BoxFuture, Service, http};
use tonic::server::NamedService;
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Channel, Server};
use tonic::{Request, Response, Result, Status, Streaming};

pub type PageEditor = fn(&mut proto::ListTransfersResponse);

/// The last field says whether the status is false too.
struct HostileApi(ValidatorClient<Channel>, PageEditor, bool);

/// Serves `address` until the runtime is dropped.
pub fn start_hostile_api(address: &str, honest_url: String, edit_page: PageEditor) -> Runtime {
    start_api(address, honest_url, edit_page, true)
}

pub fn start_api(
    address: &str,
    honest_url: String,
    edit_page: PageEditor,
    is_status_false: bool,
) -> Runtime {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let _guard = runtime.enter();
    let channel = Channel::from_shared(honest_url).unwrap().connect_lazy();
    let honest = ValidatorClient::new(channel.clone());
    let incoming = TcpIncoming::bind(address.parse().unwrap())
        .unwrap()
        .with_nodelay(Some(true));
    let service = ValidatorServer::new(HostileApi(honest, edit_page, is_status_false));
    let router = (Server::builder().add_service(service))
        .add_optional_service((!is_status_false).then_some(MembershipRelay(channel)));
    runtime.spawn(router.serve_with_incoming(incoming));
    runtime
}

/// A client counts no status until a node has proven the members.
#[derive(Clone)]
struct MembershipRelay(Channel);

impl NamedService for MembershipRelay {
    const NAME: &str = proto::membership_server::SERVICE_NAME;
}

impl Service<http::Request<Body>> for MembershipRelay {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<Self::Response, Infallible>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Infallible>> {
        self.0.poll_ready(context).map(|_| Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let response = self.0.call(request);
        Box::pin(async { Ok(response.await.unwrap()) })
    }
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
        if !self.2 {
            return Ok(Response::new(status));
        }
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
