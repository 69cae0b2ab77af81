use std::collections::BTreeSet;
use std::sync::Arc;

use morrow_core::Event;
use morrow_core::VotingState;
use morrow_crypto::{Digest, Forger};
use morrow_types::*;

use crate::cluster::{Cluster, to_index, to_member};
use crate::messages::{create_batch, create_child};

fn create_first_proposal(cluster: &Cluster, offset_ms: u64) -> Proposal {
    let (timestamp_ms, network) = (cluster.get_now().unix_ms + offset_ms, cluster.network);
    Proposal {
        version: ProposalVersion::CURRENT,
        view: View(1),
        parent_view: View(0),
        parent: network.id,
        timestamp_ms,
        witnessed_ms: timestamp_ms,
        seed: network.initial_seed,
        cut: Vec::new(),
    }
}

/// Starts all but the first leader and `hostile_count - 1` others. Returns both groups.
fn start_without_leader(count: usize, hostile_count: usize) -> (Cluster, Vec<usize>, Vec<usize>) {
    let mut cluster = Cluster::new(count, Parameters::default());
    let leader = cluster.get_first_leader();
    let (hostile, honest): (Vec<usize>, Vec<usize>) =
        (0..count).partition(|index| (index + count - leader) % count < hostile_count);
    honest.iter().for_each(|index| cluster.start(*index));
    cluster.run_until(|cluster| {
        honest
            .iter()
            .all(|index| cluster.get_status(*index).voting == VotingState::Voting)
    });
    (cluster, hostile, honest)
}

#[test]
fn equivocation_with_an_even_split_certifies_at_most_one_block() {
    for count in [5, 6, 150] {
        let (mut cluster, hostile, honest) = start_without_leader(count, get_fault_count(count));
        let proposals =
            [0, 1].map(|offset_ms| Arc::new(create_first_proposal(&cluster, offset_ms)));
        for (position, &to) in honest.iter().enumerate() {
            let proposal = Arc::clone(&proposals[position % 2]);
            let subject = Subject::Notarize {
                view: View(1),
                proposal: proposal.compute_digest(),
            };
            cluster.inject(
                cluster.get_first_leader(),
                to,
                Message::Propose { rank: 0, proposal },
            );
            for &from in &hostile {
                cluster.inject(from, to, Message::Vote(cluster.sign_vote(from, subject)));
            }
        }
        cluster.run_for(100);
        let is_first_notarize =
            |subject: &Subject| matches!(subject, Subject::Notarize { view: View(1), .. });
        let voted: BTreeSet<Subject> = honest
            .iter()
            .flat_map(|index| cluster.list_votes(*index))
            .filter(is_first_notarize)
            .collect();
        let certified: BTreeSet<Subject> = honest
            .iter()
            .flat_map(|index| cluster.list_certified(*index))
            .filter(is_first_notarize)
            .collect();
        assert_eq!(voted.len(), 2, "n = {count}");
        assert!(certified.len() <= 1, "n = {count}");
    }
}

#[test]
fn certificate_needs_exactly_a_quorum() {
    let mut cluster = Cluster::new(6, Parameters::default());
    cluster.start(0);
    let subject = Subject::Nullify { view: View(1) };
    for from in 1..6 {
        assert_eq!(cluster.list_certified(0), [], "{} votes", from - 1);
        for _ in 0..2 {
            cluster.inject(from, 0, Message::Vote(cluster.sign_vote(from, subject)));
        }
    }
    assert_eq!(cluster.list_certified(0), [subject]);
}

