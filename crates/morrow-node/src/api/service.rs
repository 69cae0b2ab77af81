//! The methods of `morrow.v1.Validator`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use morrow_api::proto::validator_server::Validator;
use morrow_api::{
    Answer, BusyReason, Claim, ExpiryKey, MAX_BATCH_TRANSFERS, STATUS_NONCE_BYTES,
    encode_batch_response, proto,
};
use morrow_types::{Height, encode};
use tokio::sync::oneshot;
use tonic::{Request, Response, Status, Streaming};

use super::Api;
use super::blocks::BlockSource;
use super::client::Client;
use super::listing::list_transfers;
use super::lookup::{Lookups, Query};
use super::membership::encode_ids;
use super::session::{Results, Session};
use super::submit_stream::{SubmitStream, encode_messages};

const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(50);
const HANDOVER_POLL_COUNT: usize = 40;

pub type RpcResult<T> = Result<Response<T>, Status>;
pub type BlockStream = BoxStream<'static, Result<proto::BlockChunk, Status>>;

pub struct Service(pub Arc<Api>);

#[tonic::async_trait]
impl Validator for Service {
    type SubmitStreamStream = BoxStream<'static, Result<proto::SubmitStreamResponse, Status>>;
    type StreamBlocksStream = BlockStream;

    async fn submit(
        &self,
        request: Request<proto::SubmitRequest>,
    ) -> RpcResult<proto::TransferResult> {
        let mut session = Session::new(self.0.clone(), get_client(&request)?)?;
        let transfer = request.into_inner().transfer;
        let mut results = session.submit(vec![proto::Submission { tag: 0, transfer }]);
        while session.has_pending() {
            results = session.receive_results().await;
        }
        let key = results.expired_keys.pop();
        let answer = take_single_answer(results).unwrap_or(Answer::Busy(BusyReason::Behind));
        Ok(Response::new(proto::TransferResult {
            delay_estimate_ms: self.0.snapshot.get().status.delay_estimate_ms as u32,
            ..self.0.create_signer().encode_result(answer, key)
        }))
    }

    async fn submit_batch(
        &self,
        request: Request<proto::SubmitBatchRequest>,
    ) -> RpcResult<proto::SubmitBatchResponse> {
        let client = get_client(&request)?;
        let mut reservation = client.memory.reserve(0)?;
        let mut session = Session::new(self.0.clone(), client)?;
        let transfers = request.into_inner().transfers;
        if transfers.len() > MAX_BATCH_TRANSFERS {
            return Err(Status::invalid_argument(format!(
                "the batch has {} transfers, expected at most {MAX_BATCH_TRANSFERS}",
                transfers.len()
            )));
        }
        let mut held_bytes = transfers.len() * size_of::<proto::TaggedResult>();
        let submissions = (0..)
            .zip(transfers)
            .map(|(tag, transfer)| proto::Submission { tag, transfer });
        let mut messages = encode_messages(&self.0, session.submit(submissions.collect()));
        while session.has_pending() {
            reservation.grow_to(held_bytes)?;
            let new_messages = encode_messages(&self.0, session.receive_results().await);
            held_bytes += new_messages
                .iter()
                .map(|it| it.get_encoded_length())
                .sum::<usize>();
            messages.extend(new_messages);
        }
        Ok(Response::new(proto::SubmitBatchResponse {
            delay_estimate_ms: self.0.snapshot.get().status.delay_estimate_ms as u32,
            ..encode_batch_response(messages)
        }))
    }

    async fn submit_stream(
        &self,
        request: Request<Streaming<proto::SubmitStreamRequest>>,
    ) -> RpcResult<Self::SubmitStreamStream> {
        let stream = SubmitStream::new(self.0.clone(), get_client(&request)?, request.into_inner());
        Ok(Response::new(stream?.into_responses()))
    }

    async fn get_receipt(
        &self,
        request: Request<proto::GetReceiptRequest>,
    ) -> RpcResult<proto::TransferResult> {
        let (sender, id) = request.get_ref().parse()?;
        let key = Some(ExpiryKey::new(&sender, &id));
        let answer = find_receipt(&self.0.lookups, request).await?;
        self.0.results.record_answer(&answer);
        Ok(Response::new(
            self.0.create_signer().encode_result(answer, key),
        ))
    }

    async fn list_transfers(
        &self,
        request: Request<proto::ListTransfersRequest>,
    ) -> RpcResult<proto::ListTransfersResponse> {
        let index = self.0.snapshot.get().status.index;
        let (sender, range) = request.get_ref().parse()?;
        let is_timestamp_only = request.get_ref().is_timestamp_only;
        let mut response =
            list_transfers(&self.0.blocks, request, self.0.network.id, index.0.into()).await?;
        let page = response.get_mut();
        page.signature = page.end.map(|end| {
            let claim = if is_timestamp_only {
                Claim::from_timestamp(range.start.height, page.start_timestamp_ms)
            } else {
                Claim::from_count(&sender, range.start..end.into(), page.transfer_count)
            };
            self.0.create_signer().sign_claim(&claim)
        });
        Ok(response)
    }

    async fn stream_blocks(
        &self,
        request: Request<proto::StreamBlocksRequest>,
    ) -> RpcResult<Self::StreamBlocksStream> {
        open_block_stream(&self.0.blocks, &request)
    }

