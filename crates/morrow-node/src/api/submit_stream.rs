//! The responses of one `SubmitStream` call: heartbeats, receipts and other results.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use morrow_api::{HEARTBEAT_INTERVAL, encode_block_receipts, proto};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};
use tonic::{Status, Streaming};

use super::Api;
use super::client::Client;
use super::session::{Results, Session};

pub struct SubmitStream {
    api: Arc<Api>,
    session: Session,
    requests: Streaming<proto::SubmitStreamRequest>,
    has_more_requests: bool,
    heartbeats: Interval,
}

impl SubmitStream {
    pub fn new(
        api: Arc<Api>,
        client: Arc<Client>,
        requests: Streaming<proto::SubmitStreamRequest>,
    ) -> Result<Self, Status> {
        let mut heartbeats = interval_at(Instant::now() + HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            session: Session::new(api.clone(), client)?,
            api,
            requests,
            has_more_requests: true,
            heartbeats,
        })
    }

    /// The stream starts with a heartbeat, and ends once the client has closed its side and has
    /// every result. It must be polled continuously, because an unsent receipt holds its block.
    pub fn into_responses(self) -> BoxStream<'static, Result<proto::SubmitStreamResponse, Status>> {
        let first = stream::iter([Ok(create_heartbeat(&self.api, &self.session))]);
        let groups = stream::try_unfold(self, async |mut this| {
            if !this.has_more_requests && !this.session.has_pending() {
                return Ok::<_, Status>(None);
            }
            let messages = this.create_messages().await?;
            Ok(Some((stream::iter(messages).map(Ok), this)))
        });
        first.chain(groups.try_flatten()).boxed()
    }

    async fn create_messages(&mut self) -> Result<Vec<proto::SubmitStreamResponse>, Status> {
        // Requests without a response would otherwise keep this task running.
        tokio::task::coop::consume_budget().await;
        Ok(tokio::select! {
            biased;
            _ = self.heartbeats.tick() => vec![create_heartbeat(&self.api, &self.session)],
            results = self.session.receive_results() => encode_messages(&self.api, results),
            request = self.requests.message(), if self.has_more_requests => {
                let request = request?;
                self.has_more_requests = request.is_some();
                let submissions = request.unwrap_or_default().submissions;
                encode_messages(&self.api, self.session.submit(submissions))
            }
        })
    }
}

fn create_heartbeat(api: &Api, session: &Session) -> proto::SubmitStreamResponse {
    let heartbeat = proto::Heartbeat {
        credit_bytes_per_second: session.get_credit(),
        epoch: api.snapshot.get().status.epoch,
        network_id: Bytes::copy_from_slice(&api.network.id.0),
        generation: Bytes::copy_from_slice(&api.network.generation.0),
        validator_index: api.own_sender.member.0.into(),
        is_ready: api.snapshot.get().is_ready(),
        delay_estimate_ms: api.snapshot.get().status.delay_estimate_ms as u32,
    };
    heartbeat.into()
}

pub fn encode_messages(api: &Api, results: Results) -> Vec<proto::SubmitStreamResponse> {
    let blocks = results.blocks.into_iter();
    let receipts = blocks.flat_map(|(block, ordered)| encode_block_receipts(&block, ordered));
    let answers = api
        .create_signer()
        .encode_results(results.answers, results.expired_keys);
    receipts.chain(answers).collect()
}
