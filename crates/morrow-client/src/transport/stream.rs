//! Keeps one submit stream open to one validator.

use std::convert::Infallible;
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use morrow_api::proto::submit_stream_response::Response;
use morrow_api::{Answer, BusyReason, DecodeError, ExpiryKey, decode_block_receipts, proto};
use morrow_crypto::PublicKey;
use morrow_types::{CertifiedHeader, Receipt, ValidatorIndex};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_stream::StreamExt;
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::epoch_tracker::EpochTracker;
use super::send_queue::SendQueue;
use super::{ClientError, Connector, check_identity, describe_error};
use crate::receipt_verifier::postdates_key;
use crate::{Input, SubmitterConfig};

/// Groups of submissions that await the next stream. Further ones are dropped and time out.
const MAX_QUEUED_REQUESTS: usize = 4096;
/// Responses whose receipts await a group key or a generation check. When it is full, the stream is not read.
const MAX_UNCHECKED_RESPONSES: usize = 1024;
/// A submission waits for a full connection for 3Δ, and at least this long.
const MIN_SEND_TIMEOUT: Duration = Duration::from_millis(300);
/// A stream without any message for this long is reopened on a new connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A ready validator may hold submissions without any result for this many attempt timeouts.
/// Heartbeats test only the direction toward the client, and only the validator's API task.
const PROGRESS_TIMEOUT_FACTOR: u32 = 8;
/// Messages without a result are read at most at this interval, after a burst of the given length.
/// Heartbeats that have queued up during a pause fit the burst.
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
const HEARTBEAT_BURST_LENGTH: u32 = 1000;
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(100);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(2);

pub type RequestSender = mpsc::Sender<Vec<proto::Submission>>;
type RequestReceiver = mpsc::Receiver<Vec<proto::Submission>>;
type StreamError = Box<dyn Error + Send + Sync>;

/// What a stream reports to the driver.
pub enum StreamEvent {
    Inputs(Vec<Input>),
    /// Answers of `expired`: each tag, and the transfer and identity key of its valid signature.
    Expiries(ValidatorIndex, Vec<(u64, Option<(ExpiryKey, PublicKey)>)>),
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
    pub events: mpsc::Sender<StreamEvent>,
    pub allows_any_server_user: bool,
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

    async fn run_stream(&self, input: RequestReceiver) -> Result<Infallible, StreamError> {
        let (output, requests) = mpsc::unbounded_channel();
        let mut queue = SendQueue::new(input, output);
        let mut channel = (self.connector)
            .open_submit_channel(self.allows_any_server_user, queue.create_write_callback());
        let unanswered_count = Arc::new(AtomicUsize::new(0));
        let counter = unanswered_count.clone();
        let requests = UnboundedReceiverStream::new(requests).map(move |request| {
            counter.fetch_add(request.submissions.len(), Ordering::SeqCst);
            request
        });
        let responses = tokio::select! {
            result = timeout(IDLE_TIMEOUT, channel.submit_stream(requests)) => result??.into_inner(),
            _ = queue.forward_submissions(None) => unreachable!("max_wait is None"),
        };
        queue.restart_waits();
        let (unchecked_sender, unchecked) = mpsc::channel(MAX_UNCHECKED_RESPONSES);
        tokio::select! {
            result = self.read_responses(responses, &unanswered_count, &unchecked_sender) => result,
            result = self.report_unsent(queue) => result,
            result = self.check_receipts(unchecked) => result,
        }
    }

    /// Reports the receipts of `unchecked` once their keys and their generation are known. Heartbeats
    /// and the receipts of new blocks do not wait for that.
    async fn check_receipts(
        &self,
        mut unchecked: mpsc::Receiver<Vec<Input>>,
    ) -> Result<Infallible, StreamError> {
        loop {
            let (mut checked, mut has_failed) = (Vec::new(), false);
            for input in unchecked.recv().await.ok_or("the stream has ended")? {
                // One failure defers the rest of the response, because each can take seconds.
                if let Some(certified) = get_receipt_header(&input).filter(|_| !has_failed) {
                    has_failed = self.check_receipt(certified, &input).await.is_err();
                    self.epochs.require_running()?;
                }
                if has_failed {
                    // The submitter would take a receipt under an unknown key for a false proof.
                    checked.extend(replace_receipts(input, &Answer::Busy(BusyReason::Behind)));
                } else {
                    checked.push(input);
                }
            }
            self.send_event(StreamEvent::Inputs(checked)).await?;
        }
    }

