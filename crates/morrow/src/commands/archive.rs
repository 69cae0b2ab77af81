//! `morrow archive`.

use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use morrow_client::{ChainError, VerifiedBlock};
use morrow_core::MAX_SYNC_WAIT;
use morrow_crypto::{Digest, PublicKey};
use morrow_keys::create_large_file;
use morrow_storage::{FileDisk, StrictDisk, export_archive, open_verified_reader};
use morrow_types::{Height, LogVerifier, MerkleTree, Network, Receipt, TransferId, hash_leaf};
use serde::Serialize;

use super::follow::create_block_printer;
use crate::client::archive_file::ArchiveFile;
use crate::client::connection::load_network;
use crate::client::result::{TransferResult, write_receipt_file};
use crate::output::{UsageError, print_json, print_line};

/// Export blocks to a file that verifies offline, and read or upload such files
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
    Stream(StreamArguments),
    Upload(super::archive_upload::Arguments),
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
    /// The first block [default: the lowest stored one]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    from_height: Option<u64>,
    /// The last block [default: the highest stored one]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    to_height: Option<u64>,
    /// Accept blocks of an epoch whose handover is missing
    #[arg(long)]
    allow_missing_handovers: bool,
    #[command(flatten)]
    common: CommonArguments,
}

/// Check every certificate, transfer, link and handover of an archive, offline
#[derive(clap::Args)]
struct VerifyArguments {
    /// A file from `morrow archive export`
    archive: PathBuf,
    /// Accept blocks of an epoch whose handover is missing
    #[arg(long)]
    allow_missing_handovers: bool,
    #[command(flatten)]
    common: CommonArguments,
}

/// Build the receipt of an archived transfer, offline
///
/// Exits 0 only if the archive holds the transfer. Otherwise the status is `absent` if the archive
/// has every block that can order the id.
#[derive(clap::Args)]
struct ReceiptArguments {
    /// A file from `morrow archive export`
    archive: PathBuf,
    /// The sender's public key
    #[arg(long, value_name = "KEY", value_parser = crate::client::key_file::parse_public_key)]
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

/// Print the verified blocks of consecutive archives as `morrow follow` does, offline
#[derive(clap::Args)]
struct StreamArguments {
    /// Files from `morrow archive export`, in any order. They may overlap
    #[arg(required = true)]
    archives: Vec<PathBuf>,
    /// The first height [default: the lowest archived one]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    from_height: Option<u64>,
    /// The last height [default: the highest archived one]
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(1..))]
    to_height: Option<u64>,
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
    /// The epochs of the blocks whose handovers the archive lacks.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    missing_handovers: Vec<u64>,
    #[serde(skip)]
    has_handover_list: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Export(arguments) => export_blocks(arguments),
        Command::Verify(arguments) => verify_file(arguments),
        Command::Receipt(arguments) => find_receipt(arguments),
        Command::Stream(arguments) => stream_blocks(arguments),
        Command::Upload(arguments) => super::archive_upload::run(arguments),
    }
}

fn check_heights(from_height: Option<u64>, to_height: Option<u64>) -> Result<()> {
    if let (Some(first), Some(last)) = (from_height, to_height)
        && first > last
    {
        bail!(UsageError(format!(
            "--from-height {first} is above --to-height {last}"
        )));
    }
    Ok(())
}

/// Repeats `open` until its result has `height`, or for [`MAX_SYNC_WAIT`]. A height is durable once a
/// quorum has stored it, which can be before this validator has.
fn wait_for_height<R>(
    height: Option<u64>,
    mut open: impl FnMut() -> Result<R>,
    get_height: impl Fn(&R) -> u64,
) -> Result<R> {
    const RETRY_COUNT: u32 = 10;
    for _ in 0..RETRY_COUNT {
        let reader = open()?;
        if Some(get_height(&reader)) >= height {
            return Ok(reader);
        }
        std::thread::sleep(MAX_SYNC_WAIT / RETRY_COUNT);
    }
    open()
}

fn export_blocks(arguments: ExportArguments) -> Result<()> {
    check_heights(arguments.from_height, arguments.to_height)?;
    let (network, verifier) = load_network(&arguments.common.genesis)?;
    let reader = wait_for_height(
        arguments.to_height.or(arguments.from_height),
        || {
            let disk = FileDisk::open_read_only(&arguments.data_directory)?;
            // A read error could lower the default of `to_height`.
            Ok(match arguments.to_height {
                None => open_verified_reader(StrictDisk(disk), &network, Some(&verifier)),
                Some(_) => open_verified_reader(disk, &network, Some(&verifier)),
            }?)
        },
        |reader| reader.get_height().0,
    )?;
    let (lowest, highest) = (reader.get_first_written_height(), reader.get_height());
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
    let summary = create_large_file(output, |file| {
        export_archive(&reader, first..=last, BufWriter::new(&mut *file))?;
        let summary = verify_archive(file.path(), network, verifier)?;
        let epochs = &summary.missing_handovers;
        ensure!(
            epochs.is_empty() || arguments.allow_missing_handovers,
            "{source} lacks the handovers of epochs {epochs:?}; run its node until it has fetched them, or pass --allow-missing-handovers if no node has them"
        );
        Ok(summary)
    })?;
    if arguments.from_height.is_none() && lowest > reader.get_first_height() {
        tracing::warn!(
            "the archive lacks heights {} to {}, which {source} has not fetched from its peers",
            reader.get_first_height(),
            lowest.minus(1)
        );
    }
    print_summary(&summary, arguments.common.json)
}

