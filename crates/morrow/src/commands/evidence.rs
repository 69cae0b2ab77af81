//! `morrow evidence`.

use std::collections::BTreeSet;
use std::collections::btree_map::{BTreeMap, Entry};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use morrow_crypto::{Bls, Digest, KeySet};
use morrow_node::Config;
use morrow_storage::{FileDisk, read_epochs, read_evidence, read_evidence_copies};
use morrow_types::{
    Configuration, EpochMember, EpochRecord, Evidence, Genesis, Handover, LogVerifier, MemberId,
    Network, encode, read_text_file,
};
use serde::{Deserialize, Serialize};

use crate::output::{print_json, print_line};

/// Version 2 adds `handover`. A proof from epoch 0 needs none, and is exported as version 1.
const EVIDENCE_FORMAT_VERSIONS: RangeInclusive<u32> = 1..=2;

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
    validator: MemberId,
    offense: String,
    #[serde(with = "hex")]
    proof: Vec<u8>,
    /// Proves the keys of the epoch in which the votes were signed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    handover: Option<Arc<Handover>>,
}

/// Verifies evidence against the keys of any epoch.
struct EvidenceVerifier {
    network: Network,
    genesis: Configuration,
    group_verifier: LogVerifier,
    /// By the digest of the configuration, because retired shares can certify a second one for an epoch.
    key_sets: BTreeMap<Digest, KeySet<Bls>>,
}

impl EvidenceVerifier {
    fn load(genesis_path: &Path) -> Result<Self> {
        let (genesis, group_verifier) = Genesis::load(genesis_path)?;
        Ok(Self {
            network: genesis.to_network(),
            genesis: Configuration::from_genesis(&genesis),
            group_verifier,
            key_sets: BTreeMap::new(),
        })
    }

