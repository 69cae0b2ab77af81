//! Evidence proves real offenses, and nobody can build it against an honest validator.

use std::sync::Arc;

use morrow_crypto::{Digest, Forger, SignedShares};
use morrow_types::{Evidence, EvidenceError, Subject, ValidatorIndex, Vote};

use crate::fixture::{Fixture, create_subjects};

const ACCUSED: ValidatorIndex = ValidatorIndex(1);

fn accuse_of_conflict(signer: ValidatorIndex, first: &Vote, second: &Vote) -> Evidence {
    let (first, second) = (first.clone(), second.clone());
    Evidence::ConflictingVotes {
        signer,
        first,
        second,
    }
}

#[test]
fn exactly_the_forbidden_pairs_of_votes_are_evidence() {
    let fixture = Fixture::new();
    let sign = |view, rank, byte| {
        create_subjects(view, rank, Digest([byte; 32])).map(|s| fixture.sign_vote(1, s))
    };
    let find_conflicts = |others: [Vote; 6]| {
        let mut pairs = Vec::new();
        for first in &sign(7, 0, 1) {
            for second in &others {
                let evidence = accuse_of_conflict(ACCUSED, first, second);
                match evidence.verify(&fixture.network, &fixture.keys) {
                    Ok(()) => {
                        pairs.push([first, second].map(|v| v.subject.get_kind_name()).join(" "))
                    }
                    Err(error) => assert_eq!(error, EvidenceError::NoConflict(ACCUSED)),
                }
            }
        }
        pairs.join(", ")
    };
    assert_eq!(find_conflicts(sign(8, 0, 2)), "");
    assert_eq!(
        find_conflicts(sign(7, 0, 1)),
        "nullify finalize, finalize nullify"
    );
    let other_digest = "notarize notarize, nullify finalize, finalize nullify, finalize finalize";
    assert_eq!(
        find_conflicts(sign(7, 1, 2)),
        format!("{other_digest}, stored stored")
    );
    assert_eq!(
        find_conflicts(sign(7, 0, 2)),
        format!("{other_digest}, endorse endorse, stored stored")
    );
}

#[test]
fn an_invalid_share_is_evidence_against_its_signer_on_its_network_only() {
    let fixture = Fixture::new();
    let subject = create_subjects(7, 0, Digest::ZERO)[0];
    let statement = subject.to_vote_statement(&fixture.network);
    let forger = &fixture.signers[1];
    for shares in [
        forger.sign_with_offsets(&statement, 1, 0),
        forger.sign_with_offsets(&statement, 0, 1),
        forger.sign_with_offsets(&statement, 1, -1),
        forger.sign_garbage(&statement, 0),
    ] {
        let vote = Vote {
            subject,
            shares: Arc::new(shares),
        };
        let verify = |signer, network| {
            let vote = vote.clone();
            Evidence::InvalidShare { signer, vote }.verify(&network, &fixture.keys)
        };
        assert_eq!(verify(ACCUSED, fixture.network), Ok(()));
        assert!(verify(ACCUSED, fixture.get_other_network()).is_err());
        for signer in [0, 4, u16::MAX].map(ValidatorIndex) {
            assert_eq!(
                verify(signer, fixture.network),
                Err(EvidenceError::NotSigned(signer))
            );
        }
    }
}

/// Returns what an accuser can assemble from `votes`: any subject with any mix of their fields.
fn recombine_votes(subjects: &[Subject], votes: &[Vote]) -> Vec<Vote> {
    let mut all_shares = Vec::new();
    for base in votes.iter().map(|vote| &*vote.shares) {
        all_shares.push(SignedShares {
            seed: None,
            ..*base
        });
        all_shares.push(SignedShares {
            seed: Some(base.vote),
            ..*base
        });
        for other in votes.iter().map(|vote| &*vote.shares) {
            all_shares.extend([
                SignedShares {
                    vote: other.vote,
                    ..*base
                },
                SignedShares {
                    seed: other.seed,
                    ..*base
                },
                SignedShares {
                    proof: other.proof,
                    ..*base
                },
                SignedShares {
                    identity: other.identity,
                    ..*base
                },
            ]);
        }
    }
    let mut forged = Vec::new();
    for shares in all_shares.into_iter().map(Arc::new) {
        forged.extend(subjects.iter().map(|&subject| Vote {
            subject,
            shares: shares.clone(),
        }));
    }
    forged
}

#[test]
fn recombined_votes_cannot_frame_an_honest_validator() {
    let fixture = Fixture::new();
    let [own, other] = [1, 2].map(|byte| create_subjects(7, 0, Digest([byte; 32])));
    let honest = [own[0], own[2], own[3], own[5]].map(|subject| fixture.sign_vote(1, subject));
    let elsewhere = other[0].to_vote_statement(&fixture.get_other_network());
    let mut known = honest.to_vec();
    known.push(fixture.sign_vote(1, create_subjects(8, 0, Digest::ZERO)[1]));
    known.push(fixture.sign_vote(0, other[0]));
    known.push(Vote {
        subject: other[0],
        shares: Arc::new(morrow_crypto::Signer::sign(&fixture.signers[1], &elsewhere)),
    });
    for vote in recombine_votes(&[own, other].concat(), &known) {
        let conflicting = honest
            .iter()
            .filter(|h| h.subject.conflicts_with(&vote.subject));
        let mut accusations: Vec<_> = conflicting
            .map(|h| accuse_of_conflict(ACCUSED, h, &vote))
            .collect();
        accusations.push(Evidence::InvalidShare {
            signer: ACCUSED,
            vote,
        });
        for evidence in accusations {
            assert!(
                evidence.verify(&fixture.network, &fixture.keys).is_err(),
                "{evidence:?}"
            );
        }
    }
}

#[test]
fn a_validators_share_without_its_identity_signature_proves_nothing() {
    let fixture = Fixture::new();
    let [_, nullify, finalize, ..] = create_subjects(7, 0, Digest::ZERO);
    // A quorum can interpolate any share, but can sign it only with its own identity keys.
    let mut forged = fixture.sign_vote(1, finalize);
    let statement = finalize.to_vote_statement(&fixture.network);
    forged.shares = Arc::new(fixture.signers[0].sign_bytes(&statement, (*forged.shares).clone()));
    let evidence = accuse_of_conflict(ACCUSED, &fixture.sign_vote(1, nullify), &forged);
    let result = evidence.verify(&fixture.network, &fixture.keys);
    assert_eq!(result, Err(EvidenceError::NotSigned(ACCUSED)));
}
