//! Sends new payments to a gateway at random times, checks every answer and prints the latency.
//!
//! The loop is open: latency runs from the scheduled time to the last byte of the response.

use std::fmt::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use axum::http::Request;
use axum::http::header::AUTHORIZATION;
use bytes::Bytes;
use clap::Parser;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use morrow_client::ReceiptFile;
use morrow_types::{Genesis, LogVerifier, Network};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, sleep_until};

/// Verifying a certificate takes a pairing, so one receipt in this many gets it.
const VERIFICATION_INTERVAL: usize = 2000;
const CHECK_DELAY: Duration = Duration::from_millis(350);
const REPORT_INTERVAL_SECONDS: u64 = 30;

#[derive(Parser)]
struct Arguments {
    /// The gateway, such as http://127.0.0.1:8400
    #[arg(long)]
    url: String,
    #[arg(long)]
    token_file: PathBuf,
    #[arg(long)]
    genesis: PathBuf,
    /// Payments a second
    #[arg(long)]
    rate: usize,
    /// Seconds
    #[arg(long)]
    duration: usize,
    /// Payments in each request. 1 sends single payments
    #[arg(long, default_value_t = 1)]
    batch_size: usize,
    #[arg(long, default_value_t = 0)]
    memo_bytes: usize,
    /// Use one HTTP/2 connection instead of a pool of HTTP/1.1 connections
    #[arg(long)]
    http2: bool,
    /// Count overload and unknown results, instead of failing
    #[arg(long)]
    allow_overload: bool,
    /// For a master key: each payment is from a random one of so many accounts
    #[arg(long)]
    account_count: Option<u32>,
    /// Also write the schedule for `morrow bench load --trace`
    #[arg(long)]
    trace: Option<PathBuf>,
}

#[derive(Deserialize)]
struct BatchResponse {
    results: Vec<BatchResult>,
}

#[derive(Deserialize)]
struct BatchResult {
    receipt: Option<ReceiptSummary>,
}

#[derive(Deserialize)]
struct ReceiptSummary {
    sequence: u64,
    transfer: TransferSummary,
}

#[derive(Deserialize)]
struct TransferSummary {
    amount: usize,
}

struct Answer {
    offset: Duration,
    latency: Duration,
    /// Those of the request's acknowledged payments.
    sequences: Vec<u64>,
}

