//! Pays one transfer from a new account, then reads it back from the block stream.
//!
//! `cargo run -p morrow-client --example pay -- DIR`, with a network running in DIR.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;

use morrow_client::{Client, ClientConfig, FollowConfig, NodeList, Outcome};
use morrow_crypto::SigningKey;
use morrow_types::{Genesis, TransferFields};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let directory = PathBuf::from(std::env::args_os().nth(1).ok_or("usage: pay DIR")?);
    let (genesis, verifier) = Genesis::load(&directory.join("genesis.json"))?;
    let nodes = NodeList::read_file(&directory.join("nodes.json"))?;
    let client = Client::new(
        genesis.to_network(),
        Arc::new(verifier),
        &nodes,
        ClientConfig::default(),
    )?;

    let key = SigningKey::from_seed(rand::random());
    let fields = TransferFields {
        id: client.generate_id().await,
        sender: key.public_key(),
        receiver: SigningKey::from_seed(rand::random()).public_key(),
        amount: 1250,
        currency: "EUR".parse()?,
        memo: b"Invoice 1001".to_vec(),
    };
    // A bank stores the id durably here, so that it resubmits the same transfer after a crash.
    let transfer = fields.sign(client.get_network(), &key)?;
    let receipt = loop {
        match client.submit(transfer.clone()).await {
            Outcome::Acknowledged(receipt) => break receipt,
            Outcome::Unknown(cause) => {
                eprintln!("still unknown: {cause}");
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
            refusal => return Err(format!("the transfer is {}", refusal.get_name()).into()),
        }
    };

    let mut follower = client.follow(FollowConfig::new(receipt.certified.header.height));
    let block = follower
        .next_block()
        .await?
        .ok_or("the stream has no block")?;
    for (sequence, ordered) in block
        .iter()
        .filter(|(_, ordered)| ordered.get_id() == fields.id)
    {
        println!("sequence {sequence}: {} minor units", ordered.get_amount());
    }
    Ok(())
}
