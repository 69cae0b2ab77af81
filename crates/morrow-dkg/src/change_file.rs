//! The file in which a change travels between members.

use std::sync::Arc;

use morrow_types::{Change, Configuration, Genesis, Handover, LogVerifier};
use serde::{Deserialize, Serialize};

use crate::{ChangeCard, ProposalError, ProposedChange};

/// A change with everything that a holder of genesis needs to check it. Not yet validated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeFile {
    /// Its `format_version` is also that of the file.
    pub change: Change,
    /// Proves the configuration that the change replaces. `None` in epoch 0.
    pub parent: Option<Arc<Handover>>,
    /// The cards of the next members that are present, if the change has a fresh key.
    pub cards: Vec<ChangeCard>,
}

impl ChangeFile {
    /// Checks the parent's certificate, the change and the cards. `verifier` learns the parent's key.
    pub fn verify(
        self,
        genesis: &Genesis,
        verifier: &LogVerifier,
    ) -> Result<ProposedChange, ProposalError> {
        let Self {
            change,
            parent,
            cards,
        } = self;
        let current = match parent {
            Some(handover) => {
                verifier.add_handover(&handover)?;
                handover.configuration.clone()
            }
            None => Arc::new(Configuration::from_genesis(genesis)),
        };
        ProposedChange::new(current, change, &cards)
    }
}
