//! The gRPC services as an observer serves them: a validator's read calls, and no submissions.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::stream::Empty;
use morrow_api::proto::membership_server::{Membership, MembershipServer};
use morrow_api::proto::validator_server::Validator;
use morrow_api::{MAX_REQUEST_BYTES, OBSERVER_INDEX, proto};
use tokio::net::TcpListener;
use tonic::{Request, Response, Status, Streaming};

use super::Authenticator;
use super::backend::{Backend, Health};
use super::blocks::BlockSource;
use super::client::Client;
use super::listing::list_transfers;
use super::lookup::Lookups;
use super::server::{create_routes, serve_routes};
use super::service::{BlockStream, RpcResult, find_receipt, open_block_stream};
use crate::Limits;
use crate::descriptors::get_max_client_connections;
use crate::replica::ReplicaState;
use crate::threads::Supervisor;

const SUBMISSION_ERROR: &str = "an observer accepts no submissions; submit to a validator";

struct ReadOnlyService {
    state: Arc<ReplicaState>,
    lookups: Lookups,
    blocks: Arc<BlockSource>,
}

struct HandoverService(Arc<ReplicaState>);

/// Starts serving on the current runtime.
pub fn spawn_read_only_api(
    supervisor: &Supervisor,
    state: Arc<ReplicaState>,
    listener: TcpListener,
    authenticator: Authenticator,
) -> Result<()> {
    let (limits, reader) = (Limits::default(), &state.reader);
    let backend = Backend {
        clients: Client::create_all(
            &limits,
            get_max_client_connections(state.network.validator_count),
            &reader.metrics,
        ),
        health: state.clone(),
        metrics: reader.metrics.clone(),
    };
    let service = ReadOnlyService {
        lookups: Lookups::spawn(supervisor, reader, state.clone())?,
        blocks: BlockSource::new(
            reader.clone(),
            state.clone(),
            state.stored_height.subscribe(),
            &limits,
        )
        .into(),
        state: state.clone(),
    };
    let membership =
        MembershipServer::new(HandoverService(state)).max_decoding_message_size(MAX_REQUEST_BYTES);
    let routes = create_routes(service, &backend)?.add_service(membership);
    serve_routes(routes, backend, listener, authenticator)
}

#[tonic::async_trait]
impl Validator for ReadOnlyService {
    type SubmitStreamStream = Empty<Result<proto::SubmitStreamResponse, Status>>;
    type StreamBlocksStream = BlockStream;

    async fn submit(&self, _: Request<proto::SubmitRequest>) -> RpcResult<proto::TransferResult> {
        Err(Status::unimplemented(SUBMISSION_ERROR))
    }

    async fn submit_batch(
        &self,
        _: Request<proto::SubmitBatchRequest>,
    ) -> RpcResult<proto::SubmitBatchResponse> {
        Err(Status::unimplemented(SUBMISSION_ERROR))
    }

    async fn submit_stream(
        &self,
        _: Request<Streaming<proto::SubmitStreamRequest>>,
    ) -> RpcResult<Self::SubmitStreamStream> {
        Err(Status::unimplemented(SUBMISSION_ERROR))
    }

    async fn get_receipt(
        &self,
        request: Request<proto::GetReceiptRequest>,
    ) -> RpcResult<proto::TransferResult> {
        let answer = find_receipt(&self.lookups, request).await?;
        Ok(Response::new(answer.into()))
    }

    async fn list_transfers(
        &self,
        request: Request<proto::ListTransfersRequest>,
    ) -> RpcResult<proto::ListTransfersResponse> {
        list_transfers(&self.blocks, request, self.state.network.id, OBSERVER_INDEX).await
    }

    async fn stream_blocks(
        &self,
        request: Request<proto::StreamBlocksRequest>,
    ) -> RpcResult<BlockStream> {
        open_block_stream(&self.blocks, &request)
    }

    async fn get_status(
        &self,
        _: Request<proto::GetStatusRequest>,
    ) -> RpcResult<proto::GetStatusResponse> {
        let log = self.state.get_log_state();
        let configuration = self.state.get_configuration();
        let members = configuration.change.members.iter();
        let gaps = self.state.list_gaps();
        let gap_block_count: u64 = gaps.iter().map(|gap| gap.end().0 - gap.start().0 + 1).sum();
        Ok(Response::new(proto::GetStatusResponse {
            network_id: Bytes::copy_from_slice(&self.state.network.id.0),
            generation: Bytes::copy_from_slice(&self.state.network.generation.0),
            validator_index: OBSERVER_INDEX,
            finalized_height: log.durable_height.0,
            durable_height: log.durable_height.0,
            is_ready: log.is_ready,
            missing_block_count: gap_block_count.max((!log.is_ready).into()),
            is_whole: log.is_ready && gaps.is_empty(),
            first_height: self.blocks.get_first_height().0,
            epoch: configuration.change.epoch,
            members: members.map(|member| member.id.0.into()).collect(),
            ..Default::default()
        }))
    }
}

#[tonic::async_trait]
impl Membership for HandoverService {
    async fn get_handover(
        &self,
        request: Request<proto::GetHandoverRequest>,
    ) -> RpcResult<proto::GetHandoverResponse> {
        Ok(self
            .0
            .documents
            .find_handover(&self.0.membership.lock().handovers, request.into_inner()))
    }

    async fn get_generation(
        &self,
        request: Request<proto::GetGenerationRequest>,
    ) -> RpcResult<proto::GetGenerationResponse> {
        Ok(self.0.documents.find_generation(request.get_ref().after_ms))
    }

    async fn submit_package(
        &self,
        _: Request<proto::SubmitPackageRequest>,
    ) -> RpcResult<proto::SubmitPackageResponse> {
        Err(Status::unimplemented(SUBMISSION_ERROR))
    }

    async fn list_member_records(
        &self,
        _: Request<proto::ListMemberRecordsRequest>,
    ) -> RpcResult<proto::ListMemberRecordsResponse> {
        Err(Status::unimplemented(
            "an observer holds no member records; ask a validator",
        ))
    }

    async fn get_membership(
        &self,
        _: Request<proto::GetMembershipRequest>,
    ) -> RpcResult<proto::GetMembershipResponse> {
        Err(Status::unimplemented(
            "an observer knows no pending packages; ask a validator",
        ))
    }
}
