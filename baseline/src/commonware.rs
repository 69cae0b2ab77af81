//! One notarize round on Commonware's threshold scheme with a seed, signatures in G1.
//!
//! Its batcher is private, so `run_round` makes the same scheme calls at the same points: optimistic
//! assembly at each possible quorum, then plain assembly from verified votes.

use std::time::Duration;

use anyhow::ensure;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    simplex::{
        scheme::bls12381_threshold::vrf,
        types::{Notarize, Proposal, Subject},
    },
    types::{Epoch, Round, View},
};
use commonware_cryptography::{
    bls12381::primitives::variant::MinSig,
    certificate::{Scheme as _, Verifier as _, mocks::Fixture},
    ed25519::PublicKey,
    sha256::Digest,
};
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use morrow_crypto::benchmark::{VoteKind, measure_cpu_time};
use rand::seq::SliceRandom;

type Scheme = vrf::Scheme<PublicKey, MinSig>;
type Vote = Notarize<Scheme, Digest>;

pub struct Commonware {
    fixture: Fixture<Scheme>,
    quorum: usize,
}

fn create_proposal(view: u64) -> Proposal<Digest> {
    let round = Round::new(Epoch::new(0), View::new(view));
    Proposal::new(
        round,
        View::new(0),
        Digest::from(rand::random::<[u8; 32]>()),
    )
}

impl Commonware {
    pub fn new(validator_count: u16, quorum: usize) -> Self {
        let fixture =
            vrf::fixture::<MinSig, _>(&mut rand::rng(), b"baseline", validator_count.into());
        Self { fixture, quorum }
    }

    /// Times votes of `kinds`, in that order, from their bytes to the certificate.
    pub fn measure_round(&self, view: u64, kinds: &[VoteKind]) -> anyhow::Result<Duration> {
        let (proposal, other_proposal) =
            (create_proposal(2 * view + 1), create_proposal(2 * view + 2));
        let mut signers: Vec<_> = self.fixture.schemes.iter().collect();
        signers.shuffle(&mut rand::rng());
        let votes: Vec<_> = (signers.into_iter().zip(kinds))
            .map(|(signer, &kind)| {
                // Shares over another view are well-formed, and both are wrong for this one.
                let signed = if kind == VoteKind::Valid {
                    &proposal
                } else {
                    &other_proposal
                };
                let vote =
                    Vote::sign(signer, signed.clone()).expect("every fixture scheme has a share");
                Vote {
                    proposal: proposal.clone(),
                    ..vote
                }
                .encode()
            })
            .collect();
        let subject = Subject::Notarize {
            proposal: &proposal,
        };
        let votes = votes
            .iter()
            .map(|bytes| Vote::decode(bytes.clone()).expect("the vote was just encoded"));
        let (certificate, cpu_time) = measure_cpu_time(|| self.run_round(&proposal, votes));
        let verifier = &self.fixture.verifier;
        ensure!(
            certificate.is_some_and(|certificate| verifier.verify_certificate(
                &mut rand::rng(),
                subject,
                &certificate,
                &Sequential
            )),
            "Commonware produced no valid certificate"
        );
        Ok(cpu_time)
    }

    fn run_round(
        &self,
        proposal: &Proposal<Digest>,
        votes: impl Iterator<Item = Vote>,
    ) -> Option<vrf::Certificate<MinSig>> {
        let scheme = &self.fixture.verifier;
        let (mut pending, mut verified) = (Vec::new(), Vec::new());
        for vote in votes {
            pending.push(vote.attestation);
            if pending.len() + verified.len() < self.quorum {
                continue;
            }
            let subject = Subject::Notarize { proposal };
            match scheme.optimistic_assemble(
                &mut rand::rng(),
                subject,
                std::mem::take(&mut pending),
                &verified,
                &Sequential,
            ) {
                Ok(certificate) => return Some(certificate),
                Err(verification) => verified.extend(verification.verified),
            }
            if verified.len() >= self.quorum {
                return scheme
                    .assemble(non_empty![@verified.into_iter()], &Sequential)
                    .ok();
            }
        }
        None
    }
}
