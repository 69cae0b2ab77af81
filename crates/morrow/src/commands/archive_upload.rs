//! `morrow archive upload`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use morrow_keys::check_owner;
use morrow_node::{ArchiveConfig, ArchiveUrl, Config, OpenArchive};
use morrow_storage::ArchiveReader;
use morrow_types::{Genesis, Handover, Height, LogVerifier, Network};
use rangemap::RangeSet;

use crate::output::print_line;

/// Verify archive files of any version, and add their blocks to a node's object store
///
/// Blocks whose objects are intact are skipped, so the command can be repeated. The node may be running.
#[derive(clap::Args)]
pub struct Arguments {
    /// Files from `morrow archive export`, or objects from any bank's store
    #[arg(required = true)]
    archives: Vec<PathBuf>,
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The node's archive: s3://BUCKET/PREFIX or file:///DIRECTORY
    #[arg(long, value_name = "URL")]
    archive_url: ArchiveUrl,
    /// The node's archive key. A missing file is created
    #[arg(long, value_name = "FILE")]
    archive_key: PathBuf,
    /// The validator's config.toml, whose sealing commands decrypt the archive key
    #[arg(long, value_name = "FILE")]
    sealing_config: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (genesis, verifier) = Genesis::load(&arguments.genesis)?;
    if let Some(directory) = arguments.archive_url.to_directory() {
        check_owner(&directory)?;
    }
    if let Some(directory) =
        (arguments.archive_key.parent()).filter(|_| !arguments.archive_key.exists())
    {
        check_owner(&Path::new(".").join(directory))?;
    }
    let config = ArchiveConfig {
        key_file: Some(arguments.archive_key),
        ..ArchiveConfig::new(arguments.archive_url)
    };
    let sealing = match &arguments.sealing_config {
        Some(path) => Config::load(path)?.sealing,
        None => None,
    };
    let store = OpenArchive::open(&config, &genesis, sealing.as_ref())?;
    let verifier = Arc::new(verifier);
    store.archive.load_coverage()?;
    let network = genesis.to_network();
    let describe_failure = |path: &Path| format!("cannot upload {}", path.display());
    // A file may lack a handover that its objects need, as those of versions 1 and 2 always do.
    let mut handovers = BTreeMap::new();
    for path in &arguments.archives {
        let read = || anyhow::Ok(open_file(path, &network)?.verify_handovers(&network, &verifier)?);
        for handover in read().with_context(|| describe_failure(path))? {
            handovers.insert(handover.get_epoch(), handover);
        }
    }
    let handovers = Vec::from_iter(handovers.into_values());
    let mut uploaded = RangeSet::new();
    for path in &arguments.archives {
        let heights = upload_file(&store, path, &network, &verifier, &handovers)
            .with_context(|| describe_failure(path))?;
        if !heights.is_empty() {
            uploaded.insert(heights);
        }
    }
    for heights in uploaded {
        print_line(format_args!(
            "The archive has heights {} to {}",
            heights.start,
            heights.end - 1
        ))?;
    }
    Ok(())
}

fn open_file(path: &Path, network: &Network) -> Result<ArchiveReader<BufReader<File>>> {
    Ok(ArchiveReader::new(
        BufReader::new(File::open(path)?),
        network,
    )?)
}

/// Returns the kept heights of the file, all of which it has read from the store.
fn upload_file(
    store: &OpenArchive,
    path: &Path,
    network: &Network,
    verifier: &Arc<LogVerifier>,
    handovers: &[Arc<Handover>],
) -> Result<Range<u64>> {
    let publisher = store.publisher.as_ref().expect("the archive has a key");
    let mut file = open_file(path, network)?;
    let (first, last) = file.find_kept_heights(verifier)?.into_inner();
    if last < *file.get_heights().end() {
        tracing::warn!(
            ?path,
            last_kept_height = last.0,
            "a generation has withdrawn the archive's later blocks"
        );
    }
    let heights = first.0..last.plus(1).0;
    if heights.is_empty() {
        return Ok(heights);
    }
    store.archive.verify_heights(&heights)?;
    for gap in store.archive.list_incomplete_heights(&heights)? {
        file.seek_to_height(Height(gap.start))?;
        let mut read_result = Ok(());
        let chunks = std::iter::from_fn(|| {
            file.read_chunk()
                .map_err(|error| read_result = Err(error))
                .ok()?
        });
        publisher.import_blocks(gap, chunks, verifier.clone(), handovers)?;
        read_result?;
    }
    if let Some(gap) = store.archive.list_incomplete_heights(&heights)?.first() {
        bail!(
            "the archive still lacks heights {} to {}",
            gap.start,
            gap.end - 1
        );
    }
    Ok(heights)
}
