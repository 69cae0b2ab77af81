//! Where a command learns the configuration that a change replaces.

use std::sync::Arc;

use anyhow::Result;
use morrow_types::{Configuration, Genesis, Handover, LogVerifier};

use super::network::get_configuration;
use super::{KeyStore, RunningNetwork};

/// The source of the latest handover.
pub enum EpochSource {
    /// The running validators.
    Network(Arc<RunningNetwork>),
    /// One member's data directory, for the fresh key of a stopped network's next generation.
    DataDirectory(Box<KeyStore>),
}

impl EpochSource {
    pub(super) fn get_genesis(&self) -> &Genesis {
        match self {
            Self::Network(network) => &network.genesis,
            Self::DataDirectory(store) => &store.genesis,
        }
    }

    pub(super) fn get_verifier(&self) -> &LogVerifier {
        match self {
            Self::Network(network) => &network.verifier,
            Self::DataDirectory(store) => &store.verifier,
        }
    }

    /// Returns `None` in epoch 0.
    pub(super) fn fetch_handover(&self) -> Result<Option<Arc<Handover>>> {
        match self {
            Self::Network(network) => network.fetch_handover(),
            Self::DataDirectory(store) => store.read_latest_handover(),
        }
    }

    pub(super) fn fetch_configuration(&self) -> Result<Arc<Configuration>> {
        let handover = self.fetch_handover()?;
        Ok(get_configuration(self.get_genesis(), handover.as_deref()))
    }
}
