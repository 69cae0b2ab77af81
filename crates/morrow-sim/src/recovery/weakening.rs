//! The naive alternative to each rule of a recovery.

use std::sync::Arc;

use morrow_crypto::{
    CertificateVerifier, CombinedSignature, Digest, GroupVerifier, Model, Statement,
};
use morrow_types::{Genesis, KeyLoader, LogVerifier};
use serde::Serialize;

use super::RecoveryCheck;

/// Replaces one rule of a recovery, to show what it prevents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::EnumString, strum::VariantArray)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum RecoveryWeakening {
    /// Restored backups vote without a generation.
    ResumeCopies,
    /// Verifiers accept the certificates of any generation at any height.
    AnyGeneration,
    /// Admins protect only stored blocks, and not those that they have voted for.
    IgnoreStoredVotes,
    /// A prepared validator still takes every certified block.
    FollowAfterPrepare,
    /// Installation gives every member a new vote log, with or without its nonce.
    VoteLogAtInstall,
    /// Block time continues from the kept block.
    ResetBlockTime,
    /// The kept block's certificate, which the proposer knows, elects the first leader.
    KnownFirstSeed,
    /// An archive keeps the blocks of all generations under one prefix.
    SharedArchivePrefix,
}

impl RecoveryWeakening {
    /// Returns the check that fails for some seeds.
    pub fn get_expected_check(self) -> RecoveryCheck {
        match self {
            Self::SharedArchivePrefix => RecoveryCheck::WrongArchiveAnswer,
            Self::ResumeCopies => RecoveryCheck::Fork,
            Self::AnyGeneration => RecoveryCheck::AbandonedBlockVerifies,
            Self::IgnoreStoredVotes => RecoveryCheck::LostBlock,
            Self::FollowAfterPrepare => RecoveryCheck::Stall,
            Self::VoteLogAtInstall => RecoveryCheck::ForgottenVote,
            Self::ResetBlockTime => RecoveryCheck::TimeReversed,
            Self::KnownFirstSeed => RecoveryCheck::ChosenLeader,
        }
    }
}

struct AnyGenerationVerifier {
    key: GroupVerifier<Model>,
    generations: Vec<Digest>,
}

impl CertificateVerifier for AnyGenerationVerifier {
    fn verify_certificate(&self, statement: &Statement, signature: &CombinedSignature) -> bool {
        let is_id = |bytes: &[u8]| self.generations.iter().any(|id| id.0 == bytes);
        let offset =
            (statement.vote.windows(32).position(is_id)).expect("a vote names its generation");
        self.generations.iter().any(|id| {
            let mut statement = statement.clone();
            statement.vote[offset..offset + 32].copy_from_slice(&id.0);
            self.key.verify_certificate(&statement, signature)
        })
    }
}

pub(super) fn create_verifier(
    genesis: &Genesis,
    weakening: Option<RecoveryWeakening>,
) -> LogVerifier {
    let table = genesis.to_trust_table().expect("the table is valid");
    let generations = Vec::from_iter(table.get_rows().iter().map(|row| row.generation));
    let load_weak_key: KeyLoader = Arc::new(move |key| {
        let (key, generations) = (GroupVerifier::for_curve(key)?, generations.clone());
        Ok(Arc::new(AnyGenerationVerifier { key, generations }))
    });
    match weakening {
        Some(RecoveryWeakening::AnyGeneration) => {
            LogVerifier::with_key_loader(table, load_weak_key)
        }
        _ => LogVerifier::for_curve::<Model>(table),
    }
    .expect("dealt keys are valid")
}