    /// Checks `evidence` in the epoch that `handover` starts. Returns its record and the offender.
    fn verify_evidence(
        &mut self,
        evidence: &Evidence,
        handover: Option<&Arc<Handover>>,
    ) -> Result<(Record, EpochMember)> {
        if let Some(handover) = handover {
            // The genesis file may lack the key that has certified it.
            self.group_verifier.add_handover(handover)?;
            handover.verify(&self.network, &self.group_verifier)?;
        }
        let configuration @ Configuration { change, threshold } =
            handover.map_or(&self.genesis, |handover| &handover.configuration);
        let keys = match self.key_sets.entry(configuration.compute_digest()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry
                .insert(KeySet::new(threshold, &change.get_identities())?.with_epoch(change.epoch)),
        };
        let table = self.group_verifier.get_table();
        evidence.verify(
            &table.select_epoch_domain(&self.network, handover.map(Arc::as_ref)),
            keys,
        )?;
        let member = change.members[evidence.get_signer().as_usize()].clone();
        let record = Record {
            format_version: if handover.is_some() { 2 } else { 1 },
            network_id: self.network.id,
            validator: member.id,
            offense: evidence.get_offense().get_name().to_owned(),
            proof: encode(evidence),
            handover: handover.cloned(),
        };
        Ok((record, member))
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
    let mut verifier = EvidenceVerifier::load(&config.genesis)?;
    let disk = Arc::new(FileDisk::open_read_only(&config.data_directory)?);
    let stored = read_evidence(disk.clone(), &verifier.network)?;
    let copies = read_evidence_copies(disk.clone(), &verifier.network)?;
    let epochs = read_epochs(disk, &verifier.network)?;
    let mut exported_keys = BTreeSet::new();
    // Two proofs of one offense can differ. The copy comes first, because peers get only that one.
    for evidence in copies.iter().map(|copy| &copy.evidence).chain(&stored) {
        // A stored vote does not name its epoch, but its identity signature is valid in only one.
        let handovers = epochs.iter().rev().filter_map(EpochRecord::get_handover);
        match handovers
            .map(Some)
            .chain([None])
            .find_map(|handover| verifier.verify_evidence(evidence, handover).ok())
        {
            Some((record, _)) => {
                let epoch = record.handover.as_ref().map(|it| it.get_epoch());
                if exported_keys.insert((epoch, record.validator, evidence.get_offense())) {
                    print_json(&record)?;
                }
            }
            None => {
                tracing::warn!(subject = ?evidence.get_subject(), "skipping a proof whose epoch is not in the epoch log")
            }
        }
    }
    tracing::info!(proof_count = exported_keys.len(), "exported evidence");
    Ok(())
}

fn verify_file(genesis_path: &Path, path: &Path, is_json: bool) -> Result<()> {
    let mut verifier = EvidenceVerifier::load(genesis_path)?;
    let text = read_text_file(path)?;
    if text.trim().is_empty() && !is_json {
        return print_line(format_args!("{} holds no proof", path.display()));
    }
    for (number, line) in (1..)
        .zip(text.lines())
        .filter(|(_, line)| !line.trim().is_empty())
    {
        let (
            Record {
                validator, offense, ..
            },
            member,
        ) = verify_record(line, &mut verifier)
            .with_context(|| format!("line {number} of {} proves nothing", path.display()))?;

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

fn verify_record(line: &str, verifier: &mut EvidenceVerifier) -> Result<(Record, EpochMember)> {
    let record: Record = serde_json::from_str(line)?;
    ensure!(
        EVIDENCE_FORMAT_VERSIONS.contains(&record.format_version),
        "format_version is {}, expected 1 or 2",
        record.format_version
    );
    ensure!(
        record.network_id == verifier.network.id,
        "network_id is {}, expected {}",
        record.network_id,
        verifier.network.id
    );
    let evidence: Evidence = borsh::from_slice(&record.proof).context("proof is malformed")?;
    let (expected, member) = verifier.verify_evidence(&evidence, record.handover.as_ref())?;
    ensure!(
        record == expected,
        "validator and offense differ from those in proof"
    );
    Ok((record, member))
}

#[test]
fn keys_of_a_forged_handover_do_not_serve_the_true_one() {
    use morrow_crypto::{ShareSigner, SigningKey, deal_keys};
    use morrow_types::{
        CertifiedHeader, Height, LogHeader, Subject, ValidatorIndex, View, Vote, hash_lane_indexes,
    };

    let (genesis, keys) = Genesis::deal::<Bls>(4, 3, Default::default(), [1; 32]);
    let (network, view) = (genesis.to_network(), View::from_epoch(1));
    let certify_handover = |identity: &SigningKey| {
        let mut configuration = Configuration::from_genesis(&genesis);
        configuration.change.epoch = 1;
        configuration.change.members[0].identity = identity.public_key();
        let header = LogHeader {
            height: Height(1),
            view,
            timestamp_ms: 1,
            proposal: configuration.compute_digest(),
            previous: network.id,
            first_sequence: 1,
            transfer_count: 0,
            transfer_bytes: 0,
            transfers_root: Digest::ZERO,
            lanes_digest: hash_lane_indexes(&[]),
        };
        let statement = header.to_subject().to_certificate_statement(&network);
        let certificate = deal_keys::<Bls>(4, 3, [1; 32]).sign(&statement.vote);
        Arc::new(Handover {
            certified: CertifiedHeader {
                header,
                certificate,
            },
            lane_indexes: Vec::new(),
            configuration: Arc::new(configuration),
            earlier_links: Vec::new(),
        })
    };
    // The forged handover gives member 0 an identity key that the forger holds.
    let forged_identity = SigningKey::from_seed([2; 32]);
    let signer =
        ShareSigner::<Bls>::new(&genesis.threshold, 0, &keys.shares[0], &forged_identity).unwrap();
    let signer = signer.with_epoch(1);
    let [first, second] = [1, 2].map(|byte| {
        let (view, proposal) = (view.plus(1), Digest([byte; 32]));
        Vote::sign(Subject::Finalize { view, proposal }, &network, &signer)
    });
    let evidence = Evidence::ConflictingVotes {
        signer: ValidatorIndex(0),
        first,
        second,
    };
    let mut verifier = EvidenceVerifier {
        network,
        genesis: Configuration::from_genesis(&genesis),
        group_verifier: LogVerifier::new(genesis.to_trust_table().unwrap()).unwrap(),
        key_sets: BTreeMap::new(),
    };
    let mut verify_proof = |identity| {
        let result = verifier.verify_evidence(&evidence, Some(&certify_handover(identity)));
        result.map(|(_, member)| member.identity)
    };
    assert_eq!(
        verify_proof(&forged_identity).unwrap(),
        forged_identity.public_key()
    );
    let error = verify_proof(&keys.identities[0]).unwrap_err().to_string();
    assert!(
        error.contains("does not carry the identity signature"),
        "{error}"
    );
}
