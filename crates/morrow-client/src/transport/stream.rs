//! Keeps one submit stream open to one validator.

use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use morrow_api::proto::submit_stream_response::Response;
use morrow_api::{Answer, DecodeError, decode_block_receipts, proto};
use morrow_types::ValidatorIndex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;

use super::epoch_tracker::EpochTracker;
use super::{Connector, check_identity, describe_error};
use crate::Input;

/// Messages that await a validator's flow control. Further ones are dropped and time out.
const MAX_QUEUED_REQUESTS: usize = 4096;
/// A stream without any message for this long is reopened on a new connection.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(100);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(2);

pub type RequestSender = mpsc::Sender<proto::SubmitStreamRequest>;
type RequestReceiver = mpsc::Receiver<proto::SubmitStreamRequest>;
type StreamError = Box<dyn Error + Send + Sync>;

/// What a stream reports to the driver.
pub enum StreamEvent {
    Inputs(Vec<Input>),
    /// The stream failed. `requests` feeds the next one.
    Closed {
        validator: ValidatorIndex,
        reason: String,
        requests: RequestSender,
    },
}

pub struct SubmitStream {
    pub connector: Connector,
    pub validator: ValidatorIndex,
    pub epochs: Arc<EpochTracker>,
    /// Whether this validator's claim of an expiry suffices, whoever the members are.
    pub is_trusted: bool,
    /// How long a ready validator may hold submissions without any result. Heartbeats test only
    /// the direction toward the client, and only the validator's API task.
    pub progress_timeout: Duration,
    pub events: mpsc::Sender<StreamEvent>,
}

impl SubmitStream {
    /// Runs until the driver stops. Returns the sender that feeds the first stream.
    pub fn spawn(self) -> RequestSender {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        tokio::spawn(async move {
            tokio::select! {
                () = self.events.closed() => {}
                () = self.reconnect_forever(receiver) => {}
            }
        });
        sender
    }

    async fn reconnect_forever(&self, mut receiver: RequestReceiver) {
        let mut delay = MIN_RECONNECT_DELAY;
        loop {
            let opened_at = Instant::now();
            let Err(error) = self.run_stream(receiver).await;
            let requests;
            (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
            let reason = format!("{}: {}", self.connector.get_url(), describe_error(&*error));
            let event = StreamEvent::Closed {
                validator: self.validator,
                reason,
                requests,
            };
            if self.events.send(event).await.is_err() {
                return;
            }
            if opened_at.elapsed() > IDLE_TIMEOUT {
                delay = MIN_RECONNECT_DELAY;
            }
            sleep(delay).await;
            delay = MAX_RECONNECT_DELAY.min(2 * delay);
        }
    }

    async fn run_stream(&self, requests: RequestReceiver) -> Result<Infallible, StreamError> {
        let mut channel = self.connector.open_channel();
        let unanswered_count = Arc::new(AtomicUsize::new(0));
        let counter = unanswered_count.clone();
        let requests = ReceiverStream::new(requests).map(move |request| {
            counter.fetch_add(request.submissions.len(), Ordering::SeqCst);
            request
        });
        // Each submission has one result, which bounds the work that a validator can cause.
        let count_results = |count: usize| {
            let previous = unanswered_count.fetch_sub(count, Ordering::SeqCst);
            if (1..=previous).contains(&count) {
                Ok(())
            } else {
                Err("the validator sent results for no submission")
            }
        };
        let call = channel.submit_stream(requests);
        let mut responses = timeout(IDLE_TIMEOUT, call).await??.into_inner();
        let mut epoch = 0;
        let (mut is_identified, mut is_ready, mut progress_at) = (false, false, Instant::now());
        loop {
            // A stalled network makes validators unready, and a new stream would not help.
            if (is_identified && !is_ready) || unanswered_count.load(Ordering::SeqCst) == 0 {
                progress_at = Instant::now();
            } else if progress_at.elapsed() > self.progress_timeout {
                return Err(format!("no result within {:?}", self.progress_timeout).into());
            }
            let message = timeout(IDLE_TIMEOUT, responses.message()).await??;
            let inputs = match message.ok_or("the validator ended the stream")?.response {
                Some(Response::Heartbeat(heartbeat)) => {
                    (is_identified, is_ready, epoch) = (true, heartbeat.is_ready, heartbeat.epoch);
                    vec![self.decode_heartbeat(&heartbeat)?]
                }
                _ if !is_identified => {
                    return Err("the stream did not start with a heartbeat".into());
                }
                Some(Response::Receipts(receipts)) => {
                    count_results(receipts.entries.len())?;
                    progress_at = Instant::now();
                    let (certified, inclusions) = decode_block_receipts(receipts)?;
                    vec![Input::Receipts {
                        from: self.validator,
                        certified,
                        inclusions,
                    }]
                }
                Some(Response::Results(results)) => {
                    count_results(results.results.len())?;
                    progress_at = Instant::now();
                    let mut inputs = self.decode_results(results)?;
                    // Only an expiry depends on the members, so no receipt waits for a configuration.
                    let is_expiry = |input: &Input| {
                        matches!(
                            input,
                            Input::Answer {
                                answer: Answer::Expired,
                                ..
                            }
                        )
                    };
                    if !self.is_trusted && inputs.iter().any(is_expiry) {
                        self.epochs.prove_epoch(&self.connector, epoch).await?;
                        inputs.splice(..0, self.epochs.get_latest().map(Input::Epoch));
                    }
                    inputs
                }
                // A kind of message from a newer version.
                None => continue,
            };
            self.events
                .send(StreamEvent::Inputs(inputs))
                .await
                .map_err(|_| "the client was dropped")?;
        }
    }

    fn decode_heartbeat(&self, heartbeat: &proto::Heartbeat) -> Result<Input, String> {
        check_identity(
            (&heartbeat.network_id, heartbeat.validator_index),
            (self.epochs.headers.network.id, self.validator),
        )?;
        Ok(Input::Heartbeat {
            from: self.validator,
            is_ready: heartbeat.is_ready,
        })
    }

    fn decode_results(&self, message: proto::TaggedResults) -> Result<Vec<Input>, StreamError> {
        let decode = |proto::TaggedResult { tag, result }| {
            let answer = result
                .ok_or(DecodeError::MissingField("result"))?
                .try_into()?;
            Ok(Input::Answer {
                from: self.validator,
                tag,
                answer,
            })
        };
        message.results.into_iter().map(decode).collect()
    }
}