fn verify_file(arguments: VerifyArguments) -> Result<()> {
    let (network, verifier) = load_network(&arguments.common.genesis)?;
    let summary = verify_archive(&arguments.archive, network, verifier)?;
    let epochs = &summary.missing_handovers;
    ensure!(
        epochs.is_empty() || !summary.has_handover_list || arguments.allow_missing_handovers,
        "{} has valid blocks, but lacks the handovers of epochs {epochs:?}; export it again, or pass --allow-missing-handovers",
        arguments.archive.display()
    );
    if !epochs.is_empty() {
        tracing::warn!(
            "the archive lacks the handovers of epochs {epochs:?}, so an import needs a node or another archive that has them"
        );
    }
    print_summary(&summary, arguments.common.json)
}

fn verify_archive(path: &Path, network: Network, verifier: Arc<LogVerifier>) -> Result<Summary> {
    let mut summary = Summary::default();
    let mut archive = ArchiveFile::open(path, network, verifier)?;
    archive.verify_handovers()?;
    summary.has_handover_list = archive.has_handover_list();
    while let Some(block) = archive.read_block()? {
        let header = block.get_header();
        if summary.first_height == Height(0) {
            (summary.first_height, summary.previous_digest) = (header.height, header.previous);
        }
        (summary.last_height, summary.last_digest) = (header.height, header.compute_digest());
        summary.transfer_count += u64::from(header.transfer_count);
    }
    summary.missing_handovers = archive.list_missing_handovers();
    Ok(summary)
}

fn stream_blocks(arguments: StreamArguments) -> Result<()> {
    check_heights(arguments.from_height, arguments.to_height)?;
    let (network, verifier) = load_network(&arguments.common.genesis)?;
    let open_archive = |path| ArchiveFile::open(path, network, verifier.clone());
    let (mut archives, mut lowest, mut highest) = (Vec::new(), u64::MAX, 0);
    for path in &arguments.archives {
        let heights = open_archive(path)?.get_heights();
        (lowest, highest) = (lowest.min(heights.start().0), highest.max(heights.end().0));
        archives.push((heights, path));
    }
    let last_height = arguments.to_height.unwrap_or(highest);
    let mut height = Height(arguments.from_height.unwrap_or(lowest.min(last_height)));
    let (print_block, mut previous_digest) = (
        create_block_printer(arguments.common.json, Default::default()),
        None,
    );
    loop {
        let Some(index) = archives.iter().position(|(it, _)| it.contains(&height)) else {
            bail!("no archive holds height {height}");
        };
        let mut archive = open_archive(archives[index].1)?;
        let mut result = (archive.seek_to_height(height)).and_then(|()| archive.read_block());
        while let Ok(Some(block)) = &result {
            let header = block.get_header();
            let expected = previous_digest.replace(header.compute_digest());
            ensure!(
                expected.is_none_or(|digest| digest == header.previous),
                ChainError::BrokenChain(height)
            );
            print_block(block)?;
            if height.0 == last_height {
                return Ok(());
            }
            height = height.plus(1);
            result = archive.read_block();
        }
        // A damaged object stays in a store beside a repair with other heights.
        if let Err(error) = result {
            archives.remove(index);
            if !archives.iter().any(|(it, _)| it.contains(&height)) {
                return Err(error);
            }
            tracing::warn!("continuing with another archive: {error:#}");
        }
    }
}

fn find_receipt(arguments: ReceiptArguments) -> Result<()> {
    let ReceiptArguments { sender, id, .. } = arguments;
    let (network, verifier) = load_network(&arguments.common.genesis)?;
    let mut archive = ArchiveFile::open(&arguments.archive, network, verifier)?;
    let (path, is_json) = (arguments.archive.display(), arguments.common.json);
    let end_ms = *network.get_id_range(id.get_created_ms()).end();
    archive.seek_to_id(&id)?;
    while let Some(block) = archive.read_block()? {
        if let Some(receipt) = build_receipt(&block, sender, id) {
            if let Some(path) = &arguments.output {
                write_receipt_file(path, &network, &receipt)?;
            }
            return TransferResult::from_receipt("verified", &receipt).print(is_json);
        }
        if (archive.span.as_ref()).is_some_and(|span| span.covers_id(&network, &id)) {
            TransferResult::new("absent", sender, Some(id)).print(is_json)?;
            bail!(
                "transfer {id} of {sender} is absent from the log: {path} has every block that can order it, and does not hold it"
            );
        }
        if block.get_header().timestamp_ms >= end_ms {
            break;
        }
    }
    bail!("{path} does not hold transfer {id} of {sender}; it may be in other blocks")
}

fn build_receipt(block: &VerifiedBlock, sender: PublicKey, id: TransferId) -> Option<Receipt> {
    let mut transfers = block.iter().map(|(_, transfer)| transfer).zip(0..);
    let (transfer, position) =
        transfers.find(|(t, _)| t.get_id() == id && t.get_sender() == sender)?;
    let leaves = block.iter().map(|(_, t)| hash_leaf(t.as_bytes()));
    Some(Receipt {
        certified: *block.get_certified(),
        position,
        path: MerkleTree::new(leaves.collect()).get_path(position as usize),
        transfer: transfer.to_transfer(),
    })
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
    ))?;
    match &summary.missing_handovers[..] {
        [] => Ok(()),
        epochs => print_line(format_args!("no handover      epochs {epochs:?}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn export_waits_for_a_block_that_is_not_yet_written() {
        let mut heights = 3..;
        let open = || Ok(heights.next().unwrap());
        assert_eq!(wait_for_height(Some(4), open, |height| *height).unwrap(), 4);
    }
}