impl Arguments {
    /// The amounts count up from 1, so each receipt can be matched with its payment.
    fn create_request(&self, index: usize, token: &str) -> Result<Request<Full<Bytes>>> {
        let (receiver, memo) = ("ab".repeat(32), "m".repeat(self.memo_bytes));
        let format_payment = |offset: usize| {
            let account = (self.account_count).map_or(String::new(), |count| {
                format!(r#""account":"{}","#, rand::random_range(0..count))
            });
            let (reference, amount) = (rand::random::<u128>(), index * self.batch_size + offset);
            format!(
                r#"{{{account}"reference":"load{reference:032x}","receiver":"{receiver}","amount":{amount},"currency":"EUR","memo":"{memo}"}}"#
            )
        };
        let payments = Vec::from_iter((1..=self.batch_size).map(format_payment)).join(",");
        let (path, body) = match self.batch_size {
            1 => ("payments", payments),
            _ => ("batches", format!(r#"{{"payments":[{payments}]}}"#)),
        };
        let request = Request::post(format!("{}/v1/{path}", self.url));
        Ok(request
            .header(AUTHORIZATION, format!("Bearer {token}"))
            .body(body.to_string().into())?)
    }

    fn format_trace(&self, offsets: &[Duration]) -> Result<String> {
        let mut text =
            "offset_us,validator,sender,receiver,amount,currency,memo_bytes,retry_of\n".to_owned();
        for index in 0..offsets.len() * self.batch_size {
            let offset_us = offsets[index / self.batch_size].as_micros();
            writeln!(
                text,
                "{offset_us},0,0,1,{},EUR,{},",
                index + 1,
                self.memo_bytes
            )?;
        }
        Ok(text)
    }

    /// Returns the sequence numbers in the response to request `index`.
    fn check_response(
        &self,
        index: usize,
        body: &[u8],
        network: &Network,
        verifier: &LogVerifier,
    ) -> Result<Vec<u64>> {
        let results = match self.batch_size {
            1 => vec![BatchResult {
                receipt: serde_json::from_slice(body)?,
            }],
            _ => serde_json::from_slice::<BatchResponse>(body)?.results,
        };
        ensure!(results.len() == self.batch_size, "results are missing");
        let mut sequences = Vec::new();
        for (offset, result) in results.into_iter().enumerate() {
            let amount = index * self.batch_size + offset + 1;
            let Some(receipt) = result.receipt else {
                ensure!(self.allow_overload, "payment {amount} has no receipt");
                continue;
            };
            ensure!(
                receipt.transfer.amount == amount,
                "payment {amount} has another one's receipt"
            );
            if amount % VERIFICATION_INTERVAL.max(self.batch_size) == 1 {
                let mut body: Value = serde_json::from_slice(body)?;
                let receipt = match self.batch_size {
                    1 => body,
                    _ => body["results"][offset]["receipt"].take(),
                };
                serde_json::from_value::<ReceiptFile>(receipt)?.verify(network, verifier)?;
            }
            sequences.push(receipt.sequence);
        }
        Ok(sequences)
    }
}

fn summarize_answers(answers: &[Answer]) -> Value {
    let acknowledged = answers.iter().filter(|it| !it.sequences.is_empty());
    let mut latencies = Vec::from_iter(acknowledged.map(|it| it.latency.as_millis()));
    latencies.sort_unstable();
    let get_percentile =
        |percent: usize| latencies.get((latencies.len() * percent).div_ceil(100).saturating_sub(1));
    json!({
        "acknowledged": answers.iter().map(|it| it.sequences.len()).sum::<usize>(),
        "latency_ms": { "p50": get_percentile(50), "p99": get_percentile(99), "max": get_percentile(100) },
    })
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arc::new(Arguments::parse());
    let (genesis, verifier) = Genesis::load(&arguments.genesis)?;
    let (network, verifier) = (genesis.to_network(), Arc::new(verifier));
    let token = std::fs::read_to_string(&arguments.token_file)?;
    let request_count = (arguments.rate * arguments.duration).div_ceil(arguments.batch_size);
    let draw_offset = |_| Duration::from_secs(arguments.duration as u64).mul_f64(rand::random());
    let mut offsets: Vec<Duration> = (0..request_count).map(draw_offset).collect();
    offsets.sort_unstable();
    if let Some(path) = &arguments.trace {
        std::fs::write(path, arguments.format_trace(&offsets)?)?;
    }
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let client = Client::builder(TokioExecutor::new())
        .http2_only(arguments.http2)
        .build(connector);

    let (started_at, mut tasks) = (Instant::now(), Vec::new());
    for (index, offset) in offsets.into_iter().enumerate() {
        let request = arguments.create_request(index, token.trim())?;
        sleep_until(started_at + offset).await;
        let (response, arguments, verifier) =
            (client.request(request), arguments.clone(), verifier.clone());
        tasks.push(tokio::spawn(async move {
            let (head, body) = response.await?.into_parts();
            let body = body.collect().await?;
            let latency = started_at.elapsed() - offset;
            // The check must not delay the other responses of the same block.
            sleep(CHECK_DELAY.mul_f64(1.0 + rand::random::<f64>())).await;
            let sequences = match (head.status.as_u16(), body.to_bytes()) {
                (200, body) => arguments.check_response(index, &body, &network, &verifier)?,
                (429 | 504, _) if arguments.allow_overload => Vec::new(),
                (status, body) => bail!("status {status}: {body:?}"),
            };
            Ok(Answer {
                offset,
                latency,
                sequences,
            })
        }));
    }
    let answers = futures::future::try_join_all(tasks).await?;
    let answers = answers.into_iter().collect::<Result<Vec<_>>>()?;
    let mut sequences = Vec::from_iter(answers.iter().flat_map(|it| it.sequences.iter().copied()));
    sequences.sort_unstable();
    ensure!(sequences.is_sorted_by(u64::lt), "a sequence is repeated");
    let get_interval = |answer: &Answer| answer.offset.as_secs() / REPORT_INTERVAL_SECONDS;
    let intervals = answers.chunk_by(|left, right| get_interval(left) == get_interval(right));
    println!("{}", summarize_answers(&answers));
    let percentiles = intervals.map(|it| summarize_answers(it)["latency_ms"]["p99"].take());
    println!(
        "p99 of each {REPORT_INTERVAL_SECONDS} s: {}",
        Value::from_iter(percentiles)
    );
    Ok(())
}