#[test]
fn proposal_with_any_wrong_field_gets_no_vote() {
    let changes: [fn(&mut Proposal); 10] = [
        |_| {},
        |proposal| proposal.version = ProposalVersion::V1,
        |proposal| proposal.version = ProposalVersion::V2,
        |proposal| proposal.version = ProposalVersion::V3,
        |proposal| proposal.witnessed_ms -= 60_000,
        |proposal| proposal.parent = Digest::ZERO,
        |proposal| proposal.parent_view = View(1),
        |proposal| proposal.seed.0[5] ^= 1,
        |proposal| proposal.timestamp_ms += 60_000,
        |proposal| {
            proposal.cut.push(BatchId {
                lane: to_index(0),
                index: 1,
                digest: Digest::ZERO,
            })
        },
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let (mut cluster, hostile, honest) = start_without_leader(4, 1);
        let mut proposal = create_first_proposal(&cluster, 0);
        change(&mut proposal);
        let subject = Subject::Notarize {
            view: View(1),
            proposal: proposal.compute_digest(),
        };
        let message = Message::Propose {
            rank: 0,
            proposal: Arc::new(proposal),
        };
        cluster.inject(hostile[0], honest[0], message.clone());
        cluster.inject(honest[0], honest[1], message);
        cluster.run_for(50);
        assert_eq!(
            cluster.list_votes(honest[0]).contains(&subject),
            number == 0,
            "change {number}"
        );
        assert!(
            !cluster.list_votes(honest[1]).contains(&subject),
            "the sender is not the leader"
        );
    }
}

#[test]
fn no_finalize_vote_after_a_nullify_vote_and_a_restart() {
    let (mut cluster, hostile, honest) = start_without_leader(4, 1);
    let (view, index) = (View(1), honest[0]);
    cluster
        .set_filter(|_, _, message| !matches!(message, Message::Vote(_) | Message::Certificate(_)));
    let proposal = Arc::new(create_first_proposal(&cluster, 0));
    for &to in &honest[1..] {
        cluster.inject(
            hostile[0],
            to,
            Message::Propose {
                rank: 0,
                proposal: Arc::clone(&proposal),
            },
        );
    }
    cluster.run_until(|cluster| {
        cluster
            .list_votes(index)
            .contains(&Subject::Nullify { view })
    });
    let notarization = cluster.certify(Subject::Notarize {
        view,
        proposal: proposal.compute_digest(),
    });
    cluster.inject(hostile[0], index, Message::Certificate(notarization));
    for is_healed in [false, true] {
        if is_healed {
            cluster.heal();
            cluster.run_until(|cluster| cluster.get_status(index).durable_height > Height(4));
        }
        cluster.run_for(2000);
        cluster.cut_power(index);
        cluster.start(index);
        cluster.run_for(3000);
        assert_eq!(cluster.get_status(index).voting, VotingState::Voting);
    }
    assert!(
        !cluster
            .list_votes(index)
            .iter()
            .any(|vote| matches!(vote, Subject::Finalize { view: View(1), .. }))
    );
}

#[test]
fn blocks_finalize_after_validators_hold_different_certificates() {
    let mut cluster = Cluster::new(4, Parameters::default());
    (0..3).for_each(|index| cluster.start(index));
    // Views 1 to 3 get both certificates. Validator i alone holds the notarization of view i + 1.
    cluster.set_filter(|_, _, _| false);
    let mut proposal = create_first_proposal(&cluster, 0);
    for holder in 0..3 {
        proposal.view = View(holder as u64 + 1);
        let view = proposal.view;
        let notarization = cluster.certify(Subject::Notarize {
            view,
            proposal: proposal.compute_digest(),
        });
        let nullification = cluster.certify(Subject::Nullify { view });
        for to in 0..3 {
            let certificate = if to == holder {
                &notarization
            } else {
                &nullification
            };
            cluster.inject(3, to, Message::Certificate(Arc::clone(certificate)));
        }
        cluster.inject(3, holder, Message::Proposal(Arc::new(proposal.clone())));
    }
    cluster.run_for(1000);
    cluster.heal();
    cluster.run_until(|cluster| {
        (0..3).all(|index| cluster.get_status(index).durable_height > Height(1))
    });
    assert!(cluster.get_status(0).view < View(10));
}

