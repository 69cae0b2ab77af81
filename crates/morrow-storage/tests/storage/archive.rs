//! Export and offline verification, with real certificates.

use std::sync::Arc;

use morrow_client::{ChainError, ChainVerifier};
use morrow_crypto::{Bls, Dealing, GroupVerifier, deal_keys};
use morrow_storage::{ArchiveError, ArchiveReader, BlockReader, Options, export_archive};
use morrow_types::{DataRecord, Height, LogHeader, MAX_MEMO_BYTES};

use crate::chain::*;

fn create_dealing() -> Dealing {
    deal_keys::<Bls>(4, 3, [1; 32])
}

pub fn create_certified_chain() -> Chain {
    let mut chain = Chain::new(create_network());
    chain.dealing = Some(create_dealing());
    chain
}

fn store_blocks(chain: &Chain) -> BlockReader {
    let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
    let records: Vec<_> = chain
        .blocks
        .iter()
        .cloned()
        .map(DataRecord::Block)
        .collect();
    write_records(&mut opened, &records);
    opened.reader
}

pub fn export(reader: &BlockReader, first: u64, last: u64) -> Result<Vec<u8>, ArchiveError> {
    let mut bytes = Vec::new();
    export_archive(reader, Height(first)..=Height(last), &mut bytes).map(|()| bytes)
}

pub fn create_verifier() -> Arc<GroupVerifier> {
    Arc::new(GroupVerifier::new(&create_dealing().public.get_group_key()).unwrap())
}

pub fn verify(bytes: &[u8], verifier: &Arc<GroupVerifier>) -> anyhow::Result<Vec<LogHeader>> {
    let mut archive = ArchiveReader::new(bytes, &create_network())?;
    let first_height = *archive.get_heights().start();
    let mut chain = ChainVerifier::new(create_network(), verifier.clone(), first_height);
    let mut headers = Vec::new();
    while let Some(chunk) = archive.read_chunk()? {
        headers.extend(chain.handle_chunk(chunk)?.map(|block| *block.get_header()));
    }
    Ok(headers)
}

#[test]
fn consecutive_archives_of_empty_small_and_large_blocks_verify() {
    let mut chain = create_certified_chain();
    chain.add_block(1_000);
    chain.add_blocks(2, 6, 1_000);
    chain.add_batch(0, 701, MAX_MEMO_BYTES);
    chain.add_block(1_000);
    let (reader, verifier) = (store_blocks(&chain), create_verifier());
    let first = verify(&export(&reader, 1, 2).unwrap(), &verifier).unwrap();
    let second = verify(&export(&reader, 3, 4).unwrap(), &verifier).unwrap();
    let expected = chain.blocks.iter().map(|block| block.certified.header);
    assert!(expected.eq([first, second].concat()));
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
    let mut chain = create_certified_chain();
    chain.add_blocks(3, 2, 1_000);
    let (bytes, verifier) = (
        export(&store_blocks(&chain), 2, 3).unwrap(),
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
    assert!(matches!(
        result.unwrap_err().downcast(),
        Ok(ArchiveError::TrailingBytes(_))
    ));
}

#[test]
fn certified_blocks_of_two_different_chains_do_not_link() {
    let [first, second] = [1_000, 2_000].map(|interval_ms| {
        let mut chain = create_certified_chain();
        chain.add_blocks(2, 2, interval_ms);
        export(&store_blocks(&chain), 1, 2).unwrap()
    });
    let boundary = 60 + (first.len() - 60 - 2 * 8) / 2;
    let spliced = [&first[..boundary], &second[boundary..]].concat();
    let result = verify(&spliced, &create_verifier());
    assert!(matches!(
        result.unwrap_err().downcast(),
        Ok(ChainError::BrokenChain(Height(2)))
    ));
}

#[test]
fn seek_reaches_every_block_with_and_without_an_index() {
    let mut chain = create_certified_chain();
    chain.add_blocks(3, 2, 1_000);
    chain.add_batch(0, 701, MAX_MEMO_BYTES);
    chain.add_blocks(3, 2, 1_000);
    let indexed = export(&store_blocks(&chain), 2, 6).unwrap();
    let mut version_1 = indexed[..indexed.len() - 5 * 8].to_vec();
    version_1[8] = 1;
    // The count of handovers.
    version_1.drain(60..64);
    for bytes in [indexed, version_1] {
        let mut archive =
            ArchiveReader::new(std::io::Cursor::new(bytes), &create_network()).unwrap();
        for height in [5, 3, 2, 4, 6] {
            archive.seek_to_height(Height(height)).unwrap();
            let chunk = archive.read_chunk().unwrap().unwrap();
            assert_eq!(chunk.certified, chain.get_block(height).certified);
        }
        assert!(archive.read_chunk().unwrap().is_none());
        for height in [1, 7] {
            assert!(archive.seek_to_height(Height(height)).is_err());
        }
    }
}
