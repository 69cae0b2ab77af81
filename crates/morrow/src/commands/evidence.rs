//! `morrow evidence`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use morrow_crypto::{Bls, Digest, KeySet};
use morrow_node::Config;
use morrow_storage::{FileDisk, read_evidence};
use morrow_types::{Evidence, Genesis, Network, ValidatorIndex, encode, read_text_file};
use serde::{Deserialize, Serialize};

use crate::output::{print_json, print_line};

const EVIDENCE_FORMAT_VERSION: u32 = 1;

/// Export and verify proofs that a validator misbehaved
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Print the proofs that a validator has stored, one JSON object per line. It may be running
    Export {
        /// The validator's config.toml
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Verify exported proofs offline. Exits 1 if any is invalid
    Verify {
        /// The network's genesis.json
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// The output of `evidence export`
        file: PathBuf,
        /// Print one JSON object per proof
        #[arg(long)]
        json: bool,
    },
}

/// One line of an export. `validator` and `offense` repeat what `proof` shows.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    format_version: u32,
    network_id: Digest,
    validator: ValidatorIndex,
    offense: String,
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

impl Record {
    fn new(network: &Network, evidence: &Evidence) -> Self {
        Self {
            format_version: EVIDENCE_FORMAT_VERSION,
            network_id: network.id,
            validator: evidence.get_signer(),
            offense: evidence.get_offense().get_name().to_owned(),
            proof: encode(evidence),
        }
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.step {
        Step::Export { config } => export_evidence(&config),
        Step::Verify {
            genesis,
            file,
            json,
        } => verify_file(&genesis, &file, json),
    }
}

fn export_evidence(config_path: &Path) -> Result<()> {
    let config = Config::load(config_path)?;
    let network = Genesis::load(&config.genesis)?.0.to_network();
    let stored = read_evidence(FileDisk::open_read_only(&config.data_directory)?, &network)?;
    tracing::info!(proof_count = stored.len(), "exporting evidence");
    (stored.iter()).try_for_each(|evidence| print_json(&Record::new(&network, evidence)))
}

fn verify_file(genesis_path: &Path, path: &Path, is_json: bool) -> Result<()> {
    let (genesis, _) = Genesis::load(genesis_path)?;
    let network = genesis.to_network();
    let keys = KeySet::<Bls>::new(&genesis.threshold, &genesis.get_identities())?;
    let text = read_text_file(path)?;
    if text.trim().is_empty() && !is_json {
        return print_line(format_args!("{} holds no proof", path.display()));
    }
    for (number, line) in (1..)
        .zip(text.lines())
        .filter(|(_, line)| !line.trim().is_empty())
    {
        let Record {
            validator, offense, ..
        } = verify_record(line, &network, &keys)
            .with_context(|| format!("line {number} of {} proves nothing", path.display()))?;
        let member = &genesis.validators[validator.as_usize()];
        if is_json {
            let identity = member.identity;
            print_json(
                &serde_json::json!({"validator": validator, "identity": identity, "offense": offense}),
            )?;
        } else {
            print_line(format_args!(
                "validator {validator} ({:?}): {offense} is proven",
                member.name
            ))?;
        }
    }
    Ok(())
}

fn verify_record(line: &str, network: &Network, keys: &KeySet<Bls>) -> Result<Record> {
    let record: Record = serde_json::from_str(line)?;
    ensure!(
        record.format_version == EVIDENCE_FORMAT_VERSION,
        "format_version is {}, expected {EVIDENCE_FORMAT_VERSION}",
        record.format_version
    );
    ensure!(
        record.network_id == network.id,
        "network_id is {}, expected {}",
        record.network_id,
        network.id
    );
    let evidence: Evidence = borsh::from_slice(&record.proof).context("proof is malformed")?;
    evidence.verify(network, keys)?;
    ensure!(
        record == Record::new(network, &evidence),
        "validator and offense differ from those in proof"
    );
    Ok(record)
}
