//! Verification of a block stream.

use morrow_client::{ChainError, ChainVerifier};
use morrow_types::{BlockChunk, Height, LogHeader, Parameters, ProofError, TransferList};

use crate::support::{START_UNIX_MS, TestLog, sign_transfers, split_block};

/// Blocks of 5, 0 and 3 transfers, in chunks of 2.
fn create_chunks() -> (TestLog, Vec<BlockChunk>) {
    let mut log = TestLog::new(4, Parameters::default());
    let mut chunks = Vec::new();
    for numbers in [1..6, 6..6, 6..9] {
        let block = log.append_block(
            START_UNIX_MS + numbers.end,
            &sign_transfers(&log.network, numbers),
        );
        chunks.extend(split_block(&block, 2));
    }
    (log, chunks)
}

/// Returns the sequence number and amount of each transfer.
fn verify_chunks(
    log: &TestLog,
    from_height: u64,
    chunks: &[BlockChunk],
) -> Result<Vec<(u64, u64)>, ChainError> {
    let mut chain = ChainVerifier::new(log.network, log.verifier.clone(), Height(from_height));
    let mut transfers = Vec::new();
    for chunk in chunks {
        if let Some(block) = chain.handle_chunk(chunk.clone())? {
            transfers.extend(
                block
                    .iter()
                    .map(|(sequence, transfer)| (sequence, transfer.get_amount())),
            );
        }
    }
    Ok(transfers)
}

#[test]
fn honest_stream_yields_gapless_sequence_numbers() {
    let (log, chunks) = create_chunks();
    assert_eq!(
        verify_chunks(&log, 1, &chunks),
        Ok((1..9).map(|number| (number, number)).collect())
    );
    assert_eq!(
        verify_chunks(&log, 3, &chunks[4..]),
        Ok(vec![(6, 6), (7, 7), (8, 8)])
    );
}

#[test]
fn dropped_or_repeated_chunk_is_refused() {
    let (log, chunks) = create_chunks();
    for index in 0..chunks.len() - 1 {
        let dropped = [&chunks[..index], &chunks[index + 1..]].concat();
        assert!(verify_chunks(&log, 1, &dropped).is_err(), "dropped {index}");
        let repeated = [&chunks[..=index], &chunks[index..]].concat();
        assert!(
            verify_chunks(&log, 1, &repeated).is_err(),
            "repeated {index}"
        );
    }
}

#[test]
fn substituted_empty_or_oversized_chunk_is_refused() {
    let (log, mut chunks) = create_chunks();
    chunks[0].transfers = chunks[1].transfers.clone();
    assert_eq!(
        verify_chunks(&log, 1, &chunks),
        Err(ProofError::WrongTransfers(Height(1)).into())
    );
    let oversized = sign_transfers(&log.network, 1..7)
        .iter()
        .map(|transfer| transfer.to_ref())
        .collect();
    for transfers in [TransferList::default(), oversized] {
        chunks[0].transfers = transfers;
        assert_eq!(
            verify_chunks(&log, 1, &chunks),
            Err(ChainError::WrongChunk(Height(1)))
        );
    }
}

#[test]
fn header_needs_a_certificate_and_the_previous_link() {
    let alterations: [fn(&mut LogHeader); 2] = [
        |header| header.previous.0[0] ^= 1,
        |header| header.first_sequence += 1,
    ];
    for alter in alterations {
        let (log, mut chunks) = create_chunks();
        alter(&mut chunks[3].certified.header);
        assert_eq!(
            verify_chunks(&log, 1, &chunks),
            Err(ProofError::InvalidCertificate(Height(2)).into())
        );
        chunks[3].certified = log.certify(chunks[3].certified.header);
        assert_eq!(
            verify_chunks(&log, 1, &chunks),
            Err(ChainError::BrokenChain(Height(2)))
        );
    }
}

#[test]
fn block_of_several_subtrees_is_verified_to_its_last_transfer() {
    let mut log = TestLog::new(4, Parameters::default());
    let transfers = sign_transfers(&log.network, 0..3074);
    let block = log.append_block(START_UNIX_MS, &transfers[..3073]);
    let mut chunks = split_block(&block, 192);
    assert_eq!(verify_chunks(&log, 1, &chunks).unwrap().len(), 3073);
    chunks.last_mut().unwrap().transfers = TransferList::from_iter([transfers[3073].to_ref()]);
    let expected = ProofError::WrongTransfers(Height(1)).into();
    assert_eq!(verify_chunks(&log, 1, &chunks), Err(expected));
}