    async fn check_receipt(
        &self,
        certified: &CertifiedHeader,
        input: &Input,
    ) -> Result<(), ClientError> {
        self.epochs.confirm_keys().await?;
        self.epochs
            .check_block_generation(&certified.header)
            .await?;
        self.epochs
            .fetch_missing_keys(&self.connector, certified)
            .await?;
        if self.epochs.is_known_forgery(&certified.header) {
            return Err(ClientError::ForgedHeader(certified.header.height));
        }
        match get_receipt(input) {
            Some(receipt) => self.epochs.fetch_early_ids(&self.connector, receipt).await,
            None => Ok(()),
        }
    }

    async fn report_unsent(&self, mut queue: SendQueue) -> Result<Infallible, StreamError> {
        loop {
            let max_wait = self.epochs.get_hedge_delay().max(MIN_SEND_TIMEOUT);
            let (tags, to) = (
                queue.forward_submissions(Some(max_wait)).await,
                self.validator,
            );
            let inputs = tags.into_iter().map(|tag| Input::Unsent { to, tag });
            self.send_event(StreamEvent::Inputs(inputs.collect()))
                .await?;
        }
    }

    async fn read_responses(
        &self,
        mut responses: tonic::Streaming<proto::SubmitStreamResponse>,
        unanswered_count: &AtomicUsize,
        unchecked_sender: &mpsc::Sender<Vec<Input>>,
    ) -> Result<Infallible, StreamError> {
        // Each submission has one result, which bounds the work that a validator can cause.
        let count_results = |count: usize| {
            let previous = unanswered_count.fetch_sub(count, Ordering::SeqCst);
            if (1..=previous).contains(&count) {
                Ok(())
            } else {
                Err("the validator sent results for no submission")
            }
        };
        let (mut epoch_fetches, mut heartbeat_due_at) = (JoinSet::new(), Instant::now());
        let (mut is_identified, mut is_ready, mut progress_at) = (false, false, Instant::now());
        loop {
            // A stalled network makes validators unready, and a new stream would not help.
            if (is_identified && !is_ready) || unanswered_count.load(Ordering::SeqCst) == 0 {
                progress_at = Instant::now();
            } else if progress_at.elapsed() > IDLE_TIMEOUT
                && progress_at.elapsed() > self.get_progress_timeout()
            {
                return Err(format!("no result within {:.0?}", progress_at.elapsed()).into());
            }
            let message = timeout(IDLE_TIMEOUT, responses.message()).await??;
            let response = message.ok_or("the validator ended the stream")?.response;
            if matches!(response, Some(Response::Heartbeat(_)) | None) {
                limit_heartbeat_rate(&mut heartbeat_due_at).await;
            }
            let mut inputs = match response {
                Some(Response::Heartbeat(heartbeat)) => {
                    (is_identified, is_ready) = (true, heartbeat.is_ready);
                    let input = self.decode_heartbeat(&heartbeat)?;
                    let comparison = self
                        .epochs
                        .compare_generation(&self.connector, &heartbeat.generation);
                    if let Err(error) = comparison.await {
                        self.epochs.check_withdrawn_epoch().await;
                        return Err(error.into());
                    }
                    self.epochs.generation_check.record_readiness(is_ready);
                    self.start_epoch_fetch(&mut epoch_fetches, heartbeat.epoch);
                    let estimate = Duration::from_millis(heartbeat.delay_estimate_ms.into());
                    vec![
                        input,
                        Input::Credit {
                            from: self.validator,
                            bytes_per_second: heartbeat.credit_bytes_per_second,
                        },
                        Input::DelayEstimate {
                            from: self.validator,
                            estimate,
                        },
                    ]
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
                    self.handle_results(results).await?
                }
                // A kind of message from a newer version.
                None => continue,
            };
            let needs_check = |input: &mut Input| {
                get_receipt_header(input).is_some_and(|CertifiedHeader { header, .. }| {
                    header.view.get_epoch() > self.epochs.headers.verifier.get_epoch()
                        || !self.epochs.is_known_current(header)
                }) || get_receipt(input)
                    .is_some_and(|it| postdates_key(&*self.epochs.headers.verifier, it))
            };
            let unchecked = Vec::from_iter(inputs.extract_if(.., needs_check));
            if !unchecked.is_empty() {
                unchecked_sender.send(unchecked).await?;
            }
            self.send_event(StreamEvent::Inputs(inputs)).await?;
        }
    }

