//! Recovers the records that damage to `epochs.log` or `evidence.log` has hidden.

use std::sync::Arc;

use anyhow::Result;
use morrow_storage::Opened;
use morrow_types::{Configuration, DataRecord, EpochRecord, Genesis, LogVerifier};

/// Stores and restores each record of the quarantined files that verifies against `genesis`.
pub fn recover_records(opened: &mut Opened, genesis: &Genesis) -> Result<()> {
    let mut epochs = std::mem::take(&mut opened.unverified_epochs);
    let mut unverified_evidence = std::mem::take(&mut opened.unverified_evidence);
    let network = genesis.to_network();
    let first = Arc::new(Configuration::from_genesis(genesis));
    let verifier = LogVerifier::new(genesis.to_trust_table()?)?;
    if !epochs.is_empty() {
        verifier.add_stored_handovers(&opened.restored.epochs)?;
    }
    epochs.retain(|record| {
        (record.get_handover()).is_none_or(|handover| verifier.add_handover(handover).is_ok())
    });
    let handovers = Vec::from_iter(
        (opened.restored.epochs.iter().chain(&epochs))
            .filter_map(|record| record.get_handover().cloned()),
    );
    let table = verifier.get_table();
    let configurations: Vec<_> = (handovers.iter())
        .map(|it| {
            (
                &it.configuration,
                table.select_epoch_domain(&network, Some(it)),
            )
        })
        .chain([(&first, table.select_epoch_domain(&network, None))])
        .collect();
    epochs.retain(|record| match record {
        EpochRecord::Package(package) => configurations
            .iter()
            .any(|(it, _)| package.verify(it).is_ok()),
        EpochRecord::Handover(_) => true,
    });
    let mut evidence = Vec::new();
    for (configuration, network) in &configurations {
        if unverified_evidence.is_empty() {
            break;
        }
        let keys = super::create_key_set(configuration)?;
        evidence.extend(unverified_evidence.extract_if(.., |it| it.verify(network, &keys).is_ok()));
    }
    let record_count = epochs.len() + evidence.len();
    if record_count == 0 {
        return Ok(());
    }
    opened.restored.epochs.extend_from_slice(&epochs);
    opened.restored.evidence.extend_from_slice(&evidence);
    let records = epochs.into_iter().map(DataRecord::Epoch);
    for record in records.chain(evidence.into_iter().map(DataRecord::Evidence)) {
        opened.data_log.append(&record)?;
    }
    opened.data_log.sync()?;
    tracing::warn!(
        record_count,
        "recovered records from a damaged permanent log"
    );
    Ok(())
}
