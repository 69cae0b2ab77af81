//! A file with the addresses and authorities of the latest verified member records.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError};

use morrow_crypto::Digest;
use morrow_types::{ApiEndpoint, MemberId, encode};

type Endpoints = BTreeMap<MemberId, ApiEndpoint>;

pub(super) struct EndpointCache {
    path: PathBuf,
    network_id: Digest,
    /// The contents of the file, and whether the latest write has failed.
    state: Mutex<(Endpoints, bool)>,
}

impl EndpointCache {
    /// A file that is missing, damaged or of another network counts as empty.
    pub fn open(path: PathBuf, network_id: Digest) -> Self {
        let endpoints = (std::fs::read(&path).ok())
            .and_then(|bytes| borsh::from_slice::<(Digest, Endpoints)>(&bytes).ok())
            .filter(|(id, _)| *id == network_id)
            .map_or_else(Endpoints::new, |(_, endpoints)| endpoints);
        Self {
            path,
            network_id,
            state: Mutex::new((endpoints, false)),
        }
    }

    pub fn get_endpoints(&self) -> Endpoints {
        self.lock_state().0.clone()
    }

    /// Replaces the file durably if `endpoints` differ from its contents. It can block.
    pub fn save_endpoints(&self, endpoints: Endpoints) {
        let mut state = self.lock_state();
        if state.0 == endpoints {
            return;
        }
        match self.write_file(&endpoints) {
            Ok(()) => *state = (endpoints, false),
            Err(_) if std::mem::replace(&mut state.1, true) => {}
            Err(error) => tracing::warn!(
                path = ?self.path,
                %error,
                "cannot save the members' addresses, so the next start needs a listed node"
            ),
        }
    }

    fn write_file(&self, endpoints: &Endpoints) -> std::io::Result<()> {
        let directory = std::path::absolute(&self.path)?.with_file_name("");
        let mut file = tempfile::NamedTempFile::new_in(&directory)?;
        file.write_all(&encode(&(self.network_id, endpoints)))?;
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        File::open(directory)?.sync_all()
    }

    fn lock_state(&self) -> MutexGuard<'_, (Endpoints, bool)> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