    async fn send_event(&self, event: StreamEvent) -> Result<(), &'static str> {
        self.events
            .send(event)
            .await
            .map_err(|_| "the client was dropped")
    }

    fn get_progress_timeout(&self) -> Duration {
        PROGRESS_TIMEOUT_FACTOR * SubmitterConfig::new(&self.epochs.get_network()).attempt_timeout
    }

    /// The timeouts depend on the parameters of `epoch`. Its key then usually arrives before its first receipt.
    fn start_epoch_fetch(&self, fetches: &mut JoinSet<()>, epoch: u64) {
        fetches.try_join_next();
        if epoch > 0 && fetches.is_empty() && !self.epochs.has_reached(epoch) {
            let (epochs, connector) = (self.epochs.clone(), self.connector.clone());
            fetches.spawn(async move {
                epochs.follow_claimed_epoch(&connector, epoch).await;
                sleep(MAX_RECONNECT_DELAY).await;
            });
        }
    }

    fn decode_heartbeat(&self, heartbeat: &proto::Heartbeat) -> Result<Input, String> {
        check_identity(
            (&heartbeat.network_id, heartbeat.validator_index),
            (self.epochs.headers.network.id, self.connector.listed_member),
        )?;
        Ok(Input::Heartbeat {
            from: self.validator,
            is_ready: heartbeat.is_ready,
        })
    }

    /// Reports the expiries in `message`, and returns its other answers.
    async fn handle_results(
        &self,
        message: proto::TaggedResults,
    ) -> Result<Vec<Input>, StreamError> {
        let (from, mut inputs, mut expired_tags) = (self.validator, Vec::new(), Vec::new());
        for proto::TaggedResult { tag, result } in message.results {
            match result
                .ok_or(DecodeError::MissingField("result"))?
                .try_into()?
            {
                Answer::Expired => expired_tags.push(tag),
                answer => inputs.push(Input::Answer { from, tag, answer }),
            }
        }
        if !expired_tags.is_empty() {
            let signed = message.expiries.unwrap_or_default();
            let claimant = signed.verify_signature(&self.epochs.headers.network);
            if let Some(claimant) = claimant {
                self.epochs
                    .follow_claimed_epoch(&self.connector, claimant.epoch)
                    .await;
            }
            let (mut keys, signer) = (signed.iter_keys(), claimant.map(|it| it.identity));
            let expiries = expired_tags
                .into_iter()
                .map(|tag| (tag, keys.next().zip(signer)))
                .collect();
            self.send_event(StreamEvent::Expiries(from, expiries))
                .await?;
        }
        Ok(inputs)
    }
}

fn get_receipt_header(input: &Input) -> Option<&CertifiedHeader> {
    match input {
        Input::Receipts { certified, .. } => Some(certified),
        _ => get_receipt(input).map(|receipt| &receipt.certified),
    }
}

fn get_receipt(input: &Input) -> Option<&Receipt> {
    match input {
        Input::Answer {
            answer: Answer::Receipt(receipt) | Answer::Conflict(receipt),
            ..
        } => Some(receipt),
        _ => None,
    }
}

/// Returns one input with `answer` for each receipt of `input`.
fn replace_receipts(input: Input, answer: &Answer) -> Vec<Input> {
    let create_input = |from, tag| Input::Answer {
        from,
        tag,
        answer: answer.clone(),
    };
    match input {
        Input::Receipts {
            from, inclusions, ..
        } => Vec::from_iter(inclusions.iter().map(|(tag, _)| create_input(from, *tag))),
        Input::Answer { from, tag, .. } => vec![create_input(from, tag)],
        _ => Vec::new(),
    }
}

/// `due_at` is when the messages so far would have been read at the limit.
async fn limit_heartbeat_rate(due_at: &mut Instant) {
    let now = Instant::now();
    *due_at = now.max(*due_at) + MIN_HEARTBEAT_INTERVAL;
    if *due_at > now + HEARTBEAT_BURST_LENGTH * MIN_HEARTBEAT_INTERVAL {
        sleep(MIN_HEARTBEAT_INTERVAL).await;
    }
}
