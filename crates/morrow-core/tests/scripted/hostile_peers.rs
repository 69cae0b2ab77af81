//! False claims, false answers, floods and oversized batches from peers.

use std::sync::Arc;

use morrow_crypto::{Model, PublicKey, hash_parts};
use morrow_types::*;

use crate::cluster::{Cluster, to_member};
use crate::messages::create_batch;

/// Returns validators 1 to 3 after they have ordered one block of three transfers, and then more.
fn start_with_history() -> (Cluster, Vec<Transfer>, Height) {
    let mut cluster = Cluster::new(4, Parameters::default());
    (1..4).for_each(|index| cluster.start(index));
    let transfers: Vec<Transfer> = (0..3).map(|_| cluster.create_transfer()).collect();
    let tickets: Vec<_> = transfers.iter().map(|t| cluster.submit(1, t)).collect();
    let header = cluster.wait_for_receipt(tickets[2]).certified.header;
    assert_eq!(header.transfer_count, 3);
    cluster.run_until(|cluster| cluster.get_status(1).durable_height > header.height.plus(8));
    (cluster, transfers, header.height)
}

fn wait_for_catch_up(cluster: &mut Cluster) {
    cluster.run_until(|cluster| {
        let status = cluster.get_status(0);
        status.is_caught_up && status.missing_block_count == 0 && status.durable_height > Height(8)
    });
    cluster.run_for(100);
}

#[test]
fn peer_that_claims_any_height_and_goes_silent_does_not_move_the_target() {
    let (mut cluster, expected, _) = start_with_history();
    cluster.cut_power(3);
    cluster.start(0);
    for claim in [u64::MAX, 1_000, 1] {
        let progress = Progress {
            view: View(claim),
            finalized_view: View(claim),
            durable_height: Height(claim),
        };
        cluster.inject(3, 0, Message::Heartbeat(progress));
        cluster.run_for(15);
        assert!(cluster.get_status(0).network_height <= cluster.get_status(1).durable_height);
    }
    wait_for_catch_up(&mut cluster);
    assert_eq!(cluster.read_log(0), expected);
}

#[test]
fn gapped_or_wrongly_certified_chunk_is_dropped_and_requested_elsewhere() {
    let changes: [fn(&mut BlockChunk, &BlockChunk); 4] = [
        |chunk, _| chunk.transfers = chunk.transfers.iter().step_by(2).collect(),
        |chunk, _| {
            chunk.first_position = 1;
            chunk.transfers = chunk.transfers.iter().skip(1).collect();
        },
        |chunk, next| chunk.certified.certificate = next.certified.certificate,
        |chunk, next| *chunk = next.clone(),
    ];
    for change in changes {
        let (mut cluster, expected, height) = start_with_history();
        let reader = &cluster.nodes[1].process.as_ref().unwrap().storage.reader;
        let [mut chunk, next] =
            [height, height.plus(1)].map(|height| reader.read_chunk(height, 0).unwrap().unwrap());
        change(&mut chunk, &next);
        let list_asked = |cluster: &Cluster| -> Vec<usize> {
            let requests = cluster.sent.iter().filter(|(from, _, message)| {
                *from == 0 && matches!(message, Message::GetBlock { height: h, .. } if *h == height)
            });
            requests.filter_map(|(_, to, _)| *to).collect()
        };
        cluster.start(0);
        cluster.run_until(|cluster| !list_asked(cluster).is_empty());
        let hostile = list_asked(&cluster)[0];
        cluster.set_filter(move |from, _, message| {
            from != hostile || !matches!(message, Message::BlockChunk(_))
        });
        cluster.inject(hostile, 0, Message::BlockChunk(Arc::new(chunk)));
        wait_for_catch_up(&mut cluster);
        assert_eq!(cluster.read_log(0), expected);
        assert!(list_asked(&cluster).iter().any(|peer| *peer != hostile));
    }
}