    async fn get_status(
        &self,
        request: Request<proto::GetStatusRequest>,
    ) -> RpcResult<proto::GetStatusResponse> {
        let nonce = &request.get_ref().nonce[..];
        if !nonce.is_empty() {
            wait_for_handover(&self.0).await;
        }
        let snapshot = self.0.snapshot.get();
        let status = &snapshot.status;
        let own_lane = status.peers.get(usize::from(status.index.0));
        let mut response = proto::GetStatusResponse {
            network_id: Bytes::copy_from_slice(&self.0.network.id.0),
            generation: Bytes::copy_from_slice(&self.0.network.generation.0),
            validator_index: status.index.0.into(),
            epoch: status.epoch,
            signature: None,
            members: encode_ids(&status.members),
            participation: crate::metrics::get_variant_name(status.participation),
            unconfirmed_members: encode_ids(&status.unconfirmed_members),
            protocol_version: crate::upgrade::get_protocol_version(),
            prepared_protocol_versions: self.0.releases.list_usable_versions(),
            upgrade_problem: self.0.releases.find_problem().unwrap_or_default().into(),
            view: status.view.0,
            leader: status.leader.map(|id| id.0.into()),
            finalized_height: status.finalized_height.0,
            durable_height: status.durable_height.0,
            offenders: status
                .offenders
                .iter()
                .map(|index| index.0.into())
                .collect(),
            is_ready: snapshot.is_ready(),
            is_voting: snapshot.get_abstention_reason().is_none(),
            pending_transfer_count: status.pending_transfer_count as u64,
            missing_block_count: snapshot.count_missing_blocks(),
            is_whole: snapshot.get_incomplete_reason().is_none(),
            is_safe_to_stop: snapshot.get_unsafe_reason().is_none(),
            first_height: self.0.blocks.get_first_height().0,
            indexed_heights: (status.get_inventory(status.index))
                .map_or_else(Bytes::new, |own| encode(&own.indexed).into()),
            stored_heights: encode(&self.0.blocks.list_stored_heights()).into(),
            mode: crate::metrics::get_variant_name(status.mode),
            backoff_ms: status.backoff_ms,
            upload_bytes_per_second: status.flow.upload_bytes_per_second as u64,
            data_usage_bytes_per_second: status.flow.data_usage_bytes_per_second as u64,
            lane_guaranteed_bytes_per_second: own_lane
                .map_or(0, |lane| lane.lane_guaranteed_bytes_per_second as u64),
            lane_budget_bytes_per_second: own_lane
                .map_or(0, |lane| lane.lane_budget_bytes_per_second as u64),
            lane_usage_bytes_per_second: own_lane
                .map_or(0, |lane| lane.lane_usage_bytes_per_second as u64),
            is_work_divided: status.flow.is_work_divided,
            is_too_slow: status.flow.is_too_slow,
            skipped_proposers: (0..)
                .zip(&status.peers)
                .filter_map(|(index, peer)| peer.is_skipped.then_some(index))
                .collect(),
        };
        if !nonce.is_empty() {
            let nonce = nonce.try_into().map_err(|_| {
                Status::invalid_argument(format!(
                    "nonce has {} bytes, expected 0 or {STATUS_NONCE_BYTES}",
                    nonce.len()
                ))
            })?;
            let claim = Claim::from_status(nonce, &response);
            // Others may hold the certificate that this validator's stored vote has completed.
            let mut signer = self.0.create_signer();
            signer.epoch = signer.epoch.max(snapshot.finalized_epoch);
            response.signature = Some(signer.sign_claim(&claim));
        }
        Ok(Response::new(response))
    }
}

/// A status that is signed during a handover counts for nothing, so it is delayed for a moment.
async fn wait_for_handover(api: &Api) {
    for _ in 0..HANDOVER_POLL_COUNT {
        let snapshot = api.snapshot.get();
        if snapshot.finalized_epoch <= snapshot.status.epoch {
            return;
        }
        tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
    }
}

pub async fn find_receipt(
    lookups: &Lookups,
    request: Request<proto::GetReceiptRequest>,
) -> Result<Answer, Status> {
    let (sender, id) = request.get_ref().parse()?;
    let (answer_sender, answer_receiver) = oneshot::channel();
    let respond = |answer| drop(answer_sender.send(answer));
    let (client, query) = (get_client(&request)?, Query::Receipt(sender, id));
    let answer = match lookups.start(&client, query, respond) {
        Ok(()) => (answer_receiver.await).unwrap_or(Answer::Busy(BusyReason::Overloaded)),
        Err(reason) => Answer::Busy(reason),
    };
    Ok(answer)
}

pub fn open_block_stream(
    blocks: &Arc<BlockSource>,
    request: &Request<proto::StreamBlocksRequest>,
) -> RpcResult<BlockStream> {
    let from_height = Height(request.get_ref().from_height);
    let to_height = Height(request.get_ref().to_height.unwrap_or(u64::MAX));
    if from_height == Height(0) || to_height < from_height {
        return Err(Status::invalid_argument(format!(
            "from_height is {from_height}, expected 1 to {to_height}"
        )));
    }
    let (blocks, client) = (blocks.clone(), get_client(request)?);
    Ok(Response::new(blocks.open_stream(
        client,
        from_height..=to_height,
        request.get_ref().is_header_only,
    )))
}

pub fn get_client<T>(request: &Request<T>) -> Result<Arc<Client>, Status> {
    let client = request.extensions().get().cloned();
    client.ok_or_else(|| Status::unauthenticated("the connection has no client"))
}

fn take_single_answer(mut results: Results) -> Option<Answer> {
    let Some((block, mut ordered)) = results.blocks.pop() else {
        return results.answers.pop().map(|(_, answer)| answer);
    };
    let submission = ordered.pop()?;
    let receipt = block.get_receipt(submission.position)?;
    Some(Answer::from_receipt(&submission.submitted, receipt))
}
