//! The methods of `morrow.v1.Validator`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use morrow_api::proto::validator_server::Validator;
use morrow_api::{
    Answer, BusyReason, HEARTBEAT_INTERVAL, MAX_MESSAGE_ENTRIES, encode_block_receipts,
    encode_results, proto,
};
use morrow_core::VotingState;
use morrow_types::Height;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Request, Response, Status, Streaming};

use super::Api;
use super::blocks::Cursor;
use super::client::Client;
use super::lookup::Query;
use super::session::{Results, Session};

/// A submit stream ends if its client does not read for this long, which frees its blocks.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

type RpcResult<T> = Result<Response<T>, Status>;

pub struct Service(pub Arc<Api>);

#[tonic::async_trait]
impl Validator for Service {
    type SubmitStreamStream = BoxStream<'static, Result<proto::SubmitStreamResponse, Status>>;
    type StreamBlocksStream = BoxStream<'static, Result<proto::BlockChunk, Status>>;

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
        let answer = take_single_answer(results).unwrap_or(Answer::Busy(BusyReason::Behind));
        Ok(Response::new(answer.into()))
    }

    async fn submit_stream(
        &self,
        request: Request<Streaming<proto::SubmitStreamRequest>>,
    ) -> RpcResult<Self::SubmitStreamStream> {
        let session = Session::new(self.0.clone(), get_client(&request)?)?;
        let (responses, receiver) = mpsc::channel(1);
        let requests = request.into_inner();
        let task = tokio::spawn(serve_submit_stream(
            self.0.clone(),
            session,
            requests,
            responses,
        ));
        let failure = stream::once(task).filter_map(async |result| {
            let result = result.unwrap_or_else(|error| Err(Status::from_error(error.into())));
            result.err().map(Err)
        });
        Ok(Response::new(
            ReceiverStream::new(receiver).map(Ok).chain(failure).boxed(),
        ))
    }

    async fn get_receipt(
        &self,
        request: Request<proto::GetReceiptRequest>,
    ) -> RpcResult<proto::TransferResult> {
        let (sender, id) = request.get_ref().parse()?;
        let (answer_sender, answer_receiver) = oneshot::channel();
        let respond = |answer| drop(answer_sender.send(answer));
        let (client, query) = (get_client(&request)?, Query::Receipt(sender, id));
        let answer = match self.0.lookups.start(&client, query, respond) {
            Ok(()) => (answer_receiver.await).unwrap_or(Answer::Busy(BusyReason::Overloaded)),
            Err(reason) => Answer::Busy(reason),
        };
        self.0.results.record(&answer);
        Ok(Response::new(answer.into()))
    }

    async fn stream_blocks(
        &self,
        request: Request<proto::StreamBlocksRequest>,
    ) -> RpcResult<Self::StreamBlocksStream> {
        let from_height = Height(request.get_ref().from_height);
        let to_height = Height(request.get_ref().to_height.unwrap_or(u64::MAX));
        if from_height == Height(0) || to_height < from_height {
            return Err(Status::invalid_argument(format!(
                "from_height is {from_height}, expected 1 to {to_height}"
            )));
        }
        let permit = get_client(&request)?.admit_stream(&self.0.metrics)?;
        let state = (self.0.clone(), Cursor::new(from_height), permit);
        let pieces = stream::try_unfold(state, move |(api, mut cursor, permit)| async move {
            if cursor.get_height() > to_height {
                return Ok(None);
            }
            let piece = api.blocks.read_piece(&mut cursor).await?;
            Ok(Some((piece, (api, cursor, permit))))
        });
        Ok(Response::new(pieces.boxed()))
    }

    async fn get_status(
        &self,
        _: Request<proto::GetStatusRequest>,
    ) -> RpcResult<proto::GetStatusResponse> {
        let snapshot = self.0.snapshot.get();
        let status = &snapshot.status;
        Ok(Response::new(proto::GetStatusResponse {
            network_id: Bytes::copy_from_slice(&self.0.network_id.0),
            validator_index: self.0.index.0.into(),
            view: status.view.0,
            leader: status.leader.0.into(),
            finalized_height: status.finalized_height.0,
            durable_height: status.durable_height.0,
            offenders: status
                .offenders
                .iter()
                .map(|index| index.0.into())
                .collect(),
            is_ready: snapshot.is_ready(),
            is_voting: status.voting == VotingState::Voting,
            pending_transfer_count: status.pending_transfer_count as u64,
            missing_block_count: status.missing_block_count,
        }))
    }
}

fn get_client<T>(request: &Request<T>) -> Result<Arc<Client>, Status> {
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

/// Runs until the client has closed its side and received every result. While the client does not
/// read responses, no request is read either.
async fn serve_submit_stream(
    api: Arc<Api>,
    mut session: Session,
    mut requests: Streaming<proto::SubmitStreamRequest>,
    responses: mpsc::Sender<proto::SubmitStreamResponse>,
) -> Result<(), Status> {
    let mut heartbeats = interval(HEARTBEAT_INTERVAL);
    heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut has_more_requests = true;
    while has_more_requests || session.has_pending() {
        let messages = tokio::select! {
            biased;
            _ = heartbeats.tick() => vec![create_heartbeat(&api)],
            results = session.receive_results() => encode_messages(results),
            request = requests.message(), if has_more_requests => {
                let request = request?;
                has_more_requests = request.is_some();
                let submissions = request.unwrap_or_default().submissions;
                check_submission_count(submissions.len())?;
                encode_messages(session.submit(submissions))
            }
        };
        for message in messages {
            let result = responses.send_timeout(message, SEND_TIMEOUT).await;
            result.map_err(|_| Status::unavailable("the client stopped reading results"))?;
        }
    }
    Ok(())
}

fn check_submission_count(count: usize) -> Result<(), Status> {
    if count > MAX_MESSAGE_ENTRIES {
        return Err(Status::invalid_argument(format!(
            "the request has {count} submissions, above the limit of {MAX_MESSAGE_ENTRIES}"
        )));
    }
    Ok(())
}

fn create_heartbeat(api: &Api) -> proto::SubmitStreamResponse {
    let heartbeat = proto::Heartbeat {
        network_id: Bytes::copy_from_slice(&api.network_id.0),
        validator_index: api.index.0.into(),
        is_ready: api.snapshot.get().is_ready(),
    };
    heartbeat.into()
}

fn encode_messages(results: Results) -> Vec<proto::SubmitStreamResponse> {
    let blocks = results.blocks.into_iter();
    let receipts = blocks.flat_map(|(block, ordered)| encode_block_receipts(&block, ordered));
    receipts.chain(encode_results(results.answers)).collect()
}