#[test]
fn million_early_messages_from_49_peers_are_capped_and_honest_early_votes_count() {
    const HOSTILE: std::ops::Range<usize> = 101..150;
    let mut cluster = Cluster::new(150, Parameters::default());
    cluster.start(0);
    let honest_subject = Subject::Nullify { view: View(2) };
    let signature = cluster.certify(honest_subject).signature;
    for from in HOSTILE {
        let shares = cluster.sign_vote(from, honest_subject).shares;
        let (mut proposals, mut certificates) = (Vec::new(), Vec::new());
        for number in 0..3_500_u64 {
            let digest = hash_parts(&[&number.to_le_bytes()]);
            for view in [View(2), View(1_000_000_001 + number)] {
                let subject = Subject::Notarize {
                    view,
                    proposal: digest,
                };
                let vote = Vote {
                    subject,
                    shares: Arc::clone(&shares),
                };
                let certificate = Arc::new(Certificate { subject, signature });
                let proposal = Arc::new(Proposal {
                    version: ProposalVersion::CURRENT,
                    view,
                    parent_view: View(1),
                    parent: digest,
                    timestamp_ms: cluster.get_now().unix_ms,
                    witnessed_ms: cluster.get_now().unix_ms,
                    seed: cluster.network.initial_seed,
                    cut: Vec::new(),
                });
                certificates.push(Arc::downgrade(&certificate));
                proposals.push(Arc::downgrade(&proposal));
                cluster.inject(from, 0, Message::Vote(vote));
                cluster.inject(from, 0, Message::Certificate(certificate));
                cluster.inject(from, 0, Message::Propose { rank: 0, proposal });
            }
        }
        let retained_count = Arc::strong_count(&shares) - 1
            + proposals
                .iter()
                .filter(|weak| weak.strong_count() > 0)
                .count()
            + certificates
                .iter()
                .filter(|weak| weak.strong_count() > 0)
                .count();
        assert!(retained_count <= 8, "{retained_count} of 21,000 messages");
    }
    assert!(
        cluster.job_count <= 4 * HOSTILE.len(),
        "{}",
        cluster.job_count
    );
    assert_eq!(cluster.get_status(0).view, View(1));

    // The quorum of 101 needs every honest vote, that of validator 0 included.
    for from in 1..HOSTILE.start {
        cluster.inject(
            from,
            0,
            Message::Vote(cluster.sign_vote(from, honest_subject)),
        );
    }
    let nullification = cluster.certify(Subject::Nullify { view: View(1) });
    cluster.inject(1, 0, Message::Certificate(nullification));
    // Validator 0 votes only after the restart protocol.
    for from in 1..HOSTILE.start {
        let answer = RestartAnswer {
            nonce: find_restart_nonce(&cluster),
            is_recovering: false,
            certificate: None,
            vote: None,
        };
        cluster.inject(from, 0, Message::RestartAnswer(Arc::new(answer)));
    }
    cluster.run_until(|cluster| cluster.list_certified(0).contains(&honest_subject));
}

fn find_restart_nonce(cluster: &Cluster) -> [u8; 16] {
    let mut nonces = cluster.sent.iter().filter_map(|entry| match entry.2 {
        Message::RestartQuery { nonce } => Some(nonce),
        _ => None,
    });
    nonces.next().unwrap()
}

/// Sends `transfers` as a batch of the absent validator 3. Returns the log and the offenders.
fn offer_batch(mut cluster: Cluster, transfers: &[Transfer]) -> (Vec<Transfer>, Vec<MemberId>) {
    let batch = create_batch(3, 1, transfers);
    for index in 0..3 {
        cluster.start(index);
        cluster.inject(3, index, Message::Batch(Arc::clone(&batch)));
    }
    cluster.run_for(8_000);
    (cluster.read_log(0), cluster.get_status(0).offenders)
}

#[test]
fn largest_batch_is_ordered_and_one_more_byte_is_refused() {
    const TRANSFER_BYTES: usize = 4096;
    for excess_bytes in [0, 1] {
        let mut cluster = Cluster::new(4, Parameters::default());
        let create_transfer = |index| {
            let length = TRANSFER_BYTES + if index == 0 { excess_bytes } else { 0 };
            let fields = TransferFields {
                memo: vec![0; length - (MAX_TRANSFER_BYTES - MAX_MEMO_BYTES)],
                ..cluster.create_fields()
            };
            cluster.sign_transfer(&fields)
        };
        let transfers: Vec<_> = (0..MAX_BATCH_BYTES / TRANSFER_BYTES)
            .map(create_transfer)
            .collect();
        let expected = match excess_bytes {
            0 => (transfers.clone(), vec![]),
            _ => (vec![], vec![to_member(3)]),
        };
        assert!(offer_batch(cluster, &transfers) == expected);
    }
}

#[test]
fn batch_with_a_transfer_from_the_zero_key_is_refused() {
    for (sender, is_valid) in [
        (Model::derive_public_key(2), true),
        (PublicKey([0; 32]), false),
    ] {
        let mut cluster = Cluster::new(4, Parameters::default());
        let fields = TransferFields {
            sender,
            ..cluster.create_fields()
        };
        let transfers = [cluster.create_transfer(), cluster.sign_transfer(&fields)];
        let (log, offenders) = offer_batch(cluster, &transfers);
        assert_eq!(
            (!log.is_empty(), offenders.is_empty()),
            (is_valid, is_valid)
        );
    }
}

/// Returns the number of jobs of a run in which validators 5 and 6 may vote for random digests.
fn count_jobs_with_invented_subjects(is_attacked: bool) -> usize {
    let mut cluster = Cluster::new(7, Parameters::default());
    (0..5).for_each(|index| cluster.start(index));
    cluster.run_for(3500);
    let first_view = cluster.get_status(0).view;
    for (signer, view) in
        (0..8).flat_map(|offset| [5, 6].map(|signer| (signer, first_view.plus(offset))))
    {
        let proposal = morrow_crypto::Digest([signer as u8; 32]);
        let endorsements = (0..3).map(|rank| Subject::Endorse {
            view,
            rank,
            proposal,
        });
        for subject in endorsements
            .chain([Subject::Finalize { view, proposal }])
            .filter(|_| is_attacked)
        {
            cluster.inject(signer, 0, Message::Vote(cluster.sign_vote(signer, subject)));
        }
        // Validator 0 finds the signer active in both runs.
        cluster.inject(signer, 0, Message::Ready(View(0)));
    }
    cluster.run_for(20_000);
    cluster.job_count
}

#[test]
fn votes_for_invented_subjects_start_four_jobs_for_each_signer() {
    assert_eq!(
        count_jobs_with_invented_subjects(true),
        count_jobs_with_invented_subjects(false) + 2 * 4
    );
}