#[test]
fn flood_of_distant_votes_costs_no_work_and_early_votes_count() {
    let mut cluster = Cluster::new(7, Parameters::default());
    cluster.start(0);
    let shares = cluster
        .sign_vote(6, Subject::Nullify { view: View(1) })
        .shares;
    for number in 0..100_000_u64 {
        let proposal = morrow_crypto::hash_parts(&[&number.to_le_bytes()]);
        for view in [View(2), View(1_000_000_000 + number)] {
            let vote = Vote {
                subject: Subject::Notarize { view, proposal },
                shares: Arc::clone(&shares),
            };
            cluster.inject(6, 0, Message::Vote(vote));
        }
    }
    assert_eq!(cluster.job_count, 1, "one check of the first conflict");
    assert_eq!(
        Arc::strong_count(&shares),
        4,
        "the first vote, its collector entry and the latest vote"
    );
    let subject = Subject::Nullify { view: View(2) };
    (1..6)
        .for_each(|from| cluster.inject(from, 0, Message::Vote(cluster.sign_vote(from, subject))));
    assert_eq!(cluster.get_status(0).view, View(3));
}

#[test]
fn forged_certificates_cost_one_check_per_penalty_period() {
    let mut cluster = Cluster::new(4, Parameters::default());
    cluster.start(0);
    let genuine = cluster.certify(Subject::Nullify { view: View(1) });
    for view in (2..1000).map(View) {
        let forged = Certificate {
            subject: Subject::Nullify { view },
            signature: genuine.signature,
        };
        cluster.inject(3, 0, Message::Certificate(Arc::new(forged)));
    }
    let status = cluster.get_status(0);
    assert_eq!(
        (cluster.job_count, status.view, status.offenders),
        (1, View(1), vec![to_member(3)])
    );
    cluster.run_for(31_000);
    cluster.inject(3, 0, Message::Certificate(genuine));
    assert_eq!(cluster.get_status(0).view, View(2));
}

#[test]
fn conflicting_votes_leave_evidence_that_survives_a_restart() {
    let mut cluster = Cluster::new(4, Parameters::default());
    cluster.start(0);
    let view = View(1);
    for subject in [
        Subject::Nullify { view },
        Subject::Finalize {
            view,
            proposal: Digest::ZERO,
        },
    ] {
        cluster.inject(2, 0, Message::Vote(cluster.sign_vote(2, subject)));
    }
    cluster.run_for(10);
    cluster.cut_power(0);
    cluster.start(0);
    assert_eq!(
        cluster.get_status(0).peers[2].offenses,
        [Offense::ConflictingVotes]
    );
    let evidence = cluster.nodes[0]
        .process
        .as_ref()
        .unwrap()
        .storage
        .reader
        .read_evidence()
        .unwrap();
    assert_eq!(
        evidence[0].verify(&cluster.network, &cluster.verifier),
        Ok(())
    );
}

#[test]
fn hidden_proposal_and_its_batches_are_fetched_before_the_finalization() {
    let (mut cluster, hostile, honest) = start_without_leader(4, 1);
    let (leader, view, target) = (hostile[0], View(1), honest[2]);
    let parent = create_batch(leader, get_first_index(view), &[]);
    let tip = create_child(parent.id, parent.id.index + 1, &[]);
    let proposal = Arc::new(Proposal {
        cut: vec![tip.id],
        ..create_first_proposal(&cluster, 0)
    });
    let digest = proposal.compute_digest();
    let notarize = Subject::Notarize {
        view,
        proposal: digest,
    };
    for message in [
        Message::Batch(parent),
        Message::Batch(tip),
        Message::Propose { rank: 0, proposal },
    ] {
        for voter in &honest[..2] {
            cluster.inject(leader, *voter, message.clone());
        }
    }
    cluster.run_for(200);
    assert!(!cluster.list_votes(target).contains(&notarize));
    assert!(!cluster.list_certified(target).contains(&notarize));

    cluster.set_filter(|_, _, _| false);
    let finalization = cluster.certify(Subject::Finalize {
        view,
        proposal: digest,
    });
    cluster.inject(leader, target, Message::Certificate(finalization));
    cluster.run_for(20);
    assert!((cluster.list_votes(target).iter()).any(|vote| matches!(vote, Subject::Stored { .. })));
}

