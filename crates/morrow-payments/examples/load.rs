//! Pays random references through one shared `Payer` at a fixed rate, and prints the latency.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use morrow_client::{Client, ClientConfig, NodeList};
use morrow_crypto::SigningKey;
use morrow_payments::{
    Order, Origin, Payer, PayerConfig, Payment, PaymentStatus, Record, StoredReceipts,
};
use morrow_types::Genesis;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

#[derive(Parser)]
struct Arguments {
    /// The directory of a development network
    directory: PathBuf,
    /// Payments a second
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    batch_size: u32,
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    #[arg(long)]
    store_receipts: bool,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Arguments {
        directory,
        rate,
        batch_size,
        seconds,
        store_receipts,
    } = Arguments::parse();
    let (genesis, verifier) = Genesis::load(&directory.join("genesis.json"))?;
    let (network, nodes) = (
        genesis.to_network(),
        NodeList::read_file(&directory.join("nodes.json"))?,
    );
    let client = Client::new(network, Arc::new(verifier), &nodes, ClientConfig::default())?;
    let (key, state_directory) = (SigningKey::from_seed(rand::random()), tempfile::tempdir()?);
    let payment = Payment {
        receiver: key.public_key(),
        amount: 1,
        currency: "EUR".parse()?,
        memo: vec![0; 13],
    };
    let state_path = state_directory.path().join("state");
    Record::create(&state_path, &key.public_key())?;
    let record = Record::open(&state_path, &key, &network, false)?;
    let config = PayerConfig {
        timeout: None,
        stored_receipts: match store_receipts {
            true => StoredReceipts::All,
            false => StoredReceipts::None,
        },
    };
    let payer = Arc::new(Payer::new(client, record, config));
    payer.read_log().await?;

    let (started_at, mut calls) = (Instant::now(), JoinSet::new());
    for index in 0..(rate * seconds).div_ceil(batch_size) {
        let create_order = |_| {
            let reference = format!("{:032x}", rand::random::<u128>()).parse()?;
            Ok(Order {
                reference,
                payment: payment.clone(),
                origin: Origin::Program,
                is_repeat_allowed: false,
            })
        };
        let (orders, payer) = (
            (0..batch_size).map(create_order).collect::<Result<_>>()?,
            payer.clone(),
        );
        let scheduled_at = started_at + Duration::from_secs(1) * index * batch_size / rate;
        sleep_until(scheduled_at).await;
        calls.spawn(async move {
            for status in payer.pay_orders(orders).await? {
                ensure!(matches!(status, PaymentStatus::Paid { .. }), "{status:?}");
            }
            Ok(scheduled_at.elapsed())
        });
    }
    let mut latencies = calls
        .join_all()
        .await
        .into_iter()
        .collect::<Result<Vec<_>>>()?;
    latencies.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let paid_count = payer.get_record().count_paid_references().await?;
    println!(
        "{paid_count} paid in {:.1?}; p50 {median:.2?}, p99 {p99:.2?}",
        started_at.elapsed()
    );
    Ok(())
}
