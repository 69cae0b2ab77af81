//! `morrow bench flood`.
//!
//! The client library slows down when it is refused, so `bench load` cannot overload a validator
//! for long. This command uses the stream directly. It sends a refused transfer again in place of
//! a new one, which is the same work for the validator and spares the generator a signature.

use std::collections::{BinaryHeap, HashMap};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use morrow_api::proto::submit_stream_response::Response;
use morrow_api::{
    Answer, MAX_MESSAGE_ENTRIES, MAX_REQUEST_BYTES, NODES_FILE_NAME, decode_block_receipts, proto,
};
use morrow_bench::load::{Payment, Record, Recorder, Signer};
use morrow_client::{Connector, Outcome, ReceiptVerifier, UnknownCause, get_unix_ms};
use morrow_node::GENESIS_FILE_NAME;
use morrow_types::{MAX_MEMO_BYTES, Receipt, Transfer, ValidatorIndex};
use serde::Serialize;
use tokio::time::{Instant, MissedTickBehavior, interval};
use tokio_stream::wrappers::ReceiverStream;

use super::load::{HISTORY_FORMAT, create_output_file};
use super::target::Target;
use crate::client::connection::{load_network, read_node_list};
use crate::client::run_async;
use crate::output::{UsageError, print_json, print_line};

const SEND_INTERVAL: Duration = Duration::from_millis(10);
/// Requests that wait for flow control. While they do, the offered rate falls behind `--rate`.
const MAX_QUEUED_REQUESTS: usize = 8;
/// A sender that has fallen behind makes up for at most this much time.
const MAX_BACKLOG_SECONDS: f64 = 1.0;
/// Above a transfer without its memo, plus its tag and lengths.
const SUBMISSION_BYTES: usize = 200;
const ACCOUNT_COUNT: u64 = 1 << 16;

/// Overload every validator at a fixed rate, whatever it answers, and measure how it copes
///
/// The offered rate counts the results that came back, so it is what the validators processed.
/// Receipts are verified.
#[derive(clap::Args)]
#[command(after_long_help = include_str!("../help/bench_flood.txt"))]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Submissions per second, divided equally between the listed validators
    #[arg(long, value_name = "R", value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// The seconds of traffic, including the warm-up
    #[arg(long, value_name = "S")]
    duration: u32,
    /// Leave the first seconds out of the rates
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    warmup: u32,
    /// The length of each memo. The default makes a transfer 170 bytes
    #[arg(long, value_name = "BYTES", default_value_t = 13, value_parser = value_parser!(u16).range(..=MAX_MEMO_BYTES as i64))]
    memo_bytes: u16,
    /// Write one JSON line for each distinct transfer, as `bench load` does
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// The results after the warm-up. Rates are per second.
#[derive(Default, Serialize)]
struct Report {
    offered_rate: f64,
    acknowledged_rate: f64,
    busy_rate: f64,
    /// From the attempt that a validator accepted to its receipt.
    latency_p99_ms: u128,
    /// The longest time in which no validator sent a receipt.
    max_receipt_gap_ms: u128,
    /// The time and the latency of each receipt.
    #[serde(skip)]
    receipts: Vec<(Duration, Duration)>,
}

