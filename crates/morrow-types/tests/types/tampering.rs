//! A change to any field of a vote, certificate, block, receipt, batch or genesis is refused.
//!
//! The tests change each byte of the encoding, so they also cover a field that is added later.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, Verifier};
use morrow_types::{
    Batch, BatchId, BlockBody, BlockChunk, Certificate, Genesis, HashedBatch, Proposal, Receipt,
    Transfer, TransferList, ValidatorIndex, Vote, encode, hash_lane_indexes,
};

use crate::fixture::{Fixture, create_subjects};

/// Asserts that `is_accepted` holds for `value`, and for no encoding that differs in one bit.
fn check_every_byte<T: BorshSerialize + BorshDeserialize>(
    value: &T,
    is_accepted: impl Fn(&T) -> bool,
) {
    assert!(is_accepted(value));
    let bytes = encode(value);
    let mut decoded_count = 0;
    for (index, mask) in (0..bytes.len()).flat_map(|index| [(index, 1), (index, 0x80)]) {
        let mut changed = bytes.clone();
        changed[index] ^= mask;
        if let Ok(changed) = T::try_from_slice(&changed) {
            decoded_count += 1;
            assert!(!is_accepted(&changed), "byte {index}, mask {mask}");
        }
    }
    assert!(
        decoded_count > bytes.len(),
        "too few changes reach the check"
    );
}

#[test]
fn a_changed_vote_signer_or_network_is_refused() {
    let fixture = Fixture::new();
    for subject in create_subjects(7, 1, Digest([1; 32])) {
        let vote = fixture.sign_vote(1, subject);
        let is_valid = |signer, network, vote: &Vote| {
            let statement = vote.subject.to_vote_statement(&network);
            fixture
                .keys
                .verify_identity(signer, &statement, &vote.shares)
                && fixture.keys.verify_shares(signer, &statement, &vote.shares)
        };
        check_every_byte(&vote, |vote| is_valid(1, fixture.network, vote));
        assert!(!is_valid(2, fixture.network, &vote));
        assert!(!is_valid(1, fixture.get_other_network(), &vote));
    }
}

#[test]
fn a_changed_certificate_is_refused() {
    let fixture = Fixture::new();
    let subjects = create_subjects(7, 1, Digest([1; 32]));
    for subject in subjects {
        let certificate = fixture.certify(subject);
        let is_valid = |c: &Certificate| c.verify(&fixture.network, &fixture.keys);
        check_every_byte(&certificate, is_valid);
        assert!(!certificate.verify(&fixture.get_other_network(), &fixture.keys));
        for other in subjects.into_iter().filter(|other| *other != subject) {
            let signature = certificate.signature;
            assert!(!is_valid(&Certificate {
                subject: other,
                signature
            }));
        }
        let mut changed = certificate.clone();
        changed.signature.seed = changed.signature.seed.xor(Some(changed.signature.vote));
        assert!(!is_valid(&changed));
    }
}

#[test]
fn a_view_has_one_seed_whatever_ends_it() {
    let fixture = Fixture::new();
    let get_seeds = |view, byte| {
        create_subjects(view, 0, Digest([byte; 32])).map(|s| fixture.certify(s).signature.seed)
    };
    let seed = get_seeds(7, 1)[0];
    assert_eq!(get_seeds(7, 2), [seed, seed, seed, None, None, None]);
    assert_ne!(get_seeds(8, 1)[0], seed);
}

#[test]
fn a_changed_receipt_is_refused() {
    let fixture = Fixture::new();
    let receipt = fixture.create_block(6).get_receipt(4).unwrap();
    assert_eq!(receipt.get_sequence(), 104);
    check_every_byte(&receipt, |receipt: &Receipt| {
        receipt.verify(&fixture.network, &fixture.keys).is_ok()
    });
    assert!(
        receipt
            .verify(&fixture.get_other_network(), &fixture.keys)
            .is_err()
    );
}

#[test]
fn a_changed_block_is_refused() {
    let fixture = Fixture::new();
    let block = fixture.create_block(3);
    let chunk = BlockChunk {
        certified: block.certified,
        lane_indexes: block.lane_indexes.clone(),
        first_position: 0,
        transfers: block.body.iter().collect(),
    };
    check_every_byte(&chunk, |chunk| {
        let header = &chunk.certified.header;
        chunk.first_position == 0
            && hash_lane_indexes(&chunk.lane_indexes) == header.lanes_digest
            && BlockBody::from_chunks(header, vec![chunk.transfers.clone()]).is_ok()
            && chunk
                .certified
                .verify(&fixture.network, &fixture.keys)
                .is_ok()
    });
}

#[test]
fn a_block_with_a_missing_repeated_or_moved_transfer_is_refused() {
    let block = Fixture::new().create_block(3);
    let build = |chunks: &[&[u32]]| {
        let to_list = |positions: &&[u32]| -> TransferList {
            positions
                .iter()
                .map(|p| block.body.get(*p).unwrap())
                .collect()
        };
        BlockBody::from_chunks(
            &block.certified.header,
            chunks.iter().map(to_list).collect(),
        )
    };
    let split = build(&[&[0], &[], &[1, 2]]).unwrap();
    assert!((0..4).all(|position| split.get(position) == block.body.get(position)));
    assert_eq!(block.get_receipt(3), None);
    for positions in [&[0, 1][..], &[0, 1, 2, 2], &[0, 2, 1], &[]] {
        assert!(build(&[positions]).is_err());
    }
}

#[test]
fn a_changed_transfer_batch_proposal_or_genesis_is_refused() {
    let fixture = Fixture::new();
    let transfer = fixture.sign_transfer(0);
    check_every_byte(&transfer, |t: &Transfer| {
        t.to_ref().verify(&fixture.network).is_ok()
    });
    assert!(
        transfer
            .to_ref()
            .verify(&fixture.get_other_network())
            .is_err()
    );

    let transfers = fixture.create_block(2).body.iter().collect();
    let parent = BatchId {
        lane: ValidatorIndex(1),
        index: 4,
        digest: Digest([1; 32]),
    };
    let batch = HashedBatch::new(parent, 5, transfers).batch;
    check_every_byte(&*batch, |batch: &Batch| {
        HashedBatch::from_batch(batch).is_some()
    });

    let digest = fixture.create_proposal().compute_digest();
    check_every_byte(&fixture.create_proposal(), |p: &Proposal| {
        p.compute_digest() == digest
    });
    check_every_byte(&fixture.genesis, |g: &Genesis| {
        g.to_network().id == fixture.network.id
    });
}
