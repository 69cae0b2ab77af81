//! Sends new payments to a gateway at random times, checks every answer and prints the latency.
//!
//! The loop is open: latency runs from the scheduled time to the last byte of the response.

use std::collections::HashSet;
use std::fmt::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::http::Request;
use axum::http::header::AUTHORIZATION;
use bytes::Bytes;
use clap::Parser;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use morrow_client::ReceiptFile;
use morrow_types::Genesis;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep_until};

/// Verifying a certificate takes a pairing, so one receipt in this many gets it.
const VERIFICATION_INTERVAL: usize = 500;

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
    /// Also write the schedule for `morrow bench load --trace`
    #[arg(long)]
    trace: Option<PathBuf>,
}

impl Arguments {
    /// The amounts count up from 1, so each receipt can be matched with its payment.
    fn create_request(&self, index: usize, token: &str) -> Result<Request<Full<Bytes>>> {
        let create_payment = |offset: usize| {
            json!({
                "reference": format!("load-{:032x}", rand::random::<u128>()),
                "receiver": "ab".repeat(32),
                "amount": index * self.batch_size + offset,
                "currency": "EUR",
                "memo": "m".repeat(self.memo_bytes),
            })
        };
        let mut payments: Vec<Value> = (1..=self.batch_size).map(create_payment).collect();
        let (request, body) = if self.batch_size == 1 {
            (
                Request::post(format!("{}/v1/payments", self.url)),
                payments.remove(0),
            )
        } else {
            (
                Request::post(format!("{}/v1/batches", self.url)),
                json!({ "payments": payments }),
            )
        };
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

    fn check_responses(&self, bodies: &[Bytes]) -> Result<usize> {
        let (genesis, verifier) = Genesis::load(&self.genesis)?;
        let mut sequences = HashSet::new();
        for body in bodies {
            let mut body: Value = serde_json::from_slice(body)?;
            for index in 0..self.batch_size {
                let receipt = match self.batch_size {
                    1 => body.take(),
                    _ => body["results"][index]["receipt"].take(),
                };
                ensure!(
                    sequences.insert(receipt["sequence"].as_u64()),
                    "repeated {receipt}"
                );
                ensure!(
                    receipt["transfer"]["amount"] == sequences.len(),
                    "unexpected {receipt}"
                );
                if sequences.len() % VERIFICATION_INTERVAL == 1 {
                    serde_json::from_value::<ReceiptFile>(receipt)?
                        .verify(&genesis.to_network(), &verifier)?;
                }
            }
        }
        Ok(sequences.len())
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let token = std::fs::read_to_string(&arguments.token_file)?;
    let request_count = (arguments.rate * arguments.duration).div_ceil(arguments.batch_size);
    let draw_offset = |_| Duration::from_secs(arguments.duration as u64).mul_f64(rand::random());
    let mut offsets: Vec<Duration> = (0..request_count).map(draw_offset).collect();
    offsets.sort_unstable();
    if let Some(path) = &arguments.trace {
        std::fs::write(path, arguments.format_trace(&offsets)?)?;
    }
    let requests = (0..request_count).map(|index| arguments.create_request(index, token.trim()));
    let requests = requests.collect::<Result<Vec<_>>>()?;
    let mut connector = HttpConnector::new();
    connector.set_nodelay(true);
    let client = Client::builder(TokioExecutor::new())
        .http2_only(arguments.http2)
        .build(connector);

    let (started_at, mut tasks) = (Instant::now(), Vec::new());
    for (offset, request) in offsets.into_iter().zip(requests) {
        sleep_until(started_at + offset).await;
        let response = client.request(request);
        tasks.push(tokio::spawn(async move {
            let (head, body) = response.await?.into_parts();
            let body = body.collect().await?;
            let (latency, body) = (started_at.elapsed() - offset, body.to_bytes());
            ensure!(head.status == 200, "status {}: {body:?}", head.status);
            // A slice would keep the connection's whole buffer.
            Ok((latency, Bytes::copy_from_slice(&body)))
        }));
    }
    let results = futures::future::try_join_all(tasks).await?;
    let (mut latencies, bodies): (Vec<_>, Vec<_>) = results.into_iter().collect::<Result<_>>()?;
    latencies.sort_unstable();
    let get_percentile =
        |percent: usize| latencies[(latencies.len() * percent).div_ceil(100) - 1].as_millis();
    let report = json!({
        "acknowledged": arguments.check_responses(&bodies)?,
        "latency_ms": { "p50": get_percentile(50), "p99": get_percentile(99), "max": get_percentile(100) },
    });
    println!("{report}");
    Ok(())
}
