//! Export and offline verification, with real certificates.

use std::sync::Arc;

use morrow_crypto::{Bls, Dealing, GroupVerifier, deal_keys};
use morrow_storage::{
    ArchiveError, ArchiveSummary, BlockReader, Options, export_archive, verify_archive,
};
use morrow_types::{DataRecord, Height, MAX_MEMO_BYTES};

use crate::chain::*;

fn create_dealing() -> Dealing {
    deal_keys::<Bls>(4, 3, [1; 32])
}

/// Stores the blocks of `chain` with valid certificates.
pub fn store_certified(chain: &Chain) -> BlockReader {
    let dealing = create_dealing();
    let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
    for height in 1..=chain.blocks.len() as u64 {
        let mut record = chain.fetch_block(height);
        if let DataRecord::Block(block) = &mut record {
            let certified = &mut Arc::get_mut(block).unwrap().certified;
            let statement = certified
                .header
                .to_subject()
                .to_certificate_statement(&chain.network);
            certified.certificate = dealing.sign(&statement.vote);
        }
        write_records(&mut opened, &[record]);
    }
    opened.reader
}

pub fn export(reader: &BlockReader, first: u64, last: u64) -> Result<Vec<u8>, ArchiveError> {
    let mut bytes = Vec::new();
    export_archive(reader, Height(first)..=Height(last), &mut bytes).map(|()| bytes)
}

pub fn create_verifier() -> GroupVerifier {
    GroupVerifier::new(&create_dealing().public.get_group_key()).unwrap()
}

fn verify(bytes: &[u8], verifier: &GroupVerifier) -> Result<ArchiveSummary, ArchiveError> {
    verify_archive(bytes, &create_network(), verifier, |_| {})
}

#[test]
fn consecutive_archives_of_empty_small_and_large_blocks_verify_and_link() {
    let mut chain = Chain::new(create_network());
    chain.add_block(1_000);
    chain.add_blocks(2, 6, 1_000);
    chain.add_batch(0, 701, MAX_MEMO_BYTES);
    chain.add_block(1_000);
    let (reader, verifier) = (store_certified(&chain), create_verifier());
    let first = verify(&export(&reader, 1, 2).unwrap(), &verifier).unwrap();
    let second = verify(&export(&reader, 3, 4).unwrap(), &verifier).unwrap();
    assert_eq!(first.previous_digest, chain.network.id);
    assert_eq!(second.previous_digest, first.last_digest);
    assert_eq!((first.transfer_count, second.transfer_count), (5, 705));
    assert_eq!(
        (second.first_height, second.last_height),
        (Height(3), Height(4))
    );
    assert!(matches!(
        export(&reader, 4, 5),
        Err(ArchiveError::Unavailable(Height(5)))
    ));
    for (first, last) in [(0, 1), (3, 2)] {
        assert!(matches!(
            export(&reader, first, last),
            Err(ArchiveError::InvalidRange { .. })
        ));
    }
}

#[test]
fn any_changed_missing_or_added_byte_is_refused() {
    let mut chain = Chain::new(create_network());
    chain.add_blocks(3, 2, 1_000);
    let (bytes, verifier) = (
        export(&store_certified(&chain), 2, 3).unwrap(),
        create_verifier(),
    );
    verify(&bytes, &verifier).unwrap();
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1 << (index % 8);
        assert!(verify(&changed, &verifier).is_err(), "byte {index}");
        assert!(
            verify(&bytes[..index], &verifier).is_err(),
            "length {index}"
        );
    }
    let result = verify(&[&bytes[..], &[0]].concat(), &verifier);
    assert!(matches!(result, Err(ArchiveError::TrailingBytes(_))));
}

#[test]
fn certified_blocks_of_two_different_chains_do_not_link() {
    let [first, second] = [1_000, 2_000].map(|interval_ms| {
        let mut chain = Chain::new(create_network());
        chain.add_blocks(2, 2, interval_ms);
        export(&store_certified(&chain), 1, 2).unwrap()
    });
    let boundary = 60 + (first.len() - 60) / 2;
    let spliced = [&first[..boundary], &second[boundary..]].concat();
    let result = verify(&spliced, &create_verifier());
    assert!(matches!(result, Err(ArchiveError::BrokenChain(Height(2)))));
}