impl Report {
    /// Combines the reports of all streams, which were measured from `start` to `end`.
    fn merge(reports: Vec<Self>, start: Duration, end: Duration) -> Self {
        let receipts = reports
            .iter()
            .flat_map(|report| report.receipts.iter().copied());
        let (mut times, mut latencies): (Vec<_>, Vec<_>) = receipts.unzip();
        times.extend([start, end]);
        times.sort_unstable();
        latencies.sort_unstable();
        let max_gap = times.windows(2).map(|pair| pair[1] - pair[0]).max();
        Self {
            offered_rate: reports.iter().map(|report| report.offered_rate).sum(),
            acknowledged_rate: reports.iter().map(|report| report.acknowledged_rate).sum(),
            busy_rate: reports.iter().map(|report| report.busy_rate).sum(),
            latency_p99_ms: (latencies.get(latencies.len() * 99 / 100))
                .map_or(0, Duration::as_millis),
            max_receipt_gap_ms: max_gap.unwrap_or_default().as_millis(),
            receipts: Vec::new(),
        }
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    if arguments.duration <= arguments.warmup {
        bail!(UsageError(
            "--warmup must be shorter than --duration, which includes it".to_owned()
        ));
    }
    let history = arguments
        .history
        .as_deref()
        .map(|path| create_output_file(path, &HISTORY_FORMAT));
    let recorder = Recorder::new(history.transpose()?);
    let (record_sender, records) = mpsc::channel();
    let recorder = std::thread::spawn(move || recorder.run(records));
    let thread_count = std::thread::available_parallelism()?.get();
    let report = run_async(thread_count, flood_network(&arguments, record_sender));
    let recorded = recorder.join().expect("the recorder does not panic");
    recorded.context("cannot write the history file")?;
    let report = report?;
    if arguments.json {
        return print_json(&report);
    }
    print_line(format_args!(
        "{:.0} submissions/s offered, {:.0} acknowledged, {:.0} busy; p99 {} ms",
        report.offered_rate, report.acknowledged_rate, report.busy_rate, report.latency_p99_ms
    ))
}

async fn flood_network(arguments: &Arguments, records: mpsc::Sender<Record>) -> Result<Report> {
    let directory = arguments.target.check_directory()?;
    let (network, verifier) = load_network(&directory.join(GENESIS_FILE_NAME))?;
    let list = read_node_list(&directory.join(NODES_FILE_NAME))?;
    let signer = Arc::new(Signer::new(network, rand::random(), get_unix_ms()));
    let (start, mut tasks) = (Instant::now(), Vec::new());
    for node in &list.nodes {
        let connector = Connector::from_node(node)?;
        let mut flooder = Flooder {
            validator: node.index,
            rate: f64::from(arguments.rate) / list.nodes.len() as f64,
            memo_bytes: arguments.memo_bytes,
            start,
            warmup: Duration::from_secs(arguments.warmup.into()),
            duration: Duration::from_secs(arguments.duration.into()),
            signer: signer.clone(),
            verifier: ReceiptVerifier::new(network, verifier.clone()),
            records: records.clone(),
            max_age: Duration::from_millis(network.parameters.transfer_lifetime_ms / 3),
            min_offset_us: 0,
            signed_count: 0,
            unanswered: HashMap::new(),
            refused: BinaryHeap::new(),
            report: Report::default(),
        };
        let verifier = verifier.clone();
        tasks.push(tokio::spawn(async move {
            // The stream reports a node that is down, and a key that is still unknown.
            let _ = connector.get_handover(None, &network, &verifier).await;
            let result = flooder.run_stream(&connector).await;
            let report = flooder.finish();
            (result.map(|()| report)).with_context(|| connector.get_url().to_owned())
        }));
    }
    // Every stream records its transfers before the first failure is returned.
    let mut results = Vec::new();
    for task in tasks {
        results.push(task.await?);
    }
    let reports = results.into_iter().collect::<Result<_>>()?;
    let [start, end] =
        [arguments.warmup, arguments.duration].map(|it| Duration::from_secs(it.into()));
    Ok(Report::merge(reports, start, end))
}

/// The stream to one validator. A submission's tag is its payment's index.
struct Flooder {
    validator: ValidatorIndex,
    rate: f64,
    memo_bytes: u16,
    start: Instant,
    warmup: Duration,
    duration: Duration,
    signer: Arc<Signer>,
    verifier: ReceiptVerifier,
    records: mpsc::Sender<Record>,
    max_age: Duration,
    /// Refused transfers that were signed before this time are older than `max_age`.
    min_offset_us: u64,
    signed_count: u64,
    /// Transfers that await a result or are in `refused`, each with the time of its latest attempt.
    unanswered: HashMap<u64, (Payment, Transfer, Duration)>,
    /// The newest goes first, so that the surplus of a burst stays unused.
    refused: BinaryHeap<u64>,
    report: Report,
}

impl Flooder {
    async fn run_stream(&mut self, connector: &Connector) -> Result<()> {
        let (requests, receiver) = tokio::sync::mpsc::channel(MAX_QUEUED_REQUESTS);
        let mut channel = connector.open_channel();
        let call = channel.submit_stream(ReceiverStream::new(receiver));
        let call = tokio::time::timeout(self.duration, call).await;
        let mut responses = call.context("the stream did not open")??.into_inner();
        let max_count = MAX_REQUEST_BYTES / (SUBMISSION_BYTES + usize::from(self.memo_bytes));
        let (mut ticks, mut sent_count) = (interval(SEND_INTERVAL), 0.0_f64);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while self.start.elapsed() < self.duration {
            tokio::select! {
                biased;
                message = responses.message() => {
                    self.handle_response(message?.context("the validator ended the stream")?)?;
                }
                _ = ticks.tick() => {
                    let elapsed = self.start.elapsed();
                    self.min_offset_us = elapsed.saturating_sub(self.max_age).as_micros() as u64;
                    let due_count = self.rate * elapsed.as_secs_f64();
                    sent_count = sent_count.max(due_count - self.rate * MAX_BACKLOG_SECONDS);
                    while due_count >= sent_count + 1.0 && let Ok(permit) = requests.try_reserve() {
                        let count = ((due_count - sent_count) as usize).min(max_count);
                        let count = count.min(MAX_MESSAGE_ENTRIES);
                        let submissions = (0..count).map(|_| self.take_submission()).collect();
                        permit.send(proto::SubmitStreamRequest { submissions });
                        sent_count += count as f64;
                    }
                }
            }
        }
        Ok(())
    }