#[test]
fn notarization_that_was_overtaken_still_gets_a_finalize_vote() {
    let (mut cluster, hostile, honest) = start_without_leader(4, 1);
    cluster.set_filter(|_, _, _| false);
    let (view, proposal) = (View(1), Digest([1; 32]));
    for subject in [
        Subject::Nullify { view: View(2) },
        Subject::Notarize { view, proposal },
    ] {
        cluster.inject(
            hostile[0],
            honest[0],
            Message::Certificate(cluster.certify(subject)),
        );
        cluster.run_for(10);
    }
    assert_eq!(cluster.get_status(honest[0]).view, View(3));
    assert!(
        cluster
            .list_votes(honest[0])
            .contains(&Subject::Finalize { view, proposal })
    );
}

#[test]
fn routine_finalization_waits_for_the_stored_vote_for_at_most_half_a_delay_bound() {
    // The stored vote follows the finalization by one sequencing job.
    for (job_ms, expects_stored_vote) in [(30, true), (80, false)] {
        let mut cluster = Cluster::start_all(4);
        cluster.run_until(|cluster| cluster.get_status(0).durable_height >= Height(3));
        cluster.job_duration = std::time::Duration::from_millis(job_ms);
        let view = cluster.get_status(0).view;
        let is_finalize = |subject: &Subject| {
            matches!(subject, Subject::Finalize { .. }) && subject.get_view() == Some(view)
        };
        cluster.run_until(|cluster| cluster.list_certified(0).iter().any(is_finalize));
        let is_forwarded = |cluster: &Cluster| {
            cluster.sent.iter().any(|(from, _, message)| {
                *from == 0 && matches!(message, Message::Certificate(c) if is_finalize(&c.subject))
            })
        };
        let vote_count = cluster.list_votes(0).len();
        cluster.run_for(25);
        assert!(!is_forwarded(&cluster));
        cluster.run_for(if expects_stored_vote { 10 } else { 30 });
        assert!(is_forwarded(&cluster));
        let has_stored_vote = cluster.list_votes(0).len() > vote_count;
        assert_eq!(has_stored_vote, expects_stored_vote);
    }
}

#[test]
fn finalization_that_ends_a_guard_is_forwarded_at_once() {
    let mut cluster = Cluster::new(7, Parameters::default());
    cluster.start(0);
    let (view, proposal) = (View(1), Digest([1; 32]));
    let subjects = [
        Subject::Notarize { view, proposal },
        Subject::Nullify { view: View(2) },
        Subject::Nullify { view: View(3) },
        Subject::Nullify { view: View(4) },
        Subject::Finalize { view, proposal },
    ];
    for subject in subjects {
        let message = Message::Certificate(cluster.certify(subject));
        cluster.inject(1, 0, message.clone());
        cluster.run_for(10);
        assert!(cluster.sent.contains(&(0, None, message)), "{subject:?}");
    }
}

#[test]
fn invalid_share_for_an_invented_subject_is_attributed() {
    assert!(is_invalid_share_attributed(0));
    assert!(is_invalid_share_attributed(3));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_invalid_share_beyond_the_budget_is_attributed() {
    assert!(is_invalid_share_attributed(5), "known issue");
}

/// The share is for an invented subject, and follows `valid_count` valid votes for others.
fn is_invalid_share_attributed(valid_count: u64) -> bool {
    let (mut cluster, hostile, honest) = start_without_leader(4, 1);
    let create_subject = |index| Subject::Notarize {
        view: View(1 + index),
        proposal: Digest::ZERO,
    };
    for subject in (0..valid_count).map(create_subject) {
        let vote = cluster.sign_vote(hostile[0], subject);
        cluster.inject(hostile[0], honest[0], Message::Vote(vote));
    }
    let subject = create_subject(valid_count);
    let statement = subject.to_vote_statement(&cluster.network);
    let shares = cluster.nodes[hostile[0]]
        .signer
        .sign_garbage(&statement, 0)
        .into();
    cluster.inject(
        hostile[0],
        honest[0],
        Message::Vote(Vote { subject, shares }),
    );
    cluster.run_until(|cluster| cluster.get_status(honest[0]).view > View(12 + valid_count));
    let is_blame = |event: &Event| {
        matches!(
            event,
            Event::Offense {
                offense: Offense::InvalidShare,
                ..
            }
        )
    };
    cluster.nodes[honest[0]].events.iter().any(is_blame)
}
