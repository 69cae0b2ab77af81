//! `morrow archive`.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use morrow_client::{ChainVerifier, VerifiedBlock};
use morrow_crypto::{Digest, GroupVerifier, PublicKey};
use morrow_node::create_file_atomically;
use morrow_storage::{ArchiveReader, FileDisk, export_archive, open_reader};
use morrow_types::{Height, MerkleTree, Network, Receipt, TransferId, hash_leaf};
use serde::Serialize;

use crate::client::connection::load_network;
use crate::client::result::{TransferResult, write_receipt_file};
use crate::output::{UsageError, print_json, print_line};

/// Export blocks to a file that verifies offline, and read such files
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Export(ExportArguments),
    Verify(VerifyArguments),
    Receipt(ReceiptArguments),
}

#[derive(clap::Args)]
struct CommonArguments {
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// Copy a range of blocks from a data directory, whose validator may be running
///
/// The file appears only after it is verified and synced. An existing file is never replaced.
#[derive(clap::Args)]
struct ExportArguments {
    /// A validator's data directory
    #[arg(long, value_name = "DIR")]
    data_directory: PathBuf,
    /// The archive to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The first block [default: the first retained one]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    from_height: Option<u64>,
    /// The last block [default: the highest stored one]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    to_height: Option<u64>,
    #[command(flatten)]
    common: CommonArguments,
}

/// Check every certificate, transfer and link of an archive, offline
#[derive(clap::Args)]
struct VerifyArguments {
    /// A file from `morrow archive export`
    archive: PathBuf,
    #[command(flatten)]
    common: CommonArguments,
}

/// Build the receipt of an archived transfer, offline
///
/// Exits 0 only if the archive holds the transfer.
#[derive(clap::Args)]
struct ReceiptArguments {
    /// A file from `morrow archive export`
    archive: PathBuf,
    /// The sender's public key
    #[arg(long, value_name = "KEY")]
    sender: PublicKey,
    /// The transfer's id
    #[arg(long)]
    id: TransferId,
    /// Write the receipt, for `morrow verify`
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    common: CommonArguments,
}

/// What a verified archive holds. An archive continues the one whose `last_digest` is its
/// `previous_digest`.
#[derive(Default, Serialize)]
struct Summary {
    first_height: Height,
    last_height: Height,
    transfer_count: u64,
    previous_digest: Digest,
    last_digest: Digest,
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Export(arguments) => export_blocks(arguments),
        Command::Verify(VerifyArguments { archive, common }) => {
            let (network, verifier) = load_network(&common.genesis)?;
            print_summary(&verify_archive(&archive, network, verifier)?, common.json)
        }
        Command::Receipt(arguments) => find_receipt(arguments),
    }
}

fn export_blocks(arguments: ExportArguments) -> Result<()> {
    if let (Some(first), Some(last)) = (arguments.from_height, arguments.to_height)
        && first > last
    {
        bail!(UsageError(format!(
            "--from-height {first} is above --to-height {last}"
        )));
    }
    let (network, verifier) = load_network(&arguments.common.genesis)?;
    let reader = open_reader(
        FileDisk::open_read_only(&arguments.data_directory)?,
        &network,
    )?;
    let (lowest, highest) = (reader.get_first_height(), reader.get_height());
    let source = arguments.data_directory.display();
    ensure!(lowest <= highest, "{source} holds no block");
    let first = arguments.from_height.map_or(lowest, Height);
    let last = arguments.to_height.map_or(highest, Height);
    if let Some(height) = [first, last]
        .iter()
        .find(|h| !(lowest..=highest).contains(h))
    {
        bail!("{source} holds heights {lowest} to {highest}, not height {height}");
    }

    let output = &arguments.output;
    ensure!(!output.exists(), "{} already exists", output.display());
    let summary = create_file_atomically(output, 0o600, |file| {
        export_archive(&reader, first..=last, BufWriter::new(&mut *file))?;
        verify_archive(file.path(), network, verifier)
    })?;
    print_summary(&summary, arguments.common.json)
}

fn verify_archive(path: &Path, network: Network, verifier: Arc<GroupVerifier>) -> Result<Summary> {
    let mut summary = Summary::default();
    visit_blocks(path, network, verifier, |block| {
        let header = block.get_header();
        if summary.first_height == Height(0) {
            (summary.first_height, summary.previous_digest) = (header.height, header.previous);
        }
        (summary.last_height, summary.last_digest) = (header.height, header.compute_digest());
        summary.transfer_count += u64::from(header.transfer_count);
        ControlFlow::<()>::Continue(())
    })?;
    Ok(summary)
}

fn find_receipt(arguments: ReceiptArguments) -> Result<()> {
    let ReceiptArguments { sender, id, .. } = arguments;
    let (network, verifier) = load_network(&arguments.common.genesis)?;
    let receipt = visit_blocks(&arguments.archive, network, verifier, |block| {
        let mut transfers = block.iter().map(|(_, transfer)| transfer).zip(0..);
        let found = transfers.find(|(t, _)| t.get_id() == id && t.get_sender() == sender);
        let Some((transfer, position)) = found else {
            return ControlFlow::Continue(());
        };
        let leaves = block.iter().map(|(_, t)| hash_leaf(t.as_bytes()));
        ControlFlow::Break(Receipt {
            certified: *block.get_certified(),
            position,
            path: MerkleTree::new(leaves.collect()).get_path(position as usize),
            transfer: transfer.to_transfer(),
        })
    })?;
    let receipt = receipt.with_context(|| {
        let path = arguments.archive.display();
        format!("{path} does not hold transfer {id} of {sender}; it may be in other blocks")
    })?;
    if let Some(path) = &arguments.output {
        write_receipt_file(path, &network, &receipt)?;
    }
    TransferResult::from_receipt("verified", &receipt).print(arguments.common.json)
}

/// Passes each verified block of the archive to `visit`, until that returns a value.
fn visit_blocks<T>(
    path: &Path,
    network: Network,
    verifier: Arc<GroupVerifier>,
    mut visit: impl FnMut(&VerifiedBlock) -> ControlFlow<T>,
) -> Result<Option<T>> {
    let read = || -> Result<Option<T>> {
        let mut archive = ArchiveReader::new(BufReader::new(File::open(path)?), &network)?;
        let mut chain = ChainVerifier::new(network, verifier, *archive.get_heights().start());
        while let Some(chunk) = archive.read_chunk()? {
            if let Some(block) = chain.handle_chunk(chunk)?
                && let ControlFlow::Break(value) = visit(&block)
            {
                return Ok(Some(value));
            }
        }
        Ok(None)
    };
    read().with_context(|| format!("cannot verify {}", path.display()))
}

fn print_summary(summary: &Summary, is_json: bool) -> Result<()> {
    if is_json {
        return print_json(summary);
    }
    print_line(format_args!(
        "verified         heights {} to {}, {} transfers\nprevious digest  {}\nlast digest      {}",
        summary.first_height,
        summary.last_height,
        summary.transfer_count,
        summary.previous_digest,
        summary.last_digest
    ))
}
