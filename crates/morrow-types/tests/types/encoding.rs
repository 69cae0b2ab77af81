//! The canonical encoding: one byte string per value, within the channels' limits.

use std::sync::Arc;

use borsh::BorshDeserialize;
use morrow_crypto::Digest;
use morrow_types::{
    BatchId, BlockChunk, HashedBatch, Height, MAX_CHUNK_BYTES, MAX_MEMO_BYTES, MAX_TRANSFER_BYTES,
    MAX_VALIDATORS, Message, Progress, Proposal, Receipt, Report, RestartAnswer, Transfer,
    TransferFields, TransferList, ValidatorIndex, View, encode,
};

use crate::fixture::{Fixture, create_account, create_fields, create_subjects};

fn create_chunk(fixture: &Fixture, lane_count: usize, transfers: TransferList) -> Message {
    Message::BlockChunk(Arc::new(BlockChunk {
        certified: fixture.create_block(0).certified,
        lane_indexes: vec![1; lane_count],
        first_position: 0,
        transfers,
    }))
}

fn create_messages(fixture: &Fixture) -> Vec<Message> {
    let subject = create_subjects(7, 1, Digest([1; 32]))[0];
    let transfers: TransferList = fixture.create_block(2).body.iter().collect();
    let batch = HashedBatch::new(
        BatchId::create_root(ValidatorIndex(1)),
        2,
        transfers.clone(),
    )
    .batch;
    vec![
        Message::Heartbeat(Progress::default()),
        Message::Proposal(Arc::new(fixture.create_proposal())),
        Message::Vote(fixture.sign_vote(0, subject)),
        Message::Certificate(Arc::new(fixture.certify(subject))),
        Message::GetBatch {
            id: batch.id,
            base_index: batch.id.index,
        },
        Message::GetReports,
        Message::Report(Arc::new(Report {
            number: Some(3),
            held: vec![batch.id],
            available: vec![batch.id],
            compact: None,
        })),
        Message::Batch(batch),
        create_chunk(fixture, 4, transfers),
        Message::BlockUnavailable {
            height: Height(3),
            held_height: Height(1),
            last_height: Height(4),
        },
        Message::HealthAnswer {
            claim: Arc::default(),
            query_run_id: [2; 16],
            query_sent_at_ns: 5,
        },
        Message::DuplicateInstanceProof {
            run_id: [2; 16],
            shares: fixture.sign_vote(0, subject).shares,
        },
        Message::RestartAnswer(Arc::new(RestartAnswer {
            nonce: [1; 16],
            is_recovering: true,
            certificate: Some(Arc::new(fixture.certify(subject))),
            vote: Some(fixture.sign_vote(0, subject)),
        })),
    ]
}

#[test]
fn a_message_decodes_from_its_own_bytes_only() {
    for message in create_messages(&Fixture::new()) {
        let bytes = encode(&message);
        assert_eq!(Message::try_from_slice(&bytes).unwrap(), message);
        assert!(Message::try_from_slice(&[&bytes[..], &[0]].concat()).is_err());
        for index in 0..bytes.len() {
            assert!(Message::try_from_slice(&bytes[..index]).is_err());
            let mut changed = bytes.clone();
            changed[index] ^= 2;
            if let Ok(decoded) = Message::try_from_slice(&changed) {
                assert_eq!(encode(&decoded), changed);
            }
        }
    }
}

#[test]
fn a_length_prefix_of_4_gib_is_an_error() {
    let fixture = Fixture::new();
    assert!(Transfer::try_from_slice(&[0xff; 200]).is_err());
    assert!(TransferList::try_from_slice(&[0xff; 200]).is_err());
    let path_prefix = encode(&(fixture.create_block(0).certified, 0u32, u32::MAX));
    assert!(Receipt::try_from_slice(&path_prefix).is_err());
}

#[test]
fn the_largest_chunk_and_proposal_fit_their_channels() {
    let fixture = Fixture::new();
    let sign = |length| {
        let memo = vec![0; length];
        let fields = TransferFields {
            memo,
            ..create_fields(0)
        };
        fields.sign(&fixture.network, &create_account()).unwrap()
    };
    let mut transfers = vec![sign(MAX_MEMO_BYTES); MAX_CHUNK_BYTES / MAX_TRANSFER_BYTES];
    transfers.push(sign(
        MAX_CHUNK_BYTES % MAX_TRANSFER_BYTES + MAX_MEMO_BYTES - MAX_TRANSFER_BYTES,
    ));
    let transfers: TransferList = transfers.iter().map(Transfer::to_ref).collect();
    assert_eq!(transfers.as_bytes().len(), MAX_CHUNK_BYTES);
    let proposal = fixture.create_proposal();
    let cut = proposal.cut.repeat(MAX_VALIDATORS);
    for message in [
        create_chunk(&fixture, MAX_VALIDATORS, transfers),
        Message::Proposal(Arc::new(Proposal { cut, ..proposal })),
    ] {
        assert!(encode(&message).len() <= message.get_channel().get_max_message_bytes());
    }
}

#[test]
fn the_signed_bytes_of_a_vote_name_kind_network_epoch_and_subject() {
    let network = Fixture::new().network;
    let statement = create_subjects(7, 0, Digest::ZERO)[1].to_vote_statement(&network);
    let build = |kind: &[u8], subject: &[u8]| {
        [&[14, 0, 0, 0], kind, &network.id.0, &[0; 8], subject].concat()
    };
    assert_eq!(
        statement.vote,
        build(b"morrow/v1/vote", &[1, 7, 0, 0, 0, 0, 0, 0, 0])
    );
    assert_eq!(
        statement.seed,
        Some(build(b"morrow/v1/seed", &encode(&View(7))))
    );
}