    fn take_submission(&mut self) -> proto::Submission {
        let tag = self.take_refused().unwrap_or_else(|| self.sign_transfer());
        let (_, transfer, sent_at) =
            (self.unanswered.get_mut(&tag)).expect("the tag is unanswered");
        *sent_at = self.start.elapsed();
        let transfer = transfer.to_bytes();
        proto::Submission { tag, transfer }
    }

    /// Abandons transfers that could expire before they are ordered.
    fn take_refused(&mut self) -> Option<u64> {
        loop {
            let tag = self.refused.pop()?;
            if self.unanswered.get(&tag)?.0.offset_us >= self.min_offset_us {
                return Some(tag);
            }
            self.record_outcome(tag, &Outcome::Unknown(UnknownCause::NoAnswer));
        }
    }

    fn sign_transfer(&mut self) -> u64 {
        self.signed_count += 1;
        let payment = Payment {
            index: self.signed_count << u16::BITS | u64::from(self.validator.0),
            offset_us: self.start.elapsed().as_micros() as u64,
            bank: self.validator,
            sender: rand::random_range(0..ACCOUNT_COUNT),
            receiver: 0,
            amount: self.signed_count,
            currency: "USD".parse().expect("USD is a currency code"),
            memo_bytes: self.memo_bytes,
            is_repeated: false,
        };
        (self.unanswered).insert(
            payment.index,
            (payment, self.signer.sign(&payment), Duration::ZERO),
        );
        payment.index
    }

    fn handle_response(&mut self, message: proto::SubmitStreamResponse) -> Result<()> {
        match message.response {
            Some(Response::Receipts(receipts)) => {
                let (certified, inclusions) = decode_block_receipts(receipts)?;
                for (tag, inclusion) in inclusions {
                    let submitted = self.get_transfer(tag)?.clone();
                    let receipt = Receipt {
                        certified,
                        position: inclusion.position,
                        path: inclusion.path,
                        transfer: inclusion.transfer.unwrap_or(submitted),
                    };
                    self.handle_answer(tag, Answer::Receipt(receipt))?;
                }
            }
            Some(Response::Results(message)) => {
                for proto::TaggedResult { tag, result } in message.results {
                    self.handle_answer(tag, result.context("a result is empty")?.try_into()?)?;
                }
            }
            Some(Response::Heartbeat(_)) | None => {}
        }
        Ok(())
    }

    fn get_transfer(&self, tag: u64) -> Result<&Transfer> {
        let entry = self.unanswered.get(&tag);
        Ok(&entry.with_context(|| format!("tag {tag} is unknown"))?.1)
    }

    fn handle_answer(&mut self, tag: u64, answer: Answer) -> Result<()> {
        let is_measured = self.start.elapsed() >= self.warmup;
        let weight = f64::from(is_measured) / (self.duration - self.warmup).as_secs_f64();
        let submitted = self.get_transfer(tag)?;
        match answer {
            Answer::Busy(_) => {
                self.report.busy_rate += weight;
                self.refused.push(tag);
            }
            Answer::Receipt(receipt) => {
                ensure!(
                    receipt.transfer == *submitted,
                    "a receipt is for another transfer"
                );
                self.verifier.verify(&receipt)?;
                self.report.acknowledged_rate += weight;
                if is_measured {
                    let (now, (_, _, sent_at)) = (self.start.elapsed(), &self.unanswered[&tag]);
                    self.report.receipts.push((now, now - *sent_at));
                }
                self.record_outcome(tag, &Outcome::Acknowledged(receipt));
            }
            Answer::Expired => {
                self.record_outcome(tag, &Outcome::Unknown(UnknownCause::UnconfirmedExpiry));
            }
            answer => bail!("a new and valid transfer got the answer {answer:?}"),
        }
        self.report.offered_rate += weight;
        Ok(())
    }

    fn record_outcome(&mut self, tag: u64, outcome: &Outcome) {
        if let Some((payment, transfer, _)) = self.unanswered.remove(&tag) {
            let (sender, id) = (transfer.to_ref().get_sender(), transfer.to_ref().get_id());
            let finished_us = self.start.elapsed().as_micros() as u64;
            // The recorder stops early only on a write error, which it returns.
            let _ = (self.records).send(Record::new(payment, sender, id, outcome, finished_us));
        }
    }

    fn finish(mut self) -> Report {
        for tag in self.unanswered.keys().copied().collect::<Vec<_>>() {
            self.record_outcome(tag, &Outcome::Unknown(UnknownCause::NoAnswer));
        }
        self.report
    }
}
