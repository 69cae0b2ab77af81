//! `morrow receipt`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use morrow_client::{ClientConfig, Lookup, ReceiptVerifier};
use morrow_crypto::PublicKey;
use morrow_payments::{AccountName, Reference, Settlement};
use morrow_types::TransferId;

use crate::client::account::AccountArguments;
use crate::client::connection::ConnectionArguments;
use crate::client::result::{TransferResult, write_receipt_file};
use crate::client::run_async;

/// Fetch and verify the receipt of a transfer, without submitting anything
///
/// Exits 0 only if the transfer is in the log.
#[derive(clap::Args)]
#[command(after_long_help = include_str!("help/receipt.txt"))]
pub struct Arguments {
    /// The sender's public key
    #[arg(long, value_name = "KEY", value_parser = crate::client::key_file::parse_public_key, required_unless_present_any = ["sequence", "reference"])]
    sender: Option<PublicKey>,
    /// The transfer's id
    #[arg(long, required_unless_present_any = ["sequence", "reference"])]
    id: Option<TransferId>,
    /// The transfer's sequence number, in place of --sender and --id
    #[arg(long, value_name = "N", conflicts_with_all = ["sender", "id"], value_parser = clap::value_parser!(u64).range(1..))]
    sequence: Option<u64>,
    /// Instead, read the receipt of this reference from the state file, without contacting a node
    #[arg(long, value_name = "TEXT", requires = "key", group = "addresses", conflicts_with_all = ["sender", "id", "sequence"])]
    reference: Option<Reference>,
    /// The key file that paid --reference, or its successor
    #[arg(long, value_name = "FILE", requires = "reference")]
    key: Option<PathBuf>,
    /// The key's state file [default: KEY.state]
    #[arg(long, value_name = "FILE", requires = "key")]
    state: Option<PathBuf>,
    /// The paying account of a master key
    #[arg(long, value_name = "NAME", requires = "key")]
    account: Option<AccountName>,
    /// Write the receipt, for `morrow verify`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Believe `expired` from the first validator alone. Use it only for your own validator
    #[arg(long)]
    trust_validator: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    if let Some((key_path, reference)) = arguments.key.clone().zip(arguments.reference.clone()) {
        let account = AccountArguments::new(key_path, arguments.state.clone());
        let reference = reference.with_account(arguments.account.as_ref());
        return run_async(1, print_stored_receipt(&arguments, account, reference));
    }
    let Arguments {
        sender, id, json, ..
    } = arguments;
    let config = ClientConfig {
        is_preferred_trusted: arguments.trust_validator,
        ..ClientConfig::default()
    };
    let (network, lookup) = run_async(1, async {
        let client = arguments.connection.connect(config).await?;
        let lookup = match (arguments.sequence, sender.zip(id)) {
            (Some(sequence), _) => Lookup::Found(client.find_receipt_by_sequence(sequence).await?),
            (_, Some((sender, id))) => client.get_receipt(sender, id).await?,
            _ => unreachable!("the argument parser requires one of them"),
        };
        Ok((*client.get_network(), lookup))
    })?;
    let (status, message) = match lookup {
        Lookup::Found(receipt) => {
            TransferResult::from_receipt("acknowledged", &receipt).print(json)?;
            return arguments
                .output
                .map_or(Ok(()), |path| write_receipt_file(&path, &network, &receipt));
        }
        Lookup::Expired => (
            "expired",
            "the transfer is not in the log and never will be".to_owned(),
        ),
        Lookup::NotYetKnown => (
            "unknown",
            "no receipt was found, but the transfer may still be ordered".to_owned(),
        ),
        Lookup::Unknown(cause) => ("unknown", format!("the result is unknown: {cause}")),
    };
    let sender = sender.expect("only a lookup by id ends without a receipt");
    TransferResult::new(status, sender, id).print(json)?;
    bail!(message)
}

async fn print_stored_receipt(
    arguments: &Arguments,
    account: AccountArguments,
    reference: Reference,
) -> Result<()> {
    let (network, verifier) = arguments.connection.load_network()?;
    let files = account
        .open_payer_files(&account.read_key()?, &arguments.connection)
        .await?;
    files
        .state_file
        .check_account(&reference)
        .with_context(|| format!("reference {reference}"))?;
    for state_file in files.iter_state_files() {
        let Some((Settlement { sender, id, .. }, receipt)) =
            state_file.find_payment(reference.clone()).await?
        else {
            continue;
        };
        let receipt = receipt.with_context(|| format!(
            "reference {reference} is recorded as paid, but the state file lacks its receipt. Pass --sender {sender} --id {id} to this command or to `morrow archive receipt`"
        ))?;
        // The state file may have learned a later group key than those of the genesis file.
        state_file.synchronize_trust(verifier.clone()).await?;
        ReceiptVerifier::new(network, verifier).verify(&receipt).with_context(|| format!(
            "the stored receipt of reference {reference} does not verify. Pass --sender {sender} --id {id} to this command or to `morrow archive receipt`"
        ))?;
        if let Some(path) = &arguments.output {
            write_receipt_file(path, &network, &receipt)?;
        }
        return TransferResult::from_receipt("verified", &receipt).print(arguments.json);
    }
    bail!(
        "the state file has no payment of reference {reference}, but the log may. `morrow reconcile` updates the file"
    )
}
