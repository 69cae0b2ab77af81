//! The result of a ceremony, and its audit by anyone who has the files.

use morrow_crypto::{Digest, ShareCollector, Statement, Verifier};
use morrow_types::{GENESIS_FORMAT_VERSION, Genesis, KeyOrigin, Member, encode};

use crate::roster::Purpose;
use crate::secret::draw_secret_bytes;
use crate::transcript::find_dealings;
use crate::{MessageSet, Roster, TranscriptError};

/// A reason why a genesis is not the result of the ceremony in a message set.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum AuditError {
    #[error("the files hold no transcript with a quorum of signatures and seed shares")]
    Incomplete,
    #[error("the signed transcript is invalid: {0}")]
    Transcript(#[from] TranscriptError),
    #[error("the ceremony produced network {expected}, but the genesis defines network {actual}")]
    Mismatch { expected: Digest, actual: Digest },
}

impl Roster {
    /// Returns what members sign with their shares of the decided `transcript`.
    pub(crate) fn get_final_statement(&self, transcript: &Digest) -> Statement {
        let vote = match self.purpose {
            Purpose::Genesis(_) => Genesis::get_initial_seed_message(transcript),
            // A seed that is known before the handover would let members choose among attempts.
            Purpose::Change(_) => encode(&("morrow/v1/key-confirmation", transcript)),
        };
        Statement { vote, seed: None }
    }
}

impl MessageSet {
    /// Returns the genesis once a quorum has signed one transcript and released its seed shares.
    pub fn build_genesis(&self) -> Option<Genesis> {
        let digest = self.get_decision()?.transcript;
        let (received, roster) = (&self.transcripts[&digest], self.roster.get_file()?);
        let mut collector = ShareCollector::new(
            self.roster.get_final_statement(&digest),
            self.roster.get_quorum(),
        );
        for (member, shares) in &self.get_validation().seed_shares {
            collector.add(member.0, shares.clone(), false);
        }
        let job = collector.take_job(*draw_secret_bytes())?;
        let outcome = received.get_key_set(&self.roster).ok()?.check_shares(job);
        let validators = roster.members.iter().map(|card| Member {
            name: card.name.clone(),
            identity: card.identity,
        });
        let genesis = Genesis {
            format_version: GENESIS_FORMAT_VERSION,
            key_origin: KeyOrigin::Ceremony,
            transcript: digest,
            parameters: roster.parameters,
            validators: validators.collect(),
            threshold: received.transcript.key.clone(),
            initial_seed: collector.complete(outcome).combined?.vote,
            lanes: None,
            trust: Vec::new(),
            generations: Vec::new(),
        };
        Some(genesis.with_lanes(roster.lanes.clone()))
    }

    /// Repeats every public check, relying on no review, and returns the number of dealers.
    pub fn audit_genesis(&self, genesis: &Genesis) -> Result<usize, AuditError> {
        let expected = self.build_genesis().ok_or(AuditError::Incomplete)?;
        if expected != *genesis {
            return Err(AuditError::Mismatch {
                expected: expected.to_network().id,
                actual: genesis.to_network().id,
            });
        }
        let received = &self.transcripts[&expected.transcript];
        let dealings = find_dealings(self, &received.transcript.dealings)?;
        for dealing in &dealings {
            (dealing.verify())
                .map_err(|error| TranscriptError::MalformedDealing(dealing.dealer, error))?;
        }
        received.verify(self)?;
        Ok(dealings.len())
    }
}
