//! Selects the stored records of one epoch.

use morrow_crypto::Verifier;
use morrow_types::{Evidence, Network, View, get_index_epoch};

use crate::validator::EpochRecords;

/// Removes the records up to `network`'s epoch from `stored`, and returns those of that epoch.
/// Records of later epochs, which exist if the epoch log was damaged, stay.
pub(super) fn take_epoch_records(
    stored: &mut EpochRecords,
    network: &Network,
    verifier: &dyn Verifier,
) -> EpochRecords {
    let epoch = network.get_epoch();
    let get_epoch = |view: Option<View>| view.map(View::get_epoch);
    let is_current = |evidence: &mut Evidence| evidence.is_valid_in_epoch(network, verifier);
    EpochRecords {
        votes: take_items(&mut stored.votes, epoch, |record| {
            get_epoch(record.get_view())
        }),
        batches: take_items(&mut stored.batches, epoch, |batch| {
            Some(get_index_epoch(batch.id.index))
        }),
        evidence: stored.evidence.extract_if(.., is_current).collect(),
    }
}

fn take_items<T>(items: &mut Vec<T>, epoch: u64, get_epoch: impl Fn(&T) -> Option<u64>) -> Vec<T> {
    items.retain(|item| get_epoch(item) >= Some(epoch));
    items
        .extract_if(.., |item| get_epoch(item) == Some(epoch))
        .collect()
}

#[cfg(test)]
mod tests {
    use morrow_crypto::{Digest, KeySet, Model, ShareSigner, Signer};
    use morrow_types::{EpochOrigin, Genesis, Height, Parameters, Subject, ValidatorIndex, Vote};

    use super::*;

    #[test]
    fn proof_about_an_epochs_first_block_is_restored_if_its_index_names_the_signer() {
        let (genesis, keys) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let origin = EpochOrigin {
            epoch: 1,
            configuration: Digest::ZERO,
            height: Height(10),
            founder_count: 4,
        };
        let network = Network {
            origin: Some(origin),
            ..genesis.to_network()
        };
        let signer =
            ShareSigner::<Model>::new(&genesis.threshold, 3, &keys.shares[3], &keys.identities[3])
                .unwrap();
        let create_evidence = |index, height| {
            let [first, second] = [1, 2].map(|byte| {
                let subject = Subject::Stored {
                    height: Height(height),
                    header: Digest([byte; 32]),
                };
                Vote {
                    subject,
                    shares: signer.sign(&subject.to_vote_statement(&network)).into(),
                }
            });
            Evidence::ConflictingVotes {
                signer: ValidatorIndex(index),
                first,
                second,
            }
        };
        let mut stored = EpochRecords {
            votes: Vec::new(),
            batches: Vec::new(),
            evidence: vec![
                create_evidence(3, 10),
                create_evidence(2, 11),
                create_evidence(3, 11),
            ],
        };
        let verifier = KeySet::<Model>::new(&genesis.threshold, &genesis.get_identities()).unwrap();
        let records = take_epoch_records(&mut stored, &network, &verifier);
        assert_eq!(records.evidence, [create_evidence(3, 11)]);
    }
}
